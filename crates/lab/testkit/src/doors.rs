//! Checks every frame that leaves an agent against the config that the agent holds: its source must be its
//! sender's, and its receiver must have its destination.
//!
//! It reads frames by itself, so that a mistake of the datapath's parser cannot hide from it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use etherparse::{IpNumber, LaxIpSlice};
use meshgate_datapath::Wire;
use meshgate_model::{Id, Mac, Object, ObjectRef, Port, Version};
use meshgate_wire::{
    stream::{Update, UpdateKind},
    tunnel::{End, Kind, Marks, Names, Outgoing, Sealed},
};

/// One agent's ports. Tell it of each update before the agent.
#[derive(Default)]
pub struct Doors {
    ports: BTreeMap<ObjectRef, Port>,
    /// What each port was before the version that replaced it.
    replaced: BTreeMap<(ObjectRef, Version), Port>,
    /// The network, a fixed IP and the id of each port that is bound or a router's.
    addresses: BTreeSet<(ObjectRef, IpAddr, Id)>,
    /// By network.
    wires: BTreeMap<ObjectRef, Wire>,
}

impl Doors {
    /// Takes what the agent is about to apply.
    pub fn follow(&mut self, update: &Update) {
        let tenant = update.tenant;
        if !matches!(update.kind, UpdateKind::Delta(_)) {
            let ports = self.ports.extract_if(.., |id, _| id.tenant == tenant);
            self.replaced.extend(ports.map(|(id, port)| ((id, update.version), port)));
            self.addresses.retain(|it| it.0.tenant != tenant);
            self.wires.retain(|id, _| id.tenant != tenant);
        }
        for entry in update.entries() {
            let id = ObjectRef { tenant, id: entry.id };
            let keys = |port: &Port| {
                let network = ObjectRef { tenant, id: port.network };
                Vec::from_iter(port.fixed_ips.iter().map(|ip| (network, ip.address, id.id)))
            };
            self.wires.remove(&id);
            if let Some(port) = self.ports.remove(&id) {
                keys(&port).iter().for_each(|key| _ = self.addresses.remove(key));
                self.replaced.insert((id, update.version), port);
            }
            match entry.object() {
                Ok(Some(Object::Port(port))) => {
                    if port.binding.is_some() || port.router.is_some() {
                        self.addresses.extend(keys(&port));
                    }
                    self.ports.insert(id, port);
                }
                Ok(Some(Object::Network(network))) => {
                    self.wires.extend(network.segment.map(|it| (id, Wire::from(&it))));
                }
                _ => {}
            }
        }
    }

    /// Panics unless the port may be given this frame.
    pub fn check_delivery(&self, id: ObjectRef, bytes: &[u8]) {
        let Some((port, frame)) = self.ports.get(&id).zip(Frame::read(bytes)) else { return };
        assert!(self.is_true(id, port, &frame), "{id:?} is told a false address: {frame:?}");
        let has_it = frame.destination.is_none_or(|it| has_address(port, it));
        assert!(
            !port.port_security || frame.to.is_group() || frame.goes_by_mac || has_it,
            "{id:?} gets a packet that is not for it: {frame:?}"
        );
    }

    /// Panics if a datagram holds a frame that its source port may not send. What a host has translated, or only passes on, has another's source.
    pub fn check_tunnel(&self, packet: &Outgoing) {
        let Ok(header) = Sealed::parse(packet.datagram).map(|it| *it.claimed()) else { return };
        let start = match header.kind {
            _ if header.forwarded
                || header.source == End::OUTSIDE
                || header.marks != Marks::None =>
            {
                None
            }
            Kind::Data if header.destination != End::OUTSIDE => Some(0),
            Kind::Replicated => Names::read(header.destination, packet.clear).map(|it| it.1),
            _ => None,
        };
        let id = ObjectRef { tenant: header.tenant, id: header.source.port };
        let frame = start.and_then(|it| Frame::read(packet.clear.get(it..)?));
        let Some((port, frame)) = self.ports.get(&id).zip(frame) else { return };
        // It may have passed its door earlier, and waited for a port of this host which has since moved.
        let mut later = self.replaced.range((id, Version(header.version.0 + 1))..);
        let port = later.next().filter(|it| it.0.0 == id).map_or(port, |it| it.1);
        // A routed frame has its router's MAC.
        let has_mac = header.kind == Kind::Data || !port.port_security || has_mac(port, frame.from);
        assert!(has_mac && self.may_send(id, port, &frame), "{id:?} may not send {frame:?}");
    }

