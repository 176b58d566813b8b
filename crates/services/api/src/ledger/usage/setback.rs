//! What is read after the time of day has gone back into hours that had ended.
//!
//! That clock may be slow now, or may have been fast before. It was slow if it jumps forward again by as much.
//! Those hours may have been billed meanwhile, so what was added to them then counts for the present.

use anyhow::Result;
use jiff::Timestamp;
use rusqlite::{Connection, OptionalExtension};

use super::{TOTALS, Unit, or_add, series_and_totals};

type Rise = (i64, [u64; 4]);

/// The `rises` are being filed under `at`, although it has been as late as `latest`.
pub fn note(db: &Connection, rises: &[Rise], (at, latest): (Timestamp, Timestamp)) -> Result<()> {
    db.execute(
        "INSERT INTO setback VALUES (0, ?2 - ?1, ?1) ON CONFLICT DO UPDATE SET read_ms = ?1",
        [at, latest].map(Timestamp::as_millisecond),
    )?;
    db.execute("DELETE FROM backdated WHERE hour < ?", [Unit::Hour.kept_since(at).as_second()])?;
    let (hour, end) = Unit::Hour.around(at)?;
    let mut add =
        db.prepare(&format!("INSERT INTO backdated VALUES (?, ?, ?, ?, ?, ?) {}", or_add()))?;
    for &(series, [a, b, c, d]) in rises.iter().filter(|_| end <= latest) {
        add.execute((hour.as_second(), series, a, b, c, d))?;
    }
    Ok(())
}

/// Takes out of the past what a slow clock has filed there, and returns it.
pub fn end(db: &Connection, now: Timestamp) -> Result<Vec<Rise>> {
    let ended = "DELETE FROM setback RETURNING read_ms + by_ms <= ?";
    let was_slow = db.query_row(ended, [now.as_millisecond()], |row| row.get(0)).optional()?;
    let mut take =
        db.prepare(&format!("DELETE FROM backdated RETURNING series, {TOTALS}, hour"))?;
    let taken = take.query_map([], |row| Ok((series_and_totals(row)?, row.get(5)?)))?;
    let taken = taken.collect::<Result<Vec<(Rise, i64)>, _>>()?;
    if was_slow != Some(true) {
        return Ok(Vec::new());
    }
    let row = "(unit, start, series) = (?1, ?2, ?3)";
    let mut delete =
        db.prepare(&format!("DELETE FROM usage WHERE {row} AND ({TOTALS}) = (?4, ?5, ?6, ?7)"))?;
    let less = Vec::from_iter(
        TOTALS.split(", ").zip(4..).map(|(it, n)| format!("{it} = max(0, {it} - ?{n})")),
    );
    let mut lower = db.prepare(&format!("UPDATE usage SET {} WHERE {row}", less.join(", ")))?;
    for &((series, [a, b, c, d]), hour) in &taken {
        for unit in Unit::ALL {
            let start = unit.around(Timestamp::from_second(hour)?)?.0.as_second();
            let values = (unit as u8, start, series, a, b, c, d);
            delete.execute(values).and_then(|_| lower.execute(values))?;
        }
    }
    Ok(taken.into_iter().map(|it| it.0).collect())
}
