//! The admin socket and the metrics port. Neither ever makes the packet thread wait.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind, Read, Write},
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

/// Beyond this many, the oldest connection is closed.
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
    last_number: usize,
}

trait Stream: Read + Write + Pollable {}
impl<S: Read + Write + Pollable> Stream for S {}

struct Connection {
    stream: Box<dyn Stream>,
    protocol: Protocol,
    received: Vec<u8>,
    unsent: Vec<u8>,
    answered: bool,
}

impl Server {
    pub fn open(args: &Args, registry: &Registry) -> anyhow::Result<Self> {
        let token = Source::Operator(LISTENERS).into();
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
            registry.register(http.insert(listener), token, Interest::READABLE)?;
        }
        Ok(Self { admin, http, connections: BTreeMap::new(), last_number: LISTENERS })
    }

    /// Takes a listener or a connection as far as it will go.
    pub fn ready(
        &mut self,
        source: Source,
        registry: &Registry,
        answer: impl FnMut(Protocol, &str) -> String,
    ) {
        let Source::Operator(number) = source else { return };
        if number == LISTENERS {
            while let Some(Ok((stream, _))) = self.admin.as_ref().map(UnixListener::accept) {
                self.add(Box::new(stream), Protocol::Admin, registry);
            }
            while let Some(Ok((stream, _))) = self.http.as_ref().map(TcpListener::accept) {
                self.add(Box::new(stream), Protocol::Http, registry);
            }
        } else if let Some(connection) = self.connections.get_mut(&number)
            && !connection.advance(answer).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        {
            self.connections.remove(&number);
        }
    }

    fn add(&mut self, mut stream: Box<dyn Stream>, protocol: Protocol, registry: &Registry) {
        self.last_number += 1;
        let token = Source::Operator(self.last_number).into();
        if registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE).is_ok() {
            let (received, unsent) = Default::default();
            let connection = Connection { stream, protocol, received, unsent, answered: false };
            self.connections.insert(self.last_number, connection);
        }
        if self.connections.len() > MAX_CONNECTIONS {
            self.connections.pop_first();
        }
    }
}

impl Connection {
    /// Returns when it would block, has failed, or is finished.
    fn advance(&mut self, mut answer: impl FnMut(Protocol, &str) -> String) -> io::Result<()> {
        loop {
            while !self.unsent.is_empty() {
                let written = self.stream.write(&self.unsent)?;
                self.unsent.drain(..written);
            }
            if self.answered && self.protocol == Protocol::Http {
                return Ok(());
            }
            if let Some(request) = self.take_request() {
                self.unsent = answer(self.protocol, &String::from_utf8_lossy(&request)).into();
                self.answered = true;
                continue;
            }
            let mut chunk = [0; 1024];
            let length = self.stream.read(&mut chunk)?;
            if length == 0 || self.received.len() > MAX_REQUEST_BYTES {
                return Ok(());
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
