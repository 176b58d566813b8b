//! Hosts and gateways that reboot while the store is down (promise 5), and what they must not do.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::{Ipv4Addr, TcpStream, UdpSocket},
    os::unix::net::UnixStream,
    path::PathBuf,
    time::{Duration, Instant},
};

use meshgate_client::Request;
use meshgate_model::Revision;
use meshgate_wire::stream::RelayProbe;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    recovery::{flag, store_tool},
    tenant::{OPEN_PORT, Tenant, id},
};

const RELAYS: [&str; 2] = ["relay-0", "relay-1"];
const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];

/// What an agent's config log is after the reboot.
#[derive(Clone, Copy, Debug)]
pub enum Log<'a> {
    Kept,
    Lost,
    /// It ends in half a record, and then a page of zeros.
    Torn,
    Old(&'a [u8]),
}

fn log_path(cloud: &Cloud, agent: &str) -> PathBuf {
    PathBuf::from(cloud.process(agent)["data_dir"].as_str().unwrap()).join("config.log")
}

pub fn power_off(cloud: &mut Cloud, agent: &str, log: Log) {
    cloud.kill(agent);
    fs::remove_dir_all(cloud.process(agent)["witness_dir"].as_str().unwrap()).unwrap();
    let path = log_path(cloud, agent);
    let kept = fs::read(&path).unwrap();
    match log {
        Log::Kept => {}
        Log::Lost => fs::remove_file(path).unwrap(),
        Log::Torn => fs::write(path, [&kept, &kept[16..60], &[0; 4096]].concat()).unwrap(),
        Log::Old(copy) => fs::write(path, copy).unwrap(),
    }
}

fn ask(cloud: &Cloud, agent: &str, query: &Value) -> Option<Value> {
    let mut socket = UnixStream::connect(cloud.process(agent)["admin_socket"].as_str()?).ok()?;
    writeln!(socket, "{query}").ok()?;
    serde_json::from_str(&BufReader::new(socket).lines().next()?.ok()?).ok()
}

fn gauge(cloud: &Cloud, agent: &str, name: &str) -> u64 {
    cloud.counters(agent).and_then(|all| all["gauges"][name].as_u64()).unwrap_or(0)
}

/// The tenants that an agent holds, with their versions.
fn versions(cloud: &Cloud, agent: &str) -> Value {
    let tenants = ask(cloud, agent, &json!({"query": "versions"})).unwrap()["tenants"].take();
    assert!(tenants.is_array());
    tenants
}

/// Relays that restart without the store have nothing to give.
fn restart_relays(cloud: &mut Cloud) {
    for relay in RELAYS {
        cloud.kill(relay);
        cloud.restart(relay);
    }
}

#[test]
fn a_host_that_reboots_without_the_store_forwards_on_the_newest_config() {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let mut guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let old = fs::read(log_path(&cloud, "host-0")).unwrap();
    let peer = tenant.boot(&cloud, "10.2.0.10", "host-1");
    let before = versions(&cloud, "host-0");
    cloud.kill("store-0");

    let with_relays = [Log::Kept, Log::Lost, Log::Old(&old)].map(|log| (log, true));
    for (log, has_relays) in with_relays.into_iter().chain([(Log::Torn, false)]) {
        if !has_relays {
            restart_relays(&mut cloud);
        }
        power_off(&mut cloud, "host-0", log);
        guest = Guest::new(guest.port.clone());
        cloud.restart("host-0");
        let began = Instant::now();
        eventually("the host has config", || gauge(&cloud, "host-0", "healthy") == 1);
        println!("it had config after {:.1?}", began.elapsed());
        assert_eq!(versions(&cloud, "host-0"), before, "with {log:?}");
        guest.plug_tap();
        guest.exchange(peer.address(), &peer);
        peer.exchange(guest.address(), &guest);
        guest.ping(SERVER, "");
        guest.exchange(SERVER, &cloud.internet);
    }

    assert_eq!(gauge(&cloud, "host-0", "config_confirmed"), 0);
    cloud.restart("store-0");
    eventually("the config is confirmed", || gauge(&cloud, "host-0", "config_confirmed") == 1);
}

