//! Keeps idle cores from sleeping during a run.
//!
//! The hosts wake each other hundreds of thousands of times a second. A core that has gone to sleep
//! must first be woken by an interrupt, and in a virtual machine be given back by the hypervisor. One
//! that polls needs neither. The time for which it polls counts as idle, and is charged to no process.

use std::fs::File;
use std::io::Write;

use crate::measure::procfs;

/// Linux's interface for this. A request lasts for as long as the file is open.
const WAKE_LATENCY: &str = "/dev/cpu_dma_latency";

/// While this lives, every idle core polls.
pub(super) struct IdlePolling {
    _request: File,
}

impl IdlePolling {
    /// It takes root. It also holds for the whole machine, so a run must have all the cores.
    pub fn start(own_cores: usize) -> Option<Self> {
        if own_cores < procfs::idle_times().len() {
            return None;
        }
        let mut request = File::options().write(true).open(WAKE_LATENCY).ok()?;
        request.write_all(&0i32.to_ne_bytes()).ok()?;
        Some(Self { _request: request })
    }
}
