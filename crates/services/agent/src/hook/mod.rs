//! `meshgate-agent hook`: what libvirt calls, through `deploy/libvirt/meshgate`.
//!
//! It names each QEMU process in the guest's live XML, which libvirt passes on to the next process, and
//! leaves a [`Report`] for the agent. It talks to no agent, so it works while that is down.
//! For that time it also guards the host from a guest, and a switched guest from its old network.

mod domain;
mod naming;

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Context;
use clap::{Parser, Subcommand};
use serde::{Deserialize, Serialize};

use self::domain::Domain;
use crate::{
    net::kernel_filter,
    runs::{self, Name, Origin, Process, Report, ReportedDevice},
};

/// The hook's own files. Unlike the reports, only root can write them.
const STATE_FOLDER: &str = "/run/libvirt/meshgate";

/// Tells the agent how each of libvirt's guests has started. libvirt calls it through a wrapper.
#[derive(Debug, Parser)]
#[command(name = "meshgate-agent hook")]
pub struct HookArgs {
    /// The agent's --name
    #[arg(long)]
    name: String,

    /// The agent's --runs
    #[arg(long, value_name = "DIR", default_value = runs::DEFAULT_FOLDER)]
    runs: PathBuf,

    /// The agent's --config-dir
    #[arg(long, value_name = "DIR", default_value = "/var/lib/meshgate-host")]
    config_dir: PathBuf,

    #[command(subcommand)]
    call: Call,
}

#[derive(Debug, Subcommand)]
enum Call {
    /// The daemon with this pid has started or reloaded, and has the hook
    Daemon { pid: u32 },
    /// libvirt's `qemu` hook, with the guest's XML on standard input
    Qemu { guest: String, operation: String },
    /// Puts the name of the report on standard input into its guest's XML, and then submits it
    #[command(hide = true)]
    Name,
}

/// A name that `migrate` or `restore` has given to a process that is yet to start.
#[derive(Serialize, Deserialize)]
struct Incoming {
    run: Name,
    start: Origin,
}

/// Handles one call from libvirt.
pub fn hook(args: &HookArgs) -> anyhow::Result<()> {
    Name::first(&args.name).to_string().parse::<Name>().context("--name is no host's name")?;
    match &args.call {
        Call::Daemon { pid } => Ok(runs::announce_hook(&args.runs, Process::with_pid(*pid)?)?),
        Call::Qemu { guest, operation } => {
            on_operation(args, guest, operation, &Domain::parse(&io::read_to_string(io::stdin())?)?)
        }
        Call::Name => naming::name_and_submit(args, serde_json::from_reader(io::stdin())?),
    }
}

fn on_operation(
    args: &HookArgs,
    guest: &str,
    operation: &str,
    domain: &Domain,
) -> anyhow::Result<()> {
    // This comes before every start of a guest, and before its devices exist.
    if operation == "prepare"
        && let Err(error) = load_tap_filter()
    {
        eprintln!("cannot keep {guest} from this host's kernel: {error:#}");
    }
    // libvirt has just put each device into the bridge that the guest's description names.
    for device in domain.taps.iter().filter(|_| matches!(operation, "started" | "reconnect")) {
        if let Err(error) = crate::net::keep_switched(&[&args.runs, &args.config_dir], device) {
            eprintln!("cannot keep {device} from its old network: {error}");
        }
    }
    fs::create_dir_all(STATE_FOLDER)?;
    let incoming_file = Path::new(STATE_FOLDER).join(format!("{}.incoming", domain.uuid));
    let next_name = || Name::after(domain.name.as_ref(), &args.name);
    let qemu = || Process::from_pid_file(format!("/run/libvirt/qemu/{guest}.pid"));
    let report = |run, start, process| {
        let devices = domain.taps.iter().map(|name| {
            let ifindex = meshgate_sys::tun::index(name);
            ReportedDevice { name: name.clone(), ifindex, taken: false, opened_as: None }
        });
        Report {
            run,
            start,
            process,
            devices: devices.collect(),
            server: Some(domain.uuid),
            has_flavor_limits: domain.has_flavor_limits,
        }
    };
    match operation {
        "migrate" | "restore" => {
            let start = domain.name.clone().map_or(Origin::Unknown, Origin::From);
            let incoming = Incoming { run: next_name(), start };
            fs::write(&incoming_file, serde_json::to_vec(&incoming)?)?;
            print!("{}", domain.renamed(&incoming.run));
        }
        "started" => {
            let (process, incoming) = (qemu()?, take_incoming(&incoming_file));
            let arguments = fs::read(format!("/proc/{}/cmdline", process.pid))?;
            let has = |flag: &str| arguments.split(|&it| it == 0).any(|it| it == flag.as_bytes());
            match incoming.filter(|it| has("-incoming") && domain.name.as_ref() == Some(&it.run)) {
                Some(Incoming { run, start }) => report(run, start, process).submit(&args.runs)?,
                // The command line of a process that is ending is empty, and proves no boot.
                None if has("-name") && !has("-incoming") && !has("-loadvm") => {
                    let booted = report(Name::first(&args.name), Origin::Booted, process);
                    naming::start(args, &booted)?;
                }
                None => naming::start(args, &report(next_name(), Origin::Unknown, process))?,
            }
        }
        // A name that no report bears out may be left from an earlier run.
        "reconnect" => naming::start(args, &report(next_name(), Origin::Unknown, qemu()?))?,
        "release" => {
            let _ = fs::remove_file(naming::lock_file(domain.uuid));
            let _ = fs::remove_file(incoming_file);
        }
        _ => {}
    }
    Ok(())
}

/// The host's role loads the same rules, but a container may start after the guests do.
fn load_tap_filter() -> anyhow::Result<()> {
    const OPERATORS: &str = "/etc/meshgate/taps.nft";
    let rules = match fs::read_to_string(OPERATORS) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            include_str!("../../../../../deploy/taps.nft").to_owned()
        }
        read => read.context(OPERATORS)?,
    };
    kernel_filter::load(&rules).map(drop)
}

fn take_incoming(path: &Path) -> Option<Incoming> {
    let bytes = fs::read(path).ok()?;
    fs::remove_file(path).ok()?;
    serde_json::from_slice(&bytes).ok()
}
