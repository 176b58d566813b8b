//! The relay's open streams: reading and writing them, and ending those that are stuck.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::HashMap;
use meshgate_channel::Channel;
use meshgate_model::{Format, Formats};
use meshgate_pki::Peer;
use meshgate_sync::{fanout::StreamId, timing::Now};
use meshgate_wire::stream::{
    FromAgent, FromApi, MAX_GATEWAY_HELLO_BYTES, MAX_UP_BYTES, take_message,
};
use mio::{Registry, Token};

/// A stream is closed after this long without a first message, or without taking any of what it was sent.
pub(crate) const STUCK: Duration = Duration::from_secs(15);

/// While this much waits for slow subscribers, no new agent is sent its first batch.
const JOIN_BACKLOG_BYTES: usize = 256 << 20;

/// How many of the processes that hold an upgrade back are named.
const MAX_NAMED: usize = 5;

#[derive(Debug)]
pub(crate) struct Stream {
    pub channel: Channel,
    pub peer: Peer,
    /// The newest that the client supports, once it has said hello.
    format: Option<Format>,
    /// An agent has listed its relays. It may then put off its hello for as long as it likes.
    pub may_stand_by: bool,
    has_called_roll: bool,
    /// Since when the relay has been waiting for it.
    waiting_since: Option<Now>,
}

/// What a stream carries depends on who its certificate names.
pub(crate) enum Message {
    Agent(FromAgent),
    Api(FromApi),
}

impl Stream {
    pub fn name(&self) -> &str {
        self.peer.name()
    }

    /// The longest message that it may send next. A gateway's hello lists every tenant.
    pub fn max_bytes(&self, is_gateway: impl FnOnce(&str) -> bool) -> usize {
        let is_agent = matches!(self.peer, Peer::Agent(_));
        let is_long = is_agent && self.format.is_none() && is_gateway(self.name());
        if is_long { MAX_GATEWAY_HELLO_BYTES } else { MAX_UP_BYTES }
    }

    /// Whether it is an agent's, whose hello has not been read.
    pub fn is_standby(&self) -> bool {
        self.may_stand_by && self.format.is_none()
    }

    /// The message after the `used` bytes of the inbox, which it adds to.
    pub fn next_message(
        &mut self,
        used: &mut usize,
        max_bytes: usize,
    ) -> io::Result<Option<Message>> {
        let unread = &self.channel.inbox()[*used..];
        let taken = match self.peer {
            Peer::Agent(_) => take(unread, max_bytes, Message::Agent)?,
            Peer::Control(_) => take(unread, max_bytes, Message::Api)?,
            Peer::Reader(_) => return Err(io::Error::other("its certificate is for the store")),
        };
        let Some((message, length)) = taken else { return Ok(None) };
        *used += length;
        self.check_greeting(&message)?;
        Ok(Some(message))
    }

    /// A stream has one hello, and only an agent's list of relays may come before it.
    fn check_greeting(&mut self, message: &Message) -> io::Result<()> {
        let formats = match *message {
            Message::Agent(FromAgent::Hello { formats, .. })
            | Message::Api(FromApi::Hello { formats }) => Some(formats),
            Message::Agent(FromAgent::Relays { .. }) if !self.may_stand_by => {
                self.may_stand_by = true;
                return Ok(());
            }
            Message::Agent(FromAgent::RollCall { .. }) if !self.has_called_roll => {
                self.has_called_roll = true;
                return Ok(());
            }
            _ => None,
        };
        match (self.format, formats) {
            (Some(_), None) => Ok(()),
            (None, Some(theirs)) => {
                let own = Formats::SUPPORTED;
                own.negotiate(theirs).ok_or_else(|| {
                    io::Error::other(format!(
                        "it speaks formats {theirs} and this relay {own}; \
                         upgrade the older one, one release at a time"
                    ))
                })?;
                self.format = Some(theirs.newest);
                Ok(())
            }
            _ => Err(io::Error::other("a stream must begin with one hello")),
        }
    }
}

fn take<T: for<'a> meshgate_schema::Message<'a>>(
    bytes: &[u8],
    max_bytes: usize,
    wrap: fn(T) -> Message,
) -> io::Result<Option<(Message, usize)>> {
    let taken = take_message(bytes, max_bytes).map_err(io::Error::other)?;
    Ok(taken.map(|(message, length)| (wrap(message), length)))
}

#[derive(Debug)]
pub(crate) struct Streams {
    /// The relay's own.
    address: SocketAddr,
    open: HashMap<StreamId, Stream>,
    /// The latest stream that each agent has left idle.
    standbys: HashMap<String, StreamId>,
    next_id: u64,
    backlog_bytes: usize,
}

