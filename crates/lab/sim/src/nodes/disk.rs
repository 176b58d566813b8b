//! What outlives an agent's process: its data folder, which faults replace, and its rollback
//! guards.

use meshgate_datapath::gateway::RestoreState;
use meshgate_sync::follow::log::RollbackGuard;
use meshgate_testkit::{GatewayFiles, HostFiles, SessionFile};
use rand::{Rng, rngs::SmallRng};

use super::config_disk::ConfigDisk;

/// Room for 4,096 flows, or for 64.
const TABLE_BYTES: usize = 256 << 10;
const CRAMPED_TABLE_BYTES: usize = 4 << 10;
/// Room for about 100 ports.
const GUARD_BYTES: usize = 18 * (32 << 10);
/// Room for 1,024 ports.
const FENCE_BYTES: usize = 32 << 10;
/// Room for 2,047 flows.
const RECORD_BYTES: usize = 128 << 10;

/// A copy of a data folder.
#[derive(Clone, Default)]
pub struct Files {
    log: Vec<u8>,
    table: Vec<u64>,
    restore_state: RestoreState,
}

pub struct Disk {
    /// In the runtime folder.
    pub log: Vec<u8>,
    pub config: ConfigDisk,
    pub log_guard: Option<RollbackGuard>,
    pub restore_state: RestoreState,
    /// A gateway has none.
    flows: Option<HostFiles>,
    pub sessions: SessionFile,
    /// A host has none.
    gateway: Option<GatewayFiles>,
}

impl Disk {
    pub fn blank() -> Self {
        Self {
            log: Vec::new(),
            config: ConfigDisk::default(),
            log_guard: None,
            restore_state: RestoreState::default(),
            flows: None,
            sessions: SessionFile::default(),
            gateway: None,
        }
    }

    pub fn host_files(&mut self, is_cramped: bool) -> &HostFiles {
        let bytes = if is_cramped { CRAMPED_TABLE_BYTES } else { TABLE_BYTES };
        self.flows.get_or_insert_with(|| HostFiles::new(bytes, GUARD_BYTES))
    }

    pub fn gateway_files(&mut self, is_cramped: bool) -> &GatewayFiles {
        let bytes = if is_cramped { CRAMPED_TABLE_BYTES } else { RECORD_BYTES };
        self.gateway.get_or_insert_with(|| GatewayFiles::new(FENCE_BYTES, bytes))
    }

    pub fn copy(&self) -> Files {
        Files {
            log: self.config.bytes.clone(),
            table: self.flows.as_ref().map(HostFiles::copy_table).unwrap_or_default(),
            restore_state: self.restore_state.clone(),
        }
    }

    /// The log in the runtime folder gets the same damage as its copy, or else the copy would never
    /// be read without a reboot.
    pub fn replace(&mut self, files: Files) {
        self.flows.iter().for_each(|flows| flows.replace_table(&files.table));
        self.config.replace(files.log.clone());
        (self.log, self.restore_state) = (files.log, files.restore_state);
    }

    /// The files as a power loss leaves them: the flows are gone, and so may the log's unsynced end
    /// be.
    pub fn after_power_loss(&self, random: &mut SmallRng) -> Files {
        let ConfigDisk { bytes, synced_bytes, .. } = &self.config;
        let length = random.random_range(*synced_bytes..=bytes.len());
        Files {
            log: bytes[..length].to_vec(),
            table: Vec::new(),
            restore_state: self.restore_state.clone(),
        }
    }

    pub fn lose_peers(&mut self) {
        self.sessions = SessionFile::default();
    }

    pub fn lose_guards(&mut self) {
        (self.log_guard, self.gateway) = (None, None);
        self.lose_peers();
        self.flows.iter().for_each(HostFiles::lose_guard);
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
