//! The devices by which a physical network's untagged frames can reach the host's kernel.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use netlink_packet_route::{
    AddressFamily, RouteNetlinkMessage as Message,
    address::AddressAttribute,
    link::{InfoKind, LinkAttribute, LinkInfo, LinkMessage},
};

use crate::net::routes::dump;

/// The most telling kind of address that a device has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Addresses {
    None,
    /// The one that the kernel gives every device while IPv6 is on.
    LinkLocal,
    Ipv6,
    Ipv4,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Layer {
    pub name: String,
    pub addresses: Addresses,
    pub carries: Carries,
}

/// The other devices that its frames go on to. No filter may drop their frames here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Carries {
    Nothing,
    /// None needs the IPv6 that is for this device's MAC. Each has a MAC of its own, or no IPv6 address but a link-local one.
    MacVlans,
    Others,
}

#[derive(Default)]
struct Link {
    name: String,
    kind: Option<InfoKind>,
    controller: Option<u32>,
    /// The device that it is made on, or its peer, if that is in this namespace.
    parent: Option<u32>,
}

/// A device and all that lie above it, by their indexes. Each comes after one that it gets frames from.
/// There are none if it is gone.
pub(super) fn above(ifindex: u32) -> Option<Vec<(u32, Layer)>> {
    Some(layers(ifindex, &links()?, &addresses()?))
}

fn layers(
    ifindex: u32,
    links: &BTreeMap<u32, Link>,
    all_addresses: &BTreeSet<(u32, Addresses)>,
) -> Vec<(u32, Layer)> {
    let (mut found, mut layers) = (vec![ifindex], Vec::new());
    while let Some(&index) = found.get(layers.len()) {
        let Some(name) = links.get(&index).map(|it| it.name.clone()) else { break };
        let mut own = all_addresses.range((index, Addresses::None)..=(index, Addresses::Ipv4));
        let addresses = own.next_back().map_or(Addresses::None, |it| it.1);
        let uppers = uppers(links, index);
        let is_macvlan = |&it: &u32| match links[&it].kind {
            Some(InfoKind::MacVlan | InfoKind::MacVtap) => true,
            Some(InfoKind::IpVlan) => !all_addresses.contains(&(it, Addresses::Ipv6)),
            _ => false,
        };
        let carries = match () {
            () if uppers.is_empty() => Carries::Nothing,
            () if uppers.iter().all(is_macvlan) => Carries::MacVlans,
            () => Carries::Others,
        };
        layers.push((index, Layer { name, addresses, carries }));
        for upper in uppers.into_iter().chain(side_doors(links, index)) {
            found.extend((!found.contains(&upper)).then_some(upper));
        }
    }
    layers
}

/// Its bridge or bond, and its macvlans and ipvlans. A VRF leaves a frame on the device that it came by.
fn uppers(links: &BTreeMap<u32, Link>, index: u32) -> Vec<u32> {
    let is_upper = |&(&other, link): &(&u32, &Link)| match link.kind {
        Some(InfoKind::Vrf) => false,
        Some(InfoKind::MacVlan | InfoKind::MacVtap | InfoKind::IpVlan | InfoKind::IpVtap)
            if link.parent == Some(index) =>
        {
            true
        }
        _ => links[&index].controller == Some(other),
    };
    links.iter().filter(is_upper).map(|it| *it.0).collect()
}

/// A switch's other ways into this kernel: Open vSwitch's internal ports, and the far ends of a bridge's veths.
fn side_doors(links: &BTreeMap<u32, Link>, switch: u32) -> impl Iterator<Item = u32> {
    let is_bridge = links[&switch].kind == Some(InfoKind::Bridge);
    let ports = links.iter().filter(move |it| it.1.controller == Some(switch));
    ports.filter_map(move |(&index, port)| match port.kind.as_ref()? {
        InfoKind::Veth if is_bridge => port.parent.filter(|it| links.contains_key(it)),
        kind => (kind.to_string() == "openvswitch").then_some(index),
    })
}

fn links() -> Option<BTreeMap<u32, Link>> {
    let mut all = BTreeMap::new();
    dump(Message::GetLink(Default::default()), |reply| {
        if let Message::NewLink(link) = reply {
            all.insert(link.header.index, read(link));
        }
    })?;
    Some(all)
}

fn read(message: LinkMessage) -> Link {
    let (mut link, mut is_parent_elsewhere) = (Link::default(), false);
    for attribute in message.attributes {
        match attribute {
            LinkAttribute::IfName(name) => link.name = name,
            LinkAttribute::Controller(index) => link.controller = Some(index),
            LinkAttribute::Link(index) => link.parent = Some(index),
            LinkAttribute::LinkNetNsId(_) => is_parent_elsewhere = true,
            LinkAttribute::LinkInfo(all) => {
                let kind = |it| if let LinkInfo::Kind(kind) = it { Some(kind) } else { None };
                link.kind = all.into_iter().find_map(kind);
            }
            _ => {}
        }
    }
    Link { parent: link.parent.filter(|_| !is_parent_elsewhere), ..link }
}

fn addresses() -> Option<BTreeSet<(u32, Addresses)>> {
    let is_link_local = |it: &AddressAttribute| matches!(it, AddressAttribute::Address(IpAddr::V6(it)) if it.is_unicast_link_local());
    let mut all = BTreeSet::new();
    dump(Message::GetAddress(Default::default()), |reply| {
        let Message::NewAddress(it) = reply else { return };
        let kind = match it.header.family {
            AddressFamily::Inet => Addresses::Ipv4,
            _ if it.attributes.iter().any(is_link_local) => Addresses::LinkLocal,
            _ => Addresses::Ipv6,
        };
        all.insert((it.header.index, kind));
    })?;
    Some(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bridge_under_an_ipvlan_passes_ipv6_on_only_if_that_has_an_address_of_it() {
        let links = BTreeMap::from([
            (1, Link { controller: Some(2), ..Link::default() }),
            (2, Link { kind: Some(InfoKind::Bridge), ..Link::default() }),
            (3, Link { kind: Some(InfoKind::IpVlan), parent: Some(2), ..Link::default() }),
        ]);
        let carries = |ipv6| {
            let addresses = [(2, Addresses::LinkLocal), (3, Addresses::Ipv4), (3, ipv6)].into();
            layers(1, &links, &addresses)[1].1.carries
        };
        assert_eq!(carries(Addresses::LinkLocal), Carries::MacVlans);
        assert_eq!(carries(Addresses::Ipv6), Carries::Others);
    }
}
