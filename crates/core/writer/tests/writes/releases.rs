//! An address or a VLAN goes to another project only when nobody can still use it for the last.

use meshgate_model::{Formats, Object, Outcome, Snapshot};
use meshgate_neutron::state::lbaas::Member;
use meshgate_wire::stream::{Devices, Progress};
use meshgate_writer::{View, Work, Write, account_for_epoch, doubt_segments};
use serde_json::{Value, json};

use crate::{rig::*, sharing::post, store::Store};

pub const BOTH: [&str; 2] = ["host-0", "host-1"];
/// The VMs are on `host-0`.
pub const OTHER: [&str; 1] = ["host-1"];

/// A second passes, in which the gateways and these hosts apply everything.
pub fn hear(rig: &mut Rig, hosts: &[&str]) {
    hear_with(rig, hosts, "cable");
}

fn hear_with(rig: &mut Rig, hosts: &[&str], physical_network: &str) {
    report(rig, hosts, physical_network);
    rig.keep_up();
}

/// The same, without the upkeep that follows.
pub fn report(rig: &mut Rig, hosts: &[&str], physical_network: &str) {
    rig.feed(0);
    let (at, mut devices) = (rig.store.revision, Devices::default());
    devices.physical_networks = vec![(physical_network.to_owned(), "eth1".to_owned())].into();
    let progress = Progress {
        revision: at,
        applied: at,
        on_every_disk: at,
        gateways: GATEWAYS.map(|name| (rig.agent(name), at)).into(),
        presence: BOTH.map(|name| (rig.agent(name), hosts.contains(&name))).into(),
        devices: hosts.iter().map(|name| (rig.agent(name), devices.clone())).collect(),
        format: Formats::SUPPORTED.newest,
        ..Progress::default()
    };
    rig.servers[0].cache.on_progress(0, &progress, rig.now);
    rig.pass(1000);
}

pub fn start() -> Rig {
    let mut rig = Rig::with_hold_down("198.18.0.0/24", std::time::Duration::from_secs(6));
    hear(&mut rig, &BOTH);
    rig
}

pub fn run(rig: &mut Rig, write: Write) -> (u16, Value) {
    let write = rig.prepare(0, write);
    let response = rig.run(0, write).response;
    (response.status, member(&response.body))
}

pub fn delete(rig: &mut Rig, kind: &str, it: &Value) {
    let path = format!("{kind}s/{}", it["id"].as_str().unwrap());
    assert_eq!(run(rig, write("admin", "DELETE", &path, Value::Null, None)).0, 204);
}

pub fn port(project: &str, network: &str, address: Option<&Value>) -> Write {
    let mut port = json!({"project_id": project, "network_id": network});
    match address {
        Some(address) => port["fixed_ips"] = json!([{"ip_address": address}]),
        None => port["binding:host_id"] = json!("host-0"),
    }
    post("admin", "port", port)
}

/// Makes a VM, and returns it with its address.
pub fn vm(rig: &mut Rig, project: &str, network: &str) -> (Value, Value) {
    let (status, made) = run(rig, port(project, network, None));
    assert_eq!(status, 201, "{made}");
    let address = made["fixed_ips"][0]["ip_address"].clone();
    (made, address)
}

pub fn released(rig: &mut Rig, project: &str, network: &str) -> Value {
    let (made, address) = vm(rig, project, network);
    delete(rig, "port", &made);
    address
}

pub fn shared(rig: &mut Rig, mut subnet: Value) -> (String, String) {
    let network = rig.create("admin", "network", json!({"shared": true}));
    subnet["network_id"] = json!(network);
    (network, rig.create("admin", "subnet", subnet))
}

pub fn private() -> Value {
    json!({"cidr": "10.0.0.0/24", "ip_version": 4})
}

#[test]
fn a_private_address_stays_with_its_project_until_its_host_has_the_release() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let address = released(rig, "red", network);
    hear(rig, &OTHER);
    rig.servers[0] = rig.boot(0);
    hear(rig, &OTHER);
    assert_ne!(vm(rig, "green", network).1, address);
    assert_eq!(released(rig, "red", network), address);
    let (status, refusal) = run(rig, port("green", network, Some(&address)));
    assert!(status == 409 && refusal.to_string().contains("host-0"), "{refusal}");
    hear(rig, &BOTH);
    assert!(rig.store.snapshot().globals.iter().all(|it| !it.0.starts_with("release/")));
    assert_eq!(run(rig, port("green", network, Some(&address))).0, 201);
}

#[test]
fn a_lent_address_has_no_next_port_until_the_borrowers_host_knows_that_the_loan_is_over() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let address = &json!("10.0.0.100");
    let vip = run(rig, port("red", network, Some(address))).1;
    let amphora = json!({"project_id": "admin", "network_id": network, "binding:host_id": "host-0", "allowed_address_pairs": [{"ip_address": address}]});
    assert_eq!(run(rig, post("admin", "port", amphora)).0, 201);
    hear(rig, &BOTH);
    delete(rig, "port", &vip);
    hear(rig, &OTHER);
    for project in ["red", "green", "admin"] {
        let (status, refusal) = run(rig, port(project, network, Some(address)));
        assert!(status == 409 && refusal.to_string().contains("host-0"), "{refusal}");
    }
    hear(rig, &BOTH);
    assert_eq!(run(rig, port("green", network, Some(address))).0, 201);
}

#[test]
fn a_lender_gets_no_vm_until_the_borrowers_host_knows_that_the_loan_is_over() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let address = &json!("10.0.0.100");
    let vip = run(rig, port("red", network, Some(address))).1;
    let (amphora, _) = vm(rig, "admin", network);
    assert_eq!(run(rig, pair(&amphora, address)).0, 200);
    hear(rig, &BOTH);
    delete(rig, "port", &amphora);
    for (hosts, status) in [(&OTHER[..], 409), (&BOTH, 200)] {
        hear(rig, hosts);
        assert_eq!(run(rig, bind(&vip, "host-1")).0, status);
    }
}

#[test]
fn a_virtual_ip_whose_holder_stays_is_withheld_while_that_ones_host_is_cut_off() {
    for is_public in [false, true] {
        let rig = &mut start();
        let (network, address) = &match is_public {
            true => (rig.public.clone(), json!("198.18.0.77")),
            false => (shared(rig, private()).0, json!("10.0.0.77")),
        };
        let reserving = run(rig, port("red", network, Some(address))).1;
        let (holder, _) = vm(rig, "red", network);
        assert_eq!(run(rig, pair(&holder, address)).0, 200);
        hear(rig, &BOTH);
        delete(rig, "port", &reserving);
        let is_released = |it: &(String, _)| {
            it.0.contains(address.as_str().unwrap()) && it.0.starts_with("release/")
        };
        for (hosts, is_withheld) in [(&OTHER[..], true), (&BOTH, false)] {
            (0..10).for_each(|_| hear(rig, hosts));
            assert_eq!(rig.store.snapshot().globals.iter().any(is_released), is_withheld);
            assert_eq!(run(rig, port("green", network, Some(address))).0, 409, "{address}");
        }
        run(rig, put("port", &holder, json!({"allowed_address_pairs": []})));
        (0..10).for_each(|_| hear(rig, &BOTH));
        assert_eq!(run(rig, port("green", network, Some(address))).0, 201, "{address}");
    }
}

#[test]
fn a_borrower_on_a_dead_host_is_replaced_at_once() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let address = &json!("10.0.0.100");
    run(rig, port("red", network, Some(address)));
    let amphora = |host| {
        let port = json!({"project_id": "admin", "network_id": network, "binding:host_id": host, "allowed_address_pairs": [{"ip_address": address}]});
        post("admin", "port", port)
    };
    let first = run(rig, amphora("host-0")).1;
    hear(rig, &BOTH);
    delete(rig, "port", &first);
    hear(rig, &OTHER);
    assert_eq!(run(rig, amphora("host-1")).0, 201);
}

#[test]
fn a_request_for_an_address_waits_for_a_host_that_is_connected() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let address = released(rig, "red", network);
    let write = rig.prepare(0, port("green", network, Some(&address)));
    let number = rig.submit(0, write);
    for _ in 0..5 {
        let steps = rig.poll(0);
        rig.execute(0, steps);
        rig.feed(0);
    }
    assert_eq!(rig.answer(number), None);
    hear(rig, &BOTH);
    rig.poll(0);
    rig.pass(50);
    assert_eq!(rig.finish(0, number).response.status, 201);
}

