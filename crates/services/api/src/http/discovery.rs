//! How clients find the API's version and address.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Json,
    extract::FromRequestParts,
    http::{header, request::Parts},
};
use serde_json::{Value, json};

use super::Server;

/// The URL at which this client reaches the server, without a final slash.
pub struct Root(pub String);

impl FromRequestParts<Arc<Server>> for Root {
    type Rejection = Infallible;

    async fn from_request_parts(
        parts: &mut Parts,
        server: &Arc<Server>,
    ) -> Result<Self, Infallible> {
        // Only the pages that need no login take a `Root` this way.
        server.count_request("", parts);
        Ok(Self::of(parts, server))
    }
}

impl Root {
    pub fn of(parts: &Parts, server: &Server) -> Self {
        if let Some(url) = &server.args.public_url {
            return Self(url.trim_end_matches('/').to_owned());
        }
        let scheme = if server.args.no_tls { "http" } else { "https" };
        let host = parts.headers.get(header::HOST).and_then(|host| host.to_str().ok());
        match host.or(parts.uri.authority().map(|authority| authority.as_str())) {
            Some(host) => Self(format!("{scheme}://{host}")),
            None => Self(format!("{scheme}://{}", server.args.listen)),
        }
    }
}

pub async fn versions(Root(root): Root) -> Json<Value> {
    let link = json!({"rel": "self", "href": format!("{root}/v2.0/")});
    Json(json!({"versions": [{"id": "v2.0", "status": "CURRENT", "links": [link]}]}))
}
