//! Which gateway to use.
//!
//! A host uses a gateway that it has proof of reaching: the reply to a probe, or the first answer on a
//! new connection. Any other packet from a gateway proves nothing, since the way there may be broken,
//! or the gateway withdrawn. The host probes when packets that call for an answer get none, and when
//! it goes on sending without proof. If it has had no sign of its gateway lately, its packets wait for
//! the reply. So a host that is idle sends no probes. Nor does one whose new connections are answered,
//! as long as it also hears its own gateway. An answer by another does not show that this one can send.
//!
//! Gateways have [ranks](crate::tables::Fleet::rank). A host moves to a better one when that has replied,
//! and uses the old one until then. So a drain costs no packet.

use std::{collections::BTreeMap, net::SocketAddr};

use meshgate_model::{HostId, HostRef};

use crate::{
    Prefetch,
    time::{Millis, Time},
};

/// With no proof of its gateway for this long, a host switches to one that it has later proof of.
const SILENCE: Millis = Millis(100);

/// How long a host goes on sending without new proof, before it probes.
const PROOF_LIFE: Millis = Millis(400);

/// A host whose answers all come by other gateways probes its own after this long, and again at this gap.
const UNHEARD: Millis = Millis(1_000);
const UNHEARD_GAP: Millis = Millis(150);

/// From then on those answers are no proof.
const MAX_UNHEARD: Millis = Millis(1_400);

/// How often a host that had to leave its first choice asks whether that is back, while it sends.
const HOMING_GAP: Millis = Millis(2_000);

/// How long an answer may take before gateways are probed. With [`SILENCE`], the switch comes
/// before a guest's first retransmission.
const ANSWER_TIME: Millis = Millis(60);

/// Gateways that answer probes slowly are busy, and probes from every host would make that worse.
/// So the wait grows with the probes' round trip, up to this much more.
const MAX_ALLOWANCE: Millis = Millis(400);

/// A host that has not trusted a gateway for this long forgets how slow they were.
const ALLOWANCE_LIFE: Millis = Millis(2_000);

/// After this long without a sign of its gateway, one must answer before it is given a packet.
/// Sending first, and again elsewhere, would make two copies if it was only paused.
const TRUST_TIME: Millis = Millis(800);

/// How long packets wait for that answer, before they take their chance.
const CHECK_TIME: Millis = Millis(150);

/// Operators are told once probes have gone unanswered for this long, and until there has been none for this long.
const ALARM_TIME: Millis = Millis(3_000);

/// How many gateways are probed at a time. The one in use comes last.
const PER_PROBE: usize = 2;

/// The same while packets wait, which have time for only two rounds.
const PER_CHECK: usize = 4;

/// How strongly the lack of an answer to an outbound packet suggests that its gateway has failed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Expectation {
    None,
    /// The outside opened its connection. If it is lost, the outside sends again through a live gateway.
    Weak,
    Strong,
    /// Its connection has had no answer yet, so an answer will be proof.
    Proof,
}

#[derive(Debug)]
pub struct Gateways {
    /// In order of id, each with when there was last proof of reaching it.
    list: Vec<(HostRef, Time)>,
    /// In the same order.
    ranks: Vec<u8>,
    /// The position in `list` of this host's first choice.
    home: usize,
    /// That of the gateway in use.
    current: usize,
    /// That of the gateway with the latest proof.
    latest: usize,
    /// Until then the gateway in use may still reply, and so keep a worse one from taking over.
    grace_until: Time,
    /// The gateway in use has said that it is withdrawn, and has not answered a probe since.
    is_withdrawn: bool,
    /// Which gateway last passed a packet in, and when, unless that is the current one.
    last_heard: Option<(HostId, Time)>,
    /// When the gateway in use last sent anything, or came into use.
    current_heard: Time,
    /// When it is next probed for being unheard, and the earliest time for the probe after that.
    calling: (Time, Time),
    /// When the first choice is next probed, and the earliest time for the probe after that.
    homing: (Time, Time),

    /// When the first unanswered packet left, and the sum of the expectations since.
    unanswered: Option<(Time, u8)>,
    /// Whether one of those packets expects proof.
    awaits_proof: bool,
    /// How many probes were sent since the last proof, and after how many to stop.
    probes_sent: usize,
    probes_wanted: usize,
    /// When the first of those left.
    probed: Time,
    /// When the first and the last of those left, if there was no long pause between.
    in_vain: (Time, Time),
    /// The extra wait for an answer, while gateways are slow.
    allowance: Millis,
    probe_at: Time,
    /// Until then a packet may be sent without a check.
    trusted_until: Time,
    /// When the packets that wait for a check go on. An answer makes it zero.
    release_at: Time,
    seed: u64,
}

