//! What a status says of load balancers' proxies.

use std::collections::BTreeSet;

use meshgate_model::Id;
use meshgate_neutron::{Fitness, ProxyHost, Tenant, state::Port, state::lbaas::Balancer};
use meshgate_wire::operator::ProxyCapacity;
use meshgate_writer::View;

use crate::Args;

const MAX_FAILURES: usize = 20;

pub fn capacities(view: &View) -> Vec<ProxyCapacity> {
    let describe = |ProxyHost { name, zone, capacity, load, fitness, .. }| ProxyCapacity {
        host: name,
        zone,
        capacity,
        used: load,
        ready: fitness == Fitness::Ready,
    };
    let emptying = view.unmarked_proxy_hosts().map(|(_, host, used)| ProxyCapacity {
        host: host.name.clone(),
        zone: host.zone.clone(),
        capacity: 0,
        used,
        ready: false,
    });
    view.proxy_hosts(None).into_iter().map(describe).chain(emptying).collect()
}

/// The names of the hosts that have been taken out, and still have a proxy of this load balancer.
pub fn unmarked_hosts_of<'a>(view: &View, tenant: &'a Tenant, balancer: Id) -> Vec<&'a str> {
    let is_unmarked = |port: &Port| {
        view.unmarked_proxy_hosts().any(|it| port.object.placed_on().any(|host| host == it.0))
    };
    let ports = tenant.naming::<Port>(balancer).map(|it| it.1);
    ports.filter(|it| is_unmarked(it)).map(|it| it.active.host.as_str()).collect()
}

pub fn problems(view: &View, args: &Args) -> Vec<String> {
    let (hosts, mut problems) = (view.proxy_hosts(None), Vec::new());
    let unable =
        hosts.iter().filter(|it| it.fitness != Fitness::Ready && view.is_present(it.host.id));
    let names = Vec::from_iter(unable.map(|it| it.name.as_str())).join(", ");
    if !names.is_empty() {
        problems.push(format!("marked for proxies, but running none; start meshgate-web: {names}"));
    }
    if !hosts.is_empty() && hosts.iter().all(|it| it.load >= it.capacity) {
        problems.push("every host for proxies is full: make room with `meshgate proxies`".into());
    }
    if hosts.iter().all(|it| it.load >= it.capacity || it.fitness != Fitness::Ready) {
        let balancers = view
            .tenants_with_proxies()
            .flat_map(|it| it.all::<Balancer>().map(move |(id, _)| (it, id)));
        let pinned = balancers.flat_map(|(tenant, id)| {
            let names = unmarked_hosts_of(view, tenant, id);
            if names.len() == tenant.naming::<Port>(id).count() { names } else { Vec::new() }
        });
        let names = Vec::from_iter(BTreeSet::from_iter(pinned)).join(", ");
        if !names.is_empty() {
            problems.push(format!(
                "taken out, but keeping proxies until another host has room for them: {names}"
            ));
        }
    }
    let mut failures = Vec::new();
    let mut has_keys = false;
    for tenant in view.tenants_with_proxies() {
        let ports = tenant.all::<Balancer>().flat_map(|it| tenant.naming::<Port>(it.0));
        for (id, Port { object, active, .. }) in ports {
            let Some((proxy, binding)) = object.proxy().zip(object.binding) else { continue };
            has_keys |= proxy.secrets().next().is_some();
            let report = view.proxy_report(binding.host.id, tenant.object_ref(id));
            let failure =
                report.and_then(|it| it.failure.as_ref()).filter(|it| it.0 == proxy.version);
            failures.extend(failure.map(|(_, why)| {
                let (balancer, host) = (tenant.uuid(proxy.balancer), &active.host);
                format!(
                    "the proxy of load balancer {balancer} on {host} fails: {}",
                    why.escape_debug()
                )
            }));
        }
    }
    if has_keys && args.metadata.barbican.barbican_url.is_none() {
        problems.push("proxies need TLS keys, but this API server has no --barbican-url".into());
    }
    problems.into_iter().chain(failures.into_iter().take(MAX_FAILURES)).collect()
}
