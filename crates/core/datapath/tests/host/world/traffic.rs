//! What VMs and the outside send, and what comes of it.

use std::net::{Ipv4Addr, SocketAddrV4};

use meshgate_model::ObjectRef;
use meshgate_testkit::ethernet_frame;

use super::{Cloud, Kind, Packet, Party, World};

/// On the outside.
pub const SERVER: &str = "203.0.113.9:80";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Tcp,
    Udp,
}
pub const TCP: Protocol = Protocol::Tcp;
pub const UDP: Protocol = Protocol::Udp;

/// An established connection.
#[derive(Clone, Debug)]
pub struct Connection {
    pub client: Party,
    pub server: Party,
    /// As the client sends it.
    pub request: Packet,
    /// As the server sends it, so its destination is the client as the server sees it.
    pub response: Packet,
}

/// Whether it is the reset with which a host answers that segment of a lost connection.
pub fn is_reset_for(seen: &Packet, segment: &Packet) -> bool {
    let Kind::Tcp(_, _, acknowledged) = segment.kind else { return false };
    (seen.from, seen.to, &seen.kind) == (segment.to, segment.from, &Kind::tcp("R", acknowledged, 0))
}

impl World {
    /// From a port that has not been used before.
    pub fn packet(&mut self, from: impl Into<Party>, to: &str, kind: Kind) -> Packet {
        let address = match from.into() {
            Party::Vm(vm) => self.cloud.address(vm),
            Party::Outside => Ipv4Addr::new(203, 0, 113, 7),
        };
        self.last_port = self.last_port.checked_add(1).unwrap_or(1024);
        Packet::new(SocketAddrV4::new(address, self.last_port), to.parse().unwrap(), kind)
    }

    /// As a guest would address it, straight on its own subnet and otherwise to `10.0.n.1`.
    pub fn frame(&self, vm: ObjectRef, packet: &[u8]) -> Vec<u8> {
        let [a, b, c, _] = self.cloud.address(vm).octets();
        let last = if packet[16..19] == [a, b, c] { packet[19] } else { 1 };
        let to = Cloud::mac_of(Ipv4Addr::new(a, b, c, last));
        ethernet_frame(self.cloud.read(vm).mac, to, packet)
    }

    /// Hands an IP packet to the sender's host, or to the last live gateway.
    pub fn inject(&mut self, from: impl Into<Party>, packet: &[u8]) {
        match from.into() {
            Party::Vm(vm) => self.inject_at(self.cloud.runs_on[&vm], vm, packet),
            Party::Outside => {
                self.follow_guests();
                let arrival = self.arrival_now();
                let gateway = self.gateways.iter_mut().rfind(|node| !node.is_dead).unwrap();
                gateway.take_from_outside(packet, arrival);
            }
        }
    }

    pub fn inject_at(&mut self, host: usize, vm: ObjectRef, packet: &[u8]) {
        self.send_frame(host, vm, self.frame(vm, packet));
    }

    /// The one packet that has arrived since the last look, if any.
    pub fn arrival(&mut self) -> Option<(Party, Packet)> {
        self.settle();
        let arrived = std::mem::take(&mut self.arrived);
        let party = arrived.first()?.0;
        let packets = arrived.iter().map(|(to, _, bytes)| match to {
            Party::Outside => &bytes[..],
            Party::Vm(_) => &bytes[14..],
        });
        let firsts = packets.clone().filter(|bytes| bytes[7] == 0 && bytes[6] & 31 == 0);
        if self.releases_old_calls && firsts.clone().count() > 1 {
            let all = Vec::from_iter(packets.map(|bytes| Packet::parse([bytes])));
            let is_first = |at: usize| all[..at].iter().all(|it| *it != all[at]);
            assert!((0..all.len()).all(is_first), "a packet arrived twice");
            for ((to, ..), packet) in arrived.iter().zip(&all) {
                let is_stray = match to {
                    Party::Vm(vm) => self.cloud.address(*vm) != *packet.to.ip(),
                    Party::Outside => packet.from.ip().is_private() || packet.to.ip().is_private(),
                };
                assert!(!is_stray, "a packet reached the wrong receiver");
            }
            return None;
        }
        assert_eq!(firsts.count(), 1, "more than one packet arrived");
        assert!(arrived.iter().all(|arrival| arrival.0 == party));
        Some((party, Packet::parse(packets)))
    }

