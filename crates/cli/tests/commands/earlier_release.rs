//! This release opens the store and restores the backup of each earlier one, and shows what that one showed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};
use std::process::Command;

use meshgate_client::Request;
use meshgate_model::{Id, Snapshot, TenantId, decode_stored};
use meshgate_neutron::state::{Kind, Resource};
use meshgate_testkit::has_programs;
use serde_json::{Value, json};

use crate::cloud::{Cloud, eventually};
use crate::neutron::Neutron;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/formats");
const REQUESTS: &str = include_str!("../../../../tests/formats/every-kind.txt");
const CLUSTER: &str = "--hosts 2 --store-replicas 1";
/// What a `listings.json` holds that is a list, and so names no paths.
const LISTED: [&str; 7] =
    ["networks", "subnets", "ports", "routers", "security-groups", "floatingips", "subnetpools"];
/// The first two are stored only for a moment, so only `messages.txt` has them. The others are never stored.
const ABSENT: [Kind; 4] = [Kind::DeletedFloatingIp, Kind::Recall, Kind::ServicePort, Kind::Unknown];

fn on_store(cloud: &Cloud, command: &str) {
    try_on_store(cloud, command).expect(0, &[]);
}

fn try_on_store(cloud: &Cloud, command: &str) -> crate::cloud::Ran {
    let flags =
        ["--store", "--store-credentials"].map(|it| format!("{it} {}", cloud.flag("api-0", it)));
    cloud.run(&format!("{command} {}", flags.join(" ")))
}

fn back_up(cloud: &Cloud) -> Vec<u8> {
    on_store(cloud, "backup backup");
    fs::read(cloud.dir().join("backup")).unwrap()
}

fn get(cloud: &Cloud, path: &str) -> Value {
    cloud.call(Request::get(format!("/v2.0/{path}")))
}

fn tar(cloud: &Cloud, archive: &Path, flags: &str) {
    let mut command = Command::new("tar");
    command.current_dir(cloud.dir()).arg("--file").arg(archive).args(flags.split(' '));
    assert!(command.status().unwrap().success());
}

fn records(backup: &[u8]) -> BTreeSet<(Kind, TenantId, Id)> {
    let snapshot = &backup["meshgate backup 1\n".len()..backup.len() - size_of::<u32>()];
    let mut all = BTreeSet::new();
    for change in decode_stored::<Snapshot>(snapshot).unwrap().tenants {
        for (id, record) in change.records {
            all.insert((
                Resource::from_record(&record.unwrap()).unwrap().kind(),
                change.tenant,
                id,
            ));
        }
    }
    all
}

/// What `then` had and `now` lacks. A status depends on the hosts, which a store does not hold.
fn differences(key: &str, now: Option<&Value>, then: &Value) -> Vec<String> {
    match (now, then) {
        _ if key.ends_with("status") || now == Some(then) => Vec::new(),
        (Some(Value::Object(now)), Value::Object(then)) => {
            then.iter().flat_map(|(key, then)| differences(key, now.get(key), then)).collect()
        }
        (Some(Value::Array(now)), Value::Array(then)) if !now.is_empty() => {
            let nearest =
                |then| now.iter().map(|now| differences(key, Some(now), then)).min_by_key(Vec::len);
            then.iter().filter_map(nearest).flatten().collect()
        }
        // Releases before 0.3.0 showed a forwarding's floating IP, and a pool's prefix lengths as numbers.
        (None, _) if key == "floatingip_id" => Vec::new(),
        (Some(Value::String(now)), Value::Number(then))
            if key.ends_with("_prefixlen") && *now == then.to_string() =>
        {
            Vec::new()
        }
        _ => vec![format!("{key} was {then}, and is {now:?}")],
    }
}

