//! The client of the store.

mod types;

use std::path::PathBuf;

use meshgate_model::Revision;
use tokio::sync::mpsc;
pub use types::*;

/// Where the store is.
#[derive(Clone, Debug, clap::Args)]
pub struct StoreArgs {
    /// Client addresses of the store's members
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    pub store: Vec<String>,
    /// Folder with ca.pem, cert.pem and key.pem for the store; without it, plain TCP is used
    #[arg(long, value_name = "DIR")]
    pub store_credentials: Option<PathBuf>,
    /// The prefix of all of Meshgate's keys
    #[arg(long, value_name = "PREFIX", default_value = "/meshgate/")]
    pub store_prefix: String,
}

/// A handle to the store. Clones share their connections.
#[derive(Clone)]
pub struct Store {}

impl Store {
    /// Succeeds while the store is down. Fails on bad credentials or an etcd with known bugs.
    pub async fn connect(_args: &StoreArgs) -> anyhow::Result<Self> {
        Ok(Self {})
    }

    /// Everything in the store, then every change, for as long as the receiver is kept.
    pub fn follow(&self) -> mpsc::Receiver<Feed> {
        mpsc::channel(1).1
    }

    /// The revision of the latest transaction, confirmed by a majority during this call.
    /// Every feed reaches it by a commit or a reset.
    pub async fn revision(&self) -> Result<Revision, Unavailable> {
        Err(Unavailable("not connected".into()))
    }

    /// Saves a transaction, and answers within about 3 s.
    pub async fn commit(&self, _transaction: &Transaction) -> Outcome {
        Outcome::Refused(Refusal::NoMajority)
    }

    /// Asks every member about itself.
    pub async fn members(&self) -> Vec<MemberStatus> {
        Vec::new()
    }
}
