//! Tests that this machine cannot run. Rust has no way to skip one, so it passes and prints a line
//! that `tests/tally` counts.

use std::{
    env,
    io::{self, Write},
    thread,
};

/// Says that the calling test is skipped, and what it `needs`. Call it from the test's own thread.
pub fn skip(needs: &str) {
    let test = thread::current().name().unwrap_or_default().to_owned();
    // Not `eprintln`, which the harness hides for a test that passes. One write keeps the line whole.
    io::stderr().write_all(format!("SKIPPED {test}: it needs {needs}\n").as_bytes()).unwrap();
}

/// Whether all these programs are installed. If not, it says that the calling test is skipped.
pub fn has_programs(programs: &[&str]) -> bool {
    let path = env::var_os("PATH").unwrap_or_default();
    let is_missing =
        |program: &&str| !env::split_paths(&path).any(|dir| dir.join(program).is_file());
    let missing: Vec<_> = programs.iter().copied().filter(is_missing).collect();
    if !missing.is_empty() {
        skip(&missing.join(", "));
    }
    missing.is_empty()
}
