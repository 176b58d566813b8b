//! `meshgate-agent`.

use std::process::ExitCode;

use clap::Parser;
use meshgate_agent::Args;

fn main() -> ExitCode {
    let Err(error) = meshgate_agent::run(Args::parse());
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}
