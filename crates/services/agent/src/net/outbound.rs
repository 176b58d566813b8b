//! What one worker has yet to send. The datapath fills it under the lock, and the worker empties it without.

use std::{
    io::IoSlice,
    mem,
    net::{SocketAddr, UdpSocket},
    sync::Arc,
};

use meshgate_wire::{
    offload::{Burst, VIRTIO_BYTES},
    tunnel::{Sealer, is_control},
};
use smallvec::SmallVec;

use super::{DeviceFile, Source, socket::Socket};

/// A write runs the whole receive path of a guest that is a namespace. With no more than this many at once,
/// a tenant that floods its own guests pays for that in its own turn.
const FULL_WRITES: usize = 32;

pub struct Outbound {
    /// Whose it is.
    pub worker: u8,
    data: Socket,
    control: Socket,
    /// For devices. Each write has where its bytes end.
    frames: Vec<u8>,
    writes: Vec<(Arc<DeviceFile>, usize)>,
    /// Where the burst in hand is to go. Its data stays where it was read.
    pub burst: Option<Box<(Exit, Burst)>>,
    failed_writes: u64,
}

/// A way out for a whole burst.
pub enum Exit {
    Tunnel(SocketAddr, Sealer),
    Device(Arc<DeviceFile>),
}

impl Outbound {
    pub(super) fn new(worker: u8, data: Socket, control: Socket) -> Self {
        let (frames, writes) = Default::default();
        Self { worker, data, control, frames, writes, burst: None, failed_writes: 0 }
    }

    /// An empty one for the same sockets.
    pub fn twin(&self) -> Self {
        Self::new(self.worker, self.data.handle().into(), self.control.handle().into())
    }

    /// One of the tunnel's sockets, to receive from.
    pub fn socket(&self, source: Source) -> &UdpSocket {
        if source == Source::ControlSocket { &self.control } else { &self.data }.as_ref()
    }

    pub fn send(&mut self, to: SocketAddr, datagram: &[u8]) {
        let socket = if is_control(datagram) { &mut self.control } else { &mut self.data };
        socket.send(to, &[datagram]);
    }

    pub fn write(&mut self, device: &Arc<DeviceFile>, frame: &[u8]) {
        self.frames.extend([0; VIRTIO_BYTES]);
        self.frames.extend_from_slice(frame);
        self.writes.push((Arc::clone(device), self.frames.len()));
    }

    /// Sends the burst in hand, if it has been given a way out. `data` has that of each segment.
    pub fn send_burst<'a>(&mut self, data: impl Iterator<Item = &'a [u8]>) -> bool {
        let Some((exit, burst)) = self.burst.take().map(|it| *it) else { return false };
        match exit {
            Exit::Tunnel(to, mut sealer) => {
                for (index, data) in data.enumerate() {
                    let write = |out: &mut _| burst.write_segment(index, data, out);
                    self.data.outbox.push_with(to, |out| sealer.seal(out, write));
                }
            }
            Exit::Device(device) => {
                self.flush_frames();
                let headers = burst.device_headers();
                let mut parts = SmallVec::<[_; 64]>::from_elem(IoSlice::new(&headers), 1);
                data.for_each(|it| parts.push(IoSlice::new(it)));
                self.failed_writes += u64::from(device.write(&parts).is_err());
            }
        }
        true
    }

    /// Whether it is time to [`flush`](Self::flush).
    #[inline]
    pub fn is_full(&self) -> bool {
        self.writes.len() >= FULL_WRITES || self.data.outbox.is_half_full()
    }

    pub fn flush(&mut self) {
        self.control.flush();
        self.data.flush();
        self.flush_frames();
    }

    /// How many packets the kernel has refused since the last call.
    pub fn take_failures(&mut self) -> u64 {
        let sockets = [&mut self.data, &mut self.control].map(|it| &mut it.losses.send_failed);
        sockets.into_iter().chain([&mut self.failed_writes]).map(mem::take).sum()
    }

    pub fn prefetch(&self) {
        self.data.prefetch();
    }

    fn flush_frames(&mut self) {
        let mut start = 0;
        for (device, end) in self.writes.drain(..) {
            let frame = IoSlice::new(&self.frames[mem::replace(&mut start, end)..end]);
            self.failed_writes += u64::from(device.write(&[frame]).is_err());
        }
        self.frames.clear();
    }
}
