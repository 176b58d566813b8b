//! The connections to the admin socket and the HTTP port.
//!
//! Nothing here blocks. A connection has one request at a time: its next is not read until the
//! answer to the last has been written, so a client that does not read its answers only stalls itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind, Read, Write},
    mem,
};

use anyhow::Context;
use mio::{
    Interest, Registry,
    event::Source as Pollable,
    net::{TcpListener, UnixListener},
};

use crate::{
    Args,
    net::{Source, listen_unix},
};

/// Beyond this many of one protocol, an old connection is closed, a stranger's first. Anybody can reach the HTTP port.
const MAX_CONNECTIONS: usize = 32;
const MAX_REQUEST_BYTES: usize = 16 << 10;

/// The listeners share a number. Connections count up from it.
const LISTENERS: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// A line of JSON each way, any number of times.
    Admin,
    /// One request.
    Http,
}

pub struct Server {
    admin: Option<UnixListener>,
    http: Option<TcpListener>,
    connections: BTreeMap<usize, Connection>,
    askers: meshgate_sys::Askers,
    last_number: usize,
    /// The sockets that may be able to make progress.
    ready: BTreeSet<usize>,
    registry: Registry,
}

trait Stream: Read + Write + Pollable + Send {}
impl<S: Read + Write + Pollable + Send> Stream for S {}

struct Connection {
    stream: Box<dyn Stream>,
    protocol: Protocol,
    from: Option<std::net::IpAddr>,
    received: Vec<u8>,
    unsent: Vec<u8>,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Reading,
    AwaitingAnswer,
    /// It closes once `unsent` is empty.
    Closing,
}

impl Server {
    pub fn open(args: &Args, registry: &Registry) -> anyhow::Result<Self> {
        let token = Source::Admin(LISTENERS).into();
        let (mut admin, mut http) = (None, None);
        if let Some(path) = &args.admin_socket {
            let listener = listen_unix(path).map(UnixListener::from_std).with_context(|| {
                format!("cannot listen on {}; choose another --admin-socket", path.display())
            })?;
            registry.register(admin.insert(listener), token, Interest::READABLE)?;
        }
        if let Some(address) = args.metrics_listen {
            let listener = TcpListener::bind(address).with_context(|| {
                format!("cannot listen on {address}; choose another --metrics-listen")
            })?;
            meshgate_sys::defer_accept(&listener);
            registry.register(http.insert(listener), token, Interest::READABLE)?;
        }
        let registry = registry.try_clone()?;
        Ok(Self {
            admin,
            http,
            connections: BTreeMap::new(),
            askers: Default::default(),
            last_number: LISTENERS,
            ready: BTreeSet::new(),
            registry,
        })
    }

    pub fn mark_ready(&mut self, socket: usize) {
        self.ready.insert(socket);
    }

