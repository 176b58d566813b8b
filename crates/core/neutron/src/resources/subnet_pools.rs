//! Subnet pools: ranges from which subnets are cut, so that they never overlap.
//!
//! A shared pool serves other projects too. Gateways route the subnets of a shared IPv6 pool.

use ipnet::IpNet;
use meshgate_model::{self as model, Format, Id, Object, ObjectRef, PublicPools};
use serde_json::{Value, json};

use super::{Call, Collection, View, address_scopes, rbac, subnets};
use crate::{
    Caller, ClaimError, Edit, Error, Guard, PrefixRequest,
    access::Operation,
    http::{Field, Result},
    state::{
        Access, Common, Key, Kind, Subnet, SubnetPool,
        numbers::{free_ranges, size_of_range},
    },
};

/// A pool, which may be another tenant's.
pub type Origin = (ObjectRef, SubnetPool);

pub(super) const MAX_PREFIXES: usize = 64;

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
    actions: super::pool_prefixes::ACTIONS,
    extensions: &[
        ("subnet_allocation", "Subnet pools"),
        ("subnetpool-prefix-ops", "A pool's prefixes are added and removed one by one"),
        ("default-subnetpools", "A default subnet pool for each IP version"),
    ],
    since: Format::FIRST,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let prefixes = call.fields.require("prefixes")?.list(MAX_PREFIXES, Field::cidr)?;
    let is_shared = call.fields.optional("shared", Field::boolean)?.unwrap_or_default();
    let mut pool = SubnetPool { common, prefixes, is_shared, ..SubnetPool::default() };
    // Neutron's defaults.
    (pool.min_length, pool.max_length) = if pool.ip_version() == 4 { (8, 32) } else { (64, 128) };
    pool.default_length =
        call.fields.optional("min_prefixlen", read_length)?.unwrap_or(pool.min_length);
    pool.announcement = (is_shared && pool.ip_version() == 6).then(|| edit.take_id());
    if is_shared {
        call.caller.require_admin("Sharing a subnet pool")?;
    }
    save(edit, id, pool, call)?;
    rbac::assign_shared(edit, id, call)
}

/// Readies a resource for a policy with this `target`, if it is a pool.
pub fn share(edit: &mut Edit<'_>, id: Id, target: &str) -> Result<()> {
    let Some(pool) = edit.get::<SubnetPool>(id).cloned() else { return Ok(()) };
    let may_use = |scope: ObjectRef| {
        let is_own = scope.tenant == edit.id();
        let owner = if is_own {
            Some(crate::Tenant::clone(edit))
        } else {
            edit.lock_pools().tenant(scope.tenant)
        };
        owner.is_some_and(|it| {
            it.head().project == target || it.grants(scope.id, Access::Shared, target)
        })
    };
    if !pool.scope.is_none_or(may_use) {
        return Err(address_scopes::unshared_scope());
    }
    if pool.is_shared {
        return Ok(());
    }
    if pool.ip_version() == 6 {
        let reason = "Gateways route a shared IPv6 pool, so an admin must make it with shared set. \
                      Its policy can then be given another target";
        return Err(Error::invalid("object_id", reason));
    }
    let at = edit.object_ref(id);
    for subnet_id in Vec::from_iter(edit.ids(Key::Names(id, Kind::Subnet))) {
        let subnet: Subnet = edit.copy(subnet_id)?;
        let (cidr, holder) = (subnet.object.cidr, edit.object_ref(subnet_id));
        let (prefixes, wanted, length) = (&pool.prefixes[..], Some(cidr), cidr.prefix_len());
        let request = PrefixRequest {
            pool: at,
            prefixes,
            wanted,
            length,
            quota: None,
            must_share: false,
            block_length: None,
        };
        edit.claims
            .claim_prefix(&request, holder)
            .map_err(|refusal| explain(refusal, edit.uuid(id)))?;
        edit.put(subnet_id, Subnet { origin: None, shared_origin: Some(at), ..subnet });
    }
    edit.put(id, SubnetPool { is_shared: true, ..pool });
    Ok(())
}

/// Whether the project of the tenant being written may cut subnets from a pool.
fn may_use(edit: &Edit<'_>, pool: ObjectRef) -> bool {
    let project = &edit.head().project;
    pool.tenant == edit.id()
        || edit
            .tenant(pool.tenant, Guard::Derived)
            .is_some_and(|it| it.grants(pool.id, Access::Shared, project))
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    save(edit, id, edit.copy(id)?, call)
}

