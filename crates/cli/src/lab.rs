//! Hands the lab's commands to `meshgate-lab`, which is not installed on real machines.

use std::env;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};

const PROGRAM: &str = "meshgate-lab";

/// The commands that only `meshgate-lab` has.
pub const LAB_COMMANDS: [&str; 6] = ["up", "down", "demo", "guest", "bench", "merge"];

/// Replaces this process with `meshgate-lab` if the command line is for that program. The process
/// keeps its id, so its parent's signals reach the lab, and its parent sees the lab's exit code.
pub fn exec_if_needed() -> Result<()> {
    let mut arguments = env::args_os();
    let (name, arguments) = (arguments.next().unwrap_or_default(), Vec::from_iter(arguments));
    let command = command_in(&arguments).unwrap_or_default();
    let needs_lab = LAB_COMMANDS.contains(&command);
    // Only the lab can complete the flags of its commands.
    if !needs_lab && command != "completion" {
        return Ok(());
    }
    let own = env::current_exe().context("cannot tell where this program is")?;
    let lab = own.with_file_name(PROGRAM);
    if !lab.exists() {
        ensure!(
            !needs_lab,
            "`meshgate {command}` needs {}, which is for tests and is not installed; \
             run `make build` in Meshgate's source, and use its bin/meshgate",
            lab.display()
        );
        return Ok(());
    }
    let error = Command::new(&lab).arg0(name).args(&arguments).exec();
    Err(error).with_context(|| format!("cannot run {}", lab.display()))
}

/// The command that is to be run or explained.
fn command_in(arguments: &[OsString]) -> Option<&str> {
    let mut words = arguments.iter().map_while(|word| word.to_str());
    loop {
        match words.next()? {
            "--log-format" => _ = words.next(),
            word if word == "help" || word.starts_with("--log-format=") => {}
            word => return Some(word),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_command_is_found_behind_help_and_the_global_flag() {
        for (line, command) in [
            ("up --dir status", Some("up")),
            ("status up", Some("status")),
            ("help bench", Some("bench")),
            ("--log-format json demo", Some("demo")),
            ("--log-format=json help demo", Some("demo")),
            ("--help up", Some("--help")),
            ("--log-format up", None),
            ("help", None),
        ] {
            let arguments: Vec<_> = line.split(' ').map(OsString::from).collect();
            assert_eq!(command_in(&arguments), command, "{line}");
        }
    }
}
