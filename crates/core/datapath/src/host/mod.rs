//! The host role: it carries out the pipeline's decisions, and looks after its ports.

mod answers;
mod apply;
mod clock;
mod gateways;
mod hold;
mod inspect;
mod lifecycle;
mod moves;
mod output;
mod ports;
mod ranges;
mod receive;
mod record;
mod recovery;
mod send;
mod switchover;
mod trace;

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

pub use apply::ApplyError;
use meshgate_model::{HostId, ObjectRef, TenantId, Version};
use meshgate_wire::tunnel::Peers;
pub use output::Stats;

use self::{
    clock::Clock,
    gateways::Gateways,
    hold::{Entry, Held},
    output::Output,
    ports::LocalPorts,
};
use crate::{
    FlowMemory, Sink,
    conntrack::{FlowTable, Millis},
    pipeline::Fragments,
    tables::{Fleet, Hosts, Tenant},
};

/// What a host is told when it starts.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Its name in the fleet.
    pub name: String,
    /// Random, and different at each start.
    pub seed: u64,
}

/// One host's datapath.
///
/// Every `now` is the time since any fixed instant, and never goes back. After any call, ask
/// [`next_deadline`](Self::next_deadline) again; it is cheap.
pub struct Host {
    settings: Settings,
    fleet: Fleet,
    hosts: Hosts,
    tenants: BTreeMap<TenantId, Box<Tenant>>,
    ports: LocalPorts,
    flows: FlowTable,
    fragments: Fragments,
    held: Held,
    gateways: Gateways,
    output: Output,
    clock: Clock,
    now: Millis,
    /// Until the first packet or timer, frames are history from the log, and start no migration.
    started: bool,
    /// No port needs attention before this.
    ports_due: Millis,
    /// The first config has come to a new rollback guard, and the ports in it have yet to be reconciled.
    needs_initial_reconcile: bool,
    /// The config is no older than any that this host held before its rollback guard was new.
    is_current: bool,
    /// A number that no earlier life of this host has used.
    nonce: u64,
}

impl Host {
    /// Starts on whatever `memory` holds. Apply the logged frames next, then pass packets.
    pub fn new(settings: Settings, memory: FlowMemory, peers: Peers, now: Duration) -> Self {
        let flows = FlowTable::open(memory, settings.seed);
        let (clock, now) = Clock::resume(&flows, now);
        Self {
            fleet: Fleet::default(),
            hosts: Hosts::default(),
            tenants: BTreeMap::new(),
            ports: LocalPorts::restore(&flows, settings.seed),
            flows,
            fragments: Fragments::default(),
            held: Held::default(),
            gateways: Gateways::new(settings.seed),
            output: Output::new(peers),
            clock,
            now,
            started: false,
            ports_due: now,
            needs_initial_reconcile: false,
            is_current: true,
            nonce: settings.seed,
            settings,
        }
    }

    /// Says whether the config is known to be no older than any that this host has held. Until it is,
    /// a host without a rollback guard must assume that later config shows VMs which already ran here.
    pub fn set_current(&mut self, is_current: bool) {
        let was_current = std::mem::replace(&mut self.is_current, is_current);
        if is_current && !was_current && self.flows.guard.is_new() {
            self.needs_initial_reconcile = true;
            self.wake_ports_at(self.now);
        }
    }

    /// An Ethernet frame from a VM. It is rewritten in place.
    pub fn from_vm(
        &mut self,
        port: ObjectRef,
        frame: &mut [u8],
        now: Duration,
        sink: &mut impl Sink,
    ) {
        self.wake(now, sink);
        self.output.stats.from_vms += 1;
        self.process(Entry::Vm { port, relayed: false }, frame, self.now, sink);
    }

    /// A UDP datagram from another agent. It is rewritten in place.
    pub fn from_tunnel(
        &mut self,
        from: SocketAddr,
        datagram: &mut [u8],
        now: Duration,
        sink: &mut impl Sink,
    ) {
        self.wake(now, sink);
        self.output.stats.from_tunnels += 1;
        self.process(Entry::Sealed { from }, datagram, self.now, sink);
        self.end_gateway_check(sink);
    }

    /// Does what was due by `now`.
    pub fn on_timer(&mut self, now: Duration, sink: &mut impl Sink) {
        self.wake(now, sink);
        if self.now >= self.ports_due {
            self.reconcile_all(sink);
        }
        self.end_gateway_check(sink);
        self.probe_gateways(sink);
    }

    /// When to call [`on_timer`](Self::on_timer). `None` on a quiet host.
    pub fn next_deadline(&self) -> Option<Duration> {
        self.clock.deadline(&self.flows, self.ports_due.min(self.gateways.due()))
    }

    /// Its id in the fleet, once it has been told.
    pub fn id(&self) -> Option<HostId> {
        self.fleet.me.map(|me| me.id)
    }

    /// The tenants held, in order of id.
    pub fn versions(&self) -> impl Iterator<Item = (TenantId, Version)> + '_ {
        let fleet = self.fleet.version.map(|version| (TenantId::FLEET, version));
        let held = self.tenants.iter().filter(|(_, tenant)| !tenant.left);
        fleet.into_iter().chain(held.map(|(&id, tenant)| (id, tenant.version)))
    }

    fn wake(&mut self, now: Duration, sink: &mut dyn Sink) {
        self.set_time(now);
        if !self.started || self.needs_initial_reconcile {
            self.started = true;
            self.reconcile_all(sink);
            if std::mem::take(&mut self.needs_initial_reconcile) && self.is_current {
                self.flows.guard.set_initialized();
            }
        }
    }

    fn set_time(&mut self, now: Duration) {
        self.now = self.now.max(self.clock.advance(&self.flows, now));
        self.held.expire(self.now, &mut self.output.stats.drops);
    }

    fn clock_at(&self, now: Duration) -> Millis {
        self.now.max(self.clock.read(&self.flows, now))
    }

    /// Far enough from the last that the rounds of one migration can count up from it.
    fn next_nonce(&mut self) -> u64 {
        self.nonce = self.nonce.wrapping_add(1 << 32);
        self.nonce
    }
}
