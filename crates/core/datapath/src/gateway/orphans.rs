//! Keeps the answers to a floating IP's former VM from its next one.
//!
//! That VM's host refuses a stray TCP segment, but takes a stray datagram for a new call. So when a port loses a
//! floating IP, each gateway tells the others which UDP flows it has seen that port open: its *orphans*. All drop those
//! until they would have expired, or the next VM uses them itself. Nobody waits for anybody, so no fault delays a failover.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddrV4},
};

use meshgate_model::ObjectRef;
use meshgate_schema::Schema;
use meshgate_wire::{
    packet::{Ip, Transport},
    stream::Update,
};

use super::{Gateway, GatewaySink, claims::ClaimKind, detours::DetourMessage};
use crate::{
    DropReason,
    conntrack::DATAGRAM_IDLE,
    time::{Millis, Time},
};

/// Further ones are not dropped.
const MAX_PER_ADDRESS: usize = 2_048;
const MAX_ORPHANS: usize = 1 << 20;
/// Keeps a message within a 1,500-byte underlay.
const PER_MESSAGE: usize = 16;
/// Between two sweeps, and between two words that one flow is taken over.
const PAUSE: Millis = Millis(1_000);

#[derive(Clone, Copy, Debug, Schema)]
#[schema(skip_unknown)]
pub(super) struct Orphan {
    #[schema(1)]
    public: SocketAddrV4,
    #[schema(2)]
    remote: SocketAddrV4,
    /// The only port that gets its answers.
    #[schema(3)]
    port: ObjectRef,
    #[schema(4)]
    lasts: Millis,
}

#[derive(Debug)]
struct Entry {
    port: ObjectRef,
    until: Time,
    told_at: Time,
}

#[derive(Debug, Default)]
pub(super) struct Orphans {
    /// By public address, and then by public port and remote end.
    flows: BTreeMap<Ipv4Addr, BTreeMap<(u16, SocketAddrV4), Entry>>,
    count: usize,
    sweep_at: Time,
}

impl Orphans {
    pub fn note(&mut self, orphans: &[Orphan], now: Time) {
        if now >= self.sweep_at {
            self.sweep_at = now + PAUSE;
            self.flows.values_mut().for_each(|flows| flows.retain(|_, it| now < it.until));
            self.flows.retain(|_, flows| !flows.is_empty());
            self.count = self.flows.values().map(BTreeMap::len).sum();
        }
        for &Orphan { public, remote, port, lasts } in orphans {
            let (flows, key) =
                (self.flows.entry(*public.ip()).or_default(), (public.port(), remote));
            if flows.len() < MAX_PER_ADDRESS && self.count < MAX_ORPHANS || flows.contains_key(&key)
            {
                let entry = Entry { port, until: now + lasts.min(DATAGRAM_IDLE), told_at: now };
                self.count += usize::from(flows.insert(key, entry).is_none());
            }
        }
    }

    fn get(
        &mut self,
        (public, remote): (SocketAddrV4, SocketAddrV4),
        now: Time,
    ) -> Option<&mut Entry> {
        self.flows
            .get_mut(public.ip())?
            .get_mut(&(public.port(), remote))
            .filter(|it| now < it.until)
    }

    /// Refuses a packet from the outside that answers another port than `to`.
    #[inline]
    pub fn check(&mut self, to: ObjectRef, packet: Ip<&[u8]>, now: Time) -> Result<(), DropReason> {
        let ends = self.ends_of(packet).map(|(from, to)| (to, from));
        match ends.and_then(|it| self.get(it, now)) {
            Some(entry) if entry.port != to => Err(DropReason::HoldDown),
            _ => Ok(()),
        }
    }

    /// The source and the destination of a packet that may be an orphan's.
    #[inline]
    fn ends_of(&self, packet: Ip<&[u8]>) -> Option<(SocketAddrV4, SocketAddrV4)> {
        if self.flows.is_empty() || packet.transport() != Transport::Udp {
            return None;
        }
        let key = packet.key().ipv4()?;
        Some((
            SocketAddrV4::new(key.source, key.source_port),
            SocketAddrV4::new(key.destination, key.destination_port),
        ))
    }
}

impl Gateway {
    fn floating_ips_of(&self, port: ObjectRef) -> impl Iterator<Item = IpAddr> {
        let claims = self.config.port(port).into_iter().flat_map(|it| it.claims.iter());
        claims.filter(|it| it.kind == ClaimKind::Floating).map(|it| it.address)
    }

    /// The floating IPs that an update may take from their ports.
    pub(super) fn floating_ips_in(&self, update: &Update<'_>) -> Vec<(ObjectRef, IpAddr)> {
        let ports = update.entries().map(|it| ObjectRef { tenant: update.tenant, id: it.id });
        ports.flat_map(|port| self.floating_ips_of(port).map(move |it| (port, it))).collect()
    }

    /// Call it with those, once that update is applied.
    pub(super) fn tell_orphans(
        &mut self,
        held: Vec<(ObjectRef, IpAddr)>,
        now: Time,
        sink: &mut impl GatewaySink,
    ) {
        for (port, address) in held {
            if self.floating_ips_of(port).all(|it| it != address) {
                let calls = self.record.udp_calls(port, now).filter(|(it, _)| {
                    // Peers that both use one port, as VPNs do, call whoever has the address.
                    address == *it.public.ip() && it.public.port() != it.remote.port()
                });
                let orphans = calls.map(|(it, lasts)| Orphan {
                    public: it.public,
                    remote: it.remote,
                    port,
                    lasts,
                });
                self.spread(&Vec::from_iter(orphans.take(MAX_PER_ADDRESS)), now, sink);
            }
        }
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
        if let Some(ends @ (public, remote)) = self.orphans.ends_of(packet)
            && let Some(entry) = self.orphans.get(ends, now)
            && (entry.port != port || now >= entry.told_at + PAUSE)
        {
            let lasts = entry.until - now;
            self.spread(&[Orphan { public, remote, port, lasts }], now, sink);
        }
    }

    fn spread(&mut self, orphans: &[Orphan], now: Time, sink: &mut impl GatewaySink) {
        for flows in orphans.chunks(PER_MESSAGE) {
            self.orphans.note(flows, now);
            self.tell_gateways(&DetourMessage::Orphans { flows: flows.to_vec() }, sink);
        }
    }
}
