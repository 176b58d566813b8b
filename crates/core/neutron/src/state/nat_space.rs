//! Which NAT ports of each public address are taken.

use std::{net::IpAddr, ops::RangeInclusive, sync::Arc};

use imbl::OrdMap;
use meshgate_model::{Id, PortClass, RESERVED_PORTS};

/// Ordinary ranges are whole, aligned blocks of this many ports.
pub(crate) const BLOCK_PORTS: u32 = PortClass::Ordinary.block_ports() as u32;

/// The first ordinary port. Servers treat those below as privileged.
pub(crate) const FIRST_PORT: u32 = 1024;

/// The free blocks that each address keeps for the VMs that are on it, so that they can grow without a second address.
pub(crate) const GROWTH_BLOCKS: u32 = 128;

const BLOCKS: usize = ((65536 - FIRST_PORT) / BLOCK_PORTS) as usize;

const RESERVED_RANGE_PORTS: u16 = PortClass::Reserved.block_ports();
const RESERVED_RANGES: usize = 512 / RESERVED_RANGE_PORTS as usize;

/// A router can have a thousand addresses, nearly all full, so nothing here walks them all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct NatSpace {
    /// The addresses that have any port taken.
    used: OrdMap<IpAddr, Arc<Blocks>>,
    /// Each further address of a router: that router, and the address's record.
    further: OrdMap<IpAddr, (Id, Id)>,
    /// Those of `further` that have a free block.
    with_room: OrdMap<(Id, Id), IpAddr>,
    /// Those that have more than [`GROWTH_BLOCKS`].
    open: OrdMap<(Id, Id), IpAddr>,
}

/// One address. Its two sums let a search pass over it without looking at its blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Blocks {
    /// A count, because a stored change may list a block's new owner before its old one.
    owners: [u8; BLOCKS],
    /// The same for the ranges of reserved ports.
    reserved: [u8; RESERVED_RANGES],
    /// How many blocks are free.
    pub free: u32,
    /// The most free blocks in a row.
    pub longest: u32,
}

static UNUSED: Blocks = Blocks {
    owners: [0; BLOCKS],
    reserved: [0; RESERVED_RANGES],
    free: Blocks::ALL,
    longest: Blocks::ALL,
};

impl NatSpace {
    pub fn of(&self, address: IpAddr) -> &Blocks {
        self.used.get(&address).map_or(&UNUSED, Arc::as_ref)
    }

    /// Adds `owners`, which may be negative, to each block of `ports`.
    pub fn count(&mut self, address: IpAddr, ports: RangeInclusive<u16>, owners: i8) {
        let block = |port: u16| (u32::from(port).saturating_sub(FIRST_PORT) / BLOCK_PORTS) as usize;
        let blocks =
            Arc::make_mut(self.used.entry(address).or_insert_with(|| UNUSED.clone().into()));
        let reserved = |port: u16| {
            usize::from(port.saturating_sub(*RESERVED_PORTS.start()) / RESERVED_RANGE_PORTS)
        };
        let counts = match PortClass::of(*ports.end()) {
            PortClass::Reserved => {
                blocks.reserved.get_mut(reserved(*ports.start())..=reserved(*ports.end()))
            }
            PortClass::Ordinary => {
                blocks.owners.get_mut(block(*ports.start())..=block(*ports.end()))
            }
        };
        counts.into_iter().flatten().for_each(|count| *count = count.saturating_add_signed(owners));
        blocks.add_up();
        if blocks.is_unused() {
            self.used.remove(&address);
        }
        self.note_room(address);
    }

    /// The router that took `address` as a further one.
    pub fn router_of(&self, address: IpAddr) -> Option<Id> {
        self.further.get(&address).map(|&(router, _)| router)
    }

    /// A router's further addresses that have a free block, oldest first.
    pub fn with_room(&self, router: Id) -> impl DoubleEndedIterator<Item = IpAddr> {
        self.with_room.range((router, Id(0))..=(router, Id(u64::MAX))).map(|(_, &address)| address)
    }

    /// The same for those with room for further VMs.
    pub fn open(&self, router: Id) -> impl DoubleEndedIterator<Item = IpAddr> {
        self.open.range((router, Id(0))..=(router, Id(u64::MAX))).map(|(_, &address)| address)
    }

    pub fn add_further(&mut self, router: Id, record: Id, address: IpAddr) {
        self.further.insert(address, (router, record));
        self.note_room(address);
    }

