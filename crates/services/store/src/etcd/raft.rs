//! One of Raft's own messages, which a supervisor posts to its etcd's peer port.
//!
//! etcd's API can move the leadership only through a leader that works. Its peer protocol has no
//! such limit, and every release must keep that protocol to run beside the one before it.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::ensure;
use prost::Message;
use rustls::ClientConfig;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use super::dial_tls;
use super::membership::Status;

/// Its number in `MessageType` of `raft.proto`.
const TIMEOUT_NOW: i32 = 14;

#[derive(Message)]
struct Envelope {
    #[prost(int32, tag = "1")]
    kind: i32,
    #[prost(uint64, tag = "2")]
    to: u64,
    #[prost(uint64, tag = "3")]
    from: u64,
    #[prost(uint64, tag = "4")]
    term: u64,
}

/// Has the follower that gave `status` stand for election at once, unless that term has ended. This cannot make
/// Raft unsafe, since any follower may stand at any time.
pub(crate) async fn time_out_now(
    status: &Status,
    address: SocketAddr,
    tls: Arc<ClientConfig>,
) -> anyhow::Result<()> {
    let Status { header, version, leader, term, .. } = status;
    let body = Envelope { kind: TIMEOUT_NOW, to: header.member_id, from: *leader, term: *term };
    let head = format!(
        "POST /raft HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\
             X-Etcd-Cluster-ID: {:x}\r\nX-Server-Version: {version}\r\nContent-Length: {}\r\n\r\n",
        header.cluster_id,
        body.encoded_len(),
    );
    let mut stream = dial_tls(&address.to_string(), tls).await?;
    stream.write_all(&[head.into_bytes(), body.encode_to_vec()].concat()).await?;
    stream.flush().await?;
    let mut answer = String::new();
    BufReader::new(stream).read_line(&mut answer).await?;
    ensure!(answer.starts_with("HTTP/1.1 204"), "etcd answered {:?}", answer.trim());
    Ok(())
}
