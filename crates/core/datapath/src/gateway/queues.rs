//! The packets that wait in a gateway, briefly, for something that is known to be on its way.

use std::{net::SocketAddr, time::Duration};

use meshgate_model::{HostId, Id, ObjectRef, TenantId};
use meshgate_wire::{packet::FlowKey, tunnel::Header};

use super::claims::Endpoint;
use crate::{
    DropCounts, DropReason,
    fragments::Datagram,
    pending::{Limits, Pending, Waiting},
    time::{Millis, Time},
    tunnel::{FIRST_PACKETS, MAX_HANDSHAKE, Opened},
};

/// Under TCP's shortest retransmission timeout, after which a packet is of no more use.
const MAX_WAIT: Millis = Millis(180);

/// For each of the queues.
const LIMITS: Limits = Limits { bytes: 4 << 20, packets: 2_048, weight: 1, packets_per_key: 128 };

/// Every host of a fleet may begin a session at once.
const UNPROVED_LIMITS: Limits =
    Limits { bytes: 16 << 20, packets: 16_384, packets_per_key: 1_024, ..LIMITS };

/// Those expire together, in steps of this, since each expiry reads them all.
const EXPIRY_STEP: Millis = Millis(50);

/// Where a packet from a host came from.
#[derive(Clone, Copy)]
pub(super) struct Outbound {
    pub header: Header,
    /// Its source before NAT, if its host has said so.
    pub private: Option<std::net::SocketAddrV4>,
    pub from: SocketAddr,
    pub stamp: Option<meshgate_wire::tunnel::Stamp>,
    /// That of a load balancer, if the packet is its reply.
    pub member: Option<Id>,
}

/// A packet whose member is sought, and the weight of its tenant's share. A flood of one kind leaves room for those before it.
#[derive(Clone, Copy)]
pub(super) enum Seeker {
    /// Its flow has had a member.
    Known = 1,
    /// It may open a flow of datagrams.
    NewDatagram = 2,
    /// It is a segment that may be of no connection.
    Stray = 3,
}

#[derive(Default)]
pub(super) struct Queues {
    /// Packets from a host that was granted a SNAT range before this gateway heard of it.
    pub outbound: Pending<TenantId, Outbound>,
    /// Replies to packets that left by another gateway, which had heard of their SNAT range.
    pub replies: Pending<TenantId, Endpoint>,
    /// Fragments that overtook their first.
    pub fragments: Pending<Datagram, ()>,
    /// Datagrams whose senders have yet to answer a challenge.
    pub unproved: Pending<HostId, Opened>,
    /// Packets for a load balancer whose connection's member is being sought, with when each came.
    pub sought: Pending<FlowKey, Time>,
    /// The same for new connections that wait for a lease, by pool.
    pub for_member: Pending<ObjectRef, Time>,
    /// When to try those again.
    pub members_due: Option<Time>,
}

impl Queues {
    pub fn expire(&mut self, now: Duration, drops: &mut DropCounts) {
        self.outbound.expire(millis(now), drops);
        self.replies.expire(millis(now), drops);
        self.fragments.expire(millis(now), drops);
        self.unproved.expire(millis(now), drops);
        self.sought.expire(millis(now), drops);
        self.for_member.expire(millis(now), drops);
    }

    pub fn await_answer(
        &mut self,
        context: Opened,
        datagram: &[u8],
        now: Duration,
    ) -> Result<(), DropReason> {
        let Header { sender: key, tenant, .. } = *context.sealed.claimed();
        let (reason, Time(latest)) = (DropReason::Unproved, millis(now) + MAX_HANDSHAKE);
        let deadline = Time(latest - latest % EXPIRY_STEP.0);
        let weight = if self.unproved.count(key) < FIRST_PACKETS { 1 } else { 3 };
        if !self.unproved.has_room(key, tenant, Limits { weight, ..UNPROVED_LIMITS }) {
            return Err(reason);
        }
        self.unproved.push(Waiting {
            key,
            tenant,
            context,
            bytes: datagram.to_vec(),
            deadline,
            reason,
        });
        Ok(())
    }

    /// Holds a packet for a load balancer, which first `came` at that time, until its member is found.
    pub fn await_member(
        &mut self,
        (tenant, key, came): (TenantId, FlowKey, Time),
        (packet, seeker): (&[u8], Seeker),
        (deadline, reason): (Time, DropReason),
    ) -> Result<(), DropReason> {
        if !self.sought.has_room(key, tenant, Limits { weight: seeker as usize, ..LIMITS }) {
            return Err(DropReason::HoldFull);
        }
        let bytes = packet.to_vec();
        self.sought.push(Waiting { key, tenant, context: came, bytes, deadline, reason });
        Ok(())
    }

    pub fn deadline(&self) -> Option<Duration> {
        let deadlines = [
            self.outbound.deadline(),
            self.replies.deadline(),
            self.fragments.deadline(),
            self.unproved.deadline(),
            self.sought.deadline(),
            self.members_due,
        ];
        deadlines.into_iter().flatten().min().map(|at| Duration::from_millis(at.0))
    }
}

/// Copies a packet into one of the queues. If its time runs out, it is dropped for `reason`.
pub(super) fn defer<K: Copy + Ord, C>(
    queue: &mut Pending<K, C>,
    owner: (TenantId, K, C),
    packet: &[u8],
    reason: DropReason,
    now: Duration,
) -> Result<(), DropReason> {
    defer_until(queue, owner, packet, reason, millis(now) + MAX_WAIT)
}

pub(super) fn defer_until<K: Copy + Ord, C>(
    queue: &mut Pending<K, C>,
    (tenant, key, context): (TenantId, K, C),
    packet: &[u8],
    reason: DropReason,
    deadline: Time,
) -> Result<(), DropReason> {
    if !queue.has_room(key, tenant, LIMITS) {
        return Err(DropReason::HoldFull);
    }
    queue.push(Waiting { key, tenant, context, bytes: packet.to_vec(), deadline, reason });
    Ok(())
}

pub(super) fn millis(now: Duration) -> Time {
    Time::ZERO + now.into()
}
