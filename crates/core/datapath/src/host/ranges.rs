//! Asking for NAT ranges ahead of need, turning to the spare, and giving back what lies idle.

use meshgate_model::{Id, NatRange, RangeNeed, RangeRequest, RangeState};
use meshgate_wire::packet::FlowKey;

use super::{Host, ports::LocalPort};
use crate::{
    Sink,
    conntrack::{ESTABLISHED_IDLE, Flow, Millis, NatKind, PortIndex, Rotation, Side},
    pipeline::{PortOrder, SnatPool},
    tables::Interface,
};

/// The least that a port asks for.
const LEAST_GROWTH: u32 = 64;

/// A request with no result is repeated after this, and then half as often each time.
const FIRST_REPEAT: Millis = 100;
const LAST_REPEAT: Millis = 2_000;

/// When its repeats are this far apart a request has waited 700 ms, so the store may be down.
const STARVED_GAP: Millis = FIRST_REPEAT * 8;

/// A VM grows to this many ports so that each can rest between two TCP connections to one server.
/// It grows further only for ports that are in use.
const MAX_PORTS_FOR_REST: u32 = 65_536;

/// How often a port that has grown looks for a range to give back.
const REVIEW_GAP: Millis = 10_000;

/// What a port knows of its own need for NAT ports. None of it matters after a restart.
#[derive(Debug)]
pub struct SnatDemand {
    pub order: PortOrder,
    /// See [`SnatPool::draining`].
    pub draining: Option<Id>,
    /// The most ports in use towards one destination since the last review.
    peak: u32,
    /// See [`SnatPool::is_starved`].
    pub is_starved: bool,
    review_at: Option<Millis>,
    /// A connection that found ports short, and when to look at its destination again.
    shortage: Option<(FlowKey, Millis)>,
    /// The last request, when it may be repeated, and the wait before that.
    asked: Option<(RangeNeed, Millis, Millis)>,
}

impl SnatDemand {
    pub fn new(seed: u64) -> Self {
        let order = PortOrder::new(seed);
        let (draining, review_at, shortage, asked) = (None, None, None, None);
        Self { order, draining, peak: 0, is_starved: false, review_at, shortage, asked }
    }
}

impl LocalPort {
    /// A new flow has taken a source NAT port.
    pub fn took_nat_port(&mut self, flow: &Flow, now: Millis) {
        let pool = self.pool();
        let position = || pool.position(self.config.as_ref()?, flow.public()?);
        self.demand.order.took(*flow.sent_by(Side::Vm), position, now);
    }
}

fn ranges(port: &LocalPort) -> impl Iterator<Item = &NatRange> + Clone {
    port.config.iter().flat_map(|config| &config.detail).flat_map(|detail| &detail.ranges)
}

fn usable_ports(port: &LocalPort) -> u32 {
    port.config.iter().flat_map(|config| port.pool().ranges(config)).map(SnatPool::size).sum()
}

impl Host {
    /// A connection to this tuple's destination took a NAT port, or found none if `is_exhausted`.
    pub(super) fn note_demand(
        &mut self,
        port_index: PortIndex,
        tuple: FlowKey,
        is_exhausted: bool,
        sink: &mut dyn Sink,
    ) {
        let Some(port) = self.ports.get_mut(port_index) else { return };
        let usable = usable_ports(port);
        if self.flows.snat.ports_towards(port_index, tuple) * 2 >= usable {
            self.flows.sweep_all(self.now);
        }
        let demand = &mut port.demand;
        let resting = demand.order.recently_taken(tuple, self.now).min(MAX_PORTS_FOR_REST / 2 - 1);
        let used = self.flows.snat.ports_towards(port_index, tuple).max(resting);
        demand.peak = demand.peak.max(used);
        let is_short = is_exhausted || used * 2 >= usable;
        // Any request makes good a missing spare, without which no rotation can end.
        let may_grow = port.ownership.state_loss.rotation == Rotation::Done
            || ranges(port).all(|range| range.state != RangeState::Spare);
        if is_short && port.demand.draining.take().is_none() && may_grow {
            let active = ranges(port).filter(|range| range.state == RangeState::Active);
            let ports = active.map(SnatPool::size).sum::<u32>() + usable.max(LEAST_GROWTH);
            let again = self.ask(port_index, RangeNeed::Grow { ports }, sink);
            let demand = self.ports.get_mut(port_index).map(|port| &mut port.demand);
            demand.into_iter().for_each(|demand| demand.shortage = Some((tuple, again)));
            self.wake_ports_at(again);
        }
    }

