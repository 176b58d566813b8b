//! What the peers of translated TCP flows have shown of a large window, for which a flow's record has no room.
//!
//! It is not saved, and only lets segments pass that are too far from their flow's numbers to be
//! [near](super::ProtoState::is_near). One that is left from a slot's earlier flow fits by chance alone.

use std::collections::BTreeMap;

use meshgate_wire::packet::Tcp;

use super::{Flow, Found};
use crate::slab::Slot;

/// One more takes another's place, until that flow's peer next shows its window.
const MAX_WINDOWS: usize = 4_096;

#[derive(Clone, Copy, Debug)]
pub(super) struct Window {
    /// The peer's last acknowledgement, from where the VM repeats what was lost.
    pub acknowledged: u32,
    /// The end of the furthest data that the peer has sent.
    pub sent: u32,
}

#[derive(Debug, Default)]
pub struct Windows(BTreeMap<Slot, Window>);

impl Windows {
    /// Notes a segment from the peer, which has left its flow like that.
    #[inline]
    pub fn note(&mut self, slot: Slot, flow: &Flow, tcp: Tcp) {
        if flow.belongs_to_stay() && flow.proto.shows_window(tcp) {
            let window = flow.proto.window_after(self.0.remove(&slot), tcp);
            if self.0.len() >= MAX_WINDOWS
                && self.0.extract_if(slot.., |_, _| true).next().is_none()
            {
                self.0.pop_first();
            }
            self.0.insert(slot, window);
        }
    }

    /// Whether the VM's segment answers what the peer has shown.
    pub fn admits(&self, Found { slot, flow }: &Found, tcp: Tcp) -> bool {
        self.0.get(slot).is_some_and(|&window| flow.proto.answers_window(window, tcp))
    }
}
