//! Subnet pools: ranges from which a tenant's subnets are cut, so that they never overlap.

use std::net::{IpAddr, Ipv4Addr};

use ipnet::{IpNet, Ipv4Net};
use meshgate_model::{Format, Id};
use serde_json::{Value, json};

use super::{Call, Collection, View};
use crate::{
    Caller, Edit, Error, Tenant,
    http::{Field, Fields, Result},
    state::{Common, Key, Kind, Subnet, SubnetPool},
};

const MAX_PREFIXES: usize = 64;

pub static SUBNET_POOLS: Collection = Collection {
    kind: Kind::SubnetPool,
    path: "subnetpools",
    plural: "subnetpools",
    singular: "subnetpool",
    title: "Subnet pool",
    missing: "SubnetPoolNotFound",
    fixed: &["shared"],
    editable: &[
        "name",
        "prefixes",
        "default_prefixlen",
        "min_prefixlen",
        "max_prefixlen",
        "is_default",
        "default_quota",
        "address_scope_id",
    ],
    computed: &["ip_version"],
    parent: None,
    embeds: &[],
    actions: &[],
    extensions: &[("subnet_allocation", "Subnet pools")],
    since: Format::FIRST,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    // First, so that an IPv6 pool is refused as one.
    call.fields.require("prefixes")?.list(MAX_PREFIXES, Field::cidr)?;
    // Neutron's defaults.
    let min_length = call.fields.optional("min_prefixlen", read_length)?.unwrap_or(8);
    let (default_length, max_length) = (min_length, 32);
    let pool = SubnetPool {
        common,
        prefixes: Vec::new(),
        default_length,
        min_length,
        max_length,
        quota: None,
        unknown: Default::default(),
    };
    save(edit, id, pool, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    save(edit, id, edit.copy(id)?, call)
}

fn save(edit: &mut Edit<'_>, id: Id, mut pool: SubnetPool, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    for name in ["shared", "is_default"] {
        if fields.optional(name, Field::boolean)? == Some(true) {
            call.caller.require_admin("Sharing a subnet pool")?;
            return Err(Error::invalid(name, "A subnet pool serves only its own project"));
        }
    }
    fields.unset("address_scope_id", "Meshgate has no address scopes")?;
    fields.assign("default_quota", &mut pool.quota, |it| it.integer_in(0..=u64::MAX).map(Some))?;
    if let Some(field) = fields.get("prefixes") {
        let prefixes = Ipv4Net::aggregate(&field.list(MAX_PREFIXES, Field::cidr)?);
        let is_kept = |old: &Ipv4Net| prefixes.iter().any(|new| new.contains(old));
        if prefixes.is_empty() || !pool.prefixes.iter().all(is_kept) {
            return Err(field.invalid("A pool needs a prefix, and may only grow"));
        }
        pool.prefixes = prefixes;
    }
    fields.assign("default_prefixlen", &mut pool.default_length, read_length)?;
    fields.assign("min_prefixlen", &mut pool.min_length, read_length)?;
    fields.assign("max_prefixlen", &mut pool.max_length, read_length)?;
    if !(pool.min_length..=pool.max_length).contains(&pool.default_length) {
        let message = "default_prefixlen must lie between min_prefixlen and max_prefixlen.";
        return Err(Error::new(400, "IllegalSubnetPoolPrefixBounds", message));
    }
    edit.put(id, pool);
    Ok(())
}

fn read_length(field: Field<'_>) -> Result<u8> {
    field.integer_in(1..=32)
}

/// The range for a new subnet of pool `id`: its `cidr`, or a free one of its `prefixlen`.
pub fn allocate(edit: &Edit<'_>, id: Id, fields: Fields<'_>) -> Result<Ipv4Net> {
    let pool: SubnetPool = edit.copy(id)?;
    let cidr = fields.optional("cidr", Field::cidr)?;
    let length = match (cidr, fields.optional("prefixlen", read_length)?) {
        (Some(_), Some(_)) => return Err(Error::invalid("prefixlen", "Give it or cidr, not both")),
        (Some(cidr), None) => cidr.prefix_len(),
        (None, length) => length.unwrap_or(pool.default_length),
    };
    if !(pool.min_length..=pool.max_length).contains(&length) {
        let reason = format!("The pool gives /{} to /{}", pool.min_length, pool.max_length);
        return Err(Error::invalid("prefixlen", reason));
    }
    let size = |length: u8| 1u64 << (32 - length);
    let used = || edit.naming::<Subnet>(id).map(|(_, it)| size(it.object.cidr.prefix_len()));
    if pool.quota.is_some_and(|quota| quota != 0 && used().sum::<u64>() + size(length) > quota) {
        let message = "The pool's default_quota of addresses would be exceeded.";
        return Err(Error::conflict("SubnetPoolQuotaExceeded", message));
    }
    let mut prefixes = pool.prefixes.iter();
    let found = match cidr {
        Some(cidr) => Some(cidr).filter(|&cidr| {
            prefixes.any(|p| p.contains(&cidr)) && edit.subnet_within(id, cidr.into()).is_none()
        }),
        None => prefixes.find_map(|&prefix| free_range(edit, id, prefix, length)),
    };
    found.ok_or_else(|| {
        let message = format!("Subnet pool {} has no such range free.", edit.uuid(id));
        Error::conflict("SubnetAllocationError", message)
    })
}

/// Looks above the highest subnet first, so that gaps are searched only once that fails.
fn free_range(tenant: &Tenant, pool: Id, prefix: Ipv4Net, length: u8) -> Option<Ipv4Net> {
    let first_from = |start: Ipv4Addr| {
        let mut range = Ipv4Net::new(start, length).ok()?.trunc();
        while prefix.contains(&range) {
            let Some((_, taken)) = tenant.subnet_within(pool, range.into()) else {
                return Some(range);
            };
            let IpNet::V4(taken) = taken.object.cidr else { return None };
            let next = u32::from(taken.broadcast().max(range.broadcast())).checked_add(1)?;
            range = Ipv4Net::new(next.into(), length).ok()?;
        }
        None
    };
    let key = |address: Ipv4Addr| Key::SubnetAt(pool, address.into());
    let above = match tenant.scan(key(prefix.network())..=key(prefix.broadcast())).next_back() {
        Some((Key::SubnetAt(_, IpAddr::V4(highest)), _)) => first_from(highest),
        _ => None,
    };
    above.or_else(|| first_from(prefix.network()))
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    if edit.ids(Key::Names(id, Kind::Subnet)).next().is_some() {
        let message = "Unable to delete subnet pool: Subnet pool has existing allocations.";
        return Err(Error::new(400, "SubnetPoolDeleteError", message));
    }
    edit.remove(id);
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let pool = view.tenant.get::<SubnetPool>(id)?;
    // Neutron shows the lengths as text.
    Some(json!({
        "address_scope_id": null,
        "default_prefixlen": pool.default_length.to_string(),
        "default_quota": pool.quota,
        "ip_version": 4,
        "is_default": false,
        "max_prefixlen": pool.max_length.to_string(),
        "min_prefixlen": pool.min_length.to_string(),
        "prefixes": pool.prefixes,
        "shared": false,
    }))
}
