//! Tables that speak with each other, over a network that records everything.

use std::{collections::BTreeSet, time::Duration};

use meshgate_model::{HostId, SplitMix};

use super::{Header, Kind, Peers, Refusal, Reply, sequence_lead};

mod dates;
mod late;
mod races;
mod windows;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Packet {
    header: Header,
    salt: u32,
    payload: Vec<u8>,
}

struct Agent {
    id: HostId,
    peers: Peers,
    now: Duration,
}

impl Agent {
    fn new(id: u64, slots: usize, floor: u64, seed: u64) -> Self {
        let peers = Peers::in_memory(slots, floor).with_seed(seed << 32 ^ id);
        Self { id: HostId(id), peers, now: SECOND }
    }

    fn seal(&mut self, to: HostId, reply: Reply) -> Packet {
        let mut header = Header { sender: self.id, ..reply.header };
        let salt = self.peers.number(to, &mut header, 1, self.now);
        Packet { header, salt, payload: reply.payload().to_vec() }
    }

    fn data(&mut self, to: &Self) -> Packet {
        let timestamps = self.peers.timestamps(to.id, self.now);
        self.seal(to.id, Header { timestamps, ..Header::default() }.into())
    }

    fn offer(&mut self, packet: &Packet) -> (Result<(), Refusal>, Option<Packet>) {
        let (Packet { header, salt, payload }, mut reply) = (packet, None);
        let verdict = self.peers.accept((header, *salt, payload), (self.now, self.now), &mut reply);
        (verdict, reply.map(|reply| self.seal(header.sender, reply)))
    }

    /// Whether it takes the packet, once it and the sender have said all that they have to.
    fn takes(&mut self, packet: &Packet, sender: &mut Self) -> bool {
        let (verdict, mut reply) = self.offer(packet);
        while let Some(packet) = reply {
            reply = sender.offer(&packet).1.and_then(|it| self.offer(&it).1);
        }
        verdict.is_ok() || verdict == Err(Refusal::Unproved) && self.offer(packet).0.is_ok()
    }

    fn hears(&mut self, sender: &mut Self) -> bool {
        self.takes(&sender.data(self), sender)
    }
}

fn pair() -> (Agent, Agent) {
    (Agent::new(1, 4, 0, 0), Agent::new(2, 4, 0, 0))
}

#[test]
fn only_a_lost_packet_counts_as_a_gap_and_no_handshake_does() {
    let (mut one, mut other) = pair();
    let sees_gap = |receiver: &mut Agent, sender: &mut Agent| {
        let packet = sender.data(receiver);
        assert!(receiver.takes(&packet, sender));
        receiver.peers.measure(&packet.header, receiver.now).follows_gap
    };
    // Each pause ends both sessions.
    for pause in [0, 0, 3, 0, 0, 5, 3, 0] {
        (one.now, other.now) = (one.now + pause * SECOND, other.now + pause * SECOND);
        assert!(!sees_gap(&mut one, &mut other) && !sees_gap(&mut other, &mut one));
    }
    other.data(&one);
    assert!(sees_gap(&mut one, &mut other) && !sees_gap(&mut one, &mut other));
}

#[test]
fn a_control_packet_may_overtake_any_number_of_data_packets() {
    let (mut sender, mut receiver) = pair();
    let data: Vec<_> = (0..200).map(|_| sender.data(&receiver)).collect();
    let probe = sender.seal(receiver.id, Header { kind: Kind::Probe, ..Header::default() }.into());
    assert!(receiver.takes(&probe, &mut sender) && !receiver.takes(&probe, &mut sender));
    assert!(data.iter().all(|packet| receiver.offer(packet).0.is_ok()));
}

#[test]
fn a_sender_that_starts_too_low_loses_one_packet_and_goes_on_above() {
    for earlier in [1 << 44, (1 << 59) - (1 << 20)] {
        let (mut sender, mut receiver) = (Agent::new(1, 4, earlier, 0), pair().1);
        let old = sender.data(&receiver);
        assert!(receiver.takes(&old, &mut sender));
        sender = Agent::new(1, 4, 0, 1);
        assert!(!receiver.hears(&mut sender));
        let next = sender.data(&receiver);
        assert!(receiver.takes(&next, &mut sender) && !receiver.takes(&old, &mut sender));
        assert!(sequence_lead(next.header.sequence, old.header.sequence) > 0);
    }
}

