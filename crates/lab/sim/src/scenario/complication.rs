//! Things that real guests and networks do, and that each appear in only some runs. A run that had
//! them all would lose so much state that few of its flows could go wrong.

use clap::ValueEnum;
use meshgate_sync::timing::Now;
use rand::{Rng, rngs::SmallRng};

use super::{Damage, DiskFault, Fault, Fleet, Node, RandomExt, STORM_BEGINS, fault::Episode};

/// Something that makes a run harder. Each is in three runs of eight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Complication {
    /// Guests open new connections with the addresses and ports of closed ones
    Reuse,
    /// Guests reboot while their hosts run on, and some moves are evacuations
    Reboots,
    /// TCP clients send more than 128 KiB
    Uploads,
    /// A resumed guest's first frames overtake its RARP, by up to a second
    LateRarps,
    /// A running guest is announced by a RARP without moving, also in the store's outage
    SelfAnnouncements,
    /// Datagrams are up to a second on their way, while gateways pause and restart
    Stragglers,
    /// Agents' config disks are full, read-only or stalled for a while
    FailingDisks,
    /// Agents fall behind, links fill or are slow, and a paused agent knows how long its packets have waited
    Overload,
    /// Agents attach to a device before its guest speaks, or has even come
    EarlyDevices,
    /// One host and some gateways hear only each other, so that nothing tells them of a move
    Islands,
    /// Some runs of a guest have no name, and some are reported with an unknown past
    FailingHooks,
}

/// Those that one run has.
#[derive(Clone, Copy, Debug)]
pub struct Complications([Option<Complication>; 11]);

impl Complications {
    pub fn draw(without: &[Complication], random: &mut SmallRng) -> Self {
        let has_any = random.random_ratio(3, 4);
        Self(std::array::from_fn(|index| {
            let complication = Complication::value_variants()[index];
            (random.random() && has_any && !without.contains(&complication)).then_some(complication)
        }))
    }

    pub fn add(&mut self, more: &[Complication], without: &[Complication]) {
        for &complication in more.iter().filter(|it| !without.contains(it)) {
            self.0[complication as usize] = Some(complication);
        }
    }

    pub fn contains(self, complication: Complication) -> bool {
        self.0[complication as usize].is_some()
    }
}

/// Delays datagrams around a fault of a host, and interrupts a gateway meanwhile. What the host sent
/// before its fault then reaches the gateway after that has reported, or has forgotten that it did.
pub fn add_stragglers(
    fleet: Fleet,
    faults: &mut Vec<Episode>,
    storm_ends: Now,
    random: &mut SmallRng,
) {
    let of_hosts = faults.iter().filter_map(|episode| match episode.fault {
        Fault::Kill(Node::Agent(at), _) | Fault::Pause(Node::Agent(at)) if at < fleet.hosts => {
            Some(episode.during.end)
        }
        _ => None,
    });
    let of_hosts = random.pick(of_hosts);
    let middle = of_hosts.unwrap_or_else(|| random.random_range(STORM_BEGINS..storm_ends));
    let gateway = Node::Agent(random.random_range(fleet.gateway_agents()));
    let earlier = middle.saturating_sub(random.millis(0..1_000)).max(STORM_BEGINS);
    let soon_after = middle + random.millis(0..500);
    let straggle = (Fault::Straggle(random.among([100, 400, 1_000])), earlier, 200..1_500);
    let interruption = match random.random() {
        true => (Fault::Kill(gateway, Damage::None), soon_after, 1..30),
        false => (Fault::Pause(gateway), random.among([earlier, soon_after]), 100..1_500),
    };
    for (fault, start, length) in [straggle, interruption] {
        let episode =
            Episode { fault, during: start..storm_ends.min(start + random.millis(length)) };
        if start < storm_ends && !faults.iter().any(|other| episode.clashes_with(other)) {
            faults.push(episode);
        }
    }
}

/// Makes a gateway's disk fail, because the reuse of addresses waits for that, and the disk of an
/// agent that is killed meanwhile.
pub fn add_failing_disks(
    fleet: Fleet,
    faults: &mut Vec<Episode>,
    storm_ends: Now,
    random: &mut SmallRng,
) {
    let killed = faults.iter().filter_map(|episode| match episode.fault {
        Fault::Kill(Node::Agent(agent), _) => Some((agent, episode.during.start)),
        _ => None,
    });
    let killed = random.pick(killed);
    let gateway = random.random_range(fleet.gateway_agents());
    let gateway = (gateway, random.random_range(STORM_BEGINS..storm_ends));
    for (agent, middle) in killed.into_iter().chain([gateway]) {
        let kinds = [DiskFault::Full, DiskFault::ReadOnly, DiskFault::Stalled];
        let start = middle.saturating_sub(random.millis(1..4_000));
        let during = start..storm_ends.min(middle + random.millis(1..4_000));
        faults.push(Episode { fault: Fault::Disk(agent, random.among(kinds)), during });
    }
}

/// Makes agents shed new connections, and drop packets by age.
pub fn add_overload(
    fleet: Fleet,
    faults: &mut Vec<Episode>,
    storm_ends: Now,
    random: &mut SmallRng,
) {
    for _ in 0..random.random_range(1..4) {
        let fault = match random.random() {
            true => Fault::Backlog(Node::Agent(random.random_range(fleet.agents()))),
            false => Fault::FullLinks(random.among([80, 300, 1_200])),
        };
        let start = random.random_range(STORM_BEGINS..storm_ends);
        faults.push(Episode {
            fault,
            during: start..storm_ends.min(start + random.millis(500..3_000)),
        });
    }
}

