//! Reading a JSON body field by field. Every error names its field.

use std::{
    fmt::Display,
    net::{IpAddr, Ipv4Addr},
    ops::RangeInclusive,
};

use ipnet::IpNet;
use meshgate_model::Mac;
use serde_json::{Map, Value};

use super::{Error, Result};

/// The longest name, description or other free text, as in Neutron.
pub const MAX_TEXT_CHARS: usize = 255;

/// How much of a bad value an error repeats.
const EXCERPT_CHARS: usize = 80;

/// The start of some text from a client, to repeat in an error.
pub fn excerpt(text: &str) -> String {
    text.chars().take(EXCERPT_CHARS).collect()
}

/// A JSON object.
#[derive(Clone, Copy)]
pub struct Fields<'a> {
    map: &'a Map<String, Value>,
    /// The top-level field that this lies in, if it is nested.
    within: Option<&'a str>,
}

impl<'a> Fields<'a> {
    pub fn new(map: &'a Map<String, Value>) -> Self {
        Self { map, within: None }
    }

    pub fn names(self) -> impl Iterator<Item = &'a str> {
        self.map.keys().map(String::as_str)
    }

    /// Refuses any other field, so that nothing is accepted and then ignored.
    pub fn only(self, allowed: &[&str]) -> Result<Self> {
        let Some(name) = self.names().find(|name| !allowed.contains(name)) else { return Ok(self) };
        let reason = format!("Unrecognized attribute(s) '{}'", excerpt(name));
        Err(match self.within {
            Some(outer) => Error::invalid(outer, reason),
            None => Error::bad_request(reason),
        })
    }

    /// The object that a body wraps in `name`, with nothing beside it.
    pub fn wrapped(self, name: &str) -> Result<Self> {
        let inner = self.map.get(name).and_then(Value::as_object).ok_or_else(|| {
            Error::bad_request(format!("Unable to find '{name}' in request body"))
        })?;
        self.only(&[name]).map(|_| Self::new(inner))
    }

    /// A field that is present, even if null.
    pub fn get(self, name: &str) -> Option<Field<'a>> {
        let (name, value) = self.map.get_key_value(name)?;
        Some(Field { name: self.within.unwrap_or(name), value })
    }

    /// A field that is present and not null.
    pub fn given(self, name: &str) -> Option<Field<'a>> {
        self.get(name).filter(|field| !field.value.is_null())
    }

    /// A field that is present, and neither null nor empty text, list or object.
    pub fn filled(self, name: &str) -> Option<Field<'a>> {
        self.get(name).filter(|field| !field.is_empty())
    }

    pub fn require(self, name: &str) -> Result<Field<'a>> {
        self.given(name).ok_or_else(|| {
            let reason = format!("Required attribute '{name}' not specified");
            match self.within {
                Some(outer) => Error::invalid(outer, reason),
                None => Error::bad_request(format!("Failed to parse request. {reason}")),
            }
        })
    }

    /// Reads a field that may be absent or null.
    pub fn optional<T>(
        self,
        name: &str,
        read: impl FnOnce(Field<'a>) -> Result<T>,
    ) -> Result<Option<T>> {
        self.given(name).map(read).transpose()
    }

    /// For a field that clients send as null, and that Meshgate cannot set.
    pub fn unset(self, name: &str, otherwise: &str) -> Result<()> {
        self.given(name).map_or(Ok(()), |field| Err(field.invalid(otherwise)))
    }

    /// Overwrites `place` if the field is present.
    pub fn assign<T>(
        self,
        name: &str,
        place: &mut T,
        read: impl FnOnce(Field<'a>) -> Result<T>,
    ) -> Result<()> {
        if let Some(field) = self.get(name) {
            *place = read(field)?;
        }
        Ok(())
    }
}

/// A JSON value with the name of its field.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    pub name: &'a str,
    pub value: &'a Value,
}

impl<'a> Field<'a> {
    pub fn invalid(self, reason: impl Display) -> Error {
        Error::invalid(self.name, reason)
    }

    pub fn is_empty(self) -> bool {
        match self.value {
            Value::Null => true,
            Value::String(text) => text.is_empty(),
            Value::Array(items) => items.is_empty(),
            Value::Object(map) => map.is_empty(),
            Value::Bool(_) | Value::Number(_) => false,
        }
    }

    /// Null, if it is empty. Neutron reads some attributes so, whatever their type.
    pub fn empty_as_null(self) -> Self {
        if self.is_empty() { Self { value: &Value::Null, ..self } } else { self }
    }

    /// The value as an error shows it.
    pub fn shown(self) -> String {
        self.value.as_str().map_or_else(|| excerpt(&self.value.to_string()), excerpt)
    }

    pub fn is_not(self, what: impl Display) -> Error {
        self.invalid(format_args!("'{}' is not {what}", self.shown()))
    }

