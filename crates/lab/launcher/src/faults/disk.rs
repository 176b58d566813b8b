//! Old and empty disks.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::Launch;

const ON_CONFIG_DISK: [&str; 2] = ["config.log", "restore.state"];

/// What a killed process finds when it starts again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disk {
    /// All that it wrote.
    #[default]
    Kept,
    /// Nothing.
    Empty,
    /// The copy taken by [`Cluster::copy_disks`](crate::Cluster::copy_disks).
    Old,
    /// What a machine keeps over a power cut: a store member's files, or an agent's config.
    Rebooted,
}

impl Disk {
    /// An agent would otherwise restart from the config log in its `runtime` folder, and never read
    /// such a disk. A gateway's record of NAT is a file of flows, and goes too. The rollback guard stays.
    pub(super) fn drop_running_state(self, runtime: &Path) {
        if self != Self::Kept {
            for name in ["config.log", "nat_record.table"] {
                // Not every role has them.
                let _ = fs::remove_file(runtime.join(name));
            }
        }
    }

    /// Empties the folders that a real machine has in memory.
    pub(super) fn lose_memory(self, launch: &Launch) -> io::Result<()> {
        if self != Self::Rebooted {
            return Ok(());
        }
        launch.runtime_dir.iter().try_for_each(|runtime| clear(runtime))?;
        let Some(data) = launch.data_dir.as_ref().filter(|_| launch.role.is_agent()) else {
            return Ok(());
        };
        for entry in fs::read_dir(data)? {
            let entry = entry?;
            if ON_CONFIG_DISK.iter().all(|name| entry.file_name() != *name) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    /// Makes `data` such a disk.
    pub(super) fn install(self, data: &Path) -> Result<()> {
        match self {
            Self::Kept | Self::Rebooted => Ok(()),
            Self::Empty => Ok(clear(data)?),
            Self::Old => {
                let old = old_copy(data);
                ensure!(old.is_dir(), "no copy was taken of {}", data.display());
                replace(data, &old)
            }
        }
    }
}

/// Takes the copy that [`Disk::Old`] brings back.
pub(super) fn take_copy(data: &Path) -> Result<()> {
    replace(&old_copy(data), data)
}

fn old_copy(data: &Path) -> PathBuf {
    data.with_extension("old")
}

fn replace(to: &Path, from: &Path) -> Result<()> {
    let copied = clear(to).and_then(|()| copy_contents(from, to));
    copied.with_context(|| format!("cannot copy {} to {}", from.display(), to.display()))
}

fn clear(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir(folder)
}

fn copy_contents(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (kind, target) = (entry.file_type()?, to.join(entry.file_name()));
        if kind.is_dir() {
            fs::create_dir(&target)?;
            copy_contents(&entry.path(), &target)?;
        } else if kind.is_file() {
            copy_sparse(&File::open(entry.path())?, &File::create(&target)?)?;
        } else {
            continue;
        }
        fs::set_permissions(&target, entry.metadata()?.permissions())?;
    }
    Ok(())
}

/// Flow tables are mostly holes; filled in, a fleet's copies would not fit in memory.
fn copy_sparse(mut from: &File, mut to: &File) -> io::Result<()> {
    use rustix::fs::{SeekFrom::Data, SeekFrom::Hole, seek};
    to.set_len(from.metadata()?.len())?;
    let mut end = 0;
    loop {
        let start = match seek(from, Data(end)) {
            Err(Errno::NXIO) => return Ok(()),
            start => start?,
        };
        end = seek(from, Hole(start))?;
        from.seek(SeekFrom::Start(start))?;
        to.seek(SeekFrom::Start(start))?;
        io::copy(&mut from.take(end - start), &mut to)?;
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};

    use super::*;

    #[test]
    fn an_old_disk_comes_back_as_it_was_with_its_holes() {
        let home = tempfile::tempdir().unwrap();
        let (data, table) = (home.path().join("data"), home.path().join("data/flows/table"));
        fs::create_dir_all(data.join("flows")).unwrap();
        let file = File::create(&table).unwrap();
        file.set_len(16 << 20).unwrap();
        file.write_all_at(b"old", 5 << 20).unwrap();
        let before = fs::read(&table).unwrap();
        assert!(Disk::Old.install(&data).is_err());

        take_copy(&data).unwrap();
        file.write_all_at(b"new", 5 << 20).unwrap();
        fs::write(data.join("later"), "").unwrap();
        Disk::Old.install(&data).unwrap();
        assert!(fs::read(&table).unwrap() == before);
        assert!(fs::metadata(&table).unwrap().blocks() * 512 < 4 << 20);
        assert!(!data.join("later").exists());

        Disk::Empty.install(&data).unwrap();
        assert_eq!(fs::read_dir(&data).unwrap().count(), 0);
    }
}
