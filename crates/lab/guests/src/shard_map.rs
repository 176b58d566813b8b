//! Which thread on which machine emulates each guest. Every machine computes the same map.

use std::{cmp::Reverse, collections::BTreeSet, net::Ipv4Addr, ops::Range};

use meshgate_workload::{ChangeIx, End, HostIx, Plan, VmIx};

use crate::{call::Party, replicas::Replicas};

/// A generator: the index of its machine.
pub type GeneratorIx = u32;
/// One thread of one generator, numbered across the whole run.
pub(crate) type ShardIx = u32;

/// Each of these shards probes every gateway, so their number is bounded.
const MAX_OUTSIDE_SHARDS: u32 = 64;
/// Beyond the first few, there is one for so many connections per second with the outside.
const CONNECTIONS_PER_OUTSIDE_SHARD_S: f64 = 500.0;
const FIRST_OUTSIDE_SHARDS: u32 = 16;
/// Each outside shard is the way to one /16 of 100.64.0.0/10.
const OUTSIDE_BASE: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 0);
const OUTSIDE_PREFIX: u8 = 16;

/// The shard that emulates each guest: for a VM, the shard of the host that it runs on. A VM's
/// *home* is the shard of its first host.
#[derive(Clone, Debug)]
pub struct ShardMap {
    shard_of_host: Vec<ShardIx>,
    generator_of_shard: Vec<GeneratorIx>,
    outside_shards: u32,
    servers: u32,
    replicas: Replicas,
}

impl ShardMap {
    /// `generator_of_host` has an entry for each host (not the gateways), and `threads` one for
    /// each generator, which may be 0 for one without hosts. [`threads_for`](Self::threads_for)
    /// suggests a number.
    pub fn new(plan: &Plan, generator_of_host: &[GeneratorIx], threads: &[u32]) -> Self {
        let each = |(generator, &count): (GeneratorIx, &u32)| (0..count).map(move |_| generator);
        let generator_of_shard: Vec<_> = (0..).zip(threads).flat_map(each).collect();
        let replicas = Replicas::new(plan);
        let servers = replicas.addresses();
        let (traffic, surge) =
            (&plan.spec.traffic, plan.surges.iter().map(|surge| surge.factor).fold(1.0, f64::max));
        let outside =
            traffic.connections_per_s * surge * (traffic.mix.outbound_nat + traffic.mix.inbound);
        let wanted = ((outside / CONNECTIONS_PER_OUTSIDE_SHARD_S) as u32)
            .clamp(FIRST_OUTSIDE_SHARDS, MAX_OUTSIDE_SHARDS);
        let outside_shards = (generator_of_shard.len() as u32).min(wanted).min(servers);
        let mut shard_map =
            Self { shard_of_host: vec![], generator_of_shard, outside_shards, servers, replicas };
        let mut assigned = vec![0; threads.len()];
        for &generator in generator_of_host {
            let (shards, turn) =
                (shard_map.shards_of(generator), &mut assigned[generator as usize]);
            shard_map.shard_of_host.push(shards.start + *turn % shards.len() as u32);
            *turn += 1;
        }
        shard_map
    }

    /// Reassigns each generator's hosts to its threads, so that these get about equal sums of
    /// [`loads`](crate::expected_loads).
    #[must_use]
    pub fn balanced(mut self, loads: &[u32]) -> Self {
        let mut hosts: Vec<_> = loads.iter().zip(0..self.shard_of_host.len()).collect();
        hosts.sort_by_key(|&(&load, _)| Reverse(load));
        let mut sums = vec![0; self.generator_of_shard.len()];
        for (&load, host) in hosts {
            let shards = self.shards_of(self.generator_of(self.shard_of_host[host]));
            let Some(shard) = shards.min_by_key(|&shard| sums[shard as usize]) else { continue };
            sums[shard as usize] += u64::from(load);
            self.shard_of_host[host] = shard;
        }
        self
    }

    /// How many threads suit a machine with this many cores that offers this many connections.
    pub fn threads_for(cores: usize, connections_per_s: f64) -> u32 {
        // About a third of a core. A thread also waits for its core behind the agents that it
        // wakes, and the one with the busiest VM has more than its share.
        const CONNECTIONS_PER_THREAD_S: f64 = 3000.0;
        let wanted = (connections_per_s / CONNECTIONS_PER_THREAD_S).ceil() as u32;
        wanted.clamp(1, (cores as u32 / 2).max(1))
    }

