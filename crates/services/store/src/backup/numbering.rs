//! Which epoch comes next.
//!
//! A wiped store cannot say which epochs were used, so the clock does. An epoch is a minute since 2026, and
//! opens only when that has come. Once epochs are ahead of the clock, as after a high `--epoch`, their
//! *lead* is kept in the store and its backups, and the minutes count on from there.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use meshgate_model::Epoch;

/// 2026-01-01.
const ORIGIN: Duration = Duration::from_secs(1_767_225_600);

/// The global key with the lead, in decimal.
pub(super) const LEAD_KEY: &str = "epoch-lead";

/// What is known of the epochs so far.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Known {
    pub highest: Epoch,
    pub lead: u64,
    /// The store was wiped, so `highest` is only the backup's.
    pub is_wiped: bool,
}

/// How the epoch is to be chosen.
#[derive(Clone, Copy, Debug)]
pub(super) enum Rule {
    Given(u32),
    NextMinute,
    /// Without a wait, if this minute is unused. The store is closed meanwhile, and its disk knows every
    /// epoch unless it has missed a restore in this very minute. The keyring's mark would show that.
    Soonest,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Choice {
    pub epoch: Epoch,
    pub lead: u64,
    pub opens_at: Option<SystemTime>,
}

pub(super) fn choose(rule: Rule, known: Known, now: SystemTime) -> anyhow::Result<Choice> {
    let origin = UNIX_EPOCH + ORIGIN;
    let now = now.duration_since(origin).ok().map(|since| since.as_secs() / 60);
    let (minute, least) = (now.unwrap_or(0), u64::from(known.highest.0) + 1);
    let (epoch, opens) = match rule {
        Rule::Given(epoch) => (u64::from(epoch), minute),
        Rule::Soonest if minute + known.lead >= least => (minute + known.lead, minute),
        Rule::Soonest | Rule::NextMinute => {
            let by_clock = minute + 1 + known.lead;
            ensure!(
                by_clock >= least || !known.is_wiped,
                "the backup's epoch, {}, is ahead of the clock, and an empty store cannot say which \
                 have been used since; check the clock, or give an --epoch above them all",
                known.highest.0
            );
            (by_clock.max(least), minute + 1)
        }
    };
    ensure!(epoch >= least, "--epoch must be above {}", known.highest.0);
    let fits = u32::try_from(epoch).ok().map(Epoch).filter(|&epoch| epoch <= Epoch::MAX);
    Ok(Choice {
        epoch: fits.with_context(|| format!("epoch {epoch} is too high; check the clock"))?,
        lead: known.lead.max(epoch.saturating_sub(opens)),
        opens_at: now.filter(|&now| now < opens).map(|_| origin + Duration::from_secs(opens * 60)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> SystemTime {
        UNIX_EPOCH + ORIGIN + Duration::from_secs(seconds)
    }

    #[test]
    fn a_second_restore_into_a_wiped_store_takes_a_higher_epoch() {
        let high = choose(Rule::Given(10_000_000), Known::default(), at(6000)).unwrap();
        for (highest, lead) in [(Epoch(0), 0), (high.epoch, high.lead)] {
            let backup = Known { highest, lead, is_wiped: true };
            let first = choose(Rule::NextMinute, backup, at(6001)).unwrap();
            let second = choose(Rule::NextMinute, backup, first.opens_at.unwrap()).unwrap();
            assert!(highest < first.epoch && first.epoch < second.epoch);
        }
    }

    #[test]
    fn a_slow_clock_or_a_low_choice_does_not_lower_the_epoch() {
        let known = Known { highest: Epoch(900), ..Known::default() };
        let choice = choose(Rule::NextMinute, known, UNIX_EPOCH).unwrap();
        assert_eq!((choice.epoch, choice.opens_at), (Epoch(901), None));
        assert!(choose(Rule::NextMinute, Known { is_wiped: true, ..known }, UNIX_EPOCH).is_err());
        assert!(choose(Rule::Given(900), known, UNIX_EPOCH).is_err());
        assert!(choose(Rule::Given(u32::MAX), Known::default(), UNIX_EPOCH).is_err());
    }

    #[test]
    fn a_forced_start_waits_only_if_its_minute_is_used_and_a_restore_comes_after_it() {
        let forced = choose(Rule::Soonest, Known::default(), at(6001)).unwrap();
        assert_eq!(forced.opens_at, None);
        let wiped = Known { is_wiped: true, ..Known::default() };
        assert!(choose(Rule::NextMinute, wiped, at(6002)).unwrap().epoch > forced.epoch);
        let again = Known { highest: forced.epoch, ..Known::default() };
        assert_eq!(choose(Rule::Soonest, again, at(6002)).unwrap().opens_at, Some(at(6060)));
    }
}
