//! The packets of a health check. They come from the VIP. If connections do too, the member's groups must admit that.
//!
//! | monitor | the host sends | it passes on | it fails on |
//! |---|---|---|---|
//! | TCP | a SYN | a SYN-ACK, which gets a reset | a reset, or silence |
//! | UDP | an empty datagram, and an ARP or neighbour probe | the probe's answer alone | an ICMP error, or silence |
//! | HTTP | the request, by way of its proxy | an expected status | anything else |

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use meshgate_model::{Generation, Id, Monitor, ObjectRef};
use meshgate_wire::{
    packet::{Ethernet, FlowKey, TcpFlags, Transport, protocol},
    proxy::{CLIENT_PORTS, Check},
};

use super::{
    Monitors,
    monitors::{self, Stage},
};
use crate::{
    conntrack::Side,
    host::{
        context::Context,
        sightings,
        verdict::{Reply, SideEffect},
        view::{Frame, HostView},
    },
    pipeline::{BALANCER_PORTS, SPARE_BALANCER_PORTS, View},
    ports::Phase,
    services::bare_frame,
    time::Millis,
};

/// How many source ports checks take in turn, from the end of those of connections.
const PORTS: u32 = 1_000;

/// How long after a sign of life the guest's ICMP error may come. It may have had to resolve the VIP first.
const ERROR_TIME: Millis = Millis(100);

/// What has become of a check on this host.
pub(super) enum Probe {
    Sent,
    /// The host lacks the guest's device, or the proxy has yet to take it.
    Unsent,
    /// A connection from the balancer could not have come as far.
    Denied,
}

/// What a member's check calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Target {
    pub port: ObjectRef,
    pub called: SocketAddr,
    pub vip: IpAddr,
    balancer: Id,
    /// No verdict outlasts a move, even if the port comes back before the next check.
    binding: Generation,
    /// That of the packets from the VIP.
    link: Ethernet,
}

impl Target {
    /// `None` unless the member is on this host, and is to be checked.
    pub fn of<'a>(host: &HostView<'a>, id: ObjectRef) -> Option<(Self, &'a Monitor)> {
        let tenant = host.config.tenant(id.tenant)?;
        let balancers = tenant.balancers.as_ref()?;
        let member = balancers.member(id.id).filter(|it| it.up)?;
        let local = host.ports.find(ObjectRef { id: member.port?, ..id })?;
        let (port, binding) = (local.id(), local.ownership().holds);
        let pool = balancers.pool(member.pool)?;
        let called = (
            member.monitor_address.unwrap_or(member.address),
            member.monitor_port.unwrap_or(member.protocol_port),
        );
        let balancer = pool.config.as_ref()?.balancer;
        let config = balancers.balancer(balancer)?;
        let (own, vip) = (config.port, config.vip_like(called.0)?);
        let link =
            Ethernet::ip(tenant.ports.get(own)?.mac(), tenant.ports.get(port.id)?.mac(), vip);
        Some((Self { port, called: called.into(), vip, balancer, binding, link }, pool.monitor()?))
    }
}

/// A copy of a flow may have old numbers. So a member is asked for its own with a keepalive, and the client's
/// retransmission is judged by the answer.
pub fn keepalive(view: &View, key: &FlowKey, refused: Transport) -> Option<Vec<u8>> {
    let Transport::Tcp(tcp) = refused else { return None };
    let (flow, link) = view.flow_with_old_numbers(key, refused)?;
    // The guest's own firewall may drop a segment that acknowledges what it has never sent.
    let numbers = [flow.keepalive_sequence(), tcp.acknowledgement];
    Some(bare_frame(link, flow.translated(Side::Peer), TcpFlags::ACK, numbers))
}

fn source_port(number: u32) -> u16 {
    BALANCER_PORTS.end + (number % PORTS) as u16
}

