//! The kinds of resource that are imported, and how each is read.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use meshgate_neutron::import::Attributes;
use serde_json::json;

use super::{neutron::Service, plan::Inventory, source::text};

/// Each comes after those that it may name.
pub const KINDS: [&str; 26] = [
    TEMPLATES,
    QOS[0],
    QOS[1],
    QOS[2],
    QOS[3],
    ADDRESS_GROUPS,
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
    TRUNKS,
    LOGS,
    BALANCERS,
    "pools",
    "listeners",
    MEMBERS,
    "healthmonitors",
    L7_POLICIES,
    L7_RULES,
];
pub const TEMPLATES: &str = "default_security_group_rules";
pub const QOS: [&str; 4] =
    ["qos_policies", "bandwidth_limit_rules", "dscp_marking_rules", "packet_rate_limit_rules"];
pub const POLICIES: &str = "rbac_policies";
pub const RULES: &str = "security_group_rules";
pub const ROUTERS: &str = "routers";
pub const PORTS: &str = "ports";
pub const FLOATING_IPS: &str = "floatingips";
pub const FORWARDINGS: &str = "port_forwardings";
pub const ADDRESS_GROUPS: &str = "address_groups";
pub const TRUNKS: &str = "trunks";
const LOGS: &str = "logs";
pub const BALANCERS: &str = "loadbalancers";
pub const MEMBERS: &str = "members";
pub const L7_POLICIES: &str = "l7policies";
pub const L7_RULES: &str = "rules";
const STATEFULNESS: &str = "security_groups_default_statefulness";

/// The kinds that not every Neutron has, each with the extension that brings it.
const OPTIONAL: [(&str, &str); 6] = [
    (TEMPLATES, "security-groups-default-rules"),
    (QOS[0], "qos"),
    (ADDRESS_GROUPS, "address-group"),
    ("address_scopes", "address-scope"),
    (TRUNKS, "trunk"),
    (LOGS, "logging"),
];

/// What Neutron may have and is not imported: its path, what wraps its list, and its extension.
const UNSUPPORTED: &[(&str, &str, &str)] = &[
    ("metering/metering-labels", "metering_labels", "metering"),
    ("local_ips", "local_ips", "local_ip"),
    ("ndp_proxies", "ndp_proxies", "l3-ndp-proxy"),
    ("fwaas/firewall_groups", "firewall_groups", "fwaas_v2"),
    ("vpn/vpnservices", "vpnservices", "vpnaas"),
    ("bgpvpn/bgpvpns", "bgpvpns", "bgpvpn"),
    ("sfc/port_chains", "port_chains", "sfc"),
    ("taas/tap_services", "tap_services", "taas"),
    ("taas/tap_mirrors", "tap_mirrors", "tap-mirror"),
    ("fwaas/firewall_policies", "firewall_policies", "fwaas_v2"),
    ("bgp-speakers", "bgp_speakers", "bgp"),
];

/// The attributes that may name the resource in whose tenant one of this kind is.
pub fn parents(kind: &str) -> &'static [&'static str] {
    match kind {
        "subnets" | PORTS => &["network_id"],
        RULES => &["security_group_id"],
        POLICIES => &["object_id"],
        FORWARDINGS => &["floatingip_id"],
        TRUNKS => &["port_id"],
        LOGS => &["target_id", "resource_id"],
        BALANCERS => &["vip_port_id"],
        "pools" | "listeners" => &["loadbalancer_id"],
        MEMBERS | "healthmonitors" => &["pool_id"],
        L7_POLICIES => &["listener_id"],
        L7_RULES => &["l7policy_id"],
        _ if QOS[1..].contains(&kind) => &["qos_policy_id"],
        _ => &[],
    }
}

pub fn rank(kind: &str) -> usize {
    KINDS.iter().position(|&it| it == kind).unwrap_or_default()
}

/// By kind. That includes the kinds of QoS rules that Meshgate lacks.
pub type Lists = BTreeMap<String, Vec<Attributes>>;

