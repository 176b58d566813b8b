//! The HTTP surface.

mod body;
mod client;
mod closed;
mod connections;
mod discovery;
mod idempotency;
mod lanes;
mod leftover;
mod listener;
mod login;
mod memory;
mod metered;
mod networking;
mod octavia;
mod opening;
mod operator;
mod outage;
mod reply;
mod statistics;
mod trace;

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    http::HeaderValue,
    middleware::{Next, from_fn_with_state, map_response_with_state},
    response::Response,
    routing::{get, post},
};
pub use connections::Connections;
pub use lanes::Lanes;
pub use listener::{bind, listen, serve};
use meshgate_neutron::Error;
use tokio::sync::Semaphore;

use self::{lanes::RequestRates, memory::Memory, reply::Reply};
use crate::{
    Args,
    audit::Audit,
    background::Background,
    barbican::Barbican,
    engine::Engine,
    gate::Gate,
    identity::Identity,
    ledger::Ledger,
    relays::Links,
    request_id::{self, Receipt},
};

/// How many large requests one project's members may have under way.
const LARGE_REQUESTS: usize = 4;

/// What the bodies of all requests may take together while their callers are not yet known.
const STRANGERS_BYTES: usize = 64 << 20;

/// What every handler shares.
pub struct Server {
    args: Args,
    identity: Identity,
    barbican: Option<Arc<Barbican>>,
    engine: Arc<Engine>,
    links: Arc<Links>,
    audit: Arc<Audit>,
    ledger: Option<Arc<Ledger>>,
    memory: Memory,
    strangers_room: Semaphore,
    request_rates: RequestRates,
    /// By project. Admins are apart, so that Nova never waits behind members.
    members_reads: Background<String>,
    admins_reads: Background<String>,
    /// For the lists that take some milliseconds, so that they wait behind none that takes seconds.
    pages: Background<String>,
    large_requests: Gate<String>,
    surveys: Gate<String>,
    last_surveys: Gate<String>,
    tracers: trace::Tracers,
}

impl Server {
    pub fn new(
        args: Args,
        identity: Identity,
        barbican: Option<Arc<Barbican>>,
        engine: Arc<Engine>,
        links: Arc<Links>,
        audit: Arc<Audit>,
        ledger: Option<Arc<Ledger>>,
    ) -> Self {
        Self {
            memory: Memory::new((args.clients.client_memory_mib as usize) << 20),
            strangers_room: Semaphore::new(STRANGERS_BYTES),
            request_rates: RequestRates::default(),
            members_reads: Background::default(),
            admins_reads: Background::default(),
            pages: Background::default(),
            large_requests: Gate::new(LARGE_REQUESTS),
            surveys: Gate::new(1),
            last_surveys: Gate::new(statistics::MAX_LAST_SURVEYS),
            args,
            identity,
            barbican,
            engine,
            links,
            audit,
            ledger,
            tracers: trace::Tracers::default(),
        }
    }

    pub fn routes(self) -> Router {
        let server = Arc::new(self);
        Router::new()
            .route("/", get(discovery::versions))
            .merge(login::routes())
            .merge(octavia::routes())
            .merge(operator::routes())
            .route("/meshgate/v1/trace", post(trace::trace))
            .method_not_allowed_fallback(async || Reply::from(Error::no_such_method()))
            .fallback(networking::handle)
            .layer(from_fn_with_state(server.clone(), opening::hold))
            .layer(map_response_with_state(server.clone(), discovery::name_keystone))
            .layer(from_fn_with_state(server.clone(), account_for))
            .with_state(server)
    }
}

/// Gives every request an id, and times and counts it.
async fn account_for(
    State(server): State<Arc<Server>>,
    mut request: Request,
    next: Next,
) -> Response {
    let receipt = Arc::new(Receipt::new(request.headers()));
    let kind = if request.method().is_safe() { "read" } else { "write" };
    request.extensions_mut().insert(receipt.clone());
    let (mut response, metrics) = (next.run(request).await, &server.engine.metrics);
    metrics.responses.get_or_create(&[("status", response.status().as_u16())]).inc();
    let headers = response.headers_mut();
    headers.extend(HeaderValue::from_str(&receipt.id).ok().map(|id| (request_id::HEADER, id)));
    if let Some(Ok(timing)) = metrics.phases.finish(&receipt.stopwatch, kind).map(TryInto::try_into)
    {
        headers.insert("server-timing", timing);
    }
    response
}
