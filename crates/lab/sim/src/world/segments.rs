//! What guests do in a run of [`Kind::Segments`].
//!
//! In the storm they broadcast, call virtual IPs, and take those over, at times while the last master
//! keeps its own. Then one master is left, which may never announce itself again. In the outage another takes over.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr},
};

use meshgate_model::{Mac, ObjectRef, Port, TenantId};
use meshgate_testkit::ethernet_frame;
use rand::Rng;

use super::{World, events::Event};
use crate::{
    Violation,
    checks::{Verdict, segments::Segment},
    nodes::Message,
    scenario::{AUDIT_TIME, Kind, Node, RandomExt, STORM_BEGINS, ms},
    workload::segment,
};

const CALLER: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 200);
const GROUP: (Ipv4Addr, Mac) = (Ipv4Addr::new(239, 0, 0, 1), Mac([1, 0, 0x5e, 0, 0, 1]));

/// The guests that have each network's virtual IP.
pub type Masters = BTreeMap<Segment, BTreeSet<ObjectRef>>;

#[derive(Clone, Copy)]
pub enum SegmentEvent {
    Storm,
    /// All but one master of each address give it up.
    Settle,
    FailOver,
    /// Everyone sends. A sender learns of an unrecorded move only by that, so the first round is not judged.
    Round {
        is_judged: bool,
    },
    Verdict,
}

pub fn address_of(port: &Port) -> Option<Ipv4Addr> {
    if let IpAddr::V4(address) = port.fixed_ips.first()?.address { Some(address) } else { None }
}

fn network_of(port: &Port) -> Option<u8> {
    address_of(port).map(|it| it.octets()[2])
}

impl World {
    pub(super) fn schedule_segments(&mut self) {
        if self.scenario.fleet.kind != Kind::Segments {
            return;
        }
        self.plan(STORM_BEGINS, Event::Segment(SegmentEvent::Storm));
        self.plan(self.scenario.storm_ends + ms(2_000), Event::Segment(SegmentEvent::Settle));
        let judged = AUDIT_TIME / 3;
        self.plan(
            self.scenario.outage_audit + judged - ms(100),
            Event::Segment(SegmentEvent::FailOver),
        );
        for audit in [self.scenario.healed_audit, self.scenario.outage_audit] {
            self.plan(audit, Event::Segment(SegmentEvent::Round { is_judged: false }));
            self.plan(audit + judged, Event::Segment(SegmentEvent::Round { is_judged: true }));
            self.plan(audit + 2 * judged, Event::Segment(SegmentEvent::Verdict));
        }
    }

    pub(super) fn on_segments(&mut self, event: SegmentEvent) {
        let mut members = BTreeMap::<Segment, Vec<ObjectRef>>::new();
        for vm in self.guests.vms().into_iter().filter(|&it| self.guests.can_talk(it)) {
            let network = self.history.port(vm).and_then(network_of);
            network.into_iter().for_each(|it| members.entry((vm.tenant, it)).or_default().push(vm));
        }
        match event {
            SegmentEvent::Storm => {
                self.act_in_storm(&members);
                let next = self.io.now + self.io.random.millis(0..60);
                if next < self.scenario.storm_ends {
                    self.plan(next, Event::Segment(event));
                }
            }
            SegmentEvent::Settle => {
                members.iter().for_each(|(&it, vms)| self.leave_one_master(it, vms))
            }
            SegmentEvent::FailOver => {
                for (&segment, vms) in &members {
                    let vm = self.io.random.pick(vms).filter(|_| self.io.random.random());
                    vm.into_iter().for_each(|&vm| self.take_over(segment, vm, true));
                }
            }
            SegmentEvent::Round { is_judged } => {
                let is_excused = self.scenario.fleet.may_run_out() || self.has_waiting_agents;
                members
                    .keys()
                    .for_each(|&it| self.send_round(it, &members, is_judged && !is_excused));
            }
            SegmentEvent::Verdict => {
                if let Err(loss) = self.checks.segments.end_audit(&mut self.coverage) {
                    self.checks.loss.get_or_insert(Violation { at: self.io.now, ..loss });
                }
            }
        }
    }

    /// `None` unless it is ARP, or one of these packets.
    pub(super) fn delivered_on_segment(
        &mut self,
        agent: usize,
        vm: ObjectRef,
        bytes: &[u8],
    ) -> Option<Verdict> {
        // A late answer to a health check has the wrong MAC, so the host corrects that guest's cache.
        if self.scenario.fleet.kind == Kind::Balancers && segment::is_arp(bytes) {
            let announced = std::net::IpAddr::from(*bytes.get(14..)?.first_chunk::<4>()?);
            let mut states = self.history.since(vm.tenant, Default::default()).iter();
            let is_on_its_network = states.any(|state| {
                let network = state.port(vm.id).map(|it| it.network);
                state.objects.values().any(|it| {
                    matches!(&**it, meshgate_model::Object::Subnet(subnet)
                        if Some(subnet.network) == network && subnet.cidr.contains(&announced))
                })
            });
            return is_on_its_network.then_some(Ok(()));
        }
        let mark = segment::mark_of(bytes);
        if mark.is_none() && !segment::is_arp(bytes) || self.scenario.fleet.kind != Kind::Segments {
            return None;
        }
        let states = self.history.since(vm.tenant, Default::default());
        let port = states.iter().find_map(|it| it.port(vm.id))?;
        let (network, mac) = (network_of(port)?, port.mac);
        if let Some(mark) = mark {
            return Some(self.checks.segments.arrived(mark, (vm, network), &mut self.coverage));
        }
        let is_master = self.masters.get(&(vm.tenant, network)).is_some_and(|it| it.contains(&vm));
        if let Some(asker) =
            segment::prober(bytes).filter(|_| is_master && self.guests.host_of(vm) == Some(agent))
        {
            self.guests.send_frame(
                vm,
                segment::arp(mac, segment::virtual_ip(network), Some(asker)),
                &mut self.io,
            );
        }
        Some(Ok(()))
    }

