//! One page on which agents flag their rings, so that a thread with hundreds need not look at each.
//!
//! Word 0 is not zero if the thread wants its doorbell rung. A bit for each slot follows.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, BorrowedFd},
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use meshgate_sys::MappedWords;

use crate::memory::{self, Doorbell};

const WORDS: usize = 512;
const WANTS_DOORBELL: usize = 0;
const WORD_BITS: usize = u64::BITS as usize;

/// Tells one thread of guests which of its rings have datagrams. As a file, it is the thread's
/// doorbell.
pub struct Board {
    pub(crate) file: File,
    words: MappedWords,
    doorbell: Doorbell,
    slots: usize,
}

impl Board {
    /// The most rings that one board serves.
    pub const MAX_SLOTS: usize = (WORDS - 1) * WORD_BITS;

    /// A board for rings numbered below `slots`.
    pub fn new(slots: usize) -> io::Result<Self> {
        let file = memory::create(WORDS)?;
        Ok(Self { words: memory::map(&file, WORDS)?, file, doorbell: Doorbell::new()?, slots })
    }

    /// Lowers every flag, and gives `each` the slots that had one.
    pub fn take(&self, mut each: impl FnMut(usize)) {
        for (index, word) in self.flags().enumerate().filter(|(_, word)| word.load(SeqCst) != 0) {
            let mut bits = word.swap(0, SeqCst);
            while bits != 0 {
                each(index * WORD_BITS + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
    }

    /// Calls `sleep` with the doorbell armed, unless a flag is up. `sleep` says whether it rang.
    pub fn wait(&self, sleep: impl FnOnce() -> bool) {
        self.words[WANTS_DOORBELL].store(1, SeqCst);
        let rang = self.flags().all(|word| word.load(SeqCst) == 0) && sleep();
        self.words[WANTS_DOORBELL].store(0, SeqCst);
        if rang {
            self.doorbell.silence();
        }
    }

    fn flags(&self) -> impl Iterator<Item = &AtomicU64> {
        self.words.iter().skip(1).take(self.slots.div_ceil(WORD_BITS))
    }
}

impl AsFd for Board {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.doorbell.as_fd()
    }
}

/// One agent's place on a board.
pub(crate) struct Flag {
    words: MappedWords,
    doorbell: Doorbell,
    slot: usize,
}

impl Flag {
    pub fn map(board: &File, doorbell: Doorbell, slot: usize) -> io::Result<Self> {
        if slot >= Board::MAX_SLOTS {
            return Err(io::Error::other("the slot is beyond the board"));
        }
        Ok(Self { words: memory::map(board, WORDS)?, doorbell, slot })
    }

    pub fn raise(&self) {
        self.words[1 + self.slot / WORD_BITS].fetch_or(1 << (self.slot % WORD_BITS), SeqCst);
        // It is left set: an agent that cleared it and was then killed would silence the others.
        if self.words[WANTS_DOORBELL].load(SeqCst) != 0 {
            self.doorbell.ring();
        }
    }
}
