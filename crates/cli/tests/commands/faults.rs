//! The launcher's faults do what they say. What Meshgate makes of them is tested elsewhere.

use std::{cell::Cell, time::Duration};

use meshgate_client::{Outcome, Request};
use meshgate_launcher::{
    ApplyRecord, Cluster, Disk, Fault, Layout, Loopback, Options, PortRange, ProcessId, Role,
    Secret, Shape,
};
use meshgate_wire::admin::{Answer, Query};
use serde_json::json;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(60);

/// One cluster on several "machines", each with an address and a folder of its own.
struct Lab {
    machines: Vec<Cluster>,
    _homes: Vec<(Loopback, TempDir)>,
}

impl Lab {
    async fn start(count: usize) -> Self {
        let homes: Vec<_> =
            (0..count).map(|_| (Loopback::any().unwrap(), TempDir::new().unwrap())).collect();
        let machines: Vec<_> = homes.iter().map(|(address, _)| address.machine()).collect();
        let layout = Layout::plan(&Shape::new(3, 2, 3), &machines, PortRange::default()).unwrap();
        let starts = homes.iter().enumerate().map(|(machine, (_, dir))| {
            let plain = Options::new(layout.clone(), dir.path(), Secret::new("shared")).unwrap();
            Cluster::start(Options {
                machine,
                apply_logs: true,
                agent_faults: true,
                control_cuts: true,
                ..plain
            })
        });
        Self { machines: futures_util::future::try_join_all(starts).await.unwrap(), _homes: homes }
    }

    async fn begin(&self, fault: &Fault) {
        for machine in &self.machines {
            machine.begin(fault).await.unwrap();
        }
    }

    async fn end(&self, fault: &Fault) {
        for machine in &self.machines {
            machine.end(fault).await.unwrap();
        }
    }
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, wait).await.unwrap_or_else(|_| panic!("gave up on: {what}"));
}

fn write() -> Request {
    Request::post("/v2.0/networks", &json!({"network": {}}))
}

async fn is_connected(cluster: &Cluster, agent: ProcessId) -> bool {
    matches!(cluster.ask(agent, &Query::Versions).await, Ok(Answer::Versions(v)) if v.connected)
}

#[tokio::test(flavor = "multi_thread")]
async fn control_processes_on_three_machines_are_cut_off_and_come_back() {
    let lab = Lab::start(3).await;
    let (cluster, admin) = (&lab.machines[0], lab.machines[0].admin());
    let found = Cell::new(None);
    eventually("a leader", async || {
        found.set(cluster.store_leader().await);
        found.get().is_some()
    })
    .await;
    let leader = found.get().unwrap();
    let cut = Fault::Cut { victims: vec![leader, Role::Api.at(0)] };
    lab.begin(&cut).await;
    eventually("another leader", async || {
        cluster.store_leader().await.is_some_and(|l| l != leader)
    })
    .await;
    eventually("a write", async || matches!(admin.attempt(1, &write()).await, Outcome::Saved(_)))
        .await;
    assert!(!matches!(admin.attempt(0, &write()).await, Outcome::Saved(_)));

    lab.end(&cut).await;
    eventually("api-0 writes", async || {
        matches!(admin.attempt(0, &write()).await, Outcome::Saved(_))
    })
    .await;
    eventually("all is well", async || admin.status().await.is_ok_and(|s| s.problems.is_empty()))
        .await;
    assert!(cluster.store_watches().await > 0);
    assert!(lab.machines.iter().all(|machine| machine.crashes().is_empty()));
}

#[tokio::test(flavor = "multi_thread")]
async fn overlapping_faults_on_an_agent_each_hold_until_they_end() {
    let lab = Lab::start(1).await;
    let (cluster, host) = (&lab.machines[0], Role::Host.at(0));
    let (cut, pause) = (Fault::Cut { victims: vec![host] }, Fault::Pause { victims: vec![host] });
    let kill = Fault::Kill { victims: vec![host, Role::Store.at(1)], disk: Disk::Empty };
    let cpu_before = cluster.cpu_time().await.unwrap();

    lab.begin(&pause).await;
    lab.begin(&cut).await;
    assert!(
        tokio::time::timeout(Duration::from_millis(300), is_connected(cluster, host))
            .await
            .is_err()
    );
    lab.begin(&kill).await;
    lab.end(&pause).await;
    assert_eq!(cluster.pid(host), None);
    let cpu_after = cluster.cpu_time().await.unwrap();
    assert!(
        cpu_before.iter().all(|(role, before)| !before.is_zero() && cpu_after[role] >= *before)
    );

    lab.end(&kill).await;
    eventually("it is still cut off", async || !is_connected(cluster, host).await).await;
    lab.end(&cut).await;
    eventually("it reconnects", async || is_connected(cluster, host).await).await;
    let log = cluster.apply_log(host).unwrap();
    let starts =
        log.iter().filter(|r| matches!(r, ApplyRecord::Started { disk_accepted: false, .. }));
    assert_eq!(starts.count(), 2);
    assert_eq!(cluster.pss_bytes().await.unwrap().len(), 12);
    assert!(cluster.crashes().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slowed_agent_is_stopped_and_woken_in_turn_and_a_pause_outlasts_that() {
    let lab = Lab::start(1).await;
    let (cluster, host) = (&lab.machines[0], Role::Host.at(0));
    let stat = format!("/proc/{}/stat", cluster.pid(host).unwrap());
    let is_stopped = async || std::fs::read_to_string(&stat).unwrap().contains(") T ");
    let pause = Fault::Pause { victims: vec![host] };
    let watch = async {
        eventually("it is stopped", &is_stopped).await;
        eventually("it still answers", async || is_connected(cluster, host).await).await;
        lab.begin(&pause).await;
    };
    let until = std::time::Instant::now() + Duration::from_secs(3);
    tokio::join!(cluster.slow(vec![host], 10.0, until), watch).0.unwrap();
    eventually("it stays paused", &is_stopped).await;
    lab.end(&pause).await;
    assert!(is_connected(cluster, host).await);
}
