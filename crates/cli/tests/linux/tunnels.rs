//! What someone on the underlay sees, what a host's files open, and the rotation of keys.

use std::{
    collections::BTreeMap,
    fs,
    io::Write,
    path::Path,
    process::{Command, Stdio},
};

use meshgate_model::{Id, KeyMaterial, Keyring, Object, TenantId};
use meshgate_sync::follow::log::{Replay, RollbackGuard};
use meshgate_sys::die_with_parent;
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    tenant::Tenant,
};

/// What `ping -p` fills its packets with.
const PATTERN: &str = "6d657368676174652d636c656172";
const AGENTS: [&str; 5] = ["host-0", "host-1", "host-2", "gateway-0", "gateway-1"];

/// An agent's id and keyrings, as a thief would find them on its disk.
pub fn steal(cloud: &Cloud, agent: &str) -> Option<(Id, BTreeMap<TenantId, Keyring>)> {
    let log =
        fs::read(Path::new(cloud.process(agent)["data_dir"].as_str()?).join("config.log")).ok()?;
    let replay = Replay::read(&log, RollbackGuard::for_saved_log(agent, &log)?).ok()?;
    let (mut id, mut keyrings) = (None, BTreeMap::new());
    for update in replay.batches.iter().flat_map(|batch| &batch.updates) {
        for entry in update.entries() {
            match entry.object().unwrap() {
                Some(Object::Keyring(keyring)) => drop(keyrings.insert(update.tenant, keyring)),
                Some(Object::Host(host)) if host.name == agent => id = Some(entry.id),
                _ => {}
            }
        }
    }
    Some((id?, keyrings))
}

/// The clear payloads that the independent decoder gets with a host's files.
fn decode(cloud: &Cloud, host: &str, receiver: &str, datagrams: &[&str]) -> Vec<String> {
    eventually("it has its tenant on disk", || steal(cloud, host).is_some_and(|it| it.1.len() > 1));
    let numbered = |keyring: &Keyring| {
        let bytes = |material: &KeyMaterial| match material {
            KeyMaterial::Whole(it) | KeyMaterial::Outside(it) => hex::encode(it.0),
            KeyMaterial::Share { coefficients } => {
                coefficients.iter().map(|it| hex::encode(it.0)).collect()
            }
        };
        BTreeMap::from_iter(keyring.keys.iter().map(|key| (key.number, bytes(&key.material))))
    };
    let stolen = steal(cloud, host).unwrap().1;
    let keys = BTreeMap::from_iter(stolen.iter().map(|(id, keyring)| (id.0, numbered(keyring))));
    let agent = steal(cloud, receiver).unwrap().0;
    let input =
        json!({"agent": agent, "shares": keys[&0], "tenants": keys, "datagrams": datagrams});
    let mut python = Command::new("python3");
    python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/tunnel/decode.py"));
    let mut python = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    python.stdin.take().unwrap().write_all(input.to_string().as_bytes()).unwrap();
    let output = python.wait_with_output().unwrap();
    assert!(output.status.success());
    let found = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    found.filter_map(|it| it.unwrap()["payload"].as_str().map(str::to_owned)).collect()
}

fn drops(cloud: &Cloud, agent: &str, reason: &str) -> u64 {
    cloud.counters(agent).unwrap()["drops"][reason].as_u64().unwrap()
}

#[test]
fn an_independent_decoder_reads_a_hosts_traffic_with_that_hosts_files_only() {
    let Some(cloud) = Cloud::start_if_installed(&["tshark", "python3"]) else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [caller, callee, _] =
        [0, 1, 2].map(|n| tenant.boot(&cloud, &format!("10.1.0.1{n}"), &format!("host-{n}")));
    let tunnel = cloud.process("host-1")["addresses"]["tunnel"].as_str().unwrap();
    let (address, port) = tunnel.split_once(':').unwrap();
    let mut tshark = Command::new("tshark");
    tshark.args(["-f", &format!("dst {address} and udp dst port {port} and udp[9] < 128")]);
    tshark.args("-i lo -c 4 -T fields -E occurrence=f -e udp.payload".split(' '));
    let mut tshark =
        die_with_parent(tshark.stdout(Stdio::piped()).stderr(Stdio::null())).spawn().unwrap();
    eventually("tshark has seen packets from a host and from a gateway", || {
        caller.ping(callee.address(), &format!("-p {PATTERN}"));
        callee.ping(SERVER, &format!("-p {PATTERN}"));
        tshark.try_wait().unwrap().is_some()
    });
    let wire = String::from_utf8(tshark.wait_with_output().unwrap().stdout).unwrap();
    assert!(!wire.contains(PATTERN), "{wire}");
    let datagrams = Vec::from_iter(wire.lines());

    let clear = decode(&cloud, "host-1", "host-1", &datagrams);
    assert!(clear.len() == 4 && clear.iter().all(|it| it.contains(PATTERN)), "{clear:?}\n{wire}");
    assert_eq!(decode(&cloud, "host-2", "host-1", &datagrams), [""; 0]);
    eventually("the gateway has the tenant on disk, but only for the outside", || {
        let keyrings = steal(&cloud, "gateway-0").map(|it| it.1).unwrap_or_default();
        let mut keys = keyrings.values().flat_map(|keyring| &keyring.keys);
        assert!(keys.all(|key| !matches!(key.material, KeyMaterial::Whole(_))));
        keyrings.len() > 2
    });
}

