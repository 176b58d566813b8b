//! The HTTP surface.

mod discovery;
mod gate;
mod listener;
mod login;
mod networking;
mod reply;

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    body::{Body, Bytes},
    extract::State,
    middleware::map_response_with_state,
    response::Response,
    routing::get,
};
pub use gate::Gates;
pub use listener::{listen, serve};
use meshgate_neutron::Error;
pub use networking::idempotency_key;
pub use reply::Reply;

use crate::{Server, operator};

/// Room for a bulk request of some tens of thousands of ports.
pub const MAX_BODY_BYTES: usize = 8 << 20;
const BODY_TIME: Duration = Duration::from_secs(30);

pub fn routes(server: Arc<Server>) -> Router {
    let wrong_method = || Error::new(405, "HTTPMethodNotAllowed", "This path has no such method.");
    Router::new()
        .route("/", get(discovery::versions))
        .merge(login::routes())
        .merge(operator::routes())
        .method_not_allowed_fallback(move || async move { Reply::from(wrong_method()) })
        .fallback(networking::handle)
        .layer(map_response_with_state(server.clone(), count))
        .with_state(server)
}

async fn count(State(server): State<Arc<Server>>, response: Response) -> Response {
    server.engine.metrics.responses.get_or_create(&[("status", response.status().as_u16())]).inc();
    response
}

pub async fn read_body(body: Body, max_bytes: usize) -> Result<Bytes, Error> {
    match tokio::time::timeout(BODY_TIME, axum::body::to_bytes(body, max_bytes)).await {
        Ok(Ok(bytes)) => Ok(bytes),
        Ok(Err(_)) => {
            let message = format!("The body is over {max_bytes} bytes, or cut short. Split it up.");
            Err(Error::new(413, "HTTPRequestEntityTooLarge", message))
        }
        Err(_) => Err(Error::new(408, "HTTPRequestTimeout", "The body took too long to arrive.")),
    }
}
