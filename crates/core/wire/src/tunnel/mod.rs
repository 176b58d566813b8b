//! What agents send each other over UDP: a header, then an encrypted payload.
//!
//! ```text
//!  0  format
//!  1  control bit, kind (3 bits), "outside key" bit, marks (3 bits)
//!  2  the numbers of the fleet's key and the tenant's (2 bits each), path (3 bits), "dated" bit
//!  3  salt (4 bytes), sequence (7), sender (6)
//! 20  one bit for "forwarded", and 31 of timestamps
//! 24  tenant, source port and generation, destination port and generation,
//!     the sender's version                                    (six big-endian u64)
//! 72  tag, over bytes 0 to 72 and the payload
//! 88  an Ethernet frame, a state message or a probe
//! ```
//!
//! The outside has no generation, so on the way to a gateway that word carries a [`PrivateSource`].
//! Such a frame's MAC addresses carry a [`Stamp`].
//!
//! Each pair of agents has its own key for each tenant. So a packet is worthless at any other host,
//! even one that has taken over the address. `docs/internals/tunnel.md` specifies all of it.
//!
//! | file | its job |
//! |---|---|
//! | `marks` | what the header's marks mean in each direction |
//! | `objection` | which version a packet needs at its receiver |
//! | `names` | which ports a replicated frame is for |
//! | `endpoint` | seals and opens an agent's packets, with all of the below |
//! | `burst` | lets a worker seal and open consecutive packets by itself |
//! | `paths` | which source port a packet leaves from |
//! | `shared`, `offers` | several packets in one datagram, and who may be sent one |
//! | `dealer` | what a relay gives each agent of a keyring |
//! | `keys` | how an agent gets from that to a packet's key |
//! | `escrow` | seals the keyrings that agents hand back after a restore |
//! | `cipher` | the AEAD |
//! | `peers` | which nonce a packet gets, and whether one is the first copy |
//! | `session`, `table` | what that keeps for each peer, and where |
//! | `sequence`, `holes` | sequences that are also times, and the replay windows |
//! | `dates`, `handshake` | the two proofs that a session is new |
//! | `timestamps` | round trips |

mod burst;
mod cipher;
mod dates;
mod dealer;
mod endpoint;
mod escrow;
mod handshake;
mod holes;
mod keys;
mod marks;
mod names;
mod objection;
mod offers;
mod paths;
mod peers;
mod sequence;
mod session;
#[cfg(test)]
mod session_tests;
mod shared;
mod stamp;
mod table;
mod timestamps;

use std::net::SocketAddrV4;

pub use burst::{Sealer, has_same_key, is_followed_by, open_with};
pub use dealer::{Dealer, for_gateways};
pub use endpoint::{Endpoint, Outgoing, Recipient};
pub use escrow::Escrow;
pub use handshake::Handshake;
pub use keys::{KeyId, PacketKey, PairKeys, TenantKeys};
pub use marks::{BetweenHosts, FromGateway, Marks, Notice, OpenedBy, ProbeOf};
use meshgate_model::{Generation, HostId, Id, TenantId, Version};
pub use names::Names;
pub use objection::{Advice, Objection};
pub use paths::{path_of, sender_of};
pub use peers::{Peers, Refusal, Reply};
pub use sequence::sequence_lead;
pub use shared::{SharedDatagram, packets_in};
pub use stamp::{Stamp, link_with_source, source_in};
pub use timestamps::{PathSample, Timestamps};

use crate::packet::{ETHERNET_BYTES, IPV4_BYTES, UDP_BYTES};

/// Raise it when the header, the cipher or the derivation of keys changes.
pub const TUNNEL_FORMAT: u8 = 4;

/// The bytes before the payload.
pub const HEADER_BYTES: usize = 88;

/// How much an IPv4 underlay's MTU must exceed a tenant network's, or the underlay fragments.
pub const OVERHEAD_BYTES: usize = IPV4_BYTES + UDP_BYTES + HEADER_BYTES + ETHERNET_BYTES;

/// The largest payload of one UDP datagram.
pub const MAX_PAYLOAD_BYTES: usize = u16::MAX as usize - IPV4_BYTES - UDP_BYTES - HEADER_BYTES;

/// The byte of the header with its control bit, and that bit. It is set unless the packet
/// [has a frame](Kind::has_frame), so a socket filter or a switch can tell the two apart.
pub const CONTROL_BIT: (usize, u8) = (1, 0x80);

