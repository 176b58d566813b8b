//! Tells the files that an agent has made from copies that were put in their place.
//!
//! A copy has the same bytes. But no program can choose a file's inode, or the times of its birth and last change,
//! and none copies the room that is reserved beyond a file's end.

use std::{
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::Path,
};

use rustix::fs::{FallocateFlags, fallocate};

use crate::config_disk::{open_private, overwrite};

/// More than a file's labels take.
const SEAL_ROOM: u64 = 16 << 10;

/// Whether `folder` has been copied, or copied over, since the last call.
///
/// `forget` is then called first, so that a crash cannot leave the copy looking like the original.
pub fn check_folder(
    folder: &Path,
    forget: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let seal = folder.join("seal");
    let note = seal.with_extension("inode");
    if is_changed(&note, &identity_of_seal(&seal)) {
        forget()?;
    }
    if let Ok(file) = open_private(&seal, false)
        && !file.metadata().is_ok_and(|it| has_room(&it))
    {
        let _ = fallocate(file, FallocateFlags::KEEP_SIZE, 0, SEAL_ROOM);
    }
    keep(&note, &identity_of_seal(&seal));
    Ok(())
}

/// The same for one file that is written all the time, and so shows only whether it has been replaced.
///
/// Each of the `folders` notes which file was used last, since the file may come back together with its own.
pub fn check_file(
    path: &Path,
    folders: [&Path; 2],
    forget: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let born = format!("{:?}", fs::metadata(path).map(|it| (it.ino(), it.created().ok())).ok());
    let name = path.file_name().unwrap_or_default();
    let notes = folders.map(|folder| folder.join(name).with_extension("inode"));
    if notes.iter().any(|note| is_changed(note, &born)) {
        forget()?;
    }
    notes.iter().for_each(|note| keep(note, &born));
    Ok(())
}

/// Reserves room beyond the `end` of a file, and returns whether it had none. Whatever sets the file's
/// length frees that room, as copying over it does.
pub fn reserve_beyond(path: &Path, end: usize) -> bool {
    let Ok(file) = open_private(path, false) else { return false };
    let blocks = || file.metadata().map(|it| it.blocks()).ok();
    let before = blocks();
    let is_reserved = fallocate(&file, FallocateFlags::KEEP_SIZE, end as u64, SEAL_ROOM).is_ok();
    is_reserved && blocks() > before
}

fn has_room(seal: &Metadata) -> bool {
    seal.blocks() * 512 >= SEAL_ROOM
}

/// The time of change is only for a file system that reserves no room, since `chown` and `chcon` set it too.
fn identity_of_seal(seal: &Path) -> String {
    match fs::metadata(seal) {
        Ok(it) if has_room(&it) => "has room".into(),
        other => format!("{:?}", other.map(|it| (it.ino(), it.ctime(), it.ctime_nsec())).ok()),
    }
}

fn is_changed(note: &Path, identity: &str) -> bool {
    fs::read(note).is_ok_and(|noted| !noted.is_empty() && noted != identity.as_bytes())
}

/// If the old note stays, the next start only forgets again.
fn keep(note: &Path, identity: &str) {
    if !fs::read(note).is_ok_and(|noted| noted == identity.as_bytes()) {
        let _ = overwrite(note, identity.as_bytes());
    }
}
