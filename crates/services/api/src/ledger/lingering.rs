//! Assignments that the store has ended, and that agents may still act on. Times are Unix milliseconds.

use std::{cell::LazyCell, collections::HashMap};

use anyhow::Result;
use ipnet::IpNet;
use meshgate_model::{HostId, HostRole, Revision};
use meshgate_writer::View;
use rusqlite::Connection;

use super::assignments::passes_gateways;

/// Any change may take this long to reach the agents, which a question's usual window allows for.
const USUAL_DELAY_MS: i64 = 3_000;

/// Stands for every host.
const ANY_HOST: HostId = HostId(u64::MAX);

pub struct Ending {
    pub at: i64,
    pub revision: Revision,
    /// Those that may run its port. `None` if this server has missed its last state.
    pub hosts: Option<Vec<HostId>>,
}

/// For this row of `assignments`. It gets one for each host, or else one without any.
pub fn begin(db: &Connection, row: i64, Ending { at, revision, hosts }: &Ending) -> Result<()> {
    let copy = "INSERT INTO lingering SELECT prefix, json, since, ?, ?, ?, NULL FROM assignments WHERE rowid = ?";
    let hosts = hosts.as_deref().unwrap_or(&[ANY_HOST]);
    for host in hosts.iter().map(Some).chain(hosts.is_empty().then_some(None)) {
        db.prepare_cached(copy)?.execute((
            at,
            revision.0,
            host.map(|it| it.0.cast_signed()),
            row,
        ))?;
    }
    Ok(())
}

/// Ends those that their host knows of, or else every gateway that would have to carry them. A retired host is off.
pub fn confirm(db: &Connection, view: &View, now: i64) -> Result<()> {
    let by_each = LazyCell::new(|| {
        let hosts = view.hosts().filter(|(_, it)| it.role == HostRole::Host);
        let mut all = HashMap::<_, _>::from_iter(hosts.map(|(id, _)| (id, view.applied_by(id))));
        all.extend(all.values().copied().min().map(|least| (ANY_HOST, least)));
        all
    });
    // A restore may have given a host another id, and that host then acts on what it had under its former one.
    let by_others = LazyCell::new(|| match view.hosts_before_epoch().next() {
        Some(_) => Revision::ZERO,
        None => view.live_revision(),
    });
    let mut open = db.prepare_cached(
        "SELECT rowid, json, ended, revision, host FROM lingering WHERE until IS NULL",
    )?;
    let open: Vec<(i64, String, i64, u64, Option<i64>)> =
        open.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    for (row, json, ended, revision, host) in open {
        let is_carried = passes_gateways(&serde_json::from_str(&json)?);
        // Any host may send for a virtual IP, a load balancer or a subnet.
        let host = host.map(|it| HostId(it.cast_unsigned())).or(is_carried.then_some(ANY_HOST));
        let applied = host.map_or(view.live_revision(), |it| {
            by_each.get(&it).copied().unwrap_or_else(|| *by_others)
        });
        let is_known = applied.0 >= revision || is_carried && view.cleared_revision().0 >= revision;
        if is_known && now - ended <= USUAL_DELAY_MS {
            db.prepare_cached("DELETE FROM lingering WHERE rowid = ?")?.execute([row])?;
        } else if is_known {
            db.prepare_cached("UPDATE lingering SET until = ? WHERE rowid = ?")?
                .execute([now, row])?;
        }
    }
    Ok(())
}

/// Release 0.4.0 reads no archive, and after a rollback would be certain that nobody had an address that is in there.
/// So it is given a holder of every address that lingers until `time`. This release knows it by its revision.
pub fn doubt_until(db: &Connection, time: i64) -> Result<()> {
    for prefix in ["0.0.0.0/0", "::/0"] {
        let extend = "UPDATE lingering SET until = max(until, ?) WHERE prefix = ? AND revision < 0";
        if db.prepare_cached(extend)?.execute((time, prefix))? == 0 {
            let holder = serde_json::json!({"prefix": prefix, "kind": "archived", "project": "",
                "id": uuid::Uuid::nil(), "name": "only release 0.5.0 and later can tell", "device_id": ""});
            let insert = "INSERT INTO lingering VALUES (?, ?, 0, 0, -1, NULL, ?)";
            db.execute(insert, (prefix, holder.to_string(), time))?;
        }
    }
    Ok(())
}

/// Those that had ended before `time`, and may have been in use: each one's JSON, start and end.
pub fn at(db: &Connection, prefix: IpNet, time: i64) -> Result<Vec<(String, i64, Option<i64>)>> {
    let mut find = db.prepare_cached(
        "SELECT DISTINCT json, since, ended FROM lingering
         WHERE prefix = ?1 AND revision >= 0 AND ended < ?2 AND ifnull(until >= ?2, ended + ?3 < (SELECT max(until) FROM coverage))",
    )?;
    let rows = find.query_map((prefix.to_string(), time, USUAL_DELAY_MS), |row| row.try_into())?;
    Ok(rows.collect::<Result<_, _>>()?)
}
