//! Reads the sockets, rings and devices, and works out how long each packet has waited there.

use std::{net::UdpSocket, time::Duration};

use meshgate_datapath::{Arrival, overload::MAX_WAIT};
use meshgate_sys::udp::{Inbox, Received};

use crate::{
    clock::now,
    net::{DeviceReader, Source},
    role::{Edge, Origin, Role},
    worker::Worker,
};

/// How many datagrams one batch takes from the rings. It is as many as from a socket.
const RING_BATCH: usize = 16;

/// Long enough to empty a TAP's queue of packets that are only dropped.
const FLUSH_TIME: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Intake {
    inbox: Inbox,
    reader: DeviceReader,
    /// Space for one datagram from a ring.
    datagram: Vec<u8>,
    /// How long the agent was last stalled for, and until when that is held against a device's frames.
    stall: (Duration, Duration),
    /// How many packets have been read in this turn.
    pub count: usize,
}

impl Intake {
    /// A TAP's or TUN's file has no timestamps. So after the agent has been stalled for too long, all
    /// that is in one is taken to have waited throughout.
    pub fn note_stall(&mut self, length: Duration, now: Duration) {
        if length > MAX_WAIT {
            self.stall = (length, now + FLUSH_TIME);
        }
    }

    /// Takes one batch from a source, and returns whether more may be waiting.
    pub fn read<R: Role>(&mut self, source: Source, worker: &mut Worker<R>) -> bool {
        let now = now();
        let Self { inbox, reader, datagram, stall, count } = self;
        let mut take = |worker: &mut Worker<R>, origin, bytes: &mut [u8], waited| {
            *count += 1;
            worker.role.receive(origin, bytes, Arrival { now, waited }, &mut worker.uplink);
        };
        let mut read_socket = |worker: &mut _, socket: &UdpSocket, origin: fn(_) -> Origin| {
            let each = |Received { from, bytes, waited }: Received| {
                take(worker, origin(from), bytes, waited)
            };
            inbox.try_receive(socket, each).unwrap_or_else(|error| Inbox::may_have_more(&error))
        };
        match source {
            Source::Tunnel | Source::ControlSocket => {
                let socket = worker.uplink.tunnel.socket(source);
                read_socket(worker, &socket, Origin::Tunnel)
            }
            Source::RingDoorbell => (0..RING_BATCH).all(|_| {
                let next = worker.role.rings().and_then(|rings| rings.receive(datagram, now));
                next.map(|(from, waited)| take(worker, Origin::Guests(from), datagram, waited))
                    .is_some()
            }),
            _ => match worker.role.edge(source, now) {
                None => false,
                Some(Edge::Socket(socket)) => read_socket(worker, &socket, Origin::Guests),
                Some(Edge::Device(number, device)) => {
                    let guess = if now < stall.1 { stall.0 } else { Duration::ZERO };
                    let read = reader.read(&device, inbox, |bytes, waited| {
                        take(worker, Origin::Device(number), bytes, waited.unwrap_or(guess));
                    });
                    worker.role.read_losses().malformed += std::mem::take(&mut reader.malformed);
                    read.unwrap_or_else(|error| {
                        worker.role.on_device_failure(number, &error, now);
                        false
                    })
                }
            },
        }
    }
}
