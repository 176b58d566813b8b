//! Keeps etcd from its peers until the log that it has read is known to be the one that was checked.
//!
//! The disk may go back between the supervisor's check and etcd's reading. etcd reads the file of its
//! peers' authority several times as it starts, and twice between reading its log and its first word
//! to a peer. So that file is a named pipe, and each reading is answered only if the log still holds
//! the record that it ended with.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use rustix::fs::{CWD, Mode, OFlags, fcntl_setfl, mkfifoat, open};
use rustix::io::Errno;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::data::ignore_missing;
use super::wal::LastRecord;

const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Gate {
    path: PathBuf,
    /// The pipe that etcd opens next, even if its name is deleted.
    pipe: OwnedFd,
    /// Closing this lets etcd go on, so a gate must outlive its etcd.
    answer: Option<File>,
    authority: PathBuf,
    checked: LastRecord,
}

impl Gate {
    pub fn new(path: PathBuf, authority: PathBuf, checked: LastRecord) -> io::Result<Self> {
        Ok(Self { pipe: new_pipe(&path)?, path, answer: None, authority, checked })
    }

    /// What etcd must be given in place of the authority's file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Answers etcd. If this returns, etcd waits and must be killed.
    /// Once it `has_worked` nothing is checked: it deletes old segments, and anybody may read the pipe.
    pub async fn keep(&mut self, has_worked: impl Fn() -> bool) -> anyhow::Result<Infallible> {
        loop {
            let answer = self.reader().await?;
            let mut answer = self.answer.insert(answer).try_clone()?;
            // Each reading has a pipe of its own, so that none gets the answer to an earlier one.
            self.pipe = new_pipe(&self.path).context("cannot write to --runtime-dir")?;
            let (checked, authority) = (self.checked.clone(), self.authority.clone());
            let has_worked = has_worked();
            spawn_blocking(move || {
                anyhow::ensure!(has_worked || checked.is_on_disk(), WentBack);
                let authority = fs::read(authority).context("cannot read --credentials")?;
                // This fails only if etcd has ended, which is noticed elsewhere.
                let _ = answer.write_all(&authority);
                Ok(())
            })
            .await??;
            self.answer = None;
        }
    }

    /// Waits until etcd opens the pipe.
    async fn reader(&self) -> io::Result<File> {
        let (pipe, began) = (format!("/proc/self/fd/{}", self.pipe.as_raw_fd()), Instant::now());
        loop {
            match open(&pipe, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()) {
                Ok(answer) => {
                    fcntl_setfl(&answer, OFlags::empty())?;
                    return Ok(answer.into());
                }
                // Any other error, such as too many open files, may pass too.
                Err(error) if error != Errno::NXIO => {
                    tracing::debug!("cannot open {pipe}: {error}")
                }
                Err(_) => {}
            }
            sleep((began.elapsed() / 20).clamp(FIRST_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("its log went back after it was checked")]
pub(super) struct WentBack;

fn new_pipe(path: &Path) -> io::Result<OwnedFd> {
    ignore_missing(fs::remove_file(path))?;
    mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR)?;
    Ok(open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}
