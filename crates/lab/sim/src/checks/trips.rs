//! A packet arrives at most once. It crosses at most two tunnels on a trip, and never returns to
//! where that began. A call to a public address turns round at a gateway, which is a second trip.
//! That gateway may send it to one other, and after that it goes to no gateway.

use meshgate_wire::packet::ETHERNET_BYTES;

use super::{Verdict, require};
use crate::{Coverage, scenario::Fleet, workload::Packet};

/// The bit of a tunnel packet that is set unless it carries a tenant's frame.
const CONTROL: (usize, u8) = (1, 0x80);

#[derive(Clone, Copy, Default)]
struct Hops {
    origin: usize,
    tunnels: u8,
    has_passed_gateway: bool,
    /// The second gateway, until it has sent the packet on.
    detour: Option<usize>,
    has_arrived: bool,
}

/// By mark.
#[derive(Default)]
pub struct Trips(Vec<Hops>);

impl Trips {
    pub fn tunnelled(
        &mut self,
        (from, to): (usize, usize),
        (datagram, clear): (&[u8], &[u8]),
        fleet: Fleet,
        coverage: &mut Coverage,
    ) -> Verdict {
        let Some(packet) = packet_in(datagram, clear) else { return Ok(()) };
        let trip = self.trip(packet.mark);
        let is_back = trip.has_passed_gateway && fleet.is_gateway(to);
        require!(!is_back, "loop", "agent {from} sent {packet:?} to one more gateway, agent {to}");
        // A gateway that cannot reach the host may send it by another. That takes both of its tunnels.
        if let Some(second) = trip.detour.take() {
            require!(
                from == second,
                "loop",
                "agent {from} sent {packet:?}, which agent {second} has"
            );
            coverage.count("packet on a detour");
        } else if fleet.is_gateway(from) {
            trip.detour = fleet.is_gateway(to).then_some(to);
            require!(!trip.has_passed_gateway, "loop", "{packet:?} met gateways twice");
            (trip.has_passed_gateway, trip.tunnels) = (true, 0);
        }
        match trip.tunnels {
            0 => trip.origin = from,
            _ => coverage.count("packet passed on by an old host"),
        }
        trip.tunnels += 1;
        require!(trip.tunnels <= 2, "loop", "agent {from} passed on {packet:?} a second time");
        require!(to != trip.origin, "loop", "agent {from} sent {packet:?} back to agent {to}");
        Ok(())
    }

    /// Whether the packet with that mark has been in a tunnel.
    pub fn has_begun(&self, mark: usize) -> bool {
        self.0.get(mark).is_some_and(|it| it.tunnels > 0)
    }

    pub fn arrived(&mut self, packet: Packet) -> Verdict {
        let is_again = std::mem::replace(&mut self.trip(packet.mark).has_arrived, true);
        require!(!is_again, "duplicate", "{packet:?} arrived twice");
        Ok(())
    }

    fn trip(&mut self, mark: usize) -> &mut Hops {
        self.0.resize(self.0.len().max(mark + 1), Hops::default());
        &mut self.0[mark]
    }
}

/// The user's packet that a tunnel packet carries.
pub fn packet_in(datagram: &[u8], clear: &[u8]) -> Option<Packet> {
    let inner = clear.get(ETHERNET_BYTES..).filter(|_| datagram[CONTROL.0] & CONTROL.1 == 0)?;
    Packet::parse(inner).ok()?
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::{
        scenario::Scenario,
        workload::{Protocol, Step},
    };

    /// Agents 0 to 2 are hosts, and 3 to 5 are gateways.
    fn is_lawful(hops: &[(usize, usize)]) -> bool {
        let fleet = Scenario::draw(0, &[], &mut SmallRng::seed_from_u64(0)).fleet;
        let fleet = Fleet { hosts: 3, gateways: 3, ..fleet };
        let end = std::net::SocketAddrV4::new([198, 18, 0, 2].into(), 80);
        let packet = Packet { protocol: Protocol::Udp, from: end, to: end, mark: 0 };
        let frame = [vec![0; ETHERNET_BYTES], packet.build(Step::Data, [0; 2])].concat();
        let (mut trips, mut coverage) = (Trips::default(), Coverage::default());
        hops.iter()
            .all(|&hop| trips.tunnelled(hop, (&[0; 2], &frame), fleet, &mut coverage).is_ok())
    }

    #[test]
    fn a_packet_takes_one_detour_and_nobody_passes_it_on_after_that() {
        assert!(is_lawful(&[(0, 3), (3, 4), (4, 1)]) && is_lawful(&[(3, 0), (0, 1)]));
        for hops in
            [&[(3, 4), (4, 5)][..], &[(3, 4), (3, 0)], &[(3, 4), (4, 0), (0, 1)], &[(3, 0), (0, 4)]]
        {
            assert!(!is_lawful(hops), "{hops:?}");
        }
    }
}
