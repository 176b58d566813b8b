//! Questions to the kernel about routes, links and neighbours, over netlink.

use std::{collections::BTreeSet, io, net::IpAddr};

use ipnet::IpNet;
use netlink_packet_core::{
    NLM_F_ACK, NLM_F_CREATE, NLM_F_DUMP, NLM_F_REPLACE, NLM_F_REQUEST, NetlinkMessage,
    NetlinkPayload,
};
use netlink_packet_route::{
    AddressFamily, RouteNetlinkMessage as Message,
    address::{AddressAttribute, AddressMessage},
    link::{InfoKind, LinkAttribute, LinkFlags, LinkInfo, LinkLayerType, LinkMessage},
    neighbour::{
        NeighbourAddress, NeighbourAttribute, NeighbourFlags, NeighbourMessage, NeighbourState,
    },
    route::{
        RouteAddress, RouteAttribute, RouteFlags, RouteHeader, RouteMessage, RouteNextHopFlags,
        RouteProtocol, RouteScope, RouteType, RouteVia,
    },
};
use netlink_sys::{Socket, SocketAddr, protocols::NETLINK_ROUTE};

/// Marks the routes that agents make, as in `ip route show proto 77`.
const OWN_PROTOCOL: RouteProtocol = RouteProtocol::Other(77);

/// The routing table that the BGP daemon announces. No rule leads packets to it.
const BGP_TABLE: u8 = 77;

/// In every network namespace.
const LOOPBACK: u32 = 1;

/// A route that the agent makes for public addresses. Its metric leaves an operator's own first.
#[derive(Clone, Copy)]
pub enum OwnRoute {
    Into(u32),
    Blackhole,
}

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
    pub is_veth: bool,
    /// Whether it is a port of a bridge, Linux's or Open vSwitch's.
    pub is_bridged: bool,
    pub alias: String,
    pub group: u32,
    /// The kind of its root qdisc.
    pub qdisc: String,
    /// What it has sent and received.
    pub bytes: [u64; 2],
}

/// Where the kernel would send a packet.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub link: u32,
    /// `None` if the destination is on the link.
    pub next_hop: Option<IpAddr>,
}

