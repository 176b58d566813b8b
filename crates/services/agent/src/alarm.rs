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
    pub fn take_over(&mut self, timeout: Option<Duration>) -> Option<Duration> {
        let timeout = timeout?;
        let due = crate::clock::slewed() + timeout;
        let is_taken =
            timeout >= FAR && (due.abs_diff(self.rings_at) <= SLACK || self.set(due).is_some());
        (!is_taken).then_some(timeout)
    }

    fn set(&mut self, due: Duration) -> Option<()> {
        let once = Itimerspec { it_interval: Timespec::default(), it_value: due.try_into().ok()? };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once).ok()?;
        self.rings_at = due;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use mio::{Events, Poll};

    use super::*;
    use crate::clock::slewed as now;

    #[test]
    fn it_rings_for_each_far_deadline_and_leaves_near_ones_to_epoll() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        let mut alarm = Alarm::new(poll.registry()).unwrap();
        for _ in 0..2 {
            let start = now();
            assert_eq!(alarm.take_over(Some(1_000 * FAR)), None);
            assert_eq!(alarm.take_over(Some(FAR)), None);
            for near in [Duration::ZERO, FAR / 2] {
                assert_eq!(alarm.take_over(Some(near)), Some(near));
            }
            // A signal for another test may interrupt the wait.
            while let Err(error) = poll.poll(&mut events, Some(100 * FAR)) {
                assert_eq!(error.kind(), std::io::ErrorKind::Interrupted);
            }
            assert!(!events.is_empty() && now() >= start + FAR);
        }
    }
}
