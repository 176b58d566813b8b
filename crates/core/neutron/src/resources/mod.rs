//! What each kind of resource means: its checks, its effects on others, and how it is shown.

pub mod action;
pub mod address_groups;
pub mod address_scopes;
mod collection;
mod dns;
pub mod floating_ips;
pub mod forwardings;
pub mod groups;
pub mod lbaas;
pub mod logs;
pub mod networks;
mod pool_prefixes;
pub mod ports;
mod private_vlans;
pub mod provider;
pub mod public;
pub mod qos;
pub mod rbac;
pub mod routers;
pub mod rules;
pub mod subnet_pools;
pub mod subnets;
pub mod trunks;
mod uplink;

pub use collection::{Call, Collection, Extension, Nested, View};

use crate::state::Kind;

/// Every collection.
pub static COLLECTIONS: &[&Collection] = &[
    &networks::NETWORKS,
    &subnets::SUBNETS,
    &subnet_pools::SUBNET_POOLS,
    &address_scopes::ADDRESS_SCOPES,
    &ports::PORTS,
    &trunks::TRUNKS,
    &routers::ROUTERS,
    &groups::GROUPS,
    &address_groups::ADDRESS_GROUPS,
    &rules::RULES,
    &rules::defaults::DEFAULT_RULES,
    &floating_ips::FLOATING_IPS,
    &forwardings::FORWARDINGS,
    &qos::POLICIES,
    &qos::rules::BANDWIDTH_RULES,
    &qos::rules::PACKET_RATE_RULES,
    &qos::rules::DSCP_RULES,
    &rbac::POLICIES,
    &logs::LOGS,
    &lbaas::balancers::BALANCERS,
    &lbaas::listeners::LISTENERS,
    &lbaas::pools::POOLS,
    &lbaas::members::MEMBERS,
    &lbaas::monitors::MONITORS,
    &lbaas::policies::POLICIES,
    &lbaas::rules::RULES,
];

/// The method and the path of each endpoint of every collection, with `*` for an id.
pub fn endpoints() -> Vec<String> {
    let mut all = Vec::new();
    for of in COLLECTIONS {
        let outer = COLLECTIONS
            .iter()
            .find(|it| of.nested.as_ref().is_some_and(|own| own.under == it.kind));
        let path = outer.map(|it| format!("{}/*/", it.path)).unwrap_or_default() + of.path;
        all.extend([format!("GET {path}"), format!("POST {path}"), format!("DELETE {path}/*")]);
        all.extend(of.update.map(|_| format!("PUT {path}/*")));
        for action in of.actions {
            let method = format!("{:?}", action.method).to_uppercase();
            let (path, flag) =
                (format!("{path}/*/{}", action.path), action.flag.map(|it| format!("?{it}")));
            all.push(format!(
                "{method} {}{}",
                path.trim_end_matches('/'),
                flag.unwrap_or_default()
            ));
        }
    }
    all
}

/// What a project can have in another's tenant.
pub const GUEST_KINDS: [Kind; 12] = [
    Kind::Port,
    Kind::Subnet,
    Kind::Rule,
    Kind::Policy,
    Kind::Trunk,
    Kind::Balancer,
    Kind::Listener,
    Kind::Pool,
    Kind::Member,
    Kind::Monitor,
    Kind::L7Policy,
    Kind::L7Rule,
];
