//! Who may have how much of the table, and which flows give way when it is short.
//!
//! A flow that has [proved itself](Flow::is_unproven) is never removed before its idle time is over.

use meshgate_model::TenantId;
use meshgate_wire::packet::protocol;

use super::{FlowTable, Found};
use crate::{
    DropReason,
    conntrack::{Flow, NatKind, PortIndex, Side, State, live::add},
    slab::Slot,
    time::{Millis, Time},
};

/// The most flows that one VM may have.
pub const FLOWS_PER_VM: u32 = 262_144;

/// It may open so many itself beyond that, however many its peers have opened.
pub const OWN_FLOWS_PER_VM: u32 = 32_768;

/// From so many on, its [spare](Flow::is_spare) flows are removed. Everybody's are once the table is half full, which is
/// before any tenant is over its share.
const CROWDED_FLOWS: u32 = FLOWS_PER_VM / 4 * 3;

/// The most unanswered connections that a VM may have opened. One more is refused, unless it
/// can replace a SYN that is [`STALE_SYN`] old, so that a VM recovers soon after its own flood.
pub const HALF_OPEN_OUT_PER_VM: u32 = 32_768;
const STALE_SYN: Millis = Millis(2_000);

/// The most unfinished handshakes towards a VM. One more replaces an old one, so that a flood
/// does not lock out honest callers.
pub const HALF_OPEN_IN_PER_VM: u32 = 16_384;

/// A tenant may hold this many times as many flows as there is still room for. So whatever it does,
/// there is room for the next tenant, and no flow need be evicted.
const SHARE_OF_FREE: usize = 2;

/// The same for the flows that its VMs bring along. Each refusal is a lost connection, so these may go further.
const IMPORTED_SHARE_OF_FREE: usize = 7;

/// So that the last few slots can be used too.
const LEAST_SHARE: usize = 64;

/// The last eighth of the table is kept for VMs with fewer flows than this. For one that a VM opens, only its own count.
const MODEST_FLOWS: u32 = 2_048;

/// A quota or a shortage of ports has the whole table swept, at most once in this time.
pub(super) const FULL_SWEEP_GAP: Millis = Millis(1_000);

/// The most flows that one packet has read, for that or to find a half-open one. Every other tenant's
/// packets wait meanwhile, for about half a millisecond.
const MAX_SCAN: usize = 32_768;

/// Closed flows are kept for a repeated FIN only while the table is at most this part full. That is
/// far below any VM's quota, so they never cost a new connection its place.
const CLOSED_SHARE: usize = 16;

/// What one local port has in the table.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usage {
    /// Valid while it has flows.
    tenant: TenantId,
    flows: u32,
    /// Those that its VM has opened.
    own: u32,
    /// By opener.
    half_open: [u32; 2],
    /// Where the search for a half-open flow to replace goes on, by opener.
    hands: [Slot; 2],
    /// When the last will have expired that a peer has opened near the quota. It follows from the flows, so it outlasts a restart or a move.
    crowded_until: Time,
    /// See [`Flow::is_unproven`].
    unproven: u32,
    unproven_hand: Slot,
    /// When it last took in a flow of an earlier host or run.
    pub imported_at: Time,
    /// How many flows load balancers have brought it. It wraps.
    pub balanced: u32,
}

impl FlowTable {
    /// Whether the port may have one more flow.
    pub fn check_quota(&self, port_index: PortIndex, opener: Side) -> Result<(), DropReason> {
        let usage = self.usage.get(port_index.as_usize()).copied().unwrap_or_default();
        let capacity = self.slots.capacity();
        let counted = if opener == Side::Vm { usage.own } else { usage.flows };
        let limit = if counted < MODEST_FLOWS { capacity } else { capacity - capacity / 8 };
        if opener == Side::Vm && usage.half_open[Side::Vm as usize] >= HALF_OPEN_OUT_PER_VM {
            Err(DropReason::HalfOpenQuota)
        } else if usage.flows >= FLOWS_PER_VM && counted >= OWN_FLOWS_PER_VM {
            Err(DropReason::FlowQuota)
        } else if self.is_over_share(port_index, SHARE_OF_FREE, limit) {
            Err(DropReason::TableFull)
        } else {
            Ok(())
        }
    }

