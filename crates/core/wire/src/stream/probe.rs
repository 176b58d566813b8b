//! The datagrams on a relay's UDP port, by which an agent finds a relay that works without paying
//! for a TLS handshake with each.
//!
//! They are not authenticated, so each is only a hint about where to connect. No answer is larger
//! than its question.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use meshgate_model::Revision;
use sha2::{Digest, Sha256};

const PROBE_MAGIC: [u8; 4] = *b"MGB2";
const CALL_MAGIC: [u8; 4] = *b"MGC1";
const ADDRESS_BYTES: usize = 18;

/// Stands for the name of a zone. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ZoneTag([u8; 8]);

impl ZoneTag {
    /// An empty name is no zone.
    pub fn of(name: &str) -> Self {
        let digest = Sha256::digest(name);
        digest.first_chunk().filter(|_| !name.is_empty()).copied().map(Self).unwrap_or_default()
    }
}

/// A question to a relay, or its reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayProbe {
    /// Chosen by the asker and echoed, to pair the two.
    pub nonce: u64,
    /// What the relay holds.
    pub revision: Revision,
    /// How long ago the store's leader last confirmed that.
    pub stale_ms: u32,
    /// It is being kept from its core.
    pub is_starved: bool,
    /// No API server hears its reports.
    pub lacks_api: bool,
    /// Many handshakes wait for it, and it is working them off.
    pub has_line: bool,
    /// In an agent's question: the other relay that it follows. It wants one [`RelayCall`] if that
    /// relay falls behind.
    pub follows: Option<SocketAddr>,
    /// In a reply: the relay's. It lies where a question has `follows`, with a port of 0, so release 0.4.0 ignores it.
    pub zone: ZoneTag,
}

impl RelayProbe {
    /// Only a question is answered, so that two relays cannot be set echoing at each other.
    pub fn is_question(&self) -> bool {
        self.revision == Revision::ZERO && self.stale_ms == 0
    }

    /// Whether the relay that gave this reply holds `revision`, and is fit to pass it on.
    pub fn can_serve(&self, revision: Revision) -> bool {
        self.revision >= revision && !self.is_starved
    }

    /// The datagram.
    pub fn encode(&self) -> Vec<u8> {
        let flags = [self.has_line, self.lacks_api, self.is_starved];
        let zone = || [&self.zone.0[..], &[0; ADDRESS_BYTES - size_of::<ZoneTag>()]].concat();
        [
            &PROBE_MAGIC[..],
            &self.nonce.to_le_bytes(),
            &self.revision.0.to_le_bytes(),
            &self.stale_ms.to_le_bytes(),
            &[flags.into_iter().fold(0, |byte, flag| byte << 1 | u8::from(flag))],
            &self.follows.map_or_else(zone, encode_address),
        ]
        .concat()
    }

    /// The inverse of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (nonce, rest) = bytes.strip_prefix(&PROBE_MAGIC)?.split_first_chunk()?;
        let (revision, rest) = rest.split_first_chunk()?;
        let (stale_ms, rest) = rest.split_first_chunk()?;
        let (flags, rest) = rest.split_first()?;
        let follows = Some(decode_address(rest)?).filter(|address| address.port() != 0);
        let zone = rest.first_chunk().filter(|_| follows.is_none()).copied().map(ZoneTag);
        Some(Self {
            nonce: u64::from_le_bytes(*nonce),
            revision: Revision(u64::from_le_bytes(*revision)),
            stale_ms: u32::from_le_bytes(*stale_ms),
            is_starved: flags & 1 != 0,
            lacks_api: flags & 2 != 0,
            has_line: flags & 4 != 0,
            follows,
            zone: zone.unwrap_or_default(),
        })
    }
}

/// From a relay to an agent that follows another: that one has fallen behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayCall {
    /// The relay that is behind.
    pub relay: SocketAddr,
    /// What it should have passed on by now.
    pub revision: Revision,
}

impl RelayCall {
    /// The datagram.
    pub fn encode(&self) -> Vec<u8> {
        [&CALL_MAGIC[..], &self.revision.0.to_le_bytes(), &encode_address(self.relay)].concat()
    }

    /// The inverse of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (revision, rest) = bytes.strip_prefix(&CALL_MAGIC)?.split_first_chunk()?;
        Some(Self {
            relay: decode_address(rest)?,
            revision: Revision(u64::from_le_bytes(*revision)),
        })
    }
}

fn encode_address(address: SocketAddr) -> Vec<u8> {
    let ip = match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    [&ip.octets()[..], &address.port().to_le_bytes()].concat()
}

fn decode_address(bytes: &[u8]) -> Option<SocketAddr> {
    let (ip, port) = bytes.split_first_chunk::<16>()?;
    let port = u16::from_le_bytes(port.try_into().ok()?);
    Some(SocketAddr::new(Ipv6Addr::from(*ip).to_canonical(), port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_families_survive_and_a_call_is_shorter_than_its_question() {
        for relay in ["10.0.0.1:9697", "[fd00::1]:9697"].map(|text| text.parse().unwrap()) {
            let question = RelayProbe { follows: Some(relay), ..RelayProbe::default() };
            let call = RelayCall { relay, revision: Revision(7) };
            assert_eq!(RelayProbe::decode(&question.encode()), Some(question));
            assert_eq!(RelayCall::decode(&call.encode()), Some(call));
            assert!(call.encode().len() <= question.encode().len());
        }
        let zone = ZoneTag::of("east");
        let reply = RelayProbe { is_starved: true, has_line: true, zone, ..RelayProbe::default() };
        assert_eq!(RelayProbe::decode(&reply.encode()), Some(reply));
    }
}
