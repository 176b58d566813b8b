//! A large tenant's snapshot as a row of [packs](crate::pack), each made once and then sent to all who join.
//!
//! A pack holds the objects between two places, as they were when it was made. An object that changes moves to the end
//! of its tenant, so nothing is ever added to a pack. It only lists the objects that have gone from it, and is made anew
//! when those are many. So no step packs more than one part's worth, and a busy tenant's packs still last.

use std::{
    collections::BTreeMap,
    ops::{Bound, ControlFlow},
};

use meshgate_model::{HostId, Id, Version};
use meshgate_wire::stream::put_entry;

use super::{
    tenant::{Audience, Place, Stored},
    updates::PART_BYTES,
};
use crate::pack::pack;

/// A pack ends with the object that takes it to a part's bytes, or with this many. Few of the fleet's objects are sent
/// to more than one host, and its packs only save going through them.
const MAX_OBJECTS: usize = 2048;

/// A pack is dropped once more than one in so many of its objects have gone.
const GONE_ONE_IN: usize = 8;

type Objects = BTreeMap<Place, Stored>;

#[derive(Debug)]
struct Pack {
    first: Place,
    objects: usize,
    plain_bytes: usize,
    /// The entries that all its readers are sent, and then a deletion of each that has gone.
    bytes: Vec<u8>,
    gone: usize,
    /// The objects whose detail a host is sent besides, in order.
    owned: Box<[(HostId, Place)]>,
}

impl Pack {
    fn is_half_full(&self) -> bool {
        Packs::pay_for(2 * self.objects, 2 * self.plain_bytes)
    }

    fn put(&self, objects: &Objects, audience: Audience, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.bytes);
        let Audience::Host(host) = audience else { return };
        let from = self.owned.partition_point(|it| it.0 < host);
        let own = self.owned[from..].iter().take_while(|it| it.0 == host);
        for stored in own.filter_map(|(_, place)| objects.get(place)) {
            out.extend_from_slice(stored.entry_for(audience));
        }
    }
}

/// One tenant's for one kind of agent, by their last places. They do not overlap.
#[derive(Debug, Default)]
pub(super) struct Packs(BTreeMap<Place, Pack>);

impl Packs {
    /// Whether so much fills a pack.
    pub fn pay_for(objects: usize, bytes: usize) -> bool {
        objects >= MAX_OBJECTS || bytes >= PART_BYTES
    }

    /// The object at this place has been changed or deleted.
    pub fn note_gone(&mut self, place: Place) {
        let covering = self.0.range_mut(place..).next().filter(|(_, it)| it.first <= place);
        let Some((&last, pack)) = covering else { return };
        put_entry(&mut pack.bytes, place.1, None);
        pack.gone += 1;
        // A host that comes after a rotation must not be sent the keys from before it.
        if place.1 == Id::SECRET || pack.gone * GONE_ONE_IN > pack.objects {
            self.0.remove(&last);
        }
    }

    /// Appends the packs `after` a place, which it moves on, of objects that were written `up_to` a version. It breaks
    /// where a step should end. Otherwise the rest is too little or too new, and is sent as entries.
    pub fn put(
        &mut self,
        objects: &Objects,
        audience: Audience,
        (after, up_to): (&mut Option<Place>, Version),
        limit: usize,
        out: &mut Vec<u8>,
    ) -> ControlFlow<()> {
        let mut has_packed = false;
        loop {
            let from = after.map_or(Bound::Unbounded, Bound::Excluded);
            let Some((&next, _)) = objects.range((from, Bound::Unbounded)).next() else { break };
            match self.0.range(next..).next().filter(|(_, it)| it.first <= next) {
                Some((last, _)) if last.0 > up_to => break,
                Some((_, pack)) if !out.is_empty() && out.len() + pack.bytes.len() > limit => {
                    return ControlFlow::Break(());
                }
                Some((&last, pack)) => {
                    pack.put(objects, audience, out);
                    *after = Some(last);
                }
                None if has_packed => return ControlFlow::Break(()),
                None => {
                    has_packed = self.make(objects, audience, next, up_to);
                    if !has_packed {
                        break;
                    }
                }
            }
        }
        ControlFlow::Continue(())
    }

    /// Makes a pack from a place that has none, and takes in small ones that follow. It makes none of the tenant's newest
    /// objects until they fill one.
    fn make(
        &mut self,
        objects: &Objects,
        audience: Audience,
        first: Place,
        up_to: Version,
    ) -> bool {
        let mut later = self.0.range(first..).map(|(_, pack)| pack);
        let end = later.find(|pack| pack.is_half_full()).map(|pack| pack.first);
        let (mut entries, mut owned) = (Vec::new(), Vec::new());
        let (mut last, mut count, mut plain_bytes) = (first, 0, 0);
        let mut rest = objects.range(first..).take_while(|(place, _)| place.0 <= up_to);
        while !Self::pay_for(count, plain_bytes) {
            let Some((&place, stored)) = rest.next() else { return false };
            if end.is_some_and(|end| end <= place) {
                break;
            }
            let entry = match audience {
                Audience::Gateway => stored.entry_for(audience),
                Audience::Host(_) => {
                    owned.extend(stored.object.owners.iter().map(|host| (*host, place)));
                    &stored.object.common
                }
            };
            entries.extend(Some(entry).filter(|it| !it.is_empty()));
            (last, count, plain_bytes) = (place, count + 1, plain_bytes + entry.len());
        }
        owned.sort_unstable();
        while let Some((&taken, _)) = self.0.range(first..).next().filter(|it| it.1.first <= last) {
            self.0.remove(&taken);
        }
        let (bytes, owned) = (pack(&entries), owned.into());
        self.0.insert(last, Pack { first, objects: count, plain_bytes, bytes, gone: 0, owned });
        true
    }
}
