//! A stand-in for the cluster and its coordinator, in virtual time. It is faultless until a test
//! tampers with it. It routes by the marks, which a real datapath cannot see.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    net::{Ipv4Addr, SocketAddrV4},
    sync::Arc,
};

use meshgate_workload::{Action, Change, HostIx, PREPARE_LEAD, Plan, Spec, Victims, ipv4_of};
use uuid::Uuid;

use crate::{
    Notice, ShardMap, Stats, Step,
    call::{Call, MILLISECOND, Party, SECOND, Span, Time},
    oracle::Facts,
    packet::{Mark, Purpose, Segment, ethernet, ipv6, tests::lower_ttl},
    shard::{self, Shard},
    traffic::Traffic,
    world::World,
};

pub const SAVE_TIME: Time = 2 * MILLISECOND;
pub const APPLY_TIME: Time = 10 * MILLISECOND;
const HOP: Time = 500;

const BASE: &str = r#"
name = "test"
warmup_s = 1
duration_s = 8
fleet = { hosts = 12, hosts_per_rack = 3, gateways = 2 }
tenants = { count = 4, networks = 8, vms = 200 }
[traffic]
connections_per_s = 1000
standing_connections = 200
outside_servers = 5
spot_check_share = 0
[churn]
vm_moves_per_s = 1
route_edits_per_s = 1
floating_ip_moves_per_s = 0.5
"#;

pub fn plan(events: &str, sets: &[&str]) -> Arc<Plan> {
    let sets: Vec<_> = sets.iter().map(ToString::to_string).collect();
    Arc::new(Plan::new(Spec::load(&format!("{BASE}{events}"), 1.0, &sets).unwrap()).unwrap())
}

/// A packet on its way, after translation.
pub struct Trip {
    pub now: Time,
    pub segment: Segment,
    pub to: Party,
    /// 0 if it is to be dropped.
    pub copies: u8,
    /// How long it waits in a queue.
    pub delay: Time,
    /// A host that delivers it to its VM as well.
    pub also_on: Option<HostIx>,
    /// A bare reset to this address comes just before it.
    pub follows_reset: Option<SocketAddrV4>,
    /// By how much its TTL falls.
    pub routers: u8,
    /// What happens to its bytes: a VM's frame, or a server's packet.
    pub spoil: fn(&mut [u8]),
}

type OnFrame<'a> = Box<dyn FnMut(Time, HostIx, &[u8]) + 'a>;

pub struct Fabric<'a> {
    pub world: Arc<World>,
    /// How long after it is due a change is applied.
    pub apply_time: Box<dyn Fn(&Change) -> Time + 'a>,
    /// How long after it is due a new port turns `ACTIVE`, if it does.
    pub active_time: Option<Time>,
    /// The tenant whose MAC answers a tenant's ARP request.
    pub arp_tenant: fn(u32) -> u32,
    /// Hears each RARP frame, with its time and host.
    pub on_announcement: OnFrame<'a>,
    tamper: Box<dyn FnMut(&mut Trip) + 'a>,
    shards: Vec<Shard>,
    applied: Facts,
    /// With whether it is for `applied` and not for the generators.
    script: BTreeMap<Time, Vec<(Notice, bool)>>,
    translations: HashMap<(Party, u16), SocketAddrV4>,
    in_flight: VecDeque<(u32, HostIx, Vec<u8>)>,
    queued: BTreeMap<Time, Vec<Trip>>,
}

fn port(vm: u32) -> Uuid {
    Uuid::from_u128(u128::from(vm) + 1)
}

impl<'a> Fabric<'a> {
    pub fn new(plan: Arc<Plan>, threads: u32, tamper: impl FnMut(&mut Trip) + 'a) -> Self {
        let shard_map = ShardMap::new(&plan, &vec![0; plan.spec.fleet.hosts as usize], &[threads]);
        let world = Arc::new(World::new(plan, shard_map));
        let traffic = Arc::new(Traffic::new(world.clone()));
        Self {
            apply_time: Box::new(|_| APPLY_TIME),
            active_time: None,
            arp_tenant: |tenant| tenant,
            on_announcement: Box::new(|_, _, _| {}),
            tamper: Box::new(tamper),
            shards: (0..threads).map(|it| Shard::new(world.clone(), traffic.clone(), it)).collect(),
            applied: Facts::new(world.clone()),
            script: BTreeMap::new(),
            translations: HashMap::new(),
            in_flight: VecDeque::new(),
            queued: BTreeMap::new(),
            world,
        }
    }