    fn is_over_share(&self, port_index: PortIndex, share_of_free: usize, limit: usize) -> bool {
        let free = limit.saturating_sub(self.slots.len());
        let share = if free == 0 { 0 } else { LEAST_SHARE.max(share_of_free * free) };
        self.slots.len() >= share && self.flows_of(self.tenant_of(port_index)) >= share
    }

    fn flows_of(&self, tenant: TenantId) -> usize {
        let own = self.usage.iter().filter(|usage| usage.tenant == tenant);
        own.map(|usage| usage.flows as usize).sum()
    }

    fn tenant_of(&self, port_index: PortIndex) -> TenantId {
        match self.usage.get(port_index.as_usize()) {
            Some(usage) if usage.flows > 0 => usage.tenant,
            _ => self.guard.tenant(port_index).unwrap_or_default(),
        }
    }

    /// Whether a flow that a peer has opened to the port may have been replaced by another's, while its VM can still answer it.
    pub fn may_have_replaced(&self, port_index: PortIndex, now: Time) -> bool {
        self.usage.get(port_index.as_usize()).is_some_and(|it| now <= it.crowded_until)
            || now <= self.guard.replaced_until(port_index)
    }

    pub fn has_room_for_import(&self, port_index: PortIndex) -> bool {
        !self.is_over_share(port_index, IMPORTED_SHARE_OF_FREE, self.capacity())
    }

    /// Removes all that has expired, unless that was done a moment ago. A large table takes many calls.
    pub fn sweep_all(&mut self, now: Time) {
        self.sweep_part(None, now);
    }

    /// The same for a VM that is short of source NAT ports. Its [spare](Flow::is_spare) flows give theirs up.
    pub fn sweep_for_ports(&mut self, port_index: PortIndex, now: Time) {
        self.sweep_part(Some(port_index), now);
    }

    fn sweep_part(&mut self, short_of_ports: Option<PortIndex>, now: Time) {
        if now >= self.next_sweep {
            let parts = self.slots.len().div_ceil(MAX_SCAN).max(1);
            self.next_sweep = now + FULL_SWEEP_GAP / parts as u64;
            self.sweep(self.slots.len().div_ceil(parts), short_of_ports, now);
        }
    }

    fn has_room_for_closed(&self) -> bool {
        self.slots.len() <= self.slots.capacity() / CLOSED_SHARE
    }

    pub(super) fn sweep(&mut self, count: usize, short_of_ports: Option<PortIndex>, now: Time) {
        let (keeps_closed, used) = (self.has_room_for_closed(), self.slots.len());
        let is_crowded = used > self.slots.capacity() / 2;
        let may_be_short = is_crowded || used >= CROWDED_FLOWS as usize || short_of_ports.is_some();
        let is_in_the_way = |table: &Self, flow: Flow| {
            let holds_port =
                flow.nat == Some(NatKind::Source) && Some(flow.port_index) == short_of_ports;
            let flows = table.usage[flow.port_index.as_usize()].flows;
            (is_crowded || flows >= CROWDED_FLOWS || holds_port) && flow.is_spare(now)
        };
        for _ in 0..count {
            let Some(slot) = self.next_round(self.hand) else { return };
            self.hand = slot + 1;
            let flow = self.slots.read(slot);
            if now > flow.expiry() {
                if !(keeps_closed && flow.may_lack_last_ack(now)) {
                    self.remove(self.at(slot));
                }
            } else if may_be_short && is_in_the_way(self, Flow::unpack(&flow)) {
                self.replace(self.at(slot));
            }
        }
    }

    /// Removes a live flow.
    fn replace(&mut self, found @ Found { flow, .. }: Found) {
        if flow.is_translated_datagram() {
            self.guard.note_replaced(flow.port_index, flow.expiry());
        }
        self.remove(found);
    }

    /// The port's first flow from `hand` on, going round to its first if need be.
    fn next_of(&self, port_index: PortIndex, hand: Slot) -> Option<Found> {
        self.of_from(port_index, hand).next().or_else(|| self.of_from(port_index, 0).next())
    }

