//! Tells Nova when a port works: it keeps a new or moving VM paused until then.
//!
//! Every API server sends each event, so that none is lost with a server. Nova ignores an event
//! that it is not waiting for.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use meshgate_ledger::View;
use meshgate_model::{Change, HostId, ObjectRef, Version};
use meshgate_neutron::{Resource, state::Port};
use reqwest::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{sync::mpsc, time::sleep};

use crate::{
    Args,
    engine::{Engine, Event},
    identity::{Account, Keystone, openstack_client},
};

/// Events that become due within this time share a request.
const GATHER_TIME: Duration = Duration::from_millis(10);
const RETRY_TIME: Duration = Duration::from_secs(1);
/// Nova's own `vif_plugging_timeout`.
const GIVE_UP_TIME: Duration = Duration::from_secs(300);
const MAX_EVENTS_PER_REQUEST: usize = 500;

#[derive(Deserialize)]
#[serde(untagged)]
enum Auth {
    Fixed { token: String },
    Account(Account),
}

pub struct Nova {
    client: reqwest::Client,
    events_url: String,
    auth: Auth,
    token: Option<String>,
    /// The plugs that Nova has yet to hear of.
    waiting: HashMap<(ObjectRef, HostId), Plug>,
}

/// A port's placement on a host.
struct Plug {
    server: String,
    version: Version,
    since: Instant,
}

impl Nova {
    pub fn load(args: &Args) -> anyhow::Result<Option<Self>> {
        let (Some(url), Some(file)) = (&args.nova_url, &args.nova_auth) else { return Ok(None) };
        let name = file.display();
        let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {name}"))?;
        let auth = toml::from_str(&text).ok().with_context(|| {
            format!("{name} must give `token`, or `auth_url`, `name`, `password` and `project`")
        })?;
        let events_url =
            format!("{}/os-server-external-events", url.as_str().trim_end_matches('/'));
        let client = openstack_client()?;
        Ok(Some(Self { client, events_url, auth, token: None, waiting: HashMap::new() }))
    }

    pub async fn announce_plugs(mut self, engine: Arc<Engine>) -> anyhow::Result<()> {
        let (subscriber, mut changes) = mpsc::unbounded_channel();
        engine.events.send(Event::Subscribe(subscriber)).await?;
        loop {
            if self.waiting.is_empty() {
                self.note(&changes.recv().await.context("the follower has ended")?);
            }
            sleep(GATHER_TIME).await;
            while let Ok(change) = changes.try_recv() {
                self.note(&change);
            }
            if let Some(view) = engine.latest() {
                self.send_due(&view, &engine).await;
            }
        }
    }

    /// A live migration waits for its prepared binding, and a boot for its active one.
    fn note(&mut self, change: &Change) {
        let version = change.head.version;
        for (id, record) in &change.records {
            let Some(Ok(Resource::Port(port))) = record.as_ref().map(Resource::from_record) else {
                continue;
            };
            if !is_of_a_vm(&port) {
                continue;
            }
            let bound = port.object.binding.filter(|_| port.placed_at == version).map(|b| b.host);
            let prepared = port.object.prepared.map(|binding| binding.host);
            for host in bound.into_iter().chain(prepared) {
                let plug = Plug { server: port.device_id.clone(), version, since: Instant::now() };
                self.waiting.insert((ObjectRef { tenant: change.tenant, id: *id }, host.id), plug);
            }
        }
    }

    async fn send_due(&mut self, view: &View, engine: &Engine) {
        self.waiting.retain(|&(port, host), plug| {
            let unseen = view.version(port.tenant) < plug.version;
            plug.since.elapsed() < GIVE_UP_TIME && (unseen || is_placed(view, port, host))
        });
        let (due, events): (Vec<_>, Vec<_>) = (self.waiting.iter())
            .filter(|((port, host), plug)| view.is_live(*host, port.tenant, plug.version))
            .take(MAX_EVENTS_PER_REQUEST)
            .map(|(&key, plug)| (key, event(key.0, &plug.server)))
            .unzip();
        if due.is_empty() {
            return;
        }
        let sent = self.post(&events).await;
        let outcome = [("outcome", if sent.is_ok() { "sent" } else { "failed" })];
        engine.metrics.nova_events.get_or_create(&outcome).inc_by(due.len() as u64);
        match sent {
            Ok(()) => due.iter().for_each(|key| drop(self.waiting.remove(key))),
            Err(error) => {
                tracing::warn!("cannot tell Nova of {} plugged ports: {error:#}", due.len());
                self.token = None;
                sleep(RETRY_TIME).await;
            }
        }
    }

    async fn post(&mut self, events: &[Value]) -> anyhow::Result<()> {
        let token = match (&self.auth, self.token.take()) {
            (_, Some(token)) => token,
            (Auth::Fixed { token }, None) => token.clone(),
            (Auth::Account(account), None) => {
                Keystone::new(self.client.clone(), &account.auth_url).log_in(account).await?
            }
        };
        let request = self.client.post(&self.events_url).json(&json!({"events": events}));
        let status = request.header("X-Auth-Token", &token).send().await?.status();
        self.token = Some(token);
        // 404: it knows none of these VMs, and never will.
        ensure!(status.is_success() || status == StatusCode::NOT_FOUND, "it answered {status}");
        Ok(())
    }
}

/// Nova refuses a whole request over one id that is not a UUID.
fn is_of_a_vm(port: &Port) -> bool {
    port.device_owner.starts_with("compute:") && uuid::Uuid::try_parse(&port.device_id).is_ok()
}

fn is_placed(view: &View, port: ObjectRef, host: HostId) -> bool {
    let port = view.tenant(port.tenant).and_then(|tenant| tenant.get::<Port>(port.id));
    port.is_some_and(|port| port.object.placed_on().any(|placed| placed == host))
}

fn event(port: ObjectRef, server: &str) -> Value {
    let name = "network-vif-plugged";
    json!({"name": name, "server_uuid": server, "tag": port.uuid(), "status": "completed"})
}
