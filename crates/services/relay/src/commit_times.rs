//! How long the relay takes to pass each commit on: for Prometheus, and for an optional log.
//!
//! A record of the log is three little-endian `u64`s: the revision, and in Unix microseconds when it came
//! and when the relay next had nothing to send.

use std::{
    fs::File,
    io::Write,
    path::Path,
    time::{Instant, SystemTime},
};

use anyhow::Context;
use meshgate_model::Revision;
use meshgate_telemetry::{
    phase_histogram,
    prometheus_client::{metrics::histogram::Histogram, registry::Registry},
};

/// A relay that is never done with sending leaves out the commits after so many.
const MAX_UNSENT: usize = 1 << 16;

#[derive(Debug)]
pub(crate) struct CommitTimes {
    unsent: Vec<(Revision, Instant)>,
    seconds: Histogram,
    log: Option<File>,
}

impl Default for CommitTimes {
    fn default() -> Self {
        Self { unsent: Vec::new(), seconds: phase_histogram(), log: None }
    }
}

impl CommitTimes {
    pub fn register(&self, registry: &mut Registry) {
        let help = "From a commit's arrival until the relay has sent all that it may";
        registry.register("fanout_seconds", help, self.seconds.clone());
    }

    pub fn log_to(&mut self, path: &Path) -> anyhow::Result<()> {
        let file = File::options().create(true).append(true).open(path);
        let failed = || format!("cannot write to {}; choose another --commit-log", path.display());
        self.log = Some(file.with_context(failed)?);
        Ok(())
    }

    pub fn came(&mut self, revision: Revision) {
        if self.unsent.len() < MAX_UNSENT {
            self.unsent.push((revision, Instant::now()));
        }
    }

    /// The relay has nothing more to send for now.
    pub fn all_sent(&mut self) {
        if self.unsent.is_empty() {
            return;
        }
        let (now, wall) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let mut records = Vec::new();
        for (revision, came) in self.unsent.drain(..) {
            self.seconds.observe((now - came).as_secs_f64());
            if self.log.is_some() {
                let [came, sent] =
                    [wall.saturating_sub(now - came), wall].map(|it| it.as_micros() as u64);
                records.extend([revision.0, came, sent].map(u64::to_le_bytes).as_flattened());
            }
        }
        if let Some(Err(error)) = self.log.as_mut().map(|log| log.write_all(&records)) {
            tracing::error!(%error, "cannot write the commit log; giving it up");
            self.log = None;
        }
    }
}
