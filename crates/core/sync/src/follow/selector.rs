//! Chooses an agent's relay, and decides when to leave it.
//!
//! An agent leaves a relay at once if that is gone or silent, or if another has called it over and its
//! own is indeed behind; and on a second look if its own is merely stale and the other is fresh or
//! further on. So a store election, which makes every relay stale together, moves nobody who lacks nothing.
//!
//! Probes only say whom to try first. Until a relay has served the agent, each round tries more of
//! them, also those that answer no probe, and the earlier streams stay open as [`Rivals`](super::Rivals).
//!
//! A failed relay frees hundreds of agents at once, and their handshakes would take most of a second.
//! So each keeps idle *standby* streams to the relays that it would choose next, and a stream that it has
//! left becomes one again. A move then costs a hello, so it need not be rare.

use std::time::Duration;

use meshgate_model::{Revision, SplitMix, TokenBucket};
use meshgate_wire::stream::{RelayProbe, ZoneTag};

use super::{
    attempts::Attempts,
    last_resort::{LATE, LastResort, Lateness},
    probes::Probes,
    starved::Starved,
    zones::{PREFERRED_RELAYS, Zones},
};
use crate::timing::{
    CALL_GRACE, CHECK_IN_PAUSE, JOIN_TIMEOUT, Now, PROBE_PAUSE, PROBE_WAIT, SILENCE, is_stale,
};

/// The first round asks more than half of the relays, so that losing half hides no good one. The second asks all.
const WIDE_ROUNDS: u32 = 2;

/// How many relays each later round asks, which is what a long outage costs.
const PROBES_PER_ROUND: usize = 4;

/// An agent with no stream connects blindly from this round on, in case UDP is filtered.
const ROUNDS_BEFORE_BLIND: u32 = 2;

/// Each round opens this many streams for each that has failed to serve, so that three rounds try
/// nine relays. An agent that has just started opens one, since a whole fleet may be starting.
const TRIES_PER_FAILURE: usize = 2;

/// A lost stream or a call starts a round at once: so many in a burst, and then one a second.
const HURRIED_ROUNDS: usize = 4;

/// The least and the most time until a check-in, while a new stream has yet to be served or to finish its handshake.
const SETTLE_PAUSE: (Duration, Duration) = (Duration::from_millis(400), Duration::from_secs(1));

/// The same between attempts to open the missing standby streams, and to go back to the first choice.
const REPAIR_PAUSE: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(8));

/// The same until a relay that has refused is tried again. It may be the only one that works by then.
const REFUSAL_PAUSE: (Duration, Duration) = (SILENCE, Duration::from_millis(1700));

/// An agent follows a call twice in this time at most, in case it is the agents themselves that slow
/// whichever relay they go to. Its own timers still apply, and it always leaves a relay that has frozen.
const HOLD_DOWN: Duration = Duration::from_secs(30);

/// What the shell must do. Relays are numbered as in the agent's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send this to the relay's UDP port, with the address of [`RelaySelector::relay`] filled in
    /// if that is another.
    Ask(usize, RelayProbe),
    /// Say hello to this relay: on its standby stream, or else on a new one. That is the stream in use
    /// from now on, and the one before becomes a rival. When [scouting](Reason::Scouting), the new one does.
    Connect(usize, Reason),
    /// Open a stream to this relay, and leave it idle.
    StandBy(usize),
}

/// Why an agent opens a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// It has none.
    NoRelay,
    /// Its relay has said nothing for too long.
    Silent,
    /// Its relay has lost touch with the store.
    Stale,
    /// Another relay found its own behind or starved.
    Called,
    /// No API server hears its relay, and one hears another.
    LacksApi,
    /// Its first choice works again.
    Returning,
    /// No relay serves it, and only a stream can tell whether this one would.
    Scouting,
}

#[derive(Clone, Copy, Debug)]
struct Link {
    relay: usize,
    opened: Now,
    /// It counts as silent from here on.
    silent_at: Now,
    stale: bool,
    /// Whether any part of a batch has come on it, and whether a whole one has.
    is_heard: bool,
    is_served: bool,
    /// This silence has been lengthened by a stall of the agent's own.
    is_excused: bool,
}

