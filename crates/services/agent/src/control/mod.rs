//! The agent's side of the control plane: a stream to one relay, and the log that outlives it.
//!
//! Every batch is checked, logged, and only then used. No packet ever waits for anything here.

mod apply_log;
mod config_log;
mod flusher;
mod link;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Instant;

use meshgate_model::{HostRole, RangeRequest, Revision, Trust};
use meshgate_sync::{follow::Follower, timing::RELAY_WAIT};
use meshgate_wire::stream::{
    Batch, Devices, FromAgent, MAX_DOWN_BYTES, ToAgent, Update, Want, take_message,
};
use mio::{Registry, Token};

use self::{apply_log::ApplyLog, config_log::ConfigLog, link::Link};

/// Where the control plane is, and where its config is kept.
#[derive(Clone, Debug)]
pub struct ControlOptions {
    /// The host's name, which its certificate must carry.
    pub name: String,
    /// Every relay.
    pub relays: Vec<SocketAddr>,
    /// The credentials folder.
    pub credentials: PathBuf,
    /// The folder of the config log.
    pub dir: PathBuf,
    /// Whether to bring the log to disk.
    pub sync: bool,
    /// A gateway tells its relay how much of the log is on disk.
    pub role: HostRole,
    /// A folder outside the data, which a reboot may empty.
    pub runtime_dir: PathBuf,
    /// Where to note when each version came into use.
    pub apply_log: Option<PathBuf>,
}

/// The rest of the agent.
pub trait Listener {
    /// Puts one update into use.
    fn apply(&mut self, update: &Update);
    /// Answers an operator's question. Both are JSON.
    fn answer(&mut self, query: &str) -> String;
}

/// How the control side is doing.
#[derive(Clone, Copy, Debug)]
pub struct ControlStatus {
    /// The host has all that it needs up to this.
    pub revision: Revision,
    /// The relay that is serving it.
    pub relay: Option<SocketAddr>,
    /// How old that relay last said its copy is.
    pub stale_ms: u32,
    /// Whether its config is no older than any that it has held before.
    pub trust: Trust,
    /// Bytes of batches received.
    pub received_bytes: u64,
    /// Messages that were malformed or out of order.
    pub rejected: u64,
}

/// Follows the store through a relay.
pub struct Control {
    link: Link,
    state: State,
    role: HostRole,
}

struct State {
    follower: Follower,
    log: ConfigLog,
    /// Set while a log that was found after a boot is not in use yet: until when it waits for a relay.
    waits_until: Option<Instant>,
    apply_log: ApplyLog,
    stale_ms: u32,
    received_bytes: u64,
    rejected: u64,
}

impl Control {
    /// Replays the log into `listener`, if it is current. All its sockets use `token`.
    pub fn open(
        options: &ControlOptions,
        registry: &Registry,
        token: Token,
        listener: &mut impl Listener,
    ) -> anyhow::Result<Self> {
        let link = Link::new(options, registry, token)?;
        let (log, follower) = ConfigLog::open(options, |update| listener.apply(update))?;
        let waits_until = log.has_saved().then(|| Instant::now() + RELAY_WAIT);
        let in_use = if waits_until.is_some() { &Follower::default() } else { &follower };
        let apply_log = ApplyLog::open(options.apply_log.as_deref(), in_use)?;
        let (stale_ms, received_bytes, rejected) = (u32::MAX, 0, 0);
        let state =
            State { follower, log, waits_until, apply_log, stale_ms, received_bytes, rejected };
        Ok(Self { link, state, role: options.role })
    }

    /// Call on each event for the token.
    pub fn ready(&mut self, listener: &mut impl Listener) {
        let received = self.link.receive();
        if let Err(error) = self.read_messages(listener).and(received) {
            self.link.fail(&error);
        }
    }

    /// When [`on_timer`](Self::on_timer) is next due.
    pub fn deadline(&self) -> Instant {
        self.link.deadline().min(self.state.waits_until.unwrap_or(self.link.deadline()))
    }

