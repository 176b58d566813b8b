//! Restores as in life: the backup is many changes old, and since then hosts have been enrolled, one has
//! been stolen, keys have rotated, and a host has lost its way to the relays.

use std::{fs, io::Write, path::PathBuf, process::Command, thread::sleep, time::Duration};

use meshgate_client::Request;
use meshgate_testkit::Receive;
use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    migration::assert_alive,
    reboots::{arrivals, listen, received},
    recovery::{flag, store_tool},
    tenant::{Tenant, id},
    tunnels::steal,
};

/// Whether it succeeded, and what it said.
pub fn meshgate(cloud: &Cloud, line: &str) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate"));
    command.args(line.split(' ')).arg("--dir").arg(cloud.dir.path());
    let output = command.current_dir(cloud.dir.path()).output().unwrap();
    (
        output.status.success(),
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into(),
    )
}

/// Saves what `meshgate fleet` prints, and gives the flag that names that file.
fn save_fleet(cloud: &Cloud) -> String {
    let ((is_listed, fleet), path) =
        (meshgate(cloud, "fleet"), cloud.dir.path().join("fleet.json"));
    assert!(is_listed, "{fleet}");
    fs::write(&path, fleet).unwrap();
    format!("--fleet={}", path.display())
}

fn listed(cloud: &Cloud, path: &str, kind: &str, field: &str) -> Vec<Value> {
    let all = cloud.call(Request::get(path))[kind].take();
    all.as_array().unwrap().iter().map(|it| it[field].clone()).collect()
}

/// Waits until `host-0` no longer has its oldest keys.
fn await_rotation(cloud: &Cloud) {
    let oldest = || {
        let keyrings = steal(cloud, "host-0").map(|it| it.1).filter(|it| it.len() > 1)?;
        Some(Vec::from_iter(keyrings.values().map(|keyring| keyring.keys[0].number)))
    };
    eventually("the tenant is on disk", || oldest().is_some());
    let before = oldest().unwrap();
    eventually("every key has been replaced", || {
        oldest().is_some_and(|now| now.iter().zip(&before).all(|(now, before)| now > before))
    });
}

/// The control machines lose power, the API servers their notes, and the store's disk is given to `damage`.
fn restart_the_control_plane(cloud: &mut Cloud, damage: impl FnOnce(&str)) {
    restart_all(cloud, &["store", "relay", "api"], damage);
}

/// The folder of an API server's note. No answer waits for that, so a slow disk may not have it yet.
fn await_note(cloud: &Cloud, api: &str) -> PathBuf {
    let home = PathBuf::from(flag(cloud, api, "--audit-log")).with_file_name("");
    let find = || {
        let mut files = fs::read_dir(&home).unwrap().map(|it| it.unwrap().path());
        files.find(|it| it.join("seen").exists())
    };
    eventually("the server keeps a note", || find().is_some());
    find().unwrap()
}

fn restart_all(cloud: &mut Cloud, roles: &[&str], damage: impl FnOnce(&str)) {
    let processes = cloud.manifest["processes"].as_array().unwrap().iter();
    let names = processes.map(|it| it["name"].as_str().unwrap().to_owned());
    let control: Vec<_> =
        names.filter(|it| roles.iter().any(|role| it.starts_with(role))).collect();
    let apis = control.iter().filter(|name| name.starts_with("api"));
    let notes = Vec::from_iter(apis.map(|api| await_note(cloud, api)));
    control.iter().for_each(|name| cloud.kill(name));
    let data = flag(cloud, "store-0", "--dir");
    fs::File::open(format!("{data}/lock")).unwrap().lock().unwrap();
    damage(&data);
    notes.iter().for_each(|note| fs::remove_dir_all(note).unwrap());
    fs::remove_dir_all(flag(cloud, "store-0", "--runtime-dir")).unwrap();
    control.iter().for_each(|name| cloud.restart(name));
}

fn await_refusal(cloud: &Cloud, advice: &str) {
    eventually("the API refuses reads, and `status` says why", || {
        ["trace a b --icmp", "status"].iter().all(|line| {
            let (is_served, said) = meshgate(cloud, line);
            !is_served && said.contains(advice)
        })
    });
}

