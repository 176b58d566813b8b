//! A *pack* holds many entries of a snapshot in a fraction of their bytes.
//!
//! Entries of one length are nearly always objects of one shape. So they are laid out as the rows of a table, which is
//! written column by column, each byte as a step from the one above. Most columns are then runs of zeros, which zstd removes.
//! No object is decoded, so fields that this release does not know come through as they are.
//!
//! ```text
//! pack   one zstd frame, which states its size, of any number of tables
//! table  the length of a row, and the number of rows, each a little-endian u32; then each column
//! ```

use std::collections::BTreeMap;

use meshgate_schema::{Fields, put_key};

/// That of [`EntryList::packs`](meshgate_wire::stream::EntryList::packs).
const FIELD: u32 = 2;

/// Higher ones gain little; see journal/packs.md.
const LEVEL: i32 = 1;

/// A pack that claims more is malformed. No tenant is as large.
const MAX_TABLE_BYTES: u64 = 256 << 20;

/// The field that stands for these entries, which come back in another order. It is never longer than they are.
pub(crate) fn pack(entries: &[&[u8]]) -> Vec<u8> {
    let mut by_length = BTreeMap::<_, Vec<_>>::new();
    entries.iter().for_each(|entry| by_length.entry(entry.len()).or_default().push(*entry));
    let mut tables = Vec::new();
    for (length, rows) in by_length {
        tables.extend([length, rows.len()].iter().flat_map(|it| (*it as u32).to_le_bytes()));
        let (start, zeros) = (tables.len(), vec![0; length]);
        tables.resize(start + length * rows.len(), 0);
        let mut above = &zeros[..];
        for (at, row) in rows.iter().enumerate() {
            let cells = tables[start..].iter_mut().skip(at).step_by(rows.len());
            for (cell, (byte, above)) in cells.zip(row.iter().zip(above)) {
                *cell = byte.wrapping_sub(*above);
            }
            above = row;
        }
    }
    let mut field = Vec::new();
    if let Ok(frame) = zstd::bulk::compress(&tables, LEVEL) {
        put_key(FIELD, frame.len(), &mut field);
        field.extend(frame);
    }
    let plain_bytes = entries.iter().map(|entry| entry.len()).sum();
    if (1..plain_bytes).contains(&field.len()) { field } else { entries.concat() }
}

pub(crate) fn has_packs(sent: &[u8]) -> bool {
    Fields(sent).flatten().any(|field| field.number == FIELD)
}

/// Appends what a relay `sent`, with each pack replaced by its entries. `None` if it is malformed.
pub(crate) fn unpack(sent: &[u8], out: &mut Vec<u8>) -> Option<()> {
    for field in Fields(sent) {
        let field = field.ok()?;
        if field.number == FIELD {
            let frame = field.value.bytes().ok()?;
            let size = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
            let tables = zstd::bulk::decompress(frame, size.min(MAX_TABLE_BYTES) as usize).ok()?;
            put_rows(&tables, out)?;
        } else {
            out.extend_from_slice(field.encoded);
        }
    }
    Some(())
}

fn put_rows(mut tables: &[u8], out: &mut Vec<u8>) -> Option<()> {
    while !tables.is_empty() {
        let mut number = || {
            let bytes = tables.split_off(..4)?.try_into().ok()?;
            Some(u32::from_le_bytes(bytes) as usize).filter(|it| *it > 0)
        };
        let (length, rows) = (number()?, number()?);
        let columns = tables.split_off(..length.checked_mul(rows)?)?;
        let mut row = vec![0_u8; length];
        for at in 0..rows {
            for (byte, column) in row.iter_mut().zip(columns.chunks_exact(rows)) {
                *byte = byte.wrapping_add(column[at]);
            }
            out.extend_from_slice(&row);
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn field(number: u32, body: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        put_key(number, body.len(), &mut bytes);
        [&bytes, body].concat()
    }

    fn sorted(entries: &[u8]) -> Vec<&[u8]> {
        let mut all = Vec::from_iter(Fields(entries).map(|it| it.unwrap().encoded));
        all.sort_unstable();
        all
    }

    proptest! {
        /// Their contents mean nothing to this release, as those of a later one may not.
        #[test]
        fn entries_come_back_byte_for_byte(bodies in vec(vec(prop_oneof![0..2_u8, 254..=255_u8], 0..40), 0..400)) {
            let entries = Vec::from_iter(bodies.iter().map(|body| field(1, body)));
            let (packed, plain) = (pack(&Vec::from_iter(entries.iter().map(|it| &it[..]))), entries.concat());
            prop_assert!(packed.len() <= plain.len() && (bodies.len() < 300 || has_packs(&packed)));
            let mut back = Vec::new();
            prop_assert_eq!(unpack(&packed, &mut back), Some(()));
            prop_assert_eq!(sorted(&back), sorted(&plain));
        }

        #[test]
        fn tables_of_any_bytes_give_no_more_than_they_hold(tables in vec(prop_oneof![4 => Just(0), 1 => any::<u8>(), 1 => 0..4_u8], 0..40)) {
            let mut out = Vec::new();
            let _ = unpack(&field(FIELD, &zstd::bulk::compress(&tables, 1).unwrap()), &mut out);
            prop_assert!(out.len() <= tables.len());
        }
    }

    #[test]
    fn a_pack_that_is_cut_short_is_malformed() {
        let packed = pack(&[&field(1, b"an entry")[..]; 50]);
        let frame = Fields(&packed).next().unwrap().unwrap().value.bytes().unwrap();
        for length in 0..frame.len() {
            assert_eq!(unpack(&field(FIELD, &frame[..length]), &mut Vec::new()), None);
        }
        assert_eq!(put_rows(&[2, 0, 0, 0, 2, 0, 0, 0, 1, 2, 3], &mut Vec::new()), None);
    }
}
