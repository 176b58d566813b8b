//! Which local ports a wire's frames are for, and what its switches are told.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr},
};

use meshgate_model::{Mac, ObjectRef, Port, Project};
use meshgate_wire::packet::{ETHERNET_BYTES, EtherType, Ethernet, Ip, Transport, protocol, vlan};

use super::{
    echoes::Echoes,
    members::Members,
    proofs::{Medium, Proofs},
    wire_for,
};
use crate::{
    DropReason, Guest,
    host::{
        broadcast::{Audience, Replication},
        config::Config,
        discovery::Discovery,
        verdict::{Action, Target, Verdict},
        view::{Frame, HostView},
    },
    ports::{LocalPort, Phase},
    services,
    tables::{PhysicalNetwork, PortEntry, Wire},
    time::Time,
};

/// Every machine on the wire must look at a broadcast, so it counts as this many copies: 1,000 a second for a port.
const COPIES_PER_BROADCAST: usize = 25;
/// IEEE 802.1ad's. Its VLANs are others than those of the same numbers in 802.1Q.
const SERVICE_TAG: u16 = 0x88a8;
const LACP: u16 = 0x8809;
const LLDP: u16 = 0x88cc;

pub struct Bridge {
    pub members: Members,
    proofs: Proofs,
    echoes: Echoes,
}

/// What a port that is on its wire has yet to tell the switches.
pub struct Joining {
    pub wire: Wire,
    /// The frames that announce this guest's MACs. Once all have left, call [`Members::set_announced`].
    pub announcements: Option<(Guest, Vec<Vec<u8>>)>,
}

/// Where a port's frame for its wire goes.
pub struct Route {
    /// The wire does not bring a host's frames back, so these local ports are offered it too.
    pub others: Vec<ObjectRef>,
    /// It is for a local port alone, and does not leave.
    pub is_local: bool,
}

/// How a replicated frame goes to a wire.
pub struct Flood {
    pub wire: Wire,
    /// What its sender is charged.
    pub copies: Option<usize>,
    /// It takes the tunnel too, as a [proof](super::proofs).
    pub may_need_proof: bool,
}

impl Bridge {
    pub fn new(seed: u64) -> Self {
        Self { members: Members::default(), proofs: Proofs::new(seed), echoes: Echoes::new(seed) }
    }

    /// Call it after each event of a port. Only an active port is on its wire, and so only on one host.
    pub fn follow(&mut self, host: &HostView, port: ObjectRef) -> Option<Joining> {
        let local = host.ports.find(port).filter(|it| it.phase() == Phase::Active);
        let config = local.and_then(|it| it.config.as_ref());
        let place = config
            .and_then(|it| Some((host.config.tenant(port.tenant)?.wire(it.network)?, it.mac)));
        self.members.set(port, place, host.now);
        // The guest's own announcements may have come before the port was active, and are only for its NIC's MAC.
        let ((wire, _), guest) = place.zip(local?.attachment().guest())?;
        let frames = || macs_of(host, port).into_iter().flatten().map(announcement).collect();
        let announcements = (!self.members.is_announced(port, guest)).then(|| (guest, frames()));
        Some(Joining { wire, announcements })
    }

