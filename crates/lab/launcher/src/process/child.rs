//! One process of the cluster, across its restarts.

use std::fs::{self, File};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::Group;
use crate::measure::procfs;
use crate::scheduling::Scheduler;
use crate::{Launch, ProcessId};

/// glibc keeps seven freed blocks of each size up to 1 KiB. Over hours that adds 230 KiB to every
/// agent, which counts when thousands share a machine. See journal/soak.md.
const SMALL_MALLOC_CACHE: &str = "glibc.malloc.tcache_max=128";

/// How long a signal may take to have its effect, on a process that waits for its disk.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct Process {
    child: Option<Child>,
    /// The CPU time of its earlier lives.
    spent: Duration,
    /// When its CPU time was last read, and what it was.
    last_reading: Option<(Instant, Duration)>,
    /// How many cores it used between the last two readings.
    pub cores: f64,
    /// Whether it has children to take along: a supervisor's etcd.
    is_parent: bool,
}

impl Process {
    pub fn start(
        &mut self,
        id: ProcessId,
        launch: &Launch,
        flags: &[&str],
        group: &Group,
        scheduler: &Scheduler,
    ) -> Result<()> {
        for folder in launch.data_dir.iter().chain(&launch.runtime_dir) {
            fs::create_dir_all(folder)?;
        }
        let (program, arguments) = launch.command.split_first().context("an empty command")?;
        let log = File::options().create(true).append(true).open(&launch.log)?;
        let mut command = Command::new(program);
        command.args(arguments).args(flags).env("GLIBC_TUNABLES", SMALL_MALLOC_CACHE);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        group.adopt(&mut command);
        let child = scheduler.spawn(id, || command.spawn());
        let failed = || format!("cannot start {} from {program}", launch.name);
        self.child = Some(child.with_context(failed)?.with_context(failed)?);
        self.is_parent = launch.role == crate::Role::Store;
        Ok(())
    }

    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// The process and its children.
    pub fn family(&self) -> Vec<u32> {
        let children = self.pid().filter(|_| self.is_parent).map(procfs::children);
        self.pid().into_iter().chain(children.into_iter().flatten()).collect()
    }

    /// Signals the process and its children.
    pub fn signal(&self, signal: Signal) {
        send(&self.family(), signal);
    }

    /// SIGKILL. On return its ports and files are free.
    pub fn kill(&mut self) {
        // Stopped, a supervisor starts no etcd that we would miss.
        self.signal(Signal::SIGSTOP);
        self.spent = self.cpu_time();
        let family = self.family();
        send(&family, Signal::SIGKILL);
        if let Some(mut child) = self.child.take() {
            let _ = child.wait();
        }
        wait_until(|| !family.iter().skip(1).any(|&pid| procfs::is_alive(pid)));
    }

    /// SIGSTOP. On return it writes nothing more.
    pub fn freeze(&self) {
        let family = self.family();
        send(&family, Signal::SIGSTOP);
        wait_until(|| family.iter().all(|&pid| procfs::is_still(pid)));
    }

    /// How it ended, once, if it did so without being asked.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let so_far = self.cpu_time();
        let status = self.child.as_mut()?.try_wait().ok()??;
        (self.child, self.spent) = (None, so_far);
        Some(status)
    }

    /// [`cpu_time`](Self::cpu_time), remembered until the next reading.
    pub fn read_cpu_time(&mut self) -> Duration {
        let (now, time) = (Instant::now(), self.cpu_time());
        if let Some((then, before)) = self.last_reading.replace((now, time)).filter(|it| it.0 < now)
        {
            self.cores = time.saturating_sub(before).div_duration_f64(now - then);
        }
        time
    }

    /// User and kernel time, of all its lives.
    pub fn cpu_time(&self) -> Duration {
        let reaped = self.pid().filter(|_| self.is_parent).and_then(procfs::reaped_cpu_time);
        self.spent
            + self.family().into_iter().filter_map(procfs::cpu_time).chain(reaped).sum::<Duration>()
    }
}

fn wait_until(done: impl Fn() -> bool) {
    let deadline = Instant::now() + SIGNAL_TIMEOUT;
    while !done() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_micros(500));
    }
}

fn send(pids: &[u32], signal: Signal) {
    for pid in pids {
        // It fails only if the process is already gone.
        let _ = kill(Pid::from_raw(pid.cast_signed()), signal);
    }
}
