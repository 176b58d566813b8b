//! Makes a whole catalog at once, by sorting. That is many times as fast as an update for each tenant.

use std::ops::Range;

use meshgate_model::TenantId;

use super::{Catalog, Column, PREFIX, Place, columns, place_of, postings::Sorted};
use crate::{Tenant, state::Kind};

/// The tenants are read in about so many parts.
const PARTS: usize = 32;

/// Does work that may be done side by side.
pub trait Workers {
    /// The result of `work` for each item, in order. `size` says about how many resources an item has.
    fn map<T: Send, R: Send>(
        &self,
        items: Vec<T>,
        size: impl Fn(&T) -> usize,
        work: impl Fn(T) -> R + Sync,
    ) -> Vec<R>;
}

/// Uses only the calling thread.
pub struct OneByOne;

impl Workers for OneByOne {
    fn map<T, R>(&self, items: Vec<T>, _: impl Fn(&T) -> usize, work: impl Fn(T) -> R) -> Vec<R> {
        items.into_iter().map(work).collect()
    }
}

impl Catalog {
    /// That of these tenants.
    pub fn of<'a>(tenants: impl Iterator<Item = &'a Tenant>) -> Self {
        Self::built_by(&OneByOne, tenants)
    }

    /// The same, on several cores.
    pub fn built_by<'a>(workers: &impl Workers, tenants: impl Iterator<Item = &'a Tenant>) -> Self {
        let mut tenants = Vec::from_iter(tenants.filter(|it| it.id() != TenantId::FLEET));
        tenants.sort_by_key(|it| it.id());
        let parts = tenants.chunks(tenants.len() / PARTS + 1).collect();
        let size = |part: &&[&Tenant]| part.iter().map(|it| it.count(Kind::Port) as usize).sum();
        let mut columns = Vec::from_iter((0..COLUMNS).map(|_| Vec::new()));
        for part in workers.map(parts, size, gather) {
            let filled = columns.iter_mut().zip(part).filter(|it| !it.1.places.is_empty());
            filled.for_each(|(column, part)| column.push(part));
        }
        columns.retain(|it| !it.is_empty());
        let size = |parts: &Vec<Unsorted>| parts.iter().map(|it| it.runs.len()).sum();
        let sort = |parts: Vec<Unsorted>| {
            let mut whole = Unsorted::default();
            parts.into_iter().for_each(|it| whole.append(it));
            whole.sorted()
        };
        Self(workers.map(columns, size, sort).into_iter().collect())
    }
}

const COLUMNS: usize = Kind::ALL.len() * Column::COUNT;

/// Each column of each kind, in the order of their keys.
fn gather(tenants: &[&Tenant]) -> Vec<Unsorted> {
    let mut all = Vec::from_iter((0..COLUMNS).map(|_| Unsorted::default()));
    for tenant in tenants {
        for (id, resource) in tenant.resources() {
            let (kind, place) = (columns::listed_as(resource), place_of(tenant.object_ref(id)));
            columns::values(tenant, (id, resource), &mut |column, value| {
                let prefix = [kind as u8, column as u8];
                all[kind as usize * Column::COUNT + column as usize].push(prefix, value, place);
            });
        }
    }
    all
}

/// One column's entries, in order of place.
#[derive(Default)]
struct Unsorted {
    keys: Vec<u8>,
    places: Vec<Place>,
    runs: Vec<Run>,
}

/// Consecutive places that have one key.
struct Run {
    /// Some bytes of that key, which decide most comparisons without a look at the rest.
    head: u64,
    key: Range<u32>,
    places: Range<u32>,
}

fn part<'a, T>(all: &'a [T], range: &Range<u32>) -> &'a [T] {
    &all[range.start as usize..range.end as usize]
}

impl Unsorted {
    fn push(&mut self, prefix: [u8; PREFIX], value: &[u8], place: Place) {
        let at = self.places.len() as u32;
        self.places.push(place);
        match self.runs.last_mut().filter(|it| part(&self.keys, &it.key)[PREFIX..] == *value) {
            Some(run) => run.places.end += 1,
            None => {
                let start = self.keys.len() as u32;
                self.keys.extend_from_slice(&prefix);
                self.keys.extend_from_slice(value);
                let key = start..self.keys.len() as u32;
                self.runs.push(Run { head: 0, key, places: at..at + 1 });
            }
        }
    }

    /// Adds those of later places.
    fn append(&mut self, later: Self) {
        let shift = |range: Range<u32>, by: usize| range.start + by as u32..range.end + by as u32;
        let (keys, places) = (self.keys.len(), self.places.len());
        let moved =
            |it: Run| Run { head: 0, key: shift(it.key, keys), places: shift(it.places, places) };
        self.runs.extend(later.runs.into_iter().map(moved));
        self.keys.extend(later.keys);
        self.places.extend(later.places);
    }

    fn sorted(self) -> Sorted {
        let Self { keys, places, mut runs } = self;
        sort(&keys, &mut runs, PREFIX);
        let entries = runs.iter().flat_map(|run| {
            let key = part(&keys, &run.key);
            part(&places, &run.places).iter().map(move |&place| (key, place))
        });
        let mut last = None;
        Sorted::of(entries.filter(|&it| {
            last.replace(it).is_none_or(|last: (&[u8], _)| last.1 != it.1 || last.0 != it.0)
        }))
    }
}

/// Sorts runs whose keys begin with the same `shared` bytes, seven bytes at a time.
fn sort(keys: &[u8], runs: &mut [Run], shared: usize) {
    const STEP: usize = size_of::<u64>() - 1;
    for run in runs.iter_mut() {
        let rest = &part(keys, &run.key)[shared..];
        let (mut head, length) = ([0; STEP + 1], rest.len().min(STEP));
        head[..length].copy_from_slice(&rest[..length]);
        head[STEP] = length as u8;
        run.head = u64::from_be_bytes(head);
    }
    runs.sort_unstable_by_key(|it| (it.head, it.places.start));
    for tied in runs.chunk_by_mut(|a, b| a.head == b.head) {
        if tied.len() > 1 && usize::from(tied[0].head as u8) == STEP {
            sort(keys, tied, shared + STEP);
        }
    }
}
