//! The bare round trip of the network between machines, measured while the load is on it.
//!
//! Nothing of Meshgate's is on this path. A change or a connection cannot be faster than it.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    ops::Range,
    time::Duration,
};

use anyhow::{Context, Result};
use meshgate_guests::Histogram;
use meshgate_workload::{Micros, SECOND};
use serde::{Deserialize, Serialize};

use crate::{clock::Clock, site::Site};

/// Each machine calls this many others, spaced evenly, so results stay small with 1,000 machines.
const PEERS: usize = 8;
const PING_EVERY: Micros = SECOND / 100;
/// About as large as a tunnelled SYN.
const DATAGRAM_BYTES: usize = 200;
/// An answer that is not back this long after the end counts as lost.
const TIMEOUT: Micros = 2 * SECOND;
const REQUEST: u8 = 0;
const ANSWER: u8 = 1;

/// One machine's round trips to another. A machine that is alone calls itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RoundTrips {
    pub peer: usize,
    pub sent: u64,
    pub times: Histogram,
}

pub(super) struct Pinger {
    socket: UdpSocket,
    peers: Vec<(SocketAddr, RoundTrips)>,
}

impl Pinger {
    pub fn bind(site: &Site) -> Result<Self> {
        let (own, count) = (site.echo_address(site.machine)?, site.machines());
        let socket = UdpSocket::bind(own)
            .with_context(|| format!("cannot listen on {own}; check --ports"))?;
        socket.set_read_timeout(Some(Duration::from_micros(PING_EVERY / 2)))?;
        let wanted = (count - 1).clamp(1, PEERS);
        let peers = (0..wanted).map(|nth| (site.machine + 1 + nth * (count - 1) / wanted) % count);
        let peers = peers.map(|peer| {
            Ok((site.echo_address(peer)?, RoundTrips { peer, ..RoundTrips::default() }))
        });
        Ok(Self { socket, peers: peers.collect::<Result<_>>()? })
    }

    /// Calls its peers in turn `during` that time, and answers theirs. This blocks.
    pub fn run(mut self, clock: Clock, during: Range<Micros>) -> Vec<RoundTrips> {
        let (mut due, mut turns) = (during.start, (0..self.peers.len()).cycle());
        while clock.now() < during.end + TIMEOUT {
            if due <= clock.now() && due < during.end {
                due += PING_EVERY;
                turns.next().into_iter().for_each(|nth| self.ping(nth, clock.now()));
            } else {
                // An error is the timeout, or a datagram that will count as lost.
                let _ = self.receive(clock);
            }
        }
        self.peers.into_iter().map(|(_, trips)| trips).collect()
    }

    fn ping(&mut self, nth: usize, now: Micros) {
        let mut datagram = [0; DATAGRAM_BYTES];
        datagram[..8].copy_from_slice(&now.to_be_bytes());
        datagram[8] = REQUEST;
        let (address, trips) = &mut self.peers[nth];
        trips.sent += 1;
        let _ = self.socket.send_to(&datagram, *address);
    }

    fn receive(&mut self, clock: Clock) -> io::Result<()> {
        let mut datagram = [0; DATAGRAM_BYTES];
        let (_, from) = self.socket.recv_from(&mut datagram)?;
        if std::mem::replace(&mut datagram[8], ANSWER) == REQUEST {
            return self.socket.send_to(&datagram, from).map(drop);
        }
        let sent = datagram.first_chunk().copied().map_or(0, Micros::from_be_bytes);
        if let Some((_, trips)) = self.peers.iter_mut().find(|(address, _)| *address == from) {
            trips.times.record(clock.now().saturating_sub(sent));
        }
        Ok(())
    }
}
