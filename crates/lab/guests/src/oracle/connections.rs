//! Verdicts on what did not arrive, or arrived late.

use meshgate_workload::Protocol;

use super::{Case, Oracle, Tries};
use crate::{
    Connections, Excuse, SpotCheck, Violation,
    call::{Call, GIVE_UP, SECOND, Span, TRANSMISSIONS, Time},
    packet::Turn,
    timeouts,
};

/// An established connection is broken after this long with no answer.
const SILENCE_LIMIT: Time = 3 * SECOND;

/// An allowed connection, from its scheduled start until it completed or was given up.
pub(crate) struct Attempt {
    pub call: Call,
    pub caller_port: u16,
    pub span: Span,
    pub replied: Option<Time>,
    /// The first frame that timed out and was sent again.
    pub retried: Option<Turn>,
    /// Whether a server refused its SYN, because it had the tuple in TIME_WAIT.
    pub met_time_wait: bool,
    /// The frame that never got an answer.
    pub failed: Option<Turn>,
    /// How that frame was tried.
    pub tries: Tries,
    /// Whether it is part of the offered rate. A standing one's opening is not.
    pub offered: bool,
}

/// One exchange on an established connection, from when it was due.
pub(crate) struct Wait {
    pub call: Call,
    pub caller_port: u16,
    pub span: Span,
    /// When the connection last worked.
    pub last_answer: Time,
    /// When the frame that was answered last, or never, was first sent.
    pub asked: Time,
    pub turn: Turn,
    pub answered: bool,
    /// Whether any of its frames was sent again.
    pub retried: bool,
    /// How often the exchange was sent in vain, earlier rounds included.
    pub tries: u32,
    /// Whether it counts among the gaps of standing connections. A probe's does not.
    pub standing: bool,
}

/// Several probes that all had the wrong outcome.
pub(crate) struct Check {
    pub call: Call,
    pub span: Span,
    pub passed: bool,
}

/// How a spot check went.
pub(crate) struct Spot {
    pub kind: SpotCheck,
    pub call: Call,
    pub span: Span,
    pub passed: bool,
}

impl Oracle {
    pub fn offered(&mut self, scheduled: Time, now: Time) {
        self.count(scheduled, |counts| counts.offered += 1);
        if scheduled >= self.world.warm_at {
            self.stats.lag.record((now - scheduled).max(0) as u64);
        }
    }

    pub fn attempted(&mut self, attempt: Attempt) {
        self.cases.push_back((attempt.span.until, Case::Attempt(attempt)));
    }

    pub fn waited(&mut self, wait: Wait) {
        self.cases.push_back((wait.span.until, Case::Wait(wait)));
    }

    pub fn checked(&mut self, check: Check, now: Time) {
        self.cases.push_back((now, Case::Check(check)));
    }

    pub fn spot_checked(&mut self, spot: Spot) {
        self.cases.push_back((spot.span.until, Case::Spot(spot)));
    }

    /// A host that has once lost its disk may drop new UDP to the outside for minutes.
    pub(super) fn judge_spot(&mut self, &Spot { kind, ref call, span, passed }: &Spot) {
        let is_excused = self.facts.excuse(call, span).is_some()
            || self.facts.floods(call, span)
            || self.facts.lost_disk(call, Span::new(0, span.until));
        if !is_excused {
            self.stats.spot_checks.entry(kind).or_default().count(passed);
        }
    }

    fn count(&mut self, scheduled: Time, add: impl Fn(&mut Connections)) {
        let (second, seconds) = ((scheduled / SECOND).max(0) as usize, &mut self.stats.seconds);
        if seconds.len() <= second {
            seconds.resize(second + 1, Connections::default());
        }
        add(&mut seconds[second]);
        if scheduled >= self.world.warm_at {
            add(&mut self.stats.connections);
        }
    }

    pub(super) fn judge_attempt(&mut self, attempt: &Attempt) {
        let &Attempt { ref call, caller_port, span, retried, failed, .. } = attempt;
        // A host that lost the translation of an earlier datagram on this tuple must drop this one.
        let earlier =
            self.tuples.first_use(call, caller_port, span.until).filter(|&at| at < span.from);
        let is_lost = call.protocol != Protocol::Tcp
            && call.needs_gateway()
            && earlier.is_some_and(|at| self.facts.lost_disk(call, Span::new(at, span.from)));
        let excuse = match failed {
            None => self.facts.excuse(call, span),
            Some(turn) => self.facts.failure_excuse(call, span, attempt.tries).or_else(|| {
                let closing = attempt.replied.filter(|_| turn == Turn::Fin)?;
                // A host still knows a repeated FIN, unless it is very late or its NAT port was taken.
                let is_late = attempt.tries.last_at > closing + timeouts::TCP_LAST_ACK;
                let closing = Some(closing).filter(|_| is_late || call.is_outbound())?;
                let life = Span::new(closing, attempt.tries.first_at + timeouts::TCP_CLOSED);
                self.facts.lost_last_ack(call, life)
            }),
        };
        // While one VM calls one server a thousand times per second, no NAT can leave each public
        // port unused for the server's minute of TIME_WAIT. TCP then recovers in one round trip,
        // and only that round trip is excused.
        let has_recovered = attempt.met_time_wait && retried.or(failed).is_none();
        let excuse = excuse
            .or(is_lost.then_some(Excuse::HostFault))
            .or(has_recovered.then_some(Excuse::TimeWait));
        if attempt.offered {
            self.score(attempt, excuse);
        }
        let describe = || self.facts.describe(call, caller_port, span);
        match (excuse, failed, retried) {
            (None, Some(turn), _) if !self.facts.floods(call, span) => {
                self.stats.violate(Violation::WronglyDropped, || {
                    format!("{}: its {turn:?} never got an answer", describe())
                });
                self.locate(Violation::WronglyDropped, call, span);
            }
            (None, _, Some(turn)) => {
                self.stats.retried.add(|| format!("{}: its {turn:?} was sent again", describe()));
            }
            _ => {}
        }
    }

