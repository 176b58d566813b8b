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
    archive::{self, Pace},
    assignments,
    clock::{self, Reading},
    coverage::{self, Reach},
    database,
    lingering::{self, Ending},
    room,
};

/// `eras` has those of an assignment's start and end, unless both are the first. Triggers fill it, also during a rollback.
/// A port is in `deleted_ports` from when it is first seen, without an end, since this server may miss its deletion.
/// `imported_ports` has the id that clients know, by the one that hosts do.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS assignments (prefix TEXT, holder TEXT, json TEXT, since INTEGER, until INTEGER);
    CREATE INDEX IF NOT EXISTS by_prefix ON assignments (prefix, since);
    CREATE INDEX IF NOT EXISTS by_end ON assignments (until, holder);
    CREATE TABLE IF NOT EXISTS eras (assignment INTEGER PRIMARY KEY, first INTEGER, last INTEGER);
    CREATE TRIGGER IF NOT EXISTS first_era AFTER INSERT ON assignments
        BEGIN INSERT OR REPLACE INTO eras SELECT new.rowid, number, number FROM era WHERE number > 0; END;
    CREATE TRIGGER IF NOT EXISTS last_era AFTER UPDATE OF until ON assignments
        BEGIN INSERT INTO eras SELECT new.rowid, 0, number FROM era WHERE number > 0 ON CONFLICT DO UPDATE SET last = excluded.last; END;
    CREATE TRIGGER IF NOT EXISTS forget_eras AFTER DELETE ON assignments
        BEGIN DELETE FROM eras WHERE assignment = old.rowid; END;
    CREATE TABLE IF NOT EXISTS deleted_ports (port TEXT PRIMARY KEY, project TEXT, until INTEGER);
    CREATE INDEX IF NOT EXISTS by_deletion ON deleted_ports (until);
    CREATE TABLE IF NOT EXISTS imported_ports (port TEXT PRIMARY KEY, shown TEXT);
    CREATE INDEX IF NOT EXISTS by_shown ON imported_ports (shown);
    CREATE TRIGGER IF NOT EXISTS forget_import AFTER DELETE ON deleted_ports
        BEGIN DELETE FROM imported_ports WHERE port = old.port; END;
    CREATE TABLE IF NOT EXISTS lingering (prefix TEXT, json TEXT, since INTEGER, ended INTEGER,
        revision INTEGER, host INTEGER, until INTEGER);
    CREATE INDEX IF NOT EXISTS lingering_by_prefix ON lingering (prefix);
    CREATE INDEX IF NOT EXISTS lingering_by_end ON lingering (until);
    CREATE TABLE IF NOT EXISTS clock AS
        SELECT ifnull(max(until), CAST(unixepoch('subsec') * 1000 AS INTEGER)) AS sure_ms FROM coverage;";

pub fn schema() -> String {
    [coverage::SCHEMA, SCHEMA, archive::SCHEMA, room::SCHEMA].concat()
}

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
        coverage::interrupt(db)?;
    }
    for Sample { view, clocks, stale, follows_gap } in samples {
        if follows_gap {
            coverage::interrupt(db)?;
        }
        let (sure, at) = (clock::advance(db, clocks)?.sure, clocks.time_of_day.as_millisecond());
        coverage::enter(db, at)?;
        if logged.is_none() {
            end_those_gone(db, &view, at)?;
        }
        log_changes(db, (&logged.take().unwrap_or_default(), &view), at)?;
        let view = logged.insert(view);
        if let Some(stale) = stale {
            coverage::extend(db, view.revision().0, at - stale.as_millis() as i64, at)?;
            lingering::confirm(db, view, at)?;
            expire(db, sure.as_millisecond() - i64::from(days) * 86_400_000)?;
        }
    }
    Ok(())
}

/// Does a little of the work that keeps the file under `max_bytes`. Returns whether there is more to do.
pub fn make_room(db: &Connection, max_bytes: u64, pace: Pace, now: Timestamp) -> Result<bool> {
    let sure: i64 = db.query_row("SELECT sure_ms FROM clock", [], |row| row.get(0))?;
    let forced = room::forced_expiry(db, max_bytes)?;
    forced.map(|before| expire(db, before)).transpose()?;
    // A file that release 0.4.0 has filled has no page for a first block.
    db.execute_batch(&database::limit(max_bytes + max_bytes / 16))?;
    let has_more = archive::step(db, sure.min(now.as_millisecond()), pace)?;
    db.execute_batch(&database::limit(max_bytes))?;
    Ok(has_more || forced.is_some())
}

