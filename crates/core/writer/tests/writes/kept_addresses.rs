//! What keeps an address in its project beside guests that announce, servers that lag, restores and earlier releases.

use meshgate_model::{Object, ObjectRef, Project, TenantId, Transaction};
use meshgate_neutron::state::{Key, Kind};
use meshgate_writer::View;
use serde_json::{Value, json};

use crate::{
    mending::{damage, tenant},
    releases::*,
    rig::*,
    sharing::post,
};

/// The projects for which hosts keep this address or MAC.
fn keepers(rig: &Rig, held: &Value) -> Vec<Project> {
    let records = rig.store.snapshot().tenants.into_iter().flat_map(|it| it.records);
    let ports = records.filter_map(|it| match it.1?.object? {
        Object::Port(port) => Some(port),
        _ => None,
    });
    let has = |it: &meshgate_model::Port| {
        *held == it.mac.to_string() || it.fixed_ips.iter().any(|ip| *held == ip.address.to_string())
    };
    ports.filter(has).map(|it| it.project()).collect()
}

const NOBODY: Project = Project::Guest(TenantId::FLEET);

fn guest(project: &str) -> Project {
    Project::Guest(TenantId::of_project(project))
}

/// The owner gets a port whose guest may announce any address.
fn add_rival(rig: &mut Rig, network: &str) {
    let port = json!({"network_id": network, "fixed_ips": [{"ip_address": "10.0.0.200"}],
        "allowed_address_pairs": [{"ip_address": "10.0.0.0/24"}]});
    assert_eq!(run(rig, post("admin", "port", port)).0, 201);
}

#[test]
fn hosts_keep_a_released_address_and_mac_for_their_project_until_the_release_is_confirmed() {
    for is_rival_first in [true, false] {
        let rig = &mut start();
        let (network, _) = &shared(rig, private());
        let (made, address) = vm(rig, "red", network);
        let kept = |rig: &Rig| [&address, &made["mac_address"]].map(|it| keepers(rig, it));
        if is_rival_first {
            add_rival(rig, network);
        }
        delete(rig, "port", &made);
        if !is_rival_first {
            assert_eq!(kept(rig), [[], []]);
            add_rival(rig, network);
        }
        assert_eq!(kept(rig), [[NOBODY], [guest("red")]]);
        rig.servers[0] = rig.boot(0);
        (0..20).for_each(|_| hear(rig, &OTHER));
        assert_eq!(kept(rig), [[NOBODY], [guest("red")]]);
        (0..2).for_each(|_| hear(rig, &BOTH));
        assert_eq!(kept(rig), [[], []]);
    }
}

#[test]
fn a_port_that_takes_a_reserved_address_back_is_the_only_one_with_it() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    add_rival(rig, network);
    let address = released(rig, "red", network);
    let (_, again) = run(rig, port("red", network, Some(&address)));
    assert_eq!(keepers(rig, &address), [guest("red")]);
    // That port had no host, but the first one's may still deliver the address.
    delete(rig, "port", &again);
    assert_eq!(keepers(rig, &address), [NOBODY]);
}

#[test]
fn a_release_that_an_earlier_release_or_a_restore_has_saved_is_reserved_too() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    add_rival(rig, network);
    let backup = rig.store.clone();
    let address = released(rig, "red", network);
    let reservations = Vec::from_iter(tenant(rig, "admin").ids(Key::Kind(Kind::Reservation)));
    damage(rig, "admin", reservations.into_iter().map(|it| (it, None)).collect());
    hear(rig, &OTHER);
    assert_eq!(keepers(rig, &address), [NOBODY]);

    let (_, erased) = vm(rig, "green", network);
    restore(rig, &backup);
    assert_eq!([&address, &erased].map(|it| keepers(rig, it)), [[NOBODY]; 2]);
}

#[test]
fn a_restored_port_stays_down_while_a_host_delivers_its_address_to_another_project() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let ((made, address), (bystander, _)) = (vm(rig, "red", network), vm(rig, "red", network));
    let backup = rig.store.clone();
    delete(rig, "port", &made);
    hear(rig, &BOTH);
    assert_eq!(vm(rig, "green", network).1, address);
    let are_up = |view: &View| {
        [&made, &bystander].map(|it| {
            let it = ObjectRef::from_uuid(it["id"].as_str().unwrap().parse().unwrap()).unwrap();
            let port = view.tenant(it.tenant).unwrap().resource(it.id).unwrap().object();
            matches!(port, Some(Object::Port(it)) if it.up)
        })
    };
    let mut annotated = backup.snapshot();
    View::of(&rig.store.snapshot()).unwrap().annotate(&mut annotated);
    assert_eq!(are_up(&View::of(&annotated).unwrap()), [false, true]);

    restore(rig, &backup);
    let (_, shown) = run(rig, put("port", &made, json!({"admin_state_up": true})));
    assert_eq!((&shown["admin_state_up"], &shown["status"]), (&json!(true), &json!("DOWN")));
    rig.feed(0);
    assert_eq!(are_up(rig.servers[0].cache.view()), [false, true]);
    hear(rig, &BOTH);
    assert_eq!(are_up(rig.servers[0].cache.view()), [true, true]);
}

