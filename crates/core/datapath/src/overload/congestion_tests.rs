//! Many agents on one link with an endless buffer, a millisecond at a time.

use std::ops::Range;

use meshgate_model::{Id, ObjectRef, SplitMix};
use meshgate_testkit::{Kind, Packet};
use meshgate_wire::packet::Ipv4;

use super::*;
use crate::overload::LinkUse;

const AGENTS: usize = 60;

/// In packets for each millisecond. A connection is [`PACKETS`], one in each round trip.
const CAPACITY: u64 = 20;
const PACKETS: u64 = 4;

fn address(number: u64) -> IpAddr {
    [192, 0, 2, number as u8].into()
}

fn datagram(port: u16, bytes: usize) -> Vec<u8> {
    let from = std::net::SocketAddrV4::new([10, 0, 0, 1].into(), port);
    let mut packet = Packet::new(from, "10.0.0.2:80".parse().unwrap(), Kind::Udp);
    packet.data = vec![0; bytes];
    packet.bytes()
}

struct Agent {
    congestion: Congestion,
    load: Load,
    /// Whether its device shows a full link.
    is_full: bool,
}

impl Agent {
    fn new(seed: u64, is_full: bool) -> Self {
        Self { congestion: Congestion::new(seed), load: Load::default(), is_full }
    }
}

/// `new` is the number of the connection that the packet would open.
fn sheds(agent: &mut Agent, to: u64, packet: &[u8], new: Option<u64>, ms: u64) -> bool {
    let port = ObjectRef { id: Id(new.unwrap_or(0)), ..ObjectRef::default() };
    let offer = Offer { port, packet: Ipv4::parse(packet).unwrap().into(), is_new: new.is_some() };
    agent.congestion.sheds(address(to), offer, Duration::from_millis(ms))
}

