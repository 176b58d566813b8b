//! Counts instructions, to show that a step costs no more in a large tenant than in a small one.
//!
//! The test runs itself again under valgrind, so the counts do not depend on how busy the machine is.

use std::{cell::Cell, env, fs, os::unix::process::parent_id, process::Command, thread};

/// Set in the test that valgrind runs.
const SIZE: &str = "MESHGATE_COUNT_AT_SIZE";
const LABEL: &str = "counted: ";

/// How many percent more a step may take in the larger case. A deeper tree or a longer search needs some.
const ALLOWED_PERCENT: u64 = 25;

/// These are not counted, because they also tidy up whatever the harness has freed.
const ALLOCATOR: [&str; 5] = ["malloc", "calloc", "realloc", "posix_memalign", "free"];

thread_local! {
    /// How many calls the present [`measure`] has counted.
    static CALLS: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Runs the code under test. Only instructions within such calls count, so a harness costs nothing.
pub fn counted<T>(work: impl FnOnce() -> T) -> T {
    let Some(calls) = CALLS.take() else { return work() };
    // Valgrind writes its count at each `getppid`. The C library has names even if this program is stripped.
    _ = parent_id();
    let result = work();
    _ = parent_id();
    CALLS.set(Some(calls + 1));
    result
}

/// Gives a name to all that is [`counted`] during `step`.
pub fn measure<T>(name: &str, step: impl FnOnce() -> T) -> T {
    CALLS.set(Some(0));
    let result = step();
    eprintln!("{LABEL}{} {name}", CALLS.take().unwrap());
    result
}

/// Runs `script` at two sizes, and fails for each [`measure`] that takes more work at the larger.
/// A test may call it once.
pub fn assert_work_is_flat(sizes: [usize; 2], script: impl Fn(usize)) {
    assert_work_grows_by_at_most(ALLOWED_PERCENT, sizes, script);
}

/// The same, for work that may grow by so many percent.
pub fn assert_work_grows_by_at_most(percent: u64, sizes: [usize; 2], script: impl Fn(usize)) {
    if let Ok(size) = env::var(SIZE) {
        return script(size.parse().unwrap());
    }
    if !crate::has_programs(&["valgrind"]) {
        return;
    }
    let test = thread::current();
    let test = test.name().unwrap();
    let [small, large] = thread::scope(|scope| {
        sizes.map(|size| scope.spawn(move || counts(test, size))).map(|run| run.join().unwrap())
    });
    assert!(!small.is_empty() && small.iter().map(|it| &it.0).eq(large.iter().map(|it| &it.0)));
    let mut grown = Vec::new();
    for ((name, small), (_, large)) in small.into_iter().zip(large) {
        println!("{small:>9} {large:>9} instructions: {name}");
        assert!(small > 0, "nothing was counted for `{name}`");
        grown.extend((100 * large > (100 + percent) * small).then_some(name));
    }
    assert!(grown.is_empty(), "from {} to {}, these grow: {grown:?}", sizes[0], sizes[1]);
}

fn counts(test: &str, size: usize) -> Vec<(String, u64)> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new("valgrind");
    command.args(["--quiet", "--tool=callgrind", "--dump-before=getppid", "--combine-dumps=yes"]);
    command.args(ALLOCATOR.map(|it| format!("--toggle-collect={it}"))).arg("--collect-atstart=yes");
    command.arg(format!("--callgrind-out-file={}", file.path().display()));
    command.arg(env::current_exe().unwrap()).args(["--exact", test, "--nocapture"]);
    let output = command.env(SIZE, size.to_string()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "at size {size}: {said}");
    let dumps = fs::read_to_string(&file).unwrap();
    let totals = dumps.lines().filter_map(|line| line.strip_prefix("totals: "));
    let mut calls = totals.skip(1).step_by(2).map(|total| total.trim().parse::<u64>().unwrap());
    let steps = said.lines().filter_map(|line| line.strip_prefix(LABEL)?.split_once(' '));
    let sum = |(count, name): (&str, &str)| {
        (name.to_owned(), calls.by_ref().take(count.parse().unwrap()).sum())
    };
    steps.map(sum).collect()
}

#[cfg(test)]
mod tests {
    use std::{hint::black_box, panic::catch_unwind};

    use super::*;

    #[test]
    fn work_that_grows_is_named_and_the_harness_is_not_counted() {
        let scan = |length: usize| (0..length).for_each(|it| _ = black_box(it));
        let script = |size| {
            measure("flat", || (scan(size), counted(|| scan(500))));
            measure("linear", || counted(|| scan(size)));
        };
        let outcome = catch_unwind(|| assert_work_is_flat([20, 1_000], script));
        if env::var(SIZE).is_err() && crate::has_programs(&["valgrind"]) {
            let failure = outcome.unwrap_err().downcast::<String>().unwrap();
            assert!(failure.ends_with(r#"["linear"]"#), "{failure}");
        }
    }
}
