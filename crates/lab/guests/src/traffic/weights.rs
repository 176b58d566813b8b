//! How likely each guest is to call and to be called, at one connection rate.

use std::ops::Range;

use meshgate_workload::{Plan, VmIx};
use rand::SeedableRng;

use super::{
    Random,
    sampler::{FITTING_ROUNDS, Sampler, limit, zipf},
};

/// The VMs in two orders, so that a host's, a tenant's and a network's are each one run.
pub(super) struct VmOrder {
    pub by_host: Vec<VmIx>,
    pub hosts: Vec<Range<usize>>,
    pub by_network: Vec<VmIx>,
    pub tenants: Vec<Range<usize>>,
    /// For each VM: its own place in `by_network`, and its network's run.
    pub places: Vec<(usize, Range<usize>)>,
}

impl VmOrder {
    pub fn new(plan: &Plan) -> Self {
        let mut by_host: Vec<_> = (0..plan.vms.len() as VmIx).collect();
        let mut by_network = by_host.clone();
        let network = |vm: VmIx| (plan.vm(vm).tenant, plan.vm(vm).network);
        by_host.sort_by_key(|&vm| plan.vm(vm).host);
        by_network.sort_by_key(|&vm| network(vm));
        let hosts = runs(&by_host, plan.spec.fleet.hosts, |vm| plan.vm(vm).host);
        let tenants = runs(&by_network, plan.tenants.len() as u32, |vm| plan.vm(vm).tenant);
        let (mut places, mut start) = (vec![(0, 0..0); plan.vms.len()], 0);
        for members in by_network.chunk_by(|&a, &b| network(a) == network(b)) {
            let run = start..start + members.len();
            run.clone().zip(members).for_each(|(at, &vm)| places[vm as usize] = (at, run.clone()));
            start = run.end;
        }
        Self { by_host, hosts, by_network, tenants, places }
    }
}

fn runs(sorted: &[VmIx], keys: u32, key_of: impl Fn(VmIx) -> u32) -> Vec<Range<usize>> {
    let start = |key| sorted.partition_point(|&vm| key_of(vm) < key);
    (0..keys).map(|key| start(key)..start(key + 1)).collect()
}

pub(super) struct Weights {
    /// By VM.
    pub source: Vec<f64>,
    /// Over [`VmOrder::by_host`].
    pub sources: Sampler,
    /// Over [`VmOrder::by_network`].
    pub targets: Sampler,
    pub floating_ips: Sampler,
    pub servers: Sampler,
}

impl Weights {
    pub fn new(plan: &Plan, order: &VmOrder, rate: f64) -> Self {
        let (traffic, initial) = (&plan.spec.traffic, plan.spec.tenants.vms as usize);
        let random = &mut Random::seed_from_u64(plan.spec.seed);
        let most = Some(traffic.max_vm_connections_per_s).filter(|&most| most > 0.0);
        let most = most.unwrap_or(f64::INFINITY);
        let (inbound, opened) = (rate * traffic.mix.inbound, rate * (1.0 - traffic.mix.inbound));

        let mut source = zipf(plan.vms.len(), initial, traffic.source_zipf, random);
        limit(&mut source, initial, most / opened);
        let floating_ips = plan.floating_ips.len();
        let mut floating = zipf(floating_ips, floating_ips, traffic.target_zipf, random);
        limit(&mut floating, floating_ips, most / inbound);

        let mut room = vec![most; plan.vms.len()];
        for (floating_ip, share) in plan.floating_ips.iter().zip(&floating) {
            room[floating_ip.vm as usize] = (most - inbound * share).max(most / 100.0);
        }
        let per_weight = rate / source[..initial].iter().sum::<f64>();
        let callers = Callers { plan, order, source: &source, per_weight, room };
        let targets = order.tenants.iter().flat_map(|run| callers.targets(run, random));
        let targets = Sampler::new(targets);
        let ranks = 1..=traffic.outside_servers.max(1);
        Self {
            sources: Sampler::new(order.by_host.iter().map(|&vm| source[vm as usize])),
            source,
            targets,
            floating_ips: Sampler::new(floating),
            servers: Sampler::new(ranks.map(|rank| f64::from(rank).powf(-traffic.target_zipf))),
        }
    }
}

struct Callers<'a> {
    plan: &'a Plan,
    order: &'a VmOrder,
    source: &'a [f64],
    /// Multiplied by a source's weight and a share of the mix, this gives connections per second.
    per_weight: f64,
    /// How many connections per second each VM may receive from its own tenant.
    room: Vec<f64>,
}

impl Callers<'_> {
    /// The weights of one tenant's VMs, lowered until each is expected to fit in its room.
    fn targets(&self, tenant: &Range<usize>, random: &mut Random) -> Vec<f64> {
        let (vms, traffic) = (&self.order.by_network[tenant.clone()], &self.plan.spec.traffic);
        let mut weights = zipf(vms.len(), vms.len(), traffic.target_zipf, random);
        for _ in 0..FITTING_ROUNDS {
            let mut fitted = true;
            let pulls = self.pulls(vms, &weights);
            for ((weight, pull), &vm) in weights.iter_mut().zip(pulls).zip(vms) {
                let most = self.room[vm as usize] / pull;
                fitted &= *weight <= most;
                *weight = weight.min(most);
            }
            let total: f64 = weights.iter().sum();
            weights.iter_mut().for_each(|weight| *weight /= total);
            if fitted {
                break;
            }
        }
        weights
    }

    /// For each VM, the connections per second that a unit of its weight draws.
    fn pulls(&self, vms: &[VmIx], weights: &[f64]) -> Vec<f64> {
        let (mix, total) = (&self.plan.spec.traffic.mix, weights.iter().sum::<f64>());
        let (mut pulls, mut from_all) = (Vec::new(), 0.0);
        for members in vms.chunk_by(|&a, &b| self.plan.vm(a).network == self.plan.vm(b).network) {
            let weight: f64 = weights[pulls.len()..][..members.len()].iter().sum();
            let calls: f64 = members.iter().map(|&vm| self.source[vm as usize]).sum();
            let calls = calls * self.per_weight;
            let (inside, away) = match members.len() == vms.len() {
                true => (calls * (mix.same_network + mix.routed) / weight, 0.0),
                false => (calls * mix.same_network / weight, calls * mix.routed / (total - weight)),
            };
            from_all += away;
            pulls.resize(pulls.len() + members.len(), inside - away);
        }
        pulls.into_iter().map(|pull| (pull + from_all).max(0.0)).collect()
    }
}
