//! A second packet socket on a device, whose frames the kernel copies into shared memory (`PACKET_RX_RING`).
//!
//! The two sockets are one fanout group, so each frame goes to exactly one of them, also while the ring is put into
//! use or out of it. See journal/mapped-rings.md.

use std::{
    fs::File,
    io,
    os::fd::OwnedFd,
    sync::{
        Arc,
        atomic::{
            AtomicU32,
            Ordering::{Acquire, Release},
        },
    },
    time::Duration,
};

use memmap2::{MmapOptions, MmapRaw};
pub use socket2::SockFilter as Rule;
use socket2::{Domain, SockRef, Socket, Type};

use crate::{
    Frames, Note,
    options::{get_option, set_buffers, set_option, set_value},
    prefetch_addresses,
    tun::{HEADER_BYTES, LINK_BUFFER_BYTES, set_virtio_headers},
};

/// A slot holds a frame of 1,514 bytes behind the kernel's headers. A longer one waits in the socket.
const SLOT_BYTES: usize = 1_600;
const BLOCK_BYTES: usize = 64 << 10;
const BLOCK_SLOTS: usize = BLOCK_BYTES / SLOT_BYTES;
const BLOCKS: usize = 64;

/// From `linux/if_packet.h`.
const PACKET_COPY_THRESH: i32 = 7;

const NOTHING: [Rule; 1] = [step(libc::BPF_RET, 0, 0, 0)];

/// A group ignores `PACKET_IGNORE_OUTGOING`, and has a flag for that only from Linux 6.2 on.
const INCOMING: [Rule; 4] = [
    step(libc::BPF_LD | libc::BPF_ABS, 0, 0, (libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE) as u32),
    step(libc::BPF_JMP | libc::BPF_JEQ, 1, 0, libc::PACKET_OUTGOING as u32),
    step(libc::BPF_RET, 0, 0, u32::MAX),
    step(libc::BPF_RET, 0, 0, 0),
];

/// One instruction of classic BPF. A jump passes over so many others.
pub const fn step(code: u32, if_true: u8, if_false: u8, k: u32) -> Rule {
    Rule::new(code as u16, if_true, if_false, k)
}

/// The reader's end of a ring.
///
/// The slot that was read last is not yet given back. So the socket always counts as readable, and an edge-triggered
/// epoll signals also for each frame that the kernel has failed to put into the ring.
pub struct PacketRing {
    socket: Arc<File>,
    memory: MmapRaw,
    next: usize,
}

impl PacketRing {
    /// How many frames one holds.
    pub const FRAMES: usize = BLOCKS * BLOCK_SLOTS - 1;

    /// Lets a new socket of [`attach_link`](crate::tun::attach_link) have a ring beside it later.
    pub fn allow_beside(link: &File) -> io::Result<()> {
        SockRef::from(link).attach_filter(&INCOMING)?;
        let kind = libc::PACKET_FANOUT_CBPF | libc::PACKET_FANOUT_FLAG_UNIQUEID;
        set_option(link, libc::SOL_PACKET, libc::PACKET_FANOUT, (kind << 16) as _)
    }

    /// It takes 4 MiB, and blocks for tens of milliseconds. It gets no frame until some are [steered](steer) to it.
    /// The calling thread must be in the device's namespace.
    pub fn beside(link: &File) -> io::Result<Self> {
        let socket = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?;
        set_buffers(&socket, LINK_BUFFER_BYTES)?;
        let socket = File::from(OwnedFd::from(socket));
        set_virtio_headers(&socket, true)?;
        let version = libc::tpacket_versions::TPACKET_V2 as _;
        set_option(&socket, libc::SOL_PACKET, libc::PACKET_VERSION, version)?;
        set_option(&socket, libc::SOL_PACKET, PACKET_COPY_THRESH, 1)?;
        let request = libc::tpacket_req {
            tp_block_size: BLOCK_BYTES as _,
            tp_block_nr: BLOCKS as _,
            tp_frame_size: SLOT_BYTES as _,
            tp_frame_nr: (BLOCKS * BLOCK_SLOTS) as _,
        };
        set_value(&socket, libc::SOL_PACKET, libc::PACKET_RX_RING, &request)?;
        let memory = MmapOptions::new().len(BLOCKS * BLOCK_BYTES).map_raw(&socket)?;
        let ring = Self { socket: socket.into(), memory, next: 0 };
        ring.status(Self::FRAMES).store(libc::TP_STATUS_USER, Release);

        // Only a bound socket can join, and until it has, it would get a copy of each frame.
        let socket = SockRef::from(&*ring.socket);
        socket.attach_filter(&NOTHING)?;
        let mut address = SockRef::from(link).local_addr()?;
        // The kernel gives one without its padding, and takes none so.
        // SAFETY: it is a `sockaddr_ll`, in storage that began as zeros.
        unsafe { address.set_length(size_of::<libc::sockaddr_ll>() as _) };
        socket.bind(&address)?;
        let group = get_option(link, libc::SOL_PACKET, libc::PACKET_FANOUT)?;
        set_option(&*socket, libc::SOL_PACKET, libc::PACKET_FANOUT, group)?;
        socket.attach_filter(&INCOMING)?;
        Ok(ring)
    }

