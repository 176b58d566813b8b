//! What agents send each other: Geneve (RFC 8926) with one option, then the payload.
//!
//! ```text
//!  0  Geneve: option length, flags, protocol, the tenant's low 24 bits as VNI
//!  8  option: class, type, length
//! 12  format, kind, marks, the tenant's high 40 bits
//! 20  one bit for "forwarded", and 31 of timestamps
//! 24  source port and generation, destination port and generation,
//!     sender, the sender's version, sequence             (seven big-endian u64)
//! 80  tag, over the receiver's id, bytes 0 to 80 and the payload
//! 88  an Ethernet frame, a state message or a probe
//! ```
//!
//! The outside has no generation, so on the way to a gateway that word carries a [`PrivateSource`].
//!
//! The tag is keyed by the tenant's [`Secret`], so only its hosts and the gateways can speak for
//! it. The receiver's id is covered but not sent: a packet is worthless at any other host, even
//! one that has taken over the address. [`Peers`] refuses a second copy.

mod peers;
mod tag;
mod timestamps;

use std::net::SocketAddrV4;

use meshgate_model::{Generation, HostId, Id, Secret, TenantId, Version};
pub use peers::Peers;
pub use timestamps::{PathSample, Timestamps};

use crate::packet::{ETHERNET_BYTES, IPV4_BYTES, UDP_BYTES};

/// Raise it when the header or the tag changes.
pub const TUNNEL_FORMAT: u8 = 3;

/// The bytes before the payload.
pub const HEADER_BYTES: usize = 88;

/// How much an IPv4 underlay's MTU must exceed a tenant network's, or the underlay fragments.
pub const OVERHEAD_BYTES: usize = IPV4_BYTES + UDP_BYTES + HEADER_BYTES + ETHERNET_BYTES;

/// The largest payload of one UDP datagram.
pub const MAX_PAYLOAD_BYTES: usize = u16::MAX as usize - IPV4_BYTES - UDP_BYTES - HEADER_BYTES;

/// The byte of Geneve's header with its control bit, and that bit. It is set unless the packet is
/// [`Kind::Data`], so a socket filter or a switch can tell the two apart.
pub const CONTROL_BIT: (usize, u8) = (1, 0x80);

const FORWARDED: u32 = 1 << 31;
const WORDS_AT: usize = 24;
const TAG_AT: usize = 80;

/// A class from the experimental range, and a type that a receiver must understand.
const OPTION: [u8; 4] = [0xff, 0x4d, 0x80, ((HEADER_BYTES - 12) / 4) as u8];

/// What a packet carries.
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
    /// "Go on from this sequence." [`Peers::accept`] makes these, and does all that they ask.
    Resync,
    /// Nothing but [`Timestamps`], for a peer whose echoes are missing or out of date.
    Timestamp,
}

impl Kind {
    const ALL: [Self; 6] =
        [Self::Data, Self::State, Self::Probe, Self::ProbeReply, Self::Resync, Self::Timestamp];

    /// Geneve's first four bytes. All but data has the control bit and an experimental protocol.
    fn geneve(self) -> [u8; 4] {
        let words = ((HEADER_BYTES - 8) / 4) as u8;
        if self == Self::Data { [words, 0x40, 0x65, 0x58] } else { [words, 0xc0, 0x88, 0xb5] }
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

/// What the option says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Header {
    /// What the payload is.
    pub kind: Kind,
    /// Whether it has been passed on already, after which it is delivered or dropped.
    pub forwarded: bool,
    /// Flags, such as [`Header::WITHDRAWN`].
    pub marks: u8,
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
    /// From [`Peers::next_sequence`].
    pub sequence: u64,
    /// From [`Peers::timestamps`], on [`Kind::Data`] and [`Kind::Timestamp`].
    pub timestamps: Timestamps,
}

/// Why a datagram is not obeyed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTunnel {
    /// It is not Geneve with Meshgate's option.
    #[error("not a Meshgate tunnel packet")]
    Malformed,
    /// Another release sent it.
    #[error("tunnel format {0}, and this release speaks {TUNNEL_FORMAT}; finish the upgrade")]
    Format(u8),
    /// It is forged, damaged, or meant for another host.
    #[error("the tunnel packet's tag is wrong")]
    Tag,
}

impl Header {
    /// A mark on a probe between gateways. Their ids are the ports of its source and its destination,
    /// and a host passes it on to the latter.
    pub const PEERING: u8 = 1;

    /// A mark on a gateway's data, or on a reply that nobody asked for: it is withdrawn, so use another.
    pub const WITHDRAWN: u8 = 2;

