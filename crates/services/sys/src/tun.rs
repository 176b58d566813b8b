//! Network devices as files that do not block.
//!
//! Every read and write starts with a `virtio_net_hdr`, which lets the kernel hand over TCP in
//! pieces of up to 64 KiB with their checksums left undone.

use std::{
    ffi::CString,
    fs::{File, OpenOptions},
    io::{self, IoSlice},
    mem,
    net::Ipv4Addr,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::OpenOptionsExt,
    },
    ptr,
};

use smallvec::SmallVec;
use socket2::{Domain, SockRef, Socket, Type};

use crate::{
    check,
    options::{set_buffers, set_option},
    packet_ring::step,
    udp::enable_timestamps,
};

/// From `linux/if_packet.h`.
const PACKET_VNET_HDR: i32 = 15;
const PACKET_IGNORE_OUTGOING: i32 = 23;

/// About what a TAP's own queue holds.
pub(crate) const LINK_BUFFER_BYTES: usize = 4 << 20;

/// The queue of a device that [`attach`] opens. All tenants share it, and in a flood the kernel's 500
/// packets would overflow between two reads.
const QUEUE_PACKETS: libc::c_int = 8_192;

/// The size of a `virtio_net_hdr`.
pub const HEADER_BYTES: usize = 10;

/// What a device carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Ethernet frames.
    Tap,
    /// Bare IP packets.
    Tun,
    /// The same, where each file that attaches is one more queue, and the kernel spreads flows over those.
    MultiQueueTun,
}

/// Attaches to a device, making it if there is none. The device outlives the process, with its
/// addresses and routes.
pub fn attach(name: &str, kind: Kind) -> io::Result<File> {
    let device = open(name, kind)?;
    set(&device, libc::TUNSETPERSIST, 1)?;
    let mut request = request_for(name);
    request.ifr_ifru.ifru_metric = QUEUE_PACKETS;
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    // It fails without CAP_NET_ADMIN, on a device that was made for this user. That one keeps its length.
    // SAFETY: this request reads one `ifreq`, whose name ends in a zero.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFTXQLEN as _, &raw const request) };
    Ok(device)
}

/// Lets a device take packets of that length.
pub fn set_mtu(name: &str, mtu: u16) -> io::Result<()> {
    let mut request = request_for(name);
    request.ifr_ifru.ifru_mtu = mtu.into();
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    // SAFETY: this request reads one `ifreq`, whose name ends in a zero.
    check(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFMTU as _, &raw const request) })
        .map(drop)
}

/// Makes a TUN device that the kernel deletes, with its routes, when the process ends.
pub fn make_transient(name: &str) -> io::Result<File> {
    open(name, Kind::Tun)
}

/// Moves the calling thread into a new network namespace, whose only way out is the TUN device that it gives.
/// That has this address and netmask. No read is longer than its header and `mtu`.
pub fn isolate(
    (address, netmask): (Ipv4Addr, Ipv4Addr),
    mtu: u32,
    queue_packets: u32,
) -> io::Result<File> {
    const NAME: &str = "uplink";
    // SAFETY: it takes no pointer, and with this flag leaves the files that threads share alone.
    check(unsafe { libc::unshare(libc::CLONE_NEWNET) })?;
    let (device, socket) = (make_transient(NAME)?, Socket::new(Domain::IPV4, Type::DGRAM, None)?);
    set(&device, libc::TUNSETOFFLOAD, libc::TUN_F_CSUM.into())?;
    let configure = |name, command, ifr_ifru| {
        let request = libc::ifreq { ifr_ifru, ..request_for(name) };
        // SAFETY: each command below reads one `ifreq`, whose name ends in a zero, and only the field that is set for it.
        check(unsafe { libc::ioctl(socket.as_raw_fd(), command as _, &raw const request) })
    };
    let zeros = request_for(NAME).ifr_ifru;
    let [mut number, mut up, mut ipv4] = [zeros; 3];
    for (command, value) in [(libc::SIOCSIFMTU, mtu), (libc::SIOCSIFTXQLEN, queue_packets)] {
        number.ifru_metric = value.cast_signed();
        configure(NAME, command, number)?;
    }
    for (command, value) in [(libc::SIOCSIFADDR, address), (libc::SIOCSIFNETMASK, netmask)] {
        let mut sa_data = [0; 14];
        sa_data[2..6].copy_from_slice(&value.octets().map(|it| it as libc::c_char));
        ipv4.ifru_addr = libc::sockaddr { sa_family: libc::AF_INET as _, sa_data };
        configure(NAME, command, ipv4)?;
    }
    up.ifru_flags = libc::IFF_UP as _;
    configure("lo", libc::SIOCSIFFLAGS, up)?;
    configure(NAME, libc::SIOCSIFFLAGS, up).map(|_| device)
}

