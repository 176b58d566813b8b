//! SCTP, DCCP and UDP-Lite beside releases before 0.4.0, which have one flow without ports for each *pair* of addresses.
//!
//! A move or a rollback may hand the table to such a release at any time. So each pair has that flow here too. It is marked
//! as cut, and passes nothing. Those releases take the mark off at the next packet.
//!
//! A pair's flow without the mark is therefore theirs. It stands for the first connection that has a packet here.

use meshgate_wire::packet::{FlowKey, protocol};

use super::{Flow, FlowTable, Found, PortIndex, Side, record::Key};
use crate::{DropReason, time::Time};

impl Flow {
    pub fn is_pair(&self) -> bool {
        protocol::has_fixed_ports(self.protocol()) && self.original == without_ports(&self.original)
    }

    /// The same for the connection in which `side` sends from and to the ports of `key`.
    fn with_ports(self, side: Side, key: &FlowKey, now: Time) -> Self {
        let key = if side == self.opener { *key } else { key.reversed() };
        let set = |tuple: FlowKey, FlowKey { source_port, destination_port, .. }| FlowKey {
            source_port,
            destination_port,
            ..tuple
        };
        let (original, reply) = (set(self.original, key), set(self.reply, key.reversed()));
        let mut flow = Self { original, reply, changed: now, seen: now, ..self };
        // No gateway is known to have it.
        flow.set_recorded_at(Time::ZERO);
        flow
    }
}

impl FlowTable {
    /// The live flow in which `side` sends this tuple, or else an older release's for its pair.
    #[cold]
    pub(super) fn find_or_pair(
        &self,
        port_index: PortIndex,
        (side, key): (Side, &FlowKey),
        now: Time,
    ) -> Option<Found> {
        let find = |key| self.if_alive(self.slot_of(side, Key::new(port_index, &key))?, now);
        let found = find(*key).or_else(|| find(without_ports(key)))?;
        (!found.flow.is_pair() || !found.flow.proto.is_cut()).then_some(found)
    }

    /// For a stored `flow` of such a protocol, by which a packet with that tuple has just passed.
    #[cold]
    pub fn update_pair(
        &mut self,
        flow: &Flow,
        (side, key): (Side, &FlowKey),
        now: Time,
    ) -> Result<(), DropReason> {
        if flow.is_pair() && *key != without_ports(key) {
            self.open_flow(&flow.with_ports(side, key, now), now)?;
        } else if flow.changed != now && !flow.is_pair() {
            return Ok(());
        }
        let mut pair = flow.with_ports(side, &without_ports(key), now);
        pair.proto.set_cut(true);
        let packed = pair.pack();
        let held = self.conflicts(&pair, &packed).map(|slot| slot.map(|it| self.at(it)));
        let outlasts = |it: &Found| it.flow.proto.is_cut() && it.flow.expiry() >= pair.expiry();
        if !held.iter().flatten().any(outlasts) {
            held.into_iter().flatten().for_each(|it| self.remove(it));
            // Only an older release would miss it.
            _ = self.insert(&pair, &packed);
        }
        Ok(())
    }
}

fn without_ports(key: &FlowKey) -> FlowKey {
    FlowKey { source_port: 0, destination_port: 0, ..*key }
}
