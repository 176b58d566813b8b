//! The cloud as it is before a run: made by the real write logic, with no faults.

use std::net::Ipv4Addr;

use meshgate_model::{Formats, TenantId};
use meshgate_neutron::{Caller, Request, Role};
use meshgate_sync::timing::Now;
use meshgate_wire::stream::Progress;
use meshgate_writer::{
    IdempotencyKey, RequestContext, Settings, Step, StoreCache, View, Work, Write, WriteQueue,
};
use rand::Rng;
use serde_json::{Value, json};

use super::{FIRST_OPEN_PORT, FRIENDS_PORT, OPEN_PORT, ipv6, paths, segment, sharing};
use crate::{
    nodes::{Io, Observation, Output, Store, settings},
    scenario::{Kind, Scenario},
};

/// Five addresses to hand out, so that tenants keep getting each other's.
const PUBLIC_SUBNET: &str = "198.18.0.0/29";

/// What the rules always allow.
const OPEN: [(&str, Option<u16>); 3] =
    [("tcp", Some(OPEN_PORT)), ("udp", Some(OPEN_PORT)), ("icmp", None)];

/// A tenant, by the ids that its requests name. All have the same addresses.
#[derive(Clone, Debug)]
pub struct Project {
    pub name: String,
    pub public: String,
    /// `10.0.0.0/24` and `10.0.1.0/24`.
    pub networks: [String; 2],
    pub router: String,
    /// Every VM is in it.
    pub group: String,
    pub friends: String,
    /// Each VM has its network's virtual IP as a pair.
    pub has_virtual_ips: bool,
    /// Two VMs in three have their whole subnet as one.
    pub has_wide_pairs: bool,
    /// The floating IP whose ports it forwards. Each VM then has [`paths::ROUTED_PREFIX`] as a pair.
    pub forwarded: Option<String>,
}

impl Project {
    pub fn tenant(&self) -> TenantId {
        TenantId::of_project(&self.name)
    }

    /// A VM's port. `place` is its network and the end of its address; its MAC follows from that.
    pub fn port(&self, (network, end): (usize, u8), host: &str) -> Value {
        let pair =
            self.has_virtual_ips.then(|| json!({"ip_address": segment::virtual_ip(network as u8)}));
        let routed = self.forwarded.as_ref().map(|_| json!({"ip_address": paths::ROUTED_PREFIX}));
        let wide = (self.has_wide_pairs && end != 10)
            .then(|| json!({"ip_address": format!("10.0.{network}.0/24")}));
        json!({
            "network_id": self.networks[network],
            "allowed_address_pairs": pair.or(routed).or(wide).as_slice(),
            "fixed_ips": [{"ip_address": format!("10.0.{network}.{end}")}],
            "mac_address": format!("fa:16:3e:00:{network:02x}:{end:02x}"),
            "security_groups": [self.group],
            "binding:host_id": host,
        })
    }

    pub fn rule(&self, protocol: &str, port: Option<u16>) -> Value {
        json!({
            "security_group_id": self.group,
            "direction": "ingress",
            "protocol": protocol,
            "port_range_min": port,
            "port_range_max": port,
        })
    }
}

/// A request to the Networking API, by an admin of `project`.
pub fn request(
    project: &str,
    (method, path): (&str, &str),
    body: &Value,
    key: Option<usize>,
) -> Result<Write, String> {
    request_as(Caller::new(project, Role::Admin), (method, path), body, key)
}

/// A member's request for a port on another project's network. It is routed by `view`, where all is shared,
/// so it reaches the owner's tenant even if the share is taken away first.
pub fn guests_request(
    project: &str,
    body: &Value,
    key: Option<usize>,
    view: &View,
) -> Result<Write, String> {
    let caller = Caller::new(project, Role::Member);
    let mut write = request_as(caller, ("POST", "ports"), body, key)?;
    if let Work::Request(request) = &mut write.work {
        with_context(view, |cloud| request.route_in(cloud, |_| false));
    }
    Ok(write)
}