    /// The generators that may come to emulate this VM, and so need its port id.
    pub fn generators_of_vm(&self, plan: &Plan, vm: VmIx) -> BTreeSet<GeneratorIx> {
        plan.hosts_of(vm).map(|host| self.generator_of(self.shard_of_host(host))).collect()
    }

    /// The generators that must hear of this change at once: those of its VM and of its probes.
    pub fn generators_of(&self, plan: &Plan, change: ChangeIx) -> BTreeSet<GeneratorIx> {
        let planned = plan.change(change);
        let probers = planned.probes.iter().flat_map(|probe| [probe.path.from, probe.path.to]);
        let probers = probers.chain(planned.cold.when_active.iter().map(|path| path.from));
        let parties = probers.map(|end| self.party_at(end, change));
        let generators = |party| match party {
            Party::Vm(vm) => self.generators_of_vm(plan, vm),
            Party::Server(_) => BTreeSet::from([self.generator_of(self.home(plan, party))]),
        };
        parties.chain(planned.action.vm().map(Party::Vm)).flat_map(generators).collect()
    }

    pub(crate) fn generator_of(&self, shard: ShardIx) -> GeneratorIx {
        self.generator_of_shard[shard as usize]
    }

    /// The guest at this end of one of a change's probes.
    pub(crate) fn party_at(&self, end: End, change: ChangeIx) -> Party {
        match end {
            End::Vm(vm) => Party::Vm(vm),
            End::Outside(gateway) => Party::Server((change + gateway) % self.servers),
        }
    }

    pub(crate) fn home(&self, plan: &Plan, party: Party) -> ShardIx {
        match party {
            Party::Vm(vm) => self.shard_of_host(plan.vm(vm).host),
            Party::Server(server) => self.outside_shard(server % self.outside_shards),
        }
    }

    pub(crate) fn shard_of_host(&self, host: HostIx) -> ShardIx {
        self.shard_of_host[host as usize]
    }

    /// Whether this shard emulates the agent's first VMs or, for a gateway, some of the outside.
    pub(crate) fn serves(&self, shard: ShardIx, agent: HostIx) -> bool {
        match self.shard_of_host.get(agent as usize) {
            Some(&home) => home == shard,
            None => self.outside_prefix(shard).is_some(),
        }
    }

    /// Outside shards are spaced evenly, so that they fall on different machines.
    fn outside_shard(&self, part: u32) -> ShardIx {
        part * self.shards() / self.outside_shards
    }

    pub(crate) fn shards(&self) -> u32 {
        self.generator_of_shard.len() as u32
    }

    pub(crate) fn shards_of(&self, generator: GeneratorIx) -> Range<ShardIx> {
        let start = self.generator_of_shard.partition_point(|&other| other < generator);
        start as u32..self.generator_of_shard.partition_point(|&other| other <= generator) as u32
    }

    /// The replica of one of the workload's outside servers that a VM calls.
    pub(crate) fn replica(&self, server: u32, caller: Party) -> Party {
        Party::Server(self.replicas.for_caller(server, caller.to_bits()))
    }

    /// How many outside servers there are, with their replicas.
    pub(crate) fn servers(&self) -> u32 {
        self.servers
    }

    pub(crate) fn server_address(&self, server: u32) -> Ipv4Addr {
        let (part, index) = (server % self.outside_shards, server / self.outside_shards);
        (OUTSIDE_BASE.to_bits() + (part << (32 - OUTSIDE_PREFIX)) + index + 1).into()
    }

    /// The prefix of this shard's outside servers, and its length, if it has any.
    pub(crate) fn outside_prefix(&self, shard: ShardIx) -> Option<(Ipv4Addr, u8)> {
        let part = (0..self.outside_shards).find(|&part| self.outside_shard(part) == shard)?;
        Some(((self.server_address(part).to_bits() - 1).into(), OUTSIDE_PREFIX))
    }

    pub(crate) fn server_at(&self, address: Ipv4Addr) -> Option<u32> {
        let offset = address.to_bits().checked_sub(OUTSIDE_BASE.to_bits() + 1)?;
        let (part, index) = (offset >> (32 - OUTSIDE_PREFIX), offset & 0xffff);
        let server = index * self.outside_shards + part;
        (part < self.outside_shards && server < self.servers).then_some(server)
    }
}
