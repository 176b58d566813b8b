//! How much of each port's life the [record](super) of translations has seen.
//!
//! A gateway that starts without its [saved record](super::saved) knows nothing of the flows
//! that its last process carried. That does not matter for a VM that came later, which ids show: a
//! tenant's ids only rise, and bindings and NAT ranges draw theirs from the same counter.

use std::collections::BTreeMap;

use meshgate_model::{
    Epoch, Generation, Id, MAX_PREVIOUS_BINDINGS, Port, RangeState, TenantId, Version,
};

use super::lifetime;
use crate::{
    conntrack::{DATAGRAM_IDLE, ESTABLISHED_IDLE},
    time::Time,
};

/// The ids that date a port.
#[derive(Clone, Copy, Default)]
pub struct PortIds {
    first_generation: Option<Generation>,
    oldest_range: Option<Id>,
    /// Of its ranges and its bindings.
    pub newest: Id,
    /// The newest spare, which stands for those of all its routers.
    pub spare: Option<Id>,
    pub oldest_spare: Id,
}

impl PortIds {
    pub fn of(port: &Port) -> Self {
        let Some(detail) = &port.detail else { return Self::default() };
        let ranges = || detail.ranges.iter().map(|range| range.id);
        let spares = detail.ranges.iter().filter(|range| range.state == RangeState::Spare);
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
            spare: spares.clone().map(|range| range.id).max(),
            oldest_spare: spares.map(|range| range.id).min().unwrap_or_default(),
        }
    }
}

/// How far the record of one port is known to be complete.
#[derive(Clone, Copy, Default)]
pub struct Covered {
    /// A flow from before the record began may be alive until then.
    pub unrecorded_until: Time,
    /// Its newest spare range, if the record has seen every connection that could still be using a spare.
    pub spare: Option<Id>,
    pub oldest_spare: Id,
    /// It has seen every packet that a later binding than this has sent.
    pub bindings_after: Option<Generation>,
    /// This process has seen every packet since then.
    pub watched_since: Time,
}

/// Where the record began. A later process can go on from this, if it has the record too.
pub struct Origin {
    pub began: Time,
    pub restored_at: Time,
    /// Of each tenant that existed then, the newest id of a range or of a public port's binding.
    pub newest_ids: Vec<(TenantId, Id)>,
    /// The release that began it noted which bindings had sent packets.
    pub has_bindings: bool,
}

impl Origin {
    pub fn new(newest: impl Iterator<Item = (TenantId, Id)>, began: Time) -> Self {
        Self { began, restored_at: Time::ZERO, newest_ids: newest.collect(), has_bindings: true }
    }
}

pub struct Coverage {
    /// Flows may have passed unrecorded until then.
    began: Time,
    has_bindings: bool,
    /// When a restore was last seen. It can turn a range that has been used into a spare again.
    restored_at: Time,
    /// The tenants that existed at the beginning.
    tenants: BTreeMap<TenantId, Ranges>,
}

struct Ranges {
    newest_before: Id,
    oldest_after: Option<Id>,
}

impl Coverage {
    pub fn new(Origin { began, restored_at, newest_ids, has_bindings }: Origin) -> Self {
        let ranges = |(id, newest_before)| (id, Ranges { newest_before, oldest_after: None });
        let tenants = newest_ids.into_iter().map(ranges).collect();
        Self { began, has_bindings, restored_at, tenants }
    }

    pub fn note_restore(&mut self, now: Time) {
        self.restored_at = now;
    }

    /// A port has been written, in this epoch.
    pub fn note_port(&mut self, tenant: TenantId, ids: PortIds, epoch: Epoch) {
        let range = ids.oldest_range.filter(|&range| self.is_new(tenant, range, epoch));
        if let Some(ranges) = self.tenants.get_mut(&tenant) {
            ranges.oldest_after = ranges.oldest_after.into_iter().chain(range).min();
        }
    }

    pub fn of(&self, tenant: TenantId, ids: PortIds, epoch: Epoch, now: Time) -> Covered {
        // A binding draws its generation just before its ranges.
        let came_later = self.tenants.get(&tenant).is_none_or(|ranges| {
            let pair = ids.first_generation.zip(ranges.oldest_after);
            pair.is_some_and(|(generation, range)| {
                generation >= Generation(range.0.saturating_sub(1))
            })
        });
        let has_watched = now > self.began.max(self.restored_at) + lifetime(ESTABLISHED_IDLE);
        let newest_before = self.tenants.get(&tenant).map_or(Id(0), |it| it.newest_before);
        // The bindings of a port that was not public then are not among those ids.
        let is_dated = came_later || ids.oldest_range.is_some_and(|it| it <= newest_before);
        Covered {
            watched_since: self.began,
            bindings_after: (self.has_bindings && is_dated).then_some(Generation(newest_before.0)),
            unrecorded_until: if came_later {
                Time::ZERO
            } else {
                self.began + lifetime(DATAGRAM_IDLE)
            },
            spare: ids
                .spare
                .filter(|_| has_watched || self.is_new(tenant, ids.oldest_spare, epoch)),
            oldest_spare: ids.oldest_spare,
        }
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
        let (oldest_range, spare) = (Some(Id(range)), Some(Id(range + 1)));
        PortIds {
            first_generation: Some(Generation(generation)),
            oldest_range,
            spare,
            oldest_spare: Id(range + 1),
            ..PortIds::default()
        }
    }

    #[test]
    fn only_a_vm_that_was_first_bound_after_the_beginning_is_wholly_covered() {
        let mut coverage = Coverage::new(Origin::new([(TENANT, Id(20))].into_iter(), Time::ZERO));
        // The second had no ranges at the beginning, but may have had some before.
        let ports = [bound_at(10, 11), bound_at(25, 40), bound_at(30, 31), bound_at(50, 60)];
        ports.iter().for_each(|&ids| coverage.note_port(TENANT, ids, Epoch(0)));
        // A restore brings back a range that was given up before the beginning.
        coverage.note_port(TENANT, bound_at(25, 26), Epoch(1));
        let of = |epoch| ports.map(|ids| coverage.of(TENANT, ids, Epoch(epoch), Time::ZERO));
        assert_eq!(of(1).map(|it| it.unrecorded_until == Time::ZERO), [false, false, true, true]);
        assert_eq!(of(0).map(|it| it.spare.is_some()), [false, true, true, true]);
        assert_eq!(of(1).map(|it| it.spare.is_some()), [false; 4]);
    }
}
