//! How a host keeps a gateway's record of its NAT translations alive, and asks for it after a loss of state.

use std::net::SocketAddrV4;

use meshgate_model::{Generation, Id, Life, Version};
use meshgate_schema::Schema;

use super::Millis;
use crate::{
    packet::{Tuple, protocol},
    tunnel::PrivateSource,
};

/// Asks a gateway for its record of a port. From then on the gateway lets no earlier binding or
/// term of that port send a datagram, so the answer stays true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Query {
    /// Of the asker's binding.
    #[schema(1)]
    pub generation: Generation,
    /// Repeated in the answer, so that the answer to an earlier query is not taken for it.
    #[schema(2)]
    pub round: u64,
    /// The last flow that the asker already has.
    #[schema(3)]
    pub after: Option<TranslationKey>,
    /// It wants the flows of this life.
    #[schema(4)]
    pub life: Life,
    #[schema(5)]
    pub term: Id,
    #[schema(6)]
    pub scope: Scope,
    /// Always true. A gateway of release 0.4.0 would otherwise report flows that [lack ports](Translation::lacks_ports).
    #[schema(7)]
    pub reads_ports: bool,
}

/// So many queries fit into one message, and so do their reports if those list no flow.
pub const MAX_QUERIES: usize = 14;

/// What a query asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub enum Scope {
    /// Only this fences the port.
    #[default]
    #[schema(1)]
    Datagrams,
    /// The TCP handshakes that have not been seen to end.
    #[schema(2)]
    Handshakes,
    /// The source NAT ports of any life's datagrams.
    #[schema(3)]
    EarlierLives,
}

/// One page of a gateway's record of a port.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown, reserved(7, 9, 10, 11))]
pub struct Report {
    #[schema(1)]
    pub round: u64,
    /// The flow before the first on this page.
    #[schema(2)]
    pub after: Option<TranslationKey>,
    /// In the order of their keys.
    #[schema(3)]
    pub translations: Vec<Translation>,
    /// The record ends with this page.
    #[schema(4)]
    pub is_last: bool,
    /// No more pages follow without another query.
    #[schema(5)]
    pub pause: bool,
    /// For how much longer a flow that is missing from the record may be alive.
    #[schema(6)]
    pub incomplete_for: Millis,
    /// A digest of the gateways that this one knows. The asker must not have overlooked any.
    #[schema(8)]
    pub gateways: u64,
    /// This gateway answers [`Queries`](super::Message::Queries). Those before release 0.6.0 ignore them.
    #[schema(12)]
    pub reads_many: bool,
}

/// All the addresses of a translated flow. A socket that has had two translations has two keys, because
/// a gateway cannot be sure which is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(skip_unknown)]
pub struct TranslationKey {
    #[schema(1)]
    pub private: SocketAddrV4,
    #[schema(2)]
    pub public: SocketAddrV4,
    #[schema(3)]
    pub remote: SocketAddrV4,
    #[schema(4)]
    pub protocol: u8,
}

/// A translated flow of datagrams, or a TCP handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Translation {
    #[schema(1)]
    pub key: TranslationKey,
    #[schema(2)]
    pub kind: NatKind,
    /// The outside opened it.
    #[schema(3)]
    pub is_inbound: bool,
    /// The version of the tenant that allowed its last packet.
    #[schema(4)]
    pub version: Version,
    /// Its idle timeout at the time of that packet.
    #[schema(5)]
    pub idle_s: u16,
    /// The time since its last packet.
    #[schema(6)]
    pub age: Millis,
    /// Of the guest that it belongs to. A report leaves it out.
    #[schema(7)]
    pub life: Life,
    /// For TCP, the high half of its first sequence number.
    #[schema(8)]
    pub opening: u16,
}

impl Translation {
    /// As a gateway learns it from a packet that has been translated to `public`.
    pub fn seen(source: PrivateSource, public: Tuple, kind: NatKind, version: Version) -> Self {
        let mut private = source.address;
        if protocol::has_fixed_ports(public.protocol) {
            private.set_port(public.source_port);
        }
        Self {
            key: TranslationKey {
                private,
                public: SocketAddrV4::new(public.source, public.source_port),
                remote: SocketAddrV4::new(public.destination, public.destination_port),
                protocol: public.protocol,
            },
            kind,
            is_inbound: source.is_inbound,
            version,
            idle_s: source.idle_s,
            age: Millis::ZERO,
            life: Life::UNNAMED,
            opening: 0,
        }
    }

    /// Whether it is the flow without ports that release 0.4.0 records beside each of SCTP, DCCP or UDP-Lite.
    pub fn lacks_ports(&self) -> bool {
        let TranslationKey { public, remote, protocol, .. } = self.key;
        protocol::has_fixed_ports(protocol) && (public.port(), remote.port()) == (0, 0)
    }

    pub fn is_handshake(&self) -> bool {
        self.key.protocol == protocol::TCP
    }

    /// Until it is this old, its host cannot have let it expire and given the tuple another.
    pub fn idle_limit(&self) -> Millis {
        Millis::from_secs(self.idle_s.into())
    }
}

/// The piece of config that a translation relies on. It ends when that is taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub enum NatKind {
    /// SNAT to a port from one of the VM's ranges.
    #[schema(1)]
    Source = 1,
    /// A floating IP: SNAT on the way out, and DNAT on the way in.
    #[schema(2)]
    Floating = 2,
    /// DNAT by a port forward.
    #[schema(3)]
    Forward = 3,
    /// DNAT to a load balancer's member, and perhaps SNAT to its VIP.
    #[schema(1001, must_understand)]
    Balanced = 4,
}
