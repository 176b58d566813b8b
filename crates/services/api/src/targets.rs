//! `/targets` on the metrics port: the cloud's processes, for Prometheus's HTTP service discovery.
//!
//! It is not under `/meshgate/v1`, so that Prometheus needs no operator's token.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};

use axum::{Json, Router, http::StatusCode, routing::get};
use meshgate_model::HostRole;
use meshgate_telemetry::ports;
use serde_json::{Value, json};

use crate::{Args, engine::Engine};

pub struct Targets {
    stores_and_relays: Vec<Value>,
    engine: OnceLock<Weak<Engine>>,
}

impl Targets {
    pub fn new(args: &Args) -> Arc<Self> {
        let group = |(job, addresses, port): (&str, &[String], u16)| {
            let hosts = addresses.iter().filter_map(|it| it.rsplit_once(':'));
            let targets = Vec::from_iter(hosts.map(|(host, _)| format!("{host}:{port}")));
            json!({"targets": targets, "labels": {"job": job}})
        };
        let roles = [
            ("meshgate-store", &args.store.store[..], ports::STORE),
            ("meshgate-relay", &args.relays[..], ports::RELAY),
        ];
        Arc::new(Self { stores_and_relays: roles.map(group).into(), engine: OnceLock::new() })
    }

    pub fn follow(&self, engine: &Arc<Engine>) {
        _ = self.engine.set(Arc::downgrade(engine));
    }

    pub fn routes(self: &Arc<Self>) -> Router {
        let targets = Arc::clone(self);
        let answer = move || async move {
            // After an error Prometheus keeps its last list. After an empty one it would watch no host.
            let unknown = (StatusCode::SERVICE_UNAVAILABLE, "this server has not read the fleet\n");
            targets.groups().map(Json).ok_or(unknown)
        };
        // A Prometheus that has lost power too has no last list, and must see what the store waits for.
        let control = Json(self.stores_and_relays.clone());
        Router::new().route("/targets", get(answer)).route("/targets/control", get(control))
    }

    fn groups(&self) -> Option<Vec<Value>> {
        let view = self.engine.get()?.upgrade()?.latest().filter(|it| !it.is_blank())?;
        let mut groups = self.stores_and_relays.clone();
        for (_, host) in view.hosts() {
            let jobs: &[_] = match host.role {
                HostRole::Host if host.proxies > 0 => &[
                    ("meshgate-host", ports::HOST),
                    ("meshgate-proxy", ports::PROXY),
                    ("meshgate-web", ports::WEB),
                ],
                HostRole::Host => {
                    &[("meshgate-host", ports::HOST), ("meshgate-proxy", ports::PROXY)]
                }
                HostRole::Gateway => &[("meshgate-gateway", ports::GATEWAY)],
            };
            groups.extend(jobs.iter().map(|&(job, port)| {
                json!({
                    "targets": [SocketAddr::new(host.tunnel.ip(), port)],
                    "labels": {"job": job, "machine": host.name, "__meta_meshgate_zone": host.zone},
                })
            }));
        }
        Some(groups)
    }
}
