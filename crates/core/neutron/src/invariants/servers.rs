//! Keeps the address of a server from other projects for as long as a DHCP option tells a guest of it.
//!
//! Any project can name any address, so a few ports could keep a whole pool from all others. Each port of a guest
//! project therefore notes who had an address when it was named. One that nobody had is merely given out last.

use std::net::IpAddr;

use meshgate_model::{Id, Project, TenantId};

use crate::{
    Edit, Resource, Tenant,
    state::{Key, NamedServer, Port, Stored, Subnet},
};

/// A server's arrival is noted in so many of the ports that name it. One is enough to keep its address.
const MAX_NOTIFIED: usize = 32;

pub(super) fn follow(edit: &mut Edit<'_>, id: Id, old: Option<&Resource>) {
    let is_guests = |it: &&Port| it.object.project() != Project::Owner;
    let Some(port) = edit.get::<Port>(id).filter(is_guests) else { return };
    let (old, project) = (old.and_then(Port::of), edit.tenant_of(port));
    let mut gained = Vec::from_iter(port.object.fixed_ips.iter().copied());
    gained.retain(|ip| old.is_none_or(|it| !it.object.fixed_ips.contains(ip)));

    let (before, now) = (old.map(Port::servers).unwrap_or_default(), port.servers());
    if before != now {
        let noted = |address| match old.filter(|_| before.contains(&address)) {
            Some(old) => old.holder_of_server(address, project),
            None => holder(edit, port, address),
        };
        let all = now.into_iter().map(|address| NamedServer { address, holder: noted(address) });
        let others_servers = all.filter(|it| it.holder != Some(project)).collect();
        edit.put(id, Port { others_servers, ..port.clone() });
    }
    for ip in gained {
        let naming = edit.find::<Port>(Key::AbsentServer(ip.address));
        let own = naming.filter(|it| edit.tenant_of(it.1) == project).take(MAX_NOTIFIED);
        for (id, mut port) in Vec::from_iter(own.map(|(id, it)| (id, it.clone()))) {
            port.others_servers.retain(|it| it.address != ip.address);
            edit.put(id, port);
        }
    }
}

/// The project that has an address which `port` begins to name, or for which that port's project keeps it already.
fn holder(tenant: &Tenant, port: &Port, address: IpAddr) -> Option<TenantId> {
    let (network, project) = (port.object.network, tenant.tenant_of(port));
    let subnets: Vec<Id> = match tenant.subnet_within(network, address.into()) {
        Some((id, _)) => vec![id],
        None => {
            let all = tenant.all::<Subnet>();
            all.filter(|it| it.1.object.cidr.contains(&address)).map(|it| it.0).collect()
        }
    };
    let keys = subnets.into_iter().map(|it| Key::Address(it, address));
    let holders = keys.chain([Key::Paired(network, address)]).flat_map(|it| tenant.find(it));
    let present = holders.map(|it| tenant.tenant_of(it.1)).max_by_key(|&it| it == project);
    present.or_else(|| {
        // `port` itself is among them already, and has no note yet.
        let naming = tenant.find::<Port>(Key::Server(address)).map(|it| it.1);
        let mut others = naming.filter(|&it| !std::ptr::eq(it, port));
        others.find(|it| tenant.tenant_of(it) == project)?.holder_of_server(address, project)
    })
}
