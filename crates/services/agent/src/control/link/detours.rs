//! The streams that [`Detour`](meshgate_sync::follow::Detour) asks for: by way of a carrier, and straight again.
//!
//! Several may be shaking hands at once, since a peer may be cut off too. One that has finished becomes a rival.

use std::{
    io::{self, ErrorKind, Read},
    net::SocketAddr,
};

use meshgate_sync::{
    follow::{Dial, Follower},
    timing::{JOIN_TIMEOUT, Now},
};
use meshgate_wire::stream::FromAgent;
use mio::{Interest, net::TcpStream};

use super::{Link, Standby, Stream};
use crate::{control::carrier::Greeting, net::Source};

/// A call to a carrier whose greeting has yet to come.
pub(super) struct Called {
    address: SocketAddr,
    socket: TcpStream,
    at: Now,
}

/// A stream whose handshake is under way.
pub(super) struct Dialled {
    address: SocketAddr,
    is_carried: bool,
    stream: Standby,
    at: Now,
}

impl Link {
    /// Where the stream in use leads, if it is being served. That may be a carrier.
    pub fn upstream(&self) -> Option<(SocketAddr, Greeting)> {
        let stream = self.stream.as_ref().filter(|_| self.is_connected() && !self.cut)?;
        let is_fresh = self.detour.has_fresh_relay();
        Some((stream.relay, if is_fresh { Greeting::Fresh } else { Greeting::Stale }))
    }

    pub fn is_carried(&self) -> bool {
        self.is_connected() && self.stream.as_ref().is_some_and(Stream::is_carried)
    }

    /// Dials whom it is time to. `carrier` gives the peer for an attempt of that number.
    pub fn seek_detour(&mut self, now: Now, carrier: impl FnOnce(usize) -> Option<SocketAddr>) {
        let Some(dial) = self.detour.poll(now).filter(|_| !self.cut) else { return };
        self.dialled.retain(|it| now < it.at + JOIN_TIMEOUT);
        self.called.retain(|it| now < it.at + JOIN_TIMEOUT);
        let _ = match dial {
            Dial::Carrier(attempt) => carrier(attempt).map(|address| self.call(address, now)),
            Dial::Relay(attempt) => self.reaches_relays().then(|| {
                let relay = attempt % self.relays.len();
                let address = self.relays[relay];
                self.shake_hands(TcpStream::connect(address)?, (relay, address), false)
            }),
        };
    }

    fn call(&mut self, address: SocketAddr, at: Now) -> io::Result<()> {
        let mut socket = TcpStream::connect(address)?;
        self.registry.register(&mut socket, Source::OtherRelays.into(), Interest::READABLE)?;
        self.called.push(Called { address, socket, at });
        Ok(())
    }

    /// A host that has a stale relay of its own hangs up on a carrier that has no better one.
    fn hear_greeting(&mut self, mut called: Called) -> io::Result<()> {
        let mut greeting = [0];
        match called.socket.read_exact(&mut greeting) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.called.push(called),
            Ok(()) if greeting == [Greeting::Fresh as u8] || !self.is_connected() => {
                self.registry.deregister(&mut called.socket)?;
                let relay = self.selector.relay().unwrap_or(0);
                self.shake_hands(called.socket, (relay, called.address), true)?;
            }
            result => result?,
        }
        Ok(())
    }

    fn shake_hands(
        &mut self,
        socket: TcpStream,
        (relay, address): (usize, SocketAddr),
        is_carried: bool,
    ) -> io::Result<()> {
        let first = FromAgent::Relays { addresses: self.relays.clone() };
        let stream = Standby::new(relay, self.begin_tls(socket, &first)?);
        self.dialled.push(Dialled { address, is_carried, stream, at: self.now() });
        Ok(())
    }

    /// Reads those streams. The first that is ready says hello, and the others are closed.
    pub fn hear_detours(&mut self, follower: &Follower) {
        if self.cut {
            return;
        }
        for called in std::mem::take(&mut self.called) {
            let _ = self.hear_greeting(called);
        }
        self.dialled.retain_mut(|it| it.stream.listen(&mut self.scratch).is_ok());
        if let Some(ready) = self.dialled.iter().position(|it| it.stream.is_ready()) {
            self.called.clear();
            let ready = std::mem::take(&mut self.dialled).swap_remove(ready);
            if let Err(error) = self.enter_race(ready, follower) {
                tracing::debug!(%error, "lost a new stream");
            }
        }
    }

    fn enter_race(&mut self, ready: Dialled, follower: &Follower) -> io::Result<()> {
        let (index, now) = (ready.stream.relay, self.now());
        let mut channel = ready.stream.into_channel().ok_or(io::ErrorKind::NotConnected)?;
        channel.send(&follower.hello_on_standby())?;
        let mut stream = Stream::new(index, ready.address, channel);
        stream.carried_from = ready.is_carried.then(|| follower.floor());
        self.rivals.make_room(index, now);
        self.rivals.add(index, stream, now);
        Ok(())
    }

    /// For fault tests: the relays are out of reach, and other agents are not. No stream is reset meanwhile.
    pub fn set_severed(&mut self, is_severed: bool) {
        if is_severed && self.severed.is_none() {
            let now = self.now();
            let mut streams = self.rivals.close(&mut self.selector, now);
            streams.extend(self.stream.take());
            self.standbys.iter().for_each(|it| self.selector.lost_standby(it.relay, now));
            self.called.clear();
            self.dialled.clear();
            self.severed = Some((streams, std::mem::take(&mut self.standbys)));
        } else if !is_severed {
            self.severed = None;
        }
    }

    pub(super) fn reaches_relays(&self) -> bool {
        !self.cut && self.severed.is_none()
    }
}
