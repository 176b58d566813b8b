//! A tenant with two networks, 10.1.0.0/24 and 10.2.0.0/24, on a router to the outside.

use std::net::Ipv4Addr;

use meshgate_client::Request;
use serde_json::{Value, json};

use crate::{cloud::Cloud, guest::Guest};

/// The firewall lets in ICMP, and TCP and UDP to this port only.
pub const OPEN_PORT: u16 = 5000;

pub struct Tenant {
    project: String,
    pub networks: Vec<Value>,
    pub router: Value,
    pub group: Value,
}

impl Tenant {
    pub fn new(cloud: &Cloud, name: &str) -> Self {
        // Port ids follow from the project, and agents of other tests see the same namespaces.
        let project = format!("{}-{name}", cloud.fleet.name);
        let mut tenant =
            Self { project, networks: Vec::new(), router: Value::Null, group: Value::Null };
        let outside = json!({"network_id": cloud.manifest["public_network"]});
        let router = tenant.create(cloud, "router", json!({"external_gateway_info": outside}));
        for cidr in ["10.1.0.0/24", "10.2.0.0/24"] {
            let network = tenant.create(cloud, "network", json!({}))["id"].take();
            let subnet = json!({"network_id": network, "cidr": cidr, "ip_version": 4});
            let subnet = tenant.create(cloud, "subnet", subnet);
            let path = format!("/v2.0/routers/{}/add_router_interface", id(&router));
            cloud.call(Request::put(path, &json!({"subnet_id": subnet["id"]})));
            tenant.networks.push(network);
        }
        tenant.router = router;
        tenant.group = tenant.create(cloud, "security_group", json!({"name": "open"}))["id"].take();
        for (protocol, port) in [("icmp", None), ("tcp", Some(OPEN_PORT)), ("udp", Some(OPEN_PORT))]
        {
            let rule = json!({
                "security_group_id": tenant.group, "direction": "ingress", "protocol": protocol,
                "port_range_min": port, "port_range_max": port,
            });
            tenant.create(cloud, "security_group_rule", rule);
        }
        tenant
    }

    /// A port with this address on a host, in use everywhere.
    pub fn port(&self, cloud: &Cloud, address: &str, host: &str) -> Value {
        self.port_with(cloud, address, host, json!({}))
    }

    /// The same with further attributes.
    pub fn port_with(&self, cloud: &Cloud, address: &str, host: &str, mut more: Value) -> Value {
        let network = address.parse::<Ipv4Addr>().unwrap().octets()[1];
        let mut port = json!({
            "network_id": self.networks[usize::from(network) - 1],
            "fixed_ips": [{"ip_address": address}],
            "security_groups": [self.group],
            "binding:host_id": host,
        });
        port.as_object_mut().unwrap().append(more.as_object_mut().unwrap());
        let port = self.create(cloud, "port", port);
        cloud.settle();
        port
    }

    /// A guest that has its address by DHCP.
    pub fn boot(&self, cloud: &Cloud, address: &str, host: &str) -> Guest {
        let guest = Guest::new(self.port(cloud, address, host));
        guest.plug_tap();
        guest
    }

    pub fn floating_ip(&self, cloud: &Cloud, guest: &Guest) -> Ipv4Addr {
        let network = &cloud.manifest["public_network"];
        let floating = json!({"floating_network_id": network, "port_id": guest.port["id"]});
        let floating = self.create(cloud, "floatingip", floating);
        cloud.settle();
        floating["floating_ip_address"].as_str().unwrap().parse().unwrap()
    }

    pub fn create(&self, cloud: &Cloud, kind: &str, mut body: Value) -> Value {
        body["project_id"] = json!(self.project);
        let path = format!("/v2.0/{}s", kind.replace('_', "-"));
        cloud.call(Request::post(path, &json!({kind: body})))[kind].take()
    }
}

pub fn id(object: &Value) -> &str {
    object["id"].as_str().unwrap()
}
