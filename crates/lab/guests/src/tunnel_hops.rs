//! The checks for loops and for encryption, from the samples that agents keep of the tunnel packets that they send.

use std::{io, net::SocketAddr, path::Path};

use foldhash::HashMap;
use meshgate_workload::{HostIx, Plan};
use serde::{Deserialize, Serialize};

use crate::{
    Findings,
    call::Party,
    capture::{Capture, Datagram},
    packet::Mark,
};

/// A packet may cross one tunnel from the sender's host or a gateway, and one more from the old
/// host of a VM that has moved.
const MAX_TUNNELS: usize = 2;

/// One marked frame in one tunnel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct TunnelHop {
    mark: [u32; 4],
    from: HostIx,
    to: Option<HostIx>,
}

/// Sampled tunnel packets, from one machine or from many.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TunnelHops {
    hops: Vec<TunnelHop>,
    /// Those that an eavesdropper could read.
    pub unencrypted: Findings,
}

impl TunnelHops {
    /// Adds the capture of agent `sender`. `tunnels` has every agent's tunnel address.
    pub fn read(&mut self, pcap: &Path, sender: HostIx, tunnels: &[SocketAddr]) -> io::Result<()> {
        let (mut agents, mut as_sent) = (HashMap::default(), Vec::new());
        Capture::default().read_on(pcap, |datagram @ Datagram { to, bytes, .. }| {
            if !datagram.is_clear() {
                return bytes.clone_into(&mut as_sent);
            }
            if is_readable(&as_sent, bytes) {
                self.unencrypted.add(|| format!("agent {sender} sent {to} a packet in the clear"));
            }
            as_sent.clear();
            let Some(mark) = mark_in(bytes) else { return };
            let find = || tunnels.iter().position(|&tunnel| tunnel == to).map(|at| at as HostIx);
            let to = *agents.entry(to).or_insert_with(find);
            self.hops.push(TunnelHop { mark: mark.identity(), from: sender, to });
        })
    }

    /// Adds another machine's.
    pub fn merge(&mut self, other: Self) {
        self.hops.extend(other.hops);
        self.unencrypted.merge(other.unencrypted);
    }

    /// How many tunnel packets were sampled. With none, finding no loop proves nothing.
    pub fn len(&self) -> usize {
        self.hops.len()
    }

    /// Whether none were.
    pub fn is_empty(&self) -> bool {
        self.hops.is_empty()
    }

    /// The marks that crossed more than two tunnels, or a host twice.
    pub fn loops(&self, plan: &Plan) -> Findings {
        let (mut tunnel_hops, mut findings) = (self.hops.clone(), Findings::default());
        tunnel_hops.sort_unstable();
        for trip in tunnel_hops.chunk_by(|a, b| a.mark == b.mark).filter(|trip| is_loop(trip, plan))
        {
            findings.add(|| {
                let name = |agent: Option<_>| agent.map_or("?".into(), |it| plan.host_name(it));
                let hops = trip.iter().map(|it| name(Some(it.from)) + " > " + &name(it.to));
                let [from, to, serial, _] = trip[0].mark;
                let (from, to) = (Party::from_bits(from), Party::from_bits(to));
                let hops = hops.collect::<Vec<_>>().join(", ");
                format!("frame {serial} from {from:?} to {to:?} crossed {hops}")
            });
        }
        findings
    }
}

/// A VM's frame for a floating IP makes two trips: out to a gateway, and in from there. Like any trip in,
/// the second may begin with that gateway's detour to another.
fn is_loop(tunnel_hops: &[TunnelHop], plan: &Plan) -> bool {
    let is_gateway = |agent| agent >= plan.spec.fleet.hosts;
    let ([from, to, ..], out) =
        (tunnel_hops[0].mark, tunnel_hops.iter().position(|it| it.to.is_some_and(is_gateway)));
    match (Party::from_bits(from), Party::from_bits(to), out) {
        (Party::Vm(_), Party::Vm(_), Some(out)) => {
            let way_in = [&tunnel_hops[..out], &tunnel_hops[out + 1..]].concat();
            let turns_at = tunnel_hops[out].to;
            let detour = way_in.iter().find(|it| it.to.is_some_and(is_gateway));
            let strays = |detour: &TunnelHop| {
                way_in.iter().any(|it| it.from != detour.from && Some(it.from) != detour.to)
            };
            is_gateway(tunnel_hops[out].from)
                || detour.is_some_and(strays)
                || way_in
                    .iter()
                    .any(|it| it.to.is_some_and(is_gateway) && Some(it.from) != turns_at)
                || is_looping_trip(&way_in)
        }
        _ => is_looping_trip(tunnel_hops),
    }
}

fn is_looping_trip(trip: &[TunnelHop]) -> bool {
    match trip {
        [only] => only.to == Some(only.from),
        [a, b] => {
            let comes_back = (a.to, b.to) == (Some(b.from), Some(a.from));
            comes_back || a.from == b.from || a.to.is_some() && a.to == b.to
        }
        _ => trip.len() > MAX_TUNNELS,
    }
}

