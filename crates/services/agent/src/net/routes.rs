//! Questions to the kernel about routes, links and neighbours, over netlink.

use std::{io, net::Ipv4Addr};

use netlink_packet_core::{
    NLM_F_ACK, NLM_F_CREATE, NLM_F_REPLACE, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::{
    AddressFamily, RouteNetlinkMessage as Message,
    link::{LinkAttribute, LinkFlags, LinkLayerType, LinkMessage},
    neighbour::{
        NeighbourAddress, NeighbourAttribute, NeighbourFlags, NeighbourMessage, NeighbourState,
    },
    route::{RouteAddress, RouteAttribute, RouteMessage, RouteType},
};
use netlink_sys::{Socket, SocketAddr, protocols::NETLINK_ROUTE};

/// A network device.
#[derive(Clone, Debug, Default)]
pub struct Link {
    pub index: u32,
    pub name: String,
    pub is_up: bool,
    pub has_carrier: bool,
    /// How often it has lost its carrier since it was made.
    pub carrier_losses: u32,
    pub is_tun: bool,
    pub alias: String,
}

/// Where the kernel would send a packet.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub link: u32,
    /// `None` if the destination is on the link, or the next hop is not IPv4.
    pub next_hop: Option<Ipv4Addr>,
}

/// A machine on a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Neighbour {
    pub link: u32,
    pub address: Ipv4Addr,
}

/// Its calls can block while the kernel changes its devices, so keep it off the packet thread.
/// Each gives `None` if the kernel says no.
pub struct Kernel(Socket);

impl Kernel {
    pub fn open() -> io::Result<Self> {
        let mut socket = Socket::new(NETLINK_ROUTE)?;
        socket.bind_auto()?;
        socket.connect(&SocketAddr::new(0, 0))?;
        Ok(Self(socket))
    }

    pub fn link_named(&self, name: &str) -> Option<Link> {
        let mut request = LinkMessage::default();
        request.attributes.push(LinkAttribute::IfName(name.to_owned()));
        self.ask_link(request)
    }

    pub fn link(&self, index: u32) -> Option<Link> {
        let mut request = LinkMessage::default();
        request.header.index = index;
        self.ask_link(request)
    }

    pub fn set_alias(&self, index: u32, alias: String) -> io::Result<()> {
        let mut request = LinkMessage::default();
        request.header.index = index;
        request.attributes.push(LinkAttribute::IfAlias(alias));
        self.change(Message::SetLink(request), 0)
    }

    /// The route for a packet that this machine sends or, with `from`, for one that it forwards from
    /// that source address and link. The latter also fails if forwarding is off, or the reverse path filter would drop the packet.
    pub fn route(&self, to: Ipv4Addr, from: Option<(Ipv4Addr, u32)>) -> Option<Route> {
        let mut request = RouteMessage::default();
        request.header.address_family = AddressFamily::Inet;
        request.header.destination_prefix_length = 32;
        request.attributes.push(RouteAttribute::Destination(RouteAddress::Inet(to)));
        if let Some((source, link)) = from {
            request.header.source_prefix_length = 32;
            let source = RouteAttribute::Source(RouteAddress::Inet(source));
            request.attributes.extend([source, RouteAttribute::Iif(link)]);
        }
        let Message::NewRoute(reply) = self.ask(Message::GetRoute(request), 0)? else {
            return None;
        };
        let (mut link, mut next_hop) = (None, None);
        for attribute in reply.attributes {
            match attribute {
                RouteAttribute::Oif(index) => link = Some(index),
                RouteAttribute::Gateway(RouteAddress::Inet(address)) => next_hop = Some(address),
                _ => {}
            }
        }
        link.filter(|_| reply.header.kind == RouteType::Unicast)
            .map(|link| Route { link, next_hop })
    }

    /// Its state in the ARP table. An entry that a routing daemon keeps counts as permanent.
    pub fn neighbour_state(&self, neighbour: Neighbour) -> Option<NeighbourState> {
        match self.ask(Message::GetNeighbour(entry(neighbour)), 0)? {
            Message::NewNeighbour(it) if it.header.flags.contains(NeighbourFlags::ExtLearned) => {
                Some(NeighbourState::Permanent)
            }
            Message::NewNeighbour(it) => Some(it.header.state),
            _ => None,
        }
    }

    /// Has the kernel send an ARP request now to a neighbour that it knows. Packets flow meanwhile.
    pub fn probe(&self, neighbour: Neighbour) {
        // The kernel sends a request only when the entry changes to the PROBE state.
        for state in [NeighbourState::Stale, NeighbourState::Probe] {
            let mut request = entry(neighbour);
            request.header.state = state;
            self.ask(Message::NewNeighbour(request), NLM_F_REPLACE | NLM_F_ACK);
        }
    }

    /// Has the kernel resolve a neighbour, as if there were a packet for it.
    pub fn resolve(&self, neighbour: Neighbour) {
        let mut request = entry(neighbour);
        request.header.flags = NeighbourFlags::Use;
        self.ask(Message::NewNeighbour(request), NLM_F_CREATE | NLM_F_ACK);
    }

    fn ask_link(&self, request: LinkMessage) -> Option<Link> {
        let Message::NewLink(reply) = self.ask(Message::GetLink(request), 0)? else { return None };
        let (mut name, mut alias, mut carrier_losses) = (String::new(), String::new(), 0);
        for attribute in reply.attributes {
            match attribute {
                LinkAttribute::IfName(it) => name = it,
                LinkAttribute::IfAlias(it) => alias = it,
                LinkAttribute::CarrierDownCount(it) => carrier_losses = it,
                _ => {}
            }
        }
        Some(Link {
            index: reply.header.index,
            name,
            alias,
            carrier_losses,
            is_up: reply.header.flags.contains(LinkFlags::Up),
            has_carrier: reply.header.flags.contains(LinkFlags::LowerUp),
            is_tun: reply.header.link_layer_type == LinkLayerType::None,
        })
    }

    /// Makes a change, and says why if the kernel refuses it.
    pub fn change(&self, request: Message, flags: u16) -> io::Result<()> {
        match self.exchange(request, flags | NLM_F_ACK)? {
            NetlinkPayload::Error(error) if error.code.is_some() => Err(error.to_io()),
            _ => Ok(()),
        }
    }

    fn ask(&self, request: Message, flags: u16) -> Option<Message> {
        match self.exchange(request, flags).ok()? {
            NetlinkPayload::InnerMessage(reply) => Some(reply),
            _ => None,
        }
    }

    /// Every request gets exactly one datagram back: its answer, an error, or an acknowledgement.
    fn exchange(&self, request: Message, flags: u16) -> io::Result<NetlinkPayload<Message>> {
        let mut request = NetlinkMessage::from(request);
        request.header.flags = NLM_F_REQUEST | flags;
        request.finalize();
        let mut bytes = vec![0; request.buffer_len()];
        request.serialize(&mut bytes);
        self.0.send(&bytes, 0)?;
        let (reply, _) = self.0.recv_from_full()?;
        Ok(NetlinkMessage::deserialize(&reply).map_err(io::Error::other)?.payload)
    }
}

fn entry(Neighbour { link, address }: Neighbour) -> NeighbourMessage {
    let mut entry = NeighbourMessage::default();
    (entry.header.family, entry.header.ifindex) = (AddressFamily::Inet, link);
    entry.attributes.push(NeighbourAttribute::Destination(NeighbourAddress::Inet(address)));
    entry
}