#[test]
fn a_sender_that_has_rebooted_loses_no_packet_however_many_it_had_sent() {
    for (before, after) in (1..6).flat_map(|before| (1..9).map(move |after| (before, after))) {
        let (mut sender, mut receiver) = pair();
        assert!((0..before).all(|_| receiver.hears(&mut sender)));
        sender = Agent::new(1, 4, 1 << 40, 1);
        let first = Vec::from_iter((0..after).map(|_| sender.data(&receiver)));
        assert!(first.iter().all(|it| receiver.takes(it, &mut sender)), "{before} {after}");
        assert!(!first.iter().any(|it| receiver.takes(it, &mut sender)));
    }
}

#[test]
fn a_reboot_costs_a_packet_only_to_a_sender_that_has_just_spoken() {
    for (silence, is_first_taken) in [(SECOND, false), (3 * SECOND, true)] {
        let (mut sender, mut receiver) = pair();
        assert!(receiver.hears(&mut sender));
        (receiver, sender.now) = (Agent::new(2, 4, 0, 1), sender.now + silence);
        assert_eq!(
            [receiver.hears(&mut sender), receiver.hears(&mut sender)],
            [is_first_taken, true]
        );
    }
}

#[test]
fn a_handshake_ends_the_echo_of_a_clock_from_before_a_reboot_and_of_no_other() {
    for has_rebooted in [false, true] {
        let (mut one, mut other) = pair();
        (one.now, other.now) = (70 * SECOND, 70 * SECOND);
        let timestamps = other.peers.timestamps(one.id, other.now);
        let first =
            Header { kind: Kind::Timestamp, sender: other.id, timestamps, ..<_>::default() };
        one.peers.measure(&first, one.now);
        let timestamps = one.peers.timestamps(other.id, one.now);
        other.peers.measure(&Header { sender: one.id, timestamps, ..first }, other.now);
        (one.now, other.now) = (75 * SECOND, 75 * SECOND);
        if has_rebooted {
            one = Agent::new(1, 4, 0, 1);
        }
        // Its first timestamp is lost, but a control packet gets through.
        one.peers.timestamps(other.id, one.now);
        assert!(other.hears(&mut one));
        (one.now, other.now) = (one.now + 200 * SECOND, other.now + 200 * SECOND);
        let timestamps = other.peers.timestamps(one.id, other.now);
        let sample = one.peers.measure(&Header { timestamps, ..first }, one.now);
        assert_eq!(sample.round_trip.is_none(), has_rebooted, "{sample:?}");
    }
}

impl Agent {
    /// Starts again on `table`, and gives the one that it had.
    fn restart_on(&mut self, table: Peers) -> Peers {
        self.now += SECOND / 100;
        let table = table.started_at(self.now).with_seed(self.now.as_nanos() as u64);
        std::mem::replace(&mut self.peers, table)
    }

    fn restart(&mut self) {
        let table = self.restart_on(Peers::in_memory(1, 0));
        self.restart_on(table);
    }
}

#[test]
fn a_restart_costs_no_later_packet_and_repeats_none() {
    let (mut sender, mut receiver) = pair();
    receiver.restart();
    sender.now = receiver.now;
    for _ in 0..4 {
        let taken = sender.data(&receiver);
        assert!(receiver.takes(&taken, &mut sender));
        receiver.restart();
        let waiting = [0; 4].map(|_| {
            receiver.now += SECOND / 100;
            sender.now = receiver.now;
            sender.data(&receiver)
        });
        assert!(waiting.iter().all(|packet| receiver.takes(packet, &mut sender)));
        assert!(!receiver.takes(&taken, &mut sender));
    }
}

#[test]
fn a_table_that_is_rolled_back_in_place_takes_nothing_twice_whatever_the_senders_clock_does() {
    // In thousandths of the true rate, before the recorded packets and after them.
    for rates in [[1_000, 1_000], [1_000, 0], [0, 1_000], [1_010, 1_010], [990, 990]] {
        let (mut sender, mut receiver) = pair();
        receiver.restart();
        let wait = |sender: &mut Agent, receiver: &mut Agent, ms: u32, rate: u32| {
            sender.now += SECOND * ms * rate / 1_000_000;
            receiver.now += SECOND * ms / 1_000;
        };
        for _ in 0..100 {
            // A clock that stands still makes a packet seem late, until the next answer.
            assert!(receiver.hears(&mut sender) || rates[0] == 0 && receiver.hears(&mut sender));
            wait(&mut sender, &mut receiver, 1_000, rates[0]);
        }
        let copy = receiver.peers.copy();
        let recorded = [0; 3].map(|_| {
            wait(&mut sender, &mut receiver, 5, rates[0]);
            let packet = sender.data(&receiver);
            assert!(receiver.takes(&packet, &mut sender));
            packet
        });
        receiver.restart_on(copy);
        sender.now += SECOND * rates[1] / 100_000;
        wait(&mut sender, &mut receiver, 500, rates[1]);
        assert!(!recorded.iter().any(|packet| receiver.takes(packet, &mut sender)), "{rates:?}");
        assert!(receiver.hears(&mut sender));
    }
}

