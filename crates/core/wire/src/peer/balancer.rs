//! What a chooser and a member's host tell each other.

use std::net::SocketAddr;

use meshgate_model::{HostRef, Id, Mac, Version};
use meshgate_schema::Schema;

use super::Millis;
use crate::{
    packet::{Ethernet, FlowKey, Tcp, TcpFlags, Transport},
    tunnel::End,
};

/// No guest's unicast frame is for a MAC that begins like this.
const MEMBER_PREFIX: [u8; 4] = [0xff, 0, 0, 0];

/// The Ethernet header of a client's packet on its way to a member, or of a reply on its way to a gateway.
/// It has the member's id in place of the MAC addresses.
pub fn link_to(member: Id, key: &FlowKey) -> Ethernet {
    let ([a, b, c, d], [e, f, low @ ..]) = (MEMBER_PREFIX, member.0.to_be_bytes());
    Ethernet::ip(Mac(low), Mac([a, b, c, d, e, f]), key.destination)
}

/// Undoes [`link_to`].
#[inline]
pub fn member_named_by(link: Ethernet) -> Option<Id> {
    let ([prefix @ .., a, b], [c, d, e, f, g, h]) = (link.destination.0, link.source.0);
    (prefix == MEMBER_PREFIX).then(|| Id(u64::from_be_bytes([a, b, c, d, e, f, g, h])))
}

/// A monitor's verdict on a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Health {
    #[schema(1)]
    pub member: Id,
    #[schema(2)]
    pub is_healthy: bool,
    /// How long a chooser may go by it.
    #[schema(3)]
    pub lasts: Millis,
    /// How many of its pool's connections the member has, if the pool goes by that.
    #[schema(4)]
    pub open: u32,
}

/// The tuple of a client's packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Connection {
    #[schema(1)]
    protocol: u8,
    #[schema(2)]
    client: SocketAddr,
    #[schema(3)]
    service: SocketAddr,
}

impl From<FlowKey> for Connection {
    fn from(key: FlowKey) -> Self {
        Self {
            protocol: key.protocol,
            client: (key.source, key.source_port).into(),
            service: (key.destination, key.destination_port).into(),
        }
    }
}

impl Connection {
    pub fn key(self) -> FlowKey {
        FlowKey {
            protocol: self.protocol,
            source: self.client.ip(),
            source_port: self.client.port(),
            destination: self.service.ip(),
            destination_port: self.service.port(),
        }
    }
}

/// One member's question to another: how much of a listener's connection limit do you hold?
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct AskShare {
    #[schema(1)]
    pub asker: HostRef,
    #[schema(2)]
    pub listener: Id,
    /// The member that needs room.
    #[schema(3)]
    pub from: Id,
    #[schema(4)]
    pub to: Id,
    /// It tells the answer from one to an earlier count.
    #[schema(5)]
    pub nonce: u64,
    /// First give up what you do not use.
    #[schema(6)]
    pub reclaims: bool,
    /// The most that the asker will hold. A question without it gets no answer.
    #[schema(7)]
    pub claim: Option<u32>,
    /// Silent members of which the asker has heard nothing.
    #[schema(8)]
    pub unknown: Vec<Id>,
}

/// The answer.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct HeldShare {
    #[schema(1)]
    pub question: AskShare,
    #[schema(2)]
    pub open: u32,
    /// The most that it will have open before it has asked all others. It is at least `open`.
    #[schema(3)]
    pub held: u32,
    /// The most that each of the question's unknown members may hold, as far as this one knows.
    #[schema(4)]
    pub bounds: Vec<(Id, u32)>,
    /// The last version by which it has counted without the asker, if it remembers one.
    #[schema(5)]
    pub absent_at: Option<Version>,
}

