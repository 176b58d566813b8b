//! What the store holds, and the unit in which it changes.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Epoch, Id, Object, TenantId, Version};

/// The first byte of every stored value. Raise it when an encoding here changes.
pub const STORE_FORMAT: u8 = 2;

/// A tenant's counters. Every change is guarded by the old head and writes the new one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The version of the tenant's latest change.
    pub version: Version,
    /// The highest id handed out.
    pub last_id: Id,
    /// The OpenStack project that the tenant is.
    pub project: String,
    /// The API server that wrote it. Servers that compete for a tenant take turns by this.
    pub writer: u64,
}

impl Head {
    /// An id that this tenant has never used, not even in a history that a restore erased.
    pub fn take_id(&mut self, epoch: Epoch) -> Id {
        self.last_id = Id(self.last_id.0.max(epoch.stamp(0)) + 1);
        self.last_id
    }
}

/// One stored object.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The part that hosts need, if there is one.
    pub object: Option<Object>,
    /// The rest, which only API servers read.
    pub meta: Vec<u8>,
    /// The version that wrote it, or zero if that is not known. With this, a relay that has just
    /// started can tell which records an agent lacks.
    pub written: Version,
}

/// One step in a tenant's history: all of it happens, or none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Whose.
    pub tenant: TenantId,
    /// The head after it.
    pub head: Head,
    /// What it writes, each id at most once. `None` deletes.
    pub records: Vec<(Id, Option<Record>)>,
}

/// A stored value could not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// Another release wrote it.
    #[error("the store holds format {0} and this release reads {STORE_FORMAT}; upgrade Meshgate")]
    Format(u8),
    /// It is damaged, or not Meshgate's.
    #[error("a stored value is damaged; check that nothing else writes under Meshgate's prefix")]
    Damaged,
}

macro_rules! stored {
    ($($name:ident),*) => {$(
        impl $name {
            /// The value to store.
            pub fn encode(&self) -> Vec<u8> {
                // Writing these types to a vector has no way to fail.
                postcard::to_extend(self, vec![STORE_FORMAT]).unwrap_or_default()
            }

            /// The inverse of [`encode`](Self::encode).
            pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
                decode(bytes)
            }
        }
    )*};
}
stored!(Head, Record);

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        Some((&STORE_FORMAT, body)) => postcard::from_bytes(body).map_err(|_| DecodeError::Damaged),
        Some((&other, _)) => Err(DecodeError::Format(other)),
        None => Err(DecodeError::Damaged),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_do_not_rewind_with_a_restore() {
        let backup = Head::default();
        let mut live = backup.clone();
        let forgotten = (0..100).map(|_| live.take_id(Epoch(0))).max().unwrap();
        assert!(backup.clone().take_id(Epoch(1)) > forgotten);
    }

    #[test]
    fn a_value_of_another_format_is_refused() {
        let mut bytes = Head::default().encode();
        assert_eq!(Head::decode(&bytes), Ok(Head::default()));
        bytes[0] += 1;
        assert_eq!(Head::decode(&bytes), Err(DecodeError::Format(STORE_FORMAT + 1)));
    }
}
