//! The ACL: whether the rules of a port's security groups allow a connection.
//!
//! Rules see a connection as its VM does, so NAT makes no difference to them.

use meshgate_model::{Direction, Id};

use super::View;
use crate::{
    DropReason,
    conntrack::{Flow, Side},
    tables::{PortEntry, RemoteEndpoint},
};

/// `groups` are the security groups of the flow's peer.
pub fn check(view: &View, flow: &Flow, groups: &[Id]) -> Result<(), DropReason> {
    if allows(view, flow, remote(flow, groups)) {
        return Ok(());
    }
    Err(match flow.asked_for().0 {
        Direction::Egress => DropReason::EgressDenied,
        Direction::Ingress => DropReason::IngressDenied,
    })
}

/// Whether the rules would allow the flow if `other` were at its other end.
pub fn allows(view: &View, flow: &Flow, other: RemoteEndpoint) -> bool {
    let (direction, service) = flow.asked_for();
    !view.port.port_security
        || view.tenant.rules.allow(&view.port.groups, direction, other, service)
}

/// The rule that allows a flow, for `trace`.
pub fn rule_for(view: &View, flow: &Flow) -> Option<Id> {
    let groups = view.tenant.ports.get(flow.peer).map_or(&[][..], PortEntry::groups);
    let (direction, service) = flow.asked_for();
    view.tenant.rules.explain(&view.port.groups, direction, remote(flow, groups), service)
}

fn remote<'a>(flow: &Flow, groups: &'a [Id]) -> RemoteEndpoint<'a> {
    RemoteEndpoint { address: flow.sent_by(Side::Vm).destination, groups }
}
