//! What source NAT needs to know of the flows that exist. It is rebuilt from them at each start.
//!
//! Source NAT is only for IPv4, so these maps have IPv4's small keys.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    net::{IpAddr, Ipv4Addr, SocketAddrV4},
    ops::RangeInclusive,
};

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_model::{Epoch, NatRange, PortClass, PortRun, nat_block_of};
use meshgate_wire::packet::{FlowKey, Tuple, protocol};
use smallvec::SmallVec;

use super::{Flow, NatKind, PortIndex, Side};

/// Each map has at most one entry for each flow in the table.
pub struct SnatUsage {
    /// How many public ports each VM uses towards each destination.
    by_destination: HashMap<Destination, u32, FixedState>,
    /// The public port of each UDP socket, so that its next flow can have the same (RFC 4787's
    /// endpoint-independent mapping). It has several, oldest first, where the first could not be used.
    by_socket: HashMap<Socket, SmallVec<[Mapping; 1]>, FixedState>,
    /// How many flows of sockets that may go on to other destinations each public port has, and how many such ports each VM has.
    by_public: HashMap<(PortIndex, SocketAddrV4), u32, FixedState>,
    mapped: HashMap<(PortIndex, PortClass), u32, FixedState>,
    /// The flows on each block of public ports, so that no question about a range reads the table.
    by_block: BTreeMap<BlockKey, Block>,
}

#[derive(Default)]
struct Block {
    flows: u32,
    /// The latest epoch in which the VM is known to have had the block. `None` once it has lost it.
    epoch: Option<Epoch>,
}

/// The most public ports that are remembered for one socket. A further one replaces the latest.
const MAX_MAPPINGS: usize = 4;

type Destination = (PortIndex, u8, Ipv4Addr, u16);
type BlockKey = (PortIndex, Ipv4Addr, u16);
type Socket = (PortIndex, Ipv4Addr, u16);

struct Mapping {
    public: SocketAddrV4,
    flows: u32,
}

impl SnatUsage {
    pub fn new(seed: u64) -> Self {
        Self {
            by_destination: HashMap::with_hasher(FixedState::with_seed(seed)),
            by_socket: HashMap::with_hasher(FixedState::with_seed(seed)),
            by_public: HashMap::with_hasher(FixedState::with_seed(seed)),
            mapped: HashMap::with_hasher(FixedState::with_seed(seed)),
            by_block: BTreeMap::new(),
        }
    }

    /// How many public ports are taken towards the destination of a packet that the VM sends. It
    /// includes those of flows that have expired and have yet to be swept.
    pub fn ports_towards(&self, port_index: PortIndex, key: FlowKey) -> u32 {
        let count =
            key.ipv4().and_then(|tuple| self.by_destination.get(&destination(port_index, tuple)));
        count.copied().unwrap_or(0)
    }

    /// Whether a UDP socket has this public port for all its destinations. One that has only asked DNS or NTP does not count.
    pub fn is_mapped(&self, port_index: PortIndex, public: SocketAddrV4) -> bool {
        self.by_public.contains_key(&(port_index, public))
    }

    /// How many of a VM's ports of that class are.
    pub fn mapped_ports(&self, port_index: PortIndex, class: PortClass) -> u32 {
        self.mapped.get(&(port_index, class)).copied().unwrap_or(0)
    }

    /// How the outside already sees the UDP socket that sends this packet.
    pub fn mappings(
        &self,
        port_index: PortIndex,
        key: FlowKey,
    ) -> impl Iterator<Item = SocketAddrV4> {
        let all = key.ipv4().and_then(|tuple| self.by_socket.get(&socket(port_index, tuple)?));
        all.into_iter().flatten().map(|mapping| mapping.public)
    }

    /// How many flows use a range's blocks, with those that have expired and have yet to be swept.
    pub fn flows_on(&self, port_index: PortIndex, range: &NatRange) -> usize {
        let blocks =
            blocks_of(port_index, range).into_iter().flat_map(|all| self.by_block.range(all));
        blocks.map(|(_, block)| block.flows as usize).sum()
    }

    /// Takes in the port's `ranges` in this `epoch`. Flows outlive their range, but are a claim to its
    /// ports only if the VM had it when the latest restore came. `earlier` is the epoch at the last call.
    pub fn follow_ranges(
        &mut self,
        port_index: PortIndex,
        ranges: &[NatRange],
        (earlier, epoch): (Epoch, Epoch),
    ) {
        for (&(_, address, first), block) in self.by_block.range_mut(all_blocks(port_index)) {
            let holds = |it: &NatRange| {
                it.address == address && it.first <= nat_block_of(first).1 && first <= it.last
            };
            block.epoch = match ranges.iter().any(holds) {
                true => Some(epoch),
                false => {
                    block.epoch.filter(|&it| it < epoch && (earlier == epoch || it >= earlier))
                }
            };
        }
    }

