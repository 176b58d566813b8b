//! Signed requests to Nova's metadata API, which tenants take turns at.

use std::{
    net::{IpAddr, SocketAddr},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use axum::{
    body::{Body, Bytes, to_bytes},
    http::{Request, StatusCode, header::CONTENT_TYPE},
    response::Response,
};
use meshgate_model::{Shares, TenantId};
use meshgate_wire::proxy::{is_service_address, metadata::MAX_RESPONSE_BYTES};
use parking_lot::Mutex;
use reqwest::{Url, dns};
use ring::hmac;
use tokio::{sync::Semaphore, time::timeout};
use uuid::Uuid;

use super::{Refusal, ask_another};
use crate::gate::Gate;

/// How many requests this server has Nova work on, and how many of those may be one tenant's.
const AT_ONCE: usize = 64;
const AT_ONCE_PER_TENANT: usize = 16;

/// How many may be under way or wait. A tenant may have no more than are still free.
const MAX_WAITING: usize = 16_384;

/// For the wait and the request together.
const REQUEST_TIME: Duration = Duration::from_secs(60);
const CONNECT_TIME: Duration = Duration::from_secs(5);

const COMPLAINT_PAUSE: Duration = Duration::from_secs(10);

/// Whose metadata is asked for. All of it comes from the store.
pub struct Instance {
    pub server: Uuid,
    pub tenant: TenantId,
    /// Nova answers only if it is the server's too, so a tenant gains nothing by another's `device_id`.
    pub project: String,
    pub address: IpAddr,
}

pub struct Nova {
    client: reqwest::Client,
    url: Url,
    key: hmac::Key,
    waiting: Mutex<Shares<TenantId>>,
    turns: Gate<TenantId>,
    at_work: Semaphore,
    complained_at: Mutex<Option<Instant>>,
}

/// A request's place among those that wait.
struct Waiting<'a>(&'a Mutex<Shares<TenantId>>, TenantId);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.lock().give_back(&self.1, 1);
    }
}

/// A server that is itself a VM would fetch its own metadata at the guests' address.
pub fn parse_url(text: &str) -> Result<Url, String> {
    let url: Url = meshgate_input::value(&meshgate_input::url(text)?)?;
    let address = url.host_str().and_then(|it| it.trim_matches(['[', ']']).parse().ok());
    match address.is_some_and(is_service_address) {
        true => Err("that address is for guests; give the one that Nova listens on".into()),
        false => Ok(url),
    }
}

/// The same for a name.
struct WithoutServiceAddresses;

impl dns::Resolve for WithoutServiceAddresses {
    fn resolve(&self, name: dns::Name) -> dns::Resolving {
        Box::pin(async move {
            let all = tokio::net::lookup_host((name.as_str().to_owned(), 0)).await?;
            Ok(Box::new(all.filter(|it: &SocketAddr| !is_service_address(it.ip()))) as dns::Addrs)
        })
    }
}

