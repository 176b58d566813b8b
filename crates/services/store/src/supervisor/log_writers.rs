//! Notices that something other than etcd has written its log, even if the noticing process was frozen.
//!
//! The kernel queues an event each time that a file which was open for writing is closed. etcd keeps
//! its last segment open until it ends, so any close beyond its own is another writer's. So is a segment
//! that appears without having been one of etcd's spare files.

use std::collections::BTreeMap;
use std::fs;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::data::is_as_written;

/// etcd closes a log whose last record is torn, and opens it once more to mend it.
const CLOSES_FOR_A_REPAIR: i64 = 2;

/// An etcd that ends may close its output a moment before its log.
const CLOSING_TIME: Duration = Duration::from_secs(2);
const CLOSING_LOOKS: u32 = 200;

pub(super) struct LogWriters {
    folder: PathBuf,
    /// `None` if the user has no inotify instance left.
    events: Option<OwnedFd>,
    /// For each watch, those that etcd's own work does not explain. Its end explains one more.
    closes: BTreeMap<i32, i64>,
    /// A look can find the folder and miss its first segment, whose two times differ for a moment in each write.
    has_segment: bool,
    has_missed_events: bool,
}

impl LogWriters {
    pub fn new(folder: PathBuf, is_torn: bool) -> Self {
        let events = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).ok();
        let mut writers = Self {
            folder,
            events,
            closes: BTreeMap::new(),
            has_segment: false,
            has_missed_events: false,
        };
        writers.watch_files(|path| {
            Some(if is_torn && !is_spare(path) { -CLOSES_FOR_A_REPAIR } else { 0 })
        });
        writers
    }

    /// Watches etcd's new files: a new member's first segment, and the spare that each later one begins as.
    pub fn follow(&mut self) {
        let is_new = !self.has_segment;
        self.watch_files(|path| (is_spare(path) || is_new && is_as_written(path)).then_some(0));
        self.count();
    }

    fn watch_files(&mut self, first_count: impl Fn(&Path) -> Option<i64>) {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let files = files.map(|it| it.path()).filter_map(|it| Some((first_count(&it)?, it)));
        // The kernel merges like events in a row. Those of the folder come between them.
        for (count, path) in files.chain([(0, self.folder.clone())]) {
            if let Some(watch) = self.watch(&path) {
                self.has_segment |= path != self.folder && !is_spare(&path);
                self.closes.entry(watch).or_insert(count);
            }
        }
    }

    /// Call it once etcd has ended. A freeze may leave no sign, so this needs a count, and the kernel's word
    /// that no writer has yet to close the file.
    pub fn has_only_etcd_written(&mut self, segment: &Path, was_frozen: bool) -> bool {
        let is_closed = |_| {
            let is_closed = meshgate_sys::has_no_writer(segment);
            sleep(if is_closed { Duration::ZERO } else { CLOSING_TIME / CLOSING_LOOKS });
            is_closed
        };
        // A new member's etcd may end before the first look at its log, and has then saved no write.
        let has_just_begun = || !was_frozen && is_as_written(segment);
        self.events.is_some()
            && (0..CLOSING_LOOKS).any(is_closed)
            && self.has_another_written(segment).map_or_else(has_just_begun, |it| !it)
    }

    /// Whether the count speaks against the log. Where no count can be made, it does not.
    pub fn has_seen_another(&mut self, segment: &Path) -> bool {
        self.watch(segment).is_some() && self.has_another_written(segment) == Some(true)
    }

    /// `None` if there was never anything to watch.
    fn has_another_written(&mut self, segment: &Path) -> Option<bool> {
        self.count();
        let is_etcds = |watch| self.closes.get(&watch).is_some_and(|&it| it <= 1);
        let watch = self.watch(segment);
        let is_sound = !self.has_missed_events && watch.is_some_and(is_etcds);
        (watch.is_none() || !self.closes.is_empty()).then_some(!is_sound)
    }

    fn watch(&self, path: &Path) -> Option<i32> {
        let kinds = WatchFlags::CLOSE_WRITE | WatchFlags::MOVE_SELF;
        inotify::add_watch(self.events.as_ref()?, path, kinds).ok()
    }

    fn count(&mut self) {
        let Some(events) = &self.events else { return };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(events, &mut buffer);
        while let Ok(event) = reader.next() {
            let (kind, watch) = (event.events(), event.wd());
            if kind.contains(ReadFlags::QUEUE_OVERFLOW) {
                self.has_missed_events = true;
            } else if kind.contains(ReadFlags::IGNORED) {
                self.closes.remove(&watch);
            } else {
                // etcd renames the next segment into place, and then opens it again.
                let change = if kind.contains(ReadFlags::MOVE_SELF) { -1 } else { 1 };
                self.closes.entry(watch).and_modify(|closes| *closes += change);
            }
        }
    }
}

