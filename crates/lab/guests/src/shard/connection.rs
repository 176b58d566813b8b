//! The state of the end that begins an exchange. The other end needs none.

use std::{
    collections::VecDeque,
    hash::BuildHasher,
    net::SocketAddrV4,
    ops::{Index, IndexMut, Range, RangeInclusive},
};

use foldhash::{HashMap, fast::FixedState};
use meshgate_workload::{ChangeIx, Protocol};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::{cold::ColdId, probes::ProberId};
use crate::{
    Reach, SpotCheck,
    call::{Call, GIVE_UP, NEVER, Party, TRANSMISSIONS, Time},
    oracle::Tries,
    packet::{
        ACK, FIN, IPV6_EXTRA_BYTES, Mark, PSH, Purpose, RST, SEGMENT_BYTES, SYN, Segment, Turn,
    },
    traffic::Random,
    world::World,
};

pub(super) type Slot = u32;

/// The segments that may be in flight. They fit the 64 KiB that guests advertise.
pub(super) const WINDOW: u16 = 32;
const BURST_PARTS: u32 = 4;
const LOCAL_PORTS: RangeInclusive<u16> = 4096..=u16::MAX;
/// A ticket is a slot, and above it a count that tells a late answer from a current one.
const SLOT_BITS: u32 = 22;

/// The length of a request or a reply.
#[derive(Clone, Copy)]
pub(super) struct Message {
    pub bytes: u32,
    segment_bytes: u32,
}

impl Message {
    pub const EMPTY: Self = Self { bytes: 0, segment_bytes: SEGMENT_BYTES };

    /// The request and the reply.
    pub fn pair(world: &World, purpose: Purpose) -> [Self; 2] {
        let traffic = &world.plan.spec.traffic;
        let segment_bytes =
            SEGMENT_BYTES - u32::from(world.plan.is_dual_stack()) * u32::from(IPV6_EXTRA_BYTES);
        let lengths = match purpose {
            Purpose::Probe | Purpose::Echo => [1; 2],
            Purpose::Burst => [1, BURST_PARTS * segment_bytes],
            _ => [traffic.request_bytes, traffic.reply_bytes],
        };
        lengths.map(|bytes| Self { bytes: bytes.clamp(1, segment_bytes << 15), segment_bytes })
    }

    pub fn parts(self) -> u16 {
        self.bytes.div_ceil(self.segment_bytes) as u16
    }

    pub fn offset(self, part: u16) -> u32 {
        u32::from(part) * self.segment_bytes
    }

    pub fn bytes_of(self, part: u16) -> u16 {
        self.bytes.saturating_sub(self.offset(part)).min(self.segment_bytes) as u16
    }

    pub fn window(self, first: u16) -> Range<u16> {
        first..self.parts().min(first.saturating_add(WINDOW))
    }

