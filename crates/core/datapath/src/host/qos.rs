//! Applies QoS policies: a port's to what its VM sends before any verdict, and to what it receives after the firewall.
//! That of a floating IP or a router comes between the port's and the gateway, after the firewall too.
//!
//! The agent keeps a packet that must wait, since only it has a burst's data. The packet is decided when its turn comes.

use std::num::NonZeroU32;

use litemap::LiteMap;
use meshgate_model::{Direction, HostId, HostRef, Id, Limit, ObjectRef, QosPolicy, TenantId};
use meshgate_wire::{
    offload::Tail,
    packet::{ETHERNET_BYTES, FlowKey},
    tunnel::End,
};

use super::{
    Host,
    commit::FlowUpdate,
    executor::Executor,
    queue::Entry,
    trace::TraceLog,
    verdict::{Action, Target},
    view::Frame,
};
use crate::{
    Arrival, DropReason, Sink,
    conntrack::Side,
    migration::Message,
    pipeline::{CtState, FILTERED, View},
    shaper::{Shaper, Share, Size},
    shared_limit::{LimitId, Reporter},
};

/// None of it is saved: after a restart or a move the buckets are full.
#[derive(Debug, Default)]
pub struct Qos {
    /// Each tenant that has a policy, with its local ports that have one, and the floating IPs and routers that they have used.
    tenants: LiteMap<TenantId, LiteMap<Id, Box<User>>>,
    /// The packet in hand has waited for its turn under this limit.
    has_waited: Option<LimitId>,
}

#[derive(Debug, Default)]
struct User {
    /// By [`Direction`].
    ways: [(Shaper, Reporter); 2],
    dscp: Option<u8>,
}

impl User {
    fn follow(&mut self, policy: &QosPolicy) {
        self.ways[Direction::Egress as usize].0.set_limits(policy.egress);
        self.ways[Direction::Ingress as usize].0.set_limits(policy.ingress);
        self.dscp = policy.dscp;
    }
}

/// The limits that one packet of a port must pass, in order.
pub type Limits = (ObjectRef, [Option<LimitId>; 2]);

/// What the agent keeps with a frame that it [delays](Sink::delay).
#[derive(Clone, Copy, Debug)]
pub struct Delayed {
    /// The local port that sends or receives it.
    pub port: ObjectRef,
    limit: LimitId,
    entry: Entry,
    /// That of the port's guest at the time.
    device: Option<NonZeroU32>,
}

impl Qos {
    #[inline]
    pub fn is_unused(&self) -> bool {
        self.tenants.is_empty()
    }

    #[inline]
    pub fn has(&self, port: ObjectRef) -> bool {
        !self.is_unused()
            && self.tenants.get(&port.tenant).is_some_and(|it| it.contains_key(&port.id))
    }

    pub fn hear_share(
        &mut self,
        tenant: TenantId,
        limit: LimitId,
        (gateway, share): (HostId, Share),
    ) {
        if let Some((shaper, reporter)) = self.way(tenant, limit) {
            reporter.hear(gateway, share, shaper);
        }
    }

    fn way(&mut self, tenant: TenantId, limit: LimitId) -> Option<&mut (Shaper, Reporter)> {
        Some(
            &mut self.tenants.get_mut(&tenant)?.get_mut(&limit.user)?.ways
                [limit.direction as usize],
        )
    }
}

impl Host {
    /// Goes on with a frame that the agent has [delayed](Sink::delay).
    pub fn resume(
        &mut self,
        delayed: Delayed,
        frame: &mut [u8],
        arrival: Arrival,
        sink: &mut impl Sink,
    ) {
        self.wake(arrival.now, sink);
        let executor = &mut self.executor;
        if let Some((shaper, _)) = executor.qos.way(delayed.port.tenant, delayed.limit) {
            shaper.note_resumed();
        }
        if executor.device_of(delayed.port) != delayed.device {
            return executor.output.stats.drops.count(DropReason::NotHere);
        }
        executor.output.admission.arrive(arrival);
        // A VM's own frame meets this check once it has shown where its guest is.
        if !matches!(delayed.entry, Entry::Vm { .. })
            && let Err(reason) = executor.output.admission.check_wait()
        {
            return executor.output.stats.drops.count(reason);
        }
        let before_verdict = LimitId { user: delayed.port.id, direction: Direction::Egress };
        executor.qos.has_waited = Some(delayed.limit).filter(|&it| it != before_verdict);
        executor.run(delayed.entry, frame, sink);
        executor.qos.has_waited = None;
    }
}