    /// The bytes to send to `receiver` in front of `payload`.
    pub fn seal(&self, secret: &Secret, receiver: HostId, payload: &[u8]) -> [u8; HEADER_BYTES] {
        debug_assert!(self.private_source.is_none() || self.destination == End::OUTSIDE);
        let mut bytes = [0; HEADER_BYTES];
        bytes[..4].copy_from_slice(&self.kind.geneve());
        let tenant = self.tenant.0.to_be_bytes();
        bytes[4..7].copy_from_slice(&tenant[5..]);
        bytes[8..12].copy_from_slice(&OPTION);
        bytes[12..15].copy_from_slice(&[TUNNEL_FORMAT, self.kind as u8, self.marks]);
        bytes[15..20].copy_from_slice(&tenant[..5]);
        let bits = if self.forwarded { FORWARDED } else { 0 } | self.timestamps.to_bits();
        bytes[20..WORDS_AT].copy_from_slice(&bits.to_be_bytes());
        let words = [
            self.source.port.0,
            self.source.generation.0,
            self.destination.port.0,
            self.private_source.map_or(self.destination.generation.0, PrivateSource::to_word),
            self.sender.0,
            self.version.0,
            self.sequence,
        ];
        bytes[WORDS_AT..TAG_AT].copy_from_slice(words.map(u64::to_be_bytes).as_flattened());
        let tag = tag::compute(secret, receiver, &bytes[..TAG_AT], payload);
        bytes[TAG_AT..].copy_from_slice(&tag.to_be_bytes());
        bytes
    }
}

/// Whether a datagram has the [`CONTROL_BIT`].
pub fn is_control(datagram: &[u8]) -> bool {
    datagram.get(CONTROL_BIT.0).is_some_and(|byte| byte & CONTROL_BIT.1 != 0)
}

/// A well-formed datagram that nobody has vouched for yet.
#[derive(Clone, Copy, Debug)]
pub struct Sealed<'a> {
    claimed: Header,
    bytes: &'a [u8; HEADER_BYTES],
    payload: &'a [u8],
}

impl<'a> Sealed<'a> {
    /// Checks the layout. The payload is the datagram from [`HEADER_BYTES`] on.
    pub fn parse(datagram: &'a [u8]) -> Result<Self, BadTunnel> {
        let (bytes, payload) =
            datagram.split_first_chunk::<HEADER_BYTES>().ok_or(BadTunnel::Malformed)?;
        if bytes[8..11] != OPTION[..3] {
            return Err(BadTunnel::Malformed);
        }
        if bytes[12] != TUNNEL_FORMAT {
            return Err(BadTunnel::Format(bytes[12]));
        }
        let kind = Kind::ALL.get(usize::from(bytes[13]));
        let kind = *kind.filter(|kind| bytes[..4] == kind.geneve()).ok_or(BadTunnel::Malformed)?;
        let word = |index: usize| word(bytes, WORDS_AT + 8 * index);
        let tenant = [15, 16, 17, 18, 19, 4, 5, 6].map(|at| bytes[at]);
        let bits = u32::from_be_bytes([20, 21, 22, 23].map(|at| bytes[at]));
        let (destination, private_source) = match Id(word(2)) {
            port if port == End::OUTSIDE.port => (End::OUTSIDE, PrivateSource::from_word(word(3))),
            port => (End { port, generation: Generation(word(3)) }, None),
        };
        let claimed = Header {
            kind,
            forwarded: bits & FORWARDED != 0,
            marks: bytes[14],
            tenant: TenantId(u64::from_be_bytes(tenant)),
            source: End { port: Id(word(0)), generation: Generation(word(1)) },
            destination,
            private_source,
            sender: HostId(word(4)),
            version: Version(word(5)),
            sequence: word(6),
            timestamps: Timestamps::from_bits(bits),
        };
        Ok(Self { claimed, bytes, payload })
    }

    /// What it says of itself. Good for finding the secret, and for no decision.
    pub fn claimed(&self) -> &Header {
        &self.claimed
    }

    /// What follows the header.
    pub fn payload(&self) -> &'a [u8] {
        self.payload
    }

    /// The header, if a holder of `secret` sealed these very bytes for `receiver`.
    /// Pass it to [`Peers::accept`] before acting on it.
    pub fn verify(&self, secret: &Secret, receiver: HostId) -> Result<Header, BadTunnel> {
        let expected = tag::compute(secret, receiver, &self.bytes[..TAG_AT], self.payload);
        // One machine word, so the comparison takes the same time wherever they differ.
        if expected == word(self.bytes, TAG_AT) { Ok(self.claimed) } else { Err(BadTunnel::Tag) }
    }
}

fn word(bytes: &[u8; HEADER_BYTES], at: usize) -> u64 {
    u64::from_be_bytes(bytes.as_chunks().0[at / 8])
}
