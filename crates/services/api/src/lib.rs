//! The API server: the I/O around `meshgate_neutron` (what a request means) and
//! `meshgate_ledger` (how it is saved).
//!
//! ```text
//! http --- identity          operator (/meshgate/v1)
//!   |                          |            |
//! engine: follower, lanes -----'          fleet: links to relays, Nova
//!   |
//! store
//! ```

mod args;
mod engine;
mod fleet;
mod http;
mod identity;
mod metrics;
mod operator;

use std::{sync::Arc, time::Duration};

use anyhow::Context;
pub use args::{Args, Limits};
use meshgate_pki::Credentials;
use meshgate_store::Store;
use meshgate_telemetry::{Health, registry};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
    task::JoinSet,
};

use crate::{
    engine::Engine,
    fleet::{Links, Nova},
    http::Gates,
    identity::Identity,
    metrics::Metrics,
};

/// How long Keystone or Nova may take to answer.
const CALL_TIME: Duration = Duration::from_secs(3);

/// What every handler shares.
struct Server {
    args: Args,
    identity: Identity,
    engine: Arc<Engine>,
    links: Links,
    lists: Gates,
    large_writes: Gates,
}

/// Runs an API server until SIGTERM or SIGINT. It needs a multi-threaded runtime.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let listener = http::listen(args.listen)
        .with_context(|| format!("cannot listen on {}; choose another --listen", args.listen))?;
    let stop = async {
        tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
    };
    serve(args, listener, stop).await
}

/// Runs an API server on `listener` until `stop`, then answers the writes that it has taken.
pub async fn serve(
    args: Args,
    listener: TcpListener,
    stop: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let credentials = Credentials::load(&args.credentials)?;
    let shown = args.public_credentials.as_ref().map(Credentials::load).transpose()?;
    let tls = shown.as_ref().unwrap_or(&credentials).server_config_without_client_auth();
    let identity = Identity::load(&args)?;
    let nova = Nova::load(&args)?;
    let store = Store::connect(&args.store).await?;

    let (mut registry, health) = (registry("api"), Health::default());
    let metrics = Metrics::new(&mut registry);
    args.metrics.serve(registry, health.clone()).await?;

    // Dropping the set ends every task, and each of them runs for ever unless it fails.
    let mut tasks = JoinSet::new();
    let engine = Engine::start(store, args.limits.settings(), metrics, health, &mut tasks);
    let links = Links::start(&args.relays, &credentials, &engine, &mut tasks);
    if let Some(nova) = nova {
        tasks.spawn(nova.announce_plugs(engine.clone()));
    }
    tracing::info!(address = %listener.local_addr()?, tls = !args.no_tls, "serving the API");
    let tls = (!args.no_tls).then_some(tls);
    let (lists, large_writes) = Default::default();
    let server = Server { args, identity, engine: engine.clone(), links, lists, large_writes };
    tokio::select! {
        () = http::serve(listener, tls, http::routes(Arc::new(server))) => {}
        () = stop => {}
        Some(ended) = tasks.join_next() => ended??,
    }
    engine.drain().await;
    Ok(())
}

/// A client for calls to other OpenStack services, which trusts the system's authorities.
fn openstack_client() -> anyhow::Result<reqwest::Client> {
    Ok(reqwest::Client::builder().timeout(CALL_TIME).build()?)
}