#[test]
fn a_refusal_after_that_wait_is_saved_under_its_key() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let address = released(rig, "red", network);
    let body = json!({"port": {"network_id": network, "fixed_ips": [{"ip_address": address}]}});
    let keyed = || write("admin", "POST", "ports", body.clone(), Some("key"));
    let number = rig.submit(0, keyed());
    for _ in 0..45 {
        let steps = rig.poll(0);
        rig.execute(0, steps);
        rig.pass(100);
    }
    assert_eq!(rig.answer(number).unwrap().response.status, 409);
    hear(rig, &BOTH);
    assert_eq!(run(rig, keyed()).0, 409);
}

#[test]
fn a_ports_public_address_outlasts_its_quarantine_while_its_host_is_cut_off() {
    let rig = &mut start();
    let public = &rig.public.clone();
    let address = released(rig, "red", public);
    let floating = json!({"project_id": "green", "floating_network_id": public, "floating_ip_address": address});
    for (hosts, status) in [(&OTHER[..], 409), (&BOTH, 201)] {
        (0..10).for_each(|_| hear(rig, hosts));
        assert_eq!(run(rig, post("admin", "floatingip", floating.clone())).0, status);
    }
}

#[test]
fn a_lent_public_address_outlasts_its_quarantine_while_the_borrowers_host_is_cut_off() {
    let rig = &mut start();
    let (public, address) = (&rig.public.clone(), &json!("198.18.0.100"));
    let vip = run(rig, port("red", public, Some(address))).1;
    let amphora = json!({"network_id": public, "binding:host_id": "host-0", "allowed_address_pairs": [{"ip_address": address}]});
    assert_eq!(run(rig, post("admin", "port", amphora)).0, 201);
    hear(rig, &BOTH);
    delete(rig, "port", &vip);
    for (hosts, status) in [(&OTHER[..], 409), (&BOTH, 201)] {
        (0..10).for_each(|_| hear(rig, hosts));
        assert_eq!(run(rig, port("green", public, Some(address))).0, status);
    }
}

#[test]
fn a_public_virtual_ip_outlasts_its_quarantine_while_its_holders_host_is_cut_off() {
    let rig = &mut start();
    let (public, address) = (&rig.public.clone(), &json!("198.18.0.77"));
    let (_, reserving) = run(rig, port("red", public, Some(address)));
    let (holder, _) = vm(rig, "red", public);
    assert_eq!(run(rig, pair(&holder, address)).0, 200);
    [&holder, &reserving].into_iter().for_each(|it| delete(rig, "port", it));
    let floating = json!({"project_id": "green", "floating_network_id": public, "floating_ip_address": address});
    for (hosts, status) in [(&OTHER[..], 409), (&BOTH, 201)] {
        (0..10).for_each(|_| hear(rig, hosts));
        assert_eq!(run(rig, post("admin", "floatingip", floating.clone())).0, status);
    }
}

#[test]
fn a_ports_public_address_has_its_quarantine_although_every_host_has_the_release() {
    for kind in ["port", "floatingip"] {
        let rig = &mut start();
        let public = &rig.public.clone();
        let address = released(rig, "red", public);
        let floating = json!({"project_id": "green", "floating_network_id": public, "floating_ip_address": address});
        let claim = || match kind {
            "port" => port("green", public, Some(&address)),
            _ => post("admin", kind, floating.clone()),
        };
        for (seconds, status) in [(4, 409), (5, 201)] {
            (0..seconds).for_each(|_| hear(rig, &BOTH));
            assert_eq!(run(rig, claim()).0, status, "{kind}");
        }
    }
}

#[test]
fn a_vlan_stays_with_its_project_until_its_host_is_retired() {
    let rig = &mut start();
    let vlan = |rig: &mut Rig, project| {
        let network = json!({"project_id": project, "provider:network_type": "vlan",
            "provider:physical_network": "cable", "provider:segmentation_id": 100});
        run(rig, post("admin", "network", network))
    };
    let (_, network) = vlan(rig, "red");
    released(rig, "red", network["id"].as_str().unwrap());
    delete(rig, "network", &network);
    hear(rig, &OTHER);
    assert_eq!(vlan(rig, "green").0, 409);
    let (_, again) = vlan(rig, "red");
    delete(rig, "network", &again);
    rig.run(0, plain(Work::Remove { name: "host-0".into(), force: false }));
    assert_eq!(vlan(rig, "green").0, 201);
}

fn public_ipv6(rig: &mut Rig) -> Value {
    let pool = json!({"prefixes": ["2001:db8::/48"], "shared": true, "is_default": true});
    rig.create("admin", "subnetpool", pool);
    json!({"cidr": "2001:db8::/64", "ip_version": 6, "use_default_subnetpool": true,
        "ipv6_address_mode": "dhcpv6-stateful"})
}

#[test]
fn a_public_ipv6_address_has_its_quarantine_on_any_network_and_although_its_subnet_is_made_again() {
    for (was_external, is_external) in [(false, false), (true, true), (true, false), (false, true)]
    {
        let rig = &mut start();
        let mut subnet = public_ipv6(rig);
        let mut make = |rig: &mut Rig, external| {
            let network = rig.create(
                "admin",
                "network",
                json!({"shared": true, "router:external": external}),
            );
            subnet["network_id"] = json!(network);
            (network, rig.create("admin", "subnet", subnet.clone()))
        };
        let (network, first) = make(rig, was_external);
        let address = released(rig, "red", &network);
        hear(rig, &BOTH);
        assert_ne!(released(rig, "green", &network), address);
        delete(rig, "subnet", &json!({"id": first}));
        let (network, _) = &make(rig, is_external);
        hear(rig, &BOTH);
        assert_eq!(run(rig, port("green", network, Some(&address))).0, 409);
        (0..8).for_each(|_| hear(rig, &BOTH));
        assert_eq!(run(rig, port("green", network, Some(&address))).0, 201);
    }
}

#[test]
fn no_guest_is_given_an_address_that_the_owners_route_pair_or_subnet_names() {
    let rig = &mut start();
    let mut subnet = private();
    subnet["dns_nameservers"] = json!(["10.0.0.2"]);
    subnet["host_routes"] = json!([{"destination": "10.8.0.0/16", "nexthop": "10.0.0.3"}]);
    let (network, subnet) = &shared(rig, subnet);
    let router = format!("routers/{}", rig.create("admin", "router", json!({})));
    rig.call(
        "admin",
        "PUT",
        &format!("{router}/add_router_interface"),
        json!({"subnet_id": subnet}),
    );
    let routes = json!([{"destination": "10.9.0.0/16", "nexthop": "10.0.0.4"}]);
    rig.call("admin", "PUT", &router, json!({"router": {"routes": routes}}));
    let paired = json!({"network_id": network, "fixed_ips": [{"ip_address": "10.0.0.99"}],
        "allowed_address_pairs": [{"ip_address": "10.0.0.5"}]});
    rig.create("admin", "port", paired);

    assert_eq!(vm(rig, "green", network).1, "10.0.0.6");
    for address in ["10.0.0.4", "10.0.0.5"].map(Value::from) {
        assert_eq!(run(rig, port("green", network, Some(&address))).0, 201, "an admin's choice");
    }
}

#[test]
fn no_guest_is_given_an_address_that_another_subnet_or_the_owners_dhcp_option_names() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let other = json!({"cidr": "10.1.0.0/24", "ip_version": 4, "dns_nameservers": ["10.0.0.2"]});
    let (elsewhere, _) = &shared(rig, other);
    let options = [
        ("admin", elsewhere, "dns-server", "10.0.0.3, 10.0.0.3"),
        ("admin", elsewhere, "classless-static-route", "10.9.0.0/16,10.0.0.4"),
    ];
    for (project, network, name, value) in options {
        let port = json!({"project_id": project, "network_id": network,
            "extra_dhcp_opts": [{"opt_name": name, "opt_value": value}]});
        assert_eq!(run(rig, post("admin", "port", port)).0, 201);
    }
    assert_eq!(["green", "admin"].map(|it| vm(rig, it, network).1), ["10.0.0.5", "10.0.0.2"]);
}

