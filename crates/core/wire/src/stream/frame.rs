//! A frame takes one tenant from one version to another.
//!
//! Its entries are encoded one by one, and a later entry overrides an earlier one with the same
//! id. So a relay encodes an object once for all readers.

use meshgate_model::{Id, Object, TenantId, Version};
use serde::{Deserialize, Serialize, Serializer};

use super::Malformed;

/// One tenant's step, applied whole: no packet sees the state between two entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame<'a> {
    /// Whose.
    pub tenant: TenantId,
    /// What it builds on.
    pub kind: FrameKind,
    /// The tenant's version after it.
    pub version: Version,
    /// Entries, as [`put_entry`] writes them.
    #[serde(serialize_with = "as_bytes")]
    pub entries: &'a [u8],
}

/// What a frame builds on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameKind {
    /// Nothing: the entries replace all that the host holds of the tenant.
    Snapshot,
    /// Exactly this version.
    Delta(Version),
    /// The host has no more use for the tenant, and forgets it.
    Leave,
}

fn as_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Frame<'a> {
    /// The entries, in the order in which they apply.
    pub fn entries(&self) -> Entries<'a> {
        Entries(self.entries)
    }

    /// Checks that the entries are all complete.
    pub fn check(&self) -> Result<(), Malformed> {
        let mut entries = self.entries();
        entries.by_ref().for_each(drop);
        if entries.0.is_empty() { Ok(()) } else { Err(Malformed) }
    }
}

/// Appends an entry that writes an object, or deletes one.
pub fn put_entry(out: &mut Vec<u8>, id: Id, object: Option<&Object>) {
    // Writing these types to a vector has no way to fail.
    let body = object.and_then(|object| postcard::to_stdvec(object).ok()).unwrap_or_default();
    let _ = postcard::to_io(&(id, body.len()), &mut *out);
    out.extend(body);
}

/// Walks the entries of a frame without decoding their objects.
#[derive(Clone, Debug)]
pub struct Entries<'a>(&'a [u8]);

impl<'a> Entries<'a> {
    /// Over bytes that [`put_entry`] wrote.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }
}

impl<'a> Iterator for Entries<'a> {
    type Item = Entry<'a>;

    fn next(&mut self) -> Option<Entry<'a>> {
        let ((id, body), rest) = postcard::take_from_bytes::<(Id, &[u8])>(self.0).ok()?;
        let (raw, _) = self.0.split_at(self.0.len() - rest.len());
        self.0 = rest;
        Some(Entry { id, raw, body })
    }
}

/// One write or delete.
#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    /// The object.
    pub id: Id,
    /// The whole entry, to copy into another frame.
    pub raw: &'a [u8],
    body: &'a [u8],
}

impl Entry<'_> {
    /// Whether it deletes.
    pub fn is_delete(&self) -> bool {
        self.body.is_empty()
    }

    /// The object, or `None` to delete. One that cannot be read counts as deleted, which fails
    /// closed because objects only ever allow traffic.
    pub fn object(&self) -> Option<Object> {
        postcard::from_bytes(self.body).ok()
    }
}
