//! How well a gateway's packets reach the hosts, and theirs reach it.
//!
//! It sends numbered probes to a *panel* of hosts, which send them back. All gateways draw the same panel
//! from the config. So a host that is dead costs each of them the same, and they can compare their results.

use std::{collections::BTreeMap, net::SocketAddr};

use meshgate_model::{HostId, HostRef, SplitMix};
use meshgate_wire::peer::Reach;

const PANEL_HOSTS: usize = 16;

/// The hosts take turns. That makes 128 probes in [`LOSS_ROUNDS`], which tell a loss of 20% from none.
const PROBES_PER_ROUND: usize = 8;
const LOSS_ROUNDS: usize = 16;

/// The panel is drawn afresh after so many rounds, and when one of its hosts has changed.
const DRAW_ROUNDS: u32 = 50;

/// A host counts as reached for this many rounds after its last echo. Gateways that lose a host at the same
/// moment notice that up to three rounds apart, so one that is compared with counts for only half as long.
const REACH_ROUNDS: u32 = 6;

/// A gateway is lossy from this share of its probes on, beside one that loses less than a fifth of that.
const LOSSY_PERCENT: u32 = 8;
const LOSS_RATIO: u32 = 5;

/// The loss that a gateway reports falls by this factor in each round at most, so that it does not flap.
const LOSS_DECAY: f32 = 0.97;

pub(in crate::gateway) trait ReachExt: Sized {
    /// Hosts that one gateway alone has lost are left to [detours](super::detours), unless they are the most.
    fn is_far_less_than(&self, other: Self) -> bool;

    fn loses_far_more_than(self, other: Self) -> bool;

    fn is_lossy(&self) -> bool;
}

impl ReachExt for Reach {
    fn is_far_less_than(&self, other: Self) -> bool {
        2 * self.reached < other.just_heard
    }

    fn loses_far_more_than(self, other: Self) -> bool {
        self.is_lossy() && other.lost_percent * LOSS_RATIO < self.lost_percent
    }

    fn is_lossy(&self) -> bool {
        self.lost_percent >= LOSSY_PERCENT
    }
}

#[derive(Debug)]
struct Member {
    host: HostRef,
    /// The number of the last probe that it was sent, and the highest that it has sent back.
    sent: u64,
    echoed: u64,
    /// Rounds are counted, and not time, so that a gateway which was paused does not blame the network.
    heard_in: u32,
}

#[derive(Debug, Default)]
pub(in crate::gateway) struct Panel {
    members: Vec<Member>,
    round: u32,
    /// Whose turn it is.
    next: usize,
    /// For each of the last rounds, how many probes came back, and how many before those are missing.
    results: [(u32, u32); LOSS_ROUNDS],
    loss: f32,
}

impl Panel {
    /// Gives the hosts to probe, each with the probe's number.
    pub fn begin_round(&mut self, hosts: &BTreeMap<HostId, SocketAddr>) -> Vec<(HostRef, u64)> {
        let has_changed = |it: &Member| hosts.get(&it.host.id) != Some(&it.host.tunnel);
        if self.round.is_multiple_of(DRAW_ROUNDS)
            || self.members.len() < hosts.len().min(PANEL_HOSTS)
            || self.members.iter().any(has_changed)
        {
            self.draw(hosts);
        }
        let (back, missing) =
            self.results.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        // Few results must not pass for a high loss.
        let probes = (back + missing).max((LOSS_ROUNDS * PROBES_PER_ROUND / 2) as u32);
        self.loss = (missing as f32 / probes as f32).max(self.loss * LOSS_DECAY);
        self.round = self.round.wrapping_add(1);
        self.results[self.round as usize % LOSS_ROUNDS] = (0, 0);
        let probes = (0..PROBES_PER_ROUND).filter_map(|_| {
            self.next = (self.next + 1).checked_rem(self.members.len())?;
            let member = &mut self.members[self.next];
            member.sent += 1;
            Some((member.host, member.sent))
        });
        probes.collect()
    }

    fn draw(&mut self, hosts: &BTreeMap<HostId, SocketAddr>) {
        let mut all = Vec::from_iter(hosts.iter().map(|(&id, &tunnel)| HostRef { id, tunnel }));
        if all.len() > PANEL_HOSTS {
            all.select_nth_unstable_by_key(PANEL_HOSTS, |it| SplitMix::new(it.id.0).next_u64());
            all.truncate(PANEL_HOSTS);
        }
        self.members.retain(|it| all.contains(&it.host));
        all.retain(|host| self.members.iter().all(|it| it.host != *host));
        // A new one has its first rounds in which to answer, and is not yet held against other gateways.
        let heard_in = self.round.wrapping_sub(1);
        self.members.extend(all.into_iter().map(|host| Member {
            host,
            sent: 0,
            echoed: 0,
            heard_in,
        }));
    }

