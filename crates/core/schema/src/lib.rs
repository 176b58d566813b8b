//! Protocol Buffers for Meshgate's own types, so that two releases can read each other.
//!
//! `#[derive(Schema)]` writes a type in the protobuf wire format, with no generated twin to convert
//! from. A struct is a message, an enum with data is a message with a `oneof`, an enum without data
//! is an enum, and a tuple struct of one field is that field. [`Proto`] prints the `.proto` file.
//!
//! Every field and variant has a number, and every type says what its readers do with members that a
//! newer release adds. A test compares the result with `docs/schema.proto`, and refuses a change that
//! an older or a newer reader could not take.
//!
//! | on a field or variant | effect |
//! |---|---|
//! | `#[schema(3)]` | Its number on the wire. The fields of a tuple variant are numbered by position. |
//! | `#[schema(1001, must_understand)]` | A reader that does not know a number above 1000 refuses the whole value. |
//! | `#[schema(unknown)]` | It keeps what a newer release added, and writes it back. A variant without data only stands for it. |
//! | `#[schema(skip)]` | The field is not written, and is read as its default. |
//!
//! | on a type | effect |
//! |---|---|
//! | `#[schema(skip_unknown)]` | Readers drop fields that they do not know, so it must never be stored. On an enum, this is about the fields inside its variants. |
//! | `#[schema(closed)]` | Readers refuse what they do not know, so it may gain only must-understand members. |
//! | `#[schema(reserved(4, 7))]` | These numbers belonged to members that were removed. It also goes on a variant, for that variant's fields. |
//!
//! A field at its zero value is not written, so a must-understand field troubles no reader until it is
//! used. Addresses, UUIDs, durations and enums without a `#[default]` have no zero value. They are
//! *required*, and can join an existing type only inside an `Option`.
//!
//! ```
//! use meshgate_schema::{Error, Message, Schema, Unknown};
//!
//! #[derive(Schema)]
//! struct Old {
//!     #[schema(1)]
//!     mtu: u16,
//!     #[schema(unknown)]
//!     unknown: Unknown,
//! }
//!
//! #[derive(Debug, PartialEq, Schema)]
//! #[schema(skip_unknown)]
//! struct New {
//!     #[schema(1)]
//!     mtu: u16,
//!     #[schema(2)]
//!     dns_name: String,
//!     #[schema(1001, must_understand)]
//!     rate_limit: Option<u32>,
//! }
//!
//! // An old reader edits a new value, and loses nothing of it.
//! let new = New { mtu: 1370, dns_name: "db".into(), rate_limit: None };
//! let old = Old { mtu: 9000, ..Old::decode(&new.encode())? };
//! assert_eq!(New::decode(&old.encode())?, New { mtu: 9000, ..new });
//!
//! let limited = New { mtu: 1370, dns_name: String::new(), rate_limit: Some(10) };
//! assert!(matches!(Old::decode(&limited.encode()), Err(Error::NotUnderstood { .. })));
//! # Ok::<(), Error>(())
//! ```

mod field;
mod proto;
mod values;
mod wire;

pub use field::Field;
pub use meshgate_schema_derive::Schema;
pub use proto::{Growth, Member, Proto, Rewrite};
pub use wire::{Fields, Raw, RawField, put_delimited, put_key, put_varint};

/// Field numbers above this one must be understood.
pub const MUST_UNDERSTAND: u32 = 1000;

/// Why bytes could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// They are cut short, or were never a value of this type.
    #[error("it is damaged, or was not written by Meshgate")]
    Damaged,
    /// A newer release wrote something that may not be ignored.
    #[error("a newer release wrote field {number} of {message}; upgrade this process")]
    NotUnderstood {
        /// The name of the type.
        message: &'static str,
        /// The field or variant that this release does not know.
        number: u32,
    },
}

/// A type that can be the value of a field. `'a` is the life of the bytes that it may borrow.
pub trait Value<'a>: Sized {
    /// Appends the value as field `number`.
    fn put(&self, number: u32, out: &mut Vec<u8>);

    /// Reads the value of one field.
    fn take(raw: Raw<'a>) -> Result<Self, Error>;

    /// What a missing field means. `None` if the field is required.
    fn zero() -> Option<Self> {
        None
    }

    /// Whether this is [`zero`](Self::zero), and so need not be written.
    fn is_zero(&self) -> bool {
        false
    }

    /// Adds the type to a `.proto` file, and returns its name there.
    fn describe(proto: &mut Proto) -> String;
}

/// A type that is a protobuf message, and so can be stored or sent by itself.
pub trait Message<'a>: Value<'a> {
    /// Appends its fields.
    fn encode_to(&self, out: &mut Vec<u8>);

    /// The inverse of [`encode`](Self::encode).
    fn decode(bytes: &'a [u8]) -> Result<Self, Error>;

    /// Its fields, in a new vector.
    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.encode_to(&mut out);
        out
    }
}

/// The fields that a newer release added, kept as they were encoded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
#[allow(clippy::box_collection, reason = "it is nearly always empty, and this way takes 8 bytes")]
pub struct Unknown(Option<Box<Vec<u8>>>);

impl Unknown {
    /// Nothing is unknown.
    pub const NONE: Self = Self(None);

    /// Keeps a field of `message` that [`may_ignore`] allows.
    pub fn keep(&mut self, message: &'static str, field: &RawField<'_>) -> Result<(), Error> {
        may_ignore(message, field.number)?;
        self.0.get_or_insert_default().extend(field.encoded);
        Ok(())
    }

    /// The fields, ready to be appended to a message.
    pub fn bytes(&self) -> &[u8] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }
}

/// Fails if a field that `message` does not have is marked as one to understand.
pub fn may_ignore(message: &'static str, number: u32) -> Result<(), Error> {
    if number > MUST_UNDERSTAND { Err(Error::NotUnderstood { message, number }) } else { Ok(()) }
}
