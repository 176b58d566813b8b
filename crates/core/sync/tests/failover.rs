//! Agents' selectors and relays' watches on each other, joined in memory.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use meshgate_model::Revision;
use meshgate_sync::fanout::{Datagram, PeerWatch};
use meshgate_sync::follow::{Action, RelaySelector};
use meshgate_wire::stream::{RelayProbe, ZoneTag};

const RELAYS: usize = 8;
const AGENTS: usize = 200;
const STEP_MS: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Well,
    Frozen,
    Dead,
    Starved,
    /// It answers, and sends heartbeats, but hears nothing from the store.
    CutOff,
    /// It works, but no other relay can reach it.
    Hidden,
}

struct Relay {
    state: State,
    revision: Revision,
    peers: PeerWatch,
    zone: ZoneTag,
}

struct Agent {
    selector: RelaySelector,
    standbys: BTreeSet<usize>,
}

#[derive(Debug, Default, PartialEq)]
struct Counts {
    moves: usize,
    /// The moves that needed a handshake.
    cold_moves: usize,
    peer_probes: usize,
    calls: usize,
}

struct Fleet {
    relays: Vec<Relay>,
    agents: Vec<Agent>,
    ms: u64,
    revision: Revision,
    is_idle: bool,
    counts: Counts,
}

fn address(number: usize) -> SocketAddr {
    ([10, 0, 0, 1], number as u16 + 1).into()
}

fn number(address: SocketAddr) -> usize {
    usize::from(address.port()) - 1
}

impl Relay {
    fn answer(&self, question: RelayProbe) -> Option<RelayProbe> {
        let is_starved = self.state == State::Starved;
        let reply = RelayProbe {
            revision: self.revision,
            is_starved,
            follows: None,
            zone: self.zone,
            ..question
        };
        self.is_running().then_some(reply)
    }

    fn is_running(&self) -> bool {
        !matches!(self.state, State::Frozen | State::Dead)
    }
}

impl Fleet {
    fn settled() -> Self {
        let all: Vec<_> = (0..RELAYS).map(address).collect();
        let relay = |seed| {
            let mut peers = PeerWatch::new(seed as u64);
            peers.learn(&all, Duration::ZERO);
            Relay { state: State::Well, revision: Revision(1), peers, zone: ZoneTag::default() }
        };
        let agent = |seed| Agent {
            selector: RelaySelector::new(RELAYS, seed as u64),
            standbys: BTreeSet::new(),
        };
        let mut fleet = Self {
            relays: (0..RELAYS).map(relay).collect(),
            agents: (0..AGENTS).map(agent).collect(),
            ms: 0,
            revision: Revision(1),
            is_idle: false,
            counts: Counts::default(),
        };
        assert_eq!(fleet.run(10_000).moves, AGENTS);
        fleet
    }

    fn now(&self) -> Duration {
        Duration::from_millis(self.ms)
    }

    fn set(&mut self, relays: impl IntoIterator<Item = usize>, state: State) {
        relays.into_iter().for_each(|relay| self.relays[relay].state = state);
    }

    fn agents_of(&self, state: State) -> usize {
        let relays = self.agents.iter().filter_map(|agent| agent.selector.relay());
        relays.filter(|relay| self.relays[*relay].state == state).count()
    }

    fn run(&mut self, ms: u64) -> Counts {
        for _ in 0..ms / STEP_MS {
            self.ms += STEP_MS;
            self.revision.0 += u64::from(!self.is_idle);
            (0..RELAYS).for_each(|relay| self.step_relay(relay));
            (0..AGENTS).for_each(|agent| self.step_agent(agent));
        }
        std::mem::take(&mut self.counts)
    }

