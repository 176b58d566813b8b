//! The member's host: it translates, and takes no segment of a connection that it does not have. So a
//! chooser that is stale or wrong can lose a packet, but cannot bring it to a second member.

use std::{net::IpAddr, ops::Range};

use meshgate_model::{Balancer, Direction, Ethertype, Id, Member};
use meshgate_wire::{
    packet::{Ethernet, FlowKey, PacketMeta, TcpFlags, Transport, protocol},
    peer::link_to,
    tunnel::BetweenHosts,
};

use super::{groups_of, packet_of, path_to, to_vm};
use crate::{
    DropReason,
    conntrack::{Flow, Found, NatKind, Origin, Side, State},
    pipeline::{
        CtState, Firewall, FollowUp, Plan, Rejection, View,
        conntrack::{self, Packet, Peer},
        established, route, stateless,
    },
    tables::{
        self, Destination, PortEntry, RemoteEndpoint, RoutePath, Start, balancers::Service,
        unspecified,
    },
};

/// The ports of the VIP that connections come from. Health checks use those above.
pub const SOURCE_PORTS: Range<u16> = 1_024..60_000;

/// Those for new flows of datagrams while a lost one may have any of the others. Only checks over TCP use them too.
pub const SPARE_PORTS: Range<u16> = 61_000..65_535;

/// A new connection tries so many ports, this far apart. Long-lived connections lie side by side.
const PORT_TRIES: u32 = 128;
const PORT_STRIDE: u32 = 36_449;

const OUTSIDE: Id = Peer::OUTSIDE.id;

