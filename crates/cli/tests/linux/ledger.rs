//! What the API servers remember: usage, judged by iperf3, and who had an address, judged by the outside.

use std::{
    net::{Ipv4Addr, SocketAddr},
    thread,
    time::{Duration, SystemTime},
};

use meshgate_client::Request;
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    ipv6,
    namespace::Namespace,
    provider::{FAR, Site},
    stalls::{pause, resume},
    tenant::{OPEN_PORT, Tenant, id},
};

/// IPv4, and TCP with timestamps.
const HEADER_BYTES: u64 = 52;

/// What a run the other way adds: its selective acknowledgements have longer headers.
const ACKNOWLEDGEMENTS: [u64; 2] = [0, 28 * 6_500];

/// The least and the most TCP data that can have passed, by iperf3's own counts.
fn iperf(client: &Namespace, address: Ipv4Addr, server: &Namespace) -> [u64; 2] {
    let report = thread::scope(|scope| {
        scope.spawn(|| {
            server.run(&format!("timeout 60 iperf3 --server --one-off --port {OPEN_PORT}"))
        });
        eventually("iperf3 listens", || server.run("ss -ltn").contains(&format!(":{OPEN_PORT}")));
        client.run(&format!(
            "iperf3 --client {address} --port {OPEN_PORT} --bytes 8M --bitrate 200M --json"
        ))
    });
    let end = &serde_json::from_str::<Value>(&report).unwrap()["end"];
    let count = |side: &str, name: &str| end[side][name].as_u64().unwrap();
    // Its control connection carries under 2,000 bytes.
    let beyond = 1_400 * count("sum_sent", "retransmits") + 2_000;
    [count("sum_received", "bytes"), count("sum_sent", "bytes") + beyond]
}

fn ask(cloud: &Cloud, command: &str) -> Value {
    let (_, text) = cloud.meshgate(&format!("{command} --json"));
    serde_json::from_str(&text).unwrap_or_else(|_| panic!("{command}: {text}"))
}

#[track_caller]
fn assert_carried(traffic: &Value, way: &str, runs: &[[u64; 2]]) {
    let [bytes, packets] =
        ["bytes", "packets"].map(|it| traffic[format!("{way}_{it}")].as_u64().unwrap());
    let [least, most] = [0, 1].map(|at| runs.iter().map(|it| it[at]).sum::<u64>());
    let data = bytes - HEADER_BYTES * packets;
    println!("{way}: counted {data}; iperf3 says {least} to {most}");
    assert!((least..=most).contains(&data), "{traffic}");
}

fn boot(cloud: &Cloud, tenant: &Tenant, address: &str, host: &str) -> Guest {
    let guest = Guest::new(tenant.port(cloud, address, host));
    guest.plug_veth(cloud);
    guest.configure("eth0");
    guest
}

#[test]
fn usage_agrees_with_iperf3_through_restarts_a_move_and_a_deletion() {
    let Some(mut cloud) = Cloud::start_if_installed(&["iperf3"]) else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [vm, peer] =
        [0, 1].map(|n| boot(&cloud, &tenant, &format!("10.1.0.1{n}"), &format!("host-{n}")));
    let (port, path) = (id(&vm.port), format!("/v2.0/ports/{}", id(&vm.port)));
    let apart = iperf(&vm, peer.address(), &peer);
    let by_nat = iperf(&vm, SERVER, &cloud.internet);
    assert_carried(
        &ask(&cloud, &format!("usage --port {port}"))["rows"][0]["outside"],
        "sent",
        &[by_nat],
    );

    // No server reads these before the agent is killed.
    let floating = tenant.floating_ip(&cloud, &vm);
    let inbound = iperf(&cloud.internet, floating, &vm);
    cloud.kill("host-0");
    assert_eq!(ask(&cloud, "usage")["silent_hosts"][0], "host-0");
    cloud.kill("api-0");
    ["host-0", "api-0"].iter().for_each(|it| cloud.restart(it));
    eventually("both are back", || cloud.meshgate("status").0 == 0);

    cloud.call(Request::put(&path, &json!({"port": {"binding:host_id": "host-1"}})));
    cloud.settle();
    eventually("the port has moved", || {
        cloud.call(Request::get(&path))["port"]["status"] == "ACTIVE"
    });
    let together = iperf(&vm, peer.address(), &peer);
    let by_floating = iperf(&vm, SERVER, &cloud.internet);
    cloud.call(Request::delete(path));
    cloud.call(Request::delete(format!("/v2.0/ports/{}", id(&peer.port))));
    cloud.settle();

    for server in cloud.manifest["api"].as_array().unwrap() {
        let rows = |flags: String| {
            let mut usage = Value::Null;
            eventually("every host answers", || {
                usage = ask(&cloud, &format!("usage --api {} {flags}", server.as_str().unwrap()));
                usage["silent_hosts"] == json!([])
            });
            usage["rows"].take()
        };
        let own = &rows(format!("--port {port}"))[0];
        assert_eq!(own["project"], vm.port["project_id"]);
        assert_carried(&own["inside"], "sent", &[apart, together]);
        assert_carried(&own["outside"], "sent", &[by_nat, by_floating, ACKNOWLEDGEMENTS]);
        let peers = &rows(format!("--port {}", id(&peer.port)))[0];
        assert_carried(&peers["inside"], "received", &[apart, together]);
        assert_eq!(peers["outside"]["received_packets"], 0);
        let address = &rows(format!("--by address --address {floating}"))[0]["outside"];
        assert_carried(address, "sent", &[by_floating, ACKNOWLEDGEMENTS]);
        assert_carried(address, "received", &[inbound, ACKNOWLEDGEMENTS]);
    }
}

