//! The neighbour caches of all of a shard's VMs.

use std::net::Ipv4Addr;

use foldhash::HashMap;
use meshgate_workload::VmIx;

use crate::{
    call::{MILLISECOND, SECOND, Time},
    packet::{Segment, ethernet::Mac},
};

/// The cache is bounded, as a real guest's is. A busy VM takes the room that quiet ones leave.
const ENTRIES_PER_VM: usize = 32;
const MAX_WAITING_SEGMENTS: usize = 256;
/// Linux asks once per second. That would hide how soon a new VM can be reached.
const ASK_EVERY: Time = MILLISECOND;
const FORGET_AFTER: Time = SECOND;

/// The VM, its neighbour, and whether the entry is for IPv6.
type Key = (VmIx, Ipv4Addr, bool);

struct Question {
    asked: Time,
    waiting: Vec<Segment>,
}

pub(super) struct Neighbours {
    /// Each key has one place, and evicts whatever is there.
    cache: Vec<Option<(Key, Mac)>>,
    questions: HashMap<Key, Question>,
}

impl Neighbours {
    pub fn new(vms: usize) -> Self {
        Self { cache: vec![None; (vms + 1) * ENTRIES_PER_VM], questions: HashMap::default() }
    }

    fn place(&self, (vm, address, is_ipv6): Key) -> usize {
        let key = u64::from(is_ipv6) << 56 | u64::from(vm) << 32 | u64::from(address.to_bits());
        (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % self.cache.len()
    }

    pub fn get(&self, key: Key) -> Option<Mac> {
        self.cache[self.place(key)].filter(|&(cached, _)| cached == key).map(|(_, mac)| mac)
    }

    /// Holds the segment until the answer comes. Returns whether to ask now.
    pub fn hold(&mut self, key: Key, segment: Segment, now: Time) -> bool {
        let unasked = || Question { asked: now - ASK_EVERY, waiting: Vec::new() };
        let question = self.questions.entry(key).or_insert_with(unasked);
        if question.waiting.len() < MAX_WAITING_SEGMENTS {
            question.waiting.push(segment);
        }
        let asks = now - question.asked >= ASK_EVERY;
        if asks {
            question.asked = now;
        }
        asks
    }

    /// Returns what was waiting for this answer.
    pub fn learn(&mut self, key: Key, mac: Mac) -> Vec<Segment> {
        let place = self.place(key);
        self.cache[place] = Some((key, mac));
        self.questions.remove(&key).map(|question| question.waiting).unwrap_or_default()
    }

    pub fn forget_unanswered(&mut self, now: Time) {
        self.questions.retain(|_, question| now - question.asked < FORGET_AFTER);
    }
}
