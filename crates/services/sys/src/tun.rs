//! TAP and TUN devices.
//!
//! Every read and write of a device starts with a [`VIRTIO_HEADER_BYTES`] `virtio_net_hdr`, which
//! lets the kernel hand over TCP in pieces of up to 64 KiB with their checksums left undone.

use std::{
    ffi::CString,
    fs::{File, OpenOptions},
    io, mem,
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
};

use socket2::{Domain, Protocol, Socket, Type};

use crate::check;

/// The bytes in front of each packet.
pub const VIRTIO_HEADER_BYTES: usize = 10;

/// What a device carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Ethernet frames.
    Tap,
    /// Bare IP packets.
    Tun,
}

/// Attaches to a device, making it if there is none. The device outlives the process, with its
/// addresses and routes, and the file does not block.
pub fn attach(name: &str, kind: Kind) -> io::Result<File> {
    let device = open(name, kind)?;
    set(&device, libc::TUNSETPERSIST, 1)?;
    Ok(device)
}

/// Attaches to a device that exists in this network namespace, or gives `None`.
pub fn attach_existing(name: &str, kind: Kind) -> io::Result<Option<File>> {
    let Some(before) = index(name) else { return Ok(None) };
    let device = open(name, kind)?;
    // If it went away meanwhile, `open` made another, which ends when this file is closed.
    Ok((index(name) == Some(before)).then_some(device))
}

/// Says whether the reader can finish checksums and split large TCP segments.
pub fn set_offloads(device: &File, on: bool) -> io::Result<()> {
    let offloads = if on { libc::TUN_F_CSUM | libc::TUN_F_TSO4 } else { 0 };
    set(device, libc::TUNSETOFFLOAD, offloads.into())
}

/// Deletes the device when the file is closed.
pub fn remove(device: &File) -> io::Result<()> {
    set(device, libc::TUNSETPERSIST, 0)
}

fn open(name: &str, kind: Kind) -> io::Result<File> {
    if name.is_empty() || name.len() >= libc::IFNAMSIZ {
        return Err(io::Error::other("a device's name has 1 to 15 characters"));
    }
    let mut options = OpenOptions::new();
    let device =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: `ifreq` is plain C data, for which zeros are valid.
    let mut request: libc::ifreq = unsafe { mem::zeroed() };
    for (to, from) in request.ifr_name.iter_mut().zip(name.bytes()) {
        *to = from as libc::c_char;
    }
    let kind = if kind == Kind::Tap { libc::IFF_TAP } else { libc::IFF_TUN };
    request.ifr_ifru.ifru_flags = (kind | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as libc::c_short;
    // SAFETY: this request reads and writes one `ifreq`, whose name ends in a zero.
    check(unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) })?;
    Ok(device)
}

fn set(device: &File, request: libc::Ioctl, value: libc::c_ulong) -> io::Result<()> {
    // SAFETY: the callers' requests take their argument by value.
    check(unsafe { libc::ioctl(device.as_raw_fd(), request, value) }).map(drop)
}

fn index(name: &str) -> Option<u32> {
    let name = CString::new(name).ok()?;
    // SAFETY: `name` ends in a zero and outlives the call.
    Some(unsafe { libc::if_nametoindex(name.as_ptr()) }).filter(|&index| index != 0)
}

/// A socket that becomes readable when a device of this network namespace comes, goes or changes.
pub fn link_events() -> io::Result<Socket> {
    let protocol = Protocol::from(libc::NETLINK_ROUTE);
    let socket = Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, Some(protocol))?;
    socket.set_nonblocking(true)?;
    // SAFETY: `sockaddr_nl` is plain C data, for which zeros are valid.
    let mut address: libc::sockaddr_nl = unsafe { mem::zeroed() };
    address.nl_family = libc::AF_NETLINK as libc::sa_family_t;
    address.nl_groups = libc::RTMGRP_LINK as u32;
    let length = size_of_val(&address) as libc::socklen_t;
    // SAFETY: the pointer and the length describe `address`, which outlives the call.
    check(unsafe { libc::bind(socket.as_raw_fd(), (&raw const address).cast(), length) })?;
    Ok(socket)
}
