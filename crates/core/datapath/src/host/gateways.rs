//! Which gateway to use.
//!
//! Any packet from a gateway shows that it is alive, and a host moves to one that it has heard
//! when its own falls silent. It probes only when packets that call for an answer got none from
//! any gateway, or when it has a packet to send and has heard none lately. That packet waits for the
//! answer. So a host that is idle, or is getting answers, sends no probes.

use std::{collections::BTreeMap, net::SocketAddr};

use meshgate_model::{HostId, HostRef, ObjectRef, TenantId};
use meshgate_wire::tunnel::{Header, Kind};

use super::{Host, hold::Wait};
use crate::{Sink, flows::Millis};

/// A gateway that has been silent for this long gives way to one that was heard later.
const SILENCE: Millis = 100;

/// How long an answer may take before gateways are probed. With [`SILENCE`], the switch comes
/// before a guest's first retransmission.
const ANSWER_TIME: Millis = 60;

/// Gateways that answer probes slowly are busy, and probes from every host would make that worse.
/// So the wait grows with the probes' round trip, up to this much more.
const MAX_ALLOWANCE: Millis = 400;

/// After this long without a word from any gateway, one must answer before it is given a packet.
/// Sending first, and again elsewhere, would make two copies if it was only paused.
const TRUST_TIME: Millis = 800;

/// How long packets wait for that answer, before they take their chance.
const CHECK_TIME: Millis = 150;

/// How many gateways are probed at a time. The one in use comes last.
const PER_PROBE: usize = 2;

/// The same while packets wait, which have time for only two rounds.
const PER_CHECK: usize = 4;

/// How much a packet calls for an answer.
#[derive(Clone, Copy, Debug)]
pub enum Expectation {
    None = 0,
    /// A reply. If it is lost, the caller repeats itself through a live gateway.
    Weak = 1,
    Strong = 2,
}

#[derive(Debug)]
pub struct Gateways {
    /// In order of id, each with when it was last heard.
    list: Vec<(HostRef, Millis)>,
    current: usize,
    latest: usize,

    /// When the first unanswered packet left, and the sum of the expectations since.
    unanswered: Option<(Millis, u8)>,
    /// Since a gateway was last heard.
    probes_sent: usize,
    probes_wanted: usize,
    /// When the first of those left.
    probed: Millis,
    allowance: Millis,
    probe_at: Millis,
    /// Until then a packet may be sent without a check.
    trusted_until: Millis,
    /// When the packets that wait for a check go on. An answer makes it zero.
    release_at: Millis,
    seed: u64,
}

impl Gateways {
    pub fn new(seed: u64) -> Self {
        Self {
            list: Vec::new(),
            current: 0,
            latest: 0,

            unanswered: None,
            probes_sent: 0,
            probes_wanted: 0,
            probed: 0,
            allowance: 0,
            probe_at: Millis::MAX,
            trusted_until: 0,
            release_at: Millis::MAX,
            seed,
        }
    }

    pub fn replace(&mut self, gateways: &BTreeMap<HostId, SocketAddr>) {
        let list = gateways.iter().map(|(&id, &tunnel)| HostRef { id, tunnel });
        if !list.clone().eq(self.list.iter().map(|&(host, _)| host)) {
            let current = self.seed.checked_rem(gateways.len() as u64).unwrap_or(0) as usize;
            let list = list.map(|host| (host, 0)).collect();
            *self = Self { list, current, release_at: self.release_at, ..Self::new(self.seed) };
        }
    }

    pub fn heard(&mut self, gateway: HostId, now: Millis) {
        if let Ok(at) = self.list.binary_search_by_key(&gateway, |(host, _)| host.id) {
            (self.list[at].1, self.latest) = (now, at);
            self.allowance = match self.probes_sent {
                0 => self.allowance / 2,
                _ => (2 * (now - self.probed)).min(MAX_ALLOWANCE),
            };
            (self.unanswered, self.probe_at, self.probes_sent) = (None, Millis::MAX, 0);
            self.trusted_until = now + TRUST_TIME;
            if self.release_at != Millis::MAX {
                self.release_at = 0;
            }
        }
    }

