//! One machine's packets in one round of the trial. It sends to every other in proportion to that
//! one's rate, as the run will, and so receives about as many as it sends.

use std::{
    net::{SocketAddr, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use meshgate_sys::udp::{self, Inbox, Outbox};
use meshgate_workload::{Micros, SECOND};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rustix::thread::CpuSet;
use serde::{Deserialize, Serialize};

use super::rates::{even_rates, planned_rates};
use crate::{
    clock::{Clock, seconds},
    machine::CoreTime,
    site::Site,
};

const DURATION: Micros = 2 * SECOND;
/// A packet that takes longer from when it was due is late. A guest retransmits after twice this.
const ON_TIME: Micros = SECOND / 10;
/// The mean size of a tunnelled frame.
const DATAGRAM_BYTES: usize = 250;
const BUFFER_BYTES: usize = 16 << 20;
/// So that no thread is the limit while the machine has cores to spare.
const PACKETS_PER_THREAD_S: f64 = 25_000.0;
/// The packets that a thread never got round to are shared among its peers in this many draws.
const UNSENT_DRAWS: u64 = 10_000;
const TICK: Duration = Duration::from_millis(1);

/// What one machine sent and received. Each list is by the other machine's index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    /// Those that were due, whether or not it got round to them.
    pub due: Vec<u32>,
    /// Those that came before the round was over.
    pub received: Vec<u32>,
    pub on_time: Vec<u32>,
    /// The share of its cores that was busy or stolen meanwhile.
    pub cores_used: f64,
}

impl Counts {
    fn new(machines: usize) -> Self {
        Self {
            due: vec![0; machines],
            received: vec![0; machines],
            on_time: vec![0; machines],
            cores_used: 0.0,
        }
    }

    fn plus(mut self, other: Self) -> Self {
        let lists = [
            (&mut self.due, other.due),
            (&mut self.received, other.received),
            (&mut self.on_time, other.on_time),
        ];
        for (mine, theirs) in lists {
            mine.iter_mut().zip(theirs).for_each(|(mine, theirs)| *mine += theirs);
        }
        self
    }
}

pub(super) fn bind(site: &Site) -> Result<UdpSocket> {
    let address = site.trial_address(site.machine)?;
    udp::bind(address, BUFFER_BYTES)
        .with_context(|| format!("cannot listen on {address}; check --machine and --ports"))
}

pub(super) struct Round {
    /// Tells this round's packets from late ones of the last.
    id: u64,
    /// It reads 0 when the round begins.
    clock: Clock,
    machine: usize,
    cores: CpuSet,
    rate: f64,
    addresses: Vec<SocketAddr>,
    /// `None` if no other machine has any traffic.
    peers: Option<WeightedIndex<f64>>,
}

impl Round {
    pub fn new(site: &Site, id: u64, clock: Clock) -> Result<Self> {
        let mut rates = if site.args.deal_by_cost { even_rates(site) } else { planned_rates(site) };
        let rate = std::mem::take(&mut rates[site.machine]);
        let addresses =
            (0..site.machines()).map(|it| site.trial_address(it)).collect::<Result<_>>()?;
        Ok(Self {
            id,
            clock,
            machine: site.machine,
            cores: site.allowed_cores,
            rate,
            addresses,
            peers: WeightedIndex::new(rates).ok(),
        })
    }

    /// This blocks.
    pub fn play(&self, socket: &UdpSocket) -> Counts {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let threads = ((self.rate / PACKETS_PER_THREAD_S).ceil() as usize).clamp(1, cores);
        thread::sleep(self.clock.origin.saturating_duration_since(Instant::now()));
        let before = CoreTime::now(&self.cores);
        let counts = thread::scope(|scope| {
            let running: Vec<_> = (0..threads)
                .map(|_| scope.spawn(|| self.play_share(socket, self.rate / threads as f64)))
                .collect();
            let counts = running.into_iter().filter_map(|thread| thread.join().ok());
            counts.fold(Counts::new(self.addresses.len()), Counts::plus)
        });
        let after = CoreTime::now(&self.cores).ok().zip(before.ok());
        let spent = after.map(|(after, before)| after.since(before)).unwrap_or_default();
        Counts {
            cores_used: (spent.busy + spent.stolen) / spent.total().max(f64::MIN_POSITIVE),
            ..counts
        }
    }

    fn play_share(&self, socket: &UdpSocket, rate: f64) -> Counts {
        let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
        let (mut counts, random) = (Counts::new(self.addresses.len()), &mut rand::rng());
        let all = if self.peers.is_some() { (rate * seconds(DURATION)) as u64 } else { 0 };
        let due_at = |nth: u64| nth * DURATION / all;
        let mut draw = |counts: &mut Counts, packets: u64| {
            let peer = self.peers.as_ref().map_or(0, |peers| peers.sample(random));
            counts.due[peer] += packets as u32;
            self.addresses[peer]
        };
        // Many small machines may be rehearsed on one, and must not swamp it by waking.
        let tick = TICK.max(Duration::from_micros((DURATION / all.max(1)).min(ON_TIME / 5)));
        let mut next = 0;
        while self.clock.now() < DURATION + ON_TIME {
            let now = self.clock.now();
            while next < all && due_at(next) <= now && !outbox.is_full() {
                let head = [self.id, self.machine as u64, due_at(next)].map(u64::to_be_bytes);
                outbox
                    .push(draw(&mut counts, 1), &[head.as_flattened(), &[0; DATAGRAM_BYTES - 24]]);
                next += 1;
            }
            let is_behind = outbox.is_full();
            outbox.flush(socket);
            let more = (0..8)
                .all(|_| inbox.receive(socket, |_, datagram| self.count(datagram, &mut counts)));
            if !is_behind && !more {
                thread::sleep(tick);
            }
        }
        let batch = (all - next).div_ceil(UNSENT_DRAWS).max(1);
        (next..all)
            .step_by(batch as usize)
            .for_each(|first| _ = draw(&mut counts, batch.min(all - first)));
        counts
    }

    fn count(&self, datagram: &[u8], counts: &mut Counts) {
        let Some(head) = datagram.as_chunks().0.first_chunk::<3>() else { return };
        let [id, from, due] = head.map(u64::from_be_bytes);
        if id == self.id && from < counts.received.len() as u64 {
            counts.received[from as usize] += 1;
            counts.on_time[from as usize] +=
                u32::from(self.clock.now() <= due.saturating_add(ON_TIME));
        }
    }
}
