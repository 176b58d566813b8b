//! Draws one connection: its ends, its kind and its port.

use std::net::SocketAddrV4;

use meshgate_workload::{Action, OPEN_TCP_PORT, OPEN_UDP_PORT, PING_GROUP, Protocol, Rule, VmIx};
use rand::{Rng, SeedableRng, seq::IndexedRandom};

use super::{Forgery, Origin, Random, Stream, Traffic, weights::Weights};
use crate::{
    call::{Call, Party, Span, Time},
    oracle::Facts,
    packet::{Purpose, SEGMENT_BYTES},
    world::Subject,
};

/// How often a draw that does not suit is repeated.
const DRAWS: usize = 8;
/// The share of short datagram exchanges that are tried as pings. Only some VMs answer those.
const PING_SHARE: f64 = 1.0 / 16.0;
/// The share of short calls through source NAT that go to a floating IP, and not to a server.
const HAIRPIN_SHARE: f64 = 1.0 / 32.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Offer {
    Allowed(Call, Purpose),
    Denied(Call),
    Hostile(Call, Forgery),
}

/// One connection's draws. It has a generator to itself, so that a redraw, which depends on what
/// the API answered, does not shift the connections after it.
pub(super) struct Draw<'a> {
    pub traffic: &'a Traffic,
    weights: &'a Weights,
    facts: &'a Facts,
    at: Time,
    pub random: Random,
}

impl Traffic {
    /// The connection that is due at `at`. `None` if the draw fell on a VM that does not exist.
    pub fn offer(&self, stream: &mut Stream, at: Time, facts: &Facts) -> Option<Offer> {
        let weights = self.phases.get(stream.phase)?.weights;
        let mut draw = self.draw(weights, &mut stream.random, at, facts);
        let (traffic, caller) = (&self.world.plan.spec.traffic, draw.caller(stream.origin)?);
        let (mix, outside) = (&traffic.mix, self.forbidden_from_outside());
        let (all, [denied, hostile]) = match caller {
            Party::Server(_) => (mix.inbound + outside[0] + outside[1], outside),
            Party::Vm(_) => (
                1.0 - mix.inbound - outside[0] - outside[1],
                [mix.denied - outside[0], mix.hostile - outside[1]],
            ),
        };
        let point = draw.random.random::<f64>() * all;
        if point < denied {
            return draw.denied(caller).map(Offer::Denied);
        } else if point < denied + hostile {
            return draw.hostile(caller).map(|(call, forgery)| Offer::Hostile(call, forgery));
        }
        let call = draw.allowed(caller)?;
        if call.protocol == Protocol::Tcp && draw.chance(traffic.hold_share) {
            return Some(Offer::Allowed(call, draw.standing(&call)));
        }
        Some(Offer::Allowed(draw.vary(call), Purpose::Short))
    }

    pub fn standing(
        &self,
        origin: Origin,
        random: &mut Random,
        at: Time,
        facts: &Facts,
    ) -> Option<(Call, Purpose)> {
        let mut draw = self.draw(0, random, at, facts);
        let caller = (0..DRAWS * DRAWS).find_map(|_| draw.caller(origin))?;
        draw.allowed(caller).map(|call| (call, draw.standing(&call)))
    }

    /// An allowed call by this VM.
    pub fn call_by(&self, vm: VmIx, random: &mut Random, at: Time, facts: &Facts) -> Option<Call> {
        self.draw(0, random, at, facts).allowed(Party::Vm(vm))
    }

    fn draw<'a>(&'a self, set: usize, seed: &mut Random, at: Time, facts: &'a Facts) -> Draw<'a> {
        let random = Random::seed_from_u64(seed.random());
        Draw { traffic: self, weights: &self.weights[set], facts, at, random }
    }
}

