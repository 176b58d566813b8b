//! `meshgate`: the control plane's roles, the operator's tools, and the lab.

mod cluster;
mod command;
mod exit;
mod guest;
mod operator;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let cli = command::Cli::parse();
    meshgate_telemetry::init_logging(cli.log_format);
    exit::report(run(cli.command)).into()
}

fn run(command: command::Command) -> anyhow::Result<exit::Exit> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command.run());
    runtime.shutdown_timeout(std::time::Duration::from_secs(2));
    result
}
