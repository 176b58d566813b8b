//! Whether a gateway's machine can carry packets between its TUN device and the outside.
//!
//! A thread asks the kernel what it would do with a tenant's packet, and then [tries one](super::forwarding). Nothing leaves
//! the machine but ARP requests and neighbour solicitations to the next hops. The same thread keeps the routes of the public addresses.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::Duration,
};

use meshgate_datapath::gateway::{PublicBlock, UplinkState};
use netlink_packet_route::neighbour::NeighbourState;

use super::{
    DeviceFile,
    forwarding::Forwarding,
    routes::{Kernel, Link, Neighbour},
    way_in::{Coverage, WayIn},
};

const PERIOD: Duration = Duration::from_millis(125);

/// The next hop is silent once it has missed this many ARP requests in a row.
const MISSES_ALLOWED: u32 = 3;

/// Three root name servers. A default route leads to them, and so does a full BGP table.
const INTERNET: [Ipv4Addr; 3] =
    [Ipv4Addr::new(198, 41, 0, 4), Ipv4Addr::new(192, 5, 5, 241), Ipv4Addr::new(202, 12, 27, 33)];

/// The first of those, by IPv6.
const IPV6_INTERNET: Ipv6Addr = Ipv6Addr::new(0x2001, 0x503, 0xba3e, 0, 0, 0, 2, 0x30);

const IPV6_FORWARDING: &str = "/proc/sys/net/ipv6/conf/all/forwarding";

/// Without a default route, this many of the tenants' destinations stand for the outside.
const MAX_DESTINATIONS: usize = 8;

/// They stop doing so after 10 s without a route to any.
const ROUNDS_TO_FORGET: u32 = 80;

/// The state of the uplink, and unless it is up, what an operator should be told.
pub type Verdict = (UplinkState, String);

/// What the packet thread knows, and the check needs.
#[derive(Clone, Default)]
pub struct Traffic {
    /// `None` until the gateway has config.
    pub public: Option<Arc<[PublicBlock]>>,
    /// Where the latest packet to the outside went.
    pub destination: Option<Ipv4Addr>,
}

/// What the check has found.
#[derive(Clone, Default)]
pub struct Findings {
    pub verdict: Verdict,
    /// Where the machine's own kernel answers.
    pub own_addresses: Vec<IpAddr>,
}

/// The packet thread's end of the check.
pub struct UplinkCheck(Arc<Mutex<(Traffic, Findings)>>);

impl UplinkCheck {
    /// `targets` are the operator's, or empty. With `None` it gives no verdict, and only keeps the
    /// routes and the machine's addresses.
    pub fn start(
        tun: &str,
        file: &Arc<DeviceFile>,
        targets: Option<&[Ipv4Addr]>,
        guards_loopback: bool,
    ) -> io::Result<Self> {
        let named = targets.filter(|targets| !targets.is_empty());
        let mut checker = Checker {
            kernel: Kernel::open()?,
            tun: tun.to_owned(),
            gives_verdict: targets.is_some(),
            targets: named.unwrap_or(&INTERNET).into(),
            must_reach_targets: named.is_some(),
            destinations: VecDeque::new(),
            rounds_without_route: 0,
            way_in: WayIn::default(),
            guards_loopback,
            with_loopback: Vec::new(),
            own_addresses: Vec::new(),
            next_hops: NextHops::default(),
            ipv6_next_hops: NextHops::default(),
            forwarding: Forwarding::new(Arc::clone(file)),
            ipv6_forwarding: Forwarding::new(Arc::clone(file)),
        };
        let shared = Arc::new(Mutex::new((Traffic::default(), checker.check(Traffic::default()))));
        let handle = Self(Arc::clone(&shared));
        let lock = move |findings: Option<Findings>| {
            let mut shared = shared.lock().unwrap_or_else(PoisonError::into_inner);
            findings.into_iter().for_each(|findings| shared.1 = findings);
            shared.0.clone()
        };
        thread::Builder::new().name("uplink-check".into()).spawn(move || {
            loop {
                thread::sleep(PERIOD);
                lock(Some(checker.check(lock(None))));
            }
        })?;
        Ok(handle)
    }

    /// Tells the check about recent traffic, and takes its latest findings.
    pub fn exchange(&self, traffic: Traffic) -> Findings {
        let mut shared = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        shared.0 = traffic;
        shared.1.clone()
    }
}

