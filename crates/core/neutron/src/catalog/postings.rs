//! A persistent sorted set of keys, each with the places of the resources that have it.
//!
//! A place takes 16 bytes, and a key is stored once in each chunk that has it. So a million places are read at the speed
//! of memory, and an edit copies one chunk.

use std::{ops::Bound, sync::Arc};

use imbl::OrdMap;
use smallvec::SmallVec;

/// A resource's tenant and id as one number, in the order of [`ObjectRef`](meshgate_model::ObjectRef).
pub(crate) type Place = u128;

/// Room for a UUID as text.
pub(crate) type Key = SmallVec<[u8; 40]>;

/// A chunk with more is split, and one with under a quarter is joined to the one before it.
const MAX_PLACES: usize = 128;
/// Leaves room for some edits.
const BUILT_PLACES: usize = MAX_PLACES * 7 / 8;

/// Each chunk is under a bound that none of its entries is below, and that all of the earlier chunks' are.
#[derive(Clone, Debug, Default)]
pub(crate) struct Postings(OrdMap<(Key, Place), Arc<Chunk>>);

#[derive(Clone, Debug, Default)]
struct Chunk {
    keys: Vec<u8>,
    places: Vec<Place>,
    /// For each key, where it ends in `keys`, and where its places end.
    ends: Vec<(u32, u32)>,
}

impl Chunk {
    fn of<'a>(entries: impl Iterator<Item = (&'a [u8], Place)>) -> Arc<Self> {
        let mut chunk = Self { places: Vec::with_capacity(BUILT_PLACES), ..Self::default() };
        entries.for_each(|(key, place)| chunk.push(key, place));
        chunk.sealed()
    }

    fn sealed(mut self) -> Arc<Self> {
        self.keys.shrink_to_fit();
        self.places.shrink_to_fit();
        self.ends.shrink_to_fit();
        Arc::new(self)
    }

    fn push(&mut self, key: &[u8], place: Place) {
        if self.runs().next_back().is_some_and(|last| last.0 == key) {
            self.ends.pop();
        } else {
            self.keys.extend_from_slice(key);
        }
        self.places.push(place);
        self.ends.push((self.keys.len() as u32, self.places.len() as u32));
    }

    fn start(&self, nth: usize) -> (usize, usize) {
        let (key, place) = nth.checked_sub(1).map_or((0, 0), |it| self.ends[it]);
        (key as usize, place as usize)
    }

    fn run(&self, nth: usize) -> (&[u8], &[Place]) {
        let (start, end) = (self.start(nth), self.start(nth + 1));
        (&self.keys[start.0..end.0], &self.places[start.1..end.1])
    }

    fn runs(&self) -> impl DoubleEndedIterator<Item = (&[u8], &[Place])> {
        (0..self.ends.len()).map(|nth| self.run(nth))
    }

    fn entries(&self) -> impl Iterator<Item = (&[u8], Place)> {
        self.runs().flat_map(|(key, places)| places.iter().map(move |&it| (key, it)))
    }

    /// As `binary_search`, among its keys.
    fn find(&self, key: &[u8]) -> Result<usize, usize> {
        let (mut low, mut high) = (0, self.ends.len());
        while low < high {
            let middle = (low + high) / 2;
            match self.run(middle).0.cmp(key) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    fn places_of(&self, key: &[u8]) -> &[Place] {
        self.find(key).map_or(&[], |nth| self.run(nth).1)
    }

    fn insert(&mut self, key: &[u8], place: Place) {
        let found = self.find(key);
        let (Ok(nth) | Err(nth)) = found;
        let (start, new_key) = (self.start(nth), if found.is_ok() { &[] } else { key });
        if found.is_err() {
            self.keys.reserve_exact(key.len());
            self.keys.splice(start.0..start.0, key.iter().copied());
            self.ends.reserve_exact(1);
            self.ends.insert(nth, (start.0 as u32, start.1 as u32));
        }
        let Err(at) = self.run(nth).1.binary_search(&place) else { return };
        self.places.reserve_exact(1);
        self.places.insert(start.1 + at, place);
        for end in &mut self.ends[nth..] {
            *end = (end.0 + new_key.len() as u32, end.1 + 1);
        }
    }

    fn remove(&mut self, key: &[u8], place: Place) {
        let Ok(nth) = self.find(key) else { return };
        let (start, places) = (self.start(nth), self.run(nth).1);
        let (Ok(at), is_last) = (places.binary_search(&place), places.len() == 1) else { return };
        let gone = if is_last { key.len() } else { 0 };
        self.places.remove(start.1 + at);
        self.keys.drain(start.0..start.0 + gone);
        for end in &mut self.ends[nth..] {
            *end = (end.0 - gone as u32, end.1 - 1);
        }
        if is_last {
            self.ends.remove(nth);
        }
    }

    fn bound(&self) -> (Key, Place) {
        (Key::from_slice(self.run(0).0), self.places[0])
    }
}

/// A part of some [`Postings`].
pub(super) struct Sorted(Vec<Arc<Chunk>>);

impl Sorted {
    /// The entries are in order, each once.
    pub fn of<'a>(entries: impl Iterator<Item = (&'a [u8], Place)>) -> Self {
        let mut entries = entries.peekable();
        let next =
            || entries.peek().is_some().then(|| Chunk::of(entries.by_ref().take(BUILT_PLACES)));
        Self(std::iter::from_fn(next).collect())
    }
}

