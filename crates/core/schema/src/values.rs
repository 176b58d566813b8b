//! Numbers, text, bytes, addresses and tuples as the values of fields.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4},
    num::NonZeroU32,
    ops::Range,
    time::Duration,
};

use ipnet::{IpNet, Ipv4Net};
use uuid::Uuid;

use crate::{Error, Field, Fields, Message, Proto, Raw, Value};
use crate::{may_ignore, put_delimited, put_key, put_varint};

/// A value that is written as a varint.
macro_rules! varint {
    ($type:ty, $name:literal, $to:expr, $from:expr) => {
        impl Value<'_> for $type {
            fn put(&self, number: u32, out: &mut Vec<u8>) {
                put_varint(number, $to(*self), out);
            }

            #[inline]
            fn take(raw: Raw<'_>) -> Result<Self, Error> {
                raw.number().map($from)
            }

            fn zero() -> Option<Self> {
                Some(Self::default())
            }

            fn is_zero(&self) -> bool {
                *self == Self::default()
            }

            fn describe(_: &mut Proto) -> String {
                $name.into()
            }
        }
    };
}
varint!(u16, "uint32", u64::from, |number: u16| number);
varint!(u32, "uint32", u64::from, |number: u32| number);
varint!(u64, "uint64", u64::from, |number: u64| number);
varint!(i64, "int64", i64::cast_unsigned, u64::cast_signed);
varint!(bool, "bool", u64::from, |number: u64| number != 0);

/// A value that is a run of bytes of any length.
macro_rules! bytes {
    ($type:ty, $name:literal, $from:expr) => {
        impl<'a> Value<'a> for $type {
            fn put(&self, number: u32, out: &mut Vec<u8>) {
                put_parts(number, &[self.as_ref()], out);
            }

            #[inline]
            fn take(raw: Raw<'a>) -> Result<Self, Error> {
                $from(raw.bytes()?).ok_or(Error::Damaged)
            }

            fn zero() -> Option<Self> {
                Some(Self::default())
            }

            fn is_zero(&self) -> bool {
                self.is_empty()
            }

            fn describe(_: &mut Proto) -> String {
                $name.into()
            }
        }
    };
}
bytes!(&'a [u8], "bytes", Some);
bytes!(Vec<u8>, "bytes", |bytes: &[u8]| Some(bytes.to_vec()));
bytes!(&'a str, "string", |bytes| str::from_utf8(bytes).ok());
bytes!(String, "string", |bytes| str::from_utf8(bytes).ok().map(String::from));

/// A required value with a fixed layout, which `$name` gives in the `.proto` file.
macro_rules! fixed {
    ($type:ty, $name:literal, |$value:ident| $parts:expr, |$bytes:ident| $from:expr) => {
        impl Value<'_> for $type {
            fn put(&self, number: u32, out: &mut Vec<u8>) {
                let $value = self;
                put_parts(number, &$parts, out);
            }

            #[inline]
            fn take(raw: Raw<'_>) -> Result<Self, Error> {
                let read = |$bytes: &[u8]| -> Option<Self> { $from };
                read(raw.bytes()?).ok_or(Error::Damaged)
            }

            fn describe(_: &mut Proto) -> String {
                concat!("bytes /* ", $name, " */").into()
            }
        }
    };
}
fixed!(Uuid, "UUID", |id| [&id.as_bytes()[..]], |bytes| Uuid::from_slice(bytes).ok());
fixed!(IpAddr, "IP", |ip| [&octets(*ip)[..]], |bytes| address(bytes));
fixed!(Ipv4Addr, "IP", |ip| [&ip.octets()[..]], |bytes| {
    <[u8; 4]>::try_from(bytes).ok().map(Self::from)
});
fixed!(IpNet, "IP, length", |net| [&octets(net.addr())[..], &[net.prefix_len()]], |bytes| {
    let (&length, bytes) = bytes.split_last()?;
    Self::new(address(bytes)?, length).ok()
});
fixed!(Ipv4Net, "IP, length", |net| [&net.addr().octets()[..], &[net.prefix_len()]], |bytes| {
    let (&length, bytes) = bytes.split_last()?;
    Self::new(<[u8; 4]>::try_from(bytes).ok()?.into(), length).ok()
});
fixed!(SocketAddr, "IP, port", |at| [&octets(at.ip())[..], &at.port().to_be_bytes()], |bytes| {
    let (bytes, &port) = bytes.split_last_chunk()?;
    Some(Self::new(address(bytes)?, u16::from_be_bytes(port)))
});

fixed!(SocketAddrV4, "IP, port", |at| [&at.ip().octets()[..], &at.port().to_be_bytes()], |bytes| {
    let (bytes, &port) = bytes.split_last_chunk()?;
    Some(Self::new(<[u8; 4]>::try_from(bytes).ok()?.into(), u16::from_be_bytes(port)))
});
fixed!(u128, "16, big-endian", |number| [&number.to_be_bytes()[..]], |bytes| {
    bytes.try_into().ok().map(Self::from_be_bytes)
});

/// A required value that is written as one of another type.
macro_rules! written_as {
    ($type:ty, $other:ty, $to:expr, $from:expr) => {
        impl Value<'_> for $type {
            fn put(&self, number: u32, out: &mut Vec<u8>) {
                <$other>::put(&$to(self), number, out);
            }

            fn take(raw: Raw<'_>) -> Result<Self, Error> {
                $from(<$other>::take(raw)?).ok_or(Error::Damaged)
            }

            fn describe(proto: &mut Proto) -> String {
                <$other>::describe(proto)
            }
        }
    };
}
written_as!(NonZeroU32, u32, |it: &Self| it.get(), Self::new);
written_as!(Range<u32>, (u32, u32), |it: &Self| (it.start, it.end), |(start, end)| Some(
    start..end
));
// Seconds and nanoseconds, as in protobuf's own type.
written_as!(Duration, (u64, u32), |it: &Self| (it.as_secs(), it.subsec_nanos()), |(s, ns)| {
    (ns < 1_000_000_000).then(|| Self::new(s, ns))
});

