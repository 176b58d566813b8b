//! Keeps a VM's frame that was held or passed on from spoiling a newer flow of its socket.

use meshgate_wire::packet::{Ip, Tcp, TcpFlags, Transport, protocol};

use super::{queue::Wait, verdict::Verdict, view::HostView};
use crate::{
    DropReason,
    conntrack::{Flow, Found, Ranges, Side, State, Stay},
    pipeline::{CtState, FILTERED, Plan, View},
    ports::LocalPort,
    time::{Millis, Time},
};

/// Longer than two hosts hold a frame. A flow that has not changed for so long has overtaken none.
const MAX_LATENESS: Millis = Millis(3_000);

/// The verdict on a VM's packet that may be older than its socket's flow, or than one that has yet to come.
#[inline]
pub fn check_order(
    host: &HostView,
    (local, view): (&LocalPort, &View),
    (is_passed_on, came): (bool, Time),
    plan: &Plan,
    packet: &Ip<&[u8]>,
) -> Option<Verdict> {
    let is_late = is_passed_on || came < host.now;
    let is_doubtful = plan.ct_state.flow().is_some_and(Flow::is_doubtful);
    let is_from_before =
        || is_passed_on || local.ownership().stay().is_some_and(|stay| came < stay.began);
    let wait = || Some(Verdict::Defer(Wait::Migration, local.id(), DropReason::NoFlow));
    match () {
        () if is_late && replaces_open_flow(view, plan) => Some(DropReason::NoFlow.into()),
        () if is_late && is_from_before() && may_replace_missing_flow(local, plan) => wait(),
        // The last host's word is better than numbers.
        () if is_doubtful && local.expects_table(host.now) => wait(),
        // It does not show that the guest still has that connection.
        () if is_late && is_doubtful => Some(DropReason::NoFlow.into()),
        () if is_late && is_overtaken(view, plan, packet) => Some(DropReason::NoFlow.into()),
        () => None,
    }
}

/// Later frames may have overtaken one that was held, or that the old host has passed on. So such a
/// frame must not take a tuple from a connection that is open.
fn replaces_open_flow(view: &View, plan: &Plan) -> bool {
    let CtState::New(new) = &plan.ct_state else { return false };
    let held = view.flows.find(view.port_index, new.sent_by(Side::Vm), view.now);
    // What a filter hands back meets the flow that it has opened itself, on its way there.
    let is_own = |held: &Flow| match new.protocol() {
        protocol::TCP => held.state() == State::HalfOpen && held.opening == new.opening,
        _ => !held.is_translated(),
    };
    held.is_some_and(|Found { flow, .. }| {
        flow.state() != State::Closed && !(new.peer == FILTERED && is_own(&flow))
    })
}

/// That connection may be in a table that the walk has yet to take, and a flow of this stay would displace it.
fn may_replace_missing_flow(local: &LocalPort, plan: &Plan) -> bool {
    let CtState::New(new) = &plan.ct_state else { return false };
    let may_lack = |stay: Stay| !stay.is_complete && stay.knowledge.ranges != Ranges::ALL;
    new.belongs_to_stay()
        && new.protocol() == protocol::TCP
        && local.ownership().stay().is_some_and(may_lack)
}

/// Nor may it pass for a segment of its socket's next connection, and spoil that flow's numbers.
fn is_overtaken(view: &View, plan: &Plan, packet: &Ip<&[u8]>) -> bool {
    let (CtState::Established(found @ Found { flow, .. }), Transport::Tcp(tcp)) =
        (&plan.ct_state, packet.transport())
    else {
        return false;
    };
    // In a handshake only a reset without ACK may have any number.
    let is_stray_reset = tcp.flags.has(TcpFlags::RST)
        && tcp.flags.has(TcpFlags::ACK)
        && flow.is_stray_from_vm(Tcp { flags: TcpFlags::ACK, ..tcp });
    is_stray_reset
        || view.now < flow.changed + MAX_LATENESS
            && flow.must_be_near(tcp, true)
            && !view.flows.windows.admits(found, tcp)
}
