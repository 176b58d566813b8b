//! Security group rules.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use meshgate_schema::{Error, Proto, Raw, Schema, Unknown, Value};

use crate::Id;

/// A security group rule. Rules only allow, and a group is no more than the id that they share.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rule {
    /// The group whose ports it applies to.
    pub group: Id,
    /// Which way the connection is opened.
    pub direction: Direction,
    /// It matches no packet of the other family.
    pub ethertype: Ethertype,
    /// The IP protocol number, or any.
    pub protocol: Option<u8>,
    /// The lowest destination port; for ICMP, the type.
    pub port_min: Option<u16>,
    /// The highest destination port; for ICMP, the code.
    pub port_max: Option<u16>,
    /// The other end. A prefix is of the rule's own family.
    pub remote: Remote,
    /// What a newer release added.
    pub unknown: Unknown,
}

/// An address family, as Neutron calls it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Ethertype {
    /// IPv4.
    #[default]
    Ipv4,
    /// IPv6.
    Ipv6,
}

impl Ethertype {
    /// The family of an address.
    pub fn of(address: IpAddr) -> Self {
        if address.is_ipv4() { Self::Ipv4 } else { Self::Ipv6 }
    }

    /// Every address of this family.
    pub fn anyone(self) -> Remote {
        Remote::Cidr(match self {
            Self::Ipv4 => Ipv4Net::default().into(),
            Self::Ipv6 => Ipv6Net::default().into(),
        })
    }

    /// The two halves of its addresses. Whoever admits both admits anybody, by one prefix or by two.
    pub fn halves(self) -> [IpNet; 2] {
        [0, 1]
            .map(|top: u8| match self {
                Self::Ipv4 => Ipv4Addr::from_bits(u32::from(top) << 31).into(),
                Self::Ipv6 => Ipv6Addr::from_bits(u128::from(top) << 127).into(),
            })
            .map(|first| IpNet::new_assert(first, 1))
    }
}

/// Which way a connection is opened, seen from a VM.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
#[schema(closed)]
pub enum Direction {
    /// Towards the VM.
    #[default]
    #[schema(1)]
    Ingress,
    /// By the VM.
    #[schema(2)]
    Egress,
}

/// The other end of a connection that a rule allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
#[schema(closed)]
pub enum Remote {
    /// Any address in this range; [`Ethertype::anyone`] for all.
    #[schema(1)]
    Cidr(IpNet),
    /// Any address of a port in this group. A port that uses its own fixed IP goes by its id, because addresses are reused.
    #[schema(2)]
    Group(Id),
    /// Any address in this [`AddressGroup`].
    #[schema(1071, must_understand)]
    Addresses(Id),
}

/// A set of prefixes that rules can name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct AddressGroup {
    /// Of either family, sorted, each once and without host bits. They may overlap.
    #[schema(1)]
    pub prefixes: Vec<IpNet>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Remote {
    /// The group, if it is one.
    pub fn group(self) -> Option<Id> {
        if let Self::Group(group) = self { Some(group) } else { None }
    }

    /// The address group, if it is one.
    pub fn addresses(self) -> Option<Id> {
        if let Self::Addresses(group) = self { Some(group) } else { None }
    }
}

impl Default for Remote {
    /// Any IPv4 address.
    fn default() -> Self {
        Self::Cidr(IpNet::default())
    }
}

mod stored {
    use super::{Direction, Id, Remote, Schema, Unknown};

    /// The encoding of a rule. An IPv6 rule's `remote` is always an IPv6 prefix, so that a reader
    /// which knows no families never matches IPv4 by it. Every new group has such rules, so a field
    /// that must be understood would forbid a rollback; see journal/neutron-comparison.md.
    #[derive(Schema)]
    pub struct Rule {
        #[schema(1)]
        pub group: Id,
        #[schema(2)]
        pub direction: Direction,
        #[schema(3)]
        pub protocol: Option<u8>,
        #[schema(4)]
        pub port_min: Option<u16>,
        #[schema(5)]
        pub port_max: Option<u16>,
        #[schema(6)]
        pub remote: Remote,
        /// The remote group of an IPv6 rule.
        #[schema(7)]
        pub ipv6_group: Option<Id>,
        /// Set only with a remote address group.
        #[schema(8)]
        pub is_ipv6: bool,
        #[schema(unknown)]
        pub unknown: Unknown,
    }
}

impl<'a> Value<'a> for Rule {
    fn put(&self, number: u32, out: &mut Vec<u8>) {
        let Self { group, direction, ethertype, protocol, port_min, port_max, remote, unknown } =
            self.clone();
        let (remote, ipv6_group) = match (ethertype, remote) {
            (Ethertype::Ipv6, Remote::Group(group)) => (ethertype.anyone(), Some(group)),
            _ => (remote, None),
        };
        let is_ipv6 = ethertype == Ethertype::Ipv6 && remote.addresses().is_some();
        stored::Rule {
            group,
            direction,
            protocol,
            port_min,
            port_max,
            remote,
            ipv6_group,
            is_ipv6,
            unknown,
        }
        .put(number, out);
    }

    fn take(raw: Raw<'a>) -> Result<Self, Error> {
        let stored::Rule {
            group,
            direction,
            protocol,
            port_min,
            port_max,
            remote,
            ipv6_group,
            is_ipv6,
            unknown,
        } = Value::take(raw)?;
        let ethertype = match remote {
            Remote::Cidr(prefix) => Ethertype::of(prefix.addr()),
            Remote::Addresses(_) if is_ipv6 => Ethertype::Ipv6,
            Remote::Group(_) | Remote::Addresses(_) => Ethertype::Ipv4,
        };
        let remote = ipv6_group.map_or(remote, Remote::Group);
        Ok(Self { group, direction, ethertype, protocol, port_min, port_max, remote, unknown })
    }

    fn describe(proto: &mut Proto) -> String {
        stored::Rule::describe(proto)
    }
}

#[cfg(test)]
mod tests {
    use meshgate_schema::Message;

    use super::*;

    /// The part of release 0.2.0's rule that decides whom it matches.
    #[derive(Schema)]
    struct WithoutFamily {
        #[schema(6)]
        remote: Remote,
        #[schema(unknown)]
        unknown: Unknown,
    }

    #[test]
    fn an_ipv6_rule_is_an_ipv6_prefix_to_a_reader_without_families_and_survives_its_rewrite() {
        let ethertype = Ethertype::Ipv6;
        for remote in [Remote::Group(Id(7)), Remote::Cidr("fd00::/8".parse().unwrap())] {
            let rule = Rule { group: Id(1), ethertype, remote, ..Rule::default() };
            let old = <(WithoutFamily, bool)>::decode(&(rule.clone(), true).encode()).unwrap();
            assert!(matches!(old.0.remote, Remote::Cidr(IpNet::V6(_))));
            assert_eq!(<(Rule, bool)>::decode(&old.encode()).unwrap().0, rule);
        }
    }
}
