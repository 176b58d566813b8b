//! The emergency procedures of docs/operating/machines.md, and what a thief can do to a relay with a host's certificate.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use meshgate_model::{Formats, Object, TenantId};
use meshgate_pki::{Authority, Credentials, Secret, control_name};
use meshgate_wire::stream::{FromAgent, FromApi, Resume, put_message};
use rustix::process::Signal;
use rustls::{ClientConnection, StreamOwned};

use crate::cloud::{Cloud, Running, eventually};
use crate::newer_release::store_of;

const SHAPE: &str = "--hosts 1 --gateways 1 --store-replicas 1";
const CONTROL: [&str; 5] = ["api-0", "api-1", "relay-0", "relay-1", "store-0"];
const AGENTS: [&str; 2] = ["gateway-0", "host-0"];

fn enrol(cloud: &Cloud, name: &str) {
    let (role, folder) = (name.split_once('-').unwrap().0, cloud.flag(name, "--credentials"));
    let out = Path::new(&folder).parent().unwrap().display();
    let place = match AGENTS.contains(&name) {
        true => {
            format!("--tunnel {}", cloud.process(name)["addresses"]["tunnel"].as_str().unwrap())
        }
        false => {
            let relay = cloud.flag("relay-0", "--listen");
            format!("--address {},127.0.0.1", relay.split_once(':').unwrap().0)
        }
    };
    cloud.run(&format!("enrol {name} --role {role} {place} --out {out}")).expect(0, &["Enrolled"]);
}

pub fn stop(cloud: &Cloud, name: &str) {
    cloud.signal(name, Signal::TERM);
    // Its folders stay locked until the last of its threads has ended.
    let process = format!("/proc/{}/status", cloud.process(name)["pid"]);
    let is_zombie = |status: &str| status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    eventually("it has ended", || {
        std::fs::read_to_string(&process).ok().is_none_or(|it| is_zombie(&it))
    });
}

fn start(cloud: &Cloud, name: &str) -> Running {
    let words: Vec<String> = serde_json::from_value(cloud.process(name)["command"].take()).unwrap();
    let mut command = Command::new(&words[0]);
    let log = std::fs::File::create(cloud.dir().join(format!("logs/{name}-again.log"))).unwrap();
    Running(command.args(&words[1..]).stdout(Stdio::null()).stderr(log).spawn().unwrap())
}

fn await_health(cloud: &Cloud) {
    eventually("all is well", || cloud.run("status").code == Some(0));
}

pub fn connect(
    cloud: &Cloud,
    credentials: &Credentials,
) -> StreamOwned<ClientConnection, TcpStream> {
    let tls = ClientConnection::new(credentials.client_config(), control_name()).unwrap();
    let socket = TcpStream::connect(cloud.flag("relay-0", "--listen")).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    StreamOwned::new(tls, socket)
}

pub fn credentials_of(cloud: &Cloud, name: &str) -> Credentials {
    // They are read once, because the folder is gone at once.
    let (copy, folder) = (tempfile::tempdir().unwrap(), cloud.flag(name, "--credentials"));
    for file in ["ca.pem", "cert.pem", "key.pem"] {
        std::fs::copy(Path::new(&folder).join(file), copy.path().join(file)).unwrap();
    }
    Credentials::load(copy.path()).unwrap()
}

/// The number of each keyring's newest key.
fn newest_keys(cloud: &Cloud) -> BTreeMap<TenantId, u32> {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let snapshot = runtime.block_on(async { store_of(cloud).await.snapshot().await.unwrap() });
    let mut newest = BTreeMap::new();
    for change in snapshot.tenants {
        let is_renewed = change.head.renewed_escrow.is_some();
        for record in change.records.into_iter().filter_map(|(_, record)| record) {
            if let Some(Object::Keyring(keyring)) = record.object {
                assert_eq!(is_renewed, keyring.exposure.authorities_replaced > 0);
                newest.insert(change.tenant, keyring.keys.last().unwrap().number);
            }
        }
    }
    newest
}