/// The IP packet behind a Geneve header.
fn inner_packet(geneve: &[u8]) -> Option<&[u8]> {
    geneve.get(8 + usize::from(geneve.first()? & 0x3f) * 4 + 14..)
}

/// Whether any 16 bytes of a packet's clear copy went onto the wire, or that copy was all there was.
fn is_readable(as_sent: &[u8], clear: &[u8]) -> bool {
    // A run of zeros could also be part of the tunnel's own header.
    let is_telling = |block: &&[u8]| block.iter().filter(|&&byte| byte != 0).count() >= 8;
    let mut blocks = inner_packet(clear).unwrap_or_default().chunks_exact(16).filter(is_telling);
    as_sent.is_empty() || blocks.any(|block| as_sent.windows(16).any(|sent| sent == block))
}

/// The mark of the frame in a tunnel packet.
fn mark_in(geneve: &[u8]) -> Option<Mark> {
    let inner = inner_packet(geneve)?;
    // An ICMP error quotes another frame's mark.
    Mark::find(inner).filter(|_| !crate::packet::is_icmp_error(inner))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{packet::tests::sample_packet, tests::plan};

    /// The loops in a trip over these hops, each read from its sender's own capture.
    fn loops(hops: &[(HostIx, u8)]) -> u64 {
        let tunnels = [0, 1, 2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], 6081)));
        let mut all = TunnelHops::default();
        for &(from, to) in hops {
            let mut outer = [0; 20 + 8 + 88 + 14];
            (outer[0], outer[28]) = (0x45, 20);
            outer[16..24].copy_from_slice(&[127, 0, 0, to, 0, 0, 0x17, 0xc1]);
            let packet = [&outer[..], &sample_packet()].concat();
            let words = [0xa1b2_c3d4, 0, 0, 0, 0, 101, 0, 0, packet.len() as u32, 0];
            let (headers, torn) = (words.map(u32::to_le_bytes), [0; 9]);
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, [headers.as_flattened(), &packet, &torn].concat()).unwrap();
            all.read(file.path(), from, &tunnels).unwrap();
        }
        assert_eq!(all.len(), hops.len());
        all.loops(&plan("", &[])).count
    }

    #[test]
    fn a_packet_is_readable_unless_something_else_was_sent_for_it() {
        let clear = [&[0; 8 + 14][..], &sample_packet()].concat();
        let scrambled = Vec::from_iter(clear.iter().map(|byte| !byte));
        let behind_header = [&[0xc4; 88][..], &clear].concat();
        let readable = [&scrambled[..], &behind_header, &[]].map(|sent| is_readable(sent, &clear));
        assert_eq!(readable, [false, true, true]);
    }

    #[test]
    fn a_frame_may_be_passed_on_once_but_not_back() {
        assert_eq!(loops(&[(0, 1)]) + loops(&[(0, 1), (1, 2)]), 0);
        assert_eq!(loops(&[(0, 1), (1, 0)]), 1);
        assert_eq!(loops(&[(0, 1), (0, 2)]), 1);
        assert_eq!(loops(&[(0, 1), (1, 2), (2, 3)]), 1);
    }

    #[test]
    fn a_call_to_a_floating_ip_may_turn_at_a_gateway_once() {
        let plan = plan("", &[]);
        let is_loop = |sender: Party, hops: &[(HostIx, HostIx)]| {
            let mark = [sender.to_bits(), Party::Vm(1).to_bits(), 0, 0];
            let trip = hops.iter().map(|&(from, to)| TunnelHop { mark, from, to: Some(to) });
            is_loop(&trip.collect::<Vec<_>>(), &plan)
        };
        let (vm, gateway) = (Party::Vm(0), plan.spec.fleet.hosts);
        assert!(!is_loop(vm, &[(0, gateway), (gateway, 0), (0, 1)]));
        assert!(is_loop(vm, &[(0, gateway), (gateway, 1), (1, gateway)]));
        assert!(is_loop(vm, &[(0, gateway), (gateway, 1), (1, 2), (2, 3)]));
        assert!(is_loop(Party::Server(0), &[(gateway, 0), (0, gateway)]));

        let [first, second, third] = [0, 1, 2].map(|it| gateway + it);
        assert!(!is_loop(vm, &[(0, first), (first, second), (second, 1)]), "a detour");
        assert!(!is_loop(vm, &[(0, second), (first, 0), (second, first)]));
        assert!(is_loop(vm, &[(0, first), (first, first)]));
        assert!(is_loop(vm, &[(0, first), (first, second), (third, 1)]));
        assert!(is_loop(vm, &[(0, first), (first, second), (1, 2)]));
        assert!(is_loop(vm, &[(0, first), (first, second), (second, first)]));
        assert!(is_loop(vm, &[(0, first), (first, second), (second, third)]));
        assert!(is_loop(vm, &[(0, first), (first, second), (first, 1)]));
        assert!(is_loop(vm, &[(0, first), (1, 2), (first, second), (second, 1)]));
        assert!(is_loop(vm, &[(0, first), (second, third), (third, 1)]));
    }
}
