//! The log of who had which public address and ports, and when. Times are Unix milliseconds.

use std::{
    collections::{BTreeSet, HashMap},
    net::IpAddr,
    sync::Arc,
};

use anyhow::Result;
use ipnet::IpNet;
use jiff::Timestamp;
use meshgate_model::ObjectRef;
use meshgate_neutron::{Tenant, state::Port};
use meshgate_wire::ledger::{Assignment, Holder, Whois};
use meshgate_writer::View;
use rusqlite::{Connection, OptionalExtension};
use uuid::Uuid;

use super::assignments;

/// `coverage` has the times in which this server was following the store.
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS assignments (prefix TEXT, holder TEXT, json TEXT, since INTEGER, until INTEGER);
    CREATE INDEX IF NOT EXISTS by_prefix ON assignments (prefix, since);
    CREATE INDEX IF NOT EXISTS by_end ON assignments (until, holder);
    CREATE TABLE IF NOT EXISTS coverage (since INTEGER PRIMARY KEY, until INTEGER);
    CREATE TABLE IF NOT EXISTS deleted_ports (port TEXT PRIMARY KEY, project TEXT, until INTEGER);
    CREATE INDEX IF NOT EXISTS by_deletion ON deleted_ports (until);";

/// Heartbeats that are further apart have a gap between them.
const MAX_SILENCE_MS: i64 = 4_000;

pub struct Sample {
    pub view: Arc<View>,
    pub at: Timestamp,
    /// The store has just confirmed it.
    pub is_current: bool,
}

#[derive(Clone, Copy)]
pub struct Question {
    pub address: IpAddr,
    pub port: Option<u16>,
    pub at: Timestamp,
    /// How wrong that time may be.
    pub within_s: u32,
}

/// `logged` is the view that the log stands at, if that is known.
pub fn log(
    db: &Connection,
    mut logged: Option<Arc<View>>,
    samples: Vec<Sample>,
    days: u16,
) -> Result<()> {
    for Sample { view, at, is_current } in samples {
        let at = at.as_millisecond();
        if logged.is_none() {
            end_those_gone(db, &view, at)?;
        }
        log_changes(db, (&logged.unwrap_or_default(), &view), at)?;
        logged = Some(view);
        if is_current {
            let last = "UPDATE coverage SET until = ?1
                WHERE since = (SELECT max(since) FROM coverage) AND ?1 - until BETWEEN 0 AND ?2";
            if db.execute(last, (at, MAX_SILENCE_MS))? == 0 {
                db.execute("INSERT OR IGNORE INTO coverage VALUES (?1, ?1)", [at])?;
            }
            for table in ["assignments", "coverage", "deleted_ports"] {
                db.execute(
                    &format!("DELETE FROM {table} WHERE until < ?"),
                    [at - i64::from(days) * 86_400_000],
                )?;
            }
            db.execute(
                "UPDATE coverage SET since = ?1 WHERE since < ?1",
                [at - i64::from(days) * 86_400_000],
            )?;
        }
    }
    Ok(())
}

/// Catches up with what has ended while nothing was logged.
fn end_those_gone(db: &Connection, view: &View, at: i64) -> Result<()> {
    let mut open = db.prepare("SELECT holder FROM assignments WHERE until IS NULL")?;
    for holder in open.query_map([], |row| row.get(0))?.collect::<Result<BTreeSet<String>, _>>()? {
        let resource = ObjectRef::from_uuid(holder.parse()?).unwrap_or_default();
        let held = view.tenant(resource.tenant).map(|it| assignments::of(it, resource.id));
        if held.is_none_or(|it| it.is_empty()) {
            set(db, resource, Vec::new(), at)?;
        }
    }
    Ok(())
}

