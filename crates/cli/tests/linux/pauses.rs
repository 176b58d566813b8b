//! Agents that are paused at any moment, and what a test may put down to that.

use std::{
    net::{Ipv4Addr, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

use meshgate_model::SplitMix;
use meshgate_testkit::Receive;

use crate::{
    cloud::{AGENTS, Cloud, SERVER},
    eventually,
    losses::{Losses, next_datagram, timed},
    namespace::Namespace,
    stalls::{MAX_AGE, MAX_WAIT, Stalls, pause, resume},
    tenant::{OPEN_PORT, Tenant},
};

#[test]
fn an_idle_agent_is_not_taken_for_a_stalled_one() {
    let Some(cloud) = Cloud::start() else { return };
    let stalls = Stalls::watch();
    AGENTS.iter().for_each(|agent| stalls.add(cloud.pid(agent)));
    let mut suspects = Vec::from_iter(0..AGENTS.len());
    eventually("each has had a moment without a stall", || {
        let moment = timed(|| ());
        // A stall is noted only when it is over.
        sleep(3 * MAX_AGE);
        suspects.retain(|&agent| stalls.any_during(agent, &moment));
        suspects.is_empty()
    });
}

#[test]
fn a_stall_excuses_only_the_packet_that_met_it() {
    let Some(cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    guest.ping(SERVER, "");
    let client = guest.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap());
    let server = cloud.internet.inside(|| UdpSocket::bind((SERVER, OPEN_PORT)).unwrap());
    let send = || _ = client.send_to(b"?", (SERVER, OPEN_PORT)).unwrap();
    let before = timed(|| ());
    sleep(4 * MAX_WAIT);
    let mut losses = Losses::from_now(&cloud);
    pause(cloud.pid("host-0"));
    sleep(2 * MAX_WAIT);
    let during = [timed(send)];
    sleep(MAX_AGE + MAX_WAIT);
    resume(cloud.pid("host-0"));
    assert_eq!(next_datagram(&server), None);
    assert!(!losses.are_excused(&[before]));
    eventually("the loss is excused", || losses.are_excused(&during));
    assert!(!losses.are_excused(&during), "one drop has excused two losses");
}

#[test]
fn a_short_stall_of_an_agent_with_a_light_load_loses_nothing() {
    let Some(cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    guest.ping(SERVER, "");
    let server = cloud.internet.inside(|| UdpSocket::bind((SERVER, OPEN_PORT)).unwrap());
    for _ in 0..10 {
        let client = guest.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap());
        pause(cloud.pid("host-0"));
        let sent = timed(|| _ = client.send_to(b"?", (SERVER, OPEN_PORT)).unwrap());
        sleep(2 * MAX_WAIT);
        resume(cloud.pid("host-0"));
        // A busy machine may have made the stall a long one. It is over once the agent answers.
        cloud.counters("host-0").unwrap();
        let was_short = sent.start.elapsed() < MAX_AGE / 2;
        assert!(next_datagram(&server).is_some() || !was_short);
    }
}

/// No pause lasts a second, and the agent runs too briefly between them to empty the TAP.
#[test]
fn short_pauses_add_up_for_the_frames_that_wait_through_them() {
    /// What the agent may have decided on in time and not yet written: nine batches, and a little.
    const ON_THEIR_WAY: usize = 300;
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [from, to] = ["10.1.0.10", "10.1.0.11"].map(|it| tenant.boot(&cloud, it, "host-0"));
    let sender = from.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap());
    let receiver = to.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, OPEN_PORT)).unwrap());
    receiver.set_nonblocking(true).unwrap();
    rustix::net::sockopt::set_socket_recv_buffer_size_force(&receiver, 8 << 20).unwrap();
    let send = |bytes: &[u8]| sender.send_to(bytes, (to.address(), OPEN_PORT)).is_ok();
    let arrivals = |round| {
        let mut first = [0];
        let all = std::iter::from_fn(|| receiver.receive(&mut first).ok().map(|_| first[0]));
        all.filter(|&it| it == round).count()
    };
    let agent = cloud.pid("host-0");
    for round in 1..=10 {
        eventually("a fresh datagram arrives", || arrivals(0) > 0 || !send(&[0]));
        pause(agent);
        // Each is longer than the last, so that no two are written as one.
        (1..=900).for_each(|length| _ = send(&vec![round; length]));
        for _ in 0..2 {
            sleep(MAX_AGE * 3 / 5);
            arrivals(round);
            resume(agent);
            let end = Instant::now() + MAX_WAIT / 20;
            while receiver.receive(&mut [0]).is_err() && Instant::now() < end {}
            pause(agent);
        }
        arrivals(round);
        resume(agent);
        sleep(MAX_WAIT);
        let late = arrivals(round);
        assert!(late <= ON_THEIR_WAY, "{late} came after two pauses");
    }
}