    pub fn run(mut self) -> Stats {
        self.write_script();
        let start = -shard::lead(&self.world.plan);
        for shard in &mut self.shards {
            (0..self.world.plan.spec.tenants.vms).for_each(|vm| shard.plug(vm, port(vm)));
            shard.begin(start);
        }
        for now in (start / HOP..).map(|step| step * HOP) {
            self.step(now);
            if now % SECOND == 0 && self.shards.iter().all(|shard| shard.progress().idle) {
                break;
            }
            assert!(now < self.world.end_at + 30 * SECOND, "the generators never became idle");
        }
        let mut stats = Stats::default();
        self.shards.into_iter().for_each(|shard| stats.merge(shard.finish()));
        stats
    }

    fn write_script(&mut self) {
        let mut add = |at: Time, notice, applies| {
            self.script.entry(at).or_default().push((notice, applies));
        };
        for (index, change) in (0..).zip(&self.world.plan.changes) {
            let (due, saved) = (change.at as Time, change.at as Time + SAVE_TIME);
            let step = |step, at| Notice::Change { change: index, step, at: at as u64 };
            if matches!(change.action, Action::Move { .. }) {
                let activated = saved + self.world.plan.move_timing(index).activate_after as Time;
                add(due - PREPARE_LEAD as Time, step(Step::Sent, due), false);
                add(due, step(Step::Saved, due), true);
                add(activated, step(Step::Saved, activated), false);
                continue;
            }
            add(due, step(Step::Sent, due), false);
            if let Action::Boot { vm } = change.action {
                add(saved, Notice::Port { vm, port: port(vm) }, false);
                if let Some(active) = self.active_time.map(|time| due + time) {
                    add(active, step(Step::Active, active), false);
                }
            }
            add(saved, step(Step::Saved, saved), false);
            let applied = due + (self.apply_time)(change);
            add(applied, step(Step::Saved, applied), true);
        }
        for (fault, planned) in (0..).zip(&self.world.plan.faults) {
            let (at, until) = (planned.at, planned.until);
            let agents = if let Victims::Agents(it) = &planned.victims { it } else { &vec![] };
            add(at as Time, Notice::FaultBegan { fault, agents: agents.clone(), at }, false);
            add(until as Time, Notice::FaultEnded { fault, at: until }, false);
        }
    }

    fn step(&mut self, now: Time) {
        while let Some(due) = self.queued.first_entry().filter(|entry| *entry.key() <= now) {
            due.remove().into_iter().for_each(|trip| self.release(Trip { now, ..trip }));
        }
        for (shard, agent, datagram) in self.in_flight.drain(..) {
            self.shards[shard as usize].receive(agent, &datagram, now);
        }
        let mut notices = Vec::new();
        while let Some(due) = self.script.first_entry().filter(|entry| *entry.key() <= now) {
            notices.extend(due.remove());
        }
        if now > 0 && now % (100 * MILLISECOND) == 0 {
            notices.push((Notice::Complete { through: now as u64 }, false));
        }
        for (notice, applies) in notices {
            match applies {
                true => drop(self.applied.learn(&notice)),
                false => self.shards.iter_mut().for_each(|shard| shard.notify(&notice, now)),
            }
        }
        let mut sent = Vec::new();
        for (index, shard) in (0..).zip(&mut self.shards) {
            while shard.next_due() <= now {
                shard.advance(now);
            }
            shard.out.drain(|agent, bytes| sent.push((index, agent, bytes.to_vec())));
            let post = shard.post.drain(..).map(|(_, notice)| (notice, false));
            self.script.entry(now + HOP).or_default().extend(post);
        }
        sent.into_iter().for_each(|(shard, agent, bytes)| self.take(shard, agent, bytes, now));
    }

    fn take(&mut self, shard: u32, agent: HostIx, mut bytes: Vec<u8>, now: Time) {
        let is_host = agent < self.world.plan.spec.fleet.hosts;
        assert!(!is_host || shard == self.world.shard_map.shard_of_host(agent), "played from afar");
        if is_host {
            // Its run, to the end if that names a parent.
            bytes.drain(16..if bytes[23] & 8 == 0 { 32 } else { bytes.len() });
        }
        if is_host && bytes.get(28..30) == Some(&[0x80, 0x35]) {
            return (self.on_announcement)(now, agent, &bytes[16..]);
        } else if is_host && bytes.get(28..30) == Some(&[8, 6]) {
            let wanted: [u8; 4] = bytes[54..58].try_into().unwrap();
            let asker = u128::from_be_bytes(*bytes.first_chunk().unwrap()) as u32 - 1;
            let tenant = (self.arp_tenant)(self.world.plan.vm(asker).tenant);
            let reply: [&[u8]; _] = [&[2], &self.world.plan.mac(tenant, wanted.into()), &wanted];
            bytes[37..48].copy_from_slice(&reply.concat());
        } else if is_host && let Some(wanted) = bytes.get(30..).and_then(ipv6::tests::solicited) {
            let asker = u128::from_be_bytes(*bytes.first_chunk().unwrap()) as u32 - 1;
            let tenant = (self.arp_tenant)(self.world.plan.vm(asker).tenant);
            let [source, _] = ipv6::ends(&bytes.split_off(30)).unwrap();
            let mac = self.world.plan.mac(tenant, ipv4_of(wanted));
            ipv6::tests::write_advertisement(&mut bytes, mac, [wanted, source]);
        } else if bytes.len() > 20 {
            let segment = Segment::parse(&bytes[if is_host { 30 } else { 0 }..]);
            return segment.into_iter().for_each(|segment| self.carry(segment, now));
        }
        self.in_flight.push_back((shard, agent, bytes));
    }

