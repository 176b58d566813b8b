//! A host's part in [the rule for stale hosts](crate::floor).

use std::net::SocketAddr;

use meshgate_model::{HostRef, ObjectRef};
use meshgate_wire::{
    packet::{Ethernet, Ip, protocol},
    peer::Message,
    stream::Wanted,
    tunnel::{Advice, End, Header, Objection},
};

use super::{
    hints::Hint,
    queue::Wait,
    verdict::{SideEffect, Verdict},
    view::{Frame, HostView},
};
use crate::{
    DropReason,
    conntrack::Side,
    pipeline::{CtState, can_open},
    time::Millis,
};

/// A sender's word that this host has enough also covers the packets that it has overtaken.
const CLEARANCE: Millis = Millis(20);

/// The verdict on a frame for a port, if its sender or this host is below the other's floor.
#[inline]
pub fn check(
    host @ &HostView { config, .. }: &HostView,
    (header, from): (&Header, SocketAddr),
    frame: &Frame,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    let (tenant, port) = (config.tenant(header.tenant)?, port_of(header));
    let (sender, is_from_gateway) = (header.sender, header.source == End::OUTSIDE);
    let mut tell = |hint, message| {
        if Some(sender) != config.id() {
            effects.push(SideEffect::Hint(
                hint,
                HostRef { id: sender, tunnel: from },
                port,
                message,
            ));
        }
    };
    // A gateway judges nothing that a floor is about.
    if header.version < tenant.floor && !is_from_gateway {
        tell(Hint::Behind(sender, port.tenant), Message::BelowFloor);
        return Some(DropReason::BelowFloor.into());
    }
    let mut objection = header.objection.or(frame.trailer);
    if objection == Some(Objection::Wholly) {
        let is_cleared =
            |(tenant, by, at)| (tenant, by) == (port.tenant, sender) && host.now < at + CLEARANCE;
        match config.cleared.is_some_and(is_cleared) {
            true => objection = None,
            false => tell(Hint::HasVersion(sender, port.tenant), Message::HasVersion),
        }
    }
    if header.version <= tenant.version {
        return None;
    }
    let advised = frame.link.filter(|_| is_from_gateway).and_then(|it| Advice::of(it).floor);
    let mut objections = objection.into_iter().chain(advised.map(Objection::Floor));
    objections.any(|it| it.needs(header) > tenant.version).then(|| await_change(header, effects))
}

/// Holds a packet until this host has its sender's version.
pub fn await_change(header: &Header, effects: &mut Vec<SideEffect>) -> Verdict {
    effects.push(SideEffect::Want(header.tenant, Wanted::Version(header.version)));
    Verdict::Defer(Wait::Config, port_of(header), DropReason::LacksChange)
}

/// Whether this host would give a packet from the outside to another address or port than its gateway names.
pub fn is_misled(link: Ethernet, ct_state: &CtState) -> bool {
    let own = ct_state.flow().map(|it| it.sent_by(Side::Vm));
    own.zip(Advice::of(link).private).is_some_and(|(own, named)| {
        own.source != *named.ip() || named.port() != 0 && own.source_port != named.port()
    })
}

/// Whether a packet opens a flow at its next host, and has room for a trailer within that MTU. Any datagram but a
/// flow's first may meet one that is open there, even if it was never answered.
pub fn opens(packet: &Ip<&[u8]>, ct_state: &CtState, mtu: Option<u16>) -> bool {
    (matches!(ct_state, CtState::New(_)) || packet.protocol() == protocol::TCP)
        && can_open(packet.protocol(), packet.transport())
        && mtu.is_some_and(|mtu| packet.bytes().len() + Objection::TRAILER_BYTES <= mtu.into())
}

fn port_of(header: &Header) -> ObjectRef {
    ObjectRef { tenant: header.tenant, id: header.destination.port }
}
