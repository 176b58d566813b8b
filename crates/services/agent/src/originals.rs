//! Tells the files that an agent has made from copies that were put in their place.
//!
//! A copy has the same bytes. But no program can choose a file's inode, or the times of its birth and last change.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use crate::config_disk::{open_private, overwrite};

/// Whether `folder` has been copied, or copied over, since the last call.
///
/// `forget` is then called first, so that a crash cannot leave the copy looking like the original.
pub fn check_folder(
    folder: &Path,
    forget: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let seal = folder.join("seal");
    if !seal.exists() {
        let _ = open_private(&seal, false);
    }
    let changed = fs::metadata(&seal).map(|it| (it.ino(), it.ctime(), it.ctime_nsec()));
    check(&seal, format!("{:?}", changed.ok()), forget)
}

/// The same for one file that is written all the time, and so shows only whether it has been replaced.
pub fn check_file(path: &Path, forget: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let born = fs::metadata(path).map(|it| (it.ino(), it.created().ok()));
    check(path, format!("{:?}", born.ok()), forget)
}

fn check(
    path: &Path,
    identity: String,
    forget: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let note = path.with_extension("inode");
    let noted = fs::read(&note).unwrap_or_default();
    if noted != identity.as_bytes() {
        if !noted.is_empty() {
            forget()?;
        }
        // If the old note stays, the next start only forgets again.
        let _ = overwrite(&note, identity.as_bytes());
    }
    Ok(())
}
