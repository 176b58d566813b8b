//! Accepts connections, with or without TLS, and speaks HTTP/1.1 or HTTP/2 on them.

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::{Bytes, HttpBody},
    http::{HeaderValue, Request, Response, header::CONNECTION},
};
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use meshgate_sys::Backlogs;
use rustls::ServerConfig;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use super::{
    connections::{Connection, Connections, Exchange, Fate},
    lanes::Lanes,
    leftover::Leftover,
    memory::{SMALL_BYTES, guarded},
    metered::{FIELD_BYTES, Metered},
};

const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// Room for a query with 256 ids.
const MAX_HEAD_BYTES: usize = 32 << 10;
const MAX_STREAMS: u32 = 256;
/// How much of its request bodies an HTTP/2 client may send before they are read.
const WINDOW_BYTES: u32 = 256 << 10;
/// An evacuation opens thousands of connections at once, and one that finds no room waits a second.
const BACKLOG: u32 = 8192;

/// Takes the address. Connections are refused until [`listen`].
pub fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

pub fn listen(socket: TcpSocket) -> io::Result<TcpListener> {
    socket.listen(BACKLOG)
}

/// Serves `routes` for ever. Each request has its `Arc<Connection>` as an extension.
pub async fn serve(
    listener: TcpListener,
    tls: Option<Arc<ServerConfig>>,
    connections: Arc<Connections>,
    lanes: Arc<Lanes>,
    routes: Router,
) {
    let tls = tls.map(|config| {
        let mut config = ServerConfig::clone(&config);
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        TlsAcceptor::from(Arc::new(config))
    });
    let mut second = Backlogs::beside(&listener, BACKLOG.cast_signed())
        .and_then(|(backlogs, second)| Ok((backlogs, TcpListener::from_std(second)?)))
        .inspect_err(|error| tracing::warn!(%error, "all callers share one backlog"))
        .ok();
    let accept = async {
        loop {
            match next_caller(&listener, &mut second).await {
                Ok((stream, peer)) => {
                    let connection =
                        connections.add(peer.ip().to_canonical(), stream.local_addr().ok());
                    let conversation =
                        greet(stream, connection.clone(), tls.clone(), routes.clone());
                    attend(Box::pin(conversation), connection, lanes.clone(), false);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection; is the file limit too low?");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    };
    tokio::join!(accept, connections.sweep());
}

/// The `second` backlog is for the addresses that connect most. Each has the same chance.
async fn next_caller(
    first: &TcpListener,
    second: &mut Option<(Backlogs, TcpListener)>,
) -> io::Result<(TcpStream, SocketAddr)> {
    let Some((backlogs, second)) = second else { return first.accept().await };
    let caller = tokio::select! { it = first.accept() => it, it = second.accept() => it };
    caller.inspect(|(_, from)| backlogs.note(from.ip(), Instant::now()))
}

/// Runs a connection's whole `conversation`, on whichever lane it belongs to at the time.
fn attend(
    mut conversation: Pin<Box<dyn Future<Output = ()> + Send>>,
    connection: Arc<Connection>,
    lanes: Arc<Lanes>,
    is_busy: bool,
) {
    lanes.clone().spawn(is_busy, async move {
        let fate = tokio::select! {
            biased;
            fate = connection.next_fate() => fate,
            () = &mut conversation => Fate::Close,
        };
        match fate {
            Fate::Lane { is_busy } => attend(conversation, connection, lanes, is_busy),
            Fate::Close => connection.forget(),
        }
    });
}

async fn greet(
    stream: TcpStream,
    connection: Arc<Connection>,
    tls: Option<TlsAcceptor>,
    routes: Router,
) {
    let _ = stream.set_nodelay(true);
    let stream = Metered::new(stream, connection.clone());
    let Some(tls) = tls else { return Box::pin(converse(stream, &connection, routes)).await };
    if let Ok(Ok(stream)) = Box::pin(timeout(HANDSHAKE_TIME, tls.accept(stream))).await {
        Box::pin(converse(Metered::new(stream, connection.clone()), &connection, routes)).await;
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    connection: &Arc<Connection>,
    routes: Router,
) {
    let mut http = auto::Builder::new(TokioExecutor::new());
    // With `writev`, hyper keeps a reply's own bytes until they are sent, and makes no copy.
    http.http1().writev(true).max_buf_size(MAX_HEAD_BYTES).title_case_headers(true);
    http.http2()
        .max_header_list_size(MAX_HEAD_BYTES as u32)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_concurrent_streams(MAX_STREAMS);
    // A request counts at once, and not only when its task gets to run.
    let service = service_fn(|mut request| {
        let exchange = connection.begin(detach_head(&mut request));
        request.extensions_mut().insert(connection.clone());
        let request = (!connection.is_closed()).then_some(request);
        answer(request, exchange, routes.clone())
    });
    if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!(%error, "a client's connection ended badly");
    }
}

/// Copies a request's head out of the read buffer, all of which it would keep. Returns what the
/// request can hold before its caller is known: that head, and a small body.
fn detach_head(request: &mut Request<Incoming>) -> usize {
    let uri = request.uri().to_string();
    let body = request.body().size_hint().upper().unwrap_or(u64::MAX).min(SMALL_BYTES as u64);
    let mut bytes = uri.len() + body as usize;
    if let Ok(copy) = uri.parse() {
        *request.uri_mut() = copy;
    }
    for (name, value) in request.headers_mut() {
        bytes += FIELD_BYTES + name.as_str().len() + value.len();
        if let Ok(copy) = HeaderValue::from_bytes(value.as_bytes()) {
            *value = copy;
        }
    }
    bytes
}

/// There is no `request` if its connection is being closed.
async fn answer(
    request: Option<Request<Incoming>>,
    exchange: Exchange,
    routes: Router,
) -> io::Result<Response<Full<Bytes>>> {
    let request = request.ok_or(io::ErrorKind::ConnectionAborted)?;
    let (request, leftover) = Leftover::of(request);
    let Ok(response) = routes.oneshot(request).await;
    let (mut head, mut body) = response.into_parts();
    if let Some(leftover) = leftover
        && !leftover.discard().await
    {
        head.headers.insert(CONNECTION, HeaderValue::from_static("close"));
    }
    // Every handler makes its body in one piece.
    let frame = body.frame().await.and_then(|frame| frame.ok()?.into_data().ok());
    let bytes = frame.unwrap_or_default();
    exchange.reply(bytes.len());
    Ok(Response::from_parts(head, Full::new(guarded(bytes, exchange))))
}

#[cfg(test)]
mod tests {
    use axum::{Extension, routing::get};
    use prometheus_client::registry::Registry;

    use super::*;
    use crate::metrics::Metrics;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_request_with_a_large_head_counts_as_many() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let routes = Router::new().route("/", get(std::future::pending::<()>));
        let listener = bind(([127, 0, 0, 1], 0).into()).and_then(listen).unwrap();
        let address = listener.local_addr().unwrap();
        let connections =
            Connections::new(64, HANDSHAKE_TIME, &Metrics::new(&mut Registry::default()));
        tokio::spawn(serve(listener, None, connections, Lanes::start().unwrap().into(), routes));

        // Eight requests on HTTP/2, each with 600 fields of one byte, take over 1 MiB.
        let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
        for number in 0..8 {
            bytes.extend([0, 2, 91, 1, 5, 0, 0, 0, 2 * number + 1, 0x82, 0x86, 0x84]);
            bytes.extend([0x95; 600]);
        }
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(&bytes).await.unwrap();
        let _closed =
            timeout(Duration::from_secs(60), stream.read_to_end(&mut bytes)).await.unwrap();
    }

    /// The last reply is ready before its body has come.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_reply_says_so_if_an_unread_body_ends_its_connection() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let listener = bind(([127, 0, 0, 1], 0).into()).and_then(listen).unwrap();
        let address = listener.local_addr().unwrap();
        let connections =
            Connections::new(64, HANDSHAKE_TIME, &Metrics::new(&mut Registry::default()));
        let lanes = Lanes::start().unwrap().into();
        tokio::spawn(serve(listener, None, connections, lanes, Router::new()));

        let head = "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n";
        let mut stream = TcpStream::connect(address).await.unwrap();
        for (body, closes) in [("{}", false), ("{}", false), ("", true)] {
            stream.write_all(format!("{head}{body}").as_bytes()).await.unwrap();
            let mut reply = String::new();
            while !reply.ends_with("\r\n\r\n") {
                reply.push(stream.read_u8().await.unwrap().into());
            }
            assert_eq!(reply.contains("Connection: close"), closes, "{reply}");
        }
        assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
    }

    /// The server shares this thread, so it accepts nothing while the stranger's calls block that.
    #[tokio::test]
    async fn an_address_that_keeps_connecting_waits_in_another_backlog() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let listener = bind(([127, 0, 0, 1], 0).into()).unwrap().listen(8).unwrap();
        let address = listener.local_addr().unwrap();
        let connections =
            Connections::new(64, HANDSHAKE_TIME, &Metrics::new(&mut Registry::default()));
        let lanes = Lanes::start().unwrap().into();
        tokio::spawn(serve(listener, None, connections, lanes, Router::new()));
        for _ in 0..3_000 {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
            _ = stream.read_to_end(&mut Vec::new()).await;
        }
        let connect = |_| std::net::TcpStream::connect_timeout(&address, HANDSHAKE_TIME);
        assert_eq!((0..20).map_while(|it| connect(it).ok()).count(), 20, "the first has filled");
    }

    #[tokio::test]
    async fn strangers_hold_a_fixed_amount_on_any_number_of_connections() {
        use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        static STARTED: AtomicUsize = AtomicUsize::new(0);
        let hold = async || {
            STARTED.fetch_add(1, Relaxed);
            std::future::pending::<()>().await;
        };
        let listener = bind(([127, 0, 0, 1], 0).into()).and_then(listen).unwrap();
        let (address, metrics) =
            (listener.local_addr().unwrap(), Metrics::new(&mut Registry::default()));
        let connections = Connections::new(1 << 20, HANDSHAKE_TIME, &metrics);
        let routes = Router::new().route("/", get(hold));
        tokio::spawn(serve(listener, None, connections, Lanes::start().unwrap().into(), routes));

        // Each has a request, and then a head of 900 fields that never ends. That takes over 256 KiB.
        let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
        for (flags, stream) in [(5, 1), (1, 3)] {
            bytes.extend([0, 3, 135, 1, flags, 0, 0, 0, stream, 0x82, 0x86, 0x84]);
            bytes.extend([0x95; 900]);
        }
        let mut streams = Vec::new();
        for _ in 0..300 {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(&bytes).await.unwrap();
            assert!(stream.read(&mut [0; 9]).await.is_ok());
            streams.push(stream);
        }
        let all_served = async {
            while STARTED.load(Relaxed) + (metrics.connections_closed.get() as usize) < 300 {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(60), all_served).await.unwrap();
        assert!((100..200).contains(&metrics.connections_closed.get()));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_busy_connection_moves_to_its_own_threads_and_comes_back() {
        let mark = async |Extension(connection): Extension<Arc<Connection>>| connection.mark_busy();
        let thread = async || std::thread::current().name().unwrap().to_owned();
        let routes = Router::new().route("/mark", get(mark)).route("/thread", get(thread));
        let listener = bind(([127, 0, 0, 1], 0).into()).and_then(listen).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let connections =
            Connections::new(16, HANDSHAKE_TIME, &Metrics::new(&mut Registry::default()));
        tokio::spawn(serve(listener, None, connections, Lanes::start().unwrap().into(), routes));

        let [busy, quiet] =
            [(); 2].map(|()| reqwest::Client::builder().no_proxy().build().unwrap());
        let ask = async |client: &reqwest::Client, path| {
            client.get(format!("{url}/{path}")).send().await.unwrap().text().await.unwrap()
        };
        let moves = async {
            while ask(&busy, "mark").await + &ask(&busy, "thread").await != "busy-lane" {}
            assert_ne!(ask(&quiet, "thread").await, "busy-lane");
            while ask(&busy, "thread").await == "busy-lane" {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(Duration::from_secs(60), moves).await.unwrap();
    }
}
