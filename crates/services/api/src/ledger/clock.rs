//! A ledger's own time, so that a wrong time of day deletes nothing.

use std::time::Duration;

use anyhow::Result;
use jiff::Timestamp;
use rusqlite::Connection;

/// What this server's clocks say.
#[derive(Clone, Copy)]
pub struct Reading {
    pub time_of_day: Timestamp,
    /// Since the process began.
    pub uptime: Duration,
}

#[derive(Clone, Copy)]
pub struct Time {
    /// It is at least this late. Only this decides what has expired.
    pub sure: Timestamp,
    /// The time of day, or a later one that was once sure.
    pub latest: Timestamp,
    /// The time of day is before a time that was sure. Either may be the wrong one, so nothing is dated anew.
    pub has_gone_back: bool,
}

/// The sure time follows the time of day, but never backwards, and no faster than the uptime.
pub fn advance(db: &Connection, Reading { time_of_day, uptime }: Reading) -> Result<Time> {
    let uptime = uptime.as_millis() as i64;
    let mut advance = db.prepare_cached(
        "UPDATE clock SET sure_ms = max(sure_ms, min(?1, sure_ms + ?2 - ifnull((SELECT uptime_ms FROM opening), ?2)))
         RETURNING sure_ms",
    )?;
    let sure = advance.query_row((time_of_day.as_millisecond(), uptime), |row| row.get(0))?;
    db.prepare_cached("UPDATE opening SET uptime_ms = ?")?.execute([uptime])?;
    let sure = Timestamp::from_millisecond(sure)?;
    Ok(Time {
        sure: sure.min(time_of_day),
        latest: sure.max(time_of_day),
        has_gone_back: time_of_day < sure,
    })
}

/// Whether nothing has been written since the file was opened. It may be another file than before.
pub fn is_just_opened(db: &Connection) -> Result<bool> {
    Ok(db.query_row("SELECT uptime_ms IS NULL FROM opening", [], |row| row.get(0))?)
}
