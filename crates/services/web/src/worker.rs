//! One process of HAProxy. Each edit starts another, which takes over the listening sockets of the last.
//! That one then lives until its own connections have ended.

use std::{
    fs::{self, File, Permissions},
    io,
    os::{
        fd::{AsFd, AsRawFd, OwnedFd},
        unix::{
            fs::{MetadataExt, PermissionsExt},
            net::UnixListener,
        },
    },
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, bail};
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{UnixStream, unix::pipe},
    time::timeout,
};

use crate::{Shared, config, folder::CONFIG, network::Namespace, sandbox};

/// A process that takes longer to start, or to answer, is taken for frozen.
const START_TIME: Duration = Duration::from_secs(30);
const ANSWER_TIME: Duration = Duration::from_secs(5);

/// Tries are counted, and not only time, so that a pause of the supervisor is not blamed on a proxy.
const TRIES: usize = 3;

const MAX_ANSWER_BYTES: u64 = 32 << 20;

pub struct Worker {
    /// Higher for each later process of a proxy.
    pub generation: u64,
    pub pid: i32,
    /// Its pidfd, since a number could pass to another process. Like a pipe, that becomes readable at the end.
    handle: pipe::Receiver,
    jail: PathBuf,
}

impl Worker {
    /// Returns once it accepts connections. Its files are in the jail already.
    pub async fn start(
        (jail, user, namespace): (PathBuf, u32, &Namespace),
        (generation, last): (u64, Option<u64>),
        shared: &Shared,
    ) -> anyhow::Result<Self> {
        // The supervisor makes the socket, because it must open no path that a proxy could have written.
        let folder = File::open(&jail)?;
        let socket = short_path(&folder, generation);
        _ = fs::remove_file(&socket);
        let listener = UnixListener::bind(&socket)?;
        fs::set_permissions(&socket, Permissions::from_mode(0o666))?;
        let (complaints, stderr) = io::pipe()?;
        let mut command = Command::new(&shared.haproxy);
        command.args([
            "-L",
            &generation.to_string(),
            "-f",
            &format!("/{CONFIG}/{}", config::MAIN_FILE),
        ]);
        command.args(["-m", &shared.limits.proxy_memory_mib.to_string()]);
        if let Some(last) = last {
            command.args(["-x", &format!("/{last}.sock")]);
        }
        command.stdin(OwnedFd::from(listener)).stdout(Stdio::null()).stderr(stderr);
        let (root, limits) = (jail.clone(), shared.limits);
        let child = namespace.within(move || sandbox::spawn(command, &root, user, limits)).await?;
        let worker = Self::open(Pid::from_child(&child), generation, jail)?;
        // It would wait for each of its warnings to be read.
        let complaint = tokio::spawn(complaint(pipe::Receiver::from_owned_fd(complaints.into())?));
        if worker.ask_within("show version", START_TIME).await.is_ok_and(|it| !it.is_empty()) {
            complaint.abort();
            return Ok(worker);
        }
        worker.kill().await;
        bail!(complaint.await?)
    }

    /// The processes that run in each of these jails.
    pub fn find(jails: &[PathBuf]) -> io::Result<Vec<Vec<Self>>> {
        let identity = |path: &Path| fs::metadata(path).map(|it| (it.dev(), it.ino())).ok();
        let identities = Vec::from_iter(jails.iter().map(|it| identity(it)));
        let mut found = Vec::from_iter(jails.iter().map(|_| Vec::new()));
        for entry in fs::read_dir("/proc")?.flatten().take_while(|_| !jails.is_empty()) {
            let pid = entry.file_name().to_str().and_then(|it| Pid::from_raw(it.parse().ok()?));
            let Some(pid) = pid else { continue };
            let Some(root) = identity(&entry.path().join("root")) else { continue };
            let Some(at) = identities.iter().position(|it| *it == Some(root)) else { continue };
            let line = fs::read_to_string(entry.path().join("cmdline")).unwrap_or_default();
            let generation = line.split('\0').nth(2).and_then(|it| it.parse().ok());
            found[at].extend(Self::open(pid, generation.unwrap_or(0), jails[at].clone()));
        }
        Ok(found)
    }

    fn open(pid: Pid, generation: u64, jail: PathBuf) -> io::Result<Self> {
        let handle = pidfd_open(pid, PidfdFlags::empty())?;
        let handle = pipe::Receiver::from_owned_fd_unchecked(handle)?;
        Ok(Self { generation, pid: pid.as_raw_pid(), handle, jail })
    }

    /// Its answer to one line of commands.
    pub async fn ask(&self, line: &str) -> anyhow::Result<String> {
        for _ in 1..TRIES {
            if let Ok(answer) = self.ask_within(line, ANSWER_TIME).await {
                return Ok(answer);
            }
        }
        self.ask_within(line, ANSWER_TIME).await
    }

    async fn ask_within(&self, line: &str, time: Duration) -> anyhow::Result<String> {
        let talk = async {
            let (folder, mut answer) = (File::open(&self.jail)?, String::new());
            let mut stream = UnixStream::connect(short_path(&folder, self.generation)).await?;
            stream.write_all(format!("{line}\n").as_bytes()).await?;
            stream.take(MAX_ANSWER_BYTES).read_to_string(&mut answer).await?;
            Ok(answer)
        };
        timeout(time, talk).await.context("HAProxy does not answer")?
    }

    /// Tells it to take no more connections, and to end after its last.
    pub fn retire(&self) {
        _ = pidfd_send_signal(&self.handle, Signal::USR1);
    }

    /// Whether it has acted on that, or has ended. It closes all its listeners in one step.
    pub async fn has_retired(&self) -> bool {
        !self.ask("show info").await.is_ok_and(|it| it.contains("\nStopping: 0\n"))
    }

    pub async fn kill(&self) {
        _ = pidfd_send_signal(&self.handle, Signal::KILL);
        self.end().await;
    }

    /// Waits for its end, and clears up after it.
    pub async fn end(&self) {
        _ = self.handle.readable().await;
        // One that was adopted is another's child.
        _ = waitid(
            WaitId::PidFd(self.handle.as_fd()),
            WaitIdOptions::EXITED | WaitIdOptions::NOHANG,
        );
        _ = fs::remove_file(self.jail.join(format!("{}.sock", self.generation)));
    }

    /// The memory that it shares with no other process.
    pub fn own_bytes(&self) -> u64 {
        let figures = fs::read_to_string(format!("/proc/{}/statm", self.pid)).unwrap_or_default();
        let pages = |at| figures.split(' ').nth(at).and_then(|it| it.parse().ok()).unwrap_or(0_u64);
        pages(1).saturating_sub(pages(2)) * rustix::param::page_size() as u64
    }
}

/// Reads all that a process says, and returns why it has not started: its first alert, or else its last line.
async fn complaint(stderr: pipe::Receiver) -> String {
    let (mut lines, mut alert, mut last) =
        (BufReader::new(stderr).split(b'\n'), None, String::new());
    while let Ok(Some(line)) = lines.next_segment().await {
        last = String::from_utf8_lossy(&line).into();
        alert =
            alert.or_else(|| Some(last.strip_prefix("[ALERT]")?.split_once(" : ")?.1.to_owned()));
    }
    match alert {
        Some(alert) => format!("HAProxy refuses it: {alert}"),
        None => format!("HAProxy has not started: {}", last.trim()),
    }
}

/// The path of a socket may have only 107 bytes.
fn short_path(jail: &File, generation: u64) -> String {
    format!("/proc/self/fd/{}/{generation}.sock", jail.as_raw_fd())
}
