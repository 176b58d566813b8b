//! The sockets to the relays, driven by the pure [`RelaySelector`].

use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use meshgate_channel::{Channel, SCRATCH_BYTES};
use meshgate_model::Revision;
use meshgate_pki::{Credentials, Peer, control_name};
use meshgate_sync::follow::{Action, DeviceReport, Follower, RelaySelector};
use meshgate_sync::timing::{Now, PROBE_PAUSE};
use meshgate_wire::stream::{Devices, FromAgent, MAX_DOWN_BYTES, RelayProbe, Warnings};
use mio::net::{TcpStream, UdpSocket};
use mio::{Interest, Registry, Token};
use rustls::{ClientConfig, ClientConnection};

use super::ControlOptions;

struct Stream {
    relay: SocketAddr,
    channel: Channel,
    /// Whether the relay has sent a batch on it, and so has accepted this agent.
    served: bool,
    /// The last [`FromAgent::Synced`] sent on it.
    synced: Revision,
    /// The last [`FromAgent::Warnings`] sent on it.
    warnings: Warnings,
}

pub(super) struct Link {
    started: Instant,
    relays: Vec<SocketAddr>,
    tls: Arc<ClientConfig>,
    registry: Registry,
    token: Token,
    selector: RelaySelector,
    probes: UdpSocket,
    stream: Option<Stream>,
    /// How many streams it has opened, which identifies the latest.
    pub streams_opened: u64,
    devices: DeviceReport,
    scratch: Vec<u8>,
    /// A fault test has cut the link: nothing is read or sent.
    cut: bool,
}

impl Link {
    pub fn new(
        options: &ControlOptions,
        registry: &Registry,
        token: Token,
    ) -> anyhow::Result<Self> {
        let credentials = Credentials::load(&options.credentials)?;
        ensure!(
            credentials.holder() == Some(&Peer::Agent(options.name.clone())),
            "the certificate in {} is not for the agent {}; check --name, or run `meshgate enrol`",
            options.credentials.display(),
            options.name,
        );
        let first = options.relays.first().context("no relay to follow; give --relays")?;
        let any = if first.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let mut probes = UdpSocket::bind(SocketAddr::new(any, 0))?;
        meshgate_sys::mark_as_control(&probes);
        registry.register(&mut probes, token, Interest::READABLE)?;
        Ok(Self {
            started: Instant::now(),
            relays: options.relays.clone(),
            tls: credentials.client_config(),
            registry: registry.try_clone()?,
            token,
            selector: RelaySelector::new(
                options.relays.len(),
                RandomState::new().hash_one(&options.name),
            ),
            probes,
            stream: None,
            streams_opened: 0,
            devices: DeviceReport::default(),
            scratch: vec![0; SCRATCH_BYTES],
            cut: false,
        })
    }

    fn now(&self) -> Now {
        self.started.elapsed()
    }

    pub fn deadline(&self) -> Instant {
        self.started + self.selector.deadline()
    }

