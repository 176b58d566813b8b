//! The ended assignments of a busy cloud, in compressed blocks that take a tenth of their room. Times are Unix milliseconds.
//!
//! A *round* goes through the table `assignments` in order of prefix, a little at a time, and moves what has ended into
//! blocks. So a question reads about one block of each round. A small log has no rounds.

use std::collections::BTreeSet;

use anyhow::Result;
use meshgate_wire::ledger::Assignment;
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use super::lingering;

/// `archive` has one row. While a round is under way, `prefix`, `since` and `row` say how far it has come. `rows_at` is
/// the highest row at its start. A block's `low` and `high` bound its prefixes, and `since` and `until` its times.
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS archive AS SELECT 0 AS round, NULL AS began, 0 AS rows_at, NULL AS prefix, 0 AS since,
        0 AS row, 0 AS rows, 0 AS bytes, 0 AS expired, 0 AS pruned;
    CREATE TABLE IF NOT EXISTS blocks (round INTEGER, low TEXT, high TEXT, has_ranges INTEGER, since INTEGER,
        until INTEGER, rows INTEGER, packed BLOB);
    CREATE INDEX IF NOT EXISTS blocks_by_prefix ON blocks (round, high, low, has_ranges, since, until);
    CREATE INDEX IF NOT EXISTS blocks_by_end ON blocks (until);
    CREATE TRIGGER IF NOT EXISTS add_block AFTER INSERT ON blocks
        BEGIN UPDATE archive SET rows = rows + new.rows, bytes = bytes + length(new.packed); END;
    CREATE TRIGGER IF NOT EXISTS drop_block AFTER DELETE ON blocks
        BEGIN UPDATE archive SET rows = rows - old.rows, bytes = bytes - length(old.packed); END;";

/// When a round begins, and what it leaves alone.
#[derive(Clone, Copy)]
pub struct Pace {
    /// A round begins after so many new rows.
    pub rows: i64,
    /// The rows that one step looks at.
    pub step: i64,
}

impl Pace {
    /// Rows for about 200 MB, and steps of some milliseconds.
    pub const USUAL: Self = Self { rows: 500_000, step: 1_024 };
}

const DAY_MS: i64 = 86_400_000;
/// A block is deleted with its last row, so this bounds how long any row outstays its time.
const MAX_ROUND_GAP_MS: i64 = 7 * DAY_MS;
/// The most likely questions stay answered after a rollback.
const MIN_AGE_MS: i64 = 600_000;
/// Hosts keep a deleted port's counts for 7 days, and only those need its project.
const DELETED_PORTS_MS: i64 = 8 * DAY_MS;
const COMPRESSION_LEVEL: i32 = 6;

/// An assignment that began and ended in one era.
#[derive(Serialize, Deserialize)]
pub struct Ended {
    pub assignment: Assignment,
    pub era: i64,
    pub since: i64,
    pub until: i64,
}

/// Takes the next step of a round, if one is due. It is at least `now`. Returns whether there is more to do.
pub fn step(db: &Connection, now: i64, pace: Pace) -> Result<bool> {
    let has_more_ports = prune_deleted_ports(db, now, pace)?;
    db.prepare_cached(
        "UPDATE archive SET round = round + 1, began = ?1, rows_at = highest, prefix = '', since = 0, row = 0
         FROM (SELECT ifnull(max(rowid), 0) AS highest FROM assignments)
         WHERE prefix IS NULL AND (highest >= rows_at + ?2 OR began + ?3 <= ?1)",
    )?
    .execute((now, pace.rows, MAX_ROUND_GAP_MS))?;
    let mut next = db.prepare_cached(
        "SELECT prefix, since, assignments.rowid, until, ifnull(first, 0), ifnull(last, 0), json
         FROM assignments INDEXED BY by_prefix LEFT JOIN eras ON assignment = assignments.rowid
         WHERE prefix >= ?1 AND (prefix, since, assignments.rowid) > (?1, ?2, ?3)
         ORDER BY prefix, since, assignments.rowid LIMIT ?4",
    )?;
    let (prefix, since, row): (Option<String>, i64, i64) =
        db.query_row("SELECT prefix, since, row FROM archive", [], |row| row.try_into())?;
    let Some(prefix) = prefix else { return Ok(has_more_ports) };
    type Row = (String, i64, i64, Option<i64>, i64, i64, String);
    let rows: Vec<Row> = next
        .query_map((prefix, since, row, pace.step), |row| row.try_into())?
        .collect::<Result<_, _>>()?;
    let reached = rows.last().map_or((None, 0, 0), |it| (Some(&it.0), it.1, it.2));
    db.execute("UPDATE archive SET prefix = ?, since = ?, row = ?", reached)?;

    let mut block = Vec::new();
    for &(_, since, row, until, era, last_era, ref json) in &rows {
        if let Some(until) = until.filter(|&it| it + MIN_AGE_MS <= now && era == last_era) {
            block.push(Ended { assignment: serde_json::from_str(json)?, era, since, until });
            db.prepare_cached("DELETE FROM assignments WHERE rowid = ?")?.execute([row])?;
        }
    }
    save(db, block)?;
    Ok(has_more_ports || !rows.is_empty())
}

