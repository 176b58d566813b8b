//! A listener's totals, as far as any server has shown them.
//!
//! Hosts count in memory, and may fall silent, reboot or lose the project. So a server saves what it has read before
//! it answers, and no later answer is lower.

use std::collections::BTreeMap;

use meshgate_model::{HostId, ObjectRef, Transaction};
use meshgate_schema::Schema;
use meshgate_wire::admin::{ListenerMeter, Traffic};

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
    fn note(&mut self, before: &Self, host: HostId, meter: &ListenerMeter) {
        let has_ended = |id: &u64, (on, _): &mut (HostId, Counts)| {
            *on == host && *id != meter.id && before.meters.contains_key(id)
        };
        for (_, (_, counts)) in self.meters.extract_if(.., has_ended) {
            self.ended = self.ended.with(counts, u64::saturating_add);
        }
        let known = self.meters.get(&meter.id).map(|it| it.1).unwrap_or_default();
        self.meters.insert(meter.id, (host, known.with(Counts::of(meter.totals), u64::max)));
    }

    fn sum(&self) -> Traffic {
        self.meters.values().fold(self.ended.traffic(), |sum, it| sum.plus(it.1.traffic()))
    }
}

impl View {
    /// The hosts that have counted for a listener, whether or not they still have its project.
    pub fn hosts_with_totals(&self, listener: ObjectRef) -> impl Iterator<Item = HostId> {
        self.totals.get(&listener).into_iter().flat_map(|it| it.meters.values().map(|it| it.0))
    }

    /// What a host's `sum` for these listeners has beyond its saved meters. It may have been rolled back to a
    /// release that names none.
    pub fn unsaved_of(&self, host: HostId, listeners: &[ObjectRef], sum: Traffic) -> Traffic {
        let meters =
            listeners.iter().filter_map(|it| self.totals.get(it)).flat_map(|it| it.meters.values());
        let own = meters.filter(|it| it.0 == host);
        let rest = own.fold(Counts::of(sum), |rest, it| rest.with(it.1, u64::saturating_sub));
        Traffic { active_connections: sum.active_connections, ..rest.traffic() }
    }

    /// The totals of `listeners`, and what must be saved before they are shown. The hosts were asked after the view
    /// `before`. `None` if they must be asked again, because one of those meters may have been counted as ended since.
    pub fn add_up(
        &self,
        before: &Self,
        listeners: &[ObjectRef],
        readings: &[(HostId, ListenerMeter)],
    ) -> Option<(Traffic, Transaction)> {
        let mut by_listener = BTreeMap::<_, Vec<_>>::new();
        readings.iter().for_each(|it| by_listener.entry(it.1.listener).or_default().push(it));
        let mut transaction = Transaction { basis: self.revision, ..Transaction::default() };
        let (mut sum, none) = (Traffic::default(), Totals::default());
        for &listener in listeners {
            let [before, saved] =
                [before, self].map(|it| it.totals.get(&listener).unwrap_or(&none));
            let mut totals = Some(saved).filter(|it| it.ended == before.ended)?.clone();
            for (host, meter) in by_listener.remove(&listener.uuid()).unwrap_or_default() {
                totals.note(before, *host, meter);
            }
            sum = sum.plus(totals.sum());
            // The rest of a full store is for moves and deletions.
            if totals != *saved && self.space.admit_admin().is_ok() {
                let key = GlobalKey::Totals(listener);
                transaction.global_guards.push(key.holding(self.totals.get(&listener)));
                transaction.globals.push(key.holding(Some(&totals)));
            }
        }
        Some((sum, transaction))
    }

    /// The keys of those whose listeners are gone.
    pub(crate) fn stray_totals(&self) -> impl Iterator<Item = GlobalKey> {
        let is_gone =
            |it: &&ObjectRef| self.tenant(it.tenant).is_none_or(|of| of.resource(it.id).is_none());
        self.totals.keys().filter(is_gone).map(|&it| GlobalKey::Totals(it))
    }
}
