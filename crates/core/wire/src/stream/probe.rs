//! How an agent finds a live relay without paying for a TLS handshake with each.
//!
//! It sends a probe to the UDP port with the relay's number, and the relay fills it in and sends
//! it back. The reply is only a hint about where to connect, and no larger than the question.

use meshgate_model::Revision;

const MAGIC: [u8; 4] = *b"MGB1";

/// A question or its reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayProbe {
    /// Chosen by the agent and echoed, to pair the two.
    pub nonce: u64,
    /// What the relay holds.
    pub revision: Revision,
    /// How long ago the store's leader last confirmed that.
    pub stale_ms: u32,
}

impl RelayProbe {
    /// Only a question is answered, so that two relays cannot be set echoing at each other.
    pub fn is_question(&self) -> bool {
        self.revision == Revision::ZERO && self.stale_ms == 0
    }

    /// The datagram.
    pub fn encode(&self) -> Vec<u8> {
        [
            &MAGIC[..],
            &self.nonce.to_le_bytes(),
            &self.revision.0.to_le_bytes(),
            &self.stale_ms.to_le_bytes(),
        ]
        .concat()
    }

    /// The inverse of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (nonce, rest) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
        let (revision, rest) = rest.split_first_chunk()?;
        Some(Self {
            nonce: u64::from_le_bytes(*nonce),
            revision: Revision(u64::from_le_bytes(*revision)),
            stale_ms: u32::from_le_bytes(rest.try_into().ok()?),
        })
    }
}
