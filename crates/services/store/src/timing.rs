//! Judging another process by the time that it takes, when either may stall for a moment.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// A timer that fires this late shows that the process could not run.
const SLICE: Duration = Duration::from_millis(25);
/// A process that is always late must still give up in the end.
const MAX_STALLS: u32 = 4;

/// Like `tokio::time::timeout`, but time in which this process could not run does not count. After a stall
/// every timer is due, while the answers have yet to be read from their sockets.
pub(crate) async fn timeout_awake<T>(
    patience: Duration,
    work: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        biased;
        done = work => Some(done),
        () = sleep_awake_until(Instant::now() + patience) => None,
    }
}

/// Each stall of this process puts the `deadline` off by as much.
pub(crate) async fn sleep_awake_until(mut deadline: Instant) {
    let (mut now, mut stalls) = (Instant::now(), 0);
    while now < deadline {
        let (began, due) = (now, deadline.min(now + SLICE));
        sleep_until(due).await;
        now = Instant::now();
        if now > due + SLICE && stalls < MAX_STALLS {
            (deadline, stalls) = ((deadline + (now - began)).max(now + SLICE), stalls + 1);
        }
    }
}

/// The latest round trips to one member.
pub(crate) struct RoundTrips(VecDeque<Duration>);

impl Default for RoundTrips {
    fn default() -> Self {
        Self([Duration::ZERO; 7].into())
    }
}

impl RoundTrips {
    pub fn latest(&self) -> Duration {
        self.0.back().copied().unwrap_or_default()
    }

    /// Adds one, and returns the median. A stall, however long, is only one of them.
    pub fn add(&mut self, round_trip: Duration) -> Duration {
        self.0.pop_front();
        self.0.push_back(round_trip);
        let mut sorted = Vec::from(self.0.clone());
        sorted.sort();
        sorted[sorted.len() / 2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_answer_that_came_during_a_stall_is_in_time() {
        let patience = Duration::from_millis(50);
        let answer = tokio::spawn(async move {
            std::thread::sleep(3 * patience);
            // It passes through the tasks of its connection.
            for _ in 0..3 {
                tokio::task::yield_now().await;
            }
        });
        assert!(timeout_awake(patience, answer).await.is_some());
        assert_eq!(timeout_awake(patience, std::future::pending::<()>()).await, None);
    }
}
