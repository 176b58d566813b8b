//! What follows from a relay's reports. The test plays the relay, and Nova.

use std::sync::Arc;

use axum::{Json, Router, http::StatusCode, routing::post};
use meshgate_model::{HostId, ObjectRef, Revision};
use meshgate_pki::Credentials;
use meshgate_wire::stream::{
    Device, Devices, FromApi, HostLag, MAX_UP_BYTES, Progress, ToApi, put_message, take_message,
};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    time::{Duration, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::site::*;

const VM: &str = "0b1f4f4e-5d0c-4a57-9c5e-3f1f6a8f2d10";

/// A relay with one agent, which has the revision and the devices that the test says. Returns its address.
async fn relay(site: &Site, agent: HostId, state: Arc<Mutex<(Revision, Devices)>>) -> String {
    let tls = TlsAcceptor::from(Credentials::load(site.credentials()).unwrap().server_config());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let converse = async move |listener: &TcpListener| -> std::io::Result<()> {
        let mut stream = tls.accept(listener.accept().await?.0).await?;
        let mut input = Vec::new();
        loop {
            let _ = timeout(Duration::from_millis(20), stream.read_buf(&mut input)).await;
            let ((applied, devices), mut output) = (state.lock().clone(), Vec::new());
            let devices = vec![(agent, devices)];
            let progress =
                Progress { applied, devices, presence: vec![(agent, true)], ..Progress::default() };
            put_message(&mut output, &ToApi::Progress(progress));
            while let Some((message, size)) = take_message(&input, MAX_UP_BYTES).unwrap() {
                input.drain(..size);
                let hosts =
                    vec![HostLag { host: agent, applied, tenants: 1, ..HostLag::default() }];
                match message {
                    FromApi::Hello { .. }
                    | FromApi::Heard
                    | FromApi::Hears { .. }
                    | FromApi::Hurry(_)
                    | FromApi::Unknown => {}
                    FromApi::Lags { id } => put_message(&mut output, &ToApi::Lags { id, hosts }),
                    FromApi::Query { id, host, body, .. } => {
                        let body = Some(body).filter(|_| host == agent);
                        put_message(&mut output, &ToApi::Answer { id, body });
                    }
                }
            }
            stream.write_all(&output).await?;
        }
    };
    tokio::spawn(async move {
        loop {
            let _ = converse(&listener).await;
        }
    });
    address
}

/// A Nova that fails its first request, and refuses the event in its second. Returns its URL.
async fn nova(requests: Arc<Mutex<Vec<Value>>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/v2.1", listener.local_addr().unwrap());
    let events = post(async move |Json(mut body): Json<Value>| {
        let mut requests = requests.lock();
        requests.push(body.clone());
        let (status, code) = match requests.len() {
            1 => (StatusCode::BAD_GATEWAY, 502),
            2 => (StatusCode::MULTI_STATUS, 404),
            _ => (StatusCode::OK, 200),
        };
        body["events"][0]["code"] = code.into();
        (status, Json(body))
    });
    let routes = Router::new().route("/v2.1/os-server-external-events", events);
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn a_port_turns_active_and_nova_hears_when_its_host_has_it_and_its_device() {
    let site = Site::new().await;
    let other = site.server(&[]).await;
    let hosts = ["here", "away"]
        .map(|name| json!({"name": name, "tunnel": "10.0.0.1:6081", "role": "host"}));
    let enrol =
        async || other.post("admin", "/meshgate/v1/hosts", json!({"hosts": hosts})).await.body;
    let enrolled = enrol().await;
    assert_eq!(enrolled, enrol().await);
    let agent = HostId(enrolled["hosts"][0]["id"].as_u64().unwrap());
    let (applied, told) = (Arc::default(), Arc::default());
    let (relay, nova) =
        (relay(&site, agent, Arc::clone(&applied)).await, nova(Arc::clone(&told)).await);
    let auth = site.file("nova", "token = 'x'");
    let api = site.server(&["--relays", &relay, "--nova-url", &nova, "--nova-auth", &auth]).await;
    let network = api.create("a", "network", json!({})).await;
    let port = json!({
        "network_id": network, "binding:host_id": "here", "device_id": VM, "device_owner": "compute:nova",
    });
    let port = api.create("admin", "port", port).await;
    let status =
        async || api.get("a", &format!("/v2.0/ports/{port}")).await.body["port"]["status"].take();

    let wait =
        async |ms: u32| api.get("admin", &format!("/meshgate/v1/wait?timeout_ms={ms}")).await.body;
    until(async || wait(100).await["stragglers"][0]["name"] == "here").await;
    let waited = wait(100).await;
    assert_eq!((&waited["done"], &waited["absent"]), (&json!(false), &json!(["away"])));
    assert_eq!((status().await, told.lock().len()), (json!("DOWN"), 0));

    applied.lock().0 = Revision(waited["revision"].as_u64().unwrap());
    // The server's own upkeep may have made a later revision meanwhile.
    let path = format!("/meshgate/v1/wait?timeout_ms=60000&revision={}", waited["revision"]);
    assert_eq!(api.get("admin", &path).await.body["done"], true);
    assert_eq!((status().await, told.lock().len()), (json!("DOWN"), 0));

    let id = ObjectRef::from_uuid(port.parse().unwrap()).unwrap();
    let placement = meshgate_model::Version(u64::MAX);
    applied.lock().1 =
        vec![Device { port: id, carrier: true, placement, ..Device::default() }].into();
    until(async || status().await == "ACTIVE" && told.lock().len() == 3).await;
    let event = json!({"name": "network-vif-plugged", "server_uuid": VM, "tag": port, "status": "completed"});
    assert_eq!(told.lock()[2], json!({"events": [event]}));

    // The server that deletes the port knows of no Nova. The store has the event all the same.
    let deleted =
        send(other.request("a", reqwest::Method::DELETE, &format!("/v2.0/ports/{port}"))).await;
    assert_eq!(deleted.status, 204);
    until(async || told.lock().len() == 4).await;
    assert_eq!(told.lock()[3]["events"][0]["name"], "network-vif-deleted");

    let ask =
        async |host| api.post("admin", &format!("/meshgate/v1/hosts/{host}/query"), json!(7)).await;
    assert_eq!((ask("here").await.body, ask("away").await.status), (json!(7), 503));
}
