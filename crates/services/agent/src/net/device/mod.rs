//! A device that leads to a guest, to a physical network or to the outside. It leaves checksums and segmentation to the agent.

mod link;
mod ring;
mod ring_maker;
mod tap;

use std::{
    fs::File,
    io::{self, IoSlice},
    os::fd::AsRawFd,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
};

use meshgate_sys::{
    Frames,
    udp::{Inbox, Received},
};
use meshgate_wire::offload::Framing;
use mio::{Registry, unix::SourceFd};
use parking_lot::Mutex;

pub use self::ring_maker::RingMaker;
use self::{link::Link, tap::Tap};
use super::Source;
use crate::runs::ProcessHandle;

/// An open device.
#[derive(Clone)]
pub struct Device {
    pub file: Arc<DeviceFile>,
    /// The process at its other end. Once that has ended the device fails, since any further frame
    /// may be another guest's.
    pub hypervisor: Option<ProcessHandle>,
    pub framing: Framing,
    /// A TAP does, and a veth does not.
    pub offers_ufo: bool,
    /// Its frames say when they came.
    pub has_timestamps: bool,
}

/// One worker reads it, and any may write.
pub struct DeviceFile<M: ?Sized = dyn Medium> {
    /// The one that reads it. Any other drops its events, and a full socket signals no more. So no copy may have an old value.
    worker: AtomicU8,
    /// Its number there. Whoever changes what a worker waits on holds this.
    number: Mutex<usize>,
    pub medium: M,
}

/// How frames pass between the agent and a device. Each begins with a virtio header.
pub trait Medium: Send + Sync {
    /// Those that signal when there is more to read.
    fn files(&self) -> Vec<&File>;

    /// See [`Device::read`].
    fn read(&self, into: &mut Buffers<'_>, reads: &mut usize) -> io::Result<Reading>;

    /// Hands the device one frame, which is lost if the device is down or full.
    fn write(&self, parts: &[IoSlice<'_>]) -> io::Result<()>;

    /// The same for several. Returns how many are lost.
    fn write_each(&self, frames: &[IoSlice<'_>]) -> usize;
}

/// Where one batch is read to. A medium leaves it in one of the two.
pub struct Buffers<'a> {
    pub inbox: &'a mut Inbox,
    pub frames: &'a mut Frames,
}

/// What has come of reading one batch.
#[derive(Default)]
pub struct Reading {
    pub has_more: bool,
    /// The last frame lacks a virtio header.
    pub ends_bare: bool,
    /// Frames that the kernel has dropped because no virtio header can express their offload.
    pub inexpressible: u64,
    /// Frames that a socket had no room for. A TAP's or TUN's own are in its `tx_dropped`.
    pub overflows: u64,
}

impl Buffers<'_> {
    #[inline]
    pub fn drain(&mut self) -> impl Iterator<Item = Received<'_>> {
        self.frames.drain().chain(self.inbox.drain())
    }
}

impl<M> DeviceFile<M> {
    fn new(medium: M) -> Self {
        Self { worker: AtomicU8::new(0), number: Mutex::new(0), medium }
    }
}

impl Device {
    /// For the file of a TAP or a TUN.
    pub fn new(file: File, framing: Framing) -> Self {
        let file = Arc::new(DeviceFile::new(Tap(file)));
        Self { file, hypervisor: None, framing, offers_ufo: true, has_timestamps: false }
    }

    /// For a packet socket on any Ethernet device. With `rings`, it gets a mapped ring once it is busy.
    pub fn of_link(socket: File, offers_ufo: bool, rings: Option<&RingMaker>) -> Self {
        let file = Arc::new_cyclic(|this| {
            let orders = rings.and_then(|it| it.take_on(&socket, this));
            DeviceFile::new(Link::new(socket, offers_ufo, orders))
        });
        let framing = Framing::Ethernet;
        Self { file, hypervisor: None, framing, offers_ufo, has_timestamps: true }
    }

    /// The one that reads it.
    pub fn worker(&self) -> u8 {
        self.file.worker.load(SeqCst)
    }

    /// Has that one of the `workers` read it, as the device of this `number`.
    pub fn watch(&self, number: usize, worker: u8, workers: &[Registry]) -> io::Result<()> {
        let mut own = self.file.number.lock();
        *own = number;
        self.register(number, worker, workers)
    }

    /// Has another read it. If that fails, its worker keeps it.
    pub fn assign(&self, worker: u8, workers: &[Registry]) {
        let (number, before) = (self.file.number.lock(), self.worker());
        if worker != before {
            let has_moved = self.register(*number, worker, workers).is_ok();
            self.deregister(&workers[usize::from(before)]);
            if !has_moved {
                self.deregister(&workers[usize::from(worker)]);
                _ = self.register(*number, before, workers);
            }
        }
    }

    fn register(&self, number: usize, worker: u8, workers: &[Registry]) -> io::Result<()> {
        // First, because that worker may get an event at once.
        self.file.worker.store(worker, SeqCst);
        let watch = |file| Source::Device(number).watch(file, &workers[usize::from(worker)]);
        self.file.medium.files().into_iter().try_for_each(watch)
    }

    fn deregister(&self, registry: &Registry) {
        for file in self.file.medium.files() {
            _ = registry.deregister(&mut SourceFd(&file.as_raw_fd()));
        }
    }

    pub fn has_lost_hypervisor(&self) -> bool {
        self.hypervisor.as_ref().is_some_and(ProcessHandle::has_ended)
    }

    /// Puts one batch of frames into the empty buffers. `reads` counts the device's since it last paused.
    /// An error means that the device is gone, and leaves the buffers empty.
    pub fn read(&self, into: &mut Buffers<'_>, reads: &mut usize) -> io::Result<Reading> {
        let mut result = self.file.medium.read(into, reads);
        // After the reads, because the agent may have been paused just before one.
        if self.has_lost_hypervisor() {
            result = Err(io::Error::other("its hypervisor has ended"));
        }
        result.inspect_err(|_| drop(into.drain()))
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::OwnedFd;

    use super::*;

    /// A worker keeps its copy between batches, and drops an event for a device that is not its own.
    #[test]
    fn every_copy_of_a_device_names_its_present_worker() {
        let workers = [(); 2].map(|()| mio::Poll::new().unwrap().registry().try_clone().unwrap());
        let (reader, _writer) = io::pipe().unwrap();
        let device = Arc::new(Device::new(OwnedFd::from(reader).into(), Framing::Ethernet));
        let in_use = device.clone();
        device.assign(1, &workers);
        assert_eq!(in_use.worker(), 1);
    }
}
