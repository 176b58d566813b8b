//! Times the phases of a run, and prints each as it ends, so that a run that is cut short says where it stood.

use std::{sync::LazyLock, time::Instant};

use crate::site::Site;

static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Prints a line, after the seconds since the command began.
pub(crate) fn announce(text: &str) {
    eprintln!("[{:6.1} s] {text}", BEGAN.elapsed().as_secs_f64());
}

/// Phases that follow each other.
pub(crate) struct Phases {
    since: Instant,
    is_printed: bool,
    /// Each phase that has ended, with its seconds.
    pub taken: Vec<(String, f64)>,
}

impl Phases {
    /// The first begins now.
    pub fn begin() -> Self {
        LazyLock::force(&BEGAN);
        Self { since: Instant::now(), is_printed: true, taken: Vec::new() }
    }

    /// One machine's own. Machine 0 prints the whole run's in their place.
    pub fn of_machine(site: &Site) -> Self {
        Self { is_printed: site.machine > 0, ..Self::begin() }
    }

    pub fn done(&mut self, phase: &str) {
        let seconds = std::mem::replace(&mut self.since, Instant::now()).elapsed().as_secs_f64();
        if self.is_printed {
            announce(&format!("{phase} in {seconds:.1} s"));
        }
        self.taken.push((phase.to_owned(), seconds));
    }
}
