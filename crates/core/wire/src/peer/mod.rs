//! What agents tell each other: the payload of a [`Kind::State`](crate::tunnel::Kind::State) packet.
//!
//! The tunnel header authenticates a [`Message`] and names its port. Agents share no clock, so times travel as ages.
//! Each protocol has a file for the parts of its messages. Between themselves, gateways send a [`DetourMessage`] or a [`PeeringMessage`].
//! `docs/schema.proto` has the encoding.

#![allow(missing_docs, reason = "a field has a comment only where its name does not say enough")]

mod balancer;
mod detours;
mod gateway_health;
mod moves;
mod nat_record;
mod shared_limits;
mod time;

use std::net::IpAddr;

pub use balancer::*;
pub use detours::*;
pub use gateway_health::*;
use meshgate_model::{AddressClaim, Generation, HostRef, Id, Mac, Version};
use meshgate_schema::Schema;
pub use moves::*;
pub use nat_record::*;
pub use shared_limits::*;
pub use time::{FreshFor, Millis, Time};

use crate::tunnel::HEADER_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown, reserved(12, 35, 36))]
pub enum Message {
    /// From the new host to an earlier one: send me one of the port's tables.
    #[schema(1)]
    Pull(Pull),
    /// The answer. A pull may get many.
    #[schema(2)]
    Chunk(Box<Chunk>),
    /// From the new host to an earlier one: the binding of this generation has your flows.
    #[schema(3)]
    Done {
        #[schema(1)]
        generation: Generation,
        /// And the table of this run.
        #[schema(2)]
        taken: Option<u64>,
    },
    /// From a frozen host to the new one: a frame that the VM sent in this run before it left.
    #[schema(14)]
    InFlight(u64, Vec<u8>),
    /// The same from a run without a name.
    #[schema(4)]
    InFlightPacket(Vec<u8>),
    /// To the sender of a packet: its port is no longer here, as of the version in this message's header.
    #[schema(5)]
    Behind,
    /// To the sender of a packet: its version is below this agent's floor. Release 0.5.0 does not name that.
    #[schema(84)]
    BelowFloor {
        #[schema(1)]
        floor: Version,
    },
    /// To the host of a packet's receiver: answer with [`HasVersion`](Self::HasVersion).
    #[schema(95)]
    AskVersion,
    /// To an agent that has needed or asked for it, or to a gateway that may know better: this host has the one in this message's header.
    #[schema(85)]
    HasVersion,
    /// The answer, if that is older than the sender's and yet not below its floor. The packets that wait may pass.
    #[schema(86)]
    HasEnough,
    /// To anyone: the guest has completed the prepared move of this generation, although the store has
    /// yet to record that. A receiver takes the new host from its own config, never from the message.
    #[schema(6)]
    Moved {
        #[schema(1)]
        generation: Generation,
    },

    /// From a host that has lost state, to a gateway. This and the next four are about the gateways' record of NAT.
    #[schema(7)]
    Query(Query),
    /// The answer.
    #[schema(8)]
    Report(Report),
    /// To a gateway: only packets from the outside are keeping this flow alive, so keep it on record.
    /// The time is the host's, and comes back in the answer.
    #[schema(9)]
    Renew(Translation, Time),
    /// The answer.
    #[schema(10)]
    Renewed(Translation, Time),
    /// To a gateway that does not carry this flow, from a table with that term: record it too. It gets no answer.
    #[schema(26)]
    Keep {
        #[schema(1)]
        flow: Translation,
        #[schema(2)]
        term: Id,
    },

    /// To the host of a prepared binding, from one that sends to the port: has the guest come? It is
    /// answered with `Moved`, or not at all. The old host would say so too, but it may be dead.
    #[schema(11)]
    Locate,
    /// From a gateway, beside `Renewed`: all hosts together have opened this tenant's share of flows at
    /// forwarded ports, so open no more for a moment.
    #[schema(13)]
    Crowded,

    /// To a gateway, from the host of the binding of this generation. Its old host is silent, and so
    /// would pass on no packet from a gateway whose config is behind.
    #[schema(15)]
    BoundHere {
        #[schema(1)]
        generation: Generation,
    },
    /// To the port's other hosts, from one whose binding a restore has erased: it has a table that may be asked for.
    #[schema(27)]
    HasTable,
    /// To the port's host, from that of a VM which forwards these datagrams of the port's: do you translate them?
    #[schema(80)]
    AskTranslated {
        #[schema(1)]
        forwarder: Id,
        #[schema(2)]
        connection: Connection,
    },
    /// The only answer.
    #[schema(81)]
    Untranslated {
        #[schema(1)]
        connection: Connection,
    },

    /// To the sender of a packet that names a later generation than this, which the asker holds: has the port been elsewhere?
    #[schema(82)]
    AskStay {
        #[schema(1)]
        since: Generation,
    },
    /// The only answer: between the two, moves were only prepared and called off.
    #[schema(83)]
    Stayed {
        #[schema(1)]
        since: Generation,
        #[schema(2)]
        until: Generation,
    },

