//! Carries a shard's datagrams through shared memory, to the agents on its own machine.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use meshgate_ring::{Board, GuestEnd};
use meshgate_workload::HostIx;
use rustix::{
    buffer::spare_capacity,
    event::{Timespec, epoll},
    net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with},
    process::{Resource, getrlimit},
};

/// Shorter than an agent takes to restart, so that nothing for the new process goes into the old
/// one's ring.
const CHECK_EVERY: Duration = Duration::from_millis(2);
/// An agent that is back is reached by UDP meanwhile.
const OFFER_EVERY: Duration = Duration::from_millis(200);
const BATCH_DATAGRAMS: usize = 64;

pub(super) struct Rings {
    pub board: Board,
    /// Datagrams that found their ring full.
    pub drops: u64,
    /// The shard's UDP address, which the rings stand in for.
    address: SocketAddr,
    slots: Vec<Slot>,
    slot_of: HashMap<HostIx, usize>,
    /// Watches the connections, which end when their agents do.
    hang_ups: OwnedFd,
    next_check: Instant,
    next_offers: Instant,
    /// Slots with datagrams to read.
    unread: VecDeque<usize>,
    /// Slots whose agents may need waking.
    written: Vec<usize>,
    datagram: Vec<u8>,
}

struct Slot {
    agent: HostIx,
    socket: PathBuf,
    link: Option<(GuestEnd, UnixStream)>,
}

impl Rings {
    pub fn new(address: SocketAddr, sockets: Vec<(HostIx, PathBuf)>) -> io::Result<Self> {
        let sockets = sockets.into_iter().take(Board::MAX_SLOTS);
        let slots: Vec<_> =
            sockets.map(|(agent, socket)| Slot { agent, socket, link: None }).collect();
        Ok(Self {
            board: Board::new(slots.len())?,
            drops: 0,
            address,
            slot_of: slots.iter().map(|slot| slot.agent).zip(0..).collect(),
            slots,
            hang_ups: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            next_check: Instant::now(),
            next_offers: Instant::now(),
            unread: VecDeque::new(),
            written: Vec::new(),
            datagram: Vec::new(),
        })
    }

    /// Takes one batch, and returns whether more may wait.
    pub fn receive(&mut self, mut each: impl FnMut(HostIx, &[u8])) -> bool {
        self.check(&mut each);
        let was_behind = !self.unread.is_empty();
        if !was_behind {
            self.board.take(|slot| self.unread.push_back(slot));
            // Each was last written on another core. Asked for together, they come as fast as one.
            let slots = self.unread.iter().filter_map(|&slot| self.slots.get(slot));
            slots.flat_map(|slot| &slot.link).for_each(|(end, _)| end.prefetch());
        }
        for _ in 0..BATCH_DATAGRAMS {
            let Some(slot) = self.unread.pop_front() else { return was_behind };
            if let Some(Slot { agent, link: Some((end, _)), .. }) = self.slots.get(slot)
                && end.receive(&mut self.datagram)
            {
                each(*agent, &self.datagram);
                self.unread.push_front(slot);
            }
        }
        // A ring that is never empty must not starve the others.
        self.board.take(|slot| {
            if !self.unread.contains(&slot) {
                self.unread.push_back(slot);
            }
        });
        self.unread.rotate_left(1.min(self.unread.len()));
        true
    }

    /// Asks for the memory that a datagram for this agent will use.
    pub fn prefetch(&self, agent: HostIx) {
        let link = self.slot_of.get(&agent).and_then(|&slot| self.slots[slot].link.as_ref());
        link.inspect(|(end, _)| end.prefetch());
    }

    /// Returns `false` if that agent has no ring.
    pub fn send(&mut self, agent: HostIx, datagram: &[u8]) -> bool {
        let Some(&slot) = self.slot_of.get(&agent) else { return false };
        let Some((end, _)) = &self.slots[slot].link else { return false };
        self.drops += u64::from(!end.send(datagram));
        self.written.push(slot);
        true
    }

    /// Wakes the agents that were sent something and sleep.
    pub fn flush(&mut self) {
        self.written.sort_unstable();
        self.written.dedup();
        let links = self.written.drain(..).filter_map(|slot| self.slots[slot].link.as_ref());
        links.for_each(|(end, _)| end.flush());
    }

    /// Gives up the rings of agents that have ended, and offers new ones.
    fn check(&mut self, mut each: impl FnMut(HostIx, &[u8])) {
        let now = Instant::now();
        if now < self.next_check {
            return;
        }
        self.next_check = now + CHECK_EVERY;
        let mut events = Vec::with_capacity(BATCH_DATAGRAMS);
        _ = epoll::wait(&self.hang_ups, spare_capacity(&mut events), Some(&Timespec::default()));
        for event in events {
            let slot = &mut self.slots[{ event.data }.u64() as usize];
            let Some((end, connection)) = slot.link.take() else { continue };
            _ = epoll::delete(&self.hang_ups, connection);
            while end.receive(&mut self.datagram) {
                each(slot.agent, &self.datagram);
            }
        }
        if now >= self.next_offers {
            self.next_offers = now + OFFER_EVERY;
            for slot in 0..self.slots.len() {
                if self.slots[slot].link.is_none() {
                    self.slots[slot].link = self.offer(slot).ok();
                }
            }
        }
    }

    fn offer(&self, slot: usize) -> io::Result<(GuestEnd, UnixStream)> {
        let connection = dial(&self.slots[slot].socket)?;
        let end = GuestEnd::offer(&connection, self.address, &self.board, slot)?;
        let data = epoll::EventData::new_u64(slot as u64);
        epoll::add(&self.hang_ups, &connection, data, epoll::EventFlags::IN)?;
        Ok((end, connection))
    }
}

/// How many rings this process can hold. Each takes two files, and a quarter is left for others.
pub(super) fn affordable() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize / 8 * 3)
}

/// Never waits, even for an agent that is paused.
fn dial(path: &Path) -> io::Result<UnixStream> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
    connect(&socket, &SocketAddrUnix::new(path)?)?;
    Ok(socket.into())
}