    /// When there is next something to do.
    pub fn due(&self) -> Millis {
        self.probe_at.min(self.release_at)
    }

    fn is_trusted(&self, now: Millis) -> bool {
        now < self.trusted_until
    }

    /// The gateway that a packet would go to now.
    pub fn peek(&self, now: Millis) -> Option<HostRef> {
        self.list.get(self.best(now)).map(|&(host, _)| host)
    }

    pub fn choose(&mut self, expectation: Expectation, now: Millis) -> Option<HostRef> {
        self.current = self.best(now);
        if !matches!(expectation, Expectation::None) {
            let (since, sum) = self.unanswered.get_or_insert((now, 0));
            *sum = sum.saturating_add(expectation as u8);
            if *sum >= Expectation::Strong as u8 {
                self.probes_wanted = self.probes_sent + self.list.len() + PER_PROBE;
                if self.probe_at == Millis::MAX {
                    self.probe_at = *since + ANSWER_TIME + self.allowance;
                }
            }
        }
        self.list.get(self.current).map(|&(host, _)| host)
    }

    fn best(&self, now: Millis) -> usize {
        let heard = |at: usize| self.list.get(at).map_or(0, |&(_, heard)| heard);
        let is_outdone =
            now >= heard(self.current) + SILENCE && heard(self.latest) > heard(self.current);
        if is_outdone { self.latest } else { self.current }
    }

    fn due_for_probe(&mut self, now: Millis) -> Vec<HostRef> {
        if now < self.probe_at {
            return Vec::new();
        }
        let (count, current) = (self.list.len(), self.current);
        let width = if self.release_at == Millis::MAX { PER_PROBE } else { PER_CHECK };
        let turns = (self.probes_sent..).take(width.min(count));
        let due = turns.map(|turn| self.list[(current + 1 + turn) % count].0).collect();
        // The first two rounds are quick, since those probed first may have died too.
        let rounds = self.probes_sent / PER_PROBE;
        if rounds == 0 {
            self.probed = now;
        }
        self.probes_sent += width;
        let wait = (ANSWER_TIME + self.allowance) << rounds.min(2);
        self.probe_at =
            if self.probes_sent < self.probes_wanted { now + wait } else { Millis::MAX };
        due
    }
}

impl Host {
    /// Whether a port's packet for the outside should wait. If so, a gateway has been probed.
    pub(super) fn checks_gateway(&mut self, port: ObjectRef, sink: &mut dyn Sink) -> bool {
        if self.gateways.is_trusted(self.now) || !self.held.has_room((Wait::Gateway, port)) {
            return false;
        }
        if self.gateways.release_at == Millis::MAX {
            let Some(gateway) = self.gateways.choose(Expectation::Strong, self.now) else {
                return false;
            };
            self.gateways.release_at = self.now + CHECK_TIME;
            self.probe(gateway, sink);
        }
        true
    }

    /// Sends on the packets that have waited for a check, if it is over.
    pub(super) fn end_gateway_check(&mut self, sink: &mut dyn Sink) {
        if self.now >= self.gateways.release_at {
            self.gateways.release_at = Millis::MAX;
            self.gateways.trusted_until = self.now + TRUST_TIME;
            self.retry_for(Wait::Gateway, sink);
        }
    }

    pub(super) fn probe_gateways(&mut self, sink: &mut dyn Sink) {
        for gateway in self.gateways.due_for_probe(self.now) {
            self.probe(gateway, sink);
        }
    }

    fn probe(&mut self, gateway: HostRef, sink: &mut dyn Sink) {
        let Some((secret, sender)) = self.fleet.secret.zip(self.id()) else { return };
        let header =
            Header { kind: Kind::Probe, tenant: TenantId::FLEET, sender, ..Header::default() };
        self.outlet.stats.gateway_probes_sent += 1;
        self.outlet.tunnel(gateway, header, &secret, &[], sink);
    }
}
