//! Packets that would be dropped only because something is late wait here, briefly.
//!
//! No timer runs for them. Whatever they wait for tries them again, and the next event after their
//! time is up drops them.

use std::{collections::BTreeMap, mem, net::SocketAddr};

use meshgate_model::{ObjectRef, TenantId};
use meshgate_wire::tunnel::Header;

use super::Host;
use crate::{DropCounts, DropReason, Sink, conntrack::Millis};

const MAX_HELD_BYTES: usize = 4 << 20;

/// Where a packet goes in.
#[derive(Clone, Copy, Debug)]
pub enum Entry {
    /// From a VM, or `relayed` for it by its old host.
    Vm { port: ObjectRef, relayed: bool },
    /// A datagram that has not been checked.
    Sealed { from: SocketAddr },
    /// A frame for a port, from an authenticated agent or from this host.
    Opened { header: Header, from: SocketAddr },
}

/// What a packet waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// Config, or its first fragment. A guest sends again after about this long.
    Config,
    /// Its port's activation and flows. A migration waits 500 ms for a silent host.
    Migration,
    /// A gateway's answer to a probe or a query. That wait may follow one of the others.
    Gateway,
}

impl Wait {
    fn limit(self) -> Millis {
        match self {
            Self::Config => 200,
            Self::Migration => 700,
            Self::Gateway => 900,
        }
    }

    fn packets_per_port(self) -> u32 {
        if self == Self::Config { 256 } else { 4_096 }
    }
}

/// Why a packet has not gone on.
#[derive(Clone, Copy, Debug)]
pub struct DropOrDefer {
    pub reason: DropReason,
    /// With the port whose allowance it uses.
    pub wait: Option<(Wait, ObjectRef)>,
}

impl DropOrDefer {
    pub fn wait(reason: DropReason, wait: Wait, port: ObjectRef) -> Self {
        Self { reason, wait: Some((wait, port)) }
    }
}

impl From<DropReason> for DropOrDefer {
    fn from(reason: DropReason) -> Self {
        Self { reason, wait: None }
    }
}

#[derive(Debug)]
struct Packet {
    entry: Entry,
    bytes: Vec<u8>,
    reason: DropReason,
    account: (Wait, ObjectRef),
    came: Millis,
}

impl Packet {
    fn deadline(&self) -> Millis {
        self.came + self.account.0.limit()
    }

    fn cost(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

#[derive(Debug, Default)]
pub struct Held {
    /// In the order of their coming.
    packets: Vec<Packet>,
    counts: BTreeMap<(Wait, ObjectRef), u32>,
    bytes: usize,
    earliest: Option<Millis>,
}

impl Held {
    pub fn len(&self) -> usize {
        self.packets.len()
    }

    pub fn expire(&mut self, now: Millis, drops: &mut DropCounts) {
        if self.earliest.is_some_and(|earliest| now >= earliest) {
            self.take(|packet| now >= packet.deadline()).iter().for_each(|p| drops.count(p.reason));
        }
    }

    /// Drops the frames that a VM has sent.
    pub fn discard_from_vm(&mut self, id: ObjectRef, drops: &mut DropCounts) {
        let taken = self.take(|it| matches!(it.entry, Entry::Vm { port, .. } if port == id));
        taken.iter().for_each(|packet| drops.count(packet.reason));
    }

    /// The reasons of those whose time is up, but that nothing has yet come by to drop.
    pub fn overdue(&self, now: Millis) -> impl Iterator<Item = DropReason> {
        self.packets.iter().filter(move |packet| now >= packet.deadline()).map(|p| p.reason)
    }

    pub fn has_room(&self, account: (Wait, ObjectRef)) -> bool {
        // The rest leave room for migrations, which carry established connections.
        let room = if account.0 == Wait::Migration { MAX_HELD_BYTES } else { MAX_HELD_BYTES / 4 };
        self.bytes < room && self.counts.get(&account) < Some(&account.0.packets_per_port())
    }

    fn push(&mut self, packet: Packet) {
        *self.counts.entry(packet.account).or_default() += 1;
        self.bytes += packet.cost();
        self.earliest = Some(self.earliest.unwrap_or(Millis::MAX).min(packet.deadline()));
        self.packets.push(packet);
    }

    fn take(&mut self, wanted: impl Fn(&Packet) -> bool) -> Vec<Packet> {
        if !self.packets.iter().any(&wanted) {
            return Vec::new();
        }
        let (taken, kept): (Vec<_>, Vec<_>) = mem::take(self).packets.into_iter().partition(wanted);
        kept.into_iter().for_each(|packet| self.push(packet));
        taken
    }
}

impl Host {
    /// Sends a packet on, holds it, or counts its drop. It first `came` at that time.
    pub(super) fn process(
        &mut self,
        entry: Entry,
        bytes: &mut [u8],
        came: Millis,
        sink: &mut dyn Sink,
    ) {
        let outcome = match entry {
            Entry::Vm { port, relayed } => self.send(port, relayed, bytes, came, sink),
            Entry::Sealed { from } => self.open(from, bytes, came, sink),
            Entry::Opened { header, from } => self.receive(&header, from, bytes, sink),
        };
        let Err(DropOrDefer { reason, wait }) = outcome else { return };
        let stats = &mut self.output.stats;
        match wait {
            Some(account) if self.held.has_room(account) => {
                stats.held += u64::from(came == self.now && account.0 != Wait::Gateway);
                self.held.push(Packet { entry, bytes: bytes.to_vec(), reason, account, came });
            }
            Some((Wait::Migration, _)) => stats.drops.count(DropReason::HoldFull),
            _ => stats.drops.count(reason),
        }
    }

    /// Tries again what waits on a tenant. Everything depends on the fleet's.
    pub(super) fn retry_tenant(&mut self, tenant: TenantId, sink: &mut dyn Sink) {
        self.retry(sink, |packet| {
            let is_unchecked = matches!(packet.entry, Entry::Sealed { .. });
            tenant == TenantId::FLEET || is_unchecked || packet.account.1.tenant == tenant
        });
    }

    pub(super) fn retry_port(&mut self, port: ObjectRef, sink: &mut dyn Sink) {
        self.retry(sink, |packet| packet.account.1 == port);
    }

    pub(super) fn retry_fragments(&mut self, port: ObjectRef, sink: &mut dyn Sink) {
        self.retry(sink, |p| p.account.1 == port && p.reason == DropReason::OrphanFragment);
    }

    pub(super) fn retry_for(&mut self, wait: Wait, sink: &mut dyn Sink) {
        self.retry(sink, |packet| packet.account.0 == wait);
    }

    fn retry(&mut self, sink: &mut dyn Sink, wanted: impl Fn(&Packet) -> bool) {
        for mut packet in self.held.take(wanted) {
            self.process(packet.entry, &mut packet.bytes, packet.came, sink);
        }
    }
}
