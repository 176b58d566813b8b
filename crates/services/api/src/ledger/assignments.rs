//! Which public addresses a resource has.

use std::net::IpAddr;

use meshgate_model::{Floating, Id};
use meshgate_neutron::{
    Tenant,
    state::{Key, Network, Port, Subnet, Trunk},
};
use meshgate_wire::ledger::Assignment;

pub fn passes_gateways(it: &Assignment) -> bool {
    it.private.is_some() || it.ports.is_some() || it.kind == "subnet"
}

/// The other ports whose assignments name this one or its server: its subports, and its own and their virtual IPs.
pub fn dependants(tenant: &Tenant, id: Id) -> Vec<Id> {
    let trunks = tenant.get::<Port>(id).into_iter().flat_map(|_| tenant.naming::<Trunk>(id));
    let mut all = Vec::from_iter(trunks.flat_map(|(_, it)| it.subports.iter().copied()));
    for port in Vec::from_iter(all.iter().chain([&id]).filter_map(|&it| tenant.get::<Port>(it))) {
        for address in port.paired() {
            let subnets = tenant.naming::<Subnet>(port.object.network);
            all.extend(subnets.flat_map(|(subnet, _)| tenant.ids(Key::Address(subnet, address))));
        }
    }
    all
}

/// An unbound port's addresses are also those of each port that may hold them. The store need not know which does.
pub fn of(tenant: &Tenant, id: Id) -> Vec<Assignment> {
    let mut all = own(tenant, id);
    let Some(port) = tenant.get::<Port>(id).filter(|it| it.object.binding.is_none()) else {
        return all;
    };
    for it in all.clone().into_iter().filter(|it| it.kind != "address_pair") {
        let address = it.private.unwrap_or(it.prefix.addr());
        let users = tenant.find::<Port>(Key::Paired(port.object.network, address));
        let users = users.filter(|&(user, port)| {
            user != id && tenant.project_of(user) == it.project
                || port.object.borrowed.contains(&address)
        });
        all.extend(users.map(|(user, port)| Assignment {
            kind: "virtual_ip".into(),
            project: tenant.project_of(user).to_owned(),
            id: tenant.uuid(user),
            name: port.common.name.clone(),
            device_id: device_of(tenant, port),
            ..it.clone()
        }));
    }
    all
}

fn device_of(tenant: &Tenant, port: &Port) -> String {
    port.object.as_subport().and_then(|it| tenant.get(it.parent)).unwrap_or(port).device_id.clone()
}

fn own(tenant: &Tenant, id: Id) -> Vec<Assignment> {
    let whole = |kind: &str, prefix, name: &String| Assignment {
        prefix,
        ports: None,
        protocol: None,
        kind: kind.to_owned(),
        project: tenant.project_of(id).to_owned(),
        id: tenant.uuid(id),
        name: name.clone(),
        device_id: String::new(),
        private: None,
    };
    let routed = |id| tenant.get::<Subnet>(id).filter(|it| it.object.is_routed);
    let Some(port) = tenant.get::<Port>(id) else {
        return Vec::from_iter(
            routed(id).map(|it| whole("subnet", it.object.cidr, &it.common.name)),
        );
    };
    let on = |kind, address: IpAddr| Assignment {
        device_id: device_of(tenant, port),
        ..whole(kind, address.into(), &port.common.name)
    };
    let via = |kind, it: &Floating| Assignment { private: Some(it.private), ..on(kind, it.public) };
    let fixed = || port.object.fixed_ips.iter();
    // A physical network sees every address that its ports use.
    let is_bridged =
        tenant.get::<Network>(port.object.network).is_some_and(|it| it.object.segment.is_some());
    let seen = fixed().filter(|it| is_bridged || routed(it.subnet).is_some());
    let mut all = Vec::from_iter(seen.map(|it| on("fixed_ip", it.address)));
    all.extend(
        port.object
            .address_pairs
            .iter()
            .filter(|_| is_bridged)
            .map(|it| Assignment { prefix: it.cidr.trunc(), ..on("address_pair", it.cidr.addr()) }),
    );
    let Some(detail) = &port.object.detail else { return all };
    // A port on an external network has each of its addresses as a floating IP.
    let kind = |it: &Floating| if it.public == it.private { "fixed_ip" } else { "floating_ip" };
    all.extend(detail.floating.iter().map(|it| via(kind(it), it)));
    all.extend(detail.forwards.iter().map(|it| Assignment {
        ports: Some(it.public_ports),
        protocol: Some(it.protocol),
        ..via("port_forwarding", &it.via)
    }));
    // Every address that the port may send from shares its ranges.
    let mut sources = fixed().map(|it| it.address).filter(IpAddr::is_ipv4);
    let has_others = !port.object.port_security
        || port.object.address_pairs.iter().any(|it| it.cidr.addr().is_ipv4());
    let private = sources.next().filter(|_| sources.next().is_none() && !has_others);
    all.extend(detail.ranges.iter().map(|it| Assignment {
        ports: Some((it.first, it.last)),
        private,
        ..on("source_nat", it.address)
    }));
    all
}
