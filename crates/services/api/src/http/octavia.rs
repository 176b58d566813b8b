//! The Load Balancer service. Its resources are served with the Networking API's, but it has its own root,
//! versions and form of error.

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{Request, State},
    http::{Uri, request::Parts},
    routing::{any, get},
};
use meshgate_model::proxy::SecretRef;
use meshgate_neutron::{Caller, Error};
use serde_json::{Value, json};

use super::{
    Reply, Server,
    discovery::Root,
    networking::{self, Mount},
};
use crate::identity::Credentials;

/// What follows the server's own URL in the catalog.
pub const PATH: &str = "/load-balancer";
const MOUNTS: [&str; 2] = ["/load-balancer/v2", "/load-balancer/v2.0"];

/// Clients choose what to ask for by this. Octavia's later versions add nothing that Meshgate has.
const NEWEST_MINOR: u8 = 27;

pub fn routes() -> Router<Arc<Server>> {
    Router::new()
        .route(PATH, get(versions))
        .route(&format!("{PATH}/"), get(versions))
        .route(&format!("{PATH}/{{*rest}}"), any(handle))
}

/// Go clients take the last for the newest.
async fn versions(Root(root): Root) -> Json<Value> {
    let version = |minor| {
        let status = if minor == NEWEST_MINOR { "CURRENT" } else { "SUPPORTED" };
        json!({"id": format!("v2.{minor}"), "status": status, "links": [{"rel": "self", "href": format!("{root}{PATH}/v2")}]})
    };
    Json(json!({"versions": Value::from_iter((0..=NEWEST_MINOR).map(version))}))
}

async fn handle(server: State<Arc<Server>>, mut request: Request) -> Reply {
    let mut reply = match request.uri().path_and_query().and_then(|it| inner_uri(it.as_str())) {
        Some((mount, uri)) => {
            *request.uri_mut() = uri;
            request.extensions_mut().insert(mount);
            networking::handle(server, request).await.unwrap_or_else(|refusal| refusal)
        }
        None => Error::no_such_path().into(),
    };
    let response = &mut reply.0.response;
    if !response.is_success() {
        let error: Value = serde_json::from_slice(&response.body).unwrap_or_default();
        let blamed = if response.status < 500 { "Client" } else { "Server" };
        let fault = json!({"faultcode": blamed, "faultstring": error["NeutronError"]["message"], "debuginfo": null});
        response.body = fault.to_string().into();
    }
    reply
}

/// Refuses a write that names anything in Barbican which its caller cannot read, or a proxy could not use.
pub async fn admit_secrets(
    server: &Server,
    parts: &Parts,
    caller: &Caller,
    secrets: Vec<SecretRef>,
) -> Result<(), Error> {
    if secrets.is_empty() {
        return Ok(());
    }
    let message = "This provider does not support certificates until the operator gives the API servers a --barbican-url.";
    let barbican = server.barbican.as_ref();
    let barbican =
        barbican.ok_or_else(|| Error::new(501, "ProviderUnsupportedOptionError", message))?;
    barbican.admit(secrets, &caller.project, Credentials::token_of(parts)).await
}

fn inner_uri(path: &str) -> Option<(Mount, Uri)> {
    let rest_after = |mount| Some((Mount(mount), path.strip_prefix(mount)?.strip_prefix('/')?));
    let (mount, rest) = MOUNTS.into_iter().find_map(rest_after)?;
    // Octavia serves each collection with and without this, and Terraform leaves it out for quotas.
    let prefix =
        if rest.starts_with("lbaas/") || rest.starts_with("octavia/") { "" } else { "lbaas/" };
    Some((mount, format!("/v2.0/{prefix}{rest}").parse().ok()?))
}
