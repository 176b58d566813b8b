//! Datagrams that have left a shared address with a fragment missing.
//!
//! Their receivers hold the rest, and would join it to the next datagram with that identification. A VM has
//! few of those ([`identification`](super::identification)), so that next one is dropped. It is a cache: a
//! gateway knows only of its own process's fragments.
//!
//! A fragment may also be lost further on. So a datagram whose receiver could not tell such a mix always counts as incomplete.

use std::collections::BTreeMap;

use meshgate_model::{ObjectRef, TenantId};
use meshgate_wire::packet::{Ipv4, Transport};

use super::identification::REASSEMBLY_TIME;
use crate::{
    DropReason,
    fragments::{Datagram, LIFETIME},
    time::Time,
};

/// Beyond this many, further ones are not remembered, or are dropped if their VM sends any that cannot be verified. A tenant gets no more than it leaves free.
const MAX_DATAGRAMS: usize = 65_536;

/// Nor beyond one part in this many of a VM's identifications, or a second of overload would stop its
/// fragments for a minute. That is only for a VM whose checksums can tell the receiver.
const PARTS: usize = 16;

/// ESP in UDP has no checksum, and checks its own integrity (RFC 3948).
const IPSEC_PORT: u16 = 4_500;

#[derive(Debug, Default)]
pub(super) struct Incomplete {
    senders: BTreeMap<ObjectRef, Sender>,
    len: usize,
    len_by_tenant: BTreeMap<TenantId, usize>,
    next_sweep: Time,
}

#[derive(Debug, Default)]
struct Sender {
    /// As their receivers know them.
    datagrams: BTreeMap<Datagram, Progress>,
    /// Until then, it counts as sending fragmented UDP without a checksum.
    unchecked_until: Time,
    /// The same for such UDP that is not IPsec.
    unverifiable_until: Time,
}

#[derive(Debug)]
struct Progress {
    /// The identification that it came with.
    own: u16,
    last_at: Time,
    bytes: usize,
    /// Known from its last fragment.
    length: Option<usize>,
    /// Known from its first.
    is_unverifiable: bool,
}

impl Incomplete {
    /// Notes a packet that is about to leave. It came with the identification `own`, and now has one of its VM's `count`.
    pub fn admit(
        &mut self,
        (port, count): (ObjectRef, usize),
        (own, packet): (u16, Ipv4<&[u8]>),
        now: Time,
    ) -> Result<(), DropReason> {
        let Some(fragment) = packet.fragment() else { return Ok(()) };
        self.sweep(now);
        let (sender, key) = (self.senders.entry(port).or_default(), Datagram::of(&packet.meta()));
        let is_unchecked =
            packet.transport() == Transport::Udp && packet.payload().get(6..8) == Some(&[0; 2]);
        if is_unchecked {
            sender.unchecked_until = now + REASSEMBLY_TIME;
        }
        let tuple = packet.meta().key;
        let is_unverifiable =
            is_unchecked && ![tuple.source_port, tuple.destination_port].contains(&IPSEC_PORT);
        if is_unverifiable {
            sender.unverifiable_until = sender.unchecked_until;
        }
        let held = sender.datagrams.get(&key);
        if held.is_some_and(|it| it.own != own || now > it.last_at + LIFETIME) {
            return Err(DropReason::HoldDown);
        }
        let tenant_len = self.len_by_tenant.entry(port.tenant).or_default();
        if held.is_none() {
            let has_share =
                now < sender.unchecked_until || sender.datagrams.len() < count.div_ceil(PARTS);
            if !has_share || self.len + *tenant_len >= MAX_DATAGRAMS {
                // A later fragment does not show whether its datagram has a checksum.
                let must_rest = now < sender.unverifiable_until;
                return if must_rest { Err(DropReason::HoldDown) } else { Ok(()) };
            }
            (self.len, *tenant_len) = (self.len + 1, *tenant_len + 1);
        }
        let new = Progress { own, last_at: now, bytes: 0, length: None, is_unverifiable: false };
        let (progress, bytes) =
            (sender.datagrams.entry(key).or_insert(new), packet.payload().len());
        (progress.last_at, progress.bytes) = (now, progress.bytes + bytes);
        progress.length = progress.length.or((!fragment.more).then_some(fragment.offset + bytes));
        progress.is_unverifiable |= is_unverifiable;
        if progress.length == Some(progress.bytes) && !progress.is_unverifiable {
            sender.datagrams.remove(&key);
            (self.len, *tenant_len) = (self.len - 1, *tenant_len - 1);
        }
        Ok(())
    }

    fn sweep(&mut self, now: Time) {
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + LIFETIME;
        self.senders.retain(|_, sender| {
            sender.datagrams.retain(|_, it| now < it.last_at + REASSEMBLY_TIME);
            !sender.datagrams.is_empty() || now < sender.unchecked_until
        });
        self.len_by_tenant.clear();
        for (port, sender) in &self.senders {
            *self.len_by_tenant.entry(port.tenant).or_default() += sender.datagrams.len();
        }
        self.len = self.len_by_tenant.values().sum();
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::Id;

    use super::*;

    fn offer(table: &mut Incomplete, sender: (u64, u64), own: u16, number: u16) -> bool {
        offer_to(table, sender, IPSEC_PORT, (own, number))
    }

    /// Offers the first fragment of a datagram without a checksum.
    fn offer_to(
        table: &mut Incomplete,
        (tenant, vm): (u64, u64),
        to: u16,
        (own, number): (u16, u16),
    ) -> bool {
        let mut bytes = [0; 28];
        bytes[22..24].copy_from_slice(&to.to_be_bytes());
        bytes[..10].copy_from_slice(&[0x45, 0, 0, 28, 0, 0, 0x20, 0, 64, 17]);
        bytes[4..6].copy_from_slice(&number.to_be_bytes());
        bytes[25] = 16;
        let sum = 0x4500 + 28 + u32::from(number) + 0x2000 + 0x4011;
        bytes[10..12].copy_from_slice(&(!(sum as u16)).to_be_bytes());
        let port = ObjectRef { tenant: TenantId(tenant), id: Id(vm) };
        table.admit((port, 4_096), (own, Ipv4::parse(&bytes[..]).unwrap()), Time::ZERO).is_ok()
    }

    #[test]
    fn what_cannot_be_verified_passes_only_if_it_is_remembered() {
        let mut table = Incomplete::default();
        let offers = (0..20).flat_map(|vm| (0..4_096).map(move |number| (vm, number)));
        let passed = offers.filter(|&(vm, number)| offer_to(&mut table, (1, vm), 80, (0, number)));
        assert_eq!(passed.count(), MAX_DATAGRAMS / 2);
        assert!(offer_to(&mut table, (2, 0), 80, (0, 7)));
    }

    #[test]
    fn one_tenant_leaves_room_for_the_next() {
        let mut table = Incomplete::default();
        for vm in 0..20 {
            assert!((0..4_096).all(|number| offer(&mut table, (1, vm), 0, number)));
        }
        assert!(offer(&mut table, (2, 0), 0, 7) && !offer(&mut table, (2, 0), 1, 7));
    }
}
