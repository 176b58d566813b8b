//! The plan's objects in Neutron's words. Each is `None` if something that it names is absent.

use meshgate_client::Request;
use meshgate_workload::{
    BLOCKED_PORT, EGRESS_GROUP, FloatingIx, PING_GROUP, PRIVATE_RANGE, Protocol, ROUTED_RANGE,
    Remote, TenantIx, VmIx, route_destination,
};
use serde_json::{Value, json};
use uuid::Uuid;

use super::{
    ApiDriver,
    expected::{Family, PRESENT, Resource, State},
    writer::Write,
};

/// ICMP's type and code, which a rule gives in place of its ports.
fn echo_request(family: Family) -> [u16; 2] {
    [if family == Family::V6 { 128 } else { 8 }, 0]
}

impl Resource {
    /// Its collection in a path, and its name in a body.
    pub(super) fn nouns(self) -> (&'static str, &'static str) {
        match self {
            Self::Network(..) => ("networks", "network"),
            Self::Subnet(..) => ("subnets", "subnet"),
            Self::Group(..) => ("security-groups", "security_group"),
            Self::Rule(..)
            | Self::OpenRule(..)
            | Self::PingRule(..)
            | Self::DefaultEgress(..)
            | Self::EgressPort(..)
            | Self::EgressRule(..) => ("security-group-rules", "security_group_rule"),
            Self::Router(_) | Self::Route(..) => ("routers", "router"),
            Self::Port(_) | Self::Member(_) => ("ports", "port"),
            Self::Floating(_) => ("floatingips", "floatingip"),
        }
    }
}

/// One object to be made.
pub(super) struct Creation {
    resource: Resource,
    state: State,
    pub fields: Value,
}

impl Write {
    pub fn new(tenant: TenantIx, request: Request, sets: Vec<(Resource, State)>) -> Self {
        Self { tenant, request, sets, needed_by: None, is_members: false }
    }

    /// One request for objects of one kind.
    pub fn create(tenant: TenantIx, objects: Vec<Creation>) -> Option<Self> {
        let (collection, noun) = objects.first()?.resource.nouns();
        let (mut sets, mut all) = (Vec::new(), Vec::new());
        for Creation { resource, state, mut fields } in objects {
            fields["project_id"] = super::project_of(tenant).into();
            fields["description"] = resource.label().into();
            sets.push((resource, state));
            all.push(fields);
        }
        let body = match all.as_slice() {
            [one] => json!({noun: one}),
            _ => json!({format!("{noun}s"): all}),
        };
        Some(Self::new(tenant, Request::post(format!("/v2.0/{collection}"), &body), sets))
    }
}

impl ApiDriver {
    pub(super) fn creation(&self, resource: Resource) -> Option<Creation> {
        let mut state = PRESENT;
        let fields = match resource {
            Resource::Network(_, network) => json!({"name": format!("network-{network}")}),
            Resource::Subnet(tenant, network, family) => {
                self.subnet_fields(tenant, network, family)?
            }
            Resource::Group(_, group) => json!({"name": format!("group-{group}")}),
            Resource::OpenRule(tenant, group, port, family) => {
                let tcp = port == meshgate_workload::OPEN_TCP_PORT;
                let protocol = if tcp { Protocol::Tcp } else { Protocol::Udp };
                self.rule(tenant, group, family, protocol, [port; 2])?
            }
            Resource::PingRule(tenant, family) => {
                let mut fields =
                    self.rule(tenant, PING_GROUP, family, Protocol::Icmp, echo_request(family))?;
                fields["remote_ip_prefix"] = json!(self.range(tenant, family, PRIVATE_RANGE));
                fields
            }
            Resource::EgressRule(tenant, group, protocol, family) => {
                let ports = if protocol == Protocol::Icmp {
                    echo_request(family)
                } else {
                    [BLOCKED_PORT + 1, u16::MAX]
                };
                let mut fields = self.rule(tenant, group, family, protocol, ports)?;
                fields["direction"] = "egress".into();
                fields
            }
            Resource::EgressPort(tenant, port) => {
                let mut fields =
                    self.rule(tenant, EGRESS_GROUP, Family::V4, Protocol::Tcp, [port; 2])?;
                fields["direction"] = "egress".into();
                fields
            }
            Resource::Rule(tenant, rule) => {
                let family = self.family_of(tenant, rule);
                let rule = self.plan.tenant(tenant).rules[usize::from(rule)];
                let mut fields = self.rule(
                    tenant,
                    rule.group,
                    family,
                    rule.protocol,
                    [rule.port, rule.last_port],
                )?;
                match rule.remote {
                    Remote::Cidr(cidr) => {
                        fields["remote_ip_prefix"] = json!(self.range(tenant, family, cidr))
                    }
                    Remote::Group(group) => {
                        fields["remote_group_id"] = json!(self.id(Resource::Group(tenant, group))?);
                    }
                }
                fields
            }
            Resource::Router(_) => {
                json!({"name": "router", "external_gateway_info": {"network_id": self.public_network}})
            }
            Resource::Port(vm) => {
                state = Some(self.plan.host_name(self.plan.vm(vm).host));
                self.port_fields(vm)?
            }
            Resource::Floating(floating)
                if self.plan.floating_ips[floating as usize].is_forward =>
            {
                self.floating_fields(floating)
            }
            Resource::Floating(floating) => {
                return self.claim(floating, self.plan.floating_ips[floating as usize].vm);
            }
            Resource::Route(..) | Resource::Member(_) | Resource::DefaultEgress(..) => return None,
        };
        Some(Creation { resource, state, fields })
    }

