//! The streams that [`Detour`](meshgate_sync::follow::Detour) asks for: by way of a carrier, and straight again.
//!
//! Several may be shaking hands at once, since a peer may be cut off too. One that has finished becomes a rival.

use std::{io, net::SocketAddr};

use meshgate_sync::{
    follow::{Dial, Follower},
    timing::{JOIN_TIMEOUT, Now},
};
use meshgate_wire::stream::FromAgent;

use super::{Link, Standby, Stream};

/// A stream whose handshake is under way.
pub(super) struct Dialled {
    address: SocketAddr,
    is_carried: bool,
    stream: Standby,
    at: Now,
}

impl Link {
    /// Where the stream in use leads, if a fresh relay serves it. That may be a carrier.
    pub fn upstream(&self) -> Option<SocketAddr> {
        let is_well = self.is_connected() && self.detour.has_fresh_relay() && !self.cut;
        Some(self.stream.as_ref().filter(|_| is_well)?.relay)
    }

    pub fn is_carried(&self) -> bool {
        self.is_connected() && self.stream.as_ref().is_some_and(Stream::is_carried)
    }

    /// Dials whom it is time to. `carrier` gives the peer for an attempt of that number.
    pub fn seek_detour(&mut self, now: Now, carrier: impl FnOnce(usize) -> Option<SocketAddr>) {
        let Some(dial) = self.detour.poll(now).filter(|_| !self.cut) else { return };
        self.dialled.retain(|it| now < it.at + JOIN_TIMEOUT);
        let (relay, address) = match dial {
            Dial::Carrier(attempt) => (self.selector.relay().unwrap_or(0), carrier(attempt)),
            Dial::Relay(attempt) => {
                let relay = attempt % self.relays.len();
                (relay, Some(self.relays[relay]).filter(|_| self.reaches_relays()))
            }
        };
        let first = FromAgent::Relays { addresses: self.relays.clone() };
        if let Some(address) = address
            && let Ok(channel) = self.dial(address, &first)
        {
            let (is_carried, stream) =
                (matches!(dial, Dial::Carrier(_)), Standby::new(relay, channel));
            self.dialled.push(Dialled { address, is_carried, stream, at: now });
        }
    }

    /// Reads those streams. The first that is ready says hello, and the others are closed.
    pub fn hear_detours(&mut self, follower: &Follower) {
        if self.cut {
            return;
        }
        self.dialled.retain_mut(|it| it.stream.listen(&mut self.scratch).is_ok());
        if let Some(ready) = self.dialled.iter().position(|it| it.stream.is_ready()) {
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
