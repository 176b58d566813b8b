//! Applies QoS policies: a port's to what its VM sends before any verdict, and to what it receives after the firewall.
//! That of a floating IP or a router comes between the port's and the gateway, after the firewall too.
//!
//! The agent keeps a packet that must wait, since only it has a burst's data. The packet is decided when its turn comes.

use std::time::Duration;

use litemap::LiteMap;
use meshgate_model::{Direction, HostId, HostRef, Id, ObjectRef, QosPolicy, TenantId};
use meshgate_wire::{
    offload::Tail,
    packet::ETHERNET_BYTES,
    peer::{LimitId, Message},
    tunnel::End,
};

use super::{
    commit::FlowUpdate,
    queue::Delayed,
    verdict::{Action, SideEffect, Target},
    view::{Frame, HostView},
};
use crate::{
    DropReason,
    conntrack::Side,
    pipeline::FILTERED,
    shaper::{Shaper, Share, Size},
    shared_limit::Reporter,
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

pub enum Turn {
    Now,
    /// The frame has been delayed, after it had `passed` these at once.
    Later {
        passed: Limits,
    },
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

    /// Call it after each update of the tenant.
    pub fn follow(&mut self, host: &HostView, tenant: TenantId) {
        let HostView { config, ports, .. } = *host;
        let Some(tables) = config.tenant(tenant).map(|it| &it.qos).filter(|it| !it.is_empty())
        else {
            return drop(self.tenants.remove(&tenant));
        };
        let of_port = |id| tables.policy_of(ports.find(ObjectRef { tenant, id })?.config.as_ref()?);
        let policy_of = |id| of_port(id).or_else(|| tables.policy_of_user(id));
        let users = self.tenants.entry(tenant).or_default();
        users.retain(|&id, _| policy_of(id).is_some());
        let local = ports.of_tenant(tenant).filter_map(|index| Some(ports.get(index)?.id().id));
        for id in local.filter(|&id| of_port(id).is_some()) {
            users.entry(id).or_default();
        }
        for (&id, user) in users.iter_mut() {
            policy_of(id).into_iter().for_each(|(_, policy)| user.follow(policy));
        }
    }

    /// Marks a frame from the VM of a port that has a policy. Returns the limit that it must pass before its verdict.
    pub fn mark_egress(&self, port: ObjectRef, frame: &mut [u8]) -> Limits {
        if let Some(dscp) = self.tenants.get(&port.tenant).and_then(|it| it.get(&port.id)?.dscp) {
            Frame::parse(frame).ip.iter_mut().for_each(|packet| packet.set_dscp(dscp));
        }
        (port, [Some(LimitId { user: port.id, direction: Direction::Egress }), None])
    }

    /// The limits that a packet with this verdict has yet to pass, if any. `uptime` is the machine's clock.
    #[inline(never)]
    pub fn limits_on(
        &mut self,
        (host, uptime): (&HostView, Duration),
        action: &Action,
        frame: &mut Frame,
        effects: &mut Vec<SideEffect>,
    ) -> Option<Limits> {
        let waited = self.has_waited.take();
        let update = action.flow.as_ref().map(|it| &it.0);
        let (port, own) = match action.target {
            Target::Vm(to) if self.has(to.port()) => {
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
            update.and_then(|it| self.meet_public_limit((host, uptime), it, frame, effects)),
            own.filter(|_| own != waited),
        ];
        (limits != [None; 2]).then_some((port, limits))
    }

    /// Finds the limit of a packet's floating IP or router, marks the packet, and reports to the gateways if that is due.
    fn meet_public_limit(
        &mut self,
        (host, uptime): (&HostView, Duration),
        update: &FlowUpdate,
        frame: &mut Frame,
        effects: &mut Vec<SideEffect>,
    ) -> Option<LimitId> {
        let (port, packet) = (update.port, frame.ip.as_mut()?);
        self.tenants.get(&port.tenant)?;
        let found = host.active_view(port).ok()?.public_limit(
            update.side,
            &packet.key(),
            &update.ct_state,
        )?;
        let limit = LimitId { user: found.user, direction: direction_of(update.side) };
        let user = self.tenants.get_mut(&port.tenant)?.entry(limit.user).or_default();
        user.follow(host.config.tenant(port.tenant)?.qos.policy_of_user(limit.user)?.1);
        if let Some(dscp) = user.dscp.filter(|_| update.side == Side::Vm) {
            packet.set_dscp(dscp);
        }
        let (shaper, reporter) = &mut user.ways[limit.direction as usize];
        if !found.is_shared {
            shaper.set_share(None);
        } else if let Some(report) =
            reporter.take_report(limit, shaper, host.config.fleet.gateways.len(), uptime)
        {
            let message = Message::LimitUse(report);
            for (&id, &tunnel) in &host.config.fleet.gateways {
                effects.push(SideEffect::Send(HostRef { id, tunnel }, port, message.clone()));
            }
        }
        Some(limit)
    }

    /// Charges a frame to its limits, up to the first at which it must wait. `delay` then takes it until its turn there.
    pub fn take_turns(
        &mut self,
        (port, limits): Limits,
        (head_len, tail): (usize, Tail),
        now: Duration,
        delay: impl FnOnce(LimitId, Duration) -> Result<(), DropReason>,
    ) -> Result<Turn, DropReason> {
        let head = Size { bytes: head_len.saturating_sub(ETHERNET_BYTES) as u64, packets: 1 };
        let mut passed = None;
        for limit in limits.into_iter().flatten() {
            let Some((shaper, _)) = self.way(port.tenant, limit) else { continue };
            let Some(turn) = shaper.turn(now).or(Err(DropReason::QosLimit))? else {
                shaper.charge(head, now);
                passed = Some(limit);
                continue;
            };
            delay(limit, turn)?;
            shaper.note_queued(turn);
            shaper.charge(head, turn);
            shaper.charge(size_of_tail(head_len, tail), turn);
            return Ok(Turn::Later { passed: (port, [passed, None]) });
        }
        Ok(Turn::Now)
    }

    /// For a head that has had its turns at once, and whose tail has left with it.
    pub fn charge_tail(
        &mut self,
        (port, limits): Limits,
        (head_len, tail): (usize, Tail),
        now: Duration,
    ) {
        for limit in limits.into_iter().flatten() {
            if let Some((shaper, _)) = self.way(port.tenant, limit) {
                shaper.charge(size_of_tail(head_len, tail), now);
            }
        }
    }

    /// The agent has given back a frame that it had delayed.
    pub fn note_resumed(&mut self, delayed: &Delayed) {
        if let Some((shaper, _)) = self.way(delayed.port.tenant, delayed.limit) {
            shaper.note_resumed();
        }
    }

    /// Says which such frame is in hand, so that it does not wait at the same limit again.
    pub fn set_in_hand(&mut self, delayed: Option<&Delayed>) {
        let before_verdict =
            |it: &&Delayed| it.limit == LimitId { user: it.port.id, direction: Direction::Egress };
        self.has_waited = delayed.filter(|it| !before_verdict(it)).map(|it| it.limit);
    }

    fn way(&mut self, tenant: TenantId, limit: LimitId) -> Option<&mut (Shaper, Reporter)> {
        Some(
            &mut self.tenants.get_mut(&tenant)?.get_mut(&limit.user)?.ways
                [limit.direction as usize],
        )
    }
}

pub fn direction_of(sender: Side) -> Direction {
    if sender == Side::Vm { Direction::Egress } else { Direction::Ingress }
}

fn size_of_tail(head_len: usize, tail: Tail) -> Size {
    let bytes = tail.length_behind(head_len.saturating_sub(ETHERNET_BYTES)) as u64;
    Size { bytes, packets: tail.segments.into() }
}
