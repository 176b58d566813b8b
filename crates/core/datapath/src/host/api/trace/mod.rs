//! Explains what the pipeline would do with a made-up packet, and changes nothing.

mod balancer;
mod qos;

use std::{net::IpAddr, time::Duration};

use ipnet::IpNet;
use meshgate_model::{Binding, Id, Mac, ObjectRef, Project};
use meshgate_wire::{
    admin::{Trace, TraceEntry, TraceOutcome, TraceQuery, TraceStep},
    packet::{
        Ethernet, FlowKey, Ip, IpHeader, PacketMeta, TCP_BYTES, TcpFlags, Tuple, icmp, protocol,
    },
    peer::member_named_by,
    tunnel::{BetweenHosts, End},
};

use crate::{
    DropReason, Host, Wire,
    conntrack::{NatKind, Side},
    host::{
        discovery::resolve,
        local::{self, Request, arp},
        segment,
        stage::StageView,
        verdict::Verdict,
        view::Frame,
    },
    pipeline::{CtState, FollowUp, Heard, Plan, Rejection, View},
    tables::{Destination, Hop, Lag, RouteLookup, Start},
};

const TTL: u8 = 64;

/// The steps so far, for one port.
pub struct TraceLog {
    pub port: ObjectRef,
    steps: Vec<TraceStep>,
}

impl Host {
    /// What this host would do with a packet.
    pub fn trace(&self, query: &TraceQuery, now: Duration) -> Trace {
        let now = self.clock_at(now);
        let mut stage = self.executor.stage();
        stage.host.now = now;
        let mut trace = stage.trace(query);
        if let TraceOutcome::Tunnelled { host, .. } = trace.outcome
            && self.executor.reach.is_unreached(host, now)
        {
            trace.outcome = TraceOutcome::Dropped { reason: "host_unreached".to_owned() };
        }
        trace
    }

    /// The wire that the traced packet would leave by, or has come by.
    pub fn wire_in(&self, query: &TraceQuery, outcome: &TraceOutcome) -> Option<Wire> {
        let port = match (query.entry, outcome) {
            (TraceEntry::Vm { port }, TraceOutcome::Outside) => port,
            (_, TraceOutcome::Tunnelled { .. }) => return None,
            (TraceEntry::Tunnel { source: None, destination, .. }, _) => destination?,
            _ => return None,
        };
        let host = self.executor.view();
        let view = host.active_view(ObjectRef::from_uuid(port)?).ok()?;
        view.tenant.wire(view.port.network)
    }
}

