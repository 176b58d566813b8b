//! Whether a gateway should draw traffic.
//!
//! One that should not is *withdrawn*. It still forwards whatever reaches it, as well as it can. But
//! it tells each host that probes it or sends to it, and fails `/healthz`.
//!
//! A lost uplink withdraws it at once. Anything else is judged against the other gateways, which it
//! asks while it has reason to: when all of them have the same trouble, all stay.

use std::time::Duration;

use meshgate_model::HostId;
use meshgate_schema::Schema;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A relay speaks to a gateway every 200 ms. This is two missed turns, and half of a third.
const RELAY_SILENCE: Duration = ms(550);

/// Gateways that lose their relays at the same moment last heard them up to a turn apart.
const SILENCE_MARGIN: Duration = ms(350);

/// Config that was last known to be current this long ago is stale. Two gateways whose config's ages
/// differ by less are equally stale.
const STALE: Duration = ms(1_200);

const PROBE_INTERVAL: Duration = ms(100);

/// How long one reply counts. It outlasts three lost probes.
const REPLY_LIFE: Duration = ms(450);

/// A host that goes on sending is told again after this long.
const NOTICE_INTERVAL: Duration = ms(100);

/// Hosts whose ids are this far apart share their turn for a notice.
const NOTICE_SLOTS: usize = 8_192;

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
    /// It certainly cannot carry traffic.
    #[schema(5)]
    Down,
}

/// Why a gateway is withdrawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withdrawal {
    /// Its uplink is down, or is worse than another gateway's.
    Uplink,
    /// No relay speaks to it, while one speaks to another gateway.
    NoRelay,
    /// Its relay has lost the store, and another gateway has newer config.
    Stale,
}

/// What a gateway says of itself in reply to a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub(super) struct HealthReport {
    #[schema(1)]
    uplink: UplinkState,
    /// Rises with every change that it applies.
    #[schema(2)]
    progress: u128,
    /// Since its relay last spoke.
    #[schema(3)]
    silence: Duration,
    /// Since its config was last known to be current.
    #[schema(4)]
    age: Duration,
}

impl HealthReport {
    /// Why a gateway in this state should leave its traffic to `other`, if it should. Two gateways
    /// never both give way to each other.
    fn gives_way_to(&self, other: &Self) -> Option<Withdrawal> {
        use UplinkState::{Down, NextHopSilent, NoDefaultRoute, Up};
        match (self.uplink, other.uplink) {
            (_, Down) | (Up, NextHopSilent | NoDefaultRoute) => return None,
            (NextHopSilent | NoDefaultRoute, Up) => return Some(Withdrawal::Uplink),
            _ => {}
        }
        let has_more = other.progress > self.progress;
        let is_cut_off = self.silence >= RELAY_SILENCE
            && other.silence < RELAY_SILENCE
            && self.silence > other.silence + SILENCE_MARGIN;
        if is_cut_off && (other.age < STALE || has_more) {
            return Some(Withdrawal::NoRelay);
        }
        (has_more && self.age > other.age.saturating_add(STALE)).then_some(Withdrawal::Stale)
    }
}

#[derive(Default)]
pub(super) struct Health {
    pub uplink: UplinkState,
    /// When a relay last spoke, and when its config was last known to be current.
    heard_at: Option<Duration>,
    current_at: Option<Duration>,
    probe_at: Duration,
    /// The last gateway that was found better, why, and until when that counts.
    better: Option<(HostId, Withdrawal, Duration)>,
    /// When each host may next be told. Empty until the first withdrawal.
    notices: Vec<Duration>,
}

impl Health {
    pub fn heard_relay(&mut self, stale: Duration, now: Duration) {
        self.heard_at = Some(now);
        self.current_at = self.current_at.max(now.checked_sub(stale));
    }

    pub fn report(&self, progress: u128, now: Duration) -> HealthReport {
        let since = |at: Option<Duration>| at.map_or(Duration::MAX, |at| now.saturating_sub(at));
        HealthReport {
            uplink: self.uplink,
            progress,
            silence: since(self.heard_at),
            age: since(self.current_at),
        }
    }

