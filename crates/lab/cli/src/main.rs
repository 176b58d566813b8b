//! `meshgate-lab`: the commands that are for tests and benchmarks, and not for real machines.
//!
//! `meshgate` runs this program in its own place when it is given one of them.

mod cluster;
mod guest;

use std::{process::ExitCode, sync::Arc};

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use meshgate_bench::{Switch, report::Verdict};
use meshgate_cli::{Exit, LAB_COMMANDS, LogArgs, print_completion};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Meshgate's lab: clusters on one machine, emulated guests, and the benchmark.
#[derive(Parser)]
#[command(name = "meshgate", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    log: LogArgs,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole cluster on this machine
    Up(cluster::UpArgs),
    /// Stop a cluster that `up` started, and keep its data
    Down(cluster::DownArgs),
    /// Show a small cluster at work, and remove it
    Demo {
        /// Show a web load balancer too (needs root and HAProxy)
        #[arg(long)]
        web: bool,
    },
    /// Run a small VM on a port of such a cluster, without root
    Guest(guest::Args),
    /// Start a cluster, play a workload file against it, and report
    #[command(
        after_help = "Example:\n  meshgate bench workloads/corvale.toml --scale 0.05 --out /tmp/run"
    )]
    Bench(meshgate_bench::BenchArgs),
    /// Make one report from the result files of a benchmark's machines
    Merge(meshgate_bench::MergeArgs),
    /// Print a script that completes commands and flags
    #[command(after_help = "Example:\n  source <(meshgate completion bash)")]
    Completion {
        /// The shell
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    // Only machine 0 makes API calls. With a thread for each core, a thousand others that are
    // rehearsed on one machine would run out of process ids.
    let is_follower = matches!(&cli.command, Command::Bench(args) if args.machine > Some(0));
    // The runtime's threads must be born in the switch's network namespace.
    let switch =
        if let Command::Bench(args) = &cli.command { Switch::enter(args) } else { Ok(None) };
    let command = async { run(cli.command, switch?).await };
    meshgate_cli::run_on(is_follower.then_some(2), &cli.log, command).into()
}

async fn run(command: Command, switch: Option<Arc<Switch>>) -> Result<Exit> {
    Ok(match command {
        Command::Up(args) => cluster::up(args).await?.into(),
        Command::Down(args) => cluster::down(args).await?.into(),
        Command::Demo { web } => meshgate_demo::play(web).await?.into(),
        Command::Guest(args) => guest::run(args).await?.into(),
        Command::Bench(args) => exit_for(meshgate_bench::bench(args, switch).await?),
        Command::Merge(args) => exit_for(meshgate_bench::merge(args).await?),
        Command::Completion { shell } => print_completion(shell, all_commands())?.into(),
    })
}

fn exit_for(verdict: Verdict) -> Exit {
    match verdict {
        Verdict::Passed => Exit::Success,
        Verdict::Failed => Exit::No,
        Verdict::Invalid => Exit::Invalid,
    }
}

/// The commands of `meshgate`, with the flags of the lab's commands filled in.
fn all_commands() -> clap::Command {
    let lab = Cli::command();
    meshgate_cli::command_line().mut_subcommands(|listed| {
        let name = listed.get_name();
        let full = lab.find_subcommand(name).filter(|_| LAB_COMMANDS.contains(&name));
        full.cloned().unwrap_or(listed)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn meshgate_lists_and_hands_over_each_command() {
        all_commands().debug_assert();
        let (lab, product) = (Cli::command(), meshgate_cli::command_line());
        for command in lab.get_subcommands() {
            let name = command.get_name();
            assert!(LAB_COMMANDS.contains(&name) || name == "completion", "{name}");
            assert_eq!(product.find_subcommand(name).unwrap().get_about(), command.get_about());
        }
    }
}
