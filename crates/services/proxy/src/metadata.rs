//! Passes a guest's request for metadata to an API server, with the port and the server that it came from.
//! Only its method, path and body go along: no header of the guest's does.

use std::{
    convert::Infallible,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Method, Request, Response, StatusCode,
    body::{Bytes, Incoming},
    header::{CONNECTION, CONTENT_TYPE, HeaderValue},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use meshgate_pki::{CONTROL_NAME, Credentials};
use meshgate_wire::proxy::metadata::{
    ASK_ANOTHER_HEADER, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, METHODS, PORT_HEADER, SERVER_HEADER,
    SOURCE_HEADER,
};
use tokio::{net::TcpStream, time::sleep};

use crate::{
    Ended, Peer, Stack,
    metrics::Metrics,
    servers::{Servers, Try},
};

/// How long a guest may take to send the head of a request, and how long that may be.
const HEAD_TIME: Duration = Duration::from_secs(30);
const MAX_HEAD_BYTES: usize = 8 << 10;

/// An API server that answers no handshake or no ping in this time is left, however slow Nova may be.
const SILENCE_TIME: Duration = Duration::from_secs(2);
const PING_PAUSE: Duration = Duration::from_millis(500);

/// After a slower answer, a server that may be quicker is preferred.
const SLOW_TIME: Duration = Duration::from_millis(300);

/// A host whose guests have all booted keeps no connection.
const IDLE_TIME: Duration = Duration::from_secs(30);

/// The pauses before each round of the API servers. A host may hear of a binding before they do.
const ROUND_PAUSES_MS: [u64; 3] = [0, 100, 1_000];

pub struct Metadata {
    pub servers: Servers<ApiServer>,
    metrics: Metrics,
}

pub struct ApiServer {
    client: reqwest::Client,
    url: reqwest::Url,
}

type Reply = Response<Full<Bytes>>;

/// What has come of asking one API server.
enum Outcome {
    Answer(Reply),
    /// The guest gets this unless another server does better.
    Refusal(Reply),
    /// It has had no effect.
    Nothing,
    /// Nova may have acted on it.
    Lost,
}

impl ApiServer {
    fn new(address: SocketAddr, credentials: &Credentials) -> anyhow::Result<Self> {
        let client = reqwest::Client::builder()
            .use_preconfigured_tls(Arc::unwrap_or_clone(credentials.client_config()))
            .resolve(CONTROL_NAME, address)
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(SILENCE_TIME)
            .pool_idle_timeout(IDLE_TIME)
            .http2_prior_knowledge()
            .http2_keep_alive_interval(PING_PAUSE)
            .http2_keep_alive_timeout(SILENCE_TIME);
        let url = format!("https://{CONTROL_NAME}:{}", address.port()).parse()?;
        Ok(Self { client: client.build()?, url })
    }

    async fn ask(&self, peer: Peer, request: &Request<Bytes>) -> Outcome {
        let mut url = self.url.clone();
        url.set_path(request.uri().path());
        let mut sent = (self.client.request(request.method().clone(), url))
            .header(PORT_HEADER, peer.occupant.port.uuid().to_string())
            .header(SOURCE_HEADER, peer.guest.to_string())
            .body(request.body().clone());
        if let Some(server) = peer.occupant.server {
            sent = sent.header(SERVER_HEADER, server.to_string());
        }
        let answer = match sent.send().await.inspect_err(|error| tracing::debug!(?error)) {
            Ok(answer) if answer.status() != StatusCode::MISDIRECTED_REQUEST => answer,
            Err(error) if !error.is_connect() => return Outcome::Lost,
            _ => return Outcome::Nothing,
        };
        let (head, body) = Response::from(answer).into_parts();
        // All of it is read at once, so that a slow guest holds up no other's stream.
        let Ok(body) = Limited::new(body, MAX_RESPONSE_BYTES).collect().await else {
            return Outcome::Lost;
        };
        let mut reply = reply(head.status, body.to_bytes());
        reply
            .headers_mut()
            .extend(head.headers.get(CONTENT_TYPE).map(|it| (CONTENT_TYPE, it.clone())));
        if head.headers.contains_key(ASK_ANOTHER_HEADER) {
            Outcome::Refusal(reply)
        } else {
            Outcome::Answer(reply)
        }
    }

    async fn answers(&self) -> bool {
        self.client.get(self.url.clone()).send().await.is_ok()
    }
}

impl Metadata {
    pub fn new(
        addresses: &[SocketAddr],
        credentials: &Credentials,
        metrics: Metrics,
    ) -> anyhow::Result<Self> {
        let servers = addresses.iter().map(|&address| ApiServer::new(address, credentials));
        Ok(Self { servers: Servers::new(servers.collect::<Result<_, _>>()?), metrics })
    }

    pub async fn watch_servers(&self) -> Ended {
        self.servers.watch(ApiServer::answers).await
    }

    pub async fn attend(self: Arc<Self>, stack: Arc<Stack>, stream: TcpStream, peer: Peer) {
        let Some(ends) = stream.local_addr().ok().zip(stream.peer_addr().ok()) else { return };
        let (this, unanswered) = (&*self, &stack.unanswered);
        let service = service_fn(move |request| async move {
            let reply = match this.read(request).await {
                Ok(request) => {
                    let _awaited = unanswered.add(ends);
                    answer(&this.servers, request.method(), |it| it.ask(peer, &request)).await
                }
                // One frame can hold a hundred requests, and these are the ones that no share counts.
                Err(mut refusal) => {
                    refusal.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                    refusal
                }
            };
            let status = [("status", reply.status().as_u16())];
            this.metrics.metadata_responses.get_or_create(&status).inc();
            Ok::<_, Infallible>(reply)
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(HEAD_TIME).max_buf_size(MAX_HEAD_BYTES);
        // A script that pipes its request into nc closes its half at once.
        http.half_close(true).title_case_headers(true);
        _ = http.serve_connection(TokioIo::new(stream), service).await;
    }

    async fn read(&self, request: Request<Incoming>) -> Result<Request<Bytes>, Reply> {
        if self.servers.is_empty() {
            return Err(reply(StatusCode::NOT_FOUND, "This cloud has no metadata service.\n"));
        }
        if !METHODS.contains(&request.method().as_str()) {
            return Err(reply(
                StatusCode::METHOD_NOT_ALLOWED,
                "Use GET, or POST for a password.\n",
            ));
        }
        let (head, body) = request.into_parts();
        let Ok(body) = Limited::new(body, MAX_REQUEST_BYTES).collect().await else {
            return Err(reply(
                StatusCode::PAYLOAD_TOO_LARGE,
                "The body is too long, or cut short.\n",
            ));
        };
        Ok(Request::from_parts(head, body.to_bytes()))
    }
}

async fn answer<'a, T, F: Future<Output = Outcome>>(
    servers: &'a Servers<T>,
    method: &Method,
    ask: impl Fn(&'a T) -> F,
) -> Reply {
    for pause in ROUND_PAUSES_MS {
        if pause > 0 {
            sleep(Duration::from_millis(pause)).await;
        }
        let mut refusal = None;
        for (number, server) in servers.in_order() {
            let began = Instant::now();
            let outcome = ask(server).await;
            let (now, failures) =
                (Instant::now(), [StatusCode::BAD_GATEWAY, StatusCode::GATEWAY_TIMEOUT]);
            let tried = match &outcome {
                Outcome::Answer(reply) if !failures.contains(&reply.status()) => {
                    Try::Took(now - began)
                }
                Outcome::Answer(_) | Outcome::Refusal(_) => Try::Failed,
                Outcome::Nothing | Outcome::Lost => Try::Unanswered,
            };
            servers.note(number, tried, now);
            match outcome {
                Outcome::Answer(reply) => {
                    servers.prefer(match tried {
                        Try::Took(time) if time < SLOW_TIME => number,
                        Try::Took(time) => servers.quicker_than(number, time, now),
                        Try::Failed | Try::Unanswered => number + 1,
                    });
                    return reply;
                }
                Outcome::Refusal(reply) => refusal = Some(reply),
                Outcome::Lost if !method.is_safe() => {
                    servers.prefer(number + 1);
                    let text =
                        "The API server has failed, and Nova may or may not have done this.\n";
                    return reply(StatusCode::SERVICE_UNAVAILABLE, text);
                }
                Outcome::Lost | Outcome::Nothing => {}
            }
        }
        if let Some(refusal) = refusal {
            return refusal;
        }
    }
    servers.suspect();
    let text =
        "No API server has confirmed that this server has this port on this host. Try again.\n";
    reply(StatusCode::SERVICE_UNAVAILABLE, text)
}

fn reply(status: StatusCode, body: impl Into<Bytes>) -> Reply {
    let mut reply = Response::new(Full::new(body.into()));
    *reply.status_mut() = status;
    reply
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_server_that_has_answered_slowly_is_left() {
        let servers = Servers::new(vec![(SLOW_TIME, StatusCode::ACCEPTED), Default::default()]);
        let ask = async |&(delay, status): &_| {
            sleep(delay).await;
            Outcome::Answer(reply(status, ""))
        };
        servers.prefer(0);
        for status in [202, 200] {
            assert_eq!(answer(&servers, &Method::GET, &ask).await.status(), status);
        }
    }

    #[tokio::test]
    async fn a_slow_server_is_not_left_for_one_that_has_just_been_silent() {
        let servers = Servers::new(vec![false, true]);
        let ask = async |&is_alive: &bool| {
            sleep(SLOW_TIME).await;
            if is_alive { Outcome::Answer(reply(StatusCode::OK, "")) } else { Outcome::Nothing }
        };
        servers.prefer(0);
        answer(&servers, &Method::GET, &ask).await;
        assert_eq!(servers.in_order()[0].0, 1);
    }

    #[tokio::test]
    async fn a_request_leaves_a_server_that_cannot_serve_it_unless_it_may_have_had_an_effect() {
        let with = |status| reply(StatusCode::from_u16(status).unwrap(), "");
        let ask = |name: &&str| {
            std::future::ready(match *name {
                "well" => Outcome::Answer(with(200)),
                "slow" => Outcome::Answer(with(504)),
                "stale" => Outcome::Refusal(with(404)),
                "dying" => Outcome::Lost,
                _ => Outcome::Nothing,
            })
        };
        for (names, method, statuses) in [
            (["stale", "well"], Method::POST, [200, 200]),
            (["stale", "dead"], Method::GET, [404, 404]),
            (["slow", "well"], Method::GET, [504, 200]),
            (["dying", "well"], Method::GET, [200, 200]),
            (["dying", "well"], Method::POST, [503, 200]),
            (["dead", "well"], Method::POST, [200, 200]),
        ] {
            let servers = Servers::new(names.into());
            servers.prefer(0);
            for status in statuses {
                assert_eq!(
                    answer(&servers, &method, ask).await.status(),
                    status,
                    "{method} by {names:?}"
                );
            }
        }
    }
}
