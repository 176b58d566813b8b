//! Tables whose place among the port's bindings is not known.
//!
//! The walk meets such a table at the latest binding that it may belong to, but it may be older than
//! any of the tables down to its own generation. So its flows are held until the walk has seen those.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_model::{Generation, HostId};
use meshgate_wire::packet::protocol;

use super::clocks::Meeting;
use crate::conntrack::{DisputedTuples, Flow, Knowledge, Ranges, Stay};

/// The unplaced tables that the walk has met and has yet to pass.
#[derive(Debug)]
pub struct Unplaced {
    /// The earliest binding that any of them may belong to.
    generation: Generation,
    tables: Vec<Table>,
    /// What they knew, and the placed tables that the walk has taken since.
    knowledge: Knowledge,
    /// Those that have only the flows that they opened after a loss.
    gaps: Vec<Meeting>,
}

/// One stay's flows, and what shows where they belong among the others.
#[derive(Debug)]
pub struct Table {
    pub host: HostId,
    /// The earliest binding that it may belong to.
    pub generation: Generation,
    pub meeting: Meeting,
    pub flows: Vec<Flow>,
}

/// Flows that may go into the new stay's table, and what it knows once they all have.
pub type Release = (Vec<Flow>, Knowledge);

impl Unplaced {
    pub fn new(stay: Stay) -> Self {
        Self {
            generation: stay.generation,
            tables: Vec::new(),
            knowledge: Knowledge::default(),
            gaps: Vec::new(),
        }
    }

    /// Where the order of the next table and a held one is known, the earlier is no rival to the later.
    pub fn drop_superseded(&mut self, next: &mut Table) {
        for held in &mut self.tables {
            if held.follows(next) {
                next.give_way_to(held);
            } else if next.meeting.follows(held.meeting) {
                held.give_way_to(next);
            }
        }
    }

    pub fn hold(&mut self, stay: Stay, table: Table) {
        self.generation = self.generation.min(stay.generation);
        self.knowledge = self.knowledge.with(stay.knowledge);
        // An unplaced stay has not walked, so it is complete only because it has lost a table.
        self.gaps.extend(stay.is_complete.then_some(table.meeting));
        self.tables.push(table);
    }

    pub fn has_gap(&self) -> bool {
        !self.gaps.is_empty()
    }

    /// Whether what the next table or a held one has lost may be later than the other.
    pub fn may_be_outdated_with(&self, next: &Table, has_gap: bool) -> bool {
        self.gaps.iter().any(|&gap| !next.meeting.follows(gap))
            || has_gap && self.tables.iter().any(|held| !held.follows(next))
    }

    /// Whether every table that may be later has been seen, once the walk has come to this binding.
    pub fn is_passed_at(&self, generation: Generation) -> bool {
        generation <= self.generation
    }

    /// The order of the tables does not matter where they agree. Where they do not, nobody picks.
    pub fn release(self, disputed: &mut DisputedTuples) -> Release {
        (
            disputed.sort_out(self.tables.into_iter().flat_map(|it| it.flows).collect()),
            self.knowledge,
        )
    }

    /// Takes a placed table. A held one that is later need wait no longer, because the walk has seen all
    /// that lies between. Nor need the flows of a kind of which it has every live one, because it would
    /// contradict any that is outdated.
    pub fn compare(
        &mut self,
        (mut next, placed): (Table, Knowledge),
        disputed: &mut DisputedTuples,
    ) -> Release {
        let mut flows = std::mem::take(&mut next.flows);
        let held = self.tables.iter().flat_map(|it| &it.flows);
        disputed.sort_out(flows.iter().chain(held).copied().collect());
        let has_all_tcp = placed.ranges == Ranges::ALL;
        let is_covered = |flow: &Flow| match flow.protocol() {
            protocol::TCP => has_all_tcp,
            _ => placed.is_whole(),
        };
        for held in &mut self.tables {
            let is_later = held.generation >= next.generation || held.follows(&next);
            flows.extend(held.flows.extract_if(.., |flow| is_later || is_covered(flow)));
        }
        self.knowledge = self.knowledge.with(placed);
        // An unplaced stay may have turned to a later spare range, and the store rested the others.
        let ranges = if has_all_tcp { self.knowledge.ranges } else { Ranges::default() };
        // It may also have left the gateways' record unsettled.
        let datagrams = if placed.is_whole() { self.knowledge.datagrams } else { placed.datagrams };
        (flows, Knowledge { datagrams, ranges })
    }
}

impl Table {
    /// What the guest had before the oldest binding that the config lists.
    pub fn before(generation: Generation) -> Self {
        Self { host: HostId(u64::MAX), generation, meeting: Meeting::UNKNOWN, flows: Vec::new() }
    }

    /// For one that the walk has met before the `next`. One host's tables come in order.
    fn follows(&self, next: &Self) -> bool {
        self.host == next.host || self.meeting.follows(next.meeting)
    }

    /// Drops the flows that a later table contradicts. Where both have a flow, its later state counts.
    fn give_way_to(&mut self, later: &Self) {
        let tuples = later.flows.iter().flat_map(|it| [(it.original, it), (it.reply, it)]);
        let later: HashMap<_, _, FixedState> = tuples.collect();
        self.flows.retain_mut(|flow| {
            let Some(&rival) = later.get(&flow.original).or(later.get(&flow.reply)) else {
                return true;
            };
            let earlier = std::mem::replace(flow, *rival);
            (earlier.original, earlier.reply) == (rival.original, rival.reply)
        });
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
            let table = |host, flows| {
                let (host, generation) = (HostId(host), Generation(host));
                Table { host, generation, meeting: Meeting::UNKNOWN, flows }
            };
            unplaced.hold(Stay::default(), table(1, held.into()));
            let placed = (table(2, vec![placed]), knowledge);
            let (mut flows, _) = unplaced.compare(placed, &mut disputed);
            flows.retain(|flow| !disputed.involves(flow));
            assert_eq!((flows, !disputed.is_empty()), (released, has_dispute), "{knowledge:?}");
        }
    }

    #[test]
    fn a_held_table_waits_for_no_placed_one_that_is_earlier() {
        let table = |host, generation, flows| {
            let (host, generation) = (HostId(host), Generation(generation));
            Table { host, generation, meeting: Meeting::UNKNOWN, flows }
        };
        let held = [flow(TCP, 1, 51), flow(TCP, 2, 52), flow(TCP, 3, 53)];
        let mut unplaced = Unplaced::new(Stay::default());
        for (host, generation, flow) in [(1, 10, held[0]), (2, 30, held[1]), (3, 10, held[2])] {
            unplaced.hold(Stay::default(), table(host, generation, vec![flow]));
        }
        let placed = (table(1, 20, Vec::new()), Knowledge::default());
        assert_eq!(unplaced.compare(placed, &mut DisputedTuples::default()).0, held[..2]);
    }
}
