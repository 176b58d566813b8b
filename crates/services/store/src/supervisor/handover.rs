//! Takes the leadership from a member that is alive but slow.
//!
//! Every write waits for the leader's disk and CPU, and for only a majority of the followers. So each
//! follower's supervisor compares the members. If a majority would be far quicker than the leader, the first
//! of those takes over. Where all are as slow, as under overload, the leader stays.
//!
//! A leader that is only somewhat slower may owe that to its machine or to its load. Only a trial tells which, so
//! each member makes one, seldom.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::decision::majority;
use super::election::stand;
use super::state::Supervisor;
use crate::etcd::membership::{GetVitals, MoveLeader, Status, Vitals};
use crate::timing::RoundTrips;

/// The pause between two questions to a member varies, so that they do not keep step with a throttle.
const PAUSE_MS: std::ops::Range<u64> = 80..200;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// A leader is starved or far away from this round trip on, if a majority is so many times as quick.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(25);
const QUICKER: u32 = 4;

/// The same for a trial, however busy the leader is. It must be so at most judgments for about 10 s.
const MILD_ROUND_TRIP: Duration = Duration::from_millis(6);
const MILDLY_QUICKER: u32 = 2;
const JUDGMENTS_FOR_TRIAL: u32 = 200;
/// Slowness that follows the leadership passes it round the members once in this time.
const TRIAL_PAUSE: Duration = Duration::from_secs(600);

const JUDGING_PAUSE: Duration = Duration::from_millis(50);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);

/// What a supervisor has measured of one member.
#[derive(Clone, Copy, Debug)]
struct Pace {
    vitals: Vitals,
    round_trip: Duration,
}

impl Pace {
    /// A leader that uses much CPU answers late because of its load, which would follow the leadership.
    fn is_held_up(self) -> bool {
        self.round_trip >= SLOW_ROUND_TRIP && !self.vitals.is_busy()
    }

    fn would_lead_better_than(self, leader: Self) -> bool {
        let is_held_up = self.is_held_up() || self.vitals.has_slow_disk();
        let has_better_disk = leader.vitals.has_far_slower_disk_than(&self.vitals);
        let is_quicker = leader.is_held_up() && self.round_trip * QUICKER < leader.round_trip;
        !is_held_up && (has_better_disk || is_quicker)
    }

    fn might_lead_better_than(self, leader: Self) -> bool {
        let is_quicker = self.round_trip * MILDLY_QUICKER < leader.round_trip;
        leader.round_trip >= MILD_ROUND_TRIP && is_quicker && !self.vitals.has_slow_disk()
    }
}

/// Whether this member should try leading in place of a leader that is somewhat slower.
#[derive(Default)]
pub(super) struct Trials {
    score: u32,
    last_at: Option<Instant>,
}

impl Trials {
    fn is_due(&mut self, might_lead_better: bool, now: Instant) -> bool {
        let is_rested = self.last_at.is_none_or(|at| at + TRIAL_PAUSE <= now);
        self.score = if might_lead_better && is_rested {
            self.score + 1
        } else {
            self.score.saturating_sub(2)
        };
        let is_due = self.score >= JUDGMENTS_FOR_TRIAL;
        if is_due {
            *self = Self { score: 0, last_at: Some(now) };
        }
        is_due
    }
}

/// Runs while this member follows `leader`, in the term of `status`.
pub(super) async fn relieve(supervisor: &Supervisor, status: &Status, leader: usize) -> Infallible {
    let (config, members) = (&supervisor.config, &supervisor.config.args.members);
    let paces = Mutex::new(vec![None; members.len()]);
    let judge = async {
        loop {
            sleep(JUDGING_PAUSE).await;
            let paces = paces.lock().clone();
            let is_next = |is_better| successor(&paces, leader, is_better) == Some(config.me);
            let might = is_next(Pace::might_lead_better_than);
            let is_trial = supervisor.trials.lock().is_due(might, Instant::now());
            if !is_trial && !is_next(Pace::would_lead_better_than) {
                continue;
            }
            let (name, pace) = (&members[leader].name, paces[leader]);
            tracing::warn!(?pace, "the leader {name} is slower than a majority; taking over");
            supervisor.metrics.handovers.inc();
            let ask = async {
                // Such a leader takes two more syncs to hand over. It sends entries only between syncs, so
                // the followers' logs are level, and this member can win an election without it.
                if pace.is_some_and(|it| it.vitals.has_slow_disk()) {
                    return stand(supervisor, status).await;
                }
                let connection = supervisor.connect(members[leader].address).await?;
                connection.call(MoveLeader { to: status.header.member_id }).await?;
                Ok(())
            };
            // A handover holds writes up, so one that fails is not repeated at once.
            _ = tokio::join!(timeout(HANDOVER_TIMEOUT, ask), sleep(HANDOVER_TIMEOUT));
        }
    };
    let measures = (0..members.len()).map(|member| measure(supervisor, member, &paces));
    tokio::join!(judge, join_all(measures)).0
}

