//! The numbers of translated TCP flows for which their records have no room: what the peer has shown of a large
//! window, and the VM's own while a pending FIN has taken its place.
//!
//! They are neither saved nor copied. Without them a segment must be [near](super::ProtoState::is_near) the record's.

use std::collections::BTreeMap;

use meshgate_wire::packet::Tcp;

use super::{Flow, Found, Side};
use crate::slab::Slot;

/// One more takes another's place.
const MAX_WINDOWS: usize = 4_096;

#[derive(Clone, Copy, Debug)]
pub(super) struct Window {
    /// The peer's last acknowledgement, from where the VM repeats what was lost.
    pub acknowledged: u32,
    /// The end of the furthest data that the peer has sent.
    pub sent: u32,
    /// The end of what the VM has sent. It counts only while a FIN is pending.
    pub own: Option<u32>,
}

#[derive(Debug, Default)]
pub struct Windows(BTreeMap<Slot, Window>);

impl Windows {
    /// Notes a segment that has changed a flow from `old` to `new`.
    #[inline]
    pub fn note(&mut self, old: &Found, new: &Flow, side: Side, tcp: Tcp) {
        if new.belongs_to_stay() && new.proto.shows_window(side, tcp) {
            let before = self.0.remove(&old.slot);
            let window = new.proto.window_after((old.flow.proto, before), side, tcp);
            let is_full = window.is_some() && self.0.len() >= MAX_WINDOWS;
            if is_full && self.0.extract_if(old.slot.., |_, _| true).next().is_none() {
                self.0.pop_first();
            }
            self.0.extend(window.map(|window| (old.slot, window)));
        }
    }

    /// The flow in that slot is gone.
    pub(super) fn remove(&mut self, slot: Slot) {
        self.0.remove(&slot);
    }

    /// Whether the VM's segment may be of that flow's connection.
    pub fn admits(&self, Found { slot, flow }: &Found, tcp: Tcp) -> bool {
        match self.0.get(slot) {
            Some(&window) => flow.proto.is_in_window(window, tcp),
            None => flow.proto.is_near(tcp),
        }
    }
}
