//! Two queues of datagrams in one piece of memory, each with one writer and one reader.
//!
//! An agent wakes with cold caches, so light traffic stays within the first page. An empty ring
//! starts again at its beginning, and the two rings' blocks alternate.
//!
//! ```text
//! word 0, 1   each ring's cursors: the writer's in the high half, the reader's in the low
//! word 2      not zero if the agent wants its doorbell rung
//! word 8...   blocks; a datagram is a word with its time and length, then its bytes, padded to a word
//! ```

use std::{
    fs::File,
    io,
    sync::atomic::{
        AtomicU64,
        Ordering::{Relaxed, SeqCst},
    },
    time::Duration,
};

use meshgate_sys::{MappedWords, prefetch};

use crate::memory::{self, WORD_BYTES};

/// 4 MiB: about a second of the busiest host's frames.
const RING_WORDS: u32 = 1 << 19;
const BLOCK_WORDS: usize = 128;
const HEADER_WORDS: usize = 8;
const WANTS_DOORBELL: usize = 2;
const MAX_DATAGRAM_BYTES: usize = u16::MAX as usize;
const SHORT_BYTES: usize = 256;
pub const WORDS: usize = HEADER_WORDS + 2 * RING_WORDS as usize;

#[derive(Clone, Copy)]
pub enum Way {
    ToAgent = 0,
    ToGuests = 1,
}

/// The other process may write anything at any time. That garbles its own datagrams and no more:
/// every position is wrapped into the ring, and a datagram is copied out before anyone reads it.
pub struct Rings(MappedWords);

impl Rings {
    pub fn map(file: &File) -> io::Result<Self> {
        memory::map(file, WORDS).map(Self)
    }

    /// Returns `false` if there is no room.
    pub fn push(&self, way: Way, datagram: &[u8]) -> bool {
        self.push_at(way, datagram, Duration::ZERO)
    }

    /// The same, with a time that the reader gets back to the microsecond.
    pub fn push_at(&self, way: Way, datagram: &[u8], time: Duration) -> bool {
        let (mut head, mut tail) = self.cursors(way);
        if head == tail && head != 0 {
            // The reader does not move its cursor while the ring is empty.
            self.0[way as usize].store(0, SeqCst);
            (head, tail) = (0, 0);
        }
        let room = RING_WORDS.saturating_sub(head.wrapping_sub(tail));
        if datagram.len() > MAX_DATAGRAM_BYTES || record_words(datagram.len()) > room {
            return false;
        }
        let (whole, rest) = datagram.as_chunks::<WORD_BYTES>();
        let mut last = [0; WORD_BYTES];
        last[..rest.len()].copy_from_slice(rest);
        let words = whole.iter().chain((!rest.is_empty()).then_some(&last));
        self.word(way, head)
            .store((time.as_micros() as u64) << u16::BITS | datagram.len() as u64, Relaxed);
        for (offset, &word) in (1..).zip(words) {
            self.word(way, head.wrapping_add(offset)).store(u64::from_ne_bytes(word), Relaxed);
        }
        let moved = head ^ head.wrapping_add(record_words(datagram.len()));
        self.0[way as usize].fetch_xor(u64::from(moved) << u32::BITS, SeqCst);
        true
    }

    /// Replaces `datagram` with the oldest one. Returns `false` if there is none.
    pub fn pop(&self, way: Way, datagram: &mut Vec<u8>) -> bool {
        self.pop_with_time(way, datagram).is_some()
    }

    /// The same, with the time that it was pushed with.
    pub fn pop_with_time(&self, way: Way, datagram: &mut Vec<u8>) -> Option<Duration> {
        let (head, tail) = self.cursors(way);
        if head == tail {
            return None;
        }
        let first = self.word(way, tail).load(Relaxed);
        let length = usize::from(first as u16);
        let (words, filled) = (record_words(length), head.wrapping_sub(tail));
        let is_sound = words <= filled && filled <= RING_WORDS;
        if is_sound {
            datagram.resize(length.next_multiple_of(WORD_BYTES), 0);
            for (offset, word) in (1..).zip(datagram.as_chunks_mut().0) {
                *word = self.word(way, tail.wrapping_add(offset)).load(Relaxed).to_ne_bytes();
            }
            datagram.truncate(length);
        }
        let next = if is_sound { tail.wrapping_add(words) } else { head };
        self.0[way as usize].fetch_xor(u64::from(tail ^ next), SeqCst);
        is_sound.then(|| Duration::from_micros(first >> u16::BITS))
    }

