//! Whether a gateway should draw traffic.
//!
//! One that should not is *withdrawn*. It still forwards whatever reaches it, as well as it can. But
//! it tells each host that probes it or sends to it, and fails `/healthz`.
//!
//! A gateway withdraws if it can carry nothing at all, or if another one that it hears is better off.
//! So when all of them have the same trouble, all stay. One that is cut off from the others cannot tell
//! whether they have died. It stays, and tells the border router by its [MED](Doubts::med) to prefer any other.

pub(super) mod detours;
mod panel;
pub(super) mod peering;
mod probes;
pub(super) mod slowness;
mod stop;

use std::time::Duration;

use meshgate_model::HostId;
pub use meshgate_wire::peer::UplinkState;
use meshgate_wire::peer::{FreshFor, HealthReport, Position, Reach};

pub use self::stop::PlannedStop;
use self::{panel::ReachExt, peering::Silence};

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

/// After a silence of [`STALE`], the batches that are read in this time may have waited through it, as in the
/// socket of a paused gateway. They come all at once, and then the stream has news or has ended.
const BACKLOG_TIME: Duration = ms(600);

/// After this many rounds of probes, five have gone unanswered.
const SILENT_ROUNDS: u32 = 6;

/// Gateways whose hosts all fall silent at once notice that up to a round apart.
const ROUNDS_MARGIN: u32 = 3;

/// A host that goes on sending is told again after this long.
const NOTICE_INTERVAL: Duration = ms(100);

/// Hosts whose ids are this far apart share their turn for a notice.
const NOTICE_SLOTS: usize = 8_192;

trait UplinkStateExt: Sized {
    /// The higher, the more of the outside it is likely to reach.
    fn rank(self) -> u8;
}

impl UplinkStateExt for UplinkState {
    fn rank(self) -> u8 {
        match self {
            Self::Down => 0,
            Self::RouteLost => 1,
            Self::NoDefaultRoute | Self::NextHopSilent => 2,
            Self::Unchecked | Self::Up => 3,
        }
    }
}

/// Why a gateway is withdrawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withdrawal {
    /// Its uplink is down, or is worse than another gateway's.
    Uplink,
    /// It reaches under half as many hosts as another gateway, or no agent at all.
    Underlay,
    /// It loses packets on the way to the hosts or back, and another gateway does not.
    Lossy,
    /// No relay speaks to it, while one speaks to another gateway.
    NoRelay,
    /// Its relay has lost the store, and another gateway has newer config.
    Stale,
    /// Its packets wait, while most other gateways carry as many without a wait.
    Slow,
    /// It holds back more of a restored store's addresses and ports than other gateways do.
    KeptLess,
    /// It has just started, and holds a floating IP that its config log shows to have moved.
    Starting,
    /// Its process is about to end.
    Stopping,
}

/// Why the border router should prefer another gateway, if it has one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Doubts {
    pub withdrawal: Option<Withdrawal>,
    pub is_drained: bool,
    /// Some gateway does not answer, and may be better off in the next two respects.
    pub misses_gateway: bool,
    pub is_stale: bool,
    pub misses_most_hosts: bool,
}

impl Doubts {
    /// BGP's multi-exit discriminator: the lower, the more preferred. It has few steps, so that gateways which
    /// are as well as each other share the traffic.
    pub fn med(self) -> u32 {
        let health = match self {
            Self { withdrawal: Some(Withdrawal::Stopping), .. } => 300,
            Self { withdrawal: Some(_), .. } => 200,
            Self { misses_gateway: false, .. } => 0,
            _ => 100 * u32::from(self.is_stale) + 50 * u32::from(self.misses_most_hosts),
        };
        // A drained gateway that is well is better than any that is not.
        health + 25 * u32::from(self.is_drained)
    }
}

trait HealthReportExt: Sized {
    /// Why a gateway in this state should leave its traffic to `other`, if it should. Two gateways
    /// never both give way to each other.
    fn gives_way_to(&self, other: &Self) -> Option<Withdrawal>;

    fn has_older_config_than(&self, other: &Self) -> Option<Withdrawal>;
}

impl HealthReportExt for HealthReport {
    fn gives_way_to(&self, other: &Self) -> Option<Withdrawal> {
        if !other.in_service || other.uplink == UplinkState::Down {
            return None;
        }
        if other.silent_rounds.max(self.silent_rounds) >= SILENT_ROUNDS {
            let is_worse =
                self.silent_rounds >= SILENT_ROUNDS && other.silent_rounds < ROUNDS_MARGIN;
            return is_worse.then_some(Withdrawal::Underlay);
        }
        let reaches = self.reach.zip(other.reach);
        if let Some((own, other)) = reaches
            && (own.is_far_less_than(other) || other.is_far_less_than(own))
        {
            return own.is_far_less_than(other).then_some(Withdrawal::Underlay);
        }
        if self.uplink.rank() != other.uplink.rank() {
            return (self.uplink.rank() < other.uplink.rank()).then_some(Withdrawal::Uplink);
        }
        let is_lossy = reaches.is_some_and(|(own, other)| own.loses_far_more_than(other))
            && other.has_older_config_than(self).is_none();
        self.has_older_config_than(other).or(is_lossy.then_some(Withdrawal::Lossy))
    }

