//! An optional record of when each version came into use, from which apply time is measured.
//!
//! A record is four little-endian `u64`s: tenant, version before (0 if none), version after (0 if
//! the tenant left), and Unix microseconds. Each start writes one for [`STARTED`], whose second
//! word says whether the disk's config was kept, and then one for each tenant restored.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Context;
use meshgate_model::Revision;
use meshgate_sync::follow::Follower;
use meshgate_wire::stream::{Batch, Update, UpdateKind};

const STARTED: u64 = u64::MAX;

pub(super) struct ApplyLog(Option<File>);

impl ApplyLog {
    pub fn open(path: Option<&Path>, restored: &Follower) -> anyhow::Result<Self> {
        let open = |path: &Path| {
            let file = OpenOptions::new().create(true).append(true).open(path);
            file.with_context(|| {
                format!("cannot write to {}; choose another --apply-log", path.display())
            })
        };
        let mut log = Self(path.map(open).transpose()?);
        let started = [STARTED, u64::from(restored.revision() > Revision::ZERO), 0];
        log.write([started].into_iter());
        log.note_all(restored);
        Ok(log)
    }

    /// Notes config that has come into use all at once.
    pub fn note_all(&mut self, restored: &Follower) {
        self.write(restored.held().iter().map(|(tenant, version)| [tenant.0, 0, version.0]));
    }

    /// The records for a batch, to [`write`](Self::write) once it is in use. `before` has not been
    /// advanced over it yet.
    pub fn records(&self, batch: &Batch, before: &Follower) -> Vec<[u64; 3]> {
        if self.0.is_none() {
            return Vec::new();
        }
        let record = |update: &Update| {
            let from = before.held().get(&update.tenant).map_or(0, |version| version.0);
            [
                update.tenant.0,
                from,
                if update.kind == UpdateKind::Leave { 0 } else { update.version.0 },
            ]
        };
        batch.updates.iter().map(record).collect()
    }

    /// Appends records, with the time now.
    pub fn write(&mut self, records: impl Iterator<Item = [u64; 3]>) {
        let Some(file) = &mut self.0 else { return };
        let micros =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        let bytes: Vec<u8> = records
            .flat_map(|[tenant, from, to]| [tenant, from, to, micros])
            .flat_map(u64::to_le_bytes)
            .collect();
        if let Err(error) = file.write_all(&bytes) {
            tracing::error!(%error, "cannot write the apply log; giving it up");
            self.0 = None;
        }
    }
}