    fn score(&mut self, attempt: &Attempt, excuse: Option<Excuse>) {
        let scheduled = attempt.span.from;
        let first_try = attempt.retried.is_none() && attempt.failed.is_none();
        let setup = attempt.replied.map_or(GIVE_UP, |replied| replied - scheduled);
        self.count(scheduled, |counts| {
            counts.allowed += 1;
            counts.completed += u64::from(attempt.failed.is_none());
            if excuse.is_some() {
                return counts.excused += 1;
            }
            counts.first_try += u64::from(first_try);
            counts.setup.record(setup.max(0) as u64);
        });
        if scheduled < self.world.warm_at {
            return;
        }
        if let Some(excuse) = excuse {
            *self.stats.excuses.entry(excuse).or_default() += 1;
        } else if let Some(vm) = attempt.call.vms().next() {
            self.stats.tenants.entry(self.world.plan.vm(vm).tenant).or_default().count(first_try);
            if !first_try {
                for host in self.facts.hosts(&attempt.call, Span::at(scheduled)) {
                    *self.stats.retried_by_host.entry(host).or_default() += 1;
                }
            }
        }
    }

    pub(super) fn judge_wait(&mut self, wait: &Wait) {
        let &Wait { ref call, caller_port, span, last_answer, turn, answered, .. } = wait;
        let life = Span::new(last_answer, span.until);
        if self.is_broken(wait, life) {
            let is_new = self.stats.violate_once(
                Violation::BrokenConnections,
                (call.caller, caller_port, call.dialled),
                || {
                    let how = if answered { "a late answer" } else { "no answer" };
                    let connection = self.facts.describe(call, caller_port, span);
                    let worked = last_answer as f64 / 1e6;
                    format!("{connection}: its {turn:?} got {how}; it last worked at {worked:.3} s")
                },
            );
            if is_new {
                self.locate(Violation::BrokenConnections, call, span);
            }
        }
        if !wait.standing || span.from < self.world.warm_at {
            return;
        }
        let excuse =
            self.facts.excuse(call, span).or_else(|| self.facts.change_explains(call, life));
        let excuse = excuse.or(self.facts.lost_disk(call, life).then_some(Excuse::HostFault));
        let gap = (span.until - span.from).max(0) as u64;
        match excuse {
            None => {
                self.stats.standing_gap.record(gap);
                if !self.facts.floods(call, span) {
                    self.stats.standing.count(answered && !wait.retried);
                }
            }
            Some(why) if answered => self.stats.excused_gap.entry(why).or_default().record(gap),
            Some(_) => {}
        }
    }

    /// A connection has had an answer after a host had reset it. A real guest would have lost it.
    pub fn wrong_reset(&mut self, call: &Call, caller_port: u16, now: Time) {
        let cause = (call.caller, caller_port, call.dialled);
        self.stats.violate_once(Violation::BrokenConnections, cause, || {
            let connection = self.facts.describe(call, caller_port, Span::at(now));
            format!("{connection}: it was reset, although it still worked")
        });
    }

    /// The 3 s of silence are counted from a transmission, so that a guest's own back-off is not
    /// blamed on Meshgate. Every transmission is tried as the start, so that a fault does not
    /// excuse a silence that comes after it.
    fn is_broken(&self, wait: &Wait, life: Span) -> bool {
        let (facts, call) = (&self.facts, &wait.call);
        let silences = TRANSMISSIONS.map(|after| wait.asked + after).into_iter();
        let mut silences = silences.map(|sent| Span::new(sent, sent + SILENCE_LIMIT));
        let is_unexplained = |silence: Span| {
            let paused: Time = facts.pauses(call).map(|pause| pause.overlap(silence)).sum();
            // By now the guest has backed off to less than one transmission in 3 s, so a single
            // permitted drop would look like 3 s of silence.
            let is_one_drop = silence.from - wait.asked >= SILENCE_LIMIT
                && facts.may_lack_old_move(call, silence.from);
            paused < SILENCE_LIMIT / 2
                && !is_one_drop
                && facts.fault_explains(call, life, silence, wait.tries).is_none()
        };
        silences.any(|silence| silence.until <= life.until && is_unexplained(silence))
            && facts.change_explains(call, life).is_none()
            && !facts.lost_disk(call, life)
    }

    pub(super) fn judge_check(&mut self, &Check { ref call, span, passed }: &Check) {
        let is_permitted = match passed {
            true => self.facts.may_allow(call, span),
            false => self.facts.excuse(call, span).is_some() || self.facts.floods(call, span),
        };
        if !is_permitted {
            self.stats.violate(Violation::AppliedLate, || {
                let outcome = if passed { "still passed" } else { "still failed" };
                format!("{}: probes {outcome} after 3 s", self.facts.describe(call, 0, span))
            });
            self.locate(
                Violation::AppliedLate,
                call,
                Span { from: span.from - super::APPLY_LIMIT, ..span },
            );
        }
    }
}
