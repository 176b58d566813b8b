//! The times for which a host's counts are lost, or are filed under a later period. Times are Unix seconds.
//!
//! `readings` has each host's last one. It is saved with the counts, so an old copy of the file shows its own gap.

use anyhow::Result;
use jiff::Timestamp;
use meshgate_model::HostId;
use meshgate_wire::ledger::{Continuity, Gap, GapKind, Meter};
use rusqlite::{Connection, OptionalExtension};

use super::{
    clock::Time,
    periods::{Range, Unit},
};

/// A host forgets a meter that has been idle for this long.
const KEPT_BY_HOSTS_S: i64 = 7 * 86_400;

/// Readings are due this long before a multiple of their interval, so that traffic counts for its own hour.
pub const LEAD_S: i64 = 2;

const ADD: &str = "INSERT INTO gaps VALUES (?1, min(?2, ?3), ?3, ?4)";

/// Finds the rows of an [`Enrolment`], also under an id that a store has forgotten.
pub const SAME_HOST: &str = "(host = ?1 OR name = ?2 AND retirements >= ?3)";

/// A host keeps its name and that name's count of retirements through a restore, but may get a new id.
#[derive(Clone)]
pub struct Enrolment {
    pub id: HostId,
    pub name: String,
    pub retirements: u32,
}

impl Enrolment {
    pub fn key(&self) -> (i64, &str, u32) {
        (self.id.0.cast_signed(), &self.name, self.retirements)
    }
}

/// A host that has answered.
pub struct Heard {
    pub host: Enrolment,
    pub continuity: Option<Continuity>,
}

/// A meter's id is its table's and its birth in microseconds, which is less than this.
const MAX_BIRTH_US: u64 = 1 << 52;

/// A rebooted host dates its saved meters by its time of day, which may be wrong. They would then seem older than the
/// ledger, and not be billed. But one of a table that has been read began after that reading, or is known already.
pub fn bound_ages(
    db: &Connection,
    heard: &Heard,
    meters: &mut [Meter],
    now: Timestamp,
) -> Result<()> {
    let mut find =
        db.prepare_cached(&format!("SELECT at, table_id FROM readings WHERE {SAME_HOST}"))?;
    let last: Option<(i64, Option<i64>)> =
        find.query_row(heard.host.key(), |row| row.try_into()).optional()?;
    let (Some((read, Some(known))), Some(continuity)) = (last, &heard.continuity) else {
        return Ok(());
    };
    let known = known.cast_unsigned();
    if known == continuity.table {
        return Ok(());
    }
    let whole = continuity.saved.as_deref().unwrap_or_default();
    let later = &whole[..whole.iter().position(|&it| it == known).unwrap_or(0)];
    let most_ms = (now.as_millisecond() - 1_000 * (read + 1)).max(0).cast_unsigned();
    for meter in meters {
        if later.iter().chain([&known]).any(|&table| meter.id.wrapping_sub(table) < MAX_BIRTH_US) {
            meter.age_ms = meter.age_ms.min(most_ms);
        }
    }
    Ok(())
}

/// The hosts were read between `began` and `ended`, and should be every `interval_s`.
pub fn note_readings(
    db: &Connection,
    hosts: &[Heard],
    (began, ended, time): (Timestamp, Timestamp, Time),
    interval_s: u16,
) -> Result<()> {
    let (hour, now) = (Unit::Hour.around(began)?.0.as_second(), ended.as_second());
    let (latest, interval_s) = (time.latest.as_second(), i64::from(interval_s));
    let last_due = (hour + LEAD_S - 1) / interval_s * interval_s - LEAD_S;
    // These were dated by a fast clock.
    db.execute("DELETE FROM gaps WHERE until > ? AND NOT is_lost", [now.max(latest)])?;
    db.execute(
        "UPDATE gaps SET since = min(since, ?1), until = ?1 WHERE until > ?1",
        [now.max(latest)],
    )?;
    db.execute(
        "DELETE FROM gaps WHERE until < ?",
        [Unit::Month.kept_since(time.sure).as_second()],
    )?;
    let mut find = db.prepare(&format!("SELECT at, table_id FROM readings WHERE {SAME_HOST}"))?;
    let mut forget = db.prepare(&format!("DELETE FROM readings WHERE {SAME_HOST}"))?;
    let mut save = db.prepare("INSERT INTO readings VALUES (?, ?, ?, ?, ?)")?;
    for Heard { host, continuity } in hosts {
        let key @ (id, name, retirements) = host.key();
        let last: Option<(i64, Option<i64>)> =
            find.query_row(key, |row| row.try_into()).optional()?;
        if let Some((read, table)) = last {
            let has_lost_table = match continuity.as_ref().zip(table.map(i64::cast_unsigned)) {
                Some((Continuity { table, saved, .. }, known)) if *table != known => {
                    let Some(saved) = saved else { continue };
                    !saved.contains(&known)
                }
                _ => false,
            };
            let evicted_idle_s = continuity.as_ref().and_then(|it| it.evicted_idle_s);
            // A reading that was on time may be dated a second early.
            let has_missed_last_due = read < last_due - 1;
            if has_lost_table
                || evicted_idle_s.is_some_and(|it| now.saturating_sub_unsigned(it) >= read)
            {
                db.execute(ADD, (name, read, now, true))?;
            } else if has_missed_last_due
                || read < hour && began.as_second() - read > 2 * interval_s
            {
                db.execute(ADD, (name, read, began.as_second(), false))?;
            }
        }
        let table = continuity.as_ref().map(|it| it.table.cast_signed());
        forget.execute(key)?;
        save.execute((id, name, retirements, latest, table))?;
    }
    Ok(())
}

