//! Receiving with `recvmmsg`.

use std::{
    fs::File,
    io::{self, Read},
    net::SocketAddr,
    os::fd::{AsFd, AsRawFd},
    ptr,
    time::{Duration, SystemTime},
};

use super::{Control, SHORT_BYTES, address::RawAddress};
use crate::{Note, check, prefetch};

/// The most messages in one call.
const BATCH_MESSAGES: usize = 16;

/// A batch should have about this many bytes at most, so that they stay in the processor's cache until they are sent.
const BATCH_BYTES: usize = 256 << 10;

/// Holds any datagram, any run of them, and the most that a veth hands over with BIG TCP. The odd cache lines keep slots in different sets.
const SLOT_BYTES: usize = (512 << 10) + 192;

/// Both ECN bits (RFC 3168).
const CONGESTED: libc::c_int = 3;

/// Room for one batch. Pages that no datagram has reached take no memory.
pub struct Inbox {
    batch: Box<Batch>,
    /// How many headers the last batch overwrote. Most use one, so only those are set again.
    used: usize,
    /// The messages that have yet to be [drained](Self::drain), and their bytes.
    filled: usize,
    bytes: usize,
    /// The average length of the last that were received. The next are taken to be as long.
    usual_bytes: usize,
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

/// Room for a timestamp, for a segment size or a VLAN tag, and for the ECN bits, in any order.
#[derive(Clone, Copy)]
#[repr(C)]
struct Controls(Control<libc::timespec>, Control<libc::tpacket_auxdata>, Control<libc::c_int>);

/// One datagram, or one frame from a packet socket.
pub struct Received<'a> {
    /// Its sender, on a UDP socket.
    pub from: SocketAddr,
    /// All of it.
    pub bytes: &'a mut [u8],
    /// Its time in the kernel, if the socket has [timestamps](super::enable_timestamps).
    pub waited: Duration,
    /// The outer VLAN tag, which a packet socket leaves out of the frame.
    pub tag: Option<[u8; 4]>,
    /// A router on its way has marked it, and the socket [has asked for that](super::enable_ecn).
    pub is_congested: bool,
}

// SAFETY: its pointers lead only into its own allocation, which moves with it.
unsafe impl Send for Inbox {}

impl Default for Inbox {
    fn default() -> Self {
        // SAFETY: a batch holds only integers and raw pointers, for which zeros are valid.
        let batch: Box<Batch> = unsafe { Box::new_zeroed().assume_init() };
        keep_in_small_pages(&batch.bytes);
        Self { batch, used: BATCH_MESSAGES, filled: 0, bytes: 0, usual_bytes: 1 }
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
        let has_more = self.fill_from(socket);
        self.drain().for_each(|Received { from, bytes, .. }| each(from, bytes));
        has_more
    }

    /// Asks for the memory that one short datagram will use.
    pub fn prefetch(&self) {
        prefetch(&self.batch.headers[..2], usize::MAX);
        prefetch(&self.batch.slots[..2], usize::MAX);
        prefetch(&self.batch.bytes, SHORT_BYTES);
    }

    /// Fills the batch from a UDP socket, and returns whether more may be queued.
    pub fn fill_from(&mut self, socket: &impl AsFd) -> bool {
        let room = self.room();
        match self.fill(room, socket) {
            Ok(count) => count == room,
            // That is a past send's, and is reported once.
            Err(error) => error.kind() == io::ErrorKind::ConnectionRefused,
        }
    }

    /// How many more messages the batch should take.
    #[inline]
    pub fn room(&self) -> usize {
        let by_bytes = BATCH_BYTES.saturating_sub(self.bytes).div_ceil(self.usual_bytes);
        by_bytes.min(BATCH_MESSAGES - self.filled)
    }

    /// Adds at most so many messages to the batch, and returns how many it has added.
    pub fn fill(&mut self, most: usize, socket: &impl AsFd) -> io::Result<usize> {
        self.arm();
        let headers = &mut self.batch.headers[self.filled..BATCH_MESSAGES.min(self.filled + most)];
        let (fd, length) = (socket.as_fd().as_raw_fd(), headers.len() as _);
        // SAFETY: `arm` pointed each header at its own slot and buffer, with their true lengths.
        // They are on the heap, are never resized, and nothing else refers to them now.
        let count = check(unsafe {
            libc::recvmmsg(
                fd,
                headers.as_mut_ptr(),
                length,
                libc::MSG_DONTWAIT as _,
                ptr::null_mut(),
            )
        })?;
        self.count(count);
        Ok(count)
    }