/// A machine on a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Neighbour {
    pub link: u32,
    pub address: IpAddr,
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
        self.set_link(index, LinkAttribute::IfAlias(alias))
    }

    pub fn set_group(&self, index: u32, group: u32) -> io::Result<()> {
        self.set_link(index, LinkAttribute::Group(group))
    }

    /// Open vSwitch's bridges refuse it.
    pub fn leave_bridge(&self, index: u32) -> io::Result<()> {
        self.set_link(index, LinkAttribute::Controller(0))
    }

    fn set_link(&self, index: u32, attribute: LinkAttribute) -> io::Result<()> {
        let mut request = LinkMessage::default();
        request.header.index = index;
        request.attributes.push(attribute);
        self.change(Message::SetLink(request), 0)
    }

    pub fn set_up(&self, index: u32) -> io::Result<()> {
        let mut request = LinkMessage::default();
        request.header.index = index;
        (request.header.flags, request.header.change_mask) = (LinkFlags::Up, LinkFlags::Up);
        self.change(Message::SetLink(request), 0)
    }

    /// The route for a packet that this machine sends or, with `from`, for one that it forwards from
    /// that source address and link. The latter also fails if forwarding is off, or the reverse path filter would drop the packet.
    pub fn route(&self, to: impl Into<IpAddr>, from: Option<(IpAddr, u32)>) -> Option<Route> {
        let reply = self.look_up(to.into(), from, RouteFlags::empty())?;
        let link = reply.attributes.iter().find_map(|attribute| match attribute {
            RouteAttribute::Oif(index) => Some(*index),
            _ => None,
        })?;
        Some(Route { link, next_hop: next_hop(&reply.attributes) })
    }

    /// The same, but every way that such a packet may take: a route with several next hops deals the flows out.
    pub fn routes(&self, to: IpAddr, from: Option<(IpAddr, u32)>) -> Vec<Route> {
        let Some(one) = self.route(to, from) else { return Vec::new() };
        let entry = self.look_up(to, from, RouteFlags::FibMatch);
        let hops = entry.into_iter().flat_map(|it| it.attributes).find_map(|it| match it {
            RouteAttribute::MultiPath(hops) => Some(hops),
            _ => None,
        });
        let Some(hops) = hops else { return vec![one] };
        let used = hops.iter().filter(|hop| !hop.flags.contains(RouteNextHopFlags::Dead));
        used.map(|hop| Route { link: hop.interface_index, next_hop: next_hop(&hop.attributes) })
            .collect()
    }

    fn look_up(
        &self,
        to: IpAddr,
        from: Option<(IpAddr, u32)>,
        flags: RouteFlags,
    ) -> Option<RouteMessage> {
        let mut request = RouteMessage::default();
        request.header.flags = flags;
        (request.header.address_family, request.header.destination_prefix_length) =
            if to.is_ipv4() { (AddressFamily::Inet, 32) } else { (AddressFamily::Inet6, 128) };
        request.attributes.push(RouteAttribute::Destination(to.into()));
        if let Some((source, link)) = from {
            request.header.source_prefix_length = request.header.destination_prefix_length;
            let source = RouteAttribute::Source(source.into());
            request.attributes.extend([source, RouteAttribute::Iif(link)]);
        }
        match self.ask(Message::GetRoute(request), 0)? {
            Message::NewRoute(reply) if reply.header.kind == RouteType::Unicast => Some(reply),
            _ => None,
        }
    }

    pub fn set_own_route(&self, prefix: IpNet, route: OwnRoute) -> io::Result<()> {
        let mut request = own_route(prefix);
        let metric = match route {
            OwnRoute::Into(link) => {
                (request.header.kind, request.header.scope) =
                    (RouteType::Unicast, RouteScope::Link);
                request.attributes.push(RouteAttribute::Oif(link));
                4_000
            }
            OwnRoute::Blackhole => {
                request.header.kind = RouteType::BlackHole;
                4_001
            }
        };
        request.attributes.push(RouteAttribute::Priority(metric));
        self.change(Message::NewRoute(request), NLM_F_CREATE | NLM_F_REPLACE)
    }

    pub fn remove_own_routes(&self, prefix: IpNet) {
        let mut request = own_route(prefix);
        request.header.scope = RouteScope::NoWhere;
        while self.change(Message::DelRoute(request.clone()), 0).is_ok() {}
    }

    /// Adds or removes a route of [`BGP_TABLE`].
    pub fn set_bgp_route(
        &self,
        (prefix, metric): (IpNet, u32),
        link: u32,
        is_wanted: bool,
    ) -> io::Result<()> {
        let mut request = own_route(prefix);
        (request.header.table, request.header.protocol) = (BGP_TABLE, RouteProtocol::Static);
        (request.header.kind, request.header.scope) = (RouteType::Unicast, RouteScope::Link);
        request.attributes.extend([RouteAttribute::Oif(link), RouteAttribute::Priority(metric)]);
        match is_wanted {
            true => self.change(Message::NewRoute(request), NLM_F_CREATE | NLM_F_REPLACE),
            false => self.change(Message::DelRoute(request), 0),
        }
    }

    /// The prefixes that have an [`OwnRoute`].
    pub fn own_routes(&self) -> Option<BTreeSet<IpNet>> {
        let wanted = RouteHeader { protocol: OWN_PROTOCOL, ..RouteHeader::default() };
        let routes = list_routes(wanted, |it| it.header.protocol == OWN_PROTOCOL)?;
        Some(routes.into_iter().map(|(prefix, _)| prefix).collect())
    }

    /// The routes of [`BGP_TABLE`] that lead to this link, each with its metric.
    pub fn bgp_routes(&self, link: u32) -> Option<BTreeSet<(IpNet, u32)>> {
        list_routes(RouteHeader { table: BGP_TABLE, ..RouteHeader::default() }, |it| {
            it.header.table == BGP_TABLE && it.attributes.contains(&RouteAttribute::Oif(link))
        })
    }

    /// The addresses at which the machine answers on its links, broadcast addresses too. Those of
    /// the loopback device can be left out, because a cloud on one machine has its outside there.
    pub fn link_addresses(&self, has_loopback: bool) -> Option<Vec<IpAddr>> {
        let request = AddressMessage::default();
        let mut all = Vec::new();
        dump(Message::GetAddress(request), |reply| {
            let Message::NewAddress(AddressMessage { header, attributes, .. }) = reply else {
                return;
            };
            for attribute in
                attributes.into_iter().filter(|_| has_loopback || header.index != LOOPBACK)
            {
                match attribute {
                    AddressAttribute::Local(address @ IpAddr::V4(_)) => {
                        let subnet = IpNet::new(address, header.prefix_len).ok();
                        all.extend(
                            subnet.filter(|it| it.prefix_len() < 31).map(|it| it.broadcast()),
                        );
                        all.push(address);
                    }
                    AddressAttribute::Broadcast(address) => all.push(address.into()),
                    // A machine that forwards also answers at each subnet's first address.
                    AddressAttribute::Local(address)
                    | AddressAttribute::Address(address @ IpAddr::V6(_)) => {
                        all.extend(IpNet::new(address, header.prefix_len).map(|it| it.network()));
                        all.push(address);
                    }
                    _ => {}
                }
            }
        })?;
        Some(all)
    }

    /// Its state in the neighbour table. An entry that a routing daemon keeps counts as permanent.
    pub fn neighbour_state(&self, neighbour: Neighbour) -> Option<NeighbourState> {
        match self.ask(Message::GetNeighbour(entry(neighbour)), 0)? {
            Message::NewNeighbour(it) if it.header.flags.contains(NeighbourFlags::ExtLearned) => {
                Some(NeighbourState::Permanent)
            }
            Message::NewNeighbour(it) => Some(it.header.state),
            _ => None,
        }
    }

    /// Has the kernel send an ARP request or a solicitation now to a neighbour that it knows. Packets flow meanwhile.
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
        let (mut is_veth, mut is_bridged, mut group) = (false, false, 0);
        let (mut qdisc, mut bytes) = (String::new(), [0; 2]);
        for attribute in reply.attributes {
            match attribute {
                LinkAttribute::Qdisc(it) => qdisc = it,
                LinkAttribute::Stats64(it) => bytes = [it.tx_bytes, it.rx_bytes],
                LinkAttribute::LinkInfo(it) => {
                    is_veth = it.contains(&LinkInfo::Kind(InfoKind::Veth))
                }
                LinkAttribute::Controller(_) => is_bridged = true,
                LinkAttribute::Group(it) => group = it,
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
            group,
            qdisc,
            bytes,
            carrier_losses,
            is_veth,
            is_bridged,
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
        self.send(request, flags)?;
        let (reply, _) = self.0.recv_from_full()?;
        Ok(NetlinkMessage::deserialize(&reply).map_err(io::Error::other)?.payload)
    }

    fn send(&self, request: Message, flags: u16) -> io::Result<usize> {
        let mut request = NetlinkMessage::from(request);
        request.header.flags = NLM_F_REQUEST | flags;
        request.finalize();
        let mut bytes = vec![0; request.buffer_len()];
        request.serialize(&mut bytes);
        self.0.send(&bytes, 0)
    }
}

