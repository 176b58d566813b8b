//! The plan's objects in Neutron's words. Each is `None` if something that it names is absent.

use meshgate_client::Request;
use meshgate_workload::{
    FloatingIx, Protocol, ROUTED_RANGE, Remote, TenantIx, VmIx, mac_of, route_destination,
};
use serde_json::{Value, json};

use super::{
    Tenancy,
    ledger::{PRESENT, State, Thing},
    writer::Write,
};

impl Thing {
    /// Its collection in a path, and its name in a body.
    pub(super) fn nouns(self) -> (&'static str, &'static str) {
        match self {
            Self::Network(..) => ("networks", "network"),
            Self::Subnet(..) => ("subnets", "subnet"),
            Self::Group(..) => ("security-groups", "security_group"),
            Self::Rule(..) | Self::OpenRule(..) => ("security-group-rules", "security_group_rule"),
            Self::Router(_) | Self::Route(..) => ("routers", "router"),
            Self::Port(_) => ("ports", "port"),
            Self::Floating(_) => ("floatingips", "floatingip"),
        }
    }
}

/// One object to be made.
pub(super) struct Creation {
    thing: Thing,
    state: State,
    fields: Value,
}

impl Write {
    pub fn new(tenant: TenantIx, request: Request, sets: Vec<(Thing, State)>) -> Self {
        Self { tenant, request, sets, needed_by: None }
    }

    /// One request for objects of one kind.
    pub fn create(tenant: TenantIx, objects: Vec<Creation>) -> Option<Self> {
        let (collection, noun) = objects.first()?.thing.nouns();
        let (mut sets, mut all) = (Vec::new(), Vec::new());
        for Creation { thing, state, mut fields } in objects {
            fields["project_id"] = format!("bench-{tenant}").into();
            fields["description"] = thing.label().into();
            sets.push((thing, state));
            all.push(fields);
        }
        let body = match all.as_slice() {
            [one] => json!({noun: one}),
            _ => json!({format!("{noun}s"): all}),
        };
        Some(Self::new(tenant, Request::post(format!("/v2.0/{collection}"), &body), sets))
    }
}

impl Tenancy {
    pub(super) fn creation(&self, thing: Thing) -> Option<Creation> {
        let mut state = PRESENT;
        let fields = match thing {
            Thing::Network(_, network) => json!({"name": format!("network-{network}")}),
            Thing::Subnet(tenant, network) => {
                let subnet = self.plan.tenant(tenant).networks[network as usize];
                let network = self.id(Thing::Network(tenant, network))?;
                json!({"network_id": network, "ip_version": 4, "cidr": subnet.cidr, "gateway_ip": subnet.gateway})
            }
            Thing::Group(_, group) => json!({"name": format!("group-{group}")}),
            Thing::OpenRule(tenant, group, port) => {
                let tcp = port == meshgate_workload::OPEN_TCP_PORT;
                self.rule(tenant, group, if tcp { Protocol::Tcp } else { Protocol::Udp }, port)?
            }
            Thing::Rule(tenant, rule) => {
                let rule = self.plan.tenant(tenant).rules[usize::from(rule)];
                let mut fields = self.rule(tenant, rule.group, rule.protocol, rule.port)?;
                match rule.remote {
                    Remote::Cidr(cidr) => fields["remote_ip_prefix"] = json!(cidr),
                    Remote::Group(group) => {
                        fields["remote_group_id"] = json!(self.id(Thing::Group(tenant, group))?);
                    }
                }
                fields
            }
            Thing::Router(_) => {
                json!({"name": "router", "external_gateway_info": {"network_id": self.public_network}})
            }
            Thing::Port(vm) => {
                state = Some(self.plan.host_name(self.plan.vm(vm).host));
                self.port_fields(vm)?
            }
            Thing::Floating(floating) => {
                return self.claim(floating, self.plan.floating_ips[floating as usize].vm);
            }
            Thing::Route(..) => return None,
        };
        Some(Creation { thing, state, fields })
    }

