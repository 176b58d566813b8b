//! `meshgate-agent`.

use std::{env, io::Write, process::ExitCode};

use clap::{CommandFactory, Parser};
use meshgate_agent::{AnnounceArgs, Args, HookArgs};
use meshgate_sys::log::{self, Lines};

fn main() -> ExitCode {
    let result = match env::args_os().nth(1).unwrap_or_default().to_str() {
        Some("hook") => meshgate_agent::hook(&HookArgs::parse_from(env::args_os().skip(1))),
        Some("announce") => {
            meshgate_agent::announce(&AnnounceArgs::parse_from(env::args_os().skip(1))).map(drop)
        }
        Some("manual") => write_manual(),
        _ => meshgate_agent::run(Args::parse()).map(drop),
    };
    let Err(error) = result else { return ExitCode::SUCCESS };
    _ = Lines.write_all(format!("error: {error:#}\n").as_bytes());
    log::flush();
    ExitCode::FAILURE
}

/// Prints the manual page, for `make package`.
fn write_manual() -> anyhow::Result<()> {
    Ok(clap_mangen::Man::new(Args::command()).render(&mut std::io::stdout())?)
}