/// Attaches to a device that exists in this network namespace, or gives `None`.
pub fn attach_existing(name: &str, kind: Kind) -> io::Result<Option<File>> {
    let Some(before) = index(name) else { return Ok(None) };
    let device = open(name, kind)?;
    // If it went away meanwhile, `open` made another, which ends when this file is closed.
    Ok((index(name) == Some(before)).then_some(device))
}

/// Attaches to the kernel's side of any Ethernet device: a TAP whose file a hypervisor holds, or
/// one end of a veth pair. Reads give what arrives on it. `None` if there is no such device, or if it
/// is down: a socket on that fails at once, and closing one blocks for tens of milliseconds.
pub fn attach_link(name: &str) -> io::Result<Option<File>> {
    let Some(index) = index(name).filter(|_| is_up(name)) else { return Ok(None) };
    // With no protocol yet, it queues nothing from other devices before it is bound.
    let socket = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?;
    set_option(&socket, libc::SOL_PACKET, PACKET_VNET_HDR, 1)?;
    set_option(&socket, libc::SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)?;
    // The kernel takes a frame's outer VLAN tag off, and tells of it only this way.
    set_option(&socket, libc::SOL_PACKET, libc::PACKET_AUXDATA, 1)?;
    enable_timestamps(&socket)?;
    set_buffers(&socket, LINK_BUFFER_BYTES)?;
    // SAFETY: `sockaddr_ll` is plain C data, for which zeros are valid.
    let mut address: libc::sockaddr_ll = unsafe { mem::zeroed() };
    address.sll_family = libc::AF_PACKET as libc::sa_family_t;
    address.sll_protocol = (libc::ETH_P_ALL as u16).to_be();
    address.sll_ifindex = index as libc::c_int;
    bind(&socket, &address)?;
    Ok(Some(OwnedFd::from(socket).into()))
}

/// As [`attach_link`], for a device on a physical network. Reads give the frames for every MAC but the device's own,
/// so the host's own traffic costs nothing. The device is promiscuous for as long as the socket is open.
pub fn attach_promiscuous(name: &str) -> io::Result<Option<File>> {
    let Some((link, index)) = attach_link(name)?.zip(index(name)) else { return Ok(None) };
    SockRef::from(&link).attach_filter(&[
        step(libc::BPF_LD | libc::BPF_ABS, 0, 0, (libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE) as u32),
        step(libc::BPF_JMP | libc::BPF_JEQ, 1, 0, libc::PACKET_HOST.into()),
        step(libc::BPF_RET, 0, 0, u32::MAX),
        step(libc::BPF_RET, 0, 0, 0),
    ])?;
    let membership = libc::packet_mreq {
        mr_ifindex: index as libc::c_int,
        mr_type: libc::PACKET_MR_PROMISC as u16,
        mr_alen: 0,
        mr_address: [0; 8],
    };
    crate::options::set_value(&link, libc::SOL_PACKET, libc::PACKET_ADD_MEMBERSHIP, &membership)?;
    Ok(Some(link))
}

/// Whether the next frame on a socket of [`attach_link`] has an offload that a virtio header cannot express.
/// An ordinary read would drop it.
pub fn is_next_inexpressible(link: &File) -> io::Result<bool> {
    let peek = || SockRef::from(link).peek(&mut [mem::MaybeUninit::uninit(); 64]);
    // The first error may be left over from the end of a batch.
    let again = |error: io::Error| match error.kind() {
        io::ErrorKind::InvalidInput => peek(),
        _ => Err(error),
    };
    match peek().or_else(again) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(true),
        result => result.map(|_| false),
    }
}

/// How many frames a socket of [`attach_link`] has had no room for since the last call.
pub fn take_overflows(link: &File) -> io::Result<u32> {
    // SAFETY: `tpacket_stats` is plain C data, for which zeros are valid.
    let mut stats: libc::tpacket_stats = unsafe { mem::zeroed() };
    let mut length = size_of_val(&stats) as libc::socklen_t;
    let (fd, value) = (link.as_raw_fd(), (&raw mut stats).cast());
    // SAFETY: the kernel writes at most `length` bytes to `stats`.
    check(unsafe {
        libc::getsockopt(fd, libc::SOL_PACKET, libc::PACKET_STATISTICS, value, &raw mut length)
    })?;
    Ok(stats.tp_drops)
}

