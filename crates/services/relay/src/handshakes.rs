//! Accepts streams and shakes hands with them, on a thread of its own.
//!
//! A handshake costs as much as a hundred batches, and thousands may come together. On the fan-out's
//! thread they would silence the agents that it serves, which would then leave and shake hands too.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use meshgate_channel::{Channel, SCRATCH_BYTES};
use meshgate_sys::Backlogs;
use meshgate_wire::stream::MAX_UP_BYTES;
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use rustls::{ServerConfig, ServerConnection};
use socket2::{Domain, SockRef, Socket, Type};

use crate::streams::STUCK;

const LISTENER: Token = Token(0);

/// A whole fleet may connect in the same moment.
const LISTEN_BACKLOG: i32 = 4096;

/// Far more than a client says at once in a handshake. What follows one is left for the fan-out to read, if it will.
const MAX_FLIGHT_BYTES: usize = 32 << 10;

/// With this many under way, or with no descriptor left, each address keeps only its newest few. So a
/// stranger's idle connections keep no agent out.
const CROWD: usize = 8_192;
const KEPT_PER_ADDRESS: usize = 16;

/// A stranger may have thousands of addresses. So with this many under way, or still no descriptor, those that
/// have taken longer than any agent's go too. Until there are any, further connections wait in the backlog.
const MAX_OPEN: usize = 2 * CROWD;
const TIME_IN_A_CROWD: Duration = Duration::from_secs(2);
const FULL_PAUSE: Duration = Duration::from_millis(100);

const EVENTS_PER_TURN: usize = 16;
/// A stranger can connect faster than this thread accepts, and handshakes must go on meanwhile.
const ACCEPTS_PER_TURN: usize = 256;
const SWEEP_PERIOD: Duration = Duration::from_secs(1);

/// How many handshakes are under way, for the thread that answers probes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Line(Arc<AtomicUsize>);

impl Line {
    /// Whether a new one waits for others.
    pub fn is_long(&self) -> bool {
        self.0.load(Ordering::Relaxed) > EVENTS_PER_TURN
    }
}

struct Handshake {
    channel: Channel,
    from: IpAddr,
    began: Instant,
    has_spoken: bool,
}

pub(crate) struct Handshakes {
    poll: Poll,
    listener: TcpListener,
    /// For the addresses that connect most, if the kernel can tell them apart.
    second: Option<(Backlogs, TcpListener)>,
    tls: Arc<ServerConfig>,
    open: HashMap<Token, Handshake>,
    /// How many of them make it look for some to close.
    crowd: usize,
    max_open: usize,
    /// It had no room, and looks for some again then.
    full_until: Option<Instant>,
    last_token: usize,
    line: Line,
    scratch: Vec<u8>,
}

