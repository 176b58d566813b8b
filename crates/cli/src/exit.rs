//! Exit codes that scripts can act on.

use std::process::ExitCode;

use meshgate_client::StatusCode;
use meshgate_issuer::Failure;
use meshgate_telemetry::end_logging;

use crate::operator::output::one_line;

/// The part of `--help` that explains [`Exit`].
pub const HELP: &str = "\
Exit codes:
  0  success
  1  the answer is no: unhealthy, not yet live, dropped, not all moved, or a promise broken
  2  bad arguments
  3  the API cannot be reached, or has no store majority; trying again may help
  4  any other error
  5  a benchmark run is invalid: its generator lagged, lost frames, or checked nothing";

const CONTAINER_ADVICE: &str = "This command runs in a container, which writes only in and below the current folder. \
    Change to the folder that you want, and give a relative name.";

/// How a command ended.
#[allow(missing_docs, reason = "HELP explains each")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Success,
    No,
    Unavailable,
    Error,
    Invalid,
    /// The code of the role that `meshgate run` has run.
    Role(u8),
}

impl From<bool> for Exit {
    fn from(yes: bool) -> Self {
        if yes { Self::Success } else { Self::No }
    }
}

impl From<()> for Exit {
    fn from((): ()) -> Self {
        Self::Success
    }
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(match exit {
            Exit::Success => 0,
            Exit::No => 1,
            Exit::Unavailable => 3,
            Exit::Error => 4,
            Exit::Invalid => 5,
            Exit::Role(code) => code,
        })
    }
}

/// Ends the log, with an error as a single line if it is one.
pub fn report(result: anyhow::Result<Exit>) -> Exit {
    use meshgate_client::Error::{Refused, Unknown};
    let error = match result {
        Ok(exit) => {
            end_logging("");
            return exit;
        }
        Err(error) => error,
    };
    // It may quote a tenant's text.
    let mut lines: Vec<_> = format!("{error:#}").lines().map(one_line).collect();
    let read_only = std::io::Error::from(rustix::io::Errno::ROFS).to_string();
    if lines.concat().contains(&read_only) && std::env::var_os("MESHGATE_IN_CONTAINER").is_some() {
        lines.push(CONTAINER_ADVICE.into());
    }
    end_logging(&format!("error: {}\n", lines.join("\n")));
    match error.downcast_ref() {
        Some(Unknown(_) | Refused { status: StatusCode::SERVICE_UNAVAILABLE, .. }) => {
            Exit::Unavailable
        }
        _ if matches!(
            error.downcast_ref(),
            Some(Failure::Unavailable(_) | Failure::Unknown(_))
        ) =>
        {
            Exit::Unavailable
        }
        _ => Exit::Error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broken_socket_is_no_success() {
        let broken = std::io::Error::from(std::io::ErrorKind::BrokenPipe);
        assert_eq!(report(Err(broken.into())), Exit::Error);
    }
}
