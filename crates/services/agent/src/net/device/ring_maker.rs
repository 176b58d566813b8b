//! The thread that gives busy devices their rings. The kernel takes tens of milliseconds for each.

use std::{
    fs::File,
    io,
    sync::{
        Arc, Once, Weak,
        atomic::Ordering::SeqCst,
        mpsc::{self, Sender},
    },
    thread,
};

use meshgate_sys::{
    Keeper,
    packet_ring::{PacketRing, steer},
};
use mio::Registry;

use super::{
    DeviceFile,
    link::{Link, Reader},
    ring::{self, Ring},
};
use crate::net::Source;

/// It serves the devices in the namespace in which it was started.
#[derive(Clone)]
pub struct RingMaker(Sender<(Job, Arc<DeviceFile<Link>>)>);

enum Job {
    Make,
    GiveUp,
}

/// What one device may ask for, each once.
pub(super) struct Orders {
    maker: RingMaker,
    device: Weak<DeviceFile<Link>>,
    made: Once,
    given_up: Once,
}

impl RingMaker {
    pub fn start(workers: &[Registry], keeper: Option<Arc<Keeper>>) -> io::Result<Self> {
        let workers: Vec<_> = workers.iter().map(Registry::try_clone).collect::<Result<_, _>>()?;
        let (jobs, queued) = mpsc::channel::<(Job, Arc<DeviceFile<Link>>)>();
        thread::Builder::new().name("device-rings".into()).spawn(move || {
            for (job, device) in queued {
                let result = match job {
                    Job::Make => make(&device, &workers, keeper.as_deref()),
                    Job::GiveUp => steer(&device.medium.socket, &ring::NONE),
                };
                if let Err(error) = result {
                    tracing::warn!(%error, "cannot set a busy device's ring up");
                }
            }
        })?;
        Ok(Self(jobs))
    }

    /// For the new `socket` of that `device`.
    pub(super) fn take_on(&self, socket: &File, device: &Weak<DeviceFile<Link>>) -> Option<Orders> {
        let complain = |error: &_| tracing::warn!(%error, "this device can have no ring");
        PacketRing::allow_beside(socket).inspect_err(complain).ok()?;
        let (made, given_up) = (Once::new(), Once::new());
        Some(Orders { maker: self.clone(), device: device.clone(), made, given_up })
    }
}

impl Orders {
    pub fn ask_for_ring(&self) {
        self.made.call_once(|| self.ask(Job::Make));
    }

    /// All further frames go to the socket.
    pub fn give_ring_up(&self) {
        self.given_up.call_once(|| self.ask(Job::GiveUp));
    }

    fn ask(&self, job: Job) {
        _ = self.device.upgrade().map(|device| self.maker.0.send((job, device)));
    }
}

fn make(
    device: &DeviceFile<Link>,
    workers: &[Registry],
    keeper: Option<&Keeper>,
) -> io::Result<()> {
    let (link, ring) = (&device.medium, PacketRing::beside(&device.medium.socket)?);
    let number = device.number.lock();
    let socket = link.ring_socket.get_or_init(|| ring.socket().clone());
    *link.reader.lock() = Reader::Ring(Ring::new(ring).into());
    let watched =
        Source::Device(*number).watch(socket, &workers[usize::from(device.worker.load(SeqCst))]);
    drop(number);
    keeper.into_iter().for_each(|it| it.keep(socket));
    watched.and_then(|()| steer(&link.socket, &ring::EXPRESSIBLE))
}
