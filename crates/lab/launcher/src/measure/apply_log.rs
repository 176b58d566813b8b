//! The agents' own record of when each version came into use.

use meshgate_model::{TenantId, Version};

const RECORD_BYTES: usize = 32;

/// One record of an apply log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ApplyRecord {
    /// The agent started. The tenants that it restored from its disk follow.
    Started {
        /// Whether it accepted the config on its disk.
        disk_accepted: bool,
        /// When, in microseconds since 1970.
        unix_us: u64,
    },
    /// A tenant went from one version to another.
    Applied {
        /// The tenant.
        tenant: TenantId,
        /// Zero for a first snapshot.
        from: Version,
        /// Zero when the tenant left this agent.
        to: Version,
        /// When, in microseconds since 1970.
        unix_us: u64,
    },
}

impl ApplyRecord {
    /// Reads a log. A record that is still being written is left out.
    pub fn parse(log: &[u8]) -> Vec<Self> {
        log.as_chunks::<RECORD_BYTES>().0.iter().map(Self::decode).collect()
    }

    fn decode(record: &[u8; RECORD_BYTES]) -> Self {
        let words = record.as_chunks().0;
        match std::array::from_fn(|nth| u64::from_le_bytes(words[nth])) {
            [u64::MAX, accepted, _, unix_us] => {
                Self::Started { disk_accepted: accepted == 1, unix_us }
            }
            [tenant, from, to, unix_us] => Self::Applied {
                tenant: TenantId(tenant),
                from: Version(from),
                to: Version(to),
                unix_us,
            },
        }
    }
}