fn expire(db: &Connection, before: i64) -> Result<()> {
    coverage::expire(db, before)?;
    archive::expire(db, before)?;
    // A slow clock may have dated its end.
    db.execute(
        "DELETE FROM assignments WHERE until < ? AND NOT EXISTS (SELECT 1 FROM eras, former_coverage
            WHERE assignment = assignments.rowid AND era >= first AND era < last)",
        [before],
    )?;
    for table in ["deleted_ports", "lingering"] {
        db.execute(&format!("DELETE FROM {table} WHERE until < ?"), [before])?;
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
            set(db, resource, Vec::new(), &Ending { at, revision: view.revision(), hosts: None })?;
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
                let hosts_of = |port| view.possible_hosts(tenant, port).collect();
                let hosts = old.resource(id).map(|_| old.get(id).map(hosts_of).unwrap_or_default());
                set(
                    db,
                    new.object_ref(id),
                    held,
                    &Ending { at, revision: view.revision(), hosts },
                )?;
            }
            if old.resource(id).is_none() && new.get::<Port>(id).is_some() {
                db.prepare_cached(
                    "INSERT INTO deleted_ports VALUES (?, ?, NULL) ON CONFLICT DO UPDATE SET until = NULL WHERE until NOT NULL",
                )?
                .execute((new.object_ref(id).uuid().to_string(), new.project_of(id)))?;
                if let Some(shown) = new.imported_as(id) {
                    db.prepare_cached("INSERT OR IGNORE INTO imported_ports VALUES (?, ?)")?
                        .execute([new.object_ref(id).uuid(), shown].map(|it| it.to_string()))?;
                }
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
    ending: &Ending,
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
            coverage::note_change(db, at)?;
            begin.execute((it.prefix.to_string(), &holder, json, at))?;
        }
    }
    for row in open.into_values() {
        db.prepare_cached("UPDATE assignments SET until = ? WHERE rowid = ?")?
            .execute((at, row))?;
        coverage::note_change(db, at)?;
        room::note_ending(db, at)?;
        lingering::begin(db, row, ending)?;
    }
    Ok(())
}

pub fn projects_of_deleted(db: &Connection, ports: Vec<Uuid>) -> Result<HashMap<Uuid, String>> {
    let (mut find, mut all) =
        (db.prepare("SELECT project FROM deleted_ports WHERE port = ?1 OR port IN (SELECT port FROM imported_ports WHERE shown = ?1)")?, HashMap::new());
    for port in ports {
        all.extend(find.query_row([port.to_string()], |row| Ok((port, row.get(0)?))).optional()?);
    }
    Ok(all)
}

/// Whether the log has come as far as the end of that window.
pub fn has_reached(db: &Connection, question: Question) -> Result<bool> {
    coverage::has_reached(db, question.window().1)
}

/// The ids by which clients knew those of these ports that were imported.
pub fn shown_ids(db: &Connection, ports: BTreeSet<Uuid>) -> Result<HashMap<Uuid, Uuid>> {
    let (mut find, mut all) =
        (db.prepare("SELECT shown FROM imported_ports WHERE port = ?")?, HashMap::new());
    for port in ports {
        if let Some(shown) =
            find.query_row([port.to_string()], |row| row.get::<_, String>(0)).optional()?
        {
            all.insert(port, shown.parse()?);
        }
    }
    Ok(all)
}

/// It is certain only if one era has the whole window, and no other says otherwise.
pub fn whois(db: &Connection, question: Question) -> Result<Whois> {
    let (mut eras, at) = (Vec::new(), format!("{:.3}", question.at));
    for reach in coverage::of(db, question.window())? {
        let (certain, holders) = in_era(db, question, &reach)?;
        eras.push(Whois { at: at.clone(), certain, holders });
    }
    let agree = eras.iter().all(|it| it.names_the_same_as(&eras[0]));
    let certain = agree && eras.iter().any(|it| it.certain);
    Ok(Whois { at, certain, holders: Whois::holders_of(eras) })
}

fn in_era(db: &Connection, question: Question, reach: &Reach) -> Result<(bool, Vec<Holder>)> {
    let (Question { address, port, .. }, (earliest, _)) = (question, question.window());
    let mut find = db.prepare(
        "SELECT json, since, until FROM assignments LEFT JOIN eras ON assignment = assignments.rowid
         WHERE prefix = ?1 AND (ifnull(first, 0), since) <= (?2, ?3)
         AND (until IS NULL OR (ifnull(last, 0), until) >= (?2, ?4))",
    )?;
    let (mut holders, mut former) = (Vec::new(), Vec::new());
    let prefixes =
        Vec::from_iter(std::iter::successors(Some(IpNet::from(address)), IpNet::supernet));
    for it in archive::find(db, &prefixes, reach.era, (earliest, reach.latest))? {
        holders.push(dated(it.assignment, it.since, Some(it.until))?);
    }
    for prefix in prefixes {
        let values = (prefix.to_string(), reach.era, reach.latest, earliest);
        for row in find.query_map(values, |row| row.try_into())? {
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
    let certain = reach.is_whole && former.is_empty();
    holders.extend(former);
    Ok((certain, holders))
}

fn holder((json, since, until): (String, i64, Option<i64>)) -> Result<Holder> {
    dated(serde_json::from_str(&json)?, since, until)
}

fn dated(assignment: Assignment, since: i64, until: Option<i64>) -> Result<Holder> {
    let text = |ms| Timestamp::from_millisecond(ms).map(|it| format!("{it:.3}"));
    Ok(Holder { assignment, since: text(since)?, until: until.map(text).transpose()? })
}
