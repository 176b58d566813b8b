//! What a write costs as a tenant grows: `cargo run --release -p meshgate-neutron --example write_cost`.
//!
//! Each write is a draft of its own, from parsing to the encoded change, while a reader's
//! copy is alive. That is the worst case: in a server, writes share transactions. The column
//! `storm` has 1,000 boots share one, and leaves out the parsing, which other threads do.
#![allow(clippy::unwrap_used, reason = "a measurement that fails should stop")]

#[path = "../tests/requests/cloud.rs"]
mod cloud;

use std::time::Instant;

use meshgate_model::Epoch;
use meshgate_neutron::{Caller, Cloud, Draft, Request, Role, Tenant, read};
use serde_json::{Value, json};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PORTS_PER_NETWORK: usize = 15;
const SAMPLES: usize = 300;
const STORM: usize = 1000;

#[derive(Default)]
struct Api {
    cloud: cloud::Memory,
    addresses: cloud::Addresses,
}

impl Api {
    fn send(&mut self, method: &str, path: &str, query: &str, body: Value) -> Vec<u8> {
        let caller = Caller::new("big", Role::Admin);
        let (path, body) = (format!("/v2.0/{path}"), body.to_string());
        let request = Request::parse(caller, method, &path, query, body.as_bytes(), None).unwrap();
        if !request.is_write() {
            return read(&request, &self.cloud).body;
        }
        let id = request.target().tenant;
        let tenant = self.cloud.tenant(id).unwrap_or_else(|| Tenant::new(id));
        let mut draft = Draft::begin(tenant, Epoch(0));
        let response = draft.write(&request, &self.cloud, &mut self.addresses);
        assert!(response.is_success(), "{}", String::from_utf8_lossy(&response.body));
        self.cloud.save(draft.finish().0);
        response.body
    }

    fn create(&mut self, kind: &str, items: Vec<Value>) -> Vec<String> {
        let reply = self.send("POST", kind, "fields=id", json!({kind: items}));
        let reply: Value = serde_json::from_slice(&reply).unwrap();
        reply[kind].as_array().unwrap().iter().map(|r| r["id"].as_str().unwrap().into()).collect()
    }

    /// Microseconds for each boot.
    fn storm(&mut self, networks: &[String]) -> f64 {
        let parse = |(n, network): (usize, &String)| {
            let caller = Caller::new("big", Role::Admin);
            let mut port = vm(network);
            port["device_id"] = format!("server-{n}").into();
            let body = json!({"port": port}).to_string();
            Request::parse(caller, "POST", "/v2.0/ports", "", body.as_bytes(), None).unwrap()
        };
        let requests = Vec::from_iter(networks.iter().cycle().take(STORM).enumerate().map(parse));
        let (start, id) = (Instant::now(), requests[0].target().tenant);
        let mut draft = Draft::begin(self.cloud.tenant(id).unwrap(), Epoch(0));
        for request in &requests {
            assert!(draft.write(request, &self.cloud, &mut self.addresses).is_success());
        }
        self.cloud.save(draft.finish().0);
        start.elapsed().as_secs_f64() * 1e6 / STORM as f64
    }

    /// One router with source NAT over all networks, and every port bound.
    fn load(&mut self, ports: usize) -> Vec<String> {
        let subnet = |network, cidr| json!({"network_id": network, "cidr": cidr, "ip_version": 4});
        let public = self.create("networks", vec![json!({"router:external": true})]).remove(0);
        self.create("subnets", vec![subnet(&public, "198.18.0.0/15".to_owned())]);
        let gateway = json!({"external_gateway_info": {"network_id": public}});
        let router = self.create("routers", vec![gateway]).remove(0);
        let networks = self.create("networks", vec![json!({}); ports / PORTS_PER_NETWORK]);
        let cidrs = (0..).map(|n| format!("10.{}.{}.0/24", n / 256, n % 256));
        for id in
            self.create("subnets", networks.iter().zip(cidrs).map(|(n, c)| subnet(n, c)).collect())
        {
            let path = format!("routers/{router}/add_router_interface");
            self.send("PUT", &path, "", json!({"subnet_id": id}));
        }
        let all: Vec<_> = networks.iter().cycle().take(ports).map(|network| vm(network)).collect();
        all.chunks(500).for_each(|chunk| drop(self.create("ports", chunk.to_vec())));
        networks
    }
}

fn vm(network: &str) -> Value {
    json!({"network_id": network, "binding:host_id": "host-1"})
}

/// Microseconds for each item.
fn time<T, R>(items: impl Iterator<Item = T>, work: impl FnMut(T) -> R) -> (u128, Vec<R>) {
    let start = Instant::now();
    let results: Vec<_> = items.map(work).collect();
    (start.elapsed().as_micros() / results.len() as u128, results)
}

fn main() {
    println!("  ports  load ms  boot µs  move µs  delete µs  list all ms  storm µs");
    for ports in [400, 4_000, 40_000, 90_000] {
        let mut api = Api::default();
        let start = Instant::now();
        let networks = api.load(ports);
        let load = start.elapsed().as_millis();
        let places = networks.iter().cycle().take(SAMPLES);
        let (boot, ids) = time(places, |network| api.create("ports", vec![vm(network)]).remove(0));
        let paths = || ids.iter().map(|id| format!("ports/{id}"));
        let elsewhere = json!({"port": {"binding:host_id": "host-2"}});
        let (moved, _) = time(paths(), |path| api.send("PUT", &path, "", elsewhere.clone()));
        let (delete, _) = time(paths(), |path| api.send("DELETE", &path, "", Value::Null));
        let list = time(0..1, |_| api.send("GET", "ports", "", Value::Null)).0 / 1000;
        let storm = (0..5).map(|_| api.storm(&networks)).fold(f64::MAX, f64::min);
        println!("{ports:7} {load:8} {boot:8} {moved:8} {delete:10} {list:12} {storm:9.1}");
    }
}
