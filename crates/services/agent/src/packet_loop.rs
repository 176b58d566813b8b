//! The thread that forwards packets.

use std::{convert::Infallible, io::ErrorKind, mem, time::Duration};

use anyhow::Context;
use meshgate_sys::udp::Inbox;
use mio::{Events, Poll, Token};

use crate::{Args, clock::now, lab::Moderation, net::Source, role::Role, worker::Worker};

const MAX_EVENTS: usize = 64;

/// How many datagrams a turn takes from the rings. If that were more than it takes from the tunnel,
/// a busy agent would starve the tunnel.
const RING_BATCH: usize = 16;

/// The packet loop's view of the control side: either the control loop itself, which is then polled
/// from this thread, or the handle of the thread that runs it.
pub trait ControlSide {
    /// Notes that one of the control side's sockets, or its thread, has signalled.
    fn mark_ready(&mut self, source: Source);

    /// Lets the control side apply the config that it has for this worker. An error ends the agent.
    fn before_tunnel<R: Role>(&mut self, worker: &mut Worker<R>) -> anyhow::Result<()>;

    /// Takes what the worker has to tell the relay.
    fn end_turn<R: Role>(&mut self, worker: &mut Worker<R>);

    /// How long the packet loop may sleep as far as the control side is concerned; `None` for ever.
    fn timeout(&self) -> Option<Duration>;
}

pub struct PacketLoop<R, C> {
    poll: Poll,
    worker: Worker<R>,
    control: C,
    inbox: Inbox,
    /// Space for one datagram from a ring.
    datagram: Vec<u8>,
    ready: Ready,
    moderation: Moderation,
}

/// The sources that may have more to read. Epoll is edge-triggered, so it will not say so again.
#[derive(Default)]
struct Ready {
    /// Devices and sockets that lead to VMs or to the outside.
    edge: Vec<Source>,
    rings: bool,
    ring_socket: bool,
    tunnel: bool,
}

impl<R: Role, C: ControlSide> PacketLoop<R, C> {
    pub fn new(args: &Args, poll: Poll, worker: Worker<R>, control: C) -> Self {
        let (inbox, datagram, ready) = Default::default();
        let moderation = Moderation::new(Duration::from_micros(args.moderation_us.into()));
        Self { poll, worker, control, inbox, datagram, ready, moderation }
    }

    pub fn run(mut self) -> anyhow::Result<Infallible> {
        let mut events = Events::with_capacity(MAX_EVENTS);
        loop {
            self.turn()?;
            let timeout = self.prepare_to_sleep();
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                waited => waited.context("cannot wait for packets")?,
            }
            events.iter().for_each(|event| self.mark_ready(event.token()));
        }
    }

    /// Takes one bounded batch from each source, so that none starves another.
    ///
    /// The VMs come first, so that a migrating VM's last frames leave before the config that freezes
    /// its port is applied. Config comes before the tunnel, whose senders may have it already.
    fn turn(&mut self) -> anyhow::Result<()> {
        let Worker { role, uplink } = &mut self.worker;
        let (inbox, start) = (&mut self.inbox, now());
        self.ready.edge.retain(|&source| role.read_edge(source, inbox, start, uplink));
        self.read_rings(start);

        self.control.before_tunnel(&mut self.worker)?;

        let Worker { role, uplink } = &mut self.worker;
        let now = now();
        if self.ready.tunnel {
            self.ready.tunnel = self.inbox.receive(&uplink.tunnel.socket(), |from, datagram| {
                self.moderation.count(1);
                role.read_tunnel(from, datagram, now, uplink);
            });
        }
        if role.next_deadline().is_some_and(|deadline| deadline <= now) {
            role.on_timer(now, uplink);
        }
        self.worker.flush();
        self.control.end_turn(&mut self.worker);
        Ok(())
    }

    /// Reads the rings on every turn, because their doorbell is rung only while the agent sleeps.
    fn read_rings(&mut self, now: Duration) {
        let Worker { role, uplink } = &mut self.worker;
        if mem::take(&mut self.ready.ring_socket)
            && let Some(rings) = role.rings()
        {
            rings.on_socket_event();
        }
        self.ready.rings = true;
        for _ in 0..RING_BATCH {
            let Some(from) = role.rings().and_then(|rings| rings.receive(&mut self.datagram))
            else {
                self.ready.rings = false;
                break;
            };
            self.moderation.count(1);
            role.read_guest(from, &mut self.datagram, now, uplink);
        }
    }

    /// Returns the timeout for epoll. With `--moderation-us`, a busy agent first naps here, where no
    /// packet wakes it.
    fn prepare_to_sleep(&mut self) -> Option<Duration> {
        if self.ready.tunnel || self.ready.rings || !self.ready.edge.is_empty() {
            return Some(Duration::ZERO);
        }
        let now = now();
        if let Some(nap) = self.moderation.on_idle(now) {
            std::thread::sleep(nap);
            return Some(Duration::ZERO);
        }
        if self.worker.role.rings().is_some_and(|rings| !rings.arm()) {
            return Some(Duration::ZERO);
        }
        let timer = self.worker.role.next_deadline().map(|deadline| deadline.saturating_sub(now));
        timer.into_iter().chain(self.control.timeout()).min()
    }

    fn mark_ready(&mut self, token: Token) {
        match Source::from(token) {
            source @ (Source::Relay | Source::Admin(_) | Source::OtherThread) => {
                self.control.mark_ready(source)
            }
            Source::Tunnel => self.ready.tunnel = true,
            Source::RingSocket => self.ready.ring_socket = true,
            Source::RingDoorbell => {}
            source if self.ready.edge.contains(&source) => {}
            source => self.ready.edge.push(source),
        }
    }
}
