//! The replay windows: for each peer, the sequences below its highest that may still come.
//!
//! Packets that come in order leave no hole, and cost no memory. To forget a hole only refuses its packets.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use meshgate_model::HostId;

use super::sequence::{TICK, leads_by, sequence_lead};

/// A packet is refused once one that was sent this much later has come.
pub(super) const MAX_OVERTAKING: Duration = Duration::from_secs(4);

/// The most holes of one peer, while all peers together have fewer than [`MANY`], and after that.
const MAX_PER_PEER: [usize; 2] = [4_096, 16];
const MANY: usize = 65_536;

/// So many are looked at one by one, before a binary search.
const RECENT: usize = 16;

/// The first sequence that is missing, and the last.
type Hole = (u64, u64);

#[derive(Default)]
pub(super) struct Holes {
    by_peer: BTreeMap<HostId, VecDeque<Hole>>,
    count: usize,
}

impl Holes {
    /// `sequence` has come next after `highest`. Returns whether any packet lies between them.
    #[inline]
    pub fn skip(&mut self, peer: HostId, highest: u64, sequence: u64) -> bool {
        let hole = (highest.wrapping_add(1), sequence.wrapping_sub(1));
        let is_pause = sequence.wrapping_sub(hole.0).is_multiple_of(TICK);
        if !is_pause {
            self.add(peer, hole);
        }
        !is_pause
    }

    /// The packet just after this hole has come.
    pub fn add(&mut self, peer: HostId, hole: Hole) {
        self.edit(peer, hole.1.wrapping_add(1), |holes| holes.push_back(hole));
    }

    /// Takes all of these sequences, if all are still missing.
    pub fn fill(&mut self, peer: HostId, (first, last): Hole, highest: u64) -> bool {
        let Some(holes) = self.by_peer.get(&peer) else { return false };
        let is_before = |hole: &Hole| sequence_lead(hole.1, last) < 0;
        // Workers and paths reorder packets by a few places, so it is nearly always one of the last.
        let recent = holes.iter().rev().take(RECENT).position(is_before);
        let at = recent.map_or_else(|| holes.partition_point(is_before), |it| holes.len() - it);
        let found = holes.get(at).filter(|hole| sequence_lead(first, hole.0) >= 0);
        let Some(&hole) = found.filter(|_| !leads_by(highest, first, MAX_OVERTAKING)) else {
            return false;
        };
        let (before, after) = ((hole.0, first.wrapping_sub(1)), (last.wrapping_add(1), hole.1));
        let is_left = |(first, last): Hole| sequence_lead(last, first) >= 0;
        self.edit(peer, highest, |holes| match (is_left(before), is_left(after)) {
            (false, false) => _ = holes.remove(at),
            (true, false) => holes[at] = before,
            (false, true) => holes[at] = after,
            (true, true) => {
                holes[at] = before;
                holes.insert(at + 1, after);
            }
        });
        true
    }

    pub fn forget(&mut self, peer: HostId) {
        self.count -= self.by_peer.remove(&peer).map_or(0, |holes| holes.len());
    }

    fn edit(&mut self, peer: HostId, highest: u64, change: impl FnOnce(&mut VecDeque<Hole>)) {
        let holes = self.by_peer.entry(peer).or_default();
        let (before, most) = (holes.len(), MAX_PER_PEER[usize::from(self.count >= MANY)]);
        change(holes);
        let expired =
            holes.iter().take_while(|hole| leads_by(highest, hole.1, MAX_OVERTAKING)).count();
        holes.drain(..expired.max(holes.len().saturating_sub(most)));
        self.count = self.count + holes.len() - before;
        if holes.is_empty() {
            self.by_peer.remove(&peer);
        } else if holes.capacity() > 4 * holes.len().max(MAX_PER_PEER[1]) {
            holes.shrink_to_fit();
        }
    }
}
