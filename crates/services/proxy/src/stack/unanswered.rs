//! Acknowledges the end of a request only with its answer.
//!
//! A guest that waits in silence would never learn that this proxy has died, or that it has migrated away from it.
//! One that repeats its request is reset by whichever proxy then gets that. Some guests give up after five repeats
//! without progress, so the request's last bytes are acknowledged one at a time.

use std::{
    collections::HashMap,
    net::SocketAddr,
    time::{Duration, Instant},
};

use etherparse::{IpNumber, IpSlice, TcpSlice};
use meshgate_wire::packet::checksum::Sum;
use parking_lot::Mutex;

/// No request is shorter.
const HELD_BYTES: u32 = 16;

/// One more of them is acknowledged after each of these.
const STEP: Duration = Duration::from_secs(2);

const ACKNOWLEDGEMENT_AT: usize = 8;
const CHECKSUM_AT: usize = 16;

/// The proxy's end of a connection and the guest's, as the kernel knows them.
pub type Ends = (SocketAddr, SocketAddr);

/// The connections that have a whole request, and no answer yet, with since when.
#[derive(Default)]
pub struct Unanswered(Mutex<HashMap<Ends, Instant>>);

/// Keeps a connection among them until it is dropped.
pub struct Awaited<'a>(&'a Unanswered, Ends);

impl Unanswered {
    pub fn add(&self, ends: Ends) -> Awaited<'_> {
        self.0.lock().insert(ends, Instant::now());
        Awaited(self, ends)
    }

    /// Takes the last bytes out of a packet of the kernel's that only acknowledges such a request.
    pub fn hold_back(&self, bytes: &mut [u8], now: Instant) -> Option<()> {
        let packet =
            IpSlice::from_slice(bytes).ok().filter(|it| it.payload_ip_number() == IpNumber::TCP)?;
        let is_bare =
            |it: &TcpSlice| it.payload().is_empty() && !(it.syn() || it.fin() || it.rst());
        let tcp = TcpSlice::from_slice(packet.payload().payload).ok().filter(is_bare)?;
        let own = (packet.source_addr(), tcp.source_port()).into();
        let guest = (packet.destination_addr(), tcp.destination_port()).into();
        let steps = (now - *self.0.lock().get(&(own, guest))?).div_duration_f32(STEP) as u32;
        let whole = tcp.acknowledgment_number();
        let [old, new] =
            [whole, whole.wrapping_sub(HELD_BYTES.saturating_sub(steps))].map(u32::to_be_bytes);
        let change = Sum::default().replace(Sum::of(&old).fold(), Sum::of(&new).fold());
        let (checksum, at) = (change.applied_to(tcp.checksum()), bytes.len() - tcp.slice().len());
        bytes[at + ACKNOWLEDGEMENT_AT..][..4].copy_from_slice(&new);
        bytes[at + CHECKSUM_AT..][..2].copy_from_slice(&checksum.to_be_bytes());
        Some(())
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_acknowledged_byte_by_byte_while_it_waits() {
        let acknowledging = |number| {
            let (ip, mut bytes) =
                (etherparse::PacketBuilder::ipv4([10; 4], [11; 4], 64), Vec::new());
            ip.tcp(80, 9, 1, 100).ack(number).write(&mut bytes, &[]).unwrap();
            bytes
        };
        let (all, ends) = (Unanswered::default(), (([10; 4], 80).into(), ([11; 4], 9).into()));
        let _awaited = all.add(ends);
        let since = all.0.lock()[&ends];
        for (seconds, expected) in [(0, 84), (3, 85), (31, 99), (90, 100)] {
            let mut packet = acknowledging(100);
            all.hold_back(&mut packet, since + Duration::from_secs(seconds));
            assert_eq!(packet, acknowledging(expected));
        }
    }
}
