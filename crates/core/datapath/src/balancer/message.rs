//! What a chooser and a member's host tell each other.

use std::net::SocketAddr;

use meshgate_model::{HostRef, Id, Mac};
use meshgate_schema::Schema;
use meshgate_wire::packet::{Ethernet, FlowKey, Tcp, TcpFlags, Transport};

use crate::{
    slab::Slot,
    time::{Millis, Time},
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

/// A VM whose host asks for its flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Client {
    #[schema(1)]
    pub port: Id,
    /// When its stay on that host began. It tells the answer from one for an earlier stay.
    #[schema(2)]
    pub stay: Time,
}

/// The flows of datagrams that a member has from one VM or the outside, in one part of its host's flow table.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Listed {
    #[schema(1)]
    pub member: Id,
    #[schema(2)]
    pub first: Slot,
    /// Where the next part begins, if there is one.
    #[schema(3)]
    pub next: Option<Slot>,
    #[schema(4)]
    pub connections: Vec<Connection>,
    #[schema(5)]
    pub client: Option<Client>,
}

impl Listed {
    /// So many of IPv6 fit in a message.
    pub const MAX_CONNECTIONS: usize = 23;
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
    /// The most that the asker will hold. Release 0.3.0 does not say.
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
}

/// A gateway's question whether a member has a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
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
}

impl Seek {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::migration::Message;

    #[test]
    fn the_longest_list_fits_in_a_message() {
        let end = "[ffff::ffff]:65535".parse().unwrap();
        let connections =
            vec![Connection { protocol: 255, client: end, service: end }; Listed::MAX_CONNECTIONS];
        let client = Some(Client { port: Id(u64::MAX), stay: Time(u64::MAX) });
        let listed = Listed {
            member: Id(u64::MAX),
            first: Slot::MAX,
            next: Some(Slot::MAX),
            connections,
            client,
        };
        assert!(Message::Listed(listed).encode().len() <= Message::MAX_BYTES);
    }
}
