//! How often a field occurs: once, at most once, or any number of times.

use std::collections::BTreeMap;

use smallvec::{Array, SmallVec};

use crate::{Error, Proto, Raw, Value};

/// A type that can be a field of a struct: a [`Value`], or an option, list or map of values.
pub trait Field<'a>: Sized {
    /// Appends every occurrence of the field.
    fn put_field(&self, number: u32, out: &mut Vec<u8>);

    /// Adds one occurrence to what has been read so far.
    fn merge(read: &mut Option<Self>, raw: Raw<'a>) -> Result<(), Error>;

    /// The field of a message in which it never occurred.
    fn missing() -> Result<Self, Error>;

    /// Its label and type in a `.proto` file.
    fn describe_field(proto: &mut Proto) -> String;
}

impl<'a, T: Value<'a>> Field<'a> for T {
    fn put_field(&self, number: u32, out: &mut Vec<u8>) {
        if !self.is_zero() {
            self.put(number, out);
        }
    }

    #[inline]
    fn merge(read: &mut Option<Self>, raw: Raw<'a>) -> Result<(), Error> {
        *read = Some(T::take(raw)?);
        Ok(())
    }

    fn missing() -> Result<Self, Error> {
        T::zero().ok_or(Error::Damaged)
    }

    fn describe_field(proto: &mut Proto) -> String {
        T::describe(proto)
    }
}

impl<'a, T: Value<'a>> Field<'a> for Option<T> {
    fn put_field(&self, number: u32, out: &mut Vec<u8>) {
        if let Some(value) = self {
            value.put(number, out);
        }
    }

    #[inline]
    fn merge(read: &mut Option<Self>, raw: Raw<'a>) -> Result<(), Error> {
        *read = Some(Some(T::take(raw)?));
        Ok(())
    }

    fn missing() -> Result<Self, Error> {
        Ok(None)
    }

    fn describe_field(proto: &mut Proto) -> String {
        format!("optional {}", T::describe(proto))
    }
}

/// Lists are not packed: most have one or two items.
macro_rules! list {
    ($list:ty, $item:ty, $($generics:tt)*) => {
        impl<'a, $($generics)*> Field<'a> for $list {
            fn put_field(&self, number: u32, out: &mut Vec<u8>) {
                self.iter().for_each(|item| item.put(number, out));
            }

            #[inline]
            fn merge(read: &mut Option<Self>, raw: Raw<'a>) -> Result<(), Error> {
                // Readers keep these for long, and a `Vec` would start with room for four.
                read.get_or_insert_with(|| Self::with_capacity(1)).push(<$item>::take(raw)?);
                Ok(())
            }

            fn missing() -> Result<Self, Error> {
                Ok(Self::new())
            }

            fn describe_field(proto: &mut Proto) -> String {
                format!("repeated {}", <$item>::describe(proto))
            }
        }
    };
}
list!(Vec<T>, T, T: Value<'a>);
list!(SmallVec<A>, A::Item, A: Array<Item: Value<'a>>);

/// A map is a list of pairs, as in protobuf itself.
impl<'a, K: Field<'a> + Ord + Copy, V: Field<'a> + Copy> Field<'a> for BTreeMap<K, V> {
    fn put_field(&self, number: u32, out: &mut Vec<u8>) {
        self.iter().for_each(|(&key, &value)| (key, value).put(number, out));
    }

    fn merge(read: &mut Option<Self>, raw: Raw<'a>) -> Result<(), Error> {
        let (key, value) = Value::take(raw)?;
        read.get_or_insert_default().insert(key, value);
        Ok(())
    }

    fn missing() -> Result<Self, Error> {
        Ok(Self::new())
    }

    fn describe_field(proto: &mut Proto) -> String {
        Vec::<(K, V)>::describe_field(proto)
    }
}

/// `u8` is not a [`Value`], so that a `Vec<u8>` is bytes and not a list. It is written as a `u32`.
macro_rules! small {
    ($small:ty, $wide:ty, $widen:expr, $narrow:expr) => {
        impl<'a> Field<'a> for $small {
            fn put_field(&self, number: u32, out: &mut Vec<u8>) {
                <$wide>::put_field(&$widen(*self), number, out);
            }

            fn merge(read: &mut Option<Self>, raw: Raw<'a>) -> Result<(), Error> {
                *read = Some($narrow(raw.number::<u8>()?));
                Ok(())
            }

            fn missing() -> Result<Self, Error> {
                Ok(Self::default())
            }

            fn describe_field(proto: &mut Proto) -> String {
                <$wide>::describe_field(proto)
            }
        }
    };
}
small!(u8, u32, u32::from, u8::from);
small!(Option<u8>, Option<u32>, |it: Option<u8>| it.map(u32::from), Some);
