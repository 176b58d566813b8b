//! The claims to virtual IPs that an agent knows of and its config may lack, in memory that outlives the process.
//!
//! A tenant's tables are rebuilt from the config, so after each update these go into them again.
//! Hosts and gateways both use it. A claim only ever loses to a later one, so an old copy does no more harm than none.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr},
    sync::atomic::{
        AtomicU64,
        Ordering::{Relaxed, Release},
    },
};

use meshgate_model::{AddressClaim, Id, MAX_CLAIMS, Mac, ObjectRef, TenantId};
use meshgate_wire::{
    peer::Message,
    stream::{Update, UpdateKind},
};

use crate::{
    PersistentMemory,
    tables::{Holder, Ports},
};

/// How many it holds. A tenant may have no more than are still free.
const CAPACITY: usize = 16_384;

/// A slot has the tenant, the port, the address in two words, the MAC, the announcement, and the number, which is
/// zero while it is empty. Slots are used from the start, so the first without a tenant is the end.
const SLOT_WORDS: usize = 7;

/// The size of the memory for claims to virtual IPs.
pub const CLAIM_BYTES: usize = CAPACITY * SLOT_WORDS * 8;

/// In a message, in place of a claim's number: the port's guest lacks the address, so only a saved claim counts.
pub const WITHDRAWN: u64 = 0;

#[derive(Default)]
pub struct ClaimFile {
    words: Option<PersistentMemory>,
    /// Each with its slot.
    ports: BTreeMap<ObjectRef, BTreeMap<IpAddr, (AddressClaim, usize)>>,
    tenants: BTreeMap<TenantId, usize>,
    /// The empty slots before `end`.
    free: Vec<usize>,
    end: usize,
}

impl ClaimFile {
    pub fn open(words: PersistentMemory) -> Self {
        let mut file = Self { words: Some(words), ..Self::default() };
        while let Some(slot) = file.slot(file.end).filter(|it| it[0].load(Relaxed) != 0) {
            let [tenant, id, high, low, mac, announced, number] =
                slot.each_ref().map(|it| it.load(Relaxed));
            let address = Ipv6Addr::from(u128::from(high) << 64 | u128::from(low)).to_canonical();
            let (port, [_, _, mac @ ..]) =
                (ObjectRef { tenant: TenantId(tenant), id: Id(id) }, mac.to_be_bytes());
            if number == 0 {
                file.free.push(file.end);
            } else {
                file.index(
                    port,
                    AddressClaim { address, mac: Mac(mac), number, announced },
                    file.end,
                );
            }
            file.end += 1;
        }
        file
    }

    pub fn ports(&self) -> impl Iterator<Item = ObjectRef> {
        self.ports.keys().copied()
    }

    /// Takes a claim, and puts it into the `tables` of its tenant. Returns whether there was room.
    pub fn add(&mut self, port: ObjectRef, claim: AddressClaim, tables: &mut Ports) -> bool {
        let known = self.ports.get(&port).and_then(|it| it.get(&claim.address));
        let left = CAPACITY.saturating_sub(self.end) + self.free.len();
        let slot = match known {
            Some((known, _)) if known.number >= claim.number => return true,
            Some(&(_, slot)) => slot,
            None if self.tenants.get(&port.tenant).copied().unwrap_or(0) >= left => return false,
            None => self.free.pop().unwrap_or(self.end),
        };
        self.end = self.end.max(slot + 1);
        self.write(slot, port, claim);
        self.index(port, claim, slot);
        tables.add_claim(port.id, claim);
        let own = self.ports.get(&port).filter(|it| it.len() > MAX_CLAIMS);
        if let Some(&(oldest, _)) = own.and_then(|it| it.values().min_by_key(|it| it.0.number)) {
            self.remove(port, oldest.address);
            tables.unclaim(port.id, oldest.address);
        }
        true
    }

    /// Takes the claims that a host has sent. Returns a later claim to one of those addresses, which that host must be told.
    pub fn hear(
        &mut self,
        port: ObjectRef,
        claims: &[AddressClaim],
        tables: &mut Ports,
    ) -> Option<(ObjectRef, Message)> {
        for &claim in claims {
            if claim.number == WITHDRAWN {
                self.remove(port, claim.address);
                tables.unclaim(port.id, claim.address);
            } else if !tables.is_saved(port.id, claim) {
                self.add(port, claim, tables);
            }
        }
        let network = tables.get(port.id)?.network();
        let mut made = claims.iter().filter(|it| it.number != WITHDRAWN);
        let Holder { port: id, claim } = made.find_map(|&claim| {
            tables
                .holder(network, claim.address)
                .filter(|it| it.rank() > Holder { port: port.id, claim }.rank())
        })?;
        Some((ObjectRef { id, ..port }, Message::Claims { claims: vec![claim] }))
    }

    pub fn has(&self, port: ObjectRef) -> bool {
        self.ports.contains_key(&port)
    }

