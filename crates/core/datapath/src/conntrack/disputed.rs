//! Tuples on which two sources disagree. Nobody picks between them: the flows are dropped, and their
//! tuples are given to no new flow, until all of them would have timed out.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_wire::packet::FlowKey;

use super::{Flow, Side};
use crate::time::{Millis, Time};

const SIDES: [Side; 2] = [Side::Vm, Side::Peer];

#[derive(Debug, Default)]
pub struct DisputedTuples {
    /// By what one side sends, the last instant at which a flow with that tuple may be alive.
    until: HashMap<(Side, FlowKey), Time, FixedState>,
    latest: Time,
}

impl DisputedTuples {
    /// Returns the flows that no other contradicts, and keeps the tuples of the rest. Of two copies of
    /// one flow, the one that lives longer comes first.
    pub fn sort_out(&mut self, mut flows: Vec<Flow>) -> Vec<Flow> {
        // What the other side sends in the flows with each tuple, or `None` if they differ in that.
        let mut counterparts = HashMap::with_hasher(FixedState::default());
        counterparts.extend(self.until.keys().map(|&tuple| (tuple, None)));
        for (flow, side) in flows.iter().flat_map(|flow| SIDES.map(|side| (flow, side))) {
            let other = *flow.sent_by(side.other());
            let known = counterparts.entry((side, *flow.sent_by(side))).or_insert(Some(other));
            known.take_if(|known| *known != other);
        }
        flows.retain(|flow| {
            let tuples = SIDES.map(|side| (side, *flow.sent_by(side)));
            let is_agreed = tuples.iter().all(|tuple| counterparts[tuple].is_some());
            if !is_agreed {
                self.keep(tuples, flow.expiry());
            }
            is_agreed
        });
        flows.sort_by_key(|flow| std::cmp::Reverse(flow.expiry()));
        flows
    }

    /// Whether a flow in which `side` sends this tuple may still be alive, with an unknown translation.
    pub fn contains(&self, side: Side, tuple: FlowKey, now: Time) -> bool {
        self.until.get(&(side, tuple)).is_some_and(|&until| now <= until)
    }

    pub fn involves(&self, flow: &Flow) -> bool {
        !self.is_empty()
            && SIDES.iter().any(|&side| self.until.contains_key(&(side, *flow.sent_by(side))))
    }

    pub fn is_empty(&self) -> bool {
        self.until.is_empty()
    }

    /// The first instant at which no tuple is disputed.
    pub fn over_at(&self) -> Time {
        if self.is_empty() { Time::ZERO } else { self.latest + Millis(1) }
    }

    fn keep(&mut self, tuples: [(Side, FlowKey); 2], expiry: Time) {
        self.latest = self.latest.max(expiry);
        for tuple in tuples {
            let until = self.until.entry(tuple).or_default();
            *until = expiry.max(*until);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::conntrack::{NatKind, PortIndex};

    /// A flow from a private port to one server, translated to a public port.
    fn source_nat_flow(protocol: u8, private: u16, public: u16) -> Flow {
        let from = |source: [u8; 4], source_port| {
            let (source, destination) = (source.into(), [9; 4].into());
            FlowKey { protocol, source, source_port, destination, destination_port: 7 }
        };
        let flow = Flow::new(PortIndex(0), Side::Vm, from([10; 4], private), Time(1_000));
        flow.with_nat(NatKind::Source, from([198; 4], public))
    }

    fn flow((private, public): (u16, u16)) -> Flow {
        source_nat_flow(17, private, public)
    }

    #[test]
    fn flows_that_share_only_one_tuple_are_all_dropped_until_they_expire() {
        for (reports, agreed) in [
            (&[(1, 51), (2, 52)][..], &[(1, 51), (2, 52)][..]),
            (&[(1, 51), (1, 51)], &[(1, 51), (1, 51)]),
            (&[(1, 51), (2, 51), (3, 53)], &[(3, 53)]),
            (&[(1, 51), (1, 52), (3, 53)], &[(3, 53)]),
        ] {
            let mut disputed = DisputedTuples::default();
            let flows = |ports: &[_]| Vec::from_iter(ports.iter().copied().map(flow));
            assert_eq!(disputed.sort_out(flows(reports)), flows(agreed));
            for (report, side) in reports.iter().flat_map(|it| SIDES.map(|side| (it, side))) {
                let (tuple, expiry) = (*flow(*report).sent_by(side), flow(*report).expiry());
                assert_eq!(disputed.contains(side, tuple, expiry), !agreed.contains(report));
                assert!(!disputed.contains(side, tuple, expiry + Millis(1)));
            }
        }
    }

    #[test]
    fn a_later_report_cannot_settle_a_dispute() {
        let mut disputed = DisputedTuples::default();
        disputed.sort_out(vec![flow((1, 51)), flow((2, 51))]);
        assert_eq!(disputed.sort_out(vec![flow((2, 51))]), []);
    }
}