    /// Puts a range that was draining back to use. Returns whether there was one.
    pub(super) fn stop_draining(&mut self, port_index: PortIndex) -> bool {
        self.ports.get_mut(port_index).is_some_and(|port| port.demand.draining.take().is_some())
    }

    /// A request can be lost, and the next connection should not be the one to find that out.
    fn follow_up_shortage(&mut self, port_index: PortIndex, sink: &mut dyn Sink) {
        let Some(port) = self.ports.get_mut(port_index) else { return };
        let Some((tuple, again)) = port.demand.shortage else {
            return port.demand.is_starved = false;
        };
        if self.now < again {
            return self.wake_ports_at(again);
        }
        port.demand.shortage = None;
        self.note_demand(port_index, tuple, false, sink);
        if let Some(port) = self.ports.get_mut(port_index) {
            port.demand.is_starved &= port.demand.shortage.is_some();
        }
    }

    /// For an active port.
    pub(super) fn reconcile_ranges(&mut self, port_index: PortIndex, sink: &mut dyn Sink) {
        let Some(port) = self.ports.get(port_index) else { return };
        let mut state_loss = port.ownership.state_loss;
        let spares = ranges(port).filter(|range| range.state == RangeState::Spare);
        let spare = spares.map(|range| range.id).max();
        if let Some(fresh) =
            spare.filter(|&id| state_loss.rotation == Rotation::NeedsSpare && id > state_loss.spare)
        {
            (state_loss.rotation, state_loss.spare) = (Rotation::UsingSpare, fresh);
        }
        // Config from an old disk may have neither that spare nor anything after it.
        let has_rotated = ranges(port).any(|range| range.id >= state_loss.spare)
            && !ranges(port)
                .any(|range| range.id == state_loss.spare && range.state == RangeState::Spare);
        if state_loss.rotation == Rotation::UsingSpare && has_rotated {
            state_loss.rotation = Rotation::Done;
        }
        self.update_ownership(port_index, |ownership| ownership.state_loss = state_loss);
        match (state_loss.rotation, spare) {
            (Rotation::Done, _) => self.review(port_index, sink),
            (_, Some(spare)) => {
                let again = self.ask(port_index, RangeNeed::Rotate { spare }, sink);
                self.wake_ports_at(again);
            }
            (_, None) => {}
        }
        // Nothing is granted just after a restore, and the store may be down when the VM first calls.
        if (state_loss.rotation == Rotation::Done || spare.is_none())
            && self.lacks_ports(port_index)
        {
            let again = self.ask(port_index, RangeNeed::Grow { ports: LEAST_GROWTH }, sink);
            self.wake_ports_at(again);
        } else if state_loss.rotation == Rotation::Done {
            self.follow_up_shortage(port_index, sink);
        }
    }

    /// Whether it has no NAT port that it may use, though a router on its subnet offers source NAT.
    fn lacks_ports(&self, port_index: PortIndex) -> bool {
        let Some(port) = self.ports.get(port_index).filter(|port| usable_ports(port) == 0) else {
            return false;
        };
        let tenant = self.tenants.get(&port.ownership.port.tenant);
        let Some((config, tenant)) = port.config.as_ref().zip(tenant) else { return false };
        let mut subnets = config.fixed_ips.iter().filter_map(|ip| tenant.cidr(ip.subnet));
        subnets.any(|cidr| {
            let offers = |way: Interface| {
                cidr.contains(&way.address) && tenant.outside_of(way.router) == Some(true)
            };
            tenant.interfaces.ipv4_on(config.network).any(offers)
        })
    }

