//! The relay's UDP port: it answers probes, probes its peers, and calls their agents.

use std::io;
use std::net::SocketAddr;

use meshgate_sync::fanout::{Datagram, Fanout, PeerWatch, Starvation};
use meshgate_sync::timing::Now;
use meshgate_wire::stream::{RelayProbe, ZoneTag};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};

use crate::{handshakes::Line, metrics::Metrics};

/// How many datagrams one turn of the loop reads, and how many calls it makes.
const DATAGRAMS_PER_TURN: usize = 256;

/// Room for a probe from every agent of a fleet that lost a relay; the kernel may cap it.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

pub(crate) struct ProbePort {
    socket: UdpSocket,
    /// Epoll is edge-triggered, so it does not say again that more is left to read.
    pub is_readable: bool,
    pub peers: PeerWatch,
    pub starvation: Starvation,
    pub lacks_api: bool,
    handshakes: Line,
    zone: ZoneTag,
}

impl ProbePort {
    pub fn bind(
        address: SocketAddr,
        zone: ZoneTag,
        registry: &Registry,
        token: Token,
        handshakes: Line,
    ) -> io::Result<Self> {
        let mut socket = UdpSocket::bind(address)?;
        meshgate_sys::mark_as_control(&socket);
        let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES);
        registry.register(&mut socket, token, Interest::READABLE)?;
        let (peers, starvation) = (PeerWatch::new(rand::random()), Starvation::default());
        Ok(Self {
            socket,
            is_readable: false,
            peers,
            starvation,
            lacks_api: false,
            handshakes,
            zone,
        })
    }

    /// Reads some datagrams, and answers the questions among them.
    pub fn receive(&mut self, fanout: &Fanout, scratch: &mut [u8], now: Now) {
        if !self.is_readable {
            return;
        }
        for _ in 0..DATAGRAMS_PER_TURN {
            let Ok((length, from)) = self.socket.recv_from(scratch) else {
                self.is_readable = false;
                return;
            };
            let Some(probe) = RelayProbe::decode(&scratch[..length]) else { continue };
            self.peers.receive(from, probe, now);
            if probe.is_question() {
                let reply = fanout.answer(probe, self.starvation.is_starved(), now);
                let reply = RelayProbe {
                    lacks_api: self.lacks_api,
                    has_line: self.handshakes.is_long(),
                    zone: self.zone,
                    ..reply
                };
                let _ = self.socket.send_to(&reply.encode(), from);
            }
        }
    }

    /// Sends some probes and calls. Says whether more may be waiting.
    pub fn send(&mut self, fanout: &Fanout, metrics: &Metrics, now: Now) -> bool {
        if !self.is_readable && !self.starvation.is_starved() {
            self.peers.tick(fanout.revision(), now);
        }
        for _ in 0..DATAGRAMS_PER_TURN {
            let Some((to, datagram)) = self.peers.poll() else { return false };
            let bytes = match datagram {
                Datagram::Probe(probe) => probe.encode(),
                Datagram::Call(call) => {
                    metrics.calls.inc();
                    call.encode()
                }
            };
            let _ = self.socket.send_to(&bytes, to);
        }
        true
    }
}
