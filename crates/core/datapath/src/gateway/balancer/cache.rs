//! The member that each recent connection from the outside has. Any entry may be lost. A search or a claim
//! finds it again.

use std::{collections::BTreeMap, mem, time::Duration};

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_model::{Id, TenantId, TokenBucket, Version};
use meshgate_wire::packet::{FlowKey, Ip, TcpFlags, Transport, protocol};

use crate::{
    conntrack::DATAGRAM_IDLE,
    time::{Millis, Time},
};

/// For all tenants together. One of a tenant's two generations may hold no more than are still free.
const MAX_ENTRIES: usize = 1 << 20;
const GENERATION: std::ops::RangeInclusive<usize> = 256..=114_000;

/// An entry lasts through at least this much silence, and at most twice as much.
const AGE: Millis = Millis(DATAGRAM_IDLE.0 + 20_000);

/// The questions of one tenant's searches, beyond the one that each packet pays for.
const QUESTIONS_PER_S: usize = 20_000;
const QUESTIONS_AT_ONCE: usize = 100_000;

#[derive(Clone, Copy, Debug)]
pub enum Entry {
    /// With a version of the config that has that member, if another agent has reported it.
    Known(Id, Version),
    /// The same, and that member surely has its flow of datagrams until then.
    Held(Id, Version, Time),
    /// Picked at that time for a flow of datagrams, which no member has claimed since.
    Picked(Id, Time),
    Sought(Search),
    /// It goes by way of a middlebox, unless one of the members that have yet to answer has it.
    Diverted {
        unanswered: u16,
        asked_at: Time,
    },
}

impl Entry {
    pub fn member(self) -> Option<Id> {
        match self {
            Self::Known(id, _) | Self::Held(id, ..) | Self::Picked(id, _) => Some(id),
            Self::Sought(_) | Self::Diverted { .. } => None,
        }
    }
}

/// How far a search has come.
#[derive(Clone, Copy, Debug)]
pub struct Search {
    /// The last that was asked of the members that the hash has picked, now or when the pool was smaller.
    pub likely: Option<Id>,
    /// After those, all are asked in order of id, and this one was the last.
    pub swept: Id,
    /// A later packet has taken the search up. It goes round once more, since earlier answers may have been lost.
    pub is_resumed: bool,
    /// The numbers of the client's segment.
    pub sequence: Option<u32>,
    pub acknowledgement: Option<u32>,
}

impl Search {
    /// For the connection of this packet. Nobody has been asked yet.
    pub fn of(packet: Ip<&[u8]>) -> Self {
        let tcp = if let Transport::Tcp(tcp) = packet.transport() { Some(tcp) } else { None };
        let sequence = tcp.map(|it| it.sequence);
        let acknowledgement =
            tcp.filter(|it| it.flags.has(TcpFlags::ACK)).map(|it| it.acknowledgement);
        Self { likely: None, swept: Id(0), is_resumed: false, sequence, acknowledgement }
    }
}

struct Generations {
    young: HashMap<FlowKey, Entry, FixedState>,
    old: HashMap<FlowKey, Entry, FixedState>,
    questions: TokenBucket,
}

impl Generations {
    /// Returns how many entries it has dropped.
    fn age(&mut self) -> usize {
        let empty = HashMap::with_hasher(self.young.hasher().clone());
        mem::replace(&mut self.old, mem::replace(&mut self.young, empty)).len()
    }
}

pub struct Cache {
    /// By tenant and protocol, so that a flood of SYNs costs no datagram its member.
    tenants: BTreeMap<(TenantId, u8), Generations>,
    len: usize,
    aged_at: Time,
    seed: u64,
}

impl Cache {
    pub fn new(seed: u64) -> Self {
        Self { tenants: BTreeMap::new(), len: 0, aged_at: Time::ZERO, seed }
    }

    /// It counts as a use.
    pub fn get(&mut self, tenant: TenantId, tuple: FlowKey) -> Option<Entry> {
        let own = self.tenants.get_mut(&(tenant, tuple.protocol))?;
        own.young
            .get(&tuple)
            .copied()
            .or_else(|| own.old.remove(&tuple).inspect(|&it| _ = own.young.insert(tuple, it)))
    }

    pub fn set(&mut self, tenant: TenantId, tuple: FlowKey, entry: Entry, now: Time) {
        if now >= self.aged_at + AGE {
            self.aged_at = now;
            self.tenants.retain(|_, it| {
                self.len -= it.age();
                !it.old.is_empty()
            });
        }
        let map = || HashMap::with_hasher(FixedState::with_seed(self.seed));
        let new = || Generations { young: map(), old: map(), questions: TokenBucket::default() };
        let own = self.tenants.entry((tenant, tuple.protocol)).or_insert_with(new);
        if own.young.len()
            >= MAX_ENTRIES.saturating_sub(self.len).clamp(*GENERATION.start(), *GENERATION.end())
        {
            self.len -= own.age();
        }
        let was_known = own.young.insert(tuple, entry).or_else(|| own.old.remove(&tuple)).is_some();
        self.len += usize::from(!was_known);
    }

    pub fn remove(&mut self, tenant: TenantId, tuple: FlowKey) {
        let own = self.tenants.get_mut(&(tenant, tuple.protocol));
        let removed = own.and_then(|it| it.young.remove(&tuple).or_else(|| it.old.remove(&tuple)));
        self.len -= usize::from(removed.is_some());
    }

    pub fn may_ask(&mut self, tenant: TenantId, now: Duration) -> bool {
        let own = self.tenants.get_mut(&(tenant, protocol::TCP));
        own.is_some_and(|it| it.questions.take(1, QUESTIONS_PER_S, QUESTIONS_AT_ONCE, now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_tenants_flood_evicts_only_its_own_idle_connections() {
        let tuple = |n: u32| FlowKey {
            protocol: 6,
            source: n.to_be_bytes().into(),
            source_port: 1,
            destination: [1; 4].into(),
            destination_port: 80,
        };
        let (mut cache, [calm, flooded]) = (Cache::new(0), [1, 2].map(TenantId));
        for (tenant, n) in [(calm, 0), (flooded, 0), (flooded, 1)] {
            cache.set(tenant, tuple(n), Entry::Known(Id(1), Version::ZERO), Time::ZERO);
        }
        for n in 2..300_000 {
            cache.set(flooded, tuple(n), Entry::Known(Id(2), Version::ZERO), Time::ZERO);
            assert!(n % 50_000 != 0 || cache.get(flooded, tuple(1)).is_some());
        }
        assert!(cache.get(calm, tuple(0)).is_some() && cache.get(flooded, tuple(0)).is_none());
        assert!(cache.len <= 2 * GENERATION.end() + 3, "{}", cache.len);
    }
}
