//! The way of a frame from a VM.

use meshgate_model::{Binding, HostRef, ObjectRef, Version};
use meshgate_wire::{
    packet::{ETHERNET_BYTES, EtherType, Ethernet, Ipv4, TcpFlags, Transport, protocol},
    stream::Wanted,
    tunnel::{End, Header},
};

use super::{
    Host,
    gateways::Expectation,
    hold::{DropOrDefer, Entry, Wait},
    moves::IN_FLIGHT_TIME,
    ports::{LocalPort, Phase},
    record::{FlowUpdate, is_first_fragment},
};
use crate::{
    DropReason, Sink,
    conntrack::{Flow, Found, Millis, PortIndex, Side},
    migration::{Message, Record},
    pipeline::{CtState, FollowUp, Rejection, Rewrite},
    recovery::{Sign, private_source},
    services::dhcp,
    tables::Destination,
};

/// The port that a frame came from.
#[derive(Clone, Copy)]
pub struct Sender {
    pub id: ObjectRef,
    pub port_index: PortIndex,
    /// Where it has gone, if it is frozen and the frame was sent before it left.
    successor: Option<Binding>,
}

/// A decision that no longer borrows the tables.
struct Departure {
    update: FlowUpdate,
    rewrite: Rewrite,
    header: Header,
    /// `None` for a gateway.
    to: Option<HostRef>,
}

impl Host {
    pub(super) fn send(
        &mut self,
        id: ObjectRef,
        relayed: bool,
        frame: &mut [u8],
        came: Millis,
        sink: &mut dyn Sink,
    ) -> Result<(), DropOrDefer> {
        let link = Ethernet::parse(frame).map_err(|_| DropReason::Malformed)?;
        let is_announcement = !relayed && link.ether_type == EtherType::RARP;
        if is_announcement {
            if let Some(port_index) = self.ports.index_of(id) {
                self.observe_guest(port_index, Sign::Resumed, sink);
            }
            self.follow_guest(id, link, came, sink);
            // A port that ends up without its flows must still learn that its guest was resumed.
            if self.ports.find(id).is_none_or(|(_, port)| matches!(port.phase, Phase::Away(_))) {
                return Ok(());
            }
        }
        // The VM may be here before its binding or its flows are.
        let early = DropOrDefer::wait(DropReason::NotHere, Wait::Migration, id);
        let (port_index, mut local) = self.ports.find(id).ok_or(early)?;
        if local.awaits_guest()
            && let Some(sign) = Sign::of(link, frame).filter(|_| !relayed)
        {
            self.observe_guest(port_index, sign, sink);
            local = self.ports.get(port_index).ok_or(early)?;
        }
        let successor = match local.phase {
            Phase::Active => None,
            Phase::Away(_) if !relayed && self.is_expected(local) => {
                let has_arrived = self.follow_guest(id, link, came, sink);
                return if has_arrived {
                    self.send(id, relayed, frame, came, sink)
                } else {
                    Err(early)
                };
            }
            Phase::Away(since) if !relayed && self.now < since + IN_FLIGHT_TIME => {
                Some(local.left_for().ok_or(early)?)
            }
            Phase::Away(_) | Phase::Importing => return Err(early),
        };
        let sender = Sender { id, port_index, successor };
        match link.ether_type {
            EtherType::IPV4 => self.send_ipv4(sender, link, frame, sink),
            EtherType::ARP => self.answer_arp(sender, link, &frame[ETHERNET_BYTES..], sink),
            _ if is_announcement => Ok(()),
            _ => Err(DropReason::Unsupported.into()),
        }
    }

    /// Whether a move is prepared to this host, so that a frame may as well be early as late.
    fn is_expected(&self, port: &LocalPort) -> bool {
        let prepared = port.config.as_ref().and_then(|config| config.prepared);
        prepared.is_some_and(|to| Some(to.host.id) == self.id())
    }

