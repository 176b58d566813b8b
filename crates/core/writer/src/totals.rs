//! A listener's totals, as far as any server has shown them.
//!
//! Hosts count in memory, and may fall silent, reboot or lose the project. So a server saves what it has read before
//! it answers, and no later answer is lower. Those of deleted listeners are added up under their load balancer's key.

use std::collections::BTreeMap;

use meshgate_model::{HostId, Id, Object, ObjectRef, TenantId, Transaction};
use meshgate_neutron::state::lbaas::Listener;
use meshgate_schema::Schema;
use meshgate_wire::admin::{ListenerMeter, Traffic};
use siphasher::sip::SipHasher13;

use crate::{View, global::GlobalKey};

#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub(crate) struct Totals {
    /// Of the meters that their hosts have replaced.
    #[schema(1)]
    ended: Counts,
    /// The others by their ids, each with its highest reading.
    #[schema(2)]
    meters: BTreeMap<u64, (HostId, Counts)>,
    /// A listener's, which keeps these once that is deleted.
    #[schema(3)]
    balancer: Option<Id>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
struct Counts {
    #[schema(1)]
    total_connections: u64,
    #[schema(2)]
    bytes_in: u64,
    #[schema(3)]
    bytes_out: u64,
    #[schema(4)]
    request_errors: u64,
}

impl Counts {
    fn of(traffic: Traffic) -> Self {
        let Traffic { total_connections, bytes_in, bytes_out, request_errors, .. } = traffic;
        Self { total_connections, bytes_in, bytes_out, request_errors }
    }

    fn traffic(self) -> Traffic {
        let Self { total_connections, bytes_in, bytes_out, request_errors } = self;
        Traffic { total_connections, bytes_in, bytes_out, request_errors, active_connections: 0 }
    }

    fn with(self, other: Self, join: fn(u64, u64) -> u64) -> Self {
        Self {
            total_connections: join(self.total_connections, other.total_connections),
            bytes_in: join(self.bytes_in, other.bytes_in),
            bytes_out: join(self.bytes_out, other.bytes_out),
            request_errors: join(self.request_errors, other.request_errors),
        }
    }
}

impl Totals {
    /// `before` is what was saved before the host was asked. Any other meter of its that is in there has ended.
    /// But a meter keeps its counts when it gains or loses its name, so without one only a fall shows its end.
    fn note(&mut self, before: &Self, (host, unnamed): (HostId, u64), meter: &ListenerMeter) {
        let read = Counts::of(meter.totals);
        let mut highest = read;
        self.meters.retain(|id, &mut (on, counts)| {
            let is_unnamed = [*id, meter.id].contains(&unnamed);
            let has_ended = before.meters.get(id).is_some_and(|&(_, then)| match is_unnamed {
                true => then.with(read, u64::max) != read,
                false => *id != meter.id,
            });
            if on != host && *id != meter.id && *id != unnamed {
                return true;
            } else if has_ended {
                self.ended = self.ended.with(counts, u64::saturating_add);
            } else if is_unnamed || *id == meter.id {
                highest = highest.with(counts, u64::max);
            } else {
                return true;
            }
            false
        });
        self.meters.insert(meter.id, (host, highest));
    }

    fn sum(&self) -> Traffic {
        self.meters.values().fold(self.ended.traffic(), |sum, it| sum.plus(it.1.traffic()))
    }
}

impl View {
    /// The id under which a store may hold a count of release 0.3.0, whose meters had none. The meter outlives upgrades.
    pub fn unnamed_id(&self, host: HostId) -> u64 {
        match self.tenant(TenantId::FLEET).and_then(|fleet| fleet.get(Id(host.0))) {
            Some(Object::Host(it)) => SipHasher13::new().hash(it.name.as_bytes()),
            _ => !host.0,
        }
    }

    /// The hosts that have counted for a listener, whether or not they still have its project.
    pub fn hosts_with_totals(&self, listener: ObjectRef) -> impl Iterator<Item = HostId> {
        self.totals.get(&listener).into_iter().flat_map(|it| it.meters.values().map(|it| it.0))
    }