/// Sends bursts to `to` for as long as the count lives, which is of the datagrams that arrive.
fn stream(from: &Namespace, to: Ipv4Addr, at: &Namespace) -> Arc<AtomicU64> {
    let sender = from.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap());
    let receiver = at.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, OPEN_PORT)).unwrap());
    receiver.set_nonblocking(true).unwrap();
    let count = Arc::<AtomicU64>::default();
    let shared = Arc::downgrade(&count);
    thread::spawn(move || {
        while let Some(count) = shared.upgrade() {
            (0..20).for_each(|_| _ = sender.send_to(&[0; 1_000], (to, OPEN_PORT)));
            sleep(Duration::from_millis(10));
            while receiver.receive(&mut [0]).is_ok() {
                count.fetch_add(1, Relaxed);
            }
        }
    });
    count
}

/// Packets cross every agent. One is paused, and every `kill_gap` pauses another dies within 3 ms of that.
fn all_go_on_after(pauses: u64, kill_gap: u64) {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guests = [0, 1, 2].map(|n| tenant.boot(&cloud, &format!("10.1.0.1{n}"), AGENTS[n]));
    let floating = tenant.floating_ip(&cloud, &guests[0]);
    let streams = [
        stream(&cloud.internet, floating, &guests[0]),
        stream(&guests[0], guests[1].address(), &guests[1]),
        stream(&guests[1], guests[2].address(), &guests[2]),
        stream(&guests[2], SERVER, &cloud.internet),
    ];
    let mut random = SplitMix::new(pauses);
    let mut below = |limit: u64| random.next_u64() % limit;
    for nth in 0..pauses {
        let paused = below(AGENTS.len() as u64) as usize;
        // A host, since a gateway's device would go with it.
        let killed = Some(below(3) as usize).filter(|&it| it != paused && nth % kill_gap == 0);
        sleep(Duration::from_micros(below(10_000)));
        pause(cloud.pid(AGENTS[paused]));
        if let Some(killed) = killed {
            sleep(Duration::from_micros(below(3_000)));
            cloud.kill(AGENTS[killed]);
            cloud.restart(AGENTS[killed]);
        }
        // Most are short. A few fill the queues, or outlast the relay's patience.
        let longest = [(200, 4_000_000), (20, 400_000), (1, 20_000)];
        let (_, longest) = longest.into_iter().find(|(gap, _)| (nth + 1) % gap == 0).unwrap();
        sleep(Duration::from_micros(below(longest)));
        resume(cloud.pid(AGENTS[paused]));
        for stream in &streams {
            stream.store(0, Relaxed);
        }
        eventually(&format!("packets flow after pause {nth}, of {}", AGENTS[paused]), || {
            streams.iter().all(|it| it.load(Relaxed) > 20)
                && cloud.counters(AGENTS[paused]).is_some()
        });
    }
    tenant.port(&cloud, "10.2.0.10", "host-0");
}

#[test]
fn agents_go_on_after_pauses_at_any_moment() {
    all_go_on_after(40, 10);
}

#[test]
#[ignore = "takes seven minutes"]
fn agents_go_on_after_thousands_of_pauses() {
    all_go_on_after(6_000, 5);
}
