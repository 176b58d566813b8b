//! `meshgate hash-password`.

use std::io::{IsTerminal, Write, stdin, stdout};

use anyhow::{Context, Result, ensure};

/// Asks for the password at a terminal, and otherwise reads one line.
pub fn run() -> Result<()> {
    let password = if stdin().is_terminal() {
        let password = rpassword::prompt_password("Password: ")?;
        ensure!(password == rpassword::prompt_password("Again: ")?, "the two differ; try again");
        password
    } else {
        let line = stdin().lines().next().transpose().context("cannot read standard input")?;
        meshgate_input::clean(&line.unwrap_or_default())
    };
    ensure!(!password.is_empty(), "the password is empty; type it, or give it on standard input");
    Ok(writeln!(stdout(), "{}", meshgate_api::hash_password(&password)?)?)
}