    /// Which of a host's `earlier` meters, from before its reboots and newest first, may go before its `current` ones
    /// among the readings. One counts as ended once a later one of its host is saved, and must then not count again.
    pub fn not_ended(
        &self,
        host: HostId,
        current: &[ListenerMeter],
        earlier: &[ListenerMeter],
    ) -> Vec<ListenerMeter> {
        let mut by_listener = BTreeMap::<_, Vec<_>>::new();
        current
            .iter()
            .chain(earlier)
            .for_each(|it| by_listener.entry(it.listener).or_default().push(it));
        let of_listener = |(listener, all): (_, Vec<&ListenerMeter>)| {
            let saved = self.locate(listener).and_then(|it| self.totals.get(&it));
            let is_saved =
                |it: &&ListenerMeter| saved.is_some_and(|saved| saved.meters.contains_key(&it.id));
            let count = match all.iter().position(is_saved) {
                Some(newest_saved) => newest_saved + 1,
                // The host has no copy of that one, so nothing shows which came later.
                None if saved.is_some_and(|it| it.meters.values().any(|it| it.0 == host)) => 0,
                None => all.len(),
            };
            Vec::from_iter(
                all.into_iter().take(count).rev().filter(|it| !current.contains(it)).cloned(),
            )
        };
        by_listener.into_iter().flat_map(of_listener).collect()
    }

    /// The totals `of` a listener or a load balancer that has these `listeners`, and what must be saved before they are shown. The hosts were asked after the view
    /// `before`. `None` if they must be asked again, because one of those meters may have been counted as ended since.
    pub fn add_up(
        &self,
        before: &Self,
        (of, listeners): (ObjectRef, &[ObjectRef]),
        readings: &[(HostId, ListenerMeter)],
    ) -> Option<(Traffic, Transaction)> {
        let mut by_listener = BTreeMap::<_, Vec<_>>::new();
        readings.iter().for_each(|it| by_listener.entry(it.1.listener).or_default().push(it));
        let mut transaction = Transaction { basis: self.revision, ..Transaction::default() };
        let (mut sum, none) = (Traffic::default(), Totals::default());
        let tenant = self.tenant(of.tenant);
        let balancer_of =
            |it: ObjectRef| Some((it, tenant?.get::<Listener>(it.id)?.object.balancer));
        let listeners = BTreeMap::from_iter(listeners.iter().copied().filter_map(balancer_of));
        let all =
            self.totals.range(ObjectRef { id: Id(0), ..of }..=ObjectRef { id: Id(u64::MAX), ..of });
        for (key, totals) in all.filter(|it| !listeners.contains_key(it.0)) {
            if *key == of || totals.balancer == Some(of.id) {
                sum = sum.plus(totals.sum());
            }
        }
        for (&listener, &balancer) in &listeners {
            let [before, saved] =
                [before, self].map(|it| it.totals.get(&listener).unwrap_or(&none));
            let mut totals = Some(saved).filter(|it| it.ended == before.ended)?.clone();
            for (host, meter) in by_listener.remove(&listener.uuid()).unwrap_or_default() {
                totals.note(before, (*host, self.unnamed_id(*host)), meter);
            }
            sum = sum.plus(totals.sum());
            // The rest of a full store is for moves and deletions.
            if totals != *saved && self.space.admit_admin().is_ok() {
                let key = GlobalKey::Totals(listener);
                transaction.global_guards.push(key.holding(self.totals.get(&listener)));
                totals.balancer = Some(balancer);
                transaction.globals.push(key.holding(Some(&totals)));
            }
        }
        // Or a key could come back that has been added to its balancer's meanwhile.
        if let Some(&id) = listeners.values().next() {
            let balancer = ObjectRef { id, ..of };
            let key = GlobalKey::Totals(balancer);
            transaction.global_guards.push(key.holding(self.totals.get(&balancer)));
        }
        Some((sum, transaction))
    }

    /// Deletes at `most` so many keys of what is gone. A load balancer that stays inherits its listeners'.
    pub(crate) fn sweep_totals(&self, most: usize) -> Transaction {
        let exists =
            |it: &ObjectRef| self.tenant(it.tenant).is_some_and(|of| of.resource(it.id).is_some());
        let mut sweep = Transaction { basis: self.revision, ..Transaction::default() };
        let mut heirs = BTreeMap::new();
        for (&gone, totals) in self.totals.iter().filter(|it| !exists(it.0)).take(most) {
            sweep.global_guards.push(GlobalKey::Totals(gone).holding(Some(totals)));
            sweep.globals.push(GlobalKey::Totals(gone).deleted());
            if let Some(heir) = totals.balancer.map(|id| ObjectRef { id, ..gone }).filter(exists) {
                let saved = || self.totals.get(&heir).cloned().unwrap_or_default();
                let Totals { ended, .. } = heirs.entry(heir).or_insert_with(saved);
                *ended = ended.with(Counts::of(totals.sum()), u64::saturating_add);
            }
        }
        for (heir, totals) in heirs {
            sweep.global_guards.push(GlobalKey::Totals(heir).holding(self.totals.get(&heir)));
            sweep.globals.push(GlobalKey::Totals(heir).holding(Some(&totals)));
        }
        sweep
    }
}
