//! What supervisors and operators say to a supervisor: one line of JSON each way, over mutual TLS.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use meshgate_pki::{Credentials, Peer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::config::supervisor_address;
use super::decision::Report;
use super::state::{ForceStart, Supervisor};
use crate::etcd::dial_tls;

const MAX_LINE_BYTES: u64 = 4096;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(super) enum Ask {
    /// Answered by a [`Report`].
    Report,
    /// Answered by a `Result<(), String>`.
    ForceStart(ForceStart),
    /// Answered by an `Option<Leaderless>`.
    Leaderless,
}

pub(super) async fn serve(listener: TcpListener, supervisor: Arc<Supervisor>) {
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(EXCHANGE_TIMEOUT).await;
            continue;
        };
        tokio::spawn(timeout(EXCHANGE_TIMEOUT, answer(stream, supervisor.clone())));
    }
}

async fn answer(stream: TcpStream, supervisor: Arc<Supervisor>) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let acceptor = TlsAcceptor::from(supervisor.config.credentials.server_config());
    let mut stream = acceptor.accept(stream).await?;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let is_control = matches!(meshgate_pki::peer(chain), Some(Peer::Control(_)));
    ensure!(is_control, "a relay may ask nothing of a supervisor");
    match receive(&mut stream).await? {
        Ask::Report => send(&mut stream, &supervisor.report()).await,
        Ask::Leaderless => {
            let answer = *supervisor.leaderless.lock();
            send(&mut stream, &answer).await
        }
        Ask::ForceStart(force_start) => {
            send(&mut stream, &supervisor.force_start(force_start)).await
        }
    }
}

/// Asks the supervisor of the member whose client address is `member`.
pub(super) async fn ask<T: DeserializeOwned>(
    member: SocketAddr,
    credentials: &Credentials,
    ask: &Ask,
) -> anyhow::Result<T> {
    let address = supervisor_address(member).to_string();
    let exchange = async {
        let mut stream = dial_tls(&address, credentials.client_config()).await?;
        send(&mut stream, ask).await?;
        receive(&mut stream).await
    };
    let answer = timeout(EXCHANGE_TIMEOUT, exchange).await.context("no answer").flatten();
    answer.with_context(|| format!("cannot reach the supervisor at {address}"))
}

/// Every member's report, in the order of the members.
pub(super) async fn gather(supervisor: &Supervisor) -> Vec<Option<Report>> {
    let config = &supervisor.config;
    join_all(config.args.members.iter().map(async |member| {
        if member == config.own() {
            return Some(supervisor.report());
        }
        let report = ask(member.address, &config.credentials, &Ask::Report).await;
        report.inspect_err(|error| tracing::debug!("{error:#}")).ok()
    }))
    .await
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), it: &impl Serialize) -> anyhow::Result<()> {
    let mut line = serde_json::to_vec(it)?;
    line.push(b'\n');
    stream.write_all(&line).await?;
    Ok(stream.flush().await?)
}

async fn receive<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> anyhow::Result<T> {
    let mut line = String::new();
    BufReader::new(stream.take(MAX_LINE_BYTES)).read_line(&mut line).await?;
    Ok(serde_json::from_str(&line)?)
}
