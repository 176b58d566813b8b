//! The client's host: it chooses a member, and keeps the choice in the flow.

use meshgate_model::Id;
use meshgate_wire::{
    packet::{PacketMeta, protocol},
    peer::link_to,
    tunnel::BetweenHosts,
};

use super::{groups_of, member, packet_of, path_to, to_vm};
use crate::{
    DropReason,
    conntrack::{Flow, Found, Origin, Pick, Side},
    pipeline::{
        CtState, FollowUp, Plan, Rejection, View, acl,
        conntrack::{self, Packet},
        established, stateless,
    },
    tables::balancers::Service,
    timeouts::CLAIM_WAIT,
};

/// A packet from the VM for that balancer.
pub fn request<'a>(
    view: &View<'a>,
    balancer: Id,
    meta: &PacketMeta,
    packet: &Packet,
    on_tuple: Option<&Found>,
) -> Result<Plan<'a>, Rejection> {
    let balancers = view.tenant.balancers.as_ref().ok_or(DropReason::NoListener)?;
    let service = balancers.service(balancer, &packet.key)?;
    stateless::check(view, (Side::Vm, service.balancer.port), meta, &CtState::Untracked)?;
    view.check_community(service.balancer.port)?;
    // The guest's last host has picked a member that has yet to come to this one's config.
    let is_ahead =
        |it: &Flow| it.validated > view.tenant.version && service.member(it.peer).is_none();
    if on_tuple.is_some_and(|it| is_ahead(&it.flow)) {
        return Err(DropReason::NoMember.into());
    }
    let found = on_tuple
        .filter(|it| !packet.reopens(&it.flow) && !chooses_again(view, service, packet, &it.flow));
    let (member, ct_state) = match found {
        Some(found) => (
            found.flow.peer,
            established::follow(view, packet, found, |it| check(view, service, it))?,
        ),
        None => {
            let flow = open(view, service, packet)?;
            let is_sure =
                !view.may_lack_picks && on_tuple.is_none_or(|it| it.flow.pick() == Pick::Sure);
            let flow = flow.with_pick(flow.peer, if is_sure { Pick::Sure } else { Pick::Guessed });
            (flow.peer, CtState::New(flow))
        }
    };
    let port = service.member(member).and_then(|(_, port)| view.tenant.ports.get(port));
    let follow_up = found.map_or(FollowUp::None, |it| FollowUp::Cut(it.slot));
    let port = port.ok_or(Rejection { reason: DropReason::FlowCut, follow_up })?;
    let path = path_to(view, port, link_to(member, &packet.key), meta)?;
    Ok(Plan { ct_state, path, marks: Some(BetweenHosts::ToMember) })
}

/// Whether the config allows a client's flow.
pub fn check(view: &View, service: Service, flow: &Flow) -> Result<(), DropReason> {
    if flow.validated < view.tenant.revoked() {
        member::check_route(view, view.port.network, service.balancer, flow)?;
    }
    acl::check_with(view, flow, groups_of(view, service.balancer))
}

/// Datagrams leave a member that has failed or gone. A SYN that nobody has answered keeps only one that it might get now.
fn chooses_again(view: &View, service: Service, packet: &Packet, flow: &Flow) -> bool {
    let (pool, key) = (service.pool, &packet.key);
    match flow.protocol() {
        _ if !packet.can_open() => false,
        protocol::TCP if flow.proto.has_answered(Side::Peer) => false,
        protocol::TCP => {
            !pool.candidates(key).contains(&Some(flow.peer))
                || !pool.has_leases(key, flow.peer, view.now)
        }
        _ if is_unclaimed(view, flow) => true,
        _ => !keeps_datagrams(service, flow.peer) || may_be_outdated(view, flow),
    }
}

/// Whether a flow is from an earlier visit or an early copy, and this host may lack the one that the guest has had since.
fn may_be_outdated(view: &View, flow: &Flow) -> bool {
    view.lineage.origin(flow) != Origin::Own
        && view.now < view.knows_balanced_from
        && view.may_lack_picks
}

/// Whether a guess has yet to win its claim, so that another member may have the flow.
fn is_unclaimed(view: &View, flow: &Flow) -> bool {
    flow.pick() == Pick::Guessed
        && view.may_lack_picks
        && !flow.proto.has_answered(Side::Peer)
        && view.now >= flow.changed + CLAIM_WAIT
}

fn keeps_datagrams(service: Service, member: Id) -> bool {
    service.member(member).is_some() && !service.pool.is_out(member)
}

fn open(view: &View, service: Service, packet: &Packet) -> Result<Flow, Rejection> {
    let flow = conntrack::new_flow(view, packet, Id::default())?;
    check(view, service, &flow)?;
    let follow_up = if service.pool.needs_leases() {
        FollowUp::AskPool(service.pool_id)
    } else {
        FollowUp::None
    };
    let peer = service.pool.pick(&packet.key);
    let peer = peer.ok_or(Rejection { reason: DropReason::NoMember, follow_up })?;
    Ok(Flow { peer, ..flow })
}

impl<'a> View<'a> {
    /// Decides on a member's reply, which the host of the port `source` has translated.
    pub fn reply_of_member(&self, source: Id, meta: &PacketMeta) -> Result<Plan<'a>, Rejection> {
        let packet = packet_of(self, Side::Peer, meta)?;
        let key = &packet.key.reversed();
        let closed =
            || self.flows.find_closed(self.port_index, (Side::Vm, key), packet.transport, self.now);
        let found = self.flows.find(self.port_index, key, self.now).or_else(closed);
        let found = found.ok_or(DropReason::NoFlow)?;
        let (service, member) = member::named(self, found.flow.peer, key)?;
        let port =
            self.tenant.ports.get(source).filter(|it| member.port == Some(source) && it.is_up());
        port.ok_or(DropReason::FlowCut)?;
        stateless::check(self, (Side::Peer, service.balancer.port), meta, &CtState::Untracked)?;
        to_vm(
            self,
            established::follow(self, &packet, &found, |it| check(self, service, it))?,
            None,
        )
    }
}
