//! `meshgate force-start`: an operator takes the risk that a supervisor will not.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, anyhow};
use meshgate_pki::Credentials;
use meshgate_telemetry::tell;

use super::config::first_of_three;
use super::peers::{Ask, Link};
use super::state::{ForceStart, Outcome};

/// Starts a store member that is held back. If its disk is old, saved writes can be lost.
#[derive(Clone, Debug, clap::Args)]
pub struct ForceStartArgs {
    /// The member's address, as in --members
    #[arg(long, value_name = "IP:PORT", value_parser = first_of_three)]
    pub member: SocketAddr,
    /// Folder with ca.pem, cert.pem and key.pem, from the store's authority
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// Most disks are gone for good: rebuild the store from this member's alone
    #[arg(long)]
    pub alone: bool,
}

/// Passes the operator's word to the member's supervisor.
pub async fn force_start(args: ForceStartArgs) -> anyhow::Result<()> {
    let credentials = Credentials::load(&args.credentials)?;
    let word = Ask::ForceStart(if args.alone { ForceStart::Alone } else { ForceStart::Current });
    let answer: Outcome =
        Link::patient(args.member, &credentials).ask(&word).await.context("if the order has arrived, it may still be obeyed; read that member's log before you force another")?;
    answer.map_err(|reason| anyhow!("not starting {}: {reason}", args.member))?;
    tell!("{} is starting on its disk.", args.member);
    tell!(
        "The store then begins a new epoch by itself, which every host follows. What that disk lacks \
         is undone on them, and no public address is granted until all have rested."
    );
    Ok(())
}