/// Makes a port whose DHCP option has this value.
fn client(rig: &mut Rig, (project, network): (&str, &str), (name, value): (&str, &str)) -> Value {
    let version = if value.contains("::") { 6 } else { 4 };
    let port = json!({"project_id": project, "network_id": network,
        "extra_dhcp_opts": [{"opt_name": name, "opt_value": value, "ip_version": version}]});
    let (status, made) = run(rig, post("admin", "port", port));
    assert_eq!(status, 201, "{made}");
    made
}

/// The addresses that a project gets until the network has no more. Its ports are then deleted.
pub fn drain(rig: &mut Rig, project: &str, network: &str) -> Vec<Value> {
    let next = || Some(run(rig, port(project, network, None))).filter(|it| it.0 == 201);
    let ports = Vec::from_iter(std::iter::from_fn(next).map(|it| it.1));
    ports.iter().for_each(|it| delete(rig, "port", it));
    (0..10).for_each(|_| hear(rig, &BOTH));
    ports.iter().map(|it| it["fixed_ips"][0]["ip_address"].clone()).collect()
}

pub fn small(cidr: &str) -> Value {
    json!({"cidr": cidr, "ip_version": if cidr.contains(':') { 6 } else { 4 }})
}

#[test]
fn no_project_is_given_an_address_that_a_guests_dhcp_option_names() {
    let many = Vec::from_iter((1..=20).map(|it| format!("1.1.1.{it},"))).concat() + "{}";
    for (cidr, name, form) in [
        ("10.0.0.0/29", "dns-server", "{}"),
        ("10.0.0.0/29", "ntp-server", &many),
        ("10.0.0.0/29", "classless-static-route", "10.9.0.0/16,{}"),
        ("10.0.0.0/29", "wpad", "http://{}:80/wpad.dat"),
        ("fd00::/125", "dns-server", "[{}]"),
        ("fd00::/125", "bootfile-url", "tftp://[{}]/boot"),
    ] {
        for (holder, is_next_door) in [("red", false), ("red", true), ("admin", false)] {
            let rig = &mut start();
            let (network, _) = &shared(rig, small(cidr));
            let (elsewhere, _) = &shared(rig, small("10.1.0.0/29"));
            let (server, address) = vm(rig, holder, network);
            let option = (name, &*form.replace("{}", address.as_str().unwrap()));
            let at = ("red", &**if is_next_door { elsewhere } else { network });
            let first = client(rig, at, option);
            delete(rig, "port", &server);
            hear(rig, &BOTH);
            rig.servers[0] = rig.boot(0);
            hear(rig, &BOTH);
            let owner = if holder == "red" { "admin" } else { "blue" };
            for stranger in ["green", owner] {
                assert!(!drain(rig, stranger, network).contains(&address), "{form} {stranger}");
            }
            assert!(drain(rig, holder, network).contains(&address), "{form}");
            delete(rig, "port", &first);
            assert!(drain(rig, "green", network).contains(&address), "{form}");
        }
    }
}

#[test]
fn a_free_address_that_a_guest_names_is_given_out_last_until_its_server_has_come() {
    let rig = &mut start();
    let (network, _) = &shared(rig, small("10.0.0.0/29"));
    client(rig, ("red", network), ("dns-server", "10.0.0.3"));
    assert_eq!(drain(rig, "green", network), ["10.0.0.4", "10.0.0.5", "10.0.0.6", "10.0.0.3"]);
    assert_eq!(drain(rig, "red", network)[0], "10.0.0.3");
    assert_eq!(drain(rig, "green", network), ["10.0.0.4", "10.0.0.5", "10.0.0.6"]);
}

#[test]
fn an_address_that_a_guest_names_on_another_owners_network_is_given_out_last() {
    let server = "10.0.0.3";
    for (owner, is_subnets) in [("red", true), ("red", false), ("blue", false)] {
        let rig = &mut start();
        let (network, _) = &shared(rig, small("10.0.0.0/29"));
        let elsewhere =
            &rig.create("admin", "network", json!({"project_id": owner, "shared": true}));
        let mut subnet = json!({"network_id": elsewhere, "cidr": "10.1.0.0/29", "ip_version": 4});
        if is_subnets {
            subnet["dns_nameservers"] = json!([server]);
        }
        let subnet = json!({"id": rig.create(owner, "subnet", subnet)});
        let naming = match is_subnets {
            true => vec![("subnet", subnet)],
            false => [(); 2]
                .map(|()| ("port", client(rig, ("red", elsewhere), ("dns-server", server))))
                .into(),
        };
        assert_eq!(drain(rig, "green", network)[1], server, "red has no port here yet");
        vm(rig, "red", network);
        rig.servers[0] = rig.boot(0);
        hear(rig, &BOTH);
        assert_eq!(drain(rig, "red", network)[0], server);
        for (kind, it) in &naming {
            for stranger in ["green", "admin"] {
                assert_eq!(
                    drain(rig, stranger, network)[..3],
                    ["10.0.0.4", "10.0.0.5", "10.0.0.6"]
                );
            }
            delete(rig, kind, it);
        }
        assert_eq!(drain(rig, "green", network)[0], server);
    }
}

/// Gives a project a network of its own, whose subnet names a server.
pub fn name_at_home(rig: &mut Rig, project: &str, server: &Value) -> Value {
    let network = rig.create(project, "network", json!({}));
    let subnet = json!({"network_id": network, "cidr": "10.1.0.0/29", "ip_version": 4,
        "dns_nameservers": [server]});
    json!({"id": rig.create(project, "subnet", subnet)})
}

#[test]
fn a_full_pool_keeps_a_former_server_that_only_another_network_names() {
    for (cidr, is_external) in [("10.0.0.0/29", false), ("198.19.0.0/29", true)] {
        for holder in ["red", "admin", "blue"] {
            let rig = &mut start();
            let network = json!({"router:external": is_external, "shared": true});
            let network = &rig.create("admin", "network", network);
            rig.create(
                "admin",
                "subnet",
                json!({"network_id": network, "cidr": cidr, "ip_version": 4}),
            );
            let (server, address) = vm(rig, holder, network);
            vm(rig, "red", network);
            let subnet = name_at_home(rig, "red", &address);
            delete(rig, "port", &server);
            rig.servers[0] = rig.boot(0);
            (0..10).for_each(|_| hear(rig, &BOTH));
            let drawn = drain(rig, "green", network);
            assert!(drawn.len() == 3 && !drawn.contains(&address), "{cidr} {holder} {drawn:?}");
            assert!(drain(rig, holder, network).contains(&address), "{cidr} {holder}");
            assert!(!drain(rig, "green", network).contains(&address), "{cidr} {holder}");
            delete(rig, "subnet", &subnet);
            assert!(drain(rig, "green", network).contains(&address), "{cidr} {holder}");
        }
    }
}

#[test]
fn a_stranger_keeps_no_address_by_naming_it() {
    let rig = &mut start();
    let (network, _) = &shared(rig, small("10.0.0.0/29"));
    let (server, address) = vm(rig, "red", network);
    name_at_home(rig, "blue", &address);
    delete(rig, "port", &server);
    hear(rig, &BOTH);
    assert!(drain(rig, "green", network).contains(&address));
}

#[test]
fn a_floating_ip_that_its_project_names_is_kept_and_counts_against_its_quota() {
    let rig = &mut start();
    let network = &rig.create("admin", "network", json!({"router:external": true, "shared": true}));
    let subnet = json!({"network_id": network, "cidr": "198.19.0.0/29", "ip_version": 4});
    rig.create("admin", "subnet", subnet);
    let any = json!({"floating_network_id": network});
    let (_, server) = run(rig, post("red", "floatingip", any.clone()));
    let address = &server["floating_ip_address"];
    let subnet = name_at_home(rig, "red", address);
    delete(rig, "floatingip", &server);
    (0..10).for_each(|_| hear(rig, &BOTH));
    let drawn = drain(rig, "green", network);
    assert!(drawn.len() == 4 && !drawn.contains(address), "{drawn:?}");
    let named = json!({"floating_network_id": network, "floating_ip_address": address});
    assert_eq!(run(rig, post("green", "floatingip", named.clone())).0, 409);

    let quota = json!({"quota": {"public_address": 1}});
    assert_eq!(run(rig, write("admin", "PUT", "quotas/red", quota, None)).0, 200);
    assert_eq!(run(rig, post("red", "floatingip", any)).0, 409);
    let (status, again) = run(rig, post("red", "floatingip", named));
    assert_eq!(status, 201);
    delete(rig, "floatingip", &again);
    delete(rig, "subnet", &subnet);
    (0..10).for_each(|_| hear(rig, &BOTH));
    assert!(drain(rig, "green", network).contains(address));
}