impl Link {
    fn new(relay: usize, now: Now) -> Self {
        let silent_at = now + PROBE_PAUSE.1;
        let (stale, is_heard, is_served, is_excused) = Default::default();
        Self { relay, opened: now, silent_at, stale, is_heard, is_served, is_excused }
    }
}

/// An agent's choice of relay.
#[derive(Debug)]
pub struct RelaySelector {
    /// The relays, most preferred first.
    order: Vec<usize>,
    zones: Zones,
    random: SplitMix,
    link: Option<Link>,
    standbys: Vec<usize>,
    /// Those of them whose handshake is not over.
    unready: Vec<usize>,
    attempts: Attempts,
    was_ever_served: bool,
    /// Until then the promise leaves time to try one relay at a time. A crowd that has lost its relay
    /// joins slowly, and racing would multiply its handshakes.
    patient_until: Now,
    lateness: Lateness,
    last_resort: LastResort,
    starved: Starved,
    probes: Probes,
    /// When the replies are next looked at, if a round is under way.
    decide_at: Option<Now>,
    /// Until then, a late reply has them looked at again.
    open_until: Now,
    /// The next round of an agent in trouble, and of one that is well.
    next_round: Now,
    next_check_in: Now,
    hurry: TokenBucket,
    /// Rounds since the link was last healthy.
    rounds: u32,
    /// A relay that was found fresh while this agent's own was stale, and first in which round.
    fresher: Option<(usize, u32)>,
    /// The revision that a call said its relay lacks, during the round that looks into it.
    called: Option<Revision>,
    /// When the last round's probes left.
    asked_at: Now,
    /// The revision for which it has followed a call, until a relay serves it. Whichever stream brings that first wins.
    pub(super) awaited: Option<Revision>,
    /// When each of the last two calls that it followed stops counting.
    hold_downs: [Now; 2],
    actions: Vec<Action>,
}

impl RelaySelector {
    /// For a list of this many relays. The seed should differ between agents.
    pub fn new(relays: usize, seed: u64) -> Self {
        let mut random = SplitMix::new(seed);
        let zones = Zones::new(relays, &mut random);
        Self {
            order: zones.order(),
            zones,
            random,
            link: None,
            standbys: Vec::new(),
            unready: Vec::new(),
            attempts: Attempts::new(relays),
            was_ever_served: false,
            patient_until: Now::ZERO,
            lateness: Lateness::default(),
            last_resort: LastResort::default(),
            starved: Starved::new(relays),
            probes: Probes::new(relays),
            decide_at: None,
            open_until: Now::ZERO,
            next_round: Now::ZERO,
            next_check_in: Now::ZERO,
            hurry: TokenBucket::default(),
            rounds: 0,
            fresher: None,
            called: None,
            asked_at: Now::ZERO,
            awaited: None,
            hold_downs: [Now::ZERO; 2],
            actions: Vec::new(),
        }
    }

    /// The agent's own zone, whose relays it prefers.
    pub fn set_zone(&mut self, zone: ZoneTag) {
        if std::mem::replace(&mut self.zones.own, zone) != zone {
            (self.order, self.next_check_in) = (self.zones.order(), Now::ZERO);
        }
    }

    /// The relay in use.
    pub fn relay(&self) -> Option<usize> {
        self.link.map(|link| link.relay)
    }

    /// Bytes came on the stream, be it only part of a large batch. A handshake does not count.
    pub fn heard(&mut self, now: Now) {
        if let Some(link) = &mut self.link {
            (link.silent_at, link.is_heard) = (now + SILENCE, true);
            link.is_excused = false;
        }
    }

    /// A batch came.
    pub fn served(&mut self, stale_ms: u32) {
        let Some(link) = &mut self.link else { return };
        // Until the other relays know whom it follows, none can call it away.
        if !link.is_served && !is_stale(stale_ms) {
            (self.next_check_in, self.next_round) = (Now::ZERO, Now::ZERO);
        }
        (link.stale, link.is_served, self.was_ever_served) = (is_stale(stale_ms), true, true);
        if !link.stale {
            (self.rounds, self.fresher, self.awaited) = (0, None, None);
            self.attempts.succeeded(link.relay);
            let age = Duration::from_millis(stale_ms.into());
            self.patient_until = (link.silent_at + PROBE_PAUSE.1).saturating_sub(age);
            self.last_resort.put_off(link.silent_at.saturating_sub(SILENCE + age));
        }
    }