struct Checker {
    kernel: Kernel,
    tun: String,
    gives_verdict: bool,
    targets: Vec<Ipv4Addr>,
    /// The operator named them, or the machine has had a route to one.
    must_reach_targets: bool,
    /// Recent destinations that had a route, oldest first. One without a route is never added, so no
    /// tenant can make the check fail.
    destinations: VecDeque<Ipv4Addr>,
    /// For how long the kernel has had a route to none of them.
    rounds_without_route: u32,
    way_in: WayIn,
    /// The machine's filter keeps tenants from the loopback device's addresses, except during a reload.
    guards_loopback: bool,
    own_addresses: Vec<IpAddr>,
    with_loopback: Vec<IpAddr>,
    next_hops: NextHops,
    ipv6_next_hops: NextHops,
    forwarding: Forwarding,
    ipv6_forwarding: Forwarding,
}

impl Checker {
    fn check(&mut self, Traffic { public, destination }: Traffic) -> Findings {
        if let Some(addresses) = self.kernel.link_addresses(false) {
            self.own_addresses = addresses;
        }
        if self.guards_loopback
            && let Some(addresses) = self.kernel.link_addresses(true)
        {
            self.with_loopback = addresses;
        }
        let tun = self.kernel.link_named(&self.tun).filter(|tun| tun.is_up);
        let [coverage, ipv6] = public.map_or_else(Default::default, |blocks| {
            self.way_in.mend(&self.kernel, tun.as_ref(), &blocks, &self.own_addresses)
        });
        let verdict = match self.gives_verdict {
            true => match self.judge(tun.clone(), &coverage, destination) {
                // The mildest state, so that a gateway which carries IPv4 still counts as better than one which does not.
                (UplinkState::Up | UplinkState::NoDefaultRoute, _)
                    if let Some(why) = tun.as_ref().and_then(|it| self.ipv6_trouble(it, &ipv6)) =>
                {
                    (UplinkState::NoDefaultRoute, why)
                }
                verdict => verdict,
            },
            false => Verdict::default(),
        };
        let own = if self.guards_loopback { &self.with_loopback } else { &self.own_addresses };
        Findings { verdict, own_addresses: own.clone() }
    }

    fn ipv6_trouble(&mut self, tun: &Link, coverage: &Coverage) -> Option<String> {
        if let Some(prefix) = coverage.unrouted {
            return Some(format!("the IPv6 pool ({prefix}) is not routed to {}", tun.name));
        }
        let from = (coverage.routed.filter(|_| coverage.is_used)?, tun.index);
        // IPv6's route lookups succeed even while the kernel forwards nothing.
        if std::fs::read(IPV6_FORWARDING).is_ok_and(|it| it.starts_with(b"0")) {
            return Some(
                "the kernel forwards no IPv6; set net.ipv6.conf.all.forwarding=1".to_owned(),
            );
        }
        match way_to(&self.kernel, IPV6_INTERNET.into(), Some(from), tun) {
            Ok(hops) => (self.ipv6_next_hops.complaint(&self.kernel, &hops))
                .or_else(|| self.ipv6_forwarding.complaint(from.0, IPV6_INTERNET.into())),
            Err(why) => Some(why),
        }
    }

    fn judge(
        &mut self,
        tun: Option<Link>,
        coverage: &Coverage,
        latest: Option<Ipv4Addr>,
    ) -> Verdict {
        match self.find_way_out(tun.clone(), coverage, latest) {
            Err(verdict) => {
                // A link that has just come back may carry nothing yet, so wait for an answer.
                self.next_hops.misses.values_mut().for_each(|misses| *misses = MISSES_ALLOWED);
                verdict
            }
            Ok(hops) if let Some(why) = self.next_hops.complaint(&self.kernel, &hops) => {
                (UplinkState::NextHopSilent, why)
            }
            Ok(_) if let Some(why) = self.try_way_out(tun.as_ref(), coverage) => {
                (UplinkState::RouteLost, why)
            }
            Ok(_) if self.must_reach_targets => (UplinkState::Up, String::new()),
            Ok(_) => {
                let why = "it has no default route, and another gateway has; see --uplink-check";
                (UplinkState::NoDefaultRoute, why.to_owned())
            }
        }
    }

    /// It tries no tenant's destination, which a firewall may forbid on purpose.
    fn try_way_out(&mut self, tun: Option<&Link>, coverage: &Coverage) -> Option<String> {
        let (tun, public) = tun.zip(coverage.routed).filter(|_| self.must_reach_targets)?;
        let has_way =
            |&to: &IpAddr| way_to(&self.kernel, to, Some((public, tun.index)), tun).is_ok();
        let to = self.targets.iter().map(|&to| to.into()).find(has_way)?;
        self.forwarding.complaint(public, to)
    }

