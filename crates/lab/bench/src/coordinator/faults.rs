//! Watches each fault, to tell the generators whom it hits and when it is over. The machines
//! inflict it themselves.

use std::{cmp::Reverse, ops::Range, time::Duration};

use meshgate_guests::Notice;
use meshgate_workload::{Fault, FaultKind, HostIx, Micros, Plan, SECOND, Victims, spec::Target};

use super::Stage;
use crate::link::{Down, Observation, Span};

/// How long before a fault its victims are named.
const FORESIGHT: Micros = SECOND * 3 / 10;
/// How long an election is waited for, if the store has no leader when one is to be hit.
const ELECTION_TIMEOUT: Micros = 5 * SECOND;
/// If an outage lasts this much longer than its fault, the rest of it excuses nothing.
const RECOVERY_TIMEOUT: Micros = 60 * SECOND;
const POLL: Duration = Duration::from_millis(20);

pub(super) struct Watch<'a> {
    pub stage: &'a Stage<'a>,
    pub fault: u32,
}

impl Watch<'_> {
    /// Returns when no host had a path to a store majority, if the fault does that.
    pub async fn keep(self) -> Option<Span> {
        let (Stage { site, notifier, board, clock, .. }, fault) = (self.stage, self.fault);
        let planned = &site.plan.faults[fault as usize];
        clock.until(planned.at.saturating_sub(FORESIGHT)).await;
        let agents = self.name_victims(planned).await;
        board.send_modify(|board| board.victims[fault as usize] = agents.clone());
        notifier.tell_all(Notice::FaultBegan { fault, agents, at: planned.at });

        let mut news = board.subscribe();
        let mut over = news
            .wait_for(|board| board.fault_over(fault).is_some())
            .await
            .ok()?
            .fault_over(fault)?;
        let outage = is_outage(&site.plan, planned);
        if outage {
            while !self.stage.api_driver.can_read().await && clock.now() < over + RECOVERY_TIMEOUT {
                tokio::time::sleep(POLL).await;
            }
            over = clock.now();
        }
        if planned.is_power_cut() {
            return Some(self.await_talk(planned).await);
        }
        notifier.tell_all(Notice::FaultEnded { fault, at: over });
        outage.then_some((planned.at, over))
    }

    /// A power cut excuses lost packets until every VM talks again, and late changes until the API answers too.
    async fn await_talk(&self, planned: &Fault) -> Span {
        let Stage { site, notifier, board, clock, api_driver, .. } = self.stage;
        while !board.borrow().all_talk() && clock.now() < site.plan.end_at {
            tokio::time::sleep(POLL).await;
        }
        notifier.tell_all(Notice::FaultEnded { fault: self.fault, at: clock.now() });
        while !api_driver.can_read().await && clock.now() < planned.until + RECOVERY_TIMEOUT {
            tokio::time::sleep(POLL).await;
        }
        (planned.at, clock.now())
    }

    async fn name_victims(&self, planned: &Fault) -> Vec<HostIx> {
        let tell = |seen| self.stage.hub.tell_all(Down::Observation { fault: self.fault, seen });
        match &planned.victims {
            Victims::Agents(agents) => return agents.clone(),
            Victims::Busiest { among, count } => {
                let agents = self.busiest(planned, among.clone(), *count as usize);
                tell(Observation::Busiest(agents.clone()));
                return agents;
            }
            Victims::Control(Target::StoreLeader | Target::Zone) => {
                tell(Observation::Leader(self.leader(planned).await))
            }
            Victims::Control(_) => {}
        }
        Vec::new()
    }

    /// Leaves out the agents that are under another fault.
    fn busiest(&self, planned: &Fault, among: Range<HostIx>, count: usize) -> Vec<HostIx> {
        let board = self.stage.board.borrow();
        let faults = self.stage.site.plan.faults.iter().zip(&board.victims);
        let others = faults.filter(|(other, _)| {
            other.until > planned.at && !matches!(other.kind, FaultKind::Lose(_))
        });
        let held: Vec<_> = others.flat_map(|(_, victims)| victims).collect();
        let connections = board.connections_by_agent();
        let mut agents: Vec<_> = among.filter(|agent| !held.contains(&agent)).collect();
        agents.sort_by_key(|agent| Reverse(connections.get(agent)));
        agents.truncate(count);
        agents
    }

    async fn leader(&self, planned: &Fault) -> usize {
        while self.stage.clock.now() < planned.at + ELECTION_TIMEOUT {
            if let Some(leader) = self.stage.cluster.store_leader().await {
                return leader.index;
            }
            tokio::time::sleep(POLL).await;
        }
        0
    }
}

/// Whether this fault, with any that it overlaps, leaves no path to a store majority.
fn is_outage(plan: &Plan, fault: &Fault) -> bool {
    let replicas = plan.spec.fleet.store_replicas;
    let members = |fault: &Fault| match fault.victims {
        Victims::Control(Target::StoreLeader) => 1,
        Victims::Control(Target::Zone) => replicas.div_ceil(plan.spec.fleet.zones),
        Victims::Control(Target::StoreMinority) => replicas / 2,
        Victims::Control(Target::StoreMajority | Target::StoreAll | Target::ControlAll) => replicas,
        _ => 0,
    };
    let meanwhile =
        plan.faults.iter().filter(|other| other.at <= fault.at && fault.at <= other.until);
    members(fault) > 0 && meanwhile.map(members).sum::<u32>() > replicas / 2
}
