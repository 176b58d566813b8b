//! A stale sender is corrected by the host that it wrongly calls, and loses no call by that.
//!
//! A new VM often gets the address of one that has just been deleted, and its port waits for no other host. One
//! that lacks the deletion sends to the old VM's host. That gives the frame back. The sender holds it until it has
//! caught up, and then decides on it afresh, so no host judges in its place.

use meshgate_model::{HostRef, ObjectRef, Version};
use meshgate_wire::{
    packet::{ETHERNET_BYTES, Ethernet, Ip},
    stream::Wanted,
    tunnel::{End, Header, Kind, Marks},
};

use super::{
    queue::Wait,
    verdict::{SideEffect, Verdict},
    view::{Frame, HostView},
};
use crate::{
    DropReason,
    migration::{Message, Returned},
    pipeline::{Plan, can_open},
    tables::{Destination, Start},
};

/// For a frame that this host has not delivered. Only one that may open a connection is of use to another VM.
/// The sender's next version has no such port, so the frame cannot come here again.
pub fn give_back(
    host: &HostView,
    header: &Header,
    from: HostRef,
    frame: &Frame,
) -> Option<SideEffect> {
    let (link, packet) = frame.link.zip(frame.packet())?;
    let called = ObjectRef { tenant: header.tenant, id: header.destination.port };
    let is_plain = header.kind == Kind::Data
        && header.marks == Marks::None
        && header.source != End::OUTSIDE
        && !header.forwarded;
    let is_gone = host.config.tenant(header.tenant)?.version > header.version
        && host.location(called).is_none();
    let is_call = can_open(packet.key().protocol, packet.transport());
    (is_plain && is_gone && is_call).then(|| {
        let frame = [&link.to_bytes()[..], packet.bytes()].concat();
        let returned = Returned { generation: header.source.generation, frame };
        let caller = ObjectRef { id: header.source.port, ..called };
        SideEffect::Send(from, caller, Message::Returned(returned))
    })
}

/// Makes a frame that has come back what its VM had sent, if that can be told.
pub fn take_back(
    host: &HostView,
    id: ObjectRef,
    version: Version,
    returned: Returned,
) -> Option<SideEffect> {
    let Returned { generation, mut frame } = returned;
    let view = host.active_view(id).ok()?;
    host.ports.find(id).filter(|local| local.end().generation == generation)?;
    let link = Ethernet::parse(&frame).ok()?;
    let (head, packet) = frame.split_at_mut(ETHERNET_BYTES);
    let mut packet = Ip::parse(link.ether_type, packet).ok()?;
    if !view.tenant.ports.has_own_mac(id.id, link.source) {
        // A router has sent it on. With several on the network, the guest's choice is lost.
        let mut routers = view.tenant.router_entries(view.port.network, packet.destination());
        let (Some(Start::Network(_, router)), None) = (routers.next(), routers.next()) else {
            return None;
        };
        head.copy_from_slice(
            &Ethernet { source: view.port.mac, destination: router, ..link }.to_bytes(),
        );
        packet.set_ttl(packet.ttl().saturating_add(1));
    }
    Some(SideEffect::Returned(id, version, frame))
}

/// Holds a returned frame until this host has the `version` that refused it.
pub fn await_version(
    host: &HostView,
    id: ObjectRef,
    version: Version,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    (host.config.tenant(id.tenant)?.version < version).then(|| {
        effects.push(SideEffect::Want(id.tenant, Wanted::Version(version)));
        Verdict::Defer(Wait::Config, id, DropReason::NotHere)
    })
}

/// A returned frame is late, so it goes only to a VM, and chooses no translation.
pub fn may_follow(plan: &Plan) -> bool {
    matches!(plan.path.destination, Destination::Port(_))
        && plan.marks.is_none()
        && plan.ct_state.flow().is_none_or(|flow| !flow.is_translated())
}
