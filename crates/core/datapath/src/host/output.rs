//! Everything that leaves the host goes through here, and is counted.

use std::collections::VecDeque;

use meshgate_model::{HostId, HostRef, ObjectRef, Secret, TenantId};
use meshgate_wire::{
    stream::{Want, Wanted},
    tunnel::{Header, Kind, Peers},
};

use crate::{DropCounts, Sink, conntrack::Millis};

/// The same hint is not repeated for this long, and at most [`MAX_HINTS`] are sent in it.
const HINT_GAP: Millis = 100;
const MAX_HINTS: usize = 64;

/// Counters since the start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Stats {
    pub drops: DropCounts,
    pub from_vms: u64,
    pub from_tunnels: u64,
    pub delivered: u64,
    pub tunnelled: u64,
    pub redirected: u64,
    pub held: u64,
    pub wants_sent: u64,
    pub behind_hints_sent: u64,
    pub gateway_probes_sent: u64,
    pub range_asks_sent: u64,
    pub state_messages_sent: u64,
    pub migrations_completed: u64,
    pub migrations_overdue: u64,
    pub moves_started_by_guests: u64,
    pub flows_recovered: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hint {
    Want(Want),
    /// Telling a host that it is behind in a tenant.
    Behind(HostId, TenantId),
    /// Telling a host or gateway that a VM has moved.
    Moved(HostId, ObjectRef),
}

pub struct Output {
    pub peers: Peers,
    pub stats: Stats,
    recent: VecDeque<(Hint, Millis)>,
}

impl Output {
    pub fn new(peers: Peers) -> Self {
        Self { peers, stats: Stats::default(), recent: VecDeque::new() }
    }

    pub fn deliver(&mut self, port: ObjectRef, frame: &[u8], sink: &mut dyn Sink) {
        self.stats.delivered += 1;
        sink.deliver(port, frame);
    }

    pub fn tunnel(
        &mut self,
        to: HostRef,
        header: Header,
        secret: &Secret,
        payload: &[u8],
        sink: &mut dyn Sink,
    ) {
        self.stats.tunnelled += u64::from(header.kind == Kind::Data);
        let header = Header { sequence: self.peers.next_sequence(to.id), ..header };
        sink.tunnel(to.tunnel, &header.seal(secret, to.id, payload), payload);
    }

    pub fn want(&mut self, tenant: TenantId, what: Wanted, now: Millis, sink: &mut dyn Sink) {
        let want = Want { tenant, what };
        if self.may_hint(Hint::Want(want), now) {
            self.stats.wants_sent += 1;
            sink.want(want);
        }
    }

    /// Says yes once for each hint that should be sent.
    pub fn may_hint(&mut self, hint: Hint, now: Millis) -> bool {
        while self.recent.pop_front_if(|(_, at)| now >= *at + HINT_GAP).is_some() {}
        // Scans for addresses, and forgeries, must not crowd out the hints that packets wait for.
        let can_wait = matches!(
            hint,
            Hint::Moved(..) | Hint::Want(Want { what: Wanted::Address(_) | Wanted::Tenant, .. })
        );
        let room = if can_wait { MAX_HINTS / 2 } else { MAX_HINTS };
        let is_new = self.recent.len() < room && self.recent.iter().all(|(sent, _)| *sent != hint);
        if is_new {
            self.recent.push_back((hint, now));
        }
        is_new
    }
}
