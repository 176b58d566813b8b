//! A packet that has been read, on its way through the datapath.

use std::time::Duration;

use meshgate_datapath::{Arrival, overload::MAX_WAIT};
use meshgate_model::ObjectRef;
use meshgate_wire::{offload::Burst, tunnel::HEADER_BYTES};
use smallvec::SmallVec;

use crate::{
    access::Turn,
    net::Outbound,
    role::{Origin, Role},
    worker::Worker,
};

/// The data of each segment of a tail.
pub type Pieces<'a> = SmallVec<[&'a [u8]; 64]>;

/// Those of one read, where they were read to.
pub type Packets<'a> = SmallVec<[Packet<'a>; 16]>;

/// One that has been read, or the head of a burst.
pub struct Packet<'a> {
    pub origin: Origin,
    pub bytes: &'a mut [u8],
    /// When it came to this machine, and how much earlier that may have been.
    pub came: Duration,
    pub doubt: Duration,
    pub is_decrypted: bool,
    pub tail: Option<(&'a Burst, &'a [&'a [u8]])>,
}

/// What is kept with the copy of a packet that waits. In that copy, the data of a burst's tail follows its head.
pub struct Kept {
    origin: Origin,
    came: Duration,
    doubt: Duration,
    burst: Option<Box<Burst>>,
}

impl<'a> Packet<'a> {
    #[inline]
    pub fn new(origin: Origin, bytes: &'a mut [u8], came: Duration) -> Self {
        Self { origin, bytes, came, doubt: Duration::ZERO, is_decrypted: false, tail: None }
    }

    /// How many packets it stands for.
    #[inline]
    pub fn count(&self) -> usize {
        1 + self.tail.map_or(0, |(_, data)| data.len())
    }

    /// Whether a VM has sent it, and its frame if that is in the clear.
    #[inline]
    pub fn frame(&self) -> Option<(bool, &[u8])> {
        match self.origin {
            Origin::Device(_) => Some((true, self.bytes)),
            _ => Some((false, self.bytes.get(HEADER_BYTES..).filter(|_| self.is_decrypted)?)),
        }
    }

    pub fn owner(&self, role: &impl Role) -> ObjectRef {
        role.owner(&self.origin, self.bytes).unwrap_or_default()
    }

    #[inline]
    pub fn arrival(&self, Turn { worker, now }: Turn) -> Arrival {
        Arrival {
            now,
            waited: longer_if_overdue(now.saturating_sub(self.came), self.doubt),
            tail: self.tail.map(|(burst, _)| burst.tail()).unwrap_or_default(),
            is_decrypted: self.is_decrypted,
            worker,
        }
    }

    /// Checks it if it is from the tunnel, and returns whether anything is left to do.
    pub fn authenticate<R: Role>(&mut self, datapath: &mut Worker<R>, turn: Turn) -> bool {
        let Origin::Tunnel(from) = self.origin else { return true };
        let (arrival, Worker { role, uplink, .. }) = (self.arrival(turn), datapath);
        let proof = role.authenticate(from, self.bytes, arrival, uplink);
        proof.map(|proof| self.origin = Origin::Authenticated(proof)).is_some()
    }

    /// Has it decided, and returns how many packets have come of that. A burst must then be [sent](Self::send_burst).
    #[inline]
    pub fn decide<R: Role>(&mut self, datapath: &mut Worker<R>, turn: Turn) -> u64 {
        let (arrival, before) = (self.arrival(turn), datapath.role.outputs());
        datapath.role.receive(self.origin, self.bytes, arrival, &mut datapath.uplink);
        if self.tail.is_some() && datapath.uplink.outbound.burst.is_none() {
            self.decide_tail(datapath, turn);
        }
        datapath.role.outputs() - before
    }

    /// Sends the whole burst, if the datapath has said where to.
    pub fn send_burst(&self, outbound: &mut Outbound) {
        let Some((burst, data)) = self.tail else { return };
        let head = &self.bytes[self.bytes.len() - burst.step()..];
        outbound.send_burst([head].iter().chain(data).copied());
    }

    /// Appends it to `copy`.
    pub fn keep(&self, copy: &mut Vec<u8>) -> Kept {
        let Self { origin, came, doubt, tail, .. } = *self;
        let (burst, data) = tail.unzip();
        copy.reserve_exact(self.bytes.len() + burst.map_or(0, |it| it.tail().bytes.into()));
        [&*self.bytes]
            .iter()
            .chain(data.unwrap_or_default())
            .for_each(|it| copy.extend_from_slice(it));
        Kept { origin, came, doubt, burst: burst.copied().map(Box::new) }
    }

    /// The head has not left with its tail, so each segment needs a verdict of its own.
    #[inline(never)]
    fn decide_tail<R: Role>(&self, datapath: &mut Worker<R>, turn: Turn) {
        let Self { origin, came, doubt, tail: Some((burst, data)), .. } = *self else { return };
        let prefix = self.bytes.len() - burst.head_len();
        let mut bytes = self.bytes[..prefix].to_vec();
        for (index, data) in (1..).zip(data) {
            bytes.truncate(prefix);
            burst.write_segment(index, data, &mut bytes);
            Packet { doubt, ..Packet::new(origin, &mut bytes, came) }.decide(datapath, turn);
        }
    }
}

impl Kept {
    /// Its wait for that `turn` is no backlog.
    pub fn delayed(
        delayed: meshgate_datapath::Delayed,
        turn: Duration,
        burst: Option<Box<Burst>>,
    ) -> Self {
        Self { origin: Origin::Delayed(delayed), came: turn, doubt: Duration::ZERO, burst }
    }

    pub fn is_burst(&self) -> bool {
        self.burst.is_some()
    }

    /// How many packets it stands for.
    pub fn count(&self) -> u64 {
        1 + self.burst.as_ref().map_or(0, |it| u64::from(it.tail().segments))
    }

    /// How long it will have waited by that turn.
    pub fn arrival(&self, Turn { worker, now }: Turn) -> Arrival {
        Arrival { worker, ..Arrival::after(now.saturating_sub(self.came), now) }
    }

    /// Gives `work` the packet of which that is the `copy`.
    pub fn as_packet<T>(&self, copy: &mut [u8], work: impl FnOnce(Packet) -> T) -> T {
        let (Self { origin, came, doubt, .. }, burst) = (self, self.burst.as_deref());
        let (head, data) =
            copy.split_at_mut(copy.len() - burst.map_or(0, |it| it.tail().bytes.into()));
        let data = burst.map(|it| Pieces::from_iter(data.chunks(it.step())));
        work(Packet {
            doubt: *doubt,
            tail: burst.zip(data.as_deref()),
            ..Packet::new(*origin, head, *came)
        })
    }
}

/// A wait that is only possible drops a packet, but does not count as a backlog otherwise.
pub fn longer_if_overdue(waited: Duration, doubt: Duration) -> Duration {
    Some(waited + doubt).filter(|it| *it > MAX_WAIT).unwrap_or(waited)
}
