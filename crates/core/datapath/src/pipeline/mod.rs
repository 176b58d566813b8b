//! Decides what becomes of an IPv4 packet, and changes nothing.
//!
//! The host carries a decision out. `trace` only prints it, so the two cannot disagree.

mod egress;
mod fragments;
mod ingress;
mod nat;
mod port_order;
mod rewrite;
mod tracking;

use std::net::Ipv4Addr;

pub use fragments::Fragments;
use meshgate_model::{Id, Port};
use meshgate_wire::packet::Ipv4;
pub use nat::Pool;
pub use port_order::PortOrder;
pub use rewrite::Rewrite;
pub use tracking::Admission;

use crate::{
    DropReason,
    config::{Tenant, Trip},
    flows::{FlowTable, Found, Millis, Owner},
    local::IcmpError,
};

/// A local port at one instant, with all that a decision reads.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub tenant: &'a Tenant,
    pub port: &'a Port,
    pub id: Id,
    pub owner: Owner,
    pub pool: Pool,
    pub port_order: &'a PortOrder,
    pub flows: &'a FlowTable,
    pub fragments: &'a Fragments,
    pub now: Millis,
}

/// How a packet goes on.
#[derive(Clone, Copy, Debug)]
pub struct Plan<'a> {
    pub admission: Admission,
    pub trip: Trip<'a>,
}

/// Why it does not, and what to do about that.
#[derive(Clone, Copy, Debug)]
pub struct Refusal {
    pub reason: DropReason,
    pub remedy: Remedy,
}

#[derive(Clone, Copy, Debug)]
pub enum Remedy {
    None,
    /// Newer config may have a port with this address.
    Find(Ipv4Addr),
    /// Ask for more NAT ports.
    Grow,
    /// Keep this flow, so that the connection cannot come back as a new one, but not for long.
    Cut(Found),
    /// Remove this flow, which is not the one that its VM takes it for.
    Forget(Found),
    /// The gateways may know its translation, or that it has none.
    Recover,
    /// Tell the sender, from this address.
    Report(Ipv4Addr, IcmpError),
}

impl From<DropReason> for Refusal {
    fn from(reason: DropReason) -> Self {
        Self { reason, remedy: Remedy::None }
    }
}

/// The refusal of a packet that is too long for its trip and may not be split.
fn check_mtu(packet: &Ipv4<&[u8]>, mtu: u16, from: Ipv4Addr) -> Result<(), Refusal> {
    if packet.bytes().len() > mtu.into() && packet.dont_fragment() {
        let remedy = Remedy::Report(from, IcmpError::TooBig { mtu });
        return Err(Refusal { reason: DropReason::TooBig, remedy });
    }
    Ok(())
}
