//! The list of commands.

use std::io::Write;

use anyhow::{Result, bail};
use clap::{CommandFactory, Parser, Subcommand};
use meshgate_telemetry::LogFormat;

use crate::exit::{self, Exit};
use crate::{machine, operator};

/// Isolated virtual networks for every tenant of a cloud, with no central controller.
#[derive(Parser)]
#[command(name = "meshgate", version, after_help = exit::HELP)]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub log: LogArgs,
}

/// The flags that every command takes.
#[derive(clap::Args)]
pub struct LogArgs {
    /// How log lines look; RUST_LOG sets their level
    #[arg(long, global = true, env = "MESHGATE_LOG_FORMAT", default_value = "text")]
    #[arg(value_name = "FORMAT", display_order = 900)]
    pub log_format: LogFormat,
}

// The commands of the lab are here only to be listed by `--help`; see lab.rs.
#[derive(Subcommand)]
pub enum Command {
    /// Start a whole cluster on this machine
    Up,
    /// Stop a cluster that `up` started, and keep its data
    Down,
    /// Show a small cluster at work, and remove it
    Demo,
    /// Run a small VM on a port of such a cluster, without root
    Guest,

    /// Found a new cloud, with this machine as its first control machine
    Found(machine::found::Args),
    /// Print a short-lived token, with which the named machines can join
    Token(machine::token::Args),
    /// Join this machine to a cloud, and start its services
    Join(machine::join::Args),
    /// Run one of this machine's roles by its settings, as a unit or a container does
    Run(machine::run::Args),
    /// Renew this machine's certificates, as its timer does every day
    Renew(machine::renew::Args),
    /// Bring over the projects of a running Neutron, with their ids
    Import(crate::import::Args),

    /// Show the store, relays, gateways and hosts, and who lags
    Status(operator::status::Args),
    /// Wait until a change is live everywhere
    Wait(operator::wait::Args),
    /// Explain, step by step, what would happen to a packet
    Trace(operator::trace::Args),
    /// List a port's connections
    Flows(operator::flows::Args),
    /// Record a port's frames as pcap
    Capture(operator::capture::Args),
    /// Show the bytes and packets of projects, ports or public addresses
    Usage(operator::usage::Args),
    /// Show who had a public address and port at some time
    Whois(operator::whois::Args),
    /// Move every port off some hosts or a rack
    Evacuate(operator::evacuate::Args),
    /// Move all traffic off a gateway, without losing a packet
    Drain(operator::drain::Args),
    /// Let a drained gateway take traffic again
    Undrain(operator::drain::UndrainArgs),
    /// Put hosts and gateways into a zone; a host prefers the gateways of its own
    Zone(operator::zone::Args),
    /// Let hosts run the proxies of web load balancers
    Proxies(operator::proxies::Args),
    /// Remove a host or gateway for good
    Retire(operator::retire::Args),
    /// Declare an empty store to be a new cloud's, if that was installed by hand
    Init(operator::init::Args),
    /// Make a process's certificates, and register a host or gateway
    Enrol(operator::enrol::Args),
    /// Print a password's hash, for `password_hash` in the users file
    HashPassword,

    /// Save the whole store to a file
    #[command(after_help = "Example:\n  meshgate backup today.backup --store 10.0.0.1:2379 \
                            --store-credentials DIR")]
    Backup(meshgate_store::BackupArgs),
    /// Print the enrolled hosts and gateways, to keep beside the backups
    Fleet(operator::fleet::Args),
    /// Put a backup into a running store, as a new epoch that every host follows
    Restore(meshgate_store::RestoreArgs),
    /// Have every host follow what the store holds now, although it has lost changes or is empty
    NewEpoch(meshgate_store::NewEpochArgs),
    /// List each record that would stop a rollback to an earlier release
    CheckRollback(operator::rollback::Args),
    /// Have the store go on without a member that is gone for good
    GiveUp(meshgate_store::GiveUpArgs),
    /// Start a store member that is held back; if its disk is old, saved writes can be lost
    #[command(alias = "vouch")]
    ForceStart(meshgate_store::ForceStartArgs),

