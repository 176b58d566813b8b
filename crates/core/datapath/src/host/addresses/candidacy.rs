//! One local port's interest in one virtual IP: when it may claim it, and when that is said again.

use meshgate_model::{Id, Mac};

use crate::time::{Millis, Time};

/// The gaps before the repeats of a claim, which make up for lost messages. The last goes on until it is saved.
const REPEAT_GAPS: [Millis; 3] = [Millis(40), Millis(200), Millis(1_000)];
const LAST_GAP: usize = REPEAT_GAPS.len() - 1;

/// Repeats fall on multiples of this, so that a port's claims share messages.
const REPEAT_STEP: Millis = Millis(20);

/// Each announcement of an address that the port does not hold costs this much, and is refused if the debt would
/// pass [`MAX_DEBT`]. A refused one costs too, so between two masters that go on announcing, the address stays put.
const ANNOUNCEMENT_COST: Millis = Millis(2_000);
const MAX_DEBT: Millis = Millis(16_000);

/// Each saved claim costs this much, and a renewal waits to be saved while the debt is over [`MAX_WRITE_DEBT`].
/// So a holder that goes on announcing its address writes to the store once a minute.
const WRITE_COST: Millis = Millis(60_000);
const MAX_WRITE_DEBT: Millis = Millis(180_000);

/// How often a contest asks the two guests.
pub const ROUND: Millis = Millis(250);

/// A guest that leaves so many questions of its own host unanswered does not have the address.
pub const SILENT_ROUNDS: u32 = 3;

/// The gateways are asked about a holder whose host has left so many rounds unanswered. An agent restarts sooner.
const ROUNDS_BEFORE_WITNESS: u32 = 32;

/// Then other witnesses are asked after each so many, which is more than one needs to call the holder silent.
const ROUNDS_PER_PANEL: u32 = 12;

pub struct Candidacy {
    /// The MAC that it would claim with.
    pub mac: Mac,
    spread_at: Time,
    /// How often the claim has been sent since the guest's announcement.
    times_spread: usize,
    /// From when on an announcement renews the claim.
    renew_at: Time,
    /// When its debt is paid.
    clear_at: Time,
    /// The same for its writes, and the last saved claim that it has paid for.
    writes_clear_at: Time,
    saved_number: u64,
    contest: Option<Contest>,
    /// [`ROUNDS_BEFORE_WITNESS`], doubled each time that it has stood in for a silent holder, until one answers.
    patience: u32,
    pub used_at: Time,
}

/// Another port holds the address, and this one's guest may have it too. Guests announce an address only when
/// they take it. So if the holder gives it up, nothing but asking shows that.
struct Contest {
    /// `NEVER` while it waits for a frame, because a guest that has not answered may only be paused.
    round_at: Time,
    /// That frame has come since the guest last answered.
    is_running: bool,
    /// How many questions this port's guest has left unanswered.
    own_silence: u32,
    /// The same for the holder's host.
    holder_silence: u32,
    /// The holder whose host has said, in this round, that its guest lacks the address.
    given_up_by: Option<Id>,
}

impl Candidacy {
    pub fn new(mac: Mac, now: Time) -> Self {
        Self {
            mac,
            spread_at: Time::NEVER,
            times_spread: 0,
            renew_at: now,
            clear_at: now,
            writes_clear_at: now,
            saved_number: 0,
            contest: None,
            patience: ROUNDS_BEFORE_WITNESS,
            used_at: now,
        }
    }

    pub fn due(&self) -> Time {
        self.spread_at.min(self.contest.as_ref().map_or(Time::NEVER, |it| it.round_at))
    }

    /// Whether the guest's announcement may become a claim.
    pub fn pay_for_announcement(&mut self, now: Time) -> bool {
        let clear_at = self.clear_at.max(now) + ANNOUNCEMENT_COST;
        (self.clear_at, self.used_at) = (clear_at.min(now + MAX_DEBT), now);
        self.clear_at == clear_at
    }

    /// The config has the port's claim with that number.
    pub fn pay_for_write(&mut self, saved_number: u64, now: Time) {
        if std::mem::replace(&mut self.saved_number, saved_number) < saved_number {
            self.writes_clear_at = self.writes_clear_at.max(now) + WRITE_COST;
        }
    }

    /// Has a claim that moves the address sent and saved at once.
    pub fn win(&mut self, now: Time) {
        self.writes_clear_at = now;
        self.spread(now);
    }

    fn spread(&mut self, now: Time) {
        (self.spread_at, self.times_spread, self.contest) = (now, 0, None);
        self.renew_at = now + REPEAT_GAPS[LAST_GAP];
    }

