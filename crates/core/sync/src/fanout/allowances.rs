//! How much one agent's certificate may make a relay do and hold, on all its streams together.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::TokenBucket;
use meshgate_wire::stream::MAX_UP_BYTES;

use super::{Fanout, StreamId};
use crate::timing::Now;

/// Work is counted in bytes to decode. An agent may cause this much a second, and may be this far ahead.
const BYTES_PER_S: usize = 1 << 20;
const BURST: Duration = Duration::from_secs(8);

/// What a message costs beyond its bytes. A hello is answered with all that its agent lacks.
const MESSAGE_BYTES: usize = 128;
const HELLO_BYTES: usize = 512 << 10;

/// One that is served, one that stands by, and two that their agent has given up.
const MAX_STREAMS: usize = 4;

/// Several times what a gateway's hello says of a tenant.
const HELLO_BYTES_PER_TENANT: usize = 512;

impl Fanout {
    /// So that a stolen gateway's hello costs about as much as a true one can.
    pub fn longest_hello(&self) -> usize {
        MAX_UP_BYTES + HELLO_BYTES_PER_TENANT * self.catalog.tenants.len()
    }
}

#[derive(Debug, Default)]
struct Allowance {
    work: TokenBucket,
    /// Oldest first.
    streams: Vec<StreamId>,
}

/// By the agent's name.
#[derive(Debug, Default)]
pub struct Allowances(BTreeMap<String, Allowance>);

impl Allowances {
    /// Notes a new stream. If that is one too many, returns the oldest that is not served, to be closed.
    pub fn open(
        &mut self,
        name: &str,
        stream: StreamId,
        is_served: impl Fn(StreamId) -> bool,
    ) -> Option<StreamId> {
        let streams = &mut self.0.entry(name.to_owned()).or_default().streams;
        streams.push(stream);
        streams.iter().copied().find(|&it| streams.len() > MAX_STREAMS && !is_served(it))
    }

    /// A stream has ended. Its debts stay.
    pub fn close(&mut self, name: &str, stream: StreamId) {
        self.0.get_mut(name).into_iter().for_each(|it| it.streams.retain(|open| *open != stream));
    }

    /// Until it is, leave the agent's streams unread.
    pub fn is_left(&self, name: &str, now: Now) -> bool {
        self.0.get(name).is_none_or(|it| it.work.time_to_fill(now) < BURST)
    }

    /// So many bytes have been read.
    pub fn charge_bytes(&mut self, name: &str, bytes: usize, now: Now) {
        self.0.get_mut(name).into_iter().for_each(|it| it.work.charge(bytes, BYTES_PER_S, now));
    }

    /// A message has been decoded.
    pub fn charge_message(&mut self, name: &str, is_hello: bool, now: Now) {
        self.charge_bytes(name, if is_hello { HELLO_BYTES } else { MESSAGE_BYTES }, now);
    }

    /// Forgets the agents that have no stream and no debt.
    pub fn sweep(&mut self, now: Now) {
        self.0.retain(|_, it| !it.streams.is_empty() || !it.work.time_to_fill(now).is_zero());
    }
}
