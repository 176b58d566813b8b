//! A run's name as text, `HOST.LIFE.ID`. Guests carry it from one release to the next.

use std::{fmt, str::FromStr};

use anyhow::Context;
use meshgate_model::{HostTag, Life, RunName};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Name {
    /// The agent's `--name`.
    pub host: String,
    life: Life,
    id: u64,
}

impl Name {
    /// For a guest that has just booted.
    pub fn first(host: &str) -> Self {
        Self { life: Life::draw(rand::random()), ..Self::after(None, host) }
    }

    /// For any other run, with the name that its guest brought, if any.
    pub fn after(last: Option<&Self>, host: &str) -> Self {
        let life = last.map_or(Life::UNNAMED, |last| last.life);
        Self { host: host.to_owned(), life, id: rand::random() }
    }

    pub fn for_datapath(&self) -> RunName {
        RunName { life: self.life, host: HostTag::of(&self.host), id: self.id }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:06x}.{:016x}", self.host, self.life.0, self.id)
    }
}

impl FromStr for Name {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parse = || {
            let (rest, id) = text.rsplit_once('.')?;
            let (host, life) = rest.rsplit_once('.')?;
            let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
            let life = u32::from_str_radix(life, 16).ok().filter(|it| it >> Life::BITS == 0)?;
            let id = u64::from_str_radix(id, 16).ok()?;
            (!host.is_empty() && host.bytes().all(is_plain)).then(|| Self {
                host: host.to_owned(),
                life: Life(life),
                id,
            })
        };
        parse().context("a run's name is a host's name, 6 hex digits and 16 more, joined by dots")
    }
}

impl TryFrom<String> for Name {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}

impl From<Name> for String {
    fn from(name: Name) -> Self {
        name.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_survives_as_text_and_passes_its_life_on() {
        let first = Name::first("cmp-7.example.org");
        assert_eq!(first.to_string().parse::<Name>().unwrap(), first);
        let (old, new) = (first.for_datapath(), Name::after(Some(&first), "b").for_datapath());
        assert!(new.life == old.life && new.host != old.host && new.id != old.id);
    }

    #[test]
    fn other_text_is_no_name() {
        for text in ["", "a.1", ".1.1", "a.1000000.1", "a.1.g", "../a.1.1", "a\"b.1.1"] {
            assert!(text.parse::<Name>().is_err(), "{text}");
        }
    }
}
