//! Hosts and gateways that reboot while the store is down. They carry nothing until the store or all relays have
//! confirmed their config.

use std::{
    fs,
    io::{Read, Write},
    net::{Ipv4Addr, TcpStream, UdpSocket},
    path::PathBuf,
    thread::sleep,
    time::{Duration, Instant},
};

use meshgate_client::Request;
use meshgate_model::Revision;
use meshgate_testkit::Receive;
use meshgate_wire::stream::RelayProbe;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    recovery::flag,
    restores::meshgate,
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
    let kept = fs::read(&path).unwrap_or_default();
    match log {
        Log::Kept => {}
        Log::Lost => drop(fs::remove_file(path)),
        Log::Torn => fs::write(path, [&kept, &kept[16..60], &[0; 4096]].concat()).unwrap(),
        Log::Old(copy) => fs::write(path, copy).unwrap(),
    }
}

/// The config disk's copy of the log, once that has all that the agent has.
pub fn saved_log(cloud: &Cloud, agent: &str) -> Vec<u8> {
    let live = PathBuf::from(flag(cloud, agent, "--runtime-dir")).join("config.log");
    let mut saved = Vec::new();
    eventually("the disk has caught up", || {
        saved = fs::read(log_path(cloud, agent)).unwrap_or_default();
        fs::read(&live).unwrap() == saved
    });
    saved
}

/// Waits until `/healthz` says that the agent waits for this.
fn await_reason(cloud: &Cloud, agent: &str, words: &str) {
    eventually(&format!("{agent} says: {words}"), || {
        let versions = cloud.ask(agent, json!({"query": "versions"})).unwrap_or_default();
        versions["trouble"].as_str().is_some_and(|it| it.contains(words))
    });
    assert_eq!(gauge(cloud, agent, "healthy"), 0);
}

pub fn gauge(cloud: &Cloud, agent: &str, name: &str) -> u64 {
    cloud.counters(agent).and_then(|all| all["gauges"][name].as_u64()).unwrap_or(0)
}

