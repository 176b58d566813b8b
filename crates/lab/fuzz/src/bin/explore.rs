//! The libFuzzer driver, which `explore.sh` builds and runs.

#![no_main]

use std::{env, fs, path::Path};

fn write_seeds() {
    let Some(folder) = env::var_os("SEED_FOLDER") else { return };
    for (number, seed) in meshgate_fuzz::seeds().iter().enumerate() {
        let _ = fs::write(Path::new(&folder).join(format!("seed-{number}")), seed);
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| meshgate_fuzz::run(input));
