//! Networks that are bridged to a physical one, the *wire*.
//!
//! The sender's host chooses one medium for each frame. Unicast between two ports' own MACs takes the tunnel.
//! All else goes to the wire and to this host's other ports. A frame from the wire goes only to local
//! ports. So nothing that a host receives is ever sent on, and only a frame that needs a [proof](proofs) comes both ways.

mod echoes;
mod members;
mod proofs;
mod switch;

use std::net::IpAddr;

use meshgate_model::{Id, Mac, ObjectRef};
use meshgate_wire::{packet::Ethernet, tunnel::End};
pub use proofs::Medium;
pub use switch::{Bridge, Flood, Joining, Route, ask_routers, flood, is_group_query, overhear};

use super::{
    commit::FlowUpdate,
    verdict::{Action, SideEffect, Target, Verdict},
};
use crate::{
    conntrack::Side,
    pipeline::{FollowUp, Plan, Rejection, View},
    tables::Wire,
};

/// The wire that a VM's frame takes, unless it is for the tunnel.
#[inline(always)]
pub fn wire_for(view: &View, link: Ethernet) -> Option<Wire> {
    let wire = view.tenant.wire(view.port.network)?;
    (!is_between_ports(view, link)).then_some(wire)
}

/// Whether a VM's packet has the MAC of a port that has lost its destination to another. No ARP request of that one's
/// has corrected the sender, since hosts answer those.
pub fn is_for_heir(view: &View, link: Ethernet, address: IpAddr) -> bool {
    let ports = &view.tenant.ports;
    ports.has_heir(view.port.network, address, link.destination)
        && ports.has_own_mac(view.id, link.source)
}

#[inline(never)]
fn is_between_ports(view: &View, link: Ethernet) -> bool {
    view.tenant.ports.has_own_mac(view.id, link.source)
        && port_with(view, link.destination).is_some()
}

/// The bound port that the config gives a MAC to. Hosts must agree on the medium, so what one has learnt does not count.
pub fn port_with(view: &View, mac: Mac) -> Option<Id> {
    let ports = &view.tenant.ports;
    let owner = ports.owner_of_mac(view.port.network, mac)?.id();
    ports.has_own_mac(owner, mac).then_some(owner)
}

/// Turns the pipeline's decision on a unicast packet to or from the wire into a verdict.
pub fn verdict(
    (port, view, side): (ObjectRef, &View, Side),
    decision: Result<(Plan, Target), Rejection>,
    effects: &mut Vec<SideEffect>,
) -> Verdict {
    match decision {
        Ok((plan, target)) => {
            let update = FlowUpdate {
                port,
                port_index: view.port_index,
                side,
                peer: End::OUTSIDE.port,
                ct_state: plan.ct_state,
                version: view.tenant.version,
                is_from_gateway: false,
                sender: (side == Side::Vm).then_some(view.lineage.own),
            };
            Verdict::Forward(Action { flow: Some((update, plan.rewrite())), target })
        }
        Err(Rejection { reason, follow_up }) => {
            match follow_up {
                FollowUp::Cut(slot) => effects.push(SideEffect::CutFlow(slot, side)),
                FollowUp::Forget(slot) => effects.push(SideEffect::RemoveFlow(slot)),
                _ => {}
            }
            reason.into()
        }
    }
}