    /// A member cannot place a port, so Nova makes it with the user's token and binds it with its own.
    pub(super) fn unbound_port(&self, vm: VmIx) -> Option<Write> {
        let mut port = Creation { state: PRESENT, ..self.creation(Resource::Port(vm))? };
        port.fields.as_object_mut()?.remove("binding:host_id");
        Some(Write { is_members: true, ..Write::create(self.plan.vm(vm).tenant, vec![port])? })
    }

    pub(super) fn first_binding(&self, vm: VmIx) -> Option<Write> {
        let host = self.plan.host_name(self.plan.vm(vm).host);
        let body = json!({"port": {"binding:host_id": host}});
        let request = Request::put(format!("/v2.0/ports/{}", self.port(vm)?), &body);
        Some(Write::new(self.plan.vm(vm).tenant, request, vec![(Resource::Port(vm), Some(host))]))
    }

    fn subnet_fields(&self, tenant: TenantIx, network: u32, family: Family) -> Option<Value> {
        let subnet = self.plan.tenant(tenant).networks[network as usize];
        let mut fields = json!({
            "network_id": self.id(Resource::Network(tenant, network))?,
            "ip_version": if family == Family::V6 { 6 } else { 4 },
            "cidr": self.range(tenant, family, subnet.cidr),
            "gateway_ip": self.address(tenant, family, subnet.gateway),
        });
        if family == Family::V6 {
            fields["ipv6_ra_mode"] = "slaac".into();
            fields["ipv6_address_mode"] = "slaac".into();
            if self.plan.has_public_ipv6(tenant) {
                fields["subnetpool_id"] = json!(self.subnet_pool.get()?);
            }
        }
        Some(fields)
    }

    pub(super) fn claim(&self, floating: FloatingIx, vm: VmIx) -> Option<Creation> {
        let port = self.port(vm)?;
        let mut fields = self.floating_fields(floating);
        fields["port_id"] = json!(port);
        Some(Creation {
            resource: Resource::Floating(floating),
            state: Some(port.to_string()),
            fields,
        })
    }

    /// Forwards a port that is always open to the same port of the address's VM.
    pub(super) fn forwarding(&self, floating: FloatingIx, protocol: Protocol) -> Option<Write> {
        let (vm, port) = (self.plan.floating_ips[floating as usize].vm, protocol.open_port()?);
        let path = format!(
            "/v2.0/floatingips/{}/port_forwardings",
            self.id(Resource::Floating(floating))?
        );
        let fields = json!({
            "protocol": name_of(protocol, Family::V4),
            "external_port": port,
            "internal_port": port,
            "internal_port_id": self.port(vm)?,
            "internal_ip_address": self.plan.vm(vm).address,
        });
        Some(Write::new(
            self.plan.vm(vm).tenant,
            Request::post(path, &json!({"port_forwarding": fields})),
            Vec::new(),
        ))
    }

    pub(super) fn reassignment(&self, floating: FloatingIx, vm: VmIx) -> Option<Write> {
        let (resource, port) = (Resource::Floating(floating), self.port(vm)?);
        let path = format!("/v2.0/floatingips/{}", self.id(resource)?);
        let request = Request::put(path, &json!({"floatingip": {"port_id": port}}));
        Some(Write::new(self.plan.vm(vm).tenant, request, vec![(resource, Some(port.to_string()))]))
    }

    pub(super) fn floating_fields(&self, floating: FloatingIx) -> Value {
        json!({
            "floating_network_id": self.public_network,
            "floating_ip_address": self.plan.floating_ips[floating as usize].address,
        })
    }

    pub(super) fn deletion(&self, tenant: TenantIx, resource: Resource) -> Option<Write> {
        let request =
            Request::delete(format!("/v2.0/{}/{}", resource.nouns().0, self.id(resource)?));
        Some(Write::new(tenant, request, vec![(resource, None)]))
    }

