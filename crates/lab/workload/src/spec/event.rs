//! The `[[event]]` tables of a workload file.

use serde::{Deserialize, Serialize};

/// Something that happens once, `at_s` after the warm-up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Event {
    Evacuate {
        at_s: f64,
        vms: u32,
        #[serde(default)]
        over_s: f64,
    },
    Relaunch {
        at_s: f64,
        vms: u32,
        #[serde(default)]
        over_s: f64,
    },
    Boot {
        at_s: f64,
        vms: u32,
        #[serde(default)]
        over_s: f64,
        #[serde(default)]
        tenant: Whose,
    },
    Bounce {
        at_s: f64,
        vms: u32,
        every_ms: f64,
        for_s: f64,
        #[serde(default)]
        tenant: Whose,
    },
    EditRouter {
        at_s: f64,
        #[serde(default = "one")]
        count: u32,
        #[serde(default)]
        over_s: f64,
        #[serde(default)]
        tenant: Whose,
    },
    EditFirewall {
        at_s: f64,
        #[serde(default = "one")]
        count: u32,
        #[serde(default)]
        over_s: f64,
        #[serde(default)]
        tenant: Whose,
    },
    RecycleTenants {
        at_s: f64,
        #[serde(default = "one")]
        count: u32,
        #[serde(default)]
        over_s: f64,
    },
    Surge {
        at_s: f64,
        factor: f64,
        for_s: f64,
        #[serde(default)]
        overload: bool,
    },
    Flood {
        at_s: f64,
        vms: u32,
        packets_per_s: f64,
        for_s: f64,
        #[serde(default)]
        tenant: Whose,
    },
    WriteFlood {
        at_s: f64,
        #[serde(default = "one")]
        projects: u32,
        writes_per_s: f64,
        for_s: f64,
    },
    Balancers {
        at_s: f64,
        count: u32,
        over_s: f64,
    },
    PowerCut {
        at_s: f64,
        for_s: f64,
        #[serde(default)]
        dead_member_s: f64,
    },
    Kill(Outage),
    Pause(Outage),
    Cut(Outage),
    Slow(Outage),
    Delay(Outage),
    Lose {
        at_s: f64,
        share: f64,
        for_s: f64,
    },
}

/// The keys of `kill`, `pause`, `cut`, `slow` and `delay`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outage {
    pub at_s: f64,
    pub target: Target,
    #[serde(default = "one")]
    pub count: u32,
    #[serde(default)]
    pub pick: Pick,
    pub for_s: f64,
    #[serde(default)]
    pub disk: Disk,
    pub factor: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delay_ms: Option<[u32; 2]>,
}

fn one() -> u32 {
    1
}

/// Which tenant an event hits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Whose {
    #[default]
    Largest,
    Any,
}

/// Which processes a fault hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Hosts,
    Gateways,
    StoreLeader,
    StoreMinority,
    StoreMajority,
    StoreAll,
    ControlHalf,
    ControlAll,
    OneRelay,
    Zone,
}

/// How hosts or gateways are chosen for a fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    #[default]
    Random,
    Busiest,
    Moving,
}

/// What a killed process finds when it starts again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    #[default]
    Kept,
    Empty,
    Old,
    /// What a power cut leaves. Only that event has it.
    #[serde(skip_deserializing)]
    Rebooted,
}

impl Event {
    /// When it starts, in seconds after the warm-up.
    pub fn at_s(&self) -> f64 {
        match *self {
            Self::Evacuate { at_s, .. }
            | Self::Relaunch { at_s, .. }
            | Self::Boot { at_s, .. }
            | Self::Bounce { at_s, .. }
            | Self::EditRouter { at_s, .. }
            | Self::EditFirewall { at_s, .. }
            | Self::RecycleTenants { at_s, .. }
            | Self::Balancers { at_s, .. }
            | Self::Surge { at_s, .. }
            | Self::Flood { at_s, .. }
            | Self::WriteFlood { at_s, .. }
            | Self::PowerCut { at_s, .. }
            | Self::Lose { at_s, .. } => at_s,
            Self::Kill(ref outage)
            | Self::Pause(ref outage)
            | Self::Cut(ref outage)
            | Self::Slow(ref outage)
            | Self::Delay(ref outage) => outage.at_s,
        }
    }

