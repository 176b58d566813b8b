//! All that Neutron has, sorted by project.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::IpAddr;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use ipnet::IpNet;
use meshgate_neutron::import::{Attributes, CLOUD_PROJECT, METADATA_HOP, SERVERS};
use serde_json::{Value, json};
use uuid::Uuid;

use super::kinds::{self, BALANCERS, KINDS, POLICIES, PORTS, ROUTERS, RULES, TEMPLATES, TRUNKS};
use super::neutron::Service;
use super::simplify::{
    INTERFACES, named_balancer, part_from_amphorae, part_from_trunk, reservation, simplify,
};

/// The `device_owner`s of the ports that Neutron's own DHCP, metadata and routers need.
const NEUTRONS_OWN: [&str; 8] = [
    "network:dhcp",
    "network:distributed",
    "network:floatingip",
    "network:floatingip_agent_gateway",
    "network:router_centralized_snat",
    "network:router_gateway",
    "network:router_ha_interface",
    "ovn-lb-hm:distributed",
];

#[derive(Default)]
pub struct Source {
    pub projects: BTreeMap<String, Project>,
    /// Where each resource belongs.
    pub places: HashMap<Uuid, Place>,
    /// How many of Neutron's own ports have each `device_owner`.
    pub left_behind: BTreeMap<String, usize>,
    /// The address scopes of each network, and of each router's first one.
    scopes: HashMap<String, Value>,
    /// The external networks and the shared pools.
    public_sources: HashSet<String>,
    /// What has an RBAC policy.
    shared: HashSet<String>,
    /// What a router or a port cannot change in place: its gateway and interfaces, or its MAC.
    ways: HashMap<String, Vec<Value>>,
}

#[derive(Clone)]
pub struct Place {
    /// The project that it is imported with.
    pub project: String,
    /// The project whose tenant holds it.
    pub holder: String,
}

#[derive(Default, serde::Serialize)]
pub struct Project {
    /// In the order of [`KINDS`], and then oldest first.
    pub resources: Vec<Resource>,
    pub quotas: Attributes,
    /// Whether another project's tenant uses one of its groups, address groups or QoS policies.
    pub lends: bool,
    /// The kind and the id of each resource that Meshgate has nothing for.
    pub unsupported: Vec<(String, String)>,
    /// Those of the other projects' routers and ports that it names. It must let go of one that changes.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    ways: BTreeMap<String, Vec<Value>>,
}

#[derive(serde::Serialize)]
pub struct Resource {
    pub kind: &'static str,
    pub id: Uuid,
    pub attributes: Attributes,
    /// What it has of an external network or a shared pool.
    #[serde(skip)]
    pub public: Vec<IpNet>,
}

impl Source {
    pub async fn read(
        neutron: &Service,
        octavia: Option<&Service>,
        inventory: &super::plan::Inventory,
        progress: &ProgressBar,
    ) -> Result<Self> {
        let mut source = Self::default();
        // Only an admin may list these. Anybody else would be shown a cloud without the other projects.
        let quotas = neutron.list("quotas", "quotas", progress).await?;
        let mut quotas = quotas.context("--from is not Neutron's endpoint: it has no quotas")?;
        let mut lists = kinds::read(neutron, octavia, inventory, progress).await?;
        for (project, word, id) in
            super::losses::find(&lists).into_iter().filter(|it| !it.0.is_empty())
        {
            source.project(&project).unsupported.push((word.into(), id));
        }
        note_limited_vips(&mut lists);
        note_metadata_hops(&mut lists);
        leave_public_vip_ports(&mut lists);
        let all = |kind| lists.get(kind).into_iter().flatten();
        let vips = HashSet::<Value>::from_iter(
            all(BALANCERS).filter_map(|it| it.get("vip_port_id").cloned()),
        );
        let subports = all(TRUNKS).filter_map(|it| it.get("sub_ports")?.as_array()).flatten();
        let subports = HashSet::<Value>::from_iter(subports.map(|it| it["port_id"].clone()));
        for port in lists.get_mut(PORTS).into_iter().flatten() {
            let id = text(port, "id").into();
            part_from_amphorae(port, vips.contains(&id));
            if subports.contains(&id) {
                part_from_trunk(port);
            }
        }
        for kind in KINDS {
            let mut rows = lists.remove(kind).unwrap_or_default();
            // A pool can be shared only once its scope is, and an L7 policy gets its position only after those before it.
            rows.sort_by_cached_key(|row| {
                (
                    text(row, "object_type") == "subnetpool",
                    row.get("position").and_then(Value::as_u64),
                    [text(row, "created_at"), text(row, "id")].concat(),
                )
            });
            rows.into_iter().try_for_each(|row| source.add(kind, row))?;
        }
        // Octavia's list ends after one page.
        for (octavia, project) in octavia.iter().cycle().zip(source.projects.keys()) {
            let own = octavia
                .list(&format!("lbaas/quotas?project_id={project}"), "quotas", progress)
                .await?;
            quotas.extend(own.into_iter().flatten());
        }
        for limits in quotas {
            let project = source.project(owner(&limits));
            project.quotas.extend(limits.into_iter().filter(|it| it.1.is_number()));
        }
        for (kind, row) in
            lists.iter().flat_map(|(kind, rows)| rows.iter().map(move |it| (kind, it)))
        {
            let policy = row.get("qos_policy_id").and_then(|it| source.place(it));
            let project = policy.map_or(owner(row), |it| &it.project);
            let project = if project.is_empty() { CLOUD_PROJECT } else { project }.to_owned();
            source.project(&project).unsupported.push((kind.clone(), text(row, "id").into()));
        }
        source.projects.values_mut().for_each(|project| project.unsupported.sort());
        Ok(source)
    }

