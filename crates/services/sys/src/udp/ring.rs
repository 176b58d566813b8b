//! An experiment: the agent's UDP through io_uring, so that a wake-up takes one system call.
//!
//! It sends the last turn's datagrams and waits for the next in the same `io_uring_enter`.
//! Receives are multishot, into provided buffers. All else stays on epoll, which the ring polls.
//! The ring is per thread, so that [`Inbox`](super::Inbox) and [`Outbox`] keep their interfaces.

use std::{cell::RefCell, io, net::SocketAddr, os::fd::RawFd, time::Duration};

use io_uring::{
    IoUring, cqueue, opcode, squeue,
    types::{BufRingEntry, Fd, RecvMsgOut, SubmitArgs, Timespec},
};

use super::{Control, Outbox, Plain, address::RawAddress};

const BUFFERS: u16 = 16;
const BUFFER_BYTES: usize = (64 << 10) + 192;
const POLL: u64 = 100;
const SEND: u64 = 101;

thread_local!(static RING: RefCell<Option<Ring>> = const { RefCell::new(None) });

struct Ring {
    ring: IoUring,
    epoll: RawFd,
    polling: bool,
    receivers: Vec<Receiver>,
    /// The first `sending` are referred to by queued submissions.
    outboxes: Vec<Outbox>,
    sending: usize,
}

struct Receiver {
    fd: RawFd,
    armed: bool,
    header: &'static libc::msghdr,
    entries: *mut BufRingEntry,
    tail: u16,
    buffers: *mut u8,
    filled: Vec<(u16, usize)>,
}

/// Starts this thread's ring, which also wakes when `epoll` has events.
pub fn start(epoll: RawFd) -> io::Result<()> {
    let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(256)?;
    let (receivers, outboxes) = Default::default();
    RING.set(Some(Ring { ring, epoll, polling: false, receivers, outboxes, sending: 0 }));
    Ok(())
}

fn with<T>(act: impl FnOnce(&mut Ring) -> T) -> Option<T> {
    RING.with_borrow_mut(|ring| ring.as_mut().map(act))
}

/// Receives from a socket for good. [`wait`] numbers the sockets in this order.
pub fn watch(fd: RawFd) -> io::Result<()> {
    let watched = with(|ring| {
        let mut header = libc::mmsghdr::zeroed().msg_hdr;
        header.msg_namelen = 32;
        header.msg_controllen = size_of::<Control<libc::c_int>>();
        let entries = Box::leak(Box::new(memmap2::MmapMut::map_anon(4096)?)).as_mut_ptr().cast();
        let buffers = vec![0; usize::from(BUFFERS) * BUFFER_BYTES].leak().as_mut_ptr();
        let (header, group) = (Box::leak(Box::new(header)), ring.receivers.len() as u16);
        // SAFETY: the page is leaked, so it outlives the ring.
        unsafe {
            ring.ring.submitter().register_buf_ring_with_flags(entries as u64, BUFFERS, group, 0)?
        };
        let mut receiver =
            Receiver { fd, armed: false, header, entries, tail: 0, buffers, filled: Vec::new() };
        (0..BUFFERS).for_each(|id| receiver.provide(id));
        ring.receivers.push(receiver);
        Ok(())
    });
    watched.unwrap_or(Err(io::ErrorKind::NotFound.into()))
}

/// Sends and waits. Says whether epoll has events, and which of the first two sockets have data.
pub fn wait(timeout: Duration) -> (bool, [bool; 2]) {
    with(|ring| ring.wait(timeout)).unwrap_or_default()
}

pub(super) fn send(fd: RawFd, outbox: &mut Outbox) -> bool {
    let queue = |ring: &mut Ring| {
        if ring.outboxes.len() == ring.sending {
            ring.outboxes.push(Outbox::default());
        }
        let mut held = std::mem::take(&mut ring.outboxes[ring.sending]);
        std::mem::swap(outbox, &mut held);
        for header in held.prepare(0) {
            let entry =
                opcode::SendMsg::new(Fd(fd), &header.msg_hdr).flags(libc::MSG_DONTWAIT as u32);
            ring.push(entry.build().flags(squeue::Flags::SKIP_SUCCESS).user_data(SEND));
        }
        ring.outboxes[ring.sending] = held;
        ring.sending += 1;
    };
    with(queue).is_some()
}

