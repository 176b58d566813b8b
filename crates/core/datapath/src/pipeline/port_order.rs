//! The order in which a VM's new connections try its source NAT ports.
//!
//! TCP takes them in turn, so that each stays unused for as long as it can: a server keeps a closed
//! connection's port in TIME_WAIT for a minute or more. UDP and ICMP choose at random, because a
//! DNS client relies on a port that is hard to guess (RFC 5452).
//!
//! Ports are named by their position among the VM's ranges of their class. None of this outlives the process.

use std::{hash::BuildHasher, net::SocketAddrV4};

use foldhash::quality::FixedState;
use hashbrown::{HashMap, HashSet};
use meshgate_model::PortClass;
use meshgate_wire::packet::{FlowKey, protocol};

use crate::{
    tables::v4,
    time::{Millis, Time},
};

/// How many ports a new connection tries. At nine tenths full, all fail once in 10^9 times.
const MAX_PROBES: u64 = 256;

/// How many of them follow the cursor. The rest are scattered, to get out of a long busy stretch.
const PROBES_IN_TURN: u64 = 56;

/// A prime above any number of ports, so that stepping by it visits each port once.
const PROBE_STEP: u64 = 1_000_000_007;

/// Destinations that hash to the same cursor share it, and their ports then rest for less.
const CURSORS: usize = 16;

/// Half of Linux's TIME_WAIT. A host asks for more ports when half are in use, so counting those
/// taken in this time as in use gives each a whole TIME_WAIT of rest.
const RATE_WINDOW: Millis = Millis(30_000);

/// A VM remembers the openings on at least so many ports, and at most twice that. It is fewer unless it has opened
/// [`BUSY`] connections to one server in 30 s.
const OPENINGS: usize = 1_792;
const FEW_OPENINGS: usize = 28;
const BUSY: u32 = 16;

/// Further streams are not noted.
const MAX_STREAMS: usize = 3_584;

#[derive(Debug)]
pub struct PortOrder {
    hasher: FixedState,
    /// How many random choices have been made.
    draws: u64,
    /// Those of the ordinary ports, and then those of the reserved ones.
    cursors: [Cursor; 2 * CURSORS],
    /// By a hash of the server and the public port: the latest, and those before.
    openings: [HashMap<u32, Opening, FixedState>; 2],
    /// By the same hash: the servers that send to a public port without a flow, perhaps for a socket of the guest's last life.
    streams: HashSet<u32, FixedState>,
}

/// What has happened to a TCP connection on a source NAT port.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// The VM has sent a SYN with this [clock](meshgate_wire::packet::Tcp::opening_clock).
    Tried(u16),
    Accepted,
    /// A reset has ended it, so the server keeps no TIME_WAIT.
    Aborted,
}

/// The clocks of the last SYN between a public port and a server, and of the last that it accepted.
#[derive(Clone, Copy, Debug, Default)]
struct Opening {
    tried: Option<u16>,
    accepted: Option<u16>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Cursor {
    next: u32,
    /// Which [`RATE_WINDOW`] it last moved in.
    window: u32,
    /// How many ports were taken in that window, and in the one before.
    taken: [u16; 2],
}

impl Cursor {
    fn at(self, now: Time) -> Self {
        let window = (now.0 / RATE_WINDOW.0) as u32;
        let taken = match window.wrapping_sub(self.window) {
            0 => self.taken,
            1 => [0, self.taken[0]],
            _ => [0, 0],
        };
        Self { window, taken, ..self }
    }
}

impl PortOrder {
    pub fn new(seed: u64) -> Self {
        let hasher = FixedState::with_seed(seed);
        let cursor = |index| Cursor { next: hasher.hash_one(index) as u32, ..Cursor::default() };
        let (openings, streams) = Default::default();
        Self { cursors: std::array::from_fn(cursor), hasher, draws: 0, openings, streams }
    }

    /// A number that differs from one agent's process to the next.
    pub fn random_start(&self) -> u32 {
        self.hasher.hash_one(CURSORS) as u32
    }