    /// A stream that it asked for has begun to wait for its TCP connection, or has got that.
    pub fn set_dialling(&mut self, relay: usize, is_dialling: bool, now: Now) {
        self.attempts.set_dialling(relay, is_dialling, now);
    }

    /// The stream ended.
    pub fn lost(&mut self, now: Now) {
        self.drop_link(false, now);
    }

    /// The relay turned the agent away. Another may not.
    pub fn refused(&mut self, now: Now) {
        self.drop_link(true, now);
    }

    fn drop_link(&mut self, is_refusal: bool, now: Now) {
        if let Some(link) = self.link.take() {
            self.lost_rival(link.relay, is_refusal, now);
            if !link.is_served || now < link.opened + SILENCE {
                self.attempts.disgrace(link.relay, now);
            }
        }
        let may_hurry = self.hurry.take(1, 1, HURRIED_ROUNDS, now);
        self.next_round = if may_hurry { now } else { self.next_round.max(now) };
        (self.decide_at, self.open_until, self.called) = (None, Now::ZERO, None);
    }

    /// A stream that is not in use ended.
    pub fn lost_rival(&mut self, relay: usize, is_refusal: bool, now: Now) {
        let pause = if is_refusal { self.jitter(REFUSAL_PAUSE) } else { Duration::ZERO };
        self.attempts.ended(relay, now + pause);
    }

    pub(super) fn heard_rival(&mut self, relay: usize, now: Now) {
        self.attempts.keep(relay, false, now);
    }

    /// A rival has won.
    pub(super) fn adopt(&mut self, relay: usize, now: Now) {
        if let Some(link) = self.link.filter(|link| !link.is_heard) {
            self.attempts.disgrace(link.relay, now);
        }
        self.follow(relay, now);
        self.heard(now);
    }

    /// Whether something has lately come on the stream in use, or it is so new that nothing can have.
    pub(super) fn is_speaking(&self, now: Now) -> bool {
        self.link.is_some_and(|link| {
            now < if link.is_heard { link.silent_at } else { link.opened + PROBE_WAIT }
        })
    }

    /// Whether to make a standby of a rival that has been given up. It counts as one from now on, if so.
    pub fn keeps_standby(&mut self, relay: usize) -> bool {
        let is_wanted = self.relay() != Some(relay) && self.preferred().any(|it| it == relay);
        let keeps = is_wanted && !self.standbys.contains(&relay);
        self.standbys.extend(keeps.then_some(relay));
        keeps
    }

    /// The standby stream to this relay ended.
    pub fn lost_standby(&mut self, relay: usize, now: Now) {
        self.standbys.retain(|other| *other != relay);
        self.next_check_in = self.next_check_in.min(now + self.jitter(REPAIR_PAUSE));
    }

    /// The standby streams to these relays have yet to finish their handshakes.
    pub fn set_unready(&mut self, relays: Vec<usize>) {
        self.unready = relays;
    }

    /// Another relay says that `relay` should have passed on `revision` by now.
    pub fn called(&mut self, relay: usize, revision: Revision, now: Now) {
        let is_looking = self.called.is_some() && self.decide_at.is_some();
        let may_follow =
            self.relay() == Some(relay) && (self.hold_downs[0] <= now || !self.starved.has(relay));
        if may_follow && !is_looking && self.hurry.take(1, 1, HURRIED_ROUNDS, now) {
            self.ask(Some(revision), now);
        }
    }

    /// Its relay says that no API server hears it. The probes will show whether another is better off.
    pub fn told_of_no_api(&mut self, now: Now) {
        if self.hurry.take(1, 1, HURRIED_ROUNDS, now) {
            self.ask(self.called, now);
        }
    }

