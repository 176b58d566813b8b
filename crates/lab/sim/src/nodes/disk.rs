//! What outlives an agent's process: its data folder, which faults replace, and its rollback guards.

use std::{
    mem,
    ops::{Deref, DerefMut},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use meshgate_datapath::{FlowMemory, PersistentMemory};
use meshgate_sync::follow::log::RollbackGuard;
use meshgate_wire::tunnel::Peers;
use parking_lot::Mutex;
use rand::{Rng, rngs::SmallRng};

/// Room for 4,096 flows, or for 64.
const TABLE_BYTES: usize = 256 << 10;
const CRAMPED_TABLE_BYTES: usize = 4 << 10;
/// Room for about 100 ports.
const WITNESS_BYTES: usize = 17 * (32 << 10);
/// Room for 1,024 ports.
const FENCE_BYTES: usize = 32 << 10;
/// Room for 2,047 flows.
const RECORD_BYTES: usize = 128 << 10;
const PEER_SLOTS: usize = 16;

/// A copy of a data folder.
#[derive(Clone, Default)]
pub struct Files {
    log: Vec<u8>,
    table: Vec<u64>,
}

pub struct Disk {
    pub log: Vec<u8>,
    /// How much of the log a power loss leaves for certain.
    pub synced_bytes: usize,
    pub log_guard: Option<RollbackGuard>,
    /// A gateway has none.
    flows: Option<Flows>,
    peers: Arc<Mutex<Vec<u8>>>,
    /// A host leaves it empty.
    pub fences: Arc<[AtomicU64]>,
    /// A host has none.
    nat_record: Option<Arc<[AtomicU64]>>,
}

struct Flows {
    table: Arc<[AtomicU64]>,
    guard: Arc<[AtomicU64]>,
}

impl Disk {
    pub fn blank() -> Self {
        let peers = Arc::new(Mutex::new(vec![0; PEER_SLOTS * Peers::SLOT_BYTES]));
        Self {
            log: Vec::new(),
            synced_bytes: 0,
            log_guard: None,
            flows: None,
            peers,
            fences: FlowMemory::heap_words(FENCE_BYTES),
            nat_record: None,
        }
    }

    pub fn flow_memory(&mut self, is_cramped: bool) -> FlowMemory {
        let Flows { table, guard } = self.flows.get_or_insert_with(|| Flows {
            table: FlowMemory::heap_words(if is_cramped {
                CRAMPED_TABLE_BYTES
            } else {
                TABLE_BYTES
            }),
            guard: FlowMemory::heap_words(WITNESS_BYTES),
        });
        FlowMemory {
            table: PersistentMemory::Heap(table.clone()),
            guard: PersistentMemory::Heap(guard.clone()),
        }
    }

    pub fn nat_record(&mut self, is_cramped: bool) -> PersistentMemory {
        let bytes = if is_cramped { CRAMPED_TABLE_BYTES } else { RECORD_BYTES };
        PersistentMemory::Heap(
            self.nat_record.get_or_insert_with(|| FlowMemory::heap_words(bytes)).clone(),
        )
    }

    pub fn peers(&self, floor: u64) -> Peers {
        Peers::new(Loan { bytes: self.peers.lock().clone(), home: self.peers.clone() }, floor)
    }

    pub fn copy(&self) -> Files {
        Files {
            log: self.log.clone(),
            table: self.table().map(|word| word.load(Relaxed)).collect(),
        }
    }

    pub fn replace(&mut self, files: Files) {
        let words = files.table.into_iter().chain(std::iter::repeat(0));
        self.table().zip(words).for_each(|(word, value)| word.store(value, Relaxed));
        self.log = files.log;
    }

    pub fn sync(&mut self) {
        self.synced_bytes = self.log.len();
    }

    /// The files as a power loss leaves them: the flows are gone, and so may the log's unsynced end be.
    pub fn after_power_loss(&self, random: &mut SmallRng) -> Files {
        let length = random.random_range(self.synced_bytes.min(self.log.len())..=self.log.len());
        Files { log: self.log[..length].to_vec(), table: Vec::new() }
    }

    /// Replay windows stay, or the underlay's own duplicates would count against the agent.
    pub fn lose_guards(&mut self) {
        (self.log_guard, self.nat_record) = (None, None);
        let words = self.flows.iter().flat_map(|flows| &*flows.guard).chain(&*self.fences);
        words.for_each(|word| word.store(0, Relaxed));
    }

    fn table(&self) -> impl Iterator<Item = &AtomicU64> {
        self.flows.iter().flat_map(|flows| &*flows.table)
    }
}

impl Files {
    /// As after a crash of the file system: each file may end early, or have a page of `older`.
    pub fn torn(mut self, older: &Self, random: &mut SmallRng) -> Self {
        if random.random() {
            self.log.truncate(random.random_range(0..=self.log.len()));
        }
        let start = random.random_range(0..256);
        let page = start..start + random.random_range(1..256);
        for (at, word) in self.table.iter_mut().enumerate().filter(|(at, _)| page.contains(at)) {
            *word = older.table.get(at).copied().unwrap_or(0);
        }
        self
    }
}

/// Stands in for a shared mapping: the bytes go back to the disk when their process ends.
struct Loan {
    bytes: Vec<u8>,
    home: Arc<Mutex<Vec<u8>>>,
}

impl Deref for Loan {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl DerefMut for Loan {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        *self.home.lock() = mem::take(&mut self.bytes);
    }
}
