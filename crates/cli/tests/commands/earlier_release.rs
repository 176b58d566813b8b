//! This release restores the backup of each earlier one, and shows what that one showed.

use std::{fs, path::Path};

use meshgate_client::Request;
use serde_json::{Value, json};

use crate::cloud::{Cloud, eventually};
use crate::tools::build_network;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/formats");
const CLUSTER: &str = "--hosts 2 --store-replicas 1";
const KINDS: [&str; 7] =
    ["networks", "subnets", "ports", "routers", "security-groups", "floatingips", "subnetpools"];

fn on_store(cloud: &Cloud, command: &str) {
    let flags =
        ["--store", "--store-credentials"].map(|it| format!("{it} {}", cloud.flag("api-0", it)));
    cloud.run(&format!("{command} {}", flags.join(" "))).expect(0, &[]);
}

fn listings(cloud: &Cloud) -> Value {
    KINDS.map(|kind| cloud.call(Request::get(format!("/v2.0/{kind}")))).into()
}

/// Whether `now` has all that `then` had. A status depends on the hosts, which a backup does not hold.
fn includes(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => then.iter().all(|(key, then)| {
            // Releases before 0.3.0 showed a pool's prefix lengths as numbers.
            let is_text = key.ends_with("_prefixlen") && then.is_number();
            let then = if is_text { &then.to_string().into() } else { then };
            key == "status" || now.get(key).is_some_and(|now| includes(now, then))
        }),
        (Value::Array(now), Value::Array(then)) => {
            then.iter().all(|then| now.iter().any(|now| includes(now, then)))
        }
        _ => now == then,
    }
}

fn write_fixtures(folder: &Path) {
    let cloud = Cloud::up(CLUSTER);
    build_network(&cloud);
    cloud.create("subnetpool", json!({"name": "pool", "prefixes": ["10.64.0.0/12"]}));
    let web = &cloud.call(Request::get("/v2.0/ports?name=web"))["ports"][0]["id"];
    let web = format!("/v2.0/ports/{}", web.as_str().unwrap());
    let options = json!([{"opt_name": "bootfile-name", "opt_value": "boot"}]);
    let pairs = json!([{"ip_address": "10.9.0.0/24"}]);
    let edit = json!({"extra_dhcp_opts": options, "allowed_address_pairs": pairs});
    cloud.call(Request::put(&web, &json!({"port": edit})));
    cloud.call(Request::post(format!("{web}/bindings"), &json!({"binding": {"host": "host-0"}})));
    cloud.run("wait --timeout 60").expect(0, &[]);

    fs::create_dir_all(folder).unwrap();
    fs::write(folder.join("listings.json"), format!("{}\n", listings(&cloud))).unwrap();
    on_store(&cloud, "backup backup");
    fs::write(folder.join("backup"), fs::read(cloud.dir().join("backup")).unwrap()).unwrap();
    let log = Path::new(&cloud.flag("host-0", "--runtime-dir")).join("config.log");
    fs::write(folder.join("config.log"), fs::read(log).unwrap()).unwrap();
}

#[test]
fn the_backup_of_every_release_is_restored() {
    if std::env::var_os("MESHGATE_WRITE_FIXTURES").is_some() {
        write_fixtures(&Path::new(FIXTURES).join(env!("CARGO_PKG_VERSION")));
    }
    let all = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
    for release in all.filter(|path| path.is_dir()) {
        println!("{}; until it is released, `make formats` writes it again", release.display());
        let then =
            serde_json::from_slice(&fs::read(release.join("listings.json")).unwrap()).unwrap();
        let cloud = Cloud::up(CLUSTER);
        fs::copy(release.join("backup"), cloud.dir().join("backup")).unwrap();
        // It is another cloud's, and none of that one's agents runs.
        fs::write(cloud.dir().join("fleet.json"), r#"{"hosts": []}"#).unwrap();
        on_store(&cloud, "restore backup --replace --epoch 1000 --fleet fleet.json --retire");
        cloud.run("wait --timeout 60").expect(0, &[]);
        eventually("the API shows the backup", || includes(&listings(&cloud), &then));
    }
}