    /// Notes a part of the window in `got`. Returns whether the window is now whole.
    pub fn collect(self, got: &mut u32, part: u16) -> bool {
        *got |= 1 << (part % WINDOW);
        got.count_ones() as usize >= self.window(part - part % WINDOW).len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Role {
    /// One of the offered rate. It may be held open.
    Offered,
    Denied,
    /// Open from before the warm-up. If it dies, this stream opens another.
    Standing(u32),
    /// The callee's end of a quiet connection.
    Push,
    /// One probe: a first frame, sent once.
    Probe {
        prober: ProberId,
        attempt: u32,
        control: bool,
    },
    /// A probe that is not repeated.
    Cold(ColdId),
    /// Shows that the path of such a probe works.
    Control(ColdId),
    /// Established ahead of a change that must cut it, and used once more when it must have been cut.
    Held(ChangeIx),
    Spot(SpotCheck),
    /// Established ahead of a move, to time it.
    MoveProbe(ProberId),
    /// A probe by a VM that has booted after a power cut.
    First(Reach),
}

impl Role {
    /// Whether its frames are sent only once.
    pub fn is_probe(self) -> bool {
        matches!(
            self,
            Self::Probe { .. }
                | Self::Cold(_)
                | Self::Control(_)
                | Self::Held(_)
                | Self::Spot(_)
                | Self::First(_)
        )
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Connection {
    pub call: Call,
    pub role: Role,
    pub purpose: Purpose,
    pub ticket: u32,
    pub caller_port: u16,
    pub local: SocketAddrV4,
    pub remote: SocketAddrV4,
    /// After source NAT: the caller as the callee first saw it. See [`Mark::address`].
    pub seen: Option<SocketAddrV4>,
    pub gateway: Option<u32>,
    pub vouched: bool,
    /// The sequence numbers at which this exchange's two messages start.
    pub sent: u32,
    pub received: u32,
    /// The frame that waits for an answer. `None` between exchanges.
    pub turn: Option<Turn>,
    /// The first part of the window that is under way, and the parts of it that came.
    pub window: u16,
    pub got: u32,
    /// When the exchange was due, and when its current frame was first sent.
    pub scheduled: Time,
    pub asked: Time,
    pub transmissions: u8,
    /// How many whole rounds of transmissions came before those, without an answer.
    pub rounds: u16,
    pub retried: Option<Turn>,
    pub met_time_wait: bool,
    /// A host has said that it is lost. It is still tried, to see whether that was true.
    pub is_reset: bool,
    pub replied: Option<Time>,
    /// When its last exchange completed. `None` during the first.
    pub last_answer: Option<Time>,
    /// When it next has to act, and when its timer fires, which is no later.
    pub due: Time,
    pub armed: Time,
}

impl Connection {
    pub fn new(call: Call, role: Role, purpose: Purpose, local: SocketAddrV4, at: Time) -> Self {
        Self {
            call,
            role,
            purpose,
            ticket: 0,
            caller_port: local.port(),
            local,
            remote: call.dialled,
            seen: None,
            gateway: None,
            vouched: false,
            sent: first_sequence(&call, local.port(), at),
            received: 0,
            turn: None,
            window: 0,
            got: 0,
            scheduled: at,
            asked: at,
            transmissions: 0,
            rounds: 0,
            retried: None,
            met_time_wait: false,
            is_reset: false,
            replied: None,
            last_answer: None,
            due: NEVER,
            armed: NEVER,
        }
    }

    pub fn owner(&self) -> Party {
        if self.role == Role::Push { self.call.callee } else { self.call.caller }
    }

    pub fn first_turn(&self) -> Turn {
        if self.call.protocol == Protocol::Tcp { Turn::Syn } else { Turn::Request }
    }

    /// The transmissions of the frame that waits for an answer.
    pub fn tries(&self) -> Tries {
        let count =
            u32::from(self.rounds) * TRANSMISSIONS.len() as u32 + u32::from(self.transmissions);
        let last = TRANSMISSIONS[usize::from(self.transmissions).saturating_sub(1)];
        Tries {
            count,
            first_at: self.asked - Time::from(self.rounds) * GIVE_UP,
            last_at: self.asked + last,
        }
    }

    pub fn take_new_ticket(&mut self) {
        self.ticket = self.ticket.wrapping_add(1 << SLOT_BITS);
    }

    pub fn segment(&self, turn: Turn, part: u16, request: Message) -> Segment {
        let (offset, bytes) = (request.offset(part), request.bytes_of(part));
        let (ahead, behind, flags, bytes) = match turn {
            Turn::Syn => (0, 0, SYN, 0),
            Turn::MoreReply => (request.bytes, offset, ACK, 0),
            Turn::Fin => (0, 0, FIN | ACK, 0),
            Turn::Reset => (0, 0, RST | ACK, 0),
            _ => (offset, 0, PSH | ACK, bytes),
        };
        let seen = self.seen.unwrap_or(SocketAddrV4::new(self.call.address(), 0));
        let mark = Mark {
            caller: self.call.caller,
            callee: self.call.callee,
            caller_port: self.caller_port,
            address: *seen.ip(),
            seen_port: seen.port(),
            ticket: self.ticket,
            serial: 0,
            sent: 0,
            part,
            turn,
            purpose: self.purpose,
            vouched: self.vouched,
            placement: 0,
        };
        Segment {
            source: self.local,
            destination: self.remote,
            is_ipv6: self.call.is_ipv6,
            protocol: self.call.protocol,
            sequence: self.sent.wrapping_add(ahead),
            acknowledged: self.received.wrapping_add(behind),
            flags,
            bytes,
            mark,
        }
    }
}

/// As Linux chooses it (RFC 6528): a hash of the tuple, plus a clock that ticks every 64 ns.
fn first_sequence(call: &Call, port: u16, at: Time) -> u32 {
    let hash = FixedState::default().hash_one((call.caller, port, call.dialled));
    (hash as u32).wrapping_add((at * 1000 / 64) as u32)
}

#[derive(Default)]
pub(super) struct Connections {
    slots: Vec<Connection>,
    /// Who has each slot that is in use.
    owners: Vec<Option<Party>>,
    free: VecDeque<Slot>,
    bound: HashMap<(Party, u16, SocketAddrV4), Slot>,
}

impl Connections {
    /// A random port that the caller does not already use for this destination.
    pub fn free_port(&self, call: &Call, random: &mut Random) -> Option<u16> {
        let first = random.random_range(LOCAL_PORTS);
        let mut ports = (first..=*LOCAL_PORTS.end()).chain(*LOCAL_PORTS.start()..first);
        ports.find(|&port| !self.bound.contains_key(&(call.caller, port, call.dialled)))
    }

    /// `None` if the tickets have run out.
    pub fn insert(&mut self, mut connection: Connection) -> Option<Slot> {
        let fresh = Some(self.slots.len() as Slot).filter(|&slot| slot < 1 << SLOT_BITS);
        let slot = self.free.pop_front().or(fresh)?;
        if connection.role != Role::Push {
            self.bound
                .insert((connection.owner(), connection.caller_port, connection.remote), slot);
        }
        self.owners.resize(self.owners.len().max(slot as usize + 1), None);
        self.owners[slot as usize] = Some(connection.owner());
        connection.ticket = self.slots.get(slot as usize).map_or(slot, |old| old.ticket);
        match self.slots.get_mut(slot as usize) {
            Some(old) => *old = connection,
            None => self.slots.push(connection),
        }
        Some(slot)
    }

    pub fn remove(&mut self, slot: Slot) {
        let connection = &mut self.slots[slot as usize];
        (connection.turn, connection.due, connection.armed) = (None, NEVER, NEVER);
        connection.take_new_ticket();
        if connection.role != Role::Push {
            self.bound.remove(&(connection.owner(), connection.caller_port, connection.remote));
        }
        self.owners[slot as usize] = None;
        self.free.push_back(slot);
    }

    /// A reset has come for a guest's own port, from that end. One that answers no SYN does not end a handshake.
    /// Returns whether the guest has called from there.
    pub fn note_reset(&mut self, socket: (Party, u16, SocketAddrV4)) -> bool {
        let Some(&slot) = self.bound.get(&socket) else { return false };
        self[slot].is_reset |= self[slot].turn != Some(Turn::Syn);
        true
    }

    /// Those that belong to VMs.
    pub fn of_vms(&self) -> Vec<Slot> {
        let slots =
            (0..).zip(&self.owners).filter(|(_, it)| it.is_some_and(|it| it.vm().is_some()));
        slots.map(|(slot, _)| slot).collect()
    }

    /// Removes all of a guest's connections, and returns them with their former slots.
    pub fn take_all(&mut self, owner: Party) -> Vec<(Slot, Connection)> {
        let slots = (0..).zip(&self.owners).filter(|(_, it)| **it == Some(owner));
        let taken: Vec<_> = slots.map(|(slot, _)| (slot, self[slot].clone())).collect();
        taken.iter().for_each(|&(slot, _)| self.remove(slot));
        taken
    }

    /// The connection that waits for an answer with this mark.
    pub fn waiting_for(&self, mark: &Mark) -> Option<Slot> {
        let slot = self.with_ticket(mark.ticket, mark.addressee())?;
        (self[slot].caller_port == mark.caller_port).then_some(slot)
    }

    /// The connection of this guest's that waits for an answer under this ticket.
    pub fn with_ticket(&self, ticket: u32, owner: Party) -> Option<Slot> {
        let slot = ticket % (1 << SLOT_BITS);
        let connection = self.slots.get(slot as usize)?;
        ((connection.ticket, connection.owner()) == (ticket, owner) && connection.turn.is_some())
            .then_some(slot)
    }

    pub fn are_idle(&self) -> bool {
        self.slots.iter().all(|connection| connection.due == NEVER)
    }
}

impl Index<Slot> for Connections {
    type Output = Connection;

    fn index(&self, slot: Slot) -> &Connection {
        &self.slots[slot as usize]
    }
}

impl IndexMut<Slot> for Connections {
    fn index_mut(&mut self, slot: Slot) -> &mut Connection {
        &mut self.slots[slot as usize]
    }
}