    /// Gives back one range at a time, and never the oldest active one.
    fn review(&mut self, port_index: PortIndex, sink: &mut dyn Sink) {
        let now = self.now;
        let Some(port) = self.ports.get_mut(port_index) else { return };
        if ranges(port).filter(|range| range.state != RangeState::Spare).count() <= 1 {
            (port.demand.review_at, port.demand.draining) = (None, None);
            return;
        }
        let review_at = *port.demand.review_at.get_or_insert(now + REVIEW_GAP);
        if now < review_at {
            return self.wake_ports_at(review_at);
        }
        (port.demand.review_at, port.demand.draining) = (Some(now + REVIEW_GAP), None);
        let peak = std::mem::take(&mut port.demand.peak);
        let pending =
            port.ownership.retiring.filter(|&id| ranges(port).any(|range| range.id == id));
        self.wake_ports_at(now + REVIEW_GAP);
        match pending.map(|range| (0, range)).or_else(|| self.least_used(port_index, peak)) {
            Some((0, range)) => {
                self.update_ownership(port_index, |ownership| ownership.retiring = Some(range));
                self.ask(port_index, RangeNeed::Release { range }, sink);
            }
            Some((_, range)) => self.ports.get_mut(port_index).into_iter().for_each(|port| {
                port.demand.draining = Some(range);
            }),
            None => {}
        }
    }

    /// Of the ranges that the port could do without, the one with fewest flows, and how many.
    fn least_used(&self, port_index: PortIndex, peak: u32) -> Option<(usize, Id)> {
        let port = self.ports.get(port_index)?;
        let usable = usable_ports(port);
        let since = port.ownership.state_loss.since;
        let has_rested = port.ownership.settled
            && since.is_none_or(|since| self.now.saturating_sub(since) > ESTABLISHED_IDLE);
        let active = ranges(port).filter(|range| range.state == RangeState::Active);
        let oldest = active.map(|range| range.id).min();
        let spared = ranges(port).filter(|range| match range.state {
            RangeState::Active => {
                Some(range.id) != oldest && usable.saturating_sub(SnatPool::size(range)) >= peak * 4
            }
            RangeState::Resting => has_rested,
            RangeState::Spare => false,
        });
        let mut counts: Vec<_> = spared.map(|range| (0, range)).collect();
        if !counts.is_empty() {
            let flows = self
                .flows
                .of(port_index, self.now)
                .filter(|flow| flow.nat == Some(NatKind::Source));
            for public in flows.filter_map(|flow| flow.public()) {
                let holder = counts.iter_mut().find(|(_, range)| SnatPool::holds(range, public));
                holder.into_iter().for_each(|(count, _)| *count += 1);
            }
        }
        counts.iter().rev().map(|(count, range)| (*count, range.id)).min_by_key(|&(count, _)| count)
    }

    /// Asks, unless the same was asked a moment ago. Returns when it may be asked again.
    fn ask(&mut self, port_index: PortIndex, need: RangeNeed, sink: &mut dyn Sink) -> Millis {
        let Some(port) = self.ports.get_mut(port_index) else { return Millis::MAX };
        let (gap, again) = match port.demand.asked {
            Some((asked, again, gap)) if asked == need && self.now < again => (gap, Some(again)),
            Some((asked, _, gap)) if asked == need => ((gap * 2).min(LAST_REPEAT), None),
            _ => (FIRST_REPEAT, None),
        };
        port.demand.is_starved |= gap >= STARVED_GAP && !matches!(need, RangeNeed::Release { .. });
        if let Some(again) = again {
            return again;
        }
        port.demand.asked = Some((need, self.now + gap, gap));
        let (port, generation) = (port.ownership.port, port.ownership.holds);
        let seen = self.tenants.get(&port.tenant).map(|tenant| tenant.version).unwrap_or_default();
        self.output.stats.range_asks_sent += 1;
        // On unconfirmed config every new spare counts as used before the reboot, so asking for
        // one would never end. The request is repeated until the config is confirmed.
        if self.is_current || !self.flows.guard.is_new() {
            sink.ask_ranges(RangeRequest { port, generation, seen, need });
        }
        self.now + gap
    }
}
