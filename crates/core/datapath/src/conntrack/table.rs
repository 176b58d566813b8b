//! The flow table: the mapped records, and indexes that are rebuilt from them at each start.
//!
//! No timer expires flows. A lookup ignores one that has expired, and new flows sweep a few each.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_wire::packet::{Tuple, protocol};

use super::{
    Flow, Millis, NatKind, Ownership, PortIndex, Side, State,
    guard::RollbackGuard,
    keys::{Key, destination_key, key, private_key, public_key},
    mappings::Mappings,
    slots::Slots,
};
use crate::{
    DropReason, FlowMemory,
    slab::{Index, Slot},
};

/// The most flows that one VM may have.
pub const FLOWS_PER_VM: u32 = 262_144;

/// The most unanswered connections that a VM may have opened. One more is refused, unless it
/// can replace a SYN that is [`STALE_SYN`] old, so that a VM recovers soon after its own flood.
pub const HALF_OPEN_OUT_PER_VM: u32 = 32_768;
const STALE_SYN: Millis = 2_000;

/// The most unfinished handshakes towards a VM. One more replaces an old one, so that a flood
/// does not lock out honest callers.
pub const HALF_OPEN_IN_PER_VM: u32 = 16_384;

/// The last eighth of the table is kept for VMs with fewer flows than this.
const MODEST_FLOWS: u32 = 2_048;

/// How many flows each new one looks at. With 3, about a sixth of the table is waiting to go.
const SWEEP_PER_INSERT: usize = 3;

/// One in this many sweeps for them all, since neighbouring records come cheaply together.
const INSERTS_PER_SWEEP: usize = 8;

/// How often pressure may cause a sweep of the whole table.
const FULL_SWEEP_GAP: Millis = 1_000;

/// A flow and where it is.
#[derive(Clone, Copy, Debug)]
pub struct Found {
    pub slot: Slot,
    pub flow: Flow,
}

#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    flows: u32,
    blocks: u32,
    /// By opener.
    half_open: [u32; 2],
    /// Where the search for a half-open flow to replace goes on, by opener.
    hands: [Slot; 2],
}

pub struct FlowTable {
    slots: Slots,
    pub guard: RollbackGuard,
    by_private: Index,
    by_public: Index,
    usage: Vec<Usage>,
    /// How many source NAT ports each VM uses towards each destination.
    nat_usage: HashMap<Key, u32, FixedState>,
    pub mappings: Mappings,
    hand: Slot,
    swept: Millis,
    /// When the last translated flow that is not TCP will have expired.
    pub datagrams_until: Millis,
    pub opened: u64,
    pub losses: u64,
}

impl FlowTable {
    /// Takes up what the memory holds, or refuses it and records which ports that harms.
    pub fn open(memory: FlowMemory, seed: u64) -> Self {
        let guard = RollbackGuard::open(memory.guard);
        let (slots, is_current) = Slots::open(memory.table, &guard);
        let mut table = Self {
            slots,
            guard,
            by_private: Index::seeded(seed),
            by_public: Index::seeded(seed),
            usage: Vec::new(),
            nat_usage: HashMap::with_hasher(FixedState::with_seed(seed)),
            mappings: Mappings::new(seed),
            hand: 0,
            swept: 0,
            datagrams_until: 0,
            opened: 0,
            losses: 0,
        };
        if !is_current {
            table.record_loss();
        }
        table.reserve(table.slots.len());
        table.visit(|table, found| table.index(found));
        table
    }

    pub fn capacity(&self) -> usize {
        self.slots.capacity()
    }

    /// Makes room in the index for many flows in one step.
    pub fn reserve(&mut self, flows: usize) {
        self.by_private.reserve(flows, |slot| private_key(&Flow::unpack(self.slots.read(slot))));
    }

    /// The flow of a packet that the VM sends, or of the reverse of one that it is sent.
    pub fn find(&self, port_index: PortIndex, tuple: Tuple, now: Millis) -> Option<Found> {
        self.lookup_private(key(port_index, tuple)).filter(|found| !found.flow.is_expired(now))
    }

