//! Copies of the meters on the disk, so that a planned reboot loses no counts, and a crash only the last seconds'.
//!
//! The agent keeps a running copy, and `meshgate run host` makes a final one for each boot. Nothing counts on in
//! either, and a ledger takes only a meter's rise over what it has seen. So a copy of any age adds what is missing, and nothing twice.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::{Duration, Instant, SystemTime},
};

use meshgate_datapath::{CopiedMeters, MAX_METERS, meters_in_copy};
use meshgate_model::ObjectRef;
use meshgate_wire::{admin::ListenerMeter, ledger::Meter};

use crate::config_disk::{self, ConfigDisk};

/// As for a meter in use.
const KEPT: Duration = Duration::from_secs(7 * 86_400);

/// Older ones are deleted. No time of day decides that, since it may be wrong.
const MAX_COPIES: usize = 16;

/// A crash loses the counts of about this long.
const SAVE_GAP: Duration = Duration::from_secs(3);

const PAGE_BYTES: usize = 4096;

/// The id of the table in use, and then those of [`Saved::whole`].
const NOTE: &str = "meters.note";

/// Ends the name of a copy whose table has counted on.
const OUTDATED: &str = ".outdated.table";

struct TableCopy {
    path: PathBuf,
    made: SystemTime,
    table: u64,
    meters: Vec<Meter>,
    listeners: Vec<ListenerMeter>,
}

impl TableCopy {
    fn is_final(&self) -> bool {
        !self.path.to_string_lossy().ends_with(OUTDATED)
    }

    fn is_ahead_of(&self, other: &Self) -> bool {
        if self.table != other.table || self.meters.len() > other.meters.len() {
            return self.table == other.table;
        }
        let theirs = BTreeMap::from_iter(other.meters.iter().map(|it| (it.id, it.totals)));
        self.meters.iter().any(|it| theirs.get(&it.id).is_some_and(|&totals| it.totals > totals))
    }
}

struct Saved {
    /// The id of the one in use.
    table: u64,
    /// The newest first.
    copies: Vec<TableCopy>,
    /// The tables before this one, back to the last that has no copy of its end.
    whole: Vec<u64>,
    /// The date of the newest copy of an earlier table. That ended before this was read.
    last_stop: Option<SystemTime>,
    read_at: Instant,
}

pub struct SavedMeters(Arc<OnceLock<Saved>>);

impl SavedMeters {
    /// `table` is the id of the one in use. With its `file`, it is copied from now on.
    pub fn read(disk: &ConfigDisk, table: u64, file: Option<PathBuf>) -> Self {
        let (dir, saved) = (disk.dir.clone(), Arc::<OnceLock<_>>::default());
        let place = saved.clone();
        _ = config_disk::spawn(move || {
            _ = place.set(Saved::read(&dir, table));
            file.iter().for_each(|it| keep_copying(it, &running_copy(&dir, table)));
        });
        Self(saved)
    }

    /// The meters that these listeners had in earlier tables, the newest first.
    pub fn of_listeners(&self, listeners: &[ObjectRef]) -> Vec<ListenerMeter> {
        let Some(Saved { copies, table, .. }) = self.0.get() else { return Vec::new() };
        let wanted = BTreeSet::from_iter(listeners.iter().map(|it| it.uuid()));
        let all = copies.iter().filter(|it| it.table != *table).flat_map(|it| &it.listeners);
        all.filter(|it| wanted.contains(&it.listener)).cloned().collect()
    }

    /// Adds those that `meters` lacks, from the copies that are not older than `idle_s`.
    /// Returns [`Continuity::saved`](meshgate_wire::ledger::Continuity::saved).
    pub fn add_to(&self, meters: &mut Vec<Meter>, idle_s: Option<u64>) -> Option<Vec<u64>> {
        let Saved { copies, whole, last_stop, read_at, .. } = self.0.get()?;
        let mut ids = BTreeSet::from_iter(meters.iter().map(|it| it.id));
        for copy in copies {
            // The time of day may have jumped since that stop, so it leaves no copy out.
            let before_stop = last_stop.and_then(|it| it.duration_since(copy.made).ok());
            let least = before_stop.unwrap_or_default() + read_at.elapsed();
            let age = copy.made.elapsed().unwrap_or_default().max(least);
            if least <= idle_s.map_or(KEPT, Duration::from_secs).min(KEPT) {
                let lost = copy.meters.iter().filter(|it| ids.insert(it.id));
                meters.extend(
                    lost.map(|it| Meter { age_ms: it.age_ms + age.as_millis() as u64, ..*it }),
                );
            }
        }
        let all_fit = meters.len() <= MAX_METERS;
        meters.truncate(MAX_METERS);
        Some(if all_fit { whole.clone() } else { Vec::new() })
    }
}