    /// Asks for the cursors, and for where a short datagram goes in each ring if that was empty.
    pub fn prefetch(&self) {
        prefetch(&self.0[..], HEADER_WORDS * WORD_BYTES + SHORT_BYTES);
        prefetch(&self.0[HEADER_WORDS + BLOCK_WORDS..], SHORT_BYTES);
    }

    pub fn is_empty(&self, way: Way) -> bool {
        let (head, tail) = self.cursors(way);
        head == tail
    }

    /// The agent sets it and then looks at its ring; the guests push and then take it. So one of
    /// the two always sees the other.
    pub fn wants_doorbell(&self) -> &AtomicU64 {
        &self.0[WANTS_DOORBELL]
    }

    fn cursors(&self, way: Way) -> (u32, u32) {
        let both = self.0[way as usize].load(SeqCst);
        ((both >> u32::BITS) as u32, both as u32)
    }

    fn word(&self, way: Way, position: u32) -> &AtomicU64 {
        let position = (position % RING_WORDS) as usize;
        let block = 2 * (position / BLOCK_WORDS) + way as usize;
        &self.0[HEADER_WORDS + block * BLOCK_WORDS + position % BLOCK_WORDS]
    }
}

fn record_words(length: usize) -> u32 {
    1 + length.div_ceil(WORD_BYTES) as u32
}

#[cfg(test)]
mod tests {
    use std::{os::unix::fs::MetadataExt, thread};

    use super::*;

    fn datagram(number: usize) -> Vec<u8> {
        (0..number % 1531).map(|at| (at + number) as u8).collect()
    }

    fn rings() -> Rings {
        Rings::map(&memory::create(WORDS).unwrap()).unwrap()
    }

    #[test]
    fn datagrams_cross_between_threads_once_and_in_order() {
        let rings = &rings();
        thread::scope(|scope| {
            for way in [Way::ToAgent, Way::ToGuests] {
                scope.spawn(move || {
                    for sent in (0..50_000).map(datagram) {
                        while !rings.push(way, &sent) {
                            thread::yield_now();
                        }
                    }
                });
                scope.spawn(move || {
                    let mut got = Vec::new();
                    for sent in (0..50_000).map(datagram) {
                        while !rings.pop(way, &mut got) {
                            thread::yield_now();
                        }
                        assert_eq!(got, sent);
                    }
                });
            }
        });
    }

    #[test]
    fn a_full_ring_refuses_and_wraps() {
        let (rings, mut got, mut sent) = (rings(), Vec::new(), 0);
        for number in 0..20_000 {
            while rings.push(Way::ToAgent, &datagram(sent)) {
                sent += 1;
            }
            assert!(rings.pop(Way::ToAgent, &mut got));
            assert_eq!(got, datagram(number));
        }
        assert!(rings.is_empty(Way::ToGuests));
    }

    #[test]
    fn light_traffic_stays_in_one_page() {
        let file = memory::create(WORDS).unwrap();
        let rings = Rings::map(&file).unwrap();
        assert!(rings.is_empty(Way::ToAgent));
        let one_page = file.metadata().unwrap().blocks();
        for way in [Way::ToAgent, Way::ToGuests].repeat(10_000) {
            assert!(rings.push(way, &[7; 1500]) && rings.pop(way, &mut Vec::new()));
        }
        assert_eq!(file.metadata().unwrap().blocks(), one_page);
    }

    #[test]
    fn garbage_is_skipped_and_the_ring_works_again() {
        let (rings, mut got, mut noise) = (rings(), Vec::new(), 1u64);
        for round in 0..2000 {
            for word in &rings.0[..300] {
                noise = noise.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                word.store(noise & [u64::MAX, 0x7f_0000_007f][round % 2], Relaxed);
            }
            rings.push(Way::ToAgent, b"perhaps");
            while rings.pop(Way::ToAgent, &mut got) {}
            assert!(rings.push(Way::ToAgent, b"surely") && rings.pop(Way::ToAgent, &mut got));
            assert_eq!(got, b"surely");
        }
    }
}
