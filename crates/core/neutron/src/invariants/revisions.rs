//! Raises the `revision_number` of whatever now reads differently.
//!
//! A status does not count, nor does an attribute that only repeats one of a resource above, such as a
//! port's `qos_network_policy_id`. Or one edit of a network would write all of its ports.

use std::collections::BTreeSet;

use meshgate_model::Id;

use crate::{
    Edit, Resource, sharing,
    state::{Key, Kind, Port, Stored},
};

pub(super) fn raise(edit: &mut Edit<'_>) {
    let mut changed = BTreeSet::new();
    for (id, old) in edit.unsettled() {
        let new = edit.resource(id);
        if old.zip(new).is_some_and(|(old, new)| look_alike(old, new)) {
            continue;
        }
        changed.extend(old.and(new).map(|_| id));
        for resource in old.into_iter().chain(new) {
            changed.extend(whole_of(resource));
            if let Resource::Log(log) = resource {
                changed.extend(sharing::logs::groups_with(edit, &log.object));
            }
        }
        // A public VIP's policy is that of its hidden floating IP.
        if let (Some(Resource::FloatingIp(old)), Some(Resource::FloatingIp(new))) = (old, new)
            && new.common.is_balancers
            && old.qos_policy != new.qos_policy
        {
            changed.extend(
                new.association.iter().flat_map(|it| edit.ids(Key::Names(it.port, Kind::Balancer))),
            );
        }
        let [before, after] = [old, new].map(|it| it.map_or([None; 2], listed_by));
        let is_relisted = old.zip(new).is_some_and(|(old, new)| has_new_entry(old, new));
        for (before, after) in before.into_iter().zip(after) {
            if before != after || is_relisted {
                changed.extend(before.into_iter().chain(after));
            }
        }
    }
    for (new, _) in edit.unsettled().filter(|(_, old)| old.is_none()) {
        changed.remove(&new);
    }
    for id in changed {
        let Some(mut resource) = edit.resource(id).cloned() else { continue };
        if let Some(common) = resource.common_mut() {
            (common.revision, common.updated_at) = (common.revision + 1, edit.cloud.now());
            edit.put(id, resource);
        }
    }
}

/// The resource that counts as changed whenever this part of it does.
fn whole_of(part: &Resource) -> Option<Id> {
    match part {
        Resource::Subnet(it) => Some(it.object.network),
        Resource::Rule(it) => Some(it.object.group),
        Resource::PortForwarding(it) => Some(it.floating_ip),
        Resource::Policy(it) => Some(it.resource),
        Resource::NatAddress(it) => Some(it.router),
        _ => Some(part.qos_terms()?.policy),
    }
}

/// The resources that count as changed when this one joins or leaves them.
fn listed_by(part: &Resource) -> [Option<Id>; 2] {
    match part {
        Resource::Port(it) => [it.object.router, it.object.as_subport().map(|it| it.parent)],
        Resource::Listener(it) => [Some(it.object.balancer), it.pool()],
        Resource::Pool(it) => [Some(it.object.balancer), None],
        Resource::Member(it) => [Some(it.object.pool), None],
        Resource::Monitor(it) => [Some(it.object.pool), None],
        Resource::L7Policy(it) => [Some(it.listener), it.pool()],
        Resource::L7Rule(it) => [Some(it.policy), None],
        _ => [None; 2],
    }
}

/// A router has its interfaces' addresses, and a trunk's parent shows its subports' MACs. A listener shows its policies in order.
fn has_new_entry(old: &Resource, new: &Resource) -> bool {
    if let (Resource::L7Policy(old), Resource::L7Policy(new)) = (old, new) {
        return old.position != new.position;
    }
    Port::of(old).zip(Port::of(new)).is_some_and(|(old, new)| match new.object.router {
        Some(_) => old.object.fixed_ips != new.object.fixed_ips,
        None => old.object.mac != new.object.mac,
    })
}

fn look_alike(old: &Resource, new: &Resource) -> bool {
    match (old, new) {
        (Resource::Port(old), Resource::Port(new)) => shown_of(old) == shown_of(new),
        _ if old.common().is_none() => old == new,
        _ => old.common() == new.common() && without_unshown(old) == without_unshown(new),
    }
}

/// Most of a port is for hosts, who also change that.
fn shown_of(port: &Port) -> impl PartialEq {
    let (it, detail) = (&port.object, port.object.detail.as_deref());
    (
        (
            &port.common,
            &port.device_id,
            &port.device_owner,
            port.is_set_up(),
            it.mac,
            &it.fixed_ips,
            &it.dns,
        ),
        // Clients see a host's name, and not which machine has it.
        (
            &port.active,
            &port.inactive,
            &port.failed_host,
            port.hardware,
            it.binding.is_some(),
            it.prepared.is_some(),
        ),
        (it.port_security, &it.groups, &port.unenforced, &it.community),
        (&it.address_pairs, &port.pair_addresses, &port.pair_macs),
        (&port.dhcp_options, &port.dhcpv6_options, detail.map(|it| (it.qos_policy, it.trunk))),
    )
}

fn without_unshown(resource: &Resource) -> Resource {
    let mut resource = resource.clone();
    match &mut resource {
        Resource::Network(it) => {
            (it.uplink, it.object.is_withheld, it.object.is_in_doubt) = (None, false, false)
        }
        Resource::Subnet(it) => (it.uplink_port, it.object.users) = (None, None),
        Resource::Router(it) => it.object.public_address = None,
        Resource::Balancer(it) => {
            (it.object.floating, it.last_way_port, it.draining) = (None, 0, Vec::new());
            (it.ways_epoch, it.awaits_ways) = Default::default();
        }
        Resource::Listener(it) => (it.object.pool, it.proxied) = (it.pool(), None),
        Resource::Monitor(it) => (it.object.up, it.is_left_to_proxies) = (it.is_up(), false),
        Resource::Member(it) => {
            (it.subnet, it.object.port, it.object.is_healthy) = (None, None, None);
            it.object.serves_since = Default::default();
        }
        _ => {}
    }
    resource
}