#[test]
fn a_table_that_is_rolled_back_takes_nothing_twice_although_the_senders_clock_leaps_and_stops() {
    let is_taken_twice = [(5, 500), (600, 500), (1_500, 0), (100, 0)].map(|(leap, stop)| {
        let (mut sender, mut receiver) = pair();
        receiver.restart();
        assert!(receiver.hears(&mut sender));
        let copy = receiver.peers.copy();
        sender.now += SECOND * leap / 1_000;
        let recorded = sender.data(&receiver);
        assert!(receiver.takes(&recorded, &mut sender));
        receiver.restart_on(copy);
        receiver.now += SECOND * stop / 1_000;
        receiver.takes(&recorded, &mut sender)
    });
    meshgate_testkit::expect_failure("session-table-rolled-back-in-memory", || {
        assert_eq!(is_taken_twice, [false; 4])
    });
}

#[test]
fn a_table_that_was_put_aside_takes_nothing_that_another_took_meanwhile() {
    for is_challenge_replayed in [false, true] {
        let (mut sender, mut receiver) = pair();
        let first = sender.data(&receiver);
        let challenge = receiver.offer(&first).1.unwrap();
        assert!(receiver.takes(&first, &mut sender));
        let aside = receiver.restart_on(Peers::in_memory(4, 0));
        receiver.hears(&mut sender);
        if is_challenge_replayed {
            _ = sender.offer(&challenge);
        }
        let recorded = sender.data(&receiver);
        assert!(receiver.takes(&recorded, &mut sender));
        receiver.restart_on(aside);
        assert!(!receiver.takes(&recorded, &mut sender) && receiver.hears(&mut sender));
    }
}

#[test]
fn an_answer_that_is_lost_costs_no_packet() {
    let (mut sender, mut receiver) = pair();
    let first = sender.data(&receiver);
    _ = sender.offer(&receiver.offer(&first).1.unwrap());
    assert!(receiver.hears(&mut sender) && receiver.takes(&first, &mut sender));
}

#[test]
fn a_burst_of_first_packets_gets_two_challenges_and_one_answer_lets_all_in() {
    let (mut sender, mut receiver) = pair();
    let burst = Vec::from_iter((0..300).map(|_| sender.data(&receiver)));
    let challenges = Vec::from_iter(burst.iter().filter_map(|it| receiver.offer(it).1));
    assert_eq!(challenges.len(), 2);
    _ = receiver.offer(&sender.offer(&challenges[0]).1.unwrap());
    assert!(burst.iter().all(|it| receiver.offer(it).0.is_ok()));
}

#[test]
fn two_packets_prove_both_directions() {
    let (mut client, mut server) = pair();
    for _ in 0..3 {
        let request = client.data(&server);
        let challenge = server.offer(&request).1.unwrap();
        let answer = client.offer(&challenge).1.unwrap();
        assert!(server.offer(&answer).1.is_none(), "a third packet");
        let response = server.data(&client);
        assert!(server.offer(&request).0.is_ok() && client.offer(&response).0.is_ok());
        (client.now, server.now) = (client.now + 5 * SECOND, server.now + 5 * SECOND);
    }
}

/// Two agents that have each met many others, and have just exchanged a packet.
fn pair_among_many() -> (Agent, Agent) {
    let [mut client, mut server] = [1, 2].map(|id| Agent::new(id, 256, 0, 0));
    [&mut client, &mut server].into_iter().for_each(Agent::restart);
    for mut other in (3..100).map(|id| Agent::new(id, 4, 0, 0)) {
        assert!(other.hears(&mut client) && other.hears(&mut server));
    }
    assert!(server.hears(&mut client) && client.hears(&mut server));
    (client, server)
}

impl Agent {
    /// Gets a timestamp that `sender` sends now, after `delay`.
    fn gets_timestamp(&mut self, sender: &mut Self, delay: Duration) {
        let timestamps = sender.peers.timestamps(self.id, sender.now);
        let header =
            Header { kind: Kind::Timestamp, sender: sender.id, timestamps, ..<_>::default() };
        (self.now, sender.now) = (self.now + delay, sender.now + delay);
        self.peers.measure(&header, self.now);
    }