impl StageView<'_> {
    fn trace(&self, query: &TraceQuery) -> Trace {
        let (port, source) = match query.entry {
            TraceEntry::Vm { port } => (Some(port), None),
            TraceEntry::Tunnel { source, destination, .. } => (destination, source),
            TraceEntry::Member { source, destination, .. } => (Some(destination), source),
            TraceEntry::Outside => (None, None),
        };
        let port = port.and_then(ObjectRef::from_uuid).unwrap_or_default();
        let mut log = TraceLog { port, steps: Vec::new() };
        let outcome = match (query.entry, source.map(ObjectRef::from_uuid)) {
            (TraceEntry::Vm { .. }, _) => self.trace_egress(query, &mut log),
            (_, None) => self.trace_ingress(query, End::OUTSIDE.port, &mut log),
            (_, Some(Some(source))) if source.tenant == port.tenant => {
                self.trace_ingress(query, source.id, &mut log)
            }
            _ => Err(DropReason::UnknownSource),
        };
        if let (Err(DropReason::Unconfirmed), Some(local)) = (&outcome, self.ports.find(log.port)) {
            log.add("nat", local.explain_missing(self.now, self.uptime()), None);
        }
        let dropped =
            |reason: DropReason| TraceOutcome::Dropped { reason: reason.name().to_owned() };
        Trace {
            version: self
                .config
                .versions()
                .find(|&(tenant, _)| tenant == port.tenant)
                .map(|held| held.1),
            steps: log.steps,
            outcome: outcome.unwrap_or_else(dropped),
        }
    }

    fn follow_move(&self, query: &TraceQuery, log: &mut TraceLog) -> Option<TraceOutcome> {
        let Binding { host, .. } = self.location(log.port)?;
        (Some(host.id) != self.config.id() && self.active_view(log.port).is_err()).then(|| {
            log.add("pass on", "the port has moved".to_owned(), Some(log.port.id));
            TraceOutcome::Tunnelled { host: host.id, next: *query }
        })
    }

    fn check_table<'a>(
        &self,
        port: ObjectRef,
        decision: Result<Plan<'a>, Rejection>,
    ) -> Result<Plan<'a>, Rejection> {
        let plan = decision?;
        let is_usable = plan
            .ct_state
            .flow()
            .zip(self.ports.find(port))
            .is_none_or(|(flow, it)| it.may_use(flow));
        if is_usable { Ok(plan) } else { Err(DropReason::Unconfirmed.into()) }
    }

    fn trace_egress(
        &self,
        query: &TraceQuery,
        log: &mut TraceLog,
    ) -> Result<TraceOutcome, DropReason> {
        if let Some(passed_on) = self.follow_move(query, log) {
            return Ok(passed_on);
        }
        let view = self.active_view(log.port)?;
        log.trunk(&view);
        log.qos(&view, meshgate_model::Direction::Egress);
        let own = view
            .port
            .fixed_ips
            .iter()
            .map(|ip| ip.address)
            .find(|it| it.is_ipv4() == query.destination.is_ipv4());
        let mut bytes = synthesize(&TraceQuery { source: query.source.or(own), ..*query })?;
        if let Some(outcome) = self.trace_service(&view, &bytes, log) {
            return outcome;
        }
        if segment::is_group_address(&view, query.destination) {
            return self.trace_copies(&view, (&bytes, query.destination), log);
        }
        let mut packet = parse(&mut bytes)?;
        let next_hop = arp::next_hop(&view, query.destination);
        if view.tenant.wire(view.port.network).is_some()
            && next_hop.is_some_and(|it| resolve(&view, it).is_none())
        {
            let link = Ethernet::ip(view.port.mac, view.port.mac, query.destination);
            log.verdict(
                &view,
                (Side::Vm, End::OUTSIDE.port, &packet.meta()),
                view.egress_to_wire(link, &packet.meta()),
            )?;
            return Ok(log.bridged(&view));
        }
        let link = Ethernet::ip(
            view.port.mac,
            log.first_hop(&view, query.destination)?,
            query.destination,
        );
        let start = Start::Network(view.port.network, link.destination);
        log.routes(&view, RouteLookup { start, destination: query.destination, ttl: TTL });
        let decision = self.check_table(log.port, view.egress(link, &packet.meta()));
        if let Err(rejection) = decision {
            log.foreign_refusal(&view, start, &packet.meta(), rejection.reason);
        }
        if let Err(Rejection { follow_up: FollowUp::Grow(router), .. }) = decision
            && view
                .pool
                .ranges(view.port, meshgate_model::PortClass::Ordinary)
                .all(|it| it.router != router)
        {
            let detail =
                "the port has no NAT range on this router yet, so a real packet asks for one";
            log.add("nat", detail.to_owned(), Some(router));
            return Ok(TraceOutcome::Passed);
        }
        let plan = log.verdict(&view, (Side::Vm, End::OUTSIDE.port, &packet.meta()), decision)?;
        plan.rewrite().translate(&mut packet, Side::Vm, &plan.ct_state);
        if plan.marks == Some(BetweenHosts::HandedBack) {
            let detail = "the host of the port that has its source translates it, and sends it out";
            log.add("nat", detail.to_owned(), plan.path.destination.peer());
            return Ok(TraceOutcome::Outside);
        }
        let member = plan.path.link.and_then(member_named_by).inspect(|&id| log.choice(&view, id));
        self.trace_onward(&view, (plan.path.destination, member), (Side::Vm, packet.key()), log)
    }

    /// `None` unless a local service takes the packet.
    fn trace_service(
        &self,
        view: &View,
        packet: &[u8],
        log: &mut TraceLog,
    ) -> Option<Result<TraceOutcome, DropReason>> {
        let link =
            Ethernet::ip(view.port.mac, Mac::BROADCAST, Ip::parse_bare(packet).ok()?.source());
        let mut bytes = [&link.to_bytes(), packet].concat();
        let (frame, settings) = (&Frame::parse(&mut bytes), &self.config.settings);
        let request = match Request::new((log.port, view), (link, frame), settings) {
            Ok(request) => request,
            Err(reason) => return Some(Err(reason)),
        };
        let service = local::classify(&request)?;
        log.add(service.name, "the VM's own host answers it".to_owned(), None);
        if local::proxy::service_for(frame.packet()?.destination()).is_some() {
            if let Verdict::Drop(reason) = (service.answer)(&request, &mut Vec::new()) {
                return Some(Err(reason));
            }
            log.add(
                "proxy",
                "the host's proxy takes it, whatever the port's groups say".into(),
                None,
            );
        }
        Some(Ok(TraceOutcome::Answered))
    }

    fn trace_copies(
        &self,
        view: &View,
        (packet, group): (&[u8], IpAddr),
        log: &mut TraceLog,
    ) -> Result<TraceOutcome, DropReason> {
        let link = Ethernet::ip(view.port.mac, Mac::BROADCAST, group);
        let mut bytes = [&link.to_bytes(), packet].concat();
        let frame = Frame::parse(&mut bytes);
        let request = Request::new((log.port, view), (link, &frame), &self.config.settings)?;
        let audience = segment::audience_of(self, &request)?;
        let audience = audience.ok_or(DropReason::NoReceiver)?;
        if view.tenant.wire(view.port.network).is_some() {
            return Ok(log.bridged(view));
        }
        log.add("replicate", format!("it is for {audience}"), Some(view.port.network));
        let receivers = audience.choose(view.tenant, view.id)?.receivers();
        let hosts = receivers.chunk_by(|a, b| a.host == b.host).count();
        Ok(TraceOutcome::Replicated { ports: receivers.len(), hosts })
    }

    fn trace_onward(
        &self,
        view: &View,
        (destination, member): (Destination, Option<Id>),
        (side, tuple): (Side, FlowKey),
        log: &mut TraceLog,
    ) -> Result<TraceOutcome, DropReason> {
        let (host, destination) = match destination {
            Destination::Router => return Ok(TraceOutcome::Answered),
            Destination::Outside { .. } => {
                (self.gateways.peek(view.now).ok_or(DropReason::NoGateway)?, None)
            }
            Destination::Port(port) => {
                let id = ObjectRef { id: port.id(), ..log.port };
                log.add(
                    "switch",
                    format!("the port with MAC {} takes it", port.mac()),
                    Some(id.id),
                );
                (self.location(id).ok_or(DropReason::NoSuchAddress)?.host, Some(id))
            }
        };
        let Tuple { protocol, source, source_port, destination: to, destination_port } = tuple;
        let from = Some(log.port.uuid());
        let entry = match destination.zip(member) {
            Some((port, id)) => TraceEntry::Member {
                source: from,
                destination: port.uuid(),
                member: ObjectRef { id, ..port }.uuid(),
            },
            None => TraceEntry::Tunnel {
                source: from,
                destination: destination.map(ObjectRef::uuid),
                is_translated: side == Side::Peer,
            },
        };
        let source = Some(source);
        let next =
            TraceQuery { entry, protocol, source, source_port, destination: to, destination_port };
        match destination.filter(|_| Some(host.id) == self.config.id()) {
            Some(port) => {
                log.port = port;
                self.trace_ingress(&next, view.id, log)
            }
            None => Ok(TraceOutcome::Tunnelled { host: host.id, next }),
        }
    }

    fn trace_ingress(
        &self,
        query: &TraceQuery,
        source: Id,
        log: &mut TraceLog,
    ) -> Result<TraceOutcome, DropReason> {
        if let Some(passed_on) = self.follow_move(query, log) {
            return Ok(passed_on);
        }
        let view = self.active_view(log.port)?;
        let mut bytes = synthesize(query)?;
        let mut packet = parse(&mut bytes)?;
        let member = match query.entry {
            TraceEntry::Member { member, .. } => ObjectRef::from_uuid(member),
            _ => None,
        };
        let is_from_wire =
            source == End::OUTSIDE.port && view.tenant.wire(view.port.network).is_some();
        let marks = matches!(query.entry, TraceEntry::Tunnel { is_translated: true, .. })
            .then_some(BetweenHosts::Translated);
        let heard = Heard { source, marks, member: member.map(|it| it.id), lag: Lag::Level };
        let link = Ethernet::ip(Mac::default(), view.port.mac, query.destination);
        let decision = match member {
            None if is_from_wire => view.ingress_from_wire(&packet.meta()),
            _ => view.receive(heard, link, &packet.meta()),
        };
        let plan = log.verdict(
            &view,
            (Side::Peer, source, &packet.meta()),
            self.check_table(log.port, decision),
        )?;
        member.map_or(Ok(()), |member| log.health(&self.balancer.monitors, member))?;
        log.limit(self, &view, &plan.ct_state)?;
        if is_from_wire || plan.path.destination.peer() == Some(view.id) {
            if !view.may_have(plan.ct_state.vm_address(query.destination)) {
                return Err(DropReason::NotItsAddress);
            }
            log.qos(&view, meshgate_model::Direction::Ingress);
            log.trunk(&view);
            return Ok(TraceOutcome::Delivered { port: log.port.uuid() });
        }
        log.add("route", "a route leads the VM's address to another port".to_owned(), None);
        plan.rewrite().translate(&mut packet, Side::Peer, &plan.ct_state);
        self.trace_onward(&view, (plan.path.destination, None), (Side::Peer, packet.key()), log)
    }
}

