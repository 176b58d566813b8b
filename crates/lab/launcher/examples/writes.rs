//! How many writes the API takes, and how quickly, on a cluster that holds Corvale's objects.
//!
//! `make build && cargo run --release -p meshgate-launcher --example writes -- DIR [SECONDS]`
//!
//! The fleet is small, so this measures the API servers and the store, not distribution.
//! Every write carries an `Idempotency-Key`. Clients run in a closed loop.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use meshgate_client::{Client, Outcome, Request};
use meshgate_launcher::{
    Cluster, Disk, Fault, Layout, Loopback, Options, PortRange, Role, Secret, Shape,
};
use serde_json::{Value, json};

const HOSTS: usize = 8;
const TENANTS: usize = 3000;
const VMS: f64 = 90_000.0;
const BULK: usize = 500;

/// The ids of a tenant's ports.
type Tenant = Vec<String>;

#[tokio::main]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let dir = args.next().context("usage: writes DIR [SECONDS]")?;
    let time = Duration::from_secs(args.next().map_or(Ok(5), |text| text.parse())?);
    let loopback = Loopback::any()?;
    let layout =
        Layout::plan(&Shape::new(HOSTS, 2, 3), &[loopback.machine()], PortRange::default())?;
    let cluster = Cluster::start(Options::new(layout, dir, Secret::new("writes"))?).await?;
    let tenants = load(&cluster).await?;
    let (largest, small) = (&tenants[0], &tenants[TENANTS - 1][0]);
    let hot = |client: usize, _| &largest[client];
    let any = |client: usize, round: usize| &tenants[(client + round * 256) % TENANTS][0];

    println!(
        "{:42} writes/s  p50 ms  p99 ms  max ms  failed  conflicts  API µs  store µs",
        "moves"
    );
    let run = Run { cluster: &cluster, time, rounds: usize::MAX };
    run.moves("one client", 1, 1, hot).await?;
    run.moves("one tenant, 4 clients, two servers", 4, 2, hot).await?;
    run.moves("one tenant, 256 clients, one server", 256, 1, hot).await?;
    run.moves("one tenant, 256 clients, two servers", 256, 2, hot).await?;
    run.moves("all tenants, 256 clients, two servers", 256, 2, any).await?;
    let once = Run { rounds: 1, ..run };
    once.moves("3,000 at once, each a new TLS connection", 3000, 2, hot).await?;
    once.moves("3,000 at once, connections open", 3000, 2, hot).await?;
    tokio::select! {
        done = run.moves("one client beside admin lists, bulk loads", 1, 1, |_, _| small) => done?,
        failed = disturb(&cluster) => failed?,
    }
    let victims = vec![cluster.store_leader().await.context("the store has no leader")?];
    let kill = async {
        tokio::time::sleep(time / 3).await;
        cluster.begin(&Fault::Kill { victims, disk: Disk::Kept }).await
    };
    tokio::try_join!(run.moves("16 clients as the store's leader dies", 16, 2, any), kill)?;
    for (id, bytes) in cluster.pss_bytes().await?.into_iter().filter(|(id, _)| id.role == Role::Api)
    {
        println!("{id}: {} MiB", bytes >> 20);
    }
    cluster.stop().await
}

async fn load(cluster: &Cluster) -> Result<Vec<Tenant>> {
    let (began, public) = (Instant::now(), cluster.public_network().await?);
    let harmonic: f64 = (1..=TENANTS).map(|rank| 1.0 / rank as f64).sum();
    let one = |index: usize| {
        let vms = (VMS / harmonic / (index + 1) as f64).round() as usize;
        let tenant = load_tenant(cluster.admin(), index, &public, vms);
        async move { tenant.await.map(|tenant| (index, tenant)) }
    };
    let mut all: Vec<_> =
        stream::iter(0..TENANTS).map(one).buffer_unordered(64).try_collect().await?;
    all.sort();
    let ports: usize = all.iter().map(|(_, ports)| ports.len()).sum();
    println!("loaded {TENANTS} tenants with {ports} ports in {:.1?}", began.elapsed());
    Ok(all.into_iter().map(|(_, tenant)| tenant).collect())
}