    fn carry(&mut self, mut segment: Segment, now: Time) {
        let Mark { caller, callee, caller_port, turn, purpose, mut address, .. } = segment.mark;
        if callee.vm().is_none() {
            address = self.world.address(callee);
        }
        let (source, destination) = (&mut segment.source, &mut segment.destination);
        let port = if turn.is_callers() { destination.port() } else { source.port() };
        let dialled = SocketAddrV4::new(address, port);
        let call =
            Call { caller, callee, dialled, protocol: segment.protocol, is_ipv6: segment.is_ipv6 };
        let fresh = self.translations.len() as u32;
        let fresh = SocketAddrV4::new(
            Ipv4Addr::new(198, 18, 0, (fresh >> 15) as u8),
            fresh as u16 | 1 << 15,
        );
        match (call.is_dnat(), turn.is_callers()) {
            (true, true) => destination.set_ip(self.world.address(callee)),
            (true, false) => source.set_ip(address),
            (false, _) => {}
        }
        match (call.is_snat(), turn.is_callers()) {
            (true, true) => {
                *source = *self.translations.entry((caller, caller_port)).or_insert(fresh)
            }
            (true, false) => {
                *destination = SocketAddrV4::new(self.world.address(caller), caller_port)
            }
            (false, _) => {}
        }
        let is_on_link = segment.mark.sender().vm().is_some_and(|vm| {
            let (plan, vm) = (&self.world.plan, self.world.plan.vm(vm));
            plan.tenant(vm.tenant).networks[vm.network as usize]
                .cidr
                .contains(segment.destination.ip())
        });
        let routers = match call.needs_gateway() {
            true => u8::from(call.is_snat()) + u8::from(call.is_dnat() || call.is_ipv6),
            false => u8::from(!is_on_link),
        };
        let copies = u8::from(purpose != Purpose::Hostile && self.applied.will_allow(&call));
        let to = segment.mark.addressee();
        let mut trip = Trip {
            now,
            segment,
            to,
            copies,
            delay: 0,
            also_on: None,
            follows_reset: None,
            routers,
            spoil: |_| {},
        };
        (self.tamper)(&mut trip);
        match trip.delay {
            0 => self.release(trip),
            delay => self.queued.entry(now + delay).or_default().push(trip),
        }
    }

    fn release(&mut self, trip: Trip) {
        (0..trip.copies).for_each(|_| self.deliver(&trip, None));
        trip.also_on.into_iter().for_each(|host| self.deliver(&trip, Some(host)));
    }

    fn deliver(
        &mut self,
        &Trip { now, segment, to, routers, spoil, follows_reset, .. }: &Trip,
        on: Option<HostIx>,
    ) {
        let (mut agent, mut bytes) = (self.world.plan.spec.fleet.hosts, Vec::new());
        if let Party::Vm(vm) = to {
            agent = on.unwrap_or(*self.applied.hosts_of(vm, Span::at(now)).last().unwrap());
            bytes.extend(port(vm).as_bytes());
            let (plan, vm) = (&self.world.plan, self.world.plan.vm(vm));
            ethernet::write_header(
                &mut bytes,
                plan.mac(vm.tenant, vm.address),
                [2; 6],
                segment.is_ipv6,
            );
        }
        let start = bytes.len();
        let (mut reset, reset_to) = (bytes.clone(), follows_reset.unwrap_or(segment.destination));
        crate::packet::reset::write(&mut reset, segment.source, reset_to);
        segment.write(self.world.ipv6_ends(&segment), &mut bytes);
        lower_ttl(&mut bytes[start..], routers);
        spoil(&mut bytes[start.saturating_sub(14)..]);
        let shard =
            to.vm().map_or(self.world.home(to), |_| self.world.shard_map.shard_of_host(agent));
        self.in_flight.extend(follows_reset.map(|_| (shard, agent, reset)));
        self.in_flight.push_back((shard, agent, bytes));
    }
}