impl Saved {
    fn read(dir: &Path, table: u64) -> Self {
        let mut copies = latest_copies(dir);
        // A final copy that has less than the running one was cut short, or was not made at its table's end.
        let is_false =
            |it: &TableCopy| it.is_final() && copies.iter().any(|other| other.is_ahead_of(it));
        let false_ones =
            Vec::from_iter(copies.iter().filter(|it| is_false(it)).map(|it| it.path.clone()));
        for copy in copies.extract_if(.., |it| false_ones.contains(&it.path)) {
            _ = fs::remove_file(copy.path);
        }
        // Any other has all that the running one has, whatever their dates say.
        let ended =
            BTreeSet::from_iter(copies.iter().filter(|it| it.is_final()).map(|it| it.table));
        for copy in copies.extract_if(.., |it| !it.is_final() && ended.contains(&it.table)) {
            _ = fs::remove_file(copy.path);
        }
        let last_of = |table| copies.iter().find(|it| it.table == table && it.is_final());
        let note = fs::read(dir.join(NOTE)).unwrap_or_default();
        let noted = note.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it));
        let whole =
            Vec::from_iter(noted.filter(|&it| it != table).take_while(|&it| last_of(it).is_some()));
        let note = Vec::from_iter([table].iter().chain(&whole).flat_map(|it| it.to_le_bytes()));
        let record = || {
            if let Some(TableCopy { path, .. }) = last_of(table) {
                fs::rename(path, running_copy(dir, table))?;
            }
            config_disk::overwrite(&dir.join(NOTE), &note)?;
            [&dir.join(NOTE), dir].into_iter().try_for_each(|it| fs::File::open(it)?.sync_all())
        };
        if let Err(error) = record() {
            tracing::warn!(
                "cannot write {NOTE}, so a bill may not say what a reboot has lost: {error}"
            );
        }
        let last_stop = copies.iter().find(|it| it.table != table).map(|it| it.made);
        Self { table, copies, whole, last_stop, read_at: Instant::now() }
    }
}

fn running_copy(dir: &Path, table: u64) -> PathBuf {
    dir.join(format!("meters-{table:x}{OUTDATED}"))
}

fn keep_copying(table: &Path, copy: &Path) {
    let (mut last, mut has_failed) = (Vec::new(), false);
    loop {
        std::thread::sleep(SAVE_GAP);
        let saved = read_in_use(table).and_then(|now| {
            if now != last {
                write_copy(copy, &now)?;
                last = now;
            }
            Ok(())
        });
        if let Some(error) = saved.as_ref().err().filter(|_| !has_failed) {
            tracing::warn!(%error, "cannot save the meters, so a crash loses the unread counts");
        }
        has_failed = saved.is_err();
    }
}

/// Reads a table while it counts. Counts only rise, so the lower of two readings is never too high, even if one is torn.
/// A line whose first word has changed has gone to another meter meanwhile, and is left out.
fn read_in_use(table: &Path) -> io::Result<Vec<u8>> {
    let (mut first, second) = (fs::read(table)?, fs::read(table)?);
    for (line, later) in first.chunks_exact_mut(64).zip(second.chunks_exact(64)) {
        let is_same = line[..8] == later[..8];
        for (word, &later) in line.as_chunks_mut().0.iter_mut().zip(later.as_chunks().0) {
            let lower = u64::from_ne_bytes(*word).min(u64::from_ne_bytes(later));
            *word = if is_same { lower.to_ne_bytes() } else { [0; 8] };
        }
    }
    Ok(first)
}