/// The tenants that an agent holds, with their versions.
fn versions(cloud: &Cloud, agent: &str) -> Value {
    let tenants = cloud.ask(agent, json!({"query": "versions"})).unwrap()["tenants"].take();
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
fn a_host_that_reboots_without_the_store_forwards_once_all_relays_have_confirmed_it() {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let mut guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let old = saved_log(&cloud, "host-0");
    let peer = tenant.boot(&cloud, "10.2.0.10", "host-1");
    let before = versions(&cloud, "host-0");
    cloud.kill("store-0");

    for log in [Log::Kept, Log::Torn, Log::Lost, Log::Old(&old)] {
        power_off(&mut cloud, "host-0", log);
        guest = Guest::new(guest.port.clone());
        cloud.restart("host-0");
        let began = Instant::now();
        eventually("the host has config", || gauge(&cloud, "host-0", "healthy") == 1);
        println!("it had config after {:.1?}", began.elapsed());
        assert_eq!(versions(&cloud, "host-0"), before);
        guest.add_booted_tap();
        guest.configure(&guest.device());
        guest.exchange(peer.address(), &peer);
        peer.exchange(guest.address(), &guest);
        guest.ping(SERVER, "");
        guest.exchange(SERVER, &cloud.internet);
    }

    // No other agent is asked, so none can hold it up. A mere restart then needs not even a relay.
    ["host-1", "host-2"].into_iter().chain(GATEWAYS).for_each(|agent| cloud.kill(agent));
    power_off(&mut cloud, "host-0", Log::Old(&old));
    cloud.restart("host-0");
    eventually("the relays alone confirm it", || gauge(&cloud, "host-0", "healthy") == 1);
    RELAYS.into_iter().chain(["host-0"]).for_each(|name| cloud.kill(name));
    cloud.restart("host-0");
    eventually("it goes on from its log", || gauge(&cloud, "host-0", "healthy") == 1);
    assert_eq!(versions(&cloud, "host-0"), before);
}

#[test]
fn a_rebooted_host_says_what_it_waits_for_and_holds_no_version_meanwhile() {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    tenant.port(&cloud, "10.1.0.10", "host-0");
    let old = saved_log(&cloud, "host-0");
    tenant.port(&cloud, "10.1.0.11", "host-1");
    let before = versions(&cloud, "host-0");
    ["store-0", "relay-1"].into_iter().for_each(|name| cloud.kill(name));
    power_off(&mut cloud, "host-0", Log::Old(&old));
    cloud.restart("host-0");
    await_reason(&cloud, "host-0", "the store's leader, or for all 2 relays");
    let log = cloud.dir.path().join("logs/host-0-again.log");
    eventually("its log says so", || fs::read_to_string(&log).unwrap().contains("all 2 relays"));
    eventually("`status` says so", || {
        let problems = cloud.call(Request::get("/meshgate/v1/status"))["problems"].take();
        let names_it = |it: &str| it.starts_with("rebooted") && it.ends_with("host-0");
        problems.as_array().unwrap().iter().any(|it| names_it(it.as_str().unwrap()))
    });
    assert_eq!(versions(&cloud, "host-0"), json!([]));

    // An old disk can also bring back a command line from before the second relay was added.
    let relays = flag(&cloud, "host-0", "--relays");
    let first: &str = flag(&cloud, "relay-0", "--listen").leak();
    power_off(&mut cloud, "host-0", Log::Old(&old));
    cloud.restart_with("host-0", |word| if word == relays { first } else { word });
    await_reason(&cloud, "host-0", "other agents list 2 relays");
    assert_eq!(versions(&cloud, "host-0"), json!([]));

    cloud.restart("store-0");
    eventually("the store confirms it", || gauge(&cloud, "host-0", "config_confirmed") == 1);
    assert_eq!(versions(&cloud, "host-0"), before);
}

/// No disk has kept up, and nobody who knows better is left.
#[test]
fn a_power_cut_of_the_site_brings_back_no_deleted_rule_or_port() {
    let Some(mut cloud) = Cloud::start() else { return };
    let (tenant, hosts) = (Tenant::new(&cloud, "a"), ["host-0", "host-1"]);
    let places = [("10.1.0.10", "host-0"), ("10.1.0.11", "host-1"), ("10.1.0.12", "host-1")];
    let guests = places.map(|(address, host)| tenant.boot(&cloud, address, host));
    let rule = json!({"security_group_rule": {
        "security_group_id": guests[0].port["security_groups"][0],
        "project_id": guests[0].port["project_id"],
        "direction": "ingress", "protocol": "udp", "port_range_min": 7, "port_range_max": 7,
    }});
    let rule = cloud.call(Request::post("/v2.0/security-group-rules", &rule));
    cloud.settle();
    // By the rule that will be deleted, from the port that will be, and by neither.
    // The receivers are bound once: another test's child can hold a closed socket until it has started.
    let bind = |port| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)).unwrap();
    let receivers = [7, OPEN_PORT].map(|port| guests[0].inside(|| bind(port)));
    // Each datagram names its way, since an allowed one may come late, and at the same socket.
    let received = || {
        let (mut ways, mut way) = ([false; 3], [0]);
        for receiver in &receivers {
            receiver.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
            while receiver.receive(&mut way).is_ok() {
                ways[usize::from(way[0])] = true;
            }
        }
        ways
    };
    let arrivals = |[server, caller, deleted]: &[Guest; 3]| {
        let ways = [(caller, 7), (deleted, OPEN_PORT), (caller, OPEN_PORT)];
        let ways = ways.map(|(from, port)| (from.inside(|| bind(0)), (server.address(), port)));
        (0..10).fold([false; 3], |before, _| {
            for (way, (sender, to)) in (0..).zip(&ways) {
                sender.send_to(&[way], to).unwrap();
            }
            let now = received();
            [0, 1, 2].map(|way| before[way] || now[way])
        })
    };
    eventually("all three get through", || arrivals(&guests) == [true; 3]);
    let old = hosts.map(|host| saved_log(&cloud, host));
    let rule = id(&rule["security_group_rule"]);
    cloud.call(Request::delete(format!("/v2.0/security-group-rules/{rule}")));
    cloud.call(Request::delete(format!("/v2.0/ports/{}", id(&guests[2].port))));
    cloud.settle();

    ["store-0", "host-2"].into_iter().chain(GATEWAYS).for_each(|name| cloud.kill(name));
    restart_relays(&mut cloud);
    // The guests run on, so that they need no DHCP to send.
    for (host, log) in hosts.into_iter().zip(&old) {
        power_off(&mut cloud, host, Log::Old(log));
    }
    // No agent runs, so these came before the cut. Every later datagram is judged.
    received();
    hosts.into_iter().for_each(|host| cloud.restart(host));
    hosts.into_iter().for_each(|host| await_reason(&cloud, host, "waiting for a relay"));
    (0..8).for_each(|_| assert_eq!(arrivals(&guests), [false; 3]));

    cloud.restart("store-0");
    eventually("only what is still allowed gets through", || {
        let [by_rule, from_port, allowed] = arrivals(&guests);
        assert!(!by_rule && !from_port);
        allowed
    });
}