    fn send_ipv4(
        &mut self,
        sender: Sender,
        link: Ethernet,
        frame: &mut [u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropOrDefer> {
        let mut packet =
            Ipv4::parse(&mut frame[ETHERNET_BYTES..]).map_err(|_| DropReason::Malformed)?;
        if let Some(request) = dhcp::Request::parse(&packet) {
            return Ok(self.answer_dhcp(sender, link, &request, sink)?);
        }
        let decision = self.decide(sender, link, &packet.view());
        if let Some(successor) = sender.successor.filter(|_| is_for_successor(&decision, self.now))
        {
            self.send_state_message(
                successor.host,
                sender.id,
                &Message::InFlightPacket(frame.to_vec()),
                sink,
            );
            return Ok(());
        }
        if decision.as_ref().map_or(true, |sent| sent.as_ref().is_some_and(|it| it.update.is_new()))
        {
            self.note_verdict(sender.id.tenant, sink);
        }
        let Departure { update, rewrite, header, to } = match decision {
            Ok(Some(departure)) => departure,
            Ok(None) => return Ok(self.answer_for_router(sender.id, link, packet.view(), sink)?),
            Err(Rejection { follow_up: FollowUp::Grow, .. })
                if self.stop_draining(sender.port_index) =>
            {
                return self.send_ipv4(sender, link, frame, sink);
            }
            Err(rejection) => {
                return Err(self.refuse(sender, link, packet.view(), rejection, sink));
            }
        };
        if to.is_none() && sender.successor.is_none() && self.checks_gateway(sender.id, sink) {
            return Err(DropOrDefer::wait(DropReason::NoGateway, Wait::Gateway, sender.id));
        }
        let gateway = || self.gateways.choose(expectation(update, &packet.view()), self.now);
        let to = to.or_else(gateway).ok_or(DropReason::NoGateway)?;
        let changed = self.record(update, &packet.view(), sink)?;
        if let Some((successor, flow)) = sender.successor.zip(changed) {
            self.send_state_message(
                successor.host,
                sender.id,
                &Message::PostFreezeUpdate(Record::new(&flow, self.now)),
                sink,
            );
        }
        let is_first = is_first_fragment(&packet.view());
        rewrite.translate(&mut packet, Side::Vm);
        let length = ETHERNET_BYTES + packet.bytes().len();
        rewrite.emit(&mut frame[..length], |frame| self.dispatch(to, header, frame, sink));
        if is_first {
            self.retry_fragments(sender.id, sink);
        }
        Ok(())
    }

    /// `None` if a router answers it.
    fn decide(
        &self,
        sender: Sender,
        link: Ethernet,
        packet: &Ipv4<&[u8]>,
    ) -> Result<Option<Departure>, Rejection> {
        let (local, me) =
            self.ports.get(sender.port_index).zip(self.id()).ok_or(DropReason::NotHere)?;
        let view = self.view(sender.port_index, local)?;
        let plan = view.egress(link, &packet.meta())?;
        if local.attachment.unverified_since().is_some()
            && plan
                .ct_state
                .flow()
                .is_some_and(|it| it.is_translated_datagram() && it.opener == Side::Vm)
        {
            return Err(Rejection {
                reason: DropReason::Unconfirmed,
                follow_up: FollowUp::Recover,
            });
        }
        let (to, destination) = match plan.path.destination {
            Destination::Router => return Ok(None),
            Destination::Outside { .. } => (None, outside_for(plan.ct_state, packet, self.now)),
            Destination::Port(port) => {
                let Binding { host, generation } =
                    port.binding(&self.hosts).ok_or(DropReason::NoSuchAddress)?;
                (Some(host), End { port: port.id(), generation })
            }
        };
        let (tenant, version, source) = (sender.id.tenant, view.tenant.version, local.end());
        let (port_index, peer, ct_state) = (sender.port_index, destination.port, plan.ct_state);
        // The newer version wins a merge of two translations, and that must be the later host's.
        let is_in_flight = sender.successor.is_some() && to.is_none();
        let validated = if is_in_flight { Version::ZERO } else { version };
        Ok(Some(Departure {
            update: FlowUpdate { port_index, side: Side::Vm, peer, ct_state, version: validated },
            rewrite: plan.rewrite(),
            header: Header {
                tenant,
                source,
                destination,
                sender: me,
                version,
                ..Header::default()
            },
            to,
        }))
    }

    fn refuse(
        &mut self,
        sender: Sender,
        link: Ethernet,
        packet: Ipv4<&[u8]>,
        Rejection { reason, follow_up }: Rejection,
        sink: &mut dyn Sink,
    ) -> DropOrDefer {
        match follow_up {
            FollowUp::Find(address) => {
                self.output.want(sender.id.tenant, Wanted::Address(address), self.now, sink);
            }
            FollowUp::Grow => {
                self.note_demand(sender.port_index, packet.tuple().into(), true, sink)
            }
            FollowUp::Cut(slot) => self.cut(self.flows.at(slot), Side::Vm),
            FollowUp::Forget(slot) => self.flows.remove(self.flows.at(slot)),
            FollowUp::Recover if self.wait_for_recovery(sender.port_index) => {
                return DropOrDefer::wait(reason, Wait::Gateway, sender.id);
            }
            FollowUp::Report(from, error) => {
                _ = self.report_to_vm(sender.id, link, from, error, packet, sink)
            }
            FollowUp::Recover | FollowUp::None => {}
        }
        match reason {
            DropReason::NoSuchAddress | DropReason::NatExhausted | DropReason::OrphanFragment => {
                DropOrDefer::wait(reason, Wait::Config, sender.id)
            }
            // The VM may have come back already, with connections that it opened elsewhere.
            DropReason::NoFlow if sender.successor.is_some() => {
                DropOrDefer::wait(reason, Wait::Migration, sender.id)
            }
            _ => reason.into(),
        }
    }

    /// Hands a frame to the host or gateway of its destination, which may be this host.
    pub(super) fn dispatch(
        &mut self,
        to: HostRef,
        header: Header,
        frame: &mut [u8],
        sink: &mut dyn Sink,
    ) {
        if Some(to.id) == self.id() {
            return self.process(Entry::Opened { header, from: to.tunnel }, frame, self.now, sink);
        }
        match self.tenants.get(&header.tenant).and_then(|tenant| tenant.secret.as_ref()) {
            Some(secret) => self.output.tunnel(to, header, secret, frame, sink),
            None => self.output.stats.drops.count(DropReason::UnknownTenant),
        }
    }
}

/// Whether a frozen host must not serve a packet itself. Only the new host may make a translation,
/// or renew a datagram flow: word of that could be lost, and the flow would expire while in use.
fn is_for_successor(decision: &Result<Option<Departure>, Rejection>, now: Millis) -> bool {
    match decision {
        Ok(Some(Departure {
            update: FlowUpdate { ct_state: CtState::Established(found), .. },
            ..
        })) => {
            let flow = found.flow;
            flow.protocol() != protocol::TCP && flow.is_due(flow.proto, now)
        }
        Ok(Some(Departure { update: FlowUpdate { ct_state: CtState::New(flow), .. }, .. })) => {
            flow.nat.is_some()
        }
        Err(rejection) => matches!(rejection.follow_up, FollowUp::Grow | FollowUp::Recover),
        Ok(_) => false,
    }
}

/// The destination of a packet for a gateway, with what that needs for its record of the flow.
fn outside_for(ct_state: CtState, packet: &Ipv4<&[u8]>, now: Millis) -> End {
    let source = match ct_state {
        CtState::New(flow) => private_source(&flow),
        CtState::Established(Found { flow, .. }) if flow.protocol() != protocol::TCP => {
            let proto = flow.proto_after(Side::Vm, packet.transport(), now);
            private_source(&Flow { proto, ..flow })
        }
        _ => None,
    };
    source.map_or(End::OUTSIDE, End::outside_from)
}

fn expectation(update: FlowUpdate, packet: &Ipv4<&[u8]>) -> Expectation {
    let is_bare = match packet.transport() {
        Transport::Tcp(tcp) => {
            tcp.payload_len == 0 && !tcp.flags.has(TcpFlags::SYN | TcpFlags::FIN)
        }
        Transport::IcmpError { .. } | Transport::LaterFragment => true,
        Transport::Udp | Transport::Icmp { .. } | Transport::Other => false,
    };
    match update.ct_state.flow() {
        _ if is_bare => Expectation::None,
        Some(flow) if !flow.proto.has_answered(Side::Peer) => Expectation::Proof,
        Some(flow) if flow.opener == Side::Vm => Expectation::Strong,
        _ => Expectation::Weak,
    }
}
