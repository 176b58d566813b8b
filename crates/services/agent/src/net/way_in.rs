//! Keeps every public address routed into a gateway's TUN device.
//!
//! A packet for one that is not would follow the default route back to the border router, and loop.
//! Routes that lead into a TUN device already are left alone. But gateways that share a machine, as under
//! `meshgate up`, share one route, so one that lives takes it over from one that has died.

use std::{
    cell::LazyCell,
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

        let mut lookup = Lookup { kernel, links: BTreeMap::new() };
        let by_agents = LazyCell::new(|| kernel.own_routes().unwrap_or_default());
        let start = if self.next < prefixes.len() { self.next } else { 0 };
        self.next = start + PREFIXES_PER_ROUND;
        for (&prefix, block) in prefixes.iter().skip(start).take(PREFIXES_PER_ROUND) {
            let mut way = lookup.way_of(prefix);
            let may_take = !block.is_protected && !local.iter().any(|it| prefix.contains(it));
            let needs_route =
                way == Way::Elsewhere || way == Way::Unread && by_agents.contains(&prefix);
            if needs_route && may_take {
                self.own.iter_mut().for_each(|own| _ = own.insert(prefix));
                // The kernel deletes a device's routes when it goes down. The blackhole stays.
                let _ = kernel.set_own_route(prefix, OwnRoute::Blackhole);
                if let Some(tun) = tun
                    && kernel.set_own_route(prefix, OwnRoute::Into(tun.index)).is_ok()
                {
                    way = lookup.way_of(prefix);
                }
            }
            self.verdicts.insert(prefix, matches!(way, Way::In | Way::Unread));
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
    /// Into a TUN device that no process holds. That is another gateway's fault, and must not withdraw this one.
    Unread,
    /// To a router, or nowhere.
    Elsewhere,
    /// Other machines on a link may have these addresses.
    OnLink,
}

struct Lookup<'a> {
    kernel: &'a Kernel,
    links: BTreeMap<u32, Option<Link>>,
}

impl Lookup<'_> {
    fn way_of(&mut self, prefix: IpNet) -> Way {
        self.way_to(prefix.network()).max(self.way_to(prefix.broadcast()))
    }

    fn way_to(&mut self, address: IpAddr) -> Way {
        let Some(route) = self.kernel.route(address, None) else { return Way::Elsewhere };
        match self.links.entry(route.link).or_insert_with(|| self.kernel.link(route.link)) {
            Some(Link { is_tun: true, has_carrier: true, .. }) => Way::In,
            Some(Link { is_tun: true, .. }) => Way::Unread,
            _ if route.next_hop.is_none() => Way::OnLink,
            _ => Way::Elsewhere,
        }
    }
}