    /// The last probe of a round has been sent. On a busy machine that may be long after it was due,
    /// and the relays must not be blamed for that.
    pub fn sent_probes(&mut self, now: Now) {
        (self.asked_at, self.decide_at) = (now, Some(now + PROBE_WAIT));
        self.next_round = self.next_round.max(now + PROBE_WAIT + PROBE_PAUSE.0);
        self.open_until = self.next_round;
    }

    /// A probe came back.
    pub fn reply(&mut self, probe: RelayProbe, now: Now) {
        let relay = self.probes.note(probe);
        relay.filter(|_| !is_well(probe)).into_iter().for_each(|it| self.last_resort.excuse(it));
        let Some(relay) = relay else { return };
        if self.zones.of_relays[relay].replace(probe.zone) != Some(probe.zone) {
            self.order = self.zones.order();
        }
        let is_late = self.patient_until + SILENCE <= now;
        if is_late && self.starved.has(relay) && is_well(probe) {
            self.attempts.recovered(relay, now);
        }
        self.starved.note(relay, probe.is_starved && !is_stale(probe.stale_ms));
        // Rounds are few while a starved relay is given its time, and the next one would forget this reply.
        let is_awaited = self.link.is_some_and(|link| self.replace_starved(link, now).is_some());
        // Nor must starved relays that reset each stream take every round before a well one has answered.
        let is_needed = self.link.is_none() && is_well(probe) && self.starved.next_step().is_some();
        if now >= self.open_until && !is_awaited && !is_needed {
            return;
        }
        self.attempts.probes_have_worked = true;
        let is_ready = self.order.first() == Some(&relay) || self.standbys.contains(&relay);
        let is_ready = is_ready && self.attempts.disgraced(relay, now).is_none();
        let is_good_enough = is_ready && is_well(probe) && self.link.is_none();
        if is_good_enough || self.decide_at.is_none() {
            self.decide_at = Some(now);
        }
        // Its own relay need not be given longer than twice what a sound one has taken.
        if is_ready
            && self.relay() != Some(relay)
            && self.called.is_some_and(|it| probe.can_serve(it))
        {
            let grace = now.saturating_sub(self.asked_at).max(CALL_GRACE);
            self.decide_at = self.decide_at.min(Some(now + grace));
        }
    }

    /// Whether every relay has answered since this agent started, and none had more than `revision`.
    ///
    /// Whatever the agent held before then came from one of them, so it was no newer. A relay that
    /// has restarted since has either read the store again, or has no copy and does not count. Replies can be
    /// forged, so the agent must ask the relays again over TLS before it relies on this.
    pub fn no_relay_is_ahead_of(&self, revision: Revision) -> bool {
        self.probes.all_have_answered_up_to(revision)
    }

    /// When [`poll`](Self::poll) next has something to do.
    pub fn deadline(&self) -> Now {
        let next = match (self.decide_at, self.link) {
            _ if !self.actions.is_empty() => Now::ZERO,
            (Some(at), _) => at,
            (None, Some(link)) if !link.stale => {
                link.silent_at.min(self.next_check_in).max(self.next_round)
            }
            (None, _) => self.next_round,
        };
        self.last_resort_at().into_iter().chain(self.starved_step_at()).fold(next, Now::min)
    }

    fn starved_step_at(&self) -> Option<Now> {
        let speaking = self.link.filter(|link| link.is_heard && !link.stale);
        let from = speaking.map_or(Now::ZERO, |link| link.silent_at).max(self.patient_until);
        let may_step = self.was_ever_served && self.decide_at.is_none();
        Some(self.starved.next_step().filter(|_| may_step)?.max(from))
    }

    /// Every relay must have been asked first, and a long batch that is on its way is waited for.
    fn last_resort_at(&self) -> Option<Now> {
        let has_asked = self.rounds >= WIDE_ROUNDS && self.decide_at.is_none();
        let is_coming = self.link.is_some_and(|link| link.is_heard && !link.is_served);
        self.last_resort.at.filter(|_| has_asked && !is_coming)
    }

