//! The guests' resolver. The agent knows their tenants' names, and forwarders know the rest.

mod forward;
pub mod message;

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use hickory_proto::op::ResponseCode;
use meshgate_model::ObjectRef;
use meshgate_wire::proxy::{Owner, RESOLVER};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpStream, UdpSocket},
    time::timeout,
};

use self::message::GuestQuery;
use crate::{Ended, Link, Peer, Stack, metrics::Metrics, places::Places, servers::Servers};

/// Three times a query with the longest name.
const MAX_QUERY_BYTES: u16 = 1_024;

/// How many of one port's queries may wait for a forwarder.
const FORWARDS_PER_PORT: usize = 512;

/// How long a TCP connection may wait for its next query (RFC 7766), and how many it may have under way.
const IDLE_TIME: Duration = Duration::from_secs(10);
const PIPELINED_QUERIES: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Transport {
    Udp,
    Tcp,
}

/// What became of a query. The names are labels in the metrics.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Local,
    Forwarded,
    /// There is no forwarder.
    Refused,
    /// No forwarder has answered.
    Failed,
    /// The guest has had its share, or the agent is away.
    Shed,
    Invalid,
}

pub struct Resolver {
    link: Arc<Link>,
    pub forwarders: Servers<SocketAddr>,
    forwards: Arc<Places>,
    metrics: Metrics,
}

impl Resolver {
    pub fn new(link: Arc<Link>, forwarders: Vec<SocketAddr>, metrics: Metrics) -> Self {
        let forwards = Places::new(FORWARDS_PER_PORT, metrics.over_share.clone());
        Self { link, forwarders: Servers::new(forwarders), forwards, metrics }
    }

    pub async fn watch_forwarders(&self) -> Ended {
        self.forwarders.watch(forward::answers).await
    }

    pub async fn serve_udp(self: Arc<Self>, socket: UdpSocket, stack: &Stack) -> Ended {
        let socket = Arc::new(socket);
        loop {
            let mut query = Vec::with_capacity(MAX_QUERY_BYTES.into());
            let (_, from) = socket.recv_buf_from(&mut query).await?;
            let Some(peer) = stack.peer_of(from).filter(|it| RESOLVER.is(it.own)) else { continue };
            let (this, socket) = (self.clone(), socket.clone());
            tokio::spawn(async move {
                if let (_, Some(response)) =
                    this.answer(peer.occupant.port, query, Transport::Udp).await
                {
                    _ = socket.send_to(&response, from).await;
                }
            });
        }
    }

    pub async fn attend(self: Arc<Self>, stream: TcpStream, peer: Peer) -> Option<()> {
        let (reader, mut writer) = stream.into_split();
        let queries = stream::unfold(reader, |mut reader| async {
            let query = timeout(IDLE_TIME, read_framed(&mut reader, MAX_QUERY_BYTES)).await;
            Some((query.ok()?.ok()?, reader))
        });
        let answers = queries.map(|query| self.answer(peer.occupant.port, query, Transport::Tcp));
        let mut answers = std::pin::pin!(answers.buffer_unordered(PIPELINED_QUERIES));
        loop {
            let (outcome, response) = answers.next().await?;
            write_framed(&mut writer, &response?).await.ok()?;
            // One frame can hold a hundred queries, and these are the ones that no share counts.
            if matches!(outcome, Outcome::Shed | Outcome::Invalid) {
                return None;
            }
        }
    }

    async fn answer(
        &self,
        port: ObjectRef,
        query: Vec<u8>,
        transport: Transport,
    ) -> (Outcome, Option<Vec<u8>>) {
        let (outcome, response) = match GuestQuery::parse(&query) {
            Ok(query) => self.resolve(port, &query, transport).await,
            Err(response) => (Outcome::Invalid, response),
        };
        let label = match outcome {
            Outcome::Local => "local",
            Outcome::Forwarded => "forwarded",
            Outcome::Refused => "refused",
            Outcome::Failed => "failed",
            Outcome::Shed => "shed",
            Outcome::Invalid => "invalid",
        };
        self.metrics.dns_queries.get_or_create(&[("outcome", label)]).inc();
        (outcome, response)
    }

    async fn resolve(
        &self,
        port: ObjectRef,
        query: &GuestQuery,
        transport: Transport,
    ) -> (Outcome, Option<Vec<u8>>) {
        let found = self.link.look_up(port, query.question()).await.unwrap_or_default();
        let (udp_limit, failure) =
            (query.udp_limit(found.mtu), || query.error(ResponseCode::ServFail));
        let is_namesake = matches!(found.owner, Owner::Tenant) && query.is_for_top_level_zone();
        let (outcome, response) = match if is_namesake { Owner::Outside } else { found.owner } {
            Owner::Undecided => (Outcome::Shed, failure()),
            Owner::Tenant | Owner::Nobody => (Outcome::Local, query.answer(&found)),
            Owner::Outside if query.is_for_bare_name() => (Outcome::Local, query.answer(&found)),
            Owner::Outside if self.forwarders.is_empty() => {
                (Outcome::Refused, query.error(ResponseCode::Refused))
            }
            Owner::Outside => {
                let Some(_place) = self.forwards.take(port) else {
                    return (Outcome::Shed, failure());
                };
                let sent = query.for_forwarder(udp_limit);
                match Box::pin(forward::forward(&self.forwarders, &sent, transport)).await {
                    Some(response) => (Outcome::Forwarded, query.adopt(response)),
                    None => (Outcome::Failed, failure()),
                }
            }
        };
        let limit = if transport == Transport::Udp { udp_limit } else { u16::MAX };
        (outcome, response.and_then(|it| query.fit(it, limit)))
    }
}

async fn read_framed(stream: &mut (impl AsyncRead + Unpin), limit: u16) -> io::Result<Vec<u8>> {
    let length = Some(stream.read_u16().await?).filter(|&length| length <= limit);
    let mut message = vec![0; length.ok_or(io::ErrorKind::InvalidData)?.into()];
    stream.read_exact(&mut message).await?;
    Ok(message)
}

async fn write_framed(stream: &mut (impl AsyncWrite + Unpin), message: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(message.len() as u16).to_be_bytes(), message].concat()).await
}
