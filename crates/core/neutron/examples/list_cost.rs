//! What lists and their catalog cost in a large cloud: `cargo run --release -p meshgate-neutron --example list_cost [PORTS]`.
//!
//! The largest of the tenants has 13.5% of the ports, a shared network has 10%, and the others have 25 each.
//! A time is the median and the slowest of 9 reads, from the parsed request to the reply's bytes.
#![allow(clippy::unwrap_used, reason = "a measurement that fails should stop")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/requests/cloud.rs"]
mod cloud;

use std::time::{Duration, Instant};

use meshgate_model::Epoch;
use meshgate_neutron::{
    Caller, Catalog, Cloud, Draft, Request, Role, Tenant, is_costly, is_long, read,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde_json::{Value, json};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Api {
    cloud: cloud::Memory,
    addresses: cloud::Addresses,
    random: SmallRng,
    /// What the last write has cost the catalog.
    indexing: Duration,
}

fn request(caller: Caller, line: &str, body: &Value) -> Request {
    let (method, target) = line.split_once(' ').unwrap();
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let (path, body) = (format!("/v2.0/{path}"), body.to_string());
    Request::parse(caller, method, &path, query, body.as_bytes(), None).unwrap()
}

impl Api {
    fn write(&mut self, project: &str, line: &str, body: Value) -> Value {
        let mut request = request(Caller::new(project, Role::Admin), line, &body);
        request.route_in(&self.cloud, |_| false);
        let id = request.target().tenant;
        let tenant = self.cloud.tenant(id).unwrap_or_else(|| Tenant::new(id));
        let mut draft = Draft::begin(tenant, Epoch(0));
        let response = draft.write(&request, &self.cloud, &mut self.addresses);
        assert!(response.is_success(), "{}", String::from_utf8_lossy(&response.body));
        // A server's readers hold the last catalog, so a write copies what it touches.
        let (tenant, held, began) = (draft.finish().0, self.cloud.catalog.clone(), Instant::now());
        self.cloud.save(tenant);
        drop(held);
        self.indexing = began.elapsed();
        serde_json::from_slice(&response.body).unwrap_or_default()
    }

    fn create(&mut self, project: &str, kind: &str, fields: Value) -> Value {
        self.write(project, &format!("POST {kind}s"), json!({kind: fields}))[kind].take()
    }

    fn network(&mut self, project: &str, fields: Value, cidr: &str) -> Value {
        let id = self.create(project, "network", fields)["id"].take();
        self.create(project, "subnet", json!({"network_id": id, "cidr": cidr, "ip_version": 4}));
        id
    }

    fn vm(&mut self, network: &Value) -> Value {
        let name = format!("instance-{:08x}", self.random.random::<u32>());
        json!({
            "network_id": network,
            "name": if self.random.random_ratio(1, 4) { &*name } else { "" },
            "device_id": uuid::Uuid::from_u128(self.random.random()),
            "device_owner": "compute:nova",
            "binding:host_id": format!("host-{}", self.random.random_range(3..40_000)),
        })
    }

    fn boot(&mut self, project: &str, network: &Value, count: usize) {
        for first in (0..count).step_by(250) {
            let ports = Vec::from_iter((first..count).take(250).map(|_| self.vm(network)));
            self.write(project, "POST ports?fields=id", json!({"ports": ports}));
            self.cloud.elapsed += 1;
        }
    }
}

fn resident_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|it| it.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() / 1024
}

