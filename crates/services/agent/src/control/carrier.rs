//! Carries a peer's stream to this agent's relay. See journal/stale-hosts.md.
//!
//! The bytes are TLS between that peer and the relay. So a carrier can neither read nor forge config, and the
//! relay decides whom it serves. A carrier without a relay hangs up. Any other first sends a [`Greeting`], and dials its
//! relay once the caller has spoken.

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
/// may be a stranger's, silent ones first. Otherwise it is refused.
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

/// The one byte that says how the carrier's own relay stands with the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(super) enum Greeting {
    Stale = 0,
    Fresh = 1,
}

pub(super) struct Carrier {
    listener: TcpListener,
    registry: Registry,
    streams: BTreeMap<usize, Carried>,
    last_number: usize,
}

struct Carried {
    caller: IpAddr,
    relay: SocketAddr,
    /// The caller's socket and the relay's, each with what it has yet to take from the other.
    near_end: (TcpStream, Vec<u8>),
    far_end: Option<(TcpStream, Vec<u8>)>,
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

    /// Call it on each event. `relay` is where this agent's own stream leads, if that is being served.
    pub fn serve(&mut self, number: usize, relay: Option<(SocketAddr, Greeting)>) {
        let pass_on = |it: &mut Carried| it.pass_on(&self.registry, number);
        if number == LISTENER {
            self.accept(relay);
        } else if self.streams.get_mut(&number).is_some_and(|it| pass_on(it).is_err()) {
            self.streams.remove(&number);
        }
    }

    fn accept(&mut self, relay: Option<(SocketAddr, Greeting)>) {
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
        let unproved = self.streams.iter().filter(|(_, it)| is_unproved(it));
        let unproved = unproved.min_by_key(|(_, it)| it.far_end.is_some()).map(|it| *it.0);
        let replaced = most.and_then(|it| it.last().copied()).or(unproved);
        replaced.and_then(|it| self.streams.remove(&it)).is_some()
    }

    fn carry(
        &mut self,
        (mut socket, caller): (TcpStream, IpAddr),
        (relay, greeting): (SocketAddr, Greeting),
    ) -> io::Result<()> {
        self.last_number += 1;
        watch(&mut socket, &self.registry, self.last_number)?;
        socket.write_all(&[greeting as u8])?;
        let (near_end, began) = ((socket, Vec::new()), Instant::now());
        let stream =
            Carried { caller, relay, near_end, far_end: None, began, relay_spoke_at: began };
        self.streams.insert(self.last_number, stream);
        Ok(())
    }
}

impl Carried {
    /// Moves what the sockets allow. An error, or either's end, ends the stream.
    fn pass_on(&mut self, registry: &Registry, number: usize) -> io::Result<()> {
        let caller = &mut self.near_end;
        let relay = match &mut self.far_end {
            Some(relay) => relay,
            None => match caller.0.peek(&mut [0]) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(_) => {
                    let mut socket = TcpStream::connect(self.relay)?;
                    watch(&mut socket, registry, number)?;
                    self.far_end.insert((socket, Vec::new()))
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            },
        };
        // The relay's last words, such as a refusal, go first.
        if copy(&mut relay.0, caller)? {
            self.relay_spoke_at = Instant::now();
        }
        copy(&mut caller.0, relay).map(drop)
    }
}

fn watch(socket: &mut TcpStream, registry: &Registry, number: usize) -> io::Result<()> {
    meshgate_channel::tune(socket)?;
    registry.register(
        socket,
        Source::Carried(number).into(),
        Interest::READABLE | Interest::WRITABLE,
    )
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
                // Another test's signal may end the wait. A panic here would leave the job blocked for ever.
                let waited = poll.poll(&mut events, Some(Duration::from_millis(10)));
                assert!(waited.err().is_none_or(|it| it.kind() == ErrorKind::Interrupted));
                for event in &events {
                    let Source::Carried(number) = event.token().into() else { unreachable!() };
                    carrier.serve(number, relay.map(|it| (it, Greeting::Fresh)));
                }
            }
        });
    }

    #[test]
    fn megabytes_pass_unchanged_in_both_directions_and_then_the_end() {
        let relay = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let sent = Vec::from_iter((0..8_000_000u32).map(|n| (n % 251) as u8));
        beside_carrier(relay.local_addr().ok(), |carrier| {
            // One that has only heard the greeting never reaches the relay.
            let [_, mut caller] = [(); 2].map(|()| {
                let (mut caller, mut greeting) = (net::TcpStream::connect(carrier).unwrap(), [9]);
                caller.read_exact(&mut greeting).unwrap();
                assert_eq!(greeting, [Greeting::Fresh as u8]);
                caller
            });
            caller.write_all(b"!").unwrap();
            let mut called = relay.accept().unwrap().0;
            called.read_exact(&mut [0]).unwrap();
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
        let listener = net::TcpListener::bind(any).unwrap();
        let relay = listener.local_addr().unwrap();
        let address = |n: usize| IpAddr::V4((n as u32).into());
        let [first, other] = [0, addresses].map(address);
        for crowd in (0..MAX_STREAMS).map(|n| address(n % addresses)) {
            assert!(carrier.make_room(crowd));
            let socket = TcpStream::from_std(net::TcpStream::connect(relay).unwrap());
            carrier.carry((socket, crowd), (relay, Greeting::Fresh)).unwrap();
            listener.accept().unwrap();
        }
        assert_eq!([carrier.make_room(first), carrier.make_room(other)], [false, true]);
        assert_eq!(carrier.count(), MAX_STREAMS - 1);
    }
}
