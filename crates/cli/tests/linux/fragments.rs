//! Two guests that send the fragments of two datagrams in turn, under one identification.

use std::{
    net::{Ipv4Addr, UdpSocket},
    thread::sleep,
    time::{Duration, Instant},
};

use etherparse::{Ipv4Header, UdpHeader, ip_number};

use crate::{
    cloud::Cloud,
    eventually,
    guest::Guest,
    losses::{Losses, next_datagram},
    tenant::OPEN_PORT,
};

/// Time for a fragment to reach the receiver.
const GAP: Duration = Duration::from_millis(5);

/// Each guest's host, and how long that guest must take to make an orphan. The first one's fragments may follow
/// their first for 2 s. The second one's is held for its first for 200 ms, and that may wait 100 ms for the agent.
const SLOW_SENDING: [(&str, Duration); 2] =
    [("host-0", Duration::from_secs(2)), ("host-1", Duration::from_millis(100))];

/// A datagram of 2,392 times one byte, with no checksum, in three fragments.
fn fragments(from: Ipv4Addr, to: Ipv4Addr, identification: u16, byte: u8) -> Vec<Vec<u8>> {
    let udp = UdpHeader::without_ipv4_checksum(7000, OPEN_PORT, 2392).unwrap();
    let body = [&udp.to_bytes()[..], &[byte; 2392]].concat();
    let fragment = |(index, piece): (u16, &[u8])| {
        let mut ip = Ipv4Header::new(800, 64, ip_number::UDP, from.octets(), to.octets()).unwrap();
        (ip.identification, ip.dont_fragment, ip.more_fragments) =
            (identification, false, index < 2);
        ip.fragment_offset = (index * 100).try_into().unwrap();
        [&ip.to_bytes()[..], piece].concat()
    };
    (0..).zip(body.chunks(800)).map(fragment).collect()
}

pub struct Mixer<'a> {
    cloud: &'a Cloud,
    /// On host-0 and host-1.
    guests: [&'a Guest; 2],
    losses: Losses,
    round: u8,
}

impl<'a> Mixer<'a> {
    pub fn new(cloud: &'a Cloud, guests: [&'a Guest; 2]) -> Self {
        Self { cloud, guests, losses: Losses::from_now(cloud), round: 0 }
    }

    /// `false` if a stall has cost a datagram, so that the round does not count. Any other loss is a failure.
    pub fn both_arrive(&mut self, to: Ipv4Addr, socket: &UdpSocket, order: [usize; 3]) -> bool {
        self.round += 1;
        let bytes = [2 * self.round, 2 * self.round + 1];
        let pieces = [0, 1]
            .map(|nth| fragments(self.guests[nth].address(), to, self.round.into(), bytes[nth]));
        let orphans =
            || SLOW_SENDING.map(|(host, _)| self.cloud.drops(host, &["orphan_fragment"]).unwrap());
        let (earlier_orphans, began) = (orphans(), Instant::now());
        for (nth, at) in [(0, 0), (1, 1), (1, 0), (1, 2), (0, 1), (0, 2)] {
            self.guests[nth].send_raw([pieces[nth][order[at]].clone()]);
            sleep(GAP);
        }
        let (sent, mut missing) = (began..Instant::now(), bytes.to_vec());
        println!("round {} was sent in {:?}", self.round, sent.end - sent.start);
        eventually("both arrive, unless they have met a stall", || {
            while let Some((data, _)) = next_datagram(socket) {
                assert!(data == [data[0]; 2392], "it has both guests' bytes, or too few");
                assert!(missing.contains(&data[0]), "it has come twice");
                missing.retain(|&byte| byte != data[0]);
                if missing.is_empty() {
                    return true;
                }
            }
            let is_orphan = |&nth: &usize| {
                sent.end - sent.start > SLOW_SENDING[nth].1
                    && missing.contains(&bytes[nth])
                    && orphans()[nth] > earlier_orphans[nth]
            };
            let lost = vec![sent.clone(); missing.len() - (0..2).filter(is_orphan).count()];
            self.losses.are_excused(&lost)
        });
        missing.is_empty()
    }
}
