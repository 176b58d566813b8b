//! How far an agent can rely on its config after a reboot.

use std::collections::BTreeSet;

use ipnet::IpNet;
use meshgate_schema::Schema;

use crate::{GivenUp, Id, Revision, TenantId, Version};

/// Whether an agent's config is known to be no older than any that it has held before.
///
/// A reboot loses the proof of that. Until it is back, the config may be from a relay that is
/// behind, or from a disk that was rolled back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(closed)]
pub enum Trust {
    /// It has no config.
    #[default]
    #[schema(1)]
    Empty,
    /// Its config comes from a relay that may be behind, and it remembers nothing from before.
    #[schema(2)]
    Unconfirmed,
    /// It has at least what its disk held, which was confirmed before the reboot.
    #[schema(3)]
    Saved,
    /// Other gateways have shown that it lacks no release of an address that may have a new owner.
    #[schema(5)]
    Vouched,
    /// The store's leader, or all the relays together, have confirmed it since the reboot.
    #[schema(4)]
    Confirmed,
}

/// What an agent knows to have been taken away. With it, the agent is a witness against another's old disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Revocations {
    /// How far its own config has got.
    pub revision: Revision,
    /// Addresses and NAT ranges that were given up by this revision may have new owners. Every enrolled
    /// gateway has had it on disk, or else a restore began with it. So a gateway that lacks it must carry nothing.
    pub released: Revision,
    /// For each of these tenants, the last version that may have taken a permission away.
    pub revoked: Vec<(TenantId, Version)>,
    /// Those of them that came in part from a relay of the first format, which sends gateways no rules.
    pub without_rules: BTreeSet<TenantId>,
    /// What some of them have lost lately.
    pub deleted_rules: Vec<(TenantId, DeletedRules)>,
    /// The public ports that its tenants' VMs have lost after `released`.
    pub given_up: Vec<GivenUp>,
}

/// All that a run of a tenant's versions has taken away, where that is no more than a few rules, routes and rights of ports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct DeletedRules {
    /// The version before the run.
    #[schema(1)]
    pub since: Version,
    /// Its last, which is the last that took something away.
    #[schema(2)]
    pub until: Version,
    /// At most [`MAX`](Self::MAX), together with the other lists.
    #[schema(3)]
    pub rules: Vec<Id>,
    /// Those that have lost a group, and in which version.
    #[schema(4)]
    pub ports: Vec<(Version, Id)>,
    /// Those that have lost more, such as an address, or have gone down.
    #[schema(5)]
    pub closed: Vec<(Version, Id)>,
    /// The destinations of lost routes. A router that has lost anything else counts as a default route.
    #[schema(6)]
    pub routes: Vec<(Version, IpNet)>,
}

impl DeletedRules {
    /// With more, the run begins later. They go to each of the tenant's agents with each deletion.
    pub const MAX: usize = 16;

    /// Whether they are all that config of version `held` still allows, of what was taken away up to `revoked`.
    pub fn explain(&self, held: Version, revoked: Version) -> bool {
        self.until == revoked && (self.since..revoked).contains(&held)
    }
}

/// The least time that a public address or NAT range rests before it gets a new owner.
pub const MIN_HOLD_DOWN: std::time::Duration = std::time::Duration::from_millis(500);

/// How long a NAT range rests, unless the hold-down is shorter. A UDP flow waits for replies for 180 s.
/// TCP needs no more, because a new connection does not accept the sequence numbers of an old one.
pub const RANGE_REST: std::time::Duration = std::time::Duration::from_secs(240);

/// How long one gateway's report counts for another, from when it was asked for. It outlasts three lost
/// probes, and is shorter than the time that a rebooted agent spends without config.
pub const REPORT_LIFE: std::time::Duration = std::time::Duration::from_millis(450);
