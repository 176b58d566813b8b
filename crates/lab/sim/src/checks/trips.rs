//! A packet arrives at most once. It crosses at most two tunnels on a trip, and never returns to
//! where that began. A call to a public address turns round at a gateway, which is a second trip.

use meshgate_wire::{packet::ETHERNET_BYTES, tunnel::HEADER_BYTES};

use super::{Verdict, require};
use crate::{Tally, scenario::Fleet, workload::Packet};

/// Where a tunnel packet says what it carries, and the value for a tenant's frame.
const KIND_AT: usize = 13;
const DATA: u8 = 0;

#[derive(Clone, Copy, Default)]
struct Journey {
    origin: usize,
    tunnels: u8,
    has_passed_gateway: bool,
    has_arrived: bool,
}

/// By mark.
#[derive(Default)]
pub struct Trips(Vec<Journey>);

impl Trips {
    pub fn tunnelled(
        &mut self,
        (from, to): (usize, usize),
        datagram: &[u8],
        fleet: Fleet,
        tally: &mut Tally,
    ) -> Verdict {
        let inner =
            datagram.get(HEADER_BYTES + ETHERNET_BYTES..).filter(|_| datagram[KIND_AT] == DATA);
        let Some(packet) = inner.and_then(|inner| Packet::parse(inner).ok()?) else {
            return Ok(());
        };
        let journey = self.journey(packet.mark);
        if fleet.is_gateway(from) {
            require!(!journey.has_passed_gateway, "loop", "{packet:?} met gateways twice");
            (journey.has_passed_gateway, journey.tunnels) = (true, 0);
        }
        match journey.tunnels {
            0 => journey.origin = from,
            _ => tally.count("packet passed on by an old host"),
        }
        journey.tunnels += 1;
        require!(journey.tunnels <= 2, "loop", "agent {from} passed on {packet:?} a second time");
        require!(to != journey.origin, "loop", "agent {from} sent {packet:?} back to agent {to}");
        Ok(())
    }

    pub fn arrived(&mut self, packet: Packet) -> Verdict {
        let is_again = std::mem::replace(&mut self.journey(packet.mark).has_arrived, true);
        require!(!is_again, "duplicate", "{packet:?} arrived twice");
        Ok(())
    }

    fn journey(&mut self, mark: usize) -> &mut Journey {
        self.0.resize(self.0.len().max(mark + 1), Journey::default());
        &mut self.0[mark]
    }
}
