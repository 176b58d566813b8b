//! Rules 2 to 4: what a parent gives, and what its child takes. [`crate::ports::migration`] carries the flows.

use meshgate_wire::{packet::protocol, peer::Handover};

use crate::{
    Counter,
    conntrack::{
        Coverage, Flow, Found, NatTable, Origin, Past, PastRules, PortIndex, RunTag, UNNAMED,
    },
    ports::effects::{Context, Effect},
    time::Time,
    timeouts::WHOLE_AFTER,
};

/// Makes `new` the port's table. It keeps the last life's flows of datagrams, as a reboot from within the guest
/// does: their servers may go on sending, and that must reach no other socket.
pub fn boot(new: NatTable, cx: &mut Context) {
    cx.drop_aside();
    cx.update_table(cx.index, |table| *table = table.lost());
    cx.host.flows.end_life(cx.index);
    cx.update_ownership(|it| it.table = Some(new));
    cx.invalidate_copies();
}

/// The same for the flows of the port's last host. A table that is whole can take any that fit beside its own.
pub fn keep_last_life(flows: impl Iterator<Item = Flow>, cx: &mut Context) {
    if cx.serving().is_some_and(|it| it.is_booted && it.past.datagrams == Coverage::Whole) {
        let kept = flows.filter(|it| it.belongs_to_run() && it.protocol() != protocol::TCP);
        import(kept.map(Flow::after_boot), drop, cx);
    }
}

/// Freezes a table for that child.
pub fn give((index, table): (PortIndex, NatTable), child: u64, cx: &mut Context) -> Handover {
    super::presumption::refute((index, table), cx);
    // A second child shows that the guest has fallen back from the first.
    if table.is_frozen && table.child != Some(child) {
        forget_datagrams(index, cx);
        cx.host.flows.renew_untranslated(cx.index, cx.host.now);
    }
    let is_uncounted = cx.ownership().is_uncounted;
    let lacks_last_host =
        !cx.ownership().is_imported && !table.is_booted && table.past.lacks.is_none();
    let (mut handover, now, uptime) = (Handover::default(), cx.host.now, cx.host.uptime);
    cx.update_table(index, |table| {
        (table.child, table.is_frozen) = (Some(child), true);
        let lacks = table.past.lacks.filter(|it| it.run != UNNAMED);
        let whole_in = table.whole_at.map(|at| at.since(uptime));
        let has_term = table.past.datagrams >= Coverage::Partial;
        let term_age = has_term.then(|| now.since(table.term_since).min(WHOLE_AFTER));
        handover = Handover {
            past: Past { lacks, ..table.past },
            whole_in,
            term_age,
            is_uncounted,
            lacks_last_host,
        };
    });
    handover
}

/// The guest has spoken in a run that was frozen.
pub fn thaw(cx: &mut Context) {
    cx.emit(Effect::Count(Counter::GuestsReappeared));
    forget_datagrams(cx.index, cx);
    cx.host.flows.renew_untranslated(cx.index, cx.host.now);
    cx.update_table(cx.index, |table| table.is_frozen = false);
}

/// The guest's other copy may have kept some alive that expire here, and opened others.
pub fn forget_datagrams(index: PortIndex, cx: &mut Context) {
    cx.update_table(index, NatTable::forget_datagrams);
    remove_datagrams(index, cx);
}

pub fn remove_datagrams(index: PortIndex, cx: &mut Context) {
    cx.host.flows.retain(index, |flow| !flow.belongs_to_run() || flow.protocol() == protocol::TCP);
    cx.invalidate_copies();
}

/// Takes the table that the attached one lacks, out of all the `flows` that its host has for the port. With `None`, that
/// host no longer has the table. It tells `no_room` of each flow that it has to leave out.
pub fn take(
    parent: Option<Handover>,
    flows: impl Iterator<Item = Flow> + Clone,
    mut no_room: impl FnMut(Flow),
    cx: &mut Context,
) {
    let Some((own, lacked)) = cx.ownership().table.and_then(|it| Some((it, it.past.lacks?))) else {
        return;
    };
    // The others need no proof, but they become the guest's own only with the table of the run that had them.
    let lineage = cx.ownership().lineage();
    let adopt = |flow: Flow| match lacked.run == UNNAMED || RunTag::of(lacked.run) == flow.run {
        true => Flow { run: RunTag::of(own.run), ..flow },
        false => lineage.foreign(flow),
    };
    let refused =
        import(flows.clone().filter(|it| !it.belongs_to_run()).map(adopt), &mut no_room, cx);
    // What was copied ahead of its other flows is then all that is left of them.
    if parent.is_none() {
        succeed(lacked.run, cx);
    }
    let is_taken = |parent: &Handover| {
        let takes_datagrams = own.past.takes_datagrams_of(&parent.past);
        let is_wanted = |it: &Flow| takes_datagrams || it.protocol() == protocol::TCP;
        import(flows.filter(Flow::belongs_to_run).filter(is_wanted), no_room, cx).max(refused)
            < Refused::Translation
    };
    // A flow that found no room is later than any of an older table, which must not stand in for it.
    let (parent, now, uptime) = (parent.filter(is_taken), cx.host.now, cx.host.uptime);
    if parent.is_some_and(|it| it.is_uncounted && it.past.lacks.is_some()) {
        cx.update_ownership(|it| it.is_uncounted = true);
    }
    cx.update_table(cx.index, |table| {
        table.past.lacks = None;
        table.is_early |= !table.has_met_guest;
        let Some(Handover { past, whole_in, term_age, .. }) = parent else { return };
        table.past.inherit(&past);
        table.past.has_forgotten |= refused > Refused::Nothing;
        if own.past.term.is_none() {
            let is_waiting = table.past.datagrams == Coverage::Partial;
            table.whole_at = whole_in.filter(|_| is_waiting).map(|it| uptime.saturating_add(it));
            table.term_since = now.saturating_sub(term_age.unwrap_or_default().min(WHOLE_AFTER));
        }
        if refused > Refused::Nothing {
            table.term_since = now;
        }
    });
}

