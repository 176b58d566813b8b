//! `meshgate-agent`.

use std::{io::Write, process::ExitCode};

use clap::Parser;
use meshgate_agent::Args;
use meshgate_sys::log::{self, Lines};

fn main() -> ExitCode {
    let Err(error) = meshgate_agent::run(Args::parse());
    _ = Lines.write_all(format!("error: {error:#}\n").as_bytes());
    log::flush();
    ExitCode::FAILURE
}
