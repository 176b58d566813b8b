//! An agent's mapped files, on the heap. They outlive the agent, as real ones do.

use std::{
    iter,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use meshgate_datapath::{
    FlowMemory, Host,
    PersistentMemory::Heap,
    Settings,
    gateway::{Gateway, GatewaySettings},
};
use meshgate_wire::tunnel::Peers;

type File = Arc<[AtomicU64]>;

/// Room for 64 claims to virtual IPs.
const CLAIM_BYTES: usize = 3 << 10;
const BOUNDS_BYTES: usize = 64 << 10;

/// A host's connection state. Clones share it.
#[derive(Clone)]
pub struct HostFiles {
    /// The flow table.
    pub table: File,
    /// Its rollback guard.
    pub guard: File,
    /// Its claims to virtual IPs.
    pub claims: File,
    /// What other members may hold of listeners' limits.
    pub bounds: File,
}

impl HostFiles {
    /// Empty files of these sizes.
    pub fn new(table_bytes: usize, guard_bytes: usize) -> Self {
        let [table, guard] = [table_bytes, guard_bytes].map(FlowMemory::heap_words);
        Self {
            table,
            guard,
            bounds: FlowMemory::heap_words(BOUNDS_BYTES),
            claims: FlowMemory::heap_words(CLAIM_BYTES),
        }
    }

    /// Starts a host on them. It has no config yet, and a cache whose verdicts only a change can void.
    pub fn start(&self, settings: Settings, peers: Peers, now: Duration) -> Host {
        let memory =
            FlowMemory { table: Heap(self.table.clone()), guard: Heap(self.guard.clone()) };
        let mut host = Host::new(settings, memory, peers, now)
            .with_claims(Heap(self.claims.clone()))
            .with_bounds(Heap(self.bounds.clone()));
        let mut cache = host.new_cache(1 << 20);
        cache.end_leases();
        *host.cache() = Some(cache);
        host
    }

    /// The table as it is now.
    pub fn copy_table(&self) -> Vec<u64> {
        self.table.iter().map(|word| word.load(Relaxed)).collect()
    }

    /// Overwrites the table with a copy, and with zeros where that is too short.
    pub fn replace_table(&self, words: &[u64]) {
        overwrite(&self.table, words);
    }

    /// Empties the rollback guard, the claims and the bounds, as a reboot does.
    pub fn lose_guard(&self) {
        overwrite(&self.guard, &[]);
        overwrite(&self.claims, &[]);
        overwrite(&self.bounds, &[]);
    }
}

/// What a gateway keeps until its machine reboots. Clones share it.
#[derive(Clone)]
pub struct GatewayFiles {
    fences: File,
    nat_record: File,
    claims: File,
}

impl GatewayFiles {
    /// Empty files of these sizes.
    pub fn new(fence_bytes: usize, nat_record_bytes: usize) -> Self {
        let [fences, nat_record] = [fence_bytes, nat_record_bytes].map(FlowMemory::heap_words);
        Self { fences, nat_record, claims: FlowMemory::heap_words(CLAIM_BYTES) }
    }

    /// Starts a gateway on them. It has no config yet.
    pub fn start(&self, settings: GatewaySettings, peers: Peers) -> Gateway {
        Gateway::new(settings, peers)
            .with_claims(Heap(self.claims.clone()))
            .with_fences(Heap(self.fences.clone()))
            .with_saved_record(Heap(self.nat_record.clone()))
    }

    /// Empties its record of NAT translations.
    pub fn lose_nat_record(&self) {
        overwrite(&self.nat_record, &[]);
    }
}

fn overwrite(file: &File, words: &[u64]) {
    let words = words.iter().chain(iter::repeat(&0));
    file.iter().zip(words).for_each(|(word, &value)| word.store(value, Relaxed));
}
