//! `meshgate`: the control plane's roles and the operator's tools.
//!
//! The lab's commands are in a program of their own, `meshgate-lab`. What this library exports
//! is what that program shares with this one.

mod command;
mod exit;
mod import;
mod lab;
pub mod local_cluster;
mod machine;
mod operator;

use std::time::Duration;

use clap::{CommandFactory, Parser};
pub use command::{LogArgs, print_completion};
pub use exit::Exit;
pub use lab::LAB_COMMANDS;
pub use operator::{Connection, lookup, parse_seconds};
use tokio::runtime::Builder;

/// Runs the command that this process was given.
pub fn main() -> Exit {
    if let Err(error) = lab::exec_if_needed() {
        return exit::report(Err(error));
    }
    let cli = command::Cli::parse();
    if let command::Command::Proxy(args) = cli.command {
        let proxy = meshgate_proxy::Proxy::prepare();
        return run_in(Builder::new_current_thread(), &cli.log, async {
            Ok(proxy?.run(args).await?.into())
        });
    }
    if let command::Command::Run(args) = cli.command {
        let started = machine::run::start(args, cli.log.log_format);
        return run_in(Builder::new_current_thread(), &cli.log, async {
            match started? {
                Some(role) => role.watch().await,
                None => Ok(Exit::Success),
            }
        });
    }
    let is_light =
        matches!(cli.command, command::Command::StoreGuard(_) | command::Command::Web(_));
    let threads = is_light.then_some(1);
    run_on(threads, &cli.log, cli.command.run())
}

/// Runs one command to its end, and prints its error if it fails.
pub fn run(log: &LogArgs, command: impl Future<Output = anyhow::Result<Exit>>) -> Exit {
    run_on(None, log, command)
}

/// The same on so many threads. `None` is one for each core.
pub fn run_on(
    threads: Option<usize>,
    log: &LogArgs,
    command: impl Future<Output = anyhow::Result<Exit>>,
) -> Exit {
    let mut runtime = Builder::new_multi_thread();
    if let Some(threads) = threads {
        runtime.worker_threads(threads);
    }
    run_in(runtime, log, command)
}

fn run_in(
    mut runtime: Builder,
    log: &LogArgs,
    command: impl Future<Output = anyhow::Result<Exit>>,
) -> Exit {
    meshgate_telemetry::init_logging(log.log_format);
    let result = runtime.enable_all().build().map_err(Into::into).and_then(|runtime| {
        let result = runtime.block_on(command);
        runtime.shutdown_timeout(Duration::from_secs(2));
        result
    });
    exit::report(result)
}

/// Every command and flag. The lab's commands are listed without their flags.
pub fn command_line() -> clap::Command {
    command::Cli::command()
}
