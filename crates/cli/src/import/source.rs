//! All that Neutron has, sorted by project.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::IpAddr;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use ipnet::IpNet;
use meshgate_neutron::import::{Attributes, CLOUD_PROJECT, ROUTER_INTERFACE};
use serde_json::{Value, json};
use uuid::Uuid;

use super::neutron::Neutron;

/// The kinds that are imported, each after those that it may name.
pub const KINDS: [&str; 12] = [
    TEMPLATES,
    "address_scopes",
    "subnetpools",
    "networks",
    "security_groups",
    POLICIES,
    "subnets",
    RULES,
    ROUTERS,
    PORTS,
    FLOATING_IPS,
    FORWARDINGS,
];
const TEMPLATES: &str = "default_security_group_rules";
pub const POLICIES: &str = "rbac_policies";
pub const RULES: &str = "security_group_rules";
pub const ROUTERS: &str = "routers";
pub const PORTS: &str = "ports";
pub const FLOATING_IPS: &str = "floatingips";
pub const FORWARDINGS: &str = "port_forwardings";

/// What Neutron may have and is not imported: its path, and what wraps its list.
const UNSUPPORTED: [(&str, &str); 12] = [
    ("trunks", "trunks"),
    ("qos/policies", "policies"),
    ("address-groups", "address_groups"),
    ("log/logs", "logs"),
    ("metering/metering-labels", "metering_labels"),
    ("local_ips", "local_ips"),
    ("ndp_proxies", "ndp_proxies"),
    ("fwaas/firewall_groups", "firewall_groups"),
    ("vpn/vpnservices", "vpnservices"),
    ("bgpvpn/bgpvpns", "bgpvpns"),
    ("sfc/port_chains", "port_chains"),
    ("taas/tap_services", "tap_services"),
];

/// The `device_owner`s of the ports that Neutron's own DHCP, metadata and routers need.
const NEUTRONS_OWN: [&str; 7] = [
    "network:dhcp",
    "network:distributed",
    "network:floatingip",
    "network:floatingip_agent_gateway",
    "network:router_centralized_snat",
    "network:router_gateway",
    "network:router_ha_interface",
];
const INTERFACES: [&str; 3] = [
    ROUTER_INTERFACE,
    "network:router_interface_distributed",
    "network:ha_router_replicated_interface",
];

/// Attributes that follow from others, or say only how Neutron does its work.
const DERIVED: [&str; 27] = [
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
    "updated_at",
];