    /// Each of the two gets a quick timestamp from the other.
    fn compare_clocks(&mut self, other: &mut Self) {
        for _ in 0..2 {
            self.gets_timestamp(other, Duration::ZERO);
            other.gets_timestamp(self, Duration::ZERO);
        }
    }
}

/// One packet and its answer leave the server without a timestamp that it could echo for long.
#[test]
fn among_many_peers_a_packet_after_a_pause_is_not_taken_seconds_late() {
    for has_compared in [false, true] {
        let (mut client, mut server) = pair_among_many();
        server.gets_timestamp(&mut client, Duration::ZERO);
        client.gets_timestamp(&mut server, Duration::ZERO);
        if has_compared {
            client.compare_clocks(&mut server);
        }
        (client.now, server.now) = (client.now + 5 * SECOND, server.now + 5 * SECOND);
        let packet = server.data(&client);
        client.gets_timestamp(&mut server, 10 * SECOND);
        assert!(!client.takes(&packet, &mut server), "{has_compared}");
    }
}

/// The first has no echo, and the second's has wrapped.
#[test]
fn a_packet_of_a_one_way_stream_is_not_taken_seconds_or_minutes_late() {
    for (has_compared, delay) in [(false, 10 * SECOND), (true, 132 * SECOND)] {
        let (mut client, mut server) = pair_among_many();
        if has_compared {
            client.compare_clocks(&mut server);
        }
        let packet = server.data(&client);
        client.gets_timestamp(&mut server, delay);
        let is_taken = client.takes(&packet, &mut server);
        assert!(!client.takes(&packet, &mut server), "never twice");
        assert!(!is_taken, "{has_compared}");
    }
}

#[test]
fn a_session_that_its_peer_has_kept_alive_for_71_minutes_lets_no_recording_in() {
    let (mut sender, mut receiver) = pair_among_many();
    let copy = receiver.peers.copy();
    (sender.now, receiver.now) = (sender.now + SECOND, receiver.now + SECOND);
    let recorded = sender.data(&receiver);
    assert!(receiver.takes(&recorded, &mut sender));
    for _ in 0..2_147 {
        (sender.now, receiver.now) = (sender.now + 2 * SECOND, receiver.now + 2 * SECOND);
        sender.compare_clocks(&mut receiver);
        assert!(sender.hears(&mut receiver));
    }
    receiver.restart_on(copy);
    receiver.now += 2 * SECOND;
    sender.now = receiver.now;
    assert!(!receiver.takes(&recorded, &mut sender) && receiver.hears(&mut sender));
}

#[test]
fn among_many_peers_one_that_reboots_within_half_a_minute_loses_one_packet_of_a_one_way_stream() {
    for (down_s, floor) in (0..30).flat_map(|it| [(it, 0), (it, 1 << 50)]) {
        let (mut sender, mut receiver) = pair_among_many();
        sender.compare_clocks(&mut receiver);
        let recorded = sender.data(&receiver);
        assert!(receiver.takes(&recorded, &mut sender));
        (sender.now, receiver) = (sender.now + down_s * SECOND, Agent::new(2, 4, floor, 1));
        receiver.hears(&mut sender);
        assert!(receiver.hears(&mut sender) && !receiver.takes(&recorded, &mut sender));
    }
}

#[test]
fn among_many_peers_a_session_outlasts_a_pause_but_not_a_reboot_of_half_a_minute() {
    let (mut client, mut server) = pair_among_many();
    client.compare_clocks(&mut server);
    for _ in 0..5 {
        (client.now, server.now) = (client.now + 29 * SECOND, server.now + 29 * SECOND);
        let (request, response) = (client.data(&server), server.data(&client));
        assert!(server.offer(&request).0.is_ok() && client.offer(&response).0.is_ok());
    }
    // What is sent to a peer that is down does not prolong it.
    client.now += 25 * SECOND;
    client.data(&server);
    (client.now, server) = (client.now + 5 * SECOND, Agent::new(2, 4, 0, 1));
    assert!(server.hears(&mut client));
}

