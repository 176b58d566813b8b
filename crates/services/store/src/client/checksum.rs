//! A checksum for each key, so that a damaged one is known without a second member.
//!
//! Release 0.1.0 refuses a record with a field that it does not know. But of a field that occurs more than
//! once, protobuf keeps the last. So the checksum goes first, under the number of an existing field, and
//! a zero under the same number cancels it:
//!
//! ```text
//! format, tag, CRC-32C as a varint of five bytes, tag, 0, the rest
//! ```
//!
//! It covers the key and the rest. What 0.1.0 wrote never repeats a field, and so has no checksum.
//!
//! That is for heads and records. Guards compare the bytes of the epoch key and of global keys, so each of
//! those has its checksum in a *companion*: the very next key, written in the same transaction. Release 0.1.0
//! skips that key, which is not UTF-8. When it writes the other, their revisions differ, and nothing is checked.
//!
//! Any key that 0.1.0 wrote is [later](super::sealing) given a *late companion*, which names the key's revision
//! after the checksum.

use bytes::Bytes;
use meshgate_model::{DecodeError, STORE_FORMAT, encode_stored};

use super::keys::{decode_head, decode_record};
use crate::etcd::kv::{KeyValue, Op, Range};

/// What a companion adds to its key.
const COMPANION: &[u8] = b"\0\xff";
/// The length of a late companion's value.
const LATE_BYTES: usize = 5 + 8;

/// The tags of `Head::version` and `Record::written`.
pub(super) const IN_HEAD: u8 = 1 << 3;
pub(super) const IN_RECORD: u8 = 3 << 3;

const MORE: u8 = 0x80;

/// `stored` begins with its format.
pub(super) fn seal(key: &[u8], tag: u8, stored: &[u8]) -> Vec<u8> {
    let (format, rest) = stored.split_at(1);
    [format, &[tag], &sum(key, rest), &[tag, 0], rest].concat()
}

/// Passes an entry that has no checksum.
pub(crate) fn verify(entry: &KeyValue) -> Result<(), DecodeError> {
    match own_checksum(entry) {
        Some((found, rest)) if *found != sum(&entry.key, rest) => Err(DecodeError::Damaged),
        _ => Ok(()),
    }
}

/// Whether an entry has a checksum of its own that holds. If it is a head, its count of puts must be its version's too.
pub(crate) fn proves_itself(entry: &KeyValue) -> bool {
    let is_counted = || decode_head(entry).is_ok_and(|it| it.0.version.number() == entry.puts);
    own_checksum(entry).is_some()
        && verify(entry).is_ok()
        && (entry.value[1] != IN_HEAD || is_counted())
}

/// Whether it is a head or a record just as release 0.1.0 would write it. Damage to a checksum leaves no such bytes.
pub(crate) fn is_of_first_release(entry: &KeyValue) -> bool {
    let head = decode_head(entry).map(|(it, token)| [&encode_stored(&it)[..], &token].concat());
    let record = decode_record(entry).map(|it| encode_stored(&it));
    [head, record].into_iter().flatten().any(|it| it == entry.value)
}

/// An entry's own checksum, and what it covers.
fn own_checksum(entry: &KeyValue) -> Option<(&[u8; 5], &[u8])> {
    let ([STORE_FORMAT, tag, found @ .., again, 0], rest) = entry.value.split_first_chunk::<9>()?
    else {
        return None;
    };
    let is_varint = found.iter().position(|&byte| byte < MORE) == Some(4);
    (is_varint && tag == again && [IN_HEAD, IN_RECORD].contains(tag)).then_some((found, rest))
}

/// The entries that no checksum covers. They come in the order of their keys.
pub(crate) fn unsealed(entries: &[KeyValue]) -> impl Iterator<Item = &KeyValue> {
    let next = entries.iter().skip(1).map(Some).chain([None]);
    let is_unsealed = |&(entry, next): &(&KeyValue, Option<&KeyValue>)| {
        accompanied(&entry.key).is_none()
            && own_checksum(entry).is_none()
            && next.and_then(|next| checksum_in(next, entry)).is_none()
    };
    entries.iter().zip(next).filter(is_unsealed).map(|(entry, _)| entry)
}

/// Its key and its value.
pub(super) fn late_companion(entry: &KeyValue) -> (Bytes, Vec<u8>) {
    let value = [&sum(&entry.key, &entry.value)[..], &entry.mod_revision.to_be_bytes()].concat();
    ([&entry.key[..], COMPANION].concat().into(), value)
}

pub(super) fn is_late(entry: &KeyValue) -> bool {
    accompanied(&entry.key).is_some() && entry.value.len() == LATE_BYTES
}

/// A companion's checksum, and the revision of the write that this is for.
pub(super) fn contents(companion: &KeyValue) -> (&[u8], u64) {
    match companion.value.split_last_chunk().filter(|_| is_late(companion)) {
        Some((sum, revision)) => (sum, u64::from_be_bytes(*revision)),
        None => (&companion.value, companion.mod_revision),
    }
}

