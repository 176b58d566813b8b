//! Integers with a type of their own, so that one kind of number is never taken for another.

/// Declares one that can be ordered, used as a key, stored and shown as JSON.
macro_rules! number {
    ($(#[$doc:meta])* $name:ident($integer:ident)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(meshgate_schema::Schema, serde::Serialize, serde::Deserialize)]
        pub struct $name(pub $integer);
    };
}

pub(crate) use number;