impl FromIterator<Sorted> for Postings {
    /// No part's entries lie among another's.
    fn from_iter<T: IntoIterator<Item = Sorted>>(parts: T) -> Self {
        Self(parts.into_iter().flat_map(|it| it.0).map(|it| (it.bound(), it)).collect())
    }
}

impl Postings {
    /// That of the chunk in which an entry belongs.
    fn bound_of(&self, key: &[u8], place: Place) -> (Key, Place) {
        let found = self.0.get_prev(&(Key::from_slice(key), place));
        found.map(|it| it.0.clone()).unwrap_or_default()
    }

    pub fn insert(&mut self, key: &[u8], place: Place) {
        let chunk = self.0.entry(self.bound_of(key, place)).or_default();
        Arc::make_mut(chunk).insert(key, place);
        if chunk.places.len() > MAX_PLACES {
            let upper = Chunk::of(chunk.entries().skip(MAX_PLACES / 2));
            *chunk = Chunk::of(chunk.entries().take(MAX_PLACES / 2));
            self.0.insert(upper.bound(), upper);
        }
    }

    pub fn remove(&mut self, key: &[u8], place: Place) {
        let bound = self.bound_of(key, place);
        let Some(chunk) = self.0.get_mut(&bound) else { return };
        Arc::make_mut(chunk).remove(key, place);
        if chunk.places.len() >= MAX_PLACES / 4 {
            return;
        }
        let small = chunk.clone();
        let has_room = |it: &(_, &Arc<Chunk>)| it.1.places.len() + small.places.len() <= MAX_PLACES;
        if small.places.is_empty() {
            self.0.remove(&bound);
        } else if let Some((earlier, chunk)) =
            self.0.range(..bound.clone()).next_back().filter(has_room)
        {
            self.0.insert(earlier.clone(), Chunk::of(chunk.entries().chain(small.entries())));
            self.0.remove(&bound);
        }
    }

    pub fn contains(&self, key: &[u8], place: Place) -> bool {
        let chunk = self.0.get_prev(&(Key::from_slice(key), place));
        chunk.is_some_and(|it| it.1.places_of(key).binary_search(&place).is_ok())
    }

    /// Some consecutive places of a key, among which is the first from `from` on in that direction, if there is one.
    pub fn near(&self, key: &[u8], from: Place, backwards: bool) -> &[Place] {
        let at = (Key::from_slice(key), from);
        let here = self.0.get_prev(&at);
        let places = here.map_or(&[][..], |it| it.1.places_of(key));
        let next = match backwards {
            false if places.last().is_some_and(|&it| it >= from) => return places,
            true if places.first().is_some_and(|&it| it <= from) => return places,
            false => self.0.range((Bound::Excluded(at), Bound::Unbounded)).next(),
            true => here.and_then(|it| self.0.range(..it.0.clone()).next_back()),
        };
        next.map_or(&[], |it| it.1.places_of(key))
    }

    /// The keys from `first` up to but not including `end`, with their places. A key may come in several parts.
    pub fn runs(
        &self,
        first: Key,
        end: Key,
    ) -> impl DoubleEndedIterator<Item = (&[u8], &[Place])> + use<'_> {
        let start = self.bound_of(&first, 0);
        let chunks = self.0.range(start.clone()..(end.clone(), 0).max(start));
        chunks.flat_map(move |((bound, _), chunk)| {
            let (count, search) =
                (chunk.ends.len(), |key| chunk.find(key).unwrap_or_else(|nth| nth));
            let first = if *bound >= first { 0 } else { search(&first) };
            let end = if chunk.run(count - 1).0 < &end[..] { count } else { search(&end) };
            (first..end).map(move |nth| chunk.run(nth))
        })
    }

    pub fn entries(&self) -> impl Iterator<Item = (&[u8], Place)> {
        self.0.values().flat_map(|it| it.entries())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn postings_answer_as_a_plain_set_does_while_they_grow_and_shrink() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut postings, mut plain) = (Postings::default(), BTreeSet::new());
        for step in 0..40_000 {
            let mut draw = || {
                let length = random.random_range(0..4);
                let key = Key::from_iter((0..length).map(|_| random.random_range(0..3)));
                (key, Place::from(random.random_range(0..300_u32)))
            };
            let (entry, (key, from), end) = (draw(), draw(), draw().0);
            if step / 10_000 % 2 == 0 {
                postings.insert(&entry.0, entry.1);
                plain.insert(entry);
            } else if let Some(entry) = plain.range(entry..).next().cloned() {
                postings.remove(&entry.0, entry.1);
                plain.remove(&entry);
            }
            let own = || plain.range((key.clone(), 0)..=(key.clone(), Place::MAX)).map(|it| it.1);
            assert_eq!(postings.contains(&key, from), own().any(|it| it == from));
            let near = |backwards| postings.near(&key, from, backwards).iter().copied();
            assert_eq!(near(false).find(|&it| it >= from), own().find(|&it| it >= from));
            assert_eq!(near(true).rfind(|&it| it <= from), own().rfind(|&it| it <= from));
            if step % 100 == 0 {
                let runs = postings.runs(key.clone(), end.clone());
                let found = runs.flat_map(|(key, all)| all.iter().map(move |&it| (key, it)));
                let expected = plain.iter().filter(|it| key <= it.0 && it.0 < end);
                assert!(found.eq(expected.map(|it| (&it.0[..], it.1))));
            }
        }
    }
}
