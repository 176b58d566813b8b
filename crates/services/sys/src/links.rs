//! The kernel's news of the network devices in this namespace.

use std::{
    io::{self, ErrorKind, Read},
    mem,
    os::fd::{AsRawFd, RawFd},
};

use socket2::{Domain, Protocol, Socket, Type};

use crate::{
    check,
    tun::{bind, index},
};

/// From `linux/ethtool.h`.
const ETHTOOL_GSET: u32 = 0x1;
const ETHTOOL_GLINK: u32 = 0xa;

/// The size of an `ethtool_cmd`, which is the longer of their replies.
const ETHTOOL_WORDS: usize = 11;

/// A `nlmsghdr` and an `ifinfomsg`. The attributes that follow them are not needed.
const EVENT_BYTES: usize = 32;

/// One device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// Its interface index.
    pub ifindex: u32,
    /// Whether it is up and has carrier, which a TAP has while some program holds its file.
    pub carrier: bool,
}

/// What the kernel reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// A device came, changed or went. One that went has no carrier.
    Changed(Link),
    /// Some events were lost. [Query](Links::query) the devices that matter.
    Overflow,
}

/// A socket that becomes readable when a device comes, goes or changes.
#[derive(Debug)]
pub struct Links(Socket);

impl Links {
    /// Starts to listen.
    pub fn watch() -> io::Result<Self> {
        let protocol = Protocol::from(libc::NETLINK_ROUTE);
        let socket = Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, Some(protocol))?;
        socket.set_nonblocking(true)?;
        // SAFETY: `sockaddr_nl` is plain C data, for which zeros are valid.
        let mut address: libc::sockaddr_nl = unsafe { mem::zeroed() };
        address.nl_family = libc::AF_NETLINK as libc::sa_family_t;
        address.nl_groups = libc::RTMGRP_LINK as u32;
        bind(&socket, &address)?;
        Ok(Self(socket))
    }

    /// The next event, or `None` if there is no more for now.
    pub fn next_event(&self) -> Option<LinkEvent> {
        let (mut bytes, mut overflowed) = ([0; EVENT_BYTES], false);
        loop {
            match (&self.0).read(&mut bytes) {
                // The events that are still queued are older than those that were lost.
                Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => overflowed = true,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(_) => return overflowed.then_some(LinkEvent::Overflow),
                // Another family is a bridge's remark about one of its ports.
                Ok(EVENT_BYTES) if !overflowed && bytes[16] == libc::AF_UNSPEC as u8 => {
                    return Some(LinkEvent::Changed(parse(bytes)));
                }
                Ok(_) => {}
            }
        }
    }

    /// The device of this name, if there is one.
    pub fn query(&self, name: &str) -> Option<Link> {
        let ifindex = index(name)?;
        let mut value = [0; ETHTOOL_WORDS];
        value[0] = ETHTOOL_GLINK;
        let asked = ethtool(&self.0, name, &mut value);
        // A driver that cannot say is taken to have carrier, as the kernel does.
        Some(Link { ifindex, carrier: asked.is_err() || value[1] != 0 })
    }
}

impl AsRawFd for Links {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

/// The speed of the device of this name, if its driver knows it.
pub fn speed_mbit_s(name: &str) -> Option<u32> {
    let mut value = [0; ETHTOOL_WORDS];
    value[0] = ETHTOOL_GSET;
    ethtool(&Socket::new(Domain::UNIX, Type::DGRAM, None).ok()?, name, &mut value).ok()?;
    let first_half = |word: u32| {
        let [a, b, ..] = word.to_ne_bytes();
        u32::from(u16::from_ne_bytes([a, b]))
    };
    // These are `speed_hi` and `speed`.
    Some(first_half(value[7]) << 16 | first_half(value[3])).filter(|it| (1..u32::MAX).contains(it))
}

/// The first word of `value` must be one of the commands above.
fn ethtool(socket: &Socket, name: &str, value: &mut [u32; ETHTOOL_WORDS]) -> io::Result<usize> {
    // SAFETY: `ifreq` is plain C data, for which zeros are valid.
    let mut request: libc::ifreq = unsafe { mem::zeroed() };
    for (to, from) in request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(name.bytes()) {
        *to = from as libc::c_char;
    }
    request.ifr_ifru.ifru_data = value.as_mut_ptr().cast();
    // SAFETY: this reads one `ifreq`, whose name ends in a zero, and writes the command's reply to
    // `value`, which is long enough and outlives the call.
    check(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut request) })
}

fn parse(bytes: [u8; EVENT_BYTES]) -> Link {
    let word = |at: usize| u32::from_ne_bytes(std::array::from_fn(|i| bytes[at + i]));
    let (kind, ifindex, flags) = (u16::from_ne_bytes([bytes[4], bytes[5]]), word(20), word(24));
    Link { ifindex, carrier: kind == libc::RTM_NEWLINK && flags & libc::IFF_LOWER_UP as u32 != 0 }
}
