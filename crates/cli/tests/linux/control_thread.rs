//! A real host forwards whatever its control side is busy with.

use std::{
    collections::BTreeSet, fs::OpenOptions, io::Write, net::UdpSocket, os::unix::fs::OpenOptionsExt,
};

use meshgate_client::Request;
use meshgate_testkit::ReadSome;
use rustix::fs::OFlags;
use serde_json::json;

use crate::{
    cloud::Cloud,
    eventually,
    tenant::{Tenant, id},
};

/// The agent writes its apply log between applying a change and confirming it. Here that file is a
/// full pipe, which stops the writer as a hung disk would.
#[test]
fn packets_pass_while_a_write_to_disk_hangs() {
    let Some(mut cloud) = Cloud::start() else { return };
    let path = cloud.dir.path().join("pipe");
    cloud.fleet.run(&format!("mkfifo {}", path.display()));
    let mut options = OpenOptions::new();
    options.read(true).write(true).custom_flags(OFlags::NONBLOCK.bits() as i32);
    let mut pipe = options.open(&path).unwrap();
    let flag: &str = format!("--apply-log={}", path.display()).leak();
    cloud.kill("host-0");
    cloud.restart_with("host-0", move |word| if word == "--allow-faults" { flag } else { word });

    let tenant = Tenant::new(&cloud, "a");
    let here = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let changed = tenant.boot(&cloud, "10.1.0.11", "host-0");
    let there = tenant.boot(&cloud, "10.2.0.10", "host-1");
    there.ping(changed.address(), "");

    while pipe.write(&[0]).is_ok() {}
    let path = format!("/v2.0/ports/{}", id(&changed.port));
    cloud.call(Request::put(path, &json!({"port": {"security_groups": []}})));
    eventually("the change is in effect", || here.try_run("ping -c 1 -W 1 10.1.0.11").is_err());
    there.ping(here.address(), "");

    while pipe.read_some(&mut [0; 4096]).is_ok() {}
    cloud.settle();
}

#[test]
fn a_listing_of_several_pages_has_each_flow_once() {
    const FLOWS: u16 = 5_000;
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    tenant.port(&cloud, "10.2.0.10", "host-1");
    let socket = guest.inside(|| UdpSocket::bind((guest.address(), 0)).unwrap());
    let list = |limit| {
        let query = json!({"query": "flows", "port": guest.port["id"], "limit": limit});
        cloud.ask("host-0", query).unwrap()
    };
    // In small rounds, because a long burst would overflow the device's queue.
    let mut ports = (1..=FLOWS).cycle();
    eventually("every flow is open", || {
        for port in ports.by_ref().take(300) {
            drop(socket.send_to(b"", ("10.2.0.10", port)));
        }
        list(0)["total"] == FLOWS
    });

    for (limit, expected) in [(10_000, usize::from(FLOWS)), (3_000, 3_000)] {
        let listing = list(limit);
        let flows = listing["flows"].as_array().unwrap();
        let distinct: BTreeSet<_> = flows.iter().map(|flow| flow["remote"].to_string()).collect();
        assert_eq!((flows.len(), distinct.len()), (expected, expected));
        assert_eq!(listing["total"], FLOWS);
    }
}
