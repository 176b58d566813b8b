//! A host's ports take turns to ask each gateway. See journal/asking-in-turns.md.
//!
//! After a power cut every port of the fleet has a question for every gateway. A host has one such question under way
//! to each, and sends the next when that is answered. So the gateways set the pace, and a silent one is asked once a
//! second by each host, however many ports that has.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use meshgate_model::HostId;

use crate::{
    conntrack::PortIndex,
    time::{Millis, Time},
};

/// The least and the most time for which a turn lasts without an answer.
const TURN: (Millis, Millis) = (Millis(20), Millis(1_000));

/// Only gateways that owe an answer, or that a port waits for, have a line.
#[derive(Debug, Default)]
pub struct Turns(BTreeMap<HostId, Line>);

#[derive(Debug)]
struct Line {
    /// The port that has the turn, or had the last.
    holder: PortIndex,
    state: State,
    waiting: BTreeSet<PortIndex>,
    /// It follows the gateway's round trip, and doubles after each turn without an answer.
    length: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// The holder may ask, if it still wants to.
    Offered,
    Asked(Time),
    Answered,
}

impl Turns {
    /// Whether a port may ask now. If not, [`offer`](Self::offer) will name it.
    pub fn take(&mut self, gateway: HostId, port: PortIndex, now: Time) -> bool {
        let new =
            || Line { holder: port, state: State::Offered, waiting: [].into(), length: TURN.0 };
        let line = self.0.entry(gateway).or_insert_with(new);
        let is_offered = (line.holder, line.state) == (port, State::Offered);
        let may_ask = is_offered || line.waiting.is_empty() && line.end_turn(now);
        match may_ask {
            true => (line.holder, line.state) = (port, State::Asked(now)),
            false => drop(line.waiting.insert(port)),
        }
        may_ask
    }

    /// A gateway has answered a port. An answer to an earlier turn starts no other, or each timeout would add one for good.
    pub fn hear(&mut self, gateway: HostId, port: PortIndex, now: Time) {
        let Some(line) = self.0.get_mut(&gateway).filter(|it| it.holder == port) else { return };
        let State::Asked(at) = line.state else { return };
        let length = (now.since(at) * 2).max(Millis(line.length.0 / 2));
        (line.state, line.length) = (State::Answered, length.clamp(TURN.0, TURN.1));
        if line.waiting.is_empty() {
            self.0.remove(&gateway);
        }
    }

    /// The next port whose turn has come. Reconcile it, and then ask again.
    pub fn offer(&mut self, now: Time) -> Option<PortIndex> {
        let mut lines = self.0.values_mut().filter(|it| !it.waiting.is_empty());
        let line = lines.find_map(|it| it.end_turn(now).then_some(it))?;
        let later = line.waiting.range((Bound::Excluded(line.holder), Bound::Unbounded));
        let next = *later.chain(&line.waiting).next()?;
        line.waiting.remove(&next);
        (line.holder, line.state) = (next, State::Offered);
        Some(next)
    }

    /// When [`offer`](Self::offer) next names a port, unless an answer comes first.
    pub fn due(&self) -> Time {
        let awaited = self.0.values().filter(|it| !it.waiting.is_empty());
        awaited.map(Line::ends_at).min().unwrap_or(Time::NEVER)
    }
}

impl Line {
    fn ends_at(&self) -> Time {
        if let State::Asked(at) = self.state { at + self.length } else { Time::ZERO }
    }

    /// Whether the turn is over. Another must then begin.
    fn end_turn(&mut self, now: Time) -> bool {
        let is_over = self.ends_at() <= now;
        if is_over && matches!(self.state, State::Asked(_)) {
            self.length = (self.length * 2).min(TURN.1);
        }
        is_over
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GATEWAY: HostId = HostId(1);

    /// Who asks at which millisecond, if ten ports do until they are answered. The gateway ignores the first port.
    fn questions(round_trip: u64) -> Vec<(u64, u16)> {
        let (mut turns, mut asked) = (Turns::default(), Vec::new());
        let mut unanswered = BTreeSet::from_iter(0..10);
        for now in 0..4_000 {
            for &(_, port) in
                asked.iter().filter(|it: &&(u64, u16)| it.0 + round_trip == now && it.1 != 0)
            {
                unanswered.remove(&port);
                turns.hear(GATEWAY, PortIndex(port), Time(now));
            }
            let mut ask = |turns: &mut Turns, port| {
                if unanswered.contains(&port) && turns.take(GATEWAY, PortIndex(port), Time(now)) {
                    asked.push((now, port));
                }
            };
            while let Some(port) = turns.offer(Time(now)) {
                ask(&mut turns, port.0);
            }
            (0..10).for_each(|port| ask(&mut turns, port));
        }
        asked
    }

    #[test]
    fn a_port_that_gets_no_answer_holds_the_others_up_for_one_turn() {
        let expected = [(0, 0)].into_iter().chain((1..10).map(|n| (18 + 2 * u64::from(n), n)));
        assert_eq!(questions(2)[..10], Vec::from_iter(expected));
    }

    #[test]
    fn a_slow_gateway_is_asked_each_question_once() {
        let others = questions(300).into_iter().map(|it| it.1).filter(|&port| port != 0);
        assert_eq!(Vec::from_iter(others), Vec::from_iter(1..10));
    }
}
