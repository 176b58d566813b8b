//! Keeps a gateway's [`RestoreState`]: in the runtime folder for a restart, and on the config disk for
//! a reboot. A gateway that loses both carries nothing until the restore's hold-down is over.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::mpsc::{self, Receiver, RecvTimeoutError, Sender},
    time::Duration,
};

use meshgate_datapath::gateway::RestoreState;
use meshgate_schema::Message;

use crate::{
    config_disk::{self, ConfigDisk, open_private},
    folders::Folders,
};

const NAME: &str = "restore.state";
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct StateFiles {
    in_memory: PathBuf,
    to_disk: Sender<Vec<u8>>,
}

impl StateFiles {
    /// Also gives the state that was last saved.
    pub fn open(folders: &Folders, disk: &ConfigDisk) -> io::Result<(Self, RestoreState)> {
        let (in_memory, on_disk) = (folders.runtime_file(NAME), disk.dir.join(NAME));
        let (to_disk, states) = mpsc::channel();
        let saved = fs::read(&in_memory).ok().or_else(|| disk.read_file_in_time(NAME));
        let state = saved.as_deref().and_then(decode).unwrap_or_default();
        config_disk::spawn(move || copy_to_disk(&states, |it| it, &on_disk, true))?;
        let files = Self { in_memory, to_disk };
        // The last process may have ended before its disk had it.
        if state != RestoreState::default() {
            files.save(&state);
        }
        Ok((files, state))
    }

    pub fn save(&self, state: &RestoreState) {
        let mut bytes = state.encode();
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        if replace(&self.in_memory, &bytes, false).is_err() {
            let _ = fs::remove_file(&self.in_memory);
        }
        let _ = self.to_disk.send(bytes);
    }
}

fn decode(bytes: &[u8]) -> Option<RestoreState> {
    let (state, checksum) = bytes.split_last_chunk()?;
    RestoreState::decode(state).ok().filter(|_| crc32c::crc32c(state).to_le_bytes() == *checksum)
}

/// Writes the latest state, again and again until the disk takes it.
pub fn copy_to_disk<T>(states: &Receiver<T>, read: impl Fn(T) -> Vec<u8>, path: &Path, sync: bool) {
    let mut unsaved = None;
    loop {
        match states.recv_timeout(if unsaved.is_some() { RETRY_PAUSE } else { Duration::MAX }) {
            Ok(state) => unsaved = Some(read(state)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        unsaved.take_if(|state| replace(path, state, sync).is_ok());
    }
}

fn replace(path: &Path, bytes: &[u8], sync: bool) -> io::Result<()> {
    let next = path.with_extension("next");
    let mut file = open_private(&next, true)?;
    file.write_all(bytes)?;
    if sync {
        file.sync_all()?;
    }
    fs::rename(next, path)
}