impl Draw<'_> {
    pub fn chance(&mut self, share: f64) -> bool {
        self.random.random::<f64>() < share
    }

    fn exists(&self, vm: VmIx) -> bool {
        let world = &self.traffic.world;
        let is_saved = |&boot| self.facts.outcome(boot).saved.is_some();
        self.traffic.lives[vm as usize].meets(Span::at(self.at))
            && (world.is_initial(Subject::Vm(vm))
                || world.history(Subject::Vm(vm)).first().is_some_and(is_saved))
    }

    fn caller(&mut self, origin: Origin) -> Option<Party> {
        let order = &self.traffic.order;
        match origin {
            Origin::Server(server) => Some(Party::Server(server)),
            Origin::Vm(vm) => self.exists(vm).then_some(Party::Vm(vm)),
            Origin::Host(host) => {
                let at =
                    self.weights.sources.draw(&order.hosts[host as usize], &mut self.random)?;
                let vm = order.by_host[at];
                (self.exists(vm) && !self.facts.has_moved(vm, self.at)).then_some(Party::Vm(vm))
            }
        }
    }

    fn standing(&mut self, call: &Call) -> Purpose {
        let quiet_share = self.traffic.world.plan.spec.traffic.standing_quiet_share;
        let is_quiet = call.protocol == Protocol::Tcp && self.chance(quiet_share);
        if is_quiet { Purpose::Quiet } else { Purpose::Standing }
    }

    fn allowed(&mut self, caller: Party) -> Option<Call> {
        let Party::Vm(vm) = caller else { return self.inbound(caller) };
        let mix = &self.traffic.world.plan.spec.traffic.mix;
        let point =
            self.random.random::<f64>() * (mix.same_network + mix.routed + mix.outbound_nat);
        let is_inside = point < mix.same_network + mix.routed;
        let peer = is_inside.then(|| self.peer(vm, point >= mix.same_network)).flatten();
        let Some(peer) = peer else { return Some(self.outbound(caller)) };
        let mut call = self.open_call(caller, Party::Vm(peer));
        if let Some(rule) = self.rule(vm, peer, call.protocol, true) {
            call.dialled.set_port(self.random.random_range(rule.port..=rule.last_port));
            call = self.choose_version(call);
        }
        Some(call)
    }

    /// Turns a few short calls into rarer kinds that take as many packets.
    fn vary(&mut self, call: Call) -> Call {
        let plan = &self.traffic.world.plan;
        let Party::Vm(_) = call.caller else { return call };
        if call.is_outbound() && self.chance(HAIRPIN_SHARE) {
            return self.hairpin(call.caller).unwrap_or(call);
        }
        let longest = plan.spec.traffic.request_bytes.max(plan.spec.traffic.reply_bytes);
        let pings = call.protocol == Protocol::Udp
            && self.chance(PING_SHARE)
            && longest <= SEGMENT_BYTES
            && call.callee.vm().is_none_or(|vm| plan.vm(vm).is_in(PING_GROUP));
        if pings { call.on(Protocol::Icmp, 0) } else { call }
    }

    /// A VM's call to a floating IP, of any tenant. The choice is even, so that it adds next to
    /// nothing to the load of the popular ones.
    pub fn hairpin(&mut self, caller: Party) -> Option<Call> {
        let count = self.traffic.world.plan.floating_ips.len();
        let index = (count > 0).then(|| self.random.random_range(0..count))?;
        self.floating_call(caller, index).filter(|call| call.callee != caller)
    }

    /// Another VM of the tenant, on the wanted side of the router if there is one there.
    pub fn peer(&mut self, vm: VmIx, routed: bool) -> Option<VmIx> {
        let (order, plan) = (&self.traffic.order, &self.traffic.world.plan);
        let (own, network) = &order.places[vm as usize];
        let (own, tenant) = (&(*own..own + 1), &order.tenants[plan.vm(vm).tenant as usize]);
        let sides = [(network, own), (tenant, network)];
        [routed, !routed].into_iter().find_map(|routed| {
            let (run, hole) = sides[usize::from(routed)];
            (0..DRAWS).find_map(|_| {
                let at = self.weights.targets.draw_except(run, hole, &mut self.random)?;
                Some(order.by_network[at]).filter(|&peer| self.exists(peer))
            })
        })
    }

    /// A rule that the plan has in force, and that admits the caller or does not.
    pub fn rule(&mut self, from: VmIx, to: VmIx, protocol: Protocol, admits: bool) -> Option<Rule> {
        let world = &self.traffic.world;
        let (caller, callee) = (world.plan.vm(from), world.plan.vm(to));
        let tenant = world.plan.tenant(caller.tenant);
        let suits = |rule: &&Rule| {
            rule.initial && rule.protocol == protocol && rule.admits(caller, callee) == admits
        };
        let rule = (0..DRAWS).find_map(|_| tenant.rules.choose(&mut self.random).filter(suits))?;
        let subject = Subject::Rule(caller.tenant, tenant.rule_of(rule.port)?);
        self.latest(subject).is_none_or(|action| action.is_some_and(Action::opens)).then_some(*rule)
    }

    /// The last change to the subject that was due, if any; and its action if it was saved.
    fn latest(&self, subject: Subject) -> Option<Option<Action>> {
        let world = &self.traffic.world;
        let is_due = |&&change: &&u32| world.plan.change(change).at as Time <= self.at;
        let &change = world.history(subject).iter().rfind(is_due)?;
        Some(self.facts.outcome(change).saved.map(|_| world.plan.change(change).action))
    }

    pub fn outbound(&mut self, caller: Party) -> Call {
        let servers = &self.weights.servers;
        let server = servers.draw(&servers.all(), &mut self.random).unwrap_or(0);
        self.open_call(caller, self.traffic.world.shard_map.replica(server as u32, caller))
    }

    pub fn inbound(&mut self, caller: Party) -> Option<Call> {
        let sampler = &self.weights.floating_ips;
        let call = (0..DRAWS).find_map(|_| {
            let index = sampler.draw(&sampler.all(), &mut self.random)?;
            self.floating_call(caller, index)
        })?;
        // Over IPv6 the outside calls the VM's own address.
        let own = SocketAddrV4::new(self.traffic.world.address(call.callee), call.dialled.port());
        Some(self.choose_version(Call { dialled: own, ..call }))
            .filter(|it| it.is_ipv6)
            .or(Some(call))
    }

    fn floating_call(&mut self, caller: Party, index: usize) -> Option<Call> {
        let floating = self.traffic.world.plan.floating_ips[index];
        let holder = match self.latest(Subject::Floating(index as u32)) {
            None => floating.vm,
            Some(Some(Action::Claim { vm, .. } | Action::Reassign { vm, .. })) => vm,
            Some(_) => return None,
        };
        let mut call = self.open_call(caller, Party::Vm(holder));
        call.dialled.set_ip(floating.address);
        call.is_ipv6 = false;
        self.exists(holder).then_some(call)
    }

    pub fn open_call(&mut self, caller: Party, callee: Party) -> Call {
        let world = &self.traffic.world;
        let (protocol, port) = match self.chance(world.plan.spec.traffic.udp_share) {
            true => (Protocol::Udp, OPEN_UDP_PORT),
            false => (Protocol::Tcp, OPEN_TCP_PORT),
        };
        let dialled = SocketAddrV4::new(world.address(callee), port);
        self.choose_version(Call { caller, callee, dialled, protocol, is_ipv6: false })
    }

    /// It draws nothing in a plan without IPv6.
    pub fn choose_version(&mut self, call: Call) -> Call {
        let world = &self.traffic.world;
        world.choose_version(call, || self.chance(world.plan.spec.traffic.ipv6_share))
    }
}