    /// Run a member of the store
    Store(meshgate_store::Args),
    /// Write a store member's rollback guard when its etcd ends; `store` runs it
    #[command(hide = true)]
    StoreGuard(meshgate_store::GuardArgs),
    /// Run an API server
    Api(Box<meshgate_api::Args>),
    /// Run a relay
    Relay(meshgate_relay::Args),
    /// Run an issuer, which signs certificates for `join` and `renew`
    Issuer(machine::issuer::Args),
    /// Serve metadata and DNS to one host's guests
    Proxy(meshgate_proxy::Args),
    /// Run the web load balancers' proxies that are placed on one host
    Web(meshgate_web::Args),

    /// Start a cluster, play a workload file against it, and report
    Bench,
    /// Make one report from the result files of a benchmark's machines
    Merge,

    /// Print a script that completes commands and flags
    #[command(after_help = "Example:\n  source <(meshgate completion bash)")]
    Completion {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Write the manual pages into a folder; `make package` runs it
    #[command(hide = true)]
    Manual { out: std::path::PathBuf },
}

impl Command {
    pub async fn run(self) -> Result<Exit> {
        Ok(match self {
            Self::Up | Self::Down | Self::Demo | Self::Guest | Self::Bench | Self::Merge => {
                bail!("this command is in meshgate-lab; put its name first")
            }
            Self::Found(args) => machine::found::run(args).await?.into(),
            Self::Token(args) => machine::token::run(args).await?.into(),
            Self::Join(args) => machine::join::run(args).await?.into(),
            Self::Renew(args) => machine::renew::run(args).await?.into(),
            Self::Issuer(args) => machine::issuer::run(args).await?.into(),
            Self::Manual { out } => {
                let hide = |all: clap::Command, lab| all.mut_subcommand(lab, |it| it.hide(true));
                let installed = crate::LAB_COMMANDS.into_iter().fold(Cli::command(), hide);
                clap_mangen::generate_to(installed, out)?.into()
            }
            Self::Import(args) => crate::import::run(args).await?.into(),
            Self::Status(args) => operator::status::run(args).await?.into(),
            Self::Wait(args) => operator::wait::run(args).await?.into(),
            Self::Trace(args) => operator::trace::run(args).await?.into(),
            Self::Flows(args) => operator::flows::run(args).await?.into(),
            Self::Capture(args) => operator::capture::run(args).await?.into(),
            Self::Usage(args) => operator::usage::run(args).await?.into(),
            Self::Whois(args) => operator::whois::run(args).await?.into(),
            Self::Evacuate(args) => operator::evacuate::run(args).await?.into(),
            Self::Drain(args) => operator::drain::run(args).await?.into(),
            Self::Undrain(args) => operator::drain::undo(args).await?.into(),
            Self::Proxies(args) => operator::proxies::run(args).await?.into(),
            Self::Zone(args) => operator::zone::run(args).await?.into(),
            Self::Retire(args) => operator::retire::run(args).await?.into(),
            Self::Init(args) => operator::init::run(args).await?.into(),
            Self::Fleet(args) => operator::fleet::run(args).await?.into(),
            Self::Enrol(args) => operator::enrol::run(args).await?.into(),
            Self::HashPassword => operator::hash_password::run()?.into(),
            Self::Backup(args) => meshgate_store::backup(args).await?.into(),
            Self::Restore(args) => meshgate_store::restore(args).await?.into(),
            Self::NewEpoch(args) => meshgate_store::new_epoch(args).await?.into(),
            Self::CheckRollback(args) => operator::rollback::run(args).await?.into(),
            Self::GiveUp(args) => meshgate_store::give_up(args).await?.into(),
            Self::ForceStart(args) => meshgate_store::force_start(args).await?.into(),
            Self::Store(args) => meshgate_store::run(args).await?.into(),
            Self::StoreGuard(args) => meshgate_store::write_guard(&args)?.into(),
            Self::Api(args) => meshgate_api::run(*args).await?.into(),
            Self::Relay(args) => meshgate_relay::run(args).await?.into(),
            Self::Web(args) => meshgate_web::run(args).await?.into(),
            Self::Proxy(_) | Self::Run(_) => bail!("this must start before the runtime does"),
            Self::Completion { shell } => print_completion(shell, Cli::command())?.into(),
        })
    }
}

/// Prints the script that completes `commands` in `shell`.
pub fn print_completion(shell: clap_complete::Shell, mut commands: clap::Command) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut commands, "meshgate", &mut script);
    Ok(operator::output::unless_reader_left(std::io::stdout().write_all(&script))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flags_do_not_clash() {
        Cli::command().debug_assert();
    }
}