fn restore_an_old_backup(is_wiped: bool) {
    let Some(mut cloud) = Cloud::start_with(&["--key-lifetime-s=1"]) else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [honest, unheard, thief] =
        [0, 1, 2].map(|n| tenant.boot(&cloud, &format!("10.1.0.1{n}"), &format!("host-{n}")));
    let networks = |cloud: &Cloud| listed(cloud, "/v2.0/networks", "networks", "id");
    let backed_up = networks(&cloud);
    store_tool(&cloud, &["backup"]);

    (0..20)
        .for_each(|_| drop(cloud.call(Request::post("/v2.0/networks", &json!({"network": {}})))));
    await_rotation(&cloud);
    let relays = flag(&cloud, "host-1", "--relays");
    cloud.kill("host-1");
    cloud.restart_with("host-1", |word| if word == relays { "127.0.0.1:1" } else { word });
    eventually("no peer carries its stream", || {
        cloud.ask("host-1", json!({"query": "cut", "on": true})).is_some()
    });
    for line in
        ["enrol host-9 --tunnel 127.0.0.1:9 --out nine", "retire host-9", "retire host-2 --force"]
    {
        assert!(meshgate(&cloud, line).0, "{line}");
    }
    cloud.settle();
    let reaches = |from: &Guest, to| from.try_run(&format!("ping -n -c 1 -w 1 {to}")).is_ok();
    eventually("the host without relays is back", || reaches(&honest, unheard.address()));
    let open = [honest.call(unheard.address(), &unheard).0];

    if is_wiped {
        let fleet = save_fleet(&cloud);
        restart_the_control_plane(&mut cloud, |data| fs::remove_dir_all(data).unwrap());
        await_refusal(&cloud, "lacks changes that agents hold");
        assert!(["init", "fleet"].iter().all(|line| !meshgate(&cloud, line).0));
        store_tool(&cloud, &["restore", "--epoch=7", &fleet]);
    } else {
        store_tool(&cloud, &["restore", "--epoch=7", "--replace"]);
    }
    eventually("the others follow the new epoch", || {
        let applied = listed(&cloud, "/meshgate/v1/hosts", "hosts", "applied");
        applied.len() == 4
            && applied.iter().filter(|it| it.as_u64().unwrap() >> 40 == 7).count() == 3
    });
    assert_eq!(networks(&cloud), backed_up);
    let mut names = listed(&cloud, "/meshgate/v1/hosts", "hosts", "name");
    names.retain(|name| name.as_str().unwrap().starts_with("host"));
    assert_eq!(names, ["host-0", "host-1"]);
    // It still has the keys. But a restore may have erased a rule, so it is cut off until a peer carries its stream.
    // If a gateway tells it so first, it holds its packets itself.
    let held = || cloud.drops("host-1", &["lacks_change"]);
    let before = held();
    eventually("its packets are read, and refused", || {
        !reaches(&unheard, honest.address())
            && (cloud.drops("host-0", &["below_floor"]) > Some(0) || held() > before)
    });
    cut(&cloud, "host-1", false);
    assert_alive(&open, "after the restore");
    unheard.exchange(honest.address(), &honest);
    assert!(!reaches(&thief, honest.address()) && !reaches(&thief, SERVER));

    cloud.kill("host-1");
    cloud.restart("host-1");
    eventually("all is well", || meshgate(&cloud, "status").1.contains("2 of 2 hosts connected"));
    cloud.settle();
    unheard.ping(honest.address(), "");
    assert!(!reaches(&thief, honest.address()) && !reaches(&thief, unheard.address()));
}

#[test]
fn an_old_backup_over_a_live_store_lets_no_thief_back_and_cuts_no_host_off() {
    restore_an_old_backup(false);
}

#[test]
fn an_old_backup_in_a_wiped_store_lets_no_thief_back_and_cuts_no_host_off() {
    restore_an_old_backup(true);
}

fn cut(cloud: &Cloud, agent: &str, on: bool) {
    cloud.ask(agent, json!({"query": "cut", "on": on})).unwrap();
}