/// Saves a write through a server whose feed stands still.
fn save_unfed(rig: &mut Rig, server: usize, write: meshgate_writer::Write) -> Value {
    let number = rig.submit(server, write);
    for _ in 0..3 {
        let steps = rig.poll(server);
        rig.execute(server, steps);
    }
    let response = &rig.answer(number).unwrap().response;
    assert!(response.is_success());
    member(&response.body)
}

#[test]
fn a_server_that_has_not_seen_a_naming_gives_its_address_to_no_other_project() {
    let rig = &mut start();
    let (network, _) = &shared(rig, small("10.0.0.0/29"));
    let address = json!("10.0.0.2");
    let (_, server) = run(rig, port("red", network, Some(&address)));
    vm(rig, "green", network);
    rig.feed(1);
    name_at_home(rig, "red", &address);
    let path = format!("ports/{}", server["id"].as_str().unwrap());
    save_unfed(rig, 1, write("admin", "DELETE", &path, Value::Null, None));
    let next = save_unfed(rig, 1, port("green", network, None));
    assert_ne!(next["fixed_ips"][0]["ip_address"], address);
    (0..20).for_each(|_| hear(rig, &BOTH));
    assert!(!drain(rig, "green", network).contains(&address));
}

fn floating_ip(rig: &mut Rig, project: &str, address: &Value) -> (u16, Value) {
    let body = json!({"floating_network_id": rig.public, "floating_ip_address": address});
    run(rig, post(project, "floatingip", body))
}

#[test]
fn a_floating_ip_that_is_deleted_just_after_its_naming_stays_in_its_project() {
    let rig = &mut start();
    let address = json!("198.18.0.9");
    let (_, server) = floating_ip(rig, "red", &address);
    let subnet = name_at_home(rig, "red", &json!("192.0.2.1"));
    rig.feed(0);
    let naming = json!({"subnet": {"dns_nameservers": [address]}});
    save_unfed(
        rig,
        0,
        write("red", "PUT", &format!("subnets/{}", subnet["id"].as_str().unwrap()), naming, None),
    );
    let path = format!("floatingips/{}", server["id"].as_str().unwrap());
    save_unfed(rig, 0, write("red", "DELETE", &path, Value::Null, None));
    (0..10).for_each(|_| hear(rig, &BOTH));
    assert_eq!(floating_ip(rig, "green", &address).0, 409);
    delete(rig, "subnet", &subnet);
    hear(rig, &BOTH);
    assert_eq!(tenant(rig, "red").count(Kind::FormerServer), 0);
}

#[test]
fn an_upgrade_keeps_the_named_addresses_that_were_given_up_before_it_and_no_later_free_ones() {
    let rig = &mut start();
    let (network, _) = &shared(rig, small("10.0.0.0/29"));
    vm(rig, "red", network);
    let (private, public) = (released(rig, "red", network), json!("198.18.0.9"));
    let (_, floating) = floating_ip(rig, "red", &public);
    delete(rig, "floatingip", &floating);
    (0..10).for_each(|_| hear(rig, &BOTH));
    [&private, &public].into_iter().for_each(|it| drop(name_at_home(rig, "red", it)));
    let (basis, globals) = (rig.store.revision, vec![("recorded-servers".into(), None)]);
    rig.store.commit(&Transaction { basis, globals, ..Transaction::default() });
    rig.feed(0);
    assert_eq!(floating_ip(rig, "green", &public).0, 409, "before any upkeep");
    assert!(!drain(rig, "green", network).contains(&private));

    name_at_home(rig, "red", &json!("10.0.0.6"));
    hear(rig, &BOTH);
    let drawn = drain(rig, "green", network);
    assert!(!drawn.contains(&private) && drawn.contains(&json!("10.0.0.6")), "{drawn:?}");
    assert_eq!(floating_ip(rig, "green", &public).0, 409);
    assert!(drain(rig, "red", network).contains(&private));
    assert_eq!(floating_ip(rig, "red", &public).0, 201);
}