    /// Panics unless some port of this host on that wire may send this frame.
    pub fn check_wire(&self, wire: Wire, bytes: &[u8]) {
        let Some(frame) = Frame::read(bytes) else { return };
        let on_wire = || {
            let network = |id: ObjectRef, port: &Port| ObjectRef { id: port.network, ..id };
            let bound = self.ports.iter().filter(|it| it.1.binding.is_some());
            bound.filter(move |it| self.wires.get(&network(*it.0, it.1)) == Some(&wire))
        };
        let is_free = on_wire().all(|it| it.1.mac != frame.from);
        let mut local = on_wire().filter(|it| it.1.detail.is_some());
        let has_sender = local.any(|(&id, port)| {
            (has_mac(port, frame.from) || !port.port_security && is_free)
                && self.may_send(id, port, &frame)
        });
        assert!(has_sender, "no port of this host may send {frame:?}");
    }

    fn may_send(&self, id: ObjectRef, port: &Port, frame: &Frame) -> bool {
        let mut named = frame.source.into_iter().chain(frame.claims.iter().map(|it| it.0));
        let is_own = named.all(|it| it.is_unspecified() || has_address(port, it))
            && frame.claims.iter().all(|it| has_mac(port, it.1));
        (is_own || !port.port_security) && self.is_true(id, port, frame)
    }

    /// Whether it leaves the addresses on a port's network with their routers and secured ports.
    fn is_true(&self, id: ObjectRef, port: &Port, frame: &Frame) -> bool {
        let network = ObjectRef { id: port.network, ..id };
        frame.claims.iter().all(|&(address, mac)| {
            let keys =
                self.addresses.range((network, address, Id(0))..=(network, address, Id(u64::MAX)));
            let mut owners = keys.map(|it| &self.ports[&ObjectRef { id: it.2, ..id }]).peekable();
            let may_change_mac = |it: &Port| !it.port_security && it.router.is_none();
            owners.peek().is_none() || owners.any(|it| has_mac(it, mac) || may_change_mac(it))
        })
    }
}

fn has_mac(port: &Port, mac: Mac) -> bool {
    port.mac == mac || port.address_pairs.iter().any(|it| it.mac == mac)
}

fn has_address(port: &Port, address: IpAddr) -> bool {
    port.fixed_ips.iter().any(|it| it.address == address)
        || port.address_pairs.iter().any(|it| it.cidr.contains(&address))
        || Mac::of_link_local(address).is_some_and(|it| has_mac(port, it))
}

#[derive(Debug, Default)]
struct Frame {
    to: Mac,
    from: Mac,
    source: Option<IpAddr>,
    destination: Option<IpAddr>,
    /// What its ARP or neighbour discovery would teach a receiver.
    claims: Vec<(IpAddr, Mac)>,
    /// It is DHCP or neighbour discovery, which serve guests that have no address of their port yet.
    goes_by_mac: bool,
}

impl Frame {
    fn read(bytes: &[u8]) -> Option<Self> {
        let mut frame =
            Self { to: Mac(at(bytes, 0)?), from: Mac(at(bytes, 6)?), ..Self::default() };
        match at(bytes, 12)? {
            [8, 6] => frame.claims.push((at::<4>(bytes, 28)?.into(), Mac(at(bytes, 22)?))),
            [8, 0] | [0x86, 0xdd] => {
                let (packet, _) = LaxIpSlice::from_slice(&bytes[14..]).ok()?;
                let (source, payload) = (packet.source_addr(), packet.payload());
                (frame.source, frame.destination) = (Some(source), Some(packet.destination_addr()));
                match (payload.ip_number, payload.payload) {
                    (IpNumber::UDP, [0, 67, 0, 68, ..] | [2, 35, 2, 34, ..]) => {
                        frame.goes_by_mac = true
                    }
                    (IpNumber::IPV6_ICMP, message @ [133..=137, ..])
                        if source.is_ipv6() && !payload.fragmented =>
                    {
                        frame.goes_by_mac = true;
                        frame.read_discovery(source, message);
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        Some(frame)
    }

    fn read_discovery(&mut self, source: IpAddr, message: &[u8]) -> Option<()> {
        let (address, mut start) = match message[0] {
            133 => (source, 8),
            134 => (source, 16),
            135 => (source, 24),
            136 => (at::<16>(message, 8)?.into(), 24),
            _ => return None,
        };
        while let Some([kind, length @ 1..=u8::MAX]) = at(message, start) {
            if matches!(kind, 1 | 2) {
                self.claims.push((address, Mac(at(message, start + 2)?)));
            }
            start += usize::from(length) * 8;
        }
        Some(())
    }
}

fn at<const N: usize>(bytes: &[u8], start: usize) -> Option<[u8; N]> {
    bytes.get(start..)?.first_chunk().copied()
}
