//! Which public addresses are flooded, and how much of their traffic the kernel should let through.
//!
//! A gateway reads all tenants' packets from one queue. A flood that is faster than those reads overflows
//! it, before the fair queue can tell whose packets they are. So an address whose own queue is full has its
//! share halved, and gets it back bit by bit. That keeps its queue busy, and so costs it nothing more.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr},
    time::Duration,
};

/// The kernel compares every packet with each of these, for its version of IP.
const MAX_ADDRESSES: usize = 256;

const INTERVAL: Duration = Duration::from_millis(20);

/// What a share is multiplied by after an interval with a refused packet, and after one without.
const DECREASE: f32 = 0.5;
const INCREASE: f32 = 1.1;

const LEAST_SHARE: f32 = 0.005;

/// The flooded addresses.
#[derive(Default)]
pub struct Policer {
    /// IPv4's and IPv6's. Each has its share, and whether a packet for it was refused in this interval.
    addresses: [BTreeMap<IpAddr, (f32, bool)>; 2],
    due: Duration,
}

impl Policer {
    /// The fair queue had no room for a packet to this address. An IPv6 flood can change its address
    /// with each packet, so that counts for its whole /64.
    pub fn note_refusal(&mut self, address: IpAddr) {
        let (address, addresses) = match address {
            IpAddr::V4(_) => (address, &mut self.addresses[0]),
            IpAddr::V6(it) => {
                (Ipv6Addr::from(it.to_bits() >> 64 << 64).into(), &mut self.addresses[1])
            }
        };
        if addresses.len() < MAX_ADDRESSES || addresses.contains_key(&address) {
            addresses.entry(address).or_insert((1.0, true)).1 = true;
        }
    }

    /// When to call [`update`](Self::update). `None` while no address is flooded.
    pub fn deadline(&self) -> Option<Duration> {
        self.addresses.iter().any(|it| !it.is_empty()).then_some(self.due)
    }

    /// If it is time, gives all the addresses that are to be policed now, each with the share that passes.
    pub fn update(&mut self, now: Duration) -> Option<Vec<(IpAddr, f32)>> {
        self.deadline().filter(|&due| due <= now)?;
        self.due = now + INTERVAL;
        for addresses in &mut self.addresses {
            addresses.retain(|_, (share, was_refused)| {
                let factor = if std::mem::take(was_refused) { DECREASE } else { INCREASE };
                *share = LEAST_SHARE.max(*share * factor);
                *share < 1.0
            });
        }
        Some(
            self.addresses
                .iter()
                .flatten()
                .map(|(&address, &(share, _))| (address, share))
                .collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ipv6_flood_takes_one_entry_for_each_subnet_and_leaves_room_for_ipv4() {
        let mut policer = Policer::default();
        for number in 0..2_000 {
            policer.note_refusal([0x2001, 0xdb8, 0, number / 4, 0, 0, 0, number].into());
        }
        policer.note_refusal([198, 18, 0, 1].into());
        let policed =
            Vec::from_iter(policer.update(INTERVAL).unwrap().iter().map(|it| it.0.to_string()));
        assert_eq!(policed[..3], ["198.18.0.1", "2001:db8::", "2001:db8:0:1::"]);
        assert_eq!(policed.len(), 1 + MAX_ADDRESSES);
    }

    #[test]
    fn a_flood_is_thinned_to_what_is_served_and_forgotten_soon_after_its_end() {
        let (mut policer, mut share) = (Policer::default(), 1.0);
        for interval in 0..150 {
            // For two seconds, twenty times as much comes as is served.
            if interval < 100 && share > 0.05 {
                policer.note_refusal([198, 18, 0, 1].into());
            }
            if let Some(shares) = policer.update(interval * INTERVAL) {
                share = shares.first().map_or(1.0, |&(_, share)| share);
            }
            assert!(!(5..100).contains(&interval) || (0.025..0.06).contains(&share), "{share}");
        }
        assert_eq!((share, policer.deadline()), (1.0, None));
    }
}