    /// The same, by the tuple that the outside sees.
    pub fn find_public(&self, port_index: PortIndex, tuple: Tuple, now: Millis) -> Option<Found> {
        self.lookup_public(key(port_index, tuple)).filter(|found| !found.flow.is_expired(now))
    }

    /// How many source NAT ports are taken towards the tuple's destination. It may count some that
    /// have expired.
    pub fn nat_ports_towards(&self, port_index: PortIndex, tuple: Tuple) -> u32 {
        self.nat_usage.get(&destination_key(port_index, tuple)).copied().unwrap_or(0)
    }

    /// The flows in slots from `first` on, expired ones too.
    pub fn iter_from(&self, first: Slot) -> impl Iterator<Item = Found> {
        std::iter::successors(self.slots.next_used(first), |slot| self.slots.next_used(slot + 1))
            .map(|slot| self.at(slot))
    }

    /// A port's live flows.
    pub fn of(&self, port_index: PortIndex, now: Millis) -> impl Iterator<Item = Flow> {
        let flows = self.iter_from(0).map(|found| found.flow);
        flows.filter(move |flow| flow.port_index == port_index && !flow.is_expired(now))
    }

    /// Whether the port may have one more flow.
    pub fn check_quota(&self, port_index: PortIndex, opener: Side) -> Result<(), DropReason> {
        let usage = self.usage.get(port_index.as_usize()).copied().unwrap_or_default();
        let capacity = self.slots.capacity();
        let limit = if usage.flows < MODEST_FLOWS { capacity } else { capacity - capacity / 8 };
        if opener == Side::Vm && usage.half_open[Side::Vm as usize] >= HALF_OPEN_OUT_PER_VM {
            Err(DropReason::HalfOpenQuota)
        } else if usage.flows >= FLOWS_PER_VM {
            Err(DropReason::FlowQuota)
        } else if self.slots.len() >= limit {
            Err(DropReason::TableFull)
        } else {
            Ok(())
        }
    }

    /// Records a new connection, within its VM's quotas. It replaces any that shares a tuple.
    pub fn open_flow(&mut self, flow: &Flow, now: Millis) -> Result<(), DropReason> {
        if self.opened.is_multiple_of(INSERTS_PER_SWEEP as u64) {
            self.sweep(INSERTS_PER_SWEEP * SWEEP_PER_INSERT, now);
        }
        self.make_room(flow.port_index, flow.opener, now);
        if self.check_quota(flow.port_index, flow.opener).is_err() {
            self.sweep_all(now);
            self.check_quota(flow.port_index, flow.opener)?;
        }
        self.conflicts(flow).for_each(|found| self.remove(found));
        self.insert(flow)?;
        self.opened += 1;
        Ok(())
    }

    /// Takes in a flow from another host. Of two that share a tuple, one stays.
    pub fn import(&mut self, flow: &Flow) -> Result<(), DropReason> {
        let conflicts = self.conflicts(flow);
        for found in conflicts.clone() {
            let held = found.flow;
            // A tuple can be used again, and then the old progress is not the new connection's.
            if held.is_same(flow) && held.state() != State::Closed && flow.state() != State::Closed
            {
                let mut merged = Flow { changed: held.changed.max(flow.changed), ..held };
                merged.proto.merge(flow.proto);
                self.update(found, &merged);
                return Ok(());
            }
            if held.precedence(flow).is_gt() {
                return Ok(());
            }
        }
        conflicts.for_each(|found| self.remove(found));
        self.insert(flow)
    }

    /// Undoes an import, unless a later connection has taken the tuple since.
    pub fn withdraw(&mut self, flow: &Flow) {
        let is_it = |found: &Found| found.flow.is_same(flow) && found.flow.changed <= flow.changed;
        self.lookup_private(private_key(flow))
            .filter(is_it)
            .into_iter()
            .for_each(|found| self.remove(found));
    }

