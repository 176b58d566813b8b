//! The newest binding that has asked about each port, in memory that outlives the process.
//!
//! A gateway without a relay may know of a move only from the new host's query. If it forgot that
//! in a restart, it would let the old host open connections again.

use std::sync::atomic::Ordering::{Relaxed, Release};

use meshgate_model::{Epoch, Generation, HostId, Id, ObjectRef, TenantId};
use meshgate_wire::tunnel::{Header, sequence_lead};

use crate::PersistentMemory;

/// The usual size: 16,384 slots. A port overwrites any other that has its slot.
pub const FENCE_BYTES: usize = 16_384 * SLOT_WORDS * 8;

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
        sequence_lead(self.sequence, header.sequence) > 0
    }
}

#[derive(Default)]
pub struct SavedFences(pub Option<PersistentMemory>);

impl SavedFences {
    pub fn save(
        &self,
        port: ObjectRef,
        Fence { binding: (epoch, generation), asker, sequence }: Fence,
    ) {
        let slots = self.0.as_deref().unwrap_or_default().as_chunks::<SLOT_WORDS>().0;
        let at = port.tenant.0.wrapping_add(port.id.0).checked_rem(slots.len() as u64);
        let Some(slot) = at.map(|at| &slots[at as usize]) else { return };
        let words = [port.tenant.0, port.id.0, asker.0, sequence, epoch.0.into(), generation.0];
        // The generation goes last, so that a kill leaves no mixture of two ports.
        if [0, 1].iter().any(|&at| slot[at].load(Relaxed) != words[at]) {
            slot[SLOT_WORDS - 1].store(0, Release);
        }
        slot.iter().zip(words).for_each(|(word, value)| word.store(value, Release));
    }

    pub fn load(&self) -> Vec<(ObjectRef, Fence)> {
        let slots = self.0.as_deref().unwrap_or_default().as_chunks::<SLOT_WORDS>().0;
        let slots = slots.iter().map(|slot| slot.each_ref().map(|word| word.load(Relaxed)));
        let fence = |[tenant, id, asker, sequence, epoch, generation]: [u64; SLOT_WORDS]| {
            let port = ObjectRef { tenant: TenantId(tenant), id: Id(id) };
            let binding = (Epoch(epoch as u32), Generation(generation));
            (generation != 0).then_some((port, Fence { binding, asker: HostId(asker), sequence }))
        };
        slots.filter_map(fence).collect()
    }
}
