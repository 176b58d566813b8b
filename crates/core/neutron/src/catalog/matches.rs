//! Sets of places that are intersected by leaps: each skips to where the others are, so the smallest sets the pace.

use std::{ops::RangeInclusive, rc::Rc};

use super::{Key, Place, postings::Postings};

/// A set of places, and how far it has been gone through. Only a clone can be gone through again.
#[derive(Clone)]
pub(crate) enum Matches<'a> {
    /// Those of a key. `near` is what the last search found, unless there was none.
    Run {
        postings: &'a Postings,
        key: Key,
        near: Option<&'a [Place]>,
    },
    /// In ascending order.
    Listed(Rc<[Place]>),
    Within(RangeInclusive<Place>, Box<Self>),
    Any(Vec<Self>),
    All(Vec<Self>),
}

/// The part of ascending places that is left from `from` on, in a direction.
fn rest(places: &[Place], from: Place, backwards: bool) -> &[Place] {
    // Mostly a look at an end decides.
    match (backwards, places) {
        (false, [first, ..]) if *first >= from => places,
        (false, [_, second, ..]) if *second >= from => &places[1..],
        (false, [.., last]) if *last < from => &[],
        (false, _) => &places[places.partition_point(|&it| it < from)..],
        (true, [.., last]) if *last <= from => places,
        (true, [first, ..]) if *first > from => &[],
        (true, _) => &places[..places.partition_point(|&it| it <= from)],
    }
}

fn within<'a>(places: &'a [Place], range: &RangeInclusive<Place>) -> &'a [Place] {
    rest(rest(places, *range.start(), false), *range.end(), true)
}

fn first(places: &[Place], backwards: bool) -> Option<Place> {
    if backwards { places.last().copied() } else { places.first().copied() }
}

impl<'a> Matches<'a> {
    pub(super) fn run(postings: &'a Postings, key: Key) -> Self {
        Self::Run { postings, key, near: None }
    }

    pub fn listed(places: impl IntoIterator<Item = Place>) -> Self {
        let mut places = Vec::from_iter(places);
        places.sort_unstable();
        places.dedup();
        Self::Listed(places.into())
    }

    pub fn any(sets: impl IntoIterator<Item = Self>) -> Self {
        match <[Self; 1]>::try_from(Vec::from_iter(sets)) {
            Ok([only]) => only,
            Err(sets) => Self::Any(sets),
        }
    }

    pub fn and(self, other: Self) -> Self {
        match self {
            Self::All(sets) => Self::All([other].into_iter().chain(sets).collect()),
            set => Self::All(vec![other, set]),
        }
    }

    /// The first from `from` on. Each call must begin at or beyond the last one's `from`. Gives up without `leaps`.
    fn seek(&mut self, from: Place, backwards: bool, leaps: &mut usize) -> Option<Place> {
        match self {
            Self::Run { near: Some([]), .. } => None,
            Self::Run { postings, key, near } => {
                let mut left = rest(near.unwrap_or_default(), from, backwards);
                if left.is_empty() {
                    left = rest(postings.near(key, from, backwards), from, backwards);
                }
                *near = Some(left);
                first(left, backwards)
            }
            Self::Listed(places) => first(rest(places, from, backwards), backwards),
            Self::Within(range, set) => {
                let from =
                    if backwards { from.min(*range.end()) } else { from.max(*range.start()) };
                set.seek(from, backwards, leaps).filter(|it| range.contains(it))
            }
            Self::Any(sets) => {
                let found = sets.iter_mut().filter_map(|it| it.seek(from, backwards, leaps));
                if backwards { found.max() } else { found.min() }
            }
            Self::All(sets) => {
                let (mut at, mut agreed, mut nth) = (from, 0, 0);
                while agreed < sets.len() {
                    *leaps = leaps.checked_sub(1)?;
                    let found = sets[nth].seek(at, backwards, leaps)?;
                    (at, agreed) = (found, if found == at { agreed + 1 } else { 1 });
                    nth = if nth + 1 == sets.len() { 0 } else { nth + 1 };
                }
                Some(at)
            }
        }
    }

