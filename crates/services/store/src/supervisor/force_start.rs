//! `meshgate force-start`: an operator takes the risk that a supervisor will not.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use meshgate_pki::Credentials;
use meshgate_telemetry::tell;

use super::config::first_of_three;
use super::peers::{Ask, Link};
use super::state::{ForceStart, ForcedFleet, Outcome};
use crate::backup::fleet::Fleet;
use crate::lines::MAX_LINE_BYTES;

/// Starts a store member that is held back. If its disk is old, saved writes can be lost.
#[derive(Clone, Debug, clap::Args)]
pub struct ForceStartArgs {
    /// The member's address, as in --members
    #[arg(long, value_name = "IP:PORT", value_parser = first_of_three)]
    pub member: SocketAddr,
    /// Folder with ca.pem, cert.pem and key.pem, from the store's authority
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// The hosts and gateways in service, as `meshgate fleet` prints them. Those that the disk
    /// lacks are enrolled, and all others retired
    #[arg(long, value_name = "FILE")]
    pub fleet: PathBuf,
    /// The prefix of the cloud that has this fleet
    #[arg(long, value_name = "PREFIX", default_value = "/meshgate/")]
    pub store_prefix: String,
    /// Most disks are gone for good: rebuild the store from this member's alone
    #[arg(long)]
    pub alone: bool,
}

/// Passes the operator's order to the member's supervisor.
pub async fn force_start(args: ForceStartArgs) -> anyhow::Result<()> {
    let credentials = Credentials::load(&args.credentials)?;
    let fleet =
        ForcedFleet { prefix: args.store_prefix, fleet: Fleet::read(&args.fleet)?, given_at: None };
    let order =
        Ask::ForceStart(if args.alone { ForceStart::Alone } else { ForceStart::Current }, fleet);
    let fits = (serde_json::to_vec(&order)?.len() as u64) < MAX_LINE_BYTES;
    ensure!(fits, "the fleet file lists more than 1 MiB of agents");
    let answer: Outcome =
        Link::patient(args.member, &credentials).ask(&order).await.context("if the order has arrived, it may still be obeyed; read that member's log before you force another")?;
    answer.map_err(|reason| anyhow!("not starting {}: {reason}", args.member))?;
    tell!("{} is starting on its disk.", args.member);
    tell!(
        "The store then begins a new epoch by itself, which every host follows. What that disk lacks \
         is undone on them. The API opens once every gateway has that epoch or is retired."
    );
    if args.alone {
        tell!(
            "Empty the other members' --dir before their machines run again. Together they could \
             otherwise go on from before this start."
        );
    }
    Ok(())
}
