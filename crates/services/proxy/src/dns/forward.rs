//! Asks the operator's name servers. No guest has a say in where a query goes.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use hickory_proto::{
    op::{Message, Query, ResponseCode},
    rr::{Name, RecordType},
};
use tokio::{
    net::{TcpStream, UdpSocket},
    time::{sleep, timeout},
};

use super::{Transport, message::take_response, read_framed, write_framed};
use crate::servers::Servers;

/// When the next forwarder is asked as well.
const HEAD_START: Duration = Duration::from_millis(300);

/// Less than the 5 s after which glibc gives up.
const QUERY_TIME: Duration = Duration::from_secs(4);

/// More than any forwarder is asked for. A longer datagram is cut, and so reaches the guest as truncated.
const DATAGRAM_BYTES: usize = 2_048;

/// The first good response, or else the last bad one.
pub async fn forward(
    forwarders: &Servers<SocketAddr>,
    query: &Message,
    transport: Transport,
) -> Option<Vec<u8>> {
    let (mut unasked, mut asked) = (forwarders.in_order().into_iter(), FuturesUnordered::new());
    let mut last = None;
    let race = async {
        loop {
            if let Some((number, &address)) = unasked.next() {
                asked.push(async move { (number, ask(address, query, transport).await) });
            }
            let ended = tokio::select! {
                ended = asked.next() => ended,
                () = sleep(HEAD_START), if unasked.len() > 0 => continue,
            };
            let Some((number, result)) = ended else { return };
            let Ok((code, response)) = result else { continue };
            last = Some(response);
            if !matches!(code, ResponseCode::ServFail | ResponseCode::Refused) {
                return forwarders.prefer(number);
            }
        }
    };
    _ = timeout(QUERY_TIME, race).await;
    if last.is_none() {
        forwarders.suspect();
    }
    last
}

/// Whether it responds at all, to a query that needs no other server.
pub async fn answers(forwarder: &SocketAddr) -> bool {
    let mut query = Message::query();
    query.add_query(Query::query(Name::root(), RecordType::NS));
    matches!(timeout(QUERY_TIME, ask(*forwarder, &query, Transport::Udp)).await, Ok(Ok(_)))
}

/// Each query has a socket of its own, and so a port that a forger must guess as well as the id.
async fn ask(
    forwarder: SocketAddr,
    query: &Message,
    transport: Transport,
) -> io::Result<(ResponseCode, Vec<u8>)> {
    let bytes = query.to_vec().map_err(io::Error::other)?;
    if transport == Transport::Tcp {
        let mut stream = TcpStream::connect(forwarder).await?;
        // TIME_WAIT would let one tenant's queries use up the host's ports.
        stream.set_zero_linger()?;
        write_framed(&mut stream, &bytes).await?;
        let response = read_framed(&mut stream, u16::MAX).await?;
        return Ok(take_response(query, response).ok_or(io::ErrorKind::InvalidData)?);
    }
    let any: IpAddr = match forwarder {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((any, 0)).await?;
    socket.connect(forwarder).await?;
    socket.send(&bytes).await?;
    loop {
        let mut response = Vec::with_capacity(DATAGRAM_BYTES);
        socket.recv_buf(&mut response).await?;
        if let Some(taken) = take_response(query, response) {
            return Ok(taken);
        }
    }
}