#[test]
fn a_running_gateway_outlasts_every_relay_the_other_gateway_and_most_hosts() {
    let Some(mut cloud) = Cloud::start_with(&["--hold-down-ms=1000"]) else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let (established, _) = guest.call(SERVER, &cloud.internet);
    ["gateway-1", "host-1", "host-2"].into_iter().chain(RELAYS).for_each(|it| cloud.kill(it));
    sleep(Duration::from_secs(5));
    echoes(&established);
    guest.exchange(SERVER, &cloud.internet);
}

/// While it was retired, addresses changed hands without its confirmation.
#[test]
fn a_gateway_that_is_enrolled_again_does_not_go_on_from_the_log_of_its_retired_self() {
    let Some(mut cloud) = Cloud::start() else { return };
    cloud.kill("gateway-1");
    let [tunnel, credentials] =
        ["--tunnel", "--credentials"].map(|it| flag(&cloud, "gateway-1", it));
    let out = credentials.strip_suffix("/credentials").unwrap();
    let enrol = format!("enrol gateway-1 --role gateway --tunnel {tunnel} --out {out}");
    assert!(meshgate(&cloud, "retire gateway-1").0 && meshgate(&cloud, &enrol).0);
    RELAYS.into_iter().for_each(|relay| cloud.kill(relay));
    cloud.restart("gateway-1");
    await_reason(&cloud, "gateway-1", "until its config is confirmed");
    cloud.restart("relay-0");
    eventually("it serves", || gauge(&cloud, "gateway-1", "healthy") == 1);
}

/// The relay that it last heard may have been ahead of the other, and has forgotten that.
#[test]
fn a_relay_that_has_read_a_wiped_store_confirms_nothing() {
    let Some(mut cloud) = Cloud::start() else { return };
    ["store-0", "relay-1"].into_iter().for_each(|name| cloud.kill(name));
    let data = flag(&cloud, "store-0", "--dir");
    fs::File::open(format!("{data}/lock")).unwrap().lock().unwrap();
    [data, flag(&cloud, "store-0", "--runtime-dir")]
        .iter()
        .for_each(|it| fs::remove_dir_all(it).unwrap());
    ["store-0", "relay-1"].into_iter().for_each(|name| cloud.restart(name));
    let log = cloud.dir.path().join("logs/relay-1-again.log");
    eventually("it has read it", || fs::read_to_string(&log).unwrap().contains("loaded the store"));
    power_off(&mut cloud, "gateway-0", Log::Lost);
    cloud.restart("gateway-0");
    await_reason(&cloud, "gateway-0", "all 2 relays");
    sleep(Duration::from_secs(5));
    assert_eq!(gauge(&cloud, "gateway-0", "config_confirmed"), 0);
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
        println!("both served after {:.1?}", began.elapsed());
        echoes(&established);
        inside.exchange(SERVER, &cloud.internet);
        cloud.internet.exchange(floating, &public);
    };
    reboot_both(&mut cloud, [Log::Kept, Log::Torn]);
    reboot_both(&mut cloud, [Log::Lost, Log::Lost]);

    // Without one of the relays, even an intact disk waits for the store.
    ["relay-0", "gateway-1"].into_iter().for_each(|name| cloud.kill(name));
    power_off(&mut cloud, "gateway-0", Log::Kept);
    cloud.restart("gateway-0");
    await_reason(&cloud, "gateway-0", "the store's leader, or for all 2 relays");
    cloud.restart("store-0");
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
    let (mut datagram, mut served_since) = ([0; 100], None);
    eventually("it has had two more heartbeats", || {
        for _ in 0..10 {
            let Ok((length, from)) = forger.receive_from(&mut datagram) else { continue };
            let Some(probe) = RelayProbe::decode(&datagram[..length]) else { continue };
            let reply = RelayProbe { revision: Revision(1), stale_ms: 9_000, ..probe };
            forger.send_to(&reply.encode(), from).unwrap();
        }
        assert_eq!(gauge(&cloud, "host-0", "config_confirmed"), 0);
        let is_served = gauge(&cloud, "host-0", "connected") == 1;
        is_served && served_since.get_or_insert_with(Instant::now).elapsed().as_secs() >= 2
    });
}

