//! Decides when a host asks a peer to carry its stream to a relay, and when it looks for the direct way again.
//!
//! A host needs a *carrier* if no relay speaks to it, or if its relay has lost the store and a peer has a version
//! that this relay does not send. So an outage of the store alone makes nobody dial.

use std::time::Duration;

use meshgate_model::{Revision, TenantId, Version};
use meshgate_wire::stream::RelayProbe;

use super::Follower;
use crate::timing::{Now, is_stale};

/// A host that has heard no relay for this long dials peers. It has tried its standby streams by then.
pub const CARRY_AFTER: Duration = Duration::from_millis(1_500);

/// The first and the longest pause between two carriers. It doubles.
const CARRIER_PAUSE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));

/// A host that is being carried dials one relay in this time.
const RETURN_PAUSE: Duration = Duration::from_secs(2);

/// Whom to dial. The numbers count the attempts, and are for taking turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dial {
    /// Another agent.
    Carrier(usize),
    /// A relay.
    Relay(usize),
}

/// A host's search for another way to the relays.
#[derive(Debug, Default)]
pub struct Detour {
    /// When a relay last spoke to it, or showed that it is only busy.
    heard_at: Now,
    is_carried: bool,
    /// Its relay last said that it is out of touch with the store.
    is_stale: bool,
    /// A version that a peer has, and this host lacks.
    lacks: Option<(TenantId, Version)>,
    dialled_at: Now,
    carriers_dialled: usize,
    relays_dialled: usize,
}

impl Detour {
    /// Bytes have come on the stream in use.
    pub fn heard(&mut self, is_carried: bool, now: Now) {
        (self.heard_at, self.is_carried) = (now, is_carried);
    }

    /// The follower has taken a batch.
    pub fn served(&mut self, stale_ms: u32, follower: &Follower) {
        self.is_stale = is_stale(stale_ms);
        let held = |tenant| follower.held().get(&tenant);
        self.lacks.take_if(|(tenant, version)| held(*tenant).is_none_or(|it| it >= version));
        if !self.needs_fresher() {
            self.carriers_dialled = 0;
        }
    }

    /// A probe has come back. A carrier would only add a handshake to a busy relay's work.
    pub fn reply(&mut self, probe: &RelayProbe, now: Now) {
        if probe.is_starved || probe.has_line || probe.revision == Revision::ZERO {
            self.heard_at = now;
        }
    }

    /// A peer's packet has shown this version.
    pub fn wants(&mut self, tenant: TenantId, version: Version) {
        self.lacks = Some((tenant, version));
    }

    fn needs_fresher(&self) -> bool {
        self.is_stale && self.lacks.is_some()
    }

    fn carrier_at(&self) -> Now {
        let doublings = self.carriers_dialled.min(8) as u32;
        let pause = (CARRIER_PAUSE.0 * 2u32.pow(doublings) / 2).min(CARRIER_PAUSE.1);
        let from = if self.needs_fresher() { Now::ZERO } else { self.heard_at + CARRY_AFTER };
        from.max(self.dialled_at + pause)
    }

    /// When [`poll`](Self::poll) next has something to do.
    pub fn deadline(&self) -> Now {
        let back = self.is_carried.then_some(self.dialled_at + RETURN_PAUSE);
        back.into_iter().fold(self.carrier_at(), Now::min)
    }

    /// Whom to dial now. The sockets must have been read since `now`.
    pub fn poll(&mut self, now: Now) -> Option<Dial> {
        if now < self.deadline() {
            return None;
        }
        let (dial, count): (fn(usize) -> Dial, _) = match self.carrier_at() <= now {
            true => (Dial::Carrier, &mut self.carriers_dialled),
            false => (Dial::Relay, &mut self.relays_dialled),
        };
        self.dialled_at = now;
        Some(dial(std::mem::replace(count, *count + 1)))
    }
}

#[cfg(test)]
mod tests {
    use meshgate_wire::stream::{Batch, Update, UpdateKind};

    use super::*;

    const TENANT: TenantId = TenantId(7);

    /// What it dials in 5 s, and at which millisecond. `each_second` is what else happens.
    fn dials(mut each_second: impl FnMut(&mut Detour, Now)) -> Vec<(u64, Dial)> {
        let mut detour = Detour::default();
        let step = |ms| {
            let now = Duration::from_millis(ms);
            if ms % 1_000 == 0 {
                each_second(&mut detour, now);
            }
            detour.poll(now).map(|it| (ms, it))
        };
        (0..5_000).filter_map(step).collect()
    }

    fn holding(version: u64) -> Follower {
        let (kind, version) = (UpdateKind::Snapshot, Version(version));
        let updates = vec![Update { tenant: TENANT, kind, version, entries: &[] }];
        let mut follower = Follower::default();
        follower.advance(&Batch { updates, ..Batch::default() });
        follower
    }

    #[test]
    fn a_host_that_hears_no_relay_dials_carriers_ever_more_slowly() {
        let times = [1_500, 1_550, 1_650, 1_850, 2_250, 3_050, 4_050];
        let expected = times.into_iter().zip((0..).map(Dial::Carrier));
        assert_eq!(dials(|_, _| {}), Vec::from_iter(expected));
    }

    #[test]
    fn an_outage_of_the_store_makes_only_a_host_dial_that_lacks_a_peers_version() {
        for (stale_ms, wanted, is_dialling) in [(9_000, 5, false), (9_000, 6, true), (0, 6, false)]
        {
            let dials = dials(|it, now| {
                it.heard(false, now);
                it.wants(TENANT, Version(wanted));
                it.served(stale_ms, &holding(5));
            });
            assert_eq!(!dials.is_empty(), is_dialling, "{stale_ms} {wanted}");
        }
    }

    #[test]
    fn a_starved_relay_gets_no_carried_stream() {
        let probe = RelayProbe { revision: Revision(1), is_starved: true, ..RelayProbe::default() };
        assert_eq!(dials(|it, now| it.reply(&probe, now)), []);
    }

    #[test]
    fn a_carried_host_tries_each_relay_in_turn() {
        let dials = dials(|it, now| it.heard(true, now));
        assert_eq!(dials, [(2_000, Dial::Relay(0)), (4_000, Dial::Relay(1))]);
    }
}
