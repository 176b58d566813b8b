//! `/metrics` and `/healthz`.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use anyhow::Context;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use hyper::service::{Service, service_fn};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use parking_lot::Mutex;
use prometheus_client::encoding::prometheus_text::encode;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::accept_strangers;

const MAX_HEAD_BYTES: usize = 32 << 10;
const TEXT_FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";

/// A span of time. Prometheus wants every one in seconds.
pub type Seconds = Gauge<f64, AtomicU64>;

/// An empty registry whose metrics are named `meshgate_<role>_...`.
pub fn registry(role: &str) -> Registry {
    Registry::with_prefix(format!("meshgate_{role}"))
}

/// Adds the gauge of when a role's certificate expires, which `expires_at` gives at each scrape.
pub fn register_certificate(
    registry: &mut Registry,
    expires_at: impl Fn() -> u64 + Send + Sync + 'static,
) {
    let help = "When its certificate expires, or 0 if it never does";
    registry.register("certificate_expiry_timestamp_seconds", help, Polled(Box::new(expires_at)));
}

/// A gauge that is read when it is scraped.
struct Polled(Box<dyn Fn() -> u64 + Send + Sync>);

impl EncodeMetric for Polled {
    fn encode(&self, encoder: MetricEncoder) -> fmt::Result {
        ConstGauge::new(self.0()).encode(encoder)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

impl fmt::Debug for Polled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Polled(..)")
    }
}

/// Whether a role can do its job, and if not, what it waits for. Clones share one state.
#[derive(Clone, Debug)]
pub struct Health {
    waiting_for: Arc<Mutex<Option<String>>>,
    healthy: Gauge,
}

impl Default for Health {
    fn default() -> Self {
        let waiting_for = Arc::new(Mutex::new(Some("starting".to_owned())));
        Self { waiting_for, healthy: Gauge::default() }
    }
}

impl Health {
    /// `/healthz` answers 200 from now on.
    pub fn set_ready(&self) {
        self.set(None);
    }

    /// `/healthz` answers 503 with this reason from now on.
    pub fn set_waiting(&self, reason: impl Into<String>) {
        self.set(Some(reason.into()));
    }

    fn set(&self, reason: Option<String>) {
        let mut waiting_for = self.waiting_for.lock();
        self.healthy.set(reason.is_none().into());
        *waiting_for = reason;
    }

    fn reply(&self) -> (StatusCode, String) {
        match &*self.waiting_for.lock() {
            None => (StatusCode::OK, "ok\n".to_owned()),
            Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
        }
    }
}

/// The flag that every role has. Flatten it into the role's own arguments.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct MetricsArgs {
    /// Serve /metrics and /healthz on this address
    #[arg(long, value_name = "ADDR")]
    pub metrics_listen: Option<SocketAddr>,
}

impl MetricsArgs {
    /// Serves `registry`, with a `healthy` gauge added, in the background; or, without the flag,
    /// does nothing.
    pub async fn serve(&self, registry: Registry, health: Health) -> anyhow::Result<()> {
        self.serve_with(axum::Router::new(), registry, health).await
    }

    /// The same, with more `routes` beside those two.
    pub async fn serve_with(
        &self,
        routes: axum::Router,
        mut registry: Registry,
        health: Health,
    ) -> anyhow::Result<()> {
        let Some(address) = self.metrics_listen else { return Ok(()) };
        let listener = tokio::net::TcpListener::bind(address).await.with_context(|| {
            format!("cannot listen on {address}; choose another --metrics-listen")
        })?;
        meshgate_sys::defer_accept(&listener);
        registry.register("healthy", "1 while /healthz answers 200", health.healthy.clone());
        let registry = Arc::new(registry);
        let routes = routes
            .route("/metrics", get(move || async move { metrics(&registry) }))
            .route("/healthz", get(move || async move { health.reply() }));
        tokio::spawn(async move {
            let askers = Arc::new(Mutex::new(meshgate_sys::Askers::default()));
            let attend = |stream: tokio::net::TcpStream| {
                let (from, askers) = (stream.peer_addr().ok().map(|it| it.ip()), askers.clone());
                let routes = TowerToHyperService::new(routes.clone());
                let service = service_fn(move |request| {
                    from.into_iter().for_each(|it| askers.lock().note(it));
                    routes.call(request)
                });
                let mut http = hyper::server::conn::http1::Builder::new();
                http.max_buf_size(MAX_HEAD_BYTES).serve_connection(TokioIo::new(stream), service)
            };
            accept_strangers(listener, |from| askers.lock().has(from), attend).await
        });
        Ok(())
    }
}

fn metrics(registry: &Registry) -> Response {
    let mut text = String::new();
    match encode(&mut text, registry) {
        Ok(()) => ([(header::CONTENT_TYPE, TEXT_FORMAT)], text).into_response(),
        Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
    }
}
