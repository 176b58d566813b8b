//! A busy outside server has several addresses, as it would behind DNS, so that no one thread or
//! machine must carry all of its traffic.
//!
//! A VM always calls the same replica. It therefore needs as many NAT ports for that server as it
//! would with a single address.

use std::ops::Range;

use meshgate_workload::Plan;

/// A replica gets at most about this many connections per second: a sixth of a thread's load.
const CONNECTIONS_PER_REPLICA_S: f64 = 500.0;
const MAX_REPLICAS: u32 = 64;

/// Servers are numbered by rank, and their further replicas follow them all.
#[derive(Clone, Debug)]
pub(crate) struct Replicas {
    servers: u32,
    /// For each of the busiest servers.
    further: Vec<Range<u32>>,
}

impl Replicas {
    pub fn new(plan: &Plan) -> Self {
        let traffic = &plan.spec.traffic;
        let servers = traffic.outside_servers.max(1);
        let weights = (1..=servers).map(|rank| f64::from(rank).powf(-traffic.target_zipf));
        let surge = plan.surges.iter().map(|surge| surge.factor).fold(1.0, f64::max);
        let outbound = traffic.connections_per_s * surge * traffic.mix.outbound_nat;
        let per_weight = outbound / weights.clone().sum::<f64>() / CONNECTIONS_PER_REPLICA_S;
        let counts = weights.map(|weight| ((weight * per_weight).ceil() as u32).min(MAX_REPLICAS));
        let further = counts.take_while(|&count| count > 1).scan(servers, |next, count| {
            let first = std::mem::replace(next, *next + count - 1);
            Some(first..*next)
        });
        Self { servers, further: further.collect() }
    }

    pub fn addresses(&self) -> u32 {
        self.further.last().map_or(self.servers, |last| last.end)
    }

    pub fn for_caller(&self, server: u32, caller: u32) -> u32 {
        let Some(further) = self.further.get(server as usize) else { return server };
        let choice = (caller.wrapping_mul(0x9e37_79b9) >> 16) as usize % (further.len() + 1);
        further.clone().nth(choice).unwrap_or(server)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use crate::{ShardMap, call::Party, tests::plan};

    #[test]
    fn the_busiest_server_is_played_on_many_machines_and_none_without_hosts() {
        let machines_of_busiest = |rate| {
            let plan = plan("", &[rate, "traffic.outside_servers=1000"]);
            let threads: Vec<_> = (0..15).map(|machine| if machine < 3 { 0 } else { 2 }).collect();
            let shard_map = ShardMap::new(&plan, &Vec::from_iter(3..15), &threads);
            let replicas = (0..200).map(|vm| shard_map.replica(0, Party::Vm(vm)));
            replicas
                .map(|it| shard_map.generator_of(shard_map.home(&plan, it)))
                .collect::<BTreeSet<_>>()
        };
        assert_eq!(machines_of_busiest("traffic.connections_per_s=1000"), [3].into());
        let spread = machines_of_busiest("traffic.connections_per_s=250000");
        assert!(spread.len() >= 9 && spread.first() >= Some(&3), "{spread:?}");
    }
}
