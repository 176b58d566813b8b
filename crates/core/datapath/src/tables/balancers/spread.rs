//! Weighted rendezvous hashing in two steps: first a block of the pool, and then a member of that block.
//!
//! The choice depends only on who is in the set, so all choosers with the same config agree. Within one block,
//! a member that comes or goes moves no connection between two others.

use meshgate_model::{Id, SplitMix};

/// Candidates, in order of weight and then of name.
#[derive(Debug, Default)]
struct Race(Vec<(u32, u64)>);

impl Race {
    fn set(&mut self, candidate: (u32, u64), is_in: bool) {
        match self.0.binary_search(&candidate) {
            Ok(at) if !is_in => _ = self.0.remove(at),
            Err(at) if is_in && candidate.0 > 0 => self.0.insert(at, candidate),
            _ => {}
        }
    }

    fn weight(&self) -> u32 {
        self.0.iter().map(|it| it.0).sum()
    }

    fn winner(&self, hash: u64) -> Option<u64> {
        self.winner_but(hash, None)
    }

    fn winner_but(&self, hash: u64, excluded: Option<u64>) -> Option<u64> {
        first(self.times(hash, excluded))
    }

    /// Each draws an exponential time, at the rate of its weight, and the first wins. Among equal weights
    /// that is the highest draw, which needs no logarithm.
    fn times(&self, hash: u64, excluded: Option<u64>) -> impl Iterator<Item = (f64, u64)> {
        let draw = move |&(_, name): &(u32, u64)| (mix(hash ^ name.wrapping_mul(ODD)), name);
        self.0.chunk_by(|a, b| a.0 == b.0).filter_map(move |equals| {
            let (draw, name) = equals
                .iter()
                .filter(|it| Some(it.1) != excluded)
                .map(draw)
                .max_by_key(|it| it.0)?;
            Some((-(draw as f64 / u64::MAX as f64).ln() / f64::from(equals[0].0), name))
        })
    }
}

fn first(times: impl Iterator<Item = (f64, u64)>) -> Option<u64> {
    times.min_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
}

/// Spreads consecutive ids over all 64 bits.
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

pub fn mix(bits: u64) -> u64 {
    SplitMix::new(bits).next_u64()
}

/// The members that may get a new connection.
#[derive(Debug, Default)]
pub struct Spread {
    blocks: Race,
    /// By block.
    members: Vec<Race>,
}

impl Spread {
    /// Puts a member in or takes it out. It must be taken out with the weight that it was put in with.
    pub fn set(&mut self, id: Id, (block, weight): (u16, u16), is_in: bool) {
        if self.members.len() <= block.into() {
            self.members.resize_with(usize::from(block) + 1, Race::default);
        }
        let members = &mut self.members[usize::from(block)];
        self.blocks.set((members.weight(), block.into()), false);
        members.set((weight.into(), id.0), is_in);
        self.blocks.set((members.weight(), block.into()), true);
    }

    pub fn pick(&self, hash: u64) -> Option<Id> {
        self.members[self.blocks.winner(mix(hash))? as usize].winner(hash).map(Id)
    }

    /// Draws from all members in one step, so that one which comes or goes moves nothing between others. It reads every member.
    pub fn pick_from_all(&self, hash: u64) -> Option<Id> {
        first(self.members.iter().flat_map(|it| it.times(hash, None))).map(Id)
    }

    /// What [`pick`](Self::pick) gives, and another if there is one.
    pub fn pick_two(&self, hash: u64) -> Option<(Id, Option<Id>)> {
        let block = self.blocks.winner(mix(hash))?;
        let members = &self.members[block as usize];
        let (first, emptied) = (members.winner(hash)?, (members.0.len() == 1).then_some(block));
        let block = self.blocks.winner_but(mix(!hash), emptied);
        let second = block.and_then(|it| self.members[it as usize].winner_but(!hash, Some(first)));
        Some((Id(first), second.map(Id)))
    }

    /// What [`pick`](Self::pick) gave before the member `first_new` was made. It reads every member.
    pub fn pick_before(&self, hash: u64, first_new: Id) -> Option<Id> {
        let is_older = |it: &&(u32, u64)| it.1 < first_new.0;
        let mut blocks = Race::default();
        for (block, members) in (0..).zip(&self.members) {
            blocks.set((members.0.iter().filter(is_older).map(|it| it.0).sum(), block), true);
        }
        let members = &self.members[blocks.winner(mix(hash))? as usize];
        Race(members.0.iter().filter(is_older).copied().collect()).winner(hash).map(Id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(n: u16) -> (u16, u16) {
        (n / 64, n % 3)
    }

    fn spread(count: u16) -> Spread {
        let mut spread = Spread::default();
        (0..count).for_each(|n| spread.set(Id(n.into()), place(n), true));
        spread
    }

    #[test]
    fn each_member_gets_its_weights_share_across_blocks() {
        let (spread, mut counts) = (spread(150), [0_u32; 150]);
        (0..300_000).for_each(|n| counts[spread.pick(mix(n)).unwrap().0 as usize] += 1);
        for (n, count) in (0..).zip(counts) {
            let expected = 2_000 * u32::from(place(n).1);
            assert!(count.abs_diff(expected) <= expected / 10, "member {n} got {count}");
        }
    }

    #[test]
    fn a_member_that_leaves_a_block_moves_only_its_own_connections() {
        let (whole, mut less) = (spread(64), spread(64));
        less.set(Id(5), place(5), false);
        for hash in (0..10_000).map(mix) {
            assert_eq!(whole.pick(hash) == Some(Id(5)), whole.pick(hash) != less.pick(hash));
        }
    }

    #[test]
    fn a_grown_pool_recalls_what_it_picked_when_it_was_smaller() {
        let (small, large) = (spread(70), spread(200));
        for hash in (0..1_000).map(mix) {
            assert_eq!(large.pick_before(hash, Id(70)), small.pick(hash));
        }
    }
}
