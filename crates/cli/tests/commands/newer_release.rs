//! This release's processes, beside the records that a newer one writes.

use std::{io::Write, net::TcpStream};

use meshgate_client::Request;
use meshgate_model::{Change, Format, Formats, Id, Object, Outcome, Record, Transaction};
use meshgate_pki::{Credentials, control_name};
use meshgate_schema::{Fields, Message, Raw, RawField, Value, put_delimited};
use meshgate_store::{Store, StoreArgs};
use meshgate_wire::stream::{FromApi, put_message};
use serde_json::json;

use crate::cloud::{Cloud, eventually};
use crate::tools::build_network;

/// The number of a field, and of a kind, that this release lacks.
const NEW: u32 = 99;

/// The number of the field that holds a resource's name, description and tags.
const COMMON: u32 = 1;

/// The store, as the first API server is told to reach it.
pub async fn store_of(cloud: &Cloud) -> Store {
    let flag = |name| cloud.flag("api-0", name);
    let args = StoreArgs {
        store: flag("--store").split(',').map(Into::into).collect(),
        store_credentials: Some(flag("--store-credentials").into()),
        store_prefix: "/meshgate/".into(),
    };
    Store::connect(&args).await.unwrap()
}

/// A message with a new field at the end of each message on a `path` of field numbers below it.
fn with_new_fields(encoded: &[u8], path: &[u32]) -> Vec<u8> {
    let mut grown = Vec::new();
    for field in Fields(encoded).map(Result::unwrap) {
        match (path.split_first(), field.value.bytes()) {
            (Some((&number, rest)), Ok(inner)) if number == field.number => {
                put_delimited(number, &mut grown, |out| {
                    out.extend(with_new_fields(inner, rest));
                    "new field".put(NEW, out);
                });
            }
            _ => grown.extend(field.encoded),
        }
    }
    grown
}

/// The encoding of an enum, with a new field in the variant that it holds, and in its field `inner`.
fn with_new_field(encoded: &[u8], inner: Option<u32>) -> Vec<u8> {
    let variant = Fields(encoded).next().unwrap().unwrap().number;
    with_new_fields(encoded, &Vec::from_iter([variant].into_iter().chain(inner)))
}

fn new_kind() -> Vec<u8> {
    let mut encoded = Vec::new();
    (String::from("new kind"),).put(NEW, &mut encoded);
    encoded
}

/// Adds a field to every record of the tenant with VMs, and gives it a record of a new kind.
/// Returns how many halves of records were written.
async fn write_as_a_newer_release(store: &Store) -> usize {
    let snapshot = store.snapshot().await.unwrap();
    let has_vm = |(_, record): &(Id, Option<Record>)| {
        let object = record.as_ref().and_then(|record| record.object.as_ref());
        matches!(object, Some(Object::Port(port)) if port.binding.is_some())
    };
    let mut change: Change =
        snapshot.tenants.into_iter().find(|tenant| tenant.records.iter().any(has_vm)).unwrap();
    let epoch = snapshot.revision.epoch();
    change.head.version = change.head.version.next(epoch);
    change.records.retain(|(_, record)| record.as_ref().is_some_and(|it| !it.meta.is_empty()));
    for record in change.records.iter_mut().filter_map(|(_, record)| record.as_mut()) {
        record.meta = with_new_field(&record.meta, Some(COMMON));
        let object = record.object.as_ref().map(|object| with_new_field(&object.encode(), None));
        record.object = object.map(|bytes| Object::decode(&bytes).unwrap());
        record.written = change.head.version;
    }
    let object = Some(Object::decode(&new_kind()).unwrap());
    let record = Record { object, meta: new_kind(), written: change.head.version };
    change.records.push((change.head.take_id(epoch), Some(record)));
    let written = count_new(&change.encode());
    let transaction =
        Transaction { basis: snapshot.revision, changes: vec![change], ..Transaction::default() };
    assert!(matches!(store.commit(&transaction).await, Outcome::Saved(_)));
    written
}

fn count_new(encoded: &[u8]) -> usize {
    encoded.windows(8).filter(|bytes| [&b"new fiel"[..], b"new kind"].contains(bytes)).count()
}