async fn measure(supervisor: &Supervisor, member: usize, paces: &Mutex<Vec<Option<Pace>>>) {
    loop {
        let mut round_trips = RoundTrips::default();
        if let Ok(etcd) = supervisor.connect(supervisor.config.args.members[member].address).await {
            let mut asked_at = Instant::now();
            while let Ok(Ok(vitals)) = timeout(ANSWER_TIMEOUT, etcd.call(GetVitals {})).await {
                let round_trip = round_trips.add(asked_at.elapsed());
                paces.lock()[member] = Some(Pace { vitals, round_trip });
                sleep(Duration::from_millis(rand::random_range(PAUSE_MS))).await;
                asked_at = Instant::now();
            }
        }
        paces.lock()[member] = None;
        sleep(ANSWER_TIMEOUT).await;
    }
}

/// Who should take over, given what is known of each member.
fn successor(
    paces: &[Option<Pace>],
    leader: usize,
    is_better: fn(Pace, Pace) -> bool,
) -> Option<usize> {
    let slow = paces[leader]?;
    let is_better = |member: &usize| paces[*member].is_some_and(|it| is_better(it, slow));
    let better = Vec::from_iter((0..paces.len()).filter(is_better));
    better.first().copied().filter(|_| better.len() >= majority(paces.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pace(syncs: u64, sync_ms: u64, round_trip_ms: u64, cpu_percent: u64) -> Option<Pace> {
        let vitals = Vitals {
            elapsed_us: 1_500_000,
            cpu_us: 15_000 * cpu_percent,
            sync_us: 1_000 * syncs * sync_ms,
            syncs,
            slow_syncs: if sync_ms > 64 { syncs } else { 0 },
        };
        Some(Pace { vitals, round_trip: Duration::from_millis(round_trip_ms) })
    }

    #[test]
    fn the_first_of_a_far_quicker_majority_takes_over() {
        let (well, slow_disk, starved) = (pace(3, 2, 1, 5), pace(3, 400, 1, 5), pace(3, 2, 50, 5));
        for (case, paces, expected) in [
            ("all are well", vec![well; 3], None),
            ("its disk is slow", vec![slow_disk, well, well], Some(1)),
            ("all disks are", vec![slow_disk; 3], None),
            ("one sync was slow", vec![pace(1, 900, 1, 5), well, well], None),
            ("it syncs often", vec![pace(300, 4, 1, 40), well, well], None),
            ("a majority needs a slow disk anyway", vec![slow_disk, slow_disk, well], None),
            ("or a dead member", vec![slow_disk, None, well], None),
            ("or one whose disk hangs", vec![slow_disk, pace(0, 0, 1, 0), well], None),
            ("it is starved", vec![starved, well, well], Some(1)),
            ("all are", vec![starved; 3], None),
            ("it is busy with its clients", vec![pace(3, 2, 50, 200), well, well], None),
            ("a follower is slow", vec![well, slow_disk, starved], None),
            ("one of five is unfit too", vec![slow_disk, starved, well, well, well], Some(2)),
        ] {
            assert_eq!(successor(&paces, 0, Pace::would_lead_better_than), expected, "{case}");
        }
    }

    #[test]
    fn a_busy_leader_that_stays_somewhat_slower_is_replaced_for_a_trial_once_in_ten_minutes() {
        let (began, well, mut trials) = (Instant::now(), pace(300, 1, 3, 40), Trials::default());
        let mut judgments = 0..;
        let mut count = |leader_ms: fn(u32) -> u64, seconds: usize| {
            let is_trial = |&nth: &u32| {
                let paces = [pace(300, 1, leader_ms(nth), 140), well, well];
                let might = successor(&paces, 0, Pace::might_lead_better_than) == Some(1);
                trials.is_due(might, began + nth * JUDGING_PAUSE)
            };
            judgments.by_ref().take(20 * seconds).filter(is_trial).count()
        };
        assert_eq!(count(|_| 5, 600), 0, "it is hardly slower");
        assert_eq!(count(|nth| if nth % 200 < 100 { 10 } else { 3 }, 600), 0, "only now and then");
        assert_eq!((count(|_| 10, 9), count(|_| 10, 2)), (0, 1));
        assert_eq!((count(|_| 10, 590), count(|_| 10, 30)), (0, 1));
    }
}
