//! Accepts connections, with or without TLS, and speaks HTTP/1.1 or HTTP/2 on them.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use axum::Router;
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
    service::TowerToHyperService,
};
use rustls::ServerConfig;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// Longer than common clients keep an idle connection, so that it is never closed under a request.
const IDLE_TIME: Duration = Duration::from_secs(600);
const MAX_STREAMS: u32 = 4096;
/// An evacuation opens thousands of connections at once, and one that finds no room waits a second.
const BACKLOG: u32 = 8192;

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Serves `routes` for ever.
pub async fn serve(listener: TcpListener, tls: Option<Arc<ServerConfig>>, routes: Router) {
    let tls = tls.map(|config| {
        let mut config = ServerConfig::clone(&config);
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        TlsAcceptor::from(Arc::new(config))
    });
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(greet(stream, tls.clone(), routes.clone()))),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; is the file limit too low?");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn greet(stream: TcpStream, tls: Option<TlsAcceptor>, routes: Router) {
    let _ = stream.set_nodelay(true);
    let Some(tls) = tls else { return converse(stream, routes).await };
    if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIME, tls.accept(stream)).await {
        converse(stream, routes).await;
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static, routes: Router) {
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIME).title_case_headers(true);
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_TIME)
        .max_concurrent_streams(MAX_STREAMS);
    let service = TowerToHyperService::new(routes);
    if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!(%error, "a client's connection ended badly");
    }
}
