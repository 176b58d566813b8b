//! Notices that something other than etcd has written its log, even if the noticing process was frozen.
//!
//! The kernel queues an event each time that a file which was open for writing is closed. etcd keeps
//! its last segment open until it ends, so any close beyond its own is another writer's.

use std::collections::BTreeMap;
use std::fs;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

/// etcd closes a log whose last record is torn, and opens it once more to mend it.
const CLOSES_FOR_A_REPAIR: i64 = 2;

pub(super) struct LogWriters {
    folder: PathBuf,
    /// `None` if the user has no inotify instance left.
    events: Option<OwnedFd>,
    /// For each watch.
    closes: BTreeMap<i32, i64>,
    own_closes: i64,
}

impl LogWriters {
    pub fn new(folder: PathBuf, is_torn: bool) -> Self {
        let events = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).ok();
        let own_closes = 1 + if is_torn { CLOSES_FOR_A_REPAIR } else { 0 };
        let mut writers = Self { folder, events, closes: BTreeMap::new(), own_closes };
        writers.follow();
        writers
    }

    /// Watches the files that are new. etcd makes each segment long before it needs it.
    pub fn follow(&mut self) {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        // The kernel merges like events in a row. Those of the folder come between them.
        for path in files.map(|it| it.path()).chain([self.folder.clone()]) {
            if let Some(watch) = self.watch(&path) {
                self.closes.entry(watch).or_default();
            }
        }
        self.count();
    }

    /// Call it once etcd has ended. `None` if there was never anything to watch, or no means to.
    pub fn has_another_written(mut self, segment: &Path) -> Option<bool> {
        self.count();
        let is_etcds = |watch| self.closes.get(&watch).is_some_and(|&it| it <= self.own_closes);
        self.watch(segment).filter(|_| !self.closes.is_empty()).map(|watch| !is_etcds(watch))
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
                self.own_closes = i64::MIN;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_closes_that_etcd_makes_pass() {
        for (is_torn, is_next, own) in [(false, false, 1), (false, true, 2), (true, false, 3)] {
            for closes in [own, own + 1] {
                let folder = tempfile::tempdir().unwrap();
                let [next, segment] = ["0.tmp", "1.wal"].map(|name| folder.path().join(name));
                fs::write(if is_next { &next } else { &segment }, []).unwrap();
                let writers = LogWriters::new(folder.path().into(), is_torn);
                assert_eq!(fs::rename(next, &segment).is_ok(), is_next);
                (0..closes).for_each(|_| fs::write(&segment, []).unwrap());
                assert_eq!(writers.has_another_written(&segment), Some(closes > own));
            }
        }
    }
}
