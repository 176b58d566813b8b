//! Adds the rises of the hosts' meters to the present hour, day and month, and reports on those.

mod setback;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, HashMap},
    sync::LazyLock,
    time::Duration,
};

use anyhow::Result;
use jiff::Timestamp;
use meshgate_wire::ledger::{Meter, Scope, UsageRow};
use rusqlite::{Connection, OptionalExtension, Row};
use uuid::Uuid;

pub use self::setback::compare_with_hosts;
use super::{
    clock::{Reading, Time},
    gaps::{Enrolment, SAME_HOST},
    periods::{Range, Unit},
};

/// A *series* is one port's traffic in one scope, on any host. Its address is empty for the inside.
/// `meters` has the totals that have been added already. A project that is not known yet is empty.
/// `late_starts` has the times at which meters older than the ledger were first read, and `silences` the
/// hosts that have not answered since, also if they are retired. [`gaps`](super::gaps) and [`setback`] have their own tables.
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS ledger AS SELECT CAST(unixepoch('subsec') * 1000 AS INTEGER) AS began_ms;
    CREATE TABLE IF NOT EXISTS series (id INTEGER PRIMARY KEY, project TEXT, port TEXT, address TEXT, UNIQUE (port, address));
    CREATE INDEX IF NOT EXISTS by_project ON series (project);
    CREATE INDEX IF NOT EXISTS by_address ON series (address);
    CREATE TABLE IF NOT EXISTS meters (id INTEGER PRIMARY KEY, series INTEGER, changed INTEGER,
        sent_bytes INTEGER, sent_packets INTEGER, received_bytes INTEGER, received_packets INTEGER);
    CREATE TABLE IF NOT EXISTS usage (unit INTEGER, start INTEGER, series INTEGER,
        sent_bytes INTEGER, sent_packets INTEGER, received_bytes INTEGER, received_packets INTEGER,
        PRIMARY KEY (unit, start, series)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS late_starts (ms INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS silences (host INTEGER PRIMARY KEY, name TEXT, retirements INTEGER, since INTEGER, until INTEGER);
    CREATE INDEX IF NOT EXISTS silences_by_name ON silences (name);
    CREATE TABLE IF NOT EXISTS readings (host INTEGER PRIMARY KEY, name TEXT, retirements INTEGER, at INTEGER, table_id INTEGER);
    CREATE INDEX IF NOT EXISTS readings_by_name ON readings (name);
    CREATE TABLE IF NOT EXISTS gaps (name TEXT, since INTEGER, until INTEGER, is_lost INTEGER);
    CREATE TABLE IF NOT EXISTS last_reading AS SELECT NULL AS ms;
    CREATE TABLE IF NOT EXISTS jumps (since INTEGER, until INTEGER);
    CREATE TABLE IF NOT EXISTS setback (id INTEGER PRIMARY KEY, from_ms INTEGER, to_ms INTEGER, believed_ms INTEGER, was_fast INTEGER, behind_ms INTEGER,
        crossed_ms INTEGER, last_jump INTEGER);
    CREATE TABLE IF NOT EXISTS brought_forward (unit INTEGER, start INTEGER, to_start INTEGER, series INTEGER,
        sent_bytes INTEGER, sent_packets INTEGER, received_bytes INTEGER, received_packets INTEGER);
    CREATE TABLE IF NOT EXISTS backdated (hour INTEGER, series INTEGER,
        sent_bytes INTEGER, sent_packets INTEGER, received_bytes INTEGER, received_packets INTEGER,
        PRIMARY KEY (hour, series)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS clock AS
        SELECT ifnull((SELECT max(changed) * 1000 FROM meters), began_ms) AS sure_ms FROM ledger;";

const TOTALS: &str = "sent_bytes, sent_packets, received_bytes, received_packets";

/// No sum of two overflows, whatever a host says.
const MAX_TOTAL: u64 = 1 << 61;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grouping {
    Project,
    Port,
    Address,
}

pub struct Selection {
    pub by: Grouping,
    pub project: Option<String>,
    pub port: Option<Uuid>,
    pub address: Option<String>,
}

/// Counts from before then are missing.
pub fn counted_since(db: &Connection) -> Result<Timestamp> {
    let start: Option<i64> =
        db.query_row("SELECT max(ms) FROM late_starts", [], |row| row.get(0))?;
    Ok(Timestamp::from_millisecond(start.unwrap_or(began_ms(db)?))?)
}

/// Notes whether each host has answered a reading. `since` is the time of the reading before.
pub fn note_silences(
    db: &Connection,
    hosts: &[(Enrolment, bool)],
    (since, until): (Timestamp, Timestamp),
) -> Result<()> {
    let mut end = db.prepare(&format!("DELETE FROM silences WHERE {SAME_HOST}"))?;
    let mut extend = db.prepare(&format!(
        "INSERT INTO silences VALUES (?1, ?2, ?3, min(?4, ifnull((SELECT at FROM readings WHERE {SAME_HOST}), ?4)), ?5)
         ON CONFLICT DO UPDATE SET since = min(since, ?4), until = ?5",
    ))?;
    for (host, has_answered) in hosts {
        let key @ (id, name, retirements) = host.key();
        match has_answered {
            true => end.execute(key)?,
            false => {
                extend.execute((id, name, retirements, since.as_second(), until.as_second()))?
            }
        };
    }
    Ok(())
}

pub fn silent_hosts(db: &Connection, range: &Range) -> Result<Vec<String>> {
    let mut find = db.prepare(
        "SELECT name FROM silences WHERE since < ? AND until >= ? GROUP BY name ORDER BY min(host)",
    )?;
    let names =
        find.query_map([range.to, range.from].map(|it| it.as_second()), |row| row.get(0))?;
    Ok(names.collect::<Result<_, _>>()?)
}

/// The ports whose project is not known yet.
pub fn ports_of_nobody(db: &Connection) -> Result<Vec<Uuid>> {
    let mut find = db.prepare("SELECT DISTINCT port FROM series WHERE project = ''")?;
    let ports = find.query_map([], |row| row.get::<_, String>(0))?;
    ports.map(|port| Ok(port?.parse()?)).collect()
}

pub fn set_projects(db: &Connection, projects: HashMap<Uuid, String>) -> Result<()> {
    let mut set = db.prepare("UPDATE series SET project = ? WHERE port = ? AND +project = ''")?;
    for (port, project) in projects {
        set.execute((project, port.to_string()))?;
    }
    Ok(())
}

fn began_ms(db: &Connection) -> Result<i64> {
    Ok(db.query_row("SELECT began_ms FROM ledger", [], |row| row.get(0))?)
}

/// A row's first column, and the four after it.
fn series_and_totals(row: &Row<'_>) -> rusqlite::Result<(i64, [u64; 4])> {
    Ok((row.get(0)?, [row.get(1)?, row.get(2)?, row.get(3)?, row.get(4)?]))
}

/// Reading the meters began at `began`, and `took` so long. A new series has no project yet.
pub fn add(
    db: &Connection,
    mut meters: Vec<Meter>,
    began: Reading,
    took: Duration,
) -> Result<Time> {
    let mut rises = Vec::new();
    let (at, time @ Time { sure, latest, has_gone_back }) =
        (began.time_of_day, setback::advance(db, began, &mut rises)?);
    let (forgotten, read_by) = (Unit::Day.kept_since(sure), at + took);
    // The ledger has not grown younger with the time of day.
    let aged_until = if has_gone_back { latest + began.uptime + took } else { read_by };
    let ledger_age_ms = aged_until.as_millisecond() - began_ms(db)?;
    let known_since = if has_gone_back { Unit::Day.kept_since(latest) } else { forgotten };
    let known_for_ms =
        ledger_age_ms.min(aged_until.as_millisecond() - known_since.as_millisecond());
    let mut find = db.prepare(&format!("SELECT series, {TOTALS} FROM meters WHERE id = ?"))?;
    let mut save = db.prepare("INSERT OR REPLACE INTO meters VALUES (?, ?, ?, ?, ?, ?, ?)")?;
    let mut find_series = db.prepare("SELECT id FROM series WHERE port = ? AND address = ?")?;
    let mut add_series = db.prepare("INSERT INTO series VALUES (NULL, '', ?, ?)")?;
    // Each table is walked in the order of its key.
    meters.sort_unstable_by_key(|it| it.id);
    for Meter { id, port, scope, age_ms, totals, .. } in meters {
        let (id, totals @ [a, b, c, d]) = (id.cast_signed(), totals.map(|it| it.min(MAX_TOTAL)));
        let (series, before) = match find.query_row([id], series_and_totals).optional()? {
            Some((_, before)) if (0..4).all(|at| totals[at] <= before[at]) => continue,
            Some(known) => known,
            None => {
                let key = (port.to_string(), address_of(scope));
                let series =
                    match find_series.query_row((&key.0, &key.1), |row| row.get(0)).optional()? {
                        Some(series) => series,
                        None => add_series.insert(key)?,
                    };
                if age_ms.cast_signed() > ledger_age_ms {
                    db.execute(
                        "INSERT OR IGNORE INTO late_starts VALUES (?)",
                        [read_by.as_millisecond()],
                    )?;
                }
                // What an older meter shows may have been billed already, from a ledger that is lost.
                (series, if age_ms.cast_signed() <= known_for_ms { [0; 4] } else { totals })
            }
        };
        save.execute((id, series, latest.as_second(), a, b, c, d))?;
        rises.push((series, [0, 1, 2, 3].map(|at| totals[at].saturating_sub(before[at]))));
    }
    rises.retain(|(_, rise)| *rise != [0; 4]);
    setback::note(db, &rises, at)?;
    rises.sort_unstable();
    for unit in Unit::ALL {
        let expired = db.execute(
            "DELETE FROM usage WHERE unit = ? AND start < ?",
            (unit as u8, unit.kept_since(sure).as_second()),
        )?;
        let start = unit.around(at)?.0.as_second();
        rises.iter().try_for_each(|&rise| raise(db, (unit as u8, start), rise))?;
        if unit == Unit::Month && expired > 0 {
            let used = "SELECT series FROM usage WHERE unit = ? UNION SELECT series FROM meters";
            db.execute(&format!("DELETE FROM series WHERE id NOT IN ({used})"), [unit as u8])?;
        }
    }
    db.execute("DELETE FROM meters WHERE changed < ?", [forgotten.as_second()])?;
    Ok(time)
}

fn raise(
    db: &Connection,
    (unit, start): (u8, i64),
    (series, [a, b, c, d]): (i64, [u64; 4]),
) -> Result<()> {
    static SQL: LazyLock<String> =
        LazyLock::new(|| format!("INSERT INTO usage VALUES (?, ?, ?, ?, ?, ?, ?) {}", or_add()));
    db.prepare_cached(&SQL)?.execute((unit, start, series, a, b, c, d))?;
    Ok(())
}

/// Ends an `INSERT` of totals.
fn or_add() -> String {
    let sum = |it| format!("{it} = min({it} + excluded.{it}, {MAX_TOTAL})");
    format!("ON CONFLICT DO UPDATE SET {}", Vec::from_iter(TOTALS.split(", ").map(sum)).join(", "))
}

fn address_of(scope: Scope) -> String {
    match scope {
        Scope::Inside => String::new(),
        Scope::Ipv4(address) => address.to_string(),
        Scope::Ipv6 => "ipv6".to_owned(),
    }
}

pub fn report(db: &Connection, range: &Range, selection: &Selection) -> Result<Vec<UsageRow>> {
    let Selection { by, project, port, address } = selection;
    let filters = [
        ("project", project.clone()),
        ("port", port.map(|it| it.to_string())),
        ("address", address.clone()),
    ];
    let (tests, values): (Vec<_>, Vec<_>) = filters
        .into_iter()
        .filter_map(|(column, value)| Some((format!("{column} = ?"), value?)))
        .unzip();
    let chosen = match tests.join(" AND ") {
        tests if tests.is_empty() => tests,
        tests => format!("AND series IN (SELECT id FROM series WHERE {tests})"),
    };
    let add = |sum: &mut [u64; 4], more: [u64; 4]| {
        *sum = [0, 1, 2, 3].map(|at| sum[at].saturating_add(more[at]))
    };

    let mut sums = HashMap::<i64, [u64; 4]>::new();
    for &(unit, start) in &range.periods {
        let (unit, start) = (unit as u8, start.as_second());
        let mut read = db.prepare(&format!(
            "SELECT series, {TOTALS} FROM usage WHERE unit = {unit} AND start = {start} {chosen}"
        ))?;
        for row in read.query_map(rusqlite::params_from_iter(&values), series_and_totals)? {
            let (series, totals) = row?;
            add(sums.entry(series).or_default(), totals);
        }
    }
    let mut describe = db.prepare("SELECT project, port, address FROM series WHERE id = ?")?;
    let mut rows = BTreeMap::<_, [[u64; 4]; 2]>::new();
    for (series, totals) in BTreeMap::from_iter(sums) {
        let (project, port, address): (String, String, String) =
            describe.query_row([series], |row| row.try_into())?;
        let is_outside = !address.is_empty();
        let key = match by {
            Grouping::Project => (project, None, None),
            Grouping::Port => (project, Some(port.parse()?), None),
            Grouping::Address if is_outside => (project, None, Some(address)),
            Grouping::Address => continue,
        };
        add(&mut rows.entry(key).or_default()[usize::from(is_outside)], totals);
    }
    let row = |((project, port, address), [inside, outside]): (_, [[u64; 4]; 2])| UsageRow {
        project,
        port,
        address,
        inside: inside.into(),
        outside: outside.into(),
    };
    Ok(rows.into_iter().map(row).collect())
}
