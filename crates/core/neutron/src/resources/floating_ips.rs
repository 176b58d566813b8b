//! Floating IPs. Hosts learn of one through the port that it leads to.

use std::{
    borrow::Cow,
    net::{IpAddr, Ipv4Addr},
};

use meshgate_model::{FixedIp, Floating, Format, Id};
use serde_json::{Value, json};

use super::{
    Call, Collection, View, forwardings,
    ports::{self, PORTS},
    public::{External, Wish},
    qos,
};
use crate::{
    Caller, Cloud, Edit, Error, Guard, Tenant,
    access::Operation,
    http::{Field, Result},
    ranges, sharing,
    state::{
        Association, Common, DeletedFloatingIp, FloatingIp, Key, Kind, Port, PortForwarding,
        PublicAddress, RemoteAssociation, Subnet,
    },
};

pub static FLOATING_IPS: Collection = Collection {
    kind: Kind::FloatingIp,
    path: "floatingips",
    plural: "floatingips",
    singular: "floatingip",
    title: "Floating IP",
    missing: "FloatingIPNotFound",
    fixed: &["floating_network_id", "floating_ip_address", "subnet_id", "dns_name", "dns_domain"],
    editable: &["port_id", "fixed_ip_address", "router_id", "qos_policy_id"],
    computed: &["status", "port_details", "port_forwardings"],
    parent: Some("port_id"),
    embeds: &[Kind::PortForwarding],
    actions: &[],
    extensions: &[
        ("expose-port-forwarding-in-fip", "A floating IP shows its port forwardings"),
        ("floating-ip-port-forwarding-detail", "With the id and the port of each"),
        ("fip-port-details", "A floating IP shows its port"),
    ],
    since: Format::FIRST,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

/// The port that a floating IP is wholly associated with, and that port's tenant.
pub(crate) fn leads_to<'a>(
    cloud: &dyn Cloud,
    tenant: &'a Tenant,
    id: Id,
) -> Option<(Cow<'a, Tenant>, Association)> {
    match tenant.get::<FloatingIp>(id)?.association {
        Some(to) => Some((Cow::Borrowed(tenant), to)),
        None => sharing::floating::association(cloud, tenant, id)
            .map(|(holder, to)| (Cow::Owned(holder), to)),
    }
}

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    if let Some(name) = fields.filled("dns_name").or(fields.filled("dns_domain")) {
        return Err(name.invalid("Meshgate publishes no names outside; name the port instead"));
    }
    let address = fields.optional("floating_ip_address", Field::ipv4)?;
    let external = External::named_by(edit, call.caller, fields.require("floating_network_id")?)?;
    let wish = Wish { subnet: fields.given("subnet_id"), address, owner: "network:floatingip" };
    let public = external.claim(edit, call.caller, id, wish)?;
    edit.put(
        id,
        FloatingIp {
            common,
            public,
            association: None,
            remote: None,
            was_remote: false,
            qos_policy: None,
            unknown: Default::default(),
        },
    );
    update(edit, id, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    fields.unset("router_id", "It follows from the port's subnet")?;
    assign_qos(edit, id, call)?;
    match (
        fields.given("port_id").filter(|port| port.value != ""),
        fields.given("fixed_ip_address"),
    ) {
        (Some(port), _) => associate(edit, id, Collection::uuid_text(port)?, call),
        (None, Some(address)) => Err(address.invalid("It cannot be specified without a port_id")),
        // An empty body disassociates too, as in Neutron.
        (None, None) if fields.get("port_id").is_some() || fields.names().next().is_none() => {
            disassociate(edit, id);
            Ok(())
        }
        (None, None) => Ok(()),
    }
}

fn assign_qos(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let floating: FloatingIp = edit.copy(id)?;
    let qos_policy = qos::read(edit, floating.qos_policy, call)?;
    if qos_policy != floating.qos_policy {
        // The edit must not revive an association that has failed.
        let remote = sharing::floating::association(edit.others(Guard::Refresh), edit, id)
            .and(floating.remote);
        let source = qos_policy.map(|it| edit.original(it));
        let remote = remote.map(|it| RemoteAssociation { qos_policy: source, ..it });
        edit.put(id, FloatingIp { qos_policy, remote, ..floating });
    }
    Ok(())
}

