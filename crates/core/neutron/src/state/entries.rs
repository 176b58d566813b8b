//! A tenant's index: the ids that each [`Key`] finds.

use std::ops::RangeInclusive;

use imbl::OrdSet;
use meshgate_model::Id;

use super::Key;

/// A port has a dozen entries. Most keys are one number, and are kept in under half the room of the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Index {
    narrow: OrdSet<Narrow>,
    wide: OrdSet<(Key, Id)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C, packed(2))]
struct Narrow {
    variant: u16,
    number: u64,
    id: Id,
}

impl Narrow {
    fn new(key: Key, id: Id) -> Option<Self> {
        let (variant, number) = match key {
            Key::Kind(kind) => (0, kind as u64),
            Key::RemoteGroup(group) => (1, group.0),
            Key::RangeOn(router) => (2, router.0),
            Key::Tap(number) => (4, number),
            Key::HostName(digest) => (5, digest),
            Key::RuleLike(digest) => (6, digest),
            Key::Named(digest) => (7, digest),
            Key::Names(named, kind) => (8 + kind as u16, named.0),
            _ => return None,
        };
        Some(Self { variant, number, id })
    }
}

impl Index {
    pub fn insert(&mut self, (key, id): (Key, Id)) {
        match Narrow::new(key, id) {
            Some(entry) => _ = self.narrow.insert(entry),
            None => _ = self.wide.insert((key, id)),
        }
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, (key, id): (Key, Id)) -> bool {
        match Narrow::new(key, id) {
            Some(entry) => self.narrow.remove(&entry).is_some(),
            None => self.wide.remove(&(key, id)).is_some(),
        }
    }

    pub fn contains(&self, (key, id): (Key, Id)) -> bool {
        Narrow::new(key, id)
            .map_or_else(|| self.wide.contains(&(key, id)), |it| self.narrow.contains(&it))
    }

    /// In ascending order.
    pub fn ids(&self, key: Key) -> impl DoubleEndedIterator<Item = Id> + '_ {
        let first = Narrow::new(key, Id(0));
        let narrow =
            first.map(|first| self.narrow.range(first..=Narrow { id: Id(u64::MAX), ..first }));
        let wide = first.is_none().then(|| self.scan(key..=key));
        narrow
            .into_iter()
            .flatten()
            .map(|it| it.id)
            .chain(wide.into_iter().flatten().map(|it| it.1))
    }

    /// Only for keys that hold an address or a host.
    pub fn scan(
        &self,
        keys: RangeInclusive<Key>,
    ) -> impl DoubleEndedIterator<Item = (Key, Id)> + '_ {
        debug_assert_eq!(Narrow::new(*keys.start(), Id(0)), None);
        self.wide.range((*keys.start(), Id(0))..=(*keys.end(), Id(u64::MAX))).copied()
    }
}
