//! Firewall logs. As in Neutron they are for admins, because their lines go to the hosts' own logs.

use meshgate_model::{self as model, Format, Id};
use serde_json::{Value, json};

use super::{Call, Collection, View, ports::PORTS};
use crate::{
    Edit, Error,
    http::{Field, Result},
    sharing,
    state::{Common, Key, Kind, Log, Port},
};

pub static LOGS: Collection = Collection {
    kind: Kind::Log,
    path: "log/logs",
    plural: "logs",
    singular: "log",
    title: "Log resource",
    missing: "LogResourceNotFound",
    fixed: &["resource_type", "resource_id", "target_id", "event"],
    editable: &["name", "enabled"],
    computed: &[],
    parent: Some("target_id"),
    embeds: &[],
    actions: &[],
    extensions: &[("logging", "Logs of what security groups accept and drop")],
    since: Format::THIRD,
    nested: None,
    create,
    update: Some(update),
    delete: |edit, id, _| {
        edit.remove(id);
        Ok(())
    },
    show,
};

/// Each `event`, and whether it logs what is accepted and what is dropped.
const EVENTS: [(&str, (bool, bool)); 3] =
    [("ALL", (true, true)), ("ACCEPT", (true, false)), ("DROP", (false, true))];

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    call.caller.require_admin("Creating a log")?;
    let kind = call.fields.require("resource_type")?;
    if kind.str()? != "security_group" {
        return Err(kind.invalid("Only 'security_group' can be logged"));
    }
    let event = call.fields.optional("event", |field| {
        let found = EVENTS.into_iter().find(|it| field.value == it.0);
        found.ok_or_else(|| field.is_not("ALL, ACCEPT or DROP"))
    })?;
    let (_, (accepted, dropped)) = event.unwrap_or(EVENTS[0]);
    let uuid = |name| call.fields.optional(name, Collection::uuid_text);
    let port = uuid("target_id")?.map(|it| PORTS.find(edit, it)).transpose()?;
    let find_group = |uuid| match port {
        Some(_) => sharing::groups::find(edit, call.caller, uuid),
        None => super::groups::GROUPS.find(edit, uuid),
    };
    let group = uuid("resource_id")?.map(find_group).transpose()?;
    if let Some(port) = port {
        let is_in_group = |it: &Port| group.is_none_or(|group| it.object.groups.contains(&group));
        if !edit.get::<Port>(port).is_some_and(|it| it.object.router.is_none() && is_in_group(it)) {
            return Err(Error::invalid(
                "target_id",
                "It must be a VM's port, and in the group if one is given",
            ));
        }
    }
    let object = model::Log { enabled: true, accepted, dropped, group, port, ..Default::default() };
    edit.put(id, Log { common, object, ..Log::default() });
    update(edit, id, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let mut log: Log = edit.copy(id)?;
    call.fields.assign("enabled", &mut log.object.enabled, Field::boolean)?;
    edit.put(id, log);
    Ok(())
}

/// Deletes the logs of a port or a group that is deleted.
pub fn remove_those_of(edit: &mut Edit<'_>, id: Id) {
    Vec::from_iter(edit.ids(Key::Names(id, Kind::Log)))
        .into_iter()
        .for_each(|log| edit.remove(log));
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let model::Log { enabled, accepted, dropped, group, port, .. } =
        view.tenant.get::<Log>(id)?.object;
    Some(json!({
        "enabled": enabled,
        "event": EVENTS.into_iter().find(|it| it.1 == (accepted, dropped))?.0,
        "resource_id": group.map(|it| view.uuid(view.tenant.original(it))),
        "resource_type": "security_group",
        "target_id": port.map(|it| view.tenant.uuid(it)),
    }))
}
