//! Address groups: sets of prefixes that rules can name.

use std::collections::BTreeSet;

use ipnet::IpNet;
use meshgate_model::{Format, Id};
use serde_json::{Value, json};

use super::{
    Call, Collection, View,
    action::{Action, Arguments, Class, Run},
    rbac,
};
use crate::{
    Caller, Edit, Error,
    http::{Field, Method, Result},
    sharing,
    state::{AddressGroup, Common, Key, Kind},
};

/// Each edit sends the whole group to all hosts of its tenant.
const MAX_PREFIXES: usize = 10_000;

/// Of one security group. Its first copy takes all their address groups along, in one transaction.
const MAX_RULES: usize = 64;

pub static ADDRESS_GROUPS: Collection = Collection {
    kind: Kind::AddressGroup,
    path: "address-groups",
    plural: "address_groups",
    singular: "address_group",
    title: "Address group",
    missing: "AddressGroupNotFound",
    fixed: &["addresses"],
    editable: &["name"],
    computed: &[],
    parent: None,
    embeds: &[],
    actions: &[
        Action::new(Method::Put, "add_addresses", Run::Update(add)).class(Class::FarReaching),
        Action::new(Method::Put, "remove_addresses", Run::Update(remove)).class(Class::FarReaching),
    ],
    extensions: &[
        ("address-group", "Address groups"),
        ("rbac-address-group", "Address groups can be shared with chosen projects"),
        ("security-groups-remote-address-group", "A rule can name an address group"),
    ],
    since: Format::THIRD,
    nested: None,
    create,
    update: Some(|_, _, _| Ok(())),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    sharing::become_lender(edit);
    let prefixes =
        call.fields.optional("addresses", |it| read(it, Field::cidr))?.unwrap_or_default();
    put(edit, id, AddressGroup { common, ..AddressGroup::default() }, prefixes)
}

fn read<'a>(field: Field<'a>, item: fn(Field<'a>) -> Result<IpNet>) -> Result<BTreeSet<IpNet>> {
    Ok(field.list(MAX_PREFIXES, item)?.iter().map(IpNet::trunc).collect())
}

/// As in Neutron, an edit may give a bare address, and a new group may not.
fn read_edit(given: Arguments<'_>) -> Result<BTreeSet<IpNet>> {
    read(given.body.only(&["addresses"])?.require("addresses")?, Field::any_prefix)
}

/// Stores a group with `more` prefixes, none of which it has.
fn put(edit: &mut Edit<'_>, id: Id, mut group: AddressGroup, more: BTreeSet<IpNet>) -> Result<()> {
    let prefixes = &mut group.object.prefixes;
    prefixes.extend(more);
    prefixes.sort();
    if prefixes.len() > MAX_PREFIXES {
        return Err(Error::invalid("addresses", format!("A group may have {MAX_PREFIXES}")));
    }
    edit.put(id, group);
    Ok(())
}

fn add(edit: &mut Edit<'_>, id: Id, given: Arguments<'_>) -> Result<()> {
    let (group, added) = (edit.copy::<AddressGroup>(id)?, read_edit(given)?);
    if let Some(twin) = added.iter().find(|it| group.object.prefixes.binary_search(it).is_ok()) {
        let message =
            format!("Address {twin} already exists in the address group {}.", edit.uuid(id));
        return Err(Error::new(400, "AddressesAlreadyExist", message));
    }
    put(edit, id, group, added)
}

fn remove(edit: &mut Edit<'_>, id: Id, given: Arguments<'_>) -> Result<()> {
    let (mut group, removed) = (edit.copy::<AddressGroup>(id)?, read_edit(given)?);
    if let Some(absent) = removed.iter().find(|it| group.object.prefixes.binary_search(it).is_err())
    {
        let message = format!("Address {absent} not found in the address group {}.", edit.uuid(id));
        return Err(Error::new(404, "AddressesNotFound", message));
    }
    group.object.prefixes.retain(|it| !removed.contains(it));
    edit.put(id, group);
    Ok(())
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    let is_named = edit.ids(Key::RemoteGroup(id)).next().is_some();
    if is_named || !edit.holders(id).is_empty() {
        let message = format!(
            "Address group {} is in use on one or more security group rules.",
            edit.uuid(id)
        );
        return Err(Error::conflict("AddressGroupInUse", message));
    }
    rbac::remove_all(edit, id, None);
    edit.remove(id);
    Ok(())
}

/// Fails unless one more rule of this security group may name an address group.
pub fn require_room(edit: &Edit<'_>, group: Id) -> Result<()> {
    if edit.ids(Key::Names(group, Kind::AddressGroup)).count() < MAX_RULES {
        return Ok(());
    }
    let message =
        format!("At most {MAX_RULES} rules of one security group may name an address group.");
    Err(Error::conflict("OverQuota", message))
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    Some(json!({"addresses": view.tenant.get::<AddressGroup>(id)?.object.prefixes}))
}
