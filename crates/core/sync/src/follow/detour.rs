//! Decides when a host asks a peer to carry its stream to a relay, and when it looks for the direct way again.
//!
//! A host needs a *carrier* if no relay speaks to it, or only one that has lost the store. It cannot tell that from an
//! outage of the store. But then no peer says that it has a fresh relay, so no stream is opened.

use std::time::Duration;

use meshgate_model::Revision;
use meshgate_wire::stream::RelayProbe;

use crate::timing::{Now, PROBE_WAIT, is_stale};

/// A host that has heard no relay for this long dials peers. It has tried its standby streams by then.
pub const CARRY_AFTER: Duration = Duration::from_millis(1_500);

/// A host on a stale relay that has found a fresh one gets this long to move there by itself.
const MOVE_TIME: Duration = Duration::from_millis(600);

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
    own_relay: OwnRelay,
    carriers: Attempts,
    relays: Attempts,
}

/// What its relay last said about the store.
#[derive(Clone, Copy, Debug, Default)]
enum OwnRelay {
    #[default]
    Fresh,
    /// It has been out of touch since then.
    Stale(Now),
    /// The same, and another relay first answered then that it is not.
    Bettered(Now),
}

#[derive(Debug, Default)]
struct Attempts {
    count: usize,
    last_at: Now,
}

impl Detour {
    /// Bytes have come on the stream in use.
    pub fn heard(&mut self, is_carried: bool, now: Now) {
        (self.heard_at, self.is_carried) = (now, is_carried);
    }

    /// The follower has taken a batch.
    pub fn served(&mut self, stale_ms: u32, now: Now) {
        if !is_stale(stale_ms) {
            (self.own_relay, self.carriers.count) = (OwnRelay::Fresh, 0);
        } else if let OwnRelay::Fresh = self.own_relay {
            self.own_relay = OwnRelay::Stale(now);
        }
    }

    /// A probe has come back. A carrier would only add a handshake to a busy relay's work.
    pub fn reply(&mut self, probe: &RelayProbe, now: Now) {
        if probe.is_starved || probe.has_line || probe.revision == Revision::ZERO {
            self.heard_at = now;
        }
        if matches!(self.own_relay, OwnRelay::Stale(_)) && !is_stale(probe.stale_ms) {
            self.own_relay = OwnRelay::Bettered(now);
        }
    }

    /// Whether its relay last said that it is in touch with the store.
    pub fn has_fresh_relay(&self) -> bool {
        matches!(self.own_relay, OwnRelay::Fresh)
    }

    fn carrier_at(&self) -> Now {
        let doublings = self.carriers.count.min(8) as u32;
        let pause = (CARRIER_PAUSE.0 * 2u32.pow(doublings) / 2).min(CARRIER_PAUSE.1);
        let from = match self.own_relay {
            OwnRelay::Fresh => self.heard_at + CARRY_AFTER,
            OwnRelay::Stale(since) => since + 2 * PROBE_WAIT,
            OwnRelay::Bettered(since) => since + MOVE_TIME,
        };
        from.max(self.carriers.last_at + pause)
    }

    /// When [`poll`](Self::poll) next has something to do.
    pub fn deadline(&self) -> Now {
        let back = self.is_carried.then_some(self.relays.last_at + RETURN_PAUSE);
        back.into_iter().fold(self.carrier_at(), Now::min)
    }

    /// Whom to dial now. The sockets must have been read since `now`.
    pub fn poll(&mut self, now: Now) -> Option<Dial> {
        if now < self.deadline() {
            return None;
        }
        if !self.is_carried {
            self.relays.last_at = now;
        }
        let (dial, attempts): (fn(usize) -> Dial, _) = match self.carrier_at() <= now {
            true => (Dial::Carrier, &mut self.carriers),
            false => (Dial::Relay, &mut self.relays),
        };
        *attempts = Attempts { count: attempts.count + 1, last_at: now };
        Some(dial(attempts.count - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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

    #[test]
    fn a_host_that_hears_no_relay_dials_carriers_ever_more_slowly() {
        let times = [1_500, 1_550, 1_650, 1_850, 2_250, 3_050, 4_050];
        let expected = times.into_iter().zip((0..).map(Dial::Carrier));
        assert_eq!(dials(|_, _| {}), Vec::from_iter(expected));
    }

    #[test]
    fn a_host_on_a_stale_relay_dials_once_it_has_had_time_to_find_and_reach_another() {
        for (own, other, first) in [(0, 0, None), (9_000, 9_000, Some(120)), (9_000, 0, Some(600))]
        {
            let dials = dials(|it, now| {
                it.heard(false, now);
                it.served(own, now);
                let revision = Revision(1);
                it.reply(&RelayProbe { revision, stale_ms: other, ..RelayProbe::default() }, now);
            });
            assert_eq!(dials.first().map(|it| it.0), first, "{own} {other}");
        }
    }

    #[test]
    fn a_host_that_is_carried_to_a_stale_relay_still_tries_the_direct_way() {
        let dials = dials(|it, now| {
            it.heard(true, now);
            it.served(9_000, now);
        });
        assert!(dials.contains(&(4_000, Dial::Relay(1))), "{dials:?}");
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
