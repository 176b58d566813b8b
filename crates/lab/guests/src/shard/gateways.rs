//! How the outside finds the gateways that are in service.

use std::ops::Range;

use meshgate_workload::{HostIx, outside_ipv6};
use rand::{Rng, seq::IndexedRandom};

use super::Datagrams;
use crate::{
    call::{MILLISECOND, NEVER, Time},
    shard_map::ShardIx,
    traffic::Random,
    world::World,
};

pub(super) const PROBE_EVERY: Time = 40 * MILLISECOND;
/// Three missed probes: soon enough for a first retransmission to avoid a dead gateway.
const DEAD_AFTER: Time = 3 * PROBE_EVERY + PROBE_EVERY / 2;

pub(super) struct Gateways {
    all: Range<HostIx>,
    /// "I am the way to this prefix", which gateways in service echo.
    announcement: Option<[u8; 8]>,
    /// The same for its IPv6 counterpart, in a dual-stack plan.
    announcement_v6: Option<Vec<u8>>,
    answered: Vec<Time>,
    alive: Vec<HostIx>,
}

impl Gateways {
    pub fn new(world: &World, shard: ShardIx) -> Self {
        let all = world.plan.spec.fleet.hosts..world.plan.agents();
        let prefix = world.shard_map.outside_prefix(shard);
        let announcement_v6 =
            prefix.filter(|_| world.plan.is_dual_stack()).map(|(prefix, length)| {
                [&[0, 0, 0, 96 + length][..], &outside_ipv6(prefix).octets()].concat()
            });
        let announcement = prefix.map(|(prefix, length)| {
            (u64::from(length) << 32 | u64::from(prefix.to_bits())).to_be_bytes()
        });
        Self {
            announcement,
            announcement_v6,
            answered: vec![-NEVER; all.len()],
            alive: Vec::new(),
            all,
        }
    }

    /// Whether this shard emulates any of the outside.
    pub fn are_probed(&self) -> bool {
        self.announcement.is_some()
    }

    pub fn probe(&mut self, out: &mut Datagrams, now: Time) {
        let Some(announcement) = self.announcement else { return };
        for gateway in self.all.clone() {
            // It goes first, so that the echo of the other confirms both.
            if let Some(announcement) = &self.announcement_v6 {
                out.push(gateway, |out| out.extend_from_slice(announcement));
            }
            out.push(gateway, |out| out.extend_from_slice(&announcement));
        }
        let heard = self.all.clone().zip(&self.answered).filter(|&(_, &at)| at > now - DEAD_AFTER);
        self.alive.clear();
        self.alive.extend(heard.map(|(gateway, _)| gateway));
    }

    /// Returns whether the datagram was an answer to a probe.
    pub fn hear(&mut self, gateway: HostIx, datagram: &[u8], now: Time) -> bool {
        let is_echo = self.announcement.is_some_and(|announcement| announcement == datagram);
        if is_echo {
            self.answered[(gateway - self.all.start) as usize] = now;
        }
        is_echo || self.announcement_v6.as_deref() == Some(datagram)
    }

    /// The preferred one (from 0) if it answers, or else any that does, or else any.
    pub fn choose(&self, preferred: Option<u32>, random: &mut Random) -> HostIx {
        let preferred = preferred.map(|gateway| self.all.start + gateway);
        let preferred = preferred.filter(|gateway| self.alive.contains(gateway));
        let alive = preferred.or_else(|| self.alive.choose(random).copied());
        alive.unwrap_or_else(|| random.random_range(self.all.clone()))
    }
}
