//! Load balancing. It takes the place of routing, the ACL and NAT for both legs of a balanced connection.
//!
//! ```text
//! request   client > its host (client.rs: choose) or a gateway > the member's host (member.rs: NAT) > member
//! reply     member > its host (member.rs: NAT) > the client's host (client.rs) or a gateway > client
//! ```
//!
//! Between the two hosts a packet has the client's address and the balancer's. The client's flow is not translated,
//! and its peer is the *member's* id. The member's flow is [`NatKind::Balanced`], and its peer is the client's port.

mod client;
mod lost_replies;
mod member;

use std::net::IpAddr;

pub use lost_replies::{check_is_no_lost_reply, direct_call, may_be_lost_reply};
pub use member::{SOURCE_PORTS, SPARE_PORTS};
use meshgate_model::{Balancer, Id, Mac};
use meshgate_wire::packet::{Ethernet, PacketMeta, Transport};

use super::{CtState, FollowUp, Plan, Rejection, View, conntrack::Packet, route};
use crate::{
    DropReason,
    conntrack::{Flow, Found, NatKind, Side},
    tables::{Destination, PortEntry, RoutePath, Start},
};

/// The decision on a VM's packet, if a balancer has a part in it. `on_tuple` is the flow that has its tuple.
#[inline(always)]
pub fn from_vm<'a>(
    view: &View<'a>,
    (link, meta): (Ethernet, &PacketMeta),
    packet: &Packet,
    on_tuple: Option<&Found>,
) -> Option<Result<Plan<'a>, Rejection>> {
    // Such a flow outlasts its balancer, so that its packets never leave untranslated.
    let is_reply =
        |it: &&Found| it.flow.nat == Some(NatKind::Balanced) && !packet.reopens(&it.flow);
    if let Some(found) = on_tuple.filter(is_reply) {
        let keep = |refusal: Rejection| match found.flow.proto.is_cut()
            && lost_replies::may_be_reply(view, found.flow.sent_by(Side::Vm), found.flow.peer)
        {
            true => Rejection { follow_up: FollowUp::Keep(found.slot), ..refusal },
            false => refusal,
        };
        return Some(member::reply(view, meta, packet, found).map_err(keep));
    }
    let start = Start::Network(view.port.network, link.destination);
    let called = packet.key.destination;
    let mut balancers = view.tenant.balancers.as_ref()?.with_vip(called);
    let (id, _) = balancers.find(|(_, balancer)| {
        let is_its = |flow: &&Flow| {
            let named = member::named(view, flow.peer, &flow.original);
            !packet.reopens(flow) && named.is_ok_and(|it| it.0.balancer.port == balancer.port)
        };
        view.tenant.leads_to_vip(start, balancer, called)
            || on_tuple
                .map(|it| &it.flow)
                .filter(is_its)
                .is_some_and(|flow| member::keeps_way(view, start, balancer, flow))
    })?;
    Some(client::request(view, id, meta, packet, on_tuple))
}

/// The same for a later fragment.
pub fn fragment_from_vm<'a>(
    view: &View<'a>,
    link: Ethernet,
    meta: &PacketMeta,
) -> Option<Result<Plan<'a>, Rejection>> {
    let packet = packet_of(view, Side::Vm, meta).ok()?;
    let found = view.flows.find(view.port_index, &packet.key, view.now)?;
    from_vm(view, (link, meta), &packet, Some(&found))
}

/// The verdict on a flow, if it is a member's or a client's.
#[inline]
pub fn permits(view: &View, flow: &Flow) -> Option<Result<(), DropReason>> {
    if flow.nat == Some(NatKind::Balanced) {
        return Some(member::check(view, flow));
    }
    view.tenant.balancers.as_ref()?.member(flow.peer)?;
    let named = member::named(view, flow.peer, &flow.original);
    Some(named.and_then(|(service, _)| client::check(view, service, flow)))
}

/// Refuses a packet straight from another port, if the VM could not tell it from a balancer's connection.
#[inline]
pub fn check_direct(view: &View, meta: &PacketMeta) -> Result<(), DropReason> {
    if view.tenant.balancers.is_none() {
        return Ok(());
    }
    let packet = Packet::new(Side::Peer, meta)?;
    let found = view.flows.find(view.port_index, &packet.key.reversed(), view.now);
    let is_taken =
        found.is_some_and(|it| it.flow.nat == Some(NatKind::Balanced) && !packet.reopens(&it.flow));
    if is_taken { Err(DropReason::TupleTaken) } else { Ok(()) }
}

impl View<'_> {
    /// The MAC of the balancer that has an address on this port's network.
    pub fn balancer_mac(&self, address: IpAddr) -> Option<Mac> {
        let balancers = self.tenant.balancers.as_ref()?.with_vip(address);
        let mut ports = balancers.filter_map(|it| self.tenant.ports.get(it.1.port));
        ports.find(|port| port.network() == self.port.network).map(PortEntry::mac)
    }
}

/// A later fragment gets the ports of its first, and so finds the same flow.
fn packet_of(view: &View, side: Side, meta: &PacketMeta) -> Result<Packet, DropReason> {
    let mut packet = Packet::new(side, meta)?;
    if meta.transport == Transport::LaterFragment {
        let first = view.fragments.find(view.port_index, side, meta, view.now);
        (packet.key.source_port, packet.key.destination_port) =
            first.ok_or(DropReason::OrphanFragment)?.ports;
    }
    Ok(packet)
}

/// The groups that a balancer's address stands for.
fn groups_of<'a>(view: &View<'a>, balancer: &Balancer) -> &'a [Id] {
    view.tenant.ports.get(balancer.port).map_or(&[], PortEntry::groups)
}

/// The way from this port's VM to the other end's port, whose network may have a smaller MTU.
fn path_to<'a>(
    view: &View<'a>,
    port: PortEntry<'a>,
    link: Ethernet,
    meta: &PacketMeta,
) -> Result<RoutePath<'a>, Rejection> {
    let mtu =
        view.tenant.mtu(port.network()).filter(|_| port.is_up()).ok_or(DropReason::AdminDown)?;
    let mtu = if port.network() == view.port.network { u16::MAX } else { mtu };
    let path = RoutePath { link: Some(link), mtu, ..RoutePath::direct(Destination::Port(port)) };
    route::check_fit(meta, &path, meta.key.destination).map(|()| path)
}

/// The plan to hand a packet to this port's VM.
fn to_vm<'a>(
    view: &View<'a>,
    ct_state: CtState,
    link: Option<Ethernet>,
) -> Result<Plan<'a>, Rejection> {
    let me = view.tenant.ports.get(view.id).ok_or(DropReason::NotHere)?;
    Ok(Plan {
        ct_state,
        path: RoutePath { link, ..RoutePath::direct(Destination::Port(me)) },
        marks: None,
    })
}
