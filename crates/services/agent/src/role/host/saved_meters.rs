//! The meters as they were when the unit last stopped, so that a planned reboot loses no counts.
//!
//! `meshgate-host.service` makes one copy for each boot. Nothing counts on in it, and a ledger takes only a meter's
//! rise over what it has seen. So a copy of any age adds what is missing, and nothing twice.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    fs,
    path::Path,
    sync::{Arc, OnceLock},
    time::{Duration, SystemTime},
};

use meshgate_datapath::{MAX_METERS, meters_in_copy};
use meshgate_wire::ledger::Meter;

use crate::config_disk::{self, ConfigDisk};

/// As for a meter in use.
const KEPT: Duration = Duration::from_secs(7 * 86_400);

/// Older ones are deleted. No time of day decides that, since it may be wrong.
const MAX_COPIES: usize = 16;

type Copies = Vec<(Vec<Meter>, SystemTime)>;

pub struct SavedMeters(Arc<OnceLock<Copies>>);

impl SavedMeters {
    pub fn read(disk: &ConfigDisk) -> Self {
        let (dir, saved) = (disk.dir.clone(), Arc::<OnceLock<_>>::default());
        let place = saved.clone();
        _ = config_disk::spawn(move || _ = place.set(latest_copies(&dir)));
        Self(saved)
    }

    /// Adds those that `meters` lacks, from the copies that are not older than `idle_s`.
    pub fn add_to(&self, meters: &mut Vec<Meter>, idle_s: Option<u64>) {
        let mut ids = BTreeSet::from_iter(meters.iter().map(|it| it.id));
        for (saved, time) in self.0.get().into_iter().flatten() {
            let age = time.elapsed().unwrap_or_default();
            if age <= idle_s.map_or(KEPT, Duration::from_secs).min(KEPT) {
                let room = MAX_METERS.saturating_sub(meters.len());
                let lost = saved.iter().filter(|it| ids.insert(it.id)).take(room);
                meters.extend(
                    lost.map(|it| Meter { age_ms: it.age_ms + age.as_millis() as u64, ..*it }),
                );
            }
        }
    }
}

/// The newest first.
fn latest_copies(dir: &Path) -> Copies {
    let is_copy = |name: &str| name.starts_with("meters") && name.ends_with(".table");
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    let copies = files.filter(|it| it.file_name().to_str().is_some_and(is_copy));
    let mut copies = Vec::from_iter(
        copies.filter_map(|it| Some((it.path(), it.metadata().ok()?.modified().ok()?))),
    );
    copies.sort_by_key(|it| Reverse(it.1));
    copies.drain(copies.len().min(MAX_COPIES)..).for_each(|(path, _)| _ = fs::remove_file(path));
    let read = |(path, time)| Some((meters_in_copy(&fs::read(path).ok()?), time));
    copies.into_iter().filter_map(read).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_units_copies_of_several_boots_are_all_reported() {
        let unit = include_str!("../../../../../../deploy/systemd/meshgate-host.service");
        let command = unit.lines().find_map(|it| it.strip_prefix("ExecStopPost=-")).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let command = command.replace("/run/meshgate-host/runtime", ".").replace("/var/lib/", "");
        let dir = folder.path().join("meshgate-host");
        fs::create_dir(&dir).unwrap();
        for boot in 1..=20_u64 {
            // A header, and one meter.
            let table = [1, boot << 32, 1, 1, 0, 0, 0, 0, 1].map(u64::to_ne_bytes);
            fs::write(folder.path().join("meters.table"), table.concat()).unwrap();
            let mut shell = std::process::Command::new("sh");
            shell.current_dir(&folder).args(["-c", &command.replace("%b", &boot.to_string())]);
            assert!(shell.status().unwrap().success());
        }
        let mut meters = Vec::new();
        SavedMeters(Arc::new(latest_copies(&dir).into())).add_to(&mut meters, None);
        assert_eq!([meters.len(), fs::read_dir(dir).unwrap().count()], [MAX_COPIES; 2]);
    }
}
