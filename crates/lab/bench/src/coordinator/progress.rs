//! How far each machine has come.

use std::{collections::BTreeMap, convert::Infallible};

use meshgate_guests::Progress;
use meshgate_workload::{HostIx, Micros, SECOND};
use tokio::sync::watch;

use super::Stage;
use crate::{
    api_driver::AttemptResult,
    clock::seconds,
    link::{Down, Hub, Reports, Up},
    site::Site,
};

const LINE_PERIOD: Micros = 5 * SECOND;

/// The latest that the machines have said.
pub(super) struct ProgressTable {
    heartbeats: Vec<Progress>,
    /// For each fault, when each machine that has done so undid it.
    undone: Vec<Vec<Micros>>,
    /// For each fault, the agents that it hits, once they are named.
    pub victims: Vec<Vec<HostIx>>,
}

impl ProgressTable {
    pub fn new(site: &Site) -> Self {
        let faults = site.plan.faults.len();
        let heartbeats = vec![Progress::default(); site.machines()];
        Self { heartbeats, undone: vec![Vec::new(); faults], victims: vec![Vec::new(); faults] }
    }

    pub fn all_idle(&self) -> bool {
        self.heartbeats.iter().all(|heartbeat| heartbeat.idle)
    }

    /// Whether every VM has been answered since the last power cut.
    pub fn all_talk(&self) -> bool {
        self.sum(|heartbeat| heartbeat.unanswered) == 0
    }

    /// When the last machine undid this fault, if all have.
    pub fn fault_over(&self, fault: u32) -> Option<Micros> {
        let times = &self.undone[fault as usize];
        times.iter().copied().max().filter(|_| times.len() == self.heartbeats.len())
    }

    pub fn last_fault_over(&self) -> Option<Micros> {
        self.undone.iter().flatten().copied().max()
    }

    pub fn connections_by_agent(&self) -> BTreeMap<HostIx, u64> {
        let mut sums = BTreeMap::new();
        for &(agent, connections) in
            self.heartbeats.iter().flat_map(|heartbeat| &heartbeat.by_agent)
        {
            *sums.entry(agent).or_default() += connections;
        }
        sums
    }

    fn sum(&self, of: impl Fn(&Progress) -> u64) -> u64 {
        self.heartbeats.iter().map(of).sum()
    }
}

/// Keeps the board current, and passes on what one machine has for another, until a machine fails.
pub(super) async fn follow(
    reports: &mut Reports,
    hub: &Hub,
    board: &watch::Sender<ProgressTable>,
) -> anyhow::Error {
    loop {
        match reports.next().await {
            Ok((machine, Up::Heartbeat(heartbeat))) => {
                board.send_modify(|board| board.heartbeats[machine] = heartbeat)
            }
            Ok((_, Up::FaultOver { fault, at })) => {
                board.send_modify(|board| {
                    board
                        .undone
                        .get_mut(fault as usize)
                        .into_iter()
                        .for_each(|times| times.push(at))
                });
            }
            Ok((_, Up::Forward { machine, notice })) => {
                hub.tell(machine, Down::Notices(vec![notice]))
            }
            Ok(_) => {}
            Err(error) => return error,
        }
    }
}

/// Prints a line now and then, with the events that began meanwhile.
pub(super) async fn show(stage: &Stage<'_>) -> Infallible {
    let spec = &stage.site.plan.spec;
    eprintln!(
        "opening standing connections, then {} s of warm-up and {} s of run",
        spec.warmup_s, spec.duration_s
    );
    eprintln!("   time      offered    completed   retried     writes  violations");
    let mut at = 0;
    loop {
        at += LINE_PERIOD;
        stage.clock.until(at).await;
        let now_s = seconds(at) - spec.warmup_s;
        let lately = now_s - seconds(LINE_PERIOD)..now_s.min(spec.duration_s);
        let began = spec.events.iter().filter(|event| lately.contains(&event.at_s()));
        let began: Vec<_> = began.map(|event| format!("  [{}]", event.label())).collect();
        let saved = stage
            .api_driver
            .journal
            .lock()
            .attempts
            .iter()
            .filter(|a| a.result == AttemptResult::Saved)
            .count();
        let board = stage.board.borrow();
        eprintln!(
            "{now_s:>5.0} s {:>12} {:>12} {:>9} {saved:>10} {:>11}{}",
            board.sum(|heartbeat| heartbeat.offered),
            board.sum(|heartbeat| heartbeat.completed),
            board.sum(|heartbeat| heartbeat.retried),
            board.sum(|heartbeat| heartbeat.violations),
            began.concat(),
        );
    }
}
