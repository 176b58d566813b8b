//! Runs many seeds side by side, or one with a trace.

use std::{process::ExitCode, thread, time::Instant};

use clap::{Parser, ValueEnum};
use meshgate_sim::{Complication, Coverage, Harm, Kind};
use parking_lot::Mutex;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Meshgate's deterministic simulator.
#[derive(Parser)]
struct Args {
    /// The first seed of each kind, counted from where that kind begins. A whole seed runs only its own kind
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds of each kind to run
    #[arg(long, default_value_t = 2_500)]
    seeds: u64,
    /// Run only seeds of these kinds [default: all]
    #[arg(long, value_delimiter = ',')]
    kind: Vec<Kind>,
    /// Run only this seed, and print what happens
    #[arg(long, conflicts_with_all = ["first", "seeds", "kind"])]
    trace: Option<u64>,
    /// Leave these complications out, to see which one a failure needs
    #[arg(long, value_delimiter = ',')]
    without: Vec<Complication>,
    /// Leave all complications out
    #[arg(long, conflicts_with = "without")]
    plain: bool,
    /// Stop after this many wrong answers or late changes
    #[arg(long, default_value_t = 100)]
    failures: usize,
    /// How many seeds run at a time [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Print a digest of each clean seed's packets and messages, to show that a change of code changes none
    #[arg(long)]
    digests: bool,
}

impl Args {
    /// The kinds take turns, so that a sweep that stops early has tried them all.
    fn seeds(&self) -> impl Iterator<Item = u64> + Send {
        let (first, count) = self.trace.map_or((self.first, self.seeds), |seed| (seed, 1));
        let own = Kind::of(first);
        let kinds = match &self.kind[..] {
            [] if self.trace.is_some() || own != Kind::Ordinary => vec![own],
            [] => Kind::value_variants().into(),
            kinds => kinds.into(),
        };
        let first = first - own.first_seed();
        let of_each = move |at| Vec::from_iter(kinds.iter().map(|kind| kind.first_seed() + at));
        (first..first.saturating_add(count)).flat_map(of_each)
    }
}

/// What the seeds have come to so far.
#[derive(Default)]
struct Sweep {
    coverage: Coverage,
    clean: Vec<u64>,
    failed: Vec<(u64, Harm)>,
}

impl Sweep {
    /// The failures of which not one is allowed.
    fn errors(&self) -> usize {
        self.failed
            .iter()
            .filter(|(_, harm)| matches!(harm, Harm::WrongAnswer | Harm::LateChange))
            .count()
    }

    /// Returns whether every kind is within its ceiling of lost connections.
    fn print_summary(&self) -> bool {
        println!(
            "kind                 seeds  wrong answers  late changes  lost connections  at most  in a restore  at most"
        );
        let mut is_within = true;
        for &kind in Kind::value_variants() {
            let failed = || self.failed.iter().filter(|(seed, _)| Kind::of(*seed) == kind);
            let [wrong, late, lost, restored] =
                [Harm::WrongAnswer, Harm::LateChange, Harm::LostConnection, Harm::LostInRestore]
                    .map(|harm| failed().filter(|(_, it)| *it == harm).count() as u64);
            let clean = self.clean.iter().filter(|&&seed| Kind::of(seed) == kind).count();
            let seeds = (clean + failed().count()) as u64;
            let (name, most) =
                (kind.to_possible_value().unwrap_or_default(), kind.most_lost(seeds));
            let most_restored = Kind::most_lost_in_restores(seeds);
            if seeds > 0 {
                println!(
                    "{:17} {seeds:8} {wrong:14} {late:13} {lost:17} {most:8} {restored:13} {most_restored:8}",
                    name.get_name()
                );
            }
            is_within &= lost <= most && restored <= most_restored;
        }
        is_within
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    let (seeds, sweep, began) =
        (Mutex::new(args.seeds()), Mutex::new(Sweep::default()), Instant::now());
    let without = if args.plain { Complication::value_variants() } else { &args.without };
    let next = || seeds.lock().next().filter(|_| sweep.lock().errors() < args.failures);
    let explore = || {
        while let Some(seed) = next() {
            let outcome = meshgate_sim::run_without(without, seed, args.trace.is_some());
            let mut sweep = sweep.lock();
            match outcome {
                Ok(summary) => {
                    if args.digests {
                        println!("seed {seed}: {:016x}", summary.digest);
                    }
                    sweep.coverage.merge(&summary.coverage);
                    sweep.clean.push(seed);
                }
                Err(violation) => {
                    println!("seed {seed}: {violation}");
                    sweep.failed.push((seed, violation.harm()));
                }
            }
        }
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        (0..args.threads.unwrap_or(cores)).for_each(|_| _ = scope.spawn(explore))
    });

    let sweep = sweep.into_inner();
    let (clean, failed) = (sweep.clean.len(), sweep.failed.len());
    println!("{}", sweep.coverage);
    let is_within = sweep.print_summary();
    let first = args.trace.unwrap_or(args.first);
    println!("{clean} seeds clean and {failed} failed, from {first}, in {:.0?}", began.elapsed());
    if sweep.errors() >= args.failures {
        println!("The sweep stopped there. To go further, raise --failures.");
    }
    if failed > 0 && args.trace.is_none() {
        println!("To see one happen: make explore ARGS='--trace SEED'");
    }
    let has_passed = failed == 0 || args.trace.is_none() && sweep.errors() == 0 && is_within;
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