/// Puts one agent behind a link that is slow and has room, so that nothing is shed for it.
pub fn slow_link(fleet: Fleet, storm_ends: Now, random: &mut SmallRng) -> Episode {
    let agent = Node::Agent(random.random_range(fleet.agents()));
    let fault = Fault::SlowLink(agent, random.among([150, 250, 450]));
    let start = random.random_range(STORM_BEGINS..storm_ends);
    Episode { fault, during: start..storm_ends.min(start + random.millis(2_000..20_000)) }
}

/// Cuts a host and at least one gateway off from everything else, for long enough that a VM can leave
/// that host and come back.
pub fn island(fleet: Fleet, storm_ends: Now, random: &mut SmallRng) -> Episode {
    let host = random.random_range(0..fleet.hosts);
    let gateways = fleet.gateway_agents().take(random.random_range(1..=fleet.gateways));
    let island = Vec::from_iter(gateways.chain([host]).map(Node::Agent));
    let mainland = fleet.processes().filter(|node| !island.contains(node));
    let start = random.random_range(STORM_BEGINS..storm_ends);
    let during = start..storm_ends.min(start + random.millis(1_000..4_000));
    Episode { fault: super::fault::apart(&island, mainland), during }
}

/// Cuts a host and some gateways off from the other agents. Their streams lag meanwhile, or else they
/// stall, and the relays are paused when the backlog comes through.
pub fn add_lagging_island(
    fleet: Fleet,
    faults: &mut Vec<Episode>,
    storm_ends: Now,
    random: &mut SmallRng,
) {
    // Half of these runs have no other fault, so that their hosts have flows to get wrong.
    if random.random() {
        faults.clear();
    }
    let host = random.random_range(0..fleet.hosts);
    let gateways = fleet.gateway_agents().take(random.random_range(0..=fleet.gateways));
    let island = Vec::from_iter(gateways.chain([host]).map(Node::Agent));
    let others = fleet.agents().map(Node::Agent).filter(|node| !island.contains(node));
    let start = random.random_range(STORM_BEGINS..storm_ends / 2);
    let end = storm_ends.min(start + random.millis(1_500..6_000));
    let mut episodes = vec![(super::fault::apart(&island, others), start..end)];
    if random.random_ratio(2, 3) {
        episodes.push((Fault::Lag(island, random.millis(300..4_000), end), start..end));
    } else {
        let (paused, healed) = (start + random.millis(0..1_200), end - random.millis(60..300));
        episodes.push((super::fault::apart(&island, fleet.servers()), start..healed));
        let relay = Node::Relay(random.random_range(0..fleet.relays));
        episodes.push((Fault::Pause(relay), paused..end));
    }
    for (fault, during) in episodes {
        let episode = Episode { fault, during };
        if !faults.iter().any(|other| episode.clashes_with(other)) {
            faults.push(episode);
        }
    }
}

/// In half the runs an agent is killed a few hundred times, each time just after it has started.
pub fn add_crash_loop(
    fleet: Fleet,
    faults: &mut Vec<Episode>,
    storm_ends: Now,
    random: &mut SmallRng,
) {
    let fault = Fault::Kill(Node::Agent(random.random_range(fleet.agents())), Damage::None);
    let mut start = random.random_range(STORM_BEGINS..storm_ends);
    let (others, longest_life) = (faults.len(), random.among([2, 2, 20]));
    for _ in 0..random.among([0, 250]) {
        let during = start..start + random.millis(1..3);
        start = during.end + random.millis(1..longest_life);
        let episode = Episode { fault: fault.clone(), during };
        if start < storm_ends && !faults[..others].iter().any(|it| episode.clashes_with(it)) {
            faults.push(episode);
        }
    }
}

/// One or two restores, while some gateways are away in one way or another.
pub fn add_missed_restores(
    fleet: Fleet,
    faults: &mut Vec<Episode>,
    storm_ends: Now,
    random: &mut SmallRng,
) {
    let mut episodes = Vec::new();
    let mut at = random.random_range(STORM_BEGINS..storm_ends / 2);
    let mut restores = Vec::new();
    for _ in 0..random.among([0, 1, 2, 2]) {
        let end = at + random.millis(1..2_000);
        episodes.push((Fault::Restore, at..end));
        restores.push(end);
        at = end + random.millis(1..300);
    }
    let Some((&first, &last)) = restores.first().zip(restores.last()) else { return };
    let count = random.random_range(0..=fleet.gateways);
    let away = Vec::from_iter(fleet.gateway_agents().take(count).map(Node::Agent));
    let start = first.saturating_sub(random.millis(1..1_500)).max(STORM_BEGINS);
    for &gateway in &away {
        let fault = match random.random_range(0..5) {
            0 => Fault::Pause(gateway),
            1 => Fault::Kill(gateway, Damage::None),
            2 => Fault::Kill(gateway, Damage::PowerLoss),
            3 => super::fault::apart(&[gateway], fleet.servers()),
            _ => super::fault::apart(&[gateway], fleet.processes().filter(|it| !away.contains(it))),
        };
        episodes.push((fault, start..storm_ends.min(last + random.millis(1..1_000))));
    }
    for (fault, during) in episodes {
        let episode = Episode { fault, during };
        if episode.during.end <= storm_ends
            && episode.during.start < episode.during.end
            && !faults.iter().any(|other| episode.clashes_with(other))
        {
            faults.push(episode);
        }
    }
}
