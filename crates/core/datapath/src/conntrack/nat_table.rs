//! What is known about the translations of one run of a guest.
//!
//! The rules are those of `docs/internals/nat-state.md`, and `crates/lab/modelcheck` checks them.
//! Change no clause here without changing the model first.

use std::num::NonZeroU32;

use meshgate_model::{Epoch, Id, Life, Run, RunName, Start, Term, Version};
use meshgate_schema::Schema;

use super::{Coverage, Flow, Parent, Past, RunTag};
use crate::{time::Time, timeouts::WHOLE_AFTER};

/// One run's table, without its flows. Those are the ones that [belong to a run](Flow::belongs_to_run).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct NatTable {
    /// The id in the run's name, or [`UNNAMED`].
    #[schema(1)]
    pub run: u64,
    #[schema(2)]
    pub life: Life,
    /// `None` if the run ended before the agent attached to it.
    #[schema(3)]
    pub device: Option<NonZeroU32>,
    /// The port's frames come from this run.
    #[schema(4)]
    pub is_attached: bool,
    /// The guest has booted in this run, or has sent a frame in it.
    #[schema(5)]
    pub has_met_guest: bool,
    /// The last child that has asked for it.
    #[schema(6)]
    pub child: Option<u64>,
    /// It does not change, and serves nothing, until its guest speaks here again.
    #[schema(7)]
    pub is_frozen: bool,
    #[schema(8)]
    pub past: Past,
    /// When it got its term or its port came back from another host, by this host's clock. Zero if no guest has used the port before.
    #[schema(9)]
    pub term_since: Time,
    /// When any flow of datagrams that it lacks will have expired, by the machine's clock.
    #[schema(10)]
    pub whole_at: Option<Time>,
    /// The run began with a boot.
    #[schema(11)]
    pub is_booted: bool,
    /// It has taken a table before its guest came, and has yet to serve.
    #[schema(12)]
    pub is_early: bool,
}

/// In place of a run's id, for a guest that has run since before its host took reports of runs.
pub const UNNAMED: u64 = 0;

/// Rules 3 and 5, for the [`Past`] that a table has or is handed.
pub trait PastRules: Sized {
    /// Rule 5: under any term but the very next, datagrams may have left that neither table has.
    fn takes_datagrams_of(&self, parent: &Self) -> bool;

    /// Rule 3, once all the flows that it may take are in its table.
    fn inherit(&mut self, parent: &Self);

    /// Whether it knows every TCP connection on the active ranges of a port whose config has this term.
    /// Not on those from before its own term: its own flows have taken the place of any with the same sockets.
    fn knows_active_ranges(&self, latest: Term) -> bool;
}

impl PastRules for Past {
    fn takes_datagrams_of(&self, parent: &Self) -> bool {
        let is_next = self.term.is_none() || self.follows == parent.term;
        is_next && !self.has_forgotten && parent.datagrams >= Coverage::Partial
    }

    fn inherit(&mut self, parent: &Self) {
        if self.takes_datagrams_of(parent) {
            self.datagrams = self.datagrams.max(parent.datagrams);
        }
        if self.term.is_none() {
            (self.term, self.follows) = (parent.term, parent.follows);
        }
        self.lacks = parent.lacks;
        self.is_complete |= parent.is_complete;
        self.has_forgotten |= parent.has_forgotten;
    }

    fn knows_active_ranges(&self, latest: Term) -> bool {
        self.is_complete && self.term <= Some(latest.number)
            || self.term == Some(latest.number) && latest.number != Id(0)
    }
}

impl NatTable {
    /// Rules 1 and 2.
    pub fn of(Run { name, start }: Run) -> Self {
        let past = match start {
            Start::Booted => Past::BOOT,
            Start::From(parent) => {
                let lacks = Some(Parent { host: parent.host, run: parent.id, child: name.id });
                Past { lacks, ..Past::default() }
            }
            Start::Unknown | Start::Unreported => Past::default(),
        };
        let is_booted = start == Start::Booted;
        Self {
            run: name.id,
            life: Self::life_of(name),
            past,
            is_booted,
            has_met_guest: is_booted,
            ..Self::default()
        }
    }

    pub fn life_of(name: RunName) -> Life {
        if name.life == Life::UNNAMED { Life::UNKNOWN } else { name.life }
    }

    /// Whether its guest runs here, as far as this host can know. Only then is it used, or added to.
    pub fn is_serving(&self) -> bool {
        self.is_attached && self.has_met_guest && !self.is_frozen
    }

    /// Whether its guest has run in no later table, as far as this host knows, and it has lost nothing [`term_since`](Self::term_since).
    pub fn is_latest(&self) -> bool {
        self.has_met_guest
            && !self.is_frozen
            && self.run != UNNAMED
            && self.past.datagrams >= Coverage::Partial
    }

    /// Whether its guest has booted so lately that flows of the last life may be alive, which this host may lack.
    pub fn may_lack_last_life(&self, now: Time) -> bool {
        self.is_booted
            && self.past == Past::BOOT
            && self.term_since != Time::ZERO
            && now < self.term_since + WHOLE_AFTER
    }

    /// Whether it has named its parent, and its guest has yet to send a frame. A paused one never does.
    pub fn awaits_guest(&self) -> bool {
        let has_parent = self.past.lacks.is_some_and(|it| it.run != UNNAMED);
        self.is_attached && !self.has_met_guest && !self.is_frozen && (has_parent || self.is_early)
    }

    /// Rule 8: whether a flow is from before a time in which the guest may have run elsewhere.
    #[inline]
    pub fn doubts(&self, flow: &Flow) -> bool {
        self.past.datagrams == Coverage::Presumed
            && flow.belongs_to_run()
            && flow.run != RunTag::of(self.run)
    }

    /// Whether another table of its life has drawn a later term, and so may have had the guest.
    pub fn is_overtaken(&self, latest: Term) -> bool {
        latest.life == self.life && self.past.term.is_some_and(|own| own < latest.number)
    }

    /// Rule 5, for config of that epoch with that term.
    pub fn needs_term(&self, latest: Term, epoch: Epoch) -> bool {
        let is_ahead = |own: Id| own > latest.number && Version(own.0).epoch() >= epoch;
        self.past.datagrams == Coverage::Barred
            || self.is_overtaken(latest)
            || !self.past.knows_active_ranges(latest) && !self.past.term.is_some_and(is_ahead)
    }

    /// Rule 5. Its flows of datagrams must be gone, unless it `follows` the table's own.
    pub fn begin_term(&mut self, number: Id, follows: Option<Id>, now: Time) {
        (self.past.term, self.past.follows) = (Some(number), follows);
        if self.past.datagrams == Coverage::Barred {
            (self.past.datagrams, self.term_since) = (Coverage::Partial, now);
        }
    }

    /// Rule 4. The flows themselves must go next.
    pub fn forget_datagrams(&mut self) {
        (self.past.datagrams, self.past.has_forgotten) = (Coverage::Barred, true);
        self.whole_at = None;
    }

    /// What is left of it without its flows. They were later than any earlier table's, so it takes none.
    /// But one whose guest has yet to come has had no flows.
    #[must_use]
    pub fn lost(self) -> Self {
        let lacks = self.past.lacks.filter(|_| !self.has_met_guest);
        Self { past: Past { lacks, ..Past::default() }, whole_at: None, ..self }
    }
}
