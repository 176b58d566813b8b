//! Which connections are offered, and when.
//!
//! Each host and each outside server is a Poisson stream with a seed of its own. So the traffic
//! does not depend on how many machines and threads play it, and they need not talk about it.

mod calls;
mod forbidden;
mod loads;
mod sampler;
mod weights;

use std::sync::Arc;

pub(crate) use calls::Offer;
use foldhash::HashSet;
pub(crate) use forbidden::Forgery;
pub use loads::expected_loads;
use meshgate_workload::{Action, HostIx, Plan, TenantIx, VmIx, spec::Arrivals};
use rand::{Rng, SeedableRng};

use self::weights::{VmOrder, Weights};
use crate::{
    call::{NEVER, SECOND, Span, Time},
    world::World,
};

pub(crate) type Random = rand::rngs::SmallRng;

/// A booted VM joins the ordinary traffic this long after its boot is due.
const BOOT_TIME: Time = SECOND;

/// Where a stream's connections start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The VMs whose first host this is, until they move.
    Host(HostIx),
    /// A VM that has moved.
    Vm(VmIx),
    Server(u32),
}

/// A stretch of constant rate.
struct Phase {
    span: Span,
    /// An index into [`Traffic::weights`].
    weights: usize,
    /// Connections per microsecond.
    rate: f64,
    /// The source weight of the VMs that exist. Draws of the others are thrown away.
    living: f64,
}

pub(crate) struct Traffic {
    world: Arc<World>,
    order: VmOrder,
    /// One for each rate that surges lead to, the ordinary one first.
    weights: Vec<Weights>,
    phases: Vec<Phase>,
    /// When each VM is planned to take part.
    lives: Vec<Span>,
    addresses: HashSet<(TenantIx, std::net::Ipv4Addr)>,
}

/// One origin's place in its sequence of connections.
pub(crate) struct Stream {
    pub origin: Origin,
    random: Random,
    phase: usize,
    clock: f64,
}

impl Traffic {
    pub fn new(world: Arc<World>) -> Self {
        let plan = &world.plan;
        let addresses = plan.vms.iter().map(|vm| (vm.tenant, vm.address)).collect();
        let (order, lives) = (VmOrder::new(plan), lives(plan));
        let mut traffic = Self { order, weights: vec![], phases: vec![], lives, addresses, world };
        traffic.lay_out_phases();
        traffic
    }

    fn lay_out_phases(&mut self) {
        let (plan, end) = (&*self.world.plan, self.world.end_at);
        let traffic = &plan.spec.traffic;
        let burst = match traffic.arrivals {
            Arrivals::Poisson => SECOND,
            Arrivals::Bursts => ((traffic.burst_ms * 1e3) as Time).clamp(1, SECOND),
        };
        let seconds = (0..end).step_by(SECOND as usize).flat_map(|at| [at, at + burst]);
        let surges = plan.surges.iter().flat_map(|surge| [surge.at as Time, surge.until as Time]);
        let mut edges: Vec<_> = seconds.chain(surges).filter(|&at| at < end).chain([end]).collect();
        edges.sort_unstable();
        edges.dedup();

        let mut factors = vec![1.0];
        self.weights.push(Weights::new(plan, &self.order, traffic.connections_per_s));
        let mortal: Vec<_> = (0..plan.vms.len()).filter(|&vm| self.is_mortal(vm)).collect();
        for span in edges.windows(2).map(|edge| Span::new(edge[0], edge[1])) {
            let is_on = |from, until| (from as Time..until as Time).contains(&span.from);
            let surges = plan.surges.iter().filter(|surge| is_on(surge.at, surge.until));
            let factor: f64 = surges.map(|surge| surge.factor).product();
            let rate = traffic.connections_per_s * factor;
            let weights = factors.iter().position(|&known| known == factor).unwrap_or_else(|| {
                factors.push(factor);
                self.weights.push(Weights::new(plan, &self.order, rate));
                factors.len() - 1
            });
            let middle = Span::at(span.from.midpoint(span.until));
            let absent = mortal.iter().filter(|&&vm| !self.lives[vm].meets(middle));
            let living = 1.0 - absent.map(|&vm| self.weights[weights].source[vm]).sum::<f64>();
            if span.from % SECOND < burst && living > 1e-9 {
                self.phases.push(Phase { span, weights, rate: rate / burst as f64, living });
            }
        }
    }

    fn is_mortal(&self, vm: usize) -> bool {
        self.lives[vm] != Span::new(-NEVER, NEVER)
    }

    pub fn stream(&self, origin: Origin) -> Stream {
        Stream { origin, random: self.random_for(origin, 0), phase: 0, clock: 0.0 }
    }

