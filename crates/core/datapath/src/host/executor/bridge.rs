//! Moves frames between the wires of physical networks and the local ports on them.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr},
};

use meshgate_model::{Mac, ObjectRef, Port, Project};
use meshgate_wire::packet::{ETHERNET_BYTES, EtherType, Ethernet, Ip, protocol, vlan};
use smallvec::SmallVec;

use super::Executor;
use crate::{
    Arrival, Counter, DropReason, Host, Sink,
    fragments::Datagram,
    host::{
        addresses::AddressEvent,
        bridge::{self, Medium},
        commit::is_first_fragment,
        discovery::Discovery,
        queue::Entry,
        segment::{Audience, Replication},
        verdict::{Action, SideEffect, Target, Verdict},
        view::Frame,
    },
    ports::Phase,
    services,
    tables::{PhysicalNetwork, PortEntry, Wire},
    time::Millis,
};

/// Every machine on the wire must look at a broadcast, so it counts as this many copies: 1,000 a second for a port.
const COPIES_PER_BROADCAST: usize = 25;
/// How soon an announcement is tried again, while the wire's device is missing.
const ANNOUNCEMENT_RETRY: Millis = Millis(1_000);
/// IEEE 802.1ad's. Its VLANs are others than those of the same numbers in 802.1Q.
const SERVICE_TAG: u16 = 0x88a8;
const LACP: u16 = 0x8809;
const LLDP: u16 = 0x88cc;

impl Host {
    /// An Ethernet frame from the device of a physical network, with its VLAN tag if it has one.
    pub fn from_wire(
        &mut self,
        network: PhysicalNetwork,
        frame: &mut [u8],
        arrival: impl Into<Arrival>,
        sink: &mut impl Sink,
    ) {
        let arrival = arrival.into();
        self.wake(arrival.now, sink);
        if Ethernet::parse(frame).is_ok_and(|it| it.ether_type.0 == SERVICE_TAG) {
            return;
        }
        let (executor, wire) = (&mut self.executor, Wire { network, vlan: vlan::number(frame) });
        let frame = vlan::pop(frame);
        let Ok(link) = Ethernet::parse(frame) else { return };
        // A bond, or a switch that reflects, may hand a port's own frame back.
        let is_echo = executor.members.with_mac(wire, link.source).is_some()
            || link.destination.is_group() && executor.echoes.has(wire, frame, executor.now);
        if is_echo || is_for_switch(link) {
            return;
        }
        let age = Some(Millis::from(arrival.waited));
        let ports = SmallVec::<[_; 4]>::from_iter(executor.members.candidates(
            (wire, link.destination),
            age,
            executor.now,
        ));
        if let Some(&port) = ports.first() {
            executor.forget_moved_mac(port, link);
            executor.overhear(port, frame, sink);
        }
        // A burst has one way out, so several ports get it segment by segment.
        let tail = if ports.len() == 1 { arrival.tail } else { Default::default() };
        for port in ports {
            executor.output.admission.arrive(Arrival { tail, ..arrival });
            executor.run(Entry::Wire { port }, frame, sink);
        }
        executor
            .output
            .stats
            .add(Counter::WireReceived, 1 + executor.output.admission.take_sent_tail());
    }

    /// The local port whose own MAC such a frame is for.
    pub fn receiver_on_wire(&self, network: PhysicalNetwork, frame: &[u8]) -> Option<ObjectRef> {
        let wire = Wire { network, vlan: vlan::number(frame) };
        self.executor.members.with_mac(wire, Ethernet::parse(frame).ok()?.destination)
    }
}

impl Executor {
    /// Call it after each event of a port. Only an active port is on its wire, and so only on one host.
    pub(super) fn follow_wire(&mut self, port: ObjectRef, sink: &mut dyn Sink) {
        let local = self.ports.find(port).filter(|it| it.phase() == Phase::Active);
        let config = local.and_then(|it| it.config.as_ref());
        let place = config
            .and_then(|it| Some((self.config.tenant(port.tenant)?.wire(it.network)?, it.mac)));
        self.members.set(port, place, self.now);
        // The guest's own announcements may have come before the port was active, and are only for its NIC's MAC.
        let guest = local.and_then(|it| it.attachment().guest());
        let Some(((wire, _), guest)) = place.zip(guest) else { return };
        if !self.members.is_announced(port, guest) {
            let macs = self.macs_of(port).unwrap_or_default();
            match macs.into_iter().try_for_each(|mac| sink.send_to_wire(wire, &announcement(mac))) {
                Ok(()) => self.members.set_announced(port, guest),
                Err(_) => return self.wake_ports_at(self.now + ANNOUNCEMENT_RETRY),
            }
        }
        self.ask_routers((wire, port), sink);
    }

