//! `add_prefixes` and `remove_prefixes` of a subnet pool.

use ipnet::IpNet;
use meshgate_model::Id;
use serde_json::{Map, json};

use super::{
    Call,
    action::{Action, Arguments, Run},
    address_scopes,
    subnet_pools::{self, MAX_PREFIXES},
};
use crate::{
    Edit, Error, Response,
    http::{Field, Fields, Method, Result},
    state::{Subnet, SubnetPool},
};

pub const ACTIONS: &[Action] = &[
    Action::new(Method::Put, "add_prefixes", Run::Write(add)),
    Action::new(Method::Put, "remove_prefixes", Run::Write(remove)),
];

fn read(given: Arguments<'_>) -> Result<Vec<IpNet>> {
    given.body.only(&["prefixes"])?.require("prefixes")?.list(MAX_PREFIXES, Field::cidr)
}

fn add(edit: &mut Edit<'_>, id: Id, given: Arguments<'_>) -> Result<Response> {
    let pool: SubnetPool = edit.copy(id)?;
    let prefixes = [read(given)?, pool.prefixes.clone()].concat();
    replace(edit, (id, pool), &prefixes, given)
}

fn remove(edit: &mut Edit<'_>, id: Id, given: Arguments<'_>) -> Result<Response> {
    let (mut pool, removed) = (edit.copy::<SubnetPool>(id)?, read(given)?);
    require_no_subnet(edit, id, &|cidr| removed.iter().any(|gone| overlap(gone, cidr)))?;
    let (mut open, mut kept) = (std::mem::take(&mut pool.prefixes), Vec::new());
    while let Some(prefix) = open.pop() {
        if !removed.iter().any(|gone| overlap(gone, &prefix)) {
            kept.push(prefix);
        } else if !removed.iter().any(|gone| gone.contains(&prefix)) {
            open.extend(prefix.subnets(prefix.prefix_len() + 1).into_iter().flatten());
        }
    }
    replace(edit, (id, pool), &kept, given)
}

/// Fails if a subnet of the pool `is_hit`, unless an import is about to bring its deletion.
pub(super) fn require_no_subnet(
    edit: &mut Edit<'_>,
    id: Id,
    is_hit: &dyn Fn(&IpNet) -> bool,
) -> Result<()> {
    let is_shared = edit.copy::<SubnetPool>(id)?.is_shared;
    let abroad = address_scopes::parts_of::<Subnet>(edit, edit.object_ref(id), is_shared);
    let own = edit.naming::<Subnet>(id).map(|(_, it)| (edit.id(), it));
    let mut all = abroad.iter().map(|(at, it)| (at.tenant, it)).chain(own);
    if all.any(|(home, it)| is_hit(&it.object.cidr) && !edit.leaves_as_in_neutron(home, &it.common))
    {
        let message = "One or more of the prefixes to be removed is in use by a subnet.";
        return Err(Error::new(400, "IllegalSubnetPoolPrefixUpdate", message));
    }
    Ok(())
}

fn overlap(a: &IpNet, b: &IpNet) -> bool {
    a.contains(b) || b.contains(a)
}

fn replace(
    edit: &mut Edit<'_>,
    (id, pool): (Id, SubnetPool),
    prefixes: &Vec<IpNet>,
    given: Arguments<'_>,
) -> Result<Response> {
    let shown = Map::from_iter([("prefixes".into(), json!(IpNet::aggregate(prefixes)))]);
    subnet_pools::save(
        edit,
        id,
        pool,
        Call { caller: given.caller, fields: Fields::new(&shown), under: None },
    )?;
    Ok(Response::json(200, &shown.into()))
}
