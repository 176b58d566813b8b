//! Sending with `sendmmsg`.

use std::{
    io,
    mem::offset_of,
    net::SocketAddr,
    ops::Range,
    os::fd::{AsFd, AsRawFd, BorrowedFd},
};

use smallvec::SmallVec;

use super::{Control, Plain, SHORT_BYTES, address::RawAddress};
use crate::{check, prefetch_addresses};

/// The kernel's limits on a run: the datagrams, and the bytes of them all.
const MAX_RUN_DATAGRAMS: usize = 64;
const MAX_RUN_BYTES: usize = 65_000;

/// Beyond these, waiting for more saves nothing and delays the first.
const FULL_BYTES: usize = 128 << 10;
const FULL_MESSAGES: usize = 64;

/// Datagrams that wait to be sent together.
#[derive(Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    /// Most wake-ups send one, and then touch no other page of the heap.
    runs: SmallVec<[Run; 1]>,
    parts: Vec<Parts>,
    headers: Vec<libc::mmsghdr>,
}

// SAFETY: its pointers lead only into its own allocations, and are made anew for each call.
unsafe impl Send for Outbox {}

/// Datagrams to one address, all of one size except that the last may be shorter.
#[derive(Clone)]
struct Run {
    to: SocketAddr,
    bytes: Range<usize>,
    segment_bytes: usize,
    ecn: u8,
}

/// What a message's header points at.
struct Parts {
    to: RawAddress,
    buffer: libc::iovec,
    controls: Controls,
}

/// A message has the first, the second or both.
#[repr(C)]
struct Controls {
    segment_bytes: Control<u16>,
    ecn: Control<libc::c_int>,
}

impl Outbox {
    /// Queues one datagram, made of `parts` in order.
    pub fn push(&mut self, to: SocketAddr, parts: &[&[u8]]) {
        self.push_with(to, |out| parts.iter().for_each(|part| out.extend_from_slice(part)));
    }

    /// Queues the datagram that `write` appends.
    #[inline]
    pub fn push_with(&mut self, to: SocketAddr, write: impl FnOnce(&mut Vec<u8>)) {
        self.push_with_ecn(to, 0, write);
    }

    /// The same with those two bits in its IP header. Unless they are zero, they take the place of the socket's DSCP too.
    #[inline]
    pub fn push_with_ecn(&mut self, to: SocketAddr, ecn: u8, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        let (end, length) = (self.bytes.len(), self.bytes.len() - start);
        match self.runs.last_mut() {
            Some(run) if run.ecn == ecn && run.takes(to, length) => run.bytes.end = end,
            _ => self.runs.push(Run { to, bytes: start..end, segment_bytes: length, ecn }),
        }
    }

