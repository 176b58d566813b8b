//! Keeps the relays' signatures of a host's last two epochs on the config disk, for after a reboot.
//!
//! The gateway that is shown it checks it. So an old copy, or another host's, only knows less.

use std::{
    fs,
    path::Path,
    sync::mpsc::{self, Sender},
};

use super::restore_note::copy_to_disk;
use crate::config_disk::{self, ConfigDisk};

const NAME: &str = "epoch.note";

pub struct EpochNote {
    disk: ConfigDisk,
    last: Vec<u8>,
    /// A host that has seen no restore needs no thread.
    to_disk: Option<Sender<Vec<u8>>>,
}

impl EpochNote {
    pub fn new(disk: ConfigDisk) -> Self {
        Self { disk, last: Vec::new(), to_disk: None }
    }

    /// The note at this path of the runtime folder has all that this one has, and more.
    pub fn recall(&self, in_memory: &Path) -> Vec<u8> {
        fs::read(in_memory).ok().or_else(|| self.read()).unwrap_or_default()
    }

    fn read(&self) -> Option<Vec<u8>> {
        let bytes = self.disk.read_file_if_quick(NAME)?;
        let (note, checksum) = bytes.split_last_chunk()?;
        (crc32c::crc32c(note).to_le_bytes() == *checksum).then(|| note.to_vec())
    }

    /// This never waits for the disk.
    pub fn save(&mut self, note: Vec<u8>) {
        if self.to_disk.is_none() {
            let (path, (to_disk, notes)) = (self.disk.dir.join(NAME), mpsc::channel());
            let copier = config_disk::spawn(move || copy_to_disk(&notes, |it| it, &path, true));
            self.to_disk = copier.ok().map(|_| to_disk);
        }
        if let Some(to_disk) = self.to_disk.as_ref().filter(|_| note != self.last) {
            let _ = to_disk.send([&note[..], &crc32c::crc32c(&note).to_le_bytes()].concat());
            self.last = note;
        }
    }
}

#[cfg(all(test, feature = "lab"))]
mod tests {
    use std::time::{Duration, Instant};

    use clap::Parser;
    use meshgate_model::{Attestation, Epoch};
    use meshgate_schema::Message;

    use super::*;
    use crate::{
        Args,
        folders::Folders,
        role::{HostShell, Role},
    };

    /// B420.
    #[test]
    fn a_host_that_loses_its_runtime_folder_keeps_the_earlier_epoch() {
        let root = tempfile::tempdir().unwrap();
        let flags = format!(
            "agent --role host --name one --relays 127.0.0.1:1 --tunnel 127.0.0.1:0 --credentials c \
             --vm-listen 127.0.0.1:0 --flow-table-mib 1 --dir {0}/data --runtime-dir {0}/run",
            root.path().display()
        );
        let args = Args::parse_from(flags.split_whitespace());
        let folders = Folders::claim(&args.dir, args.config_disk(), &args.runtime_dir).unwrap();
        let in_memory = folders.runtime_file("witnesses.note");
        // Field 8 of a testimony.
        let word = Attestation { epoch: Epoch(5), ..Attestation::default() }.encode();
        let note = [&[8 << 3 | 2, word.len() as u8], &word[..]].concat();
        fs::write(&in_memory, &note).unwrap();
        let poll = mio::Poll::new().unwrap();
        let mut shell = HostShell::open(&args, &folders, poll.registry()).unwrap();
        shell.flush();
        fs::remove_file(&in_memory).unwrap();

        // Nothing waits for long on the disk, and a busy machine can be slower.
        let deadline = Instant::now() + Duration::from_secs(60);
        while EpochNote::new(args.config_disk()).recall(&in_memory) != note {
            assert!(Instant::now() < deadline);
            std::thread::sleep(Duration::from_millis(10));
        }

        let other = tempfile::tempdir().unwrap();
        let mut damaged = fs::read(folders.disk.dir.join(NAME)).unwrap();
        damaged[3] ^= 0x10;
        fs::write(other.path().join(NAME), damaged).unwrap();
        assert_eq!(EpochNote::new(ConfigDisk { dir: other.path().into() }).read(), None);
    }
}