    /// Goes back to what the config says of a port.
    pub fn forget(&mut self, port: ObjectRef, mut tables: Option<&mut Ports>) {
        for claim in self.claims_of(port) {
            self.remove(port, claim.address);
            tables.iter_mut().for_each(|it| it.unclaim(port.id, claim.address));
        }
    }

    /// Call it once the update is in the `tables` of its tenant.
    pub fn follow(&mut self, update: &Update<'_>, tables: &mut Ports) {
        let port = |id| ObjectRef { tenant: update.tenant, id };
        let written = match update.kind {
            _ if !self.tenants.contains_key(&update.tenant) => return,
            UpdateKind::Delta(_) => Vec::from_iter(update.entries().map(|it| port(it.id))),
            _ => self.ports.range(port(Id(0))..=port(Id(u64::MAX))).map(|it| *it.0).collect(),
        };
        for port in written {
            self.claims_of(port).into_iter().for_each(|claim| tables.add_claim(port.id, claim));
        }
    }

    /// Makes it hold just those of a port's claims that the `tables` do.
    pub fn mirror(&mut self, port: ObjectRef, tables: &mut Ports) {
        for AddressClaim { address, .. } in self.claims_of(port) {
            if tables.claim_of(port.id, address).is_none() {
                self.remove(port, address);
            }
        }
        for claim in tables.claims_of(port.id) {
            self.add(port, claim, tables);
        }
    }

    fn claims_of(&self, port: ObjectRef) -> Vec<AddressClaim> {
        self.ports.get(&port).into_iter().flat_map(BTreeMap::values).map(|it| it.0).collect()
    }

    fn index(&mut self, port: ObjectRef, claim: AddressClaim, slot: usize) {
        let old = self.ports.entry(port).or_default().insert(claim.address, (claim, slot));
        *self.tenants.entry(port.tenant).or_default() += usize::from(old.is_none());
    }

    fn remove(&mut self, port: ObjectRef, address: IpAddr) {
        let Some(own) = self.ports.get_mut(&port) else { return };
        let Some((_, slot)) = own.remove(&address) else { return };
        if own.is_empty() {
            self.ports.remove(&port);
        }
        let count = self.tenants.remove(&port.tenant).filter(|&count| count > 1);
        self.tenants.extend(count.map(|count| (port.tenant, count - 1)));
        self.slot(slot).into_iter().for_each(|it| it[SLOT_WORDS - 1].store(0, Release));
        self.free.push(slot);
    }

    fn write(
        &self,
        slot: usize,
        port: ObjectRef,
        AddressClaim { address, mac, number, announced }: AddressClaim,
    ) {
        let bits = match address {
            IpAddr::V4(it) => it.to_ipv6_mapped().to_bits(),
            IpAddr::V6(it) => it.to_bits(),
        };
        let mac = mac.0.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
        // The number goes last, so that a kill leaves no mixture of two addresses.
        let words =
            [port.tenant.0, port.id.0, (bits >> 64) as u64, bits as u64, mac, announced, number];
        self.slot(slot)
            .into_iter()
            .flatten()
            .zip(words)
            .for_each(|(it, word)| it.store(word, Release));
    }

    fn slot(&self, at: usize) -> Option<&[AtomicU64; SLOT_WORDS]> {
        self.words.as_deref()?.as_chunks().0.get(at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FlowMemory;

    fn claim(address: impl Into<IpAddr>, number: u64) -> AddressClaim {
        AddressClaim { address: address.into(), mac: Mac([2, 3, 4, 5, 6, 7]), number, announced: 2 }
    }

    #[test]
    fn claims_of_both_families_outlive_the_process() {
        let words = FlowMemory::heap_words(4_096);
        let open = || ClaimFile::open(PersistentMemory::Heap(words.clone()));
        let [gone, kept] = [1, 2].map(|id| ObjectRef { tenant: TenantId(9), id: Id(id) });
        let (mut file, claims) =
            (open(), [claim([10, 0, 0, 1], 3), claim([0xfd00, 0, 0, 0, 0, 0, 0, 1], 4)]);
        for (port, claim) in [(gone, claims[0]), (kept, claims[0]), (kept, claims[1])] {
            file.add(port, claim, &mut Ports::new(0));
        }
        file.forget(gone, None);
        assert_eq!((open().claims_of(gone), open().claims_of(kept)), (vec![], claims.to_vec()));
    }

    #[test]
    fn one_tenants_claims_leave_room_for_anothers() {
        let (mut file, mut tables) = (ClaimFile::default(), Ports::new(0));
        let taken = [1, 2].map(|tenant| {
            let port = |id| ObjectRef { tenant: TenantId(tenant), id: Id(id) };
            (0..20_000)
                .filter(|&id| file.add(port(id), claim([10, 0, 0, 1], 1), &mut tables))
                .count()
        });
        assert_eq!(taken, [CAPACITY / 2, CAPACITY / 4]);
    }
}