    pub fn send(&mut self, from: impl Into<Party>, packet: &Packet) -> Option<(Party, Packet)> {
        self.arrived.clear();
        self.inject(from, &packet.bytes());
        self.arrival()
    }

    pub fn connect(
        &mut self,
        client: impl Into<Party>,
        to: &str,
        protocol: Protocol,
    ) -> Option<Connection> {
        let (client, base) = (client.into(), self.first_number);
        let kind = |flags, sequence, acknowledgement| match protocol {
            Protocol::Tcp => Kind::tcp(flags, sequence, acknowledgement),
            Protocol::Udp => Kind::Udp,
        };
        let first = self.packet(client, to, kind("S", base + 99, 0));
        let (server, seen) =
            self.send(client, &first).filter(|(_, seen)| seen.kind == first.kind)?;
        let data = vec![1; 10];
        let request = Packet { kind: kind("A", base + 100, 500), data: data.clone(), ..first };
        let response = Packet { data, ..seen.reply(kind("A", 500, base + 100)) };
        let accepted = self.send(server, &seen.reply(kind("SA", 499, base + 100)))?;
        assert_eq!(accepted.0, client);
        let connection = Connection { client, server, request, response };
        self.client_speaks(&connection).then_some(connection)
    }

    /// After a loss, a host's first SYN waits for half a second for gateways that answer no question.
    pub fn outwait_silent_gateways(&mut self, vm: ObjectRef) {
        let syn = self.packet(vm, super::SERVER, Kind::tcp("S", 99, 0));
        self.inject(vm, &syn.bytes());
        self.wait(510);
        assert!(self.arrival().is_some_and(|it| it.1.to == syn.to));
    }

    /// Whether a request arrives. It panics if one arrives anywhere else, or looks any different.
    pub fn client_speaks(&mut self, connection: &Connection) -> bool {
        let Connection { client, server, request, response } = connection;
        self.passes((*client, request), (*server, response))
    }

    pub fn server_speaks(&mut self, connection: &Connection) -> bool {
        let Connection { client, server, request, response } = connection;
        self.passes((*server, response), (*client, request))
    }

    /// The server goes first, which only state from before lets it do.
    pub fn works(&mut self, connection: &Connection) -> bool {
        self.server_speaks(connection) && self.client_speaks(connection)
    }

    pub fn is_dead(&mut self, connection: &Connection) -> bool {
        let tries = [
            self.server_speaks(connection),
            self.client_speaks(connection),
            self.server_speaks(connection),
        ];
        tries == [false; 3]
    }

    pub fn close(&mut self, Connection { client, server, request, response }: &Connection) {
        let bare = |packet: &Packet, kind| Packet::new(packet.from, packet.to, kind);
        self.send(*client, &bare(request, Kind::tcp("AF", 110, 510))).unwrap();
        self.send(*server, &bare(response, Kind::tcp("AF", 510, 111))).unwrap();
        self.send(*client, &bare(request, Kind::tcp("A", 111, 511))).unwrap();
    }

    fn passes(
        &mut self,
        (from, packet): (Party, &Packet),
        (to, reverse): (Party, &Packet),
    ) -> bool {
        let is_refusal = |(party, seen): &(Party, Packet)| {
            matches!(seen.kind, Kind::Error(..)) || *party == from && is_reset_for(seen, packet)
        };
        let arrival = self.send(from, packet).filter(|it| !is_refusal(it));
        arrival.is_some_and(|(party, seen)| {
            assert_eq!(
                (party, seen.from, seen.to),
                (to, reverse.to, reverse.from),
                "mistranslated"
            );
            true
        })
    }
}