    /// Whether an announcement renews the claim, which is then sent at once: a rival can only be sure to outrank
    /// a number that it has heard. Guests announce in bursts, and each of those counts as one.
    pub fn renew(&mut self, now: Time) -> bool {
        let is_due = now >= self.renew_at;
        if is_due {
            self.spread(now);
        }
        is_due
    }

    /// Has it sent again, unless that is under way.
    pub fn repeat(&mut self, now: Time) {
        if self.spread_at == Time::NEVER {
            (self.spread_at, self.times_spread) = (now, LAST_GAP);
        }
    }

    /// Whether to send the claim now. If so, also whether to ask the store to save it.
    pub fn poll_spread(&mut self, is_saved: bool, now: Time) -> Option<bool> {
        if now < self.spread_at {
            return None;
        }
        let times = self.times_spread;
        if is_saved && times > LAST_GAP {
            self.spread_at = Time::NEVER;
            return None;
        }
        let next = (now + REPEAT_GAPS[times.min(LAST_GAP)]).0.next_multiple_of(REPEAT_STEP.0);
        (self.spread_at, self.times_spread) = (Time(next), times + 1);
        Some(!is_saved && times != 1 && self.writes_clear_at <= now + MAX_WRITE_DEBT)
    }

    /// One that is under way goes on, and gives this port's guest its full time to answer.
    pub fn begin_contest(&mut self, now: Time) {
        let new = Contest {
            round_at: Time::NEVER,
            is_running: false,
            own_silence: 1,
            holder_silence: 0,
            given_up_by: None,
        };
        let contest = self.contest.get_or_insert(new);
        (contest.round_at, contest.is_running) = (contest.round_at.min(now + ROUND), false);
        contest.own_silence = contest.own_silence.min(1);
    }

    pub fn awaits_frame(&self) -> bool {
        self.contest.as_ref().is_some_and(|it| it.round_at == Time::NEVER)
    }

    pub fn hear_frame(&mut self, now: Time) {
        if let Some(it) = self.contest.as_mut().filter(|it| it.round_at == Time::NEVER) {
            (it.round_at, it.is_running, it.own_silence) = (now, true, 1);
        }
    }

    pub fn end_contest(&mut self) {
        self.contest = None;
    }

    pub fn hear_own_guest(&mut self) {
        self.contest.iter_mut().for_each(|it| it.own_silence = 0);
    }

    /// Returns whether there is a contest.
    pub fn hear_lack(&mut self, holder: Id) -> bool {
        self.contest.as_mut().map(|it| it.given_up_by = Some(holder)).is_some()
    }

    pub fn hear_holder(&mut self) {
        if let Some(contest) = &mut self.contest {
            (contest.holder_silence, self.patience) = (0, ROUNDS_BEFORE_WITNESS);
        }
    }

    /// The number of the panel of witnesses to ask, once the holder has been silent for long enough.
    pub fn panel(&self) -> Option<u32> {
        let rounds = self.contest.as_ref()?.holder_silence.checked_sub(self.patience)?;
        Some(rounds.checked_sub(1)? / ROUNDS_PER_PANEL)
    }

    /// A gateway gets no answer from the holder either. Returns whether that counts as the holder's lack.
    pub fn hear_witness(&mut self, holder: Id) -> bool {
        let counts = self.panel().is_some() && self.hear_lack(holder);
        if counts {
            self.patience = self.patience.saturating_mul(2);
        }
        counts
    }

    pub fn is_given_up_by(&self, holder: Id) -> bool {
        self.contest.as_ref().is_some_and(|it| it.given_up_by == Some(holder))
    }

    /// Whether a round of questions is due. A guest that `has_precedence` is asked however long it is silent,
    /// since it may only be paused.
    pub fn poll_contest(&mut self, has_precedence: bool, now: Time) -> bool {
        let is_over = |it: &mut Contest| it.own_silence > SILENT_ROUNDS && !has_precedence;
        self.contest.take_if(|it| now >= it.round_at && is_over(it) && it.is_running);
        let Some(contest) = self.contest.as_mut().filter(|it| now >= it.round_at) else {
            return false;
        };
        if is_over(contest) {
            (contest.round_at, contest.given_up_by) = (Time::NEVER, None);
            // Other agents may have a claim of the port's that this host has lost.
            (self.spread_at, self.times_spread) = (now, 0);
            return false;
        }
        let own_silence = contest.own_silence.saturating_add(1);
        *contest = Contest { round_at: now + ROUND, own_silence, given_up_by: None, ..*contest };
        contest.holder_silence = contest.holder_silence.saturating_add(1);
        self.used_at = now;
        true
    }
}