#[test]
fn every_ledger_has_a_hosts_last_counts_after_a_planned_reboot_and_a_retirement() {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    for (n, host) in ["host-0", "host-1"].into_iter().enumerate() {
        let guest = tenant.boot(&cloud, &format!("10.1.0.1{n}"), host);
        guest.ping(SERVER, "");
        cloud.call(Request::delete(format!("/v2.0/ports/{}", id(&guest.port))));
        cloud.operate(["usage", "retire host-1"][n]);
        cloud.kill(host);
    }
    for server in cloud.manifest["api"].as_array().unwrap() {
        let usage = ask(&cloud, &format!("usage --by port --api {}", server.as_str().unwrap()));
        let has_ping = |n: usize| usage["rows"][n]["outside"]["sent_bytes"].as_u64() >= Some(84);
        assert!(has_ping(0) && has_ping(1), "{usage}");
    }
}

#[test]
fn a_retirement_waits_for_a_paused_hosts_counts_or_the_bill_names_that_host() {
    let Some(cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    guest.ping(SERVER, "");
    cloud.call(Request::delete(format!("/v2.0/ports/{}", id(&guest.port))));
    let agent = cloud.pid("host-0");
    pause(agent);
    let going_on = thread::spawn(move || {
        thread::sleep(Duration::from_secs(3));
        resume(agent);
    });
    cloud.operate("retire host-0");
    going_on.join().unwrap();
    pause(cloud.pid("host-1"));
    let (code, text) = cloud.meshgate("retire host-1");
    resume(cloud.pid("host-1"));
    assert!(code == 0 && text.contains("did not answer"), "{text}");
    let usage = ask(&cloud, "usage");
    assert!(usage["rows"][0]["outside"]["sent_bytes"].as_u64() >= Some(84), "{usage}");
    assert!(usage["silent_hosts"].as_array().unwrap().contains(&json!("host-1")), "{usage}");
}

#[test]
fn a_bill_names_the_hosts_whose_counts_a_crash_or_a_forced_retirement_has_lost() {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guests = [0, 1].map(|n| tenant.boot(&cloud, &format!("10.1.0.1{n}"), &format!("host-{n}")));
    let lost = |cloud: &Cloud| {
        let mut usage = Value::Null;
        eventually("every host answers", || {
            usage = ask(cloud, "usage");
            usage["silent_hosts"] == json!([])
        });
        Vec::from_iter(usage["gaps"].as_array().into_iter().flatten().map(|it| it["host"].clone()))
    };
    let maps = std::fs::read_to_string(format!("/proc/{}/maps", cloud.pid("host-0"))).unwrap();
    let table = maps.split_whitespace().find(|it| it.ends_with("meters.table")).unwrap();
    assert!(lost(&cloud).is_empty());
    guests[0].ping(SERVER, "");
    let command = cloud.process("host-0")["command"].as_array().unwrap().clone();
    let words = Vec::from_iter(command.iter().flat_map(|it| it.as_str().unwrap().split('=')));
    let disk = words[words.iter().position(|&it| it == "--dir").unwrap() + 1];
    eventually("the host has saved its counts", || {
        let copies = std::fs::read_dir(disk).unwrap().flatten().map(|it| it.path());
        let mut copies = copies.filter(|it| it.to_string_lossy().ends_with(".outdated.table"));
        copies.any(|it| std::fs::read(it).unwrap() == std::fs::read(table).unwrap())
    });
    for loses_table in [true, false] {
        cloud.kill("host-0");
        if loses_table {
            std::fs::remove_file(table).unwrap();
        }
        cloud.restart("host-0");
        assert_eq!(lost(&cloud), ["host-0"]);
    }
    guests[1].ping(SERVER, "");
    cloud.operate("retire host-1 --force");
    eventually("it is named too", || lost(&cloud) == ["host-0", "host-1"]);
    let rows = ask(&cloud, &format!("usage --port {}", id(&guests[0].port)))["rows"].take();
    assert_eq!(rows[0]["outside"]["sent_bytes"], 84, "the saved counts are billed, and once");
}

#[test]
fn whois_has_grants_that_reach_a_server_together_with_their_ends() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let address = tenant.floating_ip(&cloud, &guest);
    let floating = cloud.call(Request::get("/v2.0/floatingips"))["floatingips"][0].take();
    let server = cloud.manifest["api"][1].as_str().unwrap();
    let holders = || {
        let whois = ask(&cloud, &format!("whois {address} --within 600 --api {server}"));
        whois["holders"].as_array().unwrap().len()
    };
    eventually("it has the first", || holders() == 1);
    pause(cloud.pid("api-1"));
    for port in [&Value::Null, &guest.port["id"]].repeat(5) {
        let body = json!({"floatingip": {"port_id": port}});
        cloud.call(Request::put(format!("/v2.0/floatingips/{}", id(&floating)), &body));
    }
    resume(cloud.pid("api-1"));
    eventually("it has each", || holders() == 6);
}

