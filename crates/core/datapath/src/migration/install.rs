//! The end of an import: the flows go into the table, and the ownership record says what is missing.

use meshgate_model::{Binding, Generation, Id};

use super::{
    BindingStatus, Switchover,
    import::{Import, Outcome},
};
use crate::{
    conntrack::{Flow, Ownership, Rotation, Side, Superseded},
    effects::{Context, Effect},
    pipeline::SnatPool,
};

/// Runs once when the waiting port becomes active (`is_first`). If an earlier host was silent then, it runs
/// again when that host has answered or is given up.
///
/// The new record is written last. After a kill before that, the host pulls everything again.
pub fn install(import: &Import, outcome: Outcome, is_first: bool, cx: &mut Context) {
    debug_assert!(import.generation().is_some(), "a pre-copy is never installed");
    debug_assert!(!import.lacks_consent(), "the old host may still be serving the port");

    let statuses: Vec<_> = import.statuses().collect();
    let mut new = merge_statuses(*cx.ownership(), is_first, &statuses, outcome);
    new.holds = import.generation().unwrap_or_default();
    // The VM is cut off meanwhile, so the flows are read only if no status has the answer.
    new.translated = new.translated || import.has_translated_flows();
    if is_first && !matches!(outcome, Outcome::Complete(_)) {
        // Flows are missing, and the host that had them may have used the spare SNAT range as well.
        new.state_loss.lose_state(true);
        new.state_loss.spare = new.state_loss.spare.max(cx.spare_range().unwrap_or_default());
    }
    if cx.switchover().and_then(Switchover::unrecorded).is_some() {
        // No write to the store has ordered the two hosts, so the old one's config may be newer.
        new.state_loss.recheck_rotation();
    }
    if cx.host.tenant.is_some_and(|tenant| import.misses_no_datagram_flow(tenant.version)) {
        // The SNAT ranges are still rotated: TCP can stay idle for longer than old hosts keep flows.
        new.state_loss.tuples_unknown = false;
    }

    // The table may have flows from an earlier stay of the VM on this host. They are out of date,
    // unless this host is one of the sources.
    let is_source = statuses.iter().any(|(from, _)| cx.is_me(from.host));
    if is_first && !import.fills_table() && !is_source {
        cx.update_ownership(|old| old.holds = Generation::NONE);
        // If the VM has yet to answer such a flow, no gateway could report it.
        let is_kept = |flow: &Flow| flow.is_translated_datagram() && flow.opener == Side::Peer;
        new.translated |= cx.host.flows.retain(cx.index, is_kept);
    }
    cx.update_ownership(|old| old.translated |= new.translated);
    cx.host.flows.reserve(import.flows().count());
    let lost = import_flows(import.flows(), cx);
    if lost > 0 {
        new.lose_imports();
    }
    // An earlier host may have turned to the spare, and a later one have declared another loss.
    let loss = &mut new.state_loss;
    if loss.rotation == Rotation::Done
        && cx.spare_range() == Some(loss.spare)
        && has_flows_on(loss.spare, cx)
    {
        loss.rotation = Rotation::UsingSpare;
    }
    // While that is so, the table has no datagram flow that this host has opened since it took over.
    if is_first || cx.ownership().state_loss.quarantines_datagrams(cx.host.now) {
        for block in import.blocks() {
            cx.host.flows.block_unanswered(&block, cx.host.now);
        }
    }
    cx.update_ownership(|old| *old = new);
}

fn has_flows_on(range: Id, cx: &Context) -> bool {
    let mut ranges = cx.config.iter().flat_map(|port| &port.detail).flat_map(|it| &it.ranges);
    let Some(range) = ranges.find(|it| it.id == range) else { return false };
    let mut publics = cx.host.flows.of(cx.index, cx.host.now).filter_map(|flow| flow.public());
    publics.any(|public| SnatPool::holds(range, public))
}

/// Ends the import of a move that was already prepared when this host rebooted.
///
/// The port's state still counts as lost. But the old host's flows are taken if the VM cannot have run
/// here: confirmed config showed no activation, and the old host had not let it start without one.
pub fn install_after_reboot(import: &Import, cx: &mut Context) {
    debug_assert!(!import.lacks_consent(), "the old host may still be serving the port");
    if import.is_first_to_freeze() == Some(true) && !cx.host.flows.guard.is_new() {
        // Once the gateways have given back the datagram flows, other SNAT ports may be in use anew.
        let lacks_datagrams = cx.ownership().state_loss.quarantines_datagrams(cx.host.now);
        let wanted =
            import.flows().filter(|flow| lacks_datagrams || !flow.is_translated_datagram());
        let lost = import_flows(wanted, cx);
        if lost > 0 {
            cx.update_ownership(Ownership::lose_imports);
        }
    }
    cx.update_ownership(|ownership| ownership.unknown_move = Generation::NONE);
    cx.emit(Effect::WakeAt(cx.host.now));
}