    fn project(&mut self, id: &str) -> &mut Project {
        self.projects.entry(id.to_owned()).or_default()
    }

    /// That of the resource that a JSON value names.
    pub fn place(&self, named: &Value) -> Option<&Place> {
        self.places.get(&named.as_str()?.parse().ok()?)
    }

    /// Neutron routes nothing between two address scopes, and Meshgate would.
    fn check_scopes(&mut self, kind: &str, row: &Attributes) {
        if kind == "networks" {
            let scopes = json!([row.get("ipv4_address_scope"), row.get("ipv6_address_scope")]);
            self.scopes.insert(text(row, "id").into(), scopes);
        } else if INTERFACES.contains(&text(row, "device_owner"))
            && let Some(router) = row.get("device_id").and_then(|it| self.place(it)).cloned()
            && let Some(own) = self.scopes.get(text(row, "network_id")).cloned()
            && *self.scopes.entry(text(row, "device_id").into()).or_insert(own.clone()) != own
        {
            let entry = ("address_scope_isolation".into(), text(row, "device_id").into());
            self.project(&router.project).unsupported.push(entry);
        }
    }

    fn note_ways(&mut self, kind: &str, row: &Attributes) {
        let mut add =
            |router, way| self.ways.entry(text(row, router).into()).or_default().push(way);
        if kind == ROUTERS {
            add("id", json!(row.get("external_gateway_info")));
        } else if INTERFACES.contains(&text(row, "device_owner")) {
            add("device_id", json!(["id", "mac_address", "fixed_ips"].map(|it| row.get(it))));
        } else if kind == PORTS {
            add("id", json!(row.get("mac_address")));
        }
        for name in ["router_id", "port_id", "target_id"] {
            if row
                .get(name)
                .and_then(|it| self.place(it))
                .is_some_and(|it| !["", &it.project].contains(&owner(row)))
            {
                let way = self
                    .ways
                    .get_key_value(text(row, name))
                    .map(|(id, it)| (id.clone(), it.clone()));
                self.project(owner(row)).ways.extend(way);
            }
        }
    }

    fn find_public(&mut self, row: &Attributes) -> Vec<IpNet> {
        let get = |name| row.get(name).unwrap_or(&Value::Null);
        if get("router:external") == true || get("shared") == true {
            self.public_sources.insert(text(row, "id").into());
        }
        let is_public = |name| self.public_sources.contains(text(row, name));
        if is_public("subnetpool_id") {
            return Vec::from_iter(text(row, "cidr").parse());
        }
        let ips = match is_public("network_id") {
            true => get("fixed_ips"),
            false => &get("external_gateway_info")["external_fixed_ips"],
        };
        let all = ips.as_array().into_iter().flatten().map(|it| &it["ip_address"]);
        let parse = |it: &Value| Some(it.as_str()?.parse::<IpAddr>().ok()?.into());
        let vip = (!row.contains_key("vip_port_id")).then(|| get("vip_address"));
        all.chain([get("floating_ip_address")]).chain(vip).filter_map(parse).collect()
    }

    /// Whether another resource than `former` now has a part of this.
    pub fn has_passed_on(&self, former: Uuid, prefix: IpNet) -> bool {
        let others =
            self.projects.values().flat_map(|it| &it.resources).filter(|it| it.id != former);
        others.flat_map(|it| &it.public).any(|it| it.contains(&prefix) || prefix.contains(it))
    }