impl Gateways {
    pub fn new(seed: u64) -> Self {
        Self {
            list: Vec::new(),
            ranks: Vec::new(),
            home: 0,
            current: 0,
            latest: 0,
            grace_until: Time::ZERO,
            is_withdrawn: false,
            last_heard: None,
            current_heard: Time::ZERO,
            calling: (Time::NEVER, Time::ZERO),
            homing: (Time::NEVER, Time::ZERO),

            unanswered: None,
            awaits_proof: false,
            probes_sent: 0,
            probes_wanted: 0,
            probed: Time::ZERO,
            in_vain: (Time::ZERO, Time::ZERO),
            allowance: Millis::ZERO,
            probe_at: Time::NEVER,
            trusted_until: Time::ZERO,
            release_at: Time::NEVER,
            seed,
        }
    }

    pub fn replace(
        &mut self,
        gateways: &BTreeMap<HostId, SocketAddr>,
        rank: impl Fn(HostId) -> u8,
    ) {
        let ranks = Vec::from_iter(gateways.keys().copied().map(rank));
        let home = first_choice(&ranks, self.seed);
        let list = gateways.iter().map(|(&id, &tunnel)| HostRef { id, tunnel });
        if !list.clone().eq(self.list.iter().map(|&(host, _)| host)) {
            let list = list.map(|host| (host, Time::ZERO)).collect();
            *self = Self { list, release_at: self.release_at, ..Self::new(self.seed) };
            self.current = home;
        } else if ranks != self.ranks && self.current != home {
            // An idle host asks too, or its next packet would go to a gateway that has been drained.
            self.homing = (Time::ZERO, Time::ZERO);
        }
        (self.ranks, self.home) = (ranks, home);
    }

    pub fn prefetch(&self, cache: &impl Prefetch) {
        self.list.get(self.current).inspect(|current| cache.fetch(*current));
    }

    fn is_current(&self, gateway: HostId) -> bool {
        self.list.get(self.current).is_some_and(|(host, _)| host.id == gateway)
    }

    fn lately_heard(&self, now: Time) -> Option<HostRef> {
        let (heard, _) = self.last_heard.filter(|&(_, at)| now < at + SILENCE)?;
        self.list.iter().map(|&(host, _)| host).find(|host| host.id == heard)
    }

    fn proven_at(&self, at: usize) -> Time {
        self.list.get(at).map_or(Time::ZERO, |&(_, proven)| proven)
    }

    fn has_proof(&self, now: Time) -> bool {
        !self.is_withdrawn && now < self.proven_at(self.current) + PROOF_LIFE
    }

    /// A gateway has passed on a packet from the outside.
    pub fn heard(&mut self, gateway: HostId, now: Time) {
        let is_current = self.is_current(gateway);
        self.last_heard = (!is_current).then_some((gateway, now));
        if is_current {
            self.current_heard = now;
            self.trust(now);
        }
        if self.has_proof(now) && self.probes_sent == 0 && (is_current || !self.awaits_proof) {
            self.stop_waiting(now);
        }
    }

    /// A new connection has had its first answer, by whichever gateway.
    pub fn answered(&mut self, now: Time) {
        if now >= (self.current_heard + UNHEARD).max(self.calling.1) {
            self.calling = (now, now + UNHEARD_GAP);
        }
        if !self.is_withdrawn && now < self.current_heard + MAX_UNHEARD {
            self.prove(self.current, now);
        }
    }

    pub fn probe_own(&mut self, now: Time) {
        self.calling.0 = now;
    }

    /// A gateway has replied to a probe.
    pub fn replied(&mut self, gateway: HostId, now: Time) {
        let Ok(at) = self.list.binary_search_by_key(&gateway, |(host, _)| host.id) else { return };
        if at == self.home || self.is_withdrawn || self.ranks[at] < self.ranks[self.current] {
            (self.current, self.is_withdrawn) = (at, false);
        }
        if at == self.current {
            self.current_heard = now;
        }
        let earlier = self.latest;
        self.prove(at, now);
        if self.ranks[earlier] < self.ranks[at] && now < self.proven_at(earlier) + SILENCE / 2 {
            self.latest = earlier;
        } else if self.ranks[at] > self.ranks[self.current] && self.release_at == Time::NEVER {
            // Unless packets wait, the gateway in use may not have been probed yet.
            (self.calling.0, self.grace_until) = (now, now + SILENCE / 2);
        }
    }

