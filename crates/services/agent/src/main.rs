//! `meshgate-agent`.

use std::{env, io::Write, process::ExitCode};

use clap::Parser;
use meshgate_agent::{Args, HookArgs};
use meshgate_sys::log::{self, Lines};

fn main() -> ExitCode {
    let result = if env::args_os().nth(1).is_some_and(|word| word == "hook") {
        meshgate_agent::hook(&HookArgs::parse_from(env::args_os().skip(1)))
    } else {
        meshgate_agent::run(Args::parse()).map(drop)
    };
    let Err(error) = result else { return ExitCode::SUCCESS };
    _ = Lines.write_all(format!("error: {error:#}\n").as_bytes());
    log::flush();
    ExitCode::FAILURE
}
