//! A timer that stays set while the agent sleeps and wakes.

use std::{io, os::fd::OwnedFd, time::Duration};

use mio::Registry;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use crate::net::Source;

/// A nearer deadline is mostly called off within a wake-up or two, so epoll's timeout serves it.
const FAR: Duration = Duration::from_millis(100);

/// As coarse as epoll's timeout.
const SLACK: Duration = Duration::from_millis(1);

/// With a timeout, epoll starts and cancels a kernel timer on every wake-up.
pub struct Alarm {
    timer: OwnedFd,
    rings_at: Duration,
}

impl Alarm {
    pub fn new(registry: &Registry) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Source::Alarm.watch(&timer, registry)?;
        Ok(Self { timer, rings_at: Duration::ZERO })
    }

    /// Takes over a far timeout, and returns what is left for epoll.
    pub fn take_over(&mut self, timeout: Option<Duration>, now: Duration) -> Option<Duration> {
        let timeout = timeout?;
        let due = now + timeout;
        let is_set = due.abs_diff(self.rings_at) <= SLACK && self.rings_at > now;
        if is_set || timeout >= FAR && self.set(due).is_some() { None } else { Some(timeout) }
    }

    fn set(&mut self, due: Duration) -> Option<()> {
        let once = Itimerspec { it_interval: Timespec::default(), it_value: due.try_into().ok()? };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once).ok()?;
        self.rings_at = due;
        Some(())
    }
}
