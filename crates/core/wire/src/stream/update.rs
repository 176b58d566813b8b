//! An update takes one tenant from one version to another.
//!
//! Its entries are encoded one by one, and a later entry overrides an earlier one with the same
//! id. So a relay encodes an object once for all readers.

use meshgate_model::{Id, Object, TenantId, Version};
use meshgate_schema::{Error, Fields, Message, RawField, Schema, Value, put_delimited};

use super::Malformed;

/// One tenant's step, applied whole: no packet sees the state between two entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Update<'a> {
    /// Whose.
    #[schema(1)]
    pub tenant: TenantId,
    /// What it builds on.
    #[schema(2)]
    pub kind: UpdateKind,
    /// The tenant's version after it.
    #[schema(3)]
    pub version: Version,
    /// Entries, as [`put_entry`] writes them.
    #[schema(4)]
    pub entries: &'a [u8],
}

/// What an update builds on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub enum UpdateKind {
    /// Nothing: the entries replace all that the host holds of the tenant.
    #[schema(1)]
    Snapshot,
    /// Exactly this version.
    #[schema(2)]
    Delta(Version),
    /// The host has no more use for the tenant, and forgets it.
    #[schema(3)]
    Leave,
}

impl<'a> Update<'a> {
    /// The entries, in the order in which they apply.
    pub fn entries(&self) -> Entries<'a> {
        Entries::new(self.entries)
    }

    /// Checks that the entries are all complete.
    pub fn check(&self) -> Result<(), Malformed> {
        Fields(self.entries).try_for_each(|field| Entry::read(field?).map(drop)).map_err(Malformed)
    }
}

/// How the entries of an update are encoded: as the fields of this message. Its entries are written
/// one by one, and read without decoding their objects, so it serves only to describe them.
#[derive(Debug, Schema)]
#[schema(skip_unknown)]
pub struct EntryList {
    /// Each id with its object, or with none to delete it.
    #[schema(1)]
    pub entries: Vec<(Id, Option<Object>)>,
    /// Many entries each, compressed as `meshgate_sync`'s `pack.rs` describes. They count where they stand. Only an
    /// agent that [takes parts](super::Resume::takes_parts) is sent these, and it unpacks them before it logs them.
    #[schema(2)]
    pub packs: Vec<Vec<u8>>,
}

/// Appends an entry that writes an object, or deletes one.
pub fn put_entry(out: &mut Vec<u8>, id: Id, object: Option<&Object>) {
    put_delimited(1, out, |out| {
        id.put(1, out);
        if let Some(object) = object {
            object.put(2, out);
        }
    });
}

/// Walks the entries of an update without decoding their objects.
#[derive(Clone, Debug)]
pub struct Entries<'a>(Fields<'a>);

impl<'a> Entries<'a> {
    /// Over bytes that [`put_entry`] wrote.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(Fields(bytes))
    }
}

impl<'a> Iterator for Entries<'a> {
    type Item = Entry<'a>;

    fn next(&mut self) -> Option<Entry<'a>> {
        self.0.next()?.and_then(Entry::read).ok()
    }
}

/// One write or delete.
#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    /// The object.
    pub id: Id,
    /// The whole entry, to copy into another update.
    pub raw: &'a [u8],
    body: Option<&'a [u8]>,
}

impl<'a> Entry<'a> {
    fn read(field: RawField<'a>) -> Result<Self, Error> {
        let (id, body) = Value::take(field.value)?;
        Ok(Self { id, raw: field.encoded, body })
    }

    /// Whether it deletes.
    pub fn is_delete(&self) -> bool {
        self.body.is_none()
    }

    /// The object, or `None` to delete. An object that cannot be read may be one that forbids
    /// traffic, so the caller must not take it for a delete and carry on.
    pub fn object(&self) -> Result<Option<Object>, Error> {
        self.body.map(Object::decode).transpose()
    }
}