/// The port's latest run has the memory of that one, which was on this host too.
pub fn succeed(run: u64, cx: &mut Context) {
    let own = cx.ownership().lineage().own;
    cx.host.flows.retag_all(cx.index, RunTag::of(run), own);
    cx.invalidate_copies();
}

/// That run's TCP flows become the latest run's if they have changed here since then. Its own copies lack that, and a SYN-ACK does not come again.
pub fn keep_progress(run: u64, since: Time, cx: &mut Context) {
    let has_gone_on = |Found { flow, .. }: &Found| {
        (flow.run, flow.protocol()) == (RunTag::of(run), protocol::TCP)
            && flow.changed >= since
            && !flow.belongs_to_run()
    };
    let own = cx.ownership().lineage().own;
    for found in Vec::from_iter(cx.host.flows.of_from(cx.index, 0).filter(has_gone_on)) {
        cx.host.flows.retag(&found, own);
    }
}

/// The port's flows with that run's tag are not known to be its.
pub fn disown(run: u64, cx: &mut Context) {
    let stranger = cx.ownership().lineage().stranger();
    cx.host.flows.retag_all(cx.index, RunTag::of(run), stranger);
    cx.invalidate_copies();
}

/// Takes those that belong to no run from any copy that is at hand. The table claims nothing by that, so a refusal is no loss to it.
pub fn merge_other_flows(flows: impl Iterator<Item = Flow>, cx: &mut Context) {
    let has_booted = cx.serving().is_some_and(|it| it.is_booted && it.child.is_none());
    let lineage = cx.ownership().lineage();
    let others = flows.filter(|it| !it.belongs_to_run()).map(|it| lineage.foreign(it));
    import(others.map(|it| if has_booted { it.after_boot() } else { it }), drop, cx);
}

/// Call it before taking the whole past from the run's own parent. What that has not listed has ended since an earlier visit.
pub fn forget_earlier_visits(cx: &mut Context) {
    // A flow that a peer has opened before the run was reported has the tag of the binding.
    let (lineage, binding) = (cx.ownership().lineage(), RunTag::of(cx.ownership().holds.0));
    let is_current = |it: &Flow| lineage.origin(it) != Origin::Other || it.run == binding;
    // Datagrams do not show that they begin anew, so the run may have taken such a flow up. Only its timer ends it.
    let is_plain_datagram = |it: &Flow| it.protocol() != protocol::TCP && !it.is_translated();
    cx.host
        .flows
        .retain(cx.index, |it| it.belongs_to_run() || is_current(it) || is_plain_datagram(it));
}

/// The worst that has found no room.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Refused {
    Nothing,
    Flow,
    /// One that a table without it might translate in another way.
    Translation,
}

/// Puts flows into the port's table, behind its own.
fn import(
    flows: impl Iterator<Item = Flow>,
    mut no_room: impl FnMut(Flow),
    cx: &mut Context,
) -> Refused {
    let (mut refused, lineage) = (Refused::Nothing, cx.ownership().lineage());
    for flow in flows {
        let flow = flow.with_lease_flipped(cx.host.now, cx.host.uptime);
        let flow = super::uncounted::admit(flow, cx);
        if let Err(reason) =
            cx.host.flows.import(&Flow { port_index: cx.index, ..flow }, lineage, cx.host.now)
        {
            cx.emit(Effect::CountDrop(reason));
            no_room(flow);
            let is_translation = flow.belongs_to_run() || flow.is_translated_datagram();
            refused =
                refused.max(if is_translation { Refused::Translation } else { Refused::Flow });
        }
    }
    cx.invalidate_copies();
    refused
}
