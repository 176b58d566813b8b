//! A new proxy knows nothing of its members. So it takes no client until it has checked them.

use std::time::Duration;

use tokio::time::Instant;

/// A check that takes longer is not waited for.
const FIRST_CHECKS_TIME: Duration = Duration::from_secs(10);

/// The balancer's monitor of a proxy, which runs every second, has seen it open by then.
const NOTICE_TIME: Duration = Duration::from_millis(1_300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opening {
    /// No process has run yet.
    New,
    /// Its process has only run the monitors, since then.
    Checking(Instant),
    /// It has listened since then, but the balancer has seen it refuse.
    Listening(Instant),
    Open,
}

impl Opening {
    /// Whether its process should listen. It `lacks_verdicts` if a member with a monitor has none.
    pub fn should_listen(self, lacks_verdicts: bool, now: Instant) -> bool {
        match self {
            Self::New => !lacks_verdicts,
            Self::Checking(since) => !lacks_verdicts || since + FIRST_CHECKS_TIME <= now,
            Self::Listening(_) | Self::Open => true,
        }
    }

    /// What it is once a process runs that `listens`, or does not.
    pub fn next(self, listens: bool, now: Instant) -> Self {
        match self {
            Self::New if listens => Self::Open,
            Self::New => Self::Checking(now),
            Self::Checking(_) if listens => Self::Listening(now),
            Self::Listening(since) if since + NOTICE_TIME <= now => Self::Open,
            same => same,
        }
    }
}
