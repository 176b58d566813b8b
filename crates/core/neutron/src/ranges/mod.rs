//! Source NAT port ranges.

use meshgate_model::Id;

use crate::{Edit, Error, state::Port};

/// Brings a port's ranges in line with [`Tenant::snat_routers`](crate::Tenant::snat_routers).
///
/// Called before the port is put, whenever its binding, its addresses or its routers changed,
/// and with no binding before it is removed.
pub(crate) fn settle(_edit: &mut Edit<'_>, _id: Id, _port: &mut Port) -> Result<(), Error> {
    Ok(())
}

/// Releases the further addresses that a router took. Its ports have been settled.
pub(crate) fn gateway_cleared(_edit: &mut Edit<'_>, _router: Id) {}
