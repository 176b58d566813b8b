//! The two ends of a pair of rings.

use std::{
    io, mem,
    net::SocketAddr,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::net::UnixStream,
    },
    sync::atomic::Ordering::SeqCst,
    time::Duration,
};

use rustix::time::{ClockId, clock_gettime};

use crate::{
    board::{Board, Flag},
    memory::{self, Doorbell},
    offer::Offer,
    rings::{self, Rings, Way},
};

/// The guests' end.
pub struct GuestEnd {
    rings: Rings,
    agent_doorbell: Doorbell,
}

impl GuestEnd {
    /// Makes rings that stand in for `address`, and offers them. They can be used at once.
    pub fn offer(
        connection: &UnixStream,
        address: SocketAddr,
        board: &Board,
        slot: usize,
    ) -> io::Result<Self> {
        let (file, agent_doorbell) = (memory::create(rings::WORDS)?, Doorbell::new()?);
        let rings = Rings::map(&file)?;
        let files = [file.as_fd(), agent_doorbell.as_fd(), board.file.as_fd(), board.as_fd()];
        Offer { address, slot, files }.send(connection)?;
        Ok(Self { rings, agent_doorbell })
    }

    /// Returns `false` if there is no room.
    pub fn send(&self, datagram: &[u8]) -> bool {
        let now = clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default();
        self.rings.push_at(Way::ToAgent, datagram, now)
    }

    /// Asks for the memory that a datagram in each direction will use.
    pub fn prefetch(&self) {
        self.rings.prefetch();
    }

    /// Wakes the agent if it sleeps.
    pub fn flush(&self) {
        if self.rings.wants_doorbell().swap(0, SeqCst) != 0 {
            self.agent_doorbell.ring();
        }
    }

    /// Replaces `datagram` with the next one. Returns `false` if there is none.
    pub fn receive(&self, datagram: &mut Vec<u8>) -> bool {
        self.rings.pop(Way::ToGuests, datagram)
    }
}

/// The agent's end. As a file, it is the agent's doorbell, which is never read: watch it
/// edge-triggered.
pub struct AgentEnd {
    address: SocketAddr,
    rings: Rings,
    flag: Flag,
    doorbell: Doorbell,
    has_sent: bool,
}

impl AgentEnd {
    /// Takes the rings that are offered on a connection. Fails with `WouldBlock` until they are.
    pub fn accept(connection: &UnixStream) -> io::Result<Self> {
        let Offer { address, slot, files } = Offer::receive(connection)?;
        let [rings, doorbell, board, guest_doorbell] = files;
        rustix::io::ioctl_fionbio(&guest_doorbell, true)?;
        let flag = Flag::map(&board.into(), Doorbell(guest_doorbell), slot)?;
        let rings = Rings::map(&rings.into())?;
        Ok(Self { address, rings, flag, doorbell: Doorbell(doorbell), has_sent: false })
    }

    /// The UDP address that the rings stand in for.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Returns `false` if there is no room.
    pub fn send(&mut self, datagram: &[u8]) -> bool {
        self.has_sent = true;
        self.rings.push(Way::ToGuests, datagram)
    }

    /// Tells the guests of what was sent. That takes a system call only if they sleep.
    pub fn flush(&mut self) {
        if mem::take(&mut self.has_sent) {
            self.flag.raise();
        }
    }

    /// Replaces `datagram` with the next one, if any, and says when it was sent, on the monotonic clock.
    pub fn receive(&self, datagram: &mut Vec<u8>) -> Option<Duration> {
        self.rings.pop_with_time(Way::ToAgent, datagram)
    }

    /// Asks for the memory that a datagram in each direction will use.
    pub fn prefetch(&self) {
        self.rings.prefetch();
    }

    /// Asks for the doorbell, and returns whether the agent may sleep until it rings.
    pub fn arm(&self) -> bool {
        if self.rings.is_empty(Way::ToAgent) && self.rings.wants_doorbell().load(SeqCst) == 0 {
            self.rings.wants_doorbell().store(1, SeqCst);
        }
        self.rings.is_empty(Way::ToAgent) && self.rings.wants_doorbell().load(SeqCst) != 0
    }
}

impl AsFd for AgentEnd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.doorbell.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{ErrorKind, Write};

    use super::*;

    fn rang(doorbell: impl AsFd) -> bool {
        rustix::io::read(doorbell, &mut [0; 8]).is_ok()
    }

    fn pair(board: &Board, slot: usize) -> (GuestEnd, io::Result<AgentEnd>) {
        let (near, far) = UnixStream::pair().unwrap();
        let guests = GuestEnd::offer(&near, ([127, 0, 0, 1], 9).into(), board, slot);
        (guests.unwrap(), AgentEnd::accept(&far))
    }

    #[test]
    fn an_agent_is_woken_only_from_sleep() {
        let (guests, agent) = pair(&Board::new(1).unwrap(), 0);
        let (agent, mut got) = (agent.unwrap(), Vec::new());
        let send = || (guests.send(b"frame"), guests.flush());
        send();
        assert!(!rang(&agent) && !agent.arm());
        assert!(agent.receive(&mut got) > Some(Duration::ZERO) && agent.arm());
        send();
        assert!(rang(&agent));
        send();
        assert!(!rang(&agent));
    }

    #[test]
    fn guests_are_woken_only_from_sleep() {
        let board = Board::new(100).unwrap();
        let mut agent = pair(&board, 70).1.unwrap();
        let mut send = || (agent.send(b"frame"), agent.flush());
        send();
        assert!(!rang(&board));
        board.wait(|| unreachable!("a flag is up"));
        let mut slots = Vec::new();
        board.take(|slot| slots.push(slot));
        assert_eq!(slots, [70]);
        board.wait(|| !send().0);
        assert!(rang(&board));
    }

    #[test]
    fn a_bad_offer_is_refused() {
        assert!(pair(&Board::new(1).unwrap(), Board::MAX_SLOTS).1.is_err());
        let (mut near, far) = UnixStream::pair().unwrap();
        assert_eq!(AgentEnd::accept(&far).err().unwrap().kind(), ErrorKind::WouldBlock);
        near.write_all(b"ring1 127.0.0.1:9 0\n").unwrap();
        assert_eq!(AgentEnd::accept(&far).err().unwrap().kind(), ErrorKind::Other);
    }
}