fn is_spare(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "tmp")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_closes_that_etcd_makes_pass() {
        for (is_torn, is_next, own) in
            [(false, false, 1), (false, true, 2), (true, false, 3), (true, true, 2)]
        {
            for closes in [own, own + 1] {
                let folder = tempfile::tempdir().unwrap();
                let [next, segment] = ["0.tmp", "1.wal"].map(|name| folder.path().join(name));
                fs::write(if is_next { &next } else { &segment }, []).unwrap();
                let mut writers = LogWriters::new(folder.path().into(), is_torn);
                assert_eq!(fs::rename(next, &segment).is_ok(), is_next);
                (0..closes).for_each(|_| fs::write(&segment, []).unwrap());
                assert_eq!(writers.has_another_written(&segment), Some(closes > own));
            }
        }
    }

    #[test]
    fn a_first_segment_that_one_look_misses_is_watched_from_the_next() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join("wal");
        let (mut writers, segment) = (LogWriters::new(folder.clone(), false), folder.join("0.wal"));
        fs::create_dir(folder).unwrap();
        writers.follow();
        let etcds = fs::File::create(&segment).unwrap();
        writers.follow();
        drop(etcds);
        assert!(writers.has_only_etcd_written(&segment, true));
    }

    #[test]
    fn nothing_is_sure_without_a_count_or_while_the_log_is_open() {
        let folder = tempfile::tempdir().unwrap();
        let segment = folder.path().join("1.wal");
        let open = fs::File::create(&segment).unwrap();
        let writers = || LogWriters::new(folder.path().into(), false);
        assert!(!writers().has_only_etcd_written(&segment, false));
        drop(open);
        let mut blind = LogWriters { events: None, closes: BTreeMap::new(), ..writers() };
        assert!(!blind.has_only_etcd_written(&segment, false));
        assert!(!blind.has_seen_another(&segment));
        assert!(writers().has_only_etcd_written(&segment, false));
    }

    #[test]
    fn a_tool_that_keeps_the_log_open_is_noticed_after_a_freeze_that_left_no_sign() {
        let folder = tempfile::tempdir().unwrap();
        let segment = folder.path().join("1.wal");
        let etcds = fs::File::create(&segment).unwrap();
        let mut writers = LogWriters::new(folder.path().into(), false);
        let tools = fs::File::create(&segment).unwrap();
        drop(etcds);
        assert!(!writers.has_only_etcd_written(&segment, false));
        drop(tools);
    }

    #[test]
    fn a_segment_that_takes_the_place_of_etcds_does_not_pass() {
        let folder = tempfile::tempdir().unwrap();
        let [copy, segment] = [".1.wal.XXXXXX", "1.wal"].map(|name| folder.path().join(name));
        fs::write(&segment, []).unwrap();
        let mut writers = LogWriters::new(folder.path().into(), false);
        fs::write(&copy, []).unwrap();
        writers.follow();
        fs::rename(copy, &segment).unwrap();
        writers.follow();
        assert_eq!(writers.has_another_written(&segment), Some(true));
    }
}