impl Streams {
    /// Streams get tokens from `first` on.
    pub fn new(address: SocketAddr, first: Token) -> Self {
        let (open, standbys) = (HashMap::new(), HashMap::new());
        Self { address, open, standbys, next_id: first.0 as u64, backlog_bytes: 0 }
    }

    pub fn ids(&self) -> impl Iterator<Item = StreamId> {
        self.open.keys().copied()
    }

    /// The newest format that this relay and all its clients support, and who holds that back.
    pub fn common_format(&self) -> (Format, Vec<String>) {
        let own = Formats::SUPPORTED.newest;
        let formats = self.open.values().filter_map(|stream| stream.format);
        let (common, newest) =
            formats.fold((own, own), |(low, high), it| (it.min(low), it.max(high)));
        if common == newest {
            return (common, Vec::new());
        }
        let oldest = self.open.values().filter(|stream| stream.format == Some(common));
        let mut oldest: Vec<_> = oldest.map(Stream::name).collect();
        oldest.sort_unstable();
        let relay = Some(self.address).filter(|_| own == common);
        let relay = relay.map(|address| format!("the relay at {address}"));
        (
            common,
            relay.into_iter().chain(oldest.into_iter().map(String::from)).take(MAX_NAMED).collect(),
        )
    }

    /// Takes over a stream whose handshake is done. Its first messages may be in its inbox.
    pub fn add(
        &mut self,
        mut channel: Channel,
        registry: &Registry,
        now: Now,
    ) -> io::Result<StreamId> {
        let peer = meshgate_pki::peer(channel.peer_certificates());
        let peer = peer.ok_or_else(|| io::Error::other("its certificate names nobody"))?;
        let id = StreamId(self.next_id);
        channel.register(registry, Token(id.0 as usize))?;
        let (format, waiting_since) = (None, Some(now));
        self.open.insert(
            id,
            Stream {
                channel,
                peer,
                format,
                may_stand_by: false,
                has_called_roll: false,
                waiting_since,
            },
        );
        self.next_id += 1;
        Ok(id)
    }

    pub fn get_mut(&mut self, id: StreamId) -> Option<&mut Stream> {
        self.open.get_mut(&id)
    }

    /// An agent may have one standby stream. If this is a new one, returns the one that it replaces.
    pub fn note_standby(&mut self, id: StreamId) -> Option<StreamId> {
        let name = self.open.get(&id).filter(|stream| stream.is_standby())?.name();
        let earlier = self.standbys.insert(name.to_owned(), id).filter(|earlier| *earlier != id)?;
        self.open.get(&earlier).is_some_and(Stream::is_standby).then_some(earlier)
    }

    /// Runs a write on a stream, and says whether the stream is now blocked.
    pub fn write(
        &mut self,
        id: StreamId,
        now: Now,
        write: impl FnOnce(&mut Channel) -> io::Result<()>,
    ) -> io::Result<bool> {
        let stream = self.open.get_mut(&id).ok_or(io::ErrorKind::NotConnected)?;
        self.backlog_bytes -= stream.channel.backlog_bytes();
        let unsent = stream.channel.unsent_bytes();
        let result = write(&mut stream.channel);
        if stream.channel.unsent_bytes() < unsent {
            stream.waiting_since = None;
        }
        self.backlog_bytes += stream.channel.backlog_bytes();
        let blocked = stream.channel.is_blocked();
        let is_mute = stream.format.is_none() && !stream.may_stand_by;
        stream.waiting_since = (blocked || is_mute).then(|| stream.waiting_since.unwrap_or(now));
        result.map(|()| blocked)
    }

    pub fn remove(&mut self, id: StreamId) -> Option<Stream> {
        let stream = self.open.remove(&id)?;
        if self.standbys.get(stream.name()) == Some(&id) {
            self.standbys.remove(stream.name());
        }
        self.backlog_bytes -= stream.channel.backlog_bytes();
        Some(stream)
    }

    pub fn has_room_for_joins(&self) -> bool {
        self.backlog_bytes < JOIN_BACKLOG_BYTES
    }

    pub fn stuck(&self, now: Now) -> Vec<StreamId> {
        let stuck = |stream: &Stream| stream.waiting_since.is_some_and(|since| since + STUCK < now);
        self.open.iter().filter(|(_, stream)| stuck(stream)).map(|(id, _)| *id).collect()
    }
}

#[cfg(test)]
#[path = "streams_tests.rs"]
mod tests;
