//! What operators see of an agent: queries, metrics, health checks and captures.
//!
//! Requests come from the admin socket, the HTTP port and the relay. They wait in one queue, and
//! take turns of one bounded step each. Most need one step; a listing of flows needs one per page.

mod captures;
mod handler;
mod metrics;
mod server;

use std::collections::VecDeque;

use mio::Registry;

pub use self::captures::Captures;
use self::{
    handler::{Handler, Progress, Request},
    server::{Protocol, Server},
};
use crate::{
    Args,
    control::{QueryId, RelayClient},
    worker::Workers,
};

/// Queries from the relay that may be under way. One more is refused.
const MAX_RELAY_QUERIES: usize = 64;

/// Where an answer goes.
#[derive(Clone, Copy)]
enum Client {
    /// A connection to one of the agent's own sockets, by its number.
    Local(usize),
    /// An operator who asks through the API.
    Relay(QueryId),
}

pub struct Admin {
    server: Server,
    handler: Handler,
    /// At most one request per open connection, and [`MAX_RELAY_QUERIES`].
    queue: VecDeque<(Client, Request)>,
}

impl Admin {
    pub fn open(args: &Args, registry: &Registry) -> anyhow::Result<Self> {
        let server = Server::open(args, registry)?;
        Ok(Self { server, handler: Handler::new(args), queue: VecDeque::new() })
    }

    /// Notes an event on a listener or a connection.
    pub fn mark_ready(&mut self, socket: usize) {
        self.server.mark_ready(socket);
    }

    /// Whether [`step`](Self::step) has more to do without any new event.
    pub fn has_work(&self) -> bool {
        !self.queue.is_empty() || self.server.has_work()
    }

    /// Queues new requests, and takes the first in the queue one step further.
    pub fn step(&mut self, relay: &mut RelayClient, workers: &mut impl Workers) {
        self.queue_from_relay(relay);
        if self.server.has_work() {
            self.queue_from_sockets();
        }
        let Some((client, request)) = self.queue.pop_front() else { return };
        match (self.handler.step(request, relay, workers), client) {
            (Progress::Unfinished(rest), _) => self.queue.push_back((client, rest)),
            (Progress::Done(answer), Client::Local(socket)) => self.server.respond(socket, answer),
            (Progress::Done(answer), Client::Relay(id)) => relay.answer(id, answer),
        }
    }

    fn queue_from_relay(&mut self, relay: &mut RelayClient) {
        while let Some((id, json)) = relay.next_query() {
            let queued = self.queue.iter().filter(|(client, _)| matches!(client, Client::Relay(_)));
            if queued.count() < MAX_RELAY_QUERIES {
                self.queue.push_back((Client::Relay(id), Request::Query { json, is_local: false }));
            } else {
                relay.answer(id, handler::error("the agent has too many queries; try again"));
            }
        }
    }

    fn queue_from_sockets(&mut self) {
        self.server.poll(|socket, protocol, text| {
            let request = match protocol {
                Protocol::Admin => Request::Query { json: text, is_local: true },
                Protocol::Http => Request::Http(text),
            };
            self.queue.push_back((Client::Local(socket), request));
        });
        self.queue.retain(|(client, _)| match *client {
            Client::Local(socket) => self.server.is_open(socket),
            Client::Relay(_) => true,
        });
    }
}