impl<'a> View<'a> {
    /// Decides on a client's packet for a member on this port. It comes from the port `source`, which may stand
    /// for the outside.
    pub fn request_for_member(
        &self,
        (source, member): (Id, Id),
        meta: &PacketMeta,
    ) -> Result<Plan<'a>, Rejection> {
        let packet = packet_of(self, Side::Peer, meta)?;
        let (service, member) = named(self, member, &packet.key)?;
        let on_tuple = self.balanced_flow(&packet.key, packet.transport);
        let own = on_tuple.filter(|it| it.flow.peer == source && serves(member, &it.flow));
        let own = own.filter(|it| {
            it.flow.validated >= self.tenant.version
                || has_right_source(self, service.balancer, &it.flow)
        });
        let ct_state = match own.filter(|it| !packet.reopens(&it.flow)) {
            Some(found) if !fits(&found.flow, packet.transport) => {
                return Err(DropReason::NoFlow.into());
            }
            Some(found) => established::follow(self, &packet, &found, |it| check(self, it))?,
            None => {
                let flow = conntrack::new_flow(self, &packet, source)?;
                check_new(self, (service, member), &flow)?;
                let translated =
                    translate(self, (service.balancer, member), &flow, on_tuple.map(|it| it.flow))?;
                let flow = Flow { balancer_tag: service.balancer.tag(), ..flow };
                CtState::New(flow.with_nat(NatKind::Balanced, translated))
            }
        };
        check_stateless(self, service.balancer, (Side::Peer, meta), &ct_state)?;
        let mut plan =
            to_vm(self, ct_state, Some(self.link_from(service.balancer, member.address)?))?;
        if source == OUTSIDE {
            plan.path.mtu = self.tenant.mtu(self.port.network).ok_or(DropReason::AdminDown)?;
            route::check_fit(meta, &plan.path, meta.key.destination)?;
        }
        Ok(plan)
    }

    /// Whether a member on this port has the connection that a packet from the outside belongs to.
    pub fn has_connection(&self, member: Id, key: &FlowKey, transport: Transport) -> bool {
        let found = self.balanced_flow(key, transport).zip(named(self, member, key).ok());
        found.is_some_and(|(Found { flow, .. }, (_, member))| {
            flow.peer == OUTSIDE && serves(member, &flow) && fits(&flow, transport)
        })
    }

    /// The flow that has refused a client's segment by numbers that may be old, and the Ethernet header for its member.
    pub fn flow_with_old_numbers(
        &self,
        key: &FlowKey,
        segment: Transport,
    ) -> Option<(Flow, Ethernet)> {
        let flow = self.balanced_flow(key, segment)?.flow;
        let link = self.link_from(of_flow(self, &flow).ok()?.0.balancer, flow.reply.source).ok()?;
        let may_be_old = flow.proto.has_answered(Side::Peer)
            && flow.changed <= self.flows.exact_since(self.port_index);
        (may_be_old && !fits(&flow, segment)).then_some((flow, link))
    }

    /// The listener and the member that have a balanced flow of this port, unless the config has ended that.
    pub fn member_of(&self, flow: &Flow) -> Option<(Service<'a>, Id)> {
        let (service, _) = of_flow(self, flow).ok()?;
        Some((service, service.pool.member_at(flow.reply.source, flow.reply.source_port)?))
    }

    /// Whether this port's groups let a balancer's own address call it, and let it answer.
    pub fn admits(&self, (balancer, vip): (&Balancer, IpAddr), protocol: u8, port: u16) -> bool {
        let remote = RemoteEndpoint { address: vip, groups: groups_of(self, balancer) };
        let service = tables::Service::new(protocol, port);
        let allows =
            |way, service| self.tenant.rules.allow(&self.port.groups, way, remote, service);
        let reply = tables::Service::new(protocol, SOURCE_PORTS.start);
        !self.port.port_security
            || allows(Direction::Ingress, service)
                && (!self.port.is_stateless || allows(Direction::Egress, reply))
    }

    /// The Ethernet header with which a balancer's packet comes to an address of this port.
    pub fn link_from(&self, balancer: &Balancer, address: IpAddr) -> Result<Ethernet, DropReason> {
        let port = self.tenant.ports.get(balancer.port).ok_or(DropReason::NoRoute)?;
        Ok(Ethernet::ip(port.mac(), self.port.mac, address))
    }

    fn balanced_flow(&self, key: &FlowKey, transport: Transport) -> Option<Found> {
        let closed =
            || self.flows.find_closed(self.port_index, (Side::Peer, key), transport, self.now);
        let found = self.flows.find_translated(self.port_index, key, self.now).or_else(closed);
        found.filter(|it| it.flow.nat == Some(NatKind::Balanced))
    }
}

/// A packet from the VM in a balanced flow.
pub fn reply<'a>(
    view: &View<'a>,
    meta: &PacketMeta,
    packet: &Packet,
    found: &Found,
) -> Result<Plan<'a>, Rejection> {
    let flow = &found.flow;
    let mut ct_state = established::follow(view, packet, found, |it| check(view, it))?;
    let is_left_over =
        |tcp| view.lineage.origin(flow) == Origin::Other && !flow.proto.fits_from_vm(tcp);
    // The guest may still have another client's connection on this tuple, whose flow is gone or has yet to come.
    // None of its data may reach this client. A bare ACK must: the client answers that with a reset, which frees the tuple.
    if let Transport::Tcp(tcp) = packet.transport
        && (!flow.proto.has_answered(Side::Vm)
            || !tcp.flags.has(TcpFlags::SYN) && is_left_over(tcp))
        && !flow.is_answered_by(tcp)
    {
        // Such a port has no flow for a direct connection from the same socket address, which the reset would end.
        if !view.port.is_stateful()
            && flow.reply.destination == flow.original.source
            && !flow.proto.has_answered(Side::Vm)
        {
            return Err(Rejection {
                reason: DropReason::TupleTaken,
                follow_up: FollowUp::Forget(found.slot),
            });
        }
        if tcp.payload_len > 0 || tcp.flags.has(TcpFlags::SYN | TcpFlags::FIN) {
            return Err(DropReason::NoFlow.into());
        }
        ct_state = CtState::Related(*flow);
    }
    let Service { balancer, pool, .. } = of_flow(view, flow)?.0;
    check_stateless(view, balancer, (Side::Vm, meta), &ct_state)?;
    if flow.peer == OUTSIDE {
        let router = view.tenant.router_of_balancer(balancer, flow.original.destination);
        let router = router.ok_or(DropReason::FlowCut)?;
        let member = pool.member_at(flow.reply.source, flow.reply.source_port);
        let link = member.map(|id| link_to(id, &flow.original));
        let path =
            RoutePath { link, ..RoutePath::direct(Destination::Outside { router, snat: false }) };
        return Ok(Plan { ct_state, path, marks: None });
    }
    let client = view.tenant.ports.get(flow.peer).ok_or(DropReason::NoSuchAddress)?;
    let path =
        path_to(view, client, link_to_client(view, balancer, client, flow.original.source), meta)?;
    Ok(Plan { ct_state, path, marks: Some(BetweenHosts::FromMember) })
}