    /// Whether to call [`poll`](Self::poll).
    pub fn has_work(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn is_open(&self, socket: usize) -> bool {
        self.connections.contains_key(&socket)
    }

    /// Accepts, writes and reads. Each request given to `on_request` must get one
    /// [`respond`](Self::respond).
    pub fn poll(&mut self, mut on_request: impl FnMut(usize, Protocol, String)) {
        for socket in mem::take(&mut self.ready) {
            if socket == LISTENERS {
                self.accept();
            } else if let Some(connection) = self.connections.get_mut(&socket) {
                match connection.advance() {
                    Ok(Some(request)) => on_request(socket, connection.protocol, request),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    Ok(None) | Err(_) => drop(self.connections.remove(&socket)),
                }
            }
        }
    }

    /// Queues the answer to a connection's request, for the next [`poll`](Self::poll) to write.
    pub fn respond(&mut self, socket: usize, answer: String) {
        let Some(connection) = self.connections.get_mut(&socket) else { return };
        connection.from.into_iter().for_each(|it| self.askers.note(it));
        (connection.unsent, connection.state) = match connection.protocol {
            Protocol::Admin => ((answer + "\n").into(), State::Reading),
            Protocol::Http => (answer.into(), State::Closing),
        };
        self.ready.insert(socket);
    }

    /// Takes one connection from each listener, so that a flood of them cannot keep the loop here.
    fn accept(&mut self) {
        if let Some(Ok((stream, _))) = self.admin.as_ref().map(UnixListener::accept) {
            self.add(Box::new(stream), Protocol::Admin, None);
        }
        if let Some(Ok((stream, from))) = self.http.as_ref().map(TcpListener::accept) {
            self.add(Box::new(stream), Protocol::Http, Some(from.ip()));
        }
    }

    fn add(
        &mut self,
        mut stream: Box<dyn Stream>,
        protocol: Protocol,
        from: Option<std::net::IpAddr>,
    ) {
        // More connections may be waiting, and epoll will not say so again.
        self.ready.insert(LISTENERS);
        self.last_number += 1;
        let token = Source::Admin(self.last_number).into();
        let interest = Interest::READABLE | Interest::WRITABLE;
        if self.registry.register(&mut stream, token, interest).is_ok() {
            let (received, unsent, state) = (Vec::new(), Vec::new(), State::Reading);
            let connection = Connection { stream, protocol, from, received, unsent, state };
            self.connections.insert(self.last_number, connection);
        }
        let is_known = |from: Option<_>| from.is_some_and(|it| self.askers.has(it));
        let alike = self.connections.iter().filter(|(_, it)| it.protocol == protocol);
        if alike.clone().count() > MAX_CONNECTIONS
            && let Some((&oldest, _)) =
                alike.take(MAX_CONNECTIONS / 2).min_by_key(|(_, it)| is_known(it.from))
        {
            self.connections.remove(&oldest);
        }
    }
}

impl Connection {
    /// Writes the last answer, and then reads the next request. `None` means that it is finished.
    fn advance(&mut self) -> io::Result<Option<String>> {
        while !self.unsent.is_empty() {
            let written = self.stream.write(&self.unsent)?;
            self.unsent.drain(..written);
        }
        match self.state {
            State::Reading => {}
            State::AwaitingAnswer => return Err(ErrorKind::WouldBlock.into()),
            State::Closing => return Ok(None),
        }
        loop {
            if let Some(request) = self.take_request() {
                self.state = State::AwaitingAnswer;
                return Ok(Some(String::from_utf8_lossy(&request).into_owned()));
            }
            let mut chunk = [0; 1024];
            let length = self.stream.read(&mut chunk)?;
            if length == 0 || self.received.len() > MAX_REQUEST_BYTES {
                return Ok(None);
            }
            self.received.extend(&chunk[..length]);
        }
    }

    fn take_request(&mut self) -> Option<Vec<u8>> {
        let end: &[u8] = if self.protocol == Protocol::Http { b"\r\n\r\n" } else { b"\n" };
        let at = self.received.windows(end.len()).position(|window| window == end)?;
        Some(self.received.drain(..at + end.len()).collect())
    }
}

#[cfg(test)]
mod tests {
    use mio::{Poll, net::UnixStream};

    use super::*;

    #[test]
    fn strangers_at_the_http_port_close_no_operators_connection() {
        let poll = Poll::new().unwrap();
        let mut server = Server {
            askers: Default::default(),
            admin: None,
            http: None,
            connections: BTreeMap::new(),
            last_number: LISTENERS,
            ready: BTreeSet::new(),
            registry: poll.registry().try_clone().unwrap(),
        };
        for protocol in [Protocol::Admin].into_iter().chain([Protocol::Http; 100]) {
            server.add(Box::new(UnixStream::pair().unwrap().0), protocol, None);
        }
        assert!(server.is_open(1) && !server.is_open(2) && server.is_open(101));
        assert_eq!(server.connections.len(), 1 + MAX_CONNECTIONS);
    }
}
