//! How gateways compare their health, so that one which is worse off leaves its traffic to the others.

use std::time::Duration;

use meshgate_model::{Epoch, Version};
use meshgate_schema::Schema;

/// The payload of a probe with the mark [`ProbeOf::Gateway`](crate::tunnel::ProbeOf::Gateway).
#[derive(Clone, Debug, Schema)]
#[schema(skip_unknown, reserved(1001, 1002, 1003, 1004))]
pub enum PeeringMessage {
    #[schema(1)]
    Request(PeerRequest),
    #[schema(2)]
    Report(PeerReport),
}

#[derive(Clone, Copy, Debug, Schema)]
#[schema(skip_unknown)]
pub struct PeerRequest {
    /// Tells this process's requests from those of an earlier one, which had another clock.
    #[schema(1)]
    pub nonce: u64,
    #[schema(2)]
    pub sent: Duration,
    /// Counts the probes to one host of its panel. It is zero in any other.
    #[schema(3)]
    pub number: u64,
}

/// What a gateway says of itself.
#[derive(Clone, Copy, Debug, Schema)]
#[schema(skip_unknown, reserved(2, 3, 7, 8, 9, 10))]
pub struct PeerReport {
    #[schema(1)]
    pub request: PeerRequest,
    /// Nobody uses it, but release 0.4.0 refuses a report without it.
    #[schema(4)]
    restore: (Epoch, Standing),
    #[schema(5)]
    pub health: HealthReport,
    #[schema(6)]
    pub load: Load,
    /// While a restore's hold-down lasts: its epoch, and how many claims to public addresses the gateway holds back.
    #[schema(11)]
    pub held_back: Option<(Epoch, u32)>,
}

impl PeerReport {
    pub fn new(request: PeerRequest, health: HealthReport, load: Load) -> Self {
        Self { request, health, load, restore: Default::default(), held_back: None }
    }
}

#[derive(Clone, Copy, Debug, Default, Schema)]
#[schema(skip_unknown, reserved(1, 2))]
struct Standing {}

/// What a gateway says of itself in reply to a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct HealthReport {
    #[schema(1)]
    pub in_service: bool,
    #[schema(2)]
    pub uplink: UplinkState,
    /// For how many rounds of probes it has heard no host.
    #[schema(3)]
    pub silent_rounds: u32,
    #[schema(4)]
    pub position: Position,
    /// Since its relay last spoke.
    #[schema(5)]
    pub silence: Duration,
    /// Since its config was last known to be current.
    #[schema(6)]
    pub age: Duration,
    #[schema(7)]
    pub reach: Option<Reach>,
}

/// What the gateway's machine shows of its way to the outside.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub enum UplinkState {
    /// Nothing is checked.
    #[default]
    #[schema(1)]
    Unchecked,
    /// It has a route to the outside, and its next hop answers.
    #[schema(2)]
    Up,
    /// It has had no default route since it started, which may be by design.
    #[schema(3)]
    NoDefaultRoute,
    /// Its next hop does not answer ARP. A router that is merely busy may do that to all gateways.
    #[schema(4)]
    NextHopSilent,
    /// Its TUN device is down, or the public pool is not routed into that, so it can carry nothing.
    #[schema(5)]
    Down,
    /// It has lost its way to the outside. Other routes, as to peering partners, may still work.
    #[schema(6)]
    RouteLost,
}

/// What a gateway tells the others of its load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Load {
    /// Whether it invites traffic, and its packets do not wait.
    #[schema(1)]
    pub has_room: bool,
    #[schema(2)]
    pub packets_per_s: u32,
}

/// What a gateway's probes of its panel of hosts show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Reach {
    /// How many hosts of the panel it reaches, and how many of those it has just heard.
    #[schema(1)]
    pub reached: u32,
    #[schema(2)]
    pub just_heard: u32,
    /// Of the probes to those.
    #[schema(3)]
    pub lost_percent: u32,
}

/// Orders gateways' configs. Each holds every tenant, so every change raises the sum by one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(skip_unknown)]
pub struct Position {
    #[schema(1)]
    pub epoch: Epoch,
    #[schema(2)]
    pub changes: u64,
}

impl Position {
    /// Notes that one tenant has gone from one version to another.
    pub fn advance(&mut self, from: Version, to: Version) {
        self.epoch = self.epoch.max(to.epoch());
        self.changes = self.changes.wrapping_sub(from.number()).wrapping_add(to.number());
    }
}
