//! VLAN tags (IEEE 802.1Q and 802.1ad). They stand between a frame's addresses and its type.

use super::EtherType;

/// A tag's type, and then its priority and its VLAN's number.
pub type Tag = [u8; 4];

pub(crate) const ADDRESS_BYTES: usize = 12;
const TYPES: [u16; 2] = [0x8100, 0x88a8];

/// Whether any switch or guest takes this type for a tag's. Some know two from before 802.1ad.
pub fn is_tag(EtherType(number): EtherType) -> bool {
    TYPES.contains(&number) || matches!(number, 0x9100 | 0x9200)
}

/// Outermost first.
#[inline]
fn tags(frame: &[u8]) -> impl Iterator<Item = &Tag> {
    let words = frame.get(ADDRESS_BYTES..).unwrap_or_default().as_chunks::<4>().0;
    words.iter().take_while(|&&[high, low, ..]| TYPES.contains(&u16::from_be_bytes([high, low])))
}

/// Whether it has no tag of either standard.
#[inline]
pub fn is_untagged(frame: &[u8]) -> bool {
    tags(frame).next().is_none()
}

/// What a frame carries behind all of its tags, and where that starts.
#[inline]
pub fn payload(frame: &[u8]) -> Option<(EtherType, usize)> {
    let at = ADDRESS_BYTES + size_of::<Tag>() * tags(frame).count();
    Some((EtherType(u16::from_be_bytes(*frame.get(at..)?.first_chunk()?)), at + 2))
}

/// Appends the frame to `out`, with this as its outermost tag.
pub fn push(frame: &[u8], tag: Tag, out: &mut Vec<u8>) {
    let (addresses, rest) = frame.split_at(frame.len().min(ADDRESS_BYTES));
    [addresses, &tag, rest].iter().for_each(|part| out.extend_from_slice(part));
}

/// The VLAN of the outermost tag. Zero without one.
pub fn number(frame: &[u8]) -> u16 {
    tags(frame).next().map_or(0, |&[.., high, low]| u16::from_be_bytes([high & 0xf, low]))
}

/// The same, unless that tag is 802.1ad's, whose VLANs are others than 802.1Q's.
pub fn customer_number(frame: &[u8]) -> u16 {
    if tags(frame).next().is_some_and(|it| it[..2] == tag(0)[..2]) { number(frame) } else { 0 }
}

/// The 802.1Q tag of a VLAN.
pub fn tag(number: u16) -> Tag {
    (u32::from(TYPES[0]) << 16 | u32::from(number)).to_be_bytes()
}

/// The frame without its outermost tag, if it has one.
pub fn pop(frame: &mut [u8]) -> &mut [u8] {
    let start = tags(frame).next().map_or(0, |tag| tag.len());
    if start > 0 {
        frame.copy_within(..ADDRESS_BYTES, start);
    }
    &mut frame[start..]
}

/// The frame without the outer tags of VLAN 0. Those give only a priority, and every receiver takes
/// the frame for one of the plain network.
#[inline]
pub fn without_priority_tags(frame: &mut [u8]) -> &mut [u8] {
    let count = tags(frame).take_while(|&&[.., high, low]| high & 0xf == 0 && low == 0).count();
    let start = size_of::<Tag>() * count;
    if count > 0 {
        frame.copy_within(..ADDRESS_BYTES, start);
    }
    &mut frame[start..]
}
