//! An idle stream to a relay, on which the agent can say hello without a handshake.

use std::io::{self, ErrorKind};
use std::time::Duration;

use meshgate_channel::Channel;
use meshgate_model::Format;
use meshgate_sync::timing::Now;
use meshgate_wire::stream::{FromAgent, MAX_DOWN_BYTES, ToAgent, take_message};

/// A stream whose relay takes longer to make a standby of it is closed. TCP may have backed off for minutes.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Standby {
    pub relay: usize,
    channel: Channel,
    /// It has been in use, and its relay may still be sending on it. It is given until then to stop.
    draining_until: Option<Now>,
}

impl Standby {
    pub fn new(relay: usize, channel: Channel) -> Self {
        Self { relay, channel, draining_until: None }
    }

    /// From a stream that has had a hello.
    pub fn again(relay: usize, mut channel: Channel, now: Now) -> io::Result<Self> {
        channel.send(&FromAgent::StandBy)?;
        let mut standby = Self { relay, channel, draining_until: Some(now + DRAIN_TIMEOUT) };
        standby.drain().map(|()| standby)
    }

    pub fn is_ready(&self) -> bool {
        !self.channel.is_handshaking() && self.draining_until.is_none()
    }

    pub fn is_stuck(&self, now: Now) -> bool {
        self.draining_until.is_some_and(|until| until <= now)
    }

    /// The stream, unless what comes on it may still answer an earlier hello.
    pub fn into_channel(self) -> Option<Channel> {
        self.draining_until.is_none().then_some(self.channel)
    }

    /// Reads its socket. After an error it is of no more use.
    pub fn listen(&mut self, scratch: &mut [u8]) -> io::Result<()> {
        let max_bytes = if self.draining_until.is_some() { MAX_DOWN_BYTES } else { 0 };
        self.channel.receive(scratch, max_bytes)?;
        self.drain()?;
        self.channel.flush()
    }

    fn drain(&mut self) -> io::Result<()> {
        let mut used = 0;
        while self.draining_until.is_some()
            && let Some((message, length)) =
                take_message(&self.channel.inbox()[used..], MAX_DOWN_BYTES)
                    .map_err(io::Error::other)?
        {
            used += length;
            match message {
                ToAgent::StandsBy => self.draining_until = None,
                ToAgent::Batch(batch) if !makes_standbys(batch.format) => {
                    return Err(ErrorKind::Unsupported.into());
                }
                _ => {}
            }
        }
        self.channel.consume(used);
        Ok(())
    }
}

/// Whether a relay whose batches have this format understands [`FromAgent::StandBy`].
pub(super) fn makes_standbys(format: Format) -> bool {
    format >= Format::FIFTH
}