    /// To wait on, and for [`take_overflows`](crate::tun::take_overflows).
    pub fn socket(&self) -> &Arc<File> {
        &self.socket
    }

    /// How many frames wait, up to `most`.
    #[inline]
    pub fn waiting(&self, most: usize) -> usize {
        let is_filled = |&ahead: &usize| {
            let start = self.slot(ahead).addr();
            prefetch_addresses(start + 64..start + 192);
            self.header(ahead).is_some()
        };
        (0..most.min(Self::FRAMES)).take_while(is_filled).count()
    }

    /// When the next frame came, by the wall clock.
    pub fn next_came(&self) -> Option<Duration> {
        self.header(0).map(|it| note_of(&it).came)
    }

    /// Moves the next frame, with its virtio header, to `frames`. Returns `false` if there is none, or if it was too
    /// long for its slot and the socket had no room for it.
    #[inline]
    pub fn take(&mut self, frames: &mut Frames) -> io::Result<bool> {
        let Some(header) = self.header(0) else { return Ok(false) };
        let (note, length) = (note_of(&header), HEADER_BYTES + header.tp_len as usize);
        let start = usize::from(header.tp_mac).saturating_sub(HEADER_BYTES);
        let result = if header.tp_status & libc::TP_STATUS_COPY != 0 {
            frames.receive(note, length, &self.socket).map(|()| true)
        } else if start + length <= SLOT_BYTES {
            // SAFETY: these bytes are within the slot, which the kernel leaves alone until it is given back.
            let frame = unsafe { std::slice::from_raw_parts(self.slot(0).add(start), length) };
            frames.push(note, frame);
            Ok(true)
        } else {
            Ok(false)
        };
        self.status(Self::FRAMES).store(libc::TP_STATUS_KERNEL, Release);
        self.next = (self.next + 1) % (Self::FRAMES + 1);
        result
    }

    #[inline]
    fn slot(&self, ahead: usize) -> *mut u8 {
        let index = (self.next + ahead) % (Self::FRAMES + 1);
        let offset = index / BLOCK_SLOTS * BLOCK_BYTES + index % BLOCK_SLOTS * SLOT_BYTES;
        self.memory.as_mut_ptr().wrapping_add(offset)
    }

    #[inline]
    fn status(&self, ahead: usize) -> &AtomicU32 {
        // SAFETY: each slot is within the mapping, is aligned, and begins with this word.
        unsafe { AtomicU32::from_ptr(self.slot(ahead).cast()) }
    }

    /// `None` while the kernel has the slot.
    #[inline]
    fn header(&self, ahead: usize) -> Option<libc::tpacket2_hdr> {
        let is_ours = self.status(ahead).load(Acquire) & libc::TP_STATUS_USER != 0;
        // SAFETY: the slot begins with this plain C struct, which the kernel leaves alone until it is given back.
        is_ours.then(|| unsafe { self.slot(ahead).cast::<libc::tpacket2_hdr>().read() })
    }
}

/// From now on the frames for which `program` gives 1 go to the ring beside this socket, and those with 0 to the socket.
/// The program sees each from its network header on. All calls but the first block for tens of milliseconds.
pub fn steer(link: &File, program: &[Rule]) -> io::Result<()> {
    let filter = program.as_ptr().cast_mut().cast();
    let program = libc::sock_fprog { len: program.len() as _, filter };
    set_value(link, libc::SOL_PACKET, libc::PACKET_FANOUT_DATA, &program)
}

#[inline]
fn note_of(header: &libc::tpacket2_hdr) -> Note {
    let tag = u32::from(header.tp_vlan_tpid) << 16 | u32::from(header.tp_vlan_tci);
    Note {
        came: Duration::new(header.tp_sec.into(), header.tp_nsec),
        tag: (header.tp_status & libc::TP_STATUS_VLAN_VALID != 0).then(|| tag.to_be_bytes()),
    }
}