#[test]
fn a_later_client_keeps_a_former_servers_address_too() {
    let rig = &mut start();
    let (network, _) = &shared(rig, small("10.0.0.0/29"));
    let (elsewhere, _) = &shared(rig, small("10.1.0.0/29"));
    let (server, address) = vm(rig, "red", network);
    let (at, option) = (("red", &**elsewhere), ("dns-server", address.as_str().unwrap()));
    let first = client(rig, at, option);
    delete(rig, "port", &server);
    client(rig, at, option);
    delete(rig, "port", &first);
    hear(rig, &BOTH);
    assert!(!drain(rig, "green", network).contains(&address));
}

#[test]
fn no_project_takes_the_public_address_of_a_guests_former_server() {
    let rig = &mut start();
    let network = &rig.create("admin", "network", json!({"router:external": true, "shared": true}));
    let subnet = json!({"network_id": network, "cidr": "198.19.0.0/29", "ip_version": 4});
    rig.create("admin", "subnet", subnet);
    let (server, address) = vm(rig, "red", network);
    client(rig, ("red", network), ("dns-server", address.as_str().unwrap()));
    delete(rig, "port", &server);
    (0..10).for_each(|_| hear(rig, &BOTH));
    let drawn = drain(rig, "green", network);
    assert!(drawn.len() == 3 && !drawn.contains(&address), "{drawn:?}");
    let floating = json!({"floating_network_id": network, "floating_ip_address": address});
    for (project, status) in [("green", 409), ("red", 201)] {
        assert_eq!(run(rig, post(project, "floatingip", floating.clone())).0, status);
    }
}

#[test]
fn no_project_is_given_the_public_address_of_a_name_server() {
    let rig = &mut start();
    let network = &rig.create("admin", "network", json!({"router:external": true, "shared": true}));
    let subnet = json!({"network_id": network, "cidr": "198.19.0.0/29", "ip_version": 4,
        "dns_nameservers": ["198.19.0.2", "198.19.0.4", "198.19.0.6", "198.20.0.1"]});
    rig.create("admin", "subnet", subnet);
    let floating = || post("admin", "floatingip", json!({"floating_network_id": network}));
    let mut drawn =
        [vm(rig, "red", network).1, run(rig, floating()).1["floating_ip_address"].take()];
    drawn.sort_by_key(Value::to_string);
    assert_eq!(drawn, ["198.19.0.3", "198.19.0.5"]);
    assert_eq!(run(rig, floating()).0, 409);
    assert_eq!(run(rig, port("admin", network, Some(&json!("198.19.0.4")))).0, 201);
}

#[test]
fn a_balancers_address_waits_for_every_host_of_its_tenant() {
    let rig = &mut start();
    let (network, subnet) = &shared(rig, private());
    vm(rig, "blue", network);
    let body = json!({"loadbalancer": {"vip_subnet_id": subnet}});
    let (_, made) = run(rig, write("red", "POST", "lbaas/loadbalancers", body, None));
    delete(rig, "lbaas/loadbalancer", &made);
    for (hosts, status) in [(&OTHER[..], 409), (&BOTH, 201)] {
        hear(rig, hosts);
        assert_eq!(run(rig, port("green", network, Some(&made["vip_address"]))).0, status);
    }
}

#[test]
fn a_restore_dates_the_return_of_a_member_only_if_that_was_away() {
    let rig = &mut start();
    let (network, subnet) = &shared(rig, private());
    let member = json!({"address": vm(rig, "red", network).1, "protocol_port": 80});
    let pool = json!({"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": [member]});
    let body = json!({"loadbalancer": {"vip_subnet_id": subnet, "pools": [pool]}});
    let (_, made) = run(rig, write("red", "POST", "lbaas/loadbalancers", body, None));
    let backup = rig.store.clone();
    for is_away in [false, true] {
        if is_away {
            let path = format!("lbaas/loadbalancers/{}?cascade=true", made["id"].as_str().unwrap());
            assert_eq!(run(rig, write("red", "DELETE", &path, Value::Null, None)).0, 204);
        }
        let mut restored = backup.snapshot();
        View::of(&rig.store.snapshot()).unwrap().annotate(&mut restored);
        let view = View::of(&restored).unwrap();
        let (_, member) = view.tenants().find_map(|it| it.all::<Member>().next()).unwrap();
        assert_eq!(member.object.serves_since.epoch() > rig.store.revision.epoch(), is_away);
    }
}

fn unshared(rig: &mut Rig) -> String {
    let (network, mut subnet) = (rig.create("blue", "network", json!({})), private());
    subnet["network_id"] = json!(network);
    rig.create("blue", "subnet", subnet);
    network
}

fn set_shared(rig: &mut Rig, network: &str, is_shared: bool) {
    let body = json!({"network": {"shared": is_shared}});
    rig.call("admin", "PUT", &format!("networks/{network}"), body);
}

#[test]
fn an_address_that_was_released_before_its_network_was_shared_waits_too() {
    let rig = &mut start();
    let network = &unshared(rig);
    let address = released(rig, "blue", network);
    set_shared(rig, network, true);
    hear(rig, &OTHER);
    assert_ne!(vm(rig, "green", network).1, address);
}

#[test]
fn a_host_that_knows_that_a_vm_has_left_it_withholds_nothing() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let (made, address) = vm(rig, "red", network);
    let path = format!("ports/{}", made["id"].as_str().unwrap());
    rig.call("admin", "PUT", &path, json!({"port": {"binding:host_id": "host-1"}}));
    hear(rig, &BOTH);
    delete(rig, "port", &made);
    hear(rig, &OTHER);
    assert_eq!(run(rig, port("green", network, Some(&address))).0, 201);
}

/// As `meshgate restore` does it over a store that has lost nothing.
pub fn restore(rig: &mut Rig, backup: &Store) {
    begin_restore(rig, backup);
    (0..9).for_each(|_| hear(rig, &OTHER));
}

/// Its quarantine has only just begun.
fn begin_restore(rig: &mut Rig, backup: &Store) {
    switch_epoch(rig, backup);
    rig.servers[0] = rig.boot(0);
    hear(rig, &OTHER);
}

/// What the command itself writes.
fn switch_epoch(rig: &mut Rig, backup: &Store) {
    let old = rig.store.snapshot();
    rig.store = backup.clone();
    rig.store.revision = old.revision;
    rig.store = rig.store.clone().restored();
    for write in account_for_epoch(&old, &rig.store.snapshot()).unwrap() {
        assert!(matches!(rig.store.commit(&write), Outcome::Saved(_)));
    }
}

#[test]
fn a_restore_that_erases_a_networks_sharing_gives_no_erased_guests_address_away() {
    for (is_deleted, restores) in [(false, 1), (true, 1), (false, 2)] {
        let rig = &mut start();
        let (network, backup) = (&unshared(rig), rig.store.clone());
        set_shared(rig, network, true);
        let address =
            if is_deleted { released(rig, "red", network) } else { vm(rig, "red", network).1 };
        (0..restores).for_each(|_| restore(rig, &backup));
        assert_ne!(vm(rig, "blue", network).1, address);
        assert_eq!(run(rig, port("blue", network, Some(&address))).0, 409);
        hear(rig, &BOTH);
        assert_eq!(run(rig, port("blue", network, Some(&address))).0, 201);
    }
}