/// Where the low halves are of the tenant and the source port, and of the tenant and the destination port.
/// A socket filter chooses the worker by those.
pub const SOURCE_KEY_AT: [usize; 2] = [WORDS_AT + 4, WORDS_AT + 12];
/// See [`SOURCE_KEY_AT`].
pub const DESTINATION_KEY_AT: [usize; 2] = [WORDS_AT + 4, WORDS_AT + 28];

/// How many values [`Header::path`] can have.
pub const PATHS: u8 = 8;

/// The path and the "dated" bit are one number, the *lane*. This is that of path 0 without a date.
const FIRST_LANE: u8 = 8;
const LANE: u8 = 0xf;

/// The first byte's top bits. Equipment that takes the port for Geneve's sees a version that it does not know.
const NOT_GENEVE: u8 = 0xc0;
const OUTSIDE_KEY: u8 = 1 << 3;
const MARKS: u8 = 0b111;
const FORWARDED: u32 = 1 << 31;
const SALT_AT: usize = 3;
const SEQUENCE_AT: usize = 7;
const SENDER_AT: usize = 14;
const TIMESTAMPS_AT: usize = 20;
const WORDS_AT: usize = 24;
const TAG_AT: usize = 72;

/// What a packet carries. On the wire it is a number of three bits. 7 is free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Kind {
    /// A tenant's Ethernet frame.
    #[default]
    Data,
    /// Connection state, between the hosts of a moving VM, or between a host and a gateway.
    State,
    /// "Are you in service?", to a gateway, as [`TenantId::FLEET`].
    Probe,
    /// "Yes", with the probe's payload. A gateway that is out of service stays silent.
    ProbeReply,
    /// A handshake without a payload. Nobody sends it, and it is ignored.
    Resync,
    /// Nothing but [`Timestamps`], for a peer whose echoes are missing or out of date.
    Timestamp,
    /// A tenant's Ethernet frame for the ports that it [names](Names). Nobody passes it on.
    Replicated,
    /// A [`Handshake`]. [`Peers::accept`] makes these, and does all that they ask.
    /// On the wire it is a resync with a payload.
    Handshake,
}

impl Kind {
    const ALL: [Self; 7] = [
        Self::Data,
        Self::State,
        Self::Probe,
        Self::ProbeReply,
        Self::Resync,
        Self::Timestamp,
        Self::Replicated,
    ];

    /// Whether it carries a tenant's frame.
    #[inline]
    pub fn has_frame(self) -> bool {
        matches!(self, Self::Data | Self::Replicated)
    }

    /// The top half of the second byte.
    fn to_bits(self) -> u8 {
        let number = if self == Self::Handshake { Self::Resync } else { self } as u8;
        number << 4 | if self.has_frame() { 0 } else { CONTROL_BIT.1 }
    }
}

/// One end of a packet's trip, as its sender knew it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct End {
    /// The VM's port.
    pub port: Id,
    /// The generation of that port's binding.
    pub generation: Generation,
}

impl End {
    /// The outside: the destination on the way to a gateway, and the source on the way from one.
    /// No port has this id, because it is the secret's.
    pub const OUTSIDE: Self = Self { port: Id::SECRET, generation: Generation::NONE };
}

/// What a gateway needs to record a translated flow that is not TCP, and cannot see in its packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrivateSource {
    /// The VM's own address and port.
    pub address: SocketAddrV4,
    /// The outside opened the flow.
    pub is_inbound: bool,
    /// The flow's idle timeout, in seconds.
    pub idle_s: u16,
}

impl PrivateSource {
    /// Address, port, one bit for "inbound" and 15 of timeout. It is never 0, which stands for none.
    fn to_word(self) -> u64 {
        let Self { address, is_inbound, idle_s } = self;
        let flags = u16::from(is_inbound) << 15 | idle_s.clamp(1, 0x7fff);
        u64::from(address.ip().to_bits()) << 32 | u64::from(address.port()) << 16 | u64::from(flags)
    }

    fn from_word(word: u64) -> Option<Self> {
        (word != 0).then(|| Self {
            address: SocketAddrV4::new(((word >> 32) as u32).into(), (word >> 16) as u16),
            is_inbound: word & 0x8000 != 0,
            idle_s: word as u16 & 0x7fff,
        })
    }
}

