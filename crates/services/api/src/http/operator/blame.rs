//! Which machines a status should name. One fault shows on many, and only its own machine needs mending.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::Revision;
use meshgate_wire::operator::{Agent, Relay, Status};

/// The promise: a connected host applies a change within this.
pub const MAX_LAG_MS: u64 = 3000;

pub fn is_behind(agent: &Agent) -> bool {
    u64::from(agent.lag_ms) > MAX_LAG_MS
}

fn is_fresh(relay: &Relay) -> bool {
    relay.connected && relay.stale_ms <= MAX_LAG_MS
}

/// One that has yet to read the store admits no agent.
fn admits_agents(relay: &Relay) -> bool {
    is_fresh(relay) || relay.connected && relay.revision > Revision::ZERO
}

pub struct Blame<'a> {
    /// This server has lost the store, which a relay still has.
    pub is_own_link_cut: bool,
    /// Nobody has the store, so no relay is at fault for that.
    pub is_store_down: bool,
    /// Nothing is known of any agent.
    pub are_relays_down: bool,
    /// Hosts are then right to reach none.
    pub are_gateways_down: bool,
    /// Those with several agents, most of which are behind, while most others are not.
    pub slow_relays: BTreeSet<&'a str>,
    /// The hosts that several others send to in vain.
    pub unreachable: BTreeSet<&'a str>,
    /// The other hosts that one sends to in vain, each after its sender.
    pub cuts: Vec<(&'a str, &'a str)>,
}

impl<'a> Blame<'a> {
    pub fn of(status: &'a Status) -> Self {
        let Status { relays, gateways, hosts, .. } = status;
        let lacks_store = status.stale_ms.is_none_or(|stale| stale > MAX_LAG_MS);
        let has_fresh_relay = relays.iter().any(is_fresh);
        let is_serving = |gateway: &Agent| gateway.connected && gateway.trouble.is_none();

        let mostly_lag = |agents: Vec<&Agent>| {
            agents.len() > 1 && 2 * agents.iter().filter(|it| is_behind(it)).count() > agents.len()
        };
        let is_slow = |address: &&str| {
            let all = gateways.iter().chain(hosts).filter(|it| it.connected);
            let (own, others) = all.partition(|it| it.relay.as_deref() == Some(address));
            mostly_lag(own) && !mostly_lag(others)
        };

        let names = BTreeMap::from_iter(hosts.iter().map(|it| (it.id, it.name.as_str())));
        let cut =
            |from: &'a Agent| Some((&*from.name, *names.get(&from.warnings.unreached_host?)?));
        let (mut cuts, mut seen) = (Vec::from_iter(hosts.iter().filter_map(cut)), BTreeSet::new());
        let unreachable =
            BTreeSet::from_iter(cuts.iter().map(|it| it.1).filter(|to| !seen.insert(*to)));
        cuts.retain(|(from, to)| !unreachable.contains(from) && !unreachable.contains(to));

        Self {
            is_own_link_cut: lacks_store && has_fresh_relay,
            is_store_down: lacks_store && !has_fresh_relay,
            are_relays_down: !relays.is_empty() && !relays.iter().any(admits_agents),
            are_gateways_down: !gateways.is_empty() && !gateways.iter().any(is_serving),
            slow_relays: relays.iter().map(|it| it.address.as_str()).filter(is_slow).collect(),
            unreachable,
            cuts,
        }
    }
}
