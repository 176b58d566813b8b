//! Tables whose place among the port's bindings is not known.
//!
//! The walk meets such a table at the latest binding that it may belong to, but it may be older than
//! any of the tables down to its own generation. So its flows are held until the walk has seen those.

use foldhash::fast::FixedState;
use hashbrown::HashSet;
use meshgate_model::{Generation, HostId};
use meshgate_wire::packet::{FlowKey, protocol};

use crate::conntrack::{DisputedTuples, Flow, Knowledge, Ranges, Stay};

/// The unplaced tables that the walk has met and has yet to pass.
#[derive(Debug)]
pub struct Unplaced {
    /// The earliest binding that any of them may belong to.
    generation: Generation,
    flows: Vec<Flow>,
    /// The tuples of those flows, by the host that they came from.
    tuples: HashSet<(HostId, FlowKey), FixedState>,
    /// What they knew, and the placed tables that the walk has taken since.
    knowledge: Knowledge,
    has_gap: bool,
}

/// Flows that may go into the new stay's table, and what it knows once they all have.
pub type Release = (Vec<Flow>, Knowledge);

impl Unplaced {
    pub fn new(stay: Stay) -> Self {
        Self {
            generation: stay.generation,
            flows: Vec::new(),
            tuples: HashSet::default(),
            knowledge: Knowledge::default(),
            has_gap: false,
        }
    }

    /// One host's tables come in order, so a flow of its earlier table is no rival to a held one.
    pub fn supersedes(&self, host: HostId, flow: &Flow) -> bool {
        [flow.original, flow.reply].iter().any(|&tuple| self.tuples.contains(&(host, tuple)))
    }

    pub fn hold(&mut self, host: HostId, stay: Stay, flows: Vec<Flow>) {
        self.tuples.extend(flows.iter().flat_map(|it| [(host, it.original), (host, it.reply)]));
        self.generation = self.generation.min(stay.generation);
        self.knowledge = self.knowledge.with(stay.knowledge);
        self.flows.extend(flows);
        // An unplaced stay has not walked, so it is complete only because it has lost a table.
        self.has_gap |= stay.is_complete;
    }

    /// Whether one of them has only the flows that it opened after a loss.
    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// Whether every table that may be later has been seen, once the walk has come to this binding.
    pub fn is_passed_at(&self, generation: Generation) -> bool {
        generation <= self.generation
    }

    /// The order of the tables does not matter where they agree. Where they do not, nobody picks.
    pub fn release(self, disputed: &mut DisputedTuples) -> Release {
        (disputed.sort_out(self.flows), self.knowledge)
    }

    /// Takes a placed table. If that has every live flow of a kind, it would contradict any outdated one,
    /// so the held flows of that kind need wait no longer.
    pub fn compare(
        &mut self,
        (mut flows, placed): Release,
        disputed: &mut DisputedTuples,
    ) -> Release {
        disputed.sort_out([&flows[..], &self.flows].concat());
        let has_all_tcp = placed.ranges == Ranges::ALL;
        let is_covered = |flow: &mut Flow| match flow.protocol() {
            protocol::TCP => has_all_tcp,
            _ => placed.is_whole(),
        };
        flows.extend(self.flows.extract_if(.., is_covered));
        self.knowledge = self.knowledge.with(placed);
        // An unplaced stay may have turned to a later spare range, and the store rested the others.
        let ranges = if has_all_tcp { self.knowledge.ranges } else { Ranges::default() };
        // It may also have left the gateways' record unsettled.
        let datagrams = if placed.is_whole() { self.knowledge.datagrams } else { placed.datagrams };
        (flows, Knowledge { datagrams, ranges })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::conntrack::source_nat_flow as flow;

    const TCP: u8 = protocol::TCP;
    const UDP: u8 = protocol::UDP;

    #[test]
    fn held_flows_wait_for_a_table_that_has_all_of_their_kind_and_never_win_a_dispute() {
        let (nothing, everything) = (Knowledge::default(), Knowledge::BOOTED);
        let whole = Knowledge { ranges: nothing.ranges, ..everything };
        let held = [flow(TCP, 1, 51), flow(UDP, 2, 52)];
        let (other, rival) = (flow(TCP, 3, 53), flow(TCP, 1, 54));
        for (knowledge, placed, released, has_dispute) in [
            (nothing, other, vec![other], false),
            (whole, other, vec![other, held[1]], false),
            (everything, other, vec![other, held[0], held[1]], false),
            (nothing, rival, vec![], true),
            (everything, rival, vec![held[1]], true),
        ] {
            let (mut unplaced, mut disputed) =
                (Unplaced::new(Stay::default()), DisputedTuples::default());
            unplaced.hold(HostId(1), Stay::default(), held.into());
            let (mut flows, _) = unplaced.compare((vec![placed], knowledge), &mut disputed);
            flows.retain(|flow| !disputed.involves(flow));
            assert_eq!((flows, !disputed.is_empty()), (released, has_dispute), "{knowledge:?}");
        }
    }
}
