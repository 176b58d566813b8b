//! Remembers which marks were delivered, in one bit per frame.

use std::collections::VecDeque;

use foldhash::HashSet;

/// How far behind the newest a serial is still remembered: 2^24, or minutes of full load.
const MAX_WORDS: usize = 1 << 18;

/// The serials that one shard has had from another.
#[derive(Clone, Default)]
pub(super) struct Serials {
    first_word: usize,
    words: VecDeque<u64>,
}

impl Serials {
    /// Returns whether it is new.
    pub fn insert(&mut self, serial: u32) -> bool {
        let (word, bit) = (serial as usize / 64, 1 << (serial % 64));
        let forgotten = (word + 1).saturating_sub(self.first_word + MAX_WORDS);
        self.words.drain(..forgotten.min(self.words.len()));
        self.first_word += forgotten;
        let Some(index) = word.checked_sub(self.first_word) else { return true };
        if self.words.len() <= index {
            self.words.resize(index + 1, 0);
        }
        let is_new = self.words[index] & bit == 0;
        self.words[index] |= bit;
        is_new
    }
}

/// The latest marks whose serials are not dense, because they were counted for another shard:
/// those for VMs that have moved here, and misdelivered ones.
#[derive(Default)]
pub(super) struct Identities {
    newer: HashSet<[u32; 4]>,
    older: HashSet<[u32; 4]>,
}

impl Identities {
    /// At least this many are remembered: 5 s of frames for a thread that is fully loaded.
    const REMEMBERED: usize = 200_000;

    /// Returns whether it is new.
    pub fn insert(&mut self, identity: [u32; 4]) -> bool {
        if self.newer.len() >= Self::REMEMBERED {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        !self.older.contains(&identity) && self.newer.insert(identity)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeat_is_noticed_before_and_after_the_window_slides() {
        let mut serials = Serials::default();
        for serial in [5, 0, 700, 1 << 24, 1 << 30, (1 << 30) - 1000, u32::MAX] {
            assert!(serials.insert(serial));
            assert!(!serials.insert(serial));
        }
        assert!(serials.words.len() <= MAX_WORDS);
    }
}