impl TraceLog {
    pub fn add(&mut self, stage: &str, detail: String, object: Option<Id>) {
        let object = object.map(|id| ObjectRef { id, ..self.port }.uuid());
        self.steps.push(TraceStep { stage: stage.to_owned(), detail, object });
    }

    fn trunk(&mut self, view: &View<'_>) {
        if let Some(member) = view.port.as_subport() {
            let detail = format!("the port is VLAN {} on its parent's device", member.vlan);
            self.add("trunk", detail, Some(member.parent));
        }
    }

    fn bridged(&mut self, view: &View<'_>) -> TraceOutcome {
        self.add(
            "bridge",
            "it leaves by this host's device for the physical network".into(),
            Some(view.port.network),
        );
        TraceOutcome::Outside
    }

    /// The MAC that a guest would send to, if it took its routes from DHCP.
    fn first_hop(&mut self, view: &View<'_>, destination: IpAddr) -> Result<Mac, DropReason> {
        let next = arp::next_hop(view, destination).ok_or(DropReason::NoRoute)?;
        let mac = resolve(view, next).or_else(|| arp::uplink(view, next));
        let detail = match mac {
            Some(mac) => format!("{next} is at {mac}"),
            None => format!("no router and no bound port has {next}"),
        };
        self.add(if next.is_ipv4() { "arp" } else { "ndp" }, detail, Some(view.port.network));
        mac.ok_or(DropReason::NoSuchAddress)
    }