/// Most of a table is empty, and is left as holes. A crash leaves the last copy or this one.
fn write_copy(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_file_name("meters.draft");
    let file = config_disk::open_private(&draft, true)?;
    for (at, page) in
        bytes.chunks(PAGE_BYTES).enumerate().filter(|it| it.1.iter().any(|&it| it != 0))
    {
        file.write_all_at(page, (at * PAGE_BYTES) as u64)?;
    }
    file.set_len(bytes.len() as u64).and(file.sync_all())?;
    fs::rename(&draft, path)?;
    path.parent().into_iter().try_for_each(|dir| fs::File::open(dir)?.sync_all())
}

fn latest_copies(dir: &Path) -> Vec<TableCopy> {
    let is_copy = |name: &str| name.starts_with("meters") && name.ends_with(".table");
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    let copies = files.filter(|it| it.file_name().to_str().is_some_and(is_copy));
    let mut copies = Vec::from_iter(
        copies.filter_map(|it| Some((it.path(), it.metadata().ok()?.modified().ok()?))),
    );
    copies.sort_by_key(|it| Reverse(it.1));
    copies.drain(copies.len().min(MAX_COPIES)..).for_each(|(path, _)| _ = fs::remove_file(path));
    let read = |(path, made)| {
        let CopiedMeters { table, ports, listeners } = meters_in_copy(&fs::read(&path).ok()?);
        Some(TableCopy { path, made, table, meters: ports, listeners })
    };
    copies.into_iter().filter_map(read).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_is_whole_only_if_it_was_copied_after_its_last_start() {
        let folder = tempfile::tempdir().unwrap();
        let start = |table| Saved::read(folder.path(), table).whole;
        let stop = |table: u64| {
            let path = folder.path().join(format!("meters-{table}.table"));
            fs::write(path, [1, table].map(u64::to_ne_bytes).concat()).unwrap();
        };
        for (table, whole) in [(1, &[][..]), (1, &[]), (2, &[1]), (3, &[2, 1])] {
            assert_eq!(start(table), whole);
            stop(table);
        }
        assert_eq!(start(3), [2, 1]);
        assert!(start(4).is_empty());
    }

    #[test]
    fn a_running_copy_counts_until_a_final_one_replaces_it_and_is_never_whole() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, table) = (folder.path(), folder.path().join("in-use"));
        let count = |path: &Path, bytes: u64| {
            let words = [[1, 7, 1, 1, 0, 0, 0, 0], [1, 1, 1, 0, bytes, 1, 0, 0]];
            fs::write(
                path,
                words.as_flattened().iter().flat_map(|it| it.to_ne_bytes()).collect::<Vec<_>>(),
            )
            .unwrap();
        };
        let after_boot = || {
            let saved = Saved::read(dir, 8);
            (Vec::from_iter(saved.copies.iter().map(|it| it.meters[0].totals[0])), saved.whole)
        };
        Saved::read(dir, 7);
        count(&table, 100);
        write_copy(&running_copy(dir, 7), &read_in_use(&table).unwrap()).unwrap();
        assert_eq!(after_boot(), (vec![100], vec![]));
        count(&dir.join("meters-boot.table"), 50);
        assert_eq!(after_boot(), (vec![100], vec![]));
        count(&dir.join("meters-boot.table"), 200);
        assert_eq!(after_boot().0, [200]);
    }

    #[test]
    fn the_final_copies_of_several_boots_are_all_reported() {
        let folder = tempfile::tempdir().unwrap();
        let dir = folder.path().to_owned();
        for boot in 1..=20_u64 {
            // A header, and one meter.
            let table = [1, boot << 32, 1, 1, 0, 0, 0, 0, 1].map(u64::to_ne_bytes);
            fs::write(dir.join(format!("meters-{boot}.table")), table.concat()).unwrap();
        }
        let mut meters = Vec::new();
        SavedMeters(Arc::new(Saved::read(&dir, 0).into())).add_to(&mut meters, None);
        fs::remove_file(dir.join(NOTE)).unwrap();
        assert_eq!([meters.len(), fs::read_dir(dir).unwrap().count()], [MAX_COPIES; 2]);
    }
}
