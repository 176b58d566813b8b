//! Gathers the violations from the frames, the agents' logs and tables, and the API's answers.

use std::collections::BTreeMap;

use meshgate_guests::{Findings, Violation};
use meshgate_workload::{Micros, Plan};

use super::{CoordinatorResult, MachineResult, effects::EffectTimes, merge::name_of};
use crate::api_driver::Journal;

const SEEN_IN_FRAMES: [Violation; 10] = [
    Violation::Leaked,
    Violation::WronglyAllowed,
    Violation::Mistranslated,
    Violation::Looped,
    Violation::Duplicated,
    Violation::Damaged,
    Violation::BrokenConnections,
    Violation::OutOfOrder,
    Violation::AppliedLate,
    Violation::WronglyDropped,
];

/// Every kind, by its name. `sum` is all machines together.
pub(super) fn collect(
    plan: &Plan,
    coordinator: &CoordinatorResult,
    sum: &MachineResult,
    effects: &EffectTimes<'_>,
) -> BTreeMap<String, Findings> {
    let history = &coordinator.journal.contradictions;
    let mut all = BTreeMap::<_, Findings>::new();
    let mut note = |name: String, found: Findings| all.entry(name).or_default().merge(found);
    for kind in SEEN_IN_FRAMES {
        note(name_of(kind), sum.stats.violations.get(&kind).cloned().unwrap_or_default());
    }
    note(name_of(Violation::Looped), sum.tunnel_hops.loops(plan));
    note(name_of(Violation::OutOfOrder), sum.stats.out_of_order(plan, 2 * sum.clock_error));
    note(name_of(Violation::OutOfOrder), sum.applies.out_of_order.clone());
    note(name_of(Violation::AppliedLate), sum.applies.late.clone());
    note("unencrypted".into(), sum.tunnel_hops.unencrypted.clone());
    note("never_active".into(), never_active(plan, &coordinator.journal));
    note("logs_contradicted".into(), effects.logs_contradicted());
    note("lost_writes".into(), history.lost_writes.clone());
    note("lost_writes".into(), coordinator.unsynced.clone());
    let stored = coordinator.stored_tables.as_ref();
    note("wrong_tables".into(), stored.map(|stored| sum.tables.wrong(stored)).unwrap_or_default());
    note("refused_but_applied".into(), history.refused_but_applied.clone());
    note(
        "crashed".into(),
        Findings { count: sum.crashes.len() as u64, examples: sum.crashes.clone() },
    );
    all
}

fn never_active(plan: &Plan, journal: &Journal) -> Findings {
    let mut found = Findings::default();
    for (&change, _) in journal.active_at.iter().filter(|(_, at)| **at == Micros::MAX) {
        found.add(|| {
            format!(
                "the port of change {change}, {:?}, never turned ACTIVE",
                plan.change(change).action
            )
        });
    }
    found
}