    /// Takes another gateway's reply.
    pub fn compare(
        &mut self,
        own: &HealthReport,
        other: HostId,
        report: &HealthReport,
        now: Duration,
    ) {
        match own.gives_way_to(report) {
            Some(why) => self.better = Some((other, why, now + REPLY_LIFE)),
            None => self.better = self.better.filter(|&(better, ..)| better != other),
        }
    }

    pub fn withdrawal(&self, now: Duration) -> Option<Withdrawal> {
        if self.uplink == UplinkState::Down {
            return Some(Withdrawal::Uplink);
        }
        let (_, why, until) = self.better?;
        (now < until && self.in_trouble_from() <= now).then_some(why)
    }

    /// When the other gateways should next be asked. That keeps receding while all is well.
    pub fn next_probe(&self) -> Duration {
        self.in_trouble_from().max(self.probe_at)
    }

    pub fn probed(&mut self, now: Duration) {
        self.probe_at = now + PROBE_INTERVAL;
    }

    /// Whether it is `host`'s turn to be told of a withdrawal. If so, the turn is used up.
    pub fn take_notice_turn(&mut self, host: HostId, now: Duration) -> bool {
        self.notices.resize(NOTICE_SLOTS, Duration::ZERO);
        let due = &mut self.notices[host.0 as usize % NOTICE_SLOTS];
        let is_due = *due <= now;
        if is_due {
            *due = now + NOTICE_INTERVAL;
        }
        is_due
    }

    /// From when another gateway may be better, unless a relay speaks first.
    fn in_trouble_from(&self) -> Duration {
        match (self.uplink, self.heard_at.zip(self.current_at)) {
            (UplinkState::Up | UplinkState::Unchecked, Some((heard, current))) => {
                (heard + RELAY_SILENCE).min(current + STALE)
            }
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{UplinkState::*, Withdrawal::*, *};

    #[test]
    fn a_gateway_gives_way_only_to_one_that_is_better_off() {
        let state = |uplink, progress, silence, age| HealthReport {
            uplink,
            progress,
            silence: ms(silence),
            age: ms(age),
        };
        let well = state(Up, 9, 100, 200);
        let cases = [
            ("both are well", well, well, None),
            ("it is only behind", state(Up, 1, 100, 200), well, None),
            ("it is cut off", state(Up, 9, 600, 700), well, Some(NoRelay)),
            ("all were cut off at once", state(Up, 8, 600, 700), state(Up, 9, 400, 500), None),
            ("all are long cut off", state(Up, 8, 9000, 9100), state(Up, 9, 8800, 8900), None),
            ("it was cut off first", state(Up, 8, 9000, 9100), state(Up, 9, 900, 999), Some(Stale)),
            ("the store is down", state(Up, 8, 100, 9100), state(Up, 9, 100, 8900), None),
            ("and it is cut off", state(Up, 9, 900, 9100), state(Up, 9, 100, 8900), None),
            ("only its relay is stale", state(Up, 8, 100, 2000), well, Some(Stale)),
            ("but nothing has changed", state(Up, 9, 100, 2000), well, None),
            ("its next hop is silent", state(NextHopSilent, 9, 0, 0), well, Some(Uplink)),
            (
                "all next hops are",
                state(NextHopSilent, 9, 0, 0),
                state(NextHopSilent, 9, 0, 0),
                None,
            ),
            ("it has no default route", state(NoDefaultRoute, 9, 0, 0), well, Some(Uplink)),
            ("the other has no uplink", state(Up, 1, 9000, 9000), state(Down, 9, 0, 0), None),
        ];
        for (what, own, other, expected) in cases {
            assert_eq!(own.gives_way_to(&other), expected, "{what}");
            assert!(expected.is_none() || other.gives_way_to(&own).is_none(), "{what}");
        }
    }
}