fn associate(edit: &mut Edit<'_>, id: Id, uuid: &str, call: Call<'_>) -> Result<()> {
    let floating: FloatingIp = edit.copy(id)?;
    let holder = edit.owner_of(uuid, |it| Guard::Use(crate::Shared::Ways(it)));
    let port = PORTS.find_for(call.caller, &holder, uuid, Operation::See)?;
    let is_remote = holder.id() != edit.id();
    let is_own =
        holder.project_of(port) == edit.head().project || call.caller.is_admin() && !is_remote;
    if !is_own || holder.is_implied(port) {
        let reason = format!("Port {uuid} is not a port of a VM of the floating IP's project");
        return Err(Error::senseless("floatingip", reason));
    }
    let old = leads_to(edit.others(Guard::Refresh), edit, id)
        .filter(|it| it.0.id() == holder.id())
        .map(|it| it.1);
    let kept = old.filter(|old| old.port == port).map(|old| old.address);
    let address = call.fields.optional("fixed_ip_address", Field::address)?.or(kept);
    let association = reach(&holder, floating.public, port, address)?;
    if old == Some(association) {
        return Ok(());
    }
    require_no_forwardings(edit, id)?;
    require_no_translation(&holder, floating.public, association)?;
    let holder = is_remote.then(|| holder.into_owned());
    disassociate(edit, id);
    if let Some(holder) = holder {
        return sharing::floating::associate(edit, id, (&holder, association));
    }

    let mut target: Port = edit.copy(port)?;
    target.detail_mut().floating.push(translation(floating.public, association));
    edit.put(port, target);
    edit.put(id, FloatingIp { association: Some(association), remote: None, ..floating });
    Ok(())
}

/// Fails if a public address other than this one leads to the private one.
pub(crate) fn require_no_translation(
    tenant: &Tenant,
    public: PublicAddress,
    to: Association,
) -> Result<()> {
    let detail = tenant.get::<Port>(to.port).and_then(|it| it.object.detail.as_deref());
    let mut vias =
        detail.iter().flat_map(|it| it.floating.iter().chain(it.forwards.iter().map(|f| &f.via)));
    let other = vias.find(|via| via.private == to.address && via.public != public.address);
    other.map_or(Ok(()), |via| Err(already_associated(tenant, public, to, via.public)))
}

pub(crate) fn already_associated(
    tenant: &Tenant,
    public: PublicAddress,
    to: Association,
    other: IpAddr,
) -> Error {
    let message = format!(
        "Cannot associate floating IP {} with port {} using fixed IP {}, as that fixed IP \
         already has floating IP {other}.",
        public.address,
        tenant.uuid(to.port),
        to.address,
    );
    Error::conflict("FloatingIPPortAlreadyAssociated", message)
}

fn require_no_forwardings(tenant: &Tenant, id: Id) -> Result<()> {
    if tenant.naming::<PortForwarding>(id).next().is_some() {
        let message = format!("Floating IP {} is in use by port forwarding.", tenant.uuid(id));
        return Err(Error::conflict("FipInUseByPortForwarding", message));
    }
    Ok(())
}

fn disassociate(edit: &mut Edit<'_>, id: Id) {
    let Ok(floating) = edit.copy::<FloatingIp>(id) else { return };
    if let Some(old) = floating.association {
        stop_translating(edit, old.port, floating.public.address.into());
    }
    edit.put(id, FloatingIp { association: None, remote: None, ..floating });
}

pub(crate) fn stop_translating(edit: &mut Edit<'_>, id: Id, public: IpAddr) {
    if let Ok(mut port) = edit.copy::<Port>(id) {
        port.detail_mut().floating.retain(|via| via.public != public);
        edit.put(id, port);
    }
}

pub(crate) fn translation(public: PublicAddress, to: Association) -> Floating {
    Floating { router: to.router, public: public.address.into(), private: to.address }
}

/// The way from a public address to a port: which of its addresses, and through which router.
pub(crate) fn reach(
    tenant: &Tenant,
    public: PublicAddress,
    port: Id,
    address: Option<IpAddr>,
) -> Result<Association> {
    super::lbaas::require_unowned(tenant, port)?;
    let ip = choose_address(tenant.get(port).ok_or_else(Error::no_such_path)?, address)?;
    let gateway = tenant.get(ip.subnet).and_then(|it: &Subnet| it.object.gateway);
    let is_default = |id| gateway.is_some_and(|at| tenant.ids(Key::Interface(id, at)).count() > 0);
    let routers = (tenant.routers_on(ip.subnet))
        .filter(|(_, router)| router.gateway.is_some_and(|held| held.network == public.network));
    // Replies follow the VM's default route, so that router is the best.
    let router = routers.map(|(id, _)| id).min_by_key(|&id| !is_default(id)).ok_or_else(|| {
        let message = format!(
            "The external network of {} is not reachable from subnet {}. Therefore, cannot associate \
             Port {} with a Floating IP. Give the subnet a router with that gateway.",
            public.address,
            tenant.uuid(ip.subnet),
            tenant.uuid(port)
        );
        Error::new(404, "ExternalGatewayForFloatingIPNotFound", message)
    })?;
    Ok(Association { port, address: ip.address, router })
}