pub(super) fn save(
    edit: &mut Edit<'_>,
    id: Id,
    mut pool: SubnetPool,
    call: Call<'_>,
) -> Result<()> {
    let fields = call.fields;
    let was_default = pool.is_default;
    fields.assign("is_default", &mut pool.is_default, Field::boolean)?;
    if pool.is_default != was_default {
        call.caller.require_admin("Setting is_default")?;
    }
    if pool.is_shared || pool.is_default != was_default {
        edit.claims.lock_pools();
    }
    fields.assign("default_quota", &mut pool.quota, |it| it.integer_in(0..=u64::MAX).map(Some))?;
    if let Some(field) = fields.get("prefixes") {
        let prefixes = IpNet::aggregate(&field.list(MAX_PREFIXES, Field::cidr)?);
        let is_kept = |old: &IpNet| prefixes.iter().any(|new| new.contains(old));
        let shrinks = !pool.prefixes.iter().all(is_kept);
        if prefixes.is_empty() || shrinks && !edit.is_import {
            return Err(field.invalid("A pool needs a prefix, and may only grow"));
        }
        if shrinks {
            super::pool_prefixes::require_no_subnet(edit, id, &|cidr| !is_kept(cidr))?;
        }
        if prefixes.iter().any(|it| it.addr().is_ipv4() != prefixes[0].addr().is_ipv4()) {
            return Err(field
                .invalid("They must have one IP version")
                .named("PrefixVersionMismatch"));
        }
        pool.prefixes = prefixes;
    }
    fields.assign("default_prefixlen", &mut pool.default_length, read_length)?;
    fields.assign("min_prefixlen", &mut pool.min_length, read_length)?;
    fields.assign("max_prefixlen", &mut pool.max_length, read_length)?;
    let is_too_long = pool.ip_version() == 4 && pool.max_length > 32;
    if is_too_long || !(pool.min_length..=pool.max_length).contains(&pool.default_length) {
        let message = "default_prefixlen must lie between min_prefixlen and max_prefixlen, which is at most 32 for IPv4.";
        return Err(Error::new(400, "IllegalSubnetPoolPrefixBounds", message));
    }
    address_scopes::assign(edit, id, &mut pool, call)?;
    if pool.is_default && !was_default && any_default(edit, pool.ip_version()).is_some() {
        let reason = "A default subnetpool for this IP family has already been set";
        return Err(Error::invalid("is_default", reason).named("InvalidInput"));
    }
    if let Some(announcement) = pool.announcement {
        pool.prefixes.iter().try_for_each(|&it| subnets::check_cidr("prefixes", it))?;
        let ranges = pool.prefixes.iter().map(|it| (it.network(), it.broadcast())).collect();
        let public_pools = Some(PublicPools { ranges });
        edit.put(
            announcement,
            Object::Subnet(model::Subnet { public_pools, ..Default::default() }),
        );
    }
    edit.put(id, pool);
    Ok(())
}

fn read_length(field: Field<'_>) -> Result<u8> {
    field.integer_in(1..=128)
}

fn any_default(edit: &Edit<'_>, version: u8) -> Option<Origin> {
    edit.with_others(edit.others(Guard::Derived).external_tenants()).iter().find_map(|owner| {
        let mut pools = owner.find::<SubnetPool>(Key::CloudWide);
        let (id, pool) = pools.find(|(_, it)| it.is_default && it.ip_version() == version)?;
        Some((owner.object_ref(id), pool.clone()))
    })
}

/// The default pool of an IP version, if this tenant may use it.
pub fn default_for(edit: &Edit<'_>, version: u8) -> Option<Origin> {
    any_default(edit, version).filter(|&(at, _)| may_use(edit, at))
}

/// The pool that a new subnet asks for, if any.
pub fn read_origin(edit: &Edit<'_>, call: Call<'_>, version: u8) -> Result<Option<Origin>> {
    let wants_default =
        call.fields.optional("use_default_subnetpool", Field::boolean)? == Some(true);
    let Some(field) = call.fields.given("subnetpool_id") else {
        let missing =
            || Error::senseless("subnets", format!("No default subnetpool found for IPv{version}"));
        return wants_default.then(|| default_for(edit, version).ok_or_else(missing)).transpose();
    };
    if wants_default {
        let reason = "subnetpool_id and use_default_subnetpool cannot both be specified";
        return Err(Error::senseless("subnets", reason));
    }
    if field.value == "prefix_delegation" {
        return Err(field.invalid("Meshgate has no prefix delegation; use a shared subnet pool"));
    }
    let text = Collection::uuid_text(field)?;
    let owner = edit.owner_of(text, |_| Guard::Derived);
    let id = SUBNET_POOLS.find_for(call.caller, &owner, text, Operation::See)?;
    let pool = owner.get::<SubnetPool>(id).filter(|_| may_use(edit, owner.object_ref(id)));
    let pool = pool.ok_or_else(|| SUBNET_POOLS.not_found(text))?;
    Ok(Some((owner.object_ref(id), pool.clone())))
}

