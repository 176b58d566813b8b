//! The datagram between two switches: a header, and then each packet behind its length.

use meshgate_workload::Micros;

const HEADER_BYTES: usize = 24;
const LENGTH_BYTES: usize = 2;

/// What a bundle adds to a packet that is alone in it.
pub(super) const OVERHEAD_BYTES: usize = HEADER_BYTES + LENGTH_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    /// How many bundles its sender has sent to this machine, with this one.
    pub number: u64,
    /// On the sender's clock.
    pub sent: Micros,
    /// When the last bundle that the sender got was sent, plus the time since it came. 0 if none has.
    pub echo: Micros,
}

/// One that is being filled.
pub(super) struct Bundle(Vec<u8>);

impl Default for Bundle {
    fn default() -> Self {
        Self(vec![0; HEADER_BYTES])
    }
}

impl Bundle {
    pub fn bytes_with(&self, packet: &[u8]) -> usize {
        self.0.len() + LENGTH_BYTES + packet.len()
    }

    pub fn push(&mut self, packet: &[u8]) {
        self.0.extend((packet.len() as u16).to_be_bytes());
        self.0.extend_from_slice(packet);
    }

    /// Gives `send` the datagram, and starts the next.
    pub fn finish(&mut self, Header { number, sent, echo }: Header, send: impl FnOnce(&[u8])) {
        let header = [number, sent, echo].map(u64::to_be_bytes);
        self.0[..HEADER_BYTES].copy_from_slice(header.as_flattened());
        send(&self.0);
        self.0.truncate(HEADER_BYTES);
    }

    /// The packets end before one that is cut short.
    pub fn parse(datagram: &[u8]) -> Option<(Header, impl Iterator<Item = &[u8]>)> {
        let (header, mut rest) = datagram.split_at_checked(HEADER_BYTES)?;
        let [number, sent, echo] =
            std::array::from_fn(|nth| u64::from_be_bytes(header.as_chunks().0[nth]));
        let packets = std::iter::from_fn(move || {
            let (&length, after) = rest.split_first_chunk()?;
            let packet;
            (packet, rest) = after.split_at_checked(u16::from_be_bytes(length).into())?;
            Some(packet)
        });
        Some((Header { number, sent, echo }, packets))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_gives_back_its_whole_packets_in_order() {
        let (mut bundle, mut datagram) = (Bundle::default(), Vec::new());
        let (header, packets) =
            (Header { number: 1, sent: 2, echo: 3 }, [&b"first"[..], &[7; 300], b"last"]);
        packets.iter().for_each(|it| bundle.push(it));
        bundle.finish(header, |it| datagram = it.to_vec());
        let parse = |bytes| Bundle::parse(bytes).map(|(header, it)| (header, Vec::from_iter(it)));
        assert_eq!(parse(&datagram), Some((header, packets.to_vec())));
        assert_eq!(parse(&datagram[..datagram.len() - 1]), Some((header, packets[..2].to_vec())));
        assert_eq!(parse(&datagram[..HEADER_BYTES - 1]), None);
        assert_eq!(bundle.bytes_with(&[]), OVERHEAD_BYTES);
    }
}