impl Monitors {
    /// `None` if the port is not active here.
    pub(super) fn send_probe(
        &mut self,
        member: ObjectRef,
        number: u32,
        cx: &mut Context,
    ) -> Option<Probe> {
        let check = self.checks.get(&member)?;
        let (target, protocol) = (check.target, check.monitor.protocol);
        let local = cx.ports.find(target.port).filter(|it| it.phase() == Phase::Active)?;
        let is_admitted = cx.view().of_port(local).is_ok_and(|view| {
            let balancer =
                view.tenant.balancers.as_ref().and_then(|it| it.balancer(target.balancer));
            balancer.is_some_and(|it| {
                (it.keeps_source || view.admits((it, target.vip), protocol, target.called.port()))
                    && !view.tenant.is_parted_from(it, view.port.network, target.called.ip())
            })
        });
        if !is_admitted {
            return Some(Probe::Denied);
        }
        // An emulated VM may answer without being attached.
        let (link, is_attached) = (target.link, local.attachment().guest().is_some());
        if let Some(http) = check.monitor.http.as_deref().cloned() {
            if !is_attached {
                return Some(Probe::Unsent);
            }
            let (
                Target { called, vip: own, .. },
                Ethernet { source: own_mac, destination: guest_mac, .. },
            ) = (target, link);
            let timeout = Duration::from_millis(check.timeout().0);
            let check = Check {
                member,
                number,
                occupant: local.occupant(),
                called,
                guest_mac,
                own,
                own_mac,
                http,
                timeout,
            };
            cx.effects.push(SideEffect::CheckHttp(check.into()));
            return Some(Probe::Unsent);
        }
        let (destination, destination_port) = (target.called.ip(), target.called.port());
        let key = FlowKey {
            protocol,
            source: target.vip,
            source_port: source_port(number),
            destination,
            destination_port,
        };
        cx.effects.push(SideEffect::ReportToVm(Reply {
            port: target.port,
            frame: bare_frame(link, key, TcpFlags::SYN, [number, 0]).into(),
        }));
        if protocol != protocol::TCP {
            self.awaiting_guest.insert((target.port, member.id));
            let probe =
                sightings::probe(local).map(|it| Reply { port: target.port, frame: it.into() });
            cx.effects.extend(probe.map(SideEffect::ProbeGuest));
        }
        Some(if is_attached { Probe::Sent } else { Probe::Unsent })
    }

    /// Reads a VM's frame for the checks that are under way. Returns whether it is only for them.
    pub fn take_answer(&mut self, port: ObjectRef, frame: &Frame, cx: &mut Context) -> bool {
        self.note_guest(port, frame, cx);
        let Some((link, meta)) = frame.link.zip(frame.packet().map(|it| it.meta())) else {
            return false;
        };
        let key = meta.quoted.map_or(meta.key, FlowKey::reversed);
        let is_spare =
            key.protocol != protocol::TCP && SPARE_BALANCER_PORTS.contains(&key.destination_port);
        if key.destination_port < BALANCER_PORTS.end || is_spare {
            return false;
        }
        let mut is_taken = false;
        for member in self.members_at(port, key.destination, key.source_port) {
            let check = self.checks.get(&member);
            let check = check.filter(|it| {
                (it.monitor.protocol, it.target.called.ip()) == (key.protocol, key.source)
            });
            let Some(check @ &monitors::Check { target, .. }) = check else { continue };
            if CLIENT_PORTS.contains(&key.destination_port) {
                // The proxy knows a conversation by its MACs too, and the guest may answer by way of a router.
                let frame = [&target.link.reversed().to_bytes(), frame.payload()].concat().into();
                cx.effects.push(SideEffect::ToProxy(Reply { port, frame }));
                return true;
            }
            match meta.transport {
                Transport::Tcp(tcp) => {
                    let is_open = tcp.flags.has(TcpFlags::SYN);
                    if is_open && !is_taken {
                        let reset = bare_frame(
                            link.reversed(),
                            key.reversed(),
                            TcpFlags::RST,
                            [tcp.acknowledgement, 0],
                        );
                        cx.effects
                            .push(SideEffect::ReportToVm(Reply { port, frame: reset.into() }));
                    }
                    self.end_check(member, tcp.acknowledgement.wrapping_sub(1), is_open, cx);
                }
                transport => {
                    let mut numbers = check.running.iter().map(|it| it.number);
                    let number = numbers.rfind(|&it| source_port(it) == key.destination_port);
                    number
                        .inspect(|&it| self.end_check(member, it, transport == Transport::Udp, cx));
                }
            }
            is_taken = true;
        }
        is_taken
    }

    fn note_guest(&mut self, port: ObjectRef, frame: &Frame, cx: &Context) {
        let own = (port, Id(0))..=(port, Id(u64::MAX));
        let mac = || Some(cx.ports.find(port)?.config.as_ref()?.mac);
        let has_other_mac = || sightings::link_of_guest(cx.ports.find(port)?, frame);
        let is_guests =
            |_: &_| frame.link.map(|it| it.source) == mac() || has_other_mac().is_some();
        for (_, id) in Vec::from_iter(self.awaiting_guest.extract_if(own, is_guests)) {
            let member = ObjectRef { id, ..port };
            let check = self.checks.get_mut(&member);
            if let Some(latest) = check.and_then(|it| it.running.back_mut()) {
                (latest.stage, latest.ends_at) = (Stage::Passing, cx.now + ERROR_TIME);
                self.reschedule(member);
            }
        }
    }
}
