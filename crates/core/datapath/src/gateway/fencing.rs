//! A gateway that is cut off with a minority of the fleet stops after one hold-down.
//!
//! The rest may have restored the store meanwhile, which can give its addresses to other tenants, and
//! nobody can tell it. Until then they only rest. A mere outage of the control plane stops nobody.

use std::time::Duration;

use meshgate_model::HostId;

use super::Gateway;

/// However short the hold-down, a cut of a few seconds is ridden out.
const LEAST_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Fencing {
    patience: Duration,
    cut_off_since: Option<Duration>,
    is_fenced: bool,
}

impl Fencing {
    pub fn new(hold_down: Duration) -> Self {
        Self { patience: hold_down.max(LEAST_PATIENCE), cut_off_since: None, is_fenced: false }
    }
}

impl Gateway {
    /// Whether it is out of service because it has long reached neither the store nor most of the fleet.
    pub fn is_fenced(&self) -> bool {
        self.fencing.is_fenced
    }

    pub(super) fn review_fencing(&mut self, now: Duration) {
        let is_cut_off = self.health.is_stale(now) && self.is_in_minority(now);
        let Fencing { patience, cut_off_since, is_fenced } = &mut self.fencing;
        *cut_off_since = is_cut_off.then(|| cut_off_since.unwrap_or(now));
        *is_fenced = cut_off_since.is_some_and(|since| since + *patience <= now);
    }

    /// Whether it has lost at least half of the hosts, and over half of all agents.
    fn is_in_minority(&self, now: Duration) -> bool {
        let counts = |id: &HostId| !self.endpoint.keys.is_retired(*id);
        let lost_hosts = self.detours.lost(now).filter(counts).count();
        if lost_hosts == 0 {
            return false;
        }
        let hosts = self.config.hosts.keys().filter(|id| counts(id)).count();
        let gateways = self.config.gateways.len();
        let lost_gateways = gateways.saturating_sub(1 + self.peering.reports(now).count());
        2 * lost_hosts >= hosts && 2 * (lost_hosts + lost_gateways) > hosts + gateways
    }
}