/// Sends [`REQUESTS`], and returns the paths of the GETs among them.
fn make_every_kind(cloud: &Cloud) -> Vec<String> {
    let neutron = Neutron::start();
    let own_public = cloud.manifest()["public_network"].take();
    let own_public = format!("/v2.0/networks/{}", own_public.as_str().unwrap());
    assert_eq!(cloud.call_for_status(Request::delete(own_public), "admin"), 204);
    cloud.run(&neutron.import()).expect(0, &[]);
    let mut ids = BTreeMap::from([
        ("public".to_owned(), neutron.named("networks", "public")["id"].take()),
        ("host-0".to_owned(), get(cloud, "agents?host=host-0")["agents"][0]["id"].take()),
    ]);
    for user in ["demo", "other"] {
        let mut reply = cloud.call_as(user, Request::get("/v2.0/security-groups")).unwrap();
        ids.insert(user.to_owned(), reply["security_groups"][0]["project_id"].take());
    }

    let mut reads = Vec::new();
    for line in REQUESTS.lines().filter(|line| !line.is_empty() && !line.starts_with("//")) {
        println!("{line}");
        let line = ids.iter().fold(line.to_owned(), |line, (name, id)| {
            line.replace(&format!("<{name}>"), id.as_str().unwrap())
        });
        let words = Vec::from_iter(line.splitn(4, ' '));
        let (user, path) = (words[0], format!("/v2.0/{}", words[2]));
        let body = || serde_json::from_str::<Value>(words[3]).unwrap();
        match words[1] {
            "GET" => reads.push(words[2].to_owned()),
            "DELETE" => assert_eq!(cloud.call_for_status(Request::delete(path), user), 204),
            "PUT" => drop(cloud.call_as(user, Request::put(path, &body())).unwrap()),
            _ => {
                let reply = cloud.call_as(user, Request::post(path, &body())).unwrap();
                let made = reply.as_object().unwrap().values().next().unwrap();
                let names = ["name", "description"].iter().filter_map(|key| made[key].as_str());
                ids.extend(names.map(|name| (name.to_owned(), made["id"].clone())));
            }
        }
    }
    cloud.run("wait --timeout 60").expect(0, &[]);
    reads
}

/// A load balancer's proxies take root and HAProxy.
fn write_fixtures(folder: &Path) {
    let cloud = Cloud::up(&format!("{CLUSTER} --taps --web"));
    let reads = make_every_kind(&cloud);
    let listings = Value::from_iter(reads.iter().map(|path| (path, get(&cloud, path))));
    let backup = back_up(&cloud);
    let kinds = BTreeSet::from_iter(records(&backup).into_iter().map(|it| it.0).chain(ABSENT));
    let lacking = Vec::from_iter(Kind::ALL.iter().filter(|kind| !kinds.contains(kind)));
    assert!(lacking.is_empty(), "add requests for {lacking:?} to tests/formats/every-kind.txt");

    fs::create_dir_all(folder).unwrap();
    fs::write(folder.join("listings.json"), format!("{listings}\n")).unwrap();
    fs::write(folder.join("backup"), backup).unwrap();
    let log = Path::new(&cloud.flag("host-0", "--runtime-dir")).join("config.log");
    fs::write(folder.join("config.log"), fs::read(log).unwrap()).unwrap();
    cloud.run("down").expect(0, &[]);
    let flags = "--create --gzip --sparse --hole-detection=raw --exclude=*.tmp";
    tar(&cloud, &folder.join("store.tar.gz"), &format!("{flags} settings.json store-0/data"));
}

/// Each release's folders that have this file.
fn folders_with(file: &str) -> Vec<PathBuf> {
    let releases = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
    let of_release = |release: PathBuf| {
        let mut folders = vec![release.join("every-kind"), release.clone()];
        folders.retain(|folder| folder.join(file).exists());
        assert!(!folders.is_empty(), "{} lacks {file}", release.display());
        folders
    };
    releases.filter(|path| path.is_dir()).flat_map(of_release).collect()
}