    /// The next thing to do, for an agent that holds `revision`. Take the time, then read the sockets,
    /// and then call this: an agent that was itself paused has not been left in silence.
    pub fn poll(&mut self, revision: Revision, now: Now) -> Option<Action> {
        self.excuse_own_stall(now);
        if self.actions.is_empty() && self.deadline() <= now {
            match self.decide_at.take() {
                Some(due) => {
                    self.lateness.note(due, now);
                    self.decide(revision, now)
                }
                None if self.last_resort_at().is_some_and(|at| at <= now) => self.try_all(now),
                None if self.starved_step_at().is_some_and(|at| at <= now) => self.try_starved(now),
                None => self.ask(None, now),
            }
        }
        self.actions.pop()
    }

    /// If its whole machine has stood still, what the relay sent meanwhile is still on its way.
    fn excuse_own_stall(&mut self, now: Now) {
        let late = now.saturating_sub(self.deadline());
        let is_due = self.actions.is_empty() && late > LATE;
        if let Some(link) = self.link.as_mut().filter(|it| is_due && it.is_served && !it.is_excused)
        {
            let grace = late.min(PROBE_PAUSE.1);
            (link.silent_at, link.is_excused) = (link.silent_at.max(now + grace), true);
        }
    }

    /// Whether the next hello should list the agent's objects. Only a relay that has just started needs
    /// that, and a crowd's lists swamp the others. Without the list such a relay sends a snapshot.
    pub fn should_list_objects(&self, reason: Reason) -> bool {
        !self.was_ever_served || reason == Reason::NoRelay && self.rounds > WIDE_ROUNDS
    }

    /// Whether it has a relay that still speaks.
    pub fn is_connected(&self, now: Now) -> bool {
        self.link.is_some_and(|link| now < link.silent_at)
    }

    fn is_healthy(&self, now: Now) -> bool {
        self.link.is_some_and(|link| !link.stale && now < link.silent_at)
    }

    fn preferred(&self) -> impl Iterator<Item = usize> {
        self.order.iter().copied().take(PREFERRED_RELAYS)
    }

    fn ask(&mut self, called: Option<Revision>, now: Now) {
        let count = match self.rounds {
            _ if self.relay().is_some_and(|own| self.lacks_api(own)) => self.order.len(),
            0 => self.order.len() / 2 + 1,
            1..WIDE_ROUNDS => self.order.len(),
            // Its rounds are few then, and those that open a stream might always miss the same relays.
            _ if self.relay().is_some_and(|own| self.is_starved(own, now)) => self.order.len(),
            _ => PROBES_PER_ROUND,
        };
        let skip = self.rounds as usize * PROBES_PER_ROUND % self.order.len().max(1);
        let mut asked: Vec<_> = self.order.iter().copied().cycle().skip(skip).take(count).collect();
        asked.extend(self.preferred().chain(self.relay()).chain(self.fresher.map(|it| it.0)));
        asked.extend(self.zones.unknown());
        asked.sort_unstable();
        asked.dedup();
        self.rounds += u32::from(!self.is_healthy(now));
        asked.iter().for_each(|relay| self.probes.asked(*relay));
        let question = self.probes.begin(self.random.next_u64());
        self.actions.extend(asked.into_iter().map(|relay| Action::Ask(relay, question(relay))));
        (self.called, self.asked_at) = (called, now);
        self.decide_at = Some(now + PROBE_WAIT);
        self.next_round = now + PROBE_WAIT + self.jitter(PROBE_PAUSE);
        self.open_until = self.next_round;
    }

    fn decide(&mut self, revision: Revision, now: Now) {
        let called = self.answer_call(now).zip(Some(Reason::Called));
        let choice = match self.link {
            _ if called.is_some() => called,
            Some(link) if self.is_healthy(now) => {
                let well = self.replace_starved(link, now).zip(Some(Reason::Silent));
                well.or_else(|| self.replace_unheard(link, now).zip(Some(Reason::LacksApi)))
                    .or_else(|| self.check_in(link, now).zip(Some(Reason::Returning)))
            }
            Some(link) if now < link.silent_at => {
                let fresher = self.replace_stale(link, revision, now).zip(Some(Reason::Stale));
                if self.fresher.is_none_or(|(relay, _)| self.probes.is_mute(relay)) {
                    self.scout(link, now);
                }
                fresher
            }
            _ => return self.try_more(revision, now),
        };
        if let Some((relay, reason)) = choice {
            self.relay().into_iter().for_each(|own| self.attempts.keep(own, true, now));
            self.connect(relay, reason, now);
        }
    }