    fn step_relay(&mut self, index: usize) {
        let (now, revision) = (self.now(), self.revision);
        let relay = &mut self.relays[index];
        if relay.is_running() && relay.state != State::CutOff {
            relay.revision = revision;
        }
        if relay.is_running() && relay.state != State::Starved {
            relay.peers.tick(relay.revision, now);
        }
        while let Some((to, datagram)) = self.relays[index].peers.poll() {
            match datagram {
                Datagram::Probe(question) => {
                    self.counts.peer_probes += 1;
                    let peer =
                        Some(&self.relays[number(to)]).filter(|it| it.state != State::Hidden);
                    if let Some(reply) = peer.and_then(|peer| peer.answer(question)) {
                        self.relays[index].peers.receive(to, reply, now);
                    }
                }
                Datagram::Call(call) => {
                    self.counts.calls += 1;
                    let selector = &mut self.agents[number(to) - RELAYS].selector;
                    selector.called(number(call.relay), call.revision, now);
                }
            }
        }
    }

    fn step_agent(&mut self, index: usize) {
        let now = self.now();
        let Agent { selector, standbys } = &mut self.agents[index];
        let is_dead = |relay: &usize| self.relays[*relay].state == State::Dead;
        standbys.extract_if(.., is_dead).for_each(|relay| selector.lost_standby(relay, now));
        match selector.relay() {
            Some(relay) if is_dead(&relay) => selector.lost(now),
            Some(relay) if self.relays[relay].is_running() => {
                selector.heard(now);
                selector.served(0);
            }
            _ => {}
        }
        while let Some(action) = selector.poll(Revision(1), now) {
            match action {
                Action::StandBy(relay) => assert!(standbys.insert(relay)),
                Action::Connect(relay, _) => {
                    self.counts.moves += 1;
                    self.counts.cold_moves += usize::from(!standbys.remove(&relay));
                }
                Action::Ask(to, question) => {
                    let follows = selector.relay().filter(|own| *own != to).map(address);
                    let (relay, question) =
                        (&mut self.relays[to], RelayProbe { follows, ..question });
                    if let Some(reply) = relay.answer(question) {
                        relay.peers.receive(address(RELAYS + index), question, now);
                        selector.reply(reply, now);
                    }
                }
            }
        }
    }
}

const HALVES: [[usize; 4]; 3] = [[0, 1, 2, 3], [1, 3, 5, 7], [0, 3, 5, 6]];

#[test]
fn any_half_is_left_without_waiting_for_silence_and_mostly_without_a_handshake() {
    for (state, limit_ms) in
        [(State::Dead, 80), (State::Frozen, 240), (State::Starved, 420), (State::CutOff, 420)]
    {
        for half in HALVES {
            let mut fleet = Fleet::settled();
            fleet.set(half, state);
            let stranded = fleet.agents_of(state);
            let Counts { moves, cold_moves, .. } = fleet.run(limit_ms);
            assert_eq!((moves, fleet.agents_of(state)), (stranded, 0), "{state:?} {half:?}");
            assert!(cold_moves < moves / 4, "{cold_moves} of {moves}");

            fleet.set(half, State::Well);
            let back = fleet.run(20_000);
            assert_eq!((back.moves, back.cold_moves), (moves, 0));
            assert!(fleet.agents.iter().all(|agent| agent.standbys.len() == 2));
        }
    }
}

#[test]
fn an_agent_that_has_only_just_come_to_a_relay_is_called_with_the_others() {
    // Agents arrive at the first half as they flee from the second, and at the second as they go home.
    for (frozen, after_ms) in [(0..1, 0), (4..8, 7000)] {
        let mut fleet = Fleet::settled();
        fleet.set(4..8, State::Dead);
        fleet.run(80);
        fleet.set(4..8, State::Well);
        fleet.run(after_ms);
        let there = |fleet: &Fleet| -> BTreeSet<_> {
            let relay_of = |agent: &usize| fleet.agents[*agent].selector.relay().unwrap();
            (0..AGENTS).filter(|agent| frozen.contains(&relay_of(agent))).collect()
        };
        // One that has not been served yet still has its last stream, as a rival.
        let served = there(&fleet);
        fleet.run(STEP_MS);
        fleet.set(frozen.clone(), State::Frozen);
        fleet.run(240);
        assert!(!served.is_empty());
        assert_eq!(there(&fleet).intersection(&served).count(), 0, "after {after_ms} ms");
    }
}

