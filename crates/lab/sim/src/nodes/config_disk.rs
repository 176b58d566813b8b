//! An agent's config disk, which may be full, read-only or stalled, and the thread that copies the
//! config log to it.

use meshgate_model::Revision;
use meshgate_sync::{
    follow::{LogCopy, LogEnd, Step},
    timing::Now,
};

use crate::scenario::{DiskFault, ms};

/// How long a healthy disk takes over one step, and how often a stalled one is looked at.
const STEP_TIME: Now = ms(10);
const STALL_TIME: Now = ms(200);

#[derive(Default)]
pub struct ConfigDisk {
    /// The copy of the log.
    pub bytes: Vec<u8>,
    /// How much of it a power loss leaves for certain, and the revision at which that ends.
    pub synced_bytes: usize,
    pub synced_revision: Revision,
    pub faults: Vec<DiskFault>,
}

impl ConfigDisk {
    pub fn replace(&mut self, bytes: Vec<u8>) {
        (self.synced_bytes, self.synced_revision) = (bytes.len(), Revision::ZERO);
        self.bytes = bytes;
    }

    /// Returns whether the step succeeded. `bytes` are those that it writes.
    fn take(&mut self, step: Step, bytes: Vec<u8>) -> bool {
        if self.faults.contains(&DiskFault::ReadOnly) {
            // The kernel gives up the pages that it could not write.
            self.bytes.truncate(self.synced_bytes);
            return false;
        }
        let is_full = self.faults.contains(&DiskFault::Full);
        match step {
            Step::Replace { .. } if is_full => return false,
            Step::Replace { to, .. } => {
                self.replace(bytes);
                self.synced_revision = to.revision;
            }
            Step::Append { .. } if is_full => {
                self.bytes.extend(&bytes[..bytes.len() / 2]);
                return false;
            }
            Step::Append { .. } => self.bytes.extend(bytes),
            Step::Sync(to) => {
                let is_whole = self.bytes.len() == to.bytes;
                self.synced_bytes = self.bytes.len();
                self.synced_revision = if is_whole { to.revision } else { self.synced_revision };
            }
        }
        true
    }
}

pub struct Copier {
    pub copy: LogCopy,
    /// The step that is under way, with its bytes and the time at which it may end.
    busy: Option<(Step, Vec<u8>, Now)>,
}

impl Copier {
    pub fn new(end: LogEnd, now: Now) -> Self {
        let mut copy = LogCopy::new(true, now);
        copy.logged(end);
        Self { copy, busy: None }
    }

    pub fn deadline(&self) -> Option<Now> {
        self.busy.as_ref().map(|(.., ends)| *ends).or(self.copy.deadline())
    }

    pub fn run(&mut self, log: &[u8], disk: &mut ConfigDisk, now: Now) {
        if let Some((step, bytes, _)) = self.busy.take_if(|(.., ends)| *ends <= now) {
            if disk.faults.contains(&DiskFault::Stalled) {
                self.busy = Some((step, bytes, now + STALL_TIME));
            } else {
                self.copy.end(step, disk.take(step, bytes), now);
            }
        }
        if let Some(step) = self.copy.begin(now) {
            let bytes = match step {
                Step::Replace { to, .. } => &log[..to.bytes],
                Step::Append { from, to } => &log[from..to.bytes],
                Step::Sync(_) => &[],
            };
            self.busy = Some((step, bytes.to_vec(), now + STEP_TIME));
        }
    }
}