/// Two networks behind a router, and a floating IP for every tenth VM.
async fn load_tenant(admin: &Client, index: usize, public: &str, vms: usize) -> Result<Tenant> {
    let call = async |request| {
        admin.settle(index, &request, Duration::from_secs(20)).await.into_result()?.json::<Value>()
    };
    let create = async |kind: &str, items: Vec<Value>| -> Result<Vec<String>> {
        let mut ids = Vec::new();
        for chunk in items.chunks(BULK) {
            let made =
                call(Request::post(format!("/v2.0/{kind}?fields=id"), &json!({kind: chunk})));
            let made = made.await?;
            let made = made[kind].as_array().into_iter().flatten();
            ids.extend(made.filter_map(|item| Some(item["id"].as_str()?.to_owned())));
        }
        Ok(ids)
    };
    let project = format!("tenant-{index}");
    let networks = create("networks", vec![json!({"project_id": project}); 2]).await?;
    let subnet =
        |n| json!({"network_id": networks[n], "ip_version": 4, "cidr": format!("10.{n}.0.0/16")});
    let router = json!({"project_id": project, "external_gateway_info": {"network_id": public}});
    let router = create("routers", vec![router]).await?.concat();
    for subnet in create("subnets", vec![subnet(0), subnet(1)]).await? {
        let path = format!("/v2.0/routers/{router}/add_router_interface");
        call(Request::put(path, &json!({"subnet_id": subnet}))).await?;
    }
    let port = |vm| json!({"network_id": networks[vm % 2], "binding:host_id": host(vm)});
    let ports = create("ports", (0..vms).map(port).collect()).await?;
    let floating = |port| json!({"floating_network_id": public, "port_id": port});
    create("floatingips", ports.iter().step_by(10).map(floating).collect()).await?;
    Ok(ports)
}

fn host(number: usize) -> String {
    format!("host-{}", number % HOSTS)
}

/// Lists every port and loads a large tenant, on server 0, until something fails.
async fn disturb(cluster: &Cluster) -> Result<()> {
    let public = cluster.public_network().await?;
    for index in (TENANTS..).step_by(2) {
        cluster.admin().call(Request::get("/v2.0/ports")).await?;
        load_tenant(cluster.admin(), index, &public, 2000).await?;
    }
    Ok(())
}

#[derive(Clone, Copy)]
struct Run<'a> {
    cluster: &'a Cluster,
    time: Duration,
    rounds: usize,
}

impl Run<'_> {
    /// Moves the ports that `pick` gives for each client and round, and prints one line.
    async fn moves<'p>(
        self,
        name: &str,
        clients: usize,
        servers: usize,
        pick: impl Fn(usize, usize) -> &'p String,
    ) -> Result<()> {
        let (before, began) = (self.costs().await?, Instant::now());
        let client = async |client: usize| {
            let mut times = Vec::new();
            for round in (0..self.rounds).take_while(|_| began.elapsed() < self.time) {
                times.push(self.move_port(client % servers, pick(client, round)).await);
            }
            times
        };
        let all = join_all((0..clients).map(client)).await.concat();
        let (seconds, after) = (began.elapsed().as_secs_f64(), self.costs().await?);
        let mut times: Vec<_> = all.iter().flatten().collect();
        times.sort();
        let (saved, failed) = (times.len() as f64, all.len() - times.len());
        let rank = |share: f64| times.get(((saved - 1.0) * share) as usize);
        let [p50, p99, max] =
            [0.5, 0.99, 1.0].map(|q| rank(q).map_or(0.0, |t| t.as_secs_f64() * 1e3));
        let [conflicts, api, store] = [0, 1, 2].map(|cost| after[cost] - before[cost]);
        let (rate, api, store) = (saved / seconds, api * 1e6 / saved, store * 1e6 / saved);
        print!("{name:42} {rate:8.0} {p50:7.1} {p99:7.1} {max:7.1} ");
        println!("{failed:7} {conflicts:10} {api:7.0} {store:9.0}");
        Ok(())
    }

    /// How long it took, if it was saved.
    async fn move_port(self, server: usize, port: &str) -> Option<Duration> {
        // The profile differs every time, so that a move to the same host is a write too.
        let number: u32 = rand::random();
        let fields =
            json!({"binding:host_id": host(number as usize), "binding:profile": {"n": number}});
        let request = Request::put(format!("/v2.0/ports/{port}"), &json!({"port": fields}));
        let (admin, sent) = (self.cluster.admin().clone(), Instant::now());
        let outcome = tokio::spawn(async move { admin.attempt(server, &request).await }).await;
        matches!(outcome, Ok(Outcome::Saved(_))).then(|| sent.elapsed())
    }

    /// Conflicts so far, and the CPU seconds of the API servers and of the store.
    async fn costs(self) -> Result<[f64; 3]> {
        let conflicts = r#"meshgate_api_transactions_total{outcome="conflict"}"#;
        let cpu = self.cluster.cpu_time().await?;
        let seconds = |role| cpu.get(&role).map_or(0.0, Duration::as_secs_f64);
        let servers = self.cluster.layout().of_role(Role::Api).iter();
        let conflicts =
            join_all(servers.map(|place| self.cluster.metric_of(place, conflicts))).await;
        let conflicts = conflicts.into_iter().flatten().sum();
        Ok([conflicts, seconds(Role::Api), seconds(Role::Store)])
    }
}