/// Writes each of these frames to a socket of [`attach_link`], and returns how many the device has refused.
pub fn send_each(link: &File, frames: &[IoSlice<'_>]) -> usize {
    let header = |frame| {
        // SAFETY: `mmsghdr` is plain C data, for which zeros are valid.
        let mut header: libc::mmsghdr = unsafe { mem::zeroed() };
        // An `IoSlice` is guaranteed to be an `iovec`.
        header.msg_hdr.msg_iov = ptr::from_ref::<IoSlice>(frame).cast_mut().cast();
        header.msg_hdr.msg_iovlen = 1;
        header
    };
    let mut headers = SmallVec::<[_; 32]>::from_iter(frames.iter().map(header));
    let (mut rest, mut lost) = (&mut headers[..], 0);
    while !rest.is_empty() {
        // SAFETY: each header points at one of `frames`. The kernel only reads those, and writes only the headers.
        let sent =
            unsafe { libc::sendmmsg(link.as_raw_fd(), rest.as_mut_ptr(), rest.len() as _, 0) };
        // An error is about the first.
        lost += usize::from(sent < 1);
        rest = &mut rest[sent.max(1) as usize..];
    }
    lost
}

/// Without virtio headers such a frame can be read. This applies to writes too.
pub fn set_virtio_headers(link: &File, are_on: bool) -> io::Result<()> {
    set_option(link, libc::SOL_PACKET, PACKET_VNET_HDR, are_on.into())
}

fn is_up(name: &str) -> bool {
    let Ok(socket) = Socket::new(Domain::IPV4, Type::DGRAM, None) else { return false };
    let mut request = request_for(name);
    // SAFETY: this request reads and writes one `ifreq`, whose name ends in a zero, and sets its flags.
    unsafe {
        libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFFLAGS as _, &raw mut request) == 0
            && request.ifr_ifru.ifru_flags & libc::IFF_UP as libc::c_short != 0
    }
}

fn open(name: &str, kind: Kind) -> io::Result<File> {
    if name.is_empty() || name.len() >= libc::IFNAMSIZ {
        return Err(io::Error::other("a device's name has 1 to 15 characters"));
    }
    let mut options = OpenOptions::new();
    let device = options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun");
    let device = device.map_err(|error| {
        io::Error::other(format!("cannot open /dev/net/tun, which should have mode 0666: {error}"))
    })?;
    let mut request = request_for(name);
    let kind = match kind {
        Kind::Tap => libc::IFF_TAP,
        Kind::Tun => libc::IFF_TUN,
        Kind::MultiQueueTun => libc::IFF_TUN | libc::IFF_MULTI_QUEUE,
    };
    request.ifr_ifru.ifru_flags = (kind | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as libc::c_short;
    // SAFETY: this request reads and writes one `ifreq`, whose name ends in a zero.
    check(unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) })?;
    set(
        &device,
        libc::TUNSETOFFLOAD,
        (libc::TUN_F_CSUM | libc::TUN_F_TSO4 | libc::TUN_F_TSO6).into(),
    )?;
    Ok(device)
}

fn request_for(name: &str) -> libc::ifreq {
    // SAFETY: `ifreq` is plain C data, for which zeros are valid.
    let mut request: libc::ifreq = unsafe { mem::zeroed() };
    for (to, from) in request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(name.bytes()) {
        *to = from as libc::c_char;
    }
    request
}

fn set(device: &File, request: libc::Ioctl, value: libc::c_ulong) -> io::Result<()> {
    // SAFETY: the callers' requests take their argument by value.
    check(unsafe { libc::ioctl(device.as_raw_fd(), request, value) }).map(drop)
}

/// A device's interface index, in the calling thread's namespace.
pub fn index(name: &str) -> Option<u32> {
    let name = CString::new(name).ok()?;
    // SAFETY: `name` ends in a zero and outlives the call.
    Some(unsafe { libc::if_nametoindex(name.as_ptr()) }).filter(|&index| index != 0)
}

pub(crate) fn bind<A>(socket: &Socket, address: &A) -> io::Result<()> {
    let (pointer, length) = (ptr::from_ref(address).cast(), size_of::<A>() as libc::socklen_t);
    // SAFETY: the pointer and the length describe `address`, which the kernel only reads.
    check(unsafe { libc::bind(socket.as_raw_fd(), pointer, length) }).map(drop)
}
