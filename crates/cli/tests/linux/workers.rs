//! Bulk TCP, which passes as bursts, through agents that have several workers.

use std::{
    collections::BTreeMap,
    io::Write,
    net::{Shutdown, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
};

use meshgate_client::Request;
use meshgate_testkit::ReadSome;
use serde_json::{Value, json};

use crate::{
    cloud::{AGENTS, Cloud, SERVER},
    eventually,
    guest::Guest,
    recovery::flag,
    tenant::{Tenant, id},
};

/// No segment's length is a multiple of it, so one in the wrong place shows.
const PERIOD: usize = 251;
const CHUNK: usize = PERIOD * 1_000;

/// A connection that sends as fast as it can, and compares every byte of the echo.
struct Stream {
    socket: TcpStream,
    echoed: Arc<AtomicUsize>,
    is_over: Arc<AtomicBool>,
    threads: [JoinHandle<usize>; 2],
}

impl Stream {
    fn start(socket: TcpStream) -> Self {
        let [mut reader, mut writer] = [(); 2].map(|()| socket.try_clone().unwrap());
        let (echoed, is_over) = (Arc::<AtomicUsize>::default(), Arc::<AtomicBool>::default());
        let (count, must_end) = (echoed.clone(), is_over.clone());
        let pattern = || Vec::from_iter((0..CHUNK + PERIOD).map(|at| (at % PERIOD) as u8));
        let write = move || {
            let pattern = pattern();
            let chunks = (0..).take_while(|_| !must_end.load(Relaxed));
            chunks.map(|_| writer.write_all(&pattern[..CHUNK]).map(|()| CHUNK).unwrap()).sum()
        };
        let read = move || {
            let (pattern, mut bytes) = (pattern(), vec![0; CHUNK]);
            while let length @ 1.. = reader.read_some(&mut bytes).unwrap() {
                let at = count.fetch_add(length, Relaxed);
                assert!(bytes[..length] == pattern[at % PERIOD..][..length], "wrong bytes at {at}");
            }
            count.load(Relaxed)
        };
        Self { socket, echoed, is_over, threads: [thread::spawn(write), thread::spawn(read)] }
    }

    fn goes_on(&self, after: &str) {
        let goal = self.echoed.load(Relaxed) + 8 * CHUNK;
        eventually(&format!("a stream goes on after {after}"), || self.echoed.load(Relaxed) > goal);
    }

    fn finish(self) {
        let [writer, reader] = self.threads;
        let sent = writer.join().unwrap();
        self.socket.shutdown(Shutdown::Write).unwrap();
        assert_eq!(reader.join().unwrap(), sent);
    }
}

fn restart_all(cloud: &mut Cloud, workers: &'static str) {
    for agent in AGENTS {
        cloud.kill(agent);
        cloud.restart_with(agent, |word| if word == "--allow-faults" { workers } else { word });
        let is_healthy = || cloud.counters(agent).is_some_and(|it| it["gauges"]["healthy"] == 1);
        eventually("the agent is back", is_healthy);
    }
}

#[test]
fn streams_keep_every_byte_while_the_number_of_workers_changes_and_a_guest_moves() {
    let Some(mut cloud) = Cloud::start() else { return };
    restart_all(&mut cloud, "--workers=4");
    let (mut streams, mut guests) = (Vec::new(), Vec::new());
    // Two tenants, so that bursts go through the fair queue too.
    for tenant in ["a", "b"].map(|name| Tenant::new(&cloud, name)) {
        let client = tenant.boot(&cloud, "10.1.0.10", "host-0");
        let near = tenant.boot(&cloud, "10.1.0.11", "host-0");
        let far = Guest::new(tenant.port(&cloud, "10.2.0.10", "host-1"));
        far.plug_veth(&cloud);
        far.configure("eth0");
        let callees = [(near.address(), &*near), (far.address(), &*far), (SERVER, &cloud.internet)];
        streams.extend(callees.map(|(address, callee)| client.call(address, callee).0));
        guests.extend([client, near, far]);
    }
    let refused =
        |cloud: &Cloud| AGENTS.map(|it| cloud.drops(it, &["replayed", "forged", "bad_checksum"]));
    let before = refused(&cloud);
    let streams = Vec::from_iter(streams.into_iter().map(Stream::start));
    streams.iter().for_each(|it| it.goes_on("the start"));
    assert_eq!(refused(&cloud), before);
    assert_ne!(
        cloud.counters("host-0").unwrap()["counters"]["underlay_bursts"].as_u64().unwrap(),
        0
    );

    for workers in ["--workers=1", "--workers=4"] {
        restart_all(&mut cloud, workers);
        streams.iter().for_each(|it| it.goes_on(workers));
    }
    let path = format!("/v2.0/ports/{}", id(&guests[0].port));
    cloud.call(Request::put(path, &json!({"port": {"binding:host_id": "host-2"}})));
    let has_moved = || cloud.counters("host-2").unwrap()["gauges"]["devices_attached"] == 1;
    eventually("the guest has moved", has_moved);
    streams.iter().for_each(|it| it.goes_on("a move"));
    streams.iter().for_each(|it| it.is_over.store(true, Relaxed));
    streams.into_iter().for_each(Stream::finish);
}

#[test]
fn agents_that_lose_cores_use_fewer_workers_and_keep_every_byte() {
    let Some(cloud) = Cloud::start_if_installed(&["taskset"]) else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guests = [0, 0, 1, 1].into_iter().zip(10..);
    let guests = Vec::from_iter(
        guests
            .map(|(host, n)| tenant.boot(&cloud, &format!("10.1.0.{n}"), &format!("host-{host}"))),
    );
    let mut streams = Vec::from_iter(guests.iter().map(|it| it.call(SERVER, &cloud.internet).0));
    streams.push(guests[0].call(guests[2].address(), &guests[2]).0);
    let streams = Vec::from_iter(streams.into_iter().map(Stream::start));
    let workers = |agent| cloud.counters(agent).unwrap()["gauges"]["workers"].as_u64().unwrap();
    let cores = cloud.fleet.run("sed -n 's/Cpus_allowed_list:.//p' /proc/self/status");
    let first = cores.split(|it: char| !it.is_ascii_digit()).next().unwrap();
    for (cores, expected) in [(first, 1), (cores.trim(), workers("host-0"))] {
        for agent in AGENTS {
            // Only its main thread's count, and a busy machine could starve the others on one core.
            cloud.fleet.run(&format!("taskset -pc {cores} {}", cloud.pid(agent)));
        }
        eventually("the agents have noticed", || AGENTS.map(workers) == [expected; 5]);
        streams.iter().for_each(|it| it.goes_on(cores));
    }
    streams.iter().for_each(|it| it.is_over.store(true, Relaxed));
    streams.into_iter().for_each(Stream::finish);
}

/// Puts a host with an address of its own in the place of one on the loopback, and returns its name.
fn replace_host(cloud: &mut Cloud, number: u8) -> String {
    let (old, name, address) =
        (format!("host-{number}"), format!("own-{number}"), format!("192.0.2.1{number}"));
    let (cluster, tunnel) = (cloud.dir.path().display().to_string(), format!("{address}:6081"));
    let (program, home) = (env!("CARGO_BIN_EXE_meshgate"), format!("{cluster}/{name}"));
    cloud.fleet.run(&format!(
        "ip address add {address} dev lo
         {program} enrol {name} --tunnel {tunnel} --dir {cluster} --out {home}"
    ));
    let folders = ["credentials", "dir", "runtime-dir"].map(|it| (it, format!("{home}/{it}")));
    let flags = folders.into_iter().chain([("name", name.clone()), ("tunnel", tunnel)]);
    let edits = BTreeMap::from_iter(
        flags.map(|(it, new)| (flag(cloud, &old, &format!("--{it}")), &*new.leak())),
    );
    cloud.kill(&old);
    cloud.restart_with(&old, |word| edits.get(word).copied().unwrap_or(word));
    name
}

#[test]
fn flows_leave_from_several_ports_and_all_packets_go_to_one() {
    let Some(mut cloud) = Cloud::start() else { return };
    let [first, second] = [0, 1].map(|number| replace_host(&mut cloud, number));
    cloud.fleet.run(
        "nft 'table ip t { set from { type inet_service; flags dynamic; }; set to { type inet_service; flags dynamic; }
             chain in { type filter hook input priority 0
                 ip saddr 192.0.2.10 ip daddr 192.0.2.11 add @from { udp sport }
                 ip daddr 192.0.2.10 udp dport 6000-6099 add @to { udp dport }; }; }'",
    );
    let tenant = Tenant::new(&cloud, "a");
    let (client, server) =
        (tenant.boot(&cloud, "10.1.0.10", &first), tenant.boot(&cloud, "10.1.0.11", &second));
    let ports = |set| {
        let listing = cloud.fleet.run(&format!("nft --json list set ip t {set}"));
        serde_json::from_str::<Value>(&listing).unwrap()["nftables"][1]["set"]["elem"].take()
    };
    eventually("every source port has been used", || {
        client.exchange(server.address(), &server);
        client.exchange(SERVER, &cloud.internet);
        ports("from") == Value::from_iter(6081..=6088)
    });
    assert_eq!(ports("to"), json!([6081]));
}
