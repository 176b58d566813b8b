//! An agent's order of the relays: those of its own zone first, and otherwise as it has drawn them.

use meshgate_model::SplitMix;
use meshgate_wire::stream::ZoneTag;

/// An agent keeps a stream to this many relays: one in use, and the others on standby. When half of
/// eight relays fail, one in seven of their agents then needs a handshake.
pub(super) const PREFERRED_RELAYS: usize = 3;

#[derive(Debug)]
pub(super) struct Zones {
    pub own: ZoneTag,
    /// What each relay last said.
    pub of_relays: Vec<Option<ZoneTag>>,
    /// Each agent has its own order, which spreads the load.
    drawn: Vec<usize>,
}

impl Zones {
    pub fn new(relays: usize, random: &mut SplitMix) -> Self {
        let mut drawn = Vec::from_iter(0..relays);
        for last in (1..relays).rev() {
            drawn.swap(last, (random.next_u64() % (last as u64 + 1)) as usize);
        }
        Self { own: ZoneTag::default(), of_relays: vec![None; relays], drawn }
    }

    /// The last standby stream leads to another zone, since a zone's relays may fail together.
    pub fn order(&self) -> Vec<usize> {
        let is_near = |relay: &usize| self.is_in_zone() && self.of_relays[*relay] == Some(self.own);
        let (mut near, mut far): (Vec<_>, Vec<_>) = self.drawn.iter().copied().partition(is_near);
        if near.len() >= PREFERRED_RELAYS && !far.is_empty() {
            near.insert(PREFERRED_RELAYS - 1, far.remove(0));
        }
        [near, far].concat()
    }

    /// The relays that may be in its zone, and have yet to say.
    pub fn unknown(&self) -> impl Iterator<Item = usize> {
        self.drawn.iter().copied().filter(|it| self.is_in_zone() && self.of_relays[*it].is_none())
    }

    fn is_in_zone(&self) -> bool {
        self.own != ZoneTag::default()
    }
}