#[test]
fn keys_rotate_under_traffic_and_no_packet_meets_a_missing_key() {
    let Some(cloud) = Cloud::start_with(&["--key-lifetime-s=1"]) else { return };
    let tenant = Tenant::new(&cloud, "a");
    let caller = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let callee = tenant.boot(&cloud, "10.1.0.11", "host-1");
    let oldest = || {
        let keyrings = steal(&cloud, "host-1").map(|it| it.1).filter(|it| it.len() > 1)?;
        Some(Vec::from_iter(keyrings.values().map(|keyring| keyring.keys[0].number)))
    };
    eventually("the tenant is on disk", || oldest().is_some());
    let before = oldest().unwrap();
    eventually("the fleet's key and the tenant's have been replaced", || {
        for to in [callee.address(), SERVER] {
            caller.ping(to, "-q -i 0.002 -c 100");
        }
        oldest().is_some_and(|now| now.iter().zip(&before).all(|(now, before)| now > before))
    });
    for agent in AGENTS {
        assert_eq!(["no_key", "forged"].map(|reason| drops(&cloud, agent, reason)), [0; 2]);
    }
}

#[test]
fn a_stolen_host_is_shut_out_even_when_its_name_is_enrolled_again() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let honest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let thief = tenant.boot(&cloud, "10.1.0.11", "host-1");
    thief.ping(honest.address(), "");
    thief.ping(SERVER, "");
    let reaches = |from: &Guest, to| from.try_run(&format!("ping -n -c 1 -w 1 {to}")).is_ok();
    let meshgate = |line: String| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate"));
        command.args(line.split(' ')).arg("--dir").arg(cloud.dir.path());
        assert!(command.current_dir(cloud.dir.path()).status().unwrap().success(), "{line}");
    };
    meshgate("retire host-1 --force".into());
    cloud.settle();
    assert!(!reaches(&thief, honest.address()) && !reaches(&thief, SERVER));
    let tunnel = cloud.process("host-1")["addresses"]["tunnel"].as_str().unwrap();
    meshgate(format!("enrol host-1 --tunnel {tunnel} --out rebuilt"));

    let log = cloud.process("host-1")["log"].as_str().unwrap();
    let refusals = || fs::read_to_string(log).unwrap().matches("was retired").count();
    let before = refusals();
    eventually("its old certificate is refused again", || refusals() > before);
    let received = || cloud.counters("host-1").unwrap()["counters"]["vm_sent"].clone();
    let (delivered, refused) = (received(), drops(&cloud, "host-0", "retired"));
    assert!(!reaches(&honest, thief.address()));
    eventually("it is refused as retired", || drops(&cloud, "host-0", "retired") > refused);
    assert_eq!(received(), delivered);
    eventually("the fleet's key is rotating", || {
        steal(&cloud, "host-0").is_some_and(|it| it.1[&TenantId::FLEET].keys.len() == 2)
    });

    // The running agent takes up its new credentials, and with them a new id and share.
    let mut command = cloud.process("host-1")["command"].as_array().unwrap().iter();
    command.find(|word| *word == "--credentials");
    let folder = Path::new(command.next().unwrap().as_str().unwrap());
    for file in ["cert.pem", "key.pem"] {
        fs::copy(cloud.dir.path().join("rebuilt/credentials").join(file), folder.join(file))
            .unwrap();
    }
    let connected = || cloud.counters("host-1").unwrap()["gauges"]["connected"] == 1;
    eventually("it is served again", connected);
    tenant.boot(&cloud, "10.1.0.12", "host-1").ping(honest.address(), "");
}
