//! Security group rules.

pub mod defaults;
pub mod matching;

use meshgate_model::{Format, Id, Remote};
use serde_json::{Value, json};

use super::{Call, Collection, View, groups::GROUPS};
use crate::{
    Caller, Edit, Error, Guard,
    access::Operation,
    http::{Field, Result},
    sharing,
    state::{Common, Key, Kind, Rule},
};

pub static RULES: Collection = Collection {
    kind: Kind::Rule,
    path: "security-group-rules",
    plural: "security_group_rules",
    singular: "security_group_rule",
    title: "Security group rule",
    missing: "SecurityGroupRuleNotFound",
    fixed: &[
        "security_group_id",
        "direction",
        "ethertype",
        "protocol",
        "port_range_min",
        "port_range_max",
        "remote_ip_prefix",
        "remote_group_id",
        "remote_address_group_id",
    ],
    editable: &[],
    computed: &["normalized_cidr", "belongs_to_default_sg"],
    parent: Some("security_group_id"),
    embeds: &[],
    actions: &[],
    extensions: &[
        ("security-groups-normalized-cidr", "A rule shows its prefix without host bits"),
        (
            "security-groups-rules-belongs-to-default-sg",
            "A rule shows if it is the default group's",
        ),
    ],
    since: Format::FIRST,
    nested: None,
    create,
    update: None,
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let group = call.fields.require("security_group_id")?.str()?;
    GROUPS.find_for(
        call.caller,
        &edit.owner_of(group, |_| Guard::Needless),
        group,
        Operation::Change,
    )?;
    let group = GROUPS.find(edit, group)?;
    let find = |edit: &mut Edit<'_>, field: Field<'_>| {
        if field.name == "remote_group_id" {
            return sharing::groups::find(edit, call.caller, &field.shown()).map(Remote::Group);
        }
        super::address_groups::require_room(edit, group)?;
        sharing::address_groups::find(edit, call.caller, &field.shown()).map(Remote::Addresses)
    };
    let rule = matching::read(edit, group, common, call, find)?;
    let is_twin = |(_, other): &(Id, &Rule)| matching::are_twins(other, &rule);
    if let Some((twin, _)) = edit.find(Key::rule_like(&rule.object)).find(is_twin) {
        let message =
            format!("Security group rule already exists. Rule id is {}.", edit.uuid(twin));
        return Err(Error::conflict("SecurityGroupRuleExists", message));
    }
    edit.put(id, rule);
    Ok(())
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    edit.remove(id);
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let rule @ Rule { object, prefix, .. } = view.tenant.get(id)?;
    let mut shown = matching::show(rule, |group| json!(view.uuid(view.tenant.original(group))));
    shown["belongs_to_default_sg"] =
        view.tenant.ids(Key::DefaultGroup).any(|id| id == object.group).into();
    shown["normalized_cidr"] = match object.remote {
        Remote::Cidr(cidr) if prefix.is_some() => json!(cidr),
        _ => Value::Null,
    };
    shown["security_group_id"] = json!(view.tenant.uuid(object.group));
    Some(shown)
}