#[test]
fn an_offer_that_is_lost_costs_no_packet_and_one_that_was_recorded_opens_nothing() {
    let (mut client, mut server) = pair();
    let request = client.data(&server);
    let challenge = server.offer(&request).1.unwrap();
    let other_way = server.data(&client);
    assert!(client.takes(&other_way, &mut server));
    client = Agent::new(1, 4, 0, 1);
    client.data(&server);
    _ = client.offer(&challenge);
    assert!(!client.takes(&other_way, &mut server));
}

/// Agents reboot with clocks that start again, restart on either of two tables, fall silent, and evict each other from tables that are
/// too small. Any packet that was ever sent may come at any time.
#[test]
fn no_packet_is_taken_twice_and_no_nonce_is_used_twice() {
    for seed in 0..400 {
        // The later seeds have dates. With those, clocks must run if a table may be old.
        let has_dates = seed >= 200;
        let mut random = SplitMix::new(seed);
        let mut below = |limit: usize| random.next_u64() as usize % limit;
        let slots = 1 + seed as usize % 3;
        let mut agents = [1, 2, 3].map(|id| Agent::new(id, slots, 0, 0));
        let (mut recorded, mut taken) = (Vec::<(usize, Packet)>::new(), BTreeSet::new());
        let mut aside = [0; 3].map(|_| Some(Peers::in_memory(slots, 0)));
        for step in 1..2_000 {
            let (at, other) = (below(3), 1 + below(2));
            if has_dates && step % 8 == 0 {
                agents[at].confirm(step);
            }
            if has_dates && seed % 2 == 1 {
                let latest = agents.iter().map(|it| it.now).max().unwrap();
                agents.iter_mut().for_each(|it| it.now = latest + SECOND / 200);
            }
            match below(100) {
                0 => {
                    agents[at] = Agent::new(at as u64 + 1, slots, below(2_000) as u64, step);
                    aside[at] = Some(Peers::in_memory(slots, 0));
                }
                99 if seed % 2 == 1 => {
                    aside[at] = aside[at].take().map(|table| agents[at].restart_on(table));
                    let table = std::mem::replace(&mut agents[at].peers, Peers::in_memory(1, 0));
                    agents[at].peers = table.with_seed(step << 32);
                }
                1 => {
                    let peers = std::mem::replace(&mut agents[at].peers, Peers::in_memory(1, 0));
                    agents[at].peers = peers.with_seed(step << 32);
                }
                2 => agents[at].now += SECOND,
                3..25 => {
                    let to = (at + other) % 3;
                    let header =
                        Header { kind: [Kind::Data, Kind::State][below(2)], ..Header::default() };
                    recorded.push((to, agents[at].seal(HostId(to as u64 + 1), header.into())));
                }
                _ if recorded.is_empty() => {}
                _ => {
                    let back = below([3, 20, 2_000][at].min(recorded.len()));
                    let index = recorded.len() - 1 - back;
                    let (to, packet) = recorded[index].clone();
                    let (verdict, reply) = agents[to].offer(&packet);
                    if verdict.is_ok() && matches!(packet.header.kind, Kind::Data | Kind::State) {
                        assert!(taken.insert(index), "seed {seed}, step {step}");
                    }
                    recorded.extend(reply.map(|it| (packet.header.sender.0 as usize - 1, it)));
                }
            }
        }
        let nonces =
            recorded.iter().map(|(to, it)| (to, it.header.sender, it.salt, it.header.sequence));
        assert_eq!(BTreeSet::from_iter(nonces).len(), recorded.len(), "seed {seed}");
        assert!(slots == 1 || taken.len() > 10, "seed {seed} took only {}", taken.len());
    }
}

/// How many of 4,000 hosts a gateway must challenge again, after it has heard `newcomers`.
fn sessions_lost_to(newcomers: impl Iterator<Item = Agent>) -> usize {
    let mut gateway = Agent::new(1, 16_384, 0, 0);
    let mut hosts: Vec<_> = (4..4_004).map(|id| Agent::new(id, 1, 0, 0)).collect();
    assert!(hosts.iter_mut().all(|host| gateway.hears(host)));
    newcomers.for_each(|mut agent| assert!(gateway.hears(&mut agent)));
    let packets: Vec<_> = hosts.iter_mut().map(|host| host.data(&gateway)).collect();
    packets.iter().filter(|packet| gateway.offer(packet).0.is_err()).count()
}

#[test]
fn a_host_that_is_enrolled_after_a_restore_takes_no_other_hosts_window() {
    let epochs = 526_000..526_200_u64;
    assert_eq!(sessions_lost_to(epochs.map(|epoch| Agent::new(epoch << 40 | 1, 1, 0, 0))), 0);
}