#[test]
fn ports_on_a_shared_network_that_a_server_never_saw_are_billed_to_their_projects() {
    let Some(mut cloud) = Cloud::start() else { return };
    let [owner, mut guest] = ["a", "b"].map(|it| Tenant::new(&cloud, it));
    let path = format!("/v2.0/networks/{}", owner.networks[0].as_str().unwrap());
    cloud.call(Request::put(path, &json!({"network": {"shared": true}})));
    guest.networks.clone_from(&owner.networks);
    let command = format!("usage --api {}", cloud.manifest["api"][0].as_str().unwrap());
    eventually("its ledger has begun", || cloud.meshgate(&command).0 == 0);
    cloud.kill("api-0");
    let projects = [(owner, "10.1.0.10"), (guest, "10.1.0.11")].map(|(tenant, address)| {
        let vm = tenant.boot(&cloud, address, "host-0");
        vm.ping(SERVER, "");
        cloud.call(Request::delete(format!("/v2.0/ports/{}", id(&vm.port))));
        vm.port["project_id"].clone()
    });
    cloud.restart("api-0");
    eventually("it bills both", || {
        let (_, text) = cloud.meshgate(&command);
        projects.iter().all(|it| text.contains(it.as_str().unwrap()))
    });
}

#[test]
fn a_new_log_of_addresses_begins_with_all_that_are_held_and_guesses_no_private_one() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let pair = json!({"allowed_address_pairs": [{"ip_address": "10.1.0.99"}]});
    let guest = Guest::new(tenant.port_with(&cloud, "10.1.0.10", "host-0", pair));
    guest.plug_tap();
    let seen = guest.call(SERVER, &cloud.internet).1;
    let holder = || {
        let mut holder = Value::Null;
        eventually("it names the port", || {
            let server = cloud.manifest["api"][0].as_str().unwrap();
            holder = ask(&cloud, &format!("whois {seen} --within 0 --api {server}"))["holders"][0]
                .clone();
            holder["id"] == guest.port["id"]
        });
        holder
    };
    holder();
    let files = std::fs::read_dir(format!("/proc/{}/fd", cloud.pid("api-0"))).unwrap().flatten();
    let mut files = Vec::from_iter(files.flat_map(|it| it.path().read_link()));
    files.retain(|it| it.to_string_lossy().contains("addresses.sqlite"));
    // The database itself last, so that the new one's journal stays.
    files.sort();
    files.iter().rev().for_each(|it| std::fs::remove_file(it).unwrap());
    assert!(!files.is_empty());
    assert_eq!(holder()["private"], Value::Null);
}

