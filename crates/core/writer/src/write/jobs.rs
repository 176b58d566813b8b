//! The writes that wait in one tenant's queue: moves first, then revocations, and otherwise in the order of arrival.

use std::{collections::VecDeque, mem, time::Duration};

use super::Write;
use crate::global::Fact;

/// How much later than another write a revocation may have come, and still go before it.
const MAX_LEAD: Duration = Duration::from_secs(2);

/// Which of a tenant's waiting writes may go into its next transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Only the moves.
    Moves,
    /// Any.
    All,
}

pub(super) struct Job<T> {
    pub write: Write,
    /// Taken when the job is answered.
    pub client: Option<T>,
    pub came: Duration,
    pub confirmed: bool,
    /// A conflict that a host may be about to end is not yet its answer.
    pub is_patient: bool,
    /// Its batch was too large for the store, so it is tried in a transaction of its own.
    pub alone: bool,
    /// What its last decision relied on, and the value that each had.
    pub relied_on: Vec<(Fact, Option<u64>)>,
    /// The first of those that another tenant's write has changed under it. It shares a transaction only with its like.
    pub contested: Option<Fact>,
}

pub(super) struct Jobs<T> {
    moves: VecDeque<Job<T>>,
    revocations: VecDeque<Job<T>>,
    others: VecDeque<Job<T>>,
}

impl<T> Jobs<T> {
    pub fn new() -> Self {
        Self { moves: VecDeque::new(), revocations: VecDeque::new(), others: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.moves.is_empty() && self.revocations.is_empty() && self.others.is_empty()
    }

    pub fn len(&self) -> usize {
        self.moves.len() + self.revocations.len() + self.others.len()
    }

    pub fn has_moves(&self) -> bool {
        !self.moves.is_empty()
    }

    pub fn push_back(&mut self, job: Job<T>) {
        self.lane(&job).push_back(job);
    }

    /// Behind all others, even if it is a move.
    pub fn push_last(&mut self, job: Job<T>) {
        self.others.push_back(job);
    }

    pub fn push_front(&mut self, job: Job<T>) {
        self.lane(&job).push_front(job);
    }

    pub fn pop_front_if(
        &mut self,
        scope: Scope,
        fits: impl FnOnce(&mut Job<T>) -> bool,
    ) -> Option<Job<T>> {
        if self.has_moves() || scope == Scope::Moves {
            return self.moves.pop_front_if(fits);
        }
        // Those that came long after another write do not pass it, or a flood of them would starve it.
        let is_due =
            |job: &Job<T>| self.others.front().is_none_or(|it| job.came < it.came + MAX_LEAD);
        let is_revocation = self.revocations.front().is_some_and(is_due);
        if is_revocation { &mut self.revocations } else { &mut self.others }.pop_front_if(fits)
    }

    pub fn extract(&mut self, is_wanted: impl Fn(&Job<T>) -> bool) -> Vec<Job<T>> {
        let Self { moves, revocations, others } = mem::replace(self, Self::new());
        let all = moves.into_iter().chain(revocations).chain(others);
        let (wanted, rest): (Vec<_>, Vec<_>) = all.partition(is_wanted);
        rest.into_iter().for_each(|job| self.push_back(job));
        wanted
    }

    fn lane(&mut self, job: &Job<T>) -> &mut VecDeque<Job<T>> {
        match &job.write.work {
            work if work.is_move() => &mut self.moves,
            work if work.may_revoke() => &mut self.revocations,
            _ => &mut self.others,
        }
    }
}
