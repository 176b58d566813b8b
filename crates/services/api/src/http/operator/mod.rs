//! `/meshgate/v1`: what operators need and Neutron has no words for.

mod blame;
mod chores;
mod hosts;
mod import;
mod ledger;
mod proxies;
mod status;
mod wait;

use std::{collections::HashMap, sync::Arc};

use axum::{
    Router,
    extract::{FromRequest, FromRequestParts, RawPathParams, Request},
    http::request::Parts,
    routing::{get, post},
};
use meshgate_model::HostId;
use meshgate_neutron::Error;
use meshgate_wire::{operator::Agent, stream::HostLag};
use meshgate_writer::{IdempotencyKey, View};

pub(super) use self::blame::MAX_LAG_MS;
use super::{Reply, Server, body::Upload, idempotency::idempotency_key};
use crate::{audit::Event, identity::Principal};

pub fn routes() -> Router<Arc<Server>> {
    Router::new()
        .route("/meshgate/v1/hosts", get(hosts::list).post(hosts::enrol).put(hosts::change))
        .route("/meshgate/v1/hosts/{name}", get(hosts::show).delete(hosts::remove))
        .route("/meshgate/v1/hosts/{name}/query", post(hosts::query))
        .route("/meshgate/v1/import", get(import::list).post(import::write))
        .route("/meshgate/v1/import/rehearsal", post(import::rehearse))
        .route("/meshgate/v1/init", post(hosts::init))
        .route("/meshgate/v1/join", post(hosts::join))
        .route("/meshgate/v1/status", get(status::status))
        .route("/meshgate/v1/usage", get(ledger::usage))
        .route("/meshgate/v1/whois", get(ledger::whois))
        .route("/meshgate/v1/wait", get(wait::wait))
}

/// A request by an operator.
struct Operator {
    server: Arc<Server>,
    principal: Principal,
    parts: Parts,
    /// The host named in the path, if any.
    host: String,
    query: HashMap<String, String>,
    /// For a request without a body.
    key: Option<IdempotencyKey>,
    upload: Upload,
}

impl FromRequest<Arc<Server>> for Operator {
    type Rejection = Reply;

    async fn from_request(request: Request, server: &Arc<Server>) -> Result<Self, Reply> {
        let (mut parts, body) = request.into_parts();
        let (parts, mut upload) = (&mut parts, Upload::new(body));
        let principal = server.authenticate(parts, &mut upload).await?;
        if !principal.is_operator {
            server.audit.log(server.entry(Event::Denied, parts).by(&principal));
            let needs =
                "the role operator or admin in the users file, or meshgate_operator at Keystone";
            return Err(Error::forbidden("Use of /meshgate", needs).into());
        }
        let path = RawPathParams::from_request_parts(parts, server).await;
        let path = path.map_err(|_| Error::no_such_path())?;
        let host = path.iter().map(|(_, value)| value).collect();
        let query = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
        let key = idempotency_key(parts, &principal.caller, &[])?;
        let (query, parts) = (query.into_owned().collect(), parts.clone());
        Ok(Self { server: server.clone(), principal, parts, key, host, query, upload })
    }
}

impl Operator {
    fn key_for(&self, body: &[u8]) -> Result<Option<IdempotencyKey>, Error> {
        idempotency_key(&self.parts, &self.principal.caller, body)
    }

    fn parameter<T: std::str::FromStr>(&self, name: &str) -> Result<Option<T>, Error> {
        let parse = |text: &String| {
            text.parse().map_err(|_| Error::invalid(name, format_args!("'{text}' is not valid")))
        };
        self.query.get(name).map(parse).transpose()
    }
}

impl Server {
    /// Every enrolled agent, with what its relay says of it now.
    async fn agents(&self, view: &View) -> Vec<Agent> {
        let mut lags: HashMap<HostId, (usize, HostLag)> = HashMap::new();
        for (relay, hosts) in self.links.lags().await {
            for lag in hosts {
                // A relay may not have noticed yet that an agent has left it for another.
                if lags.get(&lag.host).is_none_or(|(_, other)| other.applied < lag.applied) {
                    lags.insert(lag.host, (relay, lag));
                }
            }
        }
        let describe = |(id, host): (HostId, &meshgate_model::Host)| {
            let (relay, lag) = lags.get(&id).copied().unzip();
            let mut warnings = lag.map(|lag| lag.warnings).unwrap_or_default();
            warnings
                .unreached_host
                .take_if(|it| !lags.get(it).is_some_and(|it| it.1.answers_probes));
            Agent {
                id,
                name: host.name.clone(),
                tunnel: host.tunnel,
                role: host.role,
                zone: host.zone.clone(),
                retirements: view.retirements(&host.name),
                drained: host.is_drained,
                connected: lag.is_some(),
                relay: relay.and_then(|relay| self.args.relays.get(relay).cloned()),
                applied: lag.map(|lag| lag.applied).unwrap_or_default(),
                lag_ms: lag.map_or(0, |lag| lag.lag_ms),
                tenants: lag.map_or(0, |lag| lag.tenants),
                trouble: None,
                warnings,
            }
        };
        let mut agents: Vec<_> = view.hosts().map(describe).collect();
        agents.sort_by_key(|agent| agent.id.serial());
        agents
    }
}
