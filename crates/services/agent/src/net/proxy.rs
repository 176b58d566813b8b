//! The agent's end of the stream to its proxy, or to the supervisor of its web proxies. The agent listens, and never waits.

use std::{
    io::{self, ErrorKind, Read, Write},
    os::unix::net::UnixListener,
    path::Path,
};

use meshgate_schema::Message;
use meshgate_wire::stream::put_message;
use mio::{Interest, Registry, net::UnixStream};

use super::{Source, listen_unix};

/// How much one turn reads: about 300 small frames.
const READ_BYTES: u64 = 32 << 10;

/// With this much unsent, the proxy gets no more frames.
const MAX_UNSENT_BYTES: usize = 1 << 20;

pub struct ProxyStream {
    listener: UnixListener,
    registry: Registry,
    stream: Option<UnixStream>,
    /// What has been read, and not yet taken.
    pub inbox: Vec<u8>,
    outbox: Vec<u8>,
    /// There may be a connection to accept, or more to read.
    pub is_ready: bool,
}

impl ProxyStream {
    pub fn listen(path: &Path, registry: &Registry) -> io::Result<Self> {
        let listener = listen_unix(path)?;
        Source::Proxy.watch(&listener, registry)?;
        let (registry, inbox, outbox) = (registry.try_clone()?, Vec::new(), Vec::new());
        Ok(Self { listener, registry, stream: None, inbox, outbox, is_ready: false })
    }

    /// Returns whether a proxy has connected. It takes the place of any before it.
    pub fn accept(&mut self) -> bool {
        let Some(stream) = self.listener.incoming().map_while(Result::ok).last() else {
            return false;
        };
        self.close();
        let opened = stream.set_nonblocking(true).and_then(|()| {
            let (mut stream, both) =
                (UnixStream::from_std(stream), Interest::READABLE | Interest::WRITABLE);
            self.registry.register(&mut stream, Source::Proxy.into(), both).map(|()| stream)
        });
        self.stream = opened.ok();
        self.stream.is_some()
    }

    /// Adds a bounded amount to the inbox.
    pub fn read(&mut self) {
        let read = self.stream.as_ref().map(|it| it.take(READ_BYTES).read_to_end(&mut self.inbox));
        self.is_ready = false;
        match read {
            Some(Ok(count)) if count as u64 == READ_BYTES => self.is_ready = true,
            Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => {}
            _ => self.close(),
        }
    }

    /// Whether a proxy is connected, and keeps up.
    pub fn has_room(&self) -> bool {
        self.stream.is_some() && self.outbox.len() < MAX_UNSENT_BYTES
    }

    /// Queues a message, if a proxy is connected.
    pub fn send<'a>(&mut self, message: &impl Message<'a>) {
        if self.stream.is_some() {
            put_message(&mut self.outbox, message);
        }
    }

    pub fn flush(&mut self) {
        while let Some(stream) = self.stream.as_mut().filter(|_| !self.outbox.is_empty()) {
            match stream.write(&self.outbox) {
                Ok(count) => drop(self.outbox.drain(..count)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(_) => self.close(),
            }
        }
    }

    pub fn close(&mut self) {
        (self.stream, self.inbox, self.outbox) = (None, Vec::new(), Vec::new());
    }
}
