//! Runs many seeds side by side, or one with a trace.

use std::{process::ExitCode, thread, time::Instant};

use clap::{Parser, ValueEnum};
use meshgate_sim::{Complication, Coverage, FIRST_FOCUSED_SEED, Harm};
use parking_lot::Mutex;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Meshgate's deterministic simulator.
#[derive(Parser)]
struct Args {
    /// The first seed. Focused seeds begin at 1000000000000, which is added to a smaller number for them
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds of each kind to run
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// Run only seeds of this kind [default: both, or only focused ones if the first seed is focused]
    #[arg(long)]
    kind: Option<Kind>,
    /// Run only this seed, and print what happens
    #[arg(long, conflicts_with_all = ["first", "seeds", "kind"])]
    trace: Option<u64>,
    /// Leave these complications out, to see which one a failure needs
    #[arg(long, value_delimiter = ',')]
    without: Vec<Complication>,
    /// Leave all complications out
    #[arg(long, conflicts_with = "without")]
    plain: bool,
    /// Stop after this many failures
    #[arg(long, default_value_t = 100)]
    failures: usize,
    /// How many seeds run at a time [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Kind {
    /// Several tenants, and every kind of change and fault
    Ordinary,
    /// One or two VMs that move often, while faults strike their hosts
    Focused,
}

impl Kind {
    fn of(seed: u64) -> Self {
        if seed < FIRST_FOCUSED_SEED { Self::Ordinary } else { Self::Focused }
    }
}

impl Args {
    /// The two kinds take turns, so that a sweep that stops early has tried both.
    fn seeds(&self) -> impl Iterator<Item = u64> + Send {
        let (first, count) = self.trace.map_or((self.first, self.seeds), |seed| (seed, 1));
        let kind = self.trace.map(Kind::of).or(self.kind);
        let twin = |seed| (seed < FIRST_FOCUSED_SEED).then(|| seed + FIRST_FOCUSED_SEED);
        let both =
            (first..first.saturating_add(count)).flat_map(move |seed| [Some(seed), twin(seed)]);
        both.flatten().filter(move |&seed| kind.is_none_or(|kind| kind == Kind::of(seed)))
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
    fn print_summary(&self) {
        println!("kind        seeds  wrong answers  late changes  lost connections");
        for (kind, name) in [(Kind::Ordinary, "ordinary"), (Kind::Focused, "focused")] {
            let failed = || self.failed.iter().filter(|(seed, _)| Kind::of(*seed) == kind);
            let [wrong, late, lost] = [Harm::WrongAnswer, Harm::LateChange, Harm::LostConnection]
                .map(|harm| failed().filter(|(_, it)| *it == harm).count());
            let clean = self.clean.iter().filter(|&&seed| Kind::of(seed) == kind).count();
            let seeds = clean + failed().count();
            println!("{name:8} {seeds:8} {wrong:14} {late:13} {lost:17}");
        }
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    if args.kind == Some(Kind::Ordinary) && Kind::of(args.first) == Kind::Focused {
        eprintln!("Ordinary seeds end at {FIRST_FOCUSED_SEED}. Give a smaller --first.");
        return ExitCode::FAILURE;
    }
    let (seeds, sweep, began) =
        (Mutex::new(args.seeds()), Mutex::new(Sweep::default()), Instant::now());
    let without = if args.plain { Complication::value_variants() } else { &args.without };
    let next = || seeds.lock().next().filter(|_| sweep.lock().failed.len() < args.failures);
    let explore = || {
        while let Some(seed) = next() {
            let outcome = meshgate_sim::run_without(without, seed, args.trace.is_some());
            let mut sweep = sweep.lock();
            match outcome {
                Ok(summary) => {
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
    sweep.print_summary();
    let first = args.trace.unwrap_or(args.first);
    println!("{clean} seeds clean and {failed} failed, from {first}, in {:.0?}", began.elapsed());
    if failed >= args.failures {
        println!("The sweep stopped there. To go further, raise --failures.");
    }
    if failed > 0 && args.trace.is_none() {
        println!("To see one happen: make explore ARGS='--trace SEED'");
    }
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
