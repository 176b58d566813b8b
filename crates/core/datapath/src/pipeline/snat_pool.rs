//! Which of a VM's source NAT ports a new connection takes.

use std::net::{IpAddr, SocketAddrV4};

use meshgate_model::{Id, NatRange, Port, PortClass, RESERVED_PORTS, RangeState};
use meshgate_wire::packet::{FlowKey, Transport, protocol};

use super::{
    View,
    conntrack::Packet,
    nat::{ranges, with_source},
};
use crate::{
    conntrack::{Flow, Side},
    tables::v4,
};

/// The source NAT ports that a VM's new connections may take.
#[derive(Clone, Copy, Debug, Default)]
pub struct SnatPool {
    /// The table has every TCP connection on the active ranges. Otherwise TCP takes no port.
    pub knows_connections: bool,
    /// A range that is being given back to the router.
    pub retiring: Option<Id>,
    /// A range that takes no new sockets, so that it empties and can be given back.
    pub draining: Option<Id>,
    /// The VM is short of ports, and the store does not answer its requests for more.
    pub is_starved: bool,
    /// The same for its request for reserved ports.
    pub gets_no_reserved: bool,
}

impl SnatPool {
    /// The ranges of that class which new connections may use.
    pub fn ranges(self, port: &Port, class: PortClass) -> impl Iterator<Item = &NatRange> + Clone {
        let ranges = port.detail.iter().flat_map(|detail| &detail.ranges);
        ranges.filter(move |range| {
            range.state == RangeState::Active
                && range.first <= range.last
                && range.class() == class
                && ![self.retiring, self.draining].contains(&Some(range.id))
        })
    }

    /// Whether new connections through that router have reserved ports to take.
    pub fn has_reserved(self, port: &Port, router: Id) -> bool {
        self.ranges(port, PortClass::Reserved).any(|it| it.router == router)
    }

    /// Whether a connection with this tuple is to get a reserved port. A ping's identifier is no port.
    pub fn needs_reserved(key: &FlowKey) -> bool {
        RESERVED_PORTS.contains(&key.source_port)
            && matches!(key.protocol, protocol::TCP | protocol::UDP)
    }

    /// Those on one router: first all on the VM's *home* address, which is that of the oldest, and then the others.
    fn on_router(
        self,
        port: &Port,
        router: Id,
        class: PortClass,
    ) -> [impl Iterator<Item = &NatRange> + Clone; 2] {
        let all = self.ranges(port, class).filter(move |it| it.router == router);
        let home = all.clone().next().map(|it| it.address);
        [true, false]
            .map(|is_home| all.clone().filter(move |it| (Some(it.address) == home) == is_home))
    }

    /// The place of a public port, counting through the usable ranges of its class on the same router. It undoes
    /// [`nth_port`].
    pub fn position(self, port: &Port, public: SocketAddrV4) -> Option<u32> {
        let class = PortClass::of(public.port());
        let own = self.ranges(port, class).find(|range| Self::holds(range, public))?;
        let [home, others] = self.on_router(port, own.router, class);
        let before: u32 = home.chain(others).take_while(|it| it.id != own.id).map(Self::size).sum();
        Some(before + u32::from(public.port() - own.first))
    }

    pub fn size(range: &NatRange) -> u32 {
        u32::from(range.last.saturating_sub(range.first)) + 1
    }

    pub fn holds(range: &NatRange, public: SocketAddrV4) -> bool {
        range.address == IpAddr::V4(*public.ip())
            && (range.first..=range.last).contains(&public.port())
    }
}

/// A public port serves many destinations at once, so it need be free only towards this one.
pub(super) fn free_port(
    view: &View,
    packet: &Packet,
    flow: &Flow,
    router: Id,
) -> Option<SocketAddrV4> {
    let (key, pool) = (flow.original, view.pool);
    let needs_reserved = SnatPool::needs_reserved(&key);
    let awaits_reserved =
        needs_reserved && !pool.gets_no_reserved && !pool.has_reserved(view.port, router);
    if awaits_reserved || key.protocol == protocol::TCP && !pool.knows_connections {
        return None;
    }
    let search = Search { view, packet, key, router };
    (search.mapped_port().filter(|it| search.is_free(it)))
        .or_else(|| needs_reserved.then(|| search.reserved_port())?)
        // For a call from a reserved port too: any is better than none, since few servers mind.
        .or_else(|| search.unused_port(PortClass::Ordinary))
        .or_else(|| flow.is_short_service().then(|| search.spare_port())?)
        .or_else(|| pool.is_starved.then(|| search.closed_port(PortClass::Ordinary, |_| true))?)
}

/// One new connection's search for a port.
struct Search<'a, 'v> {
    view: &'a View<'v>,
    packet: &'a Packet,
    key: FlowKey,
    router: Id,
}

impl Search<'_, '_> {
    /// The port that the same UDP socket has towards other destinations, if the VM is to keep it.
    fn mapped_port(&self) -> Option<SocketAddrV4> {
        let Self { view, key, router, .. } = *self;
        // A host of 0.4.0 may have given an ordinary socket a reserved port.
        let may_have = |it: &&NatRange| {
            it.router == router
                && Some(it.id) != view.pool.retiring
                && (it.class() == PortClass::Ordinary || SnatPool::needs_reserved(&key))
        };
        let is_kept = |public| ranges(view).filter(may_have).any(|it| SnatPool::holds(it, public));
        view.flows.snat.mappings(view.port_index, key).find(|&public| is_kept(public))
    }

