//! The relay: one watch on the store, one stream to each agent.
//!
//! This is the I/O around [`meshgate_sync::fanout`]. The store's client runs on tokio and hands
//! its feed to one thread, which owns the fan-out and every open stream. Another shakes hands with new
//! ones. So a relay fans out on one core, and a fleet gets more by running more relays.

mod commit_times;
mod handshakes;
mod loading;
mod metrics;
mod probes;
mod router;
mod server;
mod streams;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::{io, thread};

use anyhow::Context;
use meshgate_pki::Credentials;
use meshgate_store::{Store, StoreArgs};
use meshgate_telemetry::{Health, MetricsArgs, registry};
use meshgate_wire::stream::ZoneTag;
use tokio::sync::mpsc;

use crate::{handshakes::Handshakes, metrics::Metrics, server::Server};

/// How far the store's client may run ahead of the fan-out thread.
const FEED_QUEUE_ITEMS: usize = 1024;

/// How far the handshakes may.
const ARRIVALS_QUEUE_ITEMS: usize = 1024;

/// Follows the store, and sends each agent the changes of its own tenants.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Where agents and API servers reach this relay, by TCP and UDP
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// Its zone, as `meshgate zone` names it; the agents of that zone prefer it
    #[arg(long, value_name = "NAME", default_value = "", hide_default_value = true)]
    pub zone: String,
    /// The store to follow.
    #[command(flatten)]
    pub store: StoreArgs,
    /// A folder with ca.pem, cert.pem and key.pem from the fleet's authority
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// Note here when each commit came, and when it had been passed on
    #[arg(long, help_heading = "Testing", value_name = "FILE")]
    pub commit_log: Option<PathBuf>,
    /// Where to serve metrics.
    #[command(flatten)]
    pub metrics: MetricsArgs,
}

/// Runs a relay until its process is ended.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let credentials = Credentials::load(&args.credentials)?;
    let tls = credentials.server_config();
    let (mut registry, health) = (registry("relay"), Health::default());
    meshgate_telemetry::register_certificate(&mut registry, move || credentials.expires_at());
    health.set_waiting("loading the store");
    let mut metrics = Metrics::register(&mut registry, health.clone());
    if let Some(path) = &args.commit_log {
        metrics.commits.log_to(path)?;
    }
    let (to_server, feed) = mpsc::channel(FEED_QUEUE_ITEMS);
    let (arrived, arrivals) = std::sync::mpsc::sync_channel(ARRIVALS_QUEUE_ITEMS);
    let cannot_listen = || format!("cannot listen on {}; choose another --listen", args.listen);
    let handshakes = Handshakes::listen(args.listen, tls).with_context(cannot_listen)?;
    let zone = ZoneTag::of(&args.zone);
    let store = Store::open(&args.store)?;
    let (server, waker) = Server::bind(
        args.listen,
        zone,
        (store.clone(), feed),
        arrivals,
        handshakes.line(),
        metrics,
    )
    .with_context(cannot_listen)?;
    args.metrics.serve(registry, health).await?;

    let (waker, (stopped, mut why_stopped)) = (Arc::new(waker), mpsc::unbounded_channel());
    let (their_waker, also_stopped) = (waker.clone(), stopped.clone());
    let hand_over = move |outcome| {
        arrived.send(outcome).map_err(|_| io::Error::other("the fan-out ended"))?;
        their_waker.wake()
    };
    let named = |name: &str| thread::Builder::new().name(name.into());
    let needs_store = server.needs_store.clone();
    named("fanout").spawn(move || stopped.send(server.run()))?;
    named("handshakes").spawn(move || also_stopped.send(handshakes.run(hand_over)))?;
    store.check().await?;
    let (source, mut items) = (store.clone(), store.follow());
    tokio::spawn(async move {
        while let Some(item) = items.recv().await {
            let raft_term = source.raft_term();
            let Ok(item) = loading::prepare(item).await.map(|it| (it, raft_term)) else { break };
            if to_server.send(item).await.is_err() || waker.wake().is_err() {
                break;
            }
        }
    });
    tokio::spawn(async move {
        loop {
            needs_store.notified().await;
            store.confirm_feed();
        }
    });
    let Err(error) = why_stopped.recv().await.context("the relay stopped")?;
    Err(error).context("the relay stopped")
}
