//! Receiving with `recvmmsg`.

use std::{
    io,
    net::SocketAddr,
    os::fd::{AsFd, AsRawFd},
    ptr,
    time::{Duration, SystemTime},
};

use super::{Control, SHORT_BYTES, address::RawAddress};
use crate::{check, prefetch};

/// The most messages in one call.
const BATCH_MESSAGES: usize = 16;

/// Holds any datagram, or any run of them. The odd cache lines keep slots in different sets.
const SLOT_BYTES: usize = (64 << 10) + 192;

/// Room for one batch. Pages that no datagram has reached take no memory.
pub struct Inbox {
    batch: Box<Batch>,
    /// How many headers the last call overwrote. Most calls use one, so only those are set again.
    used: usize,
}

/// In this order, a batch of one short datagram touches one page.
#[repr(C)]
struct Batch {
    headers: [libc::mmsghdr; BATCH_MESSAGES],
    slots: [Slot; BATCH_MESSAGES],
    bytes: [u8; BATCH_MESSAGES * SLOT_BYTES],
}

#[derive(Clone, Copy)]
struct Slot {
    from: RawAddress,
    buffer: libc::iovec,
    controls: Controls,
}

/// Room for a timestamp and a segment size, in either order.
#[derive(Clone, Copy)]
#[repr(C)]
struct Controls(Control<libc::timespec>, Control<libc::c_int>);

/// One datagram, or one frame from a packet socket.
pub struct Received<'a> {
    /// Its sender, on a UDP socket.
    pub from: SocketAddr,
    /// All of it.
    pub bytes: &'a mut [u8],
    /// Its time in the kernel, if the socket has [timestamps](super::enable_timestamps).
    pub waited: Duration,
}

// SAFETY: its pointers lead only into its own allocation, which moves with it.
unsafe impl Send for Inbox {}

impl Default for Inbox {
    fn default() -> Self {
        // SAFETY: a batch holds only integers and raw pointers, for which zeros are valid.
        Self { batch: unsafe { Box::new_zeroed().assume_init() }, used: BATCH_MESSAGES }
    }
}

impl Inbox {
    /// Gives `each` one batch of datagrams, with their sources, and never waits.
    /// Returns whether more may be queued, so that a drained socket costs no second call.
    pub fn receive(
        &mut self,
        socket: &impl AsFd,
        mut each: impl FnMut(SocketAddr, &mut [u8]),
    ) -> bool {
        let received = self.try_receive(socket, |Received { from, bytes, .. }| each(from, bytes));
        received.unwrap_or_else(|error| Self::may_have_more(&error))
    }

    /// Asks for the memory that one short datagram will use.
    pub fn prefetch(&self) {
        prefetch(&self.batch.headers[..2], usize::MAX);
        prefetch(&self.batch.slots[..2], usize::MAX);
        prefetch(&self.batch.bytes, SHORT_BYTES);
    }

    /// Whether a UDP socket should be read again after this error. It may be a past send's, which is
    /// reported once.
    pub fn may_have_more(error: &io::Error) -> bool {
        error.kind() == io::ErrorKind::ConnectionRefused
    }

    /// As [`receive`](Self::receive), with more about each datagram, and with the error.
    pub fn try_receive(
        &mut self,
        socket: &impl AsFd,
        each: impl FnMut(Received<'_>),
    ) -> io::Result<bool> {
        self.receive_up_to(BATCH_MESSAGES, socket, each)
    }

    /// The same for only the next message.
    pub fn try_receive_one(
        &mut self,
        socket: &impl AsFd,
        each: impl FnMut(Received<'_>),
    ) -> io::Result<()> {
        self.receive_up_to(1, socket, each).map(drop)
    }

    fn receive_up_to(
        &mut self,
        most: usize,
        socket: &impl AsFd,
        mut each: impl FnMut(Received<'_>),
    ) -> io::Result<bool> {
        self.arm();
        let (fd, headers) = (socket.as_fd().as_raw_fd(), self.batch.headers.as_mut_ptr());
        // SAFETY: `arm` pointed each header at its own slot and buffer, with their true lengths.
        // They are on the heap, are never resized, and nothing else refers to them now.
        self.used = check(unsafe {
            libc::recvmmsg(
                fd,
                headers,
                most.min(BATCH_MESSAGES) as _,
                libc::MSG_DONTWAIT as _,
                ptr::null_mut(),
            )
        })?;
        // The kernel's timestamps are from the wall clock. A step of that misjudges only this queue.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let Batch { headers, slots, bytes } = &mut *self.batch;
        let buffers = bytes.chunks_mut(SLOT_BYTES).take(self.used);
        for ((buffer, slot), header) in buffers.zip(slots).zip(headers) {
            let (from, message) = (slot.from.into(), &mut buffer[..header.msg_len as usize]);
            let (came, segment_bytes) = read_controls(&header.msg_hdr);
            let waited = came.map_or(Duration::ZERO, |came| now.saturating_sub(came));
            let mut each = |bytes| each(Received { from, bytes, waited });
            match segment_bytes {
                Some(bytes) => message.chunks_mut(bytes).for_each(each),
                None => each(message),
            }
        }
        Ok(self.used == BATCH_MESSAGES)
    }

    fn arm(&mut self) {
        let Batch { headers, slots, bytes } = &mut *self.batch;
        let bytes = bytes.as_mut_ptr();
        let pairs = slots.iter_mut().zip(headers).take(self.used);
        for (index, (slot, header)) in pairs.enumerate() {
            let iov_base = bytes.wrapping_add(index * SLOT_BYTES).cast();
            slot.buffer = libc::iovec { iov_base, iov_len: SLOT_BYTES };
            let header = &mut header.msg_hdr;
            header.msg_name = (&raw mut slot.from).cast();
            header.msg_namelen = RawAddress::LENGTH;
            header.msg_iov = &raw mut slot.buffer;
            header.msg_iovlen = 1;
            header.msg_control = (&raw mut slot.controls).cast();
            header.msg_controllen = size_of_val(&slot.controls) as _;
        }
        self.used = 0;
    }
}

/// When a message came, and the size of each datagram but the last if it is a run of them.
fn read_controls(header: &libc::msghdr) -> (Option<Duration>, Option<usize>) {
    let (mut came, mut segment_bytes) = (None, None);
    // SAFETY: the kernel has just written whole control messages to the aligned buffer that `header`
    // points at, and their length to `header`. Each value is read only if its message is long enough.
    unsafe {
        let mut control = libc::CMSG_FIRSTHDR(header);
        while let Some(&libc::cmsghdr { cmsg_len, cmsg_level, cmsg_type, .. }) = control.as_ref() {
            let holds = |bytes| cmsg_len >= libc::CMSG_LEN(bytes as _) as _;
            let value = libc::CMSG_DATA(control);
            match (cmsg_level, cmsg_type) {
                (libc::SOL_UDP, libc::UDP_GRO) if holds(size_of::<libc::c_int>()) => {
                    segment_bytes = usize::try_from(value.cast::<libc::c_int>().read()).ok();
                }
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) if holds(size_of::<libc::timespec>()) => {
                    let time = value.cast::<libc::timespec>().read();
                    let seconds = Duration::from_secs(time.tv_sec as u64);
                    came = seconds.checked_add(Duration::from_nanos(time.tv_nsec as u64));
                }
                _ => {}
            }
            control = libc::CMSG_NXTHDR(header, control);
        }
    }
    (came, segment_bytes.filter(|&bytes| bytes > 0))
}