    /// A gateway has said that it is withdrawn. Packets wait for the first other one to reply.
    pub fn withdrawn(&mut self, gateway: HostId, now: Time) {
        if self.is_current(gateway) && !self.is_withdrawn {
            (self.is_withdrawn, self.latest) = (true, self.current);
            (self.probe_at, self.trusted_until) = (now, Time::ZERO);
            self.probes_wanted = self.probes_sent + self.list.len() + PER_PROBE;
        }
    }

    fn prove(&mut self, at: usize, now: Time) {
        let Some((_, proven)) = self.list.get_mut(at) else { return };
        (*proven, self.latest) = (now, at);
        self.stop_waiting(now);
        self.trust(now);
    }

    fn trust(&mut self, now: Time) {
        self.trusted_until = now + TRUST_TIME;
        if self.release_at != Time::NEVER {
            self.release_at = Time::ZERO;
        }
    }

    fn stop_waiting(&mut self, now: Time) {
        self.allowance = match self.probes_sent {
            0 => self.allowance / 2,
            _ => ((now - self.probed) * 2).min(MAX_ALLOWANCE),
        };
        (self.unanswered, self.awaits_proof) = (None, false);
        (self.probe_at, self.probes_sent) = (Time::NEVER, 0);
    }

    /// Whether it has been sending for a while, and no gateway has answered a probe.
    pub fn are_out_of_reach(&self, now: Time) -> bool {
        let (first, last) = self.in_vain;
        self.probes_sent > 0 && last >= first + ALARM_TIME && now < last + ALARM_TIME
    }

    /// When there is next something to do.
    pub fn due(&self) -> Time {
        self.probe_at.min(self.release_at).min(self.homing.0).min(self.calling.0)
    }

    /// Whether there has been no sign of the gateway for so long that packets should wait for a probe.
    pub fn needs_check(&self, now: Time) -> bool {
        now >= self.trust_in(self.best(now))
            && (self.release_at != Time::NEVER || !self.list.is_empty())
    }

    /// A sign of the gateway in use says nothing about another.
    fn trust_in(&self, at: usize) -> Time {
        if at == self.current {
            self.trusted_until
        } else {
            self.trusted_until.min(self.proven_at(at) + TRUST_TIME)
        }
    }

    /// Starts a check, unless one is under way. Returns the gateways to probe.
    pub fn start_check(&mut self, now: Time) -> Vec<HostRef> {
        if self.release_at != Time::NEVER {
            return Vec::new();
        }
        if now >= self.trusted_until + ALLOWANCE_LIFE {
            self.allowance = Millis::ZERO;
        }
        let Some(gateway) = self.choose(Expectation::Strong, now) else { return Vec::new() };
        self.release_at = now + CHECK_TIME;
        // If its own has died, the outside has already turned to one that lives.
        match self.lately_heard(now) {
            Some(other) if other != gateway => vec![gateway, other],
            _ => vec![gateway],
        }
    }

    pub fn is_check_over(&self, now: Time) -> bool {
        now >= self.release_at
    }

    pub fn end_check(&mut self, now: Time) {
        (self.release_at, self.trusted_until) = (Time::NEVER, now + TRUST_TIME);
    }

    /// The gateway that a packet would go to now.
    pub fn peek(&self, now: Time) -> Option<HostRef> {
        self.list.get(self.best(now)).map(|&(host, _)| host)
    }

    pub fn choose(&mut self, expectation: Expectation, now: Time) -> Option<HostRef> {
        if self.best(now) != self.current {
            self.trusted_until = self.trust_in(self.best(now));
            (self.current, self.current_heard) = (self.best(now), now);
        }
        if self.current != self.home && now >= self.homing.1 {
            self.homing = (now, now + HOMING_GAP);
        }
        self.awaits_proof |= matches!(expectation, Expectation::Proof);
        let weight = match expectation {
            Expectation::None if self.has_proof(now) => 0,
            Expectation::Weak if self.has_proof(now) => 1,
            _ => 2,
        };
        if weight > 0 {
            let (since, sum) = self.unanswered.get_or_insert((now, 0));
            *sum = sum.saturating_add(weight);
            if *sum >= 2 {
                self.probes_wanted = self.probes_sent + self.list.len() + PER_PROBE;
                if self.probe_at == Time::NEVER {
                    self.probe_at = *since + ANSWER_TIME + self.allowance;
                }
            }
        }
        self.list.get(self.current).map(|&(host, _)| host)
    }

