//! `up`, `down`, `enrol`, `retire` and `demo`.

use std::path::Path;
use std::process::Command;

use meshgate_client::Request;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::cloud::{Cloud, Running, eventually, processes_naming};

#[test]
fn the_demo_tells_its_whole_story() {
    Cloud::empty()
        .run("demo")
        .expect(0, &["the server still sees 198.1", "nothing is left behind"]);
}

#[test]
fn up_again_finds_its_data_and_may_grow() {
    let cloud = Cloud::up("--hosts 1");
    let network = cloud.create("network", json!({"name": "kept"}));
    cloud.run("up --detach").expect(4, &["a cluster is running"]);
    cloud.run("down").expect(0, &["Stopped"]);
    cloud.run("down").expect(0, &["No cluster is running"]);
    cloud.run("status").expect(3, &["cannot connect"]);
    cloud.run("up --gateways 3").expect(4, &["made with --gateways 2"]);

    cloud.run("up --hosts 2 --detach").expect(0, &["11 processes"]);
    let found = cloud.call(Request::get(format!("/v2.0/networks/{network}")));
    assert_eq!(found["network"]["name"], "kept");
    let public = cloud.call(Request::get("/v2.0/networks?name=public"));
    assert_eq!(public["networks"].as_array().unwrap().len(), 1);
}

#[test]
fn up_again_opens_an_epoch_that_the_gateways_had_missed() {
    let cloud = Cloud::up("--hosts 1 --store-replicas 1");
    let store =
        ["--store", "--store-credentials"].map(|it| format!("{it} {}", cloud.flag("api-0", it)));
    std::fs::write(cloud.dir().join("nobody"), r#"{"hosts": []}"#).unwrap();
    let wrong = format!("new-epoch --epoch 1 --fleet nobody {}", store.join(" "));
    cloud.run(&wrong).expect(4, &["lacks host-0", "--retire"]);
    cloud.signal("gateway-0", Signal::KILL);
    cloud.run(&format!("new-epoch --epoch 1 {}", store.join(" "))).expect(0, &["epoch 1"]);
    cloud.run("wait --timeout 2").expect(1, &["waits for gateway-0"]);
    cloud.run("down").expect(0, &["Stopped"]);
    cloud.run("up --detach").expect(0, &["processes are up"]);
    cloud.run("wait --timeout 60").expect(0, &[]);
    cloud.run("status").expect(1, &["QUARANTINE for"]);
}

#[test]
fn up_again_without_the_stores_data_founds_a_new_cloud() {
    let cloud = Cloud::up("--hosts 1 --store-replicas 1");
    let api = cloud.process("api-0")["addresses"]["listen"].as_str().unwrap().replace(':', "-");
    let note = cloud.dir().join(format!("api-0/.meshgate-api-{api}/seen"));
    eventually("the server has a note", || note.exists());
    cloud.run("down").expect(0, &["Stopped"]);
    let (data, noted) = (cloud.dir().join("store-0/data"), std::fs::read(&note).unwrap());
    std::fs::remove_dir_all(&data).unwrap();

    // A disk that is only not mounted is not gone.
    std::os::unix::fs::symlink("unmounted/data", &data).unwrap();
    cloud.run("up --detach").expect(4, &[]);
    assert_eq!(std::fs::read(&note).unwrap(), noted);

    std::fs::remove_file(data).unwrap();
    cloud.run("up --detach").expect(0, &["processes are up"]);
}

#[test]
fn nothing_outlives_the_launcher() {
    for signal in [Signal::INT, Signal::KILL] {
        let cloud = Cloud::empty();
        let launcher = cloud.start("up --hosts 2 --store-replicas 1");
        let host = cloud.process("host-0");
        let address =
            host["addresses"]["tunnel"].as_str().unwrap().split_inclusive(':').next().unwrap();
        assert_eq!(processes_naming(address), 9 + 1, "the cluster and its etcd");
        cloud.signal("host-1", Signal::STOP);
        cloud.signal("store-0", Signal::STOP);

        kill_process(Pid::from_child(&launcher.0), signal).unwrap();
        eventually("every process ends", || processes_naming(address) == 0);
        let data = Path::new(host["data_dir"].as_str().unwrap());
        eventually("the agents' files go", || !data.exists());
    }
}

#[test]
fn a_host_is_enrolled_started_by_hand_and_retired() {
    let cloud = Cloud::up("--hosts 1 --store-replicas 1");
    let listen = |name| cloud.process(name)["addresses"]["listen"].as_str().unwrap().to_owned();
    let relays = format!("{},{}", listen("relay-0"), listen("relay-1"));
    let tunnel = format!("{}:6081", relays.split(':').next().unwrap());
    cloud.run("enrol extra --out extra").expect(4, &["needs --tunnel"]);
    cloud.run(&format!("enrol extra --tunnel {tunnel} --out extra")).expect(0, &["Enrolled"]);
    cloud.run("wait --timeout 60").expect(0, &["1 agent not connected: extra"]);

    let flags = format!(
        "--name extra --role host --tunnel {tunnel} --relays {relays} --vm-listen 127.0.0.1:0 \
         --credentials extra/credentials --dir extra/data --runtime-dir extra/runtime"
    );
    let mut agent = Command::new(cloud.process("host-0")["command"][0].as_str().unwrap());
    let _agent = Running(agent.args(flags.split(' ')).current_dir(cloud.dir()).spawn().unwrap());
    eventually("it connects", || cloud.run("status").out.contains("2 of 2 hosts connected"));

    cloud.run("retire extra").expect(0, &["Retired"]);
    eventually("it is forgotten", || !cloud.run("status").out.contains("extra"));
    cloud.run("retire extra").expect(4, &["not enrolled"]);
}

#[test]
fn mistakes_get_one_clear_line() {
    let cloud = Cloud::empty();
    for (line, words) in [
        ("status", "`meshgate up` has not run"),
        ("up --store-replicas 2", "1, 3 or 5"),
        ("up --hosts 5000", "too few"),
        ("enrol r --role relay --out r --secret missing", "no secret in missing"),
    ] {
        assert_eq!(cloud.run(line).expect(4, &[words]).err.lines().count(), 1);
    }
    cloud.run("trace a b").expect(2, &["--tcp"]);
    cloud.run("completion bash").expect(0, &["evacuate", "--store-replicas"]);
}
