//! The role's parent: it passes on the word to stop, and does what must follow the role's end.

use std::fs::{File, TryLockError};
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::time::Duration;
use std::{env, fs, io};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitOptions, WaitStatus, kill_process, wait};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{MissedTickBehavior, interval};

use super::plan::Plan;
use crate::exit::Exit;

/// Where a process tells its service manager that it is ready, or still alive.
pub const NOTIFY_SOCKET: &str = "NOTIFY_SOCKET";

const ROUND: Duration = Duration::from_secs(1);

/// Rounds are counted, and not time, so that a pause of this process is not blamed on the role.
const SILENT_ROUNDS_TO_KILL: u32 = 3;

pub struct Running {
    pub(super) role: Pid,
    pub(super) watchdog: Option<UnixDatagram>,
    pub(super) plan: Plan,
}

impl Running {
    /// Returns when the role and all its descendants have ended. In a container they would die with this process,
    /// and a store member's last one has yet to write the rollback guard.
    pub async fn watch(mut self) -> Result<Exit> {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let (mut child, mut rounds) = (signal(SignalKind::child())?, interval(ROUND));
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        self.watchdog.iter().try_for_each(|it| it.set_nonblocking(true))?;
        notify("READY=1");
        let (mut end, mut is_stopping, mut silent_rounds) = (None, false, 0);
        while self.reap(&mut end)? && !(self.plan.leaves_children && end.is_some()) {
            let signal = tokio::select! {
                _ = child.recv() => None,
                _ = terminate.recv() => Some(Signal::TERM),
                _ = interrupt.recv() => Some(Signal::TERM),
                _ = rounds.tick() => {
                    self.plan.relays.iter_mut().for_each(|it| it.follow());
                    silent_rounds = if self.is_alive() { 0 } else { silent_rounds + 1 };
                    (silent_rounds > SILENT_ROUNDS_TO_KILL).then_some(Signal::KILL)
                }
            };
            is_stopping |= signal == Some(Signal::TERM);
            if let Some(signal) = signal.filter(|_| end.is_none()) {
                kill_process(self.role, signal)?;
            }
        }
        if let Some((runtime, folder)) = &self.plan.meters
            && let Err(error) = save_meters(runtime, folder)
        {
            tracing::warn!(%error, "cannot save the meters, so a reboot loses the last counts");
        }
        let end = end.context("the role has vanished")?;
        Ok(match end.terminating_signal() {
            // systemd signals all of a unit at once, so the role may have ended before this process heard.
            Some(signal) if signal == Signal::TERM.as_raw() => Exit::Success,
            Some(signal) if is_stopping && signal == Signal::INT.as_raw() => Exit::Success,
            Some(signal) => Exit::Role(128 + signal as u8),
            None => Exit::Role(end.exit_status().unwrap_or_default() as u8),
        })
    }

    /// Collects those that have ended, and notes the role's `end`. Returns whether any is left.
    fn reap(&self, end: &mut Option<WaitStatus>) -> io::Result<bool> {
        loop {
            match wait(WaitOptions::NOHANG) {
                Ok(Some((pid, status))) if pid == self.role => *end = Some(status),
                Ok(Some(_)) => {}
                Ok(None) => return Ok(true),
                Err(Errno::CHILD) => return Ok(false),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Whether the role has given a sign since the last round, if it must.
    fn is_alive(&self) -> bool {
        let Some(socket) = &self.watchdog else { return true };
        notify("WATCHDOG=1");
        std::iter::from_fn(|| socket.recv(&mut [0; 16]).ok()).count() > 0
    }
}

fn notify(message: &str) {
    if let Some(path) = env::var_os(NOTIFY_SOCKET) {
        _ = UnixDatagram::unbound().and_then(|it| it.send_to(message.as_bytes(), path));
    }
}

/// Keeps one copy for each boot. The next agent reports the counts that no API server had read before a reboot.
///
/// That agent takes the copy for the table's end. So it is made whole or not at all, and only under the agents' lock.
fn save_meters(runtime: &Path, folder: &Path) -> io::Result<()> {
    let table = runtime.join("meters.table");
    if !table.exists() {
        return Ok(());
    }
    let lock = File::open(runtime)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => return Ok(()),
        locked => locked?,
    }
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().replace('-', "");
    let draft = folder.join("meters.draft");
    fs::copy(table, &draft)?;
    fs::rename(draft, folder.join(format!("meters-{boot}.table")))
}
