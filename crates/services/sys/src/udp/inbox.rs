//! Receiving with `recvmmsg`.

use std::{
    net::SocketAddr,
    os::fd::{AsFd, AsRawFd},
    ptr,
};

use super::{Control, address::RawAddress};
use crate::check;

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
    control: Control<libc::c_int>,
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
        self.arm();
        let (fd, headers) = (socket.as_fd().as_raw_fd(), self.batch.headers.as_mut_ptr());
        // SAFETY: `arm` pointed each header at its own slot and buffer, with their true lengths.
        // They are on the heap, are never resized, and nothing else refers to them now.
        let result = check(unsafe {
            libc::recvmmsg(
                fd,
                headers,
                BATCH_MESSAGES as _,
                libc::MSG_DONTWAIT as _,
                ptr::null_mut(),
            )
        });
        self.used = match result {
            Ok(count) => count,
            // Any other error is a past send's, reported once, and datagrams may be behind it.
            Err(error) => return error.kind() == std::io::ErrorKind::ConnectionRefused,
        };
        let Batch { headers, slots, bytes } = &mut *self.batch;
        let buffers = bytes.chunks_mut(SLOT_BYTES).take(self.used);
        for ((buffer, slot), header) in buffers.zip(slots).zip(headers) {
            let (from, message) = (slot.from.into(), &mut buffer[..header.msg_len as usize]);
            match slot.segment_bytes(header) {
                Some(bytes) => message.chunks_mut(bytes).for_each(|datagram| each(from, datagram)),
                None => each(from, message),
            }
        }
        self.used == BATCH_MESSAGES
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
            header.msg_control = (&raw mut slot.control).cast();
            header.msg_controllen = size_of_val(&slot.control) as _;
        }
        self.used = 0;
    }
}

impl Slot {
    /// The size of each datagram but the last, if the message is a run of them.
    fn segment_bytes(&self, header: &libc::mmsghdr) -> Option<usize> {
        let Control { header: control, value } = self.control;
        let is_run = header.msg_hdr.msg_controllen != 0
            && (control.cmsg_level, control.cmsg_type) == (libc::SOL_UDP, libc::UDP_GRO);
        usize::try_from(value).ok().filter(|&bytes| is_run && bytes > 0)
    }
}
