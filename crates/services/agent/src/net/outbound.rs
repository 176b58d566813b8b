//! What one worker has yet to send. The datapath fills it under the lock, and the worker empties it without.

use std::{
    io::IoSlice,
    mem,
    net::{SocketAddr, UdpSocket},
    sync::Arc,
    time::Duration,
};

use meshgate_datapath::Delayed;
use meshgate_wire::{
    offload::{Burst, Framing, Tail, VIRTIO_BYTES},
    packet::{ecn, vlan},
    tunnel::{Outgoing, Sealer, is_control, path_of},
};
use smallvec::SmallVec;

use super::{
    DeviceFile, Source,
    delay::{DelayQueue, DelayedFrame},
    socket::Socket,
};

/// A write runs the whole receive path of a guest that is a namespace. With no more than this many at once,
/// a tenant that floods its own guests pays for that in its own turn.
const FULL_WRITES: usize = 32;

pub struct Outbound {
    /// Whose it is.
    pub worker: u8,
    data: Socket,
    control: Socket,
    /// Those of the paths after the first, if there are any.
    paths: Vec<Socket>,
    is_full: bool,
    /// Frames for other agents that have their nonces, each with where it ends in `clear`.
    unsealed: Vec<(SocketAddr, Sealer, usize)>,
    clear: Vec<u8>,
    seals_later: bool,
    /// For devices, each with where it ends.
    frames: Vec<u8>,
    ends: Vec<usize>,
    /// How many of those in a row are for each.
    writes: Vec<(Arc<DeviceFile>, usize)>,
    /// Where the burst in hand is to go. Its data stays where it was read.
    pub burst: Option<Box<(Exit, Burst)>>,
    pub delayed: DelayQueue,
    failed_writes: u64,
}

/// A way out for a whole burst.
pub enum Exit {
    Tunnel(SocketAddr, Sealer),
    Device(Arc<DeviceFile>),
    Delay(Box<DelayedFrame>),
}

impl Outbound {
    pub(super) fn new(worker: u8, data: Socket, control: Socket, paths: Vec<Socket>) -> Self {
        let (frames, ends, writes, is_full) = Default::default();
        Self {
            worker,
            data,
            control,
            paths,
            is_full,
            unsealed: Vec::new(),
            clear: Vec::new(),
            seals_later: false,
            frames,
            ends,
            writes,
            burst: None,
            delayed: DelayQueue::default(),
            failed_writes: 0,
        }
    }

    /// An empty one for the same sockets.
    pub fn twin(&self) -> Self {
        Self::new(
            self.worker,
            self.data.twin(),
            self.control.twin(),
            self.paths.iter().map(Socket::twin).collect(),
        )
    }

    /// For a worker whose turn at the lock others may wait for.
    #[must_use]
    pub fn sealing_later(self) -> Self {
        Self { seals_later: true, ..self }
    }

    /// One of the tunnel's sockets, to receive from.
    pub fn socket(&self, source: Source) -> &UdpSocket {
        if source == Source::ControlSocket { &self.control } else { &self.data }.as_ref()
    }

    pub fn send(&mut self, to: SocketAddr, Outgoing { datagram, clear }: Outgoing<'_>) {
        // It must not overtake earlier packets of its flow.
        self.seal_waiting();
        let socket = self.socket_for(datagram);
        let ecn = if is_control(datagram) { 0 } else { ecn::of(clear) };
        socket.send_with_ecn(to, ecn, &[datagram]);
        self.is_full |= socket.is_half_full();
    }

    #[inline]
    pub fn send_unsealed(&mut self, to: SocketAddr, sealer: Sealer, frame: &[u8]) {
        if self.seals_later {
            self.clear.extend_from_slice(frame);
            self.unsealed.push((to, sealer, self.clear.len()));
        } else {
            self.seal(to, sealer, frame);
        }
    }

    #[inline]
    fn seal(&mut self, to: SocketAddr, sealer: Sealer, frame: &[u8]) {
        let socket = self.path(sealer.path());
        socket.seal(to, sealer, frame);
        self.is_full |= socket.is_half_full();
    }

    #[inline]
    fn seal_waiting(&mut self) {
        if !self.unsealed.is_empty() {
            let (mut unsealed, mut clear) =
                (mem::take(&mut self.unsealed), mem::take(&mut self.clear));
            let mut start = 0;
            for (to, sealer, end) in unsealed.drain(..) {
                self.seal(to, sealer, &clear[mem::replace(&mut start, end)..end]);
            }
            clear.clear();
            (self.unsealed, self.clear) = (unsealed, clear);
        }
    }

    pub fn socket_for(&mut self, datagram: &[u8]) -> &mut Socket {
        if is_control(datagram) { &mut self.control } else { self.path(path_of(datagram)) }
    }

    pub fn has_paths(&self) -> bool {
        !self.paths.is_empty()
    }