    fn best(&self, now: Time) -> usize {
        // Two replies to the same round of probes are equally good.
        let proven = self.proven_at(self.current);
        let is_outdone =
            now >= proven + SILENCE && self.proven_at(self.latest) > proven + SILENCE / 2;
        let is_spared =
            || now < self.grace_until && self.ranks[self.latest] > self.ranks[self.current];
        if is_outdone && !is_spared() { self.latest } else { self.current }
    }

    /// The gateways to probe now.
    pub fn take_due_probes(&mut self, now: Time) -> Vec<HostRef> {
        if now < self.probe_at {
            let [homes, calls] = [&mut self.homing.0, &mut self.calling.0].map(|time| {
                let is_due = now >= *time;
                *time = if is_due { Time::NEVER } else { *time };
                is_due
            });
            if !homes && !calls {
                return Vec::new();
            }
            let is_better = |at| at == self.home || self.ranks[at] < self.ranks[self.current];
            let is_due = |&at: &usize| homes && is_better(at) || calls && at == self.current;
            return (0..self.list.len()).filter(is_due).map(|at| self.list[at].0).collect();
        }
        let (count, current) = (self.list.len(), self.current);
        let width = if self.release_at == Time::NEVER { PER_PROBE } else { PER_CHECK };
        // Each host tries the others in an order of its own, so that no one gateway gets them all.
        let others = count.saturating_sub(1).max(1);
        let first = (self.seed / count.max(1) as u64 % others as u64) as usize;
        let step = |turn| if turn == others { 0 } else { 1 + (first + turn) % others };
        let turns = (self.probes_sent..).take(width.min(count));
        let due = turns.map(|turn| self.list[(current + step(turn % count)) % count].0).collect();
        // The first two rounds are quick, since those probed first may have died too.
        let rounds = self.probes_sent / PER_PROBE;
        if rounds == 0 {
            self.probed = now;
        }
        let goes_on = self.probes_sent > 0 && now < self.in_vain.1 + ALARM_TIME;
        self.in_vain = (if goes_on { self.in_vain.0 } else { now }, now);
        self.probes_sent += width;
        let wait = (ANSWER_TIME + self.allowance) * (1 << rounds.min(2));
        self.probe_at =
            if self.probes_sent < self.probes_wanted { now + wait } else { Time::NEVER };
        due
    }
}