/// Lists what matches. It has a socket of its own, so that a list which breaks off confuses no other call.
pub(super) fn dump(request: Message, mut each: impl FnMut(Message)) -> Option<()> {
    let kernel = Kernel::open().ok()?;
    // The kernel then does the filtering, which matters beside a full BGP table.
    let _ = kernel.0.set_netlink_get_strict_chk(true);
    kernel.send(request, NLM_F_DUMP).ok()?;
    loop {
        let (datagram, _) = kernel.0.recv_from_full().ok()?;
        let mut rest = &datagram[..];
        while !rest.is_empty() {
            let reply = NetlinkMessage::<Message>::deserialize(rest).ok()?;
            rest =
                rest.get((reply.header.length as usize).next_multiple_of(4)..).unwrap_or_default();
            match reply.payload {
                NetlinkPayload::InnerMessage(message) => each(message),
                NetlinkPayload::Done(_) => return Some(()),
                _ => return None,
            }
        }
    }
}

/// Each as its prefix and metric. The kernel filters by `header`, if it is new enough to.
fn list_routes(
    header: RouteHeader,
    suits: impl Fn(&RouteMessage) -> bool,
) -> Option<BTreeSet<(IpNet, u32)>> {
    let (mut request, mut all) = (RouteMessage::default(), BTreeSet::new());
    request.header = header;
    dump(Message::GetRoute(request), |reply| {
        let Message::NewRoute(route) = reply else { return };
        let (mut address, mut metric) = (None, 0);
        for attribute in &route.attributes {
            match attribute {
                RouteAttribute::Destination(it) => address = ip_of(it),
                RouteAttribute::Priority(it) => metric = *it,
                _ => {}
            }
        }
        let prefix =
            address.and_then(|it| IpNet::new(it, route.header.destination_prefix_length).ok());
        all.extend(prefix.filter(|_| suits(&route)).map(|prefix| (prefix, metric)));
    })?;
    Some(all)
}

/// It may be of the other version of IP, as with unnumbered BGP.
fn next_hop(attributes: &[RouteAttribute]) -> Option<IpAddr> {
    attributes.iter().find_map(|attribute| match attribute {
        RouteAttribute::Gateway(address) => ip_of(address),
        RouteAttribute::Via(RouteVia::Inet(address)) => Some((*address).into()),
        RouteAttribute::Via(RouteVia::Inet6(address)) => Some((*address).into()),
        _ => None,
    })
}

fn ip_of(address: &RouteAddress) -> Option<IpAddr> {
    match *address {
        RouteAddress::Inet(address) => Some(address.into()),
        RouteAddress::Inet6(address) => Some(address.into()),
        _ => None,
    }
}

fn own_route(prefix: IpNet) -> RouteMessage {
    let mut route = RouteMessage::default();
    route.header.address_family =
        if prefix.addr().is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 };
    route.header.destination_prefix_length = prefix.prefix_len();
    (route.header.table, route.header.protocol) = (RouteHeader::RT_TABLE_MAIN, OWN_PROTOCOL);
    route.attributes.push(RouteAttribute::Destination(prefix.network().into()));
    route
}

fn entry(Neighbour { link, address }: Neighbour) -> NeighbourMessage {
    let mut entry = NeighbourMessage::default();
    let (family, address) = match address {
        IpAddr::V4(it) => (AddressFamily::Inet, NeighbourAddress::Inet(it)),
        IpAddr::V6(it) => (AddressFamily::Inet6, NeighbourAddress::Inet6(it)),
    };
    (entry.header.family, entry.header.ifindex) = (family, link);
    entry.attributes.push(NeighbourAttribute::Destination(address));
    entry
}