    fn act_in_storm(&mut self, members: &BTreeMap<Segment, Vec<ObjectRef>>) -> Option<()> {
        let (&segment, vms) = self.io.random.pick(members)?;
        let vm = *self.io.random.pick(vms)?;
        match self.io.random.random_range(0..8) {
            0 => {
                let is_alone = self.io.random.random_ratio(3, 4);
                self.take_over(segment, vm, is_alone);
                Some(())
            }
            1 => self.call_floating_ip(segment, &[]),
            2 => self.call_by_router(vm, (segment.0, 1 - segment.1), &[]),
            _ => self.broadcast(segment, vm, &[]),
        }
    }

    fn take_over(&mut self, segment: Segment, vm: ObjectRef, is_alone: bool) {
        self.trace(|| format!("{vm:?} announces its virtual IP; alone: {is_alone}"));
        let masters = self.masters.entry(segment).or_default();
        masters.retain(|_| !is_alone);
        masters.insert(vm);
        if let Some(port) = self.history.port(vm) {
            self.guests.send_frame(
                vm,
                segment::arp(port.mac, segment::virtual_ip(segment.1), None),
                &mut self.io,
            );
        }
    }

    /// It stays silent only if the store has a claim of its own, or else nothing might tell that it is master.
    fn leave_one_master(&mut self, segment: Segment, vms: &[ObjectRef]) {
        let masters = self.masters.remove(&segment).unwrap_or_default();
        let Some(&vm) = self.io.random.pick(vms.iter().filter(|it| masters.contains(it))) else {
            return;
        };
        if self.history.port(vm).is_some_and(|it| !it.claims.is_empty()) {
            self.trace(|| format!("{vm:?} is left as a silent master"));
            self.coverage.count("virtual IP: a silent master is left");
            self.masters.insert(segment, [vm].into());
        } else {
            self.take_over(segment, vm, true);
        }
    }

    fn send_round(
        &mut self,
        segment: Segment,
        members: &BTreeMap<Segment, Vec<ObjectRef>>,
        is_judged: bool,
    ) {
        let owed = if is_judged { &members[&segment][..] } else { &[] };
        members[&segment].iter().for_each(|&vm| _ = self.broadcast(segment, vm, owed));
        let masters = self.masters.get(&segment).into_iter().flatten().copied();
        let master = Vec::from_iter(masters.filter(|it| owed.contains(it)));
        self.call_floating_ip(segment, &master);
        for &caller in members.get(&(segment.0, 1 - segment.1)).into_iter().flatten() {
            self.call_by_router(caller, segment, &master);
        }
    }

    fn broadcast(&mut self, segment: Segment, vm: ObjectRef, owed: &[ObjectRef]) -> Option<()> {
        let port = self.history.port(vm)?;
        let packet = segment::packet(
            address_of(port)?,
            GROUP.0,
            self.checks.segments.send(segment, Some(vm), owed),
        );
        self.guests.send_frame(vm, ethernet_frame(port.mac, GROUP.1, &packet), &mut self.io);
        Some(())
    }

    fn call_by_router(
        &mut self,
        vm: ObjectRef,
        segment: Segment,
        owed: &[ObjectRef],
    ) -> Option<()> {
        let (port, mut ports) = (self.history.port(vm)?, self.history.latest(vm.tenant)?.ports());
        let (_, router) =
            ports.find(|(_, it)| it.router.is_some() && it.network == port.network)?;
        let mark = self.checks.segments.send(segment, None, owed);
        let packet = segment::packet(address_of(port)?, segment::virtual_ip(segment.1), mark);
        self.guests.send_frame(vm, ethernet_frame(port.mac, router.mac, &packet), &mut self.io);
        Some(())
    }

    fn call_floating_ip(&mut self, segment: Segment, owed: &[ObjectRef]) -> Option<()> {
        let tenant = (0..self.scenario.tenants)
            .find(|it| TenantId::of_project(&format!("tenant-{it}")) == segment.0)?;
        let mark = self.checks.segments.send(segment, None, owed);
        let packet = segment::packet(CALLER, segment::floating_ip(tenant, segment.1), mark);
        let gateway = self.io.random.random_range(self.scenario.fleet.gateway_agents());
        self.io.send(Node::Agent(gateway), Message::FromOutside(packet));
        Some(())
    }
}
