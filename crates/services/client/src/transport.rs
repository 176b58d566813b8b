//! Kept-alive HTTP/1.1 connections, with or without TLS.

use std::sync::Arc;
use std::time::Duration;

use reqwest::{Client, RequestBuilder, StatusCode, redirect, retry};
use rustls::ClientConfig;

use crate::{Outcome, Reply, Request, ServerTiming, Stamp, message::CANNOT_CONNECT};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// A pool of connections to any number of servers. Clones share it.
#[derive(Clone, Debug)]
pub struct Transport(Result<Client, String>);

impl Transport {
    /// A pool that uses `tls` for `https` URLs.
    pub fn new(tls: Arc<ClientConfig>) -> Self {
        // Without proxies, redirects and retries, an outcome is that of exactly one attempt.
        let client = Client::builder()
            .use_preconfigured_tls(Arc::unwrap_or_clone(tls))
            .connect_timeout(CONNECT_TIMEOUT)
            .http1_only()
            .no_proxy()
            .redirect(redirect::Policy::none())
            .retry(retry::never());
        Self(client.build().map_err(|error| root_cause(&error)))
    }

    /// Sends `request` once to the server at `url`, such as `https://10.0.0.1:9696`.
    pub async fn send(
        &self,
        url: &str,
        token: Option<&str>,
        request: &Request,
        timeout: Duration,
    ) -> Outcome {
        let http = match &self.0 {
            Ok(client) => encode(client, url, token, request),
            Err(why) => return unsent(StatusCode::BAD_REQUEST, format!("bad TLS settings: {why}")),
        };
        let outcome = tokio::time::timeout(timeout, exchange(url, http)).await;
        outcome.unwrap_or_else(|_| Outcome::Unknown(format!("no answer from {url} in {timeout:?}")))
    }
}

async fn exchange(url: &str, request: RequestBuilder) -> Outcome {
    let response = match request.send().await {
        Ok(response) => response,
        Err(error) if error.is_builder() => {
            return unsent(StatusCode::BAD_REQUEST, format!("bad request: {}", root_cause(&error)));
        }
        Err(error) if error.is_connect() => {
            let reason = format!("{CANNOT_CONNECT} {url}: {}", root_cause(&error));
            return unsent(StatusCode::SERVICE_UNAVAILABLE, reason);
        }
        Err(error) => return Outcome::Unknown(format!("{url}: {}", root_cause(&error))),
    };
    let (status, stamp) = (response.status(), Stamp::from_headers(response.headers()));
    let replayed = response.headers().contains_key("idempotent-replayed");
    let timing = ServerTiming::from_headers(response.headers());
    match response.bytes().await {
        Ok(body) => classify(Reply { status, stamp, replayed, timing, body }),
        Err(error) => Outcome::Unknown(format!("{url}: {}", root_cause(&error))),
    }
}

fn encode(client: &Client, url: &str, token: Option<&str>, request: &Request) -> RequestBuilder {
    let mut http = client
        .request(request.method.clone(), format!("{}{}", url.trim_end_matches('/'), request.path))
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
    http.body(request.body.clone())
}

fn classify(reply: Reply) -> Outcome {
    match reply.status.as_u16() {
        200..=299 => Outcome::Saved(reply),
        400..=499 | 503 => Outcome::Refused(reply),
        _ => Outcome::Unknown(format!("{} ({})", reply.message(), reply.status)),
    }
}

fn unsent(status: StatusCode, reason: String) -> Outcome {
    Outcome::Refused(Reply {
        status,
        stamp: None,
        replayed: false,
        timing: None,
        body: reason.into(),
    })
}

fn root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