    /// Takes the tag off a frame from a physical network. `None` if it is for no port.
    pub fn receive<'a>(
        &self,
        network: PhysicalNetwork,
        frame: &'a mut [u8],
        now: Time,
    ) -> Option<(Wire, Ethernet, &'a mut [u8])> {
        if Ethernet::parse(frame).is_ok_and(|it| it.ether_type.0 == SERVICE_TAG) {
            return None;
        }
        let wire = Wire { network, vlan: vlan::number(frame) };
        let frame = vlan::pop(frame);
        let link = Ethernet::parse(frame).ok()?;
        // A bond, or a switch that reflects, may hand a port's own frame back.
        let is_echo = self.members.with_mac(wire, link.source).is_some()
            || link.destination.is_group() && self.echoes.has(wire, frame, now);
        (!is_echo && !is_for_switch(link)).then_some((wire, link, frame))
    }

    /// A MAC that speaks on the wire of `port` is behind no local port. A unicast for a stranger may be this host's own, reflected.
    pub fn forget_moved_mac(
        &self,
        config: &mut Config,
        port: ObjectRef,
        link: Ethernet,
    ) -> Option<()> {
        let ports = &config.tenant(port.tenant).filter(|it| it.ports.has_unsecured())?.ports;
        let network = ports.get(port.id)?.network();
        ports.has_learnt_mac(network, link.source).then_some(())?;
        (link.destination.is_group()
            || ports
                .owner_of_mac(network, link.destination)
                .is_some_and(|it| self.members.has(ObjectRef { id: it.id(), ..port })))
        .then_some(())?;
        config.tenants.get_mut(&port.tenant).map(|it| it.ports.forget_mac(network, link.source))
    }

    /// The header of a frame that this port may send to its wire.
    pub fn check_sender(&self, sender: ObjectRef, frame: &[u8]) -> Result<Ethernet, DropReason> {
        let link = Ethernet::parse(frame).map_err(|_| DropReason::Malformed)?;
        // A late frame from a guest that has left would have switches send its traffic here again.
        if !self.members.has(sender) {
            return Err(DropReason::NotHere);
        }
        if is_for_switch(link) {
            return Err(DropReason::Unsupported);
        }
        Ok(link)
    }

    /// For a frame that has passed [`check_sender`](Self::check_sender).
    pub fn route(
        &mut self,
        host: &HostView,
        (wire, sender): (Wire, ObjectRef),
        (link, frame): (Ethernet, &[u8]),
    ) -> Result<Route, DropReason> {
        if link.destination.is_group() && self.members.with_mac(wire, link.source).is_none() {
            self.echoes.note(sender.tenant, wire, frame, host.now);
        }
        let ports = &host.config.tenant(sender.tenant).ok_or(DropReason::UnknownTenant)?.ports;
        let from = ports.get(sender.id).ok_or(DropReason::NotHere)?;
        let owner = ports.owner_of_mac(from.network(), link.destination).map(|it| it.id());
        let is_local = owner.is_some_and(|id| self.members.has(ObjectRef { id, ..sender }));
        let may_be_local = link.destination.is_group() || is_local || ports.has_unsecured();
        let may_have_it = |it: PortEntry| !it.has_port_security() && it.project() == from.project();
        let may_want = |it: &ObjectRef| match owner {
            Some(owner) => it.id == owner || ports.has_own_mac(it.id, link.destination),
            None => link.destination.is_group() || ports.get(it.id).is_some_and(may_have_it),
        };
        let others = self
            .members
            .candidates((wire, link.destination), None, host.now)
            .take_while(|_| may_be_local);
        let others = Vec::from_iter(others.filter(|it| *it != sender && may_want(it)));
        Ok(Route { others, is_local })
    }

    /// On a wire, a broadcast from the tunnel is only a proof.
    #[cold]
    pub fn take_as_proof(&mut self, host: &HostView, verdict: Verdict, frame: &Frame) -> Verdict {
        match verdict {
            Verdict::Forward(Action { target: Target::Vm(to), .. })
                if self.members.has(to.port())
                    && frame.link.is_some_and(|it| it.destination.is_group()) =>
            {
                self.deliver_if_paired(host, to.port(), Medium::Tunnel, frame)
            }
            verdict => verdict,
        }
    }

    /// For a broadcast that the port admits only if it comes both ways.
    pub fn deliver_if_paired(
        &mut self,
        host: &HostView,
        port: ObjectRef,
        medium: Medium,
        frame: &Frame,
    ) -> Verdict {
        if !self.proofs.pair(port, medium, frame, host.now) {
            return Verdict::Local(None);
        }
        let target = host.active_view(port).and_then(|it| Target::vm((port, &it), frame, None));
        target.map_or_else(Verdict::Drop, |target| Verdict::Forward(Action { flow: None, target }))
    }
}

/// `None` unless the frame is for a wire.
pub fn flood(
    host: &HostView,
    replication: Replication,
    frame: &[u8],
) -> Option<Result<Flood, DropReason>> {
    let port = replication.port;
    let (view, link) = (host.of_port(host.ports.find(port)?).ok()?, Ethernet::parse(frame).ok()?);
    let wire = wire_for(&view, link)?;
    // Every port takes these from the wire, and a switch would take their sender for a router.
    if view.port.port_security
        && Ip::parse(link.ether_type, &frame[ETHERNET_BYTES..]).is_ok_and(is_group_query)
    {
        return Some(Err(DropReason::Spoofed));
    }
    let may_need_proof =
        view.port.port_security && matches!(replication.audience, Audience::Admitting { .. });

    let copies = link.destination.is_group().then_some(COPIES_PER_BROADCAST);
    Some(Ok(Flood { wire, copies, may_need_proof }))
}

