//! All that a packet has to do with moves and lost state: one call [`before`] the pipeline, and one [`after`].
//!
//! A stage of the pipeline need know none of it. Any flow that it opens and that
//! [belongs to a run](Flow::belongs_to_run) follows the guest, and is used only while that is right.

use std::net::SocketAddrV4;

use meshgate_wire::{
    packet::{Ethernet, Ip, Transport, protocol},
    tunnel::{BetweenHosts, End, Header},
};

use super::{
    queue::Wait,
    renewal, sightings,
    stage::StageView,
    verdict::{SideEffect, Verdict},
    view::HostView,
};
use crate::{
    DropReason,
    conntrack::{Flow, Found, NatTable, Origin, RunTag, Side, State, UNNAMED},
    pipeline::{CtState, FILTERED, FollowUp, Plan, Rejection},
    ports::{Event, LocalPort, Phase},
    time::{Millis, Time},
    timeouts::SHORT_UDP_PORTS,
};

/// How a packet has come to a port's pipeline.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    /// From its guest, and first to this host at that time.
    Guest(Time),
    /// From its guest in that run, by way of its old host, and first to this one at that time.
    OldHost(u64, Time),
    /// From its guest at any time, by way of a middlebox and then its old host.
    Detour,
    /// From another port, or from the outside.
    Peer(&'a Header),
}

/// What a frame with that [link](sightings::link_of_guest) shows about the port's guest. The port must hear that before the frame
/// is decided. It first `came` here at that time, and has `waited` in the agent's queues.
#[inline(always)]
pub fn before(
    host: &HostView,
    local: &LocalPort,
    link: Ethernet,
    (came, waited): (Time, Millis),
    effects: &mut Vec<SideEffect>,
) {
    let Some(port) = &local.config else { return };
    let mut has_arrived = false;
    if port.prepared.is_some() {
        if let Some(during) = sightings::shown_by(host, local, came) {
            effects.push(SideEffect::GuestIsBack(local.id(), during));
        }
        let since = local.expected_since().unwrap_or(host.now);
        let after = (came >= since).then(|| came - since);
        let switchover = host.switchover(local).filter(|_| matches!(local.phase(), Phase::Away(_)));
        if let Some(binding) = switchover.and_then(|it| it.started_by(link, after)) {
            effects.push(SideEffect::Port(local.index(), Event::GuestArrived(binding.generation)));
            has_arrived = true;
        }
    }
    // A frame that has been held has been judged, and how long it had waited by then is forgotten.
    let queued = if came == host.now { came.saturating_sub(waited) } else { Time::ZERO };
    if local.attachment().awaits(local.table(), queued, host.waking.at) {
        effects.push(SideEffect::Port(local.index(), Event::GuestSpoke));
    } else if has_arrived {
        effects.push(SideEffect::Port(local.index(), Event::Reconcile));
    }
}

/// The verdict that takes the place of the pipeline's `decision`, if the packet must wait or be dropped.
#[inline(always)]
pub fn after(
    host: &StageView,
    local: &LocalPort,
    (source, packet): (Source, &Ip<&[u8]>),
    decision: &Result<Plan, Rejection>,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    let ct_state = match decision {
        Ok(plan)
            if matches!(source, Source::OldHost(..))
                && may_open_translation(host, local, plan, packet) =>
        {
            return Some(DropReason::NoFlow.into());
        }
        // The guest may have fallen back to its old host, which would pick again.
        Ok(Plan { ct_state: CtState::New(_), marks: Some(BetweenHosts::ToMember), .. })
            if matches!(source, Source::OldHost(..)) =>
        {
            return Some(DropReason::NoFlow.into());
        }
        // The guest's last host may have picked a member for it.
        Ok(Plan {
            ct_state: new @ CtState::New(flow),
            marks: Some(BetweenHosts::ToMember),
            ..
        }) => {
            if local.expects_flows(host.now) {
                return Some(Verdict::Defer(Wait::Table, local.id(), DropReason::NoMember));
            }
            if let Some(wait) = host.balancer.claims.check_pick(host, local, flow, effects) {
                return Some(wait);
            }
            new
        }
        Ok(Plan { ct_state: CtState::New(flow), .. })
            if local.may_have_lost_handshake(flow, host.now) =>
        {
            note_awaited(host, local, effects);
            return Some(Verdict::Defer(Wait::Table, local.id(), DropReason::Unconfirmed));
        }
        Ok(plan) => &plan.ct_state,
        Err(Rejection { reason, follow_up: FollowUp::None }) => {
            if matches!((reason, source), (DropReason::NoFlow, Source::Peer(it)) if it.source == End::OUTSIDE)
            {
                effects.extend(stream_of_last_life(host, local, packet));
            }
            return hold(host, local, source, *reason, effects);
        }
        Err(Rejection { reason, follow_up: FollowUp::Grow(_) })
            if !local.snat_pool().knows_connections =>
        {
            return hold(host, local, source, *reason, effects);
        }
        Err(Rejection { reason, follow_up: FollowUp::Forget(_) })
            if !speaks_for_table(local, source) =>
        {
            return Some((*reason).into());
        }
        Err(_) => return None,
    };
    check_flow(host, local, (source, packet), ct_state, effects)
}

