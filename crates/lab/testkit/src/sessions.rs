//! Stands in for an agent's `sessions.table`.

use std::{
    mem,
    ops::{Deref, DerefMut},
    sync::{Arc, Mutex},
    time::Duration,
};

use meshgate_wire::tunnel::Peers;

const SLOTS: usize = 16;

/// It is empty at first. To lose it, replace it.
#[derive(Default)]
pub struct SessionFile(Arc<Mutex<Vec<u8>>>);

impl SessionFile {
    /// For a process that starts `now`. The one before must have been dropped.
    pub fn open(&self, floor: u64, now: Duration) -> Peers {
        let mut bytes = mem::take(&mut *self.0.lock().unwrap());
        bytes.resize(SLOTS * Peers::SLOT_BYTES, 0);
        Peers::new(Mapping { bytes, home: self.0.clone() }, floor).started_at(now)
    }
}

/// The bytes go back to the file when their process ends.
struct Mapping {
    bytes: Vec<u8>,
    home: Arc<Mutex<Vec<u8>>>,
}

impl Deref for Mapping {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl DerefMut for Mapping {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        *self.home.lock().unwrap() = mem::take(&mut self.bytes);
    }
}