#[test]
fn a_new_field_and_a_new_kind_break_nothing_and_are_not_lost() {
    let cloud = Cloud::up("--hosts 3 --store-replicas 1");
    build_network(&cloud);
    cloud.attach("client", "host-0");
    cloud.attach("web", "host-1");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let store = runtime.block_on(store_of(&cloud));
    let written = runtime.block_on(write_as_a_newer_release(&store));
    assert!(written > 10);

    // Edit and move a port, and rename the rest, as an older API server does during an upgrade.
    let web = cloud.call(Request::get("/v2.0/ports?name=web"))["ports"][0].clone();
    let path = format!("/v2.0/ports/{}", web["id"].as_str().unwrap());
    let edit = json!({"port": {"description": "moved", "binding:host_id": "host-2"}});
    cloud.call(Request::put(path, &edit));
    for kind in ["network", "subnet", "router", "security_group", "floatingip"] {
        let path = format!("/v2.0/{}s", kind.replace('_', "-"));
        for found in cloud.call(Request::get(&path))[format!("{kind}s")].as_array().unwrap() {
            let path = format!("{path}/{}", found["id"].as_str().unwrap());
            cloud.call(Request::put(path, &json!({kind: {"description": "edited"}})));
        }
    }
    cloud.attach("web", "host-2");
    cloud.run("wait --timeout 60").expect(0, &["is live"]);
    cloud.run("trace client web --tcp 80").expect(0, &["host-2", "Delivered"]);
    cloud.run("trace 203.0.113.1 web --tcp 80").expect(0, &["Delivered"]);

    // A backup is this same snapshot.
    assert_eq!(count_new(&runtime.block_on(store.snapshot()).unwrap().encode()), written);
}

#[test]
fn status_names_what_an_upgrade_waits_for() {
    let cloud = Cloud::up("--hosts 1 --store-replicas 1");
    let is_upgrading = || cloud.run("status").out.contains("UPGRADING");
    assert!(!is_upgrading());

    let tls = Credentials::load(cloud.flag("api-0", "--credentials")).unwrap().client_config();
    let tls = rustls::ClientConnection::new(tls, control_name()).unwrap();
    let relay = cloud.flag("relay-0", "--listen");
    let mut newer_api = rustls::StreamOwned::new(tls, TcpStream::connect(&relay).unwrap());
    let (own, mut hello) = (Formats::SUPPORTED, Vec::new());
    let formats = Formats { newest: Format(own.newest.0 + 1), ..own };
    put_message(&mut hello, &FromApi::Hello { formats });
    newer_api.write_all(&hello).unwrap();
    eventually("status shows the upgrade", is_upgrading);
    let line = cloud.run("status --json").json()["upgrade"]["waits_for"].to_string();
    assert!(line.contains(&relay) && line.contains("api-0"), "{line}");

    drop(newer_api);
    eventually("the upgrade is over", || !is_upgrading());
}

#[test]
fn an_api_server_that_cannot_decode_the_store_says_so() {
    let cloud = Cloud::up("--hosts 2 --store-replicas 1");
    build_network(&cloud);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let store = runtime.block_on(store_of(&cloud));
    let mut snapshot = runtime.block_on(store.snapshot()).unwrap();
    let (mut change, epoch) = (snapshot.tenants.pop().unwrap(), snapshot.revision.epoch());
    change.head.version = change.head.version.next(epoch);
    change.records.clear();
    // A field that must be understood can only be written here under the number of another.
    let mut encoded = Vec::new();
    true.put(1000 + NEW, &mut encoded);
    let field = RawField { number: NEW, value: Raw::Varint(1), encoded: &encoded };
    change.head.unknown.keep("Head", &field).unwrap();
    let transaction =
        Transaction { basis: snapshot.revision, changes: vec![change], ..Transaction::default() };
    assert!(matches!(runtime.block_on(store.commit(&transaction)), Outcome::Saved(_)));

    let why = "a newer release wrote field 1099 of Head";
    eventually("status says why", || cloud.run("status").out.contains(why));
    let said = cloud.run("trace client web --tcp 80");
    assert!(said.err.contains(why) && !said.err.contains("majority"), "{}", said.err);
}
