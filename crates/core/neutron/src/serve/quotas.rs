//! `/quotas`, and their enforcement.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{Format, Id, TenantId};
use serde_json::{Map, Value, json};

use super::{Request, list, read::Reader, route::QuotaRoute};
use crate::{
    Caller, Cloud, Edit, Error, Guard, Quotas, Response, Tenant, directory,
    http::{Field, Method, Result},
    resources::{Collection, GUEST_KINDS},
    sharing,
    state::{Kind, Quota, QuotaOverrides, Subnet, Totals},
};

/// No quota and no admin can make a tenant larger. Relays send none of over 192 MiB, and what they
/// send is a part of what is stored.
const MAX_TENANT_BYTES: usize = 160 << 20;

/// A project grows in another's tenant only while this many times what it has there is still free.
const ROOM_FACTOR: usize = 4;

/// `store_mib` counts whole blocks in each tenant, so that few writes change it and must be guarded against each other.
const BLOCK_BYTES: usize = 16 << 10;

/// Refuses a write that added to something of which the tenant now has too much.
/// An admin is stopped only by a limit that was set for this project. Public addresses are counted as they are claimed.
pub fn enforce(caller: &Caller, before: Totals, edit: &Edit<'_>) -> Result<()> {
    let mut after = edit.totals();
    let records = Kind::FormerServer as usize;
    if after.counts[records] > before.counts[records] {
        after.stored_bytes -= crate::former_servers::bytes_of(edit, edit.written().map(|it| it.0));
    }
    if after.stored_bytes > before.stored_bytes {
        require_size(edit)?;
    }
    let grew = |quota| match quota {
        Quota::Count(kind) => after.counts[kind as usize] > before.counts[kind as usize],
        Quota::PublicAddresses | Quota::WriteRatePercent => false,
        Quota::StoreMib => after.stored_bytes > before.stored_bytes,
    };
    require_within(!caller.is_admin(), edit.others(Guard::Derived), edit, |quota| {
        grew(quota).then(|| used(edit.others(Guard::Derived), edit, quota))
    })
}

/// Refuses a tenant that is too large for relays to send.
pub fn require_size(tenant: &Tenant) -> Result<()> {
    let message = "Quota exceeded for resources: ['store_mib']. No project can have over 160 MiB.";
    let fits = tenant.stored_bytes() <= MAX_TENANT_BYTES;
    fits.then_some(()).ok_or_else(|| Error::conflict("OverQuota", message))
}

/// Holds a resource that a POST has made to the count of its own project, which may not be its tenant's.
pub fn enforce_for_new(caller: &Caller, edit: &Edit<'_>, of: &Collection, id: Id) -> Result<()> {
    let project = edit.project_of(id);
    // As in Neutron, a default stops an admin too. Release 0.2.0 promised otherwise for the kinds that it had.
    let stops_admins = of.since >= Format::THIRD;
    let guest = (project != edit.head().project)
        .then(|| directory::tenant(edit.others(Guard::Derived), project));
    if guest.is_none() && !stops_admins {
        return Ok(());
    }
    let home = guest.as_ref().unwrap_or(edit);
    require_within(stops_admins || !caller.is_admin(), edit.others(Guard::Derived), home, |quota| {
        (quota == Quota::Count(of.kind))
            .then(|| count(edit.others(Guard::Derived), home, edit, of.kind))
    })
}

/// Refuses a further port that no request asks for, if `project` has its quota of those, apart from some that are `leaving`.
pub fn require_room_for_port(edit: &Edit<'_>, project: &str, leaving: usize) -> Result<()> {
    let cloud = edit.others(Guard::Derived);
    let guest = (project != edit.head().project).then(|| directory::tenant(cloud, project));
    let home = guest.as_ref().unwrap_or(edit);
    require_within(true, cloud, home, |quota| {
        (quota == Quota::Count(Kind::Port))
            .then(|| count(cloud, home, edit, Kind::Port) + 1 - leaving as i64)
    })
}

