//! `/extensions`. Clients choose how to work by this list, so it has only what Meshgate does.

use serde_json::{Value, json};

use super::list;
use crate::{
    Error, Response,
    http::{Query, Result, excerpt},
};

/// Each alias, and what it gives.
const EXTENSIONS: &[(&str, &str)] = &[
    ("allowed-address-pairs", "Further addresses that a port may use"),
    ("binding", "Port binding"),
    ("binding-extended", "Several bindings for a port, for live migration"),
    ("empty-string-filtering", "Filters for an empty attribute"),
    ("expose-port-forwarding-in-fip", "A floating IP shows its port forwardings"),
    ("ext-gw-mode", "Source NAT can be turned off"),
    ("external-net", "External networks"),
    ("extra_dhcp_opt", "Extra DHCP options"),
    ("extraroute", "Static routes"),
    ("extraroute-atomic", "Static routes added and removed one by one"),
    ("filter-validation", "An unknown filter is refused"),
    ("fip-port-details", "A floating IP shows its port"),
    ("floating-ip-port-forwarding", "Port forwarding"),
    ("floating-ip-port-forwarding-description", "Descriptions of port forwardings"),
    ("floating-ip-port-forwarding-port-ranges", "Forwarding of port ranges"),
    ("ip-substring-filtering", "Ports filtered by a part of their address"),
    ("net-mtu", "A network shows its MTU"),
    ("net-mtu-writable", "A network's MTU can be set"),
    ("pagination", "Lists in pages"),
    ("port-security", "Port security can be turned off"),
    ("port-security-groups-filtering", "Ports filtered by security group"),
    ("project-id", "The project_id attribute"),
    ("quota-check-limit", "A new quota can be checked against what is in use"),
    ("quota_details", "Quotas with what is in use"),
    ("quotas", "Quotas"),
    ("revision-if-match", "If-Match on revision_number"),
    ("router", "Routers and floating IPs"),
    ("security-group", "Security groups"),
    ("security-groups-normalized-cidr", "A rule shows its prefix without host bits"),
    ("security-groups-rules-belongs-to-default-sg", "A rule shows if it is the default group's"),
    ("service-type", "The list of service providers"),
    ("sort-key-validation", "An unknown sort key is refused"),
    ("sorting", "Sorted lists"),
    ("standard-attr-description", "Descriptions"),
    ("standard-attr-revisions", "Revision numbers"),
    ("standard-attr-tag", "Tags"),
    ("standard-attr-timestamp", "Times of creation and update"),
    ("subnet-external-network", "The subnets of external networks are visible to all"),
    ("subnet_allocation", "Subnet pools"),
    ("tag", "Tags on networks, under the name that older clients know"),
    ("tag-creation", "Tags added by POST"),
    ("tag-ports-during-bulk-creation", "Tags given when a port is created"),
];

pub fn read(alias: Option<&str>) -> Result<Response> {
    let Some(alias) = alias else {
        return Ok(Response::wrapping(200, "extensions", EXTENSIONS.iter().map(show).collect()));
    };
    let found = EXTENSIONS.iter().find(|extension| extension.0 == alias).ok_or_else(|| {
        let message = format!("Extension with alias {} does not exist.", excerpt(alias));
        Error::new(404, "ExtensionNotFound", message)
    })?;
    Ok(Response::wrapping(200, "extension", show(found)))
}

/// `/service-providers`. `openstack project cleanup` fails unless it can ask here about VPNs.
pub fn providers(query: &Query) -> Result<Response> {
    let routing = json!({"service_type": "L3_ROUTER_NAT", "name": "meshgate", "default": true});
    list::plain(query, "service_providers", vec![routing])
}

fn show(&(alias, description): &(&str, &str)) -> Value {
    json!({
        "alias": alias,
        "description": description,
        "links": [],
        "name": description,
        "updated": "2027-01-01T00:00:00Z",
    })
}