impl Executor {
    /// Call it after each update of the tenant.
    pub(super) fn follow_policies(&mut self, tenant: TenantId) {
        let Self { qos, config, ports, .. } = self;
        let Some(tables) = config.tenant(tenant).map(|it| &it.qos).filter(|it| !it.is_empty())
        else {
            return drop(qos.tenants.remove(&tenant));
        };
        let of_port = |id| tables.policy_of(ports.find(ObjectRef { tenant, id })?.config.as_ref()?);
        let policy_of = |id| of_port(id).or_else(|| tables.policy_of_user(id));
        let users = qos.tenants.entry(tenant).or_default();
        users.retain(|&id, _| policy_of(id).is_some());
        let local = ports.of_tenant(tenant).filter_map(|index| Some(ports.get(index)?.id().id));
        for id in local.filter(|&id| of_port(id).is_some()) {
            users.entry(id).or_default();
        }
        for (&id, user) in users.iter_mut() {
            policy_of(id).into_iter().for_each(|(_, policy)| user.follow(policy));
        }
    }

    /// As [`run`](Self::run), for a frame from the VM of a port that has a policy.
    #[inline(never)]
    pub(super) fn run_shaped(
        &mut self,
        (port, entry): (ObjectRef, Entry),
        frame: &mut [u8],
        sink: &mut dyn Sink,
    ) {
        if let Some(dscp) = self.qos.tenants.get(&port.tenant).and_then(|it| it.get(&port.id)?.dscp)
        {
            Frame::parse(frame).ip.iter_mut().for_each(|packet| packet.set_dscp(dscp));
        }
        let limits = (port, [Some(LimitId { user: port.id, direction: Direction::Egress }), None]);
        let tail = self.output.admission.tail();
        match self.has_turns(limits, entry, frame, sink) {
            Ok(true) => {
                self.run(entry, frame, sink);
                self.charge_tail(limits, (frame.len(), tail));
            }
            Ok(false) => {}
            Err(reason) => self.output.stats.drops.count(reason),
        }
    }

    /// The limits that a packet with this verdict has yet to pass, if any.
    #[inline(never)]
    pub(super) fn limits_on(
        &mut self,
        action: &Action,
        frame: &mut Frame,
        sink: &mut dyn Sink,
    ) -> Option<Limits> {
        let waited = self.qos.has_waited.take();
        let update = action.flow.as_ref().map(|it| &it.0);
        let (port, own) = match action.target {
            Target::Vm(to) if self.qos.has(to.port()) => {
                (to.port(), Some(LimitId { user: to.port().id, direction: Direction::Ingress }))
            }
            _ => (update?.port, None),
        };
        let is_public = |it: &&FlowUpdate| match it.side {
            Side::Vm => matches!(action.target, Target::Gateway(..)),
            Side::Peer => [End::OUTSIDE.port, FILTERED].contains(&it.peer),
        };
        let update = update.filter(is_public).filter(|_| waited.is_none());
        let limits = [
            update.and_then(|it| self.meet_public_limit(it, frame, sink)),
            own.filter(|_| own != waited),
        ];
        (limits != [None; 2]).then_some((port, limits))
    }

    /// Finds the limit of a packet's floating IP or router, marks the packet, and reports to the gateways if that is due.
    fn meet_public_limit(
        &mut self,
        update: &FlowUpdate,
        frame: &mut Frame,
        sink: &mut dyn Sink,
    ) -> Option<LimitId> {
        let (port, packet) = (update.port, frame.ip.as_mut()?);
        self.qos.tenants.get(&port.tenant)?;
        let found = self.view().active_view(port).ok()?.public_limit(
            update.side,
            &packet.key(),
            &update.ct_state,
        )?;
        let limit = LimitId { user: found.user, direction: direction_of(update.side) };
        let user = self.qos.tenants.get_mut(&port.tenant)?.entry(limit.user).or_default();
        user.follow(self.config.tenant(port.tenant)?.qos.policy_of_user(limit.user)?.1);
        if let Some(dscp) = user.dscp.filter(|_| update.side == Side::Vm) {
            packet.set_dscp(dscp);
        }
        let (shaper, reporter) = &mut user.ways[limit.direction as usize];
        if !found.is_shared {
            shaper.set_share(None);
        } else if let Some(report) = reporter.take_report(
            limit,
            shaper,
            self.config.fleet.gateways.len(),
            self.output.admission.now(),
        ) {
            let message = Message::LimitUse(report);
            for (&id, &tunnel) in &self.config.fleet.gateways {
                self.output.state_message(
                    &self.config,
                    HostRef { id, tunnel },
                    port,
                    &message,
                    sink,
                );
            }
        }
        Some(limit)
    }

