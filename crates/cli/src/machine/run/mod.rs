//! `meshgate run`: all that it takes to run one role, under systemd or in a container.
//!
//! `plan` says what the role needs, by the machine's settings. `start` carries that out. This process then stays as the
//! role's parent, in `watch`, and ends when the role does. Starting it again is left to systemd or the container engine.

mod plan;
mod relays;
mod start;
mod watch;

use std::path::PathBuf;

use anyhow::Result;
use meshgate_telemetry::LogFormat;

use self::plan::{Plan, Service};
pub use self::watch::Running;
use super::folder::Folder;

const NOTES: &str = "\
It reads meshgate.env, makes the role's folders, devices and packet filter, and runs the role until
that ends. A setting that the file lacks is taken from the environment. Started by root, the role runs
as the owner of its credentials, with only the capabilities that it needs. A host or gateway follows
each edit of RELAYS without a restart. The exit code is the role's.

Examples:
  meshgate run api
  meshgate run host --dry-run
  meshgate run relay -- --metrics-listen 127.0.0.1:9702";

#[derive(clap::Args)]
#[command(after_help = NOTES)]
pub struct Args {
    /// What to run
    #[arg(value_name = "ROLE")]
    service: Service,
    #[command(flatten)]
    folder: Folder,
    /// Keep the role's files under this folder's run, var/lib and var/log
    #[arg(long, value_name = "DIR", default_value = "/")]
    root: PathBuf,
    /// Print the role's command line, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// More flags for the role, like those in its setting, such as API_FLAGS
    #[arg(last = true, value_name = "FLAG")]
    flags: Vec<String>,
}

/// Starts the role, unless this is a dry run. Only the calling thread gives up its privileges, so there must be no other yet.
pub fn start(args: Args, log_format: LogFormat) -> Result<Option<Running>> {
    let plan = Plan::new(&args, log_format)?;
    if args.dry_run {
        meshgate_telemetry::tell!("{}", plan.command_line()?);
        return Ok(None);
    }
    start::start(plan).map(Some)
}
