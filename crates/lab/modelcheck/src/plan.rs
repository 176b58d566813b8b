//! Which searches are run. Each is written as the flags that repeat it.

use clap::Parser;

use crate::Setup;

/// Searched by `make test`, in a few seconds.
pub const SMALL: &[&str] = &[
    "--writes 1 --moves 1 --faults 1",
    "--writes 1 --moves 2 --mishaps 1 --connections 1",
    "--protocol tcp --writes 1 --moves 1 --faults 1",
];

/// Searched by `make model`.
pub const LARGE: &[&str] = &[
    "--writes 2 --moves 2",
    "--writes 1 --moves 2 --faults 1",
    "--writes 2 --moves 1 --faults 1",
    "--writes 1 --moves 1 --faults 2 --mishaps 1 --connections 1",
    "--protocol tcp --writes 2 --moves 2 --connections 1",
    "--protocol tcp --writes 1 --moves 2 --faults 1",
    "--protocol tcp --writes 1 --moves 1 --faults 2 --mishaps 1",
];

/// Too large to search, so both make random runs in them.
pub const HUGE: &[&str] = &[
    "--writes 4 --moves 4 --faults 2 --mishaps 1 --connections 4",
    "--writes 6 --moves 3 --faults 3 --mishaps 2 --connections 4",
    "--protocol tcp --writes 4 --moves 4 --faults 2 --mishaps 1 --connections 4",
    "--protocol tcp --writes 6 --moves 3 --faults 3 --mishaps 2 --connections 4",
    "--writes 4 --moves 4 --faults 2 --mishaps 1 --connections 4 --clocks",
    "--protocol tcp --writes 4 --moves 4 --faults 2 --mishaps 1 --connections 4 --clocks",
];

impl Setup {
    /// Reads a line of this file.
    pub fn from_flags(flags: &str) -> Self {
        Self::parse_from(["setup"].into_iter().chain(flags.split_whitespace()))
    }
}