fn main() {
    let ports: usize = std::env::args().nth(1).map_or(1_000_000, |it| it.parse().unwrap());
    let (cloud, addresses, indexing) = Default::default();
    let api = &mut Api { cloud, addresses, random: SmallRng::seed_from_u64(0), indexing };
    let public = api.network("cloud", json!({"router:external": true}), "198.18.0.0/15");
    let shared = api.network("cloud", json!({"shared": true}), "10.128.0.0/12");
    api.boot("cloud", &shared, ports / 10);
    for _ in 0..ports / 500 {
        api.create("large", "floatingip", json!({"floating_network_id": public}));
    }
    let mut large = Value::Null;
    let smalls = ports * 765 / 1000 / 25;
    for nth in 0..smalls {
        // In the middle, so that neither the oldest nor the newest ports are its own.
        for part in (0..27).filter(|_| nth == smalls / 2) {
            large = api.network("large", json!({}), &format!("10.{part}.0.0/16"));
            api.boot("large", &large, ports / 200);
        }
        let network = api.network(&format!("p{nth}"), json!({}), "10.0.0.0/24");
        api.boot(&format!("p{nth}"), &network, 25);
    }

    let (before, began) = (resident_mib(), Instant::now());
    let built = Catalog::of(api.cloud.tenants.values());
    println!("building the catalog: {:.2?}", began.elapsed());
    // The allocator gives freed memory back only after a while.
    for _ in 0..20 {
        std::thread::sleep(Duration::from_millis(200));
        drop(std::hint::black_box(vec![1_u8; 64 << 20]));
    }
    println!("resident: {before} MiB with one catalog, {} with a second", resident_mib());
    assert!(built == api.cloud.catalog);
    api.cloud.catalog = built;

    let (mut times, mut port) = ([const { Vec::new() }; 3], Value::Null);
    for nth in 0..=500 {
        let vm = api.vm(&large);
        port = api.create("large", "port", vm);
        times[0].push(api.indexing);
        api.cloud.elapsed += 1;
        let path = format!("ports/{}", port["id"].as_str().unwrap());
        api.write("large", &format!("PUT {path}"), json!({"port": {"binding:host_id": "host-7"}}));
        times[1].push(api.indexing);
        if nth < 500 {
            api.write("large", &format!("DELETE {path}"), Value::Null);
            times[2].push(api.indexing);
        }
    }
    let [boot, moved, deleted] = times.map(|mut it| (it.sort(), it[it.len() / 2]).1);
    println!(
        "the catalog's part of a boot: {boot:.0?}, of a move: {moved:.0?}, of a deletion: {deleted:.0?}"
    );

    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let [id, device, mac] = ["id", "device_id", "mac_address"].map(|it| text(&port[it]));
    let (ip, large, shared) =
        (text(&port["fixed_ips"][0]["ip_address"]), text(&large), text(&shared));
    let mut queries = vec![
        format!("ports?device_id={device}&tenant_id=large"),
        format!("ports?device_id={device}"),
        "ports?binding:host_id=host-7".into(),
        format!("ports?mac_address={mac}"),
        format!("ports?fixed_ips=ip_address={ip}&network_id={large}"),
        format!("ports?fixed_ips=ip_address_substr={ip}&fields=device_id"),
        format!("ports?network_id={shared}&device_owner=network:dhcp"),
        format!("ports?network_id={large}&limit=100&sort_key=created_at&sort_dir=desc"),
        format!("floatingips?fixed_ip_address={ip}&port_id={id}"),
        "floatingips?floating_ip_address=198.18.0.77".into(),
        format!("subnets?network_id={large}"),
        "networks?shared=True".into(),
        "networks?router:external=True".into(),
        "networks?tenant_id=large&shared=False".into(),
        "networks?limit=21&sort_key=id&sort_dir=asc".into(),
        "security-groups?tenant_id=large&fields=id&fields=name".into(),
        "ports?tenant_id=p100".into(),
        "ports?tenant_id=large&limit=100".into(),
        "ports?tenant_id=large&limit=100&sort_key=updated_at&sort_dir=desc".into(),
        "ports?limit=100".into(),
    ];
    for order in
        ["id", "name", "name&sort_dir=desc", "created_at&sort_dir=desc", "name&sort_key=id"]
    {
        queries.push(format!("ports?limit=100&sort_key={order}"));
    }
    queries.push("ports?tenant_id=large&fields=id".into());
    println!("ms and rows for an admin, the largest tenant and a small one");
    for query in queries {
        for (project, role) in
            [("cloud", Role::Admin), ("large", Role::Member), ("p100", Role::Member)]
        {
            let request =
                request(Caller::new(project, role), &format!("GET {query}"), &Value::Null);
            let mut body = Vec::new();
            let mut times = [(); 9].map(|()| {
                let began = Instant::now();
                std::hint::black_box(
                    is_costly(&request, &api.cloud) && is_long(&request, &api.cloud),
                );
                body = read(&request, &api.cloud).body;
                began.elapsed().as_secs_f64() * 1e3
            });
            times.sort_by(f64::total_cmp);
            let reply: Value = serde_json::from_slice(&body).unwrap();
            let rows =
                reply.as_object().unwrap().values().next().unwrap().as_array().unwrap().len();
            print!("{:7.2} {:7.2} {rows:6} |", times[4], times[8]);
        }
        println!(" {query:.100}");
    }
}
