//! What is read after the time of day has gone back. That clock may be slow now, or may have been fast before.
//!
//! It may have been fast only if it returns into a time that it had jumped over, or by as much as it had jumped. What it
//! has filed in the future then counts for the present. It was slow after all if it jumps forward again by as much. That is
//! then undone, and what was added to hours that had ended counts for the present, since those may have been billed meanwhile.
//! A clock that goes back over its own jump was fast and is slow, so it need only make up for the rest.

use anyhow::Result;
use jiff::Timestamp;
use rusqlite::{Connection, OptionalExtension};

use super::{
    super::clock::{self, Reading, Time},
    TOTALS, Unit, or_add, raise, series_and_totals,
};

type Rise = (i64, [u64; 4]);

/// The two clocks may drift apart by so much between readings.
const DRIFT_MS: i64 = 2_000;

/// For so long the hosts' word stands, if they are not heard again.
const WITNESS_MS: i64 = 86_400_000;

/// Advances the ledger's time, and adds to `rises` what a slow clock has filed in the past.
pub fn advance(db: &Connection, reading: Reading, rises: &mut Vec<Rise>) -> Result<Time> {
    let (at, uptime) = (reading.time_of_day.as_millisecond(), reading.uptime.as_millis() as i64);
    let (last, ran): (i64, i64) = db.query_row(
        "SELECT ifnull(ms, sure_ms), ?1 - ifnull(uptime_ms, ?1) FROM last_reading, clock, opening",
        [uptime],
        |row| row.try_into(),
    )?;
    db.execute("UPDATE last_reading SET ms = ?", [at])?;
    let time = clock::advance(db, reading)?;
    db.execute(
        "DELETE FROM jumps WHERE until < ?",
        [Unit::Month.kept_since(time.sure).as_millisecond()],
    )?;
    let step = at - ran - last;
    db.execute("UPDATE setback SET behind_ms = behind_ms - ?", [step])?;
    // Where the clock would be, but for a step that is still to be explained.
    let expected =
        if at < last { last + ran } else { end(db, at, step, rises)?.unwrap_or(last + ran) };
    if at < expected - ran {
        begin(db, reading.time_of_day, (expected - ran, ran), time)?;
    } else if at - expected > DRIFT_MS {
        db.execute("INSERT INTO jumps VALUES (?, ?)", [expected - ran, at - ran])?;
    }
    let doubted =
        db.query_row("SELECT from_ms FROM setback WHERE NOT was_fast", [], |row| row.get(0));
    Ok(match doubted.optional()?.map(Timestamp::from_millisecond).transpose()? {
        Some(from) => Time { latest: time.latest.max(from), has_gone_back: true, ..time },
        None => time,
    })
}

/// The new time is believed once it has run for as long as the old one had beyond it, unless [the hosts](compare_with_hosts) disagree.
fn begin(db: &Connection, now: Timestamp, (last, ran): (i64, i64), time: Time) -> Result<()> {
    let at = now.as_millisecond();
    let (is_in_a_jump, jumped, crossed): (bool, i64, i64) = db.query_row(
        "SELECT ifnull(min(since) <= ?1, 0), ifnull(sum(min(until, ?2) - max(since, ?1)), 0), ifnull(sum(until - since), 0)
         FROM jumps WHERE until > ?1 AND since < ?2",
        [at, last],
        |row| row.try_into(),
    )?;
    let was_fast = !time.has_gone_back && (is_in_a_jump || take_back_jump(db, (at, last), ran)?);
    let believed = if was_fast { last - jumped } else { last };
    db.execute(
        "INSERT OR IGNORE INTO setback SELECT 0, ?1, ?2, ?3, ?4, ?1 + ?5 - ?2, ?6, ifnull(max(rowid), 0) FROM jumps",
        (last, at, believed, was_fast, ran, crossed),
    )?;
    if !was_fast {
        return Ok(());
    }
    for unit in Unit::ALL {
        let place = (unit as u8, unit.around(now)?.0.as_second());
        db.execute(
            &format!("INSERT INTO brought_forward SELECT unit, start, ?2, series, {TOTALS} FROM usage WHERE unit = ?1 AND start > ?2"),
            place,
        )?;
        let mut take = db.prepare(&format!(
            "DELETE FROM usage WHERE unit = ? AND start > ? RETURNING series, {TOTALS}"
        ))?;
        for rise in Vec::from_iter(take.query_map(place, series_and_totals)?) {
            raise(db, place, rise?)?;
        }
    }
    Ok(())
}

