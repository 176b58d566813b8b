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
pub use nat::SnatPool;
pub use port_order::PortOrder;
pub use rewrite::Rewrite;
pub use tracking::CtState;

use crate::{
    DropReason,
    conntrack::{FlowTable, Found, Millis, PortIndex},
    services::IcmpError,
    tables::{RoutePath, Tenant},
};

/// A local port at one instant, with all that a decision reads.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub tenant: &'a Tenant,
    pub port: &'a Port,
    pub id: Id,
    pub port_index: PortIndex,
    pub pool: SnatPool,
    pub port_order: &'a PortOrder,
    pub flows: &'a FlowTable,
    pub fragments: &'a Fragments,
    pub now: Millis,
}

/// How a packet goes on.
#[derive(Clone, Copy, Debug)]
pub struct Plan<'a> {
    pub ct_state: CtState,
    pub path: RoutePath<'a>,
}

/// Why it does not, and what to do about that.
#[derive(Clone, Copy, Debug)]
pub struct Rejection {
    pub reason: DropReason,
    pub follow_up: FollowUp,
}

#[derive(Clone, Copy, Debug)]
pub enum FollowUp {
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

impl From<DropReason> for Rejection {
    fn from(reason: DropReason) -> Self {
        Self { reason, follow_up: FollowUp::None }
    }
}

/// The refusal of a packet that is too long for its trip and may not be split.
fn check_mtu(packet: &Ipv4<&[u8]>, mtu: u16, from: Ipv4Addr) -> Result<(), Rejection> {
    if packet.bytes().len() > mtu.into() && packet.dont_fragment() {
        let follow_up = FollowUp::Report(from, IcmpError::TooBig { mtu });
        return Err(Rejection { reason: DropReason::TooBig, follow_up });
    }
    Ok(())
}
