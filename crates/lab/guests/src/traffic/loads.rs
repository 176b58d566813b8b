//! How much traffic each host is to carry, so that machines and threads can get equal shares.
//!
//! Traffic is skewed: the busiest VM has as much as a thousand others. With equal numbers of hosts,
//! a machine that happens to get two such VMs has twice the packets of the rest.

use std::sync::Arc;

use meshgate_workload::{Plan, VmIx};

use super::{Offer, Origin, Traffic};
use crate::{ShardMap, oracle::Facts, world::World};

/// About how many connections are drawn.
const SAMPLE: f64 = 200_000.0;
/// A VM that moves counts on this many of its hosts, since it is their peaks that matter.
const HOSTS_COUNTED: usize = 2;
/// A host without traffic still costs memory and config: this many times less than the average
/// host.
const IDLE_DIVISOR: u32 = 5;

/// For each host, a number above 0 in proportion to its expected load. Every machine gets the same.
pub fn expected_loads(plan: &Arc<Plan>) -> Vec<u32> {
    let hosts = plan.spec.fleet.hosts;
    let world =
        Arc::new(World::new(plan.clone(), ShardMap::new(plan, &vec![0; hosts as usize], &[1])));
    let (traffic, facts) = (Traffic::new(world.clone()), Facts::new(world.clone()));
    let until = SAMPLE / plan.spec.traffic.connections_per_s * 1e6;
    let mut loads = vec![0; hosts as usize];
    let mut count =
        |vm: VmIx| plan.hosts_of(vm).take(HOSTS_COUNTED).for_each(|host| loads[host as usize] += 1);
    let servers = (0..world.shard_map.servers()).map(Origin::Server);
    for origin in (0..hosts).map(Origin::Host).chain(servers) {
        let mut stream = traffic.stream(origin);
        while let Some(at) = traffic.next_arrival(&mut stream).filter(|&at| (at as f64) < until) {
            if let Some(Offer::Allowed(call, _)) = traffic.offer(&mut stream, at, &facts) {
                call.vms().for_each(&mut count);
            }
        }
    }
    let idle = (loads.iter().sum::<u32>() / hosts / IDLE_DIVISOR).max(1);
    loads.into_iter().map(|load| load + idle).collect()
}