    /// Stores a flow's new version, times and progress.
    pub fn update(&mut self, old: Found, new: &Flow) {
        // First, so that a kill in between leaves a tombstone that blocks for too long, not too short.
        if new.proto.is_stream() && !old.flow.proto.is_stream() {
            new.tombstone()
                .into_iter()
                .for_each(|tombstone| self.guard.update_tombstone(old.slot, tombstone));
        }
        self.slots.update(old.slot, &new.pack(), &self.guard);
        self.note_life(new);
        if old.flow.state() != new.state() {
            self.count(&old.flow, -1);
            self.count(new, 1);
        }
    }

    /// Starts the timers of a port's lost flows.
    pub fn start_lost(&mut self, port_index: PortIndex, now: Millis) {
        self.visit(|table, found| {
            if (found.flow.port_index, found.flow.changed) == (port_index, Flow::NOT_YET) {
                table.update(found, &Flow { changed: now, seen: now, ..found.flow });
            }
        });
    }

    /// Whether a port has tuples whose translations were lost. Some may have expired.
    pub fn has_blocks(&self, port_index: PortIndex) -> bool {
        self.usage.get(port_index.as_usize()).is_some_and(|usage| usage.blocks > 0)
    }

    /// Forgets them, once it is known that none is in use.
    pub fn remove_blocks(&mut self, port_index: PortIndex) {
        if self.has_blocks(port_index) {
            self.remove_where(|flow| flow.port_index == port_index && flow.is_block());
        }
    }

    pub fn remove_all(&mut self, port_index: PortIndex) {
        self.retain(port_index, |_| false);
    }

    /// Removes a port's other flows. Returns whether any is left.
    pub fn retain(&mut self, port_index: PortIndex, is_kept: impl Fn(&Flow) -> bool) -> bool {
        let has_flows =
            |table: &Self| table.usage.get(port_index.as_usize()).is_some_and(|it| it.flows > 0);
        if has_flows(self) {
            self.remove_where(|flow| flow.port_index == port_index && !is_kept(flow));
        }
        has_flows(self)
    }

    pub fn remove_where(&mut self, unwanted: impl Fn(&Flow) -> bool) {
        self.visit(|table, found| {
            if unwanted(&found.flow) {
                table.remove(found);
            }
        });
    }

    /// Removes all that has expired, unless that was done a moment ago.
    pub fn sweep_all(&mut self, now: Millis) {
        if now >= self.swept + FULL_SWEEP_GAP {
            self.swept = now;
            self.remove_where(|flow| flow.is_expired(now));
        }
    }

    fn sweep(&mut self, count: usize, now: Millis) {
        for _ in 0..count {
            let Some(found) = self.next_round(self.hand) else { return };
            self.hand = found.slot + 1;
            if found.flow.is_expired(now) {
                self.remove(found);
            }
        }
    }

    /// At the half-open quota, looks at the next such flow and removes it if it may. The new flow
    /// takes the freed slot, behind the hand, so each lives for a whole round.
    fn make_room(&mut self, port_index: PortIndex, opener: Side, now: Millis) {
        let Some(&Usage { half_open, mut hands, .. }) = self.usage.get(port_index.as_usize())
        else {
            return;
        };
        let quota = if opener == Side::Vm { HALF_OPEN_OUT_PER_VM } else { HALF_OPEN_IN_PER_VM };
        if half_open[opener as usize] < quota {
            return;
        }
        while let Some(found @ Found { slot, flow }) = self.next_round(hands[opener as usize]) {
            hands[opener as usize] = slot + 1;
            if (flow.port_index, flow.opener, flow.state()) == (port_index, opener, State::HalfOpen)
            {
                self.usage[port_index.as_usize()].hands = hands;
                // A one-way stream of datagrams is live, and must keep its translation.
                let is_stale_syn =
                    flow.tuple.protocol == protocol::TCP && now >= flow.changed + STALE_SYN;
                if opener == Side::Peer || is_stale_syn {
                    self.remove(found);
                }
                return;
            }
        }
    }

    fn record_loss(&mut self) {
        for (port_index, ownership) in
            self.guard.ownerships().filter(|(_, ownership)| ownership.translated)
        {
            // Nothing that an earlier host still sends can make up for it.
            let mut ownership = Ownership { settled: true, ..ownership };
            let is_cut_short = self.guard.slots() > self.slots.capacity() as u64;
            ownership.state_loss.lose_state(
                is_cut_short || ownership.state_loss.quarantines_datagrams(self.guard.clock()),
            );
            self.guard.write(port_index, &ownership);
        }
        self.losses += 1;
        self.slots.rebuild(&self.guard);
    }