pub fn listen(guest: &Guest) -> UdpSocket {
    let socket = guest.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, OPEN_PORT)).unwrap());
    socket.set_read_timeout(Some(Duration::from_millis(5))).unwrap();
    socket
}

/// Sends to `address` from the outside for a while. Gives each datagram that any of `sockets` gets
/// meanwhile, late ones too, as that socket's index and the address that it was sent to.
pub fn arrivals(cloud: &Cloud, address: Ipv4Addr, sockets: &[UdpSocket]) -> Vec<(usize, Ipv4Addr)> {
    let caller = cloud.internet.inside(|| UdpSocket::bind((SERVER, 0)).unwrap());
    let (mut all, mut called) = (Vec::new(), [0; 4]);
    for _ in 0..50 {
        caller.send_to(&address.octets(), (address, OPEN_PORT)).unwrap();
        for (nth, socket) in sockets.iter().enumerate() {
            all.extend(socket.receive(&mut called).map(|_| (nth, called.into())));
        }
    }
    all
}

/// The same, as a count for each socket.
pub fn received<const N: usize>(
    cloud: &Cloud,
    address: Ipv4Addr,
    sockets: &[UdpSocket; N],
) -> [usize; N] {
    let all = arrivals(cloud, address, sockets);
    std::array::from_fn(|nth| all.iter().filter(|it| it.0 == nth).count())
}

#[test]
fn a_gateway_with_an_old_disk_or_a_stale_relay_delivers_nothing_to_a_former_owner() {
    let flags = ["--hold-down-ms=1000"];
    let Some(mut cloud) = Cloud::start_with(&flags) else { return };
    let [old, new] = [("a", "host-0"), ("b", "host-1")]
        .map(|(name, host)| Tenant::new(&cloud, name).boot(&cloud, "10.1.0.10", host));
    let sockets = [&old, &new].map(listen);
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
    let [old_log, other_old_log] = GATEWAYS.map(|it| saved_log(&cloud, it));

    // Neither the first owner's host nor relay-0 will hear of the release.
    cloud.ask("host-0", json!({"query": "cut", "on": true})).unwrap();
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
    sockets.iter().for_each(|socket| while socket.receive(&mut [0; 32]).is_ok() {});

    // The border router prefers gateway-0 whenever that is running.
    for log in [Log::Lost, Log::Old(&old_log)] {
        power_off(&mut cloud, "gateway-0", log);
        cloud.restart("gateway-0");
        // It hears the stale relay, and the other gateway. Neither can talk it into serving.
        await_reason(&cloud, "gateway-0", "all 2 relays");
        eventually("the other serves", || gauge(&cloud, "gateway-1", "healthy") == 1);
        (0..3).for_each(|_| assert_eq!(received(&cloud, address, &sockets)[0], 0));
    }

    // Now nobody is left who knows better.
    ["host-1", "host-2"].into_iter().for_each(|host| cloud.kill(host));
    for (gateway, log) in GATEWAYS.into_iter().zip([&old_log, &other_old_log]) {
        power_off(&mut cloud, gateway, Log::Old(log));
    }
    GATEWAYS.into_iter().for_each(|gateway| cloud.restart(gateway));
    GATEWAYS.into_iter().for_each(|gateway| await_reason(&cloud, gateway, "all 2 relays"));
    (0..10).for_each(|_| assert_eq!(received(&cloud, address, &sockets)[0], 0));
    assert_eq!(GATEWAYS.map(|gateway| gauge(&cloud, gateway, "healthy")), [0; 2]);

    cloud.restart("host-1");
    cloud.restart("store-0");
    eventually("the new owner is reached again", || {
        let [former, new] = received(&cloud, address, &sockets);
        assert_eq!(former, 0);
        new > 0
    });
}
