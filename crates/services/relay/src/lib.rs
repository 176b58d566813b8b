//! The relay: one watch on the store, one stream to each agent.
//!
//! This is the I/O around [`meshgate_sync::fanout`]. The store's client runs on tokio and hands
//! its feed to one thread, which owns the fan-out and every socket. A relay uses one core, and
//! a fleet gets more by running more relays.

mod metrics;
mod probes;
mod router;
mod server;
mod streams;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use meshgate_pki::Credentials;
use meshgate_store::{Store, StoreArgs};
use meshgate_telemetry::{Health, MetricsArgs, registry};
use tokio::sync::{mpsc, oneshot};

use crate::{metrics::Metrics, server::Server};

/// How far the store's client may run ahead of the fan-out thread.
const FEED_QUEUE_ITEMS: usize = 1024;

/// Follows the store, and sends each agent the changes of its own tenants.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Where agents and API servers reach this relay, by TCP and UDP
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// The store to follow.
    #[command(flatten)]
    pub store: StoreArgs,
    /// A folder with ca.pem, cert.pem and key.pem from the fleet's authority
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// Where to serve metrics.
    #[command(flatten)]
    pub metrics: MetricsArgs,
}

/// Runs a relay until its process is ended.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let tls = Credentials::load(&args.credentials)?.server_config();
    let (mut registry, health) = (registry("relay"), Health::default());
    health.set_waiting("loading the store");
    let metrics = Metrics::register(&mut registry, health.clone());
    let (to_server, feed) = mpsc::channel(FEED_QUEUE_ITEMS);
    let (server, waker) = Server::bind(args.listen, tls, feed, metrics)
        .with_context(|| format!("cannot listen on {}; choose another --listen", args.listen))?;
    args.metrics.serve(registry, health).await?;

    let (stopped, why_stopped) = oneshot::channel();
    std::thread::Builder::new().name("fanout".into()).spawn(move || stopped.send(server.run()))?;
    let store = Store::connect(&args.store).await?;
    let mut from_store = store.follow();
    tokio::spawn(async move {
        while let Some(item) = from_store.recv().await {
            if to_server.send(item).await.is_err() || waker.wake().is_err() {
                break;
            }
        }
    });
    why_stopped.await?.context("the relay stopped")
}
