//! How clients find the API's version and address.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Json,
    extract::{FromRequestParts, State},
    http::{HeaderMap, StatusCode, header, request::Parts, uri::Authority},
    response::Response,
};
use serde_json::{Value, json};

use super::{Server, client::peer_of};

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
        let said = Forwarded::of(&parts.headers);
        // Whoever says it, `https` only keeps a token from being sent in plain text.
        let is_secure = !server.args.no_tls || said.is_https;
        let said =
            if server.is_trusted_proxy(peer_of(parts)) { said } else { Forwarded::default() };
        let asked =
            parts.headers.get(header::HOST).and_then(|host| host.to_str().ok()?.parse().ok());
        let host = match said.host.or(asked).or(parts.uri.authority().cloned()) {
            Some(host) => match said.port.filter(|_| host.port().is_none()) {
                Some(port) => format!("{host}:{port}"),
                None => host.to_string(),
            },
            None => server.args.listen.to_string(),
        };
        Self(format!("{}://{host}{}", if is_secure { "https" } else { "http" }, said.prefix))
    }
}

/// What proxies say of the URL that the client used. Of several, the first was nearest to the client.
#[derive(Default)]
struct Forwarded<'a> {
    is_https: bool,
    host: Option<Authority>,
    /// Unless it is a scheme's default.
    port: Option<u16>,
    prefix: &'a str,
}

impl<'a> Forwarded<'a> {
    fn of(headers: &'a HeaderMap) -> Self {
        let first = |name: &str| Some(headers.get(name)?.to_str().ok()?.split(',').next()?.trim());
        // RFC 7239.
        let standard = |wanted: &str| {
            let mut pairs =
                first("Forwarded")?.split(';').filter_map(|it| it.trim().split_once('='));
            Some(pairs.find(|(name, _)| name.eq_ignore_ascii_case(wanted))?.1.trim_matches('"'))
        };
        let schemes = [standard("proto"), first("X-Forwarded-Proto")];
        let port = first("X-Forwarded-Port").and_then(|port| port.parse().ok());
        let prefix = first("X-Forwarded-Prefix").filter(|prefix| prefix.starts_with('/'));
        Self {
            is_https: schemes.into_iter().flatten().any(|it| it.eq_ignore_ascii_case("https")),
            host: standard("host").or(first("X-Forwarded-Host")).and_then(|it| it.parse().ok()),
            port: port.filter(|port| ![80, 443].contains(port)),
            prefix: prefix.unwrap_or_default().trim_end_matches('/'),
        }
    }
}

pub async fn versions(Root(root): Root) -> Json<Value> {
    let link = json!({"rel": "self", "href": format!("{root}/v2.0/")});
    Json(json!({"versions": [{"id": "v2.0", "status": "CURRENT", "links": [link]}]}))
}

/// Tells a client that was turned away where to log in, as Keystone's middleware does.
pub async fn name_keystone(State(server): State<Arc<Server>>, mut response: Response) -> Response {
    if response.status() == StatusCode::UNAUTHORIZED
        && let Some(url) = &server.args.keystone_url
        && let Ok(challenge) = format!("Keystone uri=\"{url}\"").parse()
    {
        response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
    }
    response
}
