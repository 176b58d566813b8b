//! Keeps a flat network from the host's kernel, which sees each frame that the agent does.
//!
//! While the host has no use for the device, a filter drops its untagged IP and ARP. No reload of the host's settings or
//! firewall removes that. A device with any address is left to the [reverse path filter](super::reverse_path).
//! That passes DHCP requests, so those are dropped until the device has an IPv4 address.
//! A device that passes its frames on, as to a bridge, has no filter. Those [above it](stack) have one instead.

mod news;
mod stack;

use std::{
    collections::BTreeMap,
    io,
    sync::mpsc::{self, Sender, TryRecvError},
    thread,
    time::Duration,
};

use self::{
    news::News,
    stack::{Addresses, Carries, Layer},
};
use super::{
    reverse_path,
    routes::Kernel,
    tc::{self, Hook, Instruction, TC_ACT_SHOT, TC_ACT_UNSPEC},
};

/// The kernel sends no news of a reload of the host's settings, so the devices are also checked this often.
const CHECK_GAP: Duration = Duration::from_secs(1);

/// From `linux/filter.h`.
const SKF_AD_PROTOCOL: u32 = 0xffff_f000;
const SKF_AD_PKTTYPE: u32 = SKF_AD_PROTOCOL + 4;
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

/// As [`PROGRAM`], but for what gets a device an IPv6 address: neighbour discovery, and DHCPv6's answers.
const AUTOCONFIGURATION_PROGRAM: [Instruction; 18] = [
    (0x20, 0, 0, SKF_AD_VLAN_TAG_PRESENT), // ld
    (0x15, 2, 0, 0),                       // jeq
    (0x20, 0, 0, SKF_AD_VLAN_TAG),         // ld
    (0x45, 13, 0, 0xfff),                  // jset
    (0x20, 0, 0, SKF_AD_PROTOCOL),         // ld
    (0x15, 10, 0, 0x0800),                 // jeq
    (0x15, 9, 0, 0x0806),                  // jeq
    (0x15, 0, 9, 0x86dd),                  // jeq
    (0x30, 0, 0, SKF_NET_OFF + 6),         // ldb: the next header
    (0x15, 0, 3, 58),                      // jeq
    (0x30, 0, 0, SKF_NET_OFF + 40),        // ldb: ICMPv6's type
    (0x35, 0, 4, 134),                     // jge
    (0x25, 3, 4, 136),                     // jgt
    (0x15, 0, 2, 17),                      // jeq
    (0x28, 0, 0, SKF_NET_OFF + 42),        // ldh: UDP's destination port
    (0x15, 1, 0, 546),                     // jeq
    (0x06, 0, 0, TC_ACT_SHOT),             // ret
    PASS,
];

/// The same for a device under macvlans, and only for the IPv6 that it would take itself: to its own MAC, to all nodes,
/// or to a solicited node. The macvlans also need MLD's queries.
const OWN_IPV6_PROGRAM: [Instruction; 29] = [
    (0x20, 0, 0, SKF_AD_VLAN_TAG_PRESENT), // ld
    (0x15, 2, 0, 0),                       // jeq
    (0x20, 0, 0, SKF_AD_VLAN_TAG),         // ld
    (0x45, 24, 0, 0xfff),                  // jset
    (0x20, 0, 0, SKF_AD_PROTOCOL),         // ld
    (0x15, 0, 22, 0x86dd),                 // jeq
    (0x20, 0, 0, SKF_AD_PKTTYPE),          // ld
    (0x15, 6, 0, 0),                       // jeq: for this device
    (0x20, 0, 0, SKF_NET_OFF + 24),        // ld: the destination's first word
    (0x15, 0, 18, 0xff02_0000),            // jeq
    (0x20, 0, 0, SKF_NET_OFF + 32),        // ld: its third
    (0x15, 2, 0, 1),                       // jeq
    (0x20, 0, 0, SKF_NET_OFF + 36),        // ld: its last
    (0x15, 0, 14, 1),                      // jeq
    (0x30, 0, 0, SKF_NET_OFF + 6),         // ldb: the next header
    (0x15, 0, 3, 58),                      // jeq
    (0x30, 0, 0, SKF_NET_OFF + 40),        // ldb: ICMPv6's type
    (0x35, 0, 9, 134),                     // jge
    (0x25, 8, 9, 136),                     // jgt
    (0x15, 0, 2, 17),                      // jeq
    (0x28, 0, 0, SKF_NET_OFF + 42),        // ldh: UDP's destination port
    (0x15, 6, 5, 546),                     // jeq
    (0x15, 0, 4, 0),                       // jeq: hop-by-hop options
    (0x28, 0, 0, SKF_NET_OFF + 40),        // ldh: what follows them, and their length
    (0x15, 0, 2, 58 << 8),                 // jeq
    (0x30, 0, 0, SKF_NET_OFF + 48),        // ldb: ICMPv6's type
    (0x15, 1, 0, 130),                     // jeq
    (0x06, 0, 0, TC_ACT_SHOT),             // ret
    PASS,
];