impl Handshakes {
    pub fn listen(address: SocketAddr, tls: Arc<ServerConfig>) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        // Before the first round trip is measured, since the timeout falls only slowly from there.
        meshgate_sys::resend_soon(&socket);
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        let (poll, mut listener) = (Poll::new()?, TcpListener::from_std(socket.into()));
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let second = Backlogs::beside(&listener, LISTEN_BACKLOG).and_then(|(backlogs, second)| {
            let mut second = TcpListener::from_std(second);
            poll.registry().register(&mut second, LISTENER, Interest::READABLE)?;
            Ok((backlogs, second))
        });
        let second = second
            .inspect_err(|error| tracing::warn!(%error, "all callers share one backlog"))
            .ok();
        let (open, scratch) = (HashMap::new(), vec![0; SCRATCH_BYTES]);
        Ok(Self {
            poll,
            listener,
            second,
            tls,
            open,
            crowd: CROWD,
            max_open: MAX_OPEN,
            full_until: None,
            last_token: LISTENER.0,
            line: Line::default(),
            scratch,
        })
    }

    pub fn line(&self) -> Line {
        self.line.clone()
    }

    /// Gives `ended` each stream whose client has proved who it is, or the reason why it has not.
    pub fn run(
        mut self,
        mut ended: impl FnMut(io::Result<Channel>) -> io::Result<()>,
    ) -> io::Result<Infallible> {
        let (mut events, mut swept) = (Events::with_capacity(EVENTS_PER_TURN), Instant::now());
        let mut has_backlog = false;
        loop {
            self.line.0.store(self.open.len(), Ordering::Relaxed);
            let pause = self.full_until.map(|it| it.saturating_duration_since(Instant::now()));
            let patience = if has_backlog { pause.unwrap_or_default() } else { SWEEP_PERIOD };
            match self.poll.poll(&mut events, Some(patience)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                other => other?,
            }
            for event in &events {
                if event.token() == LISTENER {
                    has_backlog = true;
                } else {
                    self.advance(event).into_iter().try_for_each(&mut ended)?;
                }
            }
            self.full_until.take_if(|until| *until <= Instant::now());
            if has_backlog && self.full_until.is_none() {
                has_backlog = self.accept().unwrap_or_else(|error| {
                    tracing::warn!(%error, "cannot accept a stream; check the limit on open files");
                    self.full_until = Some(Instant::now() + FULL_PAUSE);
                    true
                });
            }
            if swept.elapsed() >= SWEEP_PERIOD {
                swept = Instant::now();
                let mut stuck = self.open.extract_if(|_, it| it.began + STUCK < swept);
                stuck
                    .try_for_each(|_| ended(Err(io::Error::other("its handshake never ended"))))?;
            }
        }
    }

    /// Takes some connections, and returns whether more may wait.
    fn accept(&mut self) -> io::Result<bool> {
        for _ in 0..ACCEPTS_PER_TURN {
            if self.open.len() >= self.crowd.min(self.max_open) {
                self.thin_out();
            }
            if self.open.len() >= self.max_open {
                self.close_slow();
                return Err(io::Error::other("too many handshakes are under way"));
            }
            let (socket, from) = match self.next_caller() {
                Ok((socket, from)) => (socket, from.ip()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(_) if self.thin_out() => continue,
                Err(error) => {
                    self.close_slow();
                    return Err(error);
                }
            };
            // Without this, a host that lost power would count as present for a quarter of an hour.
            SockRef::from(&socket).set_tcp_user_timeout(Some(STUCK))?;
            let tls = ServerConnection::new(self.tls.clone()).map_err(io::Error::other)?;
            self.last_token += 1;
            let token = Token(self.last_token);
            let channel = Channel::open(socket, tls.into(), self.poll.registry(), token)?;
            let began = Instant::now();
            self.open.insert(token, Handshake { channel, from, began, has_spoken: false });
        }
        Ok(true)
    }

    /// From each backlog in turn.
    fn next_caller(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        let Some((backlogs, second)) = &mut self.second else { return self.listener.accept() };
        let mut both = [&self.listener, &*second];
        both.rotate_left(self.last_token % 2);
        let caller = match both[0].accept() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => both[1].accept(),
            other => other,
        };
        caller.inspect(|(_, from)| backlogs.note(from.ip(), Instant::now()))
    }

    /// Closes all but the newest few of each address. Returns whether that was any.
    fn thin_out(&mut self) -> bool {
        let (mut tokens, mut counts) = (Vec::from_iter(self.open.keys().copied()), HashMap::new());
        tokens.sort_unstable();
        for token in tokens.iter().rev() {
            let count = counts.entry(self.open[token].from).or_insert(0);
            *count += 1;
            if *count > KEPT_PER_ADDRESS {
                self.open.remove(token);
            }
        }
        self.crowd = CROWD.max(2 * self.open.len());
        self.open.len() < tokens.len()
    }

    /// Closes those that have had their time.
    fn close_slow(&mut self) {
        let now = Instant::now();
        self.open.retain(|_, it| now < it.began + TIME_IN_A_CROWD);
    }

    /// Takes a handshake one step further, and returns its outcome if that was the last.
    fn advance(&mut self, event: &Event) -> Option<io::Result<Channel>> {
        let mut handshake = self.open.remove(&event.token())?;
        // After a pause or in a crowd, many clients have given up before their turn.
        if event.is_read_closed() && !handshake.has_spoken {
            return None;
        }
        let channel = &mut handshake.channel;
        let heard = channel.receive_some(&mut self.scratch, MAX_UP_BYTES, MAX_FLIGHT_BYTES);
        match heard.and_then(|heard| channel.flush().map(|()| heard)) {
            Ok(heard) if channel.is_handshaking() => {
                handshake.has_spoken |= heard > 0;
                self.open.insert(event.token(), handshake);
                None
            }
            Ok(_) => Some(channel.deregister(self.poll.registry()).map(|()| handshake.channel)),
            Err(error) => Some(Err(error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use meshgate_pki::{Authority, Credentials, Secret};

    use super::*;

    fn listening() -> Handshakes {
        let (dir, authority) = (tempfile::tempdir().unwrap(), Authority::fleet(&Secret::new("s")));
        authority.unwrap().issue_control("r", &[]).unwrap().save(dir.path()).unwrap();
        let tls = Credentials::load(dir.path()).unwrap().server_config();
        Handshakes::listen(([127, 0, 0, 1], 0).into(), tls).unwrap()
    }

    #[test]
    fn a_flood_of_connections_does_not_hold_up_a_handshake_under_way() {
        let relay = listening();
        let address = relay.listener.local_addr().unwrap();
        let connect = || std::net::TcpStream::connect(address).unwrap();
        let mut first = connect();
        first.write_all(b"this ends a handshake").unwrap();
        (0..3 * ACCEPTS_PER_TURN).for_each(|_| drop(connect()));
        let mut last = connect();
        last.write_all(b"and so does this").unwrap();
        // It goes on through the backlog with no new connection to wake it.
        let (listener, mut had_backlog) =
            (SockRef::from(&relay.listener).try_clone().unwrap(), Vec::new());
        let _ = relay.run(|_| {
            had_backlog.push(listener.accept().is_ok());
            if had_backlog.len() < 2 { Ok(()) } else { Err(ErrorKind::Other.into()) }
        });
        assert_eq!(had_backlog, [true, false]);
    }

    fn socket_at(last: u8) -> Socket {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, last], 0)).into()).unwrap();
        socket
    }

    #[test]
    fn a_relay_that_many_addresses_have_filled_gets_to_those_that_wait() {
        let mut relay = listening();
        relay.max_open = 20;
        let address = relay.listener.local_addr().unwrap().into();
        let held = Vec::from_iter((2..=32).map(socket_at));
        held.iter().for_each(|socket| socket.connect(&address).unwrap());
        held[30].send(b"this ends a handshake").unwrap();
        // It gets to the last with no new connection to wake it, and before any is stuck.
        let Err(first_end) = relay.run(|end| end.map(drop));
        assert!(first_end.to_string().contains("corrupt"), "{first_end}");
    }

    #[test]
    fn a_full_relay_closes_only_handshakes_that_have_had_their_time() {
        let mut relay = listening();
        relay.max_open = 20;
        let address = relay.listener.local_addr().unwrap().into();
        let held = Vec::from_iter((2..32).map(socket_at));
        for socket in &held {
            socket.connect(&address).unwrap();
            _ = relay.accept();
            relay.open.values_mut().for_each(|it| it.began = Instant::now() + STUCK);
        }
        while relay.accept().is_ok() && relay.last_token < held.len() {}
        assert_eq!(relay.open.len(), 20);
        relay.open.get_mut(&Token(1)).unwrap().began = Instant::now() - 2 * TIME_IN_A_CROWD;
        (0..2).for_each(|_| _ = relay.accept());
        assert_eq!((relay.open.len(), relay.last_token), (20, 21));
    }

    /// Whether the last of so many addresses, which call in turn, is kept out of the first backlog.
    fn is_kept_apart(addresses: u32) -> bool {
        let mut relay = listening();
        let (backlogs, second) = relay.second.as_mut().unwrap();
        let (now, nth) = (Instant::now(), |n| std::net::Ipv4Addr::from_bits(0x7f01_0001 + n));
        (0..20 * addresses).for_each(|n| backlogs.note(nth(n % addresses).into(), now));
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from((nth(addresses - 1), 0)).into()).unwrap();
        socket.connect(&second.local_addr().unwrap().into()).unwrap();
        loop {
            match (second.accept(), relay.listener.accept()) {
                (Err(_), Err(_)) => assert!(now.elapsed() < 10 * STUCK),
                (second, _) => return second.is_ok(),
            }
        }
    }

    #[test]
    fn hundreds_of_addresses_that_call_in_turn_are_kept_apart() {
        assert_eq!([256, 400, 512].map(is_kept_apart), [true; 3]);
    }

    #[test]
    fn backlog_isolates_thousands_of_flooding_addresses() {
        let is_apart = is_kept_apart(2_000);
        meshgate_testkit::expect_failure("many-addresses-flood-a-listener", || assert!(is_apart));
    }

    /// A relay that is no longer accepting stands for one that a stranger outruns.
    #[test]
    fn one_address_cannot_fill_the_kernels_backlog_for_all() {
        let mut relay = listening();
        relay.max_open = 2 * KEPT_PER_ADDRESS;
        let address = relay.listener.local_addr().unwrap().into();
        let connects = |last, patience| socket_at(last).connect_timeout(&address, patience).is_ok();
        for count in 1..=3_000 {
            assert!(connects(3, STUCK));
            while relay.last_token < count {
                relay.accept().unwrap();
            }
        }
        let second = relay.second.iter().map(|(_, listener)| listener);
        second.chain([&relay.listener]).for_each(|it| SockRef::from(it).listen(8).unwrap());
        assert!((0..100).any(|_| !connects(3, 5 * FULL_PAUSE)), "its backlog never filled");
        assert!(connects(2, STUCK));
    }

    #[test]
    fn a_strangers_idle_connections_are_closed_and_nobody_elses() {
        let mut relay = listening();
        relay.crowd = 50;
        let (address, mut held) = (relay.listener.local_addr().unwrap(), Vec::new());
        for last in [2].into_iter().chain([3; 60]) {
            let socket = socket_at(last);
            socket.connect(&address.into()).unwrap();
            held.push(socket);
            while relay.last_token < held.len() {
                relay.accept().unwrap();
            }
        }
        let from = |last| {
            relay.open.values().filter(|it| it.from == IpAddr::from([127, 0, 0, last])).count()
        };
        assert_eq!((from(2), from(3)), (1, KEPT_PER_ADDRESS + 11));
    }
}
