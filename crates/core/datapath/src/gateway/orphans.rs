//! Keeps the answers to a floating IP's former VM from its next one.
//!
//! That VM's host refuses a stray TCP segment, but takes a stray datagram for a new call. So the flows of datagrams that a port has
//! opened become *orphans* when it loses the address. Gateways [gather](super::inquiries) them from each other's records, and
//! drop their answers until they would have expired, or the next VM uses them itself.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddrV4},
};

use meshgate_model::ObjectRef;
use meshgate_wire::{
    packet::{Ip, Transport},
    peer::{Call, DetourMessage, Loss, Orphan, OrphanCursor},
};

use super::{Gateway, GatewaySink};
use crate::{
    DropReason,
    conntrack::DATAGRAM_IDLE,
    time::{Millis, Time},
};

/// A gateway sends no more than so many at once, which its peer's socket holds.
const MAX_PER_LIST: usize = 2_048;
/// An address may have no more than are still free. Further ones are not dropped.
const MAX_ORPHANS: usize = 1 << 20;
/// Between two sweeps, and between two words that one flow is taken over.
const PAUSE: Millis = Millis(1_000);

trait CallExt: Sized {
    /// The one that a datagram from a VM belongs to.
    fn of(packet: Ip<&[u8]>) -> Option<Self>;

    /// Peers that both use one port, as VPNs do, or none, call whoever has the address.
    fn has_caller(self) -> bool;
}

impl CallExt for Call {
    fn of(packet: Ip<&[u8]>) -> Option<Self> {
        let key = packet.key().ipv4()?;
        let call = Self {
            public: SocketAddrV4::new(key.source, key.source_port),
            remote: SocketAddrV4::new(key.destination, key.destination_port),
            protocol: key.protocol,
        };
        (matches!(packet.transport(), Transport::Udp | Transport::Other) && call.has_caller())
            .then_some(call)
    }

    fn has_caller(self) -> bool {
        self.public.port() != self.remote.port()
    }
}

#[derive(Debug)]
struct Entry {
    port: ObjectRef,
    until: Time,
    told_at: Time,
}

#[derive(Debug, Default)]
pub(super) struct Orphans {
    /// By public address.
    flows: BTreeMap<Ipv4Addr, BTreeMap<Call, Entry>>,
    count: usize,
    sweep_at: Time,
}

impl Orphans {
    /// For a flow that a port has just used.
    pub fn note(&mut self, Orphan { call, port, lasts }: Orphan, now: Time) {
        if now >= self.sweep_at {
            self.sweep_at = now + PAUSE;
            self.flows.values_mut().for_each(|flows| flows.retain(|_, it| now < it.until));
            self.flows.retain(|_, flows| !flows.is_empty());
            self.count = self.flows.values().map(BTreeMap::len).sum();
        }
        let flows = self.flows.entry(*call.public.ip()).or_default();
        if flows.len() + self.count < MAX_ORPHANS || flows.contains_key(&call) {
            let entry = Entry { port, until: now + lasts.min(DATAGRAM_IDLE), told_at: now };
            self.count += usize::from(flows.insert(call, entry).is_none());
        }
    }

    /// For flows from a record, which another port may have taken over since.
    pub fn add(&mut self, orphans: &[Orphan], now: Time) {
        for &orphan in orphans {
            let is_news = |it: &mut Entry| it.port == orphan.port && it.until < now + orphan.lasts;
            if self.get(orphan.call, now).is_none_or(is_news) {
                self.note(orphan, now);
            }
        }
    }

    fn get(&mut self, call: Call, now: Time) -> Option<&mut Entry> {
        self.flows.get_mut(call.public.ip())?.get_mut(&call).filter(|it| now < it.until)
    }
}

impl Gateway {
    /// Refuses a packet from the outside that answers another port than `to`, or that may do so.
    #[inline]
    pub(super) fn check_orphans(
        &mut self,
        to: ObjectRef,
        packet: Ip<&[u8]>,
        now: Time,
    ) -> Result<(), DropReason> {
        if self.orphans.flows.is_empty() && self.inquiries.is_empty() {
            return Ok(());
        }
        let Some(back) = Call::of(packet) else { return Ok(()) };
        let call = Call { public: back.remote, remote: back.public, ..back };
        let is_refused = match self.orphans.get(call, now).map(|it| it.port) {
            Some(port) => port != to && port != self.config.receiver_for(to, packet.destination()),
            None => self.inquiries.holds(packet.destination(), now),
        };
        if is_refused { Err(DropReason::HoldDown) } else { Ok(()) }
    }

    /// One list of those that this gateway has on record, and where that ends if more may follow. One that another port
    /// has taken over names that.
    pub(super) fn orphans_of(
        &mut self,
        Loss { address, port }: Loss,
        after: Option<OrphanCursor>,
        now: Time,
    ) -> (Vec<Orphan>, Option<OrphanCursor>) {
        let IpAddr::V4(public) = address else { return Default::default() };
        let next = self.config.claims.floating_on(address).next().filter(|&it| it != port);
        let next = next.map(|it| self.config.receiver_for(it, address));
        let is_left = |&it: &_| Some(it) != next && after.is_none_or(|after| after.port <= it);
        let calls = self.record.users_of(public).filter(is_left).flat_map(|port| {
            let after = after.filter(|it| it.port == port).map(|it| it.key);
            self.record.calls(port, after, now).map(move |it| (port, it))
        });
        let mut last = None;
        let calls = calls.filter_map(|(port, (key, lasts))| {
            last = Some(OrphanCursor { port, key });
            let call = Call { public: key.public, remote: key.remote, protocol: key.protocol };
            let port = self.orphans.get(call, now).map_or(port, |it| it.port);
            (address == *key.public.ip() && call.has_caller()).then_some(Orphan {
                call,
                port,
                lasts,
            })
        });
        let list = Vec::from_iter(calls.take(MAX_PER_LIST));
        let end = last.filter(|_| list.len() == MAX_PER_LIST);
        (list, end)
    }

    /// A port that may send this packet gets the answers to it. That is repeated while it sends, in case a gateway has missed it.
    #[inline]
    pub(super) fn adopt_orphan(
        &mut self,
        port: ObjectRef,
        packet: Ip<&[u8]>,
        now: Time,
        sink: &mut impl GatewaySink,
    ) {
        if !self.orphans.flows.is_empty()
            && let Some(call) = Call::of(packet)
            && let Some(entry) = self.orphans.get(call, now)
            && (entry.port != port || now >= entry.told_at + PAUSE)
        {
            let orphan = Orphan { call, port, lasts: entry.until - now };
            self.orphans.note(orphan, now);
            self.tell_gateways(&DetourMessage::Adopted(orphan), sink);
        }
    }
}