    /// In order, the blocks that have flows, and that a restore has taken.
    pub fn blocks_from_before(
        &self,
        port_index: PortIndex,
        epoch: Epoch,
    ) -> impl Iterator<Item = PortRun> {
        let old = self
            .by_block
            .range(all_blocks(port_index))
            .filter(move |(_, block)| block.epoch.is_some_and(|it| it < epoch));
        old.map(|(&(_, address, first), _)| PortRun {
            address: address.into(),
            first,
            last: nat_block_of(first).1,
        })
    }

    pub(super) fn add(&mut self, flow: &Flow) {
        let Some((tuple, public)) = source_nat(flow) else { return };
        let block = self.by_block.entry(block(flow.port_index, public)).or_default();
        *block =
            Block { flows: block.flows + 1, epoch: block.epoch.max(Some(flow.validated.epoch())) };
        *self.by_destination.entry(destination(flow.port_index, tuple)).or_default() += 1;
        if let Some(socket) = socket(flow.port_index, tuple) {
            if !flow.is_short_service() {
                let flows = self.by_public.entry((flow.port_index, public)).or_default();
                *self.mapped.entry((flow.port_index, PortClass::of(public.port()))).or_default() +=
                    u32::from(*flows == 0);
                *flows += 1;
            }
            let all = self.by_socket.entry(socket).or_default();
            match all.iter_mut().find(|mapping| mapping.public == public) {
                Some(mapping) => mapping.flows += 1,
                None => {
                    all.truncate(MAX_MAPPINGS - 1);
                    all.push(Mapping { public, flows: 1 });
                }
            }
        }
    }

    pub(super) fn remove(&mut self, flow: &Flow) {
        let Some((tuple, public)) = source_nat(flow) else { return };
        if let Entry::Occupied(mut block) = self.by_block.entry(block(flow.port_index, public)) {
            block.get_mut().flows -= 1;
            if block.get().flows == 0 {
                block.remove();
            }
        }
        let entry = self.by_destination.entry(destination(flow.port_index, tuple));
        entry.and_replace_entry_with(one_less);
        if let Some(socket) = socket(flow.port_index, tuple) {
            if !flow.is_short_service() {
                self.by_public.entry((flow.port_index, public)).and_replace_entry_with(one_less);
                if !self.is_mapped(flow.port_index, public) {
                    self.mapped
                        .entry((flow.port_index, PortClass::of(public.port())))
                        .and_replace_entry_with(one_less);
                }
            }
            self.by_socket.entry(socket).and_replace_entry_with(|_, mut all| {
                all.retain(|mapping| {
                    mapping.flows -= u32::from(mapping.public == public);
                    mapping.flows > 0
                });
                (!all.is_empty()).then_some(all)
            });
        }
    }
}

fn one_less<K>(_: &K, count: u32) -> Option<u32> {
    (count > 1).then(|| count - 1)
}

/// What the VM sends, and the public address and port that it gets.
fn source_nat(flow: &Flow) -> Option<(Tuple, SocketAddrV4)> {
    if flow.nat != Some(NatKind::Source) {
        return None;
    }
    flow.sent_by(Side::Vm).ipv4().zip(flow.public())
}

fn block(port_index: PortIndex, public: SocketAddrV4) -> BlockKey {
    (port_index, *public.ip(), nat_block_of(public.port()).0)
}

fn all_blocks(port_index: PortIndex) -> RangeInclusive<BlockKey> {
    (port_index, Ipv4Addr::UNSPECIFIED, 0)..=(port_index, Ipv4Addr::BROADCAST, u16::MAX)
}

fn blocks_of(port_index: PortIndex, range: &NatRange) -> Option<RangeInclusive<BlockKey>> {
    let IpAddr::V4(address) = range.address else { return None };
    let key = |port| block(port_index, SocketAddrV4::new(address, port));
    (range.first <= range.last).then(|| key(range.first)..=key(range.last))
}

fn destination(port_index: PortIndex, tuple: Tuple) -> Destination {
    (port_index, tuple.protocol, tuple.destination, tuple.destination_port)
}

fn socket(port_index: PortIndex, tuple: Tuple) -> Option<Socket> {
    (tuple.protocol == protocol::UDP).then_some((port_index, tuple.source, tuple.source_port))
}