/// Each host has a first choice of its own among the best, which spreads the load. Draining a gateway
/// changes it for few other hosts.
fn first_choice(ranks: &[u8], seed: u64) -> usize {
    let Some(&least) = ranks.iter().min() else { return 0 };
    let best = Vec::from_iter((0..ranks.len()).filter(|&at| ranks[at] == least));
    let (of_all, rest) = ((seed % ranks.len() as u64) as usize, seed / ranks.len() as u64);
    if ranks[of_all] == least { of_all } else { best[(rest % best.len() as u64) as usize] }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_proof_moves_no_packet_to_another_gateway_without_a_check() {
        let (mut gateways, start) = (Gateways::new(0), Time(1 << 20));
        gateways.replace(&[1, 2].map(|id| (HostId(id), ([1; 4], 1).into())).into(), |_| 0);
        gateways.replied(HostId(1), start);
        gateways.replied(HostId(2), start + SILENCE);
        let now = start + Millis(10_000);
        gateways.heard(HostId(1), now);
        assert!(gateways.needs_check(now));
        assert_eq!(gateways.start_check(now)[0].id, HostId(2));
        assert!(gateways.needs_check(now));
    }

    #[test]
    fn gateways_count_as_out_of_reach_only_while_a_host_sends_in_vain() {
        let mut gateways = Gateways::new(0);
        gateways.replace(&[1, 2].map(|id| (HostId(id), ([192, 0, 2, 1], 1).into())).into(), |_| 0);
        let send = |gateways: &mut Gateways, tenths: std::ops::Range<u64>| {
            for now in tenths.clone().map(|it| Time(100 * it)) {
                gateways.choose(Expectation::Strong, now);
                gateways.take_due_probes(now);
            }
            gateways.are_out_of_reach(Time(100 * tenths.end))
        };
        assert!(!send(&mut gateways, 10..30) && send(&mut gateways, 30..50));
        assert!(!gateways.are_out_of_reach(Time(9_000)));
        assert!(!send(&mut gateways, 90..100) && send(&mut gateways, 100..130));
        gateways.replied(HostId(2), Time(13_000));
        assert!(!send(&mut gateways, 130..140));
    }

    #[test]
    fn the_hosts_of_a_withdrawn_gateway_spread_over_all_the_others() {
        let list = (0..8).map(|id| (HostId(id), ([192, 0, 2, 1], 1).into())).collect();
        let next_choice = |host: u64| {
            let mut gateways = Gateways::new(8 * host);
            gateways.replace(&list, |_| 0);
            gateways.withdrawn(HostId(0), Time(1));
            gateways.take_due_probes(Time(1))[0].id.0
        };
        assert!((0..7).map(next_choice).eq(1..8));
    }

    /// Sends a packet that gets no answer each millisecond, and gives the gateway of each. Those that are
    /// `alive` reply to probes one by one, the worst first.
    fn stream(gateways: &mut Gateways, alive: &[u64], time: std::ops::Range<u64>) -> Vec<u64> {
        let mut replies = Vec::new();
        let step = |now| {
            replies.extend(gateways.take_due_probes(now).iter().map(|it| it.id));
            replies.retain(|id: &HostId| alive.contains(&id.0));
            replies.sort_by_key(|id| gateways.ranks[id.0 as usize]);
            replies.pop().into_iter().for_each(|id| gateways.replied(id, now));
            gateways.choose(Expectation::None, now).unwrap().id.0
        };
        time.map(Time).map(step).collect()
    }

    fn rank(gateways: &mut Gateways, ranks: [u8; 6]) {
        let list = (0..6).map(|id| (HostId(id), ([192, 0, 2, 1], 1).into())).collect();
        gateways.replace(&list, |id| ranks[id.0 as usize]);
    }

    #[test]
    fn a_host_uses_only_the_best_gateways_that_live() {
        for seed in 0..60 {
            let mut gateways = Gateways::new(seed);
            rank(&mut gateways, [0, 1, 3, 0, 1, 1]);
            let phases: [(&[u64], &[u64]); 5] = [
                (&[0, 1, 2, 3, 4, 5], &[0, 3]),
                (&[1, 2, 3, 4, 5], &[3]),
                (&[1, 2, 4, 5], &[1, 4, 5]),
                (&[2], &[2]),
                (&[0, 1, 2], &[0]),
            ];
            for (start, (alive, best)) in (10_000..).step_by(10_000).zip(phases) {
                let used = stream(&mut gateways, alive, start..start + 10_000);
                let settled = if start == 10_000 { 0 } else { 3_000 };
                assert!(used[900..].iter().all(|it| alive.contains(it)), "{seed} {alive:?}");
                assert!(used[settled..].iter().all(|it| best.contains(it)), "{seed} {alive:?}");
            }
        }
    }

    #[test]
    fn a_host_leaves_a_drained_gateway_only_for_one_that_has_replied() {
        for seed in (0..60).step_by(6) {
            let mut gateways = Gateways::new(seed);
            rank(&mut gateways, [0; 6]);
            gateways.replied(HostId(0), Time(1_000));
            rank(&mut gateways, [2, 0, 0, 0, 0, 0]);
            assert!(gateways.due() <= Time(1_000), "it asks without a packet");
            assert_eq!(gateways.peek(Time(1_000)).unwrap().id, HostId(0));
            assert!(stream(&mut gateways, &[0, 4], 1_000..9_000).iter().all(|&it| it == 4));
        }
    }

    #[test]
    fn first_choices_are_spread_evenly_over_the_best_gateways() {
        let mut counts = [0; 5];
        (0..150).for_each(|seed| counts[first_choice(&[1, 0, 2, 0, 0], seed)] += 1);
        assert_eq!(counts, [0, 50, 0, 50, 50]);
    }

    #[test]
    fn after_a_long_silence_other_gateways_are_probed_before_the_check_is_over() {
        for (silence, is_in_time) in [(ALLOWANCE_LIFE - Millis(1), false), (ALLOWANCE_LIFE, true)] {
            let mut gateways = Gateways::new(0);
            gateways
                .replace(&[1, 2].map(|id| (HostId(id), ([192, 0, 2, 1], 1).into())).into(), |_| 0);
            gateways.allowance = MAX_ALLOWANCE;
            gateways.start_check(Time::ZERO + silence);
            assert_eq!(gateways.probe_at < gateways.release_at, is_in_time);
        }
    }
}