/// Follows one device from a thread of its own, until it is dropped. The filters then stay as they are.
pub struct PhysicalFilter {
    _stop: Sender<()>,
}

impl PhysicalFilter {
    pub fn start(device: String) -> io::Result<Self> {
        let (kernel, (_stop, stopped)) = (Kernel::open()?, mpsc::channel());
        let ifindex = meshgate_sys::tun::index(&device).ok_or(io::ErrorKind::NotFound)?;
        let news = News::follow()?;
        let mut guards = Guards { kernel, ifindex, layers: BTreeMap::new() };
        thread::Builder::new().name("physical-filter".into()).spawn(move || {
            let mut has_failed = false;
            loop {
                let result = guards.follow();
                if let Some(error) = result.as_ref().err().filter(|_| !has_failed) {
                    tracing::error!(device, %error, "cannot keep this network from the host's kernel; load the modules sch_ingress and cls_bpf");
                }
                has_failed = result.is_err();
                news.wait(|index| index == ifindex || guards.layers.contains_key(&index), CHECK_GAP);
                if stopped.try_recv() != Err(TryRecvError::Empty) {
                    return;
                }
            }
        })?;
        Ok(Self { _stop })
    }
}

struct Guards {
    kernel: Kernel,
    /// The network's own device.
    ifindex: u32,
    /// Each device as it was when it got its filter.
    layers: BTreeMap<u32, Layer>,
}

impl Guards {
    /// Gives each device the filter that it needs now. The upper ones come first, so that no frame slips between.
    fn follow(&mut self) -> io::Result<()> {
        let layers =
            stack::above(self.ifindex).ok_or(io::Error::other("cannot list the devices"))?;
        let mut result = Ok(());
        for (index, layer) in layers.iter().rev() {
            let is_new = self.layers.get(index) != Some(layer);
            // A reload of the host's settings turns it off. An upper device with an address is the operator's own.
            if layer.addresses < Addresses::Ipv4 || is_new && *index == self.ifindex {
                result = result.and(reverse_path::enable_filter(&layer.name));
            }
            if is_new {
                let set = self.set(*index, program_for(layer, *index == self.ifindex));
                self.layers.extend(set.is_ok().then(|| (*index, layer.clone())));
                result = result.and(set);
            }
        }
        let former = self.layers.extract_if(.., |index, _| layers.iter().all(|it| it.0 != *index));
        Vec::from_iter(former).into_iter().try_for_each(|it| self.set(it.0, None)).and(result)
    }

    fn set(&self, index: u32, program: Option<&[Instruction]>) -> io::Result<()> {
        match program {
            Some(program) => tc::install(&self.kernel, index, Hook::SharedIngress, program),
            // It fails if there has never been a filter.
            None => tc::replace(&self.kernel, index, Hook::SharedIngress, &[PASS]).or(Ok(())),
        }
    }
}

/// The network's own device may carry the underlay with only a link-local address, as under unnumbered BGP.
fn program_for(layer: &Layer, is_own: bool) -> Option<&'static [Instruction]> {
    match layer.addresses {
        Addresses::LinkLocal if layer.carries == Carries::MacVlans && !is_own => {
            Some(&OWN_IPV6_PROGRAM)
        }
        _ if layer.carries != Carries::Nothing => None,
        Addresses::None => Some(&PROGRAM),
        Addresses::LinkLocal if !is_own => Some(&AUTOCONFIGURATION_PROGRAM),
        Addresses::LinkLocal | Addresses::Ipv6 => Some(&ANONYMOUS_PROGRAM),
        Addresses::Ipv4 => None,
    }
}
