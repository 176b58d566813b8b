//! What agents must know of Neutron during the switch-over, as attributes of subnets and routers.

use std::collections::{HashMap, HashSet};

use meshgate_neutron::import::{Attributes, HAS_RUNNING_VMS, METADATA_HOP};
use serde_json::Value;

use super::kinds::{self, PORTS, ROUTERS};
use super::{simplify::INTERFACES, source::text};

pub fn add_attributes(lists: &mut kinds::Lists) {
    note_metadata_hops(lists);
    note_running_vms(lists);
}

/// OVN's leases route to the metadata service by way of a port of its own.
fn note_metadata_hops(lists: &mut kinds::Lists) {
    let ports = lists
        .get(PORTS)
        .into_iter()
        .flatten()
        .filter(|it| text(it, "device_owner") == "network:distributed");
    let ips = ports.filter_map(|it| it.get("fixed_ips")?.as_array()).flatten();
    let hop = |ip: &Value| Some((ip["subnet_id"].as_str()?.to_owned(), ip["ip_address"].clone()));
    let mut hops = HashMap::<_, _>::from_iter(ips.filter_map(hop));
    for subnet in lists.get_mut("subnets").into_iter().flatten() {
        subnet.extend(hops.remove(text(subnet, "id")).map(|it| (METADATA_HOP.into(), it)));
    }
}

/// A router without any would never be seen to switch over, and the outside could then forge its addresses.
fn note_running_vms(lists: &mut kinds::Lists) {
    fn subnets(port: &Attributes) -> impl Iterator<Item = &str> {
        let ips = port.get("fixed_ips").and_then(Value::as_array).into_iter().flatten();
        ips.filter_map(|it| it["subnet_id"].as_str())
    }
    let ports = || lists.get(PORTS).into_iter().flatten();
    let is_running = |it: &&Attributes| {
        text(it, "device_owner").starts_with("compute:")
            && !text(it, "binding:host_id").is_empty()
            && text(it, "status") != "DOWN"
    };
    let in_use = HashSet::<_>::from_iter(ports().filter(is_running).flat_map(subnets));
    let interfaces = ports().filter(|it| INTERFACES.contains(&text(it, "device_owner")));
    let busy = interfaces.filter(|it| subnets(it).any(|it| in_use.contains(it)));
    let busy = HashSet::<_>::from_iter(busy.map(|it| text(it, "device_id").to_owned()));
    for router in lists.get_mut(ROUTERS).into_iter().flatten() {
        if busy.contains(text(router, "id")) {
            router.insert(HAS_RUNNING_VMS.into(), true.into());
        }
    }
}
