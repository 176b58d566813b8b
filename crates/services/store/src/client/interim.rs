//! Asks the members for an interim copy of the store. `supervisor/interim` is the other end.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::select_ok;
use meshgate_model::{Revision, Snapshot, decode_stored};
use meshgate_pki::Credentials;
use rustls::ClientConfig;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, BufReader};
use tokio::time::timeout;

use super::StoreArgs;
use crate::etcd::dial_tls;
use crate::lines::{receive_first, send};

/// Its name in the TLS handshake. An etcd on the same port refuses that.
pub(crate) const PROTOCOL: &[u8] = b"meshgate-interim/1";
/// For making a copy of the largest store, or for sending it.
pub(crate) const COPY_TIMEOUT: Duration = Duration::from_secs(600);
/// For a handshake, and for an answer that needs no new copy.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(3);
/// Room for thousands of gateways.
const MAX_OFFER_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Question {
    pub prefix: String,
    pub wish: Wish,
    /// The latest revision that the relay has heard of.
    pub witnessed: Revision,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Wish {
    /// Only the offer, which binds the members to nothing.
    Look,
    /// The same, once a majority have pinned it.
    Pin,
    /// That, and then the encoded snapshot.
    Copy,
}

pub(crate) type Answer = Result<Offer, String>;

/// What a member's interim copy holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// That of its last transaction.
    pub revision: Revision,
    /// That of its log's last entry.
    pub raft_term: u64,
    /// The names of those that are enrolled.
    pub gateways: Vec<String>,
    pub(crate) bytes: usize,
}

/// The way to the interim copy, which members offer while a majority of them wait for a silent one.
pub struct Interim {
    members: Vec<String>,
    prefix: String,
    tls: Arc<ClientConfig>,
}

impl Interim {
    /// `None` for a store without TLS, which has no supervisors.
    pub fn open(args: &StoreArgs) -> anyhow::Result<Option<Self>> {
        let Some(credentials) = &args.store_credentials else { return Ok(None) };
        let mut tls = Arc::unwrap_or_clone(Credentials::load(credentials)?.client_config());
        tls.alpn_protocols = vec![PROTOCOL.into()];
        let (members, prefix) = (args.store.clone(), args.store_prefix.clone());
        Ok(Some(Self { members, prefix, tls: Arc::new(tls) }))
    }

    /// The first offer, with the number of the member that has made it. Nothing may be served on this alone.
    /// Members that have less than the `witnessed` revision warn their operator.
    pub async fn look(&self, witnessed: Revision) -> Option<(usize, Offer)> {
        let ask =
            async |member| anyhow::Ok((member, self.ask(member, Wish::Look, witnessed).await?.0));
        let asks = (0..self.members.len()).map(|member| Box::pin(ask(member)));
        Some(timeout(COPY_TIMEOUT, select_ok(asks)).await.ok()?.ok()?.0)
    }

    /// Succeeds if a majority still waited at some moment during this call, and will not go on without that offer.
    pub async fn pin(&self, member: usize, offer: &Offer) -> anyhow::Result<()> {
        let (pinned, _) =
            timeout(EXCHANGE_TIMEOUT, self.ask(member, Wish::Pin, offer.revision)).await??;
        ensure!(pinned == *offer, "the offer has changed");
        Ok(())
    }

    /// The same, and fetches the copy.
    pub async fn take(&self, member: usize, offer: &Offer) -> anyhow::Result<Snapshot> {
        let (pinned, mut rest) =
            timeout(EXCHANGE_TIMEOUT, self.ask(member, Wish::Copy, offer.revision)).await??;
        ensure!(pinned == *offer, "the offer has changed");
        let mut encoded = Vec::new();
        while timeout(EXCHANGE_TIMEOUT, rest.read_buf(&mut encoded)).await?? > 0 {}
        ensure!(encoded.len() == offer.bytes, "the copy was cut short");
        Ok(tokio::task::spawn_blocking(move || decode_stored(&encoded)).await??)
    }

    async fn ask(
        &self,
        member: usize,
        wish: Wish,
        witnessed: Revision,
    ) -> anyhow::Result<(Offer, impl AsyncRead)> {
        let stream = dial_tls(&self.members[member], self.tls.clone());
        let mut stream = timeout(EXCHANGE_TIMEOUT, stream).await??;
        ensure!(stream.get_ref().1.alpn_protocol() == Some(PROTOCOL), "it is no supervisor");
        send(&mut stream, &Question { prefix: self.prefix.clone(), wish, witnessed }).await?;
        let mut stream = BufReader::new(stream);
        let answer: Answer =
            receive_first(&mut stream, MAX_OFFER_BYTES).await.context("no answer")?;
        Ok((answer.map_err(anyhow::Error::msg)?, stream))
    }
}
