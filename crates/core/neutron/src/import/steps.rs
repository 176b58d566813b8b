//! Carries out an import's steps.

use meshgate_model::Id;
use serde_json::{Value, json};
use uuid::Uuid;

use super::inventory::{self, Standing};
use super::put::{self, collection_of};
use super::rehearsal::are_alike;
use super::{Attributes, Batch, CLOUD_PROJECT, Step};
use crate::http::{Fields, Result};
use crate::resources::{
    Call, View,
    ports::PORTS,
    routers::{gateway, interfaces},
};
use crate::serve::require_size;
use crate::state::{
    DefaultRule, ImportRecord, Key, Kind, Port, QuotaOverrides, Stored, Trunk, bootstrap,
};
use crate::{Caller, Edit, Error, Guard, Request, Response, Role, Tenant, sharing};

/// What a port cannot change while it is in use.
const IDENTITY: [&str; 1] = ["mac_address"];
const ROUTERS_IDENTITY: [&str; 4] = ["mac_address", "fixed_ips", "device_owner", "device_id"];

pub(crate) fn write(edit: &mut Edit<'_>, batch: &Batch<'_>) -> Result<Response> {
    batch.steps.iter().try_for_each(|step| carry_out(edit, batch, step))?;
    settle(edit).map(|()| Response::empty(204))
}

/// Ends a write. No quota applies but the size of a tenant: a project may be over its own in Neutron.
pub(super) fn settle(edit: &mut Edit<'_>) -> Result<()> {
    super::guard::require_no_loss(edit)?;
    require_size(edit)
}

pub(super) fn caller(batch: &Batch<'_>) -> Caller {
    Caller::new(batch.project.clone(), Role::Admin)
}

pub(super) fn carry_out(edit: &mut Edit<'_>, batch: &Batch<'_>, step: &Step<'_>) -> Result<()> {
    let caller = &caller(batch);
    edit.bootstrap(&batch.holder)?;
    if !edit.is_import {
        edit.is_import = true;
        edit.outdated = batch.outdated.iter().map(|it| crate::directory::tenant_id(it)).collect();
    }
    let with = |edit: &mut Edit<'_>, uuid: Uuid, work: fn(&mut Edit<'_>, &Caller, Id) -> _| {
        edit.imported_id(uuid).map_or(Ok(()), |id| work(edit, caller, id))
    };
    let done = match step {
        Step::Begin { overwrite } => begin(edit, *overwrite),
        Step::Lend => {
            sharing::become_lender(edit);
            Ok(())
        }
        Step::Unlink(uuid) => with(edit, *uuid, unlink),
        Step::Vacate(port) => vacate(edit, caller, port),
        Step::ClearGateway(uuid) => with(edit, *uuid, |edit, _, id| gateway::clear(edit, id)),
        Step::Inherit(prefix) => inherit(edit, caller, *prefix),
        Step::Delete(uuid) => with(edit, *uuid, delete),
        Step::Put { kind, attributes } => put::put(edit, caller, kind, attributes),
        Step::Quotas(limits) => set_quotas(edit, limits),
        Step::Finish { digest, is_whole } => {
            let (digest, is_whole) = (digest.clone(), *is_whole);
            let fingerprint = inventory::fingerprint(
                edit.others(Guard::Users(crate::Shared::Openness(edit.id()))),
                edit,
            );
            save(edit, |old| ImportRecord {
                digest,
                is_whole,
                fingerprint,
                is_unfinished: false,
                ..old
            });
            Ok(())
        }
        Step::Forget => {
            forget(edit);
            Ok(())
        }
    };
    done.and_then(|()| edit.settle()).map_err(|error| sharing::explain(edit, caller, error))
}

fn begin(edit: &mut Edit<'_>, overwrite: bool) -> Result<()> {
    let others = edit.others(Guard::Users(crate::Shared::Openness(edit.id())));
    let standing = inventory::standing(others, edit);
    let is_first_of_templates = standing.is_none() && edit.head().project == CLOUD_PROJECT;
    // The cloud's own tenant is stored only once an admin has changed the default rules.
    let is_edited = standing == Some(Standing::Edited)
        || is_first_of_templates && others.tenant(edit.id()).is_some() && !has_first_rules(edit);
    if is_edited && !overwrite {
        let message = "It has been edited in Meshgate. --overwrite would undo that.";
        return Err(Error::conflict("EditedSinceImport", message));
    }
    if is_first_of_templates {
        let first = edit.all::<DefaultRule>().filter(|it| it.1.common.created_at == 0);
        Vec::from_iter(first.map(|it| it.0)).into_iter().for_each(|id| edit.remove(id));
    }
    save(edit, |old| ImportRecord { is_unfinished: true, ..old });
    Ok(())
}