    /// A starved relay seldom answers in time. So once a race can no longer keep the promise, its last word stands
    /// until it has missed two probes.
    fn is_starved(&self, relay: usize, now: Now) -> bool {
        let is_late = self.patient_until + SILENCE <= now;
        let was_starved = is_late && self.starved.has(relay) && !self.probes.has_missed_two(relay);
        self.probes.reply_of(relay).map_or(was_starved, |it| it.is_starved)
    }

    /// A well relay whose reply came after a starved one had been given more time.
    fn replace_starved(&self, link: Link, now: Now) -> Option<usize> {
        let is_starved = self.is_starved(link.relay, now);
        let is_waiting = is_starved && !link.is_heard && !self.lateness.is_short_of_cpu(now);
        self.first(is_well, now).filter(|_| is_waiting)
    }

    /// A relay that an API server hears, if none hears this agent's own.
    fn replace_unheard(&self, link: Link, now: Now) -> Option<usize> {
        self.first(is_whole, now).filter(|_| self.lacks_api(link.relay))
    }

    fn lacks_api(&self, relay: usize) -> bool {
        self.probes.reply_of(relay).is_some_and(|it| it.lacks_api)
    }

    /// For an agent that no relay speaks to.
    fn try_more(&mut self, revision: Revision, now: Now) {
        let own = self.link.and_then(|link| self.probes.reply_of(link.relay));
        let is_crowded = self.relay().is_some_and(|own| self.is_starved(own, now))
            && self.first(is_well, now).is_none();
        // No promise is running out for an agent that has just started, and a race would only lengthen the line.
        let is_in_line = !self.was_ever_served && own.is_some_and(|own| own.has_line);
        if let Some(link) = self.link.as_mut().filter(|link| !link.is_heard)
            && (is_crowded || is_in_line || self.lateness.is_short_of_cpu(now))
            && now < link.opened + JOIN_TIMEOUT
        {
            // The last resort needs a round that has asked all.
            let pause = if self.rounds < WIDE_ROUNDS { PROBE_PAUSE.0 } else { SILENCE };
            link.silent_at = (now + pause).min(link.opened + JOIN_TIMEOUT);
            // One that answers no probe has not said that it is starved.
            let mute = self.first_mute(now).filter(|_| !self.lateness.is_short_of_cpu(now));
            return mute.into_iter().for_each(|relay| self.connect(relay, Reason::Scouting, now));
        }
        if let Some(link) = self.link.filter(|link| link.is_heard) {
            self.attempts.ended(link.relay, now);
            self.attempts.keep(link.relay, false, now);
        }
        // A relay that is still reading the store has nothing to say, and is not to blame.
        let is_loading = own.is_some_and(|own| own.revision == Revision::ZERO);
        if let Some(link) = self.link.filter(|_| own.is_some() && !is_loading) {
            self.attempts.disgrace(link.relay, now);
        }
        let revision = if is_loading { revision.max(Revision(1)) } else { revision };
        let reason = if self.link.is_some() { Reason::Silent } else { Reason::NoRelay };
        let may_go_blind = self.link.is_some() || self.rounds >= ROUNDS_BEFORE_BLIND;
        for nth in 0..self.tries_per_round(now) {
            // With nothing better, wait at a relay that is still reading the store. A whole fleet's
            // handshakes are then over by the time it has something to send.
            let loading = self.first(|it| it.revision == Revision::ZERO, now);
            let loading = loading.filter(|_| self.rounds > WIDE_ROUNDS && !is_loading);
            let best = self.fresh(now).or_else(|| self.fallback(revision, now)).or(loading);
            // Starved relays do work off their streams, and a race would only give them more.
            let best = best.filter(|_| nth == 0 || !is_crowded);
            let unheard = self.first_unheard(now).filter(|_| nth == 0 && is_crowded);
            let blind = self.first_mute(now).filter(|_| may_go_blind);
            let rank = |relay: &usize| self.attempts.disgraced(*relay, now);
            let choice = [unheard, best, blind].into_iter().flatten().min_by_key(rank);
            let Some(relay) = choice else { return };
            self.connect(relay, reason, now);
            if Some(relay) == loading {
                return;
            }
        }
    }