/// A 404 stands for an empty list only if Neutron does not name that extension, and no import has had one of that kind.
pub async fn read(
    neutron: &Service,
    octavia: Option<&Service>,
    inventory: &Inventory,
    progress: &ProgressBar,
) -> Result<Lists> {
    let extensions = neutron.list("extensions", "extensions", progress).await?.unwrap_or_default();
    let lacks = |alias| extensions.iter().all(|it| text(it, "alias") != alias);
    let held =
        BTreeSet::from_iter(inventory.values().flat_map(|it| &it.resources).map(|it| &*it.kind));
    let missing =
        |service: &Service, path: &str| format!("{} has no {path}; try again", service.url());
    let mut lists = Lists::new();
    // Both may be in use. What is read later is named by what was read earlier, and so is seldom missing.
    for kind in KINDS.into_iter().rev() {
        let is_octavias = rank(kind) >= rank(BALANCERS);
        let (service, path) = match (kind, octavia) {
            (FORWARDINGS | MEMBERS | L7_POLICIES | L7_RULES, _) => continue,
            _ if QOS[1..].contains(&kind) => continue,
            (_, None) if is_octavias => continue,
            (_, Some(octavia)) if is_octavias => (octavia, format!("lbaas/{kind}")),
            (LOGS, _) => (neutron, "log/logs".into()),
            _ if kind == QOS[0] => (neutron, "qos/policies".into()),
            _ => (neutron, kind.replace('_', "-")),
        };
        let rows =
            service.list(&path, if kind == QOS[0] { "policies" } else { kind }, progress).await?;
        let is_absent =
            !held.contains(kind) && OPTIONAL.iter().any(|it| it.0 == kind && lacks(it.1));
        let mut rows =
            rows.or(is_absent.then(Vec::new)).with_context(|| missing(service, &path))?;
        if let Some(inner) =
            [(FLOATING_IPS, FORWARDINGS), ("pools", MEMBERS)].iter().find(|it| it.0 == kind)
        {
            lists.insert(
                inner.1.into(),
                read_nested(service, (&path, &rows), inner.1, progress).await?,
            );
        }
        if kind == "listeners" {
            lists.extend(read_policies(service, &mut rows, progress).await?);
        }
        for policy in rows.iter_mut().filter(|_| kind == QOS[0]) {
            for mut rule in serde_json::from_value::<Vec<Attributes>>(
                policy.remove("rules").unwrap_or(json!([])),
            )? {
                let list = lists.entry(format!("{}_rules", text(&rule, "type"))).or_default();
                rule.remove("type");
                rule.insert("qos_policy_id".into(), text(policy, "id").into());
                list.push(rule);
            }
        }
        lists.insert(kind.into(), rows);
    }
    for &(path, key, alias) in UNSUPPORTED {
        let rows = neutron.list(path, key, progress).await?.or(lacks(alias).then(Vec::new));
        lists.insert(path.replace(['/', '-'], "_"), rows.with_context(|| missing(neutron, path))?);
    }
    let defaults = neutron.list(&STATEFULNESS.replace('_', "-"), STATEFULNESS, progress).await?;
    let stateless =
        defaults.into_iter().flatten().filter(|it| it.get("stateful") == Some(&json!(false)));
    lists.insert(STATEFULNESS.into(), stateless.collect());
    Ok(lists)
}

/// The L7 policies and their rules. A listener goes on naming any that is missing, and is then refused.
async fn read_policies(
    octavia: &Service,
    listeners: &mut [Attributes],
    progress: &ProgressBar,
) -> Result<Lists> {
    let mut named = Vec::from_iter(
        listeners.iter_mut().filter_map(|it| it.get_mut(L7_POLICIES)?.as_array_mut()),
    );
    if named.iter().all(|it| it.is_empty()) {
        return Ok(Lists::new());
    }
    let path = format!("lbaas/{L7_POLICIES}");
    let mut policies = octavia.list(&path, L7_POLICIES, progress).await?.unwrap_or_default();
    let rules = read_nested(octavia, (&path, &policies), L7_RULES, progress).await?;
    policies.iter_mut().for_each(|it| _ = it.remove(L7_RULES));
    let found = BTreeSet::from_iter(policies.iter().map(|it| text(it, "id")));
    for list in &mut named {
        list.retain(|it| it["id"].as_str().is_none_or(|id| !found.contains(id)));
    }
    Ok(Lists::from([(L7_POLICIES.into(), policies), (L7_RULES.into(), rules)]))
}

/// Those that have a list below each of `outer`.
async fn read_nested(
    service: &Service,
    (path, outer): (&str, &[Attributes]),
    kind: &str,
    progress: &ProgressBar,
) -> Result<Vec<Attributes>> {
    let mut all = Vec::new();
    for parent in outer.iter().filter(|it| it.get(kind).is_some_and(|all| *all != json!([]))) {
        let path = format!("{path}/{}/{kind}", text(parent, "id"));
        let rows = service.list(&path, kind, progress).await?;
        for mut row in
            rows.with_context(|| format!("{} has no {path}; try again", service.url()))?
        {
            row.insert(parents(kind)[0].into(), text(parent, "id").into());
            all.push(row);
        }
    }
    Ok(all)
}
