//! How much of each port's life the [record](super) of translations has seen.
//!
//! A gateway that starts without its [saved record](super::saved) knows nothing of the flows
//! that its last process carried. That does not matter for a VM that came later, which ids show: a
//! tenant's ids only rise, and bindings and NAT ranges draw theirs from the same counter.

use std::collections::BTreeMap;

use meshgate_model::{Epoch, Generation, Id, MAX_PREVIOUS_BINDINGS, Port, TenantId, Version};

use super::lifetime;
use crate::{conntrack::DATAGRAM_IDLE, time::Time};

/// The ids that date a port.
#[derive(Clone, Copy, Default)]
pub struct PortIds {
    first_generation: Option<Generation>,
    oldest_range: Option<Id>,
    /// Of its ranges and its bindings.
    pub newest: Id,
}

impl PortIds {
    pub fn of(port: &Port) -> Self {
        let Some(detail) = &port.detail else { return Self::default() };
        let ranges = || detail.ranges.iter().map(|range| range.id);
        let first = detail.previous.last().or(port.binding.as_ref());
        let bindings = port.binding.iter().chain(&port.prepared).chain(detail.previous.first());
        let is_remembered = detail.previous.len() < MAX_PREVIOUS_BINDINGS;
        Self {
            first_generation: first.filter(|_| is_remembered).map(|binding| binding.generation),
            oldest_range: ranges().min(),
            newest: ranges()
                .chain(bindings.map(|it| Id(it.generation.0)))
                .max()
                .unwrap_or_default(),
        }
    }
}

/// Where the record began. A later process can go on from this, if it has the record too.
pub struct Origin {
    pub began: Time,
    /// Of each tenant that existed then, the newest id of a range or of a public port's binding.
    pub newest_ids: Vec<(TenantId, Id)>,
}

impl Origin {
    pub fn new(newest: impl Iterator<Item = (TenantId, Id)>, began: Time) -> Self {
        Self { began, newest_ids: newest.collect() }
    }
}

pub struct Coverage {
    /// Flows may have passed unrecorded until then.
    began: Time,
    /// The tenants that existed at the beginning.
    tenants: BTreeMap<TenantId, Ranges>,
}

struct Ranges {
    newest_before: Id,
    oldest_after: Option<Id>,
}

impl Coverage {
    pub fn new(Origin { began, newest_ids }: Origin) -> Self {
        let ranges = |(id, newest_before)| (id, Ranges { newest_before, oldest_after: None });
        let tenants = newest_ids.into_iter().map(ranges).collect();
        Self { began, tenants }
    }

    /// A port has been written, in this epoch.
    pub fn note_port(&mut self, tenant: TenantId, ids: PortIds, epoch: Epoch) {
        let range = ids.oldest_range.filter(|&range| self.is_new(tenant, range, epoch));
        if let Some(ranges) = self.tenants.get_mut(&tenant) {
            ranges.oldest_after = ranges.oldest_after.into_iter().chain(range).min();
        }
    }

    /// Until when a flow of the port from before the record began may be alive.
    pub fn unrecorded_until(&self, tenant: TenantId, ids: PortIds) -> Time {
        // A binding draws its generation just before its ranges.
        let came_later = self.tenants.get(&tenant).is_none_or(|ranges| {
            let pair = ids.first_generation.zip(ranges.oldest_after);
            pair.is_some_and(|(generation, range)| {
                generation >= Generation(range.0.saturating_sub(1))
            })
        });
        if came_later { Time::ZERO } else { self.began + lifetime(DATAGRAM_IDLE) }
    }

    /// Whether a range was granted after the record began. One from an earlier epoch may have been
    /// given up before then, and brought back by the restore.
    fn is_new(&self, tenant: TenantId, range: Id, epoch: Epoch) -> bool {
        Version(range.0).epoch() >= epoch
            && self.tenants.get(&tenant).is_none_or(|ranges| range > ranges.newest_before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TENANT: TenantId = TenantId(1);

    fn bound_at(generation: u64, range: u64) -> PortIds {
        let (first_generation, oldest_range) = (Some(Generation(generation)), Some(Id(range)));
        PortIds { first_generation, oldest_range, ..PortIds::default() }
    }

    #[test]
    fn only_a_vm_that_was_first_bound_after_the_beginning_is_wholly_covered() {
        let mut coverage = Coverage::new(Origin::new([(TENANT, Id(20))].into_iter(), Time::ZERO));
        // The second had no ranges at the beginning, but may have had some before.
        let ports = [bound_at(10, 11), bound_at(25, 40), bound_at(30, 31), bound_at(50, 60)];
        ports.iter().for_each(|&ids| coverage.note_port(TENANT, ids, Epoch(0)));
        // A restore brings back a range that was given up before the beginning.
        coverage.note_port(TENANT, bound_at(25, 26), Epoch(1));
        let is_covered = ports.map(|ids| coverage.unrecorded_until(TENANT, ids) == Time::ZERO);
        assert_eq!(is_covered, [false, false, true, true]);
    }
}
