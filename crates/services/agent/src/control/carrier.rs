//! Carries a peer's stream to this agent's relay. See journal/stale-hosts.md.
//!
//! The bytes are TLS between that peer and the relay. So a carrier can neither read nor forge config, and the
//! relay decides whom it serves. A carrier without a fresh relay hangs up.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind, Read, Write},
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use anyhow::Context;
use mio::{
    Interest, Registry,
    net::{TcpListener, TcpStream},
};

use crate::net::Source;

/// With this many streams, a new one takes the place of one from an address that has more, or else of the oldest that
/// may be a stranger's. Otherwise it is refused.
const MAX_STREAMS: usize = 256;

/// A relay closes a stream sooner than this unless its caller has shown a certificate.
const PROOF_TIME: Duration = Duration::from_secs(20);

/// A relay speaks every second. A stream on which it has not for this long is closed at the next call.
const IDLE: Duration = Duration::from_secs(10);

/// A stranger can call faster than this thread accepts, and its own config must not wait for that.
const ACCEPTS_PER_TURN: usize = 16;

const BUFFER_BYTES: usize = 16 << 10;

/// The listener's number among the [`Source::Carried`].
const LISTENER: usize = 0;

pub(super) struct Carrier {
    listener: TcpListener,
    registry: Registry,
    streams: BTreeMap<usize, Carried>,
    last_number: usize,
}

struct Carried {
    caller: IpAddr,
    /// The caller's socket and the relay's, each with what it has yet to take from the other.
    ends: [(TcpStream, Vec<u8>); 2],
    began: Instant,
    relay_spoke_at: Instant,
}

impl Carrier {
    pub fn open(tunnel: SocketAddr, registry: &Registry) -> anyhow::Result<Self> {
        let mut listener = TcpListener::bind(tunnel).with_context(|| {
            format!("cannot listen on {tunnel}; --tunnel needs its port free for TCP as well")
        })?;
        meshgate_sys::mark_as_control(&listener);
        registry.register(&mut listener, Source::Carried(LISTENER).into(), Interest::READABLE)?;
        let (registry, streams) = (registry.try_clone()?, BTreeMap::new());
        Ok(Self { listener, registry, streams, last_number: LISTENER })
    }

    /// How many streams it carries.
    pub fn count(&self) -> usize {
        self.streams.len()
    }

    /// Call it on each event. `relay` is where this agent's own stream leads, if a fresh relay serves that.
    pub fn serve(&mut self, number: usize, relay: Option<SocketAddr>) {
        if number == LISTENER {
            self.accept(relay);
        } else if self.streams.get_mut(&number).is_some_and(|it| it.pass_on().is_err()) {
            self.streams.remove(&number);
        }
    }

    fn accept(&mut self, relay: Option<SocketAddr>) {
        self.streams.retain(|_, it| it.relay_spoke_at.elapsed() < IDLE);
        for _ in 0..ACCEPTS_PER_TURN {
            let Ok((socket, from)) = self.listener.accept() else { return };
            if let Some(relay) = relay.filter(|_| self.make_room(from.ip()))
                && let Err(error) = self.carry((socket, from.ip()), relay)
            {
                tracing::debug!(%from, %error, "cannot carry a stream");
            }
        }
        let _ = Source::Carried(LISTENER).watch_again(&self.listener, &self.registry);
    }

    fn make_room(&mut self, caller: IpAddr) -> bool {
        if self.streams.len() < MAX_STREAMS {
            return true;
        }
        let mut numbers: BTreeMap<IpAddr, Vec<usize>> = BTreeMap::new();
        self.streams.iter().for_each(|(&n, it)| numbers.entry(it.caller).or_default().push(n));
        let own = numbers.get(&caller).map_or(0, Vec::len);
        let most = numbers.into_values().max_by_key(Vec::len).filter(|it| it.len() > own + 1);
        let is_unproved = |it: &Carried| own == 0 && it.began.elapsed() < PROOF_TIME;
        let unproved = self.streams.iter().find(|(_, it)| is_unproved(it)).map(|it| *it.0);
        let replaced = most.and_then(|it| it.last().copied()).or(unproved);
        replaced.and_then(|it| self.streams.remove(&it)).is_some()
    }