fn assert_whole(cloud: &Cloud, folder: &Path) {
    println!("{}; until it is released, `make formats` writes it again", folder.display());
    cloud.run("wait --timeout 60").expect(0, &[]);
    let listings = fs::read(folder.join("listings.json")).unwrap();
    let mut listings: BTreeMap<String, Value> = match serde_json::from_slice(&listings).unwrap() {
        Value::Array(replies) => LISTED.map(String::from).into_iter().zip(replies).collect(),
        by_path => serde_json::from_value(by_path).unwrap(),
    };
    // Releases before 0.3.0 showed a whole forwarding in its floating IP too.
    let floating = listings.get_mut("floatingips").unwrap()["floatingips"].as_array_mut().unwrap();
    for it in floating.iter_mut().flat_map(|it| it["port_forwardings"].as_array_mut().unwrap()) {
        *it = json!({"id": it["id"]});
    }
    // Since 0.4.0, a gateway's or a floating IP's port has the revision of its device.
    let devices = ["routers", "floatingips"].map(|it| listings[it][it].as_array().unwrap().clone());
    let ports = listings.get_mut("ports").unwrap()["ports"].as_array_mut().unwrap();
    for port in ports.iter_mut().filter(|it| it["project_id"] == "") {
        let device = devices.iter().flatten().find(|it| it["id"] == port["device_id"]).unwrap();
        for key in ["revision_number", "updated_at"] {
            port[key] = device[key].clone();
        }
    }
    // The cloud that a restore replaces has no router.
    eventually("the API has it", || get(cloud, "routers")["routers"] != json!([]));
    let compare = |(path, then): (&String, _)| differences(path, Some(&get(cloud, path)), then);
    assert_eq!(Vec::from_iter(listings.iter().flat_map(compare)), [""; 0]);
    // No listing shows such records as copies and NAT addresses. A retired range goes with time.
    let lost = &records(&fs::read(folder.join("backup")).unwrap()) - &records(&back_up(cloud));
    assert!(lost.iter().all(|it| it.0 == Kind::RetiredRanges), "{lost:?}");
}

#[test]
fn the_backup_of_every_release_is_restored() {
    if std::env::var_os("MESHGATE_WRITE_FIXTURES").is_some() {
        write_fixtures(&Path::new(FIXTURES).join(env!("CARGO_PKG_VERSION")));
    }
    for folder in folders_with("backup") {
        let cloud = Cloud::up(CLUSTER);
        fs::copy(folder.join("backup"), cloud.dir().join("backup")).unwrap();
        // It is another cloud's, and none of that one's agents runs.
        fs::write(cloud.dir().join("fleet.json"), r#"{"hosts": []}"#).unwrap();
        on_store(&cloud, "restore backup --replace --epoch 1000 --fleet fleet.json --retire");
        assert_whole(&cloud, &folder);
    }
}

#[test]
fn the_store_of_every_release_opens_and_takes_writes() {
    if !has_programs(&["tar", "gzip"]) {
        return;
    }
    // A store knows its agents' addresses, so two runs of this test on one machine take turns.
    let name = SocketAddr::from_abstract_name("meshgate-stores-of-releases").unwrap();
    let mut turn = None;
    eventually("it is this run's turn", || {
        turn = UnixDatagram::bind_addr(&name).ok();
        turn.is_some()
    });
    for folder in folders_with("store.tar.gz") {
        let cloud = Cloud::empty();
        tar(&cloud, &folder.join("store.tar.gz"), "--extract --no-same-owner");
        cloud.run(&format!("up --detach {CLUSTER}")).expect(0, &["processes are up"]);
        assert_whole(&cloud, &folder);
        cloud.create("network", json!({}));
    }
}

#[test]
fn each_record_that_would_stop_a_rollback_is_named() {
    let cloud = Cloud::up(CLUSTER);
    fs::copy(Path::new(FIXTURES).join("0.4.0/backup"), cloud.dir().join("backup")).unwrap();
    fs::write(cloud.dir().join("fleet.json"), r#"{"hosts": []}"#).unwrap();
    on_store(&cloud, "restore backup --replace --epoch 1000 --fleet fleet.json --retire");
    on_store(&cloud, "check-rollback 0.4.0");
    try_on_store(&cloud, "check-rollback 0.3.0").expect(2, &["0.4.0"]);

    let cloud = Cloud::up(CLUSTER);
    let flat = json!({"provider:network_type": "flat", "provider:physical_network": "cable"});
    let network = cloud.create("network", flat);
    cloud.create("subnet", json!({"network_id": network, "cidr": "10.0.0.0/24", "ip_version": 4}));
    let vip = json!([{"ip_address": "10.0.0.100"}]);
    cloud.create("port", json!({"network_id": network, "project_id": "other", "fixed_ips": vip}));
    on_store(&cloud, "check-rollback 0.4.0");
    let amphora =
        cloud.create("port", json!({"network_id": network, "allowed_address_pairs": vip}));
    let machine = json!({"network_id": network, "port_security_enabled": false, "binding:vnic_type": "direct"});
    let words = [&amphora, "borrowed", &cloud.create("port", machine), "hardware"];
    try_on_store(&cloud, "check-rollback 0.4.0").expect(1, &words);
    on_store(&cloud, "check-rollback 0.5.0");
}