/// Whether the last jump of that order was as long as this setback. It is moved here, so that it explains no other.
fn take_back_jump(db: &Connection, (at, last): (i64, i64), ran: i64) -> Result<bool> {
    let back = last + ran - at;
    // A restart adds its time to a jump, and takes it from a setback.
    let longest = back + DRIFT_MS + back / 10;
    let moved = db.execute(
        "UPDATE jumps SET since = ?1, until = ?2 WHERE until - since BETWEEN ?3 AND ?4
         AND rowid = (SELECT max(rowid) FROM jumps WHERE until <= ?1 AND until - since > ?3 / 2)",
        [at, last, back - DRIFT_MS, longest],
    )?;
    Ok(moved > 0)
}

/// The hosts' clocks are so far ahead of this server's. While that is as far as it has gone back, it is slow, however
/// long that lasts. By its own readings alone, its return could not be told from an outage.
pub fn compare_with_hosts(db: &Connection, at: Timestamp, ahead_ms: i64) -> Result<()> {
    db.execute(
        "UPDATE setback SET believed_ms = iif(abs(from_ms - to_ms - ?2) <= ?3 + ?2 / 10, max(from_ms, ?1), from_ms)
         WHERE NOT was_fast",
        [at.as_millisecond() + WITNESS_MS, ahead_ms, DRIFT_MS],
    )?;
    Ok(())
}

/// The `rises` are being filed under `at`.
pub fn note(db: &Connection, rises: &[Rise], at: Timestamp) -> Result<()> {
    let (hour, end) = Unit::Hour.around(at)?;
    let has_ended = "SELECT EXISTS (SELECT 1 FROM setback WHERE ? <= from_ms)";
    if !db.query_row(has_ended, [end.as_millisecond()], |row| row.get(0))? {
        return Ok(());
    }
    db.execute("DELETE FROM backdated WHERE hour < ?", [Unit::Hour.kept_since(at).as_second()])?;
    let mut add =
        db.prepare(&format!("INSERT INTO backdated VALUES (?, ?, ?, ?, ?, ?) {}", or_add()))?;
    for &(series, [a, b, c, d]) in rises {
        add.execute((hour.as_second(), series, a, b, c, d))?;
    }
    Ok(())
}

/// If this `step` forward has made up for a slow clock, returns where that would be had it never gone back.
fn end(db: &Connection, at: i64, step: i64, rises: &mut Vec<Rise>) -> Result<Option<i64>> {
    let was_slow =
        "(behind_ms <= ?3 OR crossed_ms + ?3 BETWEEN behind_ms AND behind_ms + ?2 AND ?2 > ?3)";
    let ended = format!(
        "DELETE FROM setback WHERE believed_ms <= ?1 OR {was_slow} RETURNING {was_slow}, to_ms, behind_ms, last_jump"
    );
    let Some((was_slow, to, behind, last_jump)): Option<(bool, i64, i64, i64)> =
        db.query_row(&ended, [at, step, DRIFT_MS], |row| row.try_into()).optional()?
    else {
        return Ok(None);
    };
    if was_slow {
        db.execute("DELETE FROM jumps WHERE rowid > ?", [last_jump])?;
        let mut backdated = db.prepare(&format!("SELECT series, {TOTALS}, hour FROM backdated"))?;
        for row in backdated.query_map([], |row| Ok((series_and_totals(row)?, row.get(5)?)))? {
            let (rise, hour) = row?;
            for unit in Unit::ALL {
                lower(
                    db,
                    (unit as u8, unit.around(Timestamp::from_second(hour)?)?.0.as_second()),
                    rise,
                )?;
            }
            rises.push(rise);
        }
        let mut moved = db.prepare(&format!(
            "SELECT series, {TOTALS}, unit, start, to_start FROM brought_forward"
        ))?;
        for row in moved.query_map([], |row| {
            Ok((series_and_totals(row)?, row.get(5)?, row.get(6)?, row.get(7)?))
        })? {
            let (rise, unit, start, to_start) = row?;
            lower(db, (unit, to_start), rise)?;
            raise(db, (unit, start), rise)?;
        }
    } else {
        db.execute("UPDATE jumps SET since = min(since, ?1), until = ?1 WHERE until > ?1", [to])?;
    }
    db.execute_batch("DELETE FROM backdated; DELETE FROM brought_forward")?;
    Ok(was_slow.then_some(at + behind))
}

fn lower(db: &Connection, (unit, start): (u8, i64), (series, [a, b, c, d]): Rise) -> Result<()> {
    let (row, values) = ("(unit, start, series) = (?1, ?2, ?3)", (unit, start, series, a, b, c, d));
    let less = TOTALS.split(", ").zip(4..).map(|(it, n)| format!("{it} = max(0, {it} - ?{n})"));
    db.prepare_cached(&format!("DELETE FROM usage WHERE {row} AND ({TOTALS}) = (?4, ?5, ?6, ?7)"))?
        .execute(values)?;
    db.prepare_cached(&format!(
        "UPDATE usage SET {} WHERE {row}",
        Vec::from_iter(less).join(", ")
    ))?
    .execute(values)?;
    Ok(())
}
