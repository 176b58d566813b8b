//! A packet socket on the kernel's side of a device.

use std::{
    fs::File,
    io::{self, ErrorKind, IoSlice, Write},
    sync::{
        Arc, OnceLock, RwLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use meshgate_sys::{tun, udp::Inbox};
use meshgate_wire::offload::is_cut_finely;
use parking_lot::Mutex;

use super::{Buffers, Medium, Reading, ring::Ring, ring_maker::Orders};
use crate::clock;

/// A packet socket drops a frame whose offload it cannot express, unless that is peeked at first. Where a guest may use
/// UFO, each frame is. Elsewhere, so many are after each pause.
const PEEKED_READS: usize = 8;

/// A device is worth a ring once it has been read so often within that time.
const BUSY_READS: usize = 1_024;
const BUSY_TIME: Duration = Duration::from_millis(250);

pub struct Link {
    pub(super) socket: File,
    /// Writers share it. The reader has it alone while it turns the virtio headers off for one read.
    virtio_headers: RwLock<()>,
    /// Its guest may use UFO, or has used another offload that the socket cannot express.
    needs_peeking: AtomicBool,
    /// It is held during every read, so none that knows of no ring can overtake a frame in one.
    pub(super) reader: Mutex<Reader>,
    pub(super) ring_socket: OnceLock<Arc<File>>,
    /// `None` if it can have no ring.
    pub(super) orders: Option<Orders>,
}

pub(super) enum Reader {
    /// With how often it has been read since that time.
    Socket(usize, Duration),
    Ring(Box<Ring>),
}

impl Link {
    pub(super) fn new(socket: File, offers_ufo: bool, orders: Option<Orders>) -> Self {
        let (virtio_headers, ring_socket) = Default::default();
        let reader = Reader::Socket(0, clock::now()).into();
        Self {
            socket,
            virtio_headers,
            needs_peeking: offers_ufo.into(),
            reader,
            ring_socket,
            orders,
        }
    }

    fn read_socket(&self, inbox: &mut Inbox, reads: &mut usize) -> io::Result<Reading> {
        let mut reading = Reading::default();
        while inbox.room() > reading.inexpressible as usize
            && !reading.ends_bare
            && !inbox.last().is_some_and(is_cut_finely)
        {
            *reads += 1;
            let result = if *reads > PEEKED_READS && !self.needs_peeking.load(Relaxed) {
                let room = inbox.room();
                match inbox.fill(room, &self.socket) {
                    // If such a frame has cut the batch short, the guest's next frame brings the rest.
                    Ok(count) if count < room => {
                        return Ok(reading);
                    }
                    result => result.map(drop),
                }
            } else {
                self.peek_and_read(inbox).map(|is_bare| reading.ends_bare = is_bare)
            };
            match result {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(reading),
                Err(error) if error.kind() == ErrorKind::InvalidInput => {
                    self.needs_peeking.store(true, Relaxed);
                    reading.inexpressible += 1;
                }
                result => result?,
            }
        }
        // A socket that has overflowed holds more than that.
        if *reads > PEEKED_READS {
            reading.overflows = tun::take_overflows(&self.socket)?.into();
        }
        Ok(Reading { has_more: true, ..reading })
    }

    /// Returns whether the frame lacks a virtio header.
    pub(super) fn peek_and_read(&self, inbox: &mut Inbox) -> io::Result<bool> {
        if !tun::is_next_inexpressible(&self.socket)? {
            return inbox.fill(1, &self.socket).map(|_| false);
        }
        self.needs_peeking.store(true, Relaxed);
        let _alone = self.virtio_headers.write();
        tun::set_virtio_headers(&self.socket, false)?;
        let result = inbox.fill(1, &self.socket);
        tun::set_virtio_headers(&self.socket, true)?;
        result.map(|_| true)
    }
}

impl Medium for Link {
    fn files(&self) -> Vec<&File> {
        [&self.socket].into_iter().chain(self.ring_socket.get().map(Arc::as_ref)).collect()
    }

    fn read(&self, into: &mut Buffers<'_>, reads: &mut usize) -> io::Result<Reading> {
        let (mut reader, before) = (self.reader.lock(), *reads);
        let (count, since) = match &mut *reader {
            Reader::Ring(ring) => return ring.read(self, into),
            Reader::Socket(count, since) => (count, since),
        };
        let reading = self.read_socket(into.inbox, reads)?;
        *count += *reads - before;
        if *count >= BUSY_READS {
            let now = clock::now();
            if now < *since + BUSY_TIME {
                self.orders.iter().for_each(Orders::ask_for_ring);
            }
            (*count, *since) = (0, now);
        }
        Ok(reading)
    }

    fn write(&self, parts: &[IoSlice<'_>]) -> io::Result<()> {
        let _shared = self.virtio_headers.read();
        (&self.socket).write_vectored(parts).map(drop)
    }

    fn write_each(&self, frames: &[IoSlice<'_>]) -> usize {
        let _shared = self.virtio_headers.read();
        tun::send_each(&self.socket, frames)
    }
}
