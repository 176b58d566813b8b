//! Whether the address log's file has room for all the days that it is to keep.

use anyhow::Result;
use rusqlite::Connection;

use super::archive;

/// How many assignments have ended in each hour since 1970.
pub const SCHEMA: &str =
    "CREATE TABLE IF NOT EXISTS endings (hour INTEGER PRIMARY KEY, rows INTEGER);";

const HOUR_MS: i64 = 3_600_000;

/// What an archived row takes, until some have been measured.
const USUAL_ROW_BYTES: f64 = 40.0;
/// A block's bounds, its entries in the indexes and the unused end of its page take about this much more.
const BLOCK_OVERHEAD: f64 = 1.1;

/// An assignment has ended `at`.
pub fn note_ending(db: &Connection, at: i64) -> Result<()> {
    db.prepare_cached(
        "INSERT INTO endings VALUES (?, 1) ON CONFLICT DO UPDATE SET rows = rows + 1",
    )?
    .execute([at.div_euclid(HOUR_MS)])?;
    Ok(())
}

fn used_bytes(db: &Connection) -> Result<u64> {
    let used = "SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, pragma_page_size";
    Ok(db.query_row(used, [], |row| row.get(0))?)
}

/// The rest of a file is for the rows that come while room is being made.
fn usable(max_bytes: u64) -> u64 {
    max_bytes / 16 * 15
}

/// If the file is nearly full: a time before which all must be forgotten, or else nothing new could be logged.
pub fn forced_expiry(db: &Connection, max_bytes: u64) -> Result<Option<i64>> {
    let is_full = used_bytes(db)? > usable(max_bytes);
    Ok(archive::oldest_end(db)?.filter(|_| is_full).map(|it| it + 1))
}

/// For how many days the file has room, if every day is like the 24 hours up to `now`.
pub fn days(db: &Connection, max_bytes: u64, now: i64) -> Result<f64> {
    let hour = now.div_euclid(HOUR_MS);
    db.execute("DELETE FROM endings WHERE abs(hour - ?) > 24", [hour])?;
    let daily: f64 =
        db.query_row("SELECT total(rows) FROM endings WHERE hour > ?", [hour - 24], |row| {
            row.get(0)
        })?;
    let (rows, bytes) = archive::size(db)?;
    let archived = bytes as f64 * BLOCK_OVERHEAD;
    let row_bytes = if rows < 100_000 { USUAL_ROW_BYTES } else { archived / rows as f64 };
    let room = usable(max_bytes) as f64 - (used_bytes(db)? as f64 - archived);
    Ok(if daily == 0.0 { f64::INFINITY } else { room.max(0.0) / (daily * row_bytes) })
}