/// What the header says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Header {
    /// What the payload is.
    pub kind: Kind,
    /// Whether it has been passed on already, after which it is delivered or dropped.
    pub forwarded: bool,
    /// They must be of the direction that its kind and its ends give.
    pub marks: Marks,
    /// Only data for a port has one. A receiver finds it here, or in a trailer.
    pub objection: Option<Objection>,
    /// Whose it is.
    pub tenant: TenantId,
    /// Where it came from.
    pub source: End,
    /// Where it is going.
    pub destination: End,
    /// Where it came from before NAT. Only a packet for [`End::OUTSIDE`] can say so.
    pub private_source: Option<PrivateSource>,
    /// The agent that sealed it: the forwarder, if it was passed on.
    pub sender: HostId,
    /// The version of the tenant that decided the trip.
    pub version: Version,
    /// Which of its UDP ports the sender uses. [`Endpoint::seal`] clears it unless the receiver has been heard lately.
    pub path: u8,
    /// Its salt is a revision of the store, in the epoch of `version`. [`Endpoint::seal`] sets it.
    pub is_dated: bool,
    /// 56 bits that rise with each packet to this receiver, and with time. [`Endpoint::seal`] sets it.
    pub sequence: u64,
    /// From [`Peers::timestamps`], on [`Kind::Data`] and [`Kind::Timestamp`].
    pub timestamps: Timestamps,
}

/// Why a datagram is not obeyed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTunnel {
    /// It does not have the layout.
    #[error("not a Meshgate tunnel packet")]
    Malformed,
    /// Another release sent it.
    #[error("tunnel format {0}, and this release speaks {TUNNEL_FORMAT}; finish the upgrade")]
    Format(u8),
    /// It is forged, damaged, or meant for another host.
    #[error("the tunnel packet's tag is wrong")]
    Tag,
    /// This agent lacks the key.
    #[error("no key for this tunnel packet")]
    NoKey,
    /// The other agent has been retired.
    #[error("the other end of the tunnel has been retired")]
    Retired,
}

impl Header {
    /// Appends the datagram for `receiver` to `out`. Only an [`Endpoint`] sees to it that no
    /// `salt` and sequence are used twice under one key.
    pub fn seal(&self, key: &PacketKey, salt: u32, payload: &[u8], out: &mut Vec<u8>) {
        seal_with(&self.to_bytes(key, salt), key, out, |out| out.extend_from_slice(payload));
    }

    #[inline]
    fn objection_as_marks(&self) -> Option<u8> {
        self.objection.filter(|_| self.marks == Marks::None)?.to_marks()
    }

    #[inline]
    fn to_bytes(self, key: &PacketKey, salt: u32) -> [u8; TAG_AT] {
        debug_assert!(self.private_source.is_none() || self.destination == End::OUTSIDE);
        debug_assert!(self.path < PATHS);
        let marks = self.objection_as_marks().unwrap_or(self.marks.to_bits());
        debug_assert_eq!(
            Marks::from_bits(marks, self.kind, self.source, self.destination),
            self.marks
        );
        let KeyId { fleet, tenant, is_outside } = key.id;
        let mut bytes = [0; TAG_AT];
        bytes[0] = NOT_GENEVE | TUNNEL_FORMAT;
        bytes[1] = self.kind.to_bits() | if is_outside { OUTSIDE_KEY } else { 0 } | marks;
        bytes[2] =
            fleet << 6 | tenant << 4 | (self.path << 1 | u8::from(self.is_dated)) ^ FIRST_LANE;
        bytes[SALT_AT..SEQUENCE_AT].copy_from_slice(&salt.to_be_bytes());
        bytes[SEQUENCE_AT..SENDER_AT].copy_from_slice(&self.sequence.to_be_bytes()[1..]);
        let [a, b, c, _, _, d, e, f] = self.sender.0.to_be_bytes();
        bytes[SENDER_AT..TIMESTAMPS_AT].copy_from_slice(&[a, b, c, d, e, f]);
        let bits = if self.forwarded { FORWARDED } else { 0 } | self.timestamps.to_bits();
        bytes[TIMESTAMPS_AT..WORDS_AT].copy_from_slice(&bits.to_be_bytes());
        let words = [
            self.tenant.0,
            self.source.port.0,
            self.source.generation.0,
            self.destination.port.0,
            self.private_source.map_or(self.destination.generation.0, PrivateSource::to_word),
            self.version.0,
        ];
        bytes[WORDS_AT..].copy_from_slice(words.map(u64::to_be_bytes).as_flattened());
        bytes
    }
}