    /// A VM gets no more of these, so a closed connection yields its port if the server will take the next.
    fn reserved_port(&self) -> Option<SocketAddrV4> {
        let is_welcome = |it: &_| self.key.protocol == protocol::TCP && !self.is_behind(it);
        let class = PortClass::Reserved;
        self.unused_port(class).or_else(|| self.closed_port(class, is_welcome))
    }

    /// The best port of that class that has no flow towards the destination.
    fn unused_port(&self, class: PortClass) -> Option<SocketAddrV4> {
        let Self { view, key, .. } = *self;
        let (usable, total) = self.usable(class);
        // A VM that can grow rests each port for a whole TIME_WAIT, and skipping some would shorten that.
        let may_be_in_time_wait = view.pool.is_starved
            || class == PortClass::Reserved
            || view.port_order.recently_taken((key, class), view.now) >= total;
        let is_alone = self.is_alone(class);
        let is_welcome = |it: &_| is_alone(it) && !(may_be_in_time_wait && self.is_behind(it));
        let quiet = usable.clone().filter(|it| self.is_quiet(it));
        (quiet.clone().filter(is_welcome).find(|it| self.is_free(it)))
            .or_else(|| quiet.clone().find(|it| self.is_free(it)))
            .or_else(|| usable.clone().find(|it| self.is_free(it)))
    }

    /// Each query holds a port for 30 s. The spare is kept unused only for TCP's sake.
    fn spare_port(&self) -> Option<SocketAddrV4> {
        let is_spare = |it: &&NatRange| it.router == self.router && it.state == RangeState::Spare;
        let spares = ranges(self.view).filter(is_spare);
        self.candidates(spares, PortClass::Ordinary).find(|it| self.is_free(it))
    }

    /// For when no more ports will come: that of the closed connection that has been quiet longest.
    fn closed_port(
        &self,
        class: PortClass,
        is_welcome: impl Fn(&SocketAddrV4) -> bool,
    ) -> Option<SocketAddrV4> {
        let users = self.usable(class).0.filter(is_welcome).filter_map(|it| self.user(it));
        users.filter(|it| it.may_yield_port(self.view.now)).min_by_key(|it| it.seen)?.public()
    }

    /// The ports of that class to try, in order, and how many there are to choose from.
    fn usable(&self, class: PortClass) -> (impl Iterator<Item = SocketAddrV4> + Clone, u32) {
        let [home, others] = self.view.pool.on_router(self.view.port, self.router, class);
        // RFC 4787, REQ-2: servers tie connections together by address. So a VM keeps its first while that has a port.
        let is_home_full = others.clone().next().is_some() && {
            let is_alone = self.is_alone(class);
            !(self.candidates(home.clone(), class))
                .any(|it| self.is_quiet(&it) && is_alone(&it) && self.is_free(&it))
        };
        let own = home.chain(others.filter(move |_| is_home_full));
        (self.candidates(own.clone(), class), own.map(SnatPool::size).sum())
    }

    fn candidates<'r>(
        &self,
        ranges: impl Iterator<Item = &'r NatRange> + Clone,
        class: PortClass,
    ) -> impl Iterator<Item = SocketAddrV4> + Clone {
        let total = ranges.clone().map(SnatPool::size).sum();
        let positions = self.view.port_order.candidates((self.key, class), total, self.view.now);
        positions.filter_map(move |at| nth_port(ranges.clone(), at))
    }

    /// Of two UDP sockets on one port, only one could keep it towards a server that both call. So each has
    /// its own while there are enough.
    fn is_alone(&self, class: PortClass) -> impl Fn(&SocketAddrV4) -> bool {
        let Self { view, key, router, .. } = *self;
        let all = view.pool.ranges(view.port, class).filter(|it| it.router == router);
        let may_be_alone = key.protocol == protocol::UDP
            && view.flows.snat.mapped_ports(view.port_index, class) < all.map(SnatPool::size).sum();
        move |&public| !may_be_alone || !view.flows.snat.is_mapped(view.port_index, public)
    }

    fn is_behind(&self, &public: &SocketAddrV4) -> bool {
        let Transport::Tcp(tcp) = self.packet.transport else { return false };
        self.view.port_order.is_behind((self.key, public), tcp.opening_clock)
    }

    /// Anybody can forge such a stream, so it bars no port. One to the socket's own port may be punching a hole.
    fn is_quiet(&self, &public: &SocketAddrV4) -> bool {
        !self.view.port_order.has_stream((self.key, public))
    }

    fn is_free(&self, &public: &SocketAddrV4) -> bool {
        let reply = with_source(self.key, public).reversed();
        self.user(public).is_none() && !self.view.missing.may_have(Side::Peer, reply, self.view.now)
    }

    fn user(&self, public: SocketAddrV4) -> Option<Flow> {
        let Self { view, key, .. } = *self;
        let reply = with_source(key, public).reversed();
        view.flows.find_translated(view.port_index, &reply, view.now).map(|found| found.flow)
    }
}

/// Counts through the ranges, from the first port of the first.
fn nth_port<'a>(ranges: impl Iterator<Item = &'a NatRange>, mut n: u32) -> Option<SocketAddrV4> {
    for range in ranges {
        match n.checked_sub(SnatPool::size(range)) {
            Some(rest) => n = rest,
            None => return Some(SocketAddrV4::new(v4(range.address)?, range.first + n as u16)),
        }
    }
    None
}
