//! The workload file. `workloads/FORMAT.md` says what each key means.
#![allow(missing_docs, reason = "each field is the key of that name in workloads/FORMAT.md")]

mod check;
mod event;
mod load;
mod scale;

pub use event::{Disk, Event, Outage, Pick, Target, Whose};
pub use load::SpecError;
use serde::{Deserialize, Serialize};

/// The zone that faults hit. Probes from the outside prefer the first gateway, which is in zone 0.
const LOST_ZONE: u32 = 1;

/// A whole workload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Spec {
    pub name: String,
    pub seed: u64,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub fleet: Fleet,
    pub tenants: Tenants,
    pub traffic: Traffic,
    pub churn: Churn,
    pub limits: Limits,
    #[serde(rename = "event")]
    pub events: Vec<Event>,
}

impl Default for Spec {
    fn default() -> Self {
        Self {
            name: String::new(),
            seed: 1,
            warmup_s: 5.0,
            duration_s: 60.0,
            fleet: Fleet::default(),
            tenants: Tenants::default(),
            traffic: Traffic::default(),
            churn: Churn::default(),
            limits: Limits::default(),
            events: Vec::new(),
        }
    }
}

/// The processes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fleet {
    pub hosts: u32,
    pub hosts_per_rack: u32,
    pub gateways: u32,
    pub store_replicas: u32,
    pub zones: u32,
    pub hold_down_ms: u32,
    pub key_lifetime_s: u32,
}

impl Default for Fleet {
    fn default() -> Self {
        Self {
            hosts: 4000,
            hosts_per_rack: 40,
            gateways: 16,
            store_replicas: 3,
            zones: 1,
            hold_down_ms: 1000,
            key_lifetime_s: 24 * 3600,
        }
    }
}

impl Fleet {
    /// Whether the host, gateway, API server or relay with this number is in the zone that faults hit.
    pub fn is_in_lost_zone(&self, number: u32) -> bool {
        number % self.zones == LOST_ZONE
    }

    /// Whether `target` takes in both the API server and the relay with this index.
    pub fn hits_server(&self, target: Target, index: usize) -> bool {
        match target {
            Target::ControlAll => true,
            Target::ControlHalf => index % 2 == 1,
            Target::Zone => self.is_in_lost_zone(index as u32),
            _ => false,
        }
    }
}

/// The objects that exist before the run starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tenants {
    pub count: u32,
    pub networks: u32,
    pub vms: u32,
    pub size_zipf: f64,
    pub largest_vms_share: f64,
    pub placement: Placement,
    pub same_addresses: bool,
    pub same_macs: bool,
    pub groups_per_tenant: u32,
    pub rules_per_group: u32,
    pub remote_group_share: f64,
    pub routes_per_router: u32,
    pub floating_ip_share: f64,
    pub port_forwards: u32,
}

impl Default for Tenants {
    fn default() -> Self {
        Self {
            count: 3000,
            networks: 6000,
            vms: 90_000,
            size_zipf: 1.0,
            largest_vms_share: 0.0,
            placement: Placement::Spread,
            same_addresses: true,
            same_macs: true,
            groups_per_tenant: 3,
            rules_per_group: 10,
            remote_group_share: 0.3,
            routes_per_router: 2,
            floating_ip_share: 0.1,
            port_forwards: 0,
        }
    }
}

/// How a tenant's VMs are laid over the hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    Spread,
    Packed,
    Random,
}

/// The connections that guests open.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Traffic {
    pub connections_per_s: f64,
    pub arrivals: Arrivals,
    pub burst_ms: f64,
    pub source_zipf: f64,
    pub target_zipf: f64,
    pub max_vm_connections_per_s: f64,
    pub outside_servers: u32,
    pub udp_share: f64,
    pub ipv6_share: f64,
    pub request_bytes: u32,
    pub reply_bytes: u32,
    pub standing_connections: u32,
    pub standing_interval_ms: f64,
    pub standing_quiet_share: f64,
    pub hold_share: f64,
    pub spot_check_share: f64,
    pub mix: Mix,
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            connections_per_s: 250_000.0,
            arrivals: Arrivals::Poisson,
            burst_ms: 100.0,
            source_zipf: 0.9,
            target_zipf: 1.1,
            max_vm_connections_per_s: 0.0,
            outside_servers: 1000,
            udp_share: 0.15,
            ipv6_share: 0.0,
            request_bytes: 100,
            reply_bytes: 400,
            standing_connections: 100_000,
            standing_interval_ms: 1000.0,
            standing_quiet_share: 0.0,
            hold_share: 0.0,
            spot_check_share: 0.002,
            mix: Mix::default(),
        }
    }
}

/// When within each second connections start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrivals {
    Poisson,
    Bursts,
}

/// The share of each kind of connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub same_network: f64,
    pub routed: f64,
    pub outbound_nat: f64,
    pub inbound: f64,
    pub denied: f64,
    pub hostile: f64,
}

impl Default for Mix {
    fn default() -> Self {
        Self {
            same_network: 0.40,
            routed: 0.25,
            outbound_nat: 0.20,
            inbound: 0.10,
            denied: 0.04,
            hostile: 0.01,
        }
    }
}

/// Steady background writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Churn {
    pub vm_boots_per_s: f64,
    pub vm_moves_per_s: f64,
    pub rule_edits_per_s: f64,
    pub group_changes_per_rule_edit: f64,
    pub egress_edits_per_s: f64,
    pub route_edits_per_s: f64,
    pub floating_ip_moves_per_s: f64,
    pub reassigns_per_floating_ip_move: f64,
    pub tenant_zipf: f64,
    pub caller: Caller,
    pub probed_per_s: u32,
}

/// Who makes the changes to ports, rules and routes. Only a member is held to rates and default quotas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Caller {
    Admin,
    Member,
}

impl Default for Churn {
    fn default() -> Self {
        Self {
            vm_boots_per_s: 5.0,
            vm_moves_per_s: 2.0,
            rule_edits_per_s: 2.0,
            group_changes_per_rule_edit: 0.25,
            egress_edits_per_s: 0.0,
            route_edits_per_s: 0.2,
            floating_ip_moves_per_s: 0.2,
            reassigns_per_floating_ip_move: 1.0,
            tenant_zipf: 1.0,
            caller: Caller::Admin,
            probed_per_s: 100,
        }
    }
}

/// What a run must achieve, besides keeping the promises, and what makes it invalid.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub first_try: f64,
    pub tenant_first_try: Option<f64>,
    pub standing_first_try: Option<f64>,
    pub effect_ms: Option<f64>,
    pub generator_lag_ms: f64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            first_try: 0.99,
            tenant_first_try: None,
            standing_first_try: None,
            effect_ms: None,
            generator_lag_ms: 100.0,
        }
    }
}

impl Limits {
    /// Unless the file says otherwise, one tenant may miss five times as often as the fleet.
    pub fn least_tenant_first_try(&self) -> f64 {
        self.tenant_first_try.unwrap_or((1.0 - 5.0 * (1.0 - self.first_try)).max(0.0))
    }

    pub fn least_standing_first_try(&self) -> f64 {
        self.standing_first_try.unwrap_or(self.first_try)
    }
}