    /// The connections of a VM from when it resumes after its `nth` change, and the generator of
    /// its standing ones.
    pub fn stream_after_move(&self, vm: VmIx, nth: u8, resumed: Time) -> (Stream, Random) {
        let (origin, purpose) = (Origin::Vm(vm), 2 * u16::from(nth));
        let phase = self.phases.partition_point(|phase| phase.span.until <= resumed);
        let random = self.random_for(origin, purpose);
        (
            Stream { origin, random, phase, clock: resumed as f64 },
            self.random_for(origin, purpose + 1),
        )
    }

    /// A generator that only the seed, the origin and `purpose` decide.
    pub fn random_for(&self, origin: Origin, purpose: u16) -> Random {
        let origin = match origin {
            Origin::Host(host) => u64::from(host) << 1,
            Origin::Server(server) => u64::from(server) << 1 | 1,
            Origin::Vm(vm) => u64::from(vm) | 1 << 40,
        };
        let seed = self.world.plan.spec.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Random::seed_from_u64(seed ^ (origin << 16 | u64::from(purpose)))
    }

    /// When the stream's next connection is due. `None` after the end.
    pub fn next_arrival(&self, stream: &mut Stream) -> Option<Time> {
        let mut wait = -(1.0 - stream.random.random::<f64>()).ln();
        loop {
            let phase = self.phases.get(stream.phase)?;
            let rate = phase.rate * self.share(stream.origin, phase);
            stream.clock = stream.clock.max(phase.span.from as f64);
            let expected = rate * (phase.span.until as f64 - stream.clock);
            if wait < expected {
                stream.clock += wait / rate;
                return Some(stream.clock as Time);
            }
            wait -= expected;
            stream.phase += 1;
        }
    }

    fn share(&self, origin: Origin, phase: &Phase) -> f64 {
        let inbound = self.inbound_share() + self.forbidden_from_outside().iter().sum::<f64>();
        match origin {
            Origin::Server(_) => inbound / f64::from(self.world.shard_map.servers()),
            Origin::Vm(vm) => {
                (1.0 - inbound) * self.weights[phase.weights].source[vm as usize] / phase.living
            }
            Origin::Host(host) => {
                let vms = &self.order.hosts[host as usize];
                (1.0 - inbound) * self.weights[phase.weights].sources.weight(vms) / phase.living
            }
        }
    }

    fn inbound_share(&self) -> f64 {
        let plan = &self.world.plan;
        if plan.floating_ips.is_empty() { 0.0 } else { plan.spec.traffic.mix.inbound }
    }

    /// The shares of all connections that are denied, and hostile, and come from outside servers.
    fn forbidden_from_outside(&self) -> [f64; 2] {
        let (plan, mix) = (&self.world.plan, &self.world.plan.spec.traffic.mix);
        if plan.floating_ips.is_empty() { [0.0; 2] } else { [mix.denied / 4.0, mix.hostile / 8.0] }
    }

    /// How many of the standing connections start at this origin.
    pub fn standing_count(&self, origin: Origin) -> u32 {
        let traffic = &self.world.plan.spec.traffic;
        let mix = &traffic.mix;
        let allowed = self.inbound_share() + mix.same_network + mix.routed + mix.outbound_nat;
        let all = if allowed > 0.0 { f64::from(traffic.standing_connections) } else { 0.0 };
        let inbound = (all * self.inbound_share() / allowed).round();
        // Rounding the running sum, not each share, keeps the total exact.
        let between =
            |total: f64, from: f64, to: f64| (total * to).round() - (total * from).round();
        let count = match origin {
            Origin::Vm(_) => 0.0,
            Origin::Server(server) => {
                let (server, servers) = (f64::from(server), self.world.shard_map.servers() as f64);
                between(inbound, server / servers, (server + 1.0) / servers)
            }
            Origin::Host(host) => {
                let (vms, sampler) = (&self.order.hosts[host as usize], &self.weights[0].sources);
                between(
                    all - inbound,
                    sampler.weight(&(0..vms.start)),
                    sampler.weight(&(0..vms.end)),
                )
            }
        };
        count as u32
    }
}

fn lives(plan: &Plan) -> Vec<Span> {
    let mut lives = vec![Span::new(-NEVER, NEVER); plan.vms.len()];
    for change in &plan.changes {
        match change.action {
            Action::Boot { vm } => lives[vm as usize].from = change.at as Time + BOOT_TIME,
            Action::Delete { vm } => lives[vm as usize].until = change.at as Time,
            _ => {}
        }
    }
    lives
}