#[test]
fn after_a_restore_an_absent_host_withholds_only_what_it_had() {
    let rig = &mut start();
    let ((network, _), backup) = (&shared(rig, private()), rig.store.clone());
    let (erased, public) = (&unshared(rig), &rig.public.clone());
    vm(rig, "blue", erased);
    let (_, address) = vm(rig, "red", public);
    restore(rig, &backup);
    vm(rig, "green", network);
    let floating = || post("admin", "floatingip", json!({"floating_network_id": public}));
    let quota = json!({"quota": {"floatingip": -1, "public_address": -1}});
    rig.call("admin", "PUT", "quotas/admin", quota);
    let drawn = Vec::from_iter((0..256).map(|_| run(rig, floating())).filter(|it| it.0 == 201));
    assert!(drawn.len() > 200 && drawn.iter().all(|it| it.1["floating_ip_address"] != address));
    hear(rig, &BOTH);
    assert!(rig.store.snapshot().globals.iter().all(|it| !it.0.starts_with("release/")));
    assert_eq!(run(rig, floating()).1["floating_ip_address"], address);
}

#[test]
fn a_port_whose_move_a_restore_has_erased_stays_with_its_project_for_that_host() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let body = json!({"project_id": "red", "network_id": network, "binding:host_id": "host-1"});
    let (_, made) = run(rig, post("admin", "port", body));
    let (backup, path) = (rig.store.clone(), format!("ports/{}", made["id"].as_str().unwrap()));
    rig.call("admin", "PUT", &path, json!({"port": {"binding:host_id": "host-0"}}));
    restore(rig, &backup);
    delete(rig, "port", &made);
    hear(rig, &OTHER);
    assert_ne!(vm(rig, "green", network).1, made["fixed_ips"][0]["ip_address"]);
}

#[test]
fn a_vlan_that_a_restore_gives_back_carries_nothing_while_a_host_may_bridge_it_for_another() {
    let rig = &mut start();
    let vlan = |rig: &mut Rig, project| {
        let network = json!({"project_id": project, "provider:network_type": "vlan",
            "provider:physical_network": "cable", "provider:segmentation_id": 100});
        run(rig, post("admin", "network", network)).1
    };
    let withheld = |view: &View| view.withheld_networks().count();
    let (network, backup) = (vlan(rig, "red"), rig.store.clone());
    for expected in [0, 1] {
        let mut restored = backup.snapshot();
        View::of(&rig.store.snapshot()).unwrap().annotate(&mut restored);
        assert_eq!(withheld(&View::of(&restored).unwrap()), expected);
        if expected == 0 {
            delete(rig, "network", &network);
        }
    }
    let network = vlan(rig, "green");
    vm(rig, "green", network["id"].as_str().unwrap());
    restore(rig, &backup);
    for (hosts, expected) in [(&OTHER[..], 1), (&OTHER, 1), (&BOTH, 0)] {
        hear(rig, hosts);
        for write in rig.servers[0].cache.reclaims() {
            rig.run(0, write);
        }
        rig.feed(0);
        assert_eq!(withheld(rig.servers[0].cache.view()), expected);
    }
}

#[test]
fn a_vlan_that_a_restore_gives_back_is_withheld_from_another_network_of_its_owner_too() {
    let rig = &mut start();
    let vlan = |rig: &mut Rig| {
        let network = json!({"shared": true, "provider:network_type": "vlan",
            "provider:physical_network": "cable", "provider:segmentation_id": 100});
        run(rig, post("admin", "network", network)).1
    };
    let (network, backup) = (vlan(rig), rig.store.clone());
    delete(rig, "network", &network);
    let network = vlan(rig);
    vm(rig, "green", network["id"].as_str().unwrap());
    restore(rig, &backup);
    hear(rig, &OTHER);
    for write in rig.servers[0].cache.reclaims() {
        rig.run(0, write);
    }
    rig.feed(0);
    assert_eq!(rig.servers[0].cache.view().withheld_networks().count(), 1);
}

#[test]
fn a_project_gets_no_resting_address_back_that_another_has_had_since_the_backup() {
    let rig = &mut start();
    let public = &rig.public.clone();
    let (address, backup) = (released(rig, "red", public), rig.store.clone());
    (0..10).for_each(|_| hear(rig, &BOTH));
    let path = format!(
        "ports/{}",
        run(rig, port("green", public, Some(&address))).1["id"].as_str().unwrap()
    );
    rig.call("admin", "PUT", &path, json!({"port": {"binding:host_id": "host-0"}}));
    restore(rig, &backup);
    assert_eq!(run(rig, port("red", public, Some(&address))).0, 409);
    let any = || post("admin", "port", json!({"project_id": "red", "network_id": public}));
    assert!((0..256).all(|_| run(rig, any()).1["fixed_ips"][0]["ip_address"] != address));
    hear(rig, &BOTH);
    assert_eq!(run(rig, port("red", public, Some(&address))).0, 201);
}

#[test]
fn a_restored_port_is_not_bound_while_a_host_delivers_its_address_to_another_project() {
    let rig = &mut start();
    let ((network, _), address) = (&shared(rig, private()), json!("10.0.0.2"));
    let ((_, made), backup) = (run(rig, port("red", network, Some(&address))), rig.store.clone());
    delete(rig, "port", &made);
    assert_eq!(vm(rig, "green", network).1, address);
    restore(rig, &backup);
    let path = format!("ports/{}", made["id"].as_str().unwrap());
    let bind =
        || write("admin", "PUT", &path, json!({"port": {"binding:host_id": "host-1"}}), None);
    assert_eq!(run(rig, bind()).0, 409);
    let balancer = json!({"loadbalancer": {"vip_port_id": made["id"]}});
    assert_eq!(run(rig, write("red", "POST", "lbaas/loadbalancers", balancer, None)).0, 409);
    hear(rig, &BOTH);
    assert_eq!(run(rig, bind()).0, 200);
}

#[test]
fn a_leftover_binding_gives_a_restored_port_no_vm_while_its_address_leads_to_another_project() {
    for is_activated in [false, true] {
        let rig = &mut start();
        let (network, _) = &shared(rig, private());
        let (made, address) = vm(rig, "red", network);
        let path = format!("ports/{}/bindings", made["id"].as_str().unwrap());
        rig.call("admin", "POST", &path, json!({"binding": {"host": "host-1"}}));
        assert_eq!(run(rig, bind(&made, "")).0, 200);
        let backup = rig.store.clone();
        delete(rig, "port", &made);
        hear(rig, &BOTH);
        assert_eq!(vm(rig, "green", network).1, address);
        restore(rig, &backup);
        let request = || match is_activated {
            true => write("admin", "PUT", &format!("{path}/host-1/activate"), Value::Null, None),
            false => bind(&made, "host-1"),
        };
        assert_eq!(run(rig, request()).0, 409);
        hear(rig, &BOTH);
        assert_eq!(run(rig, request()).0, 200);
    }
}

#[test]
fn a_restored_port_becomes_no_subport_while_a_host_delivers_its_address_to_another_project() {
    let rig = &mut start();
    let ((network, _), address) = (&shared(rig, private()), json!("10.0.0.2"));
    let (_, made) = run(rig, port("admin", network, Some(&address)));
    let (parent, _) = vm(rig, "admin", network);
    let trunk = rig.create("admin", "trunk", json!({"port_id": parent["id"]}));
    let backup = rig.store.clone();
    delete(rig, "port", &made);
    assert_eq!(vm(rig, "green", network).1, address);
    restore(rig, &backup);
    let subport = json!({"port_id": made["id"], "segmentation_type": "vlan", "segmentation_id": 7});
    let path = format!("trunks/{trunk}/add_subports");
    let add = || write("admin", "PUT", &path, json!({"sub_ports": [subport]}), None);
    assert_eq!(run(rig, add()).0, 409);
    hear(rig, &BOTH);
    assert_eq!(run(rig, add()).0, 200);
}

/// The store is wiped and gets the backup, and `host-0` hears nothing of that.
fn lose_store(rig: &mut Rig, backup: Store) {
    rig.store = backup.restored();
    (0..10).for_each(|_| hear(rig, &OTHER));
}

fn run_beside_absent_host(rig: &mut Rig, write: Write) -> (u16, Value) {
    let write = rig.prepare(0, write);
    let number = rig.submit(0, write);
    for _ in 0..4 {
        let steps = rig.poll(0);
        rig.execute(0, steps);
        hear(rig, &OTHER);
    }
    let response = rig.finish(0, number).response;
    (response.status, member(&response.body))
}

