//! The HTTP surface.

mod body;
mod concurrency;
mod discovery;
mod idempotency;
mod listener;
mod login;
mod networking;
mod operator;
mod reply;

use std::sync::Arc;

use axum::{
    Router, extract::State, middleware::map_response_with_state, response::Response, routing::get,
};
pub use listener::{listen, serve};
use meshgate_neutron::Error;

use self::{concurrency::ConcurrencyLimits, reply::Reply};
use crate::{Args, engine::Engine, identity::Identity, relays::Links};

/// What every handler shares.
pub struct Server {
    args: Args,
    identity: Identity,
    engine: Arc<Engine>,
    links: Links,
    lists: ConcurrencyLimits,
    large_writes: ConcurrencyLimits,
}

impl Server {
    pub fn new(args: Args, identity: Identity, engine: Arc<Engine>, links: Links) -> Self {
        let (lists, large_writes) = Default::default();
        Self { args, identity, engine, links, lists, large_writes }
    }

    pub fn routes(self) -> Router {
        let server = Arc::new(self);
        Router::new()
            .route("/", get(discovery::versions))
            .merge(login::routes())
            .merge(operator::routes())
            .method_not_allowed_fallback(async || Reply::from(Error::no_such_method()))
            .fallback(networking::handle)
            .layer(map_response_with_state(server.clone(), count))
            .with_state(server)
    }
}

async fn count(State(server): State<Arc<Server>>, response: Response) -> Response {
    server.engine.metrics.responses.get_or_create(&[("status", response.status().as_u16())]).inc();
    response
}