    /// The next hops to the outside; or why packets cannot pass.
    fn find_way_out(
        &mut self,
        tun: Option<Link>,
        coverage: &Coverage,
        latest: Option<Ipv4Addr>,
    ) -> Result<Vec<Neighbour>, Verdict> {
        let (down, lost) = (|why| (UplinkState::Down, why), |why| (UplinkState::RouteLost, why));
        let tun = tun.ok_or_else(|| down(format!("the TUN device {} is down", self.tun)))?;
        if let Some(public) = coverage.unrouted {
            let why = format!("the public pool ({public}) is not routed to {}", self.tun);
            return Err(if coverage.routed.is_some() { lost(why) } else { down(why) });
        }
        let from = coverage.routed.map(|public| (public, tun.index));
        let way_to =
            |kernel: &Kernel, to: Ipv4Addr| way_to(kernel, to.into(), from, &tun).map_err(lost);

        let by_targets = first_ok(self.targets.iter().map(|&to| way_to(&self.kernel, to)));
        self.must_reach_targets |= matches!(by_targets, Some(Ok(_)));
        if self.must_reach_targets {
            return by_targets.unwrap_or(Ok(Vec::new()));
        }
        let is_new = |to: &Ipv4Addr| !self.destinations.contains(to);
        let latest = latest.filter(is_new);
        self.destinations.extend(latest.filter(|&to| way_to(&self.kernel, to).is_ok()));
        if self.destinations.len() > MAX_DESTINATIONS {
            self.destinations.pop_front();
        }
        // A withdrawn gateway learns no new destination, so it must forget those that are gone for good.
        let has_route =
            |&to: &Ipv4Addr| self.kernel.route(to, None).or(self.kernel.route(to, from));
        let has_none = !self.destinations.iter().any(|to| has_route(to).is_some());
        self.rounds_without_route = if has_none { self.rounds_without_route + 1 } else { 0 };
        if self.rounds_without_route > ROUNDS_TO_FORGET {
            (self.destinations, self.rounds_without_route) = Default::default();
        }
        first_ok(self.destinations.iter().map(|&to| way_to(&self.kernel, to)))
            .unwrap_or(Ok(Vec::new()))
    }
}

fn way_to(
    kernel: &Kernel,
    to: IpAddr,
    from: Option<(IpAddr, u32)>,
    tun: &Link,
) -> Result<Vec<Neighbour>, String> {
    let routes = kernel.routes(to, from);
    if routes.iter().all(|route| route.link == tun.index) {
        let tun = &tun.name;
        return Err(format!(
            "the kernel has no route to the outside (such as to {to}), or does not forward from {tun}"
        ));
    }
    if let Some(link) =
        routes.iter().filter_map(|it| kernel.link(it.link)).find(|it| !it.has_carrier)
    {
        return Err(format!("{} has no carrier", link.name));
    }
    Ok(routes
        .iter()
        .filter_map(|it| Some(Neighbour { link: it.link, address: it.next_hop? }))
        .collect())
}

/// The first success, or else the first failure.
fn first_ok<T, E>(mut results: impl Iterator<Item = Result<T, E>>) -> Option<Result<T, E>> {
    let first = results.next()?;
    Some(first.or_else(|error| results.find(Result::is_ok).unwrap_or(Err(error))))
}

/// Left alone, the kernel takes up to a minute to notice that a neighbour is gone.
#[derive(Default)]
struct NextHops {
    misses: BTreeMap<Neighbour, u32>,
}

impl NextHops {
    /// Names one that is silent. It would lose its share of the flows.
    fn complaint(&mut self, kernel: &Kernel, hops: &[Neighbour]) -> Option<String> {
        self.misses.retain(|known, _| hops.contains(known));
        let silent = Vec::from_iter(hops.iter().filter(|&&hop| !self.answers(kernel, hop)));
        let address = silent.first()?.address;
        let question = if address.is_ipv4() { "ARP" } else { "neighbour solicitations" };
        Some(format!("its next hop {address} does not answer {question}"))
    }

    /// Looks whether the last request was answered, and sends the next.
    fn answers(&mut self, kernel: &Kernel, neighbour: Neighbour) -> bool {
        use NeighbourState::{Delay, Noarp, Permanent, Probe, Reachable, Stale};
        let misses = self.misses.entry(neighbour).or_default();
        let state = kernel.neighbour_state(neighbour);
        let has_answered = matches!(state, Some(Reachable | Permanent | Noarp));
        *misses = if has_answered { 0 } else { misses.saturating_add(1) };
        match state {
            Some(Permanent | Noarp) => {}
            // After that the kernel is left to give up and broadcast, in case the MAC has changed.
            Some(Probe) if *misses >= MISSES_ALLOWED => {}
            Some(Reachable | Stale | Delay | Probe) => kernel.probe(neighbour),
            _ => kernel.resolve(neighbour),
        }
        *misses < MISSES_ALLOWED
    }
}
