//! Default security group rules: the templates from which each new group gets its first rules.
//!
//! They belong to the whole cloud, and are stored as the resources of [`CLOUD_PROJECT`](crate::directory::CLOUD_PROJECT).

use meshgate_model::{Format, Id, Remote};
use serde_json::{Value, json};

use super::matching;
use crate::{
    Caller, Edit, Error,
    http::{Field, Result},
    resources::{Call, Collection, View},
    state::{Common, DefaultRule, Kind},
};

/// Each new group, and each project's first write, copies them.
const MAX_DEFAULT_RULES: u32 = 100;

/// The `remote_group_id` that stands for the new group itself.
const PARENT: &str = "PARENT";

pub static DEFAULT_RULES: Collection = Collection {
    kind: Kind::DefaultRule,
    path: "default-security-group-rules",
    plural: "default_security_group_rules",
    singular: "default_security_group_rule",
    title: "Default security group rule",
    missing: "DefaultSecurityGroupRuleNotFound",
    fixed: &[
        "direction",
        "ethertype",
        "protocol",
        "port_range_min",
        "port_range_max",
        "remote_ip_prefix",
        "remote_group_id",
        "remote_address_group_id",
        "used_in_default_sg",
        "used_in_non_default_sg",
    ],
    editable: &[],
    computed: &[],
    parent: None,
    embeds: &[],
    actions: &[],
    extensions: &[("security-groups-default-rules", "The rules that new groups start with")],
    since: Format::THIRD,
    nested: None,
    create,
    update: None,
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    call.caller.require_admin("Adding a default security group rule")?;
    let parent = |_: &mut Edit<'_>, field: Field<'_>| match field.name {
        "remote_group_id" if field.value == PARENT => Ok(Remote::Group(Id::default())),
        "remote_group_id" => {
            Err(field.is_not("PARENT; a project's rule cannot name another's group"))
        }
        _ => {
            Err(field.invalid("A default rule cannot name an address group; use remote_ip_prefix"))
        }
    };
    let rule = matching::read(edit, Id::default(), common, call, parent)?;
    let flag = |name| call.fields.optional(name, Field::boolean);
    let in_default = flag("used_in_default_sg")?.unwrap_or(false);
    let in_others = flag("used_in_non_default_sg")?.unwrap_or(true);
    let is_twin = |(_, other): &(Id, &DefaultRule)| {
        (other.in_default && in_default || other.in_others && in_others)
            && matching::are_twins(&other.to_rule(), &rule)
    };
    if let Some((twin, _)) = edit.all().find(is_twin) {
        let message = format!("Default security group rule already exists: {}.", edit.uuid(twin));
        return Err(Error::conflict("DefaultSecurityGroupRuleExists", message));
    }
    if edit.count(Kind::DefaultRule) >= MAX_DEFAULT_RULES {
        let message = format!("There may be {MAX_DEFAULT_RULES} default security group rules.");
        return Err(Error::conflict("OverQuota", message));
    }
    edit.put(id, DefaultRule::new(rule, in_default, in_others));
    Ok(())
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    edit.remove(id);
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let template = view.tenant.get::<DefaultRule>(id)?;
    let mut shown = matching::show(&template.to_rule(), |_| json!(PARENT));
    shown["used_in_default_sg"] = template.in_default.into();
    shown["used_in_non_default_sg"] = template.in_others.into();
    Some(shown)
}