    pub fn write(&mut self, device: &Arc<DeviceFile>, frame: &[u8]) {
        self.write_in_vlan(device, frame, 0);
    }

    /// VLAN 0 has no tag.
    pub fn write_in_vlan(&mut self, device: &Arc<DeviceFile>, frame: &[u8], number: u16) {
        self.frames.extend([0; VIRTIO_BYTES]);
        match number {
            0 => self.frames.extend_from_slice(frame),
            _ => vlan::push(frame, vlan::tag(number), &mut self.frames),
        }
        self.ends.push(self.frames.len());
        match self.writes.last_mut() {
            Some((last, count)) if Arc::ptr_eq(last, device) => *count += 1,
            _ => self.writes.push((Arc::clone(device), 1)),
        }
        self.is_full |= self.ends.len() >= FULL_WRITES;
    }

    /// Gives the burst in hand its way out. Returns `false` if its frames must go one by one.
    pub fn write_burst(&mut self, device: &Arc<DeviceFile>, burst: Burst, vlan: u16) -> bool {
        let burst = if vlan == 0 { Some(burst) } else { burst.in_vlan(vlan) };
        self.burst = burst.map(|it| Box::new((Exit::Device(device.clone()), it)));
        self.burst.is_some()
    }

    /// Keeps a frame and its tail until their `turn`. `None` if their tenant has its share of the room.
    pub fn delay(
        &mut self,
        delayed: Delayed,
        (head, tail): (&[u8], Tail),
        turn: Duration,
    ) -> Option<()> {
        let mut bytes = Vec::with_capacity(head.len() + usize::from(tail.bytes));
        bytes.extend_from_slice(head);
        let frame = Box::new(DelayedFrame { delayed, turn, bytes, burst: None });
        let mut frame = Some(frame).filter(|it| self.delayed.has_room(it))?;
        if tail.is_empty() {
            self.delayed.push(frame);
        } else {
            let burst = Burst::led_by(head, Framing::Ethernet, tail)?;
            frame.burst = Some(burst.into());
            self.burst = Some(Box::new((Exit::Delay(frame), burst)));
        }
        Some(())
    }

    /// Sends the burst in hand, if it has been given a way out. `data` has that of each segment.
    pub fn send_burst<'a>(&mut self, data: impl Iterator<Item = &'a [u8]>) {
        let Some((exit, burst)) = self.burst.take().map(|it| *it) else { return };
        match exit {
            Exit::Tunnel(to, mut sealer) => {
                self.seal_waiting();
                let outbox = self.path(sealer.path()).outbox_for(to);
                for (index, data) in data.enumerate() {
                    let write = |out: &mut _| burst.write_segment(index, data, out);
                    outbox.push_with_ecn(to, burst.ecn(), |out| sealer.seal(out, write));
                }
                self.is_full |= outbox.is_half_full();
            }
            Exit::Delay(mut frame) => {
                data.skip(1).for_each(|it| frame.bytes.extend_from_slice(it));
                self.delayed.push(frame);
            }
            Exit::Device(device) => {
                self.flush_frames();
                let headers = burst.device_headers();
                let mut parts = SmallVec::<[_; 64]>::from_elem(IoSlice::new(&headers), 1);
                data.for_each(|it| parts.push(IoSlice::new(it)));
                self.failed_writes += u64::from(device.medium.write(&parts).is_err());
            }
        }
    }

    /// Whether it is time to [`flush`](Self::flush).
    #[inline]
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    #[inline]
    pub fn flush_if_full(&mut self) {
        self.seal_waiting();
        if self.is_full {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        self.seal_waiting();
        self.control.flush();
        self.data.flush();
        self.paths.iter_mut().for_each(Socket::flush);
        self.is_full = false;
        self.flush_frames();
    }

    /// How many packets the kernel has refused since the last call.
    pub fn take_failures(&mut self) -> u64 {
        let sockets = [&mut self.data, &mut self.control].into_iter().chain(&mut self.paths);
        sockets
            .map(|it| &mut it.losses.send_failed)
            .chain([&mut self.failed_writes])
            .map(mem::take)
            .sum()
    }

    pub fn prefetch(&self) {
        self.data.prefetch();
    }

    fn path(&mut self, path: u8) -> &mut Socket {
        let further = usize::from(path).checked_sub(1).and_then(|it| self.paths.get_mut(it));
        further.unwrap_or(&mut self.data)
    }

    fn flush_frames(&mut self) {
        let (mut start, mut ends) = (0, self.ends.drain(..));
        for (device, count) in self.writes.drain(..) {
            let frame = |end| IoSlice::new(&self.frames[mem::replace(&mut start, end)..end]);
            let frames = SmallVec::<[_; 64]>::from_iter(ends.by_ref().take(count).map(frame));
            self.failed_writes += device.medium.write_each(&frames) as u64;
        }
        self.frames.clear();
    }
}