pub(super) fn receive(fd: RawFd, each: &mut impl FnMut(SocketAddr, &mut [u8])) -> bool {
    let find = |ring: &mut Ring| ring.receivers.iter().position(|receiver| receiver.fd == fd);
    let Some(Some(index)) = with(find) else { return false };
    let take = |ring: &mut Ring| {
        let receiver = &mut ring.receivers[index];
        (std::mem::take(&mut receiver.filled), receiver.buffers, receiver.header)
    };
    let Some((mut filled, buffers, header)) = with(take) else { return false };
    for &(id, length) in &filled {
        // SAFETY: the kernel has finished with this buffer, and it is not provided again until below.
        let buffer = unsafe {
            std::slice::from_raw_parts_mut(buffers.add(usize::from(id) * BUFFER_BYTES), length)
        };
        let Ok(message) = RecvMsgOut::parse(buffer, header) else { continue };
        // SAFETY: the buffer has 32 bytes for the address, and any bits are a valid one.
        let from = unsafe { message.name_data().as_ptr().cast::<RawAddress>().read_unaligned() };
        let run = message
            .control_data()
            .get(16..20)
            .map(|bytes| usize::from(u16::from_ne_bytes([bytes[0], bytes[1]])));
        let at = length - message.payload_data().len();
        buffer[at..]
            .chunks_mut(run.unwrap_or(usize::MAX).max(1))
            .for_each(|datagram| each(from.into(), datagram));
    }
    with(|ring| {
        filled.drain(..).for_each(|(id, _)| ring.receivers[index].provide(id));
        ring.receivers[index].filled = filled;
    });
    true
}

impl Ring {
    fn push(&mut self, entry: squeue::Entry) {
        // SAFETY: all that an entry refers to is leaked, or kept in `outboxes` until the next wait.
        while unsafe { self.ring.submission().push(&entry) }.is_err() {
            let _ = self.ring.submit();
        }
    }

    fn wait(&mut self, timeout: Duration) -> (bool, [bool; 2]) {
        if !std::mem::replace(&mut self.polling, true) {
            let poll = opcode::PollAdd::new(Fd(self.epoll), libc::POLLIN as u32).multi(true);
            self.push(poll.build().user_data(POLL));
        }
        for index in 0..self.receivers.len() {
            let Receiver { fd, armed, header, .. } = &mut self.receivers[index];
            if !std::mem::replace(armed, true) {
                let receive = opcode::RecvMsgMulti::new(Fd(*fd), *header, index as u16);
                self.push(receive.build().user_data(index as u64));
            }
        }
        let timeout = Timespec::from(timeout);
        let _ = self.ring.submitter().submit_with_args(1, &SubmitArgs::new().timespec(&timeout));
        self.outboxes[..std::mem::take(&mut self.sending)].iter_mut().for_each(Outbox::clear);
        let (mut others, mut sockets) = (false, [false; 2]);
        for done in self.ring.completion() {
            let index = done.user_data() as usize;
            if done.user_data() == POLL {
                (others, self.polling) = (true, cqueue::more(done.flags()));
            } else if let Some(receiver) = self.receivers.get_mut(index) {
                receiver.armed = cqueue::more(done.flags());
                if let Some(id) = cqueue::buffer_select(done.flags()) {
                    receiver.filled.push((id, done.result().max(0) as usize));
                    sockets[index] = true;
                }
            }
        }
        (others, sockets)
    }
}

impl Receiver {
    fn provide(&mut self, id: u16) {
        // SAFETY: both offsets are within their leaked allocations, and the kernel does not read
        // this entry before the tail has passed it.
        unsafe {
            let entry = &mut *self.entries.add(usize::from(self.tail % BUFFERS));
            entry.set_addr(self.buffers.add(usize::from(id) * BUFFER_BYTES) as u64);
            entry.set_len(BUFFER_BYTES as u32);
            entry.set_bid(id);
            self.tail = self.tail.wrapping_add(1);
            BufRingEntry::publish_tail(self.entries, self.tail);
        }
    }
}
