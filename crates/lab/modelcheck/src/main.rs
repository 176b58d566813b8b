//! The model's command line.

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use meshgate_modelcheck::{Clause, LARGE, Setup, power, replays, search};

/// Searches a model of the rules by which NAT state follows a guest.
#[derive(Parser)]
enum Command {
    /// Run the large searches, with all clauses
    Safety,
    /// Print a shortest wrong history without each clause
    Clauses,
    /// Search the model of the tunnel's rules against replays
    Replays,
    /// Search the model of a start after a power cut
    Power {
        /// How long a member's log gets
        #[arg(default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=6))]
        entries: u8,
        /// The same beside a false word, where 3 takes far longer
        #[arg(default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=6))]
        entries_with_false_word: u8,
        /// Follow histories in which a term has two leaders. With `3 3`, that shows a loss
        #[arg(long)]
        reused_terms: bool,
    },
    /// Run one search
    Search(Setup),
}

fn is_safe(setup: Setup) -> bool {
    let outcome = search(&setup);
    println!("{setup}: {outcome}");
    outcome.failure.is_none()
}

fn main() -> ExitCode {
    let mut refutations = Clause::value_variants().iter().filter_map(|it| it.refutation());
    let has_passed = match Command::parse() {
        Command::Safety => LARGE.into_iter().all(is_safe),
        Command::Clauses => !refutations.any(is_safe),
        Command::Replays => replays::Setup::all((2, 2), 2, 2).iter().all(|setup| {
            let (states, failure) = replays::search(setup);
            println!("{setup:?}: {states} states, and taken twice after {failure:?}");
            failure.is_none()
        }),
        Command::Power { entries, entries_with_false_word, reused_terms } => {
            let mut all = power::Setup::all(entries.into());
            (all[2].entries, all[2].follows_reused_terms) =
                (entries_with_false_word.into(), reused_terms);
            all.iter().all(|setup| {
                let (states, failure) = power::search(setup);
                println!("{setup:?}: {states} states, and wrong after {failure:?}");
                failure.is_none()
            })
        }
        Command::Search(setup) => is_safe(setup),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
