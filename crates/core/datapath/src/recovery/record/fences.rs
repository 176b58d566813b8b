//! The newest binding that has asked about each port, in memory that outlives the process.
//!
//! A gateway without a relay may know of a move only from the new host's query. If it forgot that
//! in a restart, it would let the old host open connections again.

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Relaxed, Release},
};

use meshgate_model::{Epoch, Generation, HostId, Id, ObjectRef, TenantId};
use meshgate_wire::tunnel::{Header, sequence_lead};

use crate::PersistentMemory;

/// The usual size, which has a slot for each of 131,072 ports. Beyond that a fence lasts only as long as
/// the process.
pub const FENCE_BYTES: usize = 131_072 * SLOT_WORDS * 8;

/// A packet that seems this far behind a query was not overtaken by it, or no replay window would have
/// let it in. Its sender's sequence has wrapped. A sequence rises by 2^36 in 18 minutes without packets.
const MAX_OVERTAKING: i64 = 1 << 36;

/// A slot has the tenant, the port, the asker, the sequence number, the epoch and the generation,
/// which is zero while it is empty.
const SLOT_WORDS: usize = 6;

/// The last query about a port. Whatever was sent before it must not add to the answer.
#[derive(Clone, Copy)]
pub struct Fence {
    /// A restore can take a port back to a lower generation.
    pub binding: (Epoch, Generation),
    pub asker: HostId,
    /// Of the query's tunnel header.
    pub sequence: u64,
}

impl Fence {
    /// Whether the asker sent this packet before its query. Sequence numbers wrap, and they go on rising
    /// across a host's reboot.
    pub fn has_overtaken(self, header: &Header) -> bool {
        let lead = sequence_lead(self.sequence, header.sequence);
        lead > 0 && (lead < MAX_OVERTAKING || header.sender != self.asker)
    }
}

#[derive(Default)]
pub struct SavedFences {
    words: Option<PersistentMemory>,
    /// How many slots have ever been used. The rest are never read, so they take no memory.
    used: usize,
    /// The empty ones among those.
    free: Vec<u32>,
}

impl SavedFences {
    pub fn open(words: PersistentMemory) -> Self {
        let mut saved = Self { words: Some(words), used: 0, free: Vec::new() };
        let was_used =
            |slot: &&[AtomicU64; SLOT_WORDS]| slot.iter().any(|it| it.load(Relaxed) != 0);
        saved.used = saved.slots().iter().take_while(was_used).count();
        let slots = (0..saved.used).rev();
        let free = slots.filter(|&at| saved.slots()[at][SLOT_WORDS - 1].load(Relaxed) == 0);
        saved.free = free.map(|at| at as u32).collect();
        saved
    }

    /// Writes a fence over the port's earlier one in `slot`, or else in a free slot. Returns where it is.
    pub fn save(&mut self, slot: Option<usize>, port: ObjectRef, fence: Fence) -> Option<usize> {
        let Fence { binding: (epoch, generation), asker, sequence } = fence;
        let unused = Some(self.used).filter(|&it| it < self.slots().len());
        let at = slot.or_else(|| Some(self.free.pop()? as usize)).or(unused)?;
        self.used = self.used.max(at + 1);
        // The generation goes last, so that a kill leaves no mixture of two ports.
        let words = [port.tenant.0, port.id.0, asker.0, sequence, epoch.0.into(), generation.0];
        self.slots()[at].iter().zip(words).for_each(|(word, value)| word.store(value, Release));
        Some(at)
    }

    pub fn remove(&mut self, slot: Option<usize>) {
        if let Some(at) = slot {
            self.slots()[at][SLOT_WORDS - 1].store(0, Release);
            self.free.push(at as u32);
        }
    }

    /// Each with its slot.
    pub fn load(&self) -> Vec<(usize, ObjectRef, Fence)> {
        let slots = self.slots().iter().map(|slot| slot.each_ref().map(|word| word.load(Relaxed)));
        let fence = |(at, [tenant, id, asker, sequence, epoch, generation]): (_, [u64; _])| {
            let port = ObjectRef { tenant: TenantId(tenant), id: Id(id) };
            let (binding, asker) = ((Epoch(epoch as u32), Generation(generation)), HostId(asker));
            (generation != 0).then_some((at, port, Fence { binding, asker, sequence }))
        };
        slots.take(self.used).enumerate().filter_map(fence).collect()
    }

    fn slots(&self) -> &[[AtomicU64; SLOT_WORDS]] {
        self.words.as_deref().unwrap_or_default().as_chunks().0
    }
}