    /// If the port is at its quota of half-open flows, goes on to the next of them in the table, and
    /// removes it if that is allowed. The new flow then takes the freed slot, which the search has
    /// just passed, so it is the last to be replaced.
    pub(super) fn make_room(
        &mut self,
        port_index: PortIndex,
        opener: Side,
        now: Time,
    ) -> Result<(), DropReason> {
        let Some(&Usage { half_open, mut hands, .. }) = self.usage.get(port_index.as_usize())
        else {
            return Ok(());
        };
        let quota = if opener == Side::Vm { HALF_OPEN_OUT_PER_VM } else { HALF_OPEN_IN_PER_VM };
        if half_open[opener as usize] < quota {
            return Ok(());
        }
        for _ in 0..MAX_SCAN {
            let next = self.next_of(port_index, hands[opener as usize]);
            let Some(found @ Found { flow, slot }) = next else { break };
            hands[opener as usize] = slot + 1;
            if (flow.opener, flow.state()) == (opener, State::HalfOpen) {
                self.usage[port_index.as_usize()].hands = hands;
                // A one-way stream of datagrams is live, and must keep its translation.
                let is_stale_syn =
                    flow.protocol() == protocol::TCP && now >= flow.changed + STALE_SYN;
                if opener == Side::Peer || is_stale_syn {
                    self.replace(found);
                }
                return Ok(());
            }
        }
        self.usage[port_index.as_usize()].hands = hands;
        Err(DropReason::HalfOpenQuota)
    }

    /// While the port may have no more flows, removes the next of its [unproven](Flow::is_unproven) ones.
    pub(super) fn replace_unproven(&mut self, port_index: PortIndex, opener: Side) {
        let mut holder = self.unproven_in_the_way(port_index, opener);
        for _ in 0..MAX_SCAN {
            let Some(at) = holder else { return };
            let Some(found) = self.next_of(PortIndex(at as u16), self.usage[at].unproven_hand)
            else {
                return;
            };
            self.usage[at].unproven_hand = found.slot + 1;
            if found.flow.is_unproven() {
                self.replace(found);
                holder = self.unproven_in_the_way(port_index, opener);
            }
        }
    }

    /// The port whose unproven flows must make room for this one's. In a full table that is its tenant's
    /// with the most. Some may be real, so another tenant's never do.
    fn unproven_in_the_way(&self, port_index: PortIndex, opener: Side) -> Option<usize> {
        let at = match self.check_quota(port_index, opener) {
            Err(DropReason::FlowQuota) => port_index.as_usize(),
            Err(DropReason::TableFull) => {
                let tenant = self.tenant_of(port_index);
                let ports = self.usage.iter().enumerate().filter(|(_, it)| it.tenant == tenant);
                ports.max_by_key(|(_, usage)| usage.unproven)?.0
            }
            _ => return None,
        };
        (self.usage.get(at)?.unproven > 0).then_some(at)
    }

    pub(super) fn usage_mut(&mut self, port_index: PortIndex) -> &mut Usage {
        if self.usage.len() <= port_index.as_usize() {
            self.usage.resize(port_index.as_usize() + 1, Usage::default());
        }
        &mut self.usage[port_index.as_usize()]
    }

    /// Adds a flow to its port's counters, or takes it from them.
    pub(super) fn count_usage(&mut self, flow: &Flow, change: i32) {
        let tenant = self.tenant_of(flow.port_index);
        let usage = self.usage_mut(flow.port_index);
        usage.tenant = tenant;
        add(&mut usage.flows, change);
        if flow.opener == Side::Vm {
            add(&mut usage.own, change);
        }
        if change > 0 && flow.nat == Some(NatKind::Balanced) {
            usage.balanced = usage.balanced.wrapping_add(1);
        }
        if flow.is_unproven() {
            add(&mut usage.unproven, change);
            if change > 0 && flow.is_translated_datagram() && usage.flows >= CROWDED_FLOWS {
                usage.crowded_until = usage.crowded_until.max(flow.expiry());
            }
        }
        if flow.state() == State::HalfOpen {
            add(&mut usage.half_open[flow.opener as usize], change);
            if change > 0
                && flow.opener == Side::Peer
                && usage.half_open[Side::Peer as usize] >= HALF_OPEN_IN_PER_VM / 4 * 3
            {
                usage.crowded_until = usage.crowded_until.max(flow.expiry());
            }
        }
    }
}

#[cfg(test)]
#[path = "room_tests.rs"]
mod tests;
