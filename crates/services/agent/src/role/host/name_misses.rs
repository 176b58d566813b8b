//! Holds the answer "no such name" until the store has confirmed that this host lacks nothing.
//!
//! No port waits for this host or its relay. So a name may be missing here although its port is `ACTIVE`.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use meshgate_model::TenantId;
use meshgate_wire::proxy::Lookup;

/// So many of a tenant's misses may wait. A further one is answered at once.
const MAX_HELD: usize = 1_024;

/// By this long after the store last confirmed its relay, a host has found another, unless none is well.
/// The control plane is then down, and the host answers from what it has.
const OUTAGE: Duration = Duration::from_millis(2_500);

struct Miss {
    lookup: Lookup,
    /// When it came, by the clock that a confirmation echoes.
    came: u64,
    deadline: Duration,
}

#[derive(Default)]
pub struct NameMisses {
    held: BTreeMap<TenantId, VecDeque<Miss>>,
    /// No miss waits beyond this.
    outage_at: Duration,
    /// A batch has come since the last [`release`](Self::release).
    has_news: bool,
}

impl NameMisses {
    /// A batch has come, from a relay whose copy is that `stale`.
    pub fn heard_relay(&mut self, stale: Duration, now: Duration) {
        self.outage_at = self.outage_at.max((now + OUTAGE).saturating_sub(stale));
        self.has_news = true;
    }

    pub fn may_hold(&self, tenant: TenantId, now: Duration) -> bool {
        now < self.outage_at && self.held.get(&tenant).is_none_or(|it| it.len() < MAX_HELD)
    }

    /// Returns whether to ask for a confirmation. One request is under way at a time.
    pub fn hold(&mut self, lookup: Lookup, came: u64, now: Duration) -> bool {
        let (is_first, deadline) = (self.held.is_empty(), now + OUTAGE);
        self.held.entry(lookup.port.tenant).or_default().push_back(Miss { lookup, came, deadline });
        is_first
    }

    /// A tenant that still waits for a confirmation.
    pub fn waiting(&self) -> Option<TenantId> {
        self.held.keys().next().copied()
    }

    /// When [`release`](Self::release) is due.
    pub fn deadline(&self) -> Option<Duration> {
        let first = self.held.values().filter_map(VecDeque::front).map(|it| it.deadline).min()?;
        Some(if self.has_news { Duration::ZERO } else { first.min(self.outage_at) })
    }

    /// The lookups to answer now. The config is known to have been the store's at `confirmed`.
    pub fn release(&mut self, confirmed: u64, now: Duration) -> Vec<Lookup> {
        let mut released = Vec::new();
        self.has_news = false;
        self.held.retain(|_, held| {
            let is_late = |it: &Miss| it.deadline.min(self.outage_at) <= now;
            let over = held.partition_point(|it| it.came < confirmed || is_late(it));
            released.extend(held.drain(..over).map(|it| it.lookup));
            !held.is_empty()
        });
        released
    }

    /// A lookup's number holds only on its stream to the proxy.
    pub fn drop_held(&mut self) {
        self.held.clear();
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::ObjectRef;
    use meshgate_wire::proxy::Question;

    use super::*;

    fn at(ms: u64) -> Duration {
        Duration::from_millis(100_000 + ms)
    }

    fn lookup(number: u64) -> Lookup {
        Lookup { number, port: ObjectRef::default(), question: Question::Name("new".into()) }
    }

    #[test]
    fn a_miss_is_released_only_by_a_confirmation_that_was_asked_for_after_it_came() {
        let mut misses = NameMisses::default();
        misses.heard_relay(Duration::ZERO, at(0));
        assert!(misses.hold(lookup(1), 10, at(10)) && !misses.hold(lookup(2), 11, at(11)));
        let released = [10, 11, 12].map(|confirmed| misses.release(confirmed, at(20)).len());
        assert_eq!((released, misses.deadline()), ([0, 1, 1], None));
    }

    #[test]
    fn a_miss_waits_while_its_host_leaves_a_relay_that_has_lost_the_store() {
        let mut misses = NameMisses::default();
        misses.heard_relay(Duration::ZERO, at(0));
        // The relay loses the store late between two heartbeats.
        misses.hold(lookup(1), 900, at(900));
        misses.heard_relay(Duration::from_millis(100), at(1_000));
        assert!(misses.release(0, at(2_800)).is_empty());
        misses.heard_relay(Duration::ZERO, at(2_800));
        assert_eq!(misses.release(2_800, at(2_810)).len(), 1);
    }

    #[test]
    fn without_a_control_plane_only_the_first_misses_wait() {
        let (mut misses, tenant) = (NameMisses::default(), TenantId::default());
        assert!(!misses.may_hold(tenant, at(0)), "it has yet to hear a relay");
        misses.heard_relay(Duration::ZERO, at(0));
        misses.hold(lookup(1), 0, at(0));
        assert!(misses.release(0, at(2_499)).is_empty());
        assert_eq!((misses.deadline(), misses.release(0, at(2_500)).len()), (Some(at(2_500)), 1));
        misses.heard_relay(Duration::from_secs(3), at(3_000));
        assert!(!misses.may_hold(tenant, at(3_000)), "its relay has lost the store");
    }
}
