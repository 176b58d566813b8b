//! One HTTP/2 connection to one member.
//!
//! It never reconnects or retries by itself, so a caller knows whether a request may have left.

use std::io;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use hyper::Uri;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper::http::uri::PathAndQuery;
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tonic::body::Body;
use tonic::client::{Grpc, GrpcService};
use tonic::metadata::MetadataValue;
use tonic::{Request, Streaming};
use tonic_prost::ProstCodec;

use super::Call;
use super::cork::Corked;
use super::kv::{Watch, WatchRequest, Watched};
use super::listing::{List, Listed};

const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// Far above a stream's, so that a watch whose reader is slow blocks no other call.
const CONNECTION_WINDOW_BYTES: u32 = 256 << 20;

/// Client settings, or `None` for plain TCP.
pub(crate) type Tls = Option<Arc<ClientConfig>>;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectError {
    #[error("{0}")]
    Unreachable(String),
    #[error("TLS failed ({0}); check the store's credentials, and that they name its address")]
    Tls(String),
}

impl From<io::Error> for ConnectError {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|inner| inner.downcast_ref::<rustls::Error>()) {
            Some(reason) => Self::Tls(reason.to_string()),
            None => Self::Unreachable(error.to_string()),
        }
    }
}

/// A failed call, classed by what it can have done.
#[derive(Debug, thiserror::Error)]
pub(crate) enum CallError {
    /// It was not sent, or was turned down before it reached the log. Another try may work.
    #[error("{0}")]
    NotTaken(String),
    #[error("the request is too large")]
    TooLarge,
    /// It is over, but etcd also says this of the write that it applied as it became full.
    #[error("the store is out of space")]
    NoSpace,
    #[error("that revision has been compacted")]
    Compacted,
    /// It was turned down, and would be again.
    #[error("{0}")]
    Rejected(String),
    #[error("{0}")]
    Uncertain(String),
}

impl From<tonic::Status> for CallError {
    /// Only answers that etcd gives before it proposes count as certain. Codes alone do not say
    /// that, as a broken connection is mapped to the same ones.
    fn from(status: tonic::Status) -> Self {
        let message = status.message();
        match message.strip_prefix("etcdserver: ").unwrap_or(message) {
            "no leader" | "too many requests" | "not capable" | "rpc not supported for learner" => {
                Self::NotTaken(message.into())
            }
            "request is too large" | "too many operations in txn request" => Self::TooLarge,
            text if text.starts_with("grpc: received message larger than max") => Self::TooLarge,
            "mvcc: database space exceeded" => Self::NoSpace,
            "mvcc: required revision has been compacted" => Self::Compacted,
            "duplicate key given in txn request" | "permission denied" | "user name is empty" => {
                Self::Rejected(message.into())
            }
            _ => Self::Uncertain(message.into()),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Connection {
    sender: SendRequest<Body>,
    origin: Uri,
    /// Its sender is dropped when the connection ends.
    open: watch::Receiver<()>,
}

impl Connection {
    pub async fn open(address: &str, tls: &Tls) -> Result<Self, ConnectError> {
        Self::open_over(dial(address).await?, address, tls).await
    }

    /// The same over a stream that leads to `address`.
    pub async fn open_over(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        address: &str,
        tls: &Tls,
    ) -> Result<Self, ConnectError> {
        let scheme = if tls.is_some() { "https" } else { "http" };
        let origin = format!("{scheme}://{address}").parse().map_err(io::Error::other)?;
        let (sender, open) = match tls {
            None => handshake(stream).await?,
            Some(config) => {
                let mut config = ClientConfig::clone(config);
                config.alpn_protocols = vec![b"h2".to_vec()];
                let connector = TlsConnector::from(Arc::new(config));
                handshake(connector.connect(server_name(address)?, stream).await?).await?
            }
        };
        Ok(Self { sender, origin, open })
    }

    /// Returns when the connection has ended, as it does at once when the member's process dies.
    pub async fn closed(&self) {
        let _ = self.open.clone().changed().await;
    }

    pub async fn call<C: Call>(&self, call: C) -> Result<C::Response, CallError> {
        let path = PathAndQuery::from_static(C::PATH);
        let request = request(call, C::NEEDS_LEADER);
        Ok(self.grpc().await?.unary(request, path, ProstCodec::default()).await?.into_inner())
    }

    /// The stream fails if the member is without a leader for long.
    pub async fn watch(&self, create: Watch) -> Result<Streaming<Watched>, CallError> {
        let path = PathAndQuery::from_static("/etcdserverpb.Watch/Watch");
        let messages = stream::iter([WatchRequest { create }]).chain(stream::pending());
        let mut grpc = self.grpc().await?;
        Ok(grpc.streaming(request(messages, true), path, ProstCodec::default()).await?.into_inner())
    }

    pub async fn list(&self, list: List) -> Result<Streaming<Listed>, CallError> {
        let path = PathAndQuery::from_static("/meshgate.Listing/List");
        let (mut grpc, codec) = (self.grpc().await?, ProstCodec::default());
        Ok(grpc.server_streaming(request(list, true), path, codec).await?.into_inner())
    }

    async fn grpc(&self) -> Result<Grpc<impl Transport + use<>>, CallError> {
        let closed = || CallError::NotTaken("the connection is closed".into());
        if self.sender.is_closed() {
            return Err(closed());
        }
        let mut sender = self.sender.clone();
        let service = tower::service_fn(move |request| sender.send_request(request));
        let mut grpc = Grpc::with_origin(service, self.origin.clone());
        grpc.ready().await.map_err(|_| closed())?;
        Ok(grpc.max_decoding_message_size(usize::MAX))
    }
}

/// Names the one service that [`Connection::grpc`] builds.
trait Transport: GrpcService<Body, ResponseBody = hyper::body::Incoming, Future: Send> + Send {}

impl<T> Transport for T where
    T: GrpcService<Body, ResponseBody = hyper::body::Incoming, Future: Send> + Send
{
}

fn request<T>(message: T, needs_leader: bool) -> Request<T> {
    let mut request = Request::new(message);
    if needs_leader {
        request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
    }
    request
}

async fn dial(address: &str) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

pub(crate) async fn dial_tls(
    address: &str,
    config: Arc<ClientConfig>,
) -> io::Result<TlsStream<TcpStream>> {
    TlsConnector::from(config).connect(server_name(address)?, dial(address).await?).await
}

/// The certificate must name the address's host, as etcd's own clients demand.
fn server_name(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    ServerName::try_from(host.to_owned()).map_err(io::Error::other)
}

async fn handshake(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> io::Result<(SendRequest<Body>, watch::Receiver<()>)> {
    let (reader, writer) = tokio::io::split(stream);
    let stream = tokio::io::join(reader, Corked::new(writer));
    let (sender, connection) = Builder::new(TokioExecutor::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .handshake(TokioIo::new(stream))
        .await
        .map_err(io::Error::other)?;
    let (while_open, open) = watch::channel(());
    tokio::spawn(async move { drop((connection.await, while_open)) });
    Ok((sender, open))
}
