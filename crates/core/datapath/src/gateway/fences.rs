//! The newest binding that has asked about each port, in memory that outlives the process.
//!
//! A gateway without a relay may know of a move only from the new host's query. If it forgot that
//! in a restart, it would let the old host open connections again.

use std::sync::atomic::Ordering::{Relaxed, Release};

use meshgate_model::{Epoch, Generation, Id, ObjectRef, TenantId};

use crate::PersistentMemory;

/// The usual size: 16,384 slots. A port overwrites any other that has its slot.
pub const FENCE_BYTES: usize = 512 << 10;

/// A slot has the tenant, the port, the epoch and the generation, which is zero while it is empty.
const SLOT_WORDS: usize = 4;

#[derive(Default)]
pub(super) struct SavedFences(pub Option<PersistentMemory>);

impl SavedFences {
    pub fn save(&self, port: ObjectRef, (epoch, generation): (Epoch, Generation)) {
        let slots = self.0.as_deref().unwrap_or_default().as_chunks::<SLOT_WORDS>().0;
        let at = port.tenant.0.wrapping_add(port.id.0).checked_rem(slots.len() as u64);
        let Some(slot) = at.map(|at| &slots[at as usize]) else { return };
        let words = [port.tenant.0, port.id.0, epoch.0.into(), generation.0];
        // The generation goes last, so that a kill leaves no mixture of two ports.
        if [0, 1].iter().any(|&at| slot[at].load(Relaxed) != words[at]) {
            slot[SLOT_WORDS - 1].store(0, Release);
        }
        slot.iter().zip(words).for_each(|(word, value)| word.store(value, Release));
    }

    pub fn load(&self) -> Vec<(ObjectRef, (Epoch, Generation))> {
        let slots = self.0.as_deref().unwrap_or_default().as_chunks::<SLOT_WORDS>().0;
        let slots = slots.iter().map(|slot| slot.each_ref().map(|word| word.load(Relaxed)));
        let fence = |[tenant, id, epoch, generation]: [u64; SLOT_WORDS]| {
            let port = ObjectRef { tenant: TenantId(tenant), id: Id(id) };
            (generation != 0).then_some((port, (Epoch(epoch as u32), Generation(generation))))
        };
        slots.filter_map(fence).collect()
    }
}
