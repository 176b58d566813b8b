//! From what every machine sent and received to which of them cannot carry their share.

use super::Counts;

/// One stall of a tenth of a second in the trial is no reason to deal again.
const LEAST_ON_TIME: f64 = 0.95;
/// With fewer packets a share says nothing.
const LEAST_PACKETS: u64 = 100;
/// A machine that fell behind is asked for this much of what it carried.
const SLACK: f64 = 0.8;

/// Shares of one machine's packets, in the worse of its two directions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Score {
    pub on_time: f64,
    pub carried: f64,
}

impl Score {
    pub fn of_each(all: &[Counts]) -> Vec<Self> {
        let at = |list: &[u32], machine: usize| {
            u64::from(list.get(machine).copied().unwrap_or_default())
        };
        let share = |own: usize, of: fn(&Counts) -> &[u32]| {
            let others = || all.iter().enumerate();
            let out = others().map(|(peer, theirs)| (at(of(theirs), own), at(&all[own].due, peer)));
            let back =
                others().map(|(peer, theirs)| (at(of(&all[own]), peer), at(&theirs.due, own)));
            ratio(out).min(ratio(back))
        };
        let score = |own| Self {
            on_time: share(own, |it| &it.on_time),
            carried: share(own, |it| &it.received),
        };
        (0..all.len()).map(score).collect()
    }

    /// How much of its present load it should get.
    pub fn bearable(self) -> f64 {
        (self.carried * SLACK).max(0.01)
    }
}

fn ratio(pairs: impl Iterator<Item = (u64, u64)>) -> f64 {
    let (part, whole) = pairs.fold((0, 0), |sums, pair| (sums.0 + pair.0, sums.1 + pair.1));
    if whole < LEAST_PACKETS { 1.0 } else { part as f64 / whole as f64 }
}

/// The machines to relieve, the worst first. A weak machine makes some of every other's packets
/// late too, so only those that miss at least two thirds as many as the worst are blamed.
pub(super) fn weakest(scores: &[Score]) -> Vec<usize> {
    let worst = scores.iter().map(|score| score.on_time).fold(1.0, f64::min);
    let bar = LEAST_ON_TIME.min(1.0 - (1.0 - worst) * 2.0 / 3.0);
    let mut weak: Vec<_> = (0..scores.len()).filter(|&it| scores[it].on_time < bar).collect();
    weak.sort_by(|&a, &b| scores[a].on_time.total_cmp(&scores[b].on_time));
    weak
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Five machines send each other 1,000 packets, of which so many arrive from one to another.
    fn judge(arrive: fn(usize, usize) -> u32) -> (Vec<usize>, Vec<Score>) {
        let counts = |own: usize| {
            let each = |count: &dyn Fn(usize) -> u32| {
                Vec::from_iter((0..5).map(|it| if it == own { 0 } else { count(it) }))
            };
            let received = each(&|from| arrive(from, own));
            Counts { due: each(&|_| 1000), on_time: received.clone(), received, cores_used: 0.0 }
        };
        let scores = Score::of_each(&Vec::from_iter((0..5).map(counts)));
        (weakest(&scores), scores)
    }

    #[test]
    fn only_the_machine_that_falls_behind_is_blamed_in_either_direction() {
        assert!(judge(|_, _| 960).0.is_empty());
        assert_eq!(judge(|from, _| if from == 2 { 500 } else { 1000 }).0, [2]);
        let (weak, scores) = judge(|_, to| if to == 3 { 500 } else { 1000 });
        assert_eq!((weak, scores[3].bearable()), (vec![3], 0.4));
        assert_eq!(judge(|_, _| 700).0.len(), 5);
    }
}