/// The range for the new `subnet`: its `cidr`, or a free one of its `prefixlen`.
pub fn allocate(
    edit: &mut Edit<'_>,
    subnet: Id,
    (at, pool): &Origin,
    call: Call<'_>,
) -> Result<IpNet> {
    let wanted = call.fields.optional("cidr", Field::cidr)?;
    let length = match (wanted, call.fields.optional("prefixlen", read_length)?) {
        (Some(_), Some(_)) => return Err(Error::invalid("prefixlen", "Give it or cidr, not both")),
        (Some(cidr), None) => cidr.prefix_len(),
        (None, length) => length.unwrap_or(pool.default_length),
    };
    if !(pool.min_length..=pool.max_length).contains(&length) {
        let reason = format!("The pool gives /{} to /{}", pool.min_length, pool.max_length);
        return Err(Error::invalid("prefixlen", reason));
    }
    let unit_bits = if pool.ip_version() == 4 { 0 } else { 64 };
    let is_guest = !call.caller.is_admin() && at.tenant != edit.id();
    let request = PrefixRequest {
        pool: *at,
        prefixes: &pool.prefixes,
        wanted,
        length,
        quota: pool.quota.filter(|&it| it != 0).map(|it| u128::from(it) << unit_bits),
        must_share: pool.quota.is_none() && is_guest,
        block_length: is_guest.then_some(pool.default_length),
    };
    let holder = edit.object_ref(subnet);
    let found = match wanted {
        Some(cidr) if !pool.prefixes.iter().any(|it| it.contains(&cidr)) => Err(ClaimError::Taken),
        _ if pool.is_shared => edit.claims.claim_prefix(&request, holder),
        _ => allocate_own(edit, &request),
    };
    found.map_err(|refusal| explain(refusal, edit.uuid_of(*at)))
}

/// The same from a pool that no other tenant uses.
fn allocate_own(
    edit: &Edit<'_>,
    request: &PrefixRequest<'_>,
) -> std::result::Result<IpNet, ClaimError> {
    let pool = request.pool.id;
    let used = || edit.naming::<Subnet>(pool).map(|(_, it)| size_of_range(it.object.cidr));
    if request.quota.is_some_and(|it| used().fold(request.size(), u128::saturating_add) > it) {
        return Err(ClaimError::OverQuota(None));
    }
    let taken = |range| edit.subnet_within(pool, range).map(|(_, it)| it.object.cidr);
    if let Some(cidr) = request.wanted {
        return taken(cidr).map_or(Ok(cidr), |_| Err(ClaimError::Taken));
    }
    // Above the highest subnet first, so that gaps are searched only once that fails.
    let free_in = |&prefix: &IpNet| {
        let first_from = |start| free_ranges(prefix, (start, request.length), taken).next();
        let key = |address| Key::SubnetAt(pool, address);
        let above = match edit.scan(key(prefix.network())..=key(prefix.broadcast())).next_back() {
            Some((Key::SubnetAt(_, highest), _)) => first_from(highest),
            _ => None,
        };
        above.or_else(|| first_from(prefix.network()))
    };
    request.prefixes.iter().find_map(free_in).ok_or(ClaimError::Exhausted(None))
}

fn explain(refusal: ClaimError, pool: uuid::Uuid) -> Error {
    let why = match refusal {
        ClaimError::OverQuota(_) => {
            let message = "The pool's default_quota, or without one this project's share of the pool, \
                           would be exceeded. Its deleted subnets count while they are in quarantine.";
            return Error::conflict("SubnetPoolQuotaExceeded", message);
        }
        ClaimError::Taken
        | ClaimError::Unconfirmed
        | ClaimError::Forgotten
        | ClaimError::Exhausted(None) => String::new(),
        ClaimError::Resting(wait)
        | ClaimError::Exhausted(Some(wait))
        | ClaimError::Restored(wait) => format!(
            " A prefix is in quarantine after another project has released it, and all are after \
             a restore. Try again in {} s; it takes longer if a gateway is down.",
            wait.as_secs() + 1
        ),
    };
    let message = format!("Subnet pool {pool} has no such range free.{why}");
    Error::conflict("SubnetAllocationError", message)
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    let pool: SubnetPool = edit.copy(id)?;
    let is_used_elsewhere = pool.is_shared
        && !address_scopes::parts_of::<Subnet>(edit, edit.object_ref(id), true).is_empty();
    if is_used_elsewhere || edit.ids(Key::Names(id, Kind::Subnet)).next().is_some() {
        let message = "Unable to delete subnet pool: Subnet pool has existing allocations.";
        return Err(Error::new(400, "SubnetPoolDeleteError", message));
    }
    rbac::remove_all(edit, id, None);
    pool.announcement.into_iter().chain([id]).for_each(|it| edit.remove(it));
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let pool = view.tenant.get::<SubnetPool>(id)?;
    // Neutron shows the lengths as text.
    Some(json!({
        "address_scope_id": pool.scope.map(|it| view.uuid(it)),
        "default_prefixlen": pool.default_length.to_string(),
        "default_quota": pool.quota,
        "ip_version": pool.ip_version(),
        "is_default": pool.is_default,
        "max_prefixlen": pool.max_length.to_string(),
        "min_prefixlen": pool.min_length.to_string(),
        "prefixes": pool.prefixes,
        "shared": rbac::show_shared(view, id),
    }))
}
