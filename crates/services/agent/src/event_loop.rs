//! The agent's one thread.

use std::{
    convert::Infallible,
    io::ErrorKind,
    mem,
    time::{Duration, Instant},
};

use anyhow::Context;
use meshgate_model::Trust;
use meshgate_sys::udp::Inbox;
use meshgate_wire::stream::Update;
use mio::{Events, Poll, Token};

use crate::{
    Args,
    clock::now,
    control::{Control, Listener},
    lab::{Moderation, Rings},
    net::{Source, Tunnel},
    operator::{Caller, ControlView, Desk, Server},
    role::{Role, Uplink},
};

const MAX_EVENTS: usize = 64;

/// The rings' share of a turn. With more than the tunnel's, a busy agent would starve that.
const RING_BATCH: usize = 16;

/// After this much config has been decoded and freed, it is worth giving pages back.
const TRIM_AFTER_BYTES: usize = 256 << 10;

pub struct EventLoop<R> {
    poll: Poll,
    control: Control,
    server: Server,
    inbox: Inbox,
    /// A datagram from a ring.
    datagram: Vec<u8>,
    agent: Agent<R>,
    /// What may have more to read. Sources signal only when they become readable.
    ready: Ready,
    moderation: Moderation,
}

/// All that the control link and operators act on.
struct Agent<R> {
    role: R,
    uplink: Uplink,
    desk: Desk,
    untrimmed_bytes: usize,
}

#[derive(Default)]
struct Ready {
    edge: Vec<Source>,
    rings: bool,
    ring_socket: bool,
    control: bool,
    tunnel: bool,
    operators: Vec<Source>,
}

impl<R: Role> EventLoop<R> {
    /// Binds every socket before it replays the config, so packets queue meanwhile.
    pub fn open(args: &Args, poll: Poll, role: R) -> anyhow::Result<Self> {
        let registry = poll.registry();
        let uplink = Uplink::new(Tunnel::open(args, registry)?);
        let server = Server::open(args, registry)?;
        let mut agent = Agent { role, uplink, desk: Desk::new(args), untrimmed_bytes: 0 };
        agent.role.set_trust(Trust::Empty);
        let mut control =
            Control::open(&args.control(), registry, Source::Control.into(), &mut agent)?;
        control.set_cut(args.start_cut);
        tracing::info!(name = args.name, role = ?args.role, tunnel = %args.tunnel, "started");
        let (inbox, datagram, ready) = Default::default();
        let moderation = Moderation::new(Duration::from_micros(args.moderation_us.into()));
        Ok(Self { poll, control, server, inbox, datagram, agent, ready, moderation })
    }

    pub fn run(mut self) -> anyhow::Result<Infallible> {
        let mut events = Events::with_capacity(MAX_EVENTS);
        self.follow_control();
        loop {
            self.turn();
            let patience = self.patience();
            match self.poll.poll(&mut events, Some(patience)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                waited => waited.context("cannot wait for packets")?,
            }
            events.iter().for_each(|event| self.ready.mark(event.token()));
        }
    }

    /// One bounded batch from each source, so that none starves another.
    ///
    /// The VMs come first, so that a VM's last frames leave before the news of its move freezes
    /// its port. Config comes before the tunnel, whose senders may have that config already.
    fn turn(&mut self) {
        let Agent { role, uplink, .. } = &mut self.agent;
        let (inbox, start) = (&mut self.inbox, now());
        self.ready.edge.retain(|&source| role.read_edge(source, inbox, start, uplink));
        self.read_rings(start);

        if mem::take(&mut self.ready.control) {
            self.agent.flush();
            self.control.ready(&mut self.agent);
            self.follow_control();
        }
        if self.control.deadline() <= Instant::now() {
            self.control.on_timer(&mut self.agent);
            self.follow_control();
        }

        let Agent { role, uplink, .. } = &mut self.agent;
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
        self.agent.flush();
        self.agent.uplink.send_requests(&mut self.control);
        self.control.report_devices(self.agent.role.take_changed_devices());
        self.serve_operators();
    }

    /// Looks whether or not a bell rang, since it rings only for an agent that sleeps.
    fn read_rings(&mut self, now: Duration) {
        let Agent { role, uplink, .. } = &mut self.agent;
        if mem::take(&mut self.ready.ring_socket) {
            role.rings().into_iter().for_each(Rings::on_socket_event);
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

    fn follow_control(&mut self) {
        let status = self.control.status();
        self.agent.role.set_trust(status.trust);
        if status.received_bytes > self.agent.desk.control.received_bytes {
            self.agent.role.heard_relay(Duration::from_millis(status.stale_ms.into()), now());
        }
        self.agent.desk.control = ControlView::from(status);
        if self.agent.untrimmed_bytes >= TRIM_AFTER_BYTES {
            self.agent.untrimmed_bytes = 0;
            meshgate_sys::release_free_memory();
        }
    }

    fn serve_operators(&mut self) {
        let Agent { role, uplink, desk, .. } = &mut self.agent;
        for source in self.ready.operators.drain(..) {
            self.server.ready(source, self.poll.registry(), |protocol, request| {
                let caller = Caller::Local(&mut self.control);
                desk.serve(protocol, request, caller, role, &mut uplink.tunnel)
            });
        }
    }

    /// How long it may sleep. A busy agent takes a nap first, from which no packet wakes it.
    fn patience(&mut self) -> Duration {
        if self.ready.tunnel || self.ready.rings || !self.ready.edge.is_empty() {
            return Duration::ZERO;
        }
        let now = now();
        if let Some(nap) = self.moderation.on_idle(now) {
            std::thread::sleep(nap);
            return Duration::ZERO;
        }
        if self.agent.role.rings().is_some_and(|rings| !rings.arm()) {
            return Duration::ZERO;
        }
        let control = self.control.deadline().saturating_duration_since(Instant::now());
        let role = self.agent.role.next_deadline();
        role.map_or(control, |deadline| control.min(deadline.saturating_sub(now)))
    }
}

impl Ready {
    fn mark(&mut self, token: Token) {
        match Source::from(token) {
            Source::Control => self.control = true,
            Source::Tunnel => self.tunnel = true,
            Source::RingSocket => self.ring_socket = true,
            Source::RingBell => {}
            source @ Source::Operator(_) => self.operators.push(source),
            source if self.edge.contains(&source) => {}
            source => self.edge.push(source),
        }
    }
}

impl<R: Role> Agent<R> {
    fn flush(&mut self) {
        self.uplink.tunnel.flush();
        self.role.flush();
    }
}

impl<R: Role> Listener for Agent<R> {
    fn apply(&mut self, frame: &Update) {
        self.untrimmed_bytes += frame.entries.len();
        self.role.apply(frame, now(), &mut self.uplink);
    }

    fn answer(&mut self, query: &str) -> String {
        self.desk.answer(query, Caller::Relay, &mut self.role, &mut self.uplink.tunnel)
    }
}
