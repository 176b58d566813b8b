//! What keepers and operators say to a keeper: one line of JSON each way, over mutual TLS.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use meshgate_pki::Credentials;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::config::keeper_address;
use super::decision::Report;
use super::state::{Keeper, Vouch};
use crate::etcd::dial_tls;

const MAX_LINE_BYTES: u64 = 4096;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(super) enum Ask {
    /// Answered by a [`Report`].
    Report,
    /// Answered by a `Result<(), String>`.
    Vouch(Vouch),
}

pub(super) async fn serve(listener: TcpListener, keeper: Arc<Keeper>) {
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(EXCHANGE_TIMEOUT).await;
            continue;
        };
        tokio::spawn(timeout(EXCHANGE_TIMEOUT, answer(stream, keeper.clone())));
    }
}

async fn answer(stream: TcpStream, keeper: Arc<Keeper>) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let acceptor = TlsAcceptor::from(keeper.config.credentials.server_config());
    let mut stream = acceptor.accept(stream).await?;
    match receive(&mut stream).await? {
        Ask::Report => send(&mut stream, &keeper.report()).await,
        Ask::Vouch(vouch) => send(&mut stream, &keeper.vouch(vouch)).await,
    }
}

/// Asks the keeper of the member whose client address is `member`.
pub(super) async fn ask<T: DeserializeOwned>(
    member: SocketAddr,
    credentials: &Credentials,
    ask: &Ask,
) -> anyhow::Result<T> {
    let address = keeper_address(member).to_string();
    let exchange = async {
        let mut stream = dial_tls(&address, credentials.client_config()).await?;
        send(&mut stream, ask).await?;
        receive(&mut stream).await
    };
    let answer = timeout(EXCHANGE_TIMEOUT, exchange).await.context("no answer").flatten();
    answer.with_context(|| format!("cannot reach the keeper at {address}"))
}

/// Every member's report, in the order of the members.
pub(super) async fn gather(keeper: &Keeper) -> Vec<Option<Report>> {
    let config = &keeper.config;
    join_all(config.args.members.iter().map(async |member| {
        if member == config.own() {
            return Some(keeper.report());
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