    /// The positions to try for a new connection, out of `total`.
    pub fn candidates(
        &self,
        (tuple, class): (FlowKey, PortClass),
        total: u32,
        now: Time,
    ) -> impl Iterator<Item = u32> + Clone {
        // A failure leaves `draws` and the cursor as they are, and the next try must look at other ports.
        let random = self.hasher.hash_one((self.draws, tuple.source_port, now.0)) >> 32;
        let (start, in_turn) = match self.cursor_of((tuple, class)) {
            Some(cursor) => (self.cursors[cursor].next.into(), PROBES_IN_TURN),
            None => (0, 0),
        };
        let total = u64::from(total);
        let scattered =
            (0..total.min(MAX_PROBES - in_turn)).map(move |probe| random + probe * PROBE_STEP);
        (start..start + total.min(in_turn)).chain(scattered).map(move |at| (at % total) as u32)
    }

    /// A new connection has taken a port. `position` is called only if it matters which.
    pub fn took(
        &mut self,
        call: (FlowKey, PortClass),
        position: impl FnOnce() -> Option<u32>,
        now: Time,
    ) {
        let Some(index) = self.cursor_of(call) else { return self.draws += 1 };
        let mut cursor = self.cursors[index].at(now);
        cursor.next = position().map_or(cursor.next, |position| position + 1);
        cursor.taken[0] = cursor.taken[0].saturating_add(1);
        self.cursors[index] = cursor;
    }

    pub fn note_step(&mut self, (tuple, public): (FlowKey, SocketAddrV4), step: Step, now: Time) {
        let key = self.key_of(tuple, public);
        let is_busy = self.recently_taken((tuple, PortClass::of(public.port())), now) >= BUSY;
        let [latest, earlier] = &mut self.openings;
        let most = if is_busy || latest.len() > FEW_OPENINGS { OPENINGS } else { FEW_OPENINGS };
        if latest.len() >= most && !latest.contains_key(&key) {
            *earlier = std::mem::take(latest);
        }
        let opening = latest.entry(key).or_insert_with(|| earlier.remove(&key).unwrap_or_default());
        match step {
            Step::Tried(clock) => opening.tried = Some(clock),
            Step::Accepted => opening.accepted = opening.tried,
            Step::Aborted => *opening = Opening::default(),
        }
    }

    /// Whether a server may refuse this SYN on that port, for having its last connection in TIME_WAIT. It
    /// takes one whose clock is higher (RFC 6191). A SYN that went unanswered may have been accepted.
    pub fn is_behind(&self, (tuple, public): (FlowKey, SocketAddrV4), clock: u16) -> bool {
        let key = self.key_of(tuple, public);
        let opening = self.openings.iter().find_map(|it| it.get(&key));
        let last = opening.and_then(|it| it.accepted.or(it.tried));
        last.is_some_and(|last| clock.wrapping_sub(last).cast_signed() <= 0)
    }

    /// Whether the server of this tuple has been [seen](Self::note_stream) to send to that port.
    #[inline]
    pub fn has_stream(&self, (tuple, public): (FlowKey, SocketAddrV4)) -> bool {
        !self.streams.is_empty()
            && tuple.protocol == protocol::UDP
            && self.streams.contains(&self.key_of(tuple, public))
    }

    pub fn would_note_stream(&self, stream: (FlowKey, SocketAddrV4)) -> bool {
        self.streams.len() < MAX_STREAMS && !self.has_stream(stream)
    }

    pub fn note_stream(&mut self, (tuple, public): (FlowKey, SocketAddrV4)) {
        self.streams.insert(self.key_of(tuple, public));
    }

    pub fn forget_streams(&mut self) {
        self.streams = HashSet::default();
    }

    fn key_of(&self, tuple: FlowKey, public: SocketAddrV4) -> u32 {
        self.hasher.hash_one((tuple.destination, tuple.destination_port, public)) as u32
    }

    /// About how many TCP ports of that class were taken towards this destination in the last 30 s.
    pub fn recently_taken(&self, call: (FlowKey, PortClass), now: Time) -> u32 {
        let taken = self.cursor_of(call).map(|index| self.cursors[index].at(now).taken);
        taken.map_or(0, |[current, previous]| current.max(previous).into())
    }

    fn cursor_of(&self, (tuple, class): (FlowKey, PortClass)) -> Option<usize> {
        let destination = (v4(tuple.destination)?.to_bits(), tuple.destination_port);
        (tuple.protocol == protocol::TCP).then(|| {
            class as usize * CURSORS + self.hasher.hash_one(destination) as usize % CURSORS
        })
    }
}
