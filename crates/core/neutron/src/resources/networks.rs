//! Networks. An external one is a pool of public addresses, which the gateways route.

use std::net::Ipv4Addr;

use meshgate_model::{self as model, Format, Id};
use serde_json::{Value, json};

use super::{Call, Collection, View, dns, floating_ips::FLOATING_IPS, provider, rbac, subnets};
use crate::{
    Caller, Edit, Error, Guard,
    http::{Field, Result},
    services::zones,
    sharing::recalls,
    state::{Access, Common, FloatingIp, Key, Kind, Network, Subnet},
};

/// The least that each family needs, RFC 791 and RFC 8200.
const MIN_IPV4_MTU: u16 = 68;
const MIN_IPV6_MTU: u16 = 1280;
/// What every IPv4 host takes. Hosts use no less, or one frame could become 1,355 fragments.
const MIN_USED_MTU: u16 = 576;

pub static NETWORKS: Collection = Collection {
    kind: Kind::Network,
    path: "networks",
    plural: "networks",
    singular: "network",
    title: "Network",
    missing: "NetworkNotFound",
    fixed: &["availability_zone_hints"],
    editable: &[
        "name",
        "admin_state_up",
        "dns_domain",
        "is_default",
        "mtu",
        "port_security_enabled",
        "pvlan",
        "qos_policy_id",
        "provider:network_type",
        "provider:physical_network",
        "provider:segmentation_id",
        "router:external",
        "segments",
        "shared",
    ],
    computed: &["availability_zones", "status", "subnets"],
    parent: None,
    embeds: &[Kind::Subnet],
    actions: &[],
    extensions: &[
        ("external-net", "External networks"),
        ("net-mtu", "A network shows its MTU"),
        ("net-mtu-writable", "A network's MTU can be set"),
        ("provider", "The type of a network: an overlay, or a flat or VLAN one"),
        ("pvlan", "Private VLANs"),
        ("tag", "Tags on networks, under the name that older clients know"),
    ],
    since: Format::FIRST,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let object = model::Network { up: true, ..Default::default() };
    let zone_hints = zones::read_hints(edit.cloud, call.fields)?;
    let network = Network { common, object, port_security: true, zone_hints, ..Network::default() };
    save(edit, id, network, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    save(edit, id, edit.copy(id)?, call)
}

fn save(edit: &mut Edit<'_>, id: Id, mut network: Network, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    fields.assign("admin_state_up", &mut network.object.up, Field::boolean)?;
    fields.assign("dns_domain", &mut network.object.dns_domain, dns::read_domain)?;
    fields.assign("port_security_enabled", &mut network.port_security, Field::boolean)?;

    let changes_role =
        fields.optional("router:external", Field::boolean)? == Some(!network.external);
    if changes_role {
        call.caller.require_admin("Setting router:external")?;
        // Now, while it still has the role that its users rely on.
        vacate(edit, id, call.caller)?;
        network.external = !network.external;
    }
    if network.external && !network.object.up {
        return Err(Error::invalid("admin_state_up", "An external network cannot be taken down"));
    }
    provider::assign(edit, id, &mut network, call)?;
    assign_mtu(edit, id, &mut network, call)?;
    super::private_vlans::assign_network(edit, id, &mut network, call)?;
    let default =
        super::qos::default(edit).filter(|_| edit.resource(id).is_none() && !edit.is_import);
    network.object.qos_policy =
        super::qos::read(edit, network.object.qos_policy, call)?.or(default);
    let is_external = network.external;
    edit.put(id, network);
    if changes_role {
        set_external(edit, id, is_external, call.caller)?;
        rbac::set_for_everyone(edit, call.caller, (id, Access::External), is_external)?;
    }
    rbac::assign_shared(edit, id, call)
}

/// 0 stands for the default.
fn assign_mtu(edit: &Edit<'_>, id: Id, network: &mut Network, call: Call<'_>) -> Result<()> {
    let most = edit.cloud.tunnel_mtu();
    let is_overlay = network.provider.as_ref().is_none_or(|it| it.physical_network.is_none());
    let mtu = match call.fields.get("mtu").map(|it| it.integer_in(0..=most)).transpose()? {
        None if edit.resource(id).is_some() => return Ok(()),
        None | Some(0) => {
            edit.cloud.overlay_mtu().filter(|&it| is_overlay && it < most).unwrap_or(most)
        }
        Some(mtu) => mtu,
    };
    network.object.mtu = mtu.max(MIN_USED_MTU);
    network.small_mtu = Some(mtu).filter(|&mtu| mtu < MIN_USED_MTU);
    edit.naming::<Subnet>(id).try_for_each(|(_, it)| require_room(network, it.object.cidr))
}

/// Makes an unused network external, or ends that.
pub fn set_external(edit: &mut Edit<'_>, id: Id, external: bool, caller: &Caller) -> Result<()> {
    vacate(edit, id, caller)?;

    let network: Network = edit.copy(id)?;
    if external && !network.object.up {
        return Err(Error::invalid("admin_state_up", "An external network must be up"));
    }
    let mut network = Network { external, is_default: external && network.is_default, ..network };
    provider::place(edit, id, &mut network, caller)?;
    edit.put(id, network);
    if !external {
        rbac::remove_all(edit, id, Some(Access::External));
    }
    subnets::save_all(edit, id)
}

pub fn require_room(network: &Network, subnet: ipnet::IpNet) -> Result<()> {
    let (version, least) =
        if subnet.addr().is_ipv4() { (4, MIN_IPV4_MTU) } else { (6, MIN_IPV6_MTU) };
    if network.small_mtu.unwrap_or(network.object.mtu) < least {
        let message = format!("A network with an IPv{version} subnet needs an mtu of {least}.");
        return Err(Error::conflict("NetworkMTUSubnetConflict", message));
    }
    Ok(())
}

fn delete(edit: &mut Edit<'_>, id: Id, caller: &Caller) -> Result<()> {
    super::ports::dismiss_servers(edit, id, None, caller)?;
    // As in Neutron, floating IPs that lead nowhere go with it.
    let is_external = edit.copy::<Network>(id)?.external;
    let idle = (edit.all::<FloatingIp>().take_while(|_| is_external))
        .filter(|(_, it)| it.public.network == edit.object_ref(id))
        .filter(|it| {
            super::floating_ips::leads_to(edit.others(Guard::Refresh), edit, it.0).is_none()
        });
    for floating in Vec::from_iter(idle.map(|(id, _)| id)) {
        (FLOATING_IPS.delete)(edit, floating, caller)?;
    }
    let foreign = if is_external { recalls::foreign(edit, id) } else { Default::default() };
    require_unused(edit, id, &|address| foreign.contains_key(&address))?;
    foreign.into_values().try_for_each(|it| recalls::add(edit, it))?;

    rbac::remove_all(edit, id, None);
    for subnet in edit.ids(Key::Names(id, Kind::Subnet)).collect::<Vec<_>>() {
        subnets::remove(edit, subnet);
    }
    edit.remove(id);
    Ok(())
}

/// Fails if a network is in use. The kept ports of Neutron's servers do not count, and go.
fn vacate(edit: &mut Edit<'_>, id: Id, caller: &Caller) -> Result<()> {
    super::ports::dismiss_servers(edit, id, None, caller)?;
    require_unused(edit, id, &|_| false)
}

fn require_unused(edit: &Edit<'_>, id: Id, except: &dyn Fn(Ipv4Addr) -> bool) -> Result<()> {
    let has_ports = edit.ids(Key::Names(id, Kind::Port)).next().is_some();
    let routers = Key::PartOf(edit.object_ref(id));
    let has_routers = edit.get::<Network>(id).is_some_and(|it| it.external)
        && edit.external_users().iter().any(|it| it.ids(routers).next().is_some());
    if has_ports
        || has_routers
        || edit
            .ids(Key::Names(id, Kind::Subnet))
            .any(|s| subnets::is_claimed_except(edit, s, except))
    {
        let message = format!(
            "Unable to complete operation on network {}. There are one or more ports still in \
             use on the network.",
            edit.uuid(id)
        );
        return Err(Error::conflict("NetworkInUse", message));
    }
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let network = view.tenant.get::<Network>(id)?;
    let mut shown = json!({
        "admin_state_up": network.object.up,
        "availability_zone_hints": network.zone_hints,
        "availability_zones": zones::with(view.cloud, model::HostRole::Host),
        "dns_domain": dns::show_domain(&network.object.dns_domain),
        "mtu": network.small_mtu.filter(|_| network.object.mtu == MIN_USED_MTU).unwrap_or(network.object.mtu),
        "port_security_enabled": network.port_security,
        "pvlan": network.is_private_vlan,
        "qos_policy_id": super::qos::show_id(view, network.object.qos_policy),
        "router:external": network.external,
        "shared": rbac::show_shared(view, id),
        "status": "ACTIVE",
        "subnets": view.uuids(view.tenant.ids(Key::Names(id, Kind::Subnet))),
    });
    if network.external {
        shown["is_default"] = network.is_default.into();
    }
    if view.caller.is_admin() {
        shown.as_object_mut()?.append(provider::show(network).as_object_mut()?);
    }
    Some(shown)
}
