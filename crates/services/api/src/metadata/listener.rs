//! HTTP/2 from the hosts' proxies, each of which shows its host's certificate.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::Context;
use axum::{body::Body, response::IntoResponse};
use hyper::{Request, body::Incoming, server::conn::http2, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use meshgate_model::Shares;
use meshgate_pki::{Credentials, Peer};
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use super::{Caller, MetadataArgs, Nova, Service};
use crate::{barbican::Barbican, engine::Engine, http};

/// A host needs one. An address may have no more than are still free.
const MAX_CONNECTIONS: usize = 16_384;

/// As many as a proxy has guests' connections, so that one tenant's cannot make another's wait there.
const MAX_STREAMS: u32 = 4_096;

/// Room for the longest path that a proxy takes, with every byte escaped.
const MAX_HEAD_BYTES: u32 = 64 << 10;

const HANDSHAKE_TIME: Duration = Duration::from_secs(5);
const PING_PAUSE: Duration = Duration::from_secs(60);
const ERROR_PAUSE: Duration = Duration::from_millis(100);

/// The task that serves metadata, if the flags ask for that.
pub fn listen(
    args: &MetadataArgs,
    credentials: &Credentials,
    engine: Arc<Engine>,
    barbican: Option<Arc<Barbican>>,
) -> anyhow::Result<Option<impl Future<Output = anyhow::Result<()>> + use<>>> {
    let Some(address) = args.metadata_listen else { return Ok(None) };
    let nova = args.nova_metadata_url.clone().zip(args.nova_metadata_secret.as_ref());
    let nova = nova.map(|(url, secret)| Nova::new(url, secret)).transpose()?;
    let service = Service { engine, nova, barbican };
    let cannot = || format!("cannot listen on {address}; choose another --metadata-listen");
    let listener = http::listen(http::bind(address).with_context(cannot)?).with_context(cannot)?;
    Ok(Some(accept(listener, credentials.server_config().into(), service.into())))
}

async fn accept(
    listener: TcpListener,
    tls: TlsAcceptor,
    service: Arc<Service>,
) -> anyhow::Result<()> {
    let open = Arc::new(Mutex::new(Shares::new(MAX_CONNECTIONS)));
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            sleep(ERROR_PAUSE).await;
            continue;
        };
        if open.lock().has_room(&from.ip(), 1) {
            open.lock().take(from.ip(), 1);
            let (open, attended) = (open.clone(), attend(stream, tls.clone(), service.clone()));
            tokio::spawn(async move {
                attended.await;
                open.lock().give_back(&from.ip(), 1);
            });
        }
    }
}

async fn attend(stream: TcpStream, tls: TlsAcceptor, service: Arc<Service>) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    let stream = timeout(HANDSHAKE_TIME, tls.accept(stream)).await.ok()?.ok()?;
    let chain = stream.get_ref().1.peer_certificates()?;
    let Peer::Agent(name) = meshgate_pki::peer(chain)? else { return None };
    let caller = Caller { name, retirements: meshgate_pki::retirements(chain) };
    let answer = service_fn(move |request: Request<Incoming>| {
        let (service, caller) = (service.clone(), caller.clone());
        async move {
            let answer = service.answer(&caller, request.map(Body::new)).await;
            Ok::<_, Infallible>(answer.into_response())
        }
    });
    let mut http = http2::Builder::new(TokioExecutor::new());
    http.timer(TokioTimer::new()).keep_alive_interval(PING_PAUSE);
    http.max_concurrent_streams(MAX_STREAMS).max_header_list_size(MAX_HEAD_BYTES);
    // Guests that give up reset their streams, which must not end the others'.
    http.max_pending_accept_reset_streams(MAX_STREAMS as usize);
    http.serve_connection(TokioIo::new(stream), answer).await.ok()
}
