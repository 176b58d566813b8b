//! When a server replaces a load balancer's proxies.

use meshgate_model::Formats;
use meshgate_wire::{
    operator::HostChange,
    stream::{Devices, Progress},
};
use meshgate_writer::{Chore, RequestContext, Work, refused_chores};
use serde_json::{Value, json};

use crate::rig::*;

const HOSTS: [&str; 2] = ["host-0", "host-1"];

/// Both hosts take two proxies, and run them.
fn marked() -> Rig {
    let mut rig = Rig::new("198.18.0.0/24");
    let change = HostChange {
        names: HOSTS.map(String::from).into(),
        proxies: Some(2),
        ..Default::default()
    };
    assert_eq!(rig.run(0, plain(Work::ChangeHosts(change))).response.status, 204);
    HOSTS.into_iter().for_each(|host| report(&mut rig, host, true));
    rig
}

fn report(rig: &mut Rig, host: &str, is_present: bool) {
    let (host, mut list) = (rig.agent(host), Devices::default());
    list.proxies = Some([].into());
    let (presence, devices, format) =
        (vec![(host, is_present)], vec![(host, list)], Formats::SUPPORTED.newest);
    let progress =
        Progress { revision: rig.store.revision, presence, devices, format, ..Default::default() };
    rig.servers[0].cache.on_progress(0, &progress, rig.now);
}

/// Returns the status of the request.
fn create(rig: &mut Rig, project: &str) -> u16 {
    let (network, _) = rig.routed_network(project);
    let listener = json!({"protocol": "HTTP", "protocol_port": 80, "insert_headers": {"X-Forwarded-For": "true"}});
    let body = json!({"loadbalancer": {"vip_network_id": network, "listeners": [listener]}});
    let number = rig.submit(0, write(project, "POST", "lbaas/loadbalancers", body, None));
    // A refusal for lack of room waits in case a host comes.
    loop {
        let steps = rig.poll(0);
        rig.execute(0, steps);
        if let Some(answer) = rig.answer(number) {
            return answer.response.status;
        }
        rig.pass(50);
    }
}

/// With a relay that goes on reporting, and a round of upkeep each second. Returns each host's load.
fn loads(rig: &mut Rig, seconds: u32) -> Vec<u32> {
    for _ in 0..seconds {
        rig.pass(1_000);
        let progress = Progress {
            revision: rig.store.revision,
            format: Formats::SUPPORTED.newest,
            ..Default::default()
        };
        rig.servers[0].cache.on_progress(0, &progress, rig.now);
        for write in rig.servers[0].cache.proxy_upkeep(0) {
            rig.run(0, write);
        }
    }
    rig.feed(0);
    rig.servers[0].cache.view().proxy_hosts(None).iter().map(|it| it.load).collect()
}

#[test]
fn a_host_keeps_its_proxy_through_a_restart_but_not_through_ten_seconds_of_silence() {
    let mut rig = marked();
    assert_eq!(create(&mut rig, "alice"), 201);
    for _ in 0..2 {
        report(&mut rig, HOSTS[1], false);
        assert_eq!(loads(&mut rig, 8), [1, 1]);
        report(&mut rig, HOSTS[1], true);
        assert_eq!(loads(&mut rig, 1), [1, 1]);
    }
    report(&mut rig, HOSTS[1], false);
    assert_eq!(loads(&mut rig, 12), [1, 0]);
    report(&mut rig, HOSTS[1], true);
    assert_eq!(loads(&mut rig, 1), [1, 1]);
}

#[test]
fn after_all_hosts_were_unheard_each_gets_its_time_to_come_back() {
    let mut rig = marked();
    assert_eq!(create(&mut rig, "alice"), 201);
    HOSTS.into_iter().for_each(|host| report(&mut rig, host, false));
    assert_eq!(loads(&mut rig, 60), [1, 1]);
    report(&mut rig, HOSTS[0], true);
    assert_eq!(loads(&mut rig, 5), [1, 1]);
}

#[test]
fn a_hosts_count_holds_for_all_projects_and_after_a_servers_restart() {
    let mut rig = marked();
    assert_eq!([create(&mut rig, "alice"), create(&mut rig, "bob")], [201; 2]);
    rig.servers[0] = rig.boot(0);
    HOSTS.into_iter().for_each(|host| report(&mut rig, host, true));
    assert_eq!((create(&mut rig, "carol"), loads(&mut rig, 0)), (503, vec![2, 2]));
}