    /// A guest project's port without port security can be kept only from the routers' MACs that are known here.
    fn ask_routers(&mut self, (wire, port): (Wire, ObjectRef), sink: &mut dyn Sink) -> Option<()> {
        let config = self.ports.find(port)?.config.as_ref();
        let &Port { network, mac, .. } =
            config.filter(|it| it.up && !it.port_security && it.project() != Project::Owner)?;
        let tenant = self.config.tenants.get_mut(&port.tenant)?;
        let is_unknown = |&it: &IpAddr| {
            !tenant.ports.is_physical_router(network, it)
                && tenant.ports.with_address(network, it).is_none()
                && tenant.interfaces.with_address(network, it).is_none()
        };
        let unknown = tenant.first_hops(network).filter(is_unknown).collect();
        let (due, next) = tenant.ports.poll_routers(network, unknown, self.now);
        for address in due {
            let question = match address {
                IpAddr::V4(it) => services::arp_request((mac, Ipv4Addr::UNSPECIFIED), it).to_vec(),
                IpAddr::V6(it) => services::ndp::solicitation((mac, mac.link_local()), it),
            };
            sink.send_to_wire(wire, &question).ok();
        }
        self.wake_ports_at(next);
        Some(())
    }

    /// Its own, and those of its pairs and claims for which it gets the frames.
    fn macs_of(&self, port: ObjectRef) -> Option<BTreeSet<Mac>> {
        let (config, ports) =
            (self.ports.find(port)?.config.as_ref()?, &self.config.tenant(port.tenant)?.ports);
        let claimed = ports.claims_of(port.id).into_iter().map(|it| it.mac);
        let all = config.address_pairs.iter().map(|it| it.mac).chain(claimed).chain([config.mac]);
        let is_held = |&mac: &Mac| {
            ports.owner_of_mac(config.network, mac).is_some_and(|it| it.id() == port.id)
        };
        Some(all.filter(is_held).collect())
    }

    /// A MAC that speaks on the wire of `port` is behind no local port. A unicast for a stranger may be this host's own, reflected.
    fn forget_moved_mac(&mut self, port: ObjectRef, link: Ethernet) -> Option<()> {
        let ports = &mut self
            .config
            .tenants
            .get_mut(&port.tenant)
            .filter(|it| it.ports.has_unsecured())?
            .ports;
        let network = ports.get(port.id)?.network();
        (link.destination.is_group()
            || ports
                .owner_of_mac(network, link.destination)
                .is_some_and(|it| self.members.has(ObjectRef { id: it.id(), ..port })))
        .then(|| ports.forget_mac(network, link.source))
    }

    /// Learns from the ARP or neighbour discovery in a frame on the wire of `port`.
    fn overhear(&mut self, port: ObjectRef, frame: &[u8], sink: &mut dyn Sink) {
        const NEXT_HEADER_AT: usize = ETHERNET_BYTES + 6;
        let Ok(link) = Ethernet::parse(frame) else { return };
        let is_icmpv6 = link.ether_type == EtherType::IPV6
            && frame.get(NEXT_HEADER_AT) == Some(&protocol::ICMPV6);
        if (is_icmpv6 || link.ether_type == EtherType::ARP)
            && let Ok(Some(message)) = Discovery::of(link, &Frame::parse(&mut frame.to_vec()))
        {
            self.address_event(port, AddressEvent::Overheard(message), sink);
        }
    }