#[test]
fn a_full_store_takes_a_write_that_only_gives_up_a_pair() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let port =
        json!({"network_id": network, "allowed_address_pairs": [{"ip_address": "10.0.0.9"}]});
    let (_, made) = run(rig, post("admin", "port", port));
    crate::limits::report_size(rig, 10 << 20);
    assert_eq!(run(rig, put("port", &made, json!({"allowed_address_pairs": []}))).0, 200);
}

#[test]
fn a_virtual_ip_goes_to_no_other_project_while_its_holders_host_may_deliver_it() {
    let rig = &mut start();
    let ((network, _), address) = (&shared(rig, private()), json!("10.0.0.77"));
    let (holder, _) = vm(rig, "red", network);
    let pairs = |pairs| put("port", &holder, json!({"allowed_address_pairs": pairs}));
    run(rig, pairs(json!([{"ip_address": address}])));
    assert_eq!(run(rig, port("blue", network, Some(&address))).0, 409);
    run(rig, pairs(json!([])));
    hear(rig, &OTHER);
    assert_eq!(run(rig, port("blue", network, Some(&address))).0, 409);
    hear(rig, &BOTH);
    assert_eq!(run(rig, port("blue", network, Some(&address))).0, 201);
}

#[test]
fn a_restore_that_erases_a_virtual_ips_port_waits_for_its_holders_host() {
    let rig = &mut start();
    let ((network, _), address) = (&shared(rig, private()), json!("10.0.0.77"));
    let (holder, _) = vm(rig, "red", network);
    run(rig, put("port", &holder, json!({"allowed_address_pairs": [{"ip_address": address}]})));
    let backup = rig.store.clone();
    assert_eq!(run(rig, port("red", network, Some(&address))).0, 201);
    restore(rig, &backup);
    let is_released = |it: &(String, _)| it.0.starts_with("release/10.0.0.77/");
    assert!(rig.store.snapshot().globals.iter().any(is_released));
}

#[test]
fn a_virtual_ip_stays_with_its_other_holder_when_one_is_deleted() {
    let rig = &mut start();
    let ((network, _), address) = (&shared(rig, private()), json!("10.0.0.77"));
    add_rival(rig, network);
    let holders = [(); 2].map(|()| vm(rig, "red", network).0);
    for it in &holders {
        run(rig, put("port", it, json!({"allowed_address_pairs": [{"ip_address": address}]})));
    }
    for (holder, keeper) in holders.iter().zip([guest("red"), NOBODY]) {
        delete(rig, "port", holder);
        assert_eq!(keepers(rig, &address), [keeper]);
    }
}

fn set_pair(rig: &mut Rig, port: &Value, pair: &Value) {
    assert_eq!(run(rig, put("port", port, json!({"allowed_address_pairs": [pair]}))).0, 200);
}

#[test]
fn a_deleted_pair_reserves_nothing_that_another_project_still_has() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let pair = json!({"ip_address": "10.0.0.77", "mac_address": "00:00:5e:00:01:33"});
    let ports = ["red", "blue"].map(|it| vm(rig, it, network).0);
    ports.iter().for_each(|it| set_pair(rig, it, &pair));
    delete(rig, "port", &ports[1]);
    hear(rig, &OTHER);
    assert_eq!(["ip_address", "mac_address"].map(|it| keepers(rig, &pair[it])), [[], []]);
}

#[test]
fn a_restore_that_erases_a_pair_without_a_right_sets_no_port_down() {
    let rig = &mut start();
    let (network, _) = &shared(rig, private());
    let ((_, address), (other, _)) = (vm(rig, "red", network), vm(rig, "green", network));
    let backup = rig.store.clone();
    set_pair(rig, &other, &json!({"ip_address": address}));
    restore(rig, &backup);
    assert_eq!(tenant(rig, "admin").ids(Key::Withheld).count(), 0);
}

#[test]
fn an_idle_ports_address_waits_for_the_host_of_a_wide_pair() {
    let rig = &mut start();
    let ((network, _), address) = (&shared(rig, private()), json!("10.0.0.77"));
    let (standby, _) = vm(rig, "red", network);
    set_pair(rig, &standby, &json!({"ip_address": "10.0.0.64/26"}));
    let (_, idle) = run(rig, port("red", network, Some(&address)));
    delete(rig, "port", &idle);
    for (hosts, status) in [(&OTHER[..], 409), (&BOTH, 201)] {
        (0..10).for_each(|_| hear(rig, hosts));
        assert_eq!(run(rig, port("blue", network, Some(&address))).0, status);
    }
}