/// The question whether a member has a connection.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Seek {
    #[schema(1)]
    pub asker: HostRef,
    #[schema(2)]
    pub member: Id,
    #[schema(3)]
    pub connection: Connection,
    /// Those of a client's segment. They tell its connection from an earlier one with the same tuple.
    #[schema(4)]
    pub sequence: Option<u32>,
    #[schema(5)]
    pub acknowledgement: Option<u32>,
    /// The port that a flow of datagrams comes from, unless it is from the outside.
    #[schema(6)]
    pub client: Option<Id>,
    /// If that is the claim of `member` itself, this is for a witness.
    #[schema(7)]
    pub claim: Option<Claiming>,
}

/// A member wants a lease on a flow of datagrams.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Claiming {
    #[schema(1)]
    pub member: Id,
    /// It tells the answer from one to an earlier claim.
    #[schema(2)]
    pub nonce: u64,
    /// That of its host's config.
    #[schema(3)]
    pub version: Version,
    /// It does not have the flow yet.
    #[schema(4)]
    pub is_new: bool,
    /// For a witness: has the monitor taken these out?
    #[schema(5)]
    pub suspects: Vec<Id>,
    /// For another member: give up your claim, and the flow too if it still has this [stamp](Held::stamp).
    #[schema(6)]
    pub evicts: Option<u32>,
}

/// A claim that an agent has heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Note {
    #[schema(1)]
    pub member: Id,
    #[schema(2)]
    pub version: Version,
    #[schema(3)]
    pub age: Millis,
}

/// A member's last lease on a flow that it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Held {
    /// It differs from that of the next.
    #[schema(1)]
    pub stamp: u32,
    #[schema(2)]
    pub age: Millis,
}

/// The answer to a claim, from a witness or another member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Evidence {
    #[schema(1)]
    pub nonce: u64,
    /// It has forgotten nothing of any flow that may be alive.
    #[schema(2)]
    pub is_whole: bool,
    #[schema(3)]
    pub notes: Vec<Note>,
    /// The last edit of the tenant's balancers that it has.
    #[schema(4)]
    pub edited: Version,
    /// From a witness: its verdict on each suspect that it has one on.
    #[schema(5)]
    pub are_out: Vec<(Id, bool)>,
    /// From a gateway: a digest of all that it knows.
    #[schema(6)]
    pub gateways: u64,
    /// From a member.
    #[schema(7)]
    pub held: Option<Held>,
    /// From a witness: it knows of no earlier claim to the flow.
    #[schema(8)]
    pub is_first: bool,
    /// From a member: that of its host's config.
    #[schema(9)]
    pub version: Version,
}

impl Evidence {
    /// Whether a "no" that has come with this answers a search, and is sure. So is one without any.
    pub fn is_final(evidence: Option<&Self>) -> bool {
        evidence.is_none_or(|it| it.is_whole && it.nonce == 0)
    }
}

impl Seek {
    /// For the flow of datagrams that comes from that port with that tuple.
    pub fn datagrams(asker: HostRef, member: Id, (client, tuple): (Id, FlowKey)) -> Self {
        let (connection, client) =
            (tuple.into(), Some(client).filter(|&it| it != End::OUTSIDE.port));
        Self {
            asker,
            member,
            connection,
            sequence: None,
            acknowledgement: None,
            client,
            claim: None,
        }
    }

    /// Undoes [`datagrams`](Self::datagrams).
    pub fn flow(&self) -> (Id, FlowKey) {
        (self.client.unwrap_or(End::OUTSIDE.port), self.connection.key())
    }

    /// As much of the client's packet as the question has.
    pub fn transport(&self) -> Transport {
        self.sequence.map_or(Transport::Other, |sequence| {
            Transport::Tcp(Tcp {
                flags: self.acknowledgement.map_or(TcpFlags(0), |_| TcpFlags::ACK),
                sequence,
                acknowledgement: self.acknowledgement.unwrap_or_default(),
                opening_clock: 0,
                header_len: 0,
                payload_len: 0,
            })
        })
    }
}