#[test]
fn an_agent_follows_the_call_from_a_third_relay_that_freezes() {
    let mut fleet = Fleet::settled();
    let left_behind = |half: std::ops::Range<usize>| {
        fleet.set(half.clone(), State::Frozen);
        assert!(fleet.agents_of(State::Frozen) > AGENTS / 3);
        fleet.run(400);
        let stranded = fleet.agents_of(State::Frozen);
        fleet.set(half, State::Well);
        fleet.run(12_000);
        stranded
    };
    assert_eq!([0..4, 4..8, 0..4, 4..8].map(left_behind), [0; 4]);
}

/// Long enough for all to have their standby streams, and to have found the relays steady.
const STEADY_MS: u64 = 20_000;

#[test]
fn a_steady_relays_first_stall_of_100_ms_moves_nobody_and_a_freeze_is_left_within_130() {
    let mut fleet = Fleet::settled();
    fleet.run(STEADY_MS);
    fleet.set([1], State::Frozen);
    let stalled = fleet.run(100);
    fleet.set([1], State::Well);
    assert_eq!((stalled.moves, fleet.run(STEADY_MS).moves), (0, 0));
    fleet.set([0], State::Frozen);
    assert_eq!((fleet.run(130).cold_moves, fleet.agents_of(State::Frozen)), (0, 0));
}

#[test]
fn steady_relays_that_freeze_together_are_left_within_70_ms() {
    let mut fleet = Fleet::settled();
    fleet.run(STEADY_MS);
    fleet.set([0, 5], State::Frozen);
    assert_eq!((fleet.run(70).cold_moves, fleet.agents_of(State::Frozen)), (0, 0));
}

#[test]
fn stalls_that_a_relay_has_lately_had_move_nobody_and_a_longer_one_is_still_noticed() {
    let mut fleet = Fleet::settled();
    fleet.run(STEADY_MS);
    for stall_ms in [40, 50, 60, 80, 110, 110] {
        fleet.set([0], State::Frozen);
        let stalled = fleet.run(stall_ms);
        fleet.set([0], State::Well);
        assert_eq!((stalled.moves, fleet.run(5_000).moves), (0, 0), "{stall_ms} ms");
    }
    fleet.set([0], State::Frozen);
    assert_eq!((fleet.run(150).cold_moves, fleet.agents_of(State::Frozen)), (0, 0));
}

#[test]
fn agents_follow_their_own_zones_relays_and_need_no_handshake_when_all_of_those_fail() {
    let mut fleet = Fleet::settled();
    let zone = |number: usize| ZoneTag::of(["east", "west"][number % 2]);
    (0..RELAYS).for_each(|relay| fleet.relays[relay].zone = zone(relay));
    (0..AGENTS).for_each(|agent| fleet.agents[agent].selector.set_zone(zone(agent)));
    let away = |fleet: &Fleet| {
        let is_away =
            |&agent: &usize| fleet.agents[agent].selector.relay().map(zone) != Some(zone(agent));
        (0..AGENTS).filter(is_away).count()
    };
    fleet.run(3 * STEADY_MS);
    assert_eq!(away(&fleet), 0);
    fleet.set([0, 2, 4, 6], State::Frozen);
    assert_eq!((fleet.run(240).cold_moves, away(&fleet)), (0, AGENTS / 2));
    fleet.set([0, 2, 4, 6], State::Well);
    fleet.run(STEADY_MS);
    assert_eq!(away(&fleet), 0);
}

#[test]
fn a_relay_that_stalls_again_and_again_gets_its_agents_back_ever_more_seldom() {
    let mut fleet = Fleet::settled();
    fleet.set([0], State::Frozen);
    let (own, mut moves) = (fleet.agents_of(State::Frozen), 0);
    for _ in 0..60 {
        fleet.set([0], State::Frozen);
        moves += fleet.run(300).moves;
        fleet.set([0], State::Well);
        moves += fleet.run(2_700).moves;
    }
    assert!(moves <= 5 * own, "{moves} moves of {own} agents in three minutes");
    fleet.run(130_000);
    fleet.set([0], State::Frozen);
    assert_eq!(fleet.agents_of(State::Frozen), own);
}

