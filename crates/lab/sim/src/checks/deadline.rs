//! Every connected agent has a change within 3 s. The time runs from the commit, which comes
//! before the acknowledgement.
//!
//! An agent counts as connected if, for all of that time, it runs, the store keeps its majority
//! (elections apart), and some one relay works and can be reached. Its own relay may fail.

use meshgate_model::{TenantId, Version};
use meshgate_sync::timing::Now;

use super::{Verdict, order::Order, require};
use crate::{
    scenario::{Fault, Node, STORM_BEGINS, Scenario, ms},
    workload::History,
};

/// The promise's own figure, so that no change to the system's timers can move it.
pub const LIMIT: Now = ms(3_000);

/// Call it [`LIMIT`] after the commit.
pub fn check(
    (tenant, version): (TenantId, Version),
    now: Now,
    scenario: &Scenario,
    history: &History,
    order: &Order,
) -> Verdict {
    let fleet = scenario.fleet;
    let faults: Vec<_> = scenario.faults_in((now - LIMIT).max(STORM_BEGINS)..now).collect();
    for agent in fleet.agents() {
        let is_clear = |relay| !faults.iter().any(|fault| hinders(fault, agent, relay));
        let held = order.held(agent, tenant);
        let has_use = held.is_some()
            || tenant == TenantId::FLEET
            || fleet.is_gateway(agent)
            || history.since(tenant, version).iter().all(|state| state.is_placed_on(agent));
        let is_late = held < Some(version) && has_use && (0..fleet.relays).any(is_clear);
        require!(!is_late, "deadline", "agent {agent} has {tenant} at {held:?}, not {version}");
    }
    Ok(())
}

fn hinders(fault: &Fault, agent: usize, relay: usize) -> bool {
    let (agent, relay) = (Node::Agent(agent), Node::Relay(relay));
    match fault {
        Fault::Kill(node, _) | Fault::Pause(node) | Fault::Compaction(node) => {
            [agent, relay].contains(node)
        }
        Fault::Cut(pairs) => {
            [(agent, relay), (relay, agent), (Node::Store, relay), (relay, Node::Store)]
                .iter()
                .any(|pair| pairs.contains(pair))
        }
        Fault::Lag(agents, ..) => agents.contains(&agent),
        Fault::NoMajority => true,
        Fault::Election
        | Fault::Lose(_)
        | Fault::Delay(_)
        | Fault::Straggle(_)
        | Fault::LostReplies
        | Fault::NoUplink(_)
        | Fault::Disk(..)
        | Fault::FullLinks(_)
        | Fault::SlowLink(..)
        | Fault::Backlog(_)
        | Fault::Restore => false,
    }
}