/// The part of that for a packet that the pipeline passes. It is called for a cached verdict too.
#[inline(always)]
pub fn check_flow(
    host: &StageView,
    local: &LocalPort,
    (source, packet): (Source, &Ip<&[u8]>),
    ct_state: &CtState,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    let flow = ct_state.flow()?;
    if flow.proto.is_cut()
        && let Some(verdict) = host.balancer.limits.check_return(host, local, flow, effects)
    {
        return Some(verdict);
    }
    if flow.is_balanced_datagram()
        && let Some(wait) = host.balancer.claims.check(host, local, ct_state, effects)
    {
        return Some(wait);
    }
    if let CtState::New(flow) = ct_state
        && flow.belongs_to_run()
        && flow.is_translated_datagram()
        && host.now < local.knows_handed_back_from()
        && let Some(verdict) = host.neighbours.check(host, local, flow, effects)
    {
        return Some(verdict);
    }
    let refusal = match source {
        _ if !local.may_use(flow) => {
            if let (Source::Guest(_), CtState::Established(found)) = (source, ct_state)
                && flow.is_doubted()
                && speaks_for_table(local, source)
            {
                effects.push(SideEffect::RenewFlow(found.slot));
            }
            DropReason::Unconfirmed
        }
        Source::Peer(header) => {
            return renewal::request(
                host.renewals,
                (host, host.gateways),
                (header, local.life()),
                ct_state,
                || packet.transport(),
                effects,
            );
        }
        Source::Guest(_)
            if local.expects_flows(host.now) && may_be_earlier_visits(local, flow, None) =>
        {
            return Some(Verdict::Defer(Wait::Table, local.id(), DropReason::NoFlow));
        }
        Source::OldHost(run, _)
            if run != UNNAMED && may_be_earlier_visits(local, flow, Some(run)) =>
        {
            return Some(DropReason::NoFlow.into());
        }
        Source::Guest(came) if came == host.now => return None,
        _ if replaces_open_flow(host, ct_state) => return Some(DropReason::NoFlow.into()),
        Source::OldHost(run, came)
            if flow.belongs_to_run() && may_be_outdated(host, local, (run, came), ct_state) =>
        {
            return Some(DropReason::NoFlow.into());
        }
        Source::Detour if may_displace(local, ct_state) => return Some(DropReason::NoFlow.into()),
        Source::Guest(_) | Source::OldHost(..) | Source::Detour => return None,
    };
    hold(host, local, source, refusal, effects).or(Some(refusal.into()))
}

/// A datagram without a flow may show a flow of the guest's last life, which no node remembers.
#[cold]
fn stream_of_last_life(
    host: &HostView,
    local: &LocalPort,
    packet: &Ip<&[u8]>,
) -> Option<SideEffect> {
    let tuple = packet.key().reversed();
    let public = tuple.ipv4().map(|it| SocketAddrV4::new(it.source, it.source_port))?;
    // DNS has no streams, and relies on a port that nobody else can steer.
    let is_news = packet.transport() == Transport::Udp
        && !SHORT_UDP_PORTS.contains(&tuple.destination_port)
        && local.table()?.may_lack_last_life(host.now)
        && local.snat_order().would_note_stream((tuple, public));
    is_news.then_some(SideEffect::Port(local.index(), Event::StrayStream(tuple, public)))
}