/// The questions for the routers on a port's wire that are due, and when to ask for them again.
///
/// A guest project's port without port security can be kept only from the routers' MACs that are known here.
pub fn ask_routers(
    config: &mut Config,
    local: &LocalPort,
    now: Time,
) -> Option<(Vec<Vec<u8>>, Time)> {
    let &Port { network, mac, .. } = local
        .config
        .as_ref()
        .filter(|it| it.up && !it.port_security && it.project() != Project::Owner)?;
    let tenant = config.tenants.get_mut(&local.id().tenant)?;
    let is_unknown = |&it: &IpAddr| {
        !tenant.ports.is_physical_router(network, it)
            && tenant.ports.with_address(network, it).is_none()
            && tenant.interfaces.with_address(network, it).is_none()
    };
    let unknown = tenant.first_hops(network).filter(is_unknown).collect();
    let (due, next) = tenant.ports.poll_routers(network, unknown, now);

    let question = |address| match address {
        IpAddr::V4(it) => services::arp_request((mac, Ipv4Addr::UNSPECIFIED), it).to_vec(),
        IpAddr::V6(it) => services::ndp::solicitation((mac, mac.link_local()), it),
    };
    Some((due.into_iter().map(question).collect(), next))
}

/// The ARP or neighbour discovery in a frame on a wire.
pub fn overhear(frame: &[u8]) -> Option<Discovery> {
    const NEXT_HEADER_AT: usize = ETHERNET_BYTES + 6;
    let link = Ethernet::parse(frame).ok()?;
    let is_icmpv6 =
        link.ether_type == EtherType::IPV6 && frame.get(NEXT_HEADER_AT) == Some(&protocol::ICMPV6);
    (is_icmpv6 || link.ether_type == EtherType::ARP).then_some(())?;
    Discovery::of(link, &Frame::parse(&mut frame.to_vec())).ok()?
}

/// Its own, and those of its pairs and claims for which it gets the frames.
fn macs_of(host: &HostView, port: ObjectRef) -> Option<BTreeSet<Mac>> {
    let (config, ports) =
        (host.ports.find(port)?.config.as_ref()?, &host.config.tenant(port.tenant)?.ports);
    let claimed = ports.claims_of(port.id).into_iter().map(|it| it.mac);
    let all = config.address_pairs.iter().map(|it| it.mac).chain(claimed).chain([config.mac]);
    let is_held =
        |&mac: &Mac| ports.owner_of_mac(config.network, mac).is_some_and(|it| it.id() == port.id);
    Some(all.filter(is_held).collect())
}

/// A guest's VLAN tag could take its frame to another network. Its spanning tree, link aggregation or
/// trunk negotiation (IEEE's and Cisco's) could make a switch shut or change the whole host's link.
fn is_for_switch(link: Ethernet) -> bool {
    vlan::is_tag(link.ether_type)
        || matches!(link.ether_type.0, LACP | LLDP)
        || matches!(link.destination.0, [1, 0x80, 0xc2, 0, 0, _] | [1, 0, 0x0c, ..])
}

/// The RARP request by which QEMU, too, teaches switches where a MAC is.
fn announcement(mac: Mac) -> Vec<u8> {
    let link = Ethernet { source: mac, destination: Mac::BROADCAST, ether_type: EtherType::RARP };
    [&link.to_bytes()[..], &[0, 1, 8, 0, 6, 4, 0, 3], &mac.0, &[0; 4], &mac.0, &[0; 22]].concat()
}

/// A switch that snoops stops sending a multicast group to a guest that does not answer these.
pub fn is_group_query(packet: Ip<&[u8]>) -> bool {
    const IGMP: u8 = 2;
    const IGMP_QUERY: u8 = 0x11;
    const MLD_QUERY: u8 = 130;
    match packet.transport() {
        Transport::Other => {
            packet.key().protocol == IGMP && packet.payload().first() == Some(&IGMP_QUERY)
        }
        transport => matches!(transport, Transport::Icmp { kind: MLD_QUERY, .. }),
    }
}
