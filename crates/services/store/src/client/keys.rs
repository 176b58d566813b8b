//! Where things are kept under the prefix.
//!
//! ```text
//! tip                          the epoch key; put by every transaction
//! restoring                    which restore may write the next epoch, and its step
//! sealed                       how far the keys of release 0.1.0 have been given checksums
//! e/EPOCH/t/TENANT             the tenant's head; put once for each version
//! e/EPOCH/t/TENANT/ID          a record
//! e/EPOCH/s/NAME               a global key
//! e/EPOCH/fleet                after a forced start: the fleet of the next epoch
//! ```
//!
//! The epoch key and each global key are followed by a companion with their [checksum](super::checksum).
//!
//! The epoch key's revision is the store's, whatever else shares the etcd, and its count of puts shows
//! a missed transaction. Each epoch has its own keys, so a restore takes effect in one write.

use bytes::Bytes;
use meshgate_model::{
    DecodeError, Epoch, Head, Id, Record, Revision, TenantId, decode_stored, encode_stored,
};

use super::checksum::{IN_HEAD, IN_RECORD, seal, verify};
use crate::etcd::kv::KeyValue;

/// How many ranges the tenants are split into, to be read side by side.
const SLICES: u64 = 64;
/// Tenant ids are hashes of this many bits.
const TENANT_BITS: u32 = 58;

/// From a key up to, and not including, another.
pub(crate) type Span = (Bytes, Bytes);

#[derive(Clone)]
pub(crate) struct Keys {
    prefix: String,
}

impl Keys {
    pub fn new(prefix: &str) -> Self {
        // With the slash, one prefix cannot cover a sibling that it begins.
        Self { prefix: format!("{}/", prefix.trim_end_matches('/')) }
    }

    pub fn everything(&self) -> Span {
        folder(&self.prefix)
    }

    pub fn epoch_key(&self) -> Bytes {
        format!("{}tip", self.prefix).into()
    }

    pub fn restoring(&self) -> Bytes {
        format!("{}restoring", self.prefix).into()
    }

    pub fn sealed(&self) -> Bytes {
        format!("{}sealed", self.prefix).into()
    }

    /// Outside the prefix, since it is no part of the store's history.
    pub fn milestone(&self) -> Bytes {
        format!("/meshgate-supervisors/milestone/{}", self.prefix.replace('/', "%2f")).into()
    }

    /// The keys of every epoch.
    pub fn epochs(&self) -> Span {
        folder(&format!("{}e/", self.prefix))
    }

    /// The epoch that a key within [`epochs`](Self::epochs) belongs to.
    pub fn epoch_of(&self, key: &[u8]) -> Option<Epoch> {
        let digits = key.strip_prefix(&self.epochs().0[..])?.get(..6)?;
        u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok().map(Epoch)
    }

    pub fn epoch(&self, epoch: Epoch) -> EpochKeys {
        EpochKeys { prefix: format!("{}e/{:06x}/", self.prefix, epoch.0) }
    }
}

/// The keys of one epoch.
#[derive(Clone)]
pub(crate) struct EpochKeys {
    prefix: String,
}

/// What a key of an epoch names.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Key<'a> {
    Head(TenantId),
    Record(TenantId, Id),
    Global(&'a str),
}

impl EpochKeys {
    pub fn everything(&self) -> Span {
        folder(&self.prefix)
    }

    pub fn head(&self, tenant: TenantId) -> Bytes {
        format!("{}t/{:016x}", self.prefix, tenant.0).into()
    }

    /// A tenant's head and records.
    pub fn tenant(&self, tenant: TenantId) -> Span {
        (self.head(tenant), self.head(TenantId(tenant.0 + 1)))
    }

    pub fn record(&self, tenant: TenantId, id: Id) -> Bytes {
        format!("{}t/{:016x}/{:016x}", self.prefix, tenant.0, id.0).into()
    }

    pub fn global(&self, name: &str) -> Bytes {
        format!("{}s/{name}", self.prefix).into()
    }

    pub fn next_fleet(&self) -> Bytes {
        format!("{}fleet", self.prefix).into()
    }

    /// Spans that cover the epoch in order, and split no tenant.
    pub fn slices(&self) -> Vec<Span> {
        let (start, end) = self.everything();
        let cuts = (0..SLICES).map(|slice| self.head(TenantId((slice << TENANT_BITS) / SLICES)));
        let starts: Vec<_> = [start].into_iter().chain(cuts).collect();
        let ends = starts.iter().skip(1).cloned().chain([end]);
        starts.iter().cloned().zip(ends).collect()
    }