fn check_stateless(
    view: &View,
    balancer: &Balancer,
    (side, meta): (Side, &PacketMeta),
    ct_state: &CtState,
) -> Result<(), DropReason> {
    let client = ct_state.flow().filter(|it| it.reply.destination == it.original.source);
    stateless::check(view, (side, client.map_or(balancer.port, |it| it.peer)), meta, ct_state)
}

fn link_to_client(
    view: &View,
    balancer: &Balancer,
    client: PortEntry,
    address: IpAddr,
) -> Ethernet {
    let ports = &view.tenant.ports;
    // The address may be in a pair that has a MAC of its own.
    let pair = ports.owner(client.network(), address, 0).filter(|it| it.0.id() == client.id());
    let source = ports.get(balancer.port).map(PortEntry::mac).unwrap_or_default();
    Ethernet::ip(source, pair.map_or(client.mac(), |it| it.1), address)
}

/// A member, if it serves the packets that a client sends with this tuple.
pub fn named<'a>(
    view: &View<'a>,
    id: Id,
    key: &FlowKey,
) -> Result<(Service<'a>, &'a Member), DropReason> {
    let is_like = |it: &&Member| it.address.is_ipv4() == key.source.is_ipv4();
    find(view, key, |service| service.pool.member(id).filter(is_like))
}

fn of_flow<'a>(view: &View<'a>, flow: &Flow) -> Result<(Service<'a>, &'a Member), DropReason> {
    // Another network's balancer may have the same VIP, and a member with the same address or even this port.
    let member_of = |it: Service<'a>| {
        let member = it.pool.member(it.pool.member_at(flow.reply.source, flow.reply.source_port)?);
        member.filter(|member| member.port == Some(view.id))
    };
    let balancers = view.tenant.balancers.as_ref().ok_or(DropReason::FlowCut)?;
    let has_twin = balancers.with_address(flow.original.destination).nth(1).is_some();
    let is_its = |balancer| {
        balancers.may_own(balancer, (flow.original.destination, flow.balancer_tag))
            && may_carry(view, balancer, flow)
    };
    find(view, &flow.original, |it| member_of(it).filter(|_| !has_twin || is_its(it.balancer)))
}

/// Whether a flow's client has a way to that balancer, which would translate it so.
fn may_carry(view: &View, balancer: &Balancer, flow: &Flow) -> bool {
    let has_way = match view.tenant.ports.get(flow.peer) {
        Some(client) => check_route(view, client.network(), balancer, flow).is_ok(),
        None => flow.peer != OUTSIDE || way_in(view, balancer, flow).is_some(),
    };
    has_way && has_right_source(view, balancer, flow)
}