    /// Whether the frame may pass its limits now. Otherwise the agent has taken it, with its tail.
    #[inline(never)]
    pub(super) fn has_turns(
        &mut self,
        (port, limits): Limits,
        entry: Entry,
        frame: &[u8],
        sink: &mut dyn Sink,
    ) -> Result<bool, DropReason> {
        let (device, mut passed) = (self.device_of(port), None);
        let (now, tail) = (self.output.admission.now(), self.output.admission.tail());
        let head = Size { bytes: frame.len().saturating_sub(ETHERNET_BYTES) as u64, packets: 1 };
        for limit in limits.into_iter().flatten() {
            let Some((shaper, _)) = self.qos.way(port.tenant, limit) else { continue };
            let Some(turn) = shaper.turn(now).or(Err(DropReason::QosLimit))? else {
                shaper.charge(head, now);
                passed = Some(limit);
                continue;
            };
            sink.delay(Delayed { port, limit, entry, device }, (frame, tail), turn)?;
            shaper.note_queued(turn);
            shaper.charge(head, turn);
            shaper.charge(size_of_tail(frame.len(), tail), turn);
            self.output.admission.send_tail();
            self.charge_tail((port, [passed, None]), (frame.len(), tail));
            return Ok(false);
        }
        Ok(true)
    }

    /// For a head that has had its turns at once. A tail that could not leave with it comes again, segment by segment.
    #[inline(never)]
    pub(super) fn charge_tail(&mut self, (port, limits): Limits, (head_len, tail): (usize, Tail)) {
        let admission = &self.output.admission;
        for limit in limits.into_iter().flatten().filter(|_| admission.has_sent_tail()) {
            if let Some((shaper, _)) = self.qos.way(port.tenant, limit) {
                shaper.charge(size_of_tail(head_len, tail), admission.now());
            }
        }
    }

    fn device_of(&self, port: ObjectRef) -> Option<NonZeroU32> {
        Some(self.ports.find(port)?.attachment().guest()?.device)
    }
}

fn direction_of(sender: Side) -> Direction {
    if sender == Side::Vm { Direction::Egress } else { Direction::Ingress }
}

fn size_of_tail(head_len: usize, tail: Tail) -> Size {
    let bytes = tail.length_behind(head_len.saturating_sub(ETHERNET_BYTES)) as u64;
    Size { bytes, packets: tail.segments.into() }
}

impl TraceLog {
    pub(super) fn qos(&mut self, view: &View, direction: Direction) {
        self.policy(view.tenant.qos.policy_of(view.port), direction, "the port");
    }

    /// For a packet to or from a gateway.
    pub(super) fn public_qos(
        &mut self,
        view: &View,
        side: Side,
        key: &FlowKey,
        ct_state: &CtState,
    ) {
        let Some(limit) = view.public_limit(side, key, ct_state) else { return };
        let whose = view.tenant.outside_of(limit.user).map_or("the floating IP", |_| "the router");
        self.policy(view.tenant.qos.policy_of_user(limit.user), direction_of(side), whose);
    }

    fn policy(&mut self, policy: Option<(Id, &QosPolicy)>, direction: Direction, whose: &str) {
        let Some((id, policy)) = policy else { return };
        let (limits, dscp) = match direction {
            Direction::Egress => (policy.egress, policy.dscp),
            Direction::Ingress => (policy.ingress, None),
        };
        for (Limit { rate, .. }, unit) in [(limits.bits, "kbit/s"), (limits.packets, "kpps")] {
            if rate > 0 {
                self.add(
                    "qos",
                    format!("beyond {rate} {unit} for {whose} it waits, or is dropped"),
                    Some(id),
                );
            }
        }
        if let Some(dscp) = dscp {
            self.add("qos", format!("its DSCP becomes {dscp}"), Some(id));
        }
    }
}
