//! Kept-alive HTTP/1.1 connections, with or without TLS.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::StatusCode;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use rustls::ClientConfig;

use crate::{Outcome, Reply, Request, Stamp, message::CANNOT_CONNECT};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// A pool of connections to any number of servers. Clones share it.
#[derive(Clone, Debug)]
pub struct Transport(Client<HttpsConnector<HttpConnector>, Full<Bytes>>);

impl Transport {
    /// A pool that uses `tls` for `https` URLs.
    pub fn new(tls: Arc<ClientConfig>) -> Self {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        Self(Client::builder(TokioExecutor::new()).build(HttpsConnector::from((tcp, tls))))
    }

    /// Sends `request` once to the server at `url`, such as `https://10.0.0.1:9696`.
    pub async fn send(
        &self,
        url: &str,
        token: Option<&str>,
        request: &Request,
        timeout: Duration,
    ) -> Outcome {
        let http = match encode(url, token, request) {
            Ok(http) => http,
            Err(error) => return unsent(StatusCode::BAD_REQUEST, format!("bad request: {error}")),
        };
        let outcome = tokio::time::timeout(timeout, self.exchange(url, http)).await;
        outcome.unwrap_or_else(|_| Outcome::Unknown(format!("no answer from {url} in {timeout:?}")))
    }

    async fn exchange(&self, url: &str, request: hyper::Request<Full<Bytes>>) -> Outcome {
        let (head, body) = match self.0.request(request).await {
            Ok(response) => response.into_parts(),
            Err(error) if error.is_connect() => {
                let reason = format!("{CANNOT_CONNECT} {url}: {}", root_cause(&error));
                return unsent(StatusCode::SERVICE_UNAVAILABLE, reason);
            }
            Err(error) => return Outcome::Unknown(format!("{url}: {}", root_cause(&error))),
        };
        match body.collect().await {
            Ok(body) => classify(Reply {
                status: head.status,
                stamp: Stamp::from_headers(&head.headers),
                replayed: head.headers.contains_key("idempotent-replayed"),
                body: body.to_bytes(),
            }),
            Err(error) => Outcome::Unknown(format!("{url}: {}", root_cause(&error))),
        }
    }
}

fn encode(
    url: &str,
    token: Option<&str>,
    request: &Request,
) -> hyper::http::Result<hyper::Request<Full<Bytes>>> {
    let mut http = hyper::Request::builder()
        .method(&request.method)
        .uri(format!("{}{}", url.trim_end_matches('/'), request.path))
        .header("content-type", "application/json");
    if let Some(token) = token {
        http = http.header("x-auth-token", token);
    }
    if let Some(revision) = request.if_revision {
        http = http.header("if-match", format!("revision_number={revision}"));
    }
    if let Some(key) = &request.idempotency_key {
        http = http.header("idempotency-key", key);
    }
    http.body(Full::new(request.body.clone()))
}

fn classify(reply: Reply) -> Outcome {
    match reply.status.as_u16() {
        200..=299 => Outcome::Saved(reply),
        400..=499 | 503 => Outcome::Refused(reply),
        _ => Outcome::Unknown(format!("{} ({})", reply.message(), reply.status)),
    }
}

fn unsent(status: StatusCode, reason: String) -> Outcome {
    Outcome::Refused(Reply { status, stamp: None, replayed: false, body: reason.into() })
}

fn root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