/// The router by which a flow from the outside comes to its VIP. An open TCP connection keeps clear of a new route to a middlebox.
fn way_in(view: &View, balancer: &Balancer, flow: &Flow) -> Option<Id> {
    let (tenant, called) = (view.tenant, flow.original.destination);
    tenant.way_to_balancer(balancer, called).or_else(|| {
        let via = balancer.floating.filter(|it| it.public == called)?;
        let is_open = flow.protocol() == protocol::TCP && flow.proto.has_answered(Side::Vm);
        let has_old_way =
            || tenant.still_leads_to_vip(Start::Outside(via.router), balancer, via.private);
        (is_open && tenant.filter_of_vip(&via).is_some() && has_old_way()).then_some(via.router)
    })
}

fn find<'a>(
    view: &View<'a>,
    key: &FlowKey,
    member_of: impl Fn(Service<'a>) -> Option<&'a Member>,
) -> Result<(Service<'a>, &'a Member), DropReason> {
    let mut reason = DropReason::FlowCut;
    let balancers = view.tenant.balancers.as_ref().ok_or(reason)?;
    for (id, _) in balancers.with_address(key.destination) {
        match balancers.service(id, key).map(|service| (service, member_of(service))) {
            Ok((service, Some(member))) if member.up => return Ok((service, member)),
            Ok(_) => {}
            Err(refusal) => reason = refusal,
        }
    }
    Err(reason)
}

fn serves(member: &Member, flow: &Flow) -> bool {
    (flow.reply.source, flow.reply.source_port) == (member.address, member.protocol_port)
}

fn fits(flow: &Flow, transport: Transport) -> bool {
    let Transport::Tcp(tcp) = transport else { return true };
    flow.may_be_continued_by(tcp)
}

/// Whether the config still allows a flow.
pub fn check(view: &View, flow: &Flow) -> Result<(), DropReason> {
    let served @ (service, member) = of_flow(view, flow)?;
    // The others have not counted it meanwhile, so it comes back only as a cut one does.
    let was_uncounted = service.listener.connection_limit.is_some()
        && flow.validated < member.serves_since
        && !flow.proto.is_cut();
    if was_uncounted || !has_right_source(view, service.balancer, flow) {
        return Err(DropReason::FlowCut);
    }
    // The client's own host may lack the change, and this one may have yet to hear of the client.
    if flow.validated < view.tenant.revoked()
        && let Some(client) = view.tenant.ports.get(flow.peer)
    {
        check_route(view, client.network(), service.balancer, flow)?;
        if !view.tenant.may_have(client, flow.original.source) {
            return Err(DropReason::FlowCut);
        }
    }
    check_new(view, served, flow)
}

/// Whether the member sees the address that its rules are judged for. Another balancer may have had the VIP or the floating IP.
fn has_right_source(view: &View, balancer: &Balancer, flow: &Flow) -> bool {
    let source = match sees_client(view, balancer, view.id, (flow.peer, &flow.original)) {
        true => Some(flow.original.source),
        false => balancer.vip_like(flow.original.destination),
    };
    source == Some(flow.reply.destination)
}