/// Keeps one project from filling another's tenant, with its ports or with the copies of its rules.
pub fn enforce_shares(caller: &Caller, before: Totals, edit: &Edit<'_>) -> Result<()> {
    let require_room = |holder: &Tenant, guest: TenantId, more: usize| {
        let held = holder.guests.get(&guest).map_or(0, |it| it.stored_bytes) + more;
        let reserve = if caller.is_admin() { 0 } else { held * ROOM_FACTOR };
        let message = "Quota exceeded for resources: ['store_mib']. The project has its share of the \
                       room that a shared network has for ports and their rules.";
        (holder.stored_bytes() + more + reserve <= MAX_TENANT_BYTES)
            .then_some(())
            .ok_or_else(|| Error::conflict("OverQuota", message))
    };
    if edit.guests.is_empty() && !edit.is_lender() {
        return Ok(());
    }
    // The address that a new subnet gives each port is not its project's doing.
    let is_subnet = |id| edit.get::<Subnet>(id).is_some();
    let adds_subnet = edit.written().any(|(id, old)| old.is_none() && is_subnet(id));
    let grown = || edit.grown().filter(|&id| !adds_subnet || is_subnet(id));
    let guests = grown().filter_map(|id| edit.resource(id)?.charged_to());
    BTreeSet::from_iter(guests).into_iter().try_for_each(|guest| require_room(edit, guest, 0))?;

    let projects = grown().map(|id| edit.project_of(id)).filter(|&it| it != edit.head().project);
    for project in BTreeSet::from_iter(projects) {
        let home = directory::tenant(edit.others(Guard::Derived), project);
        let made =
            edit.written().filter(|&(id, old)| old.is_none() && edit.project_of(id) == project);
        let kinds = BTreeSet::from_iter(made.filter_map(|(id, _)| Some(edit.resource(id)?.kind())));
        require_within(
            !caller.is_admin(),
            edit.others(Guard::Derived),
            &home,
            |quota| match quota {
                Quota::Count(kind) => kinds
                    .contains(&kind)
                    .then(|| count(edit.others(Guard::Derived), &home, edit, kind)),
                Quota::StoreMib => Some(store_mib(edit.others(Guard::Derived), &home, edit)),
                Quota::PublicAddresses | Quota::WriteRatePercent => None,
            },
        )?;
    }

    // A rule's copy is smaller than the rule, but brings its address group with it.
    let rules = || edit.grown().filter_map(|id| edit.get::<crate::state::Rule>(id));
    let named = BTreeSet::from_iter(rules().filter_map(|it| it.object.remote.addresses()));
    let more = edit.totals().stored_bytes.saturating_sub(before.stored_bytes)
        + named.into_iter().map(|it| edit.bytes_to_write(it)).sum::<usize>();
    let groups = BTreeSet::from_iter(rules().map(|it| it.object.group));
    let lists = edit.grown().filter(|&id| edit.get::<crate::state::AddressGroup>(id).is_some());
    let holders = groups.into_iter().map(|it| edit.object_ref(it)).flat_map(|group| {
        edit.others(Guard::Derived)
            .holders(group)
            .into_iter()
            .filter(move |it| sharing::groups::is_used_in(it, group))
    });
    let holders = holders
        .chain(lists.flat_map(|id| edit.others(Guard::Derived).holders(edit.object_ref(id))));
    BTreeMap::from_iter(holders.map(|it| (it.id(), it)))
        .values()
        .try_for_each(|it| require_room(it, edit.id(), more))
}

/// Applies the quotas of the project of `home`. `grown` gives what it now uses of each that has grown.
/// Unless `all_bind`, only the limits that were set for that project do.
fn require_within(
    all_bind: bool,
    cloud: &dyn Cloud,
    home: &Tenant,
    grown: impl Fn(Quota) -> Option<i64>,
) -> Result<()> {
    let set = || home.all::<QuotaOverrides>().flat_map(|(_, set)| &set.limits);
    if !all_bind && set().next().is_none() {
        return Ok(());
    }
    let binds = |name: &str| all_bind || set().any(|it| it.0 == name);

    let over = |&(quota, name, limit): &(Quota, &str, i64)| {
        binds(name) && grown(quota).is_some_and(|used| (0..used).contains(&limit))
    };
    let quotas = cloud.default_quotas().of(home);
    let names: Vec<_> =
        quotas.iter().filter(over).map(|(_, name, _)| format!("'{name}'")).collect();
    if names.is_empty() {
        return Ok(());
    }
    let message = format!("Quota exceeded for resources: [{}].", names.join(", "));
    Err(Error::conflict("OverQuota", message))
}

pub fn read(reader: Reader<'_>, route: &QuotaRoute) -> Result<Response> {
    let caller = &reader.request.caller;
    let defaults = reader.cloud.default_quotas();
    let tenant = |project: &String| {
        if *project != caller.project {
            caller.require_admin("Seeing another project's quotas")?;
        }
        Ok::<_, Error>(reader.project(project))
    };
    let shown = match route {
        QuotaRoute::All => return read_all(reader),
        QuotaRoute::Caller => {
            let project = json!({"project_id": caller.project, "tenant_id": caller.project});
            return Ok(Response::json(200, &json!({"tenant": project, "project": project})));
        }
        QuotaRoute::Limits(project) => limits(defaults.of(&tenant(project)?)),
        QuotaRoute::Defaults(project) => tenant(project).map(|_| limits(defaults.filled_in(0)))?,
        QuotaRoute::Details(project) => details(reader.cloud, &tenant(project)?),
    };
    Ok(Response::wrapping(200, "quota", shown.into()))
}

