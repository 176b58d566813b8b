//! The ports that one copy of a replicated frame is for.
//!
//! The sender names each port in one copy only. So no port gets a frame twice, wherever it moves and
//! whatever the receivers believe.
//!
//! The lowest id is the header's destination port. Each further one is given as its distance from the one
//! before, in 16 bits. The destination's generation has the number of distances and the first three.
//! The rest come before the frame.

use meshgate_model::{Generation, Id};

use super::End;

/// How many distances the header has room for.
const IN_HEADER: usize = 3;

/// The ports that a copy names, in rising order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Names(pub Vec<Id>);

impl Names {
    /// The most that one copy names.
    pub const MAX: usize = 256;

    /// Names as many of `ports`, which must rise, as fit the header and `room` bytes of `payload`.
    /// Returns the header's destination, and how many that is.
    pub fn write(
        ports: impl IntoIterator<Item = Id>,
        room: usize,
        payload: &mut Vec<u8>,
    ) -> (End, usize) {
        let mut ports = ports.into_iter().take(Self::MAX.min(1 + IN_HEADER + room / 2));
        let Some(first) = ports.next() else { return (End::default(), 0) };
        let (mut word, mut count, mut last) = (0, 0, first);
        for port in ports {
            let Ok(distance @ 1..) = u16::try_from(port.0.wrapping_sub(last.0)) else { break };
            (count, last) = (count + 1, port);
            match IN_HEADER.checked_sub(count) {
                Some(place) => word |= u64::from(distance) << (16 * place),
                None => payload.extend(distance.to_be_bytes()),
            }
        }
        (End { port: first, generation: Generation((count as u64) << 48 | word) }, count + 1)
    }

    /// Also returns where the frame starts. `None` if the names are cut short, too many, or do not rise.
    pub fn read(destination: End, payload: &[u8]) -> Option<(Self, usize)> {
        let word = destination.generation.0.to_be_bytes();
        let (count, in_header) = word.as_chunks().0.split_first()?;
        let count = Some(u16::from_be_bytes(*count).into()).filter(|&it| it < Self::MAX)?;
        let before_frame = payload.get(..2 * usize::saturating_sub(count, IN_HEADER))?;
        let (mut ports, mut last) = (vec![destination.port], destination.port.0);
        for distance in in_header.iter().chain(before_frame.as_chunks().0).take(count) {
            let distance = Some(u16::from_be_bytes(*distance)).filter(|&it| it > 0)?;
            last = last.checked_add(distance.into())?;
            ports.push(Id(last));
        }
        Some((Self(ports), before_frame.len()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::btree_set, prelude::*};

    use super::*;

    #[test]
    fn three_distances_fit_the_header_and_the_rest_precede_the_frame() {
        let mut payload = Vec::new();
        let (end, count) = Names::write([7, 8, 10, 266, 270, 275].map(Id), 2, &mut payload);
        assert_eq!((end.port, end.generation.0), (Id(7), 0x0004_0001_0002_0100));
        assert_eq!((count, &payload[..]), (5, &[0, 4][..]));
    }

    #[test]
    fn a_copy_that_names_a_port_twice_is_refused() {
        let end = End { port: Id(7), generation: Generation(0x0002_0001_0000_0000) };
        assert_eq!(Names::read(end, &[]), None);
    }

    proptest! {
        #[test]
        fn every_port_is_named_in_exactly_one_copy(
            ports in btree_set(1..2_000_000_u64, 1..600),
            room in 0..700_usize,
        ) {
            let (ports, mut read) = (Vec::from_iter(ports.into_iter().map(Id)), Vec::new());
            while read.len() < ports.len() {
                let mut payload = Vec::new();
                let (end, count) = Names::write(ports[read.len()..].iter().copied(), room, &mut payload);
                let (Names(names), start) = Names::read(end, &payload).unwrap();
                prop_assert!(start <= room && (names.len(), start) == (count, payload.len()));
                read.extend(names);
            }
            prop_assert_eq!(read, ports);
        }
    }
}
