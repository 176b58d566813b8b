//! Creates or updates one resource as Neutron shows it.

use meshgate_model::{FixedIp, Id};
use serde_json::{Value, json};
use uuid::Uuid;

use super::steps::{one, remove_all};
use super::{Attributes, ROUTER_INTERFACE};
use crate::http::{Field, Fields, Result};
use crate::resources::{
    COLLECTIONS, Call, Collection, View, groups::GROUPS, qos, rbac, routers::ROUTERS,
    routers::interfaces, subnets::SUBNETS,
};
use crate::state::{
    Common, Group, Key, Kind, Network, Policy, Port, QosPolicy, Subnet, bootstrap::DEFAULT_GROUP,
    lbaas::Balancer,
};
use crate::{Caller, Edit, Error, Request, Tenant, directory};

/// What makes a port a router's. The API sets these only by `add_router_interface`.
const OF_INTERFACES: [&str; 3] = ["device_id", "device_owner", "fixed_ips"];

/// What a new resource has for each attribute that an import may leave out. An update would keep the old value.
fn defaults() -> [(&'static str, Value); 13] {
    [
        ("mtu", json!(0)),
        ("binding:host_id", json!("")),
        ("binding:profile", json!({})),
        ("dns_name", json!("")),
        ("dns_domain", json!("")),
        ("dns_nameservers", json!([])),
        ("allowed_address_pairs", json!([])),
        ("host_routes", json!([])),
        ("service_types", json!([])),
        ("stateful", json!(true)),
        ("qos_policy_id", Value::Null),
        ("is_default", json!(false)),
        ("session_persistence", Value::Null),
    ]
}

pub(super) fn collection_of(tenant: &Tenant, id: Id) -> Option<&'static Collection> {
    let kind = tenant.resource(id)?.kind();
    COLLECTIONS.iter().copied().find(|it| it.kind == kind)
}

/// As in [`Step::Put`](super::Step::Put).
pub(super) fn kind_name(of: &Collection) -> &'static str {
    if of.kind == Kind::QosPolicy { "qos_policies" } else { of.plural }
}

/// For a nested collection, the one above it, and the attribute that stands for that part of the path.
pub(super) fn outer(of: &Collection) -> Option<(&'static Collection, String)> {
    let under = of.nested.as_ref()?.under;
    let outer = COLLECTIONS.iter().find(|it| it.kind == under)?;
    Some((
        outer,
        format!("{}_id", if under == Kind::QosPolicy { "qos_policy" } else { outer.singular }),
    ))
}

pub(super) fn read_id(attributes: &Attributes) -> Result<Uuid> {
    let field = Fields::new(attributes).require("id")?;
    let uuid = field.str()?.parse().map_err(|_| field.is_not("a valid UUID"))?;
    match directory::is_foreign(uuid) {
        true => Ok(uuid),
        false => Err(field.invalid("A UUID of version 8 could clash with one of Meshgate's own")),
    }
}

pub(super) fn is_interface(port: &Attributes) -> bool {
    port.get("device_owner").is_some_and(|it| it == ROUTER_INTERFACE)
}

pub(super) fn put(
    edit: &mut Edit<'_>,
    caller: &Caller,
    kind: &str,
    all: &Attributes,
) -> Result<()> {
    let of = COLLECTIONS.iter().find(|it| kind_name(it) == kind);
    let (of, uuid) = (of.ok_or_else(Error::no_such_path)?, read_id(all)?);
    let only = |lists: &[&[&str]]| {
        let is_taken = |name: &str| {
            of.has_attribute(name)
                && lists.iter().any(|list| list.contains(&name))
                && !(is_interface(all) && OF_INTERFACES.contains(&name))
        };
        let taken = all.iter().filter(|(name, _)| is_taken(name));
        Attributes::from_iter(taken.map(|(name, value)| (name.clone(), value.clone())))
    };
    make_way(edit, caller, (of, uuid), all)?;
    if edit.imported_id(uuid).is_some() {
        let (id, mut given) =
            (of.find(edit, &uuid.to_string())?, only(&[of.editable, &["description"]]));
        for (name, value) in defaults().into_iter().filter(|it| of.editable.contains(&it.0)) {
            given.entry(name).or_insert(value);
        }
        // A port that is to be a VIP's or a subport comes without these, and must not keep a VM's.
        let is_vips = edit.ids(Key::Names(id, Kind::Balancer)).next().is_some();
        if of.kind == Kind::Port && !is_interface(all) && !is_vips {
            for (name, value) in [
                ("device_id", json!("")),
                ("device_owner", json!("")),
                ("admin_state_up", json!(true)),
            ] {
                given.entry(name).or_insert(value);
            }
        }
        return update(
            edit,
            of,
            id,
            Call { caller, fields: Fields::new(&given), under: None },
            all,
        );
    }
    // A router's routes come in a later step, which must not make a router that was refused.
    if all.contains_key("routes") {
        return Err(of.not_found(&uuid.to_string()));
    }
    if edit.locate(&uuid.to_string()).is_some_and(|it| it.tenant != edit.id()) {
        return Err(Error::conflict("IdInUse", format!("Another project has the id {uuid}.")));
    }
    let mut given = only(&[of.fixed, of.editable, &["description", "project_id", "tags"]]);
    if is_interface(all) {
        given.insert("fixed_ips".into(), json!([]));
    }
    let parent = |(outer, name): (&Collection, String)| {
        outer.find(edit, Fields::new(all).require(&name)?.str()?)
    };
    let under = outer(of).map(parent).transpose()?;
    create(edit, of, uuid, Call { caller, fields: Fields::new(&given), under }, all)
}