    /// Adds or removes a router's interface on one subnet.
    pub(super) fn interface(&self, tenant: TenantIx, subnet: Resource, add: bool) -> Option<Write> {
        let body = json!({"subnet_id": self.id(subnet)?});
        let action = if add { "add_router_interface" } else { "remove_router_interface" };
        Some(Write::new(tenant, self.router_action(tenant, action, &body)?, Vec::new()))
    }

    /// Adds or removes those of `routes` that are not yet as asked.
    pub(super) fn routes(&self, tenant: TenantIx, routes: &[u16], add: bool) -> Option<Write> {
        let differs = |&route: &u16| self.state(Resource::Route(tenant, route)).is_some() != add;
        let routes: Vec<_> = routes.iter().copied().filter(differs).collect();
        let fields = |&route| self.route_fields(tenant, route);
        let body = json!({"router": {"routes": routes.iter().map(fields).collect::<Vec<_>>()}});
        let action = if add { "add_extraroutes" } else { "remove_extraroutes" };
        let sets =
            routes.iter().map(|&route| (Resource::Route(tenant, route), PRESENT.filter(|_| add)));
        let write = Write::new(tenant, self.router_action(tenant, action, &body)?, sets.collect());
        (!routes.is_empty()).then_some(write)
    }

    pub(super) fn route_fields(&self, tenant: TenantIx, route: u16) -> Value {
        let family = self.family_of(tenant, route);
        let appliance = self.plan.vm(self.plan.tenant(tenant).appliance);
        json!({
            "destination": self.range(tenant, family, route_destination(route)),
            "nexthop": self.address(tenant, family, appliance.address),
        })
    }

    fn router_action(&self, tenant: TenantIx, action: &str, body: &Value) -> Option<Request> {
        Some(Request::put(
            format!("/v2.0/routers/{}/{action}", self.id(Resource::Router(tenant))?),
            body,
        ))
    }

    fn rule(
        &self,
        tenant: TenantIx,
        group: u16,
        family: Family,
        protocol: Protocol,
        ports: [u16; 2],
    ) -> Option<Value> {
        Some(json!({
            "security_group_id": self.id(Resource::Group(tenant, group))?,
            "direction": "ingress",
            "ethertype": family.ethertype(),
            "protocol": name_of(protocol, family),
            "port_range_min": ports[0],
            "port_range_max": ports[1],
        }))
    }

    /// Puts a VM's port in the group that it joins, or takes it out, unless that is so already.
    pub(super) fn membership(&self, vm: VmIx, joins: bool) -> Option<Write> {
        let body = json!({"port": {"security_groups": self.groups(vm, joins)?}});
        let request = Request::put(format!("/v2.0/ports/{}", self.port(vm)?), &body);
        let sets = vec![(Resource::Member(vm), PRESENT.filter(|_| joins))];
        let differs = self.state(Resource::Member(vm)).is_some() != joins;
        differs.then(|| Write::new(self.plan.vm(vm).tenant, request, sets))
    }

    pub(super) fn groups(&self, vm: VmIx, has_joined: bool) -> Option<Vec<Uuid>> {
        let vm = self.plan.vm(vm);
        let groups = vm.groups.into_iter().chain(vm.joins.filter(|_| has_joined));
        let groups = groups.map(|group| self.id(Resource::Group(vm.tenant, group)));
        let mut groups = groups.collect::<Option<Vec<_>>>()?;
        groups.dedup();
        Some(groups)
    }

    fn port_fields(&self, index: VmIx) -> Option<Value> {
        let (vm, groups) = (self.plan.vm(index), self.groups(index, false)?);
        let subnet = self.id(Resource::Subnet(vm.tenant, vm.network, Family::V4))?;
        let mut fields = json!({
            "name": format!("vm-{index}"),
            "network_id": self.id(Resource::Network(vm.tenant, vm.network))?,
            "mac_address": meshgate_model::Mac(self.plan.mac(vm.tenant, vm.address)).to_string(),
            "fixed_ips": [{"subnet_id": subnet, "ip_address": vm.address}],
            "security_groups": groups,
            "device_owner": "compute:nova",
            "binding:host_id": self.plan.host_name(vm.host),
        });
        if index == self.plan.tenant(vm.tenant).appliance {
            fields["allowed_address_pairs"] = self
                .families()
                .map(|it| json!({"ip_address": self.range(vm.tenant, it, ROUTED_RANGE)}))
                .collect();
        }
        Some(fields)
    }
}

fn name_of(protocol: Protocol, family: Family) -> &'static str {
    match protocol {
        Protocol::Tcp => "tcp",
        Protocol::Udp => "udp",
        Protocol::Icmp if family == Family::V6 => "ipv6-icmp",
        Protocol::Icmp => "icmp",
    }
}