    /// A probe counts as lost only once a later one has come back. So delay is no loss, nor is a dead host.
    pub fn take_echo(&mut self, host: HostId, number: u64) {
        let is_news =
            |it: &&mut Member| it.host.id == host && (it.echoed + 1..=it.sent).contains(&number);
        let Some(member) = self.members.iter_mut().find(is_news) else { return };
        let is_back_from_silence =
            member.echoed == 0 || self.round.wrapping_sub(member.heard_in) > REACH_ROUNDS;
        let missing = if is_back_from_silence { 0 } else { number - member.echoed - 1 };
        (member.echoed, member.heard_in) = (number, self.round);
        let result = &mut self.results[self.round as usize % LOSS_ROUNDS];
        *result = (result.0 + 1, result.1 + missing as u32);
    }

    pub fn reach(&self) -> Reach {
        let heard_within = |rounds| {
            self.members.iter().filter(move |it| self.round.wrapping_sub(it.heard_in) <= rounds)
        };
        Reach {
            reached: heard_within(REACH_ROUNDS).count() as u32,
            just_heard: heard_within(REACH_ROUNDS / 2).filter(|it| it.echoed > 0).count() as u32,
            lost_percent: (self.loss * 100.0) as u32,
        }
    }

    pub fn has(&self, host: HostId) -> bool {
        self.members.iter().any(|it| it.host.id == host)
    }

    pub fn misses_most(&self) -> bool {
        2 * (self.reach().reached as usize) < self.members.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a gateway reports after each of 300 rounds. From the 100th on, `is_lost` says which probes are.
    fn reports(hosts: u64, mut is_lost: impl FnMut(HostId, u32) -> bool) -> Vec<Reach> {
        let fleet = (1..=hosts).map(|id| (HostId(id), ([192, 0, 2, 1], 1).into())).collect();
        let mut panel = Panel::default();
        let round = |round: u32| {
            for (host, number) in panel.begin_round(&fleet) {
                if round < 100 || !is_lost(host.id, round - 100) {
                    panel.take_echo(host.id, number);
                }
            }
            panel.reach()
        };
        (0..300).map(round).collect()
    }

    fn losing(hosts: u64, percent: u64, seed: u64) -> Vec<Reach> {
        let mut random = SplitMix::new(seed);
        reports(hosts, |_, _| random.next_u64() % 100 < percent)
    }

    fn is_worse(own: Reach, other: Reach) -> bool {
        own.is_far_less_than(other) || own.loses_far_more_than(other)
    }

    #[test]
    fn a_gateway_that_loses_a_fifth_is_worse_within_2_s_and_stays_so() {
        for (hosts, seed) in
            [1, 2, 6, 4_000].into_iter().flat_map(|it| (0..50).map(move |n| (it, n)))
        {
            let pairs = losing(hosts, 20, seed).into_iter().zip(losing(hosts, 0, 0));
            let worse = Vec::from_iter(pairs.map(|(own, other)| is_worse(own, other)));
            assert!(
                !worse[..100].contains(&true) && !worse[118..].contains(&false),
                "{hosts} {seed}"
            );
        }
    }

    #[test]
    fn gateways_that_lose_as_much_as_each_other_are_not_worse() {
        for (hosts, percent) in [(2, 1), (2, 20), (4_000, 2), (4_000, 20), (4_000, 40)] {
            for seed in 0..50 {
                let pairs =
                    losing(hosts, percent, seed).into_iter().zip(losing(hosts, percent, !seed));
                assert!(
                    pairs.skip(120).all(|(own, other)| !is_worse(own, other)),
                    "{hosts} {percent}"
                );
            }
        }
    }

    #[test]
    fn only_the_loss_of_most_hosts_counts_and_their_return_is_no_loss() {
        let well = reports(8, |_, _| false);
        for (cut, counts) in [(1, false), (4, false), (5, true), (7, true)] {
            let own = reports(8, |host, round| host.0 <= cut && round < 50);
            let worse = Vec::from_iter(own.iter().zip(&well).map(|(a, b)| is_worse(*a, *b)));
            assert!(worse[107..150].iter().all(|it| *it == counts), "{cut}");
            assert!(!worse[152..].contains(&true), "{cut}");
        }
    }
}