    /// Asks for the memory that one short datagram will use.
    pub fn prefetch(&self) {
        let start = self.bytes.as_ptr().addr();
        prefetch_addresses(start..start + self.bytes.capacity().min(SHORT_BYTES));
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether it is time to [`flush`](Self::flush).
    pub fn is_full(&self) -> bool {
        self.bytes.len() >= FULL_BYTES || self.runs.len() >= FULL_MESSAGES
    }

    /// For a caller that would rather flush early than at any moment.
    pub fn is_half_full(&self) -> bool {
        self.bytes.len() >= FULL_BYTES / 2 || self.runs.len() >= FULL_MESSAGES / 2
    }

    /// Sends everything, and returns how many datagrams the kernel refused. Those are lost.
    pub fn flush(&mut self, socket: &impl AsFd) -> usize {
        let (mut next, mut lost) = (0, 0);
        while next < self.runs.len() {
            match self.send(socket.as_fd(), next) {
                Ok(sent) => next += sent.max(1),
                // The kernel refuses a run whose datagrams it would have to fragment.
                Err(_) if self.runs[next].is_many() => self.take_apart(next),
                Err(_) => (next, lost) = (next + 1, lost + 1),
            }
        }
        self.bytes.clear();
        self.runs.clear();
        lost
    }

    fn take_apart(&mut self, index: usize) {
        let Run { to, bytes, segment_bytes, ecn } = self.runs[index].clone();
        let single =
            |at| Run { to, bytes: at..bytes.end.min(at + segment_bytes), segment_bytes, ecn };
        self.runs.remove(index);
        self.runs.insert_many(index, bytes.clone().step_by(segment_bytes).map(single));
    }

    /// Sends runs from `first` on. An error is about that first one.
    fn send(&mut self, socket: BorrowedFd<'_>, first: usize) -> io::Result<usize> {
        let runs = &self.runs[first..self.runs.len().min(first + FULL_MESSAGES)];
        if let [run] = runs
            && !run.is_many()
            && run.ecn == 0
        {
            return send_to(socket, &self.bytes[run.bytes.clone()], run.to.into()).map(|_| 1);
        }
        self.parts.clear();
        self.parts.extend(runs.iter().map(|run| run.parts(&self.bytes)));
        self.headers.clear();
        self.headers.extend(runs.iter().zip(&mut self.parts).map(|(run, parts)| {
            let mut header = libc::mmsghdr::zeroed();
            header.msg_hdr.msg_name = (&raw mut parts.to).cast();
            header.msg_hdr.msg_namelen = RawAddress::LENGTH;
            header.msg_hdr.msg_iov = &raw mut parts.buffer;
            header.msg_hdr.msg_iovlen = 1;
            let start = if run.is_many() { 0 } else { offset_of!(Controls, ecn) };
            let end = if run.ecn == 0 { offset_of!(Controls, ecn) } else { size_of::<Controls>() };
            if start < end {
                header.msg_hdr.msg_control =
                    (&raw mut parts.controls).wrapping_byte_add(start).cast();
                header.msg_hdr.msg_controllen = (end - start) as _;
            }
            header
        }));
        let (headers, count) = (self.headers.as_mut_ptr(), self.headers.len() as _);
        // SAFETY: each header points into `parts` and `bytes` with true lengths, and neither has
        // changed since. The kernel only reads those, and writes only the headers.
        check(unsafe { libc::sendmmsg(socket.as_raw_fd(), headers, count, 0) })
    }
}

fn send_to(socket: BorrowedFd<'_>, datagram: &[u8], to: RawAddress) -> io::Result<usize> {
    let (fd, bytes, to) = (socket.as_raw_fd(), datagram.as_ptr().cast(), (&raw const to).cast());
    // SAFETY: both pointers lead to live values of the lengths given, which the kernel only reads.
    check(unsafe { libc::sendto(fd, bytes, datagram.len(), 0, to, RawAddress::LENGTH) } as _)
}

impl Run {
    fn is_many(&self) -> bool {
        self.bytes.len() > self.segment_bytes
    }

    fn takes(&self, to: SocketAddr, length: usize) -> bool {
        self.to == to
            && (1..=self.segment_bytes).contains(&length)
            && self.bytes.len().is_multiple_of(self.segment_bytes)
            && self.bytes.len() + length
                <= MAX_RUN_BYTES.min(MAX_RUN_DATAGRAMS * self.segment_bytes)
    }

    fn parts(&self, bytes: &[u8]) -> Parts {
        let bytes = &bytes[self.bytes.clone()];
        let buffer =
            libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        let mut control = Control::<u16>::zeroed();
        control.header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<u16>()) as _;
        control.header.cmsg_level = libc::SOL_UDP;
        control.header.cmsg_type = libc::UDP_SEGMENT;
        control.value = self.segment_bytes as u16;
        let mut ecn = Control::<libc::c_int>::zeroed();
        ecn.header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<libc::c_int>()) as _;
        (ecn.header.cmsg_level, ecn.header.cmsg_type) = match self.to {
            SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_TOS),
            SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_TCLASS),
        };
        ecn.value = self.ecn.into();
        Parts { to: self.to.into(), buffer, controls: Controls { segment_bytes: control, ecn } }
    }
}
