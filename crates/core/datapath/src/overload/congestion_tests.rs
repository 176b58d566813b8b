//! Many agents on one link with an endless buffer, a millisecond at a time.

use meshgate_model::{Id, ObjectRef, SplitMix};
use meshgate_testkit::{Kind, Packet};
use meshgate_wire::packet::Ipv4;

use super::*;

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

/// `new` is the number of the connection that the packet would open.
fn sheds(agent: &mut Congestion, to: u64, packet: &[u8], new: Option<u64>, ms: u64) -> bool {
    let port = ObjectRef { id: Id(new.unwrap_or(0)), ..ObjectRef::default() };
    let offer = Offer { port, packet: Ipv4::parse(packet).unwrap().into(), is_new: new.is_some() };
    agent.sheds(address(to), offer, Duration::from_millis(ms))
}

fn note(agent: &mut Congestion, from: u64, round_trip_ms: u64, follows_gap: bool, ms: u64) {
    let [round_trip, now] = [round_trip_ms, ms].map(Duration::from_millis);
    agent.note(address(from), round_trip, follows_gap, now);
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
    let mut agents: Vec<_> = (0..AGENTS as u64).map(Congestion::new).collect();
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
    let (mut agent, packet, mut shed) = (Congestion::new(1), datagram(1, 0), [0; 4]);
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
fn a_late_path_costs_only_its_own_connections() {
    let shed = shed_by_path(|path, _| (if path == 2 { 400 } else { 2 }, false));
    assert!(matches!(shed, [0, 0, 80..=100, 0]), "{shed:?}");
}

#[test]
fn a_small_buffer_that_overflows_counts_as_full() {
    let shed = shed_by_path(|_, ms| (40, ms % 5 == 0));
    assert!(shed.iter().all(|&percent| percent > 70), "{shed:?}");
}

#[test]
fn bulk_is_shed_and_other_established_flows_only_when_config_is_in_danger() {
    for (round_trip, is_spared) in [(500, true), (3_000, false)] {
        let (mut agent, mut shed) = (Congestion::new(1), [0; 2]);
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
    let mut agent = Congestion::new(1);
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

#[test]
fn shedding_ends_on_a_long_path_that_has_no_queue_and_begins_again_with_one() {
    for (idle_ms, has_stall) in [(50, true), (95, true), (110, false)] {
        let (mut agent, packet, mut shed) = (Congestion::new(1), datagram(1, 0), [0; 12]);
        for ms in (0..120_000).step_by(10) {
            let is_queued = has_stall && ms < 3_000 || ms >= 110_000;
            note(&mut agent, 1, if is_queued { 300 } else { idle_ms }, false, ms);
            shed[ms as usize / 10_000] += u64::from(sheds(&mut agent, 1, &packet, Some(ms), ms));
        }
        assert!(shed[3..11] == [0; 8] && shed[11] > 500, "{idle_ms} ms: {shed:?}");
    }
}

/// What is shed in each 10 s of four minutes, if the paths take turns.
fn shed_over_time(paths: u64, sample: impl Fn(u64, u64) -> (u64, bool)) -> [u64; 24] {
    let (mut agent, packet, mut shed) = (Congestion::new(1), datagram(1, 0), [0; 24]);
    for ms in (0..240_000).step_by(10) {
        let path = ms / 1_000 % paths;
        let (round_trip, follows_gap) = sample(path, ms);
        note(&mut agent, path, round_trip, follows_gap, ms);
        shed[ms as usize / 10_000] += u64::from(sheds(&mut agent, path, &packet, Some(ms), ms));
    }
    shed
}

#[test]
fn shedding_ends_on_a_path_of_any_length_and_after_its_route_has_grown() {
    for (first, later) in [(130, 130), (180, 180), (230, 230), (650, 650), (110, 210), (200, 300)] {
        let shed = shed_over_time(1, |_, ms| match ms {
            ..60_000 => (first + ms * 7 % 9, false),
            60_000..230_000 => (later + ms * 7 % 9, false),
            _ => (later + 300, false),
        });
        let has_ended = shed[3..6] == [0; 3] && shed[11..23] == [0; 12];
        assert!(has_ended && shed[23] > 500, "{first} and {later} ms: {shed:?}");
    }
}

#[test]
fn long_paths_beside_a_short_one_do_not_pass_for_a_full_link() {
    let shed = shed_over_time(4, |path, _| ([2, 250, 300, 400][path as usize], false));
    assert_eq!(shed[12..], [0; 12], "{shed:?}");
}

#[test]
fn a_queue_that_others_keep_full_does_not_pass_for_distance() {
    for (round_trip, overflows) in [(300, true), (1_200, false)] {
        let shed = shed_over_time(1, |_, ms| (round_trip, overflows && ms % 200 == 0));
        assert!(shed.iter().all(|&it| it > 500), "{round_trip} ms: {shed:?}");
    }
}

#[test]
fn shedding_ends_on_a_long_path_that_now_and_then_loses_or_delays_a_packet() {
    for idle in [110, 250] {
        let loses = shed_over_time(1, |_, ms| (idle, ms % 5_000 == 0));
        let delays = shed_over_time(1, |_, ms| (idle + 30 * u64::from(ms % 4_000 < 200), false));
        let jitters = shed_over_time(1, |_, ms| (idle + SplitMix::new(ms).next_u64() % 40, false));
        for shed in [loses, delays, jitters] {
            assert_eq!(shed[6..], [0; 18], "{idle} ms: {shed:?}");
        }
    }
}

/// One path is heard so often that its length is known, and the others too seldom for that.
#[test]
fn a_path_of_known_length_does_not_make_the_link_forget_that_all_are_long() {
    let (mut agent, packet, mut shed) = (Congestion::new(1), datagram(1, 0), [0; 24]);
    for ms in (0..240_000).step_by(10) {
        let path = if ms < 20_000 || ms % 5_000 < 1_000 { 0 } else { 1 + ms / 10 % 250 };
        note(&mut agent, path, 110, false, ms);
        shed[ms as usize / 10_000] += u64::from(sheds(&mut agent, 0, &packet, Some(ms), ms));
    }
    assert_eq!(shed[6..], [0; 18], "{shed:?}");
}

#[test]
fn shedding_ends_on_a_long_path_whose_delay_steps_up_and_down() {
    let shed = shed_over_time(1, |_, ms| (250 + 60 * u64::from(ms % 30_000 >= 15_000), false));
    assert_eq!(shed[18..], [0; 6]);
}

/// The steps on paths of these lengths with which shedding goes on for minutes.
fn steps_that_keep_it_shedding(lengths: &[u64]) -> Vec<(u64, u64, u64, u64)> {
    let mut lasting = Vec::new();
    for &idle in lengths {
        for step in [30, 45, 60, 80] {
            for (period_s, phase) in
                [3, 7, 11, 15, 20, 40].into_iter().flat_map(|s| [(s, 0), (s, 1)])
            {
                let is_up = |ms: u64| ms / 1_000 / period_s % 2 == phase;
                let shed = shed_over_time(1, |_, ms| (idle + step * u64::from(is_up(ms)), false));
                if shed[15..] != [0; 9] {
                    lasting.push((idle, step, period_s, phase));
                }
            }
        }
    }
    lasting
}

#[test]
fn shedding_ends_whatever_the_steps_on_a_path_of_over_150_ms() {
    assert_eq!(steps_that_keep_it_shedding(&[155, 180, 250, 600]), []);
}

/// Each path is heard for one second in four, so its shedding never reaches the limit.
#[test]
fn shedding_ends_on_long_paths_that_are_seldom_heard() {
    let step = |ms: u64| SplitMix::new(ms / 1_628).next_u64() % 54;
    let shed = shed_over_time(4, |_, ms| (164 + step(ms), false));
    meshgate_testkit::expect_failure("N8", || assert_eq!(shed[15..], [0; 9]));
}

#[test]
fn shedding_ends_on_a_shorter_path_whose_delay_steps() {
    for length in [60, 140] {
        let lasting = steps_that_keep_it_shedding(&[length]);
        meshgate_testkit::expect_failure("N8", || assert_eq!(lasting, []));
    }
}

#[test]
fn shedding_ends_on_a_long_path_whose_delay_wanders() {
    for idle in [110, 140, 250] {
        let dips = shed_over_time(1, |_, ms| (idle + 15 * u64::from(ms % 4_000 >= 200), false));
        let flips = shed_over_time(1, |_, ms| (idle + 20 * u64::from(ms % 4_000 >= 2_000), false));
        let drifts = shed_over_time(1, |_, ms| (idle + (ms % 4_000).abs_diff(2_000) / 66, false));
        for shed in [dips, flips, drifts] {
            assert_eq!(shed[12..], [0; 12], "{idle} ms: {shed:?}");
        }
    }
}