/// Puts flows into the table. Returns how many translated ones found no room. Those are lost state
/// like any other: their SNAT ports are still in use, and their tuples must not get new ones.
#[must_use]
pub fn import_flows(flows: impl IntoIterator<Item = Flow>, cx: &mut Context) -> usize {
    let mut lost = 0;
    for flow in flows {
        if let Err(reason) = cx.host.flows.import(&flow) {
            cx.emit(Effect::CountDrop(reason));
            lost += usize::from(flow.nat.is_some());
        }
    }
    lost
}

/// The record that follows from the statuses of the `earlier` hosts, newest first. Unless this
/// `is_first`, the port has been active here meanwhile, so its `own` status counts as one more.
fn merge_statuses(
    own: Ownership,
    is_first: bool,
    earlier: &[(Binding, BindingStatus)],
    outcome: Outcome,
) -> Ownership {
    let mut all: Vec<_> = earlier.iter().map(|&(_, status)| status).collect();
    if !is_first {
        all.push(BindingStatus::of(&own));
    }
    let mut loss = own.state_loss;
    if let Outcome::Complete(oldest) = outcome {
        // The full set of flows has arrived. Hosts that are not settled had declared a loss only
        // because they lacked it, so their flags are discarded.
        loss = oldest.state_loss;
        if !is_first && loss.tuples_unknown {
            // That host had lost flows too. This host's own quarantine already covers those.
            (loss.since, loss.tuples_unknown) =
                (own.state_loss.since, own.state_loss.tuples_unknown);
        }
        // If one of them has allocated from the spare SNAT range, the rotation has to be finished.
        if all.iter().any(|it| !it.settled && it.state_loss.rotation == Rotation::UsingSpare) {
            loss.rotation = Rotation::UsingSpare;
        }
    }
    loss.spare = all.iter().map(|status| status.state_loss.spare).fold(loss.spare, Ord::max);
    let superseded = earlier.iter().find(|(_, status)| status.settled).map(|(from, status)| {
        Superseded { generation: from.generation, loss_extent: status.state_loss.extent() }
    });
    Ownership {
        settled: outcome != Outcome::Overdue,
        superseded: superseded.filter(|_| outcome == Outcome::Overdue),
        translated: all.iter().any(|status| status.translated),
        retiring: own.retiring.filter(|_| !is_first),
        state_loss: loss,
        ..own
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        conntrack::{Rotation::*, StateLoss},
        migration::tests::on,
    };

    fn loss(rotation: Rotation, spare: u64) -> StateLoss {
        let tuples_unknown = rotation != Done;
        StateLoss { since: tuples_unknown.then_some(1), tuples_unknown, rotation, spare: Id(spare) }
    }

    #[test]
    fn a_loss_is_forgotten_only_if_the_missing_flows_have_come() {
        let status =
            |settled, state_loss| BindingStatus { settled, state_loss, ..Default::default() };
        let (whole, damaged) = (status(true, loss(Done, 0)), status(true, loss(NeedsSpare, 7)));
        let (waiting, on_spare) =
            (status(false, loss(NeedsSpare, 7)), status(false, loss(UsingSpare, 8)));
        for (statuses, own, expected) in [
            (&[whole][..], None, (Done, false, 0)),
            (&[damaged], None, (NeedsSpare, true, 7)),
            (&[waiting, whole], None, (Done, false, 7)),
            (&[on_spare, whole], None, (UsingSpare, false, 8)),
            (&[whole], Some(waiting), (Done, false, 7)),
            (&[whole], Some(on_spare), (UsingSpare, false, 8)),
        ] {
            let earlier: Vec<_> = statuses.iter().map(|&status| (on(1, 10), status)).collect();
            let state_loss = own.unwrap_or_default().state_loss;
            let record = Ownership { state_loss, ..Ownership::default() };
            let outcome = Outcome::Complete(*statuses.last().unwrap());
            let merged = merge_statuses(record, own.is_none(), &earlier, outcome);
            let StateLoss { rotation, tuples_unknown, spare, .. } = merged.state_loss;
            assert_eq!((rotation, tuples_unknown, spare.0), expected, "{statuses:?} {own:?}");
            assert!(merged.settled && merged.superseded.is_none());
        }
    }

    #[test]
    fn an_overdue_import_remembers_whose_flows_it_has_merged() {
        let whole = BindingStatus { settled: true, ..BindingStatus::default() };
        let earlier = [(on(1, 10), whole)];
        let merged = merge_statuses(Ownership::default(), true, &earlier, Outcome::Overdue);
        assert_eq!(
            (merged.settled, merged.superseded.map(|it| it.generation)),
            (false, Some(on(1, 10).generation))
        );
    }
}
