//! A host's part in [the rule for stale hosts](crate::floor).

use std::net::{Ipv6Addr, SocketAddr};

use meshgate_model::{HostId, HostRef, Id, ObjectRef, TenantId};
use meshgate_wire::{
    packet::{Ethernet, FlowKey, Ip, protocol},
    peer::Message,
    stream::Wanted,
    tunnel::{Advice, End, Header, Objection},
};

use super::{
    gate::Gate,
    hints::Hint,
    queue::Wait,
    verdict::{SideEffect, Verdict},
    view::{Frame, HostView},
};
use crate::{
    DropReason,
    conntrack::Side,
    pipeline::{Allowed, CtState, FarEnd, Firewall, View, can_open},
    tables::{PortEntry, Tenant, is_private},
    time::{Millis, Time},
};

/// A sender's word that this host has enough also covers the packets that it has overtaken.
const CLEARANCE: Millis = Millis(20);

/// A busy peer has shown its version so long after a floor has risen.
const ANSWER_TIME: Millis = Millis(300);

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
        tell(Hint::Behind(sender, port.tenant), Message::BelowFloor { floor: tenant.floor });
        return Some(DropReason::BelowFloor.into());
    }
    let mut objection = header.objection.or(frame.trailer).filter(|it| *it != Objection::AsCall);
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
    objections.any(|it| it.needs(header) > tenant.version).then_some(())?;
    // The answer closes the gate, if that was a floor.
    tell(Hint::HasVersion(sender, port.tenant), Message::HasVersion);
    Some(await_change(header, effects))
}

/// Holds a packet until this host has its sender's version.
pub fn await_change(header: &Header, effects: &mut Vec<SideEffect>) -> Verdict {
    effects.push(SideEffect::Want(header.tenant, Wanted::Version(header.version)));
    Verdict::Defer(Wait::Config, port_of(header), DropReason::LacksChange)
}

/// Whether a packet that this host's config allows needs its sender's, which is newer. That may forbid it as a call.
/// Or its gateway may name another address or port than this host would give it to.
pub fn must_wait(
    view: &View,
    (header, link): (&Header, Ethernet),
    packet: &Ip<&[u8]>,
    ct_state: &CtState,
) -> bool {
    let advice = if header.source == End::OUTSIDE { Advice::of(link) } else { Advice::default() };
    let is_call = ct_state.flow().map_or_else(
        || can_open(packet.protocol(), packet.transport()),
        |it| it.opener == Side::Peer,
    );
    let lacks = |distance| Objection::Floor(distance).needs(header) > view.tenant.version;
    let own = ct_state.flow().map(|it| it.sent_by(Side::Vm));
    is_call && (header.objection == Some(Objection::AsCall) || advice.for_call.is_some_and(lacks))
        || own.zip(advice.private).is_some_and(|(own, named)| {
            own.source != *named.ip() || named.port() != 0 && own.source_port != named.port()
        })
}

/// Whether that host may lack a revocation which no floor will hold it to, since this one's do not rise.
#[inline]
pub fn is_unsettled(host: &HostView, gate: &Gate, peer @ (tenant, id): (TenantId, HostId)) -> bool {
    let peers = &host.config.peers;
    gate.floors_lag(host.now)
        && Some(id) != host.config.id()
        && host
            .config
            .tenant(tenant)
            .is_some_and(|it| it.floor < it.revoked() && !peers.has(peer, it.revoked()))
}

/// What this host's config says at the `far` port of a packet that `side` has sent, and that its own port allows.
#[cold]
pub fn judge_far_end(
    view: &View,
    far: PortEntry,
    (side, packet): (Side, &Ip<&[u8]>),
    ct_state: &CtState,
) -> Result<Allowed, DropReason> {
    let (tenant, key) = (view.tenant, packet.key());
    let outwards = if side == Side::Vm { key } else { key.reversed() };
    let has = |port, address| tenant.ports.fixed_ips(port).any(|it| it == address);
    if !tenant.may_have(far, outwards.destination) {
        return Err(DropReason::NotItsAddress);
    }
    // A middlebox may pass a public address's packets on by a flow that has other ends.
    if !is_private(outwards.destination)
        && !has(far.id(), outwards.destination)
        && tenant
            .port_with(far.network(), outwards.destination)
            .is_none_or(|it| it.id() != far.id())
    {
        return Ok(Allowed::Surely);
    }
    let flow = ct_state.flow().filter(|_| has(view.id, outwards.source));
    let peer_groups = &tenant.groups_of(far.id(), view.id, outwards.source);
    let end = FarEnd {
        firewall: Firewall::of(tenant, far),
        is_stateless: far.is_stateless(),
        peer_groups,
    };
    end.judge((side.other(), flow.map(|it| it.opener.other())), (key, packet.transport()))
}

/// Whether an open flow between two ports stays as it was validated, because its peer's host lacks a later revocation.
/// After a rollback, release 0.4.0 takes a validated flow for one that both ends allow.
#[inline]
pub fn stays_unvalidated(
    host: &HostView,
    peer @ (tenant, id): (TenantId, HostId),
    ct_state: &CtState,
) -> bool {
    let (CtState::Established(found), Some(tenant)) = (ct_state, host.config.tenant(tenant)) else {
        return false;
    };
    found.flow.validated < tenant.revoked()
        && found.flow.nat.is_none()
        && Some(id) != host.config.id()
        && !host.config.peers.has(peer, tenant.revoked())
}

/// Whether a peer that still gets objections may be one that answers none.
pub fn is_unanswered(tenant: &Tenant, now: Time) -> bool {
    tenant.floor_since + ANSWER_TIME <= now
}

/// A host of release 0.4.0 shows its version only in an answer. It answers this question about any of its ports.
pub fn probe_version(to: HostRef, port: ObjectRef, effects: &mut Vec<SideEffect>) {
    let nobody = Ipv6Addr::UNSPECIFIED.into();
    let key = FlowKey {
        protocol: protocol::TCP,
        source: nobody,
        source_port: 0,
        destination: nobody,
        destination_port: 0,
    };
    let question = Message::AskTranslated { forwarder: Id::default(), connection: key.into() };
    effects.push(SideEffect::Hint(Hint::AskVersion(to.id, port.tenant), to, port, question));
}

/// Holds a port's packet until its receiver's host has shown that it can judge that by itself.
pub fn ask_version(to: HostRef, port: ObjectRef, effects: &mut Vec<SideEffect>) -> Verdict {
    effects.push(SideEffect::Hint(
        Hint::AskVersion(to.id, port.tenant),
        to,
        port,
        Message::AskVersion,
    ));
    Verdict::Defer(Wait::Version(to.id), port, DropReason::StalePeer)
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