/// The projects that have limits of their own.
fn read_all(reader: Reader<'_>) -> Result<Response> {
    reader.request.caller.require_admin("Listing quotas")?;
    let mut tenants = reader.cloud.tenants();
    tenants.retain(|tenant| tenant.count(Kind::Quota) > 0);
    tenants.sort_unstable_by_key(Tenant::id);
    let show = |tenant: &Tenant| {
        let mut shown = limits(reader.cloud.default_quotas().of(tenant));
        shown.extend(["project_id", "tenant_id"].map(|n| (n.into(), json!(tenant.head().project))));
        Value::from(shown)
    };
    list::plain(&reader.request.query, "quotas", tenants.iter().map(show).collect())
}

fn limits(quotas: Quotas) -> Map<String, Value> {
    quotas.iter().map(|(_, name, limit)| (name.into(), limit.into())).collect()
}

fn details(cloud: &dyn Cloud, tenant: &Tenant) -> Map<String, Value> {
    let show =
        |quota, limit| json!({"limit": limit, "used": used(cloud, tenant, quota), "reserved": 0});
    let quotas = cloud.default_quotas().of(tenant);
    quotas.iter().map(|(quota, name, limit)| (name.into(), show(quota, limit))).collect()
}

/// How many of a kind the project of `home` has in all tenants. `edited` is newer than the cloud's copy of it.
fn count(cloud: &dyn Cloud, home: &Tenant, edited: &Tenant, kind: Kind) -> i64 {
    sum(cloud, home, edited, |it| it.counts[kind as usize] as usize) as i64
}

/// The same for its `store_mib`. Copies do not count, because other projects decide how many a shared group has.
fn store_mib(cloud: &dyn Cloud, home: &Tenant, edited: &Tenant) -> i64 {
    sum(cloud, home, edited, charged_bytes).div_ceil(1 << 20) as i64
}

fn charged_bytes(totals: Totals) -> usize {
    (totals.stored_bytes - totals.copied_bytes).next_multiple_of(BLOCK_BYTES)
}

impl Tenant {
    /// What the project of the tenant `home` has here of each quota that several tenants can use up, but for public addresses.
    pub fn quota_use(&self, home: TenantId) -> [usize; GUEST_KINDS.len() + 1] {
        let totals =
            if home == self.id() { Some(self.totals()) } else { self.guests.get(&home).copied() };
        let totals = totals.unwrap_or(Totals::NONE);
        std::array::from_fn(|at| {
            GUEST_KINDS
                .get(at)
                .map_or(charged_bytes(totals), |&kind| totals.counts[kind as usize] as usize)
        })
    }
}

fn sum(cloud: &dyn Cloud, home: &Tenant, edited: &Tenant, part: impl Fn(Totals) -> usize) -> usize {
    let stored = cloud.tenants_concerning(home.id());
    let holders = stored.iter().filter(|it| it.id() != edited.id()).chain([edited]);
    let abroad = holders.filter_map(|it| it.guests.get(&home.id()).copied());
    abroad.chain([home.totals()]).map(part).sum()
}

fn used(cloud: &dyn Cloud, tenant: &Tenant, quota: Quota) -> i64 {
    match quota {
        Quota::Count(kind) => count(cloud, tenant, tenant, kind),
        Quota::PublicAddresses => {
            let all = cloud.public_addresses(tenant.id());
            all.saturating_sub(tenant.addresses_beyond_quota()) as i64
        }
        Quota::StoreMib => store_mib(cloud, tenant, tenant),
        Quota::WriteRatePercent => 0,
    }
}

/// A PUT sets some limits; a DELETE brings back the defaults.
pub fn write(request: &Request, edit: &mut Edit<'_>, project: &str) -> Result<Response> {
    request.caller.require_admin("Setting quotas")?;
    if edit.head().project != project {
        return Err(Error::invalid("project_id", "It is too long"));
    }
    let old = edit.all::<QuotaOverrides>().next().map(|(id, set)| (id, set.clone()));
    if request.method == Method::Delete {
        old.into_iter().for_each(|(id, _)| edit.remove(id));
        return Ok(Response::empty(204));
    }
    let defaults = edit.cloud.default_quotas();
    let names: Vec<_> = defaults.iter().map(|q| q.1).chain(["force", "check_limit"]).collect();
    let fields = request.wrapped("quota")?.only(&names)?;
    let checked = fields.optional("check_limit", Field::boolean)? == Some(true)
        || fields.optional("force", Field::boolean)? == Some(false);
    let (id, mut set) = old.unwrap_or_else(|| (edit.take_id(), QuotaOverrides::default()));
    for (quota, name, _) in defaults.iter() {
        let Some(field) = fields.given(name) else { continue };
        let (limit, used) = (
            field.integer_in(-1..=i32::MAX.into())?,
            used(edit.others(Guard::Derived), edit, quota),
        );
        if checked && (0..used).contains(&limit) {
            return Err(field.invalid(format_args!("{used} are in use; pass force to set it")));
        }
        set.limits.retain(|(old, _)| old != name);
        set.limits.push((name.into(), limit));
    }
    edit.put(id, set);
    Ok(Response::wrapping(200, "quota", limits(defaults.of(edit)).into()))
}
