//! The most that each other member may hold of a listener's limit, for when its host is silent.
//!
//! A member gets more than an *even share* only if all others have answered, and so have heard its claim. So it holds no
//! more than the last figure that was heard of it, or an even share. A member that has missed those figures asks the
//! others for them. If nobody has them, the silent one may hold everything.

use std::collections::BTreeMap;

use meshgate_model::{Id, Version};

use super::saved_bounds::{SavedBounds, Series};
use crate::time::Time;

/// The even share is saved in place of this member, which no pool has.
const EVEN: Id = Id::SECRET;

/// Beyond so many, the oldest member's absence is forgotten.
const MAX_ABSENT: usize = 64;

#[derive(Debug, Default)]
pub struct Bounds {
    /// Each with when it came.
    heard: BTreeMap<Id, (u32, Time)>,
    /// No claim has been missed of the members after this one.
    complete_after: Option<Id>,
    /// The largest even share since all have answered. A silent host may lack later members, or a lower limit.
    even: u32,
    /// The members that have asked by a newer config than this host's, with its version.
    strangers: BTreeMap<Id, Version>,
    /// The members for which a count has kept no room, with the version of the last such count.
    absent: BTreeMap<Id, Version>,
    series: Option<Series>,
}

impl Bounds {
    /// Takes over what an earlier process has saved of those members, unless that is done.
    pub fn load(
        &mut self,
        saved: &SavedBounds,
        series: impl FnOnce() -> Series,
        members: impl Iterator<Item = Id>,
    ) {
        if self.series.is_some() {
            return;
        }
        let series = *self.series.insert(series());
        if let Some(even) = saved.read(series, EVEN) {
            self.even = even;
            self.heard
                .extend(members.filter_map(|id| Some((id, (saved.read(series, id)?, Time::ZERO)))));
        }
    }

    /// Call it before any answer or verdict relies on what was heard of those members.
    pub fn save(&self, saved: &SavedBounds, members: impl IntoIterator<Item = Id>) {
        let Some(series) = self.series else { return };
        saved.write(series, EVEN, self.even);
        for member in members {
            self.of(member).into_iter().for_each(|it| saved.write(series, member, it));
        }
    }

    pub fn note_complete_after(&mut self, member: Id) {
        self.complete_after.get_or_insert(member);
    }

    pub fn note_even_share(&mut self, even: u32, have_all_answered: bool) {
        self.even = if have_all_answered { even } else { even.max(self.even) };
    }

    /// A figure that was true at some time `since`. Any that has come since then may be later.
    pub fn hear(&mut self, member: Id, held: u32, since: Time, now: Time) {
        let later = self.heard.get(&member).filter(|it| it.1 >= since).map_or(0, |it| it.0);
        self.heard.insert(member, (held.max(later), now));
    }

    pub fn note_stranger(&mut self, member: Id, version: Version) {
        self.strangers.insert(member, version);
    }

    pub fn note_absent(&mut self, member: Id, version: Version) {
        self.absent.insert(member, version);
        if self.absent.len() > MAX_ABSENT {
            self.absent.pop_first();
        }
    }

    pub fn absent_at(&self, member: Id) -> Option<Version> {
        self.absent.get(&member).copied()
    }

    pub fn of(&self, member: Id) -> Option<u32> {
        let unheard = self.complete_after.filter(|&it| it < member).and(Some(0));
        Some(self.heard.get(&member).map(|it| it.0).or(unheard)?.max(self.even))
    }

    /// Forgets the members that have left a pool of this version. Returns what those may hold that have yet to come.
    pub fn follow_pool(&mut self, version: Version, has: impl Fn(Id) -> bool) -> u32 {
        self.strangers.retain(|&id, since| version < *since && !has(id));
        let gone =
            self.heard.extract_if(.., |&id, _| !has(id) && !self.strangers.contains_key(&id));
        Vec::from_iter(gone).into_iter().for_each(|(id, _)| self.note_absent(id, version));
        self.strangers
            .keys()
            .filter_map(|it| Some(self.heard.get(it)?.0))
            .fold(0, u32::saturating_add)
    }
}