    /// Goes through those beyond `marker`.
    pub fn after(self, marker: Option<Place>, backwards: bool) -> Walk<'a> {
        let start = if backwards { Place::MAX } else { 0 };
        let from = marker.map_or(Some(start), |it| beyond(it, backwards));
        Walk { set: self, from, backwards, leaps: usize::MAX }
    }

    /// All of them, if there are at most so many.
    pub fn few(&self, most: usize) -> Option<Vec<Place>> {
        let all = Vec::from_iter(self.clone().after(None, false).take(most + 1));
        (all.len() <= most).then_some(all)
    }

    /// At least its places, in any order, and some perhaps twice.
    fn parts(&self) -> Box<dyn Iterator<Item = &[Place]> + '_> {
        match self {
            Self::Run { postings, key, .. } => {
                let end = key.iter().copied().chain([0]).collect();
                Box::new(postings.runs(key.clone(), end).map(|it| it.1))
            }
            Self::Listed(places) => Box::new(std::iter::once(&places[..])),
            Self::Within(range, set) => Box::new(set.parts().map(|it| within(it, range))),
            Self::Any(sets) => Box::new(sets.iter().flat_map(Self::parts)),
            Self::All(sets) => Box::new(sets.iter().take(1).flat_map(Self::parts)),
        }
    }

    fn contains(&self, place: Place) -> bool {
        match self {
            Self::Run { postings, key, .. } => postings.contains(key, place),
            Self::Listed(places) => places.binary_search(&place).is_ok(),
            Self::Within(range, set) => range.contains(&place) && set.contains(place),
            Self::Any(sets) => sets.iter().any(|it| it.contains(place)),
            Self::All(sets) => sets.iter().all(|it| it.contains(place)),
        }
    }
}

fn beyond(place: Place, backwards: bool) -> Option<Place> {
    if backwards { place.checked_sub(1) } else { place.checked_add(1) }
}

/// Goes through a set in one direction.
pub(crate) struct Walk<'a> {
    set: Matches<'a>,
    from: Option<Place>,
    backwards: bool,
    /// It ends early once these are used up.
    pub leaps: usize,
}

impl Iterator for Walk<'_> {
    type Item = Place;

    fn next(&mut self) -> Option<Place> {
        let found = self.set.seek(self.from.take()?, self.backwards, &mut self.leaps)?;
        self.from = beyond(found, self.backwards);
        Some(found)
    }
}

/// Tests places in any order. Once many have failed, it first asks a Bloom filter, which is a hundred times as fast.
pub(crate) struct Sieve<'a> {
    set: Matches<'a>,
    /// From its first to its last. That alone turns away all other tenants' places, if it has one tenant's.
    span: RangeInclusive<Place>,
    failed: usize,
    bits: Vec<u64>,
}

impl<'a> Sieve<'a> {
    const PATIENCE: usize = 200;
    /// Two bits for each place in 512 KiB: of 135,000 places' sieve, one other in 250 passes.
    const WORDS: usize = 1 << 16;
    /// A larger set would turn away too few to be worth its time.
    const MAX_FILLED: usize = 400_000;

    pub fn new(set: Matches<'a>) -> Self {
        let [first, last] = [false, true].map(|it| set.clone().after(None, it).next().unwrap_or(0));
        Self { set, span: first..=last, failed: 0, bits: Vec::new() }
    }

    fn bits_of(place: Place) -> (usize, u64) {
        let hash = ((place >> 64) as u64 ^ place as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((hash >> 48) as usize, 1 << (hash >> 42 & 63) | 1 << (hash >> 36 & 63))
    }

    /// The filter of an intersection is that of its sets' filters, and a whole set is read much faster than by leaps.
    fn filter(set: &Matches<'_>) -> Vec<u64> {
        let mut bits = vec![u64::MAX; Self::WORDS];
        let sets = if let Matches::All(sets) = set { sets } else { std::slice::from_ref(set) };
        for set in sets {
            let mut room = Self::MAX_FILLED;
            let fitting =
                set.parts().map(|it| room.checked_sub(it.len()).map(|left| (room = left, it).1));
            let Some(parts) = fitting.collect::<Option<Vec<_>>>() else { continue };
            let mut own = vec![0; Self::WORDS];
            parts
                .into_iter()
                .flatten()
                .map(|&it| Self::bits_of(it))
                .for_each(|it| own[it.0] |= it.1);
            bits.iter_mut().zip(own).for_each(|(bits, own)| *bits &= own);
        }
        bits
    }

    /// They are in ascending order.
    pub fn passes_any(&mut self, places: &[Place]) -> bool {
        if places.first() > Some(self.span.end()) || places.last() < Some(self.span.start()) {
            return false;
        }
        within(places, &self.span).iter().any(|&place| {
            let (word, bits) = Self::bits_of(place);
            if self.bits.get(word).is_some_and(|it| it & bits != bits) {
                return false;
            }
            let passes = self.set.contains(place);
            self.failed += usize::from(!passes);
            if self.failed > Self::PATIENCE && self.bits.is_empty() {
                self.bits = Self::filter(&self.set);
            }
            passes
        })
    }
}
