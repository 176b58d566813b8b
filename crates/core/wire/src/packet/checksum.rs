//! The Internet checksum (RFC 1071), whole and incremental (RFC 1624).

use std::net::{IpAddr, Ipv4Addr};

/// A running one's complement sum.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sum(u64);

impl Sum {
    /// The sum of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self::default().bytes(bytes)
    }

    /// The same for an IPv4 header, whose few words are not worth a vector loop.
    #[inline]
    pub(super) fn of_header(header: &[u8]) -> Self {
        let (fixed, options) = header.split_at(super::IPV4_BYTES);
        let sum =
            Self(fixed.as_chunks().0.iter().map(|&word| u64::from(u32::from_be_bytes(word))).sum());
        if options.is_empty() { sum } else { sum.bytes(options) }
    }

    /// The pseudo-header that TCP, UDP and ICMPv6 checksums cover.
    #[inline]
    pub fn pseudo<A: Into<IpAddr>>(source: A, destination: A, protocol: u8, length: u16) -> Self {
        let of = |address: A| match address.into() {
            IpAddr::V4(address) => u64::from(address.to_bits()),
            IpAddr::V6(address) => Self::of(&address.octets()).0,
        };
        Self(of(source) + of(destination)).word(protocol.into()).word(length)
    }

    /// Adds bytes that start at an even offset.
    #[must_use]
    pub fn bytes(self, bytes: &[u8]) -> Self {
        // The sum is the same in either byte order, and native words let the compiler vectorise.
        let (blocks, rest) = bytes.as_chunks();
        let (words, rest) = rest.as_chunks::<4>();
        let last = std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0));
        let wide = |word: &[u8; 4]| u64::from(u32::from_ne_bytes(*word));
        let native = blocks.chunks(MAX_BLOCKS).map(sum_blocks).sum::<u64>()
            + words.iter().map(wide).sum::<u64>()
            + wide(&last);
        self.word(u16::from_be(Self(native).fold()))
    }

    /// Adds one word.
    #[must_use]
    pub fn word(self, word: u16) -> Self {
        Self(self.0 + u64::from(word))
    }

    /// Takes one word away and adds another.
    #[must_use]
    pub fn replace(self, old: u16, new: u16) -> Self {
        self.word(!old).word(new)
    }

    /// Takes one address away and adds another.
    #[must_use]
    pub fn replace_address(self, old: Ipv4Addr, new: Ipv4Addr) -> Self {
        Self(self.0 + u64::from(!old.to_bits()) + u64::from(new.to_bits()))
    }

    /// The sum in 16 bits.
    pub fn fold(self) -> u16 {
        let mut sum = self.0;
        while sum > 0xffff {
            sum = (sum & 0xffff) + (sum >> 16);
        }
        sum as u16
    }

    /// The value for a checksum field. Over bytes that include a right one, it is zero.
    pub fn checksum(self) -> u16 {
        !self.fold()
    }

    /// What `checksum` becomes when the bytes under it change by this much.
    pub fn applied_to(self, checksum: u16) -> u16 {
        self.word(!checksum).checksum()
    }
}

/// So that a sum of all their half words fits in 32 bits.
const MAX_BLOCKS: usize = 2_048;

/// Sums whole words, which may wrap, and their high halves, which do not. The low halves' sum follows from those.
/// That takes half the instructions of widening each word.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn sum_blocks(blocks: &[[u8; 64]]) -> u64 {
    let (mut whole, mut high) = (0_u32, 0_u32);
    for word in blocks.as_flattened().as_chunks().0 {
        let word = u32::from_ne_bytes(*word);
        (whole, high) = (whole.wrapping_add(word), high.wrapping_add(word >> 16));
    }
    u64::from(whole.wrapping_sub(high << 16)) + u64::from(high)
}

/// UDP keeps zero to mean "no checksum", and sends its other spelling instead.
pub fn never_zero(checksum: u16) -> u16 {
    if checksum == 0 { 0xffff } else { checksum }
}
