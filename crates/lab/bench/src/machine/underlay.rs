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

use crate::{clock::Clock, link::Span, site::Site};

/// Each machine calls this many others, spaced evenly, so results stay small with 1,000 machines.
const PEERS: usize = 8;
const PING_EVERY: Micros = SECOND / 100;
/// More machines than this each ping less often.
const MACHINES_AT_FULL_RATE: usize = 64;
/// About as large as a tunnelled SYN.
const DATAGRAM_BYTES: usize = 200;
/// An answer that is not back this long after the end counts as lost.
const TIMEOUT: Micros = 2 * SECOND;
/// A machine has stalled while so many of its round trips in a row take this long. They go to
/// different peers, so one slow peer is not enough.
const STALLED_IN_A_ROW: usize = 3;
const STALLED: Micros = SECOND / 10;
const REQUEST: u8 = 0;
const ANSWER: u8 = 1;

/// One machine's round trips to another. A machine that is alone calls itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RoundTrips {
    pub peer: usize,
    pub sent: u64,
    pub times: Histogram,
}

/// What one machine saw of the network.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pings {
    pub round_trips: Vec<RoundTrips>,
    pub stalls: Vec<Span>,
}

pub(super) struct Pinger {
    socket: UdpSocket,
    every: Micros,
    peers: Vec<(SocketAddr, RoundTrips)>,
    /// When each ping was due, and when it was answered.
    pings: Vec<(Micros, Option<Micros>)>,
}

impl Pinger {
    pub fn bind(site: &Site) -> Result<Self> {
        let (own, count) = (site.echo_address(site.machine)?, site.machines());
        let socket = UdpSocket::bind(own)
            .with_context(|| format!("cannot listen on {own}; check --ports"))?;
        let every = PING_EVERY * Micros::from(site.thrift(MACHINES_AT_FULL_RATE));
        let wanted = (count - 1).clamp(1, PEERS);
        let peers = (0..wanted).map(|nth| (site.machine + 1 + nth * (count - 1) / wanted) % count);
        let peers = peers.map(|peer| {
            Ok((site.echo_address(peer)?, RoundTrips { peer, ..RoundTrips::default() }))
        });
        Ok(Self { socket, every, peers: peers.collect::<Result<_>>()?, pings: Vec::new() })
    }

    /// Calls its peers in turn `during` that time, and answers theirs. This blocks.
    pub fn run(mut self, clock: Clock, during: Range<Micros>) -> Pings {
        let (mut due, mut turns) = (during.start, (0..self.peers.len()).cycle());
        while clock.now() < during.end + TIMEOUT {
            if due <= clock.now() && due < during.end {
                turns.next().into_iter().for_each(|nth| self.ping(nth, due, clock.now()));
                due += self.every;
            } else {
                let until = if due < during.end { due } else { during.end + TIMEOUT };
                let _ = self.socket.set_read_timeout(Some(Duration::from_micros(
                    until.saturating_sub(clock.now()).clamp(1, self.every),
                )));
                // An error is the timeout, or a datagram that will count as lost.
                let _ = self.receive(clock);
            }
        }
        Pings {
            stalls: stalls(&self.pings),
            round_trips: self.peers.into_iter().map(|(_, trips)| trips).collect(),
        }
    }

    fn ping(&mut self, nth: usize, due: Micros, now: Micros) {
        let mut datagram = [0; DATAGRAM_BYTES];
        datagram[..8].copy_from_slice(&now.to_be_bytes());
        datagram[8] = REQUEST;
        datagram[9..17].copy_from_slice(&(self.pings.len() as u64).to_be_bytes());
        self.pings.push((due, None));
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
            let nth = datagram[9..].first_chunk().copied().map_or(0, u64::from_be_bytes);
            self.pings
                .get_mut(nth as usize)
                .into_iter()
                .for_each(|ping| ping.1 = Some(clock.now()));
        }
        Ok(())
    }
}

/// Times count from when a ping was due, so a machine that was not running has stalled too.
fn stalls(pings: &[(Micros, Option<Micros>)]) -> Vec<Span> {
    let is_slow =
        |&(due, answered): &(Micros, Option<Micros>)| answered.is_none_or(|at| at > due + STALLED);
    let runs = pings.split(|ping| !is_slow(ping)).filter(|run| run.len() >= STALLED_IN_A_ROW);
    let span = |run: &[(Micros, Option<Micros>)]| Some((run.first()?.0, run.last()?.0 + STALLED));
    runs.filter_map(span).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_peer_is_no_stall() {
        let stalls_of = |is_slow: fn(Micros) -> bool| {
            let ping = |nth| (nth * PING_EVERY, (!is_slow(nth)).then_some(nth * PING_EVERY + 100));
            stalls(&Vec::from_iter((0..100).map(ping)))
        };
        assert_eq!(stalls_of(|nth| nth % 8 == 0), []);
        assert_eq!(
            stalls_of(|nth| (20..=30).contains(&nth)),
            [(20 * PING_EVERY, 30 * PING_EVERY + STALLED)]
        );
    }
}