    /// Looks for a relay, if it is time to.
    pub fn on_timer(&mut self, listener: &mut impl Listener) {
        if self.deadline() <= Instant::now() {
            self.ready(listener);
            self.link.seek(&self.state.follower);
            if self.state.waits_until.take_if(|until| *until <= Instant::now()).is_some() {
                tracing::warn!(
                    "no relay has newer config; using the config from before the reboot"
                );
                self.state.log.use_saved(None, |update| listener.apply(update));
                self.state.apply_log.note_all(&self.state.follower);
            }
        }
    }

    /// Asks for the fast lane. It is dropped if the stream is busy or down.
    pub fn want(&mut self, want: Want) {
        self.link.offer(&FromAgent::Want(want));
    }

    /// Asks about NAT ranges. It is dropped if the stream is busy or down.
    pub fn ask(&mut self, ask: RangeRequest) {
        self.link.offer(&FromAgent::Ranges(ask));
    }

    /// Keeps the relay informed of the host's devices. Call it on every turn, with any new list.
    pub fn report_devices(&mut self, changed: Option<Devices>) {
        self.link.report_devices(changed);
    }

    /// For fault tests: while cut, nothing is read from or written to any relay, and nothing is reset.
    pub fn set_cut(&mut self, cut: bool) {
        self.link.set_cut(cut);
    }

    /// How it is doing.
    pub fn status(&self) -> ControlStatus {
        let State { follower, stale_ms, received_bytes, rejected, .. } = &self.state;
        let follower =
            if self.state.waits_until.is_some() { &Follower::default() } else { follower };
        ControlStatus {
            revision: follower.revision(),
            relay: self.link.serving_relay(),
            stale_ms: *stale_ms,
            trust: follower.trust(),
            received_bytes: *received_bytes,
            rejected: *rejected,
        }
    }

    fn read_messages(&mut self, listener: &mut impl Listener) -> io::Result<()> {
        let (mut used, mut served, mut replies) = (0, None, Vec::new());
        loop {
            let next = take_message(&self.link.inbox()[used..], MAX_DOWN_BYTES)
                .map_err(|error| self.state.reject(error))?;
            let Some((message, length)) = next else { break };
            used += length;
            match message {
                ToAgent::Batch(mut batch) => {
                    batch.current |= self.link.no_relay_is_ahead_of(batch.revision);
                    self.state.take(&batch, length, listener)?;
                    served = Some(batch.stale_ms);
                    replies.extend(batch.confirm.then_some(FromAgent::Applied));
                }
                ToAgent::Query { id, body } => {
                    replies.push(FromAgent::Answer { id, body: listener.answer(body) })
                }
                ToAgent::Unknown => {}
                ToAgent::Refused(why) => {
                    return Err(io::Error::other(format!("the relay refused: {why}")));
                }
            }
        }
        self.link.consume(used, served, &replies)?;
        match self.role {
            HostRole::Gateway => {
                self.link.report_synced(self.state.log.synced(&self.state.follower))
            }
            HostRole::Host => Ok(()),
        }
    }
}

impl State {
    fn take(
        &mut self,
        batch: &Batch,
        bytes: usize,
        listener: &mut impl Listener,
    ) -> io::Result<()> {
        self.stale_ms = batch.stale_ms;
        self.received_bytes += bytes as u64;
        self.follower.check(batch).map_err(|error| self.reject(error))?;
        // A relay that is serving the agent has no less than the saved log, and builds on it.
        if self.waits_until.take_if(|_| batch.revision > Revision::ZERO).is_some() {
            self.log.use_saved(Some(batch), |update| listener.apply(update));
            self.follower.advance(batch);
            self.apply_log.note_all(&self.follower);
            return Ok(());
        }
        if self.follower.must_log(batch) {
            self.log.append(batch);
            batch.updates.iter().for_each(|update| listener.apply(update));
            self.apply_log.note(batch, &self.follower);
        }
        self.follower.advance(batch);
        Ok(())
    }

    fn reject(&mut self, error: impl std::error::Error + Send + Sync + 'static) -> io::Error {
        self.rejected += 1;
        io::Error::new(io::ErrorKind::InvalidData, error)
    }
}