/// For a few hold-downs nothing can be read or changed, and `status` and `wait` name the gateway.
fn assert_closed_for(cloud: &Cloud, gateway: &str) {
    let waits = format!("waits for {gateway}:");
    eventually("`status` names the gateway", || meshgate(cloud, "status").1.contains(&waits));
    sleep(Duration::from_secs(3));
    for line in ["status", "wait --timeout 0.2", "trace a b --icmp"] {
        eventually("the store answers", || {
            let (is_well, said) = meshgate(cloud, line);
            let names_it = said.contains(&waits);
            assert!(!is_well && (names_it || said.contains("has no majority")), "{line}: {said}");
            names_it
        });
    }
}

/// The gateway goes on with what it had, which is right only because no tenant can change anything meanwhile.
#[test]
fn no_epoch_opens_while_a_gateway_misses_it_although_the_store_is_wiped_and_no_backup_has_it() {
    let Some(mut cloud) = Cloud::start_with(&["--hold-down-ms=1000"]) else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let floating = tenant.floating_ip(&cloud, &guest);
    store_tool(&cloud, &["backup"]);
    let enrol = "enrol gateway-9 --role gateway --tunnel 127.0.0.1:9 --out nine";
    assert!(meshgate(&cloud, enrol).0);
    let fleet = save_fleet(&cloud);

    // One gateway is cut off, and another is in no backup. The first epoch is then lost with the store.
    cut(&cloud, "gateway-0", true);
    store_tool(&cloud, &["restore", "--replace", "--epoch=1"]);
    assert_closed_for(&cloud, "gateway-0, gateway-9");
    cloud.internet.exchange(floating, &guest);
    restart_the_control_plane(&mut cloud, |data| fs::remove_dir_all(data).unwrap());
    await_refusal(&cloud, "lacks changes that agents hold");
    store_tool(&cloud, &["restore", "--epoch=2", &fleet]);
    assert_closed_for(&cloud, "gateway-0, gateway-9");

    cut(&cloud, "gateway-0", false);
    assert_closed_for(&cloud, "gateway-9");
    assert!(meshgate(&cloud, "retire gateway-9").0);
    cloud.settle();
    assert_eq!(listed(&cloud, "/v2.0/floatingips", "floatingips", "status"), ["ACTIVE"]);
    cloud.internet.exchange(floating, &guest);
}

#[test]
fn a_floating_ip_goes_on_through_a_restore_unless_that_takes_it_back_to_its_earlier_vm() {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guests = [0, 1, 2].map(|n| tenant.boot(&cloud, &format!("10.1.0.1{n}"), "host-0"));
    let [kept, moved] = [0, 1].map(|n| tenant.floating_ip(&cloud, &guests[n]));
    let sockets = guests.each_ref().map(listen);
    store_tool(&cloud, &["backup"]);
    let found = cloud.call(Request::get(format!("/v2.0/floatingips?floating_ip_address={moved}")));
    let path = format!("/v2.0/floatingips/{}", id(&found["floatingips"][0]));
    cloud.call(Request::put(path, &json!({"floatingip": {"port_id": guests[2].port["id"]}})));
    cloud.settle();
    eventually("the later VM is reached", || received(&cloud, moved, &sockets)[2] > 0);

    store_tool(&cloud, &["restore", "--replace", "--epoch=1"]);
    cloud.settle();
    sockets.iter().for_each(|socket| while socket.receive(&mut [0; 32]).is_ok() {});
    // The gateway hears no other, and after a restart knows only what it has saved.
    cloud.kill("gateway-1");
    for _ in 0..2 {
        let call = |address| {
            let all = arrivals(&cloud, address, &sockets);
            assert!(all.iter().all(|&it| it == (0, kept)), "{all:?}");
            all.len()
        };
        eventually("the other goes on", || call(kept) > 0);
        call(moved);
        cloud.kill("gateway-0");
        cloud.restart("gateway-0");
    }
}