    fn carry(
        &mut self,
        (socket, caller): (TcpStream, IpAddr),
        relay: SocketAddr,
    ) -> io::Result<()> {
        self.last_number += 1;
        let token = Source::Carried(self.last_number).into();
        let mut ends = [socket, TcpStream::connect(relay)?].map(|it| (it, Vec::new()));
        for (socket, _) in &mut ends {
            meshgate_channel::tune(socket)?;
            self.registry.register(socket, token, Interest::READABLE | Interest::WRITABLE)?;
        }
        let stream =
            Carried { caller, ends, began: Instant::now(), relay_spoke_at: Instant::now() };
        self.streams.insert(self.last_number, stream);
        Ok(())
    }
}

impl Carried {
    /// Moves what the sockets allow. An error, or either's end, ends the stream.
    fn pass_on(&mut self) -> io::Result<()> {
        let [caller, relay] = &mut self.ends;
        // The relay's last words, such as a refusal, go first.
        if copy(&mut relay.0, caller)? {
            self.relay_spoke_at = Instant::now();
        }
        copy(&mut caller.0, relay).map(drop)
    }
}

/// Copies until one socket is empty or the other full, and says whether it has read anything.
fn copy(from: &mut TcpStream, (to, unsent): &mut (TcpStream, Vec<u8>)) -> io::Result<bool> {
    let (mut buffer, mut has_read) = ([0; BUFFER_BYTES], false);
    loop {
        let step = match unsent.is_empty() {
            true => from.read(&mut buffer).inspect(|&length| {
                unsent.extend(&buffer[..length]);
                has_read = true;
            }),
            false => to.write(unsent).inspect(|&length| drop(unsent.drain(..length))),
        };
        match step.map_err(|error| (error.kind(), error)) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(_) => {}
            Err((ErrorKind::WouldBlock | ErrorKind::NotConnected, _)) => return Ok(has_read),
            Err((_, error)) => return Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{net, thread};

    use mio::{Events, Poll};

    use super::*;

    /// Runs a carrier until `job`, which is given its address, has ended.
    fn beside_carrier(relay: Option<SocketAddr>, job: impl FnOnce(SocketAddr) + Send) {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(8));
        let mut carrier = Carrier::open("127.0.0.1:0".parse().unwrap(), poll.registry()).unwrap();
        let address = carrier.listener.local_addr().unwrap();
        thread::scope(|scope| {
            let job = scope.spawn(move || job(address));
            while !job.is_finished() {
                poll.poll(&mut events, Some(Duration::from_millis(10))).unwrap();
                for event in &events {
                    let Source::Carried(number) = event.token().into() else { unreachable!() };
                    carrier.serve(number, relay);
                }
            }
        });
    }

    #[test]
    fn megabytes_pass_unchanged_in_both_directions_and_then_the_end() {
        let relay = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let sent = Vec::from_iter((0..8_000_000u32).map(|n| (n % 251) as u8));
        beside_carrier(relay.local_addr().ok(), |carrier| {
            let caller = net::TcpStream::connect(carrier).unwrap();
            let called = relay.accept().unwrap().0;
            for (mut from, mut to) in [(&caller, &called), (&called, &caller)] {
                let mut got = vec![0; sent.len()];
                thread::scope(|scope| {
                    scope.spawn(|| from.write_all(&sent).unwrap());
                    to.read_exact(&mut got).unwrap();
                });
                assert!(got == sent);
            }
            drop(called);
            assert_eq!((&caller).read(&mut [0]).unwrap(), 0);
        });
    }

    #[test]
    fn a_carrier_without_a_relay_hangs_up() {
        beside_carrier(None, |carrier| {
            assert_eq!(net::TcpStream::connect(carrier).unwrap().read(&mut [0]).unwrap(), 0);
        });
    }

    #[test]
    fn neither_one_address_nor_many_that_fill_a_carrier_keep_another_out() {
        [1, 400].into_iter().for_each(fill_and_call);
    }

    fn fill_and_call(addresses: usize) {
        let (poll, any) = (Poll::new().unwrap(), "127.0.0.1:0".parse().unwrap());
        let mut carrier = Carrier::open(any, poll.registry()).unwrap();
        let relay = net::TcpListener::bind(any).unwrap();
        let relay = relay.local_addr().unwrap();
        let address = |n: usize| IpAddr::V4((n as u32).into());
        let [first, other] = [0, addresses].map(address);
        for crowd in (0..MAX_STREAMS).map(|n| address(n % addresses)) {
            assert!(carrier.make_room(crowd));
            carrier.carry((TcpStream::connect(relay).unwrap(), crowd), relay).unwrap();
        }
        assert_eq!([carrier.make_room(first), carrier.make_room(other)], [false, true]);
        assert_eq!(carrier.count(), MAX_STREAMS - 1);
    }
}