    /// Adds one read of a device to the batch, which must have [`room`](Self::room).
    pub fn read(&mut self, mut device: &File) -> io::Result<()> {
        self.arm();
        let length =
            device.read(&mut self.batch.bytes[self.filled * SLOT_BYTES..][..SLOT_BYTES])?;
        let header = &mut self.batch.headers[self.filled];
        // A TAP returns the length of a frame that did not fit.
        (header.msg_len, header.msg_hdr.msg_controllen) = (length.min(SLOT_BYTES) as _, 0);
        self.count(1);
        Ok(())
    }

    /// The message that was added last.
    pub fn last(&self) -> Option<&[u8]> {
        let index = self.filled.checked_sub(1)?;
        Some(&self.batch.bytes[index * SLOT_BYTES..][..self.batch.headers[index].msg_len as usize])
    }

    /// What the kernel has said of that one.
    pub fn last_note(&self) -> Option<Note> {
        let (came, _, tag, _) =
            read_controls(&self.batch.headers[self.filled.checked_sub(1)?].msg_hdr);
        Some(Note { came: came.unwrap_or_default(), tag })
    }

    /// Empties the batch. A message that is a run gives each of its datagrams.
    #[inline]
    pub fn drain(&mut self) -> impl Iterator<Item = Received<'_>> {
        let filled = std::mem::take(&mut self.filled);
        (self.used, self.bytes) = (self.used.max(filled), 0);
        // The kernel's timestamps are from the wall clock. A step of that misjudges only this queue.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let Batch { headers, slots, bytes } = &mut *self.batch;
        let messages = bytes.chunks_mut(SLOT_BYTES).zip(slots).zip(headers).take(filled);
        messages.flat_map(move |((buffer, slot), header)| {
            let (from, mut rest) = (slot.from.into(), Some(&mut buffer[..header.msg_len as usize]));
            let (came, segment_bytes, tag, is_congested) = read_controls(&header.msg_hdr);
            let waited = came.map_or(Duration::ZERO, |came| now.saturating_sub(came));
            std::iter::from_fn(move || {
                let all = rest.take()?;
                let (bytes, more) =
                    all.split_at_mut(all.len().min(segment_bytes.unwrap_or(usize::MAX)));
                rest = Some(more).filter(|it| !it.is_empty());
                Some(Received { from, bytes, waited, tag, is_congested })
            })
        })
    }

    fn count(&mut self, messages: usize) {
        let added = &self.batch.headers[self.filled..][..messages];
        let bytes: usize = added.iter().map(|it| it.msg_len as usize).sum();
        (self.filled, self.bytes) = (self.filled + messages, self.bytes + bytes);
        self.usual_bytes = (bytes / messages.max(1)).max(1);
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

/// Where every large allocation gets huge pages, the first byte in a slot would take memory for all of it.
fn keep_in_small_pages(bytes: &[u8]) {
    // A multiple of any page size.
    let page = 64 << 10;
    let pages = &bytes[bytes.as_ptr().align_offset(page)..];
    // SAFETY: these whole pages are part of one allocation, and this advice changes none of their contents.
    unsafe {
        libc::madvise(
            pages.as_ptr().cast_mut().cast(),
            pages.len() / page * page,
            libc::MADV_NOHUGEPAGE,
        )
    };
}

/// When a message came, the size of each datagram but the last if it is a run of them, its VLAN tag, and whether it has met congestion.
fn read_controls(
    header: &libc::msghdr,
) -> (Option<Duration>, Option<usize>, Option<[u8; 4]>, bool) {
    let (mut came, mut segment_bytes, mut tag, mut class) = (None, None, None, 0);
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
                (libc::SOL_PACKET, libc::PACKET_AUXDATA)
                    if holds(size_of::<libc::tpacket_auxdata>()) =>
                {
                    let data = value.cast::<libc::tpacket_auxdata>().read();
                    let word = u32::from(data.tp_vlan_tpid) << 16 | u32::from(data.tp_vlan_tci);
                    tag = (data.tp_status & libc::TP_STATUS_VLAN_VALID != 0)
                        .then(|| word.to_be_bytes());
                }
                (libc::IPPROTO_IP, libc::IP_TOS) if holds(1) => class = value.read().into(),
                (libc::IPPROTO_IPV6, libc::IPV6_TCLASS) if holds(size_of::<libc::c_int>()) => {
                    class = value.cast::<libc::c_int>().read();
                }
                _ => {}
            }
            control = libc::CMSG_NXTHDR(header, control);
        }
    }
    (came, segment_bytes.filter(|&bytes| bytes > 0), tag, class & CONGESTED == CONGESTED)
}
