//! A host's ports take turns to ask each gateway. See journal/asking-in-turns.md.
//!
//! After a power cut every port of the fleet has a question for every gateway. A host has one message under way
//! to each, and sends the next when that is answered. So the gateways set the pace, and a silent one is asked once a
//! second by each host, however many ports that has. One message has the questions of several ports of a tenant.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Bound,
};

use meshgate_model::{HostId, Id, TenantId};
use meshgate_wire::peer::{MAX_QUERIES, Query};

use crate::{
    conntrack::PortIndex,
    time::{Millis, Time},
};

/// The least and the most time for which a turn lasts without an answer.
const TURN: (Millis, Millis) = (Millis(20), Millis(1_000));

/// A gateway that has answered none of this host's questions for so long may be dead. A guest repeats its SYN later.
const PATIENCE: Millis = Millis(500);

/// Each gateway that has ever been asked has a line.
#[derive(Debug, Default)]
pub struct Turns(BTreeMap<HostId, Line>);

/// A port that has a question.
#[derive(Clone, Copy, Debug)]
pub struct Applicant {
    pub tenant: TenantId,
    pub index: PortIndex,
    /// Its guest's packets wait for the answer.
    pub is_awaited: bool,
}

/// What a port is to do with its question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Keep it, until an [`Offer`] names the port.
    Wait,
    /// Send it.
    Alone,
    /// Nothing: it leaves with the others of the offer.
    Shared,
}

/// Reconcile these ports, and then [close it](Turns::close_offer).
#[derive(Debug)]
pub struct Offer {
    pub gateway: HostId,
    pub tenant: TenantId,
    pub ports: Vec<PortIndex>,
}

#[derive(Debug, Default)]
struct Line {
    /// The ports that have the turn, or had the last.
    holders: Vec<PortIndex>,
    state: State,
    /// The idle ports, and the awaited ones. They take every other turn, so that neither starves.
    waiting: [Round; 2],
    was_awaited: bool,
    /// It follows the gateway's round trip, and doubles after each turn without an answer.
    length: Millis,
    /// The gateway has said so since the last turn without an answer. It may be rolled back at any time.
    reads_many: bool,
    /// When it was first asked since its last answer.
    silent_since: Option<Time>,
}

#[derive(Debug, Default)]
enum State {
    /// The holders may ask, if they still want to. Those are their questions so far.
    Offered(Vec<(Id, Query)>),
    Asked(Time),
    #[default]
    Over,
}

#[derive(Debug, Default)]
struct Round {
    ports: BTreeSet<(TenantId, PortIndex)>,
    last: (TenantId, PortIndex),
}

impl Turns {
    /// Whether the port `id` may ask that now.
    pub fn take(
        &mut self,
        gateway: HostId,
        asker: Applicant,
        (id, query): (Id, Query),
        now: Time,
    ) -> Turn {
        let line =
            self.0.entry(gateway).or_insert_with(|| Line { length: TURN.0, ..Line::default() });
        match &mut line.state {
            State::Offered(all)
                if line.holders.contains(&asker.index) && all.iter().all(|it| it.0 != id) =>
            {
                all.push((id, query));
                return Turn::Shared;
            }
            State::Offered(_) => {}
            // Nobody has asked for long, so its silence says nothing about today.
            State::Asked(at) if now > *at + TURN.1 * 2 => line.silent_since = None,
            State::Asked(_) | State::Over => {}
        }
        if !line.has_waiting() && line.end_turn(now) {
            line.holders = vec![asker.index];
            line.begin_turn(now);
            return Turn::Alone;
        }
        let (port, own) = ((asker.tenant, asker.index), usize::from(asker.is_awaited));
        line.waiting[1 - own].ports.remove(&port);
        line.waiting[own].ports.insert(port);
        Turn::Wait
    }

    /// A gateway has answered a port. An answer to an earlier turn starts no other, or each timeout would add one for good.
    pub fn hear(&mut self, gateway: HostId, port: PortIndex, reads_many: bool, now: Time) {
        let Some(line) = self.0.get_mut(&gateway) else { return };
        (line.reads_many, line.silent_since) = (reads_many, None);
        if let State::Asked(at) = line.state
            && line.holders.contains(&port)
        {
            let length = (now.since(at) * 2).max(Millis(line.length.0 / 2));
            (line.state, line.length) = (State::Over, length.clamp(TURN.0, TURN.1));
        }
    }

    /// From when on a gateway counts as silent, unless it answers first.
    pub fn silent_at(&self, gateway: HostId, now: Time) -> Time {
        self.0.get(&gateway).and_then(|it| it.silent_since).unwrap_or(now) + PATIENCE
    }

    /// The next ports whose turn has come.
    pub fn offer(&mut self, now: Time) -> Option<Offer> {
        let mut lines = self.0.iter_mut().filter(|it| it.1.has_waiting());
        let (&gateway, line) = lines.find_map(|it| it.1.end_turn(now).then_some(it))?;
        let [has_idle, has_awaited] = line.waiting.each_ref().map(|it| !it.ports.is_empty());
        line.was_awaited = has_awaited && !(has_idle && line.was_awaited);
        let most = if line.reads_many { MAX_QUERIES } else { 1 };
        let (tenant, ports) = line.waiting[usize::from(line.was_awaited)].next(most)?;
        (line.holders, line.state) = (ports.clone(), State::Offered(Vec::new()));
        Some(Offer { gateway, tenant, ports })
    }