    /// A broadcast's later fragments go only to the ports that have taken its first.
    pub(super) fn decide_from_wire(
        &mut self,
        port: ObjectRef,
        frame: &Frame,
        effects: &mut Vec<SideEffect>,
    ) -> Verdict {
        let verdict = match bridge::decide(&self.stage(), port, frame, effects) {
            Ok(Some(verdict)) => verdict,
            Ok(None) => return self.deliver_if_paired(port, Medium::Wire, frame),
            Err(reason) => reason.into(),
        };
        if let Verdict::Forward(Action { flow: None, .. }) = verdict
            && let Some(first) = frame.packet().filter(is_first_fragment)
        {
            self.replicator.take_first(port, Datagram::of(&first.meta()), self.now);
        }
        verdict
    }

    /// On a wire, a broadcast from the tunnel is only a proof.
    #[cold]
    pub(super) fn take_as_proof(&mut self, verdict: Verdict, frame: &Frame) -> Verdict {
        match verdict {
            Verdict::Forward(Action { target: Target::Vm(to), .. })
                if self.members.has(to.port())
                    && frame.link.is_some_and(|it| it.destination.is_group()) =>
            {
                self.deliver_if_paired(to.port(), Medium::Tunnel, frame)
            }
            verdict => verdict,
        }
    }

    fn deliver_if_paired(&mut self, port: ObjectRef, medium: Medium, frame: &Frame) -> Verdict {
        if !self.proofs.pair(port, medium, frame, self.now) {
            return Verdict::Local(None);
        }
        let target =
            self.view().active_view(port).and_then(|it| Target::vm((port, &it), frame, None));
        target.map_or_else(Verdict::Drop, |target| Verdict::Forward(Action { flow: None, target }))
    }

    /// Carries out a replication, if its frame is for a wire.
    pub(super) fn replicate_on_wire(
        &mut self,
        replication: Replication,
        frame: &[u8],
        sink: &mut dyn Sink,
    ) -> Option<Result<(), DropReason>> {
        let port = replication.port;
        let (view, link) =
            (self.view().of_port(self.ports.find(port)?).ok()?, Ethernet::parse(frame).ok()?);
        let wire = bridge::wire_for(&view, link)?;
        // Every port takes these from the wire, and a switch would take their sender for a router.
        if view.port.port_security
            && Ip::parse(link.ether_type, &frame[ETHERNET_BYTES..])
                .is_ok_and(bridge::is_group_query)
        {
            return Some(Err(DropReason::Spoofed));
        }
        let may_need_proof =
            view.port.port_security && matches!(replication.audience, Audience::Admitting { .. });
        let spent = match link.destination.is_group() {
            true => self.replicator.spend(port, COPIES_PER_BROADCAST, self.output.admission.now()),
            false => Ok(()),
        };
        Some(spent.and_then(|()| {
            self.replicator.remember_first(replication, self.now);
            self.send_to_wire((wire, port), frame, sink)?;
            match may_need_proof.then(|| self.replicate_by_tunnel(replication, frame, sink)) {
                None | Some(Ok(()) | Err(DropReason::NoReceiver)) => {}
                Some(Err(reason)) => self.output.stats.drops.count(reason),
            }
            Ok(())
        }))
    }

    /// The wire does not bring a host's frames back, so the other local ports are offered it too.
    pub(super) fn send_to_wire(
        &mut self,
        (wire, sender): (Wire, ObjectRef),
        frame: &[u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        let link = Ethernet::parse(frame).map_err(|_| DropReason::Malformed)?;
        // A late frame from a guest that has left would have switches send its traffic here again.
        if !self.members.has(sender) {
            return Err(DropReason::NotHere);
        }
        if is_for_switch(link) {
            return Err(DropReason::Unsupported);
        }
        self.overhear(sender, frame, sink);
        if link.destination.is_group() && self.members.with_mac(wire, link.source).is_none() {
            self.echoes.note(sender.tenant, wire, frame, self.now);
        }
        let ports = &self.config.tenant(sender.tenant).ok_or(DropReason::UnknownTenant)?.ports;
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
            .candidates((wire, link.destination), None, self.now)
            .take_while(|_| may_be_local);
        let others = Vec::from_iter(others.filter(|it| *it != sender && may_want(it)));
        others.iter().for_each(|&port| self.enqueue(Entry::Wire { port }, frame.to_vec()));
        if is_local || others.is_empty() && self.output.burst_to_wire(wire, frame, sink).is_some() {
            return Ok(());
        }
        sink.send_to_wire(wire, frame).map(|()| self.output.stats.count(Counter::WireSent))
    }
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
