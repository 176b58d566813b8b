//! Many requests at once to one API server.
//!
//! With HTTP/1.1 each would need a connection, and a flood would spend itself on TLS handshakes.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http2::{SendRequest, handshake};
use hyper_util::rt::{TokioExecutor, TokioIo};
use meshgate_client::Request;
use tokio::{net::TcpStream, sync::Semaphore};
use tokio_rustls::TlsConnector;

use super::AttemptResult;

/// As many as a server allows on one connection.
const STREAMS: usize = 256;

pub(super) struct Http2 {
    url: String,
    token: String,
    connections: Vec<(SendRequest<Full<Bytes>>, Arc<Semaphore>)>,
}

impl Http2 {
    /// Opens enough connections for so many `calls` at once.
    pub async fn open(url: &str, ca_file: &Path, token: &str, calls: usize) -> Result<Self> {
        let mut tls = Arc::unwrap_or_clone(meshgate_pki::client_config_trusting(ca_file)?);
        tls.alpn_protocols = vec![b"h2".to_vec()];
        let tls = TlsConnector::from(Arc::new(tls));
        let address = url.strip_prefix("https://").context("a flood needs an API with TLS")?;
        let mut connections = Vec::new();
        for _ in 0..calls.div_ceil(STREAMS) {
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            let stream = tls.connect(meshgate_pki::control_name(), stream).await?;
            let (sender, connection) =
                handshake(TokioExecutor::new(), TokioIo::new(stream)).await?;
            tokio::spawn(connection);
            connections.push((sender, Arc::new(Semaphore::new(STREAMS))));
        }
        Ok(Self { url: url.into(), token: token.into(), connections })
    }

    /// `None` if every stream is in use.
    pub fn send(&self, request: Request) -> Option<impl Future<Output = AttemptResult> + use<>> {
        let (mut sender, stream) = self.connections.iter().find_map(|(sender, streams)| {
            let stream = streams.clone().try_acquire_owned().ok()?;
            Some((sender.clone(), stream))
        })?;
        let request = hyper::Request::builder()
            .method(request.method)
            .uri(format!("{}{}", self.url, request.path))
            .header("x-auth-token", &self.token)
            .header("idempotency-key", request.idempotency_key?)
            .body(Full::new(request.body))
            .ok()?;
        Some(async move {
            let Ok(reply) = sender.send_request(request).await else {
                return AttemptResult::Unknown;
            };
            let (head, body) = reply.into_parts();
            let _read = (body.collect().await, stream);
            match head.status.as_u16() {
                200..=299 => AttemptResult::Saved,
                400..=499 | 503 => AttemptResult::Refused,
                _ => AttemptResult::Unknown,
            }
        })
    }
}
