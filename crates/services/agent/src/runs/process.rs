//! A hypervisor's process. A report holds for as long as that lives.

use std::{
    fs,
    io::{self, ErrorKind},
    os::fd::{AsRawFd, OwnedFd, RawFd},
    path::Path,
    sync::Arc,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::{Errno, retry_on_intr},
    process::{Pid, PidfdFlags, pidfd_open},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    /// In clock ticks since the machine's boot. It tells a process from a later one with its pid.
    pub start: u64,
}

impl Process {
    /// The one that has this pid now.
    pub fn with_pid(pid: u32) -> io::Result<Self> {
        let stat = fs::read(format!("/proc/{pid}/stat"))?;
        // The second field is the program's name, which may hold any byte.
        let stat = String::from_utf8_lossy(&stat);
        let start = stat.rsplit(')').next().and_then(|rest| rest.split_whitespace().nth(19));
        let start = start.and_then(|it| it.parse().ok()).ok_or(ErrorKind::InvalidData)?;
        Ok(Self { pid, start })
    }

    pub fn from_pid_file(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::with_pid(fs::read_to_string(path)?.trim().parse().map_err(io::Error::other)?)
    }

    /// `None` if it has ended.
    pub fn open(self) -> io::Result<Option<ProcessHandle>> {
        let pid = self.pid.try_into().ok().and_then(Pid::from_raw);
        let handle = match pidfd_open(pid.ok_or(ErrorKind::InvalidInput)?, PidfdFlags::empty()) {
            Ok(fd) => ProcessHandle(Arc::new(fd)),
            // The last two mean that the pid is a thread's now.
            Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let holder = Self::with_pid(self.pid);
        if handle.has_ended() { Ok(None) } else { Ok((holder? == self).then_some(handle)) }
    }
}

/// It becomes readable when its process ends.
#[derive(Clone, Debug)]
pub struct ProcessHandle(Arc<OwnedFd>);

impl ProcessHandle {
    pub fn has_ended(&self) -> bool {
        let now = Timespec::default();
        retry_on_intr(|| poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&now))) != Ok(0)
    }
}

impl AsRawFd for ProcessHandle {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}