    fn try_all(&mut self, now: Now) {
        self.last_resort.at = None;
        if self.lateness.is_short_of_cpu(now) {
            return;
        }
        for relay in self.order.clone() {
            let is_tried = self.relay() == Some(relay) || self.attempts.is_being_tried(relay);
            let is_excused =
                self.last_resort.is_excused(relay) && !self.probes.has_missed_two(relay);
            if !is_tried && !is_excused {
                self.connect(relay, Reason::Scouting, now);
            }
        }
    }

    fn try_starved(&mut self, now: Now) {
        if self.lateness.is_short_of_cpu(now) {
            return self.starved.skip_step(now);
        }
        let heard = self.order.iter().filter(|it| !self.probes.has_missed_two(**it));
        let is_ready = |relay| self.standbys.contains(&relay) && !self.unready.contains(&relay);
        for relay in self.starved.step(heard.copied(), is_ready, &self.attempts, now) {
            self.connect(relay, Reason::Scouting, now);
        }
    }

    fn scout(&mut self, link: Link, now: Now) {
        self.attempts.keep(link.relay, false, now);
        for _ in 0..self.tries_per_round(now) {
            let Some(relay) = self.first_mute(now).filter(|_| self.rounds > 1) else { return };
            self.connect(relay, Reason::Scouting, now);
        }
    }

    fn tries_per_round(&self, now: Now) -> usize {
        let is_patient = now < self.patient_until || self.lateness.is_short_of_cpu(now);
        let may_race = self.was_ever_served && !is_patient;
        if may_race { (TRIES_PER_FAILURE * self.attempts.count).max(1) } else { 1 }
    }

    fn connect(&mut self, relay: usize, reason: Reason, now: Now) {
        self.attempts.opened(relay, self.probes.reply_of(relay).is_some(), now);
        self.starved.opened(relay, self.standbys.contains(&relay), now);
        self.standbys.retain(|other| *other != relay);
        self.actions.insert(0, Action::Connect(relay, reason));
        if reason != Reason::Scouting {
            self.follow(relay, now);
        }
    }

    fn follow(&mut self, relay: usize, now: Now) {
        let link = Link::new(relay, now);
        self.link = Some(Link { silent_at: link.silent_at.max(self.patient_until), ..link });
        (self.fresher, self.called, self.open_until) = (None, None, Now::ZERO);
        self.next_check_in = now + self.jitter(SETTLE_PAUSE);
    }

    /// A relay that can serve what a call spoke of, unless this agent's own can too.
    fn answer_call(&mut self, now: Now) -> Option<usize> {
        let revision = self.called?;
        let own = self.probes.reply_of(self.relay()?);
        let is_right = own.is_none_or(|own| !own.can_serve(revision) && self.hold_downs[0] <= now);
        let other = self.first(|it| it.can_serve(revision), now).filter(|_| is_right)?;
        self.hold_downs = [self.hold_downs[1], now + HOLD_DOWN];
        self.attempts.left_on_call(self.relay()?, now);
        // A starved relay is left even if it is first this once.
        self.awaited =
            Some(revision).filter(|_| self.relay().is_none_or(|own| !self.starved.has(own)));
        Some(other)
    }

    /// While all is well: opens the standby streams, and goes back to the first choice over one.
    fn check_in(&mut self, link: Link, now: Now) -> Option<usize> {
        let home = *self.order.first()?;
        let is_fit = |relay| self.probes.reply_of(relay).is_some_and(is_well);
        // Neither is urgent, and a crowd that has just moved must not do them together.
        let has_settled = link.opened + REPAIR_PAUSE.0 <= now && self.called.is_none();
        let may_go_home = has_settled && link.relay != home && is_fit(home);
        let may_go_home = may_go_home && (!self.lacks_api(home) || self.lacks_api(link.relay));
        let may_go_home = may_go_home && self.attempts.disgraced(home, now).is_none();
        if may_go_home && self.standbys.contains(&home) && !self.unready.contains(&home) {
            return Some(home);
        }
        let is_missing = |relay: &usize| *relay != link.relay && !self.standbys.contains(relay);
        let (to_open, left): (Vec<_>, Vec<_>) =
            self.preferred().filter(is_missing).partition(|relay| has_settled && is_fit(*relay));
        let pause = match may_go_home {
            true => SETTLE_PAUSE,
            false if link.relay == home && left.is_empty() && !self.lacks_api(home) => {
                CHECK_IN_PAUSE
            }
            false => REPAIR_PAUSE,
        };
        self.next_check_in = now + self.jitter(pause);
        self.actions.extend(to_open.iter().copied().map(Action::StandBy));
        self.standbys.extend(to_open);
        None
    }

