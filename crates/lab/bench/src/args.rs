//! The command lines of `meshgate bench` and `meshgate merge`.

use std::path::PathBuf;

use meshgate_launcher::{PortRange, Scheduling};

/// Starts a cluster, plays a workload file against it, and reports.
#[derive(Clone, Debug, clap::Args)]
pub struct BenchArgs {
    /// The workload (see workloads/FORMAT.md)
    pub file: PathBuf,
    /// Multiplies the fleet, the rates and the size of each event
    #[arg(long, value_name = "F", default_value_t = 1.0)]
    pub scale: f64,
    /// Overrides a key after scaling, such as traffic.connections_per_s=50000 or event.0.vms=10
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub sets: Vec<String>,
    /// The folder for report.json, report.html, time.md and this machine's result file
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Where the store's disks lie during the run [default: in the --out folder]
    #[arg(long, value_name = "DIR")]
    pub work_dir: Option<PathBuf>,
    /// How many API servers to run
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub api_servers: Option<u16>,
    /// A further flag for every API server, such as --api-flag=--fanout-mib-per-second=1024
    #[arg(long = "api-flag", value_name = "FLAG", allow_hyphen_values = true)]
    pub api_flags: Vec<String>,
    /// How many relays to run [default: by the number of hosts]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub relays: Option<u16>,
    /// How many threads emulate this machine's guests [default: by cores and load]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=32))]
    pub threads: Option<u32>,
    /// How guests reach the agents on their own machine
    #[arg(long, value_name = "KIND", default_value = "ring")]
    pub vm_transport: VmTransport,
    /// How this machine's processes share its cores [default: real-time if a large fleet crowds them,
    /// or else shared]
    #[arg(long, value_name = "KIND")]
    pub scheduling: Option<Scheduling>,

    /// Every machine's name or address, in the same order on each; `=CORES` gives it a larger share
    #[arg(long, value_name = "HOST[=CORES],...", value_delimiter = ',', requires = "machine")]
    #[arg(help_heading = MANY)]
    #[arg(value_parser = meshgate_input::value::<String>)]
    pub machines: Vec<String>,
    /// This machine's place in that list, from 0
    #[arg(long, value_name = "INDEX", requires = "machines", help_heading = MANY)]
    pub machine: Option<usize>,
    /// How many of the first machines run only the control plane [default: enough for it, if
    /// there are 8 or more machines]
    #[arg(long, value_name = "N", requires = "machines", help_heading = MANY)]
    pub control_machines: Option<usize>,
    /// Deal the load by `=CORES` alone, without trying the machines with bare packets first
    #[arg(long, requires = "machines", help_heading = MANY)]
    pub skip_trial: bool,
    /// In place of the trial, deal the load by what bare packets cost each machine, and refuse no run
    #[arg(long, requires = "machines", conflicts_with = "skip_trial", help_heading = MANY)]
    pub deal_by_cost: bool,
    /// Carry the packets between two machines in bundles, at least this many microseconds apart. It needs root
    // On a network whose cost is for each packet, it divides the machines' packets by up to ten. It is off because it
    // adds a wait to every figure. Turn it on where the machines' links jam. See journal/switch.md.
    #[arg(long = "switch", value_name = "GAP_US", requires = "machines", help_heading = MANY)]
    #[arg(value_parser = clap::value_parser!(u32).range(0..=50_000))]
    pub switch_gap_us: Option<u32>,
    /// The ports that each machine may use
    #[arg(long, value_name = "FIRST-LAST", default_value_t, help_heading = MANY)]
    pub ports: PortRange,
    /// What the cluster's keys are made from. Without it, whoever knows the command line has them
    #[arg(long, env = "MESHGATE_SECRET", hide_env_values = true, help_heading = MANY)]
    pub secret: Option<String>,
}

/// How emulated guests and agents exchange frames. Tunnels are UDP either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum VmTransport {
    /// Rings in shared memory.
    Ring,
    /// The agent's UDP socket for guests
    Udp,
}

const MANY: &str = "Many machines";

/// Makes one report from the result files of a run's machines.
#[derive(Clone, Debug, clap::Args)]
pub struct MergeArgs {
    /// Each machine's `machine-N.result`, or folders to search for them
    #[arg(required = true, value_name = "PATH")]
    pub paths: Vec<PathBuf>,
    /// The folder for report.json, report.html and time.md
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
}
