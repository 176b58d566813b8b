//! The derived encoding, against prost's and against readers of another age.

#![cfg(test)]

use std::net::IpAddr;

use meshgate_schema::{Error, Message, Schema, Unknown};

#[derive(Clone, Copy, Debug, PartialEq, Schema)]
struct Id(u64);

#[derive(Clone, Copy, Debug, PartialEq, Schema)]
#[schema(closed)]
enum Direction {
    #[schema(1)]
    Ingress,
    #[schema(2)]
    Egress,
}

#[derive(Clone, Debug, PartialEq, Schema)]
#[schema(skip_unknown)]
enum Remote {
    #[schema(1)]
    Anyone,
    #[schema(2)]
    Group(Id),
    #[schema(3)]
    Range {
        #[schema(1)]
        first: u16,
        #[schema(2)]
        last: u16,
    },
}

#[derive(Clone, Debug, PartialEq, Schema)]
#[schema(skip_unknown)]
struct Rule<'a> {
    #[schema(1)]
    id: Id,
    #[schema(skip)]
    cached: u32,
    #[schema(2)]
    direction: Direction,
    #[schema(3)]
    protocol: Option<u8>,
    #[schema(4)]
    priority: i64,
    #[schema(5)]
    name: &'a str,
    #[schema(6)]
    address: IpAddr,
    #[schema(7)]
    groups: Vec<Id>,
    #[schema(8)]
    remotes: Vec<Remote>,
}

/// The same messages, for prost.
mod twin {
    #[derive(Clone, PartialEq, prost::Message)]
    pub struct Rule {
        #[prost(uint64, tag = "1")]
        pub id: u64,
        #[prost(uint32, tag = "2")]
        pub direction: u32,
        #[prost(uint32, optional, tag = "3")]
        pub protocol: Option<u32>,
        #[prost(int64, tag = "4")]
        pub priority: i64,
        #[prost(string, tag = "5")]
        pub name: String,
        #[prost(bytes = "vec", tag = "6")]
        pub address: Vec<u8>,
        #[prost(uint64, repeated, packed = "false", tag = "7")]
        pub groups: Vec<u64>,
        #[prost(message, repeated, tag = "8")]
        pub remotes: Vec<Remote>,
    }

    #[derive(Clone, PartialEq, prost::Message)]
    pub struct Remote {
        #[prost(message, optional, tag = "1")]
        pub anyone: Option<()>,
        #[prost(uint64, optional, tag = "2")]
        pub group: Option<u64>,
    }
}

fn rule(name: &str) -> Rule<'_> {
    Rule {
        id: Id(u64::MAX),
        cached: 0,
        direction: Direction::Egress,
        protocol: Some(0),
        priority: -1,
        name,
        address: [10, 0, 0, 1].into(),
        groups: vec![Id(0), Id(300)],
        remotes: vec![Remote::Anyone, Remote::Group(Id(0))],
    }
}

#[test]
fn prost_writes_the_same_bytes() {
    // Lengths on both sides of each step in the size of a varint.
    for length in [0, 1, 90, 127, 128, 16_383, 16_384, 3_000_000] {
        let name = "x".repeat(length);
        let twin = twin::Rule {
            id: u64::MAX,
            direction: 2,
            protocol: Some(0),
            priority: -1,
            name: name.clone(),
            address: vec![10, 0, 0, 1],
            groups: vec![0, 300],
            remotes: vec![
                twin::Remote { anyone: Some(()), group: None },
                twin::Remote { anyone: None, group: Some(0) },
            ],
        };
        let mut nested = Vec::new();
        prost::encoding::message::encode(1, &twin, &mut nested);
        assert!((rule(&name), 0u32).encode() == nested);
        assert!(<(Rule, u32)>::decode(&nested) == Ok((rule(&name), 0)));
    }
}

#[test]
fn damaged_bytes_never_panic_and_a_missing_address_is_refused() {
    let remotes = vec![Remote::Range { first: 1, last: 65_535 }];
    let whole = Rule { remotes, ..rule("a") }.encode();
    for at in 0..whole.len() {
        let _ = Rule::decode(&whole[..at]);
        for byte in 0..=255 {
            let mut changed = whole.clone();
            changed[at] = byte;
            let _ = Rule::decode(&changed);
        }
    }
    assert_eq!(Rule::decode(&whole[..whole.len() - 1]), Err(Error::Damaged));
    assert_eq!(Rule::decode(&[2 << 3, 1]), Err(Error::Damaged));
}

#[test]
fn a_new_variant_is_kept_ignored_or_refused_as_the_reader_chose() {
    #[derive(Debug, PartialEq, Schema)]
    #[schema(skip_unknown)]
    enum New {
        #[schema(1)]
        First(u32),
        #[schema(2)]
        Second(String),
        #[schema(1003, must_understand)]
        Third,
    }
    #[derive(Debug, PartialEq, Schema)]
    #[schema(skip_unknown)]
    enum Keeps {
        #[schema(1)]
        First(u32),
        #[schema(unknown)]
        Unknown(Unknown),
    }
    #[derive(Debug, PartialEq, Schema)]
    #[schema(skip_unknown)]
    enum Ignores {
        #[schema(1)]
        First(u32),
        #[schema(unknown)]
        Unknown,
    }
    #[derive(Debug, PartialEq, Schema)]
    #[schema(skip_unknown)]
    enum Refuses {
        #[schema(1)]
        First(u32),
    }
    let (second, third) = (New::Second("a".into()).encode(), New::Third.encode());
    assert_eq!(Keeps::decode(&New::First(0).encode()), Ok(Keeps::First(0)));
    assert_eq!(Keeps::decode(&second).unwrap().encode(), second);
    assert_eq!(Ignores::decode(&second), Ok(Ignores::Unknown));
    let refusal = |message, number| Some(Error::NotUnderstood { message, number });
    assert_eq!(Refuses::decode(&second).err(), refusal("Refuses", 2));
    assert_eq!(Keeps::decode(&third).err(), refusal("Keeps", 1003));
    assert_eq!(Ignores::decode(&third).err(), refusal("Ignores", 1003));
}

#[test]
fn a_new_field_is_refused_if_closed_and_a_removed_one_or_a_missing_enum_is_no_error() {
    #[derive(Debug, Default, PartialEq, Schema)]
    #[schema(closed)]
    enum Family {
        #[schema(6)]
        Six,
        #[default]
        #[schema(4)]
        Four,
    }
    #[derive(Debug, PartialEq, Schema)]
    #[schema(closed, reserved(1))]
    struct Later {
        #[schema(3)]
        family: Family,
    }
    assert_eq!(Later { family: Family::Six }.encode(), [3 << 3, 6]);
    assert_eq!(Later::decode(&(7u32,).encode()), Ok(Later { family: Family::Four }));
    let refusal = Error::NotUnderstood { message: "Later", number: 2 };
    assert_eq!(Later::decode(&(7u32, 8u32).encode()), Err(refusal));
}