fn note(agent: &mut Agent, from: u64, round_trip_ms: u64, follows_gap: bool, ms: u64) {
    let [round_trip, now] = [round_trip_ms, ms].map(Duration::from_millis);
    let sample = Sample { from: address(from), round_trip, follows_gap, is_notice: false };
    agent.congestion.note(sample, &mut agent.load, now);
    if agent.load.take_late_peer().is_some() && agent.is_full {
        agent.load.note_link(LinkUse::FULL, now);
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Second {
    longest_ms: u64,
    completed: u64,
    /// At their first try.
    shed: u64,
}

enum Event {
    /// A guest sends a SYN, and again after this long if it is shed.
    Try { number: u64, timeout: u64 },
    /// A packet's answer comes, and this many are still to be sent.
    Answer { round_trip: u64, left: u64 },
}

/// `load` gives the offered load in each second, in percent of the capacity.
fn run(seconds: u64, load: impl Fn(u64) -> u64) -> Vec<Second> {
    run_with_stalls(seconds, load, 0)
}

/// Every 5 s the link gets a backlog, as if it had stood still for `stall_ms`.
fn run_with_stalls(seconds: u64, load: impl Fn(u64) -> u64, stall_ms: u64) -> Vec<Second> {
    let mut agents: Vec<_> = (0..AGENTS as u64).map(|seed| Agent::new(seed, true)).collect();
    let (mut random, packet) = (SplitMix::new(1), datagram(1, 0));
    let (mut events, mut queued) = (BTreeMap::<u64, Vec<(usize, Event)>>::new(), 0u64);
    let mut results = vec![Second::default(); seconds as usize];
    for ms in 0..seconds * 1_000 {
        queued = queued.saturating_sub(CAPACITY);
        if ms % 5_000 == 1_000 {
            queued += stall_ms * CAPACITY;
        }
        let mut due = events.remove(&ms).unwrap_or_default();
        for _ in 0..(load(ms / 1_000) * CAPACITY / PACKETS + random.next_u64() % 100) / 100 {
            // A few hosts are far busier than the rest.
            let agent = (0..2).map(|_| random.next_u64() as usize % AGENTS).product::<usize>();
            due.push((agent / AGENTS, Event::Try { number: random.next_u64(), timeout: 200 }));
        }
        let second = &mut results[ms as usize / 1_000];
        for (agent, event) in due {
            let peer = random.next_u64() % 64;
            let mut later = |wait, event| events.entry(ms + wait).or_default().push((agent, event));
            let left = match event {
                Event::Try { number, timeout }
                    if sheds(&mut agents[agent], peer, &packet, Some(number), ms) =>
                {
                    second.shed += u64::from(timeout == 200);
                    if timeout <= 3_200 {
                        later(timeout, Event::Try { number, timeout: 2 * timeout });
                    }
                    continue;
                }
                Event::Try { .. } => PACKETS,
                Event::Answer { round_trip, left } => {
                    note(&mut agents[agent], peer, round_trip, false, ms);
                    second.completed += u64::from(left == 0);
                    left
                }
            };
            if left > 0 {
                queued += 1;
                let round_trip = 1 + queued / CAPACITY;
                second.longest_ms = second.longest_ms.max(round_trip);
                later(round_trip, Event::Answer { round_trip, left: left - 1 });
            }
        }
    }
    results
}

#[test]
fn a_full_link_stays_short_and_busy_and_recovers() {
    for percent in [150, 300] {
        let seconds = run(45, |second| if second < 30 { percent } else { 70 });
        let longest = |seconds: &[Second]| seconds.iter().map(|it| it.longest_ms).max().unwrap();
        assert!(longest(&seconds) < 1_500 && longest(&seconds[8..]) < 200, "{seconds:?}");
        let completed: u64 = seconds[..30].iter().map(|it| it.completed).sum();
        assert!(completed > 30_000 * CAPACITY / PACKETS * 9 / 10, "{seconds:?}");
        assert!(seconds[35..].iter().all(|it| it.shed == 0), "{seconds:?}");
    }
}

#[test]
fn a_link_that_is_nearly_full_sheds_nothing() {
    assert!(run(20, |_| 95).iter().all(|it| it.shed == 0));
}

#[test]
fn a_queue_that_drains_after_a_stall_costs_no_first_try() {
    for (percent, stall_ms) in [(30, 900), (50, 500), (70, 300)] {
        let seconds = run_with_stalls(20, |_| percent, stall_ms);
        assert!(seconds.iter().all(|it| it.shed == 0), "{percent}%, {stall_ms} ms: {seconds:?}");
    }
}

/// The share of new connections that is shed on each of four paths, in percent, over 5 s.
fn shed_by_path(sample: impl Fn(u64, u64) -> (u64, bool)) -> [u64; 4] {
    let (mut agent, packet, mut shed) = (Agent::new(1, true), datagram(1, 0), [0; 4]);
    for ms in 0..5_000 {
        let (path, (round_trip, follows_gap)) = (ms % 4, sample(ms % 4, ms));
        note(&mut agent, path, round_trip, follows_gap, ms);
        shed[path as usize] += u64::from(sheds(&mut agent, path, &packet, Some(ms), ms));
    }
    shed.map(|count: u64| (count * 100).div_ceil(1_250))
}

#[test]
fn jitter_a_stall_and_random_loss_shed_nothing() {
    assert_eq!(shed_by_path(|_, ms| (20 + ms * 7 % 79, false)), [0; 4]);
    assert_eq!(shed_by_path(|_, ms| (if ms % 1_000 < 150 { 900 } else { 2 }, false)), [0; 4]);
    assert_eq!(shed_by_path(|_, ms| (2, ms % 3 == 0)), [0; 4]);
}

#[test]
fn one_slow_peer_of_a_busy_agent_is_not_shed_for() {
    assert_eq!(shed_by_path(|path, _| (if path == 2 { 400 } else { 2 }, false)), [0; 4]);
}

#[test]
fn a_small_buffer_that_overflows_counts_as_full() {
    let shed = shed_by_path(|_, ms| (40, ms % 5 == 0));
    assert!(shed.iter().all(|&percent| percent > 70), "{shed:?}");
}

#[test]
fn bulk_is_shed_and_other_established_flows_only_when_config_is_in_danger() {
    for (round_trip, is_spared) in [(500, true), (3_000, false)] {
        let (mut agent, mut shed) = (Agent::new(1, true), [0; 2]);
        let (bulk, light) = (datagram(1, 1_300), datagram(2, 100));
        for ms in 0..2_000 {
            note(&mut agent, 1, round_trip, false, ms);
            shed[0] += (0..10).filter(|_| sheds(&mut agent, 1, &bulk, None, ms)).count();
            shed[1] += usize::from(ms % 10 == 0 && sheds(&mut agent, 1, &light, None, ms));
        }
        assert!((13_000..19_500).contains(&shed[0]) && shed[1] < 160, "{shed:?}");
        assert_eq!(shed[1] == 0, is_spared);
    }
}

#[test]
fn a_segment_is_not_sent_again_within_one_round_trip() {
    let mut agent = Agent::new(1, true);
    let (from, to) = ("10.0.0.1:1".parse().unwrap(), "10.0.0.2:80".parse().unwrap());
    let [ack, data] = [0, 9]
        .map(|bytes| Packet::new(from, to, Kind::tcp("A", 1, 1)).with_data(vec![0; bytes]).bytes());
    let passed = (0..2_000).filter(|&ms| {
        note(&mut agent, 1, 450, false, ms);
        assert!(!sheds(&mut agent, 1, &ack, None, ms));
        ms >= 1_000 && ms % 200 == 0 && !sheds(&mut agent, 1, &data, None, ms)
    });
    assert_eq!(Vec::from_iter(passed), [1_000, 1_600]);
}

/// The round trip moves evenly to a new value of `range` in every 700 ms.
fn wandering(range: Range<u64>, ms: u64) -> u64 {
    let knot = |n| range.start + SplitMix::new(n).next_u64() % (range.end - range.start);
    (knot(ms / 700) * (700 - ms % 700) + knot(ms / 700 + 1) * (ms % 700)) / 700
}

#[test]
fn no_delay_or_loss_sheds_anything_on_a_link_that_has_room() {
    for range in [60..150, 100..300, 100..500, 300..900, 1_200..3_000] {
        let (mut agent, packet) = (Agent::new(1, false), datagram(1, 0));
        for ms in (0..60_000).step_by(10) {
            let path = ms / 10 % 4;
            note(&mut agent, path, wandering(range.clone(), ms), ms % 70 == 0, ms);
            assert!(!sheds(&mut agent, path, &packet, Some(ms), ms), "{range:?} at {ms}");
        }
    }
}

#[test]
fn a_long_delay_that_was_not_the_loads_does_not_wind_the_shedding_up() {
    let (mut agent, packet) = (Agent::new(1, false), datagram(1, 0));
    (0..20_000).for_each(|ms| note(&mut agent, ms % 4, 110, false, ms));
    agent.is_full = true;
    let mut sheds_at = |ms| {
        note(&mut agent, ms % 4, 110, false, ms);
        sheds(&mut agent, 1, &packet, Some(ms), ms)
    };
    assert!((20_000..21_000).filter(|&ms| sheds_at(ms)).count() < 200);
}

#[test]
fn a_quiet_sender_sheds_for_a_full_link_only_while_it_is_told_of_that() {
    let (mut sender, mut receiver) = (Agent::new(1, false), Agent::new(2, true));
    let (packet, mut shed) = (datagram(1, 0), [[0; 2]; 20]);
    for ms in 0..20_000 {
        let now = Duration::from_millis(ms);
        receiver.is_full = ms < 10_000;
        note(&mut receiver, ms % 4, 300, false, ms);
        let is_notice = receiver.congestion.take_notice_turn(HostId(1), now);
        let round_trip = Duration::from_millis(300);
        let sample = Sample { from: address(0), round_trip, follows_gap: false, is_notice };
        sender.congestion.note(sample, &mut sender.load, now);
        note(&mut sender, 1, 300, false, ms);
        for (path, count) in (0..).zip(&mut shed[ms as usize / 1_000]) {
            *count += u64::from(sheds(&mut sender, path, &packet, Some(ms), ms));
        }
    }
    assert!(shed[3..10].iter().all(|it| it[0] > 800) && shed[17..] == [[0; 2]; 3], "{shed:?}");
    assert!(shed.iter().all(|it| it[1] == 0), "{shed:?}");
}

/// Its device could carry a hundred times as much, and does so many percent of what it did at first.
#[test]
fn a_link_that_is_narrower_than_its_device_is_shed_for_once_a_queue_of_a_second_stands() {
    let (mut agent, packet, mut ms) = (Agent::new(1, false), datagram(1, 0), 0..);
    let mut shed = |round_trip, percent| {
        let is_shed = |&ms: &u64| {
            note(&mut agent, ms % 4, round_trip, false, ms);
            let link = LinkUse { rate: 10_000.0, device: [percent; 2], tunnel: [percent; 2] };
            agent.load.note_link(link, Duration::from_millis(ms));
            sheds(&mut agent, 1, &packet, Some(ms), ms) && ms % 5_000 >= 4_000
        };
        ms.by_ref().take(5_000).filter(is_shed).count()
    };
    assert_eq!(shed(900, 100.0), 0, "it may only be slow");
    assert!(shed(1_100, 100.0) > 900);
    assert!(shed(300, 90.0) > 900, "it is still full");
    assert_eq!(shed(300, 50.0), 0, "the delay that is left is not the load's");
}