    pub fn str(self) -> Result<&'a str> {
        let text = self.value.as_str().ok_or_else(|| self.is_not("a valid string"))?;
        if text.chars().count() > MAX_TEXT_CHARS {
            let shown = self.shown();
            let reason = format!("'{shown}' exceeds maximum length of {MAX_TEXT_CHARS}");
            return Err(self.invalid(reason));
        }
        Ok(text)
    }

    /// Free text, in which null means none.
    pub fn text(self) -> Result<String> {
        if self.value.is_null() { Ok(String::new()) } else { self.str().map(str::to_owned) }
    }

    /// Neutron also takes a boolean or a number written as text.
    pub fn boolean(self) -> Result<bool> {
        match self.shown().to_ascii_lowercase().as_str() {
            "true" | "t" | "yes" | "y" | "on" | "1" => Ok(true),
            "false" | "f" | "no" | "n" | "off" | "0" => Ok(false),
            _ => Err(self.is_not("a boolean")),
        }
    }

    pub fn integer(self) -> Result<i64> {
        let from_text = || self.value.as_str()?.trim().parse().ok();
        let whole = || self.value.as_f64().filter(|it| it.fract() == 0.0).map(|it| it as i64);
        self.value
            .as_i64()
            .or_else(from_text)
            .or_else(whole)
            .ok_or_else(|| self.is_not("an integer"))
    }

    pub fn integer_in<T>(self, range: RangeInclusive<T>) -> Result<T>
    where
        T: TryFrom<i64> + PartialOrd + Display,
    {
        let number = T::try_from(self.integer()?).ok().filter(|number| range.contains(number));
        number.ok_or_else(|| self.is_not(format_args!("from {} to {}", range.start(), range.end())))
    }

    /// 4 or 6.
    pub fn ip_version(self) -> Result<u8> {
        match self.integer()? {
            4 => Ok(4),
            6 => Ok(6),
            _ => Err(self.is_not("4 or 6")),
        }
    }

    /// For NAT, which serves no other family.
    pub fn ipv4(self) -> Result<Ipv4Addr> {
        match self.address()? {
            IpAddr::V4(address) => Ok(address),
            IpAddr::V6(_) => Err(self.is_not("an IPv4 address; IPv6 is routed without NAT")),
        }
    }

    pub fn address(self) -> Result<IpAddr> {
        self.str()?.parse().map_err(|_| self.is_not("a valid IP address"))
    }

    /// An address of either family, perhaps with a prefix length or a netmask. Host bits are kept.
    pub fn any_prefix(self) -> Result<IpNet> {
        let text = self.str()?;
        let read = || {
            let Some((address, rest)) = text.split_once('/') else {
                return text.parse::<IpAddr>().ok().map(IpNet::from);
            };
            match rest.parse() {
                Ok(length) => IpNet::new(address.parse().ok()?, length).ok(),
                Err(_) => IpNet::with_netmask(address.parse().ok()?, rest.parse().ok()?).ok(),
            }
        };
        read().ok_or_else(|| self.is_not("a valid CIDR, such as 10.0.0.0/24"))
    }

    /// A range with its prefix length. Host bits are cleared, as Neutron does.
    pub fn cidr(self) -> Result<IpNet> {
        match self.any_prefix()? {
            range if self.str()?.contains('/') => Ok(range.trunc()),
            _ => Err(self.is_not("a valid CIDR, such as 10.0.0.0/24")),
        }
    }

    /// Also as `fa16.3e00.0001`, `fa163e000001` or `2:0:0:0:0:1`.
    pub fn mac(self) -> Result<Mac> {
        let groups: Vec<_> = self.str()?.split([':', '-', '.']).collect();
        let width = 12 / groups.len();
        let fits = |group: &&str| {
            (if width == 12 { 12 } else { 1 }..=width).contains(&group.len())
                && group.bytes().all(|digit| digit.is_ascii_hexdigit())
        };
        let digits: String = groups.iter().map(|group| format!("{group:0>width$}")).collect();
        let is_valid = matches!(groups.len(), 1 | 2 | 3 | 6) && groups.iter().all(fits);
        let number = u64::from_str_radix(&digits, 16).ok().filter(|_| is_valid);
        let mac = number.map(u64::to_be_bytes).map(|[_, _, bytes @ ..]| Mac(bytes));
        mac.filter(|mac| mac.is_unicast()).ok_or_else(|| self.is_not("a valid unicast MAC address"))
    }

    pub fn object(self, allowed: &[&str]) -> Result<Fields<'a>> {
        let map = self.value.as_object().ok_or_else(|| self.is_not("a dictionary"))?;
        Fields { map, within: Some(self.name) }.only(allowed)
    }

    /// At most `most` items. Null is an empty list.
    pub fn list<T>(self, most: usize, read: impl FnMut(Self) -> Result<T>) -> Result<Vec<T>> {
        let items = match self.value {
            Value::Null => &[][..],
            Value::Array(items) => items,
            _ => return Err(self.is_not("a list")),
        };
        if items.len() > most {
            return Err(self.invalid(format_args!("The list may have at most {most} items")));
        }
        items.iter().map(|value| Self { value, ..self }).map(read).collect()
    }

    /// A list in which no item is repeated.
    pub fn set<T: Ord>(self, most: usize, read: impl FnMut(Self) -> Result<T>) -> Result<Vec<T>> {
        let items = self.list(most, read)?;
        let distinct = items.iter().collect::<std::collections::BTreeSet<_>>().len();
        if distinct < items.len() {
            return Err(self.invalid("The list has duplicate items"));
        }
        Ok(items)
    }

    /// For a field that clients send, of which only one value is true of Meshgate.
    pub fn fixed(self, only: bool, otherwise: &str) -> Result<()> {
        if self.boolean()? == only { Ok(()) } else { Err(self.invalid(otherwise)) }
    }
}
