//! Keeps every public address routed into a gateway's TUN device.
//!
//! A packet for one that is not would follow the default route back to the border router, and loop.
//! Routes that lead into a TUN device already are left alone, whoever made them.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use ipnet::IpNet;
use meshgate_datapath::gateway::PublicBlock;

use super::routes::{Kernel, Link, OwnRoute};

/// A round looks at no more prefixes than this. The next goes on from there.
const PREFIXES_PER_ROUND: usize = 64;

/// How the public addresses that VMs have are routed.
#[derive(Default)]
pub struct Coverage {
    /// One that leads into a TUN device, or an unused one if VMs have none.
    pub routed: Option<IpAddr>,
    /// One that does not.
    pub unrouted: Option<IpAddr>,
    pub is_used: bool,
}

#[derive(Default)]
pub struct WayIn {
    /// Whether each prefix was routed in when it was last looked at.
    verdicts: BTreeMap<IpNet, bool>,
    /// The prefixes that have routes by this process or an earlier one. `None` until the kernel has said.
    own: Option<BTreeSet<IpNet>>,
    next: usize,
}

impl WayIn {
    /// `local` are the machine's own addresses. The result is for IPv4, and then for IPv6.
    pub fn mend(
        &mut self,
        kernel: &Kernel,
        tun: Option<&Link>,
        blocks: &[PublicBlock],
        local: &[IpAddr],
    ) -> [Coverage; 2] {
        let prefixes: BTreeMap<IpNet, &PublicBlock> =
            (blocks.iter()).flat_map(|it| it.prefixes().map(move |net| (net, it))).collect();
        self.verdicts.retain(|prefix, _| prefixes.contains_key(prefix));
        if self.own.is_none() {
            self.own = kernel.own_routes();
        }
        if let Some(own) = &mut self.own {
            let gone = own.extract_if(.., |prefix| !prefixes.contains_key(prefix));
            gone.for_each(|prefix| kernel.remove_own_routes(prefix));
        }

        let mut lookup = Lookup { kernel, is_tun: BTreeMap::new() };
        let start = if self.next < prefixes.len() { self.next } else { 0 };
        self.next = start + PREFIXES_PER_ROUND;
        for (&prefix, block) in prefixes.iter().skip(start).take(PREFIXES_PER_ROUND) {
            let mut way = lookup.way_of(prefix);
            let may_take = !block.is_protected && !local.iter().any(|it| prefix.contains(it));
            if way == Way::Elsewhere && may_take {
                self.own.iter_mut().for_each(|own| _ = own.insert(prefix));
                // The kernel deletes a device's routes when it goes down. The blackhole stays.
                let _ = kernel.set_own_route(prefix, OwnRoute::Blackhole);
                if let Some(tun) = tun
                    && kernel.set_own_route(prefix, OwnRoute::Into(tun.index)).is_ok()
                {
                    way = lookup.way_of(prefix);
                }
            }
            self.verdicts.insert(prefix, way == Way::In);
        }

        [true, false].map(|is_ipv4| {
            let is_alike = |block: &PublicBlock| block.first.is_ipv4() == is_ipv4;
            let find = |is_routed: bool, must_be_used: bool| {
                let fits =
                    |block: &PublicBlock| is_alike(block) && (block.is_used || !must_be_used);
                let mut found =
                    self.verdicts.iter().filter(|it| *it.1 == is_routed && fits(prefixes[it.0]));
                found.next().map(|(prefix, _)| prefix.network())
            };
            let is_used = blocks.iter().any(|block| is_alike(block) && block.is_used);
            Coverage { routed: find(true, is_used), unrouted: find(false, true), is_used }
        })
    }
}

/// Where the kernel sends a prefix. The later, the less this can do about it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    In,
    /// To a router, or nowhere.
    Elsewhere,
    /// Other machines on a link may have these addresses.
    OnLink,
}

struct Lookup<'a> {
    kernel: &'a Kernel,
    is_tun: BTreeMap<u32, bool>,
}

impl Lookup<'_> {
    fn way_of(&mut self, prefix: IpNet) -> Way {
        self.way_to(prefix.network()).max(self.way_to(prefix.broadcast()))
    }

    fn way_to(&mut self, address: IpAddr) -> Way {
        let Some(route) = self.kernel.route(address, None) else { return Way::Elsewhere };
        let ask = || self.kernel.link(route.link).is_some_and(|link| link.is_tun);
        match *self.is_tun.entry(route.link).or_insert_with(ask) {
            true => Way::In,
            false if route.is_on_link => Way::OnLink,
            false => Way::Elsewhere,
        }
    }
}
