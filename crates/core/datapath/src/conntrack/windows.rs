//! The VM's own number in translated TCP flows, while a pending FIN has taken its place in their records.
//!
//! It only ever narrows what is [near](super::ProtoState::is_near) the record's numbers. It is neither saved nor
//! copied, but the peer repeats the data that is missing before its FIN, and so shows it again.

use std::collections::BTreeMap;

use meshgate_wire::packet::Tcp;

use super::{Flow, Found, Side, proto_state::flag::PENDING_FIN};
use crate::slab::Slot;

#[derive(Clone, Copy, Debug)]
pub(super) struct Window {
    /// The peer's last acknowledgement, from where the VM repeats what was lost.
    pub acknowledged: u32,
    /// The end of what the VM has sent, as far as this agent knows.
    pub own: u32,
}

/// At most one for each flow, so the table's quotas bound them, and no flow takes another's.
#[derive(Debug, Default)]
pub struct Windows(BTreeMap<Slot, Window>);

impl Windows {
    /// Notes a segment that has changed a flow from `old` to `new`.
    #[inline]
    pub fn note(&mut self, old: &Found, new: &Flow, side: Side, tcp: Tcp) {
        if (old.flow.proto.has(PENDING_FIN) || new.proto.has(PENDING_FIN)) && new.belongs_to_stay()
        {
            let before = self.0.remove(&old.slot);
            let window = new.proto.window_after((old.flow.proto, before), side, tcp);
            self.0.extend(window.map(|window| (old.slot, window)));
        }
    }

    /// The flow in that slot is gone.
    pub(super) fn remove(&mut self, slot: Slot) {
        self.0.remove(&slot);
    }

    /// Whether the VM's segment may be of that flow's connection.
    pub fn admits(&self, Found { slot, flow }: &Found, tcp: Tcp) -> bool {
        flow.proto.is_near(tcp)
            && (!flow.proto.has(PENDING_FIN) || self.0.get(slot).is_some_and(|it| it.has(tcp)))
    }
}