    fn has_older_config_than(&self, other: &Self) -> Option<Withdrawal> {
        let has_more = other.position > self.position;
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
    pub is_stopping: bool,
    /// When a relay last spoke, and when its config was last known to be current.
    heard_at: Option<Duration>,
    pub current_at: Option<Duration>,
    /// When its config last stopped being stale.
    caught_up_at: Duration,
    /// A batch that is read before this may be of any age.
    backlog_ends: Duration,
    /// The last gateway that was found better, why, and until when that counts.
    better: Option<(HostId, Withdrawal, Duration)>,
    /// When each host may next be told. Empty until the first notice.
    notices: Vec<Duration>,
}

impl Health {
    pub fn heard_relay(&mut self, stale: Duration, now: Duration) {
        if self.is_stale(now) {
            self.caught_up_at = now;
        }
        self.heard_at = Some(now);
        self.current_at = self.current_at.max(now.checked_sub(stale));
    }

    /// Whether a batch that was read at that time can be taken for new. Ask before [`heard_relay`](Self::heard_relay).
    pub fn is_news(&mut self, read_at: Duration, now: Duration) -> bool {
        if self.heard_at.is_some() && !self.has_relay(now) {
            self.backlog_ends = now + BACKLOG_TIME;
        }
        read_at >= self.backlog_ends
    }

    /// Whether another gateway could be better off.
    pub fn is_in_trouble(&self, silence: Silence, now: Duration) -> bool {
        let hears_relay = self.heard_at.is_some_and(|at| now < at + RELAY_SILENCE);
        let is_up = matches!(self.uplink, UplinkState::Up | UplinkState::Unchecked);
        let gives_way = self.better.is_some_and(|(.., until)| now < until);
        !is_up || !hears_relay || self.is_stale(now) || silence.of_hosts > 0 || gives_way
    }

    /// Whether a relay has lately spoken, be it without the store.
    pub fn has_relay(&self, now: Duration) -> bool {
        self.heard_at.is_some_and(|at| now < at + STALE)
    }

    /// Whether changes may have happened that have been slow to reach it.
    pub fn is_stale(&self, now: Duration) -> bool {
        self.stale_at() <= now
    }

    pub fn fresh_for(&self, now: Duration) -> FreshFor {
        let since = if self.is_stale(now) { now } else { self.caught_up_at };
        FreshFor(now.saturating_sub(since).into())
    }

    pub fn stale_at(&self) -> Duration {
        self.current_at.map_or(Duration::ZERO, |at| at + STALE)
    }

    pub fn report(
        &self,
        in_service: bool,
        position: Position,
        (silence, reach): (Silence, Reach),
        now: Duration,
    ) -> HealthReport {
        let since = |at: Option<Duration>| at.map_or(Duration::MAX, |at| now.saturating_sub(at));
        HealthReport {
            in_service: in_service && !self.is_stopping,
            uplink: self.uplink,
            silent_rounds: silence.of_hosts,
            position,
            silence: since(self.heard_at),
            age: since(self.current_at),
            reach: Some(reach),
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
            Some(why) => self.better = Some((other, why, now + peering::REPORT_LIFE)),
            None => self.better = self.better.filter(|&(better, ..)| better != other),
        }
    }

    pub fn withdrawal(&self, silence: Silence, now: Duration) -> Option<Withdrawal> {
        if self.is_stopping {
            return Some(Withdrawal::Stopping);
        }
        if self.uplink == UplinkState::Down {
            return Some(Withdrawal::Uplink);
        }
        if silence.of_hosts.min(silence.of_gateways) >= SILENT_ROUNDS {
            return Some(Withdrawal::Underlay);
        }
        self.better.filter(|&(.., until)| now < until).map(|(_, why, _)| why)
    }

    /// Whether it is `host`'s turn for a notice. If so, the turn is used up.
    pub fn take_notice_turn(&mut self, host: HostId, now: Duration) -> bool {
        self.notices.resize(NOTICE_SLOTS, Duration::ZERO);
        let due = &mut self.notices[host.0 as usize % NOTICE_SLOTS];
        let is_due = *due <= now;
        if is_due {
            *due = now + NOTICE_INTERVAL;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::Version;

    use super::{UplinkState::*, Withdrawal::*, *};

    #[test]
    fn a_gateway_gives_way_only_to_one_that_is_better_off() {
        let state = |uplink, changes, silence, age| {
            let mut position = Position::default();
            position.advance(Version::ZERO, Version(changes));
            let (silence, age) = (ms(silence), ms(age));
            HealthReport {
                in_service: true,
                uplink,
                silent_rounds: 1,
                position,
                silence,
                age,
                reach: None,
            }
        };
        let well = state(Up, 9, 100, 200);
        let (lost, silent) =
            (state(RouteLost, 9, 0, 0), |silent_rounds| HealthReport { silent_rounds, ..well });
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
            ("it has lost its route", lost, well, Some(Uplink)),
            ("all have", lost, lost, None),
            ("the other is out of service", lost, HealthReport { in_service: false, ..well }, None),
            ("the other reaches no host", lost, silent(6), None),
            ("it reaches no host", silent(6), well, Some(Underlay)),
            ("the hosts are all off", silent(6), silent(5), None),
            ("the other has no uplink", state(Up, 1, 9000, 9000), state(Down, 9, 0, 0), None),
        ];
        for (what, own, other, expected) in cases {
            assert_eq!(own.gives_way_to(&other), expected, "{what}");
            assert!(expected.is_none() || other.gives_way_to(&own).is_none(), "{what}");
        }
    }
}