#[test]
fn a_wiped_store_gives_no_forgotten_guests_address_away() {
    for is_retired in [false, true] {
        let rig = &mut start();
        let network = &unshared(rig);
        let (_, spare) = run(rig, port("blue", network, Some(&json!("10.0.0.9"))));
        let backup = rig.store.clone();
        set_shared(rig, network, true);
        let (_, address) = vm(rig, "red", network);
        lose_store(rig, backup);
        let path = format!("ports/{}", spare["id"].as_str().unwrap());
        let requests = |public: &str| {
            let any = json!({"project_id": "blue", "network_id": network});
            [
                port("blue", network, Some(&address)),
                post("admin", "port", any),
                write("admin", "PUT", &path, json!({"port": {"binding:host_id": "host-1"}}), None),
                post("admin", "floatingip", json!({"floating_network_id": public})),
            ]
        };
        let answers = requests(&rig.public).map(|it| run_beside_absent_host(rig, it));
        assert!(answers.iter().all(|it| it.0 == 409), "{answers:?}");
        assert!(answers[0].1.to_string().contains("host-0"), "{answers:?}");
        if is_retired {
            rig.run(0, plain(Work::Remove { name: "host-0".into(), force: true }));
            rig.feed(0);
            rig.pass(1000);
        } else {
            hear(rig, &BOTH);
        }
        assert_eq!(requests(&rig.public).map(|it| run(rig, it).0), [201, 201, 200, 201]);
    }
}

pub fn put(kind: &str, it: &Value, changes: Value) -> Write {
    let path = format!("{kind}s/{}", it["id"].as_str().unwrap());
    write("admin", "PUT", &path, json!({kind: changes}), None)
}

fn pair(port: &Value, address: &Value) -> Write {
    put("port", port, json!({"allowed_address_pairs": [{"ip_address": address}]}))
}

#[test]
fn a_new_pair_waits_for_the_host_that_has_its_address_for_another_project() {
    for is_store_lost in [false, true] {
        let rig = &mut start();
        let (network, _) = &shared(rig, private());
        let [own, other] = ["red", "blue"].map(|it| vm(rig, it, network).0);
        let backup = rig.store.clone();
        let address = &released(rig, "red", network);
        if is_store_lost {
            lose_store(rig, backup);
        } else {
            hear(rig, &OTHER);
            assert_eq!(run(rig, pair(&own, address)).0, 200);
            assert_eq!(run(rig, pair(&other, &json!("0.0.0.0/0"))).0, 200);
        }
        assert_eq!(run_beside_absent_host(rig, pair(&other, address)).0, 409);
        assert_eq!(run(rig, put("port", &other, json!({"name": "other"}))).0, 200);
        hear(rig, &BOTH);
        assert_eq!(run(rig, pair(&other, address)).0, 200);
    }
}

#[test]
fn a_wiped_store_gives_no_router_an_address_until_every_host_has_caught_up() {
    let rig = &mut start();
    let backup = rig.store.clone();
    lose_store(rig, backup);
    let router = json!({"external_gateway_info": {"network_id": rig.public}});
    assert_eq!(run_beside_absent_host(rig, post("blue", "router", router.clone())).0, 409);
    hear(rig, &BOTH);
    assert_eq!(run(rig, post("blue", "router", router)).0, 201);
}

#[test]
fn a_restored_floating_ip_gets_no_vm_while_a_host_delivers_it_to_another_project() {
    let ways = ["associated", "forwarded", "moved", "bound", "edited"];
    for (is_store_lost, way) in ways.into_iter().flat_map(|it| [(false, it), (true, it)]) {
        let rig = &mut start();
        let (public, network) = (rig.public.clone(), rig.create("blue", "network", json!({})));
        let subnet = json!({"network_id": network, "cidr": "10.0.0.0/24", "ip_version": 4});
        let subnet = json!({"subnet_id": rig.create("blue", "subnet", subnet)});
        let router = json!({"external_gateway_info": {"network_id": public}});
        let router = rig.create("blue", "router", router);
        rig.call("blue", "PUT", &format!("routers/{router}/add_router_interface"), subnet);
        let heir = rig.create("blue", "port", json!({"network_id": network}));
        let (_, spare) =
            run(rig, post("blue", "floatingip", json!({"floating_network_id": public})));
        let unbound = json!({"id": rig.create("blue", "port", json!({"network_id": network}))});
        if matches!(way, "moved" | "bound") {
            assert_eq!(
                run(rig, put("floatingip", &spare, json!({"port_id": unbound["id"]}))).0,
                200
            );
        }
        let path = format!("floatingips/{}/port_forwardings", spare["id"].as_str().unwrap());
        let forwarding = |port: &Value| {
            json!({"port_forwarding":
                {"internal_port_id": port, "internal_port": 80, "external_port": 80}})
        };
        let made = (way == "edited").then(|| {
            let made = run(rig, write("blue", "POST", &path, forwarding(&unbound["id"]), None)).1;
            format!("{path}/{}", made["id"].as_str().unwrap())
        });
        let backup = rig.store.clone();
        if let Some(made) = &made {
            assert_eq!(run(rig, write("blue", "DELETE", made, Value::Null, None)).0, 204);
        }
        delete(rig, "floatingip", &spare);
        (0..10).for_each(|_| hear(rig, &BOTH));
        let (_, former) = run(rig, port("red", &public, Some(&spare["floating_ip_address"])));
        assert_eq!(run(rig, put("port", &former, json!({"binding:host_id": "host-0"}))).0, 200);
        if is_store_lost {
            lose_store(rig, backup);
        } else {
            begin_restore(rig, &backup);
        }
        let forwarding = forwarding(&json!(heir));
        let request = || match way {
            "edited" => write("blue", "PUT", made.as_ref().unwrap(), forwarding.clone(), None),
            "bound" => put("port", &unbound, json!({"binding:host_id": "host-1"})),
            "forwarded" => write("blue", "POST", &path, forwarding.clone(), None),
            _ => put("floatingip", &spare, json!({"port_id": heir})),
        };
        assert_eq!(run_beside_absent_host(rig, request()).0, 409, "{way}");
        hear(rig, &BOTH);
        assert!(run(rig, request()).0 < 300);
    }
}

/// The backup is taken, and blue's `path` deleted. Red's VM on `host-0` then gets its public address.
fn back_up_and_lose(rig: &mut Rig, path: &str, changes: Value, address: &Value) -> Store {
    let backup = rig.store.clone();
    let method = if changes.is_null() { "DELETE" } else { "PUT" };
    assert!(run(rig, write("blue", method, path, changes, None)).0 < 300);
    (0..10).for_each(|_| hear(rig, &BOTH));
    let (_, former) = run(rig, port("red", &rig.public.clone(), Some(address)));
    assert_eq!(run(rig, bind(&former, "host-0")).0, 200);
    backup
}

fn bind(port: &Value, host: &str) -> Write {
    put("port", port, json!({"binding:host_id": host}))
}

/// Blue's network, its subnet, and a router that has a gateway.
fn blues_network(rig: &mut Rig, cidr: &str) -> (String, Value, Value) {
    let network = rig.create("blue", "network", json!({}));
    let subnet = json!({"network_id": network, "cidr": cidr, "ip_version": 4});
    let subnet = json!({"subnet_id": rig.create("blue", "subnet", subnet)});
    let router = json!({"external_gateway_info": {"network_id": rig.public}});
    (network, subnet, run(rig, post("blue", "router", router)).1)
}

fn attach(router: &Value, end: &Value) -> Write {
    let path = format!("routers/{}/add_router_interface", router["id"].as_str().unwrap());
    write("admin", "PUT", &path, end.clone(), None)
}