fn check_new(
    view: &View,
    (service, member): (Service, &Member),
    flow: &Flow,
) -> Result<(), DropReason> {
    let (balancer, key) = (service.balancer, &flow.original);
    let me = view.tenant.ports.get(view.id).filter(|_| member.port == Some(view.id));
    let served = (service, member, me.ok_or(DropReason::FlowCut)?);
    // A VM may have a pair that covers a proxy's address.
    let is_proxy = |it: PortEntry| it.groups().contains(&service.listener.balancer);
    if service.listener.is_for_proxies && !view.tenant.ports.get(flow.peer).is_some_and(is_proxy) {
        return Err(DropReason::SourceNotAllowed);
    }
    if view.tenant.is_parted_from(balancer, view.port.network, member.address) {
        return Err(DropReason::NoRoute);
    }
    // As in `antispoof::check_outside_source`, posing as the tenant must gain nothing.
    let check_as_outside = || {
        let called = tables::Service::new(key.protocol, member.protocol_port);
        let admits_anyone = || {
            service.listener.allows_anybody(Ethertype::of(key.source))
                && (!balancer.keeps_source || view.firewall().admits_anybody(key.source, called))
        };
        if view.tenant.private_ranges.contains(key.source) && !admits_anyone() {
            return Err(DropReason::InsideSource);
        }
        check_rules(view, served, (OUTSIDE, key))
    };
    if flow.peer == OUTSIDE {
        let router = way_in(view, balancer, flow).ok_or(DropReason::NoRoute)?;
        // As for any other flow, a new route to its client cuts no open one.
        let is_new = flow.validated >= view.tenant.version;
        if is_new && view.tenant.routes_inside(router, key.source) {
            return Err(DropReason::InsideSource);
        }
        return check_as_outside();
    }
    if key.destination != vip_for(balancer, key)? {
        return Err(DropReason::NotOwner);
    }
    // A middlebox that has the floating IP passes on the outside's calls too, from any address that is not routed inside.
    let may_be_outsides = balancer.floating.is_some_and(|it| {
        key.source.is_ipv4()
            && !view.tenant.routes_inside(it.router, key.source)
            && view.tenant.filter_of_vip(&it) == Some(flow.peer)
    });
    if may_be_outsides { check_as_outside() } else { check_rules(view, served, (flow.peer, key)) }
}

/// Whether a member sees the client's own address, as a proxy does under any provider. A VM cannot be called from an address that it has itself.
fn sees_client(view: &View, balancer: &Balancer, port: Id, (client, key): (Id, &FlowKey)) -> bool {
    let owner =
        || view.tenant.ports.with_address(view.tenant.ports.get(port)?.network(), key.source);
    (balancer.keeps_source || view.port.proxy().is_some())
        && client != port
        && owner().is_none_or(|it| it.id() != port)
}

/// The ingress rules of a member's port, for a client's port and tuple.
fn check_rules(
    view: &View,
    (service, member, port): (Service, &Member, PortEntry),
    (client, key): (Id, &FlowKey),
) -> Result<(), DropReason> {
    // A proxy's rules admit only the VIP, so that no client can go round the listener.
    let is_judged = service.balancer.keeps_source
        && sees_client(view, service.balancer, port.id(), (client, key));
    let (address, groups) = match is_judged {
        true => (key.source, view.tenant.groups_of(port.id(), client, key.source)),
        false => (vip_for(service.balancer, key)?, groups_of(view, service.balancer).into()),
    };
    let (remote, called) = (
        RemoteEndpoint { address, groups: &groups },
        tables::Service::new(key.protocol, member.protocol_port),
    );
    Firewall::of(view.tenant, port).require(Direction::Ingress, remote, called)
}

/// The VIP that a connection goes through, whichever address its client has called.
fn vip_for(balancer: &Balancer, key: &FlowKey) -> Result<IpAddr, DropReason> {
    balancer.vip_like(key.destination).ok_or(DropReason::NoListener)
}

/// Whether a client's network still has a way for its flow to a balancer's VIP.
pub fn check_route(
    view: &View,
    network: Id,
    balancer: &Balancer,
    flow: &Flow,
) -> Result<(), DropReason> {
    let vip = flow.original.destination;
    let is_on_it = view.tenant.ports.get(balancer.port).is_some_and(|it| it.network() == network);
    let mut routers = view.tenant.interfaces.on_network(network, unspecified(vip));
    let has_way = is_on_it
        || routers.any(|it| {
            let start = Start::Network(network, it.mac);
            view.tenant.leads_to_vip(start, balancer, vip) || keeps_way(view, start, balancer, flow)
        });
    if has_way { Ok(()) } else { Err(DropReason::NoRoute) }
}