fn with_context<T>(view: &View, work: impl FnOnce(&RequestContext<'_>) -> T) -> T {
    work(&RequestContext {
        view,
        settings: &settings(0),
        random: &|| 0,
        unix_seconds: 0,
        base_url: "",
    })
}

fn request_as(
    caller: Caller,
    (method, path): (&str, &str),
    body: &Value,
    key: Option<usize>,
) -> Result<Write, String> {
    let path = format!("/v2.0/{path}");
    let body = if body.is_null() { Vec::new() } else { body.to_string().into_bytes() };
    let key = key.map(|key| IdempotencyKey::new(&key.to_le_bytes(), &caller, method, &path, &body));
    let request = Request::parse(caller, method, &path, "", &body, None)
        .map_err(|error| format!("{method} {path}: {error:?}"))?;
    Ok(Write { work: Work::Request(request), key, limited: false })
}

/// The id of the one resource in a reply.
pub fn id_in(body: &[u8]) -> Option<String> {
    let body: Value = serde_json::from_slice(body).ok()?;
    Some(body.as_object()?.values().next()?["id"].as_str()?.to_owned())
}

/// Enrols the fleet, and gives each tenant two networks behind a router.
pub fn bootstrap(
    scenario: &Scenario,
    store: &mut Store,
    io: &mut Io,
) -> Result<(Vec<Project>, View), String> {
    let (settings, random) =
        (settings(0), crate::nodes::seeded_random(io.random.random(), scenario.fleet));
    let mut bootstrapper =
        Bootstrapper { cache: StoreCache::new(&settings), settings, random, store, io };
    let hosts = scenario.fleet.agents().map(|agent| scenario.fleet.enrolment(agent)).collect();
    bootstrapper.write(Write { work: Work::Enrol(hosts), key: None, limited: false })?;
    let public = bootstrapper.create("admin", "network", json!({"router:external": true}))?;
    bootstrapper.subnet("admin", &public, PUBLIC_SUBNET)?;
    let names = (0..scenario.tenants).map(|index| format!("tenant-{index}"));
    let projects = names.map(|name| bootstrapper.project(name, &public));
    let mut projects = projects.collect::<Result<Vec<_>, _>>()?;
    if scenario.fleet.kind == crate::Kind::Balancers {
        bootstrapper.balancers(&projects, &public)?;
    }
    for project in projects.iter().filter(|_| scenario.fleet.has_two_routers) {
        bootstrapper.second_router(project)?;
    }
    if scenario.fleet.kind == Kind::Segments {
        bootstrapper.virtual_ips(&mut projects, &public)?;
    }
    if scenario.fleet.kind == Kind::DualStack {
        bootstrapper.dual_stack(&projects)?;
    }
    if scenario.fleet.kind.is_sharing() {
        bootstrapper.share_all(&projects)?;
    }
    projects.iter_mut().for_each(|it| it.has_wide_pairs = scenario.fleet.kind == Kind::Borders);
    if scenario.fleet.kind == Kind::Paths {
        bootstrapper.paths(&mut projects, &public)?;
    }
    Ok((projects, bootstrapper.cache.view().clone()))
}

struct Bootstrapper<'a> {
    cache: StoreCache,
    settings: Settings,
    random: Box<dyn Fn() -> u128>,
    store: &'a mut Store,
    io: &'a mut Io,
}

