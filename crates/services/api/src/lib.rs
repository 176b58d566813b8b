//! The API server: the I/O around `meshgate_neutron` (what a request means) and
//! `meshgate_writer` (how it is saved).
//!
//! ```text
//! http       /v2.0, /identity and /meshgate/v1
//! identity   who is calling        relays   links to them        nova   sends it events
//! engine     follows the store, and carries out writes       audit  who did what
//! metadata   fetches guests' metadata from Nova, for their hosts
//! barbican   fetches load balancers' TLS keys, for their proxies' hosts
//! ledger     keeps usage, and who had which public address
//! ```

mod args;
mod audit;
mod background;
mod barbican;
mod engine;
mod gate;
mod http;
mod identity;
mod ledger;
mod metadata;
mod metrics;
mod note;
mod nova;
mod phases;
mod relays;
mod request_id;
mod targets;
mod toml_file;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
pub use args::{Args, Clients, Limits};
pub use barbican::BarbicanArgs;
pub use identity::hash_password;
pub use ledger::LedgerArgs;
use meshgate_pki::Credentials;
use meshgate_store::Store;
use meshgate_telemetry::{Health, registry};
pub use metadata::MetadataArgs;
use tokio::{
    net::TcpSocket,
    signal::unix::{SignalKind, signal},
    sync::watch,
    task::JoinSet,
};

use crate::{
    audit::Audit,
    barbican::Barbican,
    engine::Engine,
    http::{Connections, Lanes, Server},
    identity::Identity,
    ledger::Ledger,
    metrics::Metrics,
    note::Note,
    nova::Nova,
    relays::Links,
};

/// Runs an API server until SIGTERM or SIGINT. It needs a multi-threaded runtime.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let socket = http::bind(args.listen).with_context(|| cannot_listen(args.listen))?;
    let stop = async {
        tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
    };
    serve(args, socket, stop).await
}

fn cannot_listen(address: SocketAddr) -> String {
    format!("cannot listen on {address}; choose another --listen")
}

/// Runs an API server on a bound `socket` until `stop`, then answers the writes that it has taken.
pub async fn serve(
    args: Args,
    socket: TcpSocket,
    stop: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let credentials = Credentials::load(&args.credentials)?;
    let shown = args.public_credentials.as_ref().map(Credentials::load).transpose()?;
    let tls = shown.as_ref().unwrap_or(&credentials).server_config_without_client_auth();
    let identity = Identity::load(&args)?;
    let nova = Nova::load(&args)?;
    let barbican = Barbican::load(&args)?.map(Arc::new);
    let store = Store::open(&args.store)?;

    let (mut registry, health) = (registry("api"), Health::default());
    let metrics = Metrics::new(&mut registry);
    let own = credentials.clone();
    meshgate_telemetry::register_certificate(&mut registry, move || own.expires_at());
    let targets = targets::Targets::new(&args);
    args.metrics.serve_with(targets.routes(), registry, health.clone()).await?;
    let audit = Arc::new(Audit::open(args.audit_log.as_deref(), &metrics)?);
    let reply_time = Duration::from_secs(args.clients.reply_timeout_s.into());
    let connections = Connections::new(args.clients.connection_limit(), reply_time, &metrics);
    let lanes = Arc::new(Lanes::start()?);

    // Dropping the set ends every task, and each of them runs for ever unless it fails.
    let mut tasks = JoinSet::new();
    let seen = watch::Sender::default();
    if let Some(dir) = note::folder(&args) {
        let note = Note::new(dir, credentials.authority(), &args.store.store_prefix);
        seen.send_replace(note.load().await);
        tasks.spawn(note.keep(seen.subscribe()));
    }
    let engine = Engine::start(
        store,
        seen,
        args.limits.settings(credentials.authority()),
        args.relays.len(),
        metrics,
        health,
        &mut tasks,
    );
    targets.follow(&engine);
    let links = Arc::new(Links::start(&args.relays, &credentials, &engine, &mut tasks));
    let ledger = note::folder(&args)
        .map(|dir| Ledger::start((&dir, &args.ledger), engine.clone(), links.clone(), &mut tasks));
    if let Some(nova) = nova {
        tasks.spawn(nova::notify(nova, engine.clone()));
    }
    if let Some(serve) =
        metadata::listen(&args.metadata, &credentials, engine.clone(), barbican.clone())?
    {
        tasks.spawn(serve);
    }
    let (address, tls) = (args.listen, (!args.no_tls).then_some(tls));
    let server = Server::new(
        args,
        identity,
        barbican,
        engine.clone(),
        links,
        audit.clone(),
        ledger.transpose()?,
    );
    let serve_http = async {
        // A refused connection sends a client or a load balancer on to another server at once.
        engine.time_to_listen().await;
        let listener = http::listen(socket).with_context(|| cannot_listen(address))?;
        tracing::info!(%address, tls = tls.is_some(), "serving the API");
        http::serve(listener, tls, connections, lanes.clone(), server.routes()).await;
        anyhow::Ok(())
    };
    tokio::select! {
        served = serve_http => served?,
        Err(unfit) = engine.store.check() => return Err(unfit),
        () = stop => {}
        Some(ended) = tasks.join_next() => ended??,
    }
    engine.drain().await;
    audit.flush().await;
    Ok(())
}