    /// How long it lasts.
    pub fn length_s(&self) -> f64 {
        match *self {
            Self::Evacuate { over_s, .. }
            | Self::Relaunch { over_s, .. }
            | Self::Boot { over_s, .. }
            | Self::EditRouter { over_s, .. }
            | Self::EditFirewall { over_s, .. }
            | Self::Balancers { over_s, .. }
            | Self::RecycleTenants { over_s, .. } => over_s,
            Self::Bounce { for_s, .. }
            | Self::Surge { for_s, .. }
            | Self::Flood { for_s, .. }
            | Self::WriteFlood { for_s, .. }
            | Self::PowerCut { for_s, .. }
            | Self::Lose { for_s, .. } => for_s,
            Self::Kill(ref outage)
            | Self::Pause(ref outage)
            | Self::Cut(ref outage)
            | Self::Slow(ref outage)
            | Self::Delay(ref outage) => outage.for_s,
        }
    }

    /// Whether it takes a zone out.
    pub fn loses_zone(&self) -> bool {
        matches!(self, Self::Kill(it) | Self::Pause(it) | Self::Cut(it) if it.target == Target::Zone)
    }

    /// A few words for a plot or a progress line.
    pub fn label(&self) -> String {
        match self {
            Self::Evacuate { vms, .. } => format!("evacuate {vms} VMs"),
            Self::Relaunch { vms, .. } => format!("relaunch {vms} VMs"),
            Self::Boot { vms, .. } => format!("boot {vms} VMs"),
            Self::Bounce { vms, .. } => format!("bounce {vms} VMs"),
            Self::EditRouter { count, .. } => format!("edit {count} routes"),
            Self::EditFirewall { count, .. } => format!("edit {count} rules"),
            Self::RecycleTenants { count, .. } => format!("recycle {count} tenants"),
            Self::Balancers { count, .. } => format!("create {count} load balancers"),
            Self::Surge { factor, .. } => format!("surge x{factor}"),
            Self::Flood { vms, .. } => format!("flood from {vms} VMs"),
            Self::WriteFlood { projects, .. } => format!("write flood from {projects} projects"),
            Self::PowerCut { dead_member_s: 0.0, .. } => "power cut".into(),
            Self::PowerCut { .. } => "power cut, with a dead store member".into(),
            Self::Kill(outage) => format!("kill {}", outage.label()),
            Self::Pause(outage) => format!("pause {}", outage.label()),
            Self::Cut(outage) => format!("cut {}", outage.label()),
            Self::Delay(outage) => format!("delay {}", outage.label()),
            Self::Slow(outage) => {
                format!("slow {} x{}", outage.label(), outage.factor.unwrap_or(1.0))
            }
            Self::Lose { share, .. } => format!("lose {}%", share * 100.0),
        }
    }
}

impl Outage {
    fn label(&self) -> String {
        let who = match self.target {
            Target::Hosts => format!("{} hosts", self.count),
            Target::Gateways => format!("{} gateways", self.count),
            Target::StoreLeader => "the store's leader".into(),
            Target::StoreMinority => "a store minority".into(),
            Target::StoreMajority => "a store majority".into(),
            Target::StoreAll => "the whole store".into(),
            Target::ControlHalf => "half the control plane".into(),
            Target::Zone => "a zone".into(),
            Target::OneRelay => "one relay".into(),
            Target::ControlAll => "the control plane".into(),
        };
        match self.disk {
            Disk::Kept | Disk::Rebooted => who,
            Disk::Empty => who + " (empty disk)",
            Disk::Old => who + " (old disk)",
        }
    }
}