/// Whether a TCP flow is of no run that is known to have the connection, such as the frame's `sender`. The guest may have used
/// its tuple again elsewhere, with another peer.
fn may_be_earlier_visits(local: &LocalPort, flow: &Flow, sender: Option<u64>) -> bool {
    flow.protocol() == protocol::TCP
        && !flow.belongs_to_run()
        && local.ownership().lineage().origin(flow) == Origin::Other
        && sender.map(RunTag::of) != Some(flow.run)
}

/// A frozen table never changes. Nor does any for a frame of a run that its guest has fallen back from.
fn speaks_for_table(local: &LocalPort, source: Source) -> bool {
    local.table().is_some_and(NatTable::is_serving)
        && !matches!(source, Source::OldHost(run, _) if !local.attachment().follows(run))
}

/// Holds a refused packet whose flow may be about to come.
fn hold(
    host: &HostView,
    local: &LocalPort,
    source: Source,
    reason: DropReason,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    let needs_table = match source {
        // A guest's other flows come with its table too, if the last binding's host never had them.
        Source::Peer(header) => {
            header.source == End::OUTSIDE
                || reason == DropReason::NoFlow && local.table().is_some_and(|it| !it.has_met_guest)
        }
        _ => matches!(reason, DropReason::Unconfirmed | DropReason::NatExhausted),
    };
    if needs_table && !matches!(source, Source::Peer(_)) {
        note_awaited(host, local, effects);
    }
    let may_pass = if !needs_table {
        let may_lack_flow = matches!(source, Source::Peer(_)) || reason == DropReason::NoFlow;
        may_lack_flow && local.expects_flows(host.now)
    } else if local.attachment().should_probe(local.table(), host.now) {
        effects.push(SideEffect::Port(local.index(), Event::Called));
        true
    } else {
        local.is_recovering(host.now)
    };
    may_pass.then_some(Verdict::Defer(Wait::Table, local.id(), reason))
}

/// Puts the port's requests before those of idle ones.
fn note_awaited(host: &HostView, local: &LocalPort, effects: &mut Vec<SideEffect>) {
    if local.is_newly_awaited(host.now) {
        effects.push(SideEffect::Port(local.index(), Event::Awaited));
    }
}

/// Later frames may have overtaken one that was held, or that the old host has passed on. So such a
/// frame must not take a tuple from a connection that is open.
fn replaces_open_flow(host: &HostView, ct_state: &CtState) -> bool {
    let CtState::New(new) = ct_state else { return false };
    let held = host.flows.find(new.port_index, new.sent_by(Side::Vm), host.now);
    // What a middlebox hands back meets the flow that it has opened itself, on its way there.
    let is_own = |held: &Flow| match new.protocol() {
        protocol::TCP => held.state() == State::HalfOpen && held.opening == new.opening,
        _ => !held.is_translated(),
    };
    held.is_some_and(|Found { flow, .. }| {
        flow.state() != State::Closed && !(new.peer == FILTERED && is_own(&flow))
    })
}

/// Whether a frame from that run may be older than its socket's connection. One from any run but the parent is.
fn may_be_outdated(
    host: &HostView,
    local: &LocalPort,
    (run, came): (u64, Time),
    ct_state: &CtState,
) -> bool {
    let has_gone_on = matches!(ct_state, CtState::Established(Found { flow, .. })
        if flow.protocol() == protocol::TCP && flow.changed > host.flows.exact_since(flow.port_index).min(came));
    has_gone_on || !local.attachment().follows(run)
}

/// Whether it is a SYN that may be translated, here or by way of a middlebox. A guest that has fallen back
/// to its old host may have sent it, and that host would give the same public port out again.
fn may_open_translation(
    host: &HostView,
    local: &LocalPort,
    plan: &Plan,
    packet: &Ip<&[u8]>,
) -> bool {
    let tenant = host.config.tenant(local.id().tenant);
    let ends_there =
        |peer| tenant.is_some_and(|it| it.ports.has_address(peer, packet.key().destination));
    matches!(packet.transport(), Transport::Tcp(tcp) if tcp.flags.is_opening())
        && (plan.ct_state.flow().is_some_and(Flow::belongs_to_run)
            || !plan.path.destination.peer().is_some_and(ends_there))
}

/// Whether a late SYN would take the socket of a connection in a table that has yet to come.
fn may_displace(local: &LocalPort, ct_state: &CtState) -> bool {
    matches!(ct_state, CtState::New(flow) if flow.protocol() == protocol::TCP && flow.belongs_to_run())
        && local.table().is_some_and(|it| it.past.lacks.is_some())
}
