//! A backup file: a line that names it, the store's format, a snapshot, and a CRC-32C of all that.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use meshgate_model::{Snapshot, decode_stored, encode_stored};
use tempfile::NamedTempFile;

const MAGIC: &[u8] = b"meshgate backup 1\n";

/// Replaces the file in one step, so a failure leaves the last backup whole.
pub(super) fn write(path: &Path, snapshot: &Snapshot) -> anyhow::Result<()> {
    let path = &plain_file(path)?;
    let mut bytes = [MAGIC, &encode_stored(snapshot)].concat();
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    let dir = path.parent().filter(|dir| *dir != Path::new("")).unwrap_or(Path::new("."));
    let mut draft = NamedTempFile::new_in(dir)?;
    draft.write_all(&bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    Ok(File::open(dir)?.sync_all()?)
}

/// Where a name leads. A rename would put a file in place of a link, a pipe or a device.
fn plain_file(path: &Path) -> anyhow::Result<PathBuf> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(path.to_owned()),
        found => found?,
    };
    // The kernel follows the link here, and refuses another user's in a folder such as /tmp.
    let found =
        fs::metadata(path).context("it is a link that leads to no file; name the file itself")?;
    ensure!(found.is_file(), "it is no plain file; write the backup to one, and copy that");
    Ok(fs::canonicalize(path)?)
}

pub(super) fn read(path: &Path) -> anyhow::Result<Snapshot> {
    const DAMAGED: &str = "it is damaged or cut short; use another backup";
    let bytes = fs::read(path)?;
    ensure!(bytes.starts_with(MAGIC), "it is not a file that `meshgate backup` wrote");
    let (checked, crc) = bytes.split_last_chunk().context(DAMAGED)?;
    ensure!(crc32c::crc32c(checked) == u32::from_le_bytes(*crc), DAMAGED);
    Ok(decode_stored(checked.strip_prefix(MAGIC).context(DAMAGED)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_followed_and_any_other_name_that_is_no_plain_file_is_refused() {
        use std::os::unix::{fs::symlink, net::UnixListener};
        let dir = tempfile::tempdir().unwrap();
        let [file, link, dangling, socket, to_socket] =
            ["file", "link", "dangling", "socket", "to-socket"].map(|it| dir.path().join(it));
        fs::write(&file, "old").unwrap();
        let _listener = UnixListener::bind(&socket).unwrap();
        for (target, name) in
            [("file", &link), ("unmounted/file", &dangling), ("socket", &to_socket)]
        {
            symlink(target, name).unwrap();
        }
        write(&link, &Snapshot::default()).unwrap();
        assert!(link.is_symlink() && read(&file).is_ok());
        for name in [&*dangling, &socket, &to_socket, dir.path()] {
            assert!(write(name, &Snapshot::default()).is_err() && !name.is_file(), "{name:?}");
        }
    }

    #[test]
    fn any_flipped_bit_or_missing_end_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("backup");
        let snapshot = Snapshot { globals: vec![("a".into(), vec![1, 2])], ..Snapshot::default() };
        write(&path, &snapshot).unwrap();
        assert_eq!(read(&path).unwrap(), snapshot);
        let whole = fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            for bad in [&flipped, &whole[..at]] {
                fs::write(&path, bad).unwrap();
                assert!(read(&path).is_err());
            }
        }
    }
}
