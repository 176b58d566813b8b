//! Puts the small packets that one socket has for one port of a peer into one datagram.
//!
//! Nothing waits for company: all is sent whenever the socket is flushed, and that is as often as without it.

use std::net::SocketAddr;

use meshgate_sys::udp::{Outbox, Received};
use meshgate_wire::tunnel::{SharedDatagram, packets_in};

/// Each packet is compared with all that are open. One more closes them.
const MAX_OPEN: usize = 8;

/// As many as make an [`Outbox`] half full, if each goes alone.
const HALF_FULL_PACKETS: usize = 32;

#[derive(Default)]
pub struct Sharing {
    /// The first `open` of these have packets. The others keep their memory.
    datagrams: Vec<(SocketAddr, SharedDatagram)>,
    open: usize,
    /// Since all were last closed.
    packets: usize,
    scratch: Vec<u8>,
}

impl Sharing {
    /// Takes the packet that `write` appends. Those of a flow reach the `outbox` in order.
    #[inline]
    pub fn push_with(
        &mut self,
        to: SocketAddr,
        write: impl FnOnce(&mut Vec<u8>),
        outbox: &mut Outbox,
    ) {
        self.scratch.clear();
        write(&mut self.scratch);
        let packet = &self.scratch[..];
        let open = &mut self.datagrams[..self.open];
        if let Some(at) = open.iter().position(|it| it.0 == to && it.1.goes_with(packet)) {
            if open[at].1.push(packet) {
                return self.packets += 1;
            }
            open[at].1.take(|datagram| outbox.push(to, &[datagram]));
            self.open -= 1;
            open.swap(at, self.open);
        }
        if !SharedDatagram::can_lead(packet.len()) {
            return outbox.push(to, &[packet]);
        }
        if self.open == MAX_OPEN {
            self.empty_into(outbox);
        }
        if self.open == self.datagrams.len() {
            self.datagrams.push((to, SharedDatagram::default()));
        }
        let (address, datagram) = &mut self.datagrams[self.open];
        *address = to;
        datagram.push(&self.scratch);
        self.open += 1;
        self.packets += 1;
    }

    #[inline]
    pub fn has_any_for(&self, to: SocketAddr) -> bool {
        self.datagrams[..self.open].iter().any(|it| it.0 == to)
    }

    pub fn is_half_full(&self) -> bool {
        self.packets >= HALF_FULL_PACKETS
    }

    /// Call it before the `outbox` is flushed.
    #[inline]
    pub fn close(&mut self, outbox: &mut Outbox) {
        self.empty_into(outbox);
        self.packets = 0;
    }

    pub fn empty_into(&mut self, outbox: &mut Outbox) {
        for (to, datagram) in &mut self.datagrams[..std::mem::take(&mut self.open)] {
            datagram.take(|datagram| outbox.push(*to, &[datagram]));
        }
    }
}

/// Each packet of a datagram from another agent, as if it had come alone.
#[inline]
pub fn unshare(
    Received { from, bytes, waited, tag, is_congested }: Received,
) -> impl Iterator<Item = Received> {
    packets_in(bytes).map(move |bytes| Received { from, bytes, waited, tag, is_congested })
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use meshgate_sys::udp::{self, Inbox};
    use meshgate_wire::tunnel::{DESTINATION_KEY_AT, TUNNEL_FORMAT};

    use super::*;

    /// For more peers and ports than can be open at once, with large packets among the small.
    #[test]
    fn each_peer_gets_each_ports_packets_in_order_and_in_fewer_datagrams() {
        let [sender, peers @ ..] =
            [(); 4].map(|()| udp::bind(([127, 0, 0, 1], 0).into(), 1 << 20).unwrap());
        let (mut sharing, mut outbox) = (Sharing::default(), Outbox::default());
        let (port_at, mut sent) = (DESTINATION_KEY_AT[1], [const { Vec::new() }; 3]);
        for nth in 0..200_usize {
            let mut packet = vec![0; if nth % 17 == 0 { 300 + 6 * nth } else { 140 + nth % 16 }];
            (packet[0], packet[100]) = (0xc0 | TUNNEL_FORMAT, nth as u8);
            packet[port_at] = 1 + (nth % 2 + nth / 40) as u8;
            let to = peers[nth % 3].local_addr().unwrap();
            sharing.push_with(to, |out| out.extend(&packet), &mut outbox);
            sent[nth % 3].push(packet);
        }
        sharing.close(&mut outbox);
        assert_eq!(outbox.flush(&sender), 0);

        let (mut inbox, deadline) = (Inbox::default(), Instant::now() + Duration::from_secs(60));
        for (peer, mut sent) in peers.iter().zip(sent) {
            let (mut received, mut datagrams) = (Vec::new(), 0);
            while received.len() < sent.len() && Instant::now() < deadline {
                inbox.fill_from(peer);
                let packets = inbox.drain().inspect(|_| datagrams += 1).flat_map(unshare);
                received.extend(packets.map(|it| it.bytes.to_vec()));
            }
            sent.sort_by_key(|it| it[port_at]);
            received.sort_by_key(|it| it[port_at]);
            assert_eq!(received, sent);
            assert!(2 * datagrams < sent.len(), "{datagrams} datagrams");
        }
    }
}