#[test]
fn relays_that_keep_up_call_nobody_and_idle_ones_do_not_even_probe() {
    let mut fleet = Fleet::settled();
    let busy = fleet.run(60_000);
    assert_eq!((busy.moves, busy.calls), (0, 0));
    fleet.is_idle = true;
    fleet.run(100);
    assert_eq!(fleet.run(100_000), Counts::default());

    // The first change after a long quiet still finds the frozen relay out.
    fleet.set([0], State::Frozen);
    fleet.is_idle = false;
    fleet.run(400);
    assert_eq!(fleet.agents_of(State::Frozen), 0);
}

#[test]
fn a_wrong_call_moves_nobody_and_is_repeated_ever_more_seldom() {
    let mut fleet = Fleet::settled();
    fleet.set([0], State::Hidden);
    let (first, _, last) = (fleet.run(4000), fleet.run(20_000), fleet.run(4000));
    assert_eq!(first.moves + last.moves, 0);
    assert!(last.calls < first.calls / 2, "{first:?}, {last:?}");
}

#[test]
fn relays_that_stall_together_call_nobody() {
    let mut fleet = Fleet::settled();
    for _ in 0..20 {
        // The agents share the machine, and stall too.
        fleet.ms += 1000;
        let counts = fleet.run(500);
        assert_eq!((counts.calls, counts.moves), (0, 0));
    }
}

#[test]
fn relays_that_stall_in_turn_soon_stop_calling() {
    let mut fleet = Fleet::settled();
    let mut stall = |half: std::ops::Range<usize>| {
        fleet.set(0..RELAYS, State::Well);
        fleet.set(half, State::Frozen);
        fleet.run(600).calls
    };
    let calls = Vec::from_iter([0..4, 4..8].into_iter().cycle().take(30).map(&mut stall));
    assert!(calls[5..].iter().all(|calls| *calls == 0), "{calls:?}");
}

#[test]
fn agents_that_starve_whichever_relay_they_go_to_are_not_passed_around() {
    let (mut fleet, mut moves) = (Fleet::settled(), 0);
    for half in [0..4, 4..8].into_iter().cycle().take(20) {
        fleet.set(0..RELAYS, State::Well);
        fleet.set(half, State::Starved);
        moves += fleet.run(1000).moves;
    }
    // Each may leave twice, and go home once.
    assert!(moves <= 3 * AGENTS, "{moves} moves");
}

#[test]
fn a_forged_question_earns_one_call_at_most_and_no_probe_of_a_stranger() {
    let mut peers = PeerWatch::new(1);
    peers.learn(&[address(0)], Duration::ZERO);
    for (victim, follows) in [(100, 0), (101, 50)] {
        let question = RelayProbe { follows: Some(address(follows)), ..RelayProbe::default() };
        peers.receive(address(victim), question, Duration::ZERO);
    }
    (0..6000).for_each(|step| peers.tick(Revision(step), Duration::from_millis(10 * step)));
    let sent = std::iter::from_fn(|| peers.poll()).map(|(to, _)| number(to));
    assert_eq!(Vec::from_iter(sent.filter(|to| *to != 0)), [100]);
}

#[test]
fn an_agent_that_probed_a_restarted_relay_before_any_had_listed_the_peers_is_called() {
    let (mut peers, frozen, agent) = (PeerWatch::new(0), address(1), address(RELAYS));
    let question = RelayProbe { follows: Some(frozen), ..RelayProbe::default() };
    peers.receive(agent, question, Duration::ZERO);
    peers.learn(&[frozen], Duration::ZERO);
    (1..=50).for_each(|step| peers.tick(Revision(1), Duration::from_millis(step * STEP_MS)));
    let mut sent = std::iter::from_fn(|| peers.poll());
    assert!(sent.any(|(to, datagram)| to == agent && matches!(datagram, Datagram::Call(_))));
}
