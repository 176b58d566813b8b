//! The log of who had which public address and ports, and when. Times are Unix milliseconds.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeSet, HashMap},
    net::IpAddr,
    sync::Arc,
    time::Duration,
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

use super::{
    assignments,
    clock::{self, Reading, Time},
    lingering::{self, Ending},
};

/// `coverage` has the times in which this server was following the store, and `covered` the revision at their end.
/// A port is in `deleted_ports` from when it is first seen, without an end, since this server may miss its deletion.
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS assignments (prefix TEXT, holder TEXT, json TEXT, since INTEGER, until INTEGER);
    CREATE INDEX IF NOT EXISTS by_prefix ON assignments (prefix, since);
    CREATE INDEX IF NOT EXISTS by_end ON assignments (until, holder);
    CREATE TABLE IF NOT EXISTS coverage (since INTEGER PRIMARY KEY, until INTEGER);
    CREATE TABLE IF NOT EXISTS deleted_ports (port TEXT PRIMARY KEY, project TEXT, until INTEGER);
    CREATE INDEX IF NOT EXISTS by_deletion ON deleted_ports (until);
    CREATE TABLE IF NOT EXISTS lingering (prefix TEXT, json TEXT, since INTEGER, ended INTEGER,
        revision INTEGER, host INTEGER, until INTEGER);
    CREATE INDEX IF NOT EXISTS lingering_by_prefix ON lingering (prefix);
    CREATE INDEX IF NOT EXISTS lingering_by_end ON lingering (until);
    CREATE TABLE IF NOT EXISTS covered AS SELECT NULL AS revision, NULL AS until;
    CREATE TABLE IF NOT EXISTS clock AS
        SELECT ifnull(max(until), CAST(unixepoch('subsec') * 1000 AS INTEGER)) AS sure_ms FROM coverage;";

/// Confirmations that are further apart have a gap between them.
const MAX_SILENCE_MS: i64 = 4_000;

pub struct Sample {
    pub view: Arc<View>,
    pub clocks: Reading,
    /// How long ago the store last confirmed that this server had every change, if that was asked.
    pub stale: Option<Duration>,
    /// Some transactions since the last sample are left out.
    pub follows_gap: bool,
}

#[derive(Clone, Copy)]
pub struct Question {
    pub address: IpAddr,
    pub port: Option<u16>,
    pub at: Timestamp,
    /// How wrong that time may be.
    pub within_s: u32,
    pub asked: Timestamp,
}

impl Question {
    /// The times that it is about. Nobody has had an address in the future.
    fn window(&self) -> (i64, i64) {
        let (time, slack) = (self.at.as_millisecond(), 1_000 * i64::from(self.within_s));
        let latest = (time + slack).min(self.asked.as_millisecond());
        ((time - slack).min(latest), latest)
    }
}

/// `logged` is the view that the log stands at, if that is known.
pub fn log(
    db: &Connection,
    mut logged: Option<Arc<View>>,
    samples: Vec<Sample>,
    days: u16,
) -> Result<()> {
    if logged.is_none() || clock::is_just_opened(db)? {
        logged = None;
        db.execute("UPDATE opening SET covered_until = NULL", [])?;
    }
    for Sample { view, clocks, stale, follows_gap } in samples {
        if follows_gap {
            db.execute("UPDATE opening SET covered_until = NULL", [])?;
        }
        let Time { sure, has_gone_back, .. } = clock::advance(db, clocks)?;
        let at = clocks.time_of_day.as_millisecond();
        if !has_gone_back {
            take_back_future(db, sure.as_millisecond(), at)?;
        }
        if logged.is_none() {
            end_those_gone(db, &view, at)?;
        }
        log_changes(db, (&logged.take().unwrap_or_default(), &view), at)?;
        let view = logged.insert(view);
        if let Some(stale) = stale.filter(|_| !has_gone_back) {
            cover(db, view.revision().0, at - stale.as_millis() as i64, at)?;
            lingering::confirm(db, view, at)?;
            let expired = sure.as_millisecond() - i64::from(days) * 86_400_000;
            for table in ["assignments", "coverage", "deleted_ports", "lingering"] {
                db.execute(&format!("DELETE FROM {table} WHERE until < ?"), [expired])?;
            }
            db.execute("UPDATE coverage SET since = ?1 WHERE since < ?1", [expired])?;
        }
    }
    Ok(())
}

