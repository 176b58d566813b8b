//! Who may be sent [shared datagrams](super::SharedDatagram): a peer that has just said that it reads them.
//!
//! An agent of 0.4.0 drops them, and any peer may be rolled back to that. So an offer lasts only about as long as a restart
//! takes. It is made only to a peer that sends enough to gain by it. See journal/shared-datagrams.md.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::HostId;

/// How long an offer holds.
const LIFE: Duration = Duration::from_millis(50);

/// It is not renewed sooner.
const RENEWAL: Duration = Duration::from_millis(10);

/// A peer is busy if it sends so many packets within an offer's life. The low bits of a sequence count them.
const BUSY_PACKETS: u64 = 512;

/// Each table has only the peers of the last [`LIFE`], and of the time before its last addition.
#[derive(Debug, Default)]
pub struct Offers {
    /// When each peer's packets were last counted.
    counted: BTreeMap<HostId, Duration>,
    /// When each peer's offer came.
    heard: BTreeMap<HostId, Duration>,
}

impl Offers {
    /// Whether the sender of this data packet is to get an offer now.
    #[inline]
    pub fn is_due(&mut self, peer: HostId, sequence: u64, now: Duration) -> bool {
        if !sequence.is_multiple_of(BUSY_PACKETS) {
            return false;
        }
        let age = self.counted.get(&peer).map_or(LIFE, |&it| now.saturating_sub(it));
        if age >= RENEWAL {
            note(&mut self.counted, peer, now);
        }
        (RENEWAL..LIFE).contains(&age)
    }

    /// That peer's offer reached this machine at `came`.
    pub fn hear(&mut self, peer: HostId, came: Duration) {
        note(&mut self.heard, peer, came);
    }

    /// Whether that peer's last offer still holds.
    #[inline]
    pub fn holds(&self, peer: HostId, now: Duration) -> bool {
        self.heard.get(&peer).is_some_and(|&came| now < came + LIFE)
    }
}

#[cold]
fn note(times: &mut BTreeMap<HostId, Duration>, peer: HostId, now: Duration) {
    if times.insert(peer, now).is_none() {
        times.retain(|_, &mut at| now < at + LIFE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many offers a peer gets that sends so many packets in a second, and how many of those it may share.
    fn offered_and_shared(packets: u32) -> (usize, u32) {
        let (mut sender, mut receiver) = (Offers::default(), Offers::default());
        let (mut offers, mut shared) = (0, 0);
        for nth in 0..packets {
            let now = Duration::from_secs(1) * nth / packets;
            shared += u32::from(sender.holds(HostId(2), now));
            if receiver.is_due(HostId(1), nth.into(), now) {
                sender.hear(HostId(2), now);
                offers += 1;
            }
        }
        assert!(!sender.holds(HostId(2), Duration::from_millis(1_050)));
        assert!(!sender.holds(HostId(3), Duration::from_secs(1)));
        (offers, shared)
    }

    #[test]
    fn only_a_busy_peer_gets_offers_and_it_gets_few_that_leave_no_gap() {
        assert_eq!(offered_and_shared(10_000), (0, 0));
        assert_eq!(offered_and_shared(11_000), (21, 11_000 - 513));
        assert_eq!(offered_and_shared(1_024_000), (99, 1_024_000 - 10_241));
    }

    #[test]
    fn peers_that_have_gone_quiet_are_forgotten() {
        let mut offers = Offers::default();
        for nth in 0..1_000 {
            offers.hear(HostId(nth), Duration::from_millis(nth));
            offers.is_due(HostId(nth), 0, Duration::from_millis(nth));
        }
        assert_eq!((offers.heard.len(), offers.counted.len()), (50, 50));
    }
}
