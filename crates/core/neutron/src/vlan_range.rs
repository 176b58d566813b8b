//! The VLANs that an operator has set aside for provider networks which name none.

use std::{ops::RangeInclusive, str::FromStr};

/// Some VLANs of one physical network, written `NAME:FIRST:LAST`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VlanRange {
    pub(crate) physical_network: String,
    pub(crate) vlans: RangeInclusive<u16>,
}

impl FromStr for VlanRange {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let [name, first, last] = Vec::from_iter(text.split(':').map(str::trim))[..]
            && let (Ok(first @ 1..), Ok(last @ ..=4094)) = (first.parse(), last.parse())
            && first <= last
            && !name.is_empty()
        {
            return Ok(Self { physical_network: name.into(), vlans: first..=last });
        }
        Err("write it as NAME:FIRST:LAST, with VLANs from 1 to 4094")
    }
}
