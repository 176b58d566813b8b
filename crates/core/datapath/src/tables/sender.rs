//! What a tenant's tables say of the sender of a packet.

use meshgate_model::Id;

use super::{PortEntry, Tenant};
use crate::DropReason;

/// A port that the present config lets send.
#[derive(Clone, Copy)]
pub struct Sender<'a> {
    pub tenant: &'a Tenant,
    pub port: PortEntry<'a>,
}

impl<'a> Sender<'a> {
    /// It must be bound, and up with its network.
    #[inline]
    pub fn of(tenant: &'a Tenant, id: Id) -> Result<Self, DropReason> {
        let port = tenant.ports.get(id).filter(|it| it.is_bound());
        let port = port.ok_or(DropReason::UnknownSource)?;
        tenant.mtu(port.network()).filter(|_| port.is_up()).ok_or(DropReason::AdminDown)?;
        Ok(Self { tenant, port })
    }
}

/// How the config of a packet's sender compares with this host's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lag {
    Ahead,
    Level,
    /// It lacks changes, but none that took a permission away.
    Behind,
    Stale,
}