    fn add(&mut self, kind: &'static str, mut row: Attributes) -> Result<()> {
        let id = text(&row, "id");
        let id =
            id.parse().with_context(|| format!("one of Neutron's {kind} has the id {id:?}"))?;
        // Meshgate cannot take a router's gateway down by itself.
        if text(&row, "device_owner") == "network:router_gateway"
            && row.get("admin_state_up").is_some_and(|it| it == false)
            && let Some(router) = row.get("device_id").and_then(|it| self.place(it)).cloned()
        {
            let entry = ("disabled_gateway_ports".into(), text(&row, "id").into());
            self.project(&router.project).unsupported.push(entry);
        }
        self.check_scopes(kind, &row);
        self.note_ways(kind, &row);
        self.shared.extend((kind == POLICIES).then(|| text(&row, "object_id").into()));
        simplify(kind, &mut row);
        let own = if kind == TEMPLATES { CLOUD_PROJECT } else { owner(&row) };
        let parent = kinds::parents(kind).iter().find_map(|&name| self.place(row.get(name)?));
        let holder = parent.map_or(own, |it| &it.holder);
        let is_reserved = SERVERS.contains(&text(&row, "device_owner"))
            && self.shared.contains(text(&row, "network_id"));
        if NEUTRONS_OWN.contains(&text(&row, "device_owner")) && !is_reserved {
            *self.left_behind.entry(text(&row, "device_owner").into()).or_default() += 1;
            return Ok(());
        }
        // The networks between the halves of a highly available router have no project.
        if holder.is_empty() {
            return Ok(());
        }
        let project =
            if own.is_empty() || is_reserved || ["subnets", RULES, POLICIES].contains(&kind) {
                holder
            } else {
                own
            };
        let place = Place { project: project.to_owned(), holder: holder.to_owned() };

        if is_reserved {
            row = reservation(&row);
        }
        let groups = row.get("security_groups").and_then(Value::as_array).into_iter().flatten();
        let lent = groups
            .chain(row.get("external_gateway_info").map(|it| &it["qos_policy_id"]))
            .chain(
                ["qos_policy_id", "remote_address_group_id", "remote_group_id"]
                    .iter()
                    .filter_map(|&it| row.get(it)),
            )
            .filter_map(|it| self.place(it));
        for lender in
            Vec::from_iter(lent.filter(|it| it.holder != place.holder).map(|it| it.project.clone()))
        {
            self.project(&lender).lends = true;
        }
        // Neutron knows only each balancer's port.
        if let Some(balancer) = named_balancer(&row) {
            self.project(&place.project).unsupported.push((BALANCERS.into(), balancer.into()));
        }
        let public = self.find_public(&row);
        self.project(&place.project).resources.push(Resource { kind, id, attributes: row, public });
        self.places.insert(id, place);
        Ok(())
    }
}

/// A VIP's port comes without its QoS policy, which is listed as a loss of its load balancer's.
fn note_limited_vips(lists: &mut kinds::Lists) {
    let ports =
        lists.get(PORTS).into_iter().flatten().filter(|it| !text(it, "qos_policy_id").is_empty());
    let policies = HashMap::<String, Value>::from_iter(
        ports.map(|it| (text(it, "id").into(), text(it, "qos_policy_id").into())),
    );
    for balancer in lists.get_mut(BALANCERS).into_iter().flatten() {
        let policy = policies.get(text(balancer, "vip_port_id")).cloned();
        balancer.extend(policy.map(|it| ("vip_qos_policy_id".into(), it)));
    }
}

/// A VIP on an external network has no port here. Its load balancer asks for its subnet and its address.
fn leave_public_vip_ports(lists: &mut kinds::Lists) {
    let networks = lists.get("networks").into_iter().flatten();
    let external = networks.filter(|it| it.get("router:external") == Some(&true.into()));
    let external = HashSet::<String>::from_iter(external.map(|it| text(it, "id").into()));
    let public = lists
        .get_mut(BALANCERS)
        .into_iter()
        .flatten()
        .filter(|it| external.contains(text(it, "vip_network_id")));
    let ports = HashSet::<Value>::from_iter(public.filter_map(|it| it.remove("vip_port_id")));
    lists
        .entry(PORTS.into())
        .or_default()
        .retain(|it| it.get("id").is_none_or(|id| !ports.contains(id)));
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

impl Project {
    /// Changes with anything that an import would send or report.
    pub fn digest(&self) -> String {
        let bytes = serde_json::to_vec(self).unwrap_or_default();
        hex::encode(ring::digest::digest(&ring::digest::SHA256, &bytes))
    }
}

pub fn text<'a>(row: &'a Attributes, name: &str) -> &'a str {
    row.get(name).and_then(Value::as_str).unwrap_or_default()
}

pub fn owner(row: &Attributes) -> &str {
    Some(text(row, "project_id")).filter(|it| !it.is_empty()).unwrap_or(text(row, "tenant_id"))
}
