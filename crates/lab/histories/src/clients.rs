//! Clients that rename a few networks and race for public addresses, through every API server.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meshgate_client::{Client, Outcome, Request};
use meshgate_launcher::Cluster;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::operation::{Kind, Operation, Verdict};

const PROJECTS: usize = 4;
const NETWORKS: usize = 8;
/// Within the public network's subnet.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 1, 0);
/// For how long all claims go for the same address.
const RACE: Duration = Duration::from_millis(100);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);
const LONGEST_THINK_MS: u64 = 20;

pub struct Objects {
    api: Client,
    public_network: String,
    networks: Vec<String>,
    origin: Instant,
}

/// How a request is sent.
#[derive(Clone, Copy)]
enum Manner {
    Once(Duration),
    /// Repeated under one idempotency key, through one server after another.
    Settled(Duration),
}

const PATIENT: Manner = Manner::Settled(Duration::from_secs(6));

impl Objects {
    pub async fn create(cluster: &Cluster) -> Result<(Self, Vec<Operation>)> {
        let mut objects = Self {
            api: cluster.admin().clone(),
            public_network: cluster.public_network().await?,
            networks: Vec::new(),
            origin: Instant::now(),
        };
        let mut history = Vec::new();
        for index in 0..NETWORKS {
            let body = json!({"network": {"name": "new", "project_id": project(index)}});
            let created = objects.api.call(Request::post("/v2.0/networks", &body)).await?;
            let created: Value = created.json()?;
            let object = format!("network/{}", text(&created["network"]["id"]));
            objects.networks.push(object.clone());
            let (kind, outcome) = (Kind::Create, Verdict::Ok);
            history
                .push(observe(Operation { object, kind, outcome, ..Default::default() }, &created));
        }
        Ok((objects, history))
    }

    pub async fn use_until(&self, client: usize, seed: u64, until: Instant) -> Vec<Operation> {
        let mut random = StdRng::seed_from_u64(seed << 8 | client as u64);
        let mut history: Vec<Operation> = Vec::new();
        while Instant::now() < until {
            let value = format!("{client}-{}", history.len());
            let operation = Operation { client, value, ..self.choose(&mut random, history.last()) };
            let operation = match operation.kind {
                Kind::Claim => Operation { value: project(client), ..operation },
                _ => operation,
            };
            // Short timeouts leave requests in flight while the same client goes on.
            let timeout = Duration::from_millis([20, 500, 6000][random.random_range(0..3)]);
            let manner = if random.random_bool(0.3) {
                Manner::Settled(timeout)
            } else {
                Manner::Once(timeout)
            };
            history.push(self.perform(operation, random.random_range(0..64), manner).await);
            let think = Duration::from_millis(random.random_range(0..LONGEST_THINK_MS));
            tokio::time::sleep(think).await;
        }
        history
    }

    fn choose(&self, random: &mut StdRng, last: Option<&Operation>) -> Operation {
        let race = (self.origin.elapsed().as_millis() / RACE.as_millis()) as u32;
        let address = format!("address/{}", Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + race));
        let network = self.networks[random.random_range(0..NETWORKS)].clone();
        let last = last.filter(|last| last.revision > 0);
        let (kind, object) = match (random.random_range(0..10), last) {
            (0, _) => (Kind::Claim, address),
            (1, _) => (Kind::Read, address),
            (2..=4, _) => (Kind::Read, network),
            (5..=6, Some(last)) => (Kind::Swap, last.object.clone()),
            _ => (Kind::Write, network),
        };
        let expected = last.map_or(0, |last| last.revision);
        Operation { kind, object, expected, ..Operation::default() }
    }

    /// Reads every object through every server, once all is well again.
    pub async fn read_all(&self, history: &[Operation]) -> Result<Vec<Operation>> {
        let mut reads = Vec::new();
        for object in history.iter().map(|it| &it.object).collect::<BTreeSet<_>>() {
            for server in 0..self.api.urls().len() {
                let read = Operation { object: object.clone(), ..Operation::default() };
                let read = self.perform(read, server, PATIENT).await;
                ensure!(
                    read.outcome == Verdict::Ok,
                    "cannot read {object} in the end: {}",
                    read.seen
                );
                reads.push(read);
            }
        }
        Ok(reads)
    }

    async fn perform(&self, mut operation: Operation, server: usize, manner: Manner) -> Operation {
        let request = self.request(&operation);
        operation.called_ns = self.origin.elapsed().as_nanos();
        let outcome = match manner {
            Manner::Once(timeout) => self.api.with_timeout(timeout).attempt(server, &request).await,
            Manner::Settled(timeout) => {
                self.api.with_timeout(timeout).settle(server, &request, SETTLE_TIMEOUT).await
            }
        };
        operation.returned_ns = self.origin.elapsed().as_nanos();
        operation.outcome = Verdict::of(&outcome);
        match outcome {
            Outcome::Saved(reply) => {
                let operation = Operation { replayed: reply.replayed, ..operation };
                observe(operation, &reply.json().unwrap_or_default())
            }
            Outcome::Refused(reply) => Operation { seen: reply.message(), ..operation },
            Outcome::Unknown(seen) => Operation { seen, ..operation },
        }
    }

    fn request(&self, operation: &Operation) -> Request {
        let (family, id) = operation.object.split_once('/').unwrap_or_default();
        let path = format!("/v2.0/networks/{id}");
        let rename = || Request::put(&path, &json!({"network": {"name": operation.value}}));
        match operation.kind {
            Kind::Write => rename(),
            Kind::Swap => Request { if_revision: Some(operation.expected), ..rename() },
            Kind::Claim => {
                let claim = json!({"floatingip": {
                    "floating_network_id": self.public_network,
                    "floating_ip_address": id,
                    "project_id": operation.value,
                }});
                Request::post("/v2.0/floatingips", &claim)
            }
            _ if family == "network" => Request::get(&path),
            _ => Request::get(format!("/v2.0/floatingips?floating_ip_address={id}")),
        }
    }
}

fn observe(operation: Operation, body: &Value) -> Operation {
    if let Some(holders) = body["floatingips"].as_array() {
        let owners: Vec<_> = holders.iter().map(|holder| text(&holder["project_id"])).collect();
        return Operation { seen: owners.join("+"), ..operation };
    }
    let revision = body["network"]["revision_number"].as_u64().unwrap_or_default();
    Operation { seen: text(&body["network"]["name"]).into(), revision, ..operation }
}

pub fn project(index: usize) -> String {
    format!("project-{}", index % PROJECTS)
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}
