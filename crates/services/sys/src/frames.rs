//! Frames that have been copied out of a device, one behind the other.

use std::{
    fs::File,
    io,
    net::{Ipv4Addr, SocketAddr},
    time::{Duration, SystemTime},
};

use socket2::SockRef;

use crate::udp::Received;

/// One batch has so many at most, and about so many bytes. Those stay in the processor's cache until they are sent.
const BATCH_FRAMES: usize = 64;
const BATCH_BYTES: usize = 256 << 10;

/// It takes no memory until it is used.
#[derive(Default)]
pub struct Frames {
    bytes: Vec<u8>,
    /// Each with its length.
    notes: Vec<(Note, usize)>,
}

/// What the kernel says of a frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct Note {
    /// By the wall clock.
    pub came: Duration,
    /// See [`Received::tag`].
    pub tag: Option<[u8; 4]>,
}

impl Frames {
    /// How many more the batch should take.
    #[inline]
    pub fn room(&self) -> usize {
        match self.notes.len() {
            0 => BATCH_FRAMES,
            _ if self.bytes.len() >= BATCH_BYTES => 0,
            count => BATCH_FRAMES.saturating_sub(count),
        }
    }

    /// Adds a copy.
    #[inline]
    pub fn push(&mut self, note: Note, frame: &[u8]) {
        self.begin();
        self.bytes.extend_from_slice(frame);
        self.notes.push((note, frame.len()));
    }

    /// Adds the next message of a socket, which has that `length`.
    pub(crate) fn receive(&mut self, note: Note, length: usize, socket: &File) -> io::Result<()> {
        self.begin();
        self.bytes.reserve(length);
        let length = SockRef::from(socket).recv(&mut self.bytes.spare_capacity_mut()[..length])?;
        // SAFETY: the kernel has just written so many bytes of the spare capacity.
        unsafe { self.bytes.set_len(self.bytes.len() + length) };
        self.notes.push((note, length));
        Ok(())
    }

    /// The frame that was added last.
    #[inline]
    pub fn last(&self) -> Option<&[u8]> {
        self.notes.last().map(|(_, length)| &self.bytes[self.bytes.len() - length..])
    }

    /// Empties the batch.
    #[inline]
    pub fn drain(&mut self) -> impl Iterator<Item = Received<'_>> {
        let now = self.notes.first().and_then(|_| SystemTime::UNIX_EPOCH.elapsed().ok());
        let (now, mut rest) = (now.unwrap_or_default(), &mut self.bytes[..]);
        self.notes.drain(..).map(move |(Note { came, tag }, length)| {
            let bytes;
            (bytes, rest) = std::mem::take(&mut rest).split_at_mut(length);
            let from = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
            Received { from, bytes, waited: now.saturating_sub(came), tag, is_congested: false }
        })
    }

    #[inline]
    fn begin(&mut self) {
        if self.notes.is_empty() {
            self.bytes.clear();
        }
    }
}
