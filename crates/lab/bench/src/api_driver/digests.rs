//! What the agents' tables must hold, by what the API lists at the end.

use std::{
    collections::{BTreeMap, HashMap},
    net::{IpAddr, SocketAddr},
};

use ipnet::IpNet;
use meshgate_model::{ObjectRef, TenantId};
use meshgate_wire::digest::Digests;
use serde_json::Value;

use super::history::list;

/// Takes ports before floating IPs.
pub(super) struct StoredTables {
    pub tenants: BTreeMap<TenantId, Digests>,
    /// Each host's tunnel address, by its name.
    tunnels: HashMap<String, SocketAddr>,
    hosts_of_ports: HashMap<ObjectRef, SocketAddr>,
}

impl StoredTables {
    pub fn new(tunnels: HashMap<String, SocketAddr>) -> Self {
        Self { tenants: BTreeMap::new(), tunnels, hosts_of_ports: HashMap::new() }
    }

    /// `None` if the object adds nothing.
    pub fn note(&mut self, collection: &str, object: &Value) -> Option<()> {
        let own = reference(&object["id"])?;
        let digests = self.tenants.entry(own.tenant).or_default();
        match collection {
            "ports"
                if matches!(object["device_owner"].as_str(), Some("compute:nova" | "Octavia")) =>
            {
                let host = self.tunnels.get(object["binding:host_id"].as_str()?).copied();
                let groups = list(&object["security_groups"]).iter().filter_map(reference);
                digests.add_port(own.id, host, &groups.map(|group| group.id).collect::<Vec<_>>());
                self.hosts_of_ports.extend(host.map(|host| (own, host)));
            }
            "subnets" if object["subnetpool_id"].is_string() => {
                digests
                    .add_prefix(own.id, object["cidr"].as_str()?.parse::<IpNet>().ok()?.network());
            }
            "security-group-rules" => digests.add_rule(own.id),
            "routers" => {
                for route in list(&object["routes"]) {
                    let destination: IpNet = route["destination"].as_str()?.parse().ok()?;
                    digests.add_route(
                        own.id,
                        destination.network(),
                        destination.prefix_len(),
                        address(&route["nexthop"])?,
                    );
                }
            }
            "floatingips" => {
                let port = reference(&object["port_id"])?;
                let host = self.hosts_of_ports.get(&port).copied();
                digests.add_floating_ip(address(&object["floating_ip_address"])?, port.id, host);
            }
            _ => {}
        }
        Some(())
    }
}

fn reference(id: &Value) -> Option<ObjectRef> {
    ObjectRef::from_uuid(id.as_str()?.parse().ok()?)
}

fn address(text: &Value) -> Option<IpAddr> {
    text.as_str()?.parse().ok()
}
