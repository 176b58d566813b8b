//! One local port's interest in one virtual IP: when it may claim it, and when that is said again.

use meshgate_model::Mac;

use crate::time::{Millis, Time};

/// The gaps before the repeats of a claim, which make up for lost messages. The last goes on until it is saved.
const REPEAT_GAPS: [Millis; 3] = [Millis(40), Millis(200), Millis(1_000)];

/// Repeats fall on multiples of this, so that a port's claims share messages.
const REPEAT_STEP: Millis = Millis(20);

/// Each announcement of an address that the port does not hold costs this much, and is refused if the debt would
/// pass [`MAX_DEBT`]. A refused one costs too, so between two masters that go on announcing, the address stays put.
const ANNOUNCEMENT_COST: Millis = Millis(2_000);
const MAX_DEBT: Millis = Millis(16_000);

/// How often a contest asks the two guests.
const ROUND: Millis = Millis(250);

/// A guest that is silent for so many rounds has given the address up. For the holder that doubles with each
/// takeover, because its host may only be out of reach.
const SILENT_ROUNDS: u32 = 3;
const MAX_DOUBLINGS: u32 = 6;

/// For how long an idle candidacy remembers its takeovers.
const MEMORY: Millis = Millis::from_secs(300);

pub struct Candidacy {
    /// The MAC that it would claim with.
    pub mac: Mac,
    spread_at: Time,
    /// How often the claim has been sent since the guest's announcement.
    times_spread: usize,
    /// When its debt is paid.
    clear_at: Time,
    contest: Option<Contest>,
    takeovers: u32,
    pub used_at: Time,
}

/// Another port holds the address, and this one's guest may have it too. Guests announce an address only when
/// they take it. So if the holder gives it up, nothing but asking shows that.
struct Contest {
    round_at: Time,
    /// How many questions each has left unanswered.
    own_silence: u32,
    holders_silence: u32,
}

/// What a round of a contest calls for.
#[derive(Debug, PartialEq, Eq)]
pub enum Round {
    AskBoth,
    TakeOver,
}

impl Candidacy {
    pub fn new(mac: Mac, now: Time) -> Self {
        Self {
            mac,
            spread_at: Time::NEVER,
            times_spread: 0,
            clear_at: now,
            contest: None,
            takeovers: 0,
            used_at: now,
        }
    }

    pub fn due(&self) -> Time {
        self.spread_at.min(self.contest.as_ref().map_or(Time::NEVER, |it| it.round_at))
    }

    /// Whether nothing is lost by forgetting it.
    pub fn is_spent(&self, now: Time) -> bool {
        self.due() == Time::NEVER && now >= self.used_at + MEMORY
    }

    /// Whether the guest's announcement may become a claim.
    pub fn pay_for_announcement(&mut self, now: Time) -> bool {
        let clear_at = self.clear_at.max(now) + ANNOUNCEMENT_COST;
        (self.clear_at, self.used_at) = (clear_at.min(now + MAX_DEBT), now);
        self.clear_at == clear_at
    }

    /// Has a new claim sent at once.
    pub fn spread(&mut self, now: Time) {
        (self.spread_at, self.times_spread, self.contest) = (now, 0, None);
    }

    /// Has it sent again, unless that is under way.
    pub fn repeat(&mut self, now: Time) {
        if self.spread_at == Time::NEVER {
            (self.spread_at, self.times_spread) = (now, REPEAT_GAPS.len() - 1);
        }
    }

    /// Whether to send the claim now. If so, also whether to ask the store to save it.
    pub fn poll_spread(&mut self, is_saved: bool, now: Time) -> Option<bool> {
        if now < self.spread_at {
            return None;
        }
        let (times, last) = (self.times_spread, REPEAT_GAPS.len() - 1);
        if is_saved && times > last {
            self.spread_at = Time::NEVER;
            return None;
        }
        let next = (now + REPEAT_GAPS[times.min(last)]).0.next_multiple_of(REPEAT_STEP.0);
        (self.spread_at, self.times_spread) = (Time(next), times + 1);
        Some(!is_saved && times != 1)
    }

    /// One that is under way goes on, and gives this port's guest its full time to answer.
    pub fn begin_contest(&mut self, now: Time) {
        let new = Contest { round_at: now + ROUND, own_silence: 1, holders_silence: 0 };
        let contest = self.contest.get_or_insert(new);
        contest.own_silence = contest.own_silence.min(1);
    }

    pub fn end_contest(&mut self) {
        self.contest = None;
    }

    pub fn hear_own_guest(&mut self) {
        self.contest.iter_mut().for_each(|it| it.own_silence = 0);
    }

    pub fn hear_holder(&mut self) {
        self.contest.iter_mut().for_each(|it| it.holders_silence = 0);
    }

    pub fn poll_contest(&mut self, now: Time) -> Option<Round> {
        self.contest.take_if(|it| now >= it.round_at && it.own_silence > SILENT_ROUNDS);
        let contest = self.contest.as_mut().filter(|it| now >= it.round_at)?;
        self.used_at = now;
        if contest.own_silence == 0 && contest.holders_silence >= SILENT_ROUNDS << self.takeovers {
            (self.contest, self.takeovers) = (None, MAX_DOUBLINGS.min(self.takeovers + 1));
            return Some(Round::TakeOver);
        }
        contest.round_at = now + ROUND;
        contest.own_silence += 1;
        contest.holders_silence += 1;
        Some(Round::AskBoth)
    }
}
