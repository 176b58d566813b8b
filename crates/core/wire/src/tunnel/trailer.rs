//! Two bytes after an IP packet that may open a flow: how many versions before the header's its sender last
//! saw a permission taken away.
//!
//! The tunnel header is full. To earlier releases these bytes are an Ethernet frame's padding.

use meshgate_model::Version;

/// What a sender knows of the last change that took a permission away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trailer(u16);

impl Trailer {
    /// For an IP packet of that `length`, unless it would no longer fit the `mtu`. A distance that is too long
    /// makes the change look later, which is safe.
    #[inline]
    pub fn new((version, revoked): (Version, Version), length: usize, mtu: u16) -> Option<Self> {
        let distance = version.0.saturating_sub(revoked.0).try_into().unwrap_or(u16::MAX);
        (length + size_of::<Self>() <= mtu.into()).then_some(Self(distance))
    }

    /// Reads what [`to_bytes`](Self::to_bytes) has written.
    pub fn from_bytes(bytes: [u8; 2]) -> Self {
        Self(u16::from_be_bytes(bytes))
    }

    /// What follows the IP packet.
    pub fn to_bytes(self) -> [u8; 2] {
        self.0.to_be_bytes()
    }

    /// That change's version, if the header has this one. By the default, it is the header's own.
    pub fn revoked(self, version: Version) -> Version {
        Version(version.0.saturating_sub(self.0.into()))
    }
}