    /// The questions that the offer's ports have had. Send them in one message.
    pub fn close_offer(&mut self, gateway: HostId, now: Time) -> Vec<(Id, Query)> {
        let Some(line) = self.0.get_mut(&gateway) else { return Vec::new() };
        let State::Offered(queries) = mem::take(&mut line.state) else { return Vec::new() };
        if !queries.is_empty() {
            line.begin_turn(now);
        }
        queries
    }

    /// When [`offer`](Self::offer) next names a port, unless an answer comes first.
    pub fn due(&self) -> Time {
        let awaited = self.0.values().filter(|it| it.has_waiting());
        awaited.map(Line::ends_at).min().unwrap_or(Time::NEVER)
    }
}

impl Line {
    fn has_waiting(&self) -> bool {
        self.waiting.iter().any(|it| !it.ports.is_empty())
    }

    fn ends_at(&self) -> Time {
        match self.state {
            State::Offered(_) => Time::NEVER,
            State::Asked(at) => at + self.length,
            State::Over => Time::ZERO,
        }
    }

    fn begin_turn(&mut self, now: Time) {
        self.state = State::Asked(now);
        self.silent_since.get_or_insert(now);
    }

    /// Whether the turn is over. Another must then begin.
    fn end_turn(&mut self, now: Time) -> bool {
        let is_over = self.ends_at() <= now;
        if is_over && matches!(self.state, State::Asked(_)) {
            (self.length, self.reads_many) = ((self.length * 2).min(TURN.1), false);
        }
        is_over
    }
}

impl Round {
    /// Takes out the next port, and up to `most` in all of its tenant.
    fn next(&mut self, most: usize) -> Option<(TenantId, Vec<PortIndex>)> {
        let later = self.ports.range((Bound::Excluded(self.last), Bound::Unbounded));
        let first @ (tenant, _) = *later.chain(&self.ports).next()?;
        let own = self.ports.extract_if(first..=(tenant, PortIndex(u16::MAX)), |_| true);
        let ports = Vec::from_iter(own.take(most).map(|it| it.1));
        self.last = (tenant, *ports.last()?);
        Some((tenant, ports))
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Generation, Life};

    use super::*;

    const GATEWAY: HostId = HostId(1);

    #[derive(Clone, Copy)]
    struct Site {
        round_trip: u64,
        ports: u16,
        reads_many: bool,
        awaited: Option<u16>,
    }

    const OLD: Site = Site { round_trip: 2, ports: 10, reads_many: false, awaited: None };

    /// Who asks at which millisecond, if all ports do until they are answered. The gateway ignores the first port.
    /// Each hundred are a tenant's.
    fn questions(site: Site) -> Vec<(u64, u16)> {
        let (mut turns, mut asked) = (Turns::default(), Vec::new());
        let mut unanswered = BTreeSet::from_iter(0..site.ports);
        let (generation, life, term) = (Generation(1), Life::UNKNOWN, Id(0));
        let scope = Default::default();
        let query =
            Query { generation, round: 0, after: None, life, term, scope, reads_ports: true };
        for now in 0..4_000 {
            let is_answered = |it: &&(u64, u16)| it.0 + site.round_trip == now && it.1 != 0;
            for &(_, port) in asked.iter().filter(is_answered) {
                unanswered.remove(&port);
                turns.hear(GATEWAY, PortIndex(port), site.reads_many, Time(now));
            }
            let mut ask = |turns: &mut Turns, port: u16| {
                let (tenant, index) = (TenantId(u64::from(port / 100)), PortIndex(port));
                let asker = Applicant { tenant, index, is_awaited: site.awaited == Some(port) };
                if unanswered.contains(&port)
                    && turns.take(GATEWAY, asker, (Id(port.into()), query), Time(now)) != Turn::Wait
                {
                    asked.push((now, port));
                }
            };
            while let Some(offer) = turns.offer(Time(now)) {
                offer.ports.iter().for_each(|port| ask(&mut turns, port.0));
                turns.close_offer(GATEWAY, Time(now));
            }
            (0..site.ports).for_each(|port| ask(&mut turns, port));
        }
        asked
    }

    #[test]
    fn a_port_that_gets_no_answer_holds_the_others_up_for_one_turn() {
        let expected = [(0, 0)].into_iter().chain((1..10).map(|n| (18 + 2 * u64::from(n), n)));
        assert_eq!(questions(OLD)[..10], Vec::from_iter(expected));
    }

    #[test]
    fn a_slow_gateway_is_asked_each_question_once() {
        let all = questions(Site { round_trip: 300, ..OLD });
        let others = all.into_iter().map(|it| it.1).filter(|&port| port != 0);
        assert_eq!(Vec::from_iter(others), Vec::from_iter(1..10));
    }

    #[test]
    fn a_port_whose_guest_is_sending_goes_first() {
        assert_eq!(questions(Site { awaited: Some(7), ..OLD })[1], (20, 7));
    }

    #[test]
    fn a_tenants_ports_share_a_turn_once_the_gateway_has_said_that_it_reads_such_messages() {
        let all = questions(Site { ports: 200, reads_many: true, ..OLD });
        let turns = Vec::from_iter(all[..200].chunk_by(|a, b| a.0 == b.0));
        assert!(turns.iter().all(|it| it.iter().all(|port| port.1 / 100 == it[0].1 / 100)));
        let sizes = Vec::from_iter(turns.iter().map(|it| it.len()));
        assert_eq!(sizes, [&[1, 1][..], &[MAX_QUERIES; 14], &[2]].concat());
    }
}
