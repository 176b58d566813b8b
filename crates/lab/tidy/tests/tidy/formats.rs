//! An encoding cannot change unless its format number does.
//!
//! `formats/NAME-NUMBER.txt` has the bytes of some samples. A file there is never edited: raise the
//! number, and add a file. Formats that are private to one crate have such a test beside them.

use meshgate_model::{Head, Id, ObjectRef, RangeAsk, RangeNeed, Revision, STORE_FORMAT, Snapshot};
use meshgate_model::{HostId, TenantId, Version};
use meshgate_sync::follow::log;
use meshgate_wire::stream::*;

use crate::samples;

fn check(name: &str, format: u16, samples: impl IntoIterator<Item = Vec<u8>>) {
    let found: String = samples.into_iter().map(|bytes| hex::encode(bytes) + "\n").collect();
    let path = format!("{}/formats/{name}-{format}.txt", env!("CARGO_MANIFEST_DIR"));
    match std::fs::read_to_string(&path) {
        Ok(kept) => assert!(found == kept, "the {name} encoding changed; raise its format number"),
        Err(_) => panic!("{name} format {format} is new; put this in {path}:\n{found}"),
    }
}

macro_rules! messages {
    ($($message:expr),* $(,)?) => {
        [$({
            let mut bytes = Vec::new();
            put_message(&mut bytes, &$message);
            bytes
        }),*]
    };
}

#[test]
fn the_store_and_its_backups() {
    let head = Head { version: Version(1), last_id: Id(2), project: "red".into(), writer: 3 };
    let records: Vec<_> = samples::resources().iter().map(|found| found.to_record()).collect();
    let whole = meshgate_model::Change {
        tenant: TenantId::of_project("red"),
        head: head.clone(),
        records: vec![(Id(4), records.first().cloned())],
    };
    // Clients keep these, so they are as lasting as anything stored.
    let uuid = ObjectRef { tenant: whole.tenant, id: Id(4) }.uuid().as_bytes().to_vec();
    let side = vec![("a".into(), vec![5])];
    let [backup] = messages![Snapshot { revision: Revision(6), tenants: vec![whole], side }];
    let records = records.iter().map(|record| record.encode());
    check("store", STORE_FORMAT.into(), [head.encode(), uuid, backup].into_iter().chain(records));
}

#[test]
fn the_streams_and_an_agents_log() {
    let (tenant, version, revision, host) = (TenantId(1), Version(2), Revision(3), HostId(4));
    let mut entries = Vec::new();
    samples::objects().iter().for_each(|object| put_entry(&mut entries, Id(5), Some(object)));
    put_entry(&mut entries, Id(6), None);
    let frames = [
        (FrameKind::Snapshot, &entries[..]),
        (FrameKind::Delta(Version(7)), &[]),
        (FrameKind::Leave, &[]),
    ];
    let frames = frames.map(|(kind, entries)| Frame { tenant, kind, version, entries }).into();
    let batch = Batch { revision, stale_ms: 8, confirm: true, current: false, frames };
    let mut logged = log::header(9);
    log::put_record(&mut logged, &batch);

    let ask = |need| RangeAsk {
        port: ObjectRef { tenant, id: Id(5) },
        generation: 6,
        seen: version,
        need,
    };
    let (gateways, presence) = (vec![(host, revision)], vec![(host, true)]);
    let lag = HostLag { host, applied: revision, lag_ms: 5, tenants: 6 };
    let mut ids = IdSet::default();
    ids.set(Id(70), true);
    let (held, objects) = (vec![(tenant, version)], vec![(tenant, ids)]);
    let resume = Resume { revision, held, objects, unconfirmed_ms: Some(8) };
    let port = ObjectRef { tenant, id: Id(5) };
    let devices = Devices::from(vec![Device { port, ifindex: 6, carrier: true, since: 7 }]);
    let messages = messages![
        FromAgent::Hello { format: 9, resume },
        FromAgent::Applied,
        FromAgent::Synced(revision),
        FromAgent::Want(Want { tenant, what: Wanted::Address([5; 4].into()) }),
        FromAgent::Want(Want { tenant, what: Wanted::Version(version) }),
        FromAgent::Ranges(ask(RangeNeed::Grow { ports: 7 })),
        FromAgent::Ranges(ask(RangeNeed::Rotate { spare: Id(7) })),
        FromAgent::Answer { id: 5, body: "a".into() },
        FromAgent::Devices(devices.clone()),
        ToAgent::Batch(batch),
        ToAgent::Query { id: 5, body: "a" },
        ToAgent::Refused("a"),
        FromApi::Hello { format: 9 },
        FromApi::Lags { id: 5 },
        FromApi::Query { id: 5, host, body: "a".into() },
        ToApi::Progress(Progress {
            revision,
            stale_ms: 5,
            applied: Revision(6),
            gateways,
            presence,
            devices: vec![(host, devices)],
        }),
        ToApi::Ranges(host, ask(RangeNeed::Release { range: Id(7) })),
        ToApi::Lags { id: 5, hosts: vec![lag] },
        ToApi::Answer { id: 5, body: Some("a".into()) },
    ];
    let beacon = Beacon { nonce: 5, revision, stale_ms: 6 }.encode();
    check("stream", STREAM_FORMAT, messages.into_iter().chain([beacon, logged]));
}