/// After a gap the log is whole only from `now`, which is the time that it gives to what it had missed.
/// But a time in which the store has not changed is no gap.
fn cover(db: &Connection, revision: u64, confirmed: i64, now: i64) -> Result<()> {
    let covered: Option<i64> =
        db.query_row("SELECT covered_until FROM opening", [], |row| row.get(0))?;
    let same = "SELECT revision IS ? AND until IS (SELECT until FROM coverage ORDER BY since DESC) FROM covered";
    let is_unchanged: bool = db.query_row(same, [revision], |row| row.get(0))?;
    if covered >= Some(confirmed) || now - confirmed > MAX_SILENCE_MS {
        return Ok(());
    }
    let until: i64 = if is_unchanged || covered >= Some(confirmed - MAX_SILENCE_MS) {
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

/// Once the time of day has been set back, what it had dated too late counts as having happened in a gap.
fn take_back_future(db: &Connection, sure: i64, now: i64) -> Result<()> {
    let last = "SELECT until FROM coverage ORDER BY since DESC LIMIT 1";
    if db.query_row(last, [], |row| row.get(0)).optional()? > Some(now) {
        db.execute("DELETE FROM coverage WHERE since >= ?", [now])?;
        let redate = "UPDATE assignments SET since = min(since, ?1), until = min(until, ?1) WHERE since > ?1 OR until > ?1";
        let end = if db.execute(redate, [now])? > 0 { sure - 1 } else { now };
        db.execute("UPDATE coverage SET until = max(since, ?1 - 1) WHERE until >= ?1", [end])?;
        db.execute("UPDATE covered SET until = ? - 1", [now])?;
        db.execute("UPDATE opening SET covered_until = NULL", [])?;
    }
    Ok(())
}

/// Catches up with what has ended while nothing was logged.
fn end_those_gone(db: &Connection, view: &View, at: i64) -> Result<()> {
    // Of the ports that existed, a log of 0.3.0 has only those with a public address.
    db.execute(
        "INSERT OR IGNORE INTO deleted_ports SELECT holder, json ->> 'project', NULL FROM assignments WHERE until IS NULL",
        [],
    )?;
    let mut ports = db.prepare("SELECT port FROM deleted_ports WHERE until IS NULL")?;
    for port in ports.query_map([], |row| row.get(0))?.collect::<Result<Vec<String>, _>>()? {
        let ObjectRef { tenant, id } = ObjectRef::from_uuid(port.parse()?).unwrap_or_default();
        if view.tenant(tenant).is_none_or(|it| it.get::<Port>(id).is_none()) {
            db.prepare_cached("UPDATE deleted_ports SET until = ? WHERE port = ?")?
                .execute((at, port))?;
        }
    }
    let mut open = db.prepare("SELECT holder FROM assignments WHERE until IS NULL")?;
    for holder in open.query_map([], |row| row.get(0))?.collect::<Result<BTreeSet<String>, _>>()? {
        let resource = ObjectRef::from_uuid(holder.parse()?).unwrap_or_default();
        let held = view.tenant(resource.tenant).map(|it| assignments::of(it, resource.id));
        if held.is_none_or(|it| it.is_empty()) {
            set(db, resource, Vec::new(), Ending { at, revision: view.revision(), host: None })?;
        }
    }
    Ok(())
}

fn log_changes(db: &Connection, (earlier, view): (&View, &View), at: i64) -> Result<()> {
    for tenant in view.differences(earlier) {
        let none = Tenant::new(tenant);
        let [old, new] = [earlier, view].map(|it| it.tenant(tenant).unwrap_or(&none));
        let mut ids = BTreeSet::from_iter(new.differences(old));
        let both = ids.iter().flat_map(|&id| [old, new].map(|it| assignments::dependants(it, id)));
        ids.extend(Vec::from_iter(both.flatten()));
        for id in ids {
            let held = assignments::of(new, id);
            if held != assignments::of(old, id) {
                let host =
                    old.get::<Port>(id).and_then(|it| it.object.binding).map(|it| it.host.id);
                set(db, new.object_ref(id), held, Ending { at, revision: view.revision(), host })?;
            }
            if old.resource(id).is_none() && new.get::<Port>(id).is_some() {
                db.prepare_cached(
                    "INSERT INTO deleted_ports VALUES (?, ?, NULL) ON CONFLICT DO UPDATE SET until = NULL WHERE until NOT NULL",
                )?
                .execute((new.object_ref(id).uuid().to_string(), new.project_of(id)))?;
            } else if old.get::<Port>(id).is_some() && new.resource(id).is_none() {
                let mut insert =
                    db.prepare_cached("INSERT OR REPLACE INTO deleted_ports VALUES (?, ?, ?)")?;
                // If it was imported, its host's meters have another id than the one that was shown.
                for port in BTreeSet::from([old.object_ref(id).uuid(), old.uuid(id)]) {
                    insert.execute((port.to_string(), old.project_of(id), at))?;
                }
            }
        }
    }
    Ok(())
}

/// Ends what the resource no longer has, and begins what is new.
fn set(
    db: &Connection,
    resource: ObjectRef,
    mut held: Vec<Assignment>,
    ending: Ending,
) -> Result<()> {
    let (holder, at) = (resource.uuid().to_string(), ending.at);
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
        lingering::begin(db, row, ending)?;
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

/// Whether the log has come as far as the end of that window.
pub fn has_reached(db: &Connection, question: Question) -> Result<bool> {
    let any = "SELECT EXISTS (SELECT 1 FROM coverage WHERE until >= ?)";
    Ok(db.query_row(any, [question.window().1], |row| row.get(0))?)
}

pub fn whois(db: &Connection, question: Question) -> Result<Whois> {
    let (Question { address, port, at, .. }, (earliest, end)) = (question, question.window());
    let bound =
        |sql: &str, time: i64| db.query_row(sql, [time], |row| row.get::<_, Option<i64>>(0));
    let covered_until = |time| bound("SELECT max(until) FROM coverage WHERE since <= ?", time);
    let resumed = bound("SELECT min(since) FROM coverage WHERE until >= ?", end)?;
    let certain = covered_until(earliest)? >= Some(end);
    // What began in a gap is logged with the time of the gap's end. Before the log began, nothing is known.
    let latest = covered_until(end)?.and(resumed).unwrap_or_default().max(end);

    let mut find = db.prepare(
        "SELECT json, since, until FROM assignments
         WHERE prefix = ? AND since <= ? AND (until IS NULL OR until >= ?) ORDER BY since",
    )?;
    let (mut holders, mut former) = (Vec::new(), Vec::new());
    for prefix in std::iter::successors(Some(IpNet::from(address)), IpNet::supernet) {
        for row in find.query_map((prefix.to_string(), latest, earliest), |row| row.try_into())? {
            holders.push(holder(row?)?);
        }
        for row in lingering::at(db, prefix, earliest)? {
            former.push(holder(row)?);
        }
    }
    // A pair counts on its physical network, and gives no right to what the gateways carry.
    let is_carried = holders.iter().any(|it| assignments::passes_gateways(&it.assignment));
    let fits = |Holder { assignment: it, .. }: &Holder| {
        it.ports.zip(port).is_none_or(|((first, last), port)| (first..=last).contains(&port))
            && !(is_carried && it.kind == "address_pair")
    };
    holders.retain(fits);
    former.retain(|it| fits(it) && holders.iter().all(|own| own.assignment.id != it.assignment.id));
    let certain = certain && former.is_empty();
    holders.extend(former);
    holders.sort_by(|a, b| a.since.cmp(&b.since));
    Ok(Whois { at: format!("{at:.3}"), certain, holders })
}

fn holder((json, since, until): (String, i64, Option<i64>)) -> Result<Holder> {
    let text = |ms| Timestamp::from_millisecond(ms).map(|it| format!("{it:.3}"));
    let (assignment, until) = (serde_json::from_str(&json)?, until.map(text).transpose()?);
    Ok(Holder { assignment, since: text(since)?, until })
}
