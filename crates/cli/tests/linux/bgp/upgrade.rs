//! What the steps of `docs/operating/upgrade.md` lose behind a real border router. `make upgrade-bgp` runs it.

use std::{
    env, io,
    net::{IpAddr, TcpListener, TcpStream},
    path::{Path, PathBuf},
    thread::{self, sleep},
    time::Duration,
};

use super::{
    site::{Gateway, Release, SERVERS, Site},
    streams::{Loss, Streams, echo},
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

/// Release 0.2.0 promises that its hosts leave a dead gateway within this time.
const FAILOVER: Duration = Duration::from_secs(1);

/// That release leaves it to the operator to give BIRD the pool.
fn static_route(gateway: &Gateway, verb: &str) {
    gateway
        .machine
        .run(&format!("ip route {verb} 198.18.0.0/15 dev meshgate0 table 77 metric 1000"));
}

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
    static_route(&site.gateways[n], "delete");
    site.await_next_hops(&[(n + 1) % 3, (n + 2) % 3]);
    site.gateways[n].install(AGENT);
    // SIGTERM ends that release just as abruptly.
    site.gateways[n].agent.kill();
    site.gateways[n].start_agent();
    await_health(&site.cloud);
    static_route(&site.gateways[n], "add");
    site.await_next_hops(&[0, 1, 2]);
}

fn announce_by_health(site: &mut Site) {
    site.gateways.iter_mut().for_each(Gateway::start_announcer);
    eventually("the border router has the pool's last prefix from each", || {
        site.cloud.internet.run("ip route show 198.19.255.254").matches("via").count() == 3
    });
    site.gateways.iter().for_each(|it| static_route(it, "delete"));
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
fn an_upgrade_costs_a_failover_for_each_gateway_and_no_connection() {
    let previous = PathBuf::from(env::var("MG_PREVIOUS").expect("MG_PREVIOUS names a folder"));
    let cloud = Cloud::start_by(&previous.join("meshgate"), &["--gateways", "0"]).unwrap();
    let mut site = Site::around(cloud, 1_000, Release::Last);
    site.gateways.iter().for_each(|it| static_route(it, "add"));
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
        let Loss { sent, lost, worst } = streams.loss_during(|| {
            act(&mut site);
            // Hosts return to a gateway within 2 s.
            sleep(Duration::from_secs(3));
        });
        println!("{name:22} lost {lost:5} of {sent:6}; worst flow {worst:?}");
        assert_alive(&connections, name);
        worst
    };
    let control = step("control plane", &|site| {
        ["store", "relay", "api"].iter().for_each(|it| upgrade_processes(&mut site.cloud, it));
    });
    let others = [
        step("gateway-0", &|site| upgrade_gateway(site, 0)),
        step("gateway-1", &|site| upgrade_gateway(site, 1)),
        step("gateway-2", &|site| upgrade_gateway(site, 2)),
        step("hosts", &|site| upgrade_processes(&mut site.cloud, "host")),
        step("announcing by health", &announce_by_health),
    ];
    let restart =
        step("next rolling restart", &|site| site.gateways.iter_mut().for_each(Gateway::restart));
    let status = site.cloud.operate("status");
    assert!(!status.contains("UPGRADING"), "{status}");
    assert_eq!([control, restart], [Duration::ZERO; 2]);
    assert!(others.iter().all(|&it| it < FAILOVER), "{others:?}");
}
