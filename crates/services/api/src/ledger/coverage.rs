//! The times in which this server was following the store. Times are Unix milliseconds.
//!
//! When the time of day goes back, either the old one or the new one is wrong, and nothing says which. So a new *era*
//! begins, and nothing is dated anew. The log is ordered by era and then by time, and a time may be in several eras.

use std::collections::BTreeSet;

use anyhow::Result;
use rusqlite::{Connection, OptionalExtension};

/// `coverage` has the present era's spans, and `covered` the revision at their end. `bridges` are the parts of those
/// in which the server heard nothing, and the store did not change. `era` has the date of the last change that was logged.
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS coverage (since INTEGER PRIMARY KEY, until INTEGER);
    CREATE TABLE IF NOT EXISTS former_coverage (era INTEGER, since INTEGER, until INTEGER);
    CREATE TABLE IF NOT EXISTS bridges (since INTEGER, until INTEGER);
    CREATE TABLE IF NOT EXISTS covered AS SELECT NULL AS revision, NULL AS until;
    CREATE TABLE IF NOT EXISTS era AS SELECT 0 AS number, max(until) AS latest, NULL AS former_end, max(until) AS changed FROM coverage;
    CREATE TEMP VIEW spans AS SELECT * FROM former_coverage UNION ALL SELECT number, since, until FROM coverage, era;";

/// Confirmations that are further apart have a gap between them.
const MAX_SILENCE_MS: i64 = 4_000;

/// How one era bears on a window of time.
pub struct Reach {
    pub era: i64,
    pub is_whole: bool,
    /// What began in a gap is logged with the time of the gap's end, so this may be after the window.
    pub latest: i64,
}

/// What is logged next does not follow on what came before.
pub fn interrupt(db: &Connection) -> Result<()> {
    Ok(db.execute_batch("UPDATE opening SET covered_until = NULL")?)
}

/// Call it before anything is dated `now`.
pub fn enter(db: &Connection, now: i64) -> Result<()> {
    let latest: Option<i64> =
        db.prepare_cached("SELECT latest FROM era")?.query_row([], |row| row.get(0))?;
    if latest > Some(now) {
        // If nothing was logged under a later date, the present has lasted since then by either clock.
        let unchanged =
            "SELECT max(since, ifnull(changed, since)) FROM coverage, era ORDER BY since DESC";
        let unchanged = db.query_row(unchanged, [], |row| row.get::<_, i64>(0)).optional()?;
        let is_current = "SELECT until >= ? FROM covered";
        let is_current: Option<bool> = db.query_row(is_current, [now], |row| row.get(0))?;
        // The clock may have jumped over these, and what it dated after them have happened in them.
        let mut bridges = db.prepare("SELECT since, until FROM bridges WHERE until > ?")?;
        for bridge in Vec::from_iter(bridges.query_map([now], |row| row.try_into())?) {
            let bridge: (i64, i64) = bridge?;
            let rest = "INSERT OR IGNORE INTO coverage SELECT ?2, until FROM coverage WHERE since <= ?1 AND until >= ?2";
            db.execute(rest, bridge)?;
            db.execute("UPDATE coverage SET until = ?1 WHERE since <= ?1 AND until >= ?2", bridge)?;
        }
        db.execute_batch(
            "INSERT INTO former_coverage SELECT number, since, until FROM coverage, era;
             DELETE FROM coverage; DELETE FROM bridges;
             UPDATE era SET number = number + 1, former_end = latest;",
        )?;
        if let Some(since) = unchanged.filter(|&it| it <= now && is_current == Some(true)) {
            db.execute("INSERT INTO coverage VALUES (?, ?)", [since, now])?;
            db.execute("UPDATE covered SET until = ?", [now])?;
        }
        interrupt(db)?;
    }
    db.prepare_cached("UPDATE era SET latest = ?")?.execute([now])?;
    Ok(())
}

/// An assignment has begun or ended `at`.
pub fn note_change(db: &Connection, at: i64) -> Result<()> {
    db.prepare_cached("UPDATE era SET changed = ?")?.execute([at])?;
    Ok(())
}

/// After a gap the log is whole only from `now`, which is the time that it gives to what it had missed.
/// But a time in which the store has not changed is no gap, unless a slow clock may have been set right in it.
pub fn extend(db: &Connection, revision: u64, confirmed: i64, now: i64) -> Result<()> {
    let covered: Option<i64> =
        db.query_row("SELECT covered_until FROM opening", [], |row| row.get(0))?;
    if covered >= Some(confirmed) || now - confirmed > MAX_SILENCE_MS {
        return Ok(());
    }
    let bridge = "INSERT INTO bridges SELECT until, ?2 FROM covered, era
        WHERE revision IS ?1 AND until = (SELECT until FROM coverage ORDER BY since DESC)
        AND (former_end BETWEEN until AND ?2) IS NOT TRUE";
    let is_whole = covered >= Some(confirmed - MAX_SILENCE_MS)
        || db.execute(bridge, (revision, confirmed))? > 0;
    let until: i64 = if is_whole {
        let extend = "UPDATE coverage SET until = max(until, ?)
            WHERE since = (SELECT max(since) FROM coverage) RETURNING until";
        db.query_row(extend, [confirmed], |row| row.get(0))?
    } else {
        db.execute("INSERT OR IGNORE INTO coverage VALUES (?1, ?1)", [now]).map(|_| now)?
    };
    db.execute("UPDATE opening SET covered_until = ?", [until])?;
    db.execute("UPDATE covered SET revision = ?, until = ?", (revision, until))?;
    Ok(())
}

pub fn expire(db: &Connection, before: i64) -> Result<()> {
    for table in ["coverage", "former_coverage", "bridges"] {
        db.execute(&format!("DELETE FROM {table} WHERE until < ?"), [before])?;
        db.execute(&format!("UPDATE {table} SET since = ?1 WHERE since < ?1"), [before])?;
    }
    Ok(())
}

/// Whether the present era has come so far.
pub fn has_reached(db: &Connection, time: i64) -> Result<bool> {
    let any = "SELECT EXISTS (SELECT 1 FROM coverage WHERE until >= ?)";
    Ok(db.query_row(any, [time], |row| row.get(0))?)
}

/// The eras that cover some of a window. If none does, those that have it in a gap, and the present one.
pub fn of(db: &Connection, (earliest, end): (i64, i64)) -> Result<Vec<Reach>> {
    let eras = |sql: &str| -> Result<BTreeSet<i64>> {
        Ok(db
            .prepare(sql)?
            .query_map([earliest, end], |row| row.get(0))?
            .collect::<Result<_, _>>()?)
    };
    let mut found = eras("SELECT era FROM spans WHERE until >= ?1 AND since <= ?2")?;
    if found.is_empty() {
        found = eras(
            "SELECT era FROM spans GROUP BY era HAVING max(until) >= ?1 AND min(since) <= ?2
             UNION SELECT number FROM era",
        )?;
    }
    let reach = |era| {
        let bound =
            |sql: &str, time| db.query_row(sql, [era, time], |row| row.get::<_, Option<i64>>(0));
        let covered_until =
            |time| bound("SELECT max(until) FROM spans WHERE era = ? AND since <= ?", time);
        let resumed = bound("SELECT min(since) FROM spans WHERE era = ? AND until >= ?", end)?;
        // Before the log began, nothing is known.
        let latest = covered_until(end)?.and(resumed).unwrap_or_default().max(end);
        Ok(Reach { era, is_whole: covered_until(earliest)? >= Some(end), latest })
    };
    found.into_iter().map(reach).collect()
}