#[test]
fn lapsed_certificates_are_renewed_in_the_documented_order() {
    let cloud = Cloud::up(SHAPE);
    let long_ago = SystemTime::now() - Duration::from_secs(400 * 24 * 3600);
    let secret = Secret::load(&cloud.dir().join("secret")).unwrap();
    let lapsed = Authority::fleet(&secret).unwrap().valid(long_ago, 365);
    for name in &CONTROL[..4] {
        lapsed.issue_control(name, &[]).unwrap().save(cloud.flag(name, "--credentials")).unwrap();
    }
    for name in AGENTS {
        lapsed.issue_agent(name, 0).unwrap().save(cloud.flag(name, "--credentials")).unwrap();
    }
    assert_ne!(cloud.run("status").code, Some(0));

    let guide = include_str!("../../../../docs/operating/install-by-hand.md").replace('\n', " ");
    assert!(guide.contains("renew the API servers, then the relays, then the agents"));
    CONTROL[..4].iter().chain(&AGENTS).for_each(|name| enrol(&cloud, name));
    // Open streams would hide a certificate that is still refused.
    let _relays = ["relay-0", "relay-1"].map(|name| {
        stop(&cloud, name);
        start(&cloud, name)
    });
    await_health(&cloud);
}

#[test]
fn a_new_secret_shuts_a_thief_out_and_replaces_every_tunnel_key() {
    let cloud = Cloud::up(SHAPE);
    cloud.create("network", serde_json::json!({"name": "private"}));
    let (stolen, before) = (credentials_of(&cloud, "api-0"), newest_keys(&cloud));
    assert!(before.len() > 1 && before.values().all(|&number| number == 0));

    std::fs::write(cloud.dir().join("secret"), "another secret, which is as long as the first")
        .unwrap();
    CONTROL.iter().for_each(|name| stop(&cloud, name));
    CONTROL.iter().for_each(|name| enrol(&cloud, name));
    let _control = CONTROL.map(|name| start(&cloud, name));
    let authority = Path::new(&cloud.flag("api-0", "--credentials")).join("ca.pem");
    std::fs::copy(authority, cloud.dir().join("ca.pem")).unwrap();
    cloud.call(meshgate_client::Request::get("/v2.0/networks"));
    let _agents = AGENTS.map(|name| {
        enrol(&cloud, name);
        stop(&cloud, name);
        start(&cloud, name)
    });
    eventually("every keyring has a new key", || newest_keys(&cloud).values().all(|&it| it == 1));
    await_health(&cloud);

    let (mut stream, mut hello) = (connect(&cloud, &stolen), Vec::new());
    put_message(&mut hello, &FromApi::Hello { formats: Formats::SUPPORTED });
    assert!(stream.write_all(&hello).and_then(|()| stream.read_exact(&mut [0])).is_err());
}

pub fn say(stream: &mut impl Write, message: &FromAgent) {
    let mut bytes = Vec::new();
    put_message(&mut bytes, message);
    stream.write_all(&bytes).unwrap();
}

/// All that the relay says until it closes the stream.
fn last_words(mut stream: impl Read) -> String {
    let mut said = Vec::new();
    let _ = stream.read_to_end(&mut said);
    String::from_utf8_lossy(&said).into()
}

#[test]
fn a_hosts_certificate_gets_a_few_streams_and_a_few_hellos_a_second_from_a_relay() {
    let cloud = Cloud::up(SHAPE);
    stop(&cloud, "host-0");
    let stolen = credentials_of(&cloud, "host-0");
    let shake_hands = || {
        let mut stream = connect(&cloud, &stolen);
        stream.conn.complete_io(&mut stream.sock).unwrap();
        stream
    };
    // One that never speaks is closed in the end anyway, but with a reason.
    let mut streams = Vec::from_iter((0..5).map(|_| shake_hands()));
    assert_eq!(last_words(streams.remove(0)), "");

    let began = Instant::now();
    for _ in 0..24 {
        let mut stream = shake_hands();
        say(
            &mut stream,
            &FromAgent::Hello { formats: Formats::SUPPORTED, resume: Resume::default() },
        );
        stream.read_exact(&mut [0]).unwrap();
    }
    assert!(began.elapsed() > Duration::from_secs(3), "only 16 may come at once");
}

#[test]
fn nothing_is_read_that_comes_with_a_retired_certificate() {
    let cloud = Cloud::up(SHAPE);
    stop(&cloud, "host-0");
    let stolen = credentials_of(&cloud, "host-0");
    let mut standby = connect(&cloud, &stolen);
    say(&mut standby, &FromAgent::Relays { addresses: Vec::new() });
    cloud.run("retire host-0 --force").expect(0, &["Retired"]);
    cloud.run("wait --timeout 60").expect(0, &["is live"]);
    // To read this would end the stream for another reason.
    say(&mut standby, &FromAgent::Applied);
    assert!(last_words(standby).contains("was retired"));
    assert!(last_words(connect(&cloud, &stolen)).contains("was retired"));
}
