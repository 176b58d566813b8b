//! Carries a shard's datagrams over one UDP socket.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    os::fd::{AsFd, BorrowedFd},
    sync::Arc,
};

use foldhash::HashMap;
use meshgate_sys::udp::{self, Inbox, Outbox};
use meshgate_workload::HostIx;

/// Seconds of a thread's traffic, so that a stall of the generator loses nothing.
const BUFFER_BYTES: usize = 128 << 20;

/// Each agent's socket for guests.
pub(super) struct Agents {
    addresses: Vec<SocketAddr>,
    by_address: HashMap<SocketAddr, HostIx>,
}

impl Agents {
    pub fn new(addresses: Vec<SocketAddr>) -> Self {
        Self { by_address: addresses.iter().copied().zip(0..).collect(), addresses }
    }
}

pub(super) struct Socket {
    socket: UdpSocket,
    agents: Arc<Agents>,
    inbox: Inbox,
    outbox: Outbox,
    unsent: usize,
}

impl Socket {
    pub fn bind(address: SocketAddr, agents: Arc<Agents>) -> io::Result<Self> {
        let socket = udp::bind(address, BUFFER_BYTES)?;
        Ok(Self { socket, agents, inbox: Inbox::default(), outbox: Outbox::default(), unsent: 0 })
    }

    /// Takes one batch, and returns whether more may wait.
    pub fn receive(&mut self, mut each: impl FnMut(HostIx, &[u8])) -> bool {
        self.inbox.receive(&self.socket, |from, datagram| {
            if let Some(&agent) = self.agents.by_address.get(&from) {
                each(agent, datagram);
            }
        })
    }

    pub fn send(&mut self, agent: HostIx, datagram: &[u8]) {
        self.outbox.push(self.agents.addresses[agent as usize], &[datagram]);
    }

    pub fn flush(&mut self) {
        self.unsent += self.outbox.flush(&self.socket);
    }

    /// Datagrams that the kernel refused to send, or had no room to queue.
    pub fn drops(&self) -> u64 {
        self.unsent as u64 + self.overflows().unwrap_or(0)
    }

    fn overflows(&self) -> Option<u64> {
        const INODE_COLUMN: usize = 9;
        let inode = rustix::fs::fstat(&self.socket).ok()?.st_ino.to_string();
        let tables = ["/proc/net/udp", "/proc/net/udp6"].map(std::fs::read_to_string);
        let mut rows = tables.iter().flatten().flat_map(|table| table.lines());
        let row = rows.find(|row| row.split_whitespace().nth(INODE_COLUMN) == Some(&inode))?;
        row.split_whitespace().last()?.parse().ok()
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
