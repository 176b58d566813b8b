//! Keeps a flat network from the host's kernel, which sees each frame that the agent does.
//!
//! While the host has no use for the device, a filter drops its untagged IP and ARP. No reload of the host's settings or
//! firewall removes that. A device with any address is left to the [reverse path filter](super::reverse_path).
//! That passes DHCP requests, so those are dropped until the device has an IPv4 address.

use std::{
    io,
    sync::mpsc::{self, RecvTimeoutError, Sender},
    thread,
    time::Duration,
};

use netlink_packet_route::{
    AddressFamily, RouteNetlinkMessage as Message,
    link::{InfoKind, LinkAttribute, LinkInfo},
};

use super::{
    reverse_path,
    routes::{Kernel, dump},
    tc::{self, Hook, Instruction, TC_ACT_SHOT, TC_ACT_UNSPEC},
};

/// A device that gets an address is cut off for at most this long.
const CHECK_GAP: Duration = Duration::from_secs(1);

/// From `linux/filter.h`.
const SKF_AD_PROTOCOL: u32 = 0xffff_f000;
const SKF_AD_VLAN_TAG: u32 = SKF_AD_PROTOCOL + 44;
const SKF_AD_VLAN_TAG_PRESENT: u32 = SKF_AD_PROTOCOL + 48;
const SKF_NET_OFF: u32 = 0xfff0_0000;

const PASS: Instruction = (0x06, 0, 0, TC_ACT_UNSPEC); // ret

/// The host's own VLANs, LLDP and LACP pass. VLAN 0 is the untagged network.
const PROGRAM: [Instruction; 10] = [
    (0x20, 0, 0, SKF_AD_VLAN_TAG_PRESENT), // ld
    (0x15, 2, 0, 0),                       // jeq
    (0x20, 0, 0, SKF_AD_VLAN_TAG),         // ld
    (0x45, 5, 0, 0xfff),                   // jset
    (0x20, 0, 0, SKF_AD_PROTOCOL),         // ld
    (0x15, 2, 0, 0x0800),                  // jeq
    (0x15, 1, 0, 0x0806),                  // jeq
    (0x15, 0, 1, 0x86dd),                  // jeq
    (0x06, 0, 0, TC_ACT_SHOT),             // ret
    PASS,
];

/// Drops untagged IPv4 from no address. The host's own DHCP client still gets its answers.
const ANONYMOUS_PROGRAM: [Instruction; 10] = [
    (0x20, 0, 0, SKF_AD_VLAN_TAG_PRESENT), // ld
    (0x15, 2, 0, 0),                       // jeq
    (0x20, 0, 0, SKF_AD_VLAN_TAG),         // ld
    (0x45, 5, 0, 0xfff),                   // jset
    (0x20, 0, 0, SKF_AD_PROTOCOL),         // ld
    (0x15, 0, 3, 0x0800),                  // jeq
    (0x30, 0, 0, SKF_NET_OFF + 12),        // ldb
    (0x15, 0, 1, 0),                       // jeq
    (0x06, 0, 0, TC_ACT_SHOT),             // ret
    PASS,
];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Addresses {
    None,
    OnlyIpv6,
    Ipv4,
}

/// Follows one device from a thread of its own, until it is dropped. The filter then stays as it is.
pub struct PhysicalFilter {
    _stop: Sender<()>,
}

impl PhysicalFilter {
    pub fn start(device: String) -> io::Result<Self> {
        let (kernel, (_stop, stopped)) = (Kernel::open()?, mpsc::channel());
        let ifindex = meshgate_sys::tun::index(&device).ok_or(io::ErrorKind::NotFound)?;
        thread::Builder::new().name("physical-filter".into()).spawn(move || {
            let mut last = None;
            loop {
                if let Some(addresses) = addresses_of(ifindex).filter(|&it| last != Some(it)) {
                    last = Some(addresses);
                    let program = match addresses {
                        Addresses::None => Some(&PROGRAM),
                        Addresses::OnlyIpv6 => Some(&ANONYMOUS_PROGRAM),
                        Addresses::Ipv4 => None,
                    };
                    let result = match program.filter(|_| !carries_others(ifindex)) {
                        Some(program) => tc::install(&kernel, ifindex, Hook::SharedIngress, program),
                        // It fails if there has never been a filter.
                        None => tc::replace(&kernel, ifindex, Hook::SharedIngress, &[PASS]).or(Ok(())),
                    };
                    if let Err(error) = result.and(reverse_path::enable_filter(&device)) {
                        tracing::error!(device, %error, "cannot keep this network from the host's kernel; load the modules sch_ingress and cls_bpf, and restart the agent");
                    }
                }
                if stopped.recv_timeout(CHECK_GAP) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        })?;
        Ok(Self { _stop })
    }
}

fn addresses_of(ifindex: u32) -> Option<Addresses> {
    let mut found = Addresses::None;
    dump(Message::GetAddress(Default::default()), |reply| {
        if let Message::NewAddress(it) = reply
            && it.header.index == ifindex
        {
            let is_ipv4 = it.header.family == AddressFamily::Inet;
            found = found.max(if is_ipv4 { Addresses::Ipv4 } else { Addresses::OnlyIpv6 });
        }
    })?;
    Some(found)
}

/// Whether its untagged frames may be for a bridge, a macvlan or an ipvlan.
fn carries_others(ifindex: u32) -> bool {
    let is_untagged = |it: &LinkInfo| {
        matches!(it, LinkInfo::Kind(InfoKind::MacVlan | InfoKind::MacVtap | InfoKind::IpVlan))
    };
    let mut has_any = false;
    let listed = dump(Message::GetLink(Default::default()), |reply| {
        let Message::NewLink(link) = reply else { return };
        has_any |= link.attributes.iter().any(|attribute| match attribute {
            LinkAttribute::Controller(_) => link.header.index == ifindex,
            LinkAttribute::LinkInfo(all) => {
                all.iter().any(is_untagged)
                    && link.attributes.contains(&LinkAttribute::Link(ifindex))
            }
            _ => false,
        });
    });
    has_any || listed.is_none()
}
