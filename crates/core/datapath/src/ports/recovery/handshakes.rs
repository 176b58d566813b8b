//! After a loss: the TCP handshakes that were unfinished, so that a repeated SYN keeps its public port.
//!
//! Only a guest that sends can repeat one, so an idle port asks nobody. Its first SYN waits for the gateways that answer.

use meshgate_model::{HostId, Port};
use meshgate_wire::peer::{Report, Scope};

use super::{
    queries::{Asker, Queries},
    recall,
};
use crate::{
    ports::effects::{Context, Effect},
    time::{Millis, Time},
    timeouts::TCP_TRANSITORY,
};

/// No SYN waits longer for a gateway that answers other ports, as one that lacks this port's tenant does.
const LONGEST_WAIT: Millis = Millis(2_000);

#[derive(Debug, Default)]
pub struct Handshakes {
    /// The run that has last had a loss.
    run: Option<u64>,
    /// By then the gateways have forgotten them.
    until: Time,
    state: State,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    Known,
    Unasked,
    /// Since then.
    Awaited(Box<Queries>, Time),
    /// Only silent gateways have yet to report.
    Overdue(Box<Queries>),
}

impl Handshakes {
    /// Whether a SYN that would take a source NAT port may be a repeat, which has one.
    pub fn are_awaited(&self, now: Time) -> bool {
        matches!(self.state, State::Unasked | State::Awaited(..)) && now < self.until
    }

    pub fn on_report(&mut self, from: HostId, report: &Report, now: Time) {
        if let State::Awaited(queries, _) | State::Overdue(queries) = &mut self.state {
            queries.receive(from, report.clone(), now);
        }
    }

    /// For an active port.
    pub fn poll(&mut self, expects_parent: bool, is_awaited: bool, cx: &mut Context) {
        let Some(table) = cx.serving().filter(|_| cx.config.is_some_and(Port::is_public)) else {
            return *self = Self::default();
        };
        let now = cx.host.now;
        if self.run != Some(table.run) {
            // A young term may follow a loss that an earlier process, or the last host, has not asked about.
            let lost_at = match table.past.term {
                Some(_) => (!table.past.is_complete).then_some(table.term_since),
                None => (cx.is_activated() && !expects_parent).then_some(now),
            };
            *self = lost_at.map_or_else(Self::default, |at| Self {
                run: Some(table.run),
                until: at + TCP_TRANSITORY,
                state: State::Unasked,
            });
        }
        self.state = match std::mem::take(&mut self.state) {
            _ if now >= self.until => State::Known,
            State::Unasked if is_awaited => {
                let queries =
                    Queries::new(Asker::about(Scope::Handshakes, cx), cx.host.nonces.draw());
                ask(queries.into(), Some(now), cx)
            }
            State::Awaited(queries, since) => ask(queries, Some(since), cx),
            State::Overdue(queries) => ask(queries, None, cx),
            state => state,
        };
    }
}

fn ask(mut queries: Box<Queries>, awaited_since: Option<Time>, cx: &mut Context) -> State {
    let now = cx.host.now;
    recall(queries.take_young(cx.index), cx);
    if queries.is_answered() {
        return State::Known;
    }
    queries.poll(awaited_since.is_some(), cx);
    cx.emit(Effect::WakeAt(queries.due(now)));
    let Some(since) = awaited_since else { return State::Overdue(queries) };
    let end = queries.rest_are_silent_at(cx.host.turns, now).min(since + LONGEST_WAIT);
    if now >= end {
        return State::Overdue(queries);
    }
    cx.emit(Effect::WakeAt(end));
    State::Awaited(queries, since)
}