/// A full pipe in the file's place stops the agent just as it writes.
#[test]
fn a_gateway_that_is_killed_as_it_saves_its_restore_state_still_carries_what_it_had() {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let floating = tenant.floating_ip(&cloud, &guest);
    let sockets = [listen(&guest)];
    store_tool(&cloud, &["backup"]);
    let next = PathBuf::from(flag(&cloud, "gateway-0", "--runtime-dir")).join("restore.next");
    mkfifoat(CWD, &next, Mode::RUSR | Mode::WUSR).unwrap();
    let pipe =
        rustix::fs::open(&next, OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty());
    let mut pipe = fs::File::from(pipe.unwrap());
    while pipe.write(&[0]).is_ok() {}

    store_tool(&cloud, &["restore", "--replace", "--epoch=1"]);
    let files = format!("/proc/{}/fd", cloud.process("gateway-0")["pid"]);
    eventually("it is writing", || {
        let mut open = fs::read_dir(&files).unwrap().flatten();
        open.any(|it| it.path().read_link().is_ok_and(|it| it.ends_with("restore.next")))
    });
    cloud.kill("gateway-0");
    fs::remove_file(&next).unwrap();
    cloud.restart("gateway-0");
    cloud.settle();
    cloud.kill("gateway-1");
    eventually("it carries the floating IP", || received(&cloud, floating, &sockets)[0] > 0);
}

#[test]
fn a_gateway_that_lagged_when_the_epoch_began_leaves_its_traffic_to_one_that_did_not() {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    cloud.kill("gateway-1");
    tenant.floating_ip(&cloud, &guest);
    store_tool(&cloud, &["backup"]);
    store_tool(&cloud, &["restore", "--replace", "--epoch=1"]);
    for _ in 0..2 {
        cloud.restart("gateway-1");
        cloud.settle();
        let said = || meshgate(&cloud, "status").1;
        eventually("it withdraws", || {
            said().contains("gateway-1 is out of service: withdrawn until")
        });
        assert!(!said().contains("gateway-0 is out"));
        eventually("its VM's calls all go by the other", || {
            (0..10).all(|_| guest.try_run(&format!("ping -n -c 1 -w 1 {SERVER}")).is_ok())
        });
        cloud.kill("gateway-1");
    }
    cloud.kill("gateway-0");
    cloud.restart("gateway-1");
    let is_healthy = || cloud.counters("gateway-1").is_some_and(|it| it["gauges"]["healthy"] == 1);
    eventually("it carries what it can, now that it is the last", is_healthy);
}

#[test]
fn agents_close_a_store_that_came_back_old_and_then_follow_its_new_epoch() {
    roll_the_store_back(&["store", "relay", "api"]);
}

/// Their agents stay connected, and so say no hello.
#[test]
fn relays_that_live_on_close_a_store_that_came_back_old() {
    roll_the_store_back(&["store", "api"]);
}

/// No API server remembers what was lost, and the only member has no other to compare its disk with.
fn roll_the_store_back(restarted: &[&str]) {
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let old = cloud.dir.path().join("old").display().to_string();
    let copy = |from: &str, to: &str| {
        assert!(Command::new("cp").args(["-aT", from, to]).status().unwrap().success());
    };
    let guests = [0, 1].map(|n| tenant.boot(&cloud, &format!("10.1.0.1{n}"), &format!("host-{n}")));
    restart_the_control_plane(&mut cloud, |data| copy(data, &old));
    let port = format!("/v2.0/ports/{}", guests[1].port["id"].as_str().unwrap());
    // More writes than the servers could make by themselves, which would hide the loss.
    for _ in 0..20 {
        cloud.call(Request::put(&port, &json!({"port": {"admin_state_up": false}})));
        cloud.call(Request::post("/v2.0/networks", &json!({"network": {}})));
    }
    eventually("every agent has that", || {
        meshgate(&cloud, "wait").1.trim_end().ends_with("on every connected host and gateway.")
    });

    let fleet = save_fleet(&cloud);
    restart_all(&mut cloud, restarted, |data| {
        fs::remove_dir_all(data).unwrap();
        copy(&old, data);
    });
    await_refusal(&cloud, "is closed");
    let store = ["--store", "--store-credentials"].map(|it| [it.into(), flag(&cloud, "api-0", it)]);
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate"));
    assert!(
        command
            .args(["new-epoch", "--epoch=1", &fleet])
            .args(store.concat())
            .status()
            .unwrap()
            .success()
    );
    assert_eq!(cloud.call(Request::get(&port))["port"]["admin_state_up"], true);
    let ping = format!("ping -n -c 1 -w 1 {}", guests[1].address());
    eventually("the hosts do as the API shows", || guests[0].try_run(&ping).is_ok());
}
