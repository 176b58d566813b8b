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
use meshgate_launcher::Role;
use meshgate_workload::{Micros, SECOND};
use rustix::time::{ClockId, clock_gettime};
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
/// It is not answered.
const FILLER: u8 = 2;
/// In the warm-up a machine with a relay times its link this often, by a ping behind so many fillers.
const TRAINS: u64 = 16;
const TRAIN_DATAGRAMS: usize = 256;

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
    pub all: Vec<Ping>,
    /// By how much each datagram that is sent ahead of a ping delays it, at best.
    pub link_us: Option<f64>,
    /// The CPU time that it took to wake, read a datagram and send one.
    pub wake_up_us: Option<f64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ping {
    pub peer: u32,
    pub left: Micros,
    /// `None` if it was lost.
    pub took: Option<Micros>,
    /// How much of that was the way to the peer, by the two clocks.
    pub there: Micros,
}

pub(super) struct Pinger {
    socket: UdpSocket,
    every: Micros,
    peers: Vec<(SocketAddr, u32)>,
    /// With when each was due.
    pings: Vec<(Micros, Ping)>,
    times_link: bool,
    /// The round trip of each ping of the warm-up. Every other one follows a train.
    trains: Vec<Option<Micros>>,
    wake_ups: u64,
}

impl Pinger {
    pub fn bind(site: &Site) -> Result<Self> {
        let (own, count) = (site.echo_address(site.machine)?, site.machines());
        let socket = UdpSocket::bind(own)
            .with_context(|| format!("cannot listen on {own}; check --ports"))?;
        let every = PING_EVERY * Micros::from(site.thrift(MACHINES_AT_FULL_RATE));
        let wanted = (count - 1).clamp(1, PEERS);
        let peers = (0..wanted).map(|nth| (site.machine + 1 + nth * (count - 1) / wanted) % count);
        let peers = peers.map(|peer| Ok((site.echo_address(peer)?, peer as u32)));
        let has_relay = site.layout.on_machine(site.machine).any(|it| it.id.role == Role::Relay);
        Ok(Self {
            socket,
            every,
            peers: peers.collect::<Result<_>>()?,
            pings: Vec::new(),
            times_link: has_relay && count > 1,
            trains: Vec::new(),
            wake_ups: 0,
        })
    }

    /// Calls its peers in turn until the end of the `measured` time, and answers theirs. The pings of the
    /// warm-up are in [`Pings::all`] alone. This blocks.
    pub fn run(mut self, clock: Clock, measured: Range<Micros>) -> Pings {
        let warm_up = (0..measured.start).step_by(self.every as usize);
        let train_every = (measured.start / self.every / (2 * TRAINS)).max(1);
        for (nth, due) in (1..).zip(warm_up) {
            self.answer_until(due, clock);
            self.ping(due, clock.now());
            if self.times_link && nth % train_every == 0 {
                self.answer_until(due + self.every / 2, clock);
                self.send_train(clock);
            }
        }
        let (cpu_before, wake_ups_before) = (thread_cpu_time(), self.wake_ups);
        let first_measured = self.pings.len();
        for due in measured.clone().step_by(self.every as usize) {
            self.answer_until(due, clock);
            self.ping(due, clock.now());
        }
        let (cpu, wake_ups) = (thread_cpu_time() - cpu_before, self.wake_ups - wake_ups_before);
        self.answer_until(measured.end + TIMEOUT, clock);
        let measured = &self.pings[first_measured..];
        let round_trips = |&(_, peer): &(_, u32)| {
            let mut trips = RoundTrips { peer: peer as usize, ..RoundTrips::default() };
            for (_, ping) in measured.iter().filter(|it| it.1.peer == peer) {
                trips.sent += 1;
                ping.took.inspect(|&took| trips.times.record(took));
            }
            trips
        };
        let answered = |&(due, ping): &(Micros, Ping)| (due, ping.took.map(|it| ping.left + it));
        Pings {
            stalls: stalls(&Vec::from_iter(measured.iter().map(answered))),
            all: self.pings.iter().map(|it| it.1).collect(),
            link_us: link_us(&self.trains),
            wake_up_us: (wake_ups > 0).then(|| cpu.as_secs_f64() * 1e6 / wake_ups as f64),
            round_trips: self.peers.iter().map(round_trips).collect(),
        }
    }

    fn answer_until(&mut self, until: Micros, clock: Clock) {
        while let Some(left @ 1..) = until.checked_sub(clock.now()) {
            let _ = self.socket.set_read_timeout(Some(Duration::from_micros(left.min(self.every))));
            // An error is the timeout, or a datagram that will count as lost.
            let _ = self.receive(clock);
            self.wake_ups += 1;
        }
    }

    fn ping(&mut self, due: Micros, now: Micros) {
        let nth = self.pings.len() % self.peers.len();
        let (address, peer) = self.peers[nth];
        let _ = self.socket.send_to(&datagram(REQUEST, now, self.pings.len() as i64), address);
        self.pings.push((due, Ping { peer, left: now, took: None, there: 0 }));
    }

    /// The fillers go to all peers, as a relay's packets would. Its pings have negative numbers.
    fn send_train(&mut self, clock: Clock) {
        let (now, nth) = (clock.now(), self.trains.len());
        for (address, _) in self.peers.iter().cycle().take(TRAIN_DATAGRAMS * (nth % 2)) {
            let _ = self.socket.send_to(&datagram(FILLER, now, 0), *address);
        }
        let (address, _) = self.peers[nth / 2 % self.peers.len()];
        let _ = self.socket.send_to(&datagram(REQUEST, now, !(nth as i64)), address);
        self.trains.push(None);
    }

    fn receive(&mut self, clock: Clock) -> io::Result<()> {
        let mut datagram = [0; DATAGRAM_BYTES];
        let (_, from) = self.socket.recv_from(&mut datagram)?;
        match std::mem::replace(&mut datagram[8], ANSWER) {
            REQUEST => {
                datagram[17..25].copy_from_slice(&clock.now().to_be_bytes());
                return self.socket.send_to(&datagram, from).map(drop);
            }
            ANSWER => {}
            _ => return Ok(()),
        }
        let sent = datagram.first_chunk().copied().map_or(0, Micros::from_be_bytes);
        let nth = datagram[9..].first_chunk().copied().map_or(0, i64::from_be_bytes);
        let took = clock.now().saturating_sub(sent);
        if let Some(train) = self.trains.get_mut(!nth as usize) {
            *train = Some(took);
        } else if let Some((_, ping)) = self.pings.get_mut(nth as usize) {
            let turned = datagram[17..].first_chunk().copied().map_or(0, Micros::from_be_bytes);
            (ping.took, ping.there) = (Some(took), turned.saturating_sub(sent).min(took));
        }
        Ok(())
    }
}

fn datagram(kind: u8, now: Micros, nth: i64) -> [u8; DATAGRAM_BYTES] {
    let mut datagram = [0; DATAGRAM_BYTES];
    datagram[..8].copy_from_slice(&now.to_be_bytes());
    datagram[8] = kind;
    datagram[9..17].copy_from_slice(&nth.to_be_bytes());
    datagram
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// From the quickest ping behind a train, and the quickest without one.
fn link_us(trains: &[Option<Micros>]) -> Option<f64> {
    let quickest = |first| trains.iter().skip(first).step_by(2).flatten().min();
    Some(quickest(1)?.saturating_sub(*quickest(0)?) as f64 / TRAIN_DATAGRAMS as f64)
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
