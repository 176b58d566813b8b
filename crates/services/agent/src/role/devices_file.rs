//! Keeps what [`Starts`] remembers: in the runtime folder, and on the config disk in case that is lost.
//!
//! An old copy only knows less, so no change waits for the disk. Another host's would be wrong, since both
//! hosts of a move have the port under one placement. So the copy names its host.

use std::{
    fs, io,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        mpsc::{self, SyncSender},
    },
};

use meshgate_wire::stream::Starts;

use super::restore_state::copy_to_disk;
use crate::config_disk::{self, ConfigDisk, overwrite};

pub const NAME: &str = "devices.note";

pub struct DevicesFile {
    in_memory: PathBuf,
    to_disk: Option<Copier>,
}

/// While the disk is stalled, only the latest state waits for it.
struct Copier {
    host: String,
    latest: Arc<Mutex<Vec<u8>>>,
    wake: SyncSender<()>,
}

impl DevicesFile {
    /// Also gives what was last saved. `disk` comes with the host's name.
    pub fn open(
        in_memory: PathBuf,
        disk: Option<(&ConfigDisk, &str)>,
    ) -> io::Result<(Self, Starts)> {
        let (mut saved, mut to_disk) = (fs::read(&in_memory).ok(), None);
        if let Some((disk, host)) = disk {
            saved = saved.or_else(|| {
                let bytes = disk.read_file_if_quick(NAME)?;
                let (state, sum) = bytes.split_last_chunk()?;
                (checksum(host, state) == *sum).then(|| state.to_vec())
            });
            let (path, (wake, woken)) = (disk.dir.join(NAME), mpsc::sync_channel(1));
            let latest = Arc::<Mutex<Vec<u8>>>::default();
            to_disk = Some(Copier { host: host.to_owned(), latest: latest.clone(), wake });
            let read = move |()| latest.lock().map(|it| it.clone()).unwrap_or_default();
            config_disk::spawn(move || copy_to_disk(&woken, read, &path, false))?;
        }
        Ok((Self { in_memory, to_disk }, Starts::from_bytes(&saved.unwrap_or_default())))
    }

    /// If that fails, the next agent only knows less.
    pub fn save(&self, starts: &Starts) {
        let state = starts.to_bytes();
        let _ = overwrite(&self.in_memory, &state);
        if let Some(Copier { host, latest, wake }) = &self.to_disk {
            let copy = [&state[..], &checksum(host, &state)].concat();
            let _ = latest.lock().map(|mut it| *it = copy);
            let _ = wake.try_send(());
        }
    }
}

fn checksum(host: &str, state: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(crc32c::crc32c(host.as_bytes()), state).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use meshgate_model::{ObjectRef, Version};
    use meshgate_wire::stream::Device;

    use super::*;

    #[test]
    fn a_host_that_loses_its_runtime_folder_still_knows_which_devices_are_new() {
        let [data, run] = [0; 2].map(|_| tempfile::tempdir().unwrap());
        let disk = ConfigDisk { dir: data.path().into() };
        let open = |host| DevicesFile::open(run.path().join(NAME), Some((&disk, host))).unwrap();
        let (port, (file, mut starts)) = (ObjectRef::default(), open("one"));
        starts.list([(port, Version(7), None)]);
        file.save(&starts);
        fs::remove_file(run.path().join(NAME)).unwrap();

        let tap = Device { port, ifindex: 1, carrier: true, ..Device::default() };
        let is_new = |host, placement| {
            let devices = open(host).1.list([(port, Version(placement), Some(tap))]);
            devices.get(port).unwrap().has_started_anew
        };
        // Nothing waits for long on the disk, and a busy machine can be slower.
        let deadline = Instant::now() + Duration::from_secs(60);
        while !is_new("one", 7) {
            assert!(Instant::now() < deadline);
            std::thread::sleep(Duration::from_millis(2));
        }
        assert!(!is_new("another", 7) && !is_new("one", 8));
    }

    /// A pipe in the place of the next copy stalls the disk until it is read.
    #[test]
    fn the_disk_gets_the_last_state_after_a_stall() {
        let [data, run] = [0; 2].map(|_| tempfile::tempdir().unwrap());
        let (disk, next) =
            (ConfigDisk { dir: data.path().into() }, data.path().join("devices.next"));
        let pipe = rustix::fs::FileType::Fifo;
        rustix::fs::mknodat(rustix::fs::CWD, &next, pipe, 0o600.into(), 0).unwrap();
        let (file, mut starts) =
            DevicesFile::open(run.path().join(NAME), Some((&disk, "one"))).unwrap();
        let port = |id| ObjectRef { id: meshgate_model::Id(id), ..ObjectRef::default() };
        starts.list((0..200_000).map(|id| (port(id), Version(1), None)));
        file.save(&starts);
        let mut stalled = fs::File::open(&next).unwrap();
        for placement in 2..100 {
            starts.list([(port(1), Version(placement), None)]);
            file.save(&starts);
        }
        io::copy(&mut stalled, &mut io::sink()).unwrap();

        let (copy, deadline) = (data.path().join(NAME), Instant::now() + Duration::from_secs(60));
        while !(copy.is_file() && fs::read(&copy).unwrap().starts_with(&starts.to_bytes())) {
            assert!(Instant::now() < deadline);
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    /// A folder in the place of the next copy makes every write fail until it is removed.
    #[test]
    fn the_disk_gets_the_last_state_after_a_burst_or_a_failure() {
        let [data, run] = [0; 2].map(|_| tempfile::tempdir().unwrap());
        let (disk, next) =
            (ConfigDisk { dir: data.path().into() }, data.path().join("devices.next"));
        let (file, mut starts) =
            DevicesFile::open(run.path().join(NAME), Some((&disk, "one"))).unwrap();
        let (copy, deadline) = (data.path().join(NAME), Instant::now() + Duration::from_secs(60));
        fs::create_dir(&next).unwrap();
        for round in 0..200 {
            for at in 0..=round % 20 {
                starts.list([(ObjectRef::default(), Version(round * 20 + at + 1), None)]);
                file.save(&starts);
            }
            if round == 0 {
                std::thread::sleep(Duration::from_millis(50));
                fs::remove_dir(&next).unwrap();
            }
            while !fs::read(&copy).is_ok_and(|it| it.starts_with(&starts.to_bytes())) {
                assert!(Instant::now() < deadline, "{round}");
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }
}
