//! Tells a DNS query from other datagrams (RFC 1035, section 4.1).

use super::{Ip, Transport};

const PORT: u16 = 53;

/// In the header's third byte: the bit of a response, and the opcode, which is 0 for a standard query.
const KIND: u8 = 0xf8;

const LONGEST_LABEL: u8 = 63;

/// A question's type and class.
const QUESTION_END_BYTES: usize = 4;

impl Ip<&[u8]> {
    /// Whether it is a standard query over UDP, with one question.
    pub fn is_dns_query(&self) -> bool {
        self.transport() == Transport::Udp
            && self.key().destination_port == PORT
            && is_query(self.transport_payload())
    }
}

fn is_query(message: &[u8]) -> bool {
    // One question, no answer and no authority. Further records carry options and signatures.
    let [_, _, flags, _, 0, 1, 0, 0, 0, 0, 0, _, question @ ..] = message else { return false };
    let mut rest = question;
    while let [length @ 1..=LONGEST_LABEL, label @ ..] = rest {
        rest = label.get(usize::from(*length)..).unwrap_or_default();
    }
    flags & KIND == 0 && matches!(rest, [0, end @ ..] if end.len() >= QUESTION_END_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_standard_query_is_one() {
        let query = b"id\x01\x20\0\x01\0\0\0\0\0\0\x07example\x03org\0\0\x01\0\x01";
        assert!(is_query(query));
        assert!((0..query.len()).all(|length| !is_query(&query[..length])));
        // A response, an update, two questions, an answer, and a label that is a pointer.
        for (at, byte) in [(2, 0x81), (2, 0x28), (5, 2), (7, 1), (12, 0xc0)] {
            let mut other = *query;
            other[at] = byte;
            assert!(!is_query(&other), "{at}");
        }
    }
}
