//! When each timed write reached this machine's relays, gateways and hosts.

use std::collections::{BTreeMap, HashMap};

use meshgate_launcher::{Cluster, Role};
use meshgate_workload::{HostIx, Micros};
use serde::{Deserialize, Serialize};

use crate::{clock::Clock, link::Ack};

/// The times of a machine's hosts are thinned to about this many for each write.
const KEPT_HOSTS: usize = 20;

/// Those of one write. Agents that were down or cut off are left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Arrivals {
    /// When each relay had it, and when it had sent it on.
    pub relays: Vec<(Micros, Micros)>,
    pub gateways: Vec<Micros>,
    /// At the host that it placed a VM on.
    pub own_host: Option<Micros>,
    /// If every host needs it: a time, and how many hosts applied it since the one before. In order.
    pub hosts: Vec<(Micros, u32)>,
}

/// By index into the acknowledgements.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AllArrivals(pub BTreeMap<u32, Arrivals>);

impl AllArrivals {
    pub(super) fn note(&mut self, index: usize, ack: &Ack, agent: (HostIx, Role), at: Micros) {
        let Some(timed) = ack.timed else { return };
        let is_own = ack.needed_by == Some(agent.0);
        if is_own || agent.1 == Role::Gateway || timed.needs_every_host {
            let arrivals = self.0.entry(index as u32).or_default();
            match agent.1 {
                Role::Gateway => arrivals.gateways.push(at),
                _ if is_own => arrivals.own_host = Some(at),
                _ => arrivals.hosts.push((at, 1)),
            }
        }
    }

    /// Adds what the relays have logged, and thins the hosts. This blocks.
    pub(super) fn complete(&mut self, acks: &[Ack], cluster: &Cluster, clock: Clock) {
        let mut by_revision = HashMap::<_, Vec<u32>>::new();
        for (index, ack) in (0..).zip(acks) {
            ack.timed.inspect(|it| by_revision.entry(it.revision).or_default().push(index));
        }
        let relays = cluster.processes().filter(|id| id.role == Role::Relay);
        for record in relays.flat_map(|id| cluster.commit_log(id)) {
            let times = (clock.at_unix(record.came_unix_us), clock.at_unix(record.sent_unix_us));
            for &index in by_revision.get(&record.revision).into_iter().flatten() {
                self.0.entry(index).or_default().relays.push(times);
            }
        }
        self.0.values_mut().for_each(|arrivals| thin(&mut arrivals.hosts));
    }
}

/// The first and the last stay as they are. The others can only look later.
fn thin(hosts: &mut Vec<(Micros, u32)>) {
    hosts.sort_unstable();
    let Some((&first, rest)) = hosts.split_first() else { return };
    let chunks = rest.chunks(rest.len().div_ceil(KEPT_HOSTS).max(1));
    let rest = chunks.map(|chunk| (chunk[chunk.len() - 1].0, chunk.len() as u32));
    *hosts = std::iter::once(first).chain(rest).collect();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thinning_keeps_the_first_the_last_and_the_count() {
        let mut hosts: Vec<_> = (1..=4000).rev().map(|at| (at, 1)).collect();
        thin(&mut hosts);
        assert_eq!((hosts.len(), hosts[0].0, hosts[KEPT_HOSTS].0), (KEPT_HOSTS + 1, 1, 4000));
        assert_eq!(hosts.iter().map(|it| it.1).sum::<u32>(), 4000);
    }
}
