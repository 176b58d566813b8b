//! A host resets only a connection that is lost, and never one whose state is late.
//!
//! Guests here ignore such a reset, and go on sending. So one that came too early shows: a later segment gets through.

use std::collections::BTreeMap;

use meshgate_sync::timing::Now;

use super::{Verdict, require};
use crate::workload::{Connection, History, Party, Reset, Sent, Side, Step};

/// When each connection's client and server first got one.
#[derive(Default)]
pub struct Resets(BTreeMap<(usize, usize), Now>);

impl Resets {
    /// Returns whether that party has an end which would take it.
    pub fn delivered(&mut self, party: Party, reset: Reset, all: &[Connection], now: Now) -> bool {
        let mut is_taken = false;
        for (index, connection) in all.iter().enumerate().filter(|it| reset.has_number_of(it.1)) {
            let client = (connection.client, connection.from, connection.to);
            let server = connection.callee.map(|it| (it.party, it.to, it.from));
            for (side, end) in [(Side::Client, Some(client)), (Side::Server, server)] {
                if end == Some((party, reset.to, reset.from)) {
                    self.0.entry((index, side as usize)).or_insert(now);
                    is_taken = true;
                }
            }
        }
        is_taken
    }

    /// One that no socket takes must still answer a segment of a connection, and reach the project of its end.
    pub fn check_known(
        party: Party,
        reset: Reset,
        (all, history): (&[Connection], &History),
    ) -> Verdict {
        let project = |party: Party| party.map(|vm| history.project_of(vm));
        let is_answer = |it: &Connection| {
            let server = it.callee.map(|it| (it.party, it.to, it.from));
            let mut ends = [Some((it.client, it.from, it.to)), server].into_iter().flatten();
            reset.has_number_of(it)
                && ends.any(|(end, own, other)| {
                    (project(end), own, other) == (project(party), reset.to, reset.from)
                })
        };
        require!(
            all.iter().any(is_answer),
            "leak",
            "{party:?} got {reset:?}, of no connection of its own"
        );
        Ok(())
    }

    /// A packet has reached the other end of its connection.
    pub fn arrived(&self, sent: Sent, connection: &Connection) -> Verdict {
        let reset_at = self.0.get(&(sent.connection, sent.side as usize));
        let has_gone_on = sent.step == Step::Data && reset_at.is_some_and(|&at| at <= sent.at);
        require!(
            !has_gone_on,
            "early-reset",
            "{sent:?} arrived after a reset at {reset_at:?} in {connection:?}"
        );
        Ok(())
    }
}
