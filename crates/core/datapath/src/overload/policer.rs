//! Which public addresses are flooded, and how much of their traffic the kernel should let through.
//!
//! A gateway reads all tenants' packets from one queue. A flood that is faster than those reads overflows
//! it, before the fair queue can tell whose packets they are. So an address whose own queue is full has its
//! share halved, and gets it back bit by bit. That keeps its queue busy, and so costs it nothing more.

use std::{collections::BTreeMap, net::Ipv4Addr, time::Duration};

/// The kernel compares every packet with each of these.
const MAX_ADDRESSES: usize = 256;

const INTERVAL: Duration = Duration::from_millis(20);

/// What a share is multiplied by after an interval with a refused packet, and after one without.
const DECREASE: f32 = 0.5;
const INCREASE: f32 = 1.1;

const LEAST_SHARE: f32 = 0.005;

/// The flooded addresses.
#[derive(Default)]
pub struct Policer {
    /// Each with its share, and whether a packet for it was refused in this interval.
    addresses: BTreeMap<Ipv4Addr, (f32, bool)>,
    due: Duration,
}

impl Policer {
    /// The fair queue had no room for a packet to this address.
    pub fn note_refusal(&mut self, address: Ipv4Addr) {
        if self.addresses.len() < MAX_ADDRESSES || self.addresses.contains_key(&address) {
            self.addresses.entry(address).or_insert((1.0, true)).1 = true;
        }
    }

    /// When to call [`update`](Self::update). `None` while no address is flooded.
    pub fn deadline(&self) -> Option<Duration> {
        (!self.addresses.is_empty()).then_some(self.due)
    }

    /// If it is time, gives all the addresses that are to be policed now, each with the share that passes.
    pub fn update(&mut self, now: Duration) -> Option<Vec<(Ipv4Addr, f32)>> {
        self.deadline().filter(|&due| due <= now)?;
        self.due = now + INTERVAL;
        self.addresses.retain(|_, (share, was_refused)| {
            let factor = if std::mem::take(was_refused) { DECREASE } else { INCREASE };
            *share = LEAST_SHARE.max(*share * factor);
            *share < 1.0
        });
        Some(self.addresses.iter().map(|(&address, &(share, _))| (address, share)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_thinned_to_what_is_served_and_forgotten_soon_after_its_end() {
        let (mut policer, mut share) = (Policer::default(), 1.0);
        for interval in 0..150 {
            // For two seconds, twenty times as much comes as is served.
            if interval < 100 && share > 0.05 {
                policer.note_refusal(Ipv4Addr::LOCALHOST);
            }
            if let Some(shares) = policer.update(interval * INTERVAL) {
                share = shares.first().map_or(1.0, |&(_, share)| share);
            }
            assert!(!(5..100).contains(&interval) || (0.025..0.06).contains(&share), "{share}");
        }
        assert_eq!((share, policer.deadline()), (1.0, None));
    }
}
