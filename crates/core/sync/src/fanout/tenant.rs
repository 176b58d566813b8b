//! A relay's copy of one tenant: its objects now, and the recent steps that led there.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::IpAddr,
};

use meshgate_model::{Change, HostId, Id, Version};
use meshgate_wire::stream::{FrameKind, put_entry};

use super::encoded::{Encoded, Reach};

/// Who a frame is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Audience {
    Host(HostId),
    Gateway,
}

/// One version's entries, sorted by who gets them.
#[derive(Debug, Default)]
pub(super) struct Step {
    from: Version,
    common: Vec<u8>,
    /// Sent after the common entries, which they override.
    pub own: BTreeMap<HostId, Vec<u8>>,
    pub public: Vec<u8>,
    /// Whether any edit in it has [`Reach::Policy`].
    pub policy: bool,
    /// The addresses of the VMs that it places.
    pub addresses: Vec<IpAddr>,
}

impl Step {
    /// Whether it gives uninvolved hosts anything but a new version number.
    pub fn concerns_all(&self) -> bool {
        !self.common.is_empty()
    }

    fn record(&mut self, id: Id, old: Option<&Encoded>, new: Option<&Encoded>) {
        let common_changed = match (old, new) {
            (_, None) => true,
            (None, Some(new)) => !new.common.is_empty(),
            (Some(old), Some(new)) => old.common != new.common,
        };
        if common_changed {
            put(&mut self.common, id, new.map(|new| &*new.common));
            match Reach::of(old, new) {
                Reach::Policy => self.policy = true,
                Reach::Placement { addresses } => self.addresses.extend(addresses),
            }
        }
        let owners: BTreeSet<_> =
            old.into_iter().chain(new).flat_map(|object| &object.owners).collect();
        for host in owners {
            let entry =
                new.map(|new| if new.owners.contains(host) { new.detailed() } else { &new.common });
            put(self.own.entry(*host).or_default(), id, entry);
        }
        if old.into_iter().chain(new).any(|object| object.public) {
            put(&mut self.public, id, new.filter(|new| new.public).map(Encoded::detailed));
        }
    }
}

/// Appends an entry, or a delete if there is none.
fn put(out: &mut Vec<u8>, id: Id, entry: Option<&[u8]>) {
    match entry {
        Some(entry) if !entry.is_empty() => out.extend_from_slice(entry),
        _ => put_entry(out, id, None),
    }
}

/// A host's stake in a tenant.
#[derive(Debug, Default)]
struct Stake {
    /// How many objects it is sent the detail of.
    owned: usize,
    /// How many bindings, active or prepared, name it.
    placements: usize,
}

#[derive(Debug, Default)]
pub(super) struct Tenant {
    pub version: Version,
    objects: BTreeMap<Id, Encoded>,
    stakes: BTreeMap<HostId, Stake>,
    steps: VecDeque<Step>,
}

impl Tenant {
    /// Takes the tenant to the change's version, and remembers the step.
    pub fn advance(&mut self, change: Change) {
        let mut step = Step { from: self.version, ..Step::default() };
        self.write(change, Some(&mut step));
        self.steps.push_back(step);
    }

    /// A tenant with no history, from a change that holds all of it.
    pub fn from_snapshot(whole: Change) -> Self {
        let mut tenant = Self::default();
        tenant.write(whole, None);
        tenant
    }

    fn write(&mut self, change: Change, mut step: Option<&mut Step>) {
        self.version = change.head.version;
        for (id, record) in change.records {
            let new =
                record.and_then(|record| record.object).map(|object| Encoded::new(id, object));
            let old = self.objects.remove(&id);
            if old != new {
                if let Some(step) = &mut step {
                    step.record(id, old.as_ref(), new.as_ref());
                }
                old.iter().for_each(|old| self.withdraw(old));
                new.iter().for_each(|new| self.stake(new));
            }
            self.objects.extend(new.map(|new| (id, new)));
        }
    }

    fn stake(&mut self, object: &Encoded) {
        for host in &object.owners {
            let stake = self.stakes.entry(*host).or_default();
            stake.owned += 1;
            stake.placements += usize::from(object.placed_on.contains(host));
        }
    }

    fn withdraw(&mut self, object: &Encoded) {
        for host in &object.owners {
            let Some(stake) = self.stakes.get_mut(host) else { continue };
            stake.owned -= 1;
            stake.placements -= usize::from(object.placed_on.contains(host));
            if stake.owned == 0 {
                self.stakes.remove(host);
            }
        }
    }

    /// Whether a port is bound or prepared on the host.
    pub fn is_placed_on(&self, host: HostId) -> bool {
        self.stakes.get(&host).is_some_and(|stake| stake.placements > 0)
    }

    /// Whether a port is on the host or lately was.
    pub fn names(&self, host: HostId) -> bool {
        self.stakes.contains_key(&host)
    }

    pub fn last_step(&self) -> Option<&Step> {
        self.steps.back()
    }

    pub fn forget_oldest_step(&mut self) {
        self.steps.pop_front();
    }

    /// The steps from `held` to now, if they are all still remembered.
    pub fn steps_since(&self, held: Version) -> Option<impl Iterator<Item = &Step>> {
        let first = self.steps.binary_search_by_key(&held, |step| step.from).ok()?;
        Some(self.steps.range(first..))
    }

    /// Appends the entries that bring a reader up to date, and says what they build on.
    pub fn catch_up(
        &self,
        audience: Audience,
        held: Option<Version>,
        out: &mut Vec<u8>,
    ) -> FrameKind {
        let Some((held, steps)) = held.and_then(|held| Some((held, self.steps_since(held)?)))
        else {
            self.snapshot(audience, out);
            return FrameKind::Snapshot;
        };
        for step in steps {
            match audience {
                Audience::Gateway => out.extend_from_slice(&step.public),
                Audience::Host(host) => {
                    out.extend_from_slice(&step.common);
                    out.extend_from_slice(step.own.get(&host).map_or(&[], Vec::as_slice));
                }
            }
        }
        FrameKind::Delta(held)
    }

    fn snapshot(&self, audience: Audience, out: &mut Vec<u8>) {
        for object in self.objects.values() {
            out.extend_from_slice(match audience {
                Audience::Gateway if !object.public => continue,
                Audience::Host(host) if !object.owners.contains(&host) => &object.common,
                _ => object.detailed(),
            });
        }
    }
}
