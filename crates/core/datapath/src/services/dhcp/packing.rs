//! Fits options into a reply of limited size.

use std::{cmp::Reverse, ops::Range};

use super::option::{END, OVERLOAD};

/// The header's fields `file` and `sname`, which may hold options instead (RFC 2131, 4.1), and their
/// bits in the option that says so.
const SPARE_FIELDS: [(Range<usize>, u8); 2] = [(108..236, 1), (44..108, 2)];
const OVERLOAD_BYTES: usize = 3;

/// How much a client needs an option, most first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Protocol,
    Basic,
    Routes,
    /// With its place in the client's list.
    Requested(usize),
    Unasked,
}

/// An option as it goes on the wire.
pub struct Offered {
    bytes: Vec<u8>,
    need: Need,
}

impl Offered {
    /// A long value is split (RFC 3396). An empty one is left out.
    pub fn new(code: u8, value: &[u8], need: Need) -> Self {
        let pieces = value.chunks(u8::MAX.into());
        let bytes = pieces.flat_map(|piece| [&[code, piece.len() as u8], piece].concat());
        Self { bytes: bytes.collect(), need }
    }
}

/// Appends to a `header` as many options as fit in a message of `max_bytes`, the most needed first.
/// No option is cut, or spread over two fields, which BusyBox's client would not join.
/// Returns how many that the client asked for were left out.
pub fn pack(header: &mut Vec<u8>, mut options: Vec<Offered>, max_bytes: usize) -> usize {
    let room = max_bytes - header.len();
    options.sort_by_key(|it| it.need);
    let (mut chosen, mut fields) = (Vec::new(), Fields::default());
    for option in &options {
        chosen.push(option);
        let overloaded = || (option.need != Need::Unasked).then(|| overload(&chosen, room))?;
        match plain(&chosen, room).or_else(overloaded) {
            Some(placed) => fields = placed,
            None => _ = chosen.pop(),
        }
    }
    let [main, spare @ ..] = fields;
    let mut used = 0;
    for (mut bytes, (field, bit)) in spare.into_iter().zip(SPARE_FIELDS) {
        if !bytes.is_empty() {
            bytes.push(END);
            header[field][..bytes.len()].copy_from_slice(&bytes);
            used |= bit;
        }
    }
    header.extend(main);
    if used != 0 {
        header.extend([OVERLOAD, 1, used]);
    }
    header.push(END);
    let is_asked = |it: &&Offered| it.need != Need::Unasked;
    options.iter().filter(is_asked).count() - chosen.into_iter().filter(is_asked).count()
}

/// What goes in `options`, `file` and `sname`. Each keeps a byte free for its end.
type Fields = [Vec<u8>; 3];

fn plain(options: &[&Offered], room: usize) -> Option<Fields> {
    let all = Vec::from_iter(options.iter().flat_map(|it| &it.bytes).copied());
    (all.len() < room).then(|| [all, Vec::new(), Vec::new()])
}

/// The basic options go first, so that a client which ignores the spare fields has those. Then each
/// other takes the first field with room, the longest first.
fn overload(options: &[&Offered], room: usize) -> Option<Fields> {
    let mut options = options.to_vec();
    options.sort_by_key(|it| (it.need > Need::Basic).then_some(Reverse(it.bytes.len())));
    let [file, sname] = SPARE_FIELDS.map(|(field, _)| field.len());
    let mut fields = Fields::default();
    for Offered { bytes, .. } in options {
        let mut rooms = fields.iter_mut().zip([room - OVERLOAD_BYTES, file, sname]);
        rooms.find(|(field, room)| field.len() + bytes.len() < *room)?.0.extend(bytes);
    }
    Some(fields)
}