    /// To hosts and gateways: the port's guest has announced these virtual IPs.
    #[schema(16)]
    Claims {
        #[schema(1)]
        claims: Vec<AddressClaim>,
    },
    /// To the port's host: ask the guest whether it has this address.
    #[schema(17)]
    WhoHas {
        #[schema(1)]
        address: IpAddr,
    },
    /// The guest's answer. Or else, unasked, its announcement of an address that no config lists.
    #[schema(18)]
    Has {
        #[schema(1)]
        address: IpAddr,
        #[schema(2)]
        mac: Mac,
        #[schema(3)]
        is_announcement: bool,
    },
    /// The other answer: the host has asked its guest several times in vain.
    #[schema(19)]
    Lacks {
        #[schema(1)]
        address: IpAddr,
    },
    /// To a third host: the port's host does not answer `WhoHas`, so ask it too. A gateway is sent `WhoHas` itself.
    #[schema(28)]
    Witness {
        #[schema(1)]
        address: IpAddr,
    },
    /// A witness's answer: it has asked the port's host several times in vain.
    #[schema(25)]
    Unanswered {
        #[schema(1)]
        address: IpAddr,
    },
    /// Its other answer: that host has just said that its guest has the address.
    #[schema(29)]
    Answered {
        #[schema(1)]
        address: IpAddr,
    },

    /// To the host of a load balancer's member, from a host or gateway that has a connection for it. This and the
    /// rest are about load balancing.
    #[schema(30)]
    AskHealth {
        #[schema(1)]
        asker: HostRef,
        #[schema(2)]
        member: Id,
    },
    /// The answer.
    #[schema(31)]
    Health(Health),
    /// To the same host, from a chooser that has a packet of a connection which it does not know. It also carries claims.
    #[schema(32)]
    Seek(Box<Seek>),
    /// The answer. A host also sends it for a packet whose connection the member lacks.
    #[schema(33)]
    Sought {
        #[schema(1)]
        member: Id,
        #[schema(2)]
        connection: Connection,
        #[schema(3)]
        is_here: bool,
        #[schema(4)]
        evidence: Option<Box<Evidence>>,
    },
    /// To a chooser: send this flow of datagrams to that member.
    #[schema(34)]
    Carries {
        #[schema(1)]
        member: Id,
        #[schema(2)]
        connection: Connection,
        /// Without it, a gateway keeps any member that it knows.
        #[schema(3)]
        is_new: bool,
    },
    /// Between the hosts of two members, for a listener's connection limit.
    #[schema(37)]
    AskShare(Box<AskShare>),
    /// The answer.
    #[schema(38)]
    HeldShare(Box<HeldShare>),
    /// In place of `Health`: the member's first check is under way, and its connections should wait for that.
    #[schema(39)]
    Checking {
        #[schema(1)]
        member: Id,
    },

    /// To every gateway, from a host that carries packets under a shared limit.
    #[schema(65)]
    LimitUse(LimitUse),
    /// The answer.
    #[schema(66)]
    LimitShare(LimitId, u32),

    /// A [`Query`] for each of these ports of the header's tenant, up to [`MAX_QUERIES`].
    #[schema(90)]
    Queries {
        #[schema(1)]
        all: Vec<(Id, Query)>,
    },
    /// Those of their answers that list no flow. Each other is a `Report` of its own.
    #[schema(91)]
    Reports {
        #[schema(1)]
        all: Vec<(Id, Report)>,
    },

    /// One that a newer release has added. It is ignored.
    #[schema(unknown)]
    Unknown,
}

impl Message {
    /// What a 1,500-byte underlay has room for, after IPv6, UDP and the tunnel's own header.
    pub const MAX_BYTES: usize = 1_500 - 48 - HEADER_BYTES;

    pub fn encode(&self) -> Vec<u8> {
        meshgate_schema::Message::encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        meshgate_schema::Message::decode(bytes).ok()
    }
}

/// One line about the payload of a state message, for a trace. It counts flows, and does not list them.
pub fn describe(payload: &[u8]) -> String {
    match Message::decode(payload) {
        None => "a malformed state message".into(),
        Some(Message::Chunk(chunk)) => {
            let Chunk { runs, holding, slots, .. } = *chunk;
            format!("Chunk of {} runs in {slots:?}, {holding:?}", runs.len())
        }
        Some(Message::Report(report)) => {
            let count = report.translations.len();
            format!("{count} flows in {:?}", Report { translations: Vec::new(), ..report })
        }
        Some(Message::InFlightPacket(frame) | Message::InFlight(_, frame)) => {
            format!("InFlightPacket of {} bytes", frame.len())
        }
        Some(message) => format!("{message:?}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_release_may_add_messages_and_fields() {
        let field = |number| {
            let mut bytes = Vec::new();
            meshgate_schema::put_varint(number, 1, &mut bytes);
            bytes
        };
        let mut longer = Vec::new();
        meshgate_schema::put_delimited(3, &mut longer, |out| {
            out.extend([field(1), field(99)].concat())
        });
        assert_eq!(
            Message::decode(&longer),
            Some(Message::Done { generation: Generation(1), taken: None })
        );
        assert_eq!(Message::decode(&field(99)), Some(Message::Unknown));
        assert_eq!(Message::decode(&field(meshgate_schema::MUST_UNDERSTAND + 1)), None);
    }
}
