//! `meshgate demo`. Every line that it prints is checked, so it is a test as well.

mod tenant;
mod web;

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use meshgate_client::Reply;
use meshgate_launcher::{Cluster, Layout, Loopback, Options, PortRange, Role, Secret, Shape, User};
use tokio::time::timeout;
use uuid::Uuid;

use self::tenant::{Tenant, Vm, VmSpec};
use crate::{Connection, Greeting, Guest};

const WEB: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 0, 1, 20), 80);
const DATABASE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 0, 2, 30), 5432);
const INTERNET: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(203, 0, 113, 10), 443);
const CLIENT: Ipv4Addr = Ipv4Addr::new(10, 0, 1, 10);

const TIMEOUT: Duration = Duration::from_secs(15);
/// A call that has had no answer for this long was dropped.
const SILENCE: Duration = Duration::from_millis(500);
const FIRST_PROBE: Duration = Duration::from_millis(2);

/// Starts a small cluster, shows it at work, and removes it. A web load balancer takes root and HAProxy.
pub async fn play(has_web: bool) -> Result<()> {
    tokio::select! {
        played = play_through(has_web) => played,
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
    }
}

async fn play_through(has_web: bool) -> Result<()> {
    let (dir, loopback, began) = (tempfile::tempdir()?, Loopback::any()?, Instant::now());
    println!("Starting 3 store members, 2 API servers, 2 relays, 2 gateways and 4 hosts...");
    let layout = Layout::plan(&Shape::new(4, 2, 3), &[loopback.machine()], PortRange::default())?;
    let secret = Secret::load_or_create(&dir.path().join("secret"))?;
    let options = Options::new(layout, dir.path(), secret)?;
    let cluster = Cluster::start(Options { taps: has_web, proxies: has_web, ..options }).await?;
    took("13 processes are up, talking mutual TLS", began);
    if let Err(error) = tell(&cluster, has_web).await {
        return Err(
            error.context(format!("the demo failed (logs in {}/logs)", dir.keep().display()))
        );
    }
    drop(cluster);
    println!("\nAll of that took {:.1?}, and nothing is left behind.", began.elapsed());
    println!("To build such a network yourself, see docs/tutorial.md.");
    Ok(())
}

async fn tell(cluster: &Cluster, has_web: bool) -> Result<()> {
    println!("\n1. Two tenants use the same IP and MAC addresses, on the same hosts");
    let secret = &cluster.options().secret;
    let red = Shop::open(cluster, "red", &User::member(secret)).await?;
    let blue = Shop::open(cluster, "blue", &User::other(secret)).await?;
    for (name, shop) in [("red", &red), ("blue", &blue)] {
        let (_, Greeting { name: answerer, .. }) = reach(&shop.client.guest, WEB).await?;
        ensure!(answerer == format!("{name}'s web"), "{name}'s client reached {answerer}");
        say(&format!("{name}'s client calls {WEB}, and {answerer} answers"));
    }
    let _database = route_and_deny(&red, &blue).await?;
    let (connection, _server) = go_outside(cluster, &red).await?;
    migrate(cluster, &red.client, connection).await?;
    if has_web {
        return web::balance(cluster, &blue).await;
    }
    println!("\nAs root and with HAProxy, `meshgate demo --web` shows a web load balancer too.");
    Ok(())
}

/// A tenant with a web server on host-1, and a client of it on host-0.
struct Shop<'a> {
    tenant: Tenant<'a>,
    network: Uuid,
    web_group: Uuid,
    client: Vm,
    web: Vm,
}

impl<'a> Shop<'a> {
    async fn open(cluster: &'a Cluster, name: &'static str, user: &User) -> Result<Self> {
        let began = Instant::now();
        let tenant = Tenant::new(cluster, name, user).await?;
        let network = tenant.network("10.0.1.0/24").await?;
        let (clients, web_group) = (tenant.group("clients").await?, tenant.group("web").await?);
        tenant.allow(clients, web_group, WEB.port()).await?;
        took(&format!("{name} makes 10.0.1.0/24, a router and security groups"), began);

        let client = VmSpec { name: "client", host: 0, network, group: clients, address: CLIENT };
        let web = VmSpec { name: "web", host: 1, network, group: web_group, address: *WEB.ip() };
        let (client, web) = (boot(&tenant, &client).await?, boot(&tenant, &web).await?);
        web.guest.serve(WEB.port());
        Ok(Self { tenant, network, web_group, client, web })
    }
}

async fn boot(tenant: &Tenant<'_>, spec: &VmSpec) -> Result<Vm> {
    let began = Instant::now();
    let vm = tenant.boot(spec).await?;
    let (name, host, address) = (spec.name, spec.host, vm.guest.address());
    ensure!(address == spec.address, "DHCP gave {name} {address}");
    took(&format!("  {name} boots on host-{host}, and gets {address} by DHCP"), began);
    Ok(vm)
}