fn choose_address(port: &Port, address: Option<IpAddr>) -> Result<FixedIp> {
    let ips = port.object.fixed_ips.iter().copied();
    let ips = &Vec::from_iter(ips.filter(|ip| ip.address.is_ipv4()))[..];
    let chosen = match (address, ips) {
        _ if port.object.router.is_some() => Err("The port belongs to a router".into()),
        (Some(address), _) => (ips.iter().find(|ip| ip.address == address))
            .ok_or_else(|| format!("The port does not have the fixed IPv4 address {address}")),
        (None, [only]) => Ok(only),
        (None, []) => Err("The port has no fixed IPv4 address".into()),
        (None, _) => Err("The port has multiple fixed IPv4 addresses; name one".into()),
    };
    chosen.copied().map_err(|reason| Error::senseless("floatingip", reason))
}

/// Whether a floating IP or a port forwarding relies on this port or router.
pub fn any_names(tenant: &Tenant, id: Id) -> bool {
    let kinds = [Kind::FloatingIp, Kind::FloatingCopy, Kind::PortForwarding];
    kinds.into_iter().any(|kind| tenant.ids(Key::Names(id, kind)).next().is_some())
}

/// Detaches all that leads to a port that is being deleted.
pub fn release_port(edit: &mut Edit<'_>, port: Id) -> Result<()> {
    for id in edit.ids(Key::Names(port, Kind::FloatingIp)).collect::<Vec<_>>() {
        disassociate(edit, id);
    }
    sharing::floating::release_port(edit, port);
    forwardings::delete_all_naming(edit, port)
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    require_no_forwardings(edit, id)?;
    remove(edit, id);
    Ok(())
}

/// Deletes a floating IP that has no port forwarding.
pub(crate) fn remove(edit: &mut Edit<'_>, id: Id) {
    disassociate(edit, id);
    let Some(&FloatingIp { public, was_remote, .. }) = edit.get(id) else { return };
    let address = public.address;
    match was_remote {
        true => edit.put(id, DeletedFloatingIp { address, unknown: Default::default() }),
        false => release(edit, id, address),
    }
}

/// Gives up the address of a floating IP that leads nowhere, and deletes its record.
pub(crate) fn release(edit: &mut Edit<'_>, id: Id, address: Ipv4Addr) {
    ranges::floating_ip_deleted(edit, address.into());
    edit.claims.release(address);
    edit.remove(id);
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let tenant = view.tenant;
    let FloatingIp { public, qos_policy, .. } = tenant.get(id)?;
    let (holder, association) = leads_to(view.cloud, tenant, id).unzip();
    let holder = holder.as_deref().unwrap_or(tenant);
    let forwardings = || tenant.naming::<PortForwarding>(id);
    let forwarder = forwardings().next().map(|(_, forwarding)| forwarding.forward.via.router);
    let router = association.map(|to| to.router).or(forwarder);
    let forwardings = forwardings().filter_map(|(id, _)| forwardings::summarize(view, id));
    Some(json!({
        "dns_domain": "",
        "dns_name": "",
        "fixed_ip_address": association.map(|to| to.address),
        "floating_ip_address": public.address,
        "floating_network_id": view.uuid(public.network),
        "port_details": association.and_then(|to| show_port(View { tenant: holder, ..view }, to.port)),
        "port_forwardings": forwardings.collect::<Value>(),
        "port_id": association.map(|to| holder.uuid(to.port)),
        "qos_policy_id": qos::show_id(view, *qos_policy),
        "router_id": router.map(|router| holder.uuid(router)),
        "status": if router.is_some() { "ACTIVE" } else { "DOWN" },
        "subnet_id": view.uuid(public.subnet),
    }))
}

fn show_port(view: View<'_>, id: Id) -> Option<Value> {
    let port = view.tenant.get::<Port>(id)?;
    Some(json!({
        "admin_state_up": port.is_set_up(),
        "device_id": port.device_id,
        "device_owner": port.device_owner,
        "mac_address": port.object.mac.to_string(),
        "name": port.common.name,
        "network_id": view.tenant.uuid(port.object.network),
        "status": ports::status(view, id, port),
    }))
}