#[test]
fn no_vm_may_announce_the_way_to_a_restored_floating_ip_that_leads_to_another_project() {
    let pairs = |it| json!({"allowed_address_pairs": [{"ip_address": it}]});
    let insecure = json!({"port_security_enabled": false, "security_groups": [],
        "allowed_address_pairs": []});
    for leave in [pairs("10.0.0.100"), pairs("10.0.0.96/28"), pairs("0.0.0.0/0"), insecure] {
        for is_store_lost in [false, true] {
            let rig = &mut start();
            let (network, subnet, router) = &blues_network(rig, "10.0.0.0/24");
            assert_eq!(run(rig, attach(router, subnet)).0, 200);
            let [vip, idle] = ["10.0.0.100", "10.0.0.50"]
                .map(|it| run(rig, port("blue", network, Some(&json!(it)))).1);
            assert_eq!(run(rig, put("port", &idle, leave.clone())).0, 200);
            let (running, _) = vm(rig, "blue", network);
            let floating = json!({"floating_network_id": rig.public, "port_id": vip["id"]});
            let (_, floating) = run(rig, post("blue", "floatingip", floating));
            let path = format!("floatingips/{}", floating["id"].as_str().unwrap());
            let backup =
                back_up_and_lose(rig, &path, Value::Null, &floating["floating_ip_address"]);
            if is_store_lost {
                lose_store(rig, backup);
            } else {
                begin_restore(rig, &backup);
                let elsewhere = put("port", &running, pairs("10.0.0.128/25"));
                assert_eq!(run_beside_absent_host(rig, elsewhere).0, 200);
            }
            let requests = || [put("port", &running, leave.clone()), bind(&idle, "host-1")];
            assert_eq!(requests().map(|it| run_beside_absent_host(rig, it).0), [409; 2], "{leave}");
            assert_eq!(run(rig, bind(&running, "host-1")).0, 200);
            hear(rig, &BOTH);
            assert_eq!(requests().map(|it| run(rig, it).0), [200; 2]);
        }
    }
}

#[test]
fn a_restored_router_gets_no_new_vm_while_a_host_delivers_its_address_to_another_project() {
    let rig = &mut start();
    let (network, subnet, router) = &blues_network(rig, "10.0.0.0/24");
    let (_, second, _) = &blues_network(rig, "10.0.1.0/24");
    assert_eq!(run(rig, attach(router, subnet)).0, 200);
    let (_, idle) = run(rig, port("blue", network, Some(&json!("10.0.0.50"))));
    let path = format!("routers/{}", router["id"].as_str().unwrap());
    let address = &router["external_gateway_info"]["external_fixed_ips"][0]["ip_address"];
    let unset = json!({"router": {"external_gateway_info": {}}});
    let backup = back_up_and_lose(rig, &path, unset, address);
    begin_restore(rig, &backup);
    let requests = || [bind(&idle, "host-1"), attach(router, second)];
    assert_eq!(requests().map(|it| run_beside_absent_host(rig, it).0), [409; 2]);
    hear(rig, &BOTH);
    assert_eq!(requests().map(|it| run(rig, it).0), [200; 2]);
}

#[test]
fn a_restored_router_gets_no_vm_by_a_second_router_a_route_or_a_new_address() {
    let rig = &mut start();
    let (front, subnet, outer) = &blues_network(rig, "10.0.0.0/24");
    let (back, second, _) = &blues_network(rig, "10.0.1.0/24");
    let (apart, ..) = &blues_network(rig, "10.0.2.0/24");
    let inner = &run(rig, post("blue", "router", json!({}))).1;
    let [leg, idle, stranger] = [(front, "10.0.0.2"), (back, "10.0.1.50"), (apart, "10.0.2.50")]
        .map(|(network, address)| run(rig, port("blue", network, Some(&json!(address)))).1);
    for (router, end) in [(outer, subnet), (inner, &json!({"port_id": leg["id"]})), (inner, second)]
    {
        assert_eq!(run(rig, attach(router, end)).0, 200);
    }
    let (running, _) = vm(rig, "blue", front);
    let path = format!("routers/{}", outer["id"].as_str().unwrap());
    let address = &outer["external_gateway_info"]["external_fixed_ips"][0]["ip_address"];
    let backup =
        back_up_and_lose(rig, &path, json!({"router": {"external_gateway_info": {}}}), address);
    begin_restore(rig, &backup);
    let requests = || {
        [
            bind(&idle, "host-1"),
            put(
                "router",
                inner,
                json!({"routes": [{"destination": "0.0.0.0/0", "nexthop": "10.0.0.1"}]}),
            ),
            put("port", &running, json!({"fixed_ips": [{"ip_address": "10.0.0.77"}]})),
        ]
    };
    assert_eq!(requests().map(|it| run_beside_absent_host(rig, it).0), [409; 3]);
    let harmless = [
        bind(&stranger, "host-1"),
        bind(&running, "host-1"),
        put("router", inner, json!({"name": "a"})),
    ];
    assert_eq!(harmless.map(|it| run_beside_absent_host(rig, it).0), [200; 3]);
    hear(rig, &BOTH);
    assert_eq!(requests().map(|it| run(rig, it).0), [200; 3]);
}

#[test]
fn an_inactive_binding_brings_no_guest_to_a_host_that_has_lost_its_physical_network() {
    for is_activated in [false, true] {
        let rig = &mut start();
        let flat = json!({"provider:network_type": "flat", "provider:physical_network": "cable"});
        let network = &rig.create("admin", "network", flat);
        let (made, _) = vm(rig, "admin", network);
        let path = format!("ports/{}/bindings", made["id"].as_str().unwrap());
        rig.call("admin", "POST", &path, json!({"binding": {"host": "host-1"}}));
        rig.call("admin", "PUT", &format!("{path}/host-1/activate"), Value::Null);
        let request = || match is_activated {
            true => write("admin", "PUT", &format!("{path}/host-0/activate"), Value::Null, None),
            false => bind(&made, "host-0"),
        };
        for (physical_network, status) in [("other", 409), ("cable", 200)] {
            hear_with(rig, &BOTH, physical_network);
            assert_eq!(run(rig, request()).0, status);
        }
    }
}

#[test]
fn a_restored_address_serves_no_pair_or_router_while_a_host_delivers_it_to_another_project() {
    let rig = &mut start();
    let ((network, _), address) = (&shared(rig, private()), json!("10.0.0.2"));
    let [vip, idle] =
        [&address, &json!("10.0.0.50")].map(|it| run(rig, port("admin", network, Some(it))).1);
    assert_eq!(run(rig, pair(&idle, &address)).0, 200);
    let (router, backup) = (run(rig, post("admin", "router", json!({}))).1, rig.store.clone());
    [&vip, &idle].into_iter().for_each(|it| delete(rig, "port", it));
    assert_eq!(vm(rig, "green", network).1, address);
    restore(rig, &backup);
    let requests = || [bind(&idle, "host-1"), attach(&router, &json!({"port_id": vip["id"]}))];
    assert_eq!(requests().map(|it| run_beside_absent_host(rig, it).0), [409; 2]);
    hear(rig, &BOTH);
    assert_eq!(requests().map(|it| run(rig, it).0), [200; 2]);
}

#[test]
fn a_wiped_store_waits_for_no_host_to_move_a_vm_or_to_fill_a_new_network() {
    let rig = &mut start();
    let network = &unshared(rig);
    let ((made, _), backup) = (vm(rig, "blue", network), rig.store.clone());
    lose_store(rig, backup);
    let path = format!("ports/{}", made["id"].as_str().unwrap());
    rig.call("admin", "PUT", &path, json!({"port": {"binding:host_id": "host-1"}}));
    let (network, _) = &shared(rig, private());
    assert_eq!(["red", "green"].map(|it| vm(rig, it, network).1), ["10.0.0.2", "10.0.0.3"]);
}

fn objects(snapshot: &Snapshot) -> impl Iterator<Item = &Object> {
    let records = snapshot.tenants.iter().flat_map(|it| &it.records);
    records.filter_map(|it| it.1.as_ref()?.object.as_ref())
}

/// A backup, as an epoch begins with it.
fn in_doubt(store: &Store) -> Store {
    let (mut backup, mut begun) = (store.clone(), store.snapshot());
    doubt_segments(&mut begun);
    for it in begun.tenants {
        let records = it.records.into_iter().map(|(id, record)| (id, record.unwrap()));
        backup.tenants.insert(it.tenant, (it.head, records.collect()));
    }
    backup
}

