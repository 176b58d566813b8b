//! Tests that show a bug which is still open. Such a test runs, is counted apart by `tests/tally`,
//! and fails once the bug is gone, so that docs/known-issues.md cannot go stale.

use std::{
    io::{self, Write},
    panic::{self, AssertUnwindSafe},
    thread,
};

/// Expects `check` to panic, because of the bug whose heading in docs/known-issues.md has the anchor `bug`.
/// A limit that no design can lift has its heading on the page that it concerns.
///
/// Keep the set-up and any control outside `check`, where a failure is still a failure. Call it
/// from the test's own thread.
#[track_caller]
pub fn expect_failure(bug: &str, check: impl FnOnce()) {
    let has_failed = panic::catch_unwind(AssertUnwindSafe(check)).is_err();
    assert!(
        has_failed,
        "{bug} no longer shows. Make this a plain test, and mend the known issues."
    );
    let test = thread::current().name().unwrap_or_default().to_owned();
    // Not `eprintln`, which the harness hides for a test that passes. One write keeps the line whole.
    io::stderr().write_all(format!("KNOWN BUG {test}: {bug}\n").as_bytes()).unwrap();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "no longer shows")]
    fn an_expected_failure_that_passes_fails() {
        expect_failure("no-such-bug", || {});
    }
}
