//! Puts a list's resources in order, and looks at only as many as are taken from it.
//!
//! Few are simply sorted. For many, it goes through the values of the first sort key in the catalog, and for each one
//! orders those that have it by the next key. Ties are in order of place.

use std::{cell::RefCell, cmp::Ordering, rc::Rc};

use meshgate_model::{Id, TenantId};

use super::select::{self, FEW, Selector};
use crate::{
    Tenant,
    catalog::{self, Column, Key, Matches, Place, Sieve},
    directory,
};

pub type Places<'a> = Box<dyn Iterator<Item = Place> + 'a>;

/// Finds the tenants of places. Consecutive ones mostly have the same.
pub struct Tenants<'a> {
    selector: Selector<'a>,
    last: RefCell<Option<Rc<Tenant>>>,
}

impl<'a> Tenants<'a> {
    pub fn new(selector: Selector<'a>) -> Self {
        Self { selector, last: RefCell::default() }
    }

    pub fn of(&self, place: Place) -> Option<(Rc<Tenant>, Id)> {
        let (object, mut last) = (catalog::object_at(place), self.last.borrow_mut());
        if last.as_ref().is_none_or(|it| it.id() != object.tenant) {
            *last = self.find(object.tenant).map(Rc::new);
        }
        Some((last.clone()?, object.id))
    }

    fn find(&self, id: TenantId) -> Option<Tenant> {
        let Selector { reader, of, .. } = self.selector;
        let mut projects =
            select::unwritten_projects(reader, of).filter(|it| directory::tenant_id(it) == id);
        reader.cloud.tenant(id).or_else(|| Some(reader.project(projects.next()?)))
    }
}

/// A sort key that the catalog has.
pub struct SortKey {
    pub column: Column,
    pub descends: bool,
    /// The marker's value of it.
    pub marker: Key,
}

/// An order, and where in it a page begins.
pub struct Order<'a> {
    pub tenants: &'a Tenants<'a>,
    /// The sort keys, up to the first that the catalog lacks.
    pub keys: Vec<SortKey>,
    /// If there is such a key: sorts by all keys, and leaves out what is not after the marker.
    pub by_rows: Option<&'a dyn Fn(Vec<Place>) -> Vec<Place>>,
    pub marker: Option<Place>,
    pub backwards: bool,
}

impl<'a> Order<'a> {
    pub fn of(&'a self, matches: Matches<'a>) -> Places<'a> {
        self.by(&self.keys, matches, self.marker)
    }

    /// `matches` all have the same values of the keys before these. `marker` is given if it has those too.
    fn by(
        &'a self,
        keys: &'a [SortKey],
        matches: Matches<'a>,
        marker: Option<Place>,
    ) -> Places<'a> {
        let Some((key, later)) = keys.split_first() else {
            return match self.by_rows {
                Some(sort) => Box::new(sort(matches.after(None, false).collect()).into_iter()),
                None => Box::new(matches.after(marker, self.backwards)),
            };
        };
        let values: Box<dyn Iterator<Item = (Key, Matches<'a>)>> = match matches.few(FEW) {
            Some(few) => Box::new(self.group(few, key, marker.is_some())),
            None => Box::new(self.scan(matches, key, marker.is_some())),
        };
        Box::new(values.flat_map(move |(value, matches)| {
            let marker = marker.filter(|_| value == key.marker);
            self.by(later, matches, marker)
        }))
    }

    /// Compares two values in the direction of travel.
    fn compare(&self, key: &SortKey, a: &Key, b: &Key) -> Ordering {
        if key.descends != self.backwards { b.cmp(a) } else { a.cmp(b) }
    }

    /// Each value that some of them have, from the marker's on, with those that have it.
    fn group(
        &self,
        few: Vec<Place>,
        key: &SortKey,
        has_marker: bool,
    ) -> impl Iterator<Item = (Key, Matches<'a>)> + use<'a> {
        let value = |place| {
            let (tenant, id) = self.tenants.of(place)?;
            Some((catalog::value_of(&tenant, id, key.column), place))
        };
        let mut all = Vec::from_iter(few.into_iter().filter_map(value));
        all.retain(|it| !has_marker || self.compare(key, &it.0, &key.marker).is_ge());
        all.sort_by(|a, b| self.compare(key, &a.0, &b.0));
        let groups = all.chunk_by(|a, b| a.0 == b.0);
        let groups =
            groups.map(|tied| (tied[0].0.clone(), Matches::listed(tied.iter().map(|it| it.1))));
        Vec::from_iter(groups).into_iter()
    }

    /// The same, by going through the column.
    fn scan(
        &self,
        matches: Matches<'a>,
        key: &SortKey,
        has_marker: bool,
    ) -> impl Iterator<Item = (Key, Matches<'a>)> + use<'a> {
        let (selector, column) = (self.tenants.selector, key.column);
        let from = has_marker.then_some(&key.marker[..]);
        let scan = |bounds| selector.catalog.scan((selector.of.kind, column), bounds);
        let descends = key.descends != self.backwards;
        let mut runs = scan(if descends { (None, from) } else { (from, None) });
        let (mut sieve, mut last) = (Sieve::new(matches.clone()), None);
        std::iter::from_fn(move || {
            let is_next = |&(value, places): &_| last != Some(value) && sieve.passes_any(places);
            let (value, _) = if descends { runs.rfind(is_next) } else { runs.find(is_next) }?;
            last = Some(value);
            Some((Key::from_slice(value), matches.clone().and(selector.having(column, value))))
        })
    }
}
