//! A gateway without a relay gives way to one that has a relay.
//!
//! It cannot learn of new ranges and floating IPs, so it would drop their packets. It goes on
//! forwarding, but answers no probe, and hosts and the outside turn to the others. If none of those
//! has a relay either, or they fall silent, it answers again.

use std::time::Duration;

use meshgate_model::TenantId;
use meshgate_wire::tunnel::{Header, Kind};

use super::{Gateway, GatewaySink};

/// In a probe's reply: the gateway has a relay.
const CONNECTED: u8 = 1;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// How long one reply counts. It outlasts three lost probes.
const REPLY_LIFE: Duration = Duration::from_millis(450);

#[derive(Default)]
pub(super) struct Standby {
    /// When to ask the other gateways next. `None` while this one has a relay.
    pub probe_at: Option<Duration>,
    until: Duration,
}

impl Standby {
    /// The marks of this gateway's replies.
    pub fn marks(&self) -> u8 {
        if self.probe_at.is_none() { CONNECTED } else { 0 }
    }

    pub fn hear(&mut self, reply: &Header, now: Duration) {
        if reply.tenant == TenantId::FLEET && reply.marks & CONNECTED != 0 {
            self.until = now + REPLY_LIFE;
        }
    }

    pub fn is_on(&self, now: Duration) -> bool {
        self.probe_at.is_some() && now < self.until
    }
}

impl Gateway {
    /// Says whether a relay is serving it.
    pub fn set_connected(&mut self, connected: bool) {
        let probe_at = &mut self.standby.probe_at;
        *probe_at = (!connected).then(|| probe_at.unwrap_or_default());
    }

    /// Whether it answers probes, and so draws traffic.
    pub fn invites_traffic(&self, now: Duration) -> bool {
        self.in_service() && !self.standby.is_on(now)
    }

    pub(super) fn probe_others(&mut self, now: Duration, sink: &mut impl GatewaySink) {
        let Some(probe_at) = self.standby.probe_at.as_mut().filter(|at| **at <= now) else {
            return;
        };
        *probe_at = now + PROBE_INTERVAL;
        let tenant = TenantId::FLEET;
        let (Ok(sender), Ok((secret, _))) = (self.serving_as(), self.config.secret(tenant)) else {
            return;
        };
        for (&other, &tunnel) in self.config.gateways.iter().filter(|(id, _)| **id != sender) {
            let sequence = self.peers.next_sequence(other);
            let probe = Header { kind: Kind::Probe, tenant, sender, sequence, ..Header::default() };
            sink.tunnel(tunnel, &probe.seal(&secret, other, &[]), &[]);
        }
    }
}
