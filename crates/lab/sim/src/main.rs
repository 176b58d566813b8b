//! Runs many seeds side by side, or one with a trace.

use std::{
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::Instant,
};

use clap::Parser;
use meshgate_sim::Coverage;
use parking_lot::Mutex;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Meshgate's deterministic simulator.
#[derive(Parser)]
struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// Run only this seed, and print what happens
    #[arg(long, conflicts_with_all = ["first", "seeds"])]
    trace: Option<u64>,
    /// Stop after this many failures
    #[arg(long, default_value_t = 10)]
    failures: u64,
    /// How many seeds run at a time [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let (first, count) = args.trace.map_or((args.first, args.seeds), |seed| (seed, 1));
    let (taken, clean, failed) = (AtomicU64::new(0), AtomicU64::new(0), AtomicU64::new(0));
    let (coverage, began) = (Mutex::new(Coverage::default()), Instant::now());
    let explore = || {
        let indexes = std::iter::repeat_with(|| taken.fetch_add(1, Relaxed));
        for index in indexes.take_while(|&i| i < count && failed.load(Relaxed) < args.failures) {
            let seed = first.wrapping_add(index);
            match meshgate_sim::run(seed, args.trace.is_some()) {
                Ok(summary) => {
                    coverage.lock().merge(&summary.coverage);
                    clean.fetch_add(1, Relaxed);
                }
                Err(violation) => {
                    println!("seed {seed}: {violation}");
                    failed.fetch_add(1, Relaxed);
                }
            }
        }
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        (0..args.threads.unwrap_or(cores)).for_each(|_| _ = scope.spawn(explore))
    });

    let (clean, failed) = (clean.into_inner(), failed.into_inner());
    print!("{}", coverage.into_inner());
    println!("{clean} seeds clean and {failed} failed, from {first}, in {:.0?}", began.elapsed());
    if failed > 0 && args.trace.is_none() {
        println!("To see one happen: make explore ARGS='--trace SEED'");
    }
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