#[test]
fn a_hosts_veto_outlasts_its_agent_and_its_witnesses() {
    let Some(mut cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let old = fs::read(log_path(&cloud, "host-0")).unwrap();
    let port = format!("/v2.0/ports/{}", id(&guest.port));
    cloud.call(Request::put(port, &json!({"port": {"admin_state_up": false}})));
    cloud.settle();
    cloud.kill("store-0");
    restart_relays(&mut cloud);
    power_off(&mut cloud, "host-0", Log::Old(&old));
    cloud.restart("host-0");
    eventually("a veto", || gauge(&cloud, "host-0", "outdated_tenants") == 1);

    GATEWAYS.into_iter().chain(["host-0"]).for_each(|agent| cloud.kill(agent));
    cloud.restart("host-0");
    eventually("the same veto", || gauge(&cloud, "host-0", "outdated_tenants") == 1);
    cloud.restart("store-0");
    eventually("the config is confirmed", || gauge(&cloud, "host-0", "config_confirmed") == 1);
    assert_eq!(gauge(&cloud, "host-0", "outdated_tenants"), 0);
}

#[test]
fn a_host_on_an_old_disk_closes_a_deleted_port_and_carries_the_others() {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [kept, deleted] = ["10.1.0.10", "10.1.0.11"].map(|ip| tenant.boot(&cloud, ip, "host-0"));
    let peer = tenant.boot(&cloud, "10.1.0.12", "host-1");
    cloud.settle();
    let old = fs::read(log_path(&cloud, "host-0")).unwrap();
    cloud.call(Request::delete(format!("/v2.0/ports/{}", id(&deleted.port))));
    cloud.settle();
    cloud.kill("store-0");
    restart_relays(&mut cloud);
    power_off(&mut cloud, "host-0", Log::Old(&old));
    let [kept, deleted] = [kept, deleted].map(|guest| Guest::new(guest.port.clone()));
    cloud.restart("host-0");
    eventually("the host has config", || gauge(&cloud, "host-0", "healthy") == 1);
    kept.plug_tap();
    deleted.plug_tap();
    kept.exchange(peer.address(), &peer);

    let server = kept.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, OPEN_PORT)).unwrap());
    server.set_nonblocking(true).unwrap();
    let caller = deleted.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap());
    eventually("its packets are dropped", || {
        caller.send_to(b"deleted", (kept.address(), OPEN_PORT)).unwrap();
        assert!(server.recv(&mut [0; 32]).is_err());
        cloud.counters("host-0").is_some_and(|all| all["drops"]["outdated"].as_u64() > Some(10))
    });
}

#[test]
fn two_hosts_that_missed_a_tenants_twentieth_deletion_carry_the_rest() {
    let Some(mut cloud) = Cloud::start() else { return };
    let (tenant, hosts) = (Tenant::new(&cloud, "a"), ["host-0", "host-1"]);
    let ports = [0, 1].map(|n| tenant.port(&cloud, &format!("10.1.0.1{n}"), hosts[n]));
    let mut old = None;
    for port in 1..=20 {
        let rule = json!({"security_group_rule": {
            "security_group_id": ports[0]["security_groups"][0], "project_id": ports[0]["project_id"],
            "direction": "ingress", "protocol": "udp", "port_range_min": port, "port_range_max": port,
        }});
        let rule = cloud.call(Request::post("/v2.0/security-group-rules", &rule));
        if port == 20 {
            cloud.settle();
            old = Some(hosts.map(|host| fs::read(log_path(&cloud, host)).unwrap()));
        }
        let rule = id(&rule["security_group_rule"]);
        cloud.call(Request::delete(format!("/v2.0/security-group-rules/{rule}")));
    }
    cloud.settle();
    cloud.kill("store-0");
    restart_relays(&mut cloud);
    for (host, log) in hosts.into_iter().zip(old.unwrap()) {
        power_off(&mut cloud, host, Log::Old(&log));
    }
    for host in hosts {
        cloud.restart(host);
        eventually("it has heard of it", || gauge(&cloud, host, "outdated_tenants") == 1);
    }
    let [first, second] = ports.map(Guest::new);
    first.plug_tap();
    second.plug_tap();
    first.exchange(second.address(), &second);
}

