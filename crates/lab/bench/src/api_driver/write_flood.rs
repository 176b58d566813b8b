//! The `write_flood` event: projects of its own write faster than the store can take, and never retry.
//!
//! It has its own threads and connections, as another customer would, so that the plan's changes do
//! not wait for it inside the benchmark.

use std::{
    num::NonZero,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use meshgate_client::{Client, Request};
use meshgate_launcher::Cluster;
use meshgate_workload::{Micros, Plan, SECOND, micros, spec::Event};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::{sync::oneshot, task::JoinSet, time::sleep};

use super::{AttemptResult, http2::Http2};
use crate::{clock::Clock, report::Spread};

/// The projects rename this many networks among them, so that few writes in one transaction are to the same record.
const NETWORKS: usize = 2048;
const MIN_NETWORKS_PER_PROJECT: usize = 16;
/// For each server. It is more than one queues, and fewer than it lets its clients have under way.
const MAX_CALLS_AT_ONCE: usize = 12_000;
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
            let (flood, admin, ca_file) =
                (self.clone(), cluster.admin().clone(), cluster.ca_file());
            let (sender, calls) = oneshot::channel();
            thread::spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
                let calls = runtime.ok()?.block_on(flood.send(&admin, &ca_file, clock, threads));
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
    async fn send(
        &self,
        admin: &Client,
        ca_file: &Path,
        clock: Clock,
        threads: usize,
    ) -> Vec<Call> {
        clock.until(self.at.saturating_sub(SECOND)).await;
        let open = |url: &String| {
            let url = url.clone();
            async move { Http2::open(&url, ca_file, admin.token(), MAX_CALLS_AT_ONCE / threads).await }
        };
        let servers: Vec<_> =
            join_all(admin.urls().iter().map(open)).await.into_iter().flatten().collect();
        clock.until(self.at).await;
        let (mut calls, mut running, mut last) = (Vec::new(), JoinSet::new(), self.at);
        let (per_micro, mut due) = (self.writes_per_s / threads as f64 / 1e6, 0.0);
        while last < self.until {
            sleep(Duration::from_millis(1)).await;
            let passed = clock.now().saturating_sub(last);
            last += passed;
            due += per_micro * passed.min(MAX_LAG) as f64;
            calls.extend(std::iter::from_fn(|| running.try_join_next()).flatten());
            running.extend((0..due as usize).filter_map(|_| self.rename(&servers)));
            due = due.fract();
        }
        calls.extend(running.join_all().await);
        calls
    }

    fn rename(&self, servers: &[Http2]) -> Option<impl Future<Output = Call> + use<>> {
        let project = rand::random_range(0..self.projects.len());
        let networks = &self.projects[project];
        let body = json!({"network": {"name": rand::random::<u32>().to_string()}});
        let request = Request::put(&networks[rand::random_range(0..networks.len())], &body);
        let (sent, reply) =
            (Instant::now(), servers[project.checked_rem(servers.len())?].send(request)?);
        Some(
            async move { Call { project, fate: reply.await, ms: sent.elapsed().as_secs_f64() * 1e3 } },
        )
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
