//! Counts the elections, and the agents' moves between relays, while no fault is on.

use meshgate_launcher::Cluster;
use meshgate_workload::{Micros, Plan, SECOND};

use super::meter;
use crate::{
    clock::{Clock, seconds},
    link::Span,
    report::FalseAlarms,
};

/// Reading every agent's counters is work, which must be over before a fault begins.
const BEFORE_FAULT: Micros = SECOND;
/// Processes that have just come back are behind, and are rightly left.
const AFTER_FAULT: Micros = 3 * SECOND;

/// This machine's moves. Only machine 0 counts the elections.
pub(super) async fn count(plan: &Plan, cluster: &Cluster, clock: Clock) -> FalseAlarms {
    let read = async |at| {
        clock.until(at).await;
        let term = if cluster.options().machine == 0 { cluster.store_term().await } else { 0 };
        let moves = meter::counters(cluster).await.counters.remove("control_suspicions");
        (term, moves.unwrap_or_default())
    };
    let mut alarms = FalseAlarms::default();
    for (from, until) in calm_spans(plan) {
        let (before, after) = (read(from).await, read(until).await);
        alarms.calm_s += seconds(until - from);
        alarms.elections += after.0.saturating_sub(before.0);
        alarms.moves += after.1.saturating_sub(before.1);
    }
    alarms
}

/// The first begins in the warm-up, so that its reading disturbs nothing that is timed.
fn calm_spans(plan: &Plan) -> Vec<Span> {
    let (mut spans, mut from) = (Vec::new(), plan.warm_at.saturating_sub(BEFORE_FAULT));
    for fault in &plan.faults {
        spans.push((from, fault.at.saturating_sub(BEFORE_FAULT)));
        from = from.max(fault.until + AFTER_FAULT);
    }
    spans.push((from, plan.end_at));
    spans.retain(|(from, until)| from < until);
    spans
}
