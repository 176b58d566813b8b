//! The meters as they were when the unit last stopped, so that a planned reboot loses no counts.
//!
//! `meshgate-host.service` makes the copy. Nothing counts on in it, and a ledger takes only a meter's
//! rise over what it has seen. So a copy of any age adds what is missing, and nothing twice.

use std::{
    collections::BTreeSet,
    fs,
    sync::{Arc, OnceLock},
    time::Duration,
};

use meshgate_datapath::{METER_BYTES, meters_in_copy};
use meshgate_wire::ledger::Meter;

use crate::config_disk::{self, ConfigDisk};

/// As many as a table has, which fit in one answer.
const MAX_REPORTED: usize = METER_BYTES / 64;

/// As for a meter in use.
const KEPT: Duration = Duration::from_secs(7 * 86_400);

pub struct SavedMeters(Arc<OnceLock<(Vec<Meter>, std::time::SystemTime)>>);

impl SavedMeters {
    pub fn read(disk: &ConfigDisk) -> Self {
        let (path, saved) = (disk.dir.join("meters.table"), Arc::<OnceLock<_>>::default());
        let place = saved.clone();
        _ = config_disk::spawn(move || {
            if let (Ok(bytes), Ok(time)) =
                (fs::read(&path), fs::metadata(&path).and_then(|it| it.modified()))
            {
                _ = place.set((meters_in_copy(&bytes), time));
            }
        });
        Self(saved)
    }

    /// Adds those that `meters` lacks, unless the copy is older than `idle_s`.
    pub fn add_to(&self, meters: &mut Vec<Meter>, idle_s: Option<u64>) {
        let Some((saved, time)) = self.0.get() else { return };
        let age = time.elapsed().unwrap_or_default();
        if age <= idle_s.map_or(KEPT, Duration::from_secs).min(KEPT) {
            let live = BTreeSet::from_iter(meters.iter().map(|it| it.id));
            let lost = saved
                .iter()
                .filter(|it| !live.contains(&it.id))
                .take(MAX_REPORTED.saturating_sub(live.len()));
            meters
                .extend(lost.map(|it| Meter { age_ms: it.age_ms + age.as_millis() as u64, ..*it }));
        }
    }
}