async fn route_and_deny(red: &Shop<'_>, blue: &Shop<'_>) -> Result<Vm> {
    println!("\n2. A routed connection: red puts a database on a second network");
    let (network, group) =
        (red.tenant.network("10.0.2.0/24").await?, red.tenant.group("db").await?);
    let spec = VmSpec { name: "database", host: 2, network, group, address: *DATABASE.ip() };
    let database = boot(&red.tenant, &spec).await?;
    database.guest.serve(DATABASE.port());
    let began = Instant::now();
    red.tenant.allow(red.web_group, group, DATABASE.port()).await?;
    let (_, greeting) = reach(&red.web.guest, DATABASE).await?;
    took(&format!("a new rule lets web call {DATABASE}; {} answers", greeting.name), began);

    println!("\n3. Denied connections");
    expect_silence(&red.client.guest, DATABASE).await?;
    say(&format!("red's client calls {DATABASE}: dropped, as no rule allows it"));
    expect_silence(&blue.web.guest, DATABASE).await?;
    say(&format!("blue's web calls {DATABASE}: dropped, as blue has no such network"));
    Ok(database)
}

async fn go_outside(cluster: &Cluster, red: &Shop<'_>) -> Result<(Connection, Guest)> {
    println!("\n4. Out through NAT");
    let gateways: Vec<_> =
        cluster.layout().of_role(Role::Gateway).iter().map(|g| g.edge()).collect();
    let server = Guest::outside("a server outside", *INTERNET.ip(), &gateways).await?;
    server.serve(INTERNET.port());
    let (public_network, began) = (cluster.public_network().await?, Instant::now());
    red.tenant.connect_to(&public_network).await?;
    let (connection, Greeting { caller, .. }) = reach(&red.client.guest, INTERNET).await?;
    took(&format!("red's router gets a gateway, and its client reaches {INTERNET}"), began);
    ensure!(caller.ip() != CLIENT, "the private address was seen outside");
    say(&format!("that server sees {caller}, not {CLIENT}"));
    Ok((connection, server))
}

async fn migrate(cluster: &Cluster, vm: &Vm, mut connection: Connection) -> Result<()> {
    println!("\n5. The client moves from host-0 to host-3, with that connection open");
    let before = timeout(TIMEOUT, connection.greet()).await??;
    let host = cluster.layout().place(Role::Host.at(3)).context("no such host")?;
    let (admin, name, began) = (cluster.admin(), host.id.to_string(), Instant::now());
    settle(cluster, &admin.prepare_binding(vm.port.id, &name, None).await?).await?;
    vm.guest.attach(host.edge()).await?;
    took("a prepared binding loads the tenant on host-3", began);

    let began = Instant::now();
    admin.activate_binding(vm.port.id, &name, None).await?;
    vm.guest.resume_on(&name, host.edge());
    let after = timeout(TIMEOUT, connection.greet()).await.context("the connection broke")??;
    took("the binding is activated, and the same connection answers again", began);
    ensure!(after == before, "the translation changed from {} to {}", before.caller, after.caller);
    say(&format!("the server still sees {}", after.caller));
    Ok(())
}

/// Calls again and again until there is an answer, which times a change more finely than TCP's
/// retransmissions would.
async fn reach(from: &Guest, to: SocketAddrV4) -> Result<(Connection, Greeting)> {
    let began = Instant::now();
    while began.elapsed() < TIMEOUT {
        if let Ok(opened) = timeout(FIRST_PROBE.max(began.elapsed() / 4), from.connect(to)).await {
            let mut connection = opened?;
            let greeting = timeout(TIMEOUT, connection.greet()).await??;
            return Ok((connection, greeting));
        }
    }
    bail!("{} cannot reach {to}", from.address())
}

async fn expect_silence(from: &Guest, to: SocketAddrV4) -> Result<()> {
    ensure!(timeout(SILENCE, from.connect(to)).await.is_err(), "{to} answered a forbidden call");
    Ok(())
}

/// Waits until a write is live on every host.
async fn settle(cluster: &Cluster, write: &Reply) -> Result<()> {
    let revision = write.stamp.map(|stamp| stamp.revision);
    ensure!(
        cluster.admin().wait(revision, TIMEOUT).await?.done,
        "a change did not reach every host"
    );
    Ok(())
}

fn say(what: &str) {
    println!("   {what}");
}

fn took(what: &str, since: Instant) {
    println!("   {what:<70}{:>8.1} ms", since.elapsed().as_secs_f64() * 1e3);
}
