//! Draws one connection: its ends, its kind and its port.

use std::net::{Ipv4Addr, SocketAddrV4};

use meshgate_workload::{Action, DENIED_PORT, OPEN_TCP_PORT, OPEN_UDP_PORT, Protocol, Rule, VmIx};
use rand::{Rng, SeedableRng, seq::IndexedRandom};

use super::{Origin, Random, Stream, Traffic, weights::Weights};
use crate::{
    call::{Call, Party, Span, Time},
    oracle::Facts,
    packet::{Flaw, Purpose},
    world::Subject,
};

/// How often a draw that does not suit is repeated.
const DRAWS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Offer {
    Allowed(Call, Purpose),
    Denied(Call),
    Hostile(Call, Forgery),
}

/// What makes a hostile frame so. Apart from that it is allowed, so only that can stop it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Forgery {
    SourceAddress(Ipv4Addr),
    SourceMac,
    /// It is sent to an address that only another tenant has.
    Destination,
    Malformed(Flaw),
}

/// One connection's draws. It has a generator to itself, so that a redraw, which depends on what
/// the API answered, does not shift the connections after it.
struct Draw<'a> {
    traffic: &'a Traffic,
    weights: &'a Weights,
    facts: &'a Facts,
    at: Time,
    random: Random,
}

