//! What servers answer when the store's history has been broken.

use std::{path::PathBuf, process::Command, sync::mpsc::RecvTimeoutError, time::Duration};

use meshgate_store::{BackupArgs, NewEpochArgs, RestoreArgs, backup, new_epoch, restore};
use serde_json::json;

use crate::site::{Api, Site, send, until};

/// Names that begin with a g are gateways.
fn fleet_file(site: &Site, names: &[&str]) -> Option<PathBuf> {
    let role = |name: &str| if name.starts_with('g') { "gateway" } else { "host" };
    let agent = |name| json!({"name": name, "tunnel": "10.0.0.1:6081", "role": role(name)});
    let hosts = Vec::from_iter(names.iter().copied().map(agent));
    Some(site.file("fleet.json", &json!({"hosts": hosts}).to_string()).into())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_server_answers_from_a_store_that_went_back_until_a_new_epoch() {
    let mut site = Site::new().await;
    let witness = site.server(&[]).await;
    for _ in 0..3 {
        witness.create("a", "network", json!({"name": "lost"})).await;
    }
    assert_eq!(witness.networks_named("lost").await, 3);
    site.etcd.wipe().await.unwrap();
    assert_eq!(witness.get("a", "/v2.0/networks").await.status, 503);

    let unaware = site.server(&[]).await;
    unaware.create("a", "network", json!({"name": "kept"})).await;
    until(async || unaware.get("a", "/v2.0/networks").await.status == 503).await;
    let restarted = site.listening_server(&[]).await;
    for api in [&witness, &unaware, &restarted] {
        let write = api.post("a", "/v2.0/networks", json!({"network": {}})).await;
        let read = api.get("a", "/v2.0/networks").await;
        assert_eq!([write.status, read.status], [503; 2]);
        assert!(read.body.to_string().contains("meshgate new-epoch"), "{read:?}");
    }

    new_epoch(NewEpochArgs {
        retire: false,
        fleet: fleet_file(&site, &[]),
        epoch: Some(1),
        store: site.etcd.args(),
    })
    .await
    .unwrap();
    for api in [&witness, &unaware, &restarted] {
        until(async || api.get("a", "/v2.0/networks").await.status == 200).await;
        assert_eq!([api.networks_named("lost").await, api.networks_named("kept").await], [0, 1]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_store_answers_nobody_until_an_operator_has_founded_the_cloud() {
    let site = Site::new().await;
    let api = site.listening_server(&["--relays", "127.0.0.1:1"]).await;
    let port = "/v2.0/ports/00000000-0000-8000-8000-000000000001";
    let update = api.request("nova", reqwest::Method::PUT, port).json(&json!({"port": {}}));
    let statuses = [
        api.get("admin", "/v2.0/ports").await.status,
        api.get("nova", port).await.status,
        crate::site::send(update).await.status,
        api.post("a", "/v2.0/networks", json!({"network": {}})).await.status,
        api.post("admin", "/v2.0/networks", json!({"network": {}})).await.status,
        enrol(&api, "h").await,
        api.get("admin", "/meshgate/v1/hosts").await.status,
    ];
    assert_eq!(statuses, [503; 7]);
    let status = api.get("admin", "/meshgate/v1/status").await.body;
    assert!(status["problems"][0].as_str().unwrap().contains("meshgate init"), "{status}");
    for (who, status) in [("a", 403), ("admin", 200), ("admin", 200)] {
        assert_eq!(api.post(who, "/meshgate/v1/init", json!({})).await.status, status);
    }
    assert_eq!(enrol(&api, "h").await, 200);
    assert_eq!(api.get("nova", "/v2.0/ports").await.status, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_starts_gives_agents_time_to_show_that_the_store_has_gone_back() {
    let site = Site::new().await;
    let hosts = json!({"hosts": [{"name": "h", "tunnel": "10.0.0.1:6081", "role": "host"}]});
    let first = site.server(&[]).await;
    assert_eq!(first.post("admin", "/meshgate/v1/hosts", hosts).await.status, 200);
    let started = std::time::Instant::now();
    site.server(&["--relays", "127.0.0.1:1"]).await;
    assert!(started.elapsed().as_secs() >= 3);
}

/// The server is kept from opening by a host that never calls.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_waits_for_agents_takes_requests_and_holds_them() {
    let site = Site::new().await;
    let hosts = json!({"hosts": [{"name": "h", "tunnel": "10.0.0.1:6081", "role": "host"}]});
    let first = site.server(&[]).await;
    assert_eq!(first.post("admin", "/meshgate/v1/hosts", hosts).await.status, 200);
    // On an address that no other test uses.
    let free = std::net::TcpListener::bind("127.0.0.23:0").unwrap().local_addr().unwrap();
    let flags = ["--relays", "127.0.0.1:1", "--metrics-listen", &free.to_string()];
    let api = site.listening_server(&flags).await;
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    // If reading the store is slow, it listens even before that is done.
    until(async || {
        let health = client.get(format!("http://{free}/healthz")).send().await.unwrap();
        assert_eq!(health.status(), 503, "it listened only once it had opened");
        health.text().await.unwrap().contains("to hear from agents")
    })
    .await;

    let (write, status) = tokio::join!(
        api.post("a", "/v2.0/networks", json!({"network": {}})),
        api.get("admin", "/meshgate/v1/status"),
    );
    // On a busy machine its time may run out.
    assert!([201, 503, 504].contains(&write.status), "{write:?}");
    assert!(status.status == 503 || status.body["hosts"][0]["name"] == "h", "{status:?}");
}

async fn enrol(api: &Api, name: &str) -> u16 {
    let hosts = json!({"hosts": [{"name": name, "tunnel": "10.0.0.1:6081", "role": "host"}]});
    api.post("admin", "/meshgate/v1/hosts", hosts).await.status
}

/// Has a server with a `--dir` see `work`, and then wipes the store while no server runs. Returns that folder.
async fn wipe_after(site: &mut Site, work: impl AsyncFnOnce(&Api, &Site)) -> String {
    let dir = site.dir.path().join("note");
    let api = site.server(&["--dir", dir.to_str().unwrap()]).await;
    work(&api, site).await;
    let last = api.post("a", "/v2.0/networks", json!({"network": {}})).await;
    let last: u64 = last.headers["x-meshgate-revision"].to_str().unwrap().parse().unwrap();
    let is_noted = |note: Vec<u8>| note[4..12] >= last.to_be_bytes()[..];
    until(async || std::fs::read(dir.join("seen")).is_ok_and(is_noted)).await;
    api.kill().await;
    site.etcd.wipe().await.unwrap();
    dir.display().to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_with_a_disk_lets_nobody_enrol_into_a_wiped_store_until_a_new_epoch() {
    let mut site = Site::new().await;
    let dir = wipe_after(&mut site, async |_, _| ()).await;
    let api = site.listening_server(&["--dir", &dir]).await;
    assert_eq!([enrol(&api, "h").await, api.get("nova", "/v2.0/ports").await.status], [503; 2]);
    assert_eq!(api.post("admin", "/meshgate/v1/init", json!({})).await.status, 503);
    new_epoch(NewEpochArgs {
        retire: false,
        fleet: fleet_file(&site, &[]),
        epoch: Some(1),
        store: site.etcd.args(),
    })
    .await
    .unwrap();
    until(async || enrol(&api, "h").await == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_with_only_an_audit_log_lets_nobody_enrol_into_a_wiped_store() {
    let (mut site, flags) = (Site::new().await, ["--listen", "127.0.0.1:9696"]);
    let api = site.server(&flags).await;
    assert_eq!(enrol(&api, "earlier").await, 200);
    until(async || site.dir.path().join(".meshgate-api-127.0.0.1-9696/seen").exists()).await;
    api.kill().await;
    site.etcd.wipe().await.unwrap();
    let api = site.listening_server(&flags).await;
    assert_eq!([enrol(&api, "h").await, api.get("nova", "/v2.0/ports").await.status], [503; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_with_a_disk_closes_a_store_that_went_back_although_it_hears_nobody() {
    let mut site = Site::new().await;
    let dir = wipe_after(&mut site, async |api, _| {
        for _ in 0..9 {
            api.create("a", "network", json!({"name": "lost"})).await;
        }
    })
    .await;
    let unaware = site.server(&[]).await;
    unaware.create("a", "network", json!({"name": "old"})).await;
    let api = site.listening_server(&["--dir", &dir]).await;
    assert_eq!(api.get("a", "/v2.0/networks").await.status, 503);
    until(async || unaware.get("a", "/v2.0/networks").await.status == 503).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_with_a_disk_hands_a_retirement_back_although_no_agent_calls() {
    let mut site = Site::new().await;
    let file = site.dir.path().join("backup");
    let dir = wipe_after(&mut site, async |api, site| {
        assert_eq!([enrol(api, "honest").await, enrol(api, "stolen").await], [200; 2]);
        backup(BackupArgs { file: file.clone(), store: site.etcd.args() }).await.unwrap();
        let retire = api.request("admin", reqwest::Method::DELETE, "/meshgate/v1/hosts/stolen");
        assert_eq!(send(retire).await.status, 204);
    })
    .await;
    let store = site.etcd.args();
    // Even a fleet file that is out of date.
    let fleet = fleet_file(&site, &["honest", "stolen"]);
    restore(RestoreArgs { retire: false, file, replace: false, fleet, epoch: Some(1), store })
        .await
        .unwrap();
    let api = site.server(&["--dir", &dir]).await;
    until(async || {
        let hosts = api.get("admin", "/meshgate/v1/hosts").await.body["hosts"].to_string();
        hosts.contains("honest") && !hosts.contains("stolen")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_takes_the_fleet_from_the_operator_and_opens_once_no_gateway_is_missing() {
    let mut site = Site::new().await;
    let file = site.dir.path().join("backup");
    wipe_after(&mut site, async |api, site| {
        assert_eq!([enrol(api, "honest").await, enrol(api, "stolen").await], [200; 2]);
        api.create("a", "network", json!({"name": "kept"})).await;
        backup(BackupArgs { file: file.clone(), store: site.etcd.args() }).await.unwrap();
    })
    .await;
    let store = site.etcd.args();
    let args =
        RestoreArgs { retire: false, file, replace: false, fleet: None, epoch: Some(1), store };
    assert!(restore(args.clone()).await.unwrap_err().to_string().contains("--fleet FILE"));
    let fleet = fleet_file(&site, &["honest", "gateway-since"]);
    restore(RestoreArgs { fleet, ..args }).await.unwrap();

    // It remembers nothing, and hears no relay or agent.
    let api = site.listening_server(&[]).await;
    let hosts = api.get("admin", "/meshgate/v1/hosts").await.body["hosts"].take();
    let names = Vec::from_iter(hosts.as_array().unwrap().iter().map(|it| &it["name"]));
    assert_eq!(names, ["honest", "gateway-since"]);
    tokio::time::sleep(Duration::from_secs(2)).await;
    for reply in [
        api.get("a", "/v2.0/networks").await,
        api.post("admin", "/v2.0/networks", json!({"network": {}})).await,
    ] {
        assert!(
            reply.status == 503 && reply.body.to_string().contains("gateway-since"),
            "{reply:?}"
        );
    }
    let status = api.get("admin", "/meshgate/v1/status").await.body;
    assert!(
        status["problems"][0].as_str().unwrap().contains("waits for gateway-since"),
        "{status}"
    );

    let retire = api.request("admin", reqwest::Method::DELETE, "/meshgate/v1/hosts/gateway-since");
    assert_eq!(send(retire).await.status, 204);
    until(async || api.get("a", "/v2.0/networks").await.status == 200).await;
    assert_eq!(api.networks_named("kept").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_was_founded_again_cannot_stand_in_for_the_fleet_file() {
    let mut site = Site::new().await;
    let file = site.dir.path().join("backup");
    wipe_after(&mut site, async |api, site| {
        assert_eq!(enrol(api, "earlier").await, 200);
        backup(BackupArgs { file: file.clone(), store: site.etcd.args() }).await.unwrap();
    })
    .await;
    let api = site.server(&[]).await;
    assert_eq!(api.post("admin", "/meshgate/v1/init", json!({})).await.status, 200);
    let args = RestoreArgs {
        retire: false,
        file,
        replace: true,
        fleet: None,
        epoch: Some(1),
        store: site.etcd.args(),
    };
    assert!(restore(args).await.unwrap_err().to_string().contains("--fleet FILE"));
}

/// To open a pipe takes for ever, as on a disk that hangs.
#[test]
fn a_server_starts_and_ends_although_its_disk_hangs_or_cannot_be_written() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        let site = Site::new().await;
        let mut dirs = vec![site.file("no-folder", "") + "/note"];
        for pipe in ["seen", "draft"] {
            let dir = site.dir.path().join(pipe);
            std::fs::create_dir(&dir).unwrap();
            assert!(Command::new("mkfifo").arg(dir.join(pipe)).status().unwrap().success());
            dirs.push(dir.display().to_string());
        }
        for dir in dirs {
            site.server(&["--dir", &dir]).await.create("a", "network", json!({})).await;
        }
    });
    let (ended, has_ended) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || drop((runtime, ended)));
    assert_eq!(
        has_ended.recv_timeout(Duration::from_secs(60)),
        Err(RecvTimeoutError::Disconnected)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_of_an_earlier_epoch_is_called_live() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    api.create("a", "network", json!({})).await;
    let store = site.etcd.args();
    new_epoch(NewEpochArgs { retire: false, fleet: None, epoch: Some(1), store }).await.unwrap();
    until(async || api.get("a", "/v2.0/networks").await.status == 200).await;
    let reply = api.get("admin", "/meshgate/v1/wait?revision=3&timeout_ms=1").await;
    assert!(reply.status == 409 && reply.body.to_string().contains("undone"), "{reply:?}");
}
