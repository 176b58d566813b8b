//! Rule 8: a run that nobody has reported.
//!
//! If its port has only ever been bound here, the host's own record has all of the guest's past. But the config that
//! says so may be old. So the host asks the store, and [`crate::recovery`] asks the gateways.

use meshgate_model::{Id, Version};

use super::handover;
use crate::{
    conntrack::{Coverage, NatTable, PortIndex, UNNAMED},
    ports::effects::{Context, Effect},
    time::Time,
};

fn is_only_here(cx: &Context) -> bool {
    let me = cx.host.me.map(|it| it.id);
    cx.config.is_some_and(|port| port.own_hosts().all(|it| Some(it) == me))
}

/// Whether the store has drawn that id since its last restore, which may have erased any earlier binding.
fn is_since_restore(id: Id, cx: &Context) -> bool {
    Version(id.0).epoch() >= cx.ownership().known_at.epoch()
}

/// A missing table proves nothing by itself: the host may have lost it, or released it with an earlier binding.
pub fn is_first_run(cx: &Context) -> bool {
    let record = cx.ownership();
    record.expects_guest
        && record.table.is_none()
        && record.successor.is_none()
        && is_only_here(cx)
        && cx.config.is_some_and(|port| port.own_hosts().count() == 1)
        && is_since_restore(record.port.id, cx)
}

/// Whether the port's table is that of its latest run, and has lacked nothing.
pub fn has_last_table(cx: &Context) -> bool {
    let is_whole = |it: NatTable| matches!(it.past.datagrams, Coverage::Whole | Coverage::Presumed);
    let record = cx.ownership();
    let table = record.table.filter(|&it| !it.is_frozen && it.run != UNNAMED && is_whole(it));
    // The port's own id dates a boot's term.
    let term = table.and_then(|it| it.past.term).map(|it| it.max(record.port.id));
    is_only_here(cx) && term.is_some_and(|it| is_since_restore(it, cx))
}

/// The port's table is about to serve such a run.
pub fn begin(cx: &mut Context) {
    cx.update_table(cx.index, |it| it.past.datagrams = Coverage::Presumed);
}

/// The port has or may have had another host too, on which the guest may have used the sockets of a presumed table's older flows again.
pub fn refute((index, table): (PortIndex, NatTable), cx: &mut Context) {
    if table.past.datagrams == Coverage::Presumed {
        cx.update_table(index, |it| it.past.is_complete = false);
        cx.host.flows.retain(index, |it| !table.doubts(it));
        handover::forget_datagrams(index, cx);
    }
}

/// For an active port, whose guest has been here `since`.
pub fn poll(since: Time, cx: &mut Context) {
    let Some(table) = cx.serving().filter(|it| it.past.datagrams == Coverage::Presumed) else {
        return;
    };
    if !is_only_here(cx) {
        refute((cx.index, table), cx);
    } else if cx.host.config_current_at > since {
        cx.update_table(cx.index, |it| it.past.datagrams = Coverage::Whole);
    } else {
        cx.emit(Effect::ConfirmConfigAfter(since));
    }
}
