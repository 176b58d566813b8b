//! Security groups.

use meshgate_model::{Format, Id};
use serde_json::{Value, json};

use super::{Call, Collection, View, rbac, rules::RULES};
use crate::{
    Caller, Edit, Error, Guard,
    http::{Field, Fields, Result},
    sharing,
    state::{
        Common, Group, Key, Kind,
        bootstrap::{self, DEFAULT_GROUP},
    },
};

pub static GROUPS: Collection = Collection {
    kind: Kind::Group,
    path: "security-groups",
    plural: "security_groups",
    singular: "security_group",
    title: "Security group",
    missing: "SecurityGroupNotFound",
    fixed: &[],
    editable: &["name", "stateful"],
    computed: &["security_group_rules", "shared"],
    parent: None,
    embeds: &[Kind::Rule],
    actions: &[],
    extensions: &[
        ("security-group", "Security groups"),
        ("stateful-security-group", "Stateless security groups"),
    ],
    since: Format::FIRST,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

/// The group for ports that name none. It is made again if an admin has deleted it.
pub fn ensure_default(edit: &mut Edit<'_>) -> Id {
    if let Some(id) = edit.ids(Key::DefaultGroup).next() {
        return id;
    }
    let id = edit.take_id();
    add(edit, id, bootstrap::default_group(edit.cloud.now()));
    id
}

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    add(edit, id, Group { common, ..Group::default() });
    update(edit, id, call)
}

/// Stores a new group with the cloud's default rules.
fn add(edit: &mut Edit<'_>, id: Id, group: Group) {
    for (_, rule) in bootstrap::first_rules(id, group.is_default, edit.others(Guard::Derived)) {
        let rule_id = edit.take_id();
        edit.put(rule_id, rule);
    }
    edit.put(id, group);
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let group: Group = edit.copy(id)?;
    check(call.fields, group.is_default)?;
    if call.fields.optional("stateful", Field::boolean)? == Some(group.is_stateless) {
        require_no_ports(edit, id)?;
        edit.put(id, Group { is_stateless: !group.is_stateless, ..group });
    }
    Ok(())
}

fn check(fields: Fields<'_>, is_default: bool) -> Result<()> {
    let name = fields.get("name").map(|name| name.text()).transpose()?;
    match name {
        Some(name) if is_default && name != DEFAULT_GROUP => Err(Error::conflict(
            "SecurityGroupCannotUpdateDefault",
            "Updating the name of the default security group is not allowed.",
        )),
        Some(name) if !is_default && name.eq_ignore_ascii_case(DEFAULT_GROUP) => {
            Err(Error::conflict(
                "SecurityGroupDefaultAlreadyExists",
                "Default security group already exists.",
            ))
        }
        _ => Ok(()),
    }
}

fn require_no_ports(edit: &Edit<'_>, id: Id) -> Result<()> {
    let uses_it = |holder| sharing::groups::is_used_in(holder, edit.object_ref(id));
    if sharing::groups::has_ports(edit, id) || edit.holders(id).iter().any(uses_it) {
        let message = format!("Security Group {} in use. Take its ports out first.", edit.uuid(id));
        return Err(Error::conflict("SecurityGroupInUse", message));
    }
    Ok(())
}

fn delete(edit: &mut Edit<'_>, id: Id, caller: &Caller) -> Result<()> {
    require_no_ports(edit, id)?;
    if edit.copy::<Group>(id)?.is_default && !caller.is_admin() {
        let message = "Insufficient rights for removing default security group.";
        return Err(Error::conflict("SecurityGroupCannotRemoveDefault", message));
    }
    remove_rules_about(edit, id);
    super::logs::remove_those_of(edit, id);
    Vec::from_iter(edit.ids(Key::Names(id, Kind::Rule)))
        .into_iter()
        .for_each(|rule| edit.remove(rule));
    rbac::remove_all(edit, id, None);
    edit.remove(id);
    Ok(())
}

/// As in Neutron, other groups lose their rules about one that is deleted. So do their copies.
pub fn remove_rules_about(edit: &mut Edit<'_>, id: Id) {
    Vec::from_iter(edit.ids(Key::RemoteGroup(id))).into_iter().for_each(|rule| edit.remove(rule));
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let group = view.tenant.get::<Group>(id)?;
    let rules = view.tenant.ids(Key::Names(id, Kind::Rule));
    let rules: Value = rules.filter_map(|rule| RULES.render(view, rule)).collect();
    let mut shown = json!({"shared": rbac::show_shared(view, id), "stateful": !group.is_stateless});
    shown.as_object_mut()?.insert("security_group_rules".into(), rules);
    Some(shown)
}
