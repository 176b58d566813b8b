//! The HTTP health checks of load balancers' members. The agent says when each runs.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use meshgate_model::HttpCheck;
use meshgate_wire::proxy::{Check, FromProxy};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader},
    time::timeout,
};

use crate::{Link, Peer, Stack};

/// No more of a response is read.
const MAX_RESPONSE_BYTES: u64 = 16 << 10;

/// The stack forgets a peer that is silent for minutes.
const MAX_TIME: Duration = Duration::from_secs(120);

/// How long a server gets to end its response, so that it need not log a reset.
const DRAIN_TIME: Duration = Duration::from_secs(1);

pub async fn run(stack: Arc<Stack>, link: Arc<Link>, check: Box<Check>) {
    let Check { member, number, occupant, called, guest_mac, own, own_mac, .. } = *check;
    let ask = async {
        let peer = Peer { occupant, guest: called.ip(), guest_mac, own, own_mac };
        let mut stream = stack.connect_tcp(peer, called.port()).await.ok()?;
        stream.write_all(request(&check.http, called).as_bytes()).await.ok()?;
        Some((read_status(&mut stream).await?, stream))
    };
    let (status, stream) = timeout(check.timeout.min(MAX_TIME), ask).await.ok().flatten().unzip();
    let is_expected =
        |status| check.http.statuses.iter().any(|&(low, high)| (low..=high).contains(&status));
    link.send(&FromProxy::Checked(member, number, status.is_some_and(is_expected)));
    if let Some(stream) = stream {
        _ = timeout(DRAIN_TIME, stream.take(MAX_RESPONSE_BYTES).read_to_end(&mut Vec::new())).await;
    }
}

fn request(HttpCheck { method, path, host, .. }: &HttpCheck, called: SocketAddr) -> String {
    match host.clone().map(|host| if host.is_empty() { called.to_string() } else { host }) {
        None => format!("{method} {path} HTTP/1.0\r\n\r\n"),
        Some(host) => {
            format!("{method} {path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n")
        }
    }
}

/// That of the final response. Interim ones, such as `103 Early Hints`, may come first.
async fn read_status(stream: impl AsyncRead + Unpin) -> Option<u16> {
    let mut lines = BufReader::new(stream.take(MAX_RESPONSE_BYTES)).split(b'\n');
    loop {
        let line = lines.next_segment().await.ok()??;
        let code = line.strip_prefix(b"HTTP/")?.split(u8::is_ascii_whitespace).nth(1)?;
        match str::from_utf8(code).ok()?.parse().ok()? {
            100 | 102..200 => while !lines.next_segment().await.ok()??.trim_ascii().is_empty() {},
            status => return Some(status),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_status_is_that_of_the_final_response() {
        for (response, expected) in [
            (&b"HTTP/1.1 204 No Content\r\n\r\n"[..], Some(204)),
            (b"HTTP/1.0 503\n", Some(503)),
            (b"HTTP/1.1 200 Tr\xe8s bien\r\n", Some(200)),
            (
                b"HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\nHTTP/1.1 404 Not Found\r\n",
                Some(404),
            ),
            (b"SSH-2.0-OpenSSH 200\r\n", None),
            (b"", None),
        ] {
            assert_eq!(read_status(response).await, expected, "{response:?}");
        }
    }
}
