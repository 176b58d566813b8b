//! Socket options.

use std::{
    io,
    os::fd::{AsFd, AsRawFd},
};

use socket2::Socket;

use crate::check;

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
    let (fd, length) = (socket.as_fd().as_raw_fd(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the pointer and the length describe `value`, which outlives the call.
    check(unsafe { libc::setsockopt(fd, level, name, (&raw const value).cast(), length) }).map(drop)
}