fn log_changes(db: &Connection, (earlier, view): (&View, &View), at: i64) -> Result<()> {
    for tenant in view.differences(earlier) {
        let none = Tenant::new(tenant);
        let [old, new] = [earlier, view].map(|it| it.tenant(tenant).unwrap_or(&none));
        for id in new.differences(old) {
            let held = assignments::of(new, id);
            if held != assignments::of(old, id) {
                set(db, new.object_ref(id), held, at)?;
            }
            if old.get::<Port>(id).is_some() && new.resource(id).is_none() {
                let mut insert =
                    db.prepare_cached("INSERT OR REPLACE INTO deleted_ports VALUES (?, ?, ?)")?;
                // Under the id that its host's meters have, even if it was imported.
                insert.execute((old.object_ref(id).uuid().to_string(), old.project_of(id), at))?;
            }
        }
    }
    Ok(())
}

/// Ends what the resource no longer has, and begins what is new.
fn set(db: &Connection, resource: ObjectRef, mut held: Vec<Assignment>, at: i64) -> Result<()> {
    let holder = resource.uuid().to_string();
    let mut open = db
        .prepare_cached("SELECT json, rowid FROM assignments WHERE until IS NULL AND holder = ?")?;
    let mut open: HashMap<String, i64> =
        open.query_map([&holder], |row| row.try_into())?.collect::<Result<_, _>>()?;
    held.dedup();
    for it in held {
        let json = serde_json::to_string(&it)?;
        if open.remove(&json).is_none() {
            let mut begin =
                db.prepare_cached("INSERT INTO assignments VALUES (?, ?, ?, ?, NULL)")?;
            begin.execute((it.prefix.to_string(), &holder, json, at))?;
        }
    }
    for row in open.into_values() {
        db.prepare_cached("UPDATE assignments SET until = ? WHERE rowid = ?")?
            .execute((at, row))?;
    }
    Ok(())
}

pub fn projects_of_deleted(db: &Connection, ports: Vec<Uuid>) -> Result<HashMap<Uuid, String>> {
    let (mut find, mut all) =
        (db.prepare("SELECT project FROM deleted_ports WHERE port = ?")?, HashMap::new());
    for port in ports {
        all.extend(find.query_row([port.to_string()], |row| Ok((port, row.get(0)?))).optional()?);
    }
    Ok(all)
}

pub fn whois(db: &Connection, Question { address, port, at, within_s }: Question) -> Result<Whois> {
    let (time, slack) = (at.as_millisecond(), 1_000 * i64::from(within_s));
    let bound =
        |sql: &str, time: i64| db.query_row(sql, [time], |row| row.get::<_, Option<i64>>(0));
    let covered_until = |time| bound("SELECT max(until) FROM coverage WHERE since <= ?", time);
    let resumed = |time| bound("SELECT min(since) FROM coverage WHERE until >= ?", time);
    let is_ongoing = |until: i64| Timestamp::now().as_millisecond() <= until + MAX_SILENCE_MS;
    let is_last = resumed(time)?.is_none();
    let certain =
        covered_until(time)?.is_some_and(|until| time <= until || is_last && is_ongoing(until));
    // What began in a gap is logged with the time of the gap's end. Before the log began, nothing is known.
    let gap_ends = covered_until(time + slack)?.and(resumed(time + slack)?);
    let (earliest, latest) = (time - slack, gap_ends.unwrap_or_default().max(time + slack));

    let mut find = db.prepare(
        "SELECT json, since, until FROM assignments
         WHERE prefix = ? AND since <= ? AND (until IS NULL OR until >= ?) ORDER BY since",
    )?;
    let mut holders = Vec::new();
    for prefix in std::iter::successors(Some(IpNet::from(address)), IpNet::supernet) {
        for row in find.query_map((prefix.to_string(), latest, earliest), |row| row.try_into())? {
            let (json, since, until): (String, i64, Option<i64>) = row?;
            let assignment: Assignment = serde_json::from_str(&json)?;
            if assignment
                .ports
                .zip(port)
                .is_none_or(|((first, last), it)| (first..=last).contains(&it))
            {
                let text = |ms| Timestamp::from_millisecond(ms).map(|it| format!("{it:.3}"));
                holders.push(Holder {
                    assignment,
                    since: text(since)?,
                    until: until.map(text).transpose()?,
                });
            }
        }
    }
    holders.sort_by(|a, b| a.since.cmp(&b.since));
    Ok(Whois { at: format!("{at:.3}"), certain, holders })
}