    /// Whether a relay has served the stream, and has not fallen silent since.
    pub fn is_connected(&self) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.served)
            && self.selector.is_connected(self.now())
    }

    /// See [`RelaySelector::no_relay_is_ahead_of`].
    pub fn no_relay_is_ahead_of(&self, revision: Revision) -> bool {
        self.selector.no_relay_is_ahead_of(revision)
    }

    /// Tells the relay how much config is on disk, if that is news to it.
    pub fn report_synced(&mut self, revision: Revision) -> io::Result<()> {
        let is_news = |stream: &&mut Stream| stream.served && stream.synced < revision;
        let Some(stream) = self.stream.as_mut().filter(is_news).filter(|_| !self.cut) else {
            return Ok(());
        };
        stream.synced = revision;
        stream.channel.send(&FromAgent::Synced(revision))
    }

    /// Tells the relay what an operator should mend, if that is news to it.
    pub fn report_warnings(&mut self, warnings: Warnings) -> io::Result<()> {
        let is_news = |stream: &&mut Stream| stream.served && stream.warnings != warnings;
        let Some(stream) = self.stream.as_mut().filter(is_news).filter(|_| !self.cut) else {
            return Ok(());
        };
        stream.warnings = warnings;
        stream.channel.send(&FromAgent::Warnings(warnings))
    }

    pub fn set_cut(&mut self, cut: bool) {
        self.cut = cut;
    }

    /// Reads both sockets. What came before an error is still in the inbox.
    pub fn receive(&mut self) -> io::Result<()> {
        if self.cut {
            return Ok(());
        }
        let now = self.now();
        while self.selector.is_asking(now)
            && let Ok((length, _)) = self.probes.recv_from(&mut self.scratch)
        {
            if let Some(probe) = RelayProbe::decode(&self.scratch[..length]) {
                self.selector.reply(probe, now);
            }
        }
        let Some(stream) = &mut self.stream else { return Ok(()) };
        if stream.channel.receive(&mut self.scratch, MAX_DOWN_BYTES)? {
            self.selector.heard(now);
        }
        stream.channel.flush()
    }

    pub fn inbox(&self) -> &[u8] {
        self.stream.as_ref().map_or(&[], |stream| stream.channel.inbox())
    }

    /// Drops the first `bytes` of the inbox, which have been handled, and sends the `replies` to them.
    /// If they held any batch, `served` is the staleness in milliseconds that the last one reported.
    pub fn consume(
        &mut self,
        bytes: usize,
        served: Option<u32>,
        replies: &[FromAgent],
    ) -> io::Result<()> {
        let now = self.now();
        let Some(stream) = &mut self.stream else { return Ok(()) };
        stream.channel.consume(bytes);
        if let Some(stale_ms) = served {
            // Restart the silence timeout, so that the time spent on a large batch is not blamed
            // on the relay.
            self.selector.heard(now);
            self.selector.served(stale_ms);
            if !std::mem::replace(&mut stream.served, true) {
                tracing::info!(relay = %stream.relay, "following a relay");
            }
        }
        replies.iter().try_for_each(|reply| stream.channel.send(reply))
    }

    /// Sends a message, unless the stream is busy or has not been served yet.
    pub fn offer(&mut self, message: &FromAgent) {
        if self.has_room() {
            self.send(message);
        }
    }

    /// Sends a message, or queues it if the stream is busy. It is lost if there is no stream.
    pub fn send(&mut self, message: &FromAgent) {
        if let Some(stream) = self.stream.as_mut().filter(|_| !self.cut)
            && let Err(error) = stream.channel.send(message)
        {
            self.fail(&error);
        }
    }

    fn has_room(&self) -> bool {
        let has_room = |stream: &Stream| stream.served && !stream.channel.is_blocked();
        !self.cut && self.stream.as_ref().is_some_and(has_room)
    }

    /// Takes the host's devices if they have changed, and sends them if the relay lacks them.
    pub fn report_devices(&mut self, changed: Option<Devices>) {
        if let Some(devices) = changed {
            self.devices.set(devices);
        }
        if self.has_room()
            && let Some(message) = self.devices.poll()
        {
            self.send(&message);
        }
    }

    /// Closes the stream after an error, and has the selector look for another relay.
    pub fn fail(&mut self, error: &io::Error) {
        let served = self.stream.as_ref().is_some_and(|stream| stream.served);
        let relay = self.stream.take().map(|stream| tracing::field::display(stream.relay));
        tracing::warn!(relay, %error, "lost the relay; forwarding on the last config");
        // `Other` is a refusal, by the relay or by TLS, which the next relay would repeat.
        if error.kind() == ErrorKind::Other && !served {
            self.selector.refused(self.now());
        } else {
            self.selector.lost(self.now());
        }
    }

    /// Sends the probes, and opens the stream, that the relay selector has decided on.
    pub fn seek(&mut self, follower: &Follower) {
        while let Some(action) = self.selector.poll(follower.floor(), self.now()) {
            match action {
                Action::Ask(relay, probe) if !self.cut => {
                    drop(self.probes.send_to(&probe.encode(), self.relays[relay]))
                }
                Action::Connect(relay) if !self.cut => {
                    if let Err(error) = self.connect(self.relays[relay], follower) {
                        self.fail(&error);
                    }
                }
                Action::Ask(..) => {}
                // As in a real partition, the relay never hears that its stream was given up.
                Action::Connect(_) => self.selector.lost(self.now() + PROBE_PAUSE.0),
            }
        }
    }

    fn connect(&mut self, relay: SocketAddr, follower: &Follower) -> io::Result<()> {
        self.stream = None;
        self.streams_opened += 1;
        self.devices.on_new_stream();
        let tls =
            ClientConnection::new(self.tls.clone(), control_name()).map_err(io::Error::other)?;
        let mut channel =
            Channel::open(TcpStream::connect(relay)?, tls.into(), &self.registry, self.token)?;
        channel.send(&follower.hello(self.now()))?;
        self.stream = Some(Stream {
            relay,
            channel,
            served: false,
            synced: Revision::ZERO,
            warnings: Warnings::default(),
        });
        Ok(())
    }
}
