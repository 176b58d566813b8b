//! Rings in shared memory, which emulated guests on this machine may offer in place of UDP.

use std::{
    io::{self, ErrorKind, Read},
    net::SocketAddr,
    os::{
        fd::{AsFd, AsRawFd},
        unix::net::{UnixListener, UnixStream},
    },
    path::Path,
    time::Duration,
};

use anyhow::Context;
use meshgate_ring::AgentEnd;
use mio::{Registry, unix::SourceFd};
use smallvec::SmallVec;

use crate::net::{Source, listen_unix};

/// Every turn looks at every ring. Further peers keep to UDP.
const MAX_PEERS: usize = 64;

/// A datagram of up to this size is put together on the stack.
const USUAL_BYTES: usize = 1_536;

pub struct Rings {
    /// There is seldom more than one, and every turn looks at it.
    peers: SmallVec<[Peer; 1]>,
    /// Connections whose offer has yet to come.
    callers: Vec<UnixStream>,
    listener: UnixListener,
    registry: Registry,
    /// Whose ring is being read.
    turn: usize,
}

struct Peer {
    end: AgentEnd,
    connection: UnixStream,
}

impl Rings {
    pub fn open(path: &Path, registry: &Registry) -> anyhow::Result<Self> {
        let listener = listen_unix(path).with_context(|| {
            format!("cannot listen on {}; choose another --ring-socket", path.display())
        })?;
        Source::RingSocket.watch(&listener, registry)?;
        Ok(Self {
            peers: SmallVec::default(),
            callers: Vec::new(),
            listener,
            registry: registry.try_clone()?,
            turn: 0,
        })
    }

    /// Forgets the peers that have hung up, and takes new offers.
    pub fn on_socket_event(&mut self) {
        while let Some(at) = self.peers.iter().position(Peer::has_hung_up) {
            let gone = self.peers.remove(at);
            // Closing it is not enough while another process holds the same doorbell.
            _ = self.registry.deregister(&mut SourceFd(&gone.end.as_fd().as_raw_fd()));
        }
        while let Ok((caller, _)) = self.listener.accept() {
            if self.peers.len() + self.callers.len() < MAX_PEERS
                && caller.set_nonblocking(true).is_ok()
                && Source::RingSocket.watch(&caller, &self.registry).is_ok()
            {
                self.callers.push(caller);
            }
        }
        for connection in std::mem::take(&mut self.callers) {
            match self.accept(&connection) {
                Ok(end) => self.peers.push(Peer { end, connection }),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.callers.push(connection);
                }
                Err(error) => tracing::debug!(%error, "refused an offer of rings"),
            }
        }
    }

    fn accept(&self, connection: &UnixStream) -> io::Result<AgentEnd> {
        let end = AgentEnd::accept(connection)?;
        if has_hung_up(connection) {
            return Err(ErrorKind::ConnectionReset.into());
        }
        Source::RingDoorbell.watch(&end.as_fd(), &self.registry)?;
        Ok(end)
    }

    /// Replaces `datagram` with the next one, from each peer in turn, and says who sent it how
    /// long ago.
    pub fn receive(
        &mut self,
        datagram: &mut Vec<u8>,
        now: Duration,
    ) -> Option<(SocketAddr, Duration)> {
        for _ in 0..self.peers.len() {
            self.turn = if self.turn + 1 < self.peers.len() { self.turn + 1 } else { 0 };
            let end = &self.peers[self.turn].end;
            if let Some(sent) = end.receive(datagram) {
                // Guests from before the rings had times leave them zero.
                let waited = if sent.is_zero() { sent } else { now.saturating_sub(sent) };
                return Some((end.address(), waited));
            }
        }
        None
    }

    /// Says whether there was room, or `None` if that address has no ring.
    pub fn send(&mut self, to: SocketAddr, parts: &[&[u8]]) -> Option<bool> {
        let peer = self.peers.iter_mut().find(|peer| peer.end.address() == to)?;
        let mut joined = SmallVec::<[u8; USUAL_BYTES]>::new();
        parts.iter().for_each(|part| joined.extend_from_slice(part));
        Some(peer.end.send(&joined))
    }

    pub fn prefetch(&self) {
        self.peers.iter().for_each(|peer| peer.end.prefetch());
    }

    pub fn flush(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.end.flush());
    }

    /// Asks for the doorbells, and returns whether every ring is empty.
    pub fn arm(&self) -> bool {
        self.peers.iter().all(|peer| peer.end.arm())
    }
}

impl Peer {
    fn has_hung_up(&self) -> bool {
        has_hung_up(&self.connection)
    }
}

/// A peer sends nothing after its offer, so a connection that is readable has been closed.
fn has_hung_up(mut connection: &UnixStream) -> bool {
    !connection.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}
