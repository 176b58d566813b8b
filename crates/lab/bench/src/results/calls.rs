//! What the record of the API calls says about each change: refused, or held up by a frozen server.

use std::collections::{BTreeSet, HashMap, HashSet};

use meshgate_workload::{ChangeIx, Fault, FaultKind, Micros, Plan, SECOND, Victims};

use crate::{
    api_driver::{Attempt, Journal},
    link::Span,
};

/// An outage ends when one API server can read again. The others have this long to follow.
const OUTAGE_GRACE: Micros = 3 * SECOND;

/// The changes of the timed kinds that were given up although the store had a majority.
pub(super) fn refused(plan: &Plan, journal: &Journal, outages: &[Span]) -> BTreeSet<ChangeIx> {
    let was_refused = |change: &ChangeIx| {
        journal.given_up.get(change).is_some_and(|&(began, ended)| {
            !outages.iter().any(|&(from, until)| from <= ended && began <= until + OUTAGE_GRACE)
        })
    };
    let saved: HashSet<_> = journal.acked.iter().collect();
    let timed = (0..).zip(&plan.changes).filter(|(_, change)| change.action.kind().is_some());
    let refused = timed.filter(|(index, change)| {
        // A deletion is not timed, so its refusal counts against the boot that needed its address.
        let mut untimed =
            change.after.iter().filter(|&&it| plan.change(it).action.kind().is_none());
        was_refused(index) || !saved.contains(index) && untimed.any(was_refused)
    });
    refused.map(|(index, _)| index).collect()
}

/// The changes with a call that a paused API server held, and those that had to wait for one.
pub(super) fn frozen(plan: &Plan, journal: &Journal) -> HashSet<ChangeIx> {
    let mut ended = HashMap::new();
    let mut frozen = HashSet::new();
    for attempt in &journal.attempts {
        let Some(change) = attempt.change else { continue };
        ended.insert(change, attempt.sent_at + attempt.took);
        if plan.faults.iter().any(|fault| holds(plan, fault, attempt)) {
            frozen.insert(change);
        }
    }
    for (index, change) in (0..).zip(&plan.changes) {
        let delays = |earlier: &ChangeIx| {
            frozen.contains(earlier) && ended.get(earlier).is_some_and(|&at| at > change.at)
        };
        if change.after.iter().any(delays) {
            frozen.insert(index);
        }
    }
    let reads = journal
        .status_reads
        .iter()
        .filter(|read| plan.faults.iter().any(|it| holds(plan, it, read)));
    frozen.extend(reads.filter_map(|read| read.change));
    frozen
}

fn holds(plan: &Plan, fault: &Fault, attempt: &Attempt) -> bool {
    fault.kind == FaultKind::Pause
        && matches!(fault.victims, Victims::Control(target) if plan.spec.fleet.hits_server(target, attempt.server))
        && fault.at <= attempt.sent_at + attempt.took
        && attempt.sent_at < fault.until
}

#[cfg(test)]
mod tests {
    use meshgate_workload::{Action, Spec};

    use super::*;
    use crate::api_driver::AttemptResult;

    /// With half of the control plane paused from 5 to 15 s. Also a deletion in that time, and the
    /// boot that waits for it.
    fn plan() -> (Plan, ChangeIx, ChangeIx) {
        let text = "name = 'test'\n[[event]]\nkind = 'pause'\ntarget = 'control_half'\nat_s = 0\nfor_s = 10";
        let sets = ["churn.vm_boots_per_s=1".to_owned()];
        let plan = Plan::new(Spec::load(text, 0.01, &sets).unwrap()).unwrap();
        let mut changes = (0..).zip(&plan.changes);
        let is_boot = |action| matches!(action, Action::Boot { .. });
        let (boot, change) =
            changes.find(|(_, it)| it.at > 6 * SECOND && is_boot(it.action)).unwrap();
        let deletion = change.after[0];
        (plan, deletion, boot)
    }

    #[test]
    fn a_refusal_counts_unless_the_store_was_down() {
        let (plan, deletion, boot) = plan();
        for given_up in [deletion, boot] {
            let mut journal = Journal::default();
            journal.given_up.insert(given_up, (9 * SECOND, 10 * SECOND));
            assert_eq!(refused(&plan, &journal, &[(0, SECOND)]), [boot].into());
            assert_eq!(refused(&plan, &journal, &[(0, 9 * SECOND)]), [].into());
        }
    }

    #[test]
    fn only_a_call_to_a_paused_server_is_frozen_and_so_is_what_waits_for_it() {
        let (plan, deletion, boot) = plan();
        let frozen_by = |server, took| {
            let (sent_at, result) = (plan.change(deletion).at, AttemptResult::Unknown);
            let mut journal = Journal::default();
            journal.attempts.push(Attempt {
                sent_at,
                took,
                result,
                server,
                change: Some(deletion),
                in_server: None,
            });
            frozen(&plan, &journal)
        };
        assert_eq!(frozen_by(0, SECOND), [].into());
        assert_eq!(frozen_by(1, 1), [deletion].into());
        assert_eq!(frozen_by(1, SECOND), [deletion, boot].into());
    }
}
