//! Acts on what a gateway has learned from the other gateways.

use std::time::{Duration, Instant};

use meshgate_model::Trust;
use meshgate_wire::stream::FromAgent;

use super::RelayClient;
use crate::{
    clock,
    worker::{Config, Workers},
};

/// How often the packet side is asked: usually, and while the gateway waits to be vouched for.
const INTERVAL: Duration = Duration::from_millis(100);
const WAITING_INTERVAL: Duration = Duration::from_millis(20);

impl RelayClient {
    pub(super) fn consult_peers(&mut self, workers: &mut impl Workers) {
        if self.peers_due.is_none_or(|due| Instant::now() < due) {
            return;
        }
        let on_disk = self.state.log.maintain(&self.state.follower);
        let findings = workers.inspect(move |role, _| role.findings(on_disk, clock::now()));
        self.link.offer(&FromAgent::OnEveryDisk(findings.on_every_disk));

        let is_waiting = self.state.in_use().1 < Trust::Vouched;
        self.peers_due =
            Some(Instant::now() + if is_waiting { WAITING_INTERVAL } else { INTERVAL });
        if is_waiting && findings.is_vouched_for {
            // Logged before it is used, so that the gateway stays in service across a restart.
            if let Err(error) = self.state.log.append_vouching(&self.state.follower.vouch()) {
                tracing::error!(%error, "cannot write to the config log");
            }
            tracing::info!("other gateways have shown that its config is current");
            workers.apply(Config { updates: &[], trust: self.state.in_use().1, freshness: None });
        }
    }
}
