//! The `write_flood` event: projects of its own write faster than the store can take, and never retry.
//!
//! It has its own threads and connections, as another customer would, so that the plan's changes do
//! not wait for it inside the benchmark.

use std::{
    num::NonZero,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use meshgate_client::{Client, Outcome, Request};
use meshgate_launcher::Cluster;
use meshgate_workload::{Micros, Plan, micros, spec::Event};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::{sync::oneshot, task::JoinSet, time::sleep};

use super::AttemptResult;
use crate::{clock::Clock, report::Spread};

/// The projects rename this many networks among them, so that few writes in one transaction are to the same record.
const NETWORKS: usize = 2048;
const MIN_NETWORKS_PER_PROJECT: usize = 16;
/// Each takes a connection. It is more than a server queues, and fewer than it keeps open.
const MAX_CALLS_AT_ONCE: usize = 18_000;
/// A thread that has fallen further behind than this does not catch up.
const MAX_LAG: Micros = 10_000;
const CORES_PER_THREAD: usize = 4;
const PROJECTS_AT_ONCE: usize = 64;

/// One event, ready to be played.
pub(crate) struct WriteFlood {
    at: Micros,
    until: Micros,
    writes_per_s: f64,
    /// The paths of each project's networks.
    projects: Vec<Vec<String>>,
}

/// What became of its writes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FloodResult {
    pub at: Micros,
    pub until: Micros,
    pub saved_by_project: Vec<u64>,
    pub saved_ms: Spread,
    pub refused_ms: Spread,
    pub unknown: u64,
}

impl WriteFlood {
    /// Makes the projects of each of the plan's floods.
    pub async fn prepare(plan: &Plan, admin: &Client) -> Result<Vec<Arc<Self>>> {
        let mut floods = Vec::new();
        for (index, event) in plan.spec.events.iter().enumerate() {
            let Event::WriteFlood { at_s, projects, writes_per_s, for_s } = *event else {
                continue;
            };
            let at = plan.warm_at + micros(at_s);
            let networks = (NETWORKS / projects as usize).max(MIN_NETWORKS_PER_PROJECT);
            let make = |project| make_project(admin, format!("flood-{index}-{project}"), networks);
            let projects = stream::iter(0..projects).map(make).buffered(PROJECTS_AT_ONCE);
            let (projects, until) = (projects.try_collect().await?, at + micros(for_s));
            floods.push(Arc::new(Self {
                at,
                until: until.min(plan.end_at),
                writes_per_s,
                projects,
            }));
        }
        floods.retain(|flood| flood.at < flood.until);
        Ok(floods)
    }

    pub async fn play(self: Arc<Self>, cluster: &Cluster, clock: Clock) -> FloodResult {
        let threads =
            thread::available_parallelism().map_or(1, NonZero::get).div_ceil(CORES_PER_THREAD);
        let start = |_| {
            let (flood, client) = (self.clone(), cluster.admin_with_own_connections());
            let (sender, calls) = oneshot::channel();
            thread::spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
                let calls = runtime.ok()?.block_on(flood.send(client.ok()?, clock, threads));
                sender.send(calls).ok()
            });
            calls
        };
        let calls: Vec<_> =
            join_all((0..threads).map(start)).await.into_iter().flatten().flatten().collect();
        let times =
            |fate| Spread::of(calls.iter().filter(|call| call.fate == fate).map(|call| call.ms));
        let mut saved_by_project = vec![0; self.projects.len()];
        for call in calls.iter().filter(|call| call.fate == AttemptResult::Saved) {
            saved_by_project[call.project] += 1;
        }
        FloodResult {
            at: self.at,
            until: self.until,
            saved_by_project,
            saved_ms: times(AttemptResult::Saved),
            refused_ms: times(AttemptResult::Refused),
            unknown: times(AttemptResult::Unknown).count,
        }
    }

    /// One thread's part. What it cannot send on time, it leaves out.
    async fn send(&self, client: Client, clock: Clock, threads: usize) -> Vec<Call> {
        clock.until(self.at).await;
        let (mut calls, mut running, mut last) = (Vec::new(), JoinSet::new(), self.at);
        let (per_micro, mut due) = (self.writes_per_s / threads as f64 / 1e6, 0.0);
        while last < self.until {
            sleep(Duration::from_millis(1)).await;
            let passed = clock.now().saturating_sub(last);
            last += passed;
            due += per_micro * passed.min(MAX_LAG) as f64;
            calls.extend(std::iter::from_fn(|| running.try_join_next()).flatten());
            let room = (MAX_CALLS_AT_ONCE / threads).saturating_sub(running.len());
            for _ in 0..(due as usize).min(room) {
                running.spawn(self.rename(client.clone()));
            }
            due = due.fract();
        }
        calls.extend(running.join_all().await);
        calls
    }

    fn rename(&self, client: Client) -> impl Future<Output = Call> + use<> {
        let project = rand::random_range(0..self.projects.len());
        let networks = &self.projects[project];
        let body = json!({"network": {"name": rand::random::<u32>().to_string()}});
        let request = Request::put(&networks[rand::random_range(0..networks.len())], &body);
        async move {
            let sent = Instant::now();
            let fate = match client.attempt(project, &request).await {
                Outcome::Saved(_) => AttemptResult::Saved,
                Outcome::Refused(_) => AttemptResult::Refused,
                Outcome::Unknown(_) => AttemptResult::Unknown,
            };
            Call { project, fate, ms: sent.elapsed().as_secs_f64() * 1e3 }
        }
    }
}

struct Call {
    project: usize,
    fate: AttemptResult,
    ms: f64,
}

async fn make_project(admin: &Client, project: String, networks: usize) -> Result<Vec<String>> {
    let body = json!({"networks": vec![json!({"project_id": project}); networks]});
    let made: Value = admin.call(Request::post("/v2.0/networks?fields=id", &body)).await?.json()?;
    let path = |network: &Value| Some(format!("/v2.0/networks/{}", network["id"].as_str()?));
    let paths = made["networks"].as_array().and_then(|all| all.iter().map(path).collect());
    paths.context("the API gave no ids for a flood's networks")
}
