//! The hours, days and months by which usage is kept. All are in UTC.

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp, ToSpan, civil::DateTime, tz::Offset};

/// Its number is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    Month = 0,
    Day = 1,
    Hour = 2,
}

impl Unit {
    /// The longest first.
    pub const ALL: [Self; 3] = [Self::Month, Self::Day, Self::Hour];

    /// The start and the end of the one that holds `time`.
    pub fn around(self, time: Timestamp) -> Result<(Timestamp, Timestamp)> {
        let civil = Offset::UTC.to_datetime(time);
        let (start, length): (DateTime, _) = match self {
            Self::Month => (civil.date().first_of_month().into(), 1.month()),
            Self::Day => (civil.date().into(), 1.day()),
            Self::Hour => (civil.date().at(civil.hour(), 0, 0, 0), 1.hour()),
        };
        Ok((
            Offset::UTC.to_timestamp(start)?,
            Offset::UTC.to_timestamp(start.checked_add(length)?)?,
        ))
    }

    /// Those that began earlier are deleted.
    pub fn kept_since(self, now: Timestamp) -> Timestamp {
        let days = match self {
            Self::Month => 400,
            Self::Day => 93,
            Self::Hour => 7,
        };
        now - SignedDuration::from_hours(24 * days)
    }
}

/// A span of time, and the fewest periods that make it up.
pub struct Range {
    pub from: Timestamp,
    pub to: Timestamp,
    pub(super) periods: Vec<(Unit, Timestamp)>,
}

impl Range {
    /// By default it is the present month.
    pub fn new(from: Option<Timestamp>, to: Option<Timestamp>, now: Timestamp) -> Result<Self> {
        let month = Unit::Month.around(now)?;
        let from = from.unwrap_or(month.0);
        ensure!(from <= now, "{from} is in the future");
        ensure!(to.is_none_or(|to| from < to), "the period must end after its start, {from}");
        // The future has no traffic.
        let (to, mut periods, mut at) =
            (to.filter(|&to| to <= now).unwrap_or(month.1), Vec::new(), from);
        while at < to && at <= now {
            let fits = |unit: Unit| {
                let (start, end) = unit.around(at).ok()?;
                (start == at && end <= to && at >= unit.kept_since(now)).then_some((unit, end))
            };
            let (unit, end) = Unit::ALL.into_iter().find_map(fits).with_context(|| {
                format!("nothing is kept for just {at} to {to}: give whole hours of the last 7 days, whole days of the last 93, or whole months of the last 13, in UTC")
            })?;
            periods.push((unit, at));
            at = end;
        }
        Ok(Self { from, to, periods })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_made_of_the_longest_periods_that_are_kept_or_is_refused() {
        let time = |text: &str| format!("2031-{text}:00Z").parse().ok();
        for (from, to, expected) in [
            ("", "", Some([1, 0, 0])),
            ("01-01T00:00", "03-01T00:00", Some([2, 0, 0])),
            ("04-29T00:00", "06-09T02:00", Some([1, 10, 2])),
            ("06-09T22:00", "", Some([0, 1, 2])),
            ("06-10T12:00", "06-10T12:45", Some([0, 0, 1])),
            ("06-10T11:30", "", None),
            ("05-01T01:00", "", None),
            ("01-02T00:00", "", None),
            ("06-02T00:00", "06-01T00:00", None),
            ("07-01T00:00", "", None),
        ] {
            let range = Range::new(time(from), time(to), time("06-10T12:30").unwrap());
            let counts = range.ok().map(|it| {
                Unit::ALL.map(|unit| it.periods.iter().filter(|it| it.0 == unit).count())
            });
            assert_eq!(counts, expected, "{from} to {to}");
        }
    }
}