    fn routes(&mut self, view: &View<'_>, lookup: RouteLookup) {
        let _ = view.tenant.lookup_route(lookup, &mut |Hop { router, route }| {
            let net = |length| IpNet::new(lookup.destination, length).unwrap_or_default().trunc();
            let detail = match route {
                Some((length, next)) if next == lookup.destination => {
                    format!("{} is connected", net(length))
                }
                Some((length, next)) => format!("{} via {next}", net(length)),
                None if view.tenant.outside_of(router).is_some() => {
                    "by default, to the outside".to_owned()
                }
                None => "no route matches, and it has no external gateway".to_owned(),
            };
            self.add("route", detail, Some(router));
        });
    }

    /// Names a balancer or a router that may be another project's, and has the last word. Before it comes the
    /// verdict of the sender's own rules, as it does if the packet finds its way.
    fn foreign_refusal(
        &mut self,
        view: &View<'_>,
        start: Start,
        meta: &PacketMeta,
        reason: DropReason,
    ) -> Option<()> {
        if matches!(reason, DropReason::EgressDenied | DropReason::Spoofed) {
            return None;
        }
        let (tenant, project, destination) =
            (view.tenant, view.port.project(), meta.key.destination);
        let mut balancers = tenant.balancers.iter().flat_map(|it| it.with_vip(destination));
        let (stage, object, peer) =
            match balancers.find(|it| tenant.leads_to_vip(start, it.1, destination)) {
                Some((_, it)) if tenant.ports.get(it.port)?.project() == project => return None,
                Some((id, it)) => ("balancer", id, it.port),
                None if project == Project::Owner => return None,
                None => {
                    let (lookup, mut last) = (RouteLookup { start, destination, ttl: TTL }, None);
                    let path = tenant.lookup_route(lookup, &mut |hop| last = Some(hop.router));
                    let peer = path.ok().and_then(|it| it.destination.peer());
                    ("route", last?, peer.unwrap_or(End::OUTSIDE.port))
                }
            };
        let rule = view
            .lone_flow((Side::Vm, peer), meta, &CtState::Untracked)
            .and_then(|it| view.rule_for(&it));
        match rule {
            None if view.port.port_security => {
                self.add("egress", TraceStep::NO_RULE.to_owned(), Some(view.id))
            }
            _ => self.allowed(view, "egress", &CtState::Untracked, rule),
        }
        self.add(stage, "it goes no further".to_owned(), Some(object));
        Some(())
    }