impl Bootstrapper<'_> {
    fn project(&mut self, name: String, public: &str) -> Result<Project, String> {
        let router = json!({"external_gateway_info": {"network_id": public}});
        let router = self.create(&name, "router", router)?;
        let project = Project {
            networks: [self.network(&name, &router, 0)?, self.network(&name, &router, 1)?],
            group: self.create(&name, "security_group", json!({"name": "all"}))?,
            friends: self.create(&name, "security_group", json!({"name": "friends"}))?,
            public: public.to_owned(),
            has_virtual_ips: false,
            has_wide_pairs: false,
            forwarded: None,
            router,
            name,
        };
        self.rules(&project, None)?;
        Ok(project)
    }

    fn rules(&mut self, project: &Project, ethertype: Option<&str>) -> Result<(), String> {
        let mut for_friends = project.rule("tcp", Some(FRIENDS_PORT));
        for_friends["remote_group_id"] = json!(project.friends);
        let open = OPEN.map(|(protocol, port)| {
            let mut rule = project.rule(protocol, port);
            rule["port_range_min"] = json!(port.and(Some(FIRST_OPEN_PORT)));
            rule
        });
        for mut rule in open.into_iter().chain([for_friends]) {
            ethertype.into_iter().for_each(|it| rule["ethertype"] = it.into());
            self.create(&project.name, "security_group_rule", rule)?;
        }
        Ok(())
    }

    /// Each tenant starts with one public prefix.
    fn dual_stack(&mut self, projects: &[Project]) -> Result<(), String> {
        let format = Formats::SUPPORTED.newest;
        self.cache.on_progress(0, &Progress { format, ..Progress::default() }, Now::ZERO);
        let pool =
            json!({"name": "public", "prefixes": [ipv6::POOL], "shared": true, "is_default": true});
        self.create("admin", "subnetpool", pool)?;
        for (number, project) in (0..).zip(projects) {
            self.rules(project, Some("IPv6"))?;
            let path = format!("routers/{}/add_router_interface", project.router);
            for (network, public) in [(0, None), (1, None), (0, Some(number))] {
                let subnet =
                    self.create(&project.name, "subnet", ipv6::subnet(project, network, public))?;
                self.write(request(
                    &project.name,
                    ("PUT", &path),
                    &json!({"subnet_id": subnet}),
                    None,
                )?)?;
            }
        }
        Ok(())
    }

    /// Every network starts shared with every other project, and every project as a lender.
    fn share_all(&mut self, projects: &[Project]) -> Result<(), String> {
        let format = Formats::SUPPORTED.newest;
        self.cache.on_progress(0, &Progress { format, ..Progress::default() }, Now::ZERO);
        for owner in projects {
            for guest in projects.iter().filter(|it| it.name != owner.name) {
                for network in &owner.networks {
                    let policy = json!({"rbac_policy": sharing::policy(network, guest)});
                    self.write(request(&owner.name, ("POST", "rbac-policies"), &policy, None)?)?;
                }
                let (view, port) =
                    (self.cache.view(), json!({"port": {"network_id": owner.networks[0]}}));
                let Work::Request(join) = guests_request(&guest.name, &port, None, view)?.work
                else {
                    continue;
                };
                for first in with_context(view, |cloud| join.first_writes(cloud)) {
                    self.write(Write { work: Work::Request(first), key: None, limited: false })?;
                }
            }
        }
        Ok(())
    }

    /// For floating IPs that never change tenants, so that the other pool stays as tight as it is.
    fn own_pool(&mut self, public: &str, start: Ipv4Addr, end: Ipv4Addr) -> Result<String, String> {
        let cidr = format!("{}/24", start & Ipv4Addr::new(255, 255, 255, 0));
        let pools = json!([{"start": start, "end": end}]);
        let subnet =
            json!({"network_id": public, "cidr": cidr, "ip_version": 4, "allocation_pools": pools});
        self.create("admin", "subnet", subnet)
    }

    fn paths(&mut self, projects: &mut [Project], public: &str) -> Result<(), String> {
        self.own_pool(public, paths::floating_ip(0), paths::floating_ip(projects.len() - 1))?;
        for (tenant, project) in projects.iter_mut().enumerate() {
            let address = paths::floating_ip(tenant);
            let floating = json!({"floating_network_id": public, "floating_ip_address": address});
            project.forwarded = Some(self.create(&project.name, "floatingip", floating)?);
            // Nobody has this next hop. It keeps such calls from the default route.
            let routes = json!([{"destination": "10.9.0.0/16", "nexthop": "10.0.0.99"}]);
            let (path, body) =
                (format!("routers/{}", project.router), json!({"router": {"routes": routes}}));
            self.write(request(&project.name, ("PUT", &path), &body, None)?)?;
            for (protocol, port) in OPEN {
                let mut rule = project.rule(protocol, port);
                rule["direction"] = "egress".into();
                self.create(&project.name, "security_group_rule", rule)?;
            }
        }
        Ok(())
    }

    fn virtual_ips(&mut self, projects: &mut [Project], public: &str) -> Result<(), String> {
        self.own_pool(
            public,
            segment::floating_ip(0, 0),
            segment::floating_ip(projects.len() - 1, 1),
        )?;
        for (tenant, project) in projects.iter_mut().enumerate() {
            project.has_virtual_ips = true;
            for (index, network) in (0..).zip(&project.networks) {
                let address = json!([{"ip_address": segment::virtual_ip(index)}]);
                let port = self.create(
                    &project.name,
                    "port",
                    json!({"network_id": network, "fixed_ips": address}),
                )?;
                let floating = json!({"floating_network_id": public, "floating_ip_address": segment::floating_ip(tenant, index), "port_id": port});
                self.create(&project.name, "floatingip", floating)?;
            }
        }
        Ok(())
    }

    fn second_router(
        &mut self,
        Project { name, public, networks, .. }: &Project,
    ) -> Result<(), String> {
        let router = json!({"external_gateway_info": {"network_id": public}});
        let path = format!("routers/{}/add_router_interface", self.create(name, "router", router)?);
        for (index, network) in networks.iter().enumerate() {
            let address = json!([{"ip_address": format!("10.0.{index}.254")}]);
            let port =
                self.create(name, "port", json!({"network_id": network, "fixed_ips": address}))?;
            self.write(request(name, ("PUT", &path), &json!({"port_id": port}), None)?)?;
        }
        Ok(())
    }

    /// Only their ports, since a balancer needs a relay to have reported its format.
    fn balancers(&mut self, projects: &[Project], public: &str) -> Result<(), String> {
        use super::balancer::{VIP, floating_ip};
        self.own_pool(public, *floating_ip(0).ip(), *floating_ip(projects.len() - 1).ip())?;
        for (tenant, project) in projects.iter().enumerate() {
            let mut port = project.port((0, VIP.ip().octets()[3]), "");
            port["security_groups"] = json!([]);
            let port = self.create(&project.name, "port", port)?;
            let floating = json!({"floating_network_id": public, "floating_ip_address": floating_ip(tenant).ip(), "port_id": port});
            self.create(&project.name, "floatingip", floating)?;
        }
        Ok(())
    }

    fn network(&mut self, project: &str, router: &str, index: u8) -> Result<String, String> {
        let network = self.create(project, "network", json!({}))?;
        let subnet = self.subnet(project, &network, &format!("10.0.{index}.0/24"))?;
        let path = format!("routers/{router}/add_router_interface");
        self.write(request(project, ("PUT", &path), &json!({"subnet_id": subnet}), None)?)?;
        Ok(network)
    }

    fn subnet(&mut self, project: &str, network: &str, cidr: &str) -> Result<String, String> {
        self.create(
            project,
            "subnet",
            json!({"network_id": network, "cidr": cidr, "ip_version": 4}),
        )
    }

    fn create(&mut self, project: &str, kind: &str, fields: Value) -> Result<String, String> {
        let path = format!("{}s", kind.replace('_', "-"));
        let body = self.write(request(project, ("POST", &path), &json!({kind: fields}), None)?)?;
        id_in(&body).ok_or_else(|| format!("a new {kind} has no id"))
    }

    fn write(&mut self, write: Write) -> Result<Vec<u8>, String> {
        let Self { cache, settings, random, store, io } = self;
        let mut queue = WriteQueue::new(write.work.tenant());
        queue.submit(write, (), Now::ZERO, settings);
        let context =
            RequestContext { view: cache.view(), settings, random, unix_seconds: 0, base_url: "" };
        while let Some(step) = queue.poll(context) {
            match step {
                Step::Commit(transaction) => queue.on_outcome(store.commit(transaction, io)),
                _ => queue.on_confirmed(Some(context.view.revision())),
            }
        }
        let response = queue.answers().next().ok_or("a write got no answer")?.1.response;
        if !response.is_success() {
            return Err(String::from_utf8_lossy(&response.body).into_owned());
        }
        if let Some(Output::Show(Observation::Saved(commit))) = io.outputs.last() {
            cache.apply(commit, Now::ZERO).map_err(|error| error.to_string())?;
        }
        Ok(response.body)
    }
}