impl Nova {
    pub fn new(url: Url, secret_file: &Path) -> anyhow::Result<Self> {
        let shown = secret_file.display();
        let secret = meshgate_input::read_text(secret_file)
            .with_context(|| format!("cannot read --nova-metadata-secret {shown}"))?;
        let secret = secret.trim();
        ensure!(
            secret.lines().count() == 1,
            "{shown} must hold Nova's metadata_proxy_shared_secret on one line, and nothing else"
        );
        let client = reqwest::Client::builder()
            .no_proxy()
            .dns_resolver(Arc::new(WithoutServiceAddresses))
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIME);
        Ok(Self {
            client: client.build()?,
            url,
            key: hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()),
            waiting: Shares::new(MAX_WAITING).into(),
            turns: Gate::new(AT_ONCE_PER_TENANT),
            at_work: Semaphore::new(AT_ONCE),
            complained_at: Mutex::default(),
        })
    }

    pub async fn ask(&self, of: &Instance, request: Request<Bytes>) -> Result<Response, Refusal> {
        let url = below(&self.url, request.uri().path());
        let url = url.ok_or((StatusCode::NOT_FOUND, "There is no such path.\n"))?;
        let busy = (StatusCode::TOO_MANY_REQUESTS, "Too many of this project's requests wait.\n");
        let _waiting = self.join_queue(of.tenant).ok_or(busy)?;
        let in_turn = async {
            let _turn = (self.turns.enter(of.tenant).await, self.at_work.acquire().await);
            self.send(of, url, request).await.or_else(|error| {
                self.complain(&format!("{error:#}"));
                let refusal = (
                    StatusCode::BAD_GATEWAY,
                    "Nova's metadata API cannot be reached. Try again.\n",
                );
                let is_unsent = error.downcast_ref().is_some_and(reqwest::Error::is_connect);
                if is_unsent { Ok(ask_another(refusal)) } else { Err(refusal) }
            })
        };
        let late = (StatusCode::GATEWAY_TIMEOUT, "Nova's metadata API is too slow. Try again.\n");
        timeout(REQUEST_TIME, in_turn).await.or(Err(late))?
    }

    /// Guests decide how often this happens, so most times are not logged.
    fn complain(&self, why: &str) {
        let mut last = self.complained_at.lock();
        if last.is_none_or(|at| at.elapsed() > COMPLAINT_PAUSE) {
            *last = Some(Instant::now());
            tracing::warn!("cannot fetch metadata from Nova: {why}");
        }
    }

    fn join_queue(&self, tenant: TenantId) -> Option<Waiting<'_>> {
        let mut waiting = self.waiting.lock();
        waiting.has_room(&tenant, 1).then(|| {
            waiting.take(tenant, 1);
            Waiting(&self.waiting, tenant)
        })
    }

    async fn send(
        &self,
        of: &Instance,
        url: Url,
        request: Request<Bytes>,
    ) -> anyhow::Result<Response> {
        let server = of.server.to_string();
        let signature = hex::encode(hmac::sign(&self.key, server.as_bytes()));
        let send = || {
            (self.client.request(request.method().clone(), url.clone()))
                .header("X-Instance-ID", &server)
                .header("X-Instance-ID-Signature", &signature)
                .header("X-Tenant-ID", &of.project)
                .header("X-Forwarded-For", of.address.to_string())
                .body(request.body().clone())
                .send()
        };
        let answer = match send().await {
            // Nova may have closed an idle connection just as it was used again.
            Err(error) if !error.is_connect() && request.method().is_safe() => send().await,
            answer => answer,
        };
        let (head, body) =
            hyper::Response::from(answer.map_err(reqwest::Error::without_url)?).into_parts();
        let mut response =
            Response::new(to_bytes(Body::new(body), MAX_RESPONSE_BYTES).await?.into());
        *response.status_mut() = head.status;
        let kind = head.headers.get(CONTENT_TYPE).map(|it| (CONTENT_TYPE, it.clone()));
        response.headers_mut().extend(kind);
        if head.status == StatusCode::FORBIDDEN {
            self.complain("it refuses the signature; check --nova-metadata-secret");
            return Ok(ask_another(response));
        }
        Ok(response)
    }
}

/// `None` if `path` leads out of `base`, where the same server may have other APIs.
fn below(base: &Url, path: &str) -> Option<Url> {
    // A server in front of Nova may decode the path before it resolves dots.
    let decoded = percent_encoding::percent_decode_str(path).decode_utf8().ok()?;
    if !path.starts_with('/') || decoded.contains("..") || decoded.contains('%') {
        return None;
    }
    let mut url = base.clone();
    url.set_path(&format!("{}{path}", base.path().trim_end_matches('/')));
    Some(url)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_path_leads_out_of_novas_metadata_api() {
        let base = parse_url("http://nova.test/metadata/").unwrap();
        let url = |path| below(&base, path).map(String::from);
        assert_eq!(url("/openstack/").unwrap(), "http://nova.test/metadata/openstack/");
        assert_eq!(url("//other.test/a").unwrap(), "http://nova.test/metadata//other.test/a");
        for path in ["/../v3", "/%2e%2E/v3", "/a/..%2f..%2fv3", "/%252e%252e/", "\\..\\v3", "*", ""]
        {
            assert_eq!(url(path), None, "{path}");
        }
    }

    #[test]
    fn the_guests_address_is_refused_as_novas_in_any_spelling() {
        for host in ["169.254.169.254", "0xa9fea9fe", "[::ffff:a9fe:a9fe]", "[fe80::a9fe:a9fe]"] {
            assert!(parse_url(&format!("http://{host}:8775")).is_err(), "{host}");
        }
    }
}