impl Traffic {
    /// The connection that is due at `at`. `None` if the draw fell on a VM that does not exist.
    pub fn offer(&self, stream: &mut Stream, at: Time, facts: &Facts) -> Option<Offer> {
        let weights = self.phases.get(stream.phase)?.weights;
        let mut draw = self.draw(weights, &mut stream.random, at, facts);
        let (traffic, caller) = (&self.world.plan.spec.traffic, draw.caller(stream.origin)?);
        if let Party::Vm(vm) = caller {
            let point = draw.random.random::<f64>() * (1.0 - traffic.mix.inbound);
            if point < traffic.mix.denied {
                return draw.denied(vm);
            } else if point < traffic.mix.denied + traffic.mix.hostile {
                return Some(draw.hostile(vm));
            }
        }
        let call = draw.allowed(caller)?;
        let is_held = call.protocol == Protocol::Tcp && draw.chance(traffic.hold_share);
        Some(Offer::Allowed(call, if is_held { draw.standing(&call) } else { Purpose::Short }))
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
    fn chance(&mut self, share: f64) -> bool {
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
        let roster = &self.traffic.roster;
        match origin {
            Origin::Server(server) => Some(Party::Server(server)),
            Origin::Host(host) => {
                let at =
                    self.weights.sources.draw(&roster.hosts[host as usize], &mut self.random)?;
                Some(roster.by_host[at]).filter(|&vm| self.exists(vm)).map(Party::Vm)
            }
        }
    }

    fn standing(&mut self, call: &Call) -> Purpose {
        let quiet_share = self.traffic.world.plan.spec.traffic.standing_quiet_share;
        let is_quiet = call.protocol == Protocol::Tcp && self.chance(quiet_share);
        if is_quiet { Purpose::Quiet } else { Purpose::Standing }
    }

    fn allowed(&mut self, caller: Party) -> Option<Call> {
        let Party::Vm(vm) = caller else { return (0..DRAWS).find_map(|_| self.inbound(caller)) };
        let mix = &self.traffic.world.plan.spec.traffic.mix;
        let point =
            self.random.random::<f64>() * (mix.same_network + mix.routed + mix.outbound_nat);
        let is_inside = point < mix.same_network + mix.routed;
        let peer = is_inside.then(|| self.peer(vm, point >= mix.same_network)).flatten();
        let Some(peer) = peer else { return Some(self.outbound(caller)) };
        let mut call = self.open_call(caller, Party::Vm(peer));
        if let Some(rule) = self.rule(vm, peer, call.protocol, true) {
            call.dialled.set_port(rule.port);
        }
        Some(call)
    }

    /// Another VM of the tenant, on the wanted side of the router if there is one there.
    fn peer(&mut self, vm: VmIx, routed: bool) -> Option<VmIx> {
        let (roster, plan) = (&self.traffic.roster, &self.traffic.world.plan);
        let (own, network) = &roster.places[vm as usize];
        let (own, tenant) = (&(*own..own + 1), &roster.tenants[plan.vm(vm).tenant as usize]);
        let sides = [(network, own), (tenant, network)];
        [routed, !routed].into_iter().find_map(|routed| {
            let (run, hole) = sides[usize::from(routed)];
            (0..DRAWS).find_map(|_| {
                let at = self.weights.targets.draw_except(run, hole, &mut self.random)?;
                Some(roster.by_network[at]).filter(|&peer| self.exists(peer))
            })
        })
    }

    /// A rule that the plan has in force, and that admits the caller or does not.
    fn rule(&mut self, from: VmIx, to: VmIx, protocol: Protocol, admits: bool) -> Option<Rule> {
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

    fn outbound(&mut self, caller: Party) -> Call {
        let servers = &self.weights.servers;
        let server = servers.draw(&servers.all(), &mut self.random).unwrap_or(0);
        self.open_call(caller, Party::Server(server as u32))
    }

    fn inbound(&mut self, caller: Party) -> Option<Call> {
        let urn = &self.weights.floating_ips;
        let index = urn.draw(&urn.all(), &mut self.random)?;
        let floating = self.traffic.world.plan.floating_ips[index];
        let holder = match self.latest(Subject::Floating(index as u32)) {
            None => floating.vm,
            Some(Some(Action::Claim { vm, .. })) => vm,
            Some(_) => return None,
        };
        let mut call = self.open_call(caller, Party::Vm(holder));
        call.dialled.set_ip(floating.address);
        self.exists(holder).then_some(call)
    }

    fn open_call(&mut self, caller: Party, callee: Party) -> Call {
        let world = &self.traffic.world;
        let (protocol, port) = match self.chance(world.plan.spec.traffic.udp_share) {
            true => (Protocol::Udp, OPEN_UDP_PORT),
            false => (Protocol::Tcp, OPEN_TCP_PORT),
        };
        Call { caller, callee, dialled: SocketAddrV4::new(world.address(callee), port), protocol }
    }

    /// Half go to a port that is open to others, or on other VMs. A VM that is alone calls itself.
    fn denied(&mut self, vm: VmIx) -> Option<Offer> {
        let routed = self.random.random();
        let peer = self.peer(vm, routed).unwrap_or(vm);
        let mut call = self.open_call(Party::Vm(vm), Party::Vm(peer));
        let rule = self.rule(vm, peer, call.protocol, false).filter(|_| self.random.random());
        call.dialled.set_port(rule.map_or(DENIED_PORT, |rule| rule.port));
        Some(Offer::Denied(call))
    }

    fn hostile(&mut self, vm: VmIx) -> Offer {
        let (plan, caller) = (&self.traffic.world.plan, Party::Vm(vm));
        let (own, routed) = (plan.vm(vm), self.random.random());
        let call = match self.peer(vm, routed).filter(|_| self.chance(0.75)) {
            Some(peer) => self.open_call(caller, Party::Vm(peer)),
            None => self.outbound(caller),
        };
        let stranger = self.random.random_range(0..plan.vms.len() as VmIx);
        let address = plan.vm(stranger).address;
        let forgery = match self.random.random_range(0..6) {
            0 | 1 if !self.traffic.addresses.contains(&(own.tenant, address)) => {
                let call = self.open_call(caller, Party::Vm(stranger));
                return Offer::Hostile(call, Forgery::Destination);
            }
            0..=2 if address != own.address => Forgery::SourceAddress(address),
            0..=3 => Forgery::SourceMac,
            _ => Forgery::Malformed(Flaw::ALL[self.random.random_range(0..Flaw::ALL.len())]),
        };
        Offer::Hostile(call, forgery)
    }
}