/// What has become of a host since its last reading.
pub enum Fate {
    Enrolled,
    /// It has had no port since.
    RetiredIdle,
    RetiredUnread,
}

pub fn note_retirements(
    db: &Connection,
    fate: impl Fn(&Enrolment) -> Fate,
    now: Timestamp,
) -> Result<()> {
    let mut all = db.prepare("SELECT host, name, retirements, at FROM readings")?;
    let all: Vec<(i64, String, u32, i64)> =
        all.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    for (id, name, retirements, read) in all {
        let host = Enrolment { id: HostId(id.cast_unsigned()), name, retirements };
        match fate(&host) {
            Fate::Enrolled => continue,
            Fate::RetiredIdle => {}
            Fate::RetiredUnread => _ = db.execute(ADD, (host.name, read, now.as_second(), true))?,
        }
        db.execute("DELETE FROM readings WHERE host = ?", [id])?;
    }
    Ok(())
}

/// Late counts do no harm to a range that holds all of their time.
pub fn of(db: &Connection, range: &Range) -> Result<Vec<Gap>> {
    let mut find = db.prepare(
        "SELECT name, since, until, is_lost OR until - since > ?3 AS lost FROM gaps
         WHERE since < ?2 AND until >= ?1 AND (lost OR since < ?1 OR until >= ?2) ORDER BY since, name",
    )?;
    let bounds = [range.from.as_second(), range.to.as_second(), KEPT_BY_HOSTS_S];
    let describe = |row: rusqlite::Result<(String, i64, i64, bool)>| {
        let (host, since, until, is_lost) = row?;
        let text = |second| Timestamp::from_second(second).map(|it| it.to_string());
        let kind = if is_lost { GapKind::Lost } else { GapKind::Late };
        Ok(Gap { host, from: text(since)?, to: text(until + 1)?, kind })
    };
    find.query_map(bounds, |row| row.try_into())?.map(describe).collect()
}

#[cfg(test)]
mod tests {
    use GapKind::*;

    use super::*;
    use crate::ledger::{database::prepare, usage::SCHEMA};

    fn minute(minute: i64) -> Timestamp {
        Timestamp::from_second(3_600 * 555_555 + 60 * minute).unwrap()
    }

    /// The gaps of the first hour, the second, both, and the third, if table 1 is read at the first hour's end.
    fn after(
        at: i64,
        table: u64,
        saved: Option<Vec<u64>>,
        evicted_idle_s: Option<u64>,
    ) -> [Option<GapKind>; 4] {
        between((LEAD_S, at), (1, 0), Continuity { table, saved, evicted_idle_s, unix_ms: None })
    }

    /// The same if it is read `early_s` before that end, and the second reading has this id and count of retirements.
    fn between(
        (early_s, at): (i64, i64),
        later: (u64, u32),
        second: Continuity,
    ) -> [Option<GapKind>; 4] {
        let db = Connection::open_in_memory().unwrap();
        prepare(&db, SCHEMA).unwrap();
        let first = Continuity { table: 1, saved: None, evicted_idle_s: None, unix_ms: None };
        let early = minute(60) - jiff::SignedDuration::from_secs(early_s);
        for (at, (id, retirements), it) in [(early, (1, 0), first), (minute(at), later, second)] {
            let host = Enrolment { id: HostId(id), name: "h".into(), retirements };
            let heard = Heard { host, continuity: Some(it) };
            let time = Time { sure: at, latest: at, has_gone_back: false };
            note_readings(&db, &[heard], (at, at, time), 300).unwrap();
        }
        [(0, 60), (60, 120), (0, 120), (120, 180)].map(|(from, to)| {
            let range = Range::new(Some(minute(from)), Some(minute(to)), minute(200)).unwrap();
            of(&db, &range).unwrap().first().map(|it| it.kind)
        })
    }

    #[test]
    fn a_table_or_a_meter_that_has_gone_unread_leaves_a_gap() {
        let lost = [Some(Lost), Some(Lost), Some(Lost), None];
        assert_eq!(after(65, 2, Some(vec![]), None), lost);
        assert_eq!(after(65, 1, None, Some(200)), lost);
        assert_eq!(after(65, 2, Some(vec![1]), Some(400)), [None; 4]);
        assert_eq!(after(65, 2, None, None), [None; 4]);
    }

    #[test]
    fn an_old_ledger_names_the_time_whose_counts_it_has_filed_under_a_later_one() {
        assert_eq!(after(100, 1, None, None), [Some(Late), Some(Late), None, None]);
    }

    #[test]
    fn a_host_that_misses_only_an_hours_last_reading_is_named_for_both_hours() {
        let same = Continuity { table: 1, saved: None, evicted_idle_s: None, unix_ms: None };
        assert_eq!(between((302, 60), (1, 0), same.clone()), [Some(Late), Some(Late), None, None]);
        assert_eq!(between((2, 60), (1, 0), same), [None; 4]);
    }

    #[test]
    fn a_crash_shows_under_a_new_id_unless_the_name_was_retired() {
        let new = Continuity { table: 2, saved: Some(vec![]), evicted_idle_s: None, unix_ms: None };
        assert_eq!(
            between((2, 65), (9, 0), new.clone()),
            [Some(Lost), Some(Lost), Some(Lost), None]
        );
        assert_eq!(between((2, 65), (9, 1), new), [None; 4]);
    }
}