    fn allowed(&mut self, view: &View<'_>, stage: &str, state: &CtState, rule: Option<Id>) {
        let (detail, object) = match state {
            _ if !view.port.port_security => ("port security is off", Some(view.id)),
            _ if view.port.is_stateless => {
                ("a stateless rule allows it; a reply needs its own", rule)
            }
            CtState::Established(_) => ("it belongs to a connection that a rule allows", rule),
            _ => ("a rule allows it", rule),
        };
        self.add(stage, detail.to_owned(), object);
    }

    fn verdict<'a>(
        &mut self,
        view: &View<'_>,
        (side, source, meta): (Side, Id, &PacketMeta),
        decision: Result<Plan<'a>, Rejection>,
    ) -> Result<Plan<'a>, DropReason> {
        let stage = if side == Side::Vm { "egress" } else { "ingress" };
        let plan = decision.map_err(|rejection| rejection.reason).inspect_err(|reason| {
            if matches!(reason, DropReason::EgressDenied | DropReason::IngressDenied) {
                self.add(stage, TraceStep::NO_RULE.to_owned(), Some(view.id));
            } else if *reason == DropReason::InsideSource {
                let detail =
                    "it came from the outside, but its source is in this tenant's networks";
                self.add(stage, detail.to_owned(), None);
            }
        })?;
        let flow = plan.ct_state.flow();
        let peer = plan.path.destination.peer().filter(|_| side == Side::Vm).unwrap_or(source);
        let lone =
            view.lone_flow((side, peer), meta, &plan.ct_state).filter(|_| view.port.is_stateless);
        let rule = lone.as_ref().or(flow).and_then(|flow| view.rule_for(flow));
        self.allowed(view, stage, &plan.ct_state, rule);
        if let Some(flow) = flow
            && let Some((kind, public)) = flow.nat.zip(flow.public())
        {
            let Tuple { source, source_port, destination, .. } = flow.sent_by(Side::Vm);
            let how = match kind {
                NatKind::Floating => "outside, by floating IP",
                NatKind::Forward => "outside, by port forwarding",
                NatKind::Source => "outside, by source NAT",
                NatKind::Balanced => &format!("to the client, and is called from {destination}"),
            };
            self.add("nat", format!("{source}:{source_port} is {public} {how}"), None);
        }
        if peer == End::OUTSIDE.port && !matches!(plan.path.destination, Destination::Router) {
            self.public_qos(view, side, &meta.key, &plan.ct_state);
        }
        match plan.ct_state {
            CtState::New(flow) => {
                view.flows.check_quota(flow.port_index, flow.opener).map(|()| plan)
            }
            _ => Ok(plan),
        }
    }
}

fn parse(synthesized: &mut [u8]) -> Result<Ip<&mut [u8]>, DropReason> {
    Ip::parse_bare(synthesized).map_err(|_| DropReason::Malformed)
}

/// The packet that a query describes.
fn synthesize(query: &TraceQuery) -> Result<Vec<u8>, DropReason> {
    let destination = query.destination;
    let source = query.source.filter(|it| it.is_ipv4() == destination.is_ipv4());
    let source = source.ok_or(DropReason::Unsupported)?;
    let ([a, b], [c, d]) = (query.source_port.to_be_bytes(), query.destination_port.to_be_bytes());
    let mut body = [0; TCP_BYTES];
    body[..6].copy_from_slice(&match query.protocol {
        protocol::ICMP | protocol::ICMPV6 => [icmp::echo_request(query.protocol), 0, 0, 0, a, b],
        _ => [a, b, c, d, 0, TCP_BYTES as u8],
    });
    body[12..14].copy_from_slice(&[(TCP_BYTES as u8 / 4) << 4, TcpFlags::SYN.0]);
    let mut packet = Vec::new();
    IpHeader { source, destination, protocol: query.protocol, ttl: TTL }
        .write(&mut packet, &[&body]);
    Ok(packet)
}
