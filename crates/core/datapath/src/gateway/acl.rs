//! A port's rules and routes, applied for a host that lacks a change which took a permission away.
//!
//! A gateway keeps no flows, so the host says who opened one.

use meshgate_model::{Direction, ObjectRef};
use meshgate_wire::{
    packet::Ip,
    tunnel::{Marks, OpenedBy},
};

use super::{
    claims::{Claim, ClaimKind},
    config::{Config, Policy},
    queues::Outbound,
};
use crate::{
    DropReason,
    pipeline::{Firewall, may_be_pinned, revocation::ports_of},
    tables::{RemoteEndpoint, Service},
};

/// For a packet that `claim` entitles its VM to send.
#[inline]
pub(super) fn check(
    config: &Config,
    Outbound { header, private, .. }: &Outbound,
    (claim, owner): (Claim, ObjectRef),
    packet: Ip<&[u8]>,
) -> Result<(), DropReason> {
    let port = ObjectRef { tenant: header.tenant, id: header.source.port };
    let Some(policy) = config.policy_for_stale(port, owner.id, header.version) else {
        return Ok(());
    };
    if !policy.sender.is_still_bound(header.source.generation) {
        return Err(DropReason::UnknownSource);
    }
    if private.is_some_and(|it| !policy.sender.may_have(*it.ip())) {
        return Err(DropReason::Spoofed);
    }
    let (Policy { rules, topology, network, .. }, meta) = (&policy, packet.meta());
    let leads_out =
        |router| topology.leads_out(*network, router, meta.key.destination, may_be_pinned(&meta));
    let has_route = match claim.kind {
        ClaimKind::Prefix => leads_out(None),
        _ => policy.owner.routers_with(claim.address).any(|router| leads_out(Some(router))),
    };
    if !has_route {
        return Err(DropReason::NoRoute);
    }
    let tuple = packet.key();
    let Some((called, answering)) = ports_of(&tuple, packet.transport(), policy.is_stateless)
    else {
        return Ok(());
    };
    let is_inbound =
        claim.kind != ClaimKind::Range && header.marks == Marks::ToGateway(OpenedBy::Outside);
    let other = RemoteEndpoint { address: tuple.destination, groups: &[] };
    let (direction, port) = match is_inbound && !policy.is_stateless {
        true => (
            Direction::Ingress,
            config.forwarded_port(owner, claim, answering).unwrap_or(answering),
        ),
        false => (Direction::Egress, called),
    };
    Firewall { rules, groups: policy.groups }.require(
        direction,
        other,
        Service::new(tuple.protocol, port),
    )
}