fn is_range(prefix: ipnet::IpNet) -> bool {
    prefix.prefix_len() < prefix.max_prefix_len()
}

/// They are in order of prefix.
fn save(db: &Connection, mut block: Vec<Ended>) -> Result<()> {
    let Some(until) = block.iter().map(|it| it.until).max() else { return Ok(()) };
    let [low, high] = [0, block.len() - 1].map(|nth| block[nth].assignment.prefix.to_string());
    let since = block.iter().map(|it| it.since).min();
    let has_ranges = block.iter().any(|it| is_range(it.assignment.prefix));
    // One port's rows differ in little, which is cheapest to say of neighbours.
    block.sort_by_key(|it| (it.assignment.prefix, it.until, it.assignment.id));
    let packed = zstd::bulk::compress(&serde_json::to_vec(&block)?, COMPRESSION_LEVEL)?;
    db.prepare_cached("INSERT INTO blocks SELECT round, ?, ?, ?, ?, ?, ?, ? FROM archive")?
        .execute((low, high, has_ranges, since, until, block.len(), packed))?;
    lingering::doubt_until(db, until)
}

/// An imported port stays, because only its row has the id that its bills show.
fn prune_deleted_ports(db: &Connection, now: i64, pace: Pace) -> Result<bool> {
    let mut next = db.prepare_cached(
        "SELECT max(until) FROM (SELECT until FROM deleted_ports
         WHERE until > (SELECT pruned FROM archive WHERE round > 0) AND until < ? ORDER BY until LIMIT ?)",
    )?;
    let upto: Option<i64> =
        next.query_row([now - DELETED_PORTS_MS, pace.step], |row| row.get(0))?;
    let Some(upto) = upto else { return Ok(false) };
    let pruned = db.execute(
        "DELETE FROM deleted_ports WHERE until > (SELECT pruned FROM archive) AND until <= ?
         AND port NOT IN (SELECT port FROM imported_ports)",
        [upto],
    )?;
    db.execute("UPDATE archive SET pruned = ?", [upto])?;
    Ok(pruned as i64 >= pace.step)
}

/// Forgets what has ended `before`.
pub fn expire(db: &Connection, before: i64) -> Result<()> {
    db.prepare_cached("DELETE FROM blocks WHERE until < ?")?.execute([before])?;
    db.prepare_cached("UPDATE archive SET expired = ?1 WHERE round > 0")?.execute([before])?;
    Ok(())
}

/// When the oldest block ends, unless it is of one of the last two rounds.
pub fn oldest_end(db: &Connection) -> Result<Option<i64>> {
    let oldest = "SELECT until FROM (SELECT round, until FROM blocks ORDER BY until LIMIT 1)
        WHERE round + 2 <= (SELECT round FROM archive)";
    Ok(db.query_row(oldest, [], |row| row.get(0)).optional()?)
}

/// How many rows it has, and how many bytes their blocks take.
pub fn size(db: &Connection) -> Result<(u64, u64)> {
    Ok(db.query_row("SELECT rows, bytes FROM archive", [], |row| row.try_into())?)
}

/// Those of an era that had one of these prefixes at some time from `earliest` to `latest`.
pub fn find(
    db: &Connection,
    prefixes: &[ipnet::IpNet],
    era: i64,
    (earliest, latest): (i64, i64),
) -> Result<Vec<Ended>> {
    let (rounds, expired): (i64, i64) =
        db.query_row("SELECT round, expired FROM archive", [], |row| row.try_into())?;
    let first: Option<i64> = db.query_row("SELECT min(round) FROM blocks", [], |row| row.get(0))?;
    let earliest = earliest.max(expired);
    let mut from = db.prepare_cached(
        "SELECT rowid, low, has_ranges, since <= ?3 AND until >= ?4 FROM blocks WHERE round = ?1 AND high >= ?2 ORDER BY high, low",
    )?;
    let mut blocks = BTreeSet::new();
    for &prefix in prefixes {
        let text = prefix.to_string();
        for round in first.unwrap_or(rounds + 1)..=rounds {
            for block in from.query_map((round, &text, latest, earliest), |row| row.try_into())? {
                let (id, low, has_ranges, overlaps): (i64, String, bool, bool) = block?;
                if low > text {
                    break;
                }
                blocks.extend((overlaps && (has_ranges || !is_range(prefix))).then_some(id));
            }
        }
    }
    let mut found = Vec::new();
    for id in blocks {
        let packed: Vec<u8> =
            db.query_row("SELECT packed FROM blocks WHERE rowid = ?", [id], |row| row.get(0))?;
        let all: Vec<Ended> = serde_json::from_slice(&zstd::decode_all(&packed[..])?)?;
        found.extend(all.into_iter().filter(|it| {
            it.era == era
                && it.since <= latest
                && it.until >= earliest
                && prefixes.contains(&it.assignment.prefix)
        }));
    }
    Ok(found)
}
