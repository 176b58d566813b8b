//! What the churn and the events ask for, and when, before any object is chosen.

use rand::{
    Rng,
    distr::{Distribution, weighted::WeightedIndex},
};

use super::{Random, shares::zipf};
use crate::{
    Micros, PREPARE_LEAD, Plan, SpecError, micros,
    spec::{Event, Whose},
};

/// A plan is held in memory whole.
const MAX_WANTS: f64 = 10_000_000.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    pub at: Micros,
    pub what: What,
    /// The size rank of the tenant, where one is to be hit.
    pub rank: u32,
    /// The event that it is part of; none for churn.
    pub event: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum What {
    Boot,
    /// A deletion, and a boot that takes over the address.
    Replace,
    /// The same for a VM of the lost zone.
    Relaunch,
    Move,
    /// One move of an evacuation that has `left` to go, this one included.
    Evacuate {
        left: u32,
    },
    /// A move of the event's `nth` VM.
    Bounce {
        nth: u32,
    },
    EditRule,
    EditGroups,
    EditEgress,
    EditRoute,
    MoveFloatingIp,
    ReassignFloatingIp,
    Recycle,
    Flood,
}

/// Everything wanted before the end, in order of time.
pub(super) fn list(plan: &Plan, random: &mut Random) -> Result<Vec<Demand>, SpecError> {
    let mut demands = churn(plan, random)?;
    for (index, event) in plan.spec.events.iter().enumerate() {
        let (count, whose) = size(event);
        if f64::from(count) + demands.len() as f64 > MAX_WANTS {
            return Err(too_many(&format!("event.{index}")));
        }
        let start = plan.warm_at + micros(event.at_s());
        for item in 0..count {
            let (what, after_s) = step(event, item, count);
            let rank = match whose {
                Whose::Largest => 0,
                Whose::Any => random.random_range(0..plan.spec.tenants.count),
            };
            demands.push(Demand { at: start + micros(after_s), what, rank, event: Some(index) });
        }
    }
    demands.retain(|demand| demand.at < plan.end_at);
    demands.sort_by_key(|demand| demand.at);
    Ok(demands)
}

/// Each kind at a steady rate: one at a random moment of each period.
fn churn(plan: &Plan, random: &mut Random) -> Result<Vec<Demand>, SpecError> {
    let churn = &plan.spec.churn;
    let ranks = WeightedIndex::new(zipf(plan.spec.tenants.count, churn.tenant_zipf))
        .map_err(|_| SpecError::value("churn.tenant_zipf", "lower"))?;
    let seconds = plan.spec.warmup_s + plan.spec.duration_s;
    let mut demands = Vec::new();
    for (what, rate) in [
        (What::Replace, churn.vm_boots_per_s),
        (What::Move, churn.vm_moves_per_s),
        (What::EditRule, churn.rule_edits_per_s),
        (What::EditRoute, churn.route_edits_per_s),
        (What::MoveFloatingIp, churn.floating_ip_moves_per_s),
        (What::EditGroups, churn.rule_edits_per_s * churn.group_changes_per_rule_edit),
        (
            What::ReassignFloatingIp,
            churn.floating_ip_moves_per_s * churn.reassigns_per_floating_ip_move,
        ),
        (What::EditEgress, churn.egress_edits_per_s),
    ] {
        if rate * seconds + demands.len() as f64 > MAX_WANTS {
            return Err(too_many("churn"));
        }
        for period in 0..(rate * seconds).ceil() as u32 {
            let at = micros((f64::from(period) + random.random::<f64>()) / rate);
            let rank = ranks.sample(random) as u32;
            demands.push(Demand { at: at.saturating_add(PREPARE_LEAD), what, rank, event: None });
        }
    }
    Ok(demands)
}

fn too_many(key: &str) -> SpecError {
    SpecError::value(key, format!("smaller: a run can make {MAX_WANTS} changes"))
}

/// How many demands an event makes, and for which tenant.
fn size(event: &Event) -> (u32, Whose) {
    match *event {
        Event::Evacuate { vms: count, .. }
        | Event::Relaunch { vms: count, .. }
        | Event::RecycleTenants { count, .. } => (count, Whose::Largest),
        Event::Boot { vms: count, tenant, .. }
        | Event::Flood { vms: count, tenant, .. }
        | Event::EditRouter { count, tenant, .. }
        | Event::EditFirewall { count, tenant, .. } => (count, tenant),
        Event::Bounce { vms, every_ms, for_s, tenant, .. } => {
            (vms.saturating_mul((for_s * 1000.0 / every_ms).ceil().max(1.0) as u32), tenant)
        }
        _ => (0, Whose::Largest),
    }
}

/// An event's `item`th demand, and how many seconds after the event's start it is due.
fn step(event: &Event, item: u32, count: u32) -> (What, f64) {
    let evenly = event.length_s() * f64::from(item) / f64::from(count);
    match *event {
        Event::Evacuate { .. } => (What::Evacuate { left: count - item }, evenly),
        Event::Relaunch { .. } => (What::Relaunch, evenly),
        Event::Boot { .. } => (What::Boot, evenly),
        Event::EditRouter { .. } => (What::EditRoute, evenly),
        Event::EditFirewall { .. } => (What::EditRule, evenly),
        Event::RecycleTenants { .. } => (What::Recycle, evenly),
        Event::Bounce { vms, every_ms, .. } => {
            (What::Bounce { nth: item % vms }, every_ms / 1000.0 * f64::from(item) / f64::from(vms))
        }
        _ => (What::Flood, 0.0),
    }
}
