//! How clients find the API's version and address.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Json,
    extract::{FromRequestParts, State},
    http::{HeaderMap, StatusCode, Version, header, request::Parts, uri::Authority},
    response::Response,
};
use serde_json::{Value, json};

use super::{
    Server,
    client::{connection_of, peer_of},
};

const PROXY_HEADERS: [&str; 5] =
    ["Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Real-IP"];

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
        let is_trusted = server.is_trusted_proxy(peer_of(parts));
        // A client sends its token to each link, and a proxy that ends TLS need not say so.
        let is_secure = match server.args.no_tls {
            true => said.is_https.unwrap_or_else(|| !is_direct(parts)),
            false => !is_trusted || said.is_https != Some(false),
        };
        let said = if is_trusted { said } else { Forwarded::default() };
        let host = match said.host.or(asked_host(parts)) {
            Some(host) => match said.port.filter(|_| host.port().is_none()) {
                Some(port) => format!("{host}:{port}"),
                None => host.to_string(),
            },
            None => server.args.listen.to_string(),
        };
        Self(format!("{}://{host}{}", if is_secure { "https" } else { "http" }, said.prefix))
    }
}

fn asked_host(parts: &Parts) -> Option<Authority> {
    let header = parts.headers.get(header::HOST).and_then(|host| host.to_str().ok()?.parse().ok());
    header.or(parts.uri.authority().cloned())
}

/// Whether the request names the very address and port that it came to, and shows no sign of a proxy.
fn is_direct(parts: &Parts) -> bool {
    // By default nginx names its backend in `Host`, and gives itself away only by speaking HTTP/1.0.
    let is_passed_on = parts.version == Version::HTTP_10
        || PROXY_HEADERS.iter().any(|&name| parts.headers.contains_key(name));
    let local = connection_of(parts).and_then(|it| it.local).filter(|_| !is_passed_on);
    let Some((asked, local)) = asked_host(parts).zip(local) else { return false };
    let is_own = match asked.host().trim_matches(['[', ']']) {
        "localhost" => local.ip().to_canonical().is_loopback(),
        host => host.parse() == Ok(local.ip().to_canonical()),
    };
    is_own && asked.port_u16().unwrap_or(80) == local.port()
}

/// What proxies say of the URL that the client used. Of several, the first was nearest to the client.
#[derive(Default)]
struct Forwarded<'a> {
    is_https: Option<bool>,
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
            is_https: schemes
                .into_iter()
                .flatten()
                .map(|it| !it.eq_ignore_ascii_case("http"))
                .max(),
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