#[test]
fn an_import_brings_policies_takes_a_proxys_address_and_can_delete_it_all() {
    let mut rig = marked();
    let id = |n: u8| format!("00000000-0000-4000-8000-0000000000{n:02}");
    let put = |kind, n, mut attributes: Value| {
        attributes["id"] = json!(id(n));
        json!({"put": {"kind": kind, "attributes": attributes}})
    };
    let port = |n, address| {
        put(
            "ports",
            n,
            json!({"network_id": id(1), "fixed_ips": [{"subnet_id": id(2), "ip_address": address}]}),
        )
    };
    let run = |rig: &mut Rig, steps| {
        let response = rig.run(0, import("alice", "alice", steps)).response;
        assert!(response.is_success(), "{}", String::from_utf8_lossy(&response.body));
    };
    let steps = json!([
        put("networks", 1, json!({})),
        put("subnets", 2, json!({"network_id": id(1), "cidr": "10.0.0.0/24", "ip_version": 4})),
        port(3, "10.0.0.2"),
        put("loadbalancers", 4, json!({"vip_port_id": id(3)})),
        put(
            "listeners",
            5,
            json!({"loadbalancer_id": id(4), "protocol": "HTTP", "protocol_port": 80})
        ),
        put("l7policies", 6, json!({"listener_id": id(5), "action": "REJECT"})),
        put(
            "rules",
            7,
            json!({"l7policy_id": id(6), "type": "PATH", "compare_type": "EQUAL_TO", "value": "/"})
        ),
    ]);
    run(&mut rig, steps);
    assert_eq!(loads(&mut rig, 0), [1, 1]);
    run(&mut rig, json!([port(8, "10.0.0.3"), port(9, "10.0.0.4")]));
    assert_eq!(loads(&mut rig, 1), [1, 1]);
    run(&mut rig, json!([7, 6, 5, 4].map(|n| json!({"delete": id(n)}))));
    assert_eq!(loads(&mut rig, 0), [0, 0]);
}

#[test]
fn writes_that_the_feed_has_yet_to_bring_count_against_a_hosts_capacity() {
    let mut rig = marked();
    let (network, _) = rig.routed_network("red");
    let listener = json!({"protocol": "HTTP", "protocol_port": 80, "insert_headers": {"X-Forwarded-For": "true"}});
    let body = json!({"loadbalancer": {"vip_network_id": network, "listeners": [listener]}});
    rig.call("admin", "PUT", "quotas/red", json!({"quota": {"load_balancer": 4}}));
    rig.feed(0);
    for _ in 0..4 {
        rig.submit(0, write("red", "POST", "lbaas/loadbalancers", body.clone(), None));
        for _ in 0..3 {
            let steps = rig.poll(0);
            rig.execute(0, steps);
        }
    }
    assert_eq!(loads(&mut rig, 0), [2, 2]);
}

#[test]
fn a_host_that_is_taken_out_is_listed_and_so_is_a_proxy_that_cannot_be_added() {
    let mut rig = marked();
    let mark = |rig: &mut Rig, proxies| {
        let change = HostChange { names: vec![HOSTS[1].into()], proxies, ..Default::default() };
        rig.run(0, plain(Work::ChangeHosts(change)));
        rig.feed(0);
    };
    assert_eq!(create(&mut rig, "red"), 201);
    mark(&mut rig, Some(0));
    let unmarked = rig.servers[0].cache.view().unmarked_proxy_hosts();
    assert_eq!(Vec::from_iter(unmarked.map(|it| (it.1.name.as_str(), it.2))), [(HOSTS[1], 1)]);

    assert_eq!(create(&mut rig, "green"), 201);
    rig.call("admin", "PUT", "quotas/green", json!({"quota": {"port": 1}}));
    mark(&mut rig, Some(2));
    let Server { cache, settings, random, .. } = &rig.servers[0];
    let context =
        RequestContext { view: cache.view(), settings, random, unix_seconds: 0, base_url: "" };
    let [(Chore::Proxy, _, refusal)] = &refused_chores(context)[..] else { panic!() };
    assert!(refusal.message.contains("['port']"), "{refusal}");
}