    pub(super) fn claim(&self, floating: FloatingIx, vm: VmIx) -> Option<Creation> {
        let port = self.port(vm)?;
        let fields = json!({
            "floating_network_id": self.public_network,
            "floating_ip_address": self.plan.floating_ips[floating as usize].address,
            "port_id": port,
        });
        Some(Creation { thing: Thing::Floating(floating), state: Some(port.to_string()), fields })
    }

    pub(super) fn deletion(&self, tenant: TenantIx, thing: Thing) -> Option<Write> {
        let request = Request::delete(format!("/v2.0/{}/{}", thing.nouns().0, self.id(thing)?));
        Some(Write::new(tenant, request, vec![(thing, None)]))
    }

    /// Adds or removes a router's interface on one network.
    pub(super) fn interface(&self, tenant: TenantIx, network: u32, add: bool) -> Option<Write> {
        let body = json!({"subnet_id": self.id(Thing::Subnet(tenant, network))?});
        let action = if add { "add_router_interface" } else { "remove_router_interface" };
        Some(Write::new(tenant, self.router_action(tenant, action, &body)?, Vec::new()))
    }

    /// Adds or removes those of `routes` that are not yet as asked.
    pub(super) fn routes(&self, tenant: TenantIx, routes: &[u16], add: bool) -> Option<Write> {
        let differs = |&route: &u16| self.state(Thing::Route(tenant, route)).is_some() != add;
        let routes: Vec<_> = routes.iter().copied().filter(differs).collect();
        let nexthop = self.plan.vm(self.plan.tenant(tenant).appliance).address;
        let fields = |&route| json!({"destination": route_destination(route), "nexthop": nexthop});
        let body = json!({"router": {"routes": routes.iter().map(fields).collect::<Vec<_>>()}});
        let action = if add { "add_extraroutes" } else { "remove_extraroutes" };
        let sets =
            routes.iter().map(|&route| (Thing::Route(tenant, route), PRESENT.filter(|_| add)));
        let write = Write::new(tenant, self.router_action(tenant, action, &body)?, sets.collect());
        (!routes.is_empty()).then_some(write)
    }

    fn router_action(&self, tenant: TenantIx, action: &str, body: &Value) -> Option<Request> {
        Some(Request::put(
            format!("/v2.0/routers/{}/{action}", self.id(Thing::Router(tenant))?),
            body,
        ))
    }

    fn rule(&self, tenant: TenantIx, group: u16, protocol: Protocol, port: u16) -> Option<Value> {
        Some(json!({
            "security_group_id": self.id(Thing::Group(tenant, group))?,
            "direction": "ingress",
            "ethertype": "IPv4",
            "protocol": if protocol == Protocol::Tcp { "tcp" } else { "udp" },
            "port_range_min": port,
            "port_range_max": port,
        }))
    }

    fn port_fields(&self, index: VmIx) -> Option<Value> {
        let vm = self.plan.vm(index);
        let groups = vm.groups.iter().map(|&group| self.id(Thing::Group(vm.tenant, group)));
        let mut groups = groups.collect::<Option<Vec<_>>>()?;
        groups.dedup();
        let subnet = self.id(Thing::Subnet(vm.tenant, vm.network))?;
        let mut fields = json!({
            "name": format!("vm-{index}"),
            "network_id": self.id(Thing::Network(vm.tenant, vm.network))?,
            "mac_address": meshgate_model::Mac(mac_of(vm.address)).to_string(),
            "fixed_ips": [{"subnet_id": subnet, "ip_address": vm.address}],
            "security_groups": groups,
            "device_owner": "compute:nova",
            "binding:host_id": self.plan.host_name(vm.host),
        });
        if index == self.plan.tenant(vm.tenant).appliance {
            fields["allowed_address_pairs"] = json!([{"ip_address": ROUTED_RANGE}]);
        }
        Some(fields)
    }
}
