//! Runs the whole plan, or one search.

use std::{num::NonZero, process::ExitCode, thread, time::Instant};

use clap::{Parser, ValueEnum};
use meshgate_modelcheck::{HUGE, LARGE, Outcome, Rule, SMALL, Setup, search, wander};

/// How many random runs the whole plan makes within each of its largest bounds.
const RUNS: u64 = 250_000;

/// Checks a model of the rules for connection state.
#[derive(Parser)]
enum Command {
    /// Check that nothing goes wrong with all rules
    Safety {
        /// For a quick look: stop each search after about this many states [default: visit all]
        #[arg(long)]
        states: Option<usize>,
    },
    /// Take each rule and assumption away in turn, and print what goes wrong
    Rules,
    /// Visit every state within these bounds
    Search(Setup),
    /// Make random runs within these bounds
    Wander {
        #[command(flatten)]
        setup: Setup,
        /// The first seed
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// How many runs to make
        #[arg(long, default_value_t = RUNS)]
        runs: u64,
    },
}

fn main() -> ExitCode {
    let threads = thread::available_parallelism().map_or(1, NonZero::get);
    let mut is_as_expected = true;
    match Command::parse() {
        Command::Safety { states } => {
            for flags in SMALL.iter().chain(LARGE) {
                let flags = states.map_or(flags.to_string(), |it| format!("{flags} --states {it}"));
                let check = || search(&Setup::from_flags(&flags), threads);
                is_as_expected &= is_safe(&format!("search {flags}"), check);
            }
            for flags in HUGE {
                let check = || wander(&Setup::from_flags(flags), 0..RUNS, threads);
                is_as_expected &= is_safe(&format!("wander {flags}"), check);
            }
        }
        Command::Rules => {
            for &rule in Rule::value_variants() {
                let witness = rule.witness();
                let title = format!("without {rule:?}, {witness}");
                is_as_expected &= !is_safe(&title, || witness.search(threads));
            }
        }
        Command::Search(setup) => is_as_expected = is_safe("search", || search(&setup, threads)),
        Command::Wander { setup, first, runs } => {
            let seeds = first..first.saturating_add(runs);
            is_as_expected = is_safe("wander", || wander(&setup, seeds, threads));
        }
    }
    if is_as_expected { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Runs a check, and prints what it has found.
fn is_safe(title: &str, check: impl FnOnce() -> Outcome) -> bool {
    let start = Instant::now();
    let Outcome { states, failure } = check();
    let verdict = failure.as_ref().map_or("no failure".to_owned(), ToString::to_string);
    println!("{title}: {states} states in {:.0?}, {verdict}", start.elapsed());
    failure.is_none()
}