/// The checksum that `next` has for the entry before it, if any.
fn checksum_in<'a>(next: &'a KeyValue, entry: &KeyValue) -> Option<&'a [u8]> {
    let are_a_pair = accompanied(&next.key).is_some() && accompanied(&entry.key).is_none();
    Some(contents(next)).filter(|&(_, at)| are_a_pair && at == entry.mod_revision).map(|it| it.0)
}

/// Puts or deletes a key and its companion.
pub(crate) fn write_both(key: Bytes, value: Option<&[u8]>) -> [Op; 2] {
    let companion = [&key[..], COMPANION].concat().into();
    let companion = Op::write(companion, value.map(|value| sum(&key, value).into()));
    [Op::write(key, value.map(Vec::from)), companion]
}

/// Reads a key and its companion.
pub(crate) fn read_both(key: Bytes) -> Range {
    Range { end: [&key[..], COMPANION, &[0]].concat().into(), ..Range::key(key) }
}

/// The key that this one is the companion of, if any.
pub(crate) fn accompanied(key: &[u8]) -> Option<&[u8]> {
    key.strip_suffix(COMPANION)
}

/// Checks entries against their companions. They come in the order of their keys, or of their transaction.
///
/// Names are not compared, so that a damaged name shows too: etcd orders a key by the name that it should have.
pub(crate) fn verify_companions<'a>(
    entries: impl Iterator<Item = &'a KeyValue> + Clone,
) -> Result<(), DecodeError> {
    let is_damaged = entries.clone().zip(entries.skip(1)).any(|(entry, next)| {
        checksum_in(next, entry).is_some_and(|found| found != sum(&entry.key, &entry.value))
    });
    if is_damaged { Err(DecodeError::Damaged) } else { Ok(()) }
}

fn sum(key: &[u8], rest: &[u8]) -> [u8; 5] {
    let crc = crc32c::crc32c_append(crc32c::crc32c(key), rest);
    let [a, b, c, d, last] = [0, 7, 14, 21, 28].map(|shift| (crc >> shift) as u8);
    // The last byte is never zero, as in the shortest form of a number.
    [a | MORE, b | MORE, c | MORE, d | MORE, last | 0x10]
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Head, Record, Version, decode_stored, encode_stored};

    use super::*;

    fn entry(key: &'static str, value: Vec<u8>) -> KeyValue {
        KeyValue { key: key.into(), value: value.into(), ..KeyValue::default() }
    }

    #[test]
    fn a_reader_that_knows_no_checksum_reads_the_same() {
        for version in [Version(0), Version(1 << 30)] {
            let head = Head { version, project: "p".into(), ..Head::default() };
            assert_eq!(
                decode_stored(&seal(b"k", IN_HEAD, &encode_stored(&head))),
                Ok(head.clone())
            );
            assert_eq!(verify(&entry("k", encode_stored(&head))), Ok(()));
            let record = Record { written: version, ..Record::default() };
            assert_eq!(decode_stored(&seal(b"k", IN_RECORD, &encode_stored(&record))), Ok(record));
        }
    }

    #[test]
    fn a_companion_counts_only_for_what_was_written_with_it() {
        let at = |mod_revision, entry| KeyValue { mod_revision, ..entry };
        let companion = |key: &str| KeyValue {
            key: [key.as_bytes(), COMPANION].concat().into(),
            value: sum(key.as_bytes(), b"v").to_vec().into(),
            ..KeyValue::default()
        };
        for (before, is_sound) in [
            (entry("k", "v".into()), true),
            (entry("k", "w".into()), false),
            (entry("j", "v".into()), false),
            // Release 0.1.0 has overwritten it, or deleted it.
            (at(1, entry("k", "w".into())), true),
            (companion("j"), true),
        ] {
            assert_eq!(verify_companions([before, companion("k")].iter()).is_ok(), is_sound);
        }
    }

    #[test]
    fn a_late_companion_counts_only_for_the_revision_that_it_names() {
        let old = |mod_revision, value: &str| KeyValue { mod_revision, ..entry("k", value.into()) };
        let (key, value) = late_companion(&old(3, "v"));
        let late = KeyValue { key, value: value.into(), mod_revision: 9, puts: 1 };
        for (before, is_sound, is_sealed) in
            [(old(3, "v"), true, true), (old(3, "w"), false, true), (old(12, "w"), true, false)]
        {
            let entries = [before, late.clone()];
            assert_eq!(verify_companions(entries.iter()).is_ok(), is_sound);
            assert_eq!(unsealed(&entries).next().is_none(), is_sealed);
        }
    }

    #[test]
    fn no_changed_bit_gives_another_record() {
        let record = Record { meta: b"a name".to_vec(), written: Version(7), object: None };
        let sealed = seal(b"k", IN_RECORD, &encode_stored(&record));
        assert_eq!(verify(&entry("k", sealed.clone())), Ok(()));
        assert!(verify(&entry("l", sealed.clone())).is_err());
        for bit in 0..sealed.len() * 8 {
            let mut value = sealed.clone();
            value[bit / 8] ^= 1 << (bit % 8);
            let read = verify(&entry("k", value.clone())).and_then(|()| decode_stored(&value));
            assert!(read.is_err() || read == Ok(record.clone()), "bit {bit}");
        }
    }
}