#[test]
fn a_gateway_that_reaches_only_hosts_stops_after_a_restore() {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let floating = tenant.floating_ip(&cloud, &guest);
    cloud.settle();
    store_tool(&cloud, &["backup"]);
    cloud.kill("gateway-1");
    ask(&cloud, "gateway-0", &json!({"query": "cut", "on": true})).unwrap();
    cloud.internet.exchange(floating, &guest);
    let refused =
        || cloud.counters("gateway-0").and_then(|all| all["drops"]["out_of_service"].as_u64());
    let before = refused();
    store_tool(&cloud, &["restore", "--replace", "--epoch=1"]);
    let caller = guest.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap());
    eventually("it stops", || {
        caller.send_to(b"from the floating IP", (SERVER, OPEN_PORT)).unwrap();
        refused() > before
    });
}

fn echoes(mut stream: &TcpStream) {
    stream.write_all(b"still there?").unwrap();
    stream.read_exact(&mut [0; 12]).unwrap();
}

#[test]
fn connections_go_on_when_every_gateway_reboots_without_the_store() {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [inside, public] = ["10.1.0.10", "10.1.0.11"].map(|ip| tenant.boot(&cloud, ip, "host-0"));
    let floating = tenant.floating_ip(&cloud, &public);
    let (established, _) = inside.call(SERVER, &cloud.internet);
    cloud.kill("store-0");

    let reboot_both = |cloud: &mut Cloud, logs: [Log; 2]| {
        GATEWAYS.into_iter().zip(logs).for_each(|(gateway, log)| power_off(cloud, gateway, log));
        GATEWAYS.into_iter().for_each(|gateway| cloud.restart(gateway));
        let began = Instant::now();
        let serves = |gateway: &&str| gauge(cloud, gateway, "healthy") == 1;
        eventually("both gateways serve", || GATEWAYS.iter().all(serves));
        println!("both served after {:.1?}, with {logs:?}", began.elapsed());
        echoes(&established);
        inside.exchange(SERVER, &cloud.internet);
        cloud.internet.exchange(floating, &public);
    };
    reboot_both(&mut cloud, [Log::Lost, Log::Lost]);
    cloud.kill("relay-0");
    reboot_both(&mut cloud, [Log::Kept, Log::Kept]);
    cloud.restart("relay-0");
    restart_relays(&mut cloud);
    reboot_both(&mut cloud, [Log::Kept, Log::Torn]);

    cloud.kill("gateway-1");
    power_off(&mut cloud, "gateway-0", Log::Kept);
    cloud.restart("gateway-0");
    eventually("the last gateway serves", || gauge(&cloud, "gateway-0", "healthy") == 1);
    echoes(&established);
}

#[test]
fn only_the_relays_themselves_can_confirm_config_without_the_store() {
    let Some(mut cloud) = Cloud::start() else { return };
    Tenant::new(&cloud, "a").port(&cloud, "10.1.0.10", "host-0");
    cloud.kill("store-0");
    power_off(&mut cloud, "host-0", Log::Kept);
    cloud.restart("host-0");
    eventually("the relays confirm it", || gauge(&cloud, "host-0", "config_confirmed") == 1);

    cloud.kill("relay-1");
    power_off(&mut cloud, "host-0", Log::Kept);
    let forger = UdpSocket::bind(flag(&cloud, "relay-1", "--listen")).unwrap();
    forger.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
    cloud.restart("host-0");
    let (mut datagram, mut has_config_since) = ([0; 100], None);
    eventually("it has had two more heartbeats", || {
        for _ in 0..10 {
            let Ok((length, from)) = forger.recv_from(&mut datagram) else { continue };
            let Some(probe) = RelayProbe::decode(&datagram[..length]) else { continue };
            let reply = RelayProbe { revision: Revision(1), stale_ms: 9_000, ..probe };
            forger.send_to(&reply.encode(), from).unwrap();
        }
        assert_eq!(gauge(&cloud, "host-0", "config_confirmed"), 0);
        let has_config = gauge(&cloud, "host-0", "healthy") == 1;
        has_config && has_config_since.get_or_insert_with(Instant::now).elapsed().as_secs() >= 2
    });
}

/// Sends to `address` from the outside for a while, and counts what each of `sockets` gets.
fn received(cloud: &Cloud, address: Ipv4Addr, sockets: &[UdpSocket; 2]) -> [usize; 2] {
    let caller = cloud.internet.inside(|| UdpSocket::bind((SERVER, 0)).unwrap());
    let mut counts = [0; 2];
    for _ in 0..50 {
        caller.send_to(b"for the new owner", (address, OPEN_PORT)).unwrap();
        for (socket, count) in sockets.iter().zip(&mut counts) {
            *count += usize::from(socket.recv(&mut [0; 32]).is_ok());
        }
    }
    counts
}

