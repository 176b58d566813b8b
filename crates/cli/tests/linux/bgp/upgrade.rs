//! What the steps of `docs/operating/upgrade.md` lose behind a real border router. `make upgrade-bgp` runs it.

use std::{
    env, io,
    net::{IpAddr, TcpListener, TcpStream},
    path::{Path, PathBuf},
    thread::{self, sleep},
    time::Duration,
};

use super::{
    site::{SERVERS, Site},
    streams::{Streams, echo},
};
use crate::{
    PATIENCE,
    cloud::Cloud,
    eventually,
    migration::assert_alive,
    namespace::Namespace,
    tenant::{OPEN_PORT, Tenant},
};

const MESHGATE: &str = env!("CARGO_BIN_EXE_meshgate");
const AGENT: &str = concat!(env!("CARGO_BIN_EXE_meshgate"), "-agent");
const ETCD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../bin/etcd");

/// The most that a flow may lose while its host's agent is replaced.
const RESTART: Duration = Duration::from_secs(1);

fn await_health(cloud: &Cloud) {
    eventually("`meshgate status` exits with 0", || cloud.meshgate("status").0 == 0);
}

/// One at a time, of those whose names begin so.
fn upgrade_processes(cloud: &mut Cloud, kind: &str) {
    let all = cloud.manifest["processes"].as_array().unwrap().clone();
    let names = all.iter().map(|it| it["name"].as_str().unwrap());
    for name in names.filter(|it| it.starts_with(kind)) {
        cloud.kill(name);
        cloud.restart_with(name, |word| {
            let is_it = |new: &&str| Path::new(new).file_name() == Path::new(word).file_name();
            [MESHGATE, AGENT, ETCD].into_iter().find(is_it).unwrap_or(word)
        });
        await_health(cloud);
    }
}

fn upgrade_gateway(site: &mut Site, n: usize) {
    site.gateways[n].install(AGENT);
    site.gateways[n].restart();
    await_health(&site.cloud);
    site.await_next_hops(&[0, 1, 2]);
}

/// By UDP and by TCP.
fn serve(machine: &Namespace, address: IpAddr) {
    echo(machine, address);
    let listener = machine.inside(|| TcpListener::bind((address, OPEN_PORT)).unwrap());
    thread::spawn(move || {
        while let Ok((stream, _)) = listener.accept() {
            thread::spawn(move || io::copy(&mut &stream, &mut &stream));
        }
    });
}

#[test]
#[ignore = "it needs the last release's programs"]
fn an_upgrade_costs_only_the_hosts_restarts_and_no_connection() {
    let previous = PathBuf::from(env::var("MG_PREVIOUS").expect("MG_PREVIOUS names a folder"));
    let cloud = Cloud::start_by(&previous.join("meshgate"), &["--gateways", "0"]).unwrap();
    let mut site = Site::around(cloud, 1_000);
    site.await_next_hops(&[0, 1, 2]);

    let cloud = &site.cloud;
    let tenant = Tenant::new(cloud, "a");
    let caller = tenant.boot(cloud, "10.1.0.10", "host-0");
    let called = tenant.boot(cloud, "10.1.0.11", "host-1");
    let server = SERVERS[0].parse().unwrap();
    serve(&cloud.internet, server);
    serve(&called, called.address().into());
    let paths = [(&*caller, server), (&cloud.internet, tenant.floating_ip(cloud, &called).into())];
    let streams = Streams::open(&paths.repeat(2), Duration::from_millis(5));
    let connections = Vec::from_iter(paths.repeat(8).into_iter().map(|(from, to)| {
        let stream = from.inside(|| TcpStream::connect((to, OPEN_PORT)).unwrap());
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream
    }));

    let mut step = |name: &str, act: &dyn Fn(&mut Site)| {
        let loss = streams.loss_during(|| {
            act(&mut site);
            // Hosts return to a gateway within 2 s.
            sleep(Duration::from_secs(3));
        });
        println!("{name:22} {loss}");
        assert_alive(&connections, name);
        loss.worst
    };
    let control = step("control plane", &|site| {
        ["store", "relay", "api"].iter().for_each(|it| upgrade_processes(&mut site.cloud, it));
    });
    let gateways = step("gateways", &|site| (0..3).for_each(|n| upgrade_gateway(site, n)));
    let hosts = step("hosts", &|site| upgrade_processes(&mut site.cloud, "host"));
    let status = site.cloud.operate("status");
    assert!(!status.contains("UPGRADING"), "{status}");
    assert_eq!([control, gateways], [Duration::ZERO; 2]);
    assert!(hosts < RESTART, "{hosts:?}");
}
