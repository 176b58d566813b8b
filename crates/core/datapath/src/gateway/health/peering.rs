//! What a gateway knows of the others, and whether it reaches the hosts.
//!
//! In rounds, it asks every other gateway for a [`PeerReport`]. A host passes such a probe on to the
//! gateway that it names. So a gateway that does not answer is also asked by way of a host, and a
//! probe that names the sender itself comes back as an echo.

use std::{collections::BTreeMap, net::SocketAddr, ops::Bound, time::Duration};

use meshgate_model::{HostId, HostRef};
use meshgate_wire::peer::{PeerReport, PeerRequest};

use super::panel::Panel;

const ROUND: Duration = Duration::from_millis(100);

/// How long one gateway's report counts for another, from when it was asked for. It outlasts three lost probes.
pub(super) const REPORT_LIFE: Duration = Duration::from_millis(450);

/// A gateway that has no trouble asks the others only in one round of this many.
const QUIET_ROUNDS: u32 = 5;

/// A gateway is missed once it has answered neither of the last two quiet rounds.
const MISSED_AFTER: Duration = Duration::from_secs(1);

/// How many further hosts a round tries, while the one that last answered does not.
const HOSTS_PER_ROUND: usize = 8;

/// For how many rounds the gateway has heard nothing. Rounds are counted, and not time, so that one
/// which was itself paused does not blame the network.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::gateway) struct Silence {
    pub of_hosts: u32,
    pub of_gateways: u32,
}

#[derive(Debug, Default)]
pub(in crate::gateway) struct Peering {
    nonce: u64,
    pub next_round: Duration,
    /// When the other gateways were last asked, and how many rounds ago.
    asked_at: Duration,
    quiet_rounds: u32,
    /// Each other gateway's latest.
    reports: BTreeMap<HostId, PeerReport>,
    /// The host that last sent an echo back, and whether it has done so in this round.
    echoer: Option<HostRef>,
    has_echo: bool,
    /// The last of the further hosts that were tried.
    cursor: HostId,
    pub silence: Silence,
    pub panel: Panel,
}

type Agents = BTreeMap<HostId, SocketAddr>;

impl Peering {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, ..Self::default() }
    }

    /// Begins a round, for the gateway `me`. Gives the request, and each probe to send with it: the
    /// agent that it goes to, and the gateway that it is for.
    pub fn begin_round(
        &mut self,
        me: HostId,
        (gateways, hosts): (&Agents, &Agents),
        is_in_trouble: bool,
        now: Duration,
    ) -> (PeerRequest, Vec<(HostRef, HostId)>) {
        self.reports.retain(|id, _| gateways.contains_key(id));
        let mut probes = Vec::new();
        self.quiet_rounds = if is_in_trouble { 0 } else { (self.quiet_rounds + 1) % QUIET_ROUNDS };
        let asks = self.asks_all();
        for (&id, &tunnel) in gateways.iter().filter(|(id, _)| **id != me) {
            let has_answered = |last: &PeerReport| last.request.sent >= self.asked_at;
            let is_silent = !self.reports.get(&id).is_some_and(has_answered);
            if asks {
                probes.push((HostRef { id, tunnel }, id));
            }
            if asks && is_silent {
                probes.extend(self.echoer.map(|host| (host, id)));
            }
        }
        probes.extend(self.echoer.filter(|it| !self.panel.has(it.id)).map(|host| (host, me)));
        if !std::mem::take(&mut self.has_echo) {
            let later = hosts.range((Bound::Excluded(self.cursor), Bound::Unbounded));
            for (&id, &tunnel) in later.chain(hosts.range(..=self.cursor)).take(HOSTS_PER_ROUND) {
                self.cursor = id;
                let host = HostRef { id, tunnel };
                probes.extend(
                    (Some(host) != self.echoer && !self.panel.has(id)).then_some((host, me)),
                );
            }
        }
        let Silence { of_hosts, of_gateways } = &mut self.silence;
        *of_hosts = if hosts.is_empty() { 0 } else { of_hosts.saturating_add(1) };
        if asks {
            (*of_gateways, self.asked_at) = (of_gateways.saturating_add(1), now);
        }
        self.next_round = now + ROUND;
        (PeerRequest { nonce: self.nonce, sent: now, number: 0 }, probes)
    }

    /// Whether the present round is for every gateway, and not only for the silent ones.
    pub fn asks_all(&self) -> bool {
        self.quiet_rounds == 0
    }

    fn is_fresh(&self, request: PeerRequest, now: Duration) -> bool {
        request.nonce == self.nonce
            && now.checked_sub(request.sent).is_some_and(|it| it < REPORT_LIFE)
    }

    /// A host has sent this gateway's own request back.
    pub fn take_echo(&mut self, host: HostRef, request: PeerRequest) {
        if request.nonce == self.nonce {
            (self.echoer, self.has_echo, self.silence.of_hosts) = (Some(host), true, 0);
            self.panel.take_echo(host.id, request.number);
        }
    }

    /// Returns whether the report is the latest from its gateway.
    pub fn take_report(&mut self, from: HostId, report: PeerReport, now: Duration) -> bool {
        let is_later = |last: &PeerReport| last.request.sent < report.request.sent;
        let is_news =
            self.is_fresh(report.request, now) && self.reports.get(&from).is_none_or(is_later);
        if is_news {
            self.reports.insert(from, report);
            self.silence.of_gateways = 0;
        }
        is_news
    }

    /// Whether any other of so many gateways has fallen silent.
    pub fn misses_any_of(&self, gateways: usize, now: Duration) -> bool {
        let is_heard = |report: &&PeerReport| now < report.request.sent + MISSED_AFTER;
        self.reports.values().filter(is_heard).count() + 1 < gateways
    }

    /// The reports that were asked for within the last [`REPORT_LIFE`].
    pub fn reports(&self, now: Duration) -> impl Iterator<Item = &PeerReport> + Clone {
        self.reports.values().filter(move |report| self.is_fresh(report.request, now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateway::health::Health;
    use meshgate_wire::peer::{Load, Position};

    #[test]
    fn a_report_counts_only_if_this_process_has_lately_asked_for_it() {
        let asked = Duration::from_secs(10);
        for (nonce, now, counts) in [
            (1, asked, true),
            (1, asked + REPORT_LIFE, false),
            (1, asked - ROUND, false),
            (2, asked, false),
        ] {
            let (request, position) =
                (PeerRequest { nonce, sent: asked, number: 0 }, Position::default());
            let health = Health::default().report(true, position, Default::default(), asked);
            let report = PeerReport::new(request, health, Load::default());
            let mut peering = Peering::new(1);
            assert_eq!(peering.take_report(HostId(7), report, now), counts, "{nonce} {now:?}");
            assert_eq!(peering.reports(now).count(), usize::from(counts), "{nonce} {now:?}");
        }
    }
}