#[test]
fn traffic_with_a_physical_network_counts_as_outside_and_whois_knows_its_addresses() {
    let Some(site) = meshgate_testkit::has_programs(&["iperf3"]).then(Site::start).flatten() else {
        return;
    };
    let (network, cloud) = (site.network(None), &site.cloud);
    site.add_subnet(json!({"network_id": network, "ip_version": 6, "cidr": "2001:db8::/64"}));
    let unsecured = json!({"port_security_enabled": false, "security_groups": []});
    let guests = [("host-0", json!({})), ("host-1", unsecured)]
        .map(|(host, more)| site.boot(&network, host, more));
    let between = iperf(&guests[0], guests[1].address(), &guests[1]);
    for (guest, way) in guests.iter().zip(["sent", "received"]) {
        let out = iperf(guest, FAR, &site.switch);
        let back = iperf(&site.switch, guest.address(), guest);
        let row = |flags: String| ask(cloud, &format!("usage {flags}"))["rows"][0].take();
        let of_port = row(format!("--port {}", id(&guest.port)));
        assert_carried(&of_port["outside"], "sent", &[out, ACKNOWLEDGEMENTS]);
        assert_carried(&of_port["outside"], "received", &[back, ACKNOWLEDGEMENTS]);
        assert_carried(&of_port["inside"], way, &[between, ACKNOWLEDGEMENTS]);
        assert_carried(
            &row(format!("--address {}", guest.address()))["outside"],
            "sent",
            &[out, ACKNOWLEDGEMENTS],
        );
        for ip in guest.port["fixed_ips"].as_array().unwrap() {
            let holders =
                ask(cloud, &format!("whois {}", ip["ip_address"].as_str().unwrap()))["holders"]
                    .take();
            assert!(
                holders.as_array().unwrap().iter().any(|it| it["id"] == guest.port["id"]),
                "{ip}: {holders}"
            );
        }
    }
}

#[test]
fn whois_names_the_vm_that_the_outside_saw_after_it_has_gone() {
    let Some(mut cloud) = Cloud::start() else { return };
    ipv6::enable(&cloud);
    let tenant = Tenant::new(&cloud, "a");
    ipv6::add_subnet(&cloud, &tenant, 0, "slaac", None);
    let guests = [0, 1].map(|n| ipv6::boot(&cloud, &tenant, 0, &format!("host-{n}"), n + 1));
    ipv6::await_address(&cloud, &guests[0]);
    let mut seen = Vec::from(guests.each_ref().map(|it| (it.call(SERVER, &cloud.internet).1, it)));
    assert_eq!(seen[0].0.ip(), seen[1].0.ip());
    seen.push((guests[0].call(ipv6::SERVER, &cloud.internet).1, &guests[0]));
    tenant.floating_ip(&cloud, &guests[0]);
    seen.push((guests[0].call(SERVER, &cloud.internet).1, &guests[0]));
    let urls: Vec<String> = serde_json::from_value(cloud.manifest["api"].clone()).unwrap();
    let whois = |cloud: &Cloud, address: SocketAddr, flags: &str| {
        ask(cloud, &format!("whois {address} --within 0 {flags}"))
    };
    let whole_second = || {
        let second = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
        thread::sleep(Duration::from_millis(1_100));
        second
    };
    let then = whole_second();

    // The first server misses the deletion.
    cloud.kill("api-0");
    cloud.call(Request::delete(format!("/v2.0/ports/{}", id(&guests[0].port))));
    thread::sleep(Duration::from_secs(3));
    let later = whole_second();
    cloud.restart("api-0");
    eventually("it is back", || cloud.meshgate("status").0 == 0);
    eventually("it has caught up", || {
        whois(&cloud, seen[0].0, &format!("--api {}", urls[0]))["certain"] == true
    });
    for (address, guest) in &seen {
        for url in &urls {
            let holders =
                whois(&cloud, *address, &format!("--at {then} --api {url}"))["holders"].take();
            let ports = holders.as_array().unwrap().iter().filter(|it| it["kind"] != "subnet");
            let named = Vec::from_iter(ports.map(|it| (&it["id"], &it["project"])));
            assert_eq!(named, [(&guest.port["id"], &guest.port["project_id"])], "{address}");
        }
    }
    let in_gap = whois(&cloud, seen[3].0, &format!("--at {later} --api {}", urls[0]));
    assert_eq!(
        (&in_gap["certain"], &in_gap["holders"][0]["kind"]),
        (&json!(false), &json!("floating_ip"))
    );
    let (code, text) = cloud.meshgate(&format!("whois {} --within 0 --at {later}", seen[3].0));
    assert!(code == 1 && text.contains("Nobody had it"), "{text}");

    for (command, expected, cause) in [
        ("whois 198.18.0.2 --at 2001-01-01T00:00Z", 1, "UNCERTAIN"),
        ("whois 198.18.0.2 --at 2001-01-01T00:00", 4, "its offset"),
        ("whois 198.18.0.2 --at 9001-01-01T00:00Z", 4, "future"),
        ("whois 198.18.0.2:70000", 4, "address"),
        ("usage --from yesterday", 4, "from"),
        ("usage --from 2001-01", 4, "nothing is kept"),
        ("usage --address 2001:db8::1", 4, "ipv6"),
    ] {
        let (code, text) = cloud.meshgate(command);
        assert!(code == expected && text.contains(cause), "{command}: {text}");
    }
    let member = cloud.manifest["tokens"]["demo"].as_str().unwrap();
    for command in ["usage", "whois 198.18.0.2"] {
        assert!(cloud.meshgate(&format!("{command} --token {member}")).1.contains("operator"));
    }
}