#[derive(Default)]
pub struct Source {
    pub projects: BTreeMap<String, Project>,
    /// Where each resource belongs.
    pub places: HashMap<Uuid, Place>,
    /// The address scopes of each network, and of each router's first one.
    scopes: HashMap<String, Value>,
    /// The external networks and the shared pools.
    public_sources: HashSet<String>,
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
    /// Whether one of its groups has a port on another project's network.
    pub lends: bool,
    /// The kind and the id of each resource that Meshgate has nothing for.
    pub unsupported: Vec<(String, String)>,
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
    pub async fn read(neutron: &Neutron, progress: &ProgressBar) -> Result<Self> {
        let list = async |path: &str, key: &str| neutron.list(path, key, progress).await;
        let mut source = Self::default();
        // Only an admin may list these. Anybody else would be shown a cloud without the other projects.
        let quotas = list("quotas", "quotas").await?;
        for mut limits in quotas.context("--from is not Neutron's endpoint: it has no quotas")? {
            let project = owner(&limits).to_owned();
            limits.retain(|_, limit| limit.is_number());
            source.project(&project).quotas = limits;
        }
        // Neutron may be in use. What is read later is named by what was read earlier, and so is seldom missing.
        let mut lists = BTreeMap::new();
        for kind in KINDS.into_iter().rev().filter(|&kind| kind != FORWARDINGS) {
            let rows = list(&kind.replace('_', "-"), kind).await?;
            let rows =
                rows.or_else(|| [TEMPLATES, "address_scopes"].contains(&kind).then(Vec::new));
            lists.insert(kind, rows.with_context(|| format!("this Neutron has no {kind}"))?);
        }
        let mut forwardings = Vec::new();
        let forwards = |it: &&Attributes| it.get(FORWARDINGS).is_some_and(|all| *all != json!([]));
        for floating in lists[FLOATING_IPS].iter().filter(forwards) {
            let path = format!("floatingips/{}/{FORWARDINGS}", text(floating, "id"));
            let rows = list(&path, FORWARDINGS).await?;
            for mut row in rows.with_context(|| format!("Neutron has no {path}; try again"))? {
                row.insert("floatingip_id".into(), text(floating, "id").into());
                forwardings.push(row);
            }
        }
        lists.insert(FORWARDINGS, forwardings);
        for kind in KINDS {
            let mut rows = lists.remove(kind).unwrap_or_default();
            rows.sort_by_cached_key(|row| [text(row, "created_at"), text(row, "id")].concat());
            rows.into_iter().try_for_each(|row| source.add(kind, row))?;
        }
        for (path, key) in UNSUPPORTED {
            for row in list(path, key).await?.unwrap_or_default() {
                let entry = (path.replace(['/', '-'], "_"), text(&row, "id").to_owned());
                source.project(owner(&row)).unsupported.push(entry);
            }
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
    fn check_scopes(&mut self, kind: &str, row: &Attributes, project: &str) {
        if kind == "networks" {
            let scopes = json!([row.get("ipv4_address_scope"), row.get("ipv6_address_scope")]);
            self.scopes.insert(text(row, "id").into(), scopes);
        } else if INTERFACES.contains(&text(row, "device_owner"))
            && let Some(own) = self.scopes.get(text(row, "network_id")).cloned()
            && *self.scopes.entry(text(row, "device_id").into()).or_insert(own.clone()) != own
        {
            let entry = ("address_scope_isolation".into(), text(row, "device_id").into());
            self.project(project).unsupported.push(entry);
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
        all.chain([get("floating_ip_address")]).filter_map(parse).collect()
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
        let parent = match kind {
            "subnets" | PORTS => "network_id",
            RULES => "security_group_id",
            POLICIES => "object_id",
            FORWARDINGS => "floatingip_id",
            _ => "",
        };
        let own = if kind == TEMPLATES { CLOUD_PROJECT } else { owner(&row) };
        let holder = row.get(parent).and_then(|it| self.place(it)).map_or(own, |it| &it.holder);
        // The networks between the halves of a highly available router have no project.
        if holder.is_empty() || NEUTRONS_OWN.contains(&text(&row, "device_owner")) {
            return Ok(());
        }
        let project = if kind == PORTS && !own.is_empty() { own } else { holder };
        let place = Place { project: project.to_owned(), holder: holder.to_owned() };

        let groups = row.get("security_groups").and_then(Value::as_array).into_iter().flatten();
        let lenders = groups.filter_map(|it| self.place(it)).filter(|it| it.holder != place.holder);
        for lender in Vec::from_iter(lenders.map(|it| it.project.clone())) {
            self.project(&lender).lends = true;
        }
        // Octavia has an API of its own, and Neutron knows only each balancer's port.
        if let Some(balancer) = text(&row, "device_id").strip_prefix("lb-") {
            self.project(&place.project)
                .unsupported
                .push(("load_balancers".into(), balancer.into()));
        }
        self.check_scopes(kind, &row, &place.project);
        simplify(kind, &mut row);
        let public = self.find_public(&row);
        self.project(&place.project).resources.push(Resource { kind, id, attributes: row, public });
        self.places.insert(id, place);
        Ok(())
    }
}

impl Project {
    /// Changes with anything that an import would send or report.
    pub fn digest(&self) -> String {
        let bytes = serde_json::to_vec(self).unwrap_or_default();
        hex::encode(ring::digest::digest(&ring::digest::SHA256, &bytes))
    }
}

/// Leaves what a user has chosen, in the form in which Meshgate would show it.
fn simplify(kind: &str, row: &mut Attributes) {
    match kind {
        PORTS if INTERFACES.contains(&text(row, "device_owner")) => {
            row.insert("device_owner".into(), ROUTER_INTERFACE.into());
            row.retain(|name, _| !name.starts_with("binding:"));
        }
        // OVN notes there which host has a virtual IP at the moment.
        PORTS if ["unbound", "virtual"].contains(&text(row, "binding:vif_type")) => {
            row.insert("binding:host_id".into(), "".into());
        }
        // A router keeps one IPv4 address. Any more are given names of their own, so that only they are lost.
        ROUTERS => {
            let gateways = row.get("external_gateways").and_then(|it| it.as_array()?.get(1..));
            row.insert("further_gateways".into(), json!(gateways));
            let gateway = row.get_mut("external_gateway_info").and_then(Value::as_object_mut);
            let policy = gateway.and_then(|it| it.remove("qos_policy_id"));
            row.insert("gateway_qos_policy_id".into(), json!(policy));
            let gateway = row.get_mut("external_gateway_info");
            if let Some(Value::Array(all)) = gateway.and_then(|it| it.get_mut("external_fixed_ips"))
            {
                all.sort_by_key(|it| {
                    it["ip_address"].as_str().map(|it| (it.contains(':'), it.to_owned()))
                });
                let further = all.split_off(all.len().min(1));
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

pub fn text<'a>(row: &'a Attributes, name: &str) -> &'a str {
    row.get(name).and_then(Value::as_str).unwrap_or_default()
}

fn owner(row: &Attributes) -> &str {
    Some(text(row, "project_id")).filter(|it| !it.is_empty()).unwrap_or(text(row, "tenant_id"))
}
