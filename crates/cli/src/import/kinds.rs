//! The kinds of resource that are imported, and how each is read.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use meshgate_neutron::import::Attributes;
use serde_json::json;

use super::{neutron::Service, source::text};

/// Each comes after those that it may name.
pub const KINDS: [&str; 24] = [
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
const MEMBERS: &str = "members";

/// Every Neutron has these.
const CORE: [&str; 9] = [
    "subnetpools",
    "networks",
    "security_groups",
    POLICIES,
    "subnets",
    RULES,
    ROUTERS,
    PORTS,
    FLOATING_IPS,
];

/// What Neutron may have and is not imported: its path, and what wraps its list.
pub const UNSUPPORTED: &[(&str, &str)] = &[
    ("metering/metering-labels", "metering_labels"),
    ("local_ips", "local_ips"),
    ("ndp_proxies", "ndp_proxies"),
    ("fwaas/firewall_groups", "firewall_groups"),
    ("vpn/vpnservices", "vpnservices"),
    ("bgpvpn/bgpvpns", "bgpvpns"),
    ("sfc/port_chains", "port_chains"),
    ("taas/tap_services", "tap_services"),
    ("taas/tap_mirrors", "tap_mirrors"),
    ("fwaas/firewall_policies", "firewall_policies"),
    ("bgp-speakers", "bgp_speakers"),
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
        _ if QOS[1..].contains(&kind) => &["qos_policy_id"],
        _ => &[],
    }
}

pub fn rank(kind: &str) -> usize {
    KINDS.iter().position(|&it| it == kind).unwrap_or_default()
}

/// By kind. That includes the kinds of QoS rules that Meshgate lacks.
pub type Lists = BTreeMap<String, Vec<Attributes>>;

pub async fn read(
    neutron: &Service,
    octavia: Option<&Service>,
    progress: &ProgressBar,
) -> Result<Lists> {
    let mut lists = Lists::new();
    // Both may be in use. What is read later is named by what was read earlier, and so is seldom missing.
    for kind in KINDS.into_iter().rev() {
        let is_octavias = rank(kind) >= rank(BALANCERS);
        let (service, path) = match (kind, octavia) {
            (FORWARDINGS | MEMBERS, _) => continue,
            _ if QOS[1..].contains(&kind) => continue,
            (_, None) if is_octavias => continue,
            (_, Some(octavia)) if is_octavias => (octavia, format!("lbaas/{kind}")),
            (LOGS, _) => (neutron, "log/logs".into()),
            _ if kind == QOS[0] => (neutron, "qos/policies".into()),
            _ => (neutron, kind.replace('_', "-")),
        };
        let rows =
            service.list(&path, if kind == QOS[0] { "policies" } else { kind }, progress).await?;
        let rows = rows.or_else(|| (!is_octavias && !CORE.contains(&kind)).then(Vec::new));
        let mut rows = rows.with_context(|| format!("{} has no {path}", service.url()))?;
        if let Some(inner) =
            [(FLOATING_IPS, FORWARDINGS), ("pools", MEMBERS)].iter().find(|it| it.0 == kind)
        {
            lists.insert(
                inner.1.into(),
                read_nested(service, (&path, &rows), inner.1, progress).await?,
            );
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
    Ok(lists)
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
