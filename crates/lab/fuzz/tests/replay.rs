//! The part of fuzzing that is the same every time.

#![cfg(test)]

use std::{fs, panic::catch_unwind};

use meshgate_fuzz::{run, seeds};
use rand::{Rng, SeedableRng, rngs::StdRng};

const MUTANTS_PER_SEED: usize = 500;

#[test]
fn no_kept_crash_comes_back() {
    for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/crashes")).unwrap() {
        let path = file.unwrap().path();
        let input = fs::read(&path).unwrap();
        assert!(catch_unwind(|| run(&input)).is_ok(), "{}", path.display());
    }
}

#[test]
fn no_mutated_seed_crashes() {
    let mut random = StdRng::seed_from_u64(1);
    for seed in seeds() {
        run(&seed);
        for _ in 0..MUTANTS_PER_SEED {
            let mut input = seed.clone();
            for _ in 0..random.random_range(1..8) {
                input[random.random_range(1..seed.len())] = random.random();
            }
            input.truncate(random.random_range(1..4 * seed.len()));
            assert!(catch_unwind(|| run(&input)).is_ok(), "{input:?}");
        }
    }
}
