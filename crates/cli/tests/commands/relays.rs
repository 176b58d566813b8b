//! A relay that works for its agents, and not for the API servers.

use std::process::Command;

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