/// Appends a datagram to `out`, with the payload that `write` appends.
#[inline]
fn seal_with(
    header: &[u8; TAG_AT],
    key: &PacketKey,
    out: &mut Vec<u8>,
    write: impl FnOnce(&mut Vec<u8>),
) {
    out.extend_from_slice(header);
    let tag_at = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES - TAG_AT]);
    write(out);
    let (tag, payload) = out[tag_at..].split_at_mut(HEADER_BYTES - TAG_AT);
    tag.copy_from_slice(&key.cipher.encrypt(&nonce(header, key), header, payload));
}

/// The lane, the salt and the sequence. Both directions share a key, so it also says which this is.
fn nonce(header: &[u8; TAG_AT], key: &PacketKey) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[0] = u8::from(key.is_from_higher_id) << 4 | header[2] & LANE;
    nonce[1..].copy_from_slice(&header[SALT_AT..SENDER_AT]);
    nonce
}

/// Whether a datagram has the [`CONTROL_BIT`].
pub fn is_control(datagram: &[u8]) -> bool {
    datagram.get(CONTROL_BIT.0).is_some_and(|byte| byte & CONTROL_BIT.1 != 0)
}

/// The header of a well-formed datagram that nobody has vouched for yet.
#[derive(Clone, Copy, Debug)]
pub struct Sealed {
    claimed: Header,
    key: KeyId,
    salt: u32,
}

impl Sealed {
    /// Checks the layout.
    pub fn parse(datagram: &[u8]) -> Result<Self, BadTunnel> {
        let bytes = datagram.first_chunk::<HEADER_BYTES>().ok_or(BadTunnel::Malformed)?;
        match bytes[0].checked_sub(NOT_GENEVE).ok_or(BadTunnel::Malformed)? {
            TUNNEL_FORMAT => {}
            other => return Err(BadTunnel::Format(other)),
        }
        let kind = Kind::ALL.get(usize::from(bytes[1] >> 4 & 0b111));
        let kind =
            *kind.filter(|kind| bytes[1] & 0xf0 == kind.to_bits()).ok_or(BadTunnel::Malformed)?;
        let has_payload = datagram.len() > HEADER_BYTES;
        let kind = if kind == Kind::Resync && has_payload { Kind::Handshake } else { kind };
        let u64_at = |at: usize| u64::from_be_bytes(std::array::from_fn(|n| bytes[at + n]));
        let word = |index: usize| u64_at(WORDS_AT + 8 * index);
        let (sender, bits) = (u64_at(SENDER_AT) >> 16, (u64_at(TIMESTAMPS_AT) >> 32) as u32);
        let (destination, private_source) = match Id(word(3)) {
            port if port == End::OUTSIDE.port => (End::OUTSIDE, PrivateSource::from_word(word(4))),
            port => (End { port, generation: Generation(word(4)) }, None),
        };
        let source = End { port: Id(word(1)), generation: Generation(word(2)) };
        let claimed = Header {
            kind,
            forwarded: bits & FORWARDED != 0,
            marks: Marks::from_bits(bytes[1] & MARKS, kind, source, destination),
            objection: Objection::from_marks(bytes[1] & MARKS, kind, source),
            tenant: TenantId(word(0)),
            source,
            destination,
            private_source,
            sender: HostId(((sender / HostId::PER_EPOCH) << 40) | (sender % HostId::PER_EPOCH)),
            version: Version(word(5)),
            path: path_of(bytes),
            is_dated: bytes[2] & 1 == 1,
            sequence: u64_at(SEQUENCE_AT) >> 8,
            timestamps: Timestamps::from_bits(bits),
        };
        let is_outside = bytes[1] & OUTSIDE_KEY != 0;
        let key = KeyId { fleet: bytes[2] >> 6, tenant: bytes[2] >> 4 & 0b11, is_outside };
        Ok(Self { claimed, key, salt: (u64_at(SALT_AT) >> 32) as u32 })
    }

    /// What it says of itself. Good for finding the key, and for no decision.
    pub fn claimed(&self) -> &Header {
        &self.claimed
    }

    /// That of its session.
    pub fn salt(&self) -> u32 {
        self.salt
    }

    /// The key that it names.
    pub fn key(&self) -> KeyId {
        self.key
    }

    /// The header, if a holder of `key` sealed this very `datagram`, which is the one that was parsed.
    /// Its payload, from [`HEADER_BYTES`] on, is then in the clear. Otherwise that is spoilt.
    /// Pass the header to [`Peers::accept`] before acting on it.
    pub fn open(&self, key: &PacketKey, datagram: &mut [u8]) -> Result<Header, BadTunnel> {
        open_with(key, datagram).map(|()| self.claimed)
    }
}