/// Rules are never edited, and only the first ones have no date.
fn has_first_rules(edit: &Edit<'_>) -> bool {
    let rules = edit.ids(Key::Kind(Kind::DefaultRule)).filter_map(|id| edit.resource(id)?.common());
    let first = bootstrap::resources(CLOUD_PROJECT, edit.others(Guard::Needless));
    rules.filter(|it| it.created_at == 0).count() == first.len()
}

fn forget(edit: &mut Edit<'_>) {
    remove_all(edit, Key::Kind(Kind::ImportRecord));
    if edit.head().project == CLOUD_PROJECT
        && edit.all::<DefaultRule>().all(|it| it.1.common.created_at != 0)
    {
        for (_, rule) in bootstrap::resources(CLOUD_PROJECT, edit.others(Guard::Needless)) {
            let is_twin = |own: &DefaultRule| {
                DefaultRule::of(&rule).is_some_and(|it| it.object == own.object)
            };
            if !edit.all().any(|it| is_twin(it.1)) {
                let id = edit.take_id();
                edit.put(id, rule);
            }
        }
    }
}

fn save(edit: &mut Edit<'_>, change: impl FnOnce(ImportRecord) -> ImportRecord) {
    let old = inventory::record(edit).map(|(id, it)| (id, it.clone()));
    let (id, old) = old.unwrap_or_else(|| (edit.take_id(), ImportRecord::default()));
    edit.put(id, change(old));
}

/// A quarantine keeps the replies to one project's connections from the next. An imported project
/// has none here until one of its VMs has been switched over.
fn inherit(edit: &mut Edit<'_>, caller: &Caller, prefix: ipnet::IpNet) -> Result<()> {
    let cloud = edit.others(Guard::Derived);
    let is_on_neutron = |id| {
        let runs_any = |tenant: &Tenant, key| {
            tenant.find::<Port>(key).any(|(id, it)| {
                it.object.binding.is_some() && cloud.is_active(tenant.object_ref(id), it)
            })
        };
        cloud.tenant(id).is_some_and(|it| {
            inventory::record(&it).is_some() && !runs_any(&it, Key::Kind(Kind::Port))
        }) && !cloud.tenants_concerning(id).iter().any(|it| runs_any(it, Key::Guest(id)))
    };
    edit.claims
        .end_quarantine((prefix, crate::directory::tenant_id(&caller.project)), &is_on_neutron)
        .map_err(|_| {
            Error::unavailable(format!(
                "A gateway has yet to confirm that {prefix} was released. See `meshgate status`."
            ))
        })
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
    if !names.iter().all(is_kept) {
        return delete(edit, caller, id);
    }
    let shortened = |name: &str| {
        let (held, wanted) = (shown[name].as_array()?, wanted.get(name)?.as_array()?);
        let kept = Vec::from_iter(held.iter().filter(|it| wanted.contains(it)));
        (kept.len() < held.len()).then(|| (name.to_owned(), json!(kept)))
    };
    let changes =
        Attributes::from_iter(["fixed_ips", "security_groups"].into_iter().filter_map(shortened));
    if changes.is_empty() {
        return Ok(());
    }
    Request::update(edit, &PORTS, id, Call { caller, fields: Fields::new(&changes), under: None })
}

fn delete(edit: &mut Edit<'_>, caller: &Caller, id: Id) -> Result<()> {
    if let Some(router) = edit.get::<Port>(id).and_then(|port| port.object.router) {
        let port = one("port_id", json!(edit.uuid(id)));
        return interfaces::remove(edit, router, Fields::new(&port)).map(drop);
    }
    if let Some(trunk) = edit.get::<Trunk>(id).cloned() {
        edit.put(id, Trunk { is_disabled: false, ..trunk });
    }
    (collection_of(edit, id).ok_or_else(Error::no_such_path)?.delete)(edit, id, caller)
}

/// Limits for kinds that Meshgate lacks limit nothing. One that was set in Meshgate stays.
fn set_quotas(edit: &mut Edit<'_>, given: &Attributes) -> Result<()> {
    let mut limits = Vec::from_iter(inventory::limits(edit, false).cloned());
    let mut quotas = Vec::new();
    for (_, name, _) in edit.cloud.default_quotas().iter() {
        let limit = Fields::new(given).optional(name, |it| it.integer_in(-1..=i32::MAX.into()))?;
        if let Some(limit) = limit.filter(|_| limits.iter().all(|it| it.0 != name)) {
            limits.push((name.to_owned(), limit));
            quotas.push(name.to_owned());
        }
    }
    remove_all(edit, Key::Kind(Kind::Quota));
    if !limits.is_empty() {
        let id = edit.take_id();
        edit.put(id, QuotaOverrides { limits, ..Default::default() });
    }
    save(edit, |old| ImportRecord { quotas, ..old });
    Ok(())
}
