//! A copy of part of another host's table, which a migration keeps up to date.

use std::{collections::BTreeMap, ops::Range};

use super::{Flow, Packed, record::Line};
use crate::slab::Slot;

/// Flows by their slots on the other host.
///
/// They are kept packed, at half the size of a [`Flow`]. And the VM is frozen while the copy is
/// examined, so two counters answer the usual questions without reading any flow.
#[derive(Debug, Default)]
pub struct TableCopy {
    flows: BTreeMap<Slot, (Line, Option<Box<Line>>)>,
    with_nat: usize,
    blocks: usize,
}

impl TableCopy {
    /// Replaces whatever is in the slot.
    pub fn insert(&mut self, slot: Slot, flow: &Flow) {
        let Packed { first, second } = flow.pack();
        if let Some(old) = self.flows.insert(slot, (first, second.map(Box::new))) {
            let old = unpack(&old);
            self.with_nat -= usize::from(old.nat.is_some());
            self.blocks -= usize::from(old.is_block());
        }
        self.with_nat += usize::from(flow.nat.is_some());
        self.blocks += usize::from(flow.is_block());
    }

    /// Removes the flows in these slots, and tells `removed` of each.
    pub fn remove(&mut self, slots: Range<Slot>, mut removed: impl FnMut(&Flow)) {
        if slots.is_empty() {
            return;
        }
        for (_, lines) in self.flows.extract_if(slots, |_, _| true) {
            let flow = unpack(&lines);
            self.with_nat -= usize::from(flow.nat.is_some());
            self.blocks -= usize::from(flow.is_block());
            removed(&flow);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Flow> {
        self.flows.values().map(unpack)
    }

    /// The flows whose translations were lost.
    pub fn blocks(&self) -> impl Iterator<Item = Flow> {
        self.iter().filter(Flow::is_block).take(self.blocks)
    }

    /// Whether any flow has a translation, or has lost one.
    pub fn has_nat(&self) -> bool {
        debug_assert_eq!(self.with_nat, self.iter().filter(|flow| flow.nat.is_some()).count());
        self.with_nat > 0
    }
}

fn unpack((first, second): &(Line, Option<Box<Line>>)) -> Flow {
    Flow::unpack(&Packed { first: *first, second: second.as_deref().copied() })
}
