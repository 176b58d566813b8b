//! Owns a host's tables and features, passes events to them, and carries out what they return. It decides nothing.
//!
//! | file | its job |
//! |---|---|
//! | `packets` | asks a stage for a verdict on each packet |
//! | `repeats` | asks the cache first |
//! | `forward` | carries out the verdict to forward one |
//! | `effects` | carries out each [`SideEffect`] |
//! | `ports` | drives the local ports' state machines |
//! | `updates` | has each feature follow the config |
//! | `timers` | has the one table of timers |
//! | any other | lends the feature of that name what it may touch |

/// As [`Executor::view`], but it leaves the features free to be changed.
macro_rules! view {
    ($executor:ident) => {
        crate::host::view::HostView {
            config: &$executor.config,
            ports: &$executor.ports,
            flows: &$executor.flows,
            fragments: &$executor.fragments,
            now: $executor.now,
            waking: $executor.waking,
        }
    };
}

/// As [`Executor::stage`], but it leaves the cache and the output free to be changed.
macro_rules! stage {
    ($executor:ident) => {
        crate::host::stage::StageView {
            host: view!($executor),
            gate: &$executor.gate,
            contact: &$executor.contact,
            gateways: &$executor.gateways,
            queues: &$executor.queues,
            replicator: &$executor.replicator,
            renewals: &$executor.renewals,
            neighbours: &$executor.neighbours,
            balancer: &$executor.balancer,
        }
    };
}

mod addresses;
mod balancer;
mod bridge;
mod copies;
mod effects;
mod firewall_log;
mod forward;
mod packets;
mod peers;
mod ports;
mod qos;
mod repeats;
mod timers;
mod trunks;
mod updates;

use meshgate_wire::tunnel::Peers;

use super::{
    addresses::Addresses,
    ahead::Ahead,
    apply::Waiting,
    balancer::Balancer,
    bridge::Bridge,
    broadcast::Replicator,
    clock::Waking,
    config::Config,
    contact::Contact,
    gate::Gate,
    gateways::Gateways,
    local::advertiser::Advertiser,
    metering::Metering,
    meters::Meters,
    neighbours::Neighbours,
    output::Output,
    qos::Qos,
    queue::Queues,
    reach::Reach,
    resets::Resets,
    sightings::Sightings,
    stage::StageView,
    trunks::Subports,
    verdict::SideEffect,
    view::{Frame, HostView},
};
use crate::{
    Sink,
    conntrack::FlowTable,
    pipeline::Fragments,
    ports::{LocalPorts, effects::Nonces},
    recovery::Renewals,
    time::Time,
};

pub struct Executor {
    pub config: Config,
    pub ports: LocalPorts,
    waiting: Waiting,
    ahead: Ahead,
    pub flows: FlowTable,
    pub queues: Queues,
    pub gateways: Gateways,
    pub output: Output,
    pub meters: Meters,
    pub nonces: Nonces,
    turns: crate::ports::Turns,
    pub now: Time,
    pub waking: Waking,
    fragments: Fragments,
    /// How many the present event has made.
    fragments_made: usize,
    pub renewals: Renewals,
    neighbours: Neighbours,
    replicator: Replicator,
    pub bridge: Bridge,
    pub subports: Subports,
    pub addresses: Addresses,
    pub sightings: Sightings,
    pub reach: Reach,
    pub gate: Gate,
    contact: Contact,
    resets: Resets,
    pub qos: Qos,
    pub balancer: Balancer,
    pub cuts: super::cuts::Cuts,
    pub advertiser: Advertiser,
    /// That of the worker whose turn it is.
    pub cache: Option<Box<super::VerdictCache>>,
    /// No port needs to be reconciled before this.
    ports_due: Time,
    /// Empty between packets. It is kept so that a packet needs no allocation.
    side_effects: Vec<SideEffect>,
}

impl Executor {
    pub fn new(
        config: Config,
        flows: FlowTable,
        peers: Peers,
        seed: u64,
        (now, waking): (Time, Waking),
    ) -> Self {
        Self {
            config,
            ports: LocalPorts::restore(&flows, seed),
            waiting: Waiting::default(),
            ahead: Ahead::default(),
            flows,
            queues: Queues::default(),
            gateways: Gateways::new(seed),
            output: Output::new(peers, seed),
            meters: Meters::on_heap(seed),
            nonces: Nonces::new(seed),
            turns: Default::default(),
            now,
            waking,
            fragments: Fragments::new(seed),
            fragments_made: 0,
            renewals: Renewals::default(),
            neighbours: Neighbours::default(),
            replicator: Replicator::default(),
            bridge: Bridge::new(seed),
            subports: Subports::default(),
            addresses: Addresses::default(),
            sightings: Sightings::default(),
            reach: Reach::default(),
            gate: Gate::new(now),
            contact: Contact::default(),
            resets: Resets::new(seed),
            qos: Qos::default(),
            balancer: Balancer::new(seed),
            cuts: Default::default(),
            advertiser: Advertiser::default(),
            cache: None,
            ports_due: now,
            side_effects: Vec::new(),
        }
    }

    #[inline]
    pub fn set_time(&mut self, now: Time, sink: &mut dyn Sink) {
        (self.now, self.fragments_made) = (self.now.max(now), 0);
        self.renewals.expire(self.now);
        self.neighbours.forget();
        for (entry, mut bytes, reason) in self.queues.take_expired(self.now) {
            self.output.stats.drops.count(reason);
            self.log_denial((&entry, &Frame::parse(&mut bytes)), reason, sink);
        }
    }

    #[inline(always)]
    fn metering(&mut self) -> Metering<'_> {
        let Self { meters, config, ports, output, .. } = self;
        Metering { meters, config, ports, admission: &output.admission }
    }

    #[inline(always)]
    pub fn view(&self) -> HostView<'_> {
        view!(self)
    }

    #[inline(always)]
    pub fn stage(&self) -> StageView<'_> {
        stage!(self)
    }
}