#[test]
fn a_gateway_with_an_old_disk_or_a_stale_relay_delivers_nothing_to_a_former_owner() {
    let flags = ["--hold-down-ms=1000"];
    let Some(mut cloud) = Cloud::start_with(&flags) else { return };
    let [old, new] = [("a", "host-0"), ("b", "host-1")]
        .map(|(name, host)| Tenant::new(&cloud, name).boot(&cloud, "10.1.0.10", host));
    let sockets = [&old, &new].map(|guest| {
        let socket = guest.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, OPEN_PORT)).unwrap());
        socket.set_read_timeout(Some(Duration::from_millis(5))).unwrap();
        socket
    });
    let claim = |cloud: &Cloud, guest: &Guest, address: &Value| {
        let fields = json!({
            "floating_network_id": cloud.manifest["public_network"], "floating_ip_address": address,
            "port_id": guest.port["id"], "project_id": guest.port["project_id"],
        });
        cloud.try_call(Request::post("/v2.0/floatingips", &json!({"floatingip": fields})))
    };
    let floating = claim(&cloud, &old, &Value::Null).unwrap()["floatingip"].take();
    let named = &floating["floating_ip_address"];
    let address = named.as_str().unwrap().parse().unwrap();
    eventually("the first owner is reached", || received(&cloud, address, &sockets)[0] > 0);
    cloud.settle();
    let [old_log, other_old_log] = GATEWAYS.map(|it| fs::read(log_path(&cloud, it)).unwrap());

    // Neither the first owner's host nor relay-0 will hear of the release.
    ask(&cloud, "host-0", &json!({"query": "cut", "on": true})).unwrap();
    let relay = Pid::from_raw(cloud.process("relay-0")["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(relay, Signal::STOP).unwrap();
    meshgate_testkit::await_stop(relay.as_raw_pid());
    cloud.kill("store-0");
    cloud.restart("store-0");
    cloud.call(Request::delete(format!("/v2.0/floatingips/{}", id(&floating))));
    eventually("the address has a new owner", || claim(&cloud, &new, named).is_ok());
    eventually("the new owner is reached", || received(&cloud, address, &sockets)[1] > 0);
    cloud.kill("store-0");
    cloud.kill("relay-1");
    kill_process(relay, Signal::CONT).unwrap();
    sockets.iter().for_each(|socket| while socket.recv(&mut [0; 32]).is_ok() {});

    // The border router prefers gateway-0 whenever that is running.
    let mut comes_back_with = |log: Log, both_reboot: bool| {
        power_off(&mut cloud, "gateway-0", log);
        if both_reboot {
            power_off(&mut cloud, "gateway-1", Log::Kept);
            cloud.restart("gateway-1");
        }
        cloud.restart("gateway-0");
        eventually("it has config", || gauge(&cloud, "gateway-0", "public_claims") > 0);
        eventually("the other serves", || gauge(&cloud, "gateway-1", "healthy") == 1);
        assert_eq!(received(&cloud, address, &sockets)[0], 0);
        assert_eq!(gauge(&cloud, "gateway-0", "healthy"), 0);
    };
    comes_back_with(Log::Lost, false);
    comes_back_with(Log::Old(&old_log), false);
    comes_back_with(Log::Old(&old_log), true);

    // Now only the new owner's host knows better.
    for (gateway, log) in GATEWAYS.into_iter().zip([&old_log, &other_old_log]) {
        power_off(&mut cloud, gateway, Log::Old(log));
    }
    GATEWAYS.into_iter().for_each(|gateway| cloud.restart(gateway));
    eventually("it has config", || gauge(&cloud, "gateway-0", "public_claims") > 0);
    (0..5).for_each(|_| assert_eq!(received(&cloud, address, &sockets)[0], 0));
    assert_eq!(GATEWAYS.map(|gateway| gauge(&cloud, gateway, "healthy")), [0; 2]);

    cloud.restart("store-0");
    eventually("the new owner is reached again", || {
        let [former, new] = received(&cloud, address, &sockets);
        assert_eq!(former, 0);
        new > 0
    });
}
