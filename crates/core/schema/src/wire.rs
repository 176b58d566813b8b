//! The protobuf wire format: a run of fields, each a key and then a varint or counted bytes.

use std::num::NonZeroUsize;

use crate::Error;

const VARINT: u64 = 0;
const FIXED_64: u64 = 1;
const DELIMITED: u64 = 2;
const FIXED_32: u64 = 5;

/// A field's value, before its type is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Raw<'a> {
    /// A number, a flag or an enum.
    Varint(u64),
    /// A string, bytes or a message.
    Bytes(&'a [u8]),
}

impl<'a> Raw<'a> {
    /// The number, if it is one and fits in `T`.
    #[inline]
    pub fn number<T: TryFrom<u64>>(self) -> Result<T, Error> {
        match self {
            Self::Varint(number) => number.try_into().map_err(|_| Error::Damaged),
            Self::Bytes(_) => Err(Error::Damaged),
        }
    }

    /// The bytes, if it is not a number.
    #[inline]
    pub fn bytes(self) -> Result<&'a [u8], Error> {
        match self {
            Self::Bytes(bytes) => Ok(bytes),
            Self::Varint(_) => Err(Error::Damaged),
        }
    }
}

/// One field of a message.
#[derive(Clone, Copy, Debug)]
pub struct RawField<'a> {
    /// Its number in the message.
    pub number: u32,
    /// Its value.
    pub value: Raw<'a>,
    /// All of it, key included.
    pub encoded: &'a [u8],
}

/// Walks the fields of a message without decoding their values. It ends after an error.
#[derive(Clone, Debug)]
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Iterator for Fields<'a> {
    type Item = Result<RawField<'a>, Error>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let bytes = std::mem::take(&mut self.0);
        if bytes.is_empty() {
            return None;
        }
        let Some((number, value, rest)) = take_field(bytes) else {
            return Some(Err(Error::Damaged));
        };
        self.0 = rest;
        Some(Ok(RawField { number, value, encoded: &bytes[..bytes.len() - rest.len()] }))
    }
}

#[inline(always)]
fn take_field(bytes: &[u8]) -> Option<(u32, Raw<'_>, &[u8])> {
    let (key, rest) = take_varint(bytes)?;
    let number = u32::try_from(key >> 3).ok().filter(|&number| number != 0)?;
    let (length, rest) = match key & 7 {
        VARINT => return take_varint(rest).map(|(n, rest)| (number, Raw::Varint(n), rest)),
        DELIMITED => take_varint(rest)?,
        FIXED_64 => (8, rest),
        FIXED_32 => (4, rest),
        _ => return None,
    };
    let (value, rest) = rest.split_at_checked(length.try_into().ok()?)?;
    Some((number, Raw::Bytes(value), rest))
}

#[inline(always)]
fn take_varint(bytes: &[u8]) -> Option<(u64, &[u8])> {
    if let [byte @ ..0x80, rest @ ..] = bytes {
        return Some(((*byte).into(), rest));
    }
    take_long_varint(bytes).map(|(value, length)| (value, &bytes[length.get()..]))
}

/// The value and its length, which fit in two registers.
fn take_long_varint(bytes: &[u8]) -> Option<(u64, NonZeroUsize)> {
    let mut value = 0;
    for (index, &byte) in bytes.iter().take(10).enumerate() {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            // The tenth byte has room for one bit.
            return (index < 9 || byte < 2)
                .then(|| (value, NonZeroUsize::MIN.saturating_add(index)));
        }
    }
    None
}

fn put_bare_varint(mut value: u64, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Appends a field that is a number.
pub fn put_varint(number: u32, value: u64, out: &mut Vec<u8>) {
    put_bare_varint(u64::from(number) << 3 | VARINT, out);
    put_bare_varint(value, out);
}

/// Appends the start of a field of `length` bytes. The caller appends those.
pub fn put_key(number: u32, length: usize, out: &mut Vec<u8>) {
    put_bare_varint(u64::from(number) << 3 | DELIMITED, out);
    put_bare_varint(length as u64, out);
}

/// Appends a field whose bytes `fill` appends.
pub fn put_delimited(number: u32, out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    put_key(number, 0, out);
    let start = out.len();
    fill(out);
    let length = out.len() - start;
    // One byte was left for the length. A longer one moves the contents along.
    out[start - 1] = length as u8 & 0x7f;
    if length >= 0x80 {
        out[start - 1] |= 0x80;
        let mut more = Vec::new();
        put_bare_varint(length as u64 >> 7, &mut more);
        out.splice(start..start, more);
    }
}
