//! Turns what Neutron and Octavia show into what a client would have sent.

use meshgate_neutron::import::{Attributes, ROUTER_INTERFACE};
use serde_json::{Value, json};

use super::kinds::{BALANCERS, FORWARDINGS, PORTS, ROUTERS, rank};
use super::source::text;

pub const INTERFACES: [&str; 3] = [
    ROUTER_INTERFACE,
    "network:router_interface_distributed",
    "network:ha_router_replicated_interface",
];

/// Attributes that follow from others, or say only how Neutron does its work.
const DERIVED: &[&str] = &[
    "availability_zones",
    "belongs_to_default_sg",
    "binding:vif_details",
    "binding:vif_type",
    "distributed",
    "dns_assignment",
    "external_gateways",
    "gw_port_id",
    "ha",
    "ip_allocation",
    "ipv4_address_scope",
    "ipv6_address_scope",
    "l2_adjacency",
    "normalized_cidr",
    "port_details",
    "port_forwardings",
    "propagate_uplink_status",
    "qos_network_policy_id",
    "resource_request",
    "revision_number",
    "router_id",
    "security_group_rules",
    "standard_attr_id",
    "status",
    "subnets",
    "tenant_id",
    "trunk_details",
    "updated_at",
];

/// Leaves what a user has chosen, in the form in which Meshgate would show it.
pub fn simplify(kind: &str, row: &mut Attributes) {
    match kind {
        PORTS if INTERFACES.contains(&text(row, "device_owner")) => {
            row.insert("device_owner".into(), ROUTER_INTERFACE.into());
            row.retain(|name, _| !name.starts_with("binding:"));
        }
        // OVN notes there which host has a virtual IP at the moment.
        PORTS if ["unbound", "virtual"].contains(&text(row, "binding:vif_type")) => {
            row.insert("binding:host_id".into(), "".into());
        }
        // A router keeps one address of each IP version. Any more are given names of their own, so that only they are lost.
        ROUTERS => {
            let gateways = row.get("external_gateways").and_then(|it| it.as_array()?.get(1..));
            row.insert("further_gateways".into(), json!(gateways));
            let gateway = row.get_mut("external_gateway_info");
            if let Some(Value::Array(all)) = gateway.and_then(|it| it.get_mut("external_fixed_ips"))
            {
                all.sort_by_key(|it| {
                    it["ip_address"].as_str().map(|it| (it.contains(':'), it.to_owned()))
                });
                let mut is_taken = [false; 2];
                let further = Vec::from_iter(all.extract_if(.., |it| {
                    let is_ipv6 = it["ip_address"].as_str().is_some_and(|it| it.contains(':'));
                    std::mem::replace(&mut is_taken[usize::from(is_ipv6)], true)
                }));
                row.insert("further_gateway_addresses".into(), further.into());
            }
        }
        // It shows a null that it would not take.
        "subnetpools" => row.retain(|name, value| name != "default_quota" || !value.is_null()),
        // It shows a single port as a range too.
        FORWARDINGS => {
            for single in ["external_port", "internal_port"] {
                let is_single = row.get(single).is_some_and(|it| !it.is_null());
                row.remove(&if is_single { format!("{single}_range") } else { single.into() });
            }
        }
        _ if rank(kind) >= rank(BALANCERS) => simplify_octavias(kind, row),
        _ => {}
    }
    // Policies say with whom. But a shared pool must be made as one.
    row.retain(|name, _| {
        !DERIVED.contains(&&**name) && (name != "shared" || kind == "subnetpools")
    });
    if let Some(description @ Value::Null) = row.get_mut("description") {
        *description = "".into();
    }
    // Neutron's order of these differs from one read to the next.
    for name in ["security_groups", "tags", "routes", "allowed_address_pairs", "extra_dhcp_opts"] {
        if let Some(Value::Array(list)) = row.get_mut(name) {
            list.sort_by_cached_key(Value::to_string);
        }
    }
}

fn simplify_octavias(kind: &str, row: &mut Attributes) {
    for (list, parent) in [("loadbalancers", "loadbalancer_id"), ("pools", "pool_id")] {
        let first = row
            .remove(list)
            .filter(|_| kind != BALANCERS)
            .and_then(|it| Some(it.get(0)?["id"].clone()));
        row.extend(first.map(|id| (parent.into(), id)));
    }
    let derived =
        ["listeners", "members", "healthmonitor_id", "operating_status", "provisioning_status"];
    row.retain(|name, value| {
        !(derived.contains(&&**name) || name.ends_with("vnic_type") && value == "normal")
    });
    if let Some(Value::String(time)) = row.get_mut("created_at") {
        time.truncate(time.find('.').unwrap_or(time.len()));
    }
    if text(row, "provider") == "amphorav2" {
        row.insert("provider".into(), "amphora".into());
    }
    let vips = row.get_mut("additional_vips").and_then(Value::as_array_mut).into_iter().flatten();
    vips.filter_map(Value::as_object_mut).for_each(|it| _ = it.remove("port_id"));
}

/// Takes from a port what it has only so that an amphora can serve a VIP, which Meshgate is to serve itself.
pub fn part_from_amphorae(port: &mut Attributes, is_vips: bool) {
    if is_vips {
        port.retain(|name, _| {
            !["admin_state_up", "device_id", "device_owner", "qos_policy_id"].contains(&&**name)
        });
        port.insert("security_groups".into(), json!([]));
    } else if is_amphoras(port) {
        port.insert("allowed_address_pairs".into(), json!([]));
    }
}

pub fn is_amphoras(port: &Attributes) -> bool {
    text(port, "name").starts_with("octavia-lb-vrrp-")
}

/// The load balancer that a port was made for.
pub fn named_balancer(port: &Attributes) -> Option<&str> {
    let after = |(name, prefix)| text(port, name).strip_prefix(prefix);
    [("device_id", "lb-"), ("name", "ovn-lb-vip-")]
        .into_iter()
        .find_map(after)
        .filter(|_| port.contains_key("device_id"))
}

/// A subport gets these from its trunk.
pub fn part_from_trunk(port: &mut Attributes) {
    port.retain(|name, _| !name.starts_with("binding:") && !name.starts_with("device_"));
}

/// What is kept of the port of one of Neutron's servers: enough that no other project gets its addresses.
pub fn reservation(port: &Attributes) -> Attributes {
    let names = ["id", "created_at", "network_id", "mac_address", "fixed_ips", "device_owner"];
    let kept = port
        .iter()
        .filter(|it| names.contains(&it.0.as_str()))
        .map(|(name, value)| (name.clone(), value.clone()));
    kept.chain([("admin_state_up".into(), false.into())]).collect()
}
