//! Carries out an import's steps.

use meshgate_model::{Format, Id};
use serde_json::{Value, json};
use uuid::Uuid;

use super::inventory::{self, Standing};
use super::put::{self, collection_of};
use super::rehearsal::are_alike;
use super::{Attributes, Batch, CLOUD_PROJECT, Step};
use crate::http::{Fields, Result};
use crate::resources::{Call, View, ports::PORTS, routers::interfaces};
use crate::serve::require_size;
use crate::state::{ImportRecord, Key, Kind, Port, QuotaOverrides, bootstrap};
use crate::{Caller, Edit, Error, Request, Response, Role, sharing};

/// What a port cannot change while it is in use.
const IDENTITY: [&str; 2] = ["mac_address", "fixed_ips"];
const ROUTERS_IDENTITY: [&str; 4] = ["mac_address", "fixed_ips", "device_owner", "device_id"];

pub(crate) fn write(edit: &mut Edit<'_>, batch: &Batch<'_>) -> Result<Response> {
    batch.steps.iter().try_for_each(|step| carry_out(edit, batch, step))?;
    settle(edit).map(|()| Response::empty(204))
}

/// Ends a write. No quota applies but the size of a tenant: a project may be over its own in Neutron.
pub(super) fn settle(edit: &mut Edit<'_>) -> Result<()> {
    sharing::groups::settle(edit)?;
    require_size(edit)
}

pub(super) fn caller(batch: &Batch<'_>) -> Caller {
    Caller { project: batch.project.clone(), role: Role::Admin }
}

pub(super) fn carry_out(edit: &mut Edit<'_>, batch: &Batch<'_>, step: &Step<'_>) -> Result<()> {
    let caller = &caller(batch);
    edit.require_format(Format::THIRD, "import", caller)?;
    edit.bootstrap(&batch.holder)?;
    edit.is_import = true;
    let with = |edit: &mut Edit<'_>, uuid: Uuid, work: fn(&mut Edit<'_>, &Caller, Id) -> _| {
        edit.imported_id(uuid).map_or(Ok(()), |id| work(edit, caller, id))
    };
    let done = match step {
        Step::Begin { overwrite } => begin(edit, *overwrite),
        Step::Lend => sharing::become_lender(edit, caller),
        Step::Unlink(uuid) => with(edit, *uuid, unlink),
        Step::Vacate(port) => vacate(edit, caller, port),
        Step::Delete(uuid) => with(edit, *uuid, delete),
        Step::Put { kind, attributes } => put::put(edit, caller, kind, attributes),
        Step::Quotas(limits) => set_quotas(edit, limits),
        Step::Finish { digest, is_whole } => {
            let (digest, is_whole) = (digest.clone(), *is_whole);
            let fingerprint = inventory::fingerprint(edit.cloud, edit);
            save(edit, ImportRecord { digest, is_whole, fingerprint, ..Default::default() });
            Ok(())
        }
        Step::Forget => {
            forget(edit);
            Ok(())
        }
    };
    done.map_err(|error| sharing::explain(edit, caller, error))
}

fn begin(edit: &mut Edit<'_>, overwrite: bool) -> Result<()> {
    let standing = inventory::standing(edit.cloud, edit);
    let is_first_of_templates = standing.is_none() && edit.head().project == CLOUD_PROJECT;
    // The cloud's own tenant is stored only once an admin has changed the default rules.
    let is_edited = standing == Some(Standing::Edited)
        || is_first_of_templates
            && edit.cloud.tenant(edit.id()).is_some()
            && !has_first_rules(edit);
    if is_edited && !overwrite {
        let message = "It has been edited in Meshgate. --overwrite would undo that.";
        return Err(Error::conflict("EditedSinceImport", message));
    }
    if is_first_of_templates {
        remove_all(edit, Key::Kind(Kind::DefaultRule));
    }
    save(edit, ImportRecord { is_unfinished: true, ..Default::default() });
    Ok(())
}

/// Rules are never edited, and only the first ones have no date.
fn has_first_rules(edit: &Edit<'_>) -> bool {
    let rules = edit.ids(Key::Kind(Kind::DefaultRule)).filter_map(|id| edit.resource(id)?.common());
    let first = bootstrap::resources(CLOUD_PROJECT, edit.cloud);
    rules.map(|it| it.created_at).eq(first.iter().map(|_| 0))
}

fn forget(edit: &mut Edit<'_>) {
    remove_all(edit, Key::Kind(Kind::ImportRecord));
    if edit.head().project == CLOUD_PROJECT && edit.count(Kind::DefaultRule) == 0 {
        for (_, rule) in bootstrap::resources(CLOUD_PROJECT, edit.cloud) {
            let id = edit.take_id();
            edit.put(id, rule);
        }
    }
}

fn save(edit: &mut Edit<'_>, record: ImportRecord) {
    let id = inventory::record(edit).map(|it| it.0).unwrap_or_else(|| edit.take_id());
    edit.put(id, record);
}

pub(super) fn remove_all(edit: &mut Edit<'_>, key: Key) {
    Vec::from_iter(edit.ids(key)).into_iter().for_each(|id| edit.remove(id));
}

pub(super) fn one(name: &str, value: Value) -> Attributes {
    Attributes::from_iter([(name.to_owned(), value)])
}

fn unlink(edit: &mut Edit<'_>, caller: &Caller, id: Id) -> Result<()> {
    let of = collection_of(edit, id).ok_or_else(Error::no_such_path)?;
    let emptied = match of.kind {
        Kind::Router => one("routes", json!([])),
        Kind::FloatingIp => one("port_id", Value::Null),
        Kind::PortForwarding => return delete(edit, caller, id),
        _ => return Ok(()),
    };
    Request::update(edit, of, id, Call { caller, fields: Fields::new(&emptied), under: None })
}

fn vacate(edit: &mut Edit<'_>, caller: &Caller, wanted: &Attributes) -> Result<()> {
    let Some(id) = edit.imported_id(put::read_id(wanted)?) else { return Ok(()) };
    let shown = PORTS.render(View::of(edit, caller), id).unwrap_or_default();
    let is_routers = put::is_interface(wanted) || shown.as_object().is_some_and(put::is_interface);
    let names: &[&str] = if is_routers { &ROUTERS_IDENTITY } else { &IDENTITY };
    let is_kept = |&name: &&str| wanted.get(name).is_some_and(|it| are_alike(it, &shown[name]));
    if names.iter().all(is_kept) { Ok(()) } else { delete(edit, caller, id) }
}

fn delete(edit: &mut Edit<'_>, caller: &Caller, id: Id) -> Result<()> {
    if let Some(router) = edit.get::<Port>(id).and_then(|port| port.object.router) {
        let port = one("port_id", json!(edit.uuid(id)));
        return interfaces::remove(edit, router, Fields::new(&port)).map(drop);
    }
    (collection_of(edit, id).ok_or_else(Error::no_such_path)?.delete)(edit, id, caller)
}

/// Limits for kinds that Meshgate lacks limit nothing.
fn set_quotas(edit: &mut Edit<'_>, given: &Attributes) -> Result<()> {
    let mut limits = Vec::new();
    for (_, name, _) in edit.cloud.default_quotas().iter() {
        let limit = Fields::new(given).optional(name, |it| it.integer_in(-1..=i32::MAX.into()))?;
        limits.extend(limit.map(|limit| (name.to_owned(), limit)));
    }
    remove_all(edit, Key::Kind(Kind::Quota));
    if !limits.is_empty() {
        let id = edit.take_id();
        edit.put(id, QuotaOverrides { limits, ..Default::default() });
    }
    Ok(())
}
