//! What the table keeps for load balancers: each member's count of open connections, and the lease of a flow of datagrams.

use std::net::IpAddr;

use foldhash::fast::FixedState;
use hashbrown::{HashMap, hash_map::Entry};
use meshgate_model::{Id, Version};
use meshgate_wire::packet::protocol;

use super::{
    Flow, FlowTable, Found, NatKind, PortIndex, Side, State,
    live::{LiveCounts, add},
};
use crate::time::{Millis, Time};

/// This and a [`Pick`] are kept in the word that TCP uses for sequence numbers.
const HAS_LEASE: u32 = 1;

/// In a client's flow, in the word that has a member's lease.
const IS_TAKEN: u32 = 1;
const IS_CLAIMED: u32 = 2;

/// Why a client's flow of datagrams has its member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pick {
    /// Its host has picked, and knew of every earlier pick.
    Sure = 0,
    /// It may have lacked one.
    Guessed = 2,
    /// A member's host has said so.
    Told = 3,
}

impl Flow {
    /// Whether it is a member's, and needs a [lease](crate::balancer::LEASE).
    #[inline(always)]
    pub fn is_balanced_datagram(&self) -> bool {
        self.nat == Some(NatKind::Balanced) && self.protocol() != protocol::TCP
    }

    /// Whether it is a member's, and counts towards its listener's limit until it expires.
    #[inline]
    pub fn counts_as_open(&self) -> bool {
        self.nat == Some(NatKind::Balanced) && self.state() != State::Closed && !self.proto.is_cut()
    }

    /// The same flow, with a lease that began then by the machine's clock.
    #[must_use]
    pub fn leased_at(mut self, uptime: Time) -> Self {
        (self.proto.awaited, self.proto.expected) = (HAS_LEASE, uptime.0 as u32);
        self
    }

    pub fn lease_stamp(&self) -> u32 {
        self.proto.expected
    }

    /// How long ago its last lease began.
    pub fn age_of_lease(&self, uptime: Time) -> Option<Millis> {
        let age = (uptime.0 as u32).wrapping_sub(self.lease_stamp()).cast_signed();
        (self.proto.awaited == HAS_LEASE).then(|| Millis(age.max(0).cast_unsigned().into()))
    }

    /// Dates its lease from `changed`, which stays true on another host, or back by the machine's clock.
    #[must_use]
    pub fn with_lease_flipped(mut self, now: Time, uptime: Time) -> Self {
        if self.is_balanced_datagram() && self.proto.awaited == HAS_LEASE {
            let changed = uptime.0.wrapping_sub(now.0).wrapping_add(self.changed.0);
            self.proto.expected = (changed as u32).wrapping_sub(self.proto.expected);
        }
        self
    }

    /// The same flow of a member, which goes on only once its listener's limit has room.
    #[must_use]
    pub fn awaiting_room(mut self, now: Time) -> Self {
        self.proto.set_cut(true);
        // A cut connection is soon gone, and only a later version than its own restores it.
        let changed = if self.may_be_restored() { now } else { self.changed };
        Self { changed, seen: self.seen.max(changed), validated: Version::ZERO, ..self }
    }

    pub fn pick(&self) -> Pick {
        let is_its =
            |it: &Pick| self.protocol() != protocol::TCP && self.proto.awaited == *it as u32;
        [Pick::Guessed, Pick::Told].into_iter().find(is_its).unwrap_or(Pick::Sure)
    }

    /// The same flow of a client, to that member.
    #[must_use]
    pub fn with_pick(mut self, member: Id, pick: Pick) -> Self {
        if self.protocol() != protocol::TCP {
            self.proto.awaited = pick as u32;
            if self.peer != member {
                self.proto.expected &= !IS_TAKEN;
            }
        }
        Self { peer: member, ..self }
    }

    /// Whether the member of a client's flow of datagrams has shown that it has opened that.
    pub fn is_taken(&self) -> bool {
        self.proto.has_answered(Side::Peer) || self.proto.expected & IS_TAKEN != 0
    }

    /// The same flow, whose member's host has said so.
    #[must_use]
    pub fn taken(mut self) -> Self {
        self.proto.expected |= IS_TAKEN;
        self
    }

    /// Whether any member may have opened it.
    pub fn is_claimed(&self) -> bool {
        self.is_taken() || self.proto.expected & IS_CLAIMED != 0
    }

    /// The same flow, which a member has claimed.
    #[must_use]
    pub fn claimed(mut self) -> Self {
        self.proto.expected |= IS_CLAIMED;
        self
    }
}

impl FlowTable {
    /// Ends a flow that another member has taken. The guest may go on sending, so its tuple stays reserved.
    pub fn give_up(&mut self, found @ Found { flow, .. }: Found, now: Time) {
        self.remove(found);
        let taker = Flow { reply: flow.original.reversed(), ..flow };
        flow.reservation_beside(&taker).into_iter().for_each(|it| _ = self.open_flow(&it, now));
    }
}

/// What the flows that are counted together have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Served {
    pub port_index: PortIndex,
    pub protocol: u8,
    /// The address and port that the client has called.
    pub called: (IpAddr, u16),
    pub member: (IpAddr, u16),
}

/// Those of one [tag](Flow::balancer_tag).
#[derive(Default)]
struct Tagged {
    tag: u8,
    /// Its flows in the table, expired ones too.
    stored: u32,
    live: LiveCounts,
}

#[derive(Default)]
pub struct OpenConnections(HashMap<Served, Vec<Tagged>, FixedState>);

impl OpenConnections {
    pub fn get(&self, served: &Served, is_wanted: impl Fn(u8) -> bool, now: Time) -> u32 {
        let wanted = self.0.get(served).into_iter().flatten().filter(|it| is_wanted(it.tag));
        wanted.map(|it| it.live.at_most(now)).sum()
    }

    /// As [`LiveCounts::count`].
    #[inline]
    pub(super) fn count(&mut self, flow: &Flow, change: i32) {
        if !flow.counts_as_open() {
            return;
        }
        let served = Served {
            port_index: flow.port_index,
            protocol: flow.protocol(),
            called: (flow.original.destination, flow.original.destination_port),
            member: (flow.reply.source, flow.reply.source_port),
        };
        let mut entry = match self.0.entry(served) {
            Entry::Occupied(entry) => entry,
            vacant => vacant.insert(Default::default()),
        };
        let (all, tag) = (entry.get_mut(), flow.balancer_tag);
        let at = all.iter().position(|it| it.tag == tag).unwrap_or_else(|| {
            all.reserve_exact(1);
            all.push(Tagged { tag, ..Tagged::default() });
            all.len() - 1
        });
        add(&mut all[at].stored, change);
        all[at].live.count(flow, change);
        all.retain(|it| it.stored > 0);
        if all.is_empty() {
            entry.remove();
        }
    }
}