/// Whether a VM's flow is an open TCP connection, whose route to the VIP is still there beside a better one.
pub fn keeps_way(view: &View, start: Start, balancer: &Balancer, flow: &Flow) -> bool {
    flow.protocol() == protocol::TCP
        && flow.state() != State::HalfOpen
        && view.tenant.still_leads_to_vip(start, balancer, flow.original.destination)
}

/// Whether the datagrams of a client on the outside now come by another middlebox than their `old` flow's, or by none.
/// The member's own could keep that flow alive for good.
fn has_new_way(view: &View, balancer: &Balancer, (old, new): (&Flow, &Flow)) -> bool {
    let Some(floating) = &balancer.floating else { return false };
    let ports = &view.tenant.ports;
    let is_from_its_vm =
        ports.get(old.peer).and_then(|it| ports.with_address(it.network(), old.original.source));
    old.is_balanced_datagram()
        && old.peer != new.peer
        && is_from_its_vm.is_none()
        && of_flow(view, old).is_ok_and(|it| it.0.balancer.port == balancer.port)
        && new.peer == view.tenant.filter_of_vip(floating).unwrap_or(OUTSIDE)
}

/// The tuple that the member is to see. `replaced` is the flow that had the client's.
fn translate(
    view: &View,
    (balancer, member): (&Balancer, &Member),
    flow: &Flow,
    replaced: Option<Flow>,
) -> Result<FlowKey, DropReason> {
    let key = FlowKey {
        destination: member.address,
        destination_port: member.protocol_port,
        ..flow.original
    };
    let is_live = |it: &Flow| it.state() != State::Closed && !it.proto.is_cut();
    match replaced {
        // The guest may have that port in TIME_WAIT, and only the same client's numbers are sure to end that.
        Some(old)
            if old.peer == flow.peer
                && serves(member, &old)
                && has_right_source(view, balancer, &old) =>
        {
            return Ok(old.translated(Side::Peer));
        }
        // Two ports have the client's address, and the first still has its connection.
        Some(old)
            if old.peer != flow.peer
                && key.protocol == protocol::TCP
                && is_live(&old)
                && view.tenant.ports.get(old.peer).is_some() =>
        {
            return Err(DropReason::TupleTaken);
        }
        _ => {}
    }
    let user = |key: &FlowKey| view.flows.find(view.port_index, &key.reversed(), view.now);
    if sees_client(view, balancer, view.id, (flow.peer, &flow.original)) {
        let is_in_the_way =
            |it: Found| is_live(&it.flow) && !has_new_way(view, balancer, (&it.flow, flow));
        return if user(&key).is_some_and(is_in_the_way) {
            Err(DropReason::TupleTaken)
        } else {
            Ok(key)
        };
    }
    // The guest may still be sending to another client at a port whose flow was lost.
    let range = match key.protocol != protocol::TCP && view.now < view.knows_balanced_from {
        true if view.has_spare_ports => SPARE_PORTS,
        true => return Err(DropReason::Unconfirmed),
        false => SOURCE_PORTS,
    };
    // Ports are taken in turn, so that each stays unused as long as it can. Each agent starts somewhere else, since
    // the guest remembers the ports that the last one used.
    let count = range.len() as u32;
    if key.protocol != protocol::TCP && !view.flows.callers.has_share(flow, &key, count, view.now) {
        return Err(DropReason::NatExhausted);
    }
    let start = view.port_order.random_start();
    let turn = start.wrapping_add(view.flows.balanced_so_far(view.port_index)) % count;
    let ports = (0..PORT_TRIES).map(|n| range.start + ((turn + n * PORT_STRIDE) % count) as u16);
    let source = vip_for(balancer, &key)?;
    let mut keys = ports.map(|source_port| FlowKey { source, source_port, ..key });
    let gives_way = |it: Found| it.flow.is_spare(view.now) || it.flow.is_unproven();
    (keys.clone().find(|key| user(key).is_none()))
        .or_else(|| keys.find(|key| user(key).is_none_or(gives_way)))
        .ok_or(DropReason::NatExhausted)
}