    fn conflicts(&self, flow: &Flow) -> impl Iterator<Item = Found> + Clone + use<> {
        let private = self.lookup_private(private_key(flow));
        let public = public_key(flow).and_then(|key| self.lookup_public(key));
        let is_another = |public: &Found| private.is_none_or(|found| found.slot != public.slot);
        [private, public.filter(is_another)].into_iter().flatten()
    }

    fn insert(&mut self, flow: &Flow) -> Result<(), DropReason> {
        let slot = self.slots.insert(flow, &self.guard).ok_or(DropReason::TableFull)?;
        self.index(Found { slot, flow: *flow });
        Ok(())
    }

    fn index(&mut self, Found { slot, flow }: Found) {
        self.note_life(&flow);
        let read = |slot| Flow::unpack(self.slots.read(slot));
        self.by_private.insert(slot, |slot| private_key(&read(slot)));
        if flow.public_tuple().is_some() {
            self.by_public.insert(slot, |slot| public_key(&read(slot)).unwrap_or_default());
        }
        if flow.nat_kind() == Some(NatKind::Source) {
            *self.nat_usage.entry(destination_key(flow.port_index, flow.tuple)).or_default() += 1;
        }
        self.mappings.add(&flow);
        self.count(&flow, 1);
    }

    pub fn remove(&mut self, Found { slot, flow }: Found) {
        self.slots.remove(slot, &flow, &self.guard);
        self.by_private.remove(slot, private_key(&flow));
        if let Some(key) = public_key(&flow) {
            self.by_public.remove(slot, key);
        }
        if flow.nat_kind() == Some(NatKind::Source) {
            let entry = self.nat_usage.entry(destination_key(flow.port_index, flow.tuple));
            entry.and_replace_entry_with(|_, count| (count > 1).then(|| count - 1));
        }
        self.mappings.remove(&flow);
        self.count(&flow, -1);
    }

    fn note_life(&mut self, flow: &Flow) {
        if flow.tombstone().is_some() && flow.changed != Flow::NOT_YET {
            self.datagrams_until = self.datagrams_until.max(flow.expiry());
        }
    }

    fn count(&mut self, flow: &Flow, change: i32) {
        if self.usage.len() <= flow.port_index.as_usize() {
            self.usage.resize(flow.port_index.as_usize() + 1, Usage::default());
        }
        let usage = &mut self.usage[flow.port_index.as_usize()];
        usage.flows = usage.flows.saturating_add_signed(change);
        usage.blocks = usage.blocks.saturating_add_signed(change * i32::from(flow.is_block()));
        if flow.state() == State::HalfOpen {
            let half_open = &mut usage.half_open[flow.opener as usize];
            *half_open = half_open.saturating_add_signed(change);
        }
    }

    fn visit(&mut self, mut each: impl FnMut(&mut Self, Found)) {
        let mut next = 0;
        while let Some(slot) = self.slots.next_used(next) {
            each(self, self.at(slot));
            next = slot + 1;
        }
    }

    fn next_round(&self, hand: Slot) -> Option<Found> {
        self.slots.next_used(hand).or_else(|| self.slots.next_used(0)).map(|slot| self.at(slot))
    }

    fn lookup_private(&self, key: Key) -> Option<Found> {
        let mut found = self.by_private.candidates(key).map(|slot| self.at(slot));
        found.find(|found| private_key(&found.flow) == key)
    }

    fn lookup_public(&self, key: Key) -> Option<Found> {
        let mut found = self.by_public.candidates(key).map(|slot| self.at(slot));
        found.find(|found| public_key(&found.flow) == Some(key))
    }

    fn at(&self, slot: Slot) -> Found {
        Found { slot, flow: Flow::unpack(self.slots.read(slot)) }
    }
}

#[cfg(test)]
#[path = "table_tests.rs"]
pub(super) mod tests;