    pub fn remove_further(&mut self, router: Id, record: Id, address: IpAddr) {
        self.with_room.remove(&(router, record));
        self.open.remove(&(router, record));
        if self.further.get(&address) == Some(&(router, record)) {
            self.further.remove(&address);
        }
    }

    fn note_room(&mut self, address: IpAddr) {
        let Some(&place) = self.further.get(&address) else { return };
        let free = self.of(address).free;
        for (index, kept) in [(&mut self.with_room, 0), (&mut self.open, GROWTH_BLOCKS)] {
            _ = if free > kept { index.insert(place, address) } else { index.remove(&place) };
        }
    }
}

impl Blocks {
    pub const ALL: u32 = BLOCKS as u32;

    /// Whether no port at all is taken.
    pub fn is_unused(&self) -> bool {
        self.free == Self::ALL && self.reserved == UNUSED.reserved
    }

    /// The first and last port of the highest range of reserved ones that is free. Firewalls on the way block more of the lower.
    pub fn free_reserved(&self) -> Option<(u16, u16)> {
        self.reserved.iter().rposition(|&owners| owners == 0).map(reserved_ports)
    }

    /// The first and last port of the lowest `count` free blocks in a row.
    pub fn first_fit(&self, count: u32) -> Option<(u16, u16)> {
        let (start, _) = self.gaps().find(|&(_, size)| size >= count)?;
        ports_of(start, count)
    }

    /// The first and last port of each free reserved block, and each run of free ordinary ones, wholly within `ports`.
    pub fn free_within(&self, ports: RangeInclusive<u16>) -> impl Iterator<Item = (u16, u16)> {
        let low = u32::from(*ports.start()).saturating_sub(FIRST_PORT).div_ceil(BLOCK_PORTS);
        let high = (u32::from(*ports.end()) + 1).saturating_sub(FIRST_PORT) / BLOCK_PORTS;
        let ordinary = self.gaps().filter_map(move |(start, size)| {
            let (start, end) = (start.max(low), (start + size).min(high));
            ports_of(start, end.checked_sub(start).filter(|&count| count > 0)?)
        });
        let reserved =
            (0..RESERVED_RANGES).filter(|&at| self.reserved[at] == 0).map(reserved_ports);
        let is_within = move |(first, last): &_| ports.contains(first) && ports.contains(last);
        reserved.filter(is_within).chain(ordinary)
    }

    /// The first and last port of each run of blocks that are not free, and of the reserved ports if any of those is taken.
    pub fn taken(&self) -> impl Iterator<Item = (u16, u16)> {
        let mut next = FIRST_PORT;
        let blocks = self.owners.chunk_by(|a, b| (*a == 0) == (*b == 0)).filter_map(move |run| {
            let first = next;
            next += run.len() as u32 * BLOCK_PORTS;
            (run[0] > 0).then_some((first as u16, (next - 1) as u16))
        });
        blocks.chain((self.reserved != UNUSED.reserved).then(|| RESERVED_PORTS.into_inner()))
    }

    fn add_up(&mut self) {
        (self.free, self.longest) =
            self.gaps().fold((0, 0), |(sum, most), (_, size)| (sum + size, size.max(most)));
    }

    /// Where each run of free blocks starts, and its size.
    fn gaps(&self) -> impl Iterator<Item = (u32, u32)> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let start = next + leading(&self.owners[next..], |count| count > 0);
            let size = leading(&self.owners[start..], |count| count == 0);
            next = start + size;
            (size > 0).then_some((start as u32, size as u32))
        })
    }
}

/// How many of the first counts `fit`. Every boot and every loaded port asks, so it tests many in one instruction.
fn leading(counts: &[u8], fit: impl Fn(u8) -> bool) -> usize {
    const AT_ONCE: usize = 16;
    let all_fit = |some: &&[u8; AT_ONCE]| some.iter().fold(true, |all, &count| all & fit(count));
    let whole = counts.as_chunks().0.iter().take_while(all_fit).count() * AT_ONCE;
    whole + counts[whole..].iter().take_while(|&&count| fit(count)).count()
}

fn reserved_ports(index: usize) -> (u16, u16) {
    let first = RESERVED_PORTS.start() + index as u16 * RESERVED_RANGE_PORTS;
    (first, first + RESERVED_RANGE_PORTS - 1)
}

fn ports_of(start: u32, count: u32) -> Option<(u16, u16)> {
    let first = FIRST_PORT + start * BLOCK_PORTS;
    Some((first.try_into().ok()?, (first + count * BLOCK_PORTS - 1).try_into().ok()?))
}
