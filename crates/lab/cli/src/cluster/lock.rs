//! Which launcher, if any, runs a folder's cluster.
//!
//! The launcher holds a lock on a file with its pid. The lock dies with it, so a pid that was
//! left behind, and may since have gone to another process, is never signalled.

use std::fs::{File, TryLockError};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, bail};
use rustix::process::Pid;

const PID_FILE: &str = "launcher.pid";

/// Claims `dir` for this process, until the file is dropped.
pub fn claim(dir: &Path) -> Result<File> {
    let mut options = File::options();
    let file = options.write(true).create(true).truncate(false).open(dir.join(PID_FILE));
    let mut file = file.with_context(|| format!("cannot write in {}", dir.display()))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("a cluster is running in {0}; `meshgate down --dir {0}` stops it", dir.display())
        }
        locked => locked?,
    }
    file.set_len(0)?;
    file.write_all(format!("{}\n", std::process::id()).as_bytes())?;
    Ok(file)
}

/// The launcher that has claimed `dir`.
pub fn holder(dir: &Path) -> Result<Option<Pid>> {
    let file = File::open(dir.join(PID_FILE));
    let file = file.with_context(|| format!("`meshgate up` has not run in {}", dir.display()))?;
    match file.try_lock_shared() {
        Ok(()) => Ok(None),
        Err(TryLockError::WouldBlock) => {
            let pid = std::io::read_to_string(file)?.trim().parse();
            Ok(Pid::from_raw(pid.context("the cluster is only just starting; try again")?))
        }
        Err(error) => Err(error.into()),
    }
}