fn put_parts(number: u32, parts: &[&[u8]], out: &mut Vec<u8>) {
    put_key(number, parts.iter().map(|part| part.len()).sum(), out);
    parts.iter().for_each(|part| out.extend_from_slice(part));
}

fn octets(address: IpAddr) -> smallvec::SmallVec<[u8; 16]> {
    match address {
        IpAddr::V4(address) => address.octets()[..].into(),
        IpAddr::V6(address) => address.octets().into(),
    }
}

#[inline]
fn address(bytes: &[u8]) -> Option<IpAddr> {
    let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
    v4.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()
}

impl<const N: usize> Value<'_> for [u8; N] {
    fn put(&self, number: u32, out: &mut Vec<u8>) {
        put_parts(number, &[self], out);
    }

    #[inline]
    fn take(raw: Raw<'_>) -> Result<Self, Error> {
        raw.bytes()?.try_into().map_err(|_| Error::Damaged)
    }

    fn describe(_: &mut Proto) -> String {
        format!("bytes /* {N} */")
    }
}

impl<'a, T: Value<'a>> Value<'a> for Box<T> {
    fn put(&self, number: u32, out: &mut Vec<u8>) {
        T::put(self, number, out);
    }

    fn take(raw: Raw<'a>) -> Result<Self, Error> {
        T::take(raw).map(Box::new)
    }

    fn describe(proto: &mut Proto) -> String {
        T::describe(proto)
    }
}

/// A tuple is a message with a field for each of its parts.
macro_rules! tuple {
    ($($type:ident $part:ident $number:literal),+) => {
        impl<'a, $($type: Field<'a>),+> Message<'a> for ($($type,)+) {
            fn encode_to(&self, out: &mut Vec<u8>) {
                let ($($part,)+) = self;
                $($part.put_field($number, out);)+
            }

            #[inline]
            fn decode(bytes: &'a [u8]) -> Result<Self, Error> {
                $(let mut $part = None;)+
                for field in Fields(bytes) {
                    let field = field?;
                    match field.number {
                        $($number => $type::merge(&mut $part, field.value)?,)+
                        number => may_ignore("a tuple", number)?,
                    }
                }
                Ok(($($part.map_or_else($type::missing, Ok)?,)+))
            }
        }

        impl<'a, $($type: Field<'a>),+> Value<'a> for ($($type,)+) {
            fn put(&self, number: u32, out: &mut Vec<u8>) {
                put_delimited(number, out, |out| self.encode_to(out));
            }

            #[inline]
            fn take(raw: Raw<'a>) -> Result<Self, Error> {
                Self::decode(raw.bytes()?)
            }

            fn describe(proto: &mut Proto) -> String {
                let parts = [$(proto.field::<$type>(stringify!($part), $number)),+];
                proto.tuple(&parts)
            }
        }
    };
}
tuple!(A first 1);
tuple!(A first 1, B second 2);