#[test]
fn a_wiped_store_doubts_its_vlans_until_every_host_has_caught_up() {
    let rig = &mut start();
    let network = json!({"provider:network_type": "vlan", "provider:physical_network": "cable",
        "provider:segmentation_id": 100});
    let (_, network) = run(rig, post("admin", "network", network));
    let backup = in_doubt(&rig.store);
    lose_store(rig, backup);
    for (hosts, expected) in [(&OTHER[..], 1), (&BOTH, 0)] {
        hear(rig, hosts);
        for write in rig.servers[0].cache.reclaims() {
            rig.run(0, write);
        }
        let is_doubted = |it: &&Object| matches!(it, Object::Network(it) if it.is_in_doubt);
        assert_eq!(objects(&rig.store.snapshot()).filter(is_doubted).count(), expected);
    }
    rig.feed(0);
    assert_eq!(rig.get("admin", &format!("networks/{}", network["id"].as_str().unwrap())), network);
}

#[test]
fn a_restored_port_names_the_hosts_that_it_has_had_since_the_backup() {
    let rig = &mut start();
    let network = &unshared(rig);
    let ((made, _), mut backup) = (vm(rig, "blue", network), rig.store.snapshot());
    let path = format!("ports/{}", made["id"].as_str().unwrap());
    for host in ["host-1", "host-0", "host-1"] {
        rig.call("admin", "PUT", &path, json!({"port": {"binding:host_id": host}}));
    }
    let hosts = |snapshot: &Snapshot| {
        objects(snapshot).find_map(|it| match it {
            Object::Port(port) => Some(Vec::from_iter(port.own_hosts())),
            _ => None,
        })
    };
    let mut again = backup.clone();
    View::of(&rig.store.snapshot()).unwrap().annotate(&mut backup);
    View::of(&backup).unwrap().annotate(&mut again);
    let expected = Some(BOTH.map(|it| rig.agent(it)).into());
    assert_eq!([hosts(&backup), hosts(&again)], [expected.clone(), expected]);
}

#[test]
fn a_server_that_outlives_the_store_names_the_hosts_that_a_port_has_had_since_the_backup() {
    let rig = &mut start();
    let network = &unshared(rig);
    let ((made, _), backup) = (vm(rig, "blue", network), rig.store.clone());
    let path = format!("ports/{}", made["id"].as_str().unwrap());
    rig.call("admin", "PUT", &path, json!({"port": {"binding:host_id": "host-1"}}));
    rig.feed(0);
    rig.servers[0].cache.reset(&Snapshot::default(), rig.now).unwrap();
    lose_store(rig, backup);
    let revision = rig.store.revision;
    hear(rig, &OTHER);
    assert!(rig.store.log.iter().all(|it| it.revision <= revision || it.changes.is_empty()));
    let hosts = objects(&rig.store.snapshot()).find_map(|it| match it {
        Object::Port(port) => Some(Vec::from_iter(port.own_hosts())),
        _ => None,
    });
    assert_eq!(hosts, Some(BOTH.map(|it| rig.agent(it)).into()));
}

/// Gives a port on `host-0` so many pairs, with MACs of that round.
fn replace_pairs(rig: &mut Rig, port: &Value, round: u8, count: u8) -> u16 {
    let path = format!("ports/{}", port["id"].as_str().unwrap());
    let pair = |it| json!({"ip_address": "10.0.0.2", "mac_address": format!("02:00:00:00:{round:02x}:{it:02x}")});
    let body = json!({"port": {"allowed_address_pairs": Vec::from_iter((0..count).map(pair))}});
    rig.feed(0);
    run(rig, write("blue", "PUT", &path, body, None)).0
}

/// Returns the port, and how many of 200 such edits were taken while its host was dead.
fn churn_beside_dead_host(rig: &mut Rig) -> (Value, usize) {
    let network = &unshared(rig);
    let (made, _) = vm(rig, "blue", network);
    crate::limits::report_size(rig, 6 << 20);
    let has_room = |&round: &u8| {
        hear(rig, &OTHER);
        replace_pairs(rig, &made, round, 32) == 200
    };
    let edits = (0..200).take_while(has_room).count();
    (made, edits)
}

#[test]
fn what_a_dead_host_withholds_counts_against_the_project_that_gave_it_up() {
    let rig = &mut start();
    let (made, edits) = churn_beside_dead_host(rig);
    assert!((10..60).contains(&edits), "{edits}");
    assert_eq!(replace_pairs(rig, &made, 200, 31), 503);
    assert_eq!(run(rig, post("green", "network", json!({}))).0, 201);
    assert_eq!(replace_pairs(rig, &made, 200, 0), 200);
    hear(rig, &BOTH);
    hear(rig, &OTHER);
    assert_eq!(replace_pairs(rig, &made, 201, 32), 200);
}

#[test]
fn a_dead_host_stops_no_writes_of_a_project_that_gives_much_up() {
    let (_, edits) = churn_beside_dead_host(&mut start());
    meshgate_testkit::expect_failure("a-dead-host-uses-up-a-projects-room", || {
        assert_eq!(edits, 200)
    });
}

#[test]
fn a_mac_stays_with_its_project_until_its_host_has_the_release() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let (made, _) = vm(rig, "red", network);
    delete(rig, "port", &made);
    hear(rig, &OTHER);
    let mac = &made["mac_address"];
    let ask = |rig: &mut Rig, project, field: &str, value: Value| {
        run(
            rig,
            post(
                "admin",
                "port",
                json!({"project_id": project, "network_id": network, field: value}),
            ),
        )
    };
    let pairs = json!([{"ip_address": "10.0.0.200", "mac_address": mac}]);
    assert_eq!(ask(rig, "green", "mac_address", mac.clone()).0, 409);
    assert_eq!(ask(rig, "green", "allowed_address_pairs", pairs).0, 409);
    let (_, again) = ask(rig, "red", "mac_address", mac.clone());
    delete(rig, "port", &again);
    hear(rig, &BOTH);
    assert_eq!(ask(rig, "green", "mac_address", mac.clone()).0, 201);
}

#[test]
fn releases_are_swept_in_small_transactions_although_their_addresses_are_released_again() {
    let mut rig = start();
    let (network, _) = rig.routed_network("a");
    let vms = Vec::from_iter((0..200).map(|_| vm(&mut rig, "a", &network)));
    vms.iter().for_each(|(made, _)| delete(&mut rig, "port", made));
    let count =
        |rig: &Rig| rig.store.globals.keys().filter(|it| it.starts_with("release/")).count();
    report(&mut rig, &BOTH, "cable");
    assert_eq!(count(&rig), 400);
    let upkeep = rig.servers[0].cache.upkeep();

    let again = json!({"network_id": network, "binding:host_id": "host-0", "fixed_ips": [{"ip_address": vms[0].1}]});
    let again = rig.call("admin", "POST", "ports", json!({"port": again}));
    delete(&mut rig, "port", &again);
    rig.feed(0);
    for made in upkeep {
        let Some(due) = rig.servers[0].cache.view().still_due(made.clone()) else { continue };
        assert!(due.global_guards.len() <= 64);
        assert!(matches!(rig.store.commit(&due), Outcome::Saved(_)));
        rig.feed(0);
        assert!(
            made.global_guards.is_empty() || rig.servers[0].cache.view().still_due(made).is_none()
        );
    }
    assert_eq!(count(&rig), 2, "the last port's address and MAC");
}

#[test]
fn a_server_leaves_the_sweeps_of_a_tenant_to_its_writer_but_not_for_ever() {
    for is_writer_alive in [false, true] {
        let mut rig = start();
        let (network, _) = rig.routed_network("a");
        released(&mut rig, "a", &network);
        let write_elsewhere = |rig: &mut Rig| {
            rig.feed(1);
            rig.run(1, post("admin", "network", json!({"project_id": "a"})));
        };
        let is_swept = |rig: &Rig| rig.store.globals.keys().all(|it| !it.starts_with("release/"));
        write_elsewhere(&mut rig);
        let began = rig.now;
        while !is_swept(&rig) {
            if is_writer_alive {
                write_elsewhere(&mut rig);
            }
            hear(&mut rig, &BOTH);
            assert!((rig.now - began).as_secs() < 20);
        }
        assert!((rig.now - began).as_secs() >= if is_writer_alive { 15 } else { 2 });
    }
}