    /// A relay that two rounds have found better than this agent's stale one.
    fn replace_stale(&mut self, link: Link, revision: Revision, now: Now) -> Option<usize> {
        let own = self.probes.reply_of(link.relay);
        // An election may have made a relay stale that still has more to give than this one.
        let ahead =
            || self.fallback(Revision(own?.revision.0.saturating_add(1)).max(revision), now);
        let fresh = self.fresh(now);
        let fresher = fresh.or_else(ahead).filter(|_| own.is_none_or(|own| is_stale(own.stale_ms)));
        let first_look = self.fresher.map_or(self.rounds, |(_, round)| round);
        // A reply that is late or lost does not undo the first look.
        let was_heard = own.and(self.fresher).and_then(|it| self.probes.reply_of(it.0)).is_some();
        if fresher.is_some() || was_heard {
            self.fresher = fresher.map(|relay| (relay, first_look));
        }
        let second_look = first_look < self.rounds;
        fresher.filter(|_| second_look)
    }

    /// The most preferred relay that has given such a reply, and is not being tried already.
    fn first(&self, suits: impl Fn(RelayProbe) -> bool, now: Now) -> Option<usize> {
        let suits = |relay| self.probes.reply_of(relay).is_some_and(&suits);
        self.most_preferred(|it| suits(it) && self.attempts.may_try(it, true, now), now)
    }

    /// A starved relay that has not been tried. Its replies may always come after a round has been decided.
    fn first_unheard(&self, now: Now) -> Option<usize> {
        let is_late = |it| self.probes.reply_of(it).is_none() && self.is_starved(it, now);
        let is_new = |it| !self.attempts.is_being_tried(it) && self.attempts.may_try(it, true, now);
        self.most_preferred(|it| is_late(it) && is_new(it), now)
    }

    fn first_mute(&self, now: Now) -> Option<usize> {
        let is_mute = |it| self.probes.is_mute(it) && !self.is_starved(it, now);
        self.most_preferred(|it| is_mute(it) && self.attempts.may_try(it, false, now), now)
    }

    fn most_preferred(&self, suits: impl Fn(usize) -> bool, now: Now) -> Option<usize> {
        let rank = |it: &usize| (self.attempts.disgraced(*it, now), self.unready.contains(it));
        self.order.iter().copied().filter(|it| suits(*it)).min_by_key(rank)
    }

    fn fresh(&self, now: Now) -> Option<usize> {
        self.first(is_whole, now)
            .or_else(|| self.first(is_well, now))
            .or_else(|| self.first(|it| !is_stale(it.stale_ms), now))
    }

    /// With no fresh relay: the most advanced one that is not behind this agent, and has not been tried.
    fn fallback(&self, revision: Revision, now: Now) -> Option<usize> {
        let untried = self.order.iter().filter(|it| self.attempts.may_try(**it, true, now));
        let best = untried.filter_map(|it| Some(self.probes.reply_of(*it)?.revision)).max()?;
        self.first(|it| it.revision == best && best >= revision, now)
    }

    fn jitter(&mut self, (least, most): (Duration, Duration)) -> Duration {
        least + (most - least) * (self.random.next_u64() % 1024) as u32 / 1024
    }
}

fn is_well(reply: RelayProbe) -> bool {
    !is_stale(reply.stale_ms) && !reply.is_starved
}

fn is_whole(reply: RelayProbe) -> bool {
    is_well(reply) && !reply.lacks_api
}
