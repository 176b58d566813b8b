//! Socket addresses in the kernel's layout, at a fifth of the size of `sockaddr_storage`.

use std::net::{IpAddr, SocketAddr, SocketAddrV6};

/// A `sockaddr_in6`, or a `sockaddr_in`, whose address is where the other's flow label is.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct RawAddress {
    family: libc::sa_family_t,
    port: [u8; 2],
    v4: [u8; 4],
    v6: [u8; 16],
    scope: u32,
}

const _: () = assert!(size_of::<RawAddress>() == size_of::<libc::sockaddr_in6>());

impl RawAddress {
    pub const LENGTH: libc::socklen_t = size_of::<Self>() as libc::socklen_t;
}

impl From<SocketAddr> for RawAddress {
    fn from(address: SocketAddr) -> Self {
        let (family, v4, v6, scope) = match address {
            SocketAddr::V4(v4) => (libc::AF_INET, v4.ip().octets(), [0; 16], 0),
            SocketAddr::V6(v6) => (libc::AF_INET6, [0; 4], v6.ip().octets(), v6.scope_id()),
        };
        Self { family: family as _, port: address.port().to_be_bytes(), v4, v6, scope }
    }
}

impl From<RawAddress> for SocketAddr {
    fn from(raw: RawAddress) -> Self {
        let port = u16::from_be_bytes(raw.port);
        match libc::c_int::from(raw.family) {
            libc::AF_INET6 => SocketAddrV6::new(raw.v6.into(), port, 0, raw.scope).into(),
            _ => Self::new(IpAddr::from(raw.v4), port),
        }
    }
}