fn create(
    edit: &mut Edit<'_>,
    of: &Collection,
    uuid: Uuid,
    call: Call<'_>,
    all: &Attributes,
) -> Result<()> {
    let (id, mut common) = Request::begin_create(edit, of, call)?;
    common.imported = Some(uuid);
    Fields::new(all).assign("created_at", &mut common.created_at, read_time)?;
    if of.kind == Kind::Group && common.name == DEFAULT_GROUP {
        return replace_default_group(edit, id, common, call);
    }
    (of.create)(edit, id, common, call)?;
    match of.kind {
        // Rules come by themselves, with their own ids.
        Kind::Group => remove_all(edit, Key::Names(id, Kind::Rule)),
        Kind::Port if is_interface(all) => join_router(edit, id, Fields::new(all))?,
        // Octavia names a port that it has made after its load balancer, and deletes the two together.
        Kind::Balancer => {
            let balancer: Balancer = edit.copy(id)?;
            let owns_port = balancer.public_vip.is_some()
                || edit
                    .copy::<Port>(balancer.object.port)?
                    .common
                    .name
                    .ends_with(&uuid.to_string());
            edit.put(id, Balancer { owns_port, ..balancer });
        }
        _ => {}
    }
    set_metadata_hop(edit, id, all)?;
    remove_unasked_policies(edit, id)
}

fn set_metadata_hop(edit: &mut Edit<'_>, id: Id, all: &Attributes) -> Result<()> {
    if let Some(mut subnet) = edit.get::<Subnet>(id).cloned() {
        subnet.object.metadata_hop =
            Fields::new(all).optional(super::METADATA_HOP, Field::address)?;
        edit.put(id, subnet);
    }
    Ok(())
}

/// Undoes what an earlier import has brought, if Neutron cannot have it beside this resource. Its own step may come later.
fn make_way(
    edit: &mut Edit<'_>,
    caller: &Caller,
    (of, uuid): (&Collection, Uuid),
    all: &Attributes,
) -> Result<()> {
    let (known, flag) = (edit.imported_id(uuid), |name| all.get(name).and_then(Value::as_bool));
    match (of.kind, known) {
        (Kind::Policy, None) => remove_twin(edit, caller, all),
        (Kind::Port, _) => remove_proxies_at(edit, all),
        (Kind::QosPolicy, _) if flag("is_default") == Some(true) => {
            if let Some(old) = qos::default(edit).filter(|&it| edit.imported_as(it).is_some()) {
                edit.put(old, QosPolicy { is_default: false, ..edit.copy(old)? });
            }
        }
        _ => {}
    }
    Ok(())
}

/// Neutron may have given a port the address that a proxy has here. That is then made anew, at another.
fn remove_proxies_at(edit: &mut Edit<'_>, port: &Attributes) {
    let holder = |ip: &Value| {
        let subnet = directory::locate_in(edit, ip["subnet_id"].as_str()?)?;
        edit.find::<Port>(Key::Address(subnet, ip["ip_address"].as_str()?.parse().ok()?)).next()
    };
    let ips = port.get("fixed_ips").and_then(Value::as_array).into_iter().flatten();
    let proxies = ips.filter_map(holder).filter(|it| it.1.object.proxy().is_some());
    Vec::from_iter(proxies.map(|it| it.0)).into_iter().for_each(|id| edit.remove(id));
}

/// Neutron has no two policies alike, so an imported one that is like this new one has been deleted there.
fn remove_twin(edit: &mut Edit<'_>, caller: &Caller, new: &Attributes) {
    let object = new.get("object_id").and_then(|it| directory::locate_in(edit, it.as_str()?));
    let target = new.get("target_tenant").and_then(Value::as_str).map(directory::tenant_id);
    let Some(key) = object.zip(target).map(|(object, target)| Key::Policy(object, target)) else {
        return;
    };
    let twin = edit.ids(key).filter(|&id| edit.imported_as(id).is_some()).find(|&id| {
        rbac::POLICIES
            .render(View::of(edit, caller), id)
            .is_some_and(|it| it.get("action") == new.get("action"))
    });
    twin.into_iter().for_each(|it| edit.remove(it));
}

