//! The writes that wait in one tenant's queue: moves first, and otherwise in the order of arrival.

use std::{collections::VecDeque, mem, time::Duration};

use super::Write;
use crate::global::Fact;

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
    others: VecDeque<Job<T>>,
}

impl<T> Jobs<T> {
    pub fn new() -> Self {
        Self { moves: VecDeque::new(), others: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.moves.is_empty() && self.others.is_empty()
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
        let only_moves = self.has_moves() || scope == Scope::Moves;
        if only_moves { &mut self.moves } else { &mut self.others }.pop_front_if(fits)
    }

    pub fn extract(&mut self, is_wanted: impl Fn(&Job<T>) -> bool) -> Vec<Job<T>> {
        let all = mem::take(&mut self.moves).into_iter().chain(mem::take(&mut self.others));
        let (wanted, rest): (Vec<_>, Vec<_>) = all.partition(is_wanted);
        rest.into_iter().for_each(|job| self.push_back(job));
        wanted
    }

    fn lane(&mut self, job: &Job<T>) -> &mut VecDeque<Job<T>> {
        if job.write.work.is_move() { &mut self.moves } else { &mut self.others }
    }
}
