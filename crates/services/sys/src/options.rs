//! Socket options.

use std::{
    io,
    os::fd::{AsFd, AsRawFd},
    ptr,
};

use socket2::Socket;

use crate::check;

/// DSCP CS6, which is for network control (RFC 4594), in the place that it has in an IP header.
const NETWORK_CONTROL: libc::c_int = 48 << 2;

/// The highest priority in this machine's own queues that needs no privilege.
const INTERACTIVE: libc::c_int = 6;

/// Asks this machine and the network to send a socket's packets ahead of tenants' traffic. Either may
/// ignore that, so a refusal is no error.
pub fn mark_as_control(socket: &impl AsFd) {
    _ = set_option(socket, libc::IPPROTO_IP, libc::IP_TOS, NETWORK_CONTROL);
    _ = set_option(socket, libc::IPPROTO_IPV6, libc::IPV6_TCLASS, NETWORK_CONTROL);
    // Last, because the first sets it too.
    _ = set_option(socket, libc::SOL_SOCKET, libc::SO_PRIORITY, INTERACTIVE);
}

/// Linux 6.15 has it, and `libc` does not yet.
const TCP_RTO_MIN_US: libc::c_int = 45;

/// Has a lost segment sent again after a round trip and 20 ms, and not 200. On a quiet stream no later segment shows
/// the loss. It also limits how long acknowledgements are delayed. An older kernel refuses, which is no error.
pub fn resend_soon(socket: &impl AsFd) {
    _ = set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, 20_000);
}

/// The kernel hands a listener each connection only with its first bytes, or after a second without any. So a
/// crowd cannot push a caller out between its handshake and its request. A refusal is no error.
pub fn defer_accept(listener: &impl AsFd) {
    _ = set_option(listener, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, 1);
}

pub(crate) fn set_buffers(socket: &Socket, buffer_bytes: usize) -> io::Result<()> {
    let bytes = libc::c_int::try_from(buffer_bytes).unwrap_or(libc::c_int::MAX);
    // Root may pass the system's cap; anyone else gets as much as it allows.
    if set_option(socket, libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, bytes).is_err() {
        socket.set_recv_buffer_size(buffer_bytes)?;
    }
    if set_option(socket, libc::SOL_SOCKET, libc::SO_SNDBUFFORCE, bytes).is_err() {
        socket.set_send_buffer_size(buffer_bytes)?;
    }
    Ok(())
}

pub(crate) fn set_option(
    socket: &impl AsFd,
    level: i32,
    name: i32,
    value: libc::c_int,
) -> io::Result<()> {
    set_value(socket, level, name, &value)
}

pub(crate) fn set_value<T>(socket: &impl AsFd, level: i32, name: i32, value: &T) -> io::Result<()> {
    let (fd, length) = (socket.as_fd().as_raw_fd(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the pointer and the length describe `value`, which outlives the call. The kernel only
    // reads it, and checks any pointer that it holds.
    check(unsafe { libc::setsockopt(fd, level, name, ptr::from_ref(value).cast(), length) })
        .map(drop)
}

pub(crate) fn get_option(socket: &impl AsFd, level: i32, name: i32) -> io::Result<libc::c_int> {
    let (fd, mut value) = (socket.as_fd().as_raw_fd(), 0);
    let mut length = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `value`.
    check(unsafe { libc::getsockopt(fd, level, name, (&raw mut value).cast(), &raw mut length) })
        .map(|_| value)
}