/// Policies come by themselves, with their own ids. Any that a step has brought along could allow too much.
fn remove_unasked_policies(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    if edit.get(id).is_some_and(|it: &Network| it.external) {
        rbac::store_policies(edit, id)?;
    }
    let new = edit.unsettled().filter(|&(id, old)| {
        old.is_none() && edit.get(id).is_some_and(|it: &Policy| it.common.imported.is_none())
    });
    Vec::from_iter(new.map(|it| it.0)).into_iter().for_each(|it| edit.remove(it));
    Ok(())
}

fn update(
    edit: &mut Edit<'_>,
    of: &Collection,
    id: Id,
    call: Call<'_>,
    all: &Attributes,
) -> Result<()> {
    // A PUT would merge them.
    if let Ok(mut port) = edit.copy::<Port>(id) {
        (port.dhcp_options, port.dhcpv6_options) = Default::default();
        let detail = port.detail_mut();
        (detail.dhcp_options, detail.dhcpv6_options) = Default::default();
        edit.put(id, port);
    }
    if of.update.is_some() {
        Request::update(edit, of, id, call)?;
    }
    // No PUT sets its addresses.
    if let Some(common) =
        edit.resource(id).and_then(|it| it.common()).filter(|_| of.plural == "address_groups")
    {
        (of.create)(edit, id, common.clone(), Call { fields: Fields::new(all), ..call })?;
    }
    if let Some(tags) = all.get("tags") {
        Request::set_common(edit, of, id, Fields::new(&one("tags", tags.clone())))?;
    }
    set_metadata_hop(edit, id, all)?;
    remove_unasked_policies(edit, id)
}

/// Every project starts with one, which gives way unless somebody has used it.
fn replace_default_group(
    edit: &mut Edit<'_>,
    id: Id,
    common: Common,
    call: Call<'_>,
) -> Result<()> {
    let old = edit.find::<Group>(Key::DefaultGroup).next().map(|(id, it)| (id, it.common.clone()));
    if let Some((old, Common { imported: Some(_), .. })) = old {
        // Neutron has deleted it. A later step does that here, once its ports have left.
        edit.put(old, Group { is_default: false, ..edit.copy(old)? });
    } else if let Some((old, Common { revision, .. })) = old {
        let message = format!(
            "The project uses another default group in Meshgate, {}. Delete that first.",
            edit.uuid(old)
        );
        let is_named = edit.ids(Key::RemoteGroup(old)).any(|rule| {
            edit.get::<crate::state::Rule>(rule).is_none_or(|it| it.object.group != old)
        });
        if revision > 1 || is_named || (GROUPS.delete)(edit, old, call.caller).is_err() {
            return Err(Error::conflict("SecurityGroupDefaultAlreadyExists", message));
        }
    }
    edit.put(
        id,
        Group { common, is_stateless: false, is_default: true, unknown: Default::default() },
    );
    GROUPS.update.map_or(Ok(()), |check| check(edit, id, call))
}

/// An interface has exactly these addresses, even on a subnet where other ports make their own.
fn join_router(edit: &mut Edit<'_>, id: Id, all: Fields<'_>) -> Result<()> {
    let router = ROUTERS.named_by(edit, all.require("device_id")?)?;
    let mut port: Port = edit.copy(id)?;
    let ips = all.require("fixed_ips")?.list(usize::MAX, |field| {
        let ip = field.object(&["subnet_id", "ip_address"])?;
        let subnet = SUBNETS.named_by(edit, ip.require("subnet_id")?)?;
        let (on, address): (Subnet, _) = (edit.copy(subnet)?, ip.require("ip_address")?.address()?);
        let fits = on.object.network == port.object.network && on.admits(address);
        fits.then_some(FixedIp { subnet, address }).ok_or_else(|| field.is_not("on its network"))
    })?;
    (port.object.fixed_ips, port.is_unaddressed) = (ips.into(), false);
    // Only by these names does Neutron show a project's automatic topology.
    let network: Network = edit.copy(port.object.network)?;
    if network.common.name == "auto_allocated_network"
        && edit.copy::<crate::state::Router>(router)?.common.name == "auto_allocated_router"
    {
        edit.put(port.object.network, Network { auto_router: Some(router), ..network });
    }
    edit.put(id, port);
    interfaces::add(edit, router, Fields::new(&one("port_id", json!(edit.uuid(id))))).map(drop)
}

fn read_time(field: Field<'_>) -> Result<u64> {
    // Octavia writes no zone.
    let time = format!("{}Z", field.str()?.trim_end_matches('Z')).parse::<jiff::Timestamp>().ok();
    time.and_then(|it| it.as_second().try_into().ok()).ok_or_else(|| field.is_not("a time"))
}
