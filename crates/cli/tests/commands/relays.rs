//! How agents leave a relay, and come back to it.

use std::io::Read;
use std::process::Command;

use meshgate_sync::follow::Follower;
use meshgate_wire::stream::{FromAgent, MAX_DOWN_BYTES, ToAgent, take_message};

use crate::certificates::{connect, credentials_of, say, stop};
use crate::cloud::{Cloud, Running, eventually};

#[test]
fn hosts_leave_a_relay_that_no_api_server_hears() {
    let cloud = Cloud::up("--hosts 8 --store-replicas 1");
    let listen = |name| cloud.process(name)["addresses"]["listen"].as_str().unwrap().to_owned();
    let (heard, all) = (listen("relay-0"), cloud.flag("api-0", "--relays"));
    // This one takes the place of both, and knows only one relay.
    let words: Vec<String> =
        serde_json::from_value(cloud.process("api-0")["command"].take()).unwrap();
    let mut api = Command::new(&words[0]);
    api.args(words[1..].iter().map(|word| if *word == all { &heard } else { word }));
    cloud.signal("api-1", rustix::process::Signal::STOP);
    cloud.signal("api-0", rustix::process::Signal::KILL);
    eventually("its port is free", || std::net::TcpListener::bind(listen("api-0")).is_ok());
    let _api = Running(api.spawn().unwrap());
    eventually("all have come over", || cloud.run("status").out.contains("8 of 8 hosts connected"));
    cloud.signal("api-1", rustix::process::Signal::CONT);
}

/// Reads messages until one is such.
fn await_message(stream: &mut impl Read, is_awaited: impl Fn(ToAgent) -> bool) {
    let mut bytes = Vec::new();
    loop {
        bytes.push(0);
        stream.read_exact(bytes.last_chunk_mut::<1>().unwrap()).unwrap();
        if let Some((message, _)) = take_message(&bytes, MAX_DOWN_BYTES).unwrap() {
            if is_awaited(message) {
                return;
            }
            bytes.clear();
        }
    }
}

#[test]
fn a_stream_that_stands_by_again_is_not_served_until_its_next_hello() {
    let cloud = Cloud::up("--hosts 1 --store-replicas 1");
    stop(&cloud, "host-0");
    let mut stream = connect(&cloud, &credentials_of(&cloud, "host-0"));
    say(&mut stream, &FromAgent::Relays { addresses: Vec::new() });
    for _ in 0..2 {
        say(&mut stream, &Follower::default().hello());
        await_message(&mut stream, |it| matches!(it, ToAgent::Batch(it) if !it.updates.is_empty()));
        say(&mut stream, &FromAgent::StandBy);
        await_message(&mut stream, |it| it == ToAgent::StandsBy);
        // Longer than between two heartbeats.
        std::thread::sleep(2 * meshgate_sync::timing::HEARTBEAT);
        say(&mut stream, &FromAgent::RollCall { holds: None, raft_term: None });
        await_message(&mut stream, |it| {
            assert!(matches!(it, ToAgent::Present { .. }), "{it:?}");
            true
        });
        say(&mut stream, &Follower::default().hello());
        say(&mut stream, &FromAgent::StandBy);
        await_message(&mut stream, |it| it == ToAgent::StandsBy);
    }
}