    /// `None` for a key outside the epoch, or of a kind that this release does not know.
    pub fn parse<'a>(&self, key: &'a [u8]) -> Option<Key<'a>> {
        let hex = |digits| u64::from_str_radix(digits, 16).ok();
        let rest = str::from_utf8(key.strip_prefix(self.prefix.as_bytes())?).ok()?;
        match rest.split_once('/')? {
            ("s", name) => Some(Key::Global(name)),
            ("t", path) => match path.split_once('/') {
                None => Some(Key::Head(TenantId(hex(path)?))),
                Some((tenant, id)) => Some(Key::Record(TenantId(hex(tenant)?), Id(hex(id)?))),
            },
            _ => None,
        }
    }
}

/// Every key that starts with `path`, which ends in a slash. `0` is the character after it.
fn folder(path: &str) -> Span {
    (path.to_owned().into(), format!("{}0", path.strip_suffix('/').unwrap_or(path)).into())
}

/// The end of the store's history.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct EpochKey {
    pub revision: Revision,
    /// How many transactions there have been.
    pub count: u64,
    pub closure: Option<Closure>,
}

/// Why nobody may read or write the store until a new epoch has begun. It follows the epoch in the epoch
/// key's value, so every writer's guard fails, and an older release cannot read the store either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Closure {
    /// An operator has accepted what the store holds, and the supervisors begin that epoch.
    #[error(
        "the store is beginning a new epoch, as after a forced start; if that lasts, read the log of its leader"
    )]
    Forced,
    /// A server has seen more, in this epoch.
    #[error(
        "the store has lost changes that it once held, and is closed; run `meshgate restore --replace`, \
         or `meshgate new-epoch` to go on with what it holds, either with --fleet"
    )]
    WentBack(Epoch),
}

impl EpochKey {
    pub fn value(epoch: Epoch) -> Bytes {
        epoch.0.to_string().into()
    }

    pub fn value_with(self, closure: Option<Closure>) -> Bytes {
        let own = self.revision.epoch().0;
        match closure {
            None => Self::value(Epoch(own)),
            Some(Closure::Forced) => format!("{own} forced").into(),
            Some(Closure::WentBack(seen)) => format!("{own} went-back {}", seen.0).into(),
        }
    }

    pub fn decode(entry: &KeyValue) -> Result<Self, DecodeError> {
        let text = str::from_utf8(&entry.value).map_err(|_| DecodeError::Damaged)?;
        let epoch = |digits: &str| digits.parse().map(Epoch).map_err(|_| DecodeError::Damaged);
        let (own, closure) = match text.split(' ').collect::<Vec<_>>()[..] {
            [own] => (own, None),
            [own, "forced"] => (own, Some(Closure::Forced)),
            [own, "went-back", seen] => (own, Some(Closure::WentBack(epoch(seen)?))),
            _ => return Err(DecodeError::Damaged),
        };
        let revision = Revision::new(epoch(own)?, entry.mod_revision);
        Ok(Self { revision, count: entry.puts, closure })
    }

    /// Whether nothing has ever been written.
    pub fn is_blank(self) -> bool {
        self.count == 1 && self.revision.epoch() == Epoch(0)
    }

    /// The highest epoch that is known to have been used.
    pub fn highest_epoch(self) -> Epoch {
        match self.closure {
            Some(Closure::WentBack(seen)) => seen.max(self.revision.epoch()),
            _ => self.revision.epoch(),
        }
    }
}

/// A random mark that a writer leaves on a head, to know its own write after a timeout.
pub(crate) type Token = [u8; 8];

pub(crate) fn encode_head(key: &[u8], head: &Head, token: Token) -> Vec<u8> {
    seal(key, IN_HEAD, &[encode_stored(head).as_slice(), &token].concat())
}

pub(crate) fn decode_head(entry: &KeyValue) -> Result<(Head, Token), DecodeError> {
    verify(entry)?;
    let (head, token) = entry.value.split_last_chunk().ok_or(DecodeError::Damaged)?;
    Ok((decode_stored(head)?, *token))
}

pub(crate) fn encode_record(key: &[u8], record: &Record) -> Vec<u8> {
    seal(key, IN_RECORD, &encode_stored(record))
}

pub(crate) fn decode_record(entry: &KeyValue) -> Result<Record, DecodeError> {
    verify(entry)?;
    decode_stored(&entry.value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_parses_back_and_lies_in_one_slice() {
        let keys = Keys::new("/m").epoch(Epoch(3));
        let mut cases = vec![(keys.global("a/b"), Key::Global("a/b"))];
        for tenant in [0, 1 << 52, TenantId::of_project("p").0, u64::MAX].map(TenantId) {
            cases.push((keys.head(tenant), Key::Head(tenant)));
            cases.push((keys.record(tenant, Id(u64::MAX)), Key::Record(tenant, Id(u64::MAX))));
        }
        for (key, meaning) in cases {
            assert_eq!(keys.parse(&key), Some(meaning));
            assert_eq!(Keys::new("/m").epoch(Epoch(4)).parse(&key), None);
            let slices = keys.slices();
            assert_eq!(slices.iter().filter(|(start, end)| *start <= key && key < *end).count(), 1);
        }
    }
}
