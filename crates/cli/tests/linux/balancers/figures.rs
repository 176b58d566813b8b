//! The measurements of `benchmarks/balancers/linux`.

use std::{
    net::SocketAddr,
    process::{Child, Command},
    time::Instant,
};

use super::*;

const CONNECTIONS: usize = 10_000;

/// Greets and echoes on 500 ports.
const ECHO: &str = "
import asyncio
class Echo(asyncio.Protocol):
    def connection_made(self, transport):
        self.data_received = transport.write
        transport.write(b'!')
loop = asyncio.new_event_loop()
for port in range(5000, 5500):
    loop.run_until_complete(loop.create_server(Echo, '0.0.0.0', port))
loop.run_forever()
";

struct Server {
    guest: Guest,
    process: Child,
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn serve(cloud: &Cloud) -> (Tenant, [Server; 2], Guest) {
    let tenant = Tenant::new(cloud, "a");
    let client = tenant.boot(cloud, "10.2.0.20", "host-2");
    let rule = json!({"security_group_id": client.port["security_groups"][0], "direction": "ingress", "protocol": "tcp"});
    tenant.create(cloud, "security_group_rule", rule);
    let servers = [("10.1.0.10", "host-0"), ("10.1.0.11", "host-1")].map(|(address, host)| {
        let guest = tenant.boot(cloud, address, host);
        let process = guest.inside(|| Command::new("python3").args(["-c", ECHO]).spawn().unwrap());
        eventually("the server listens", || guest.run("ss -Hltn").lines().count() == 500);
        Server { guest, process }
    });
    (tenant, servers, client)
}

fn member(servers: &[Server; 2], nth: u16) -> Value {
    json!({"address": servers[usize::from(nth % 2)].guest.address(), "protocol_port": OPEN_PORT + nth / 2})
}

fn balance(
    cloud: &Cloud,
    (tenant, servers): (&Tenant, &[Server; 2]),
    members: u16,
    monitor: Value,
) -> Balancer {
    let members = Value::from_iter((0..members).map(|nth| member(servers, nth)));
    let pool = json!({"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": members, "healthmonitor": monitor});
    let listener = json!({"protocol": "TCP", "protocol_port": LISTENER_PORT, "default_pool": pool});
    Balancer::post(cloud, tenant, &servers[0].guest, json!({"listeners": [listener]}))
}

fn connect(address: impl Into<SocketAddr>, patience: Duration) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect_timeout(&address.into(), patience)?;
    stream.set_read_timeout(Some(patience))?;
    stream.read_exact(&mut [0]).map(|()| stream)
}

#[test]
#[ignore = "a measurement: run benchmarks/balancers/linux"]
fn connections_under_churn() {
    let Some(mut cloud) = Cloud::start() else { return };
    let (tenant, servers, _) = serve(&cloud);
    let balancer = balance(&cloud, (&tenant, &servers), 10, Value::Null);
    let open = |_| connect((balancer.public, LISTENER_PORT), PATIENCE).unwrap();
    let clients = cloud.internet.inside(|| Vec::from_iter((0..CONNECTIONS).map(open)));
    let round = |when: &str| {
        let start = Instant::now();
        for some in clients.chunks(500) {
            some.iter().for_each(|mut it| it.write_all(b"?").unwrap());
            some.iter().for_each(|mut it| it.read_exact(&mut [0]).expect(when));
        }
        println!(
            "{when}: all {} connections carry a byte each way in {:.0?}",
            clients.len(),
            start.elapsed()
        );
    };
    round("with 10 members");
    let path = format!("/load-balancer/v2/lbaas/pools/{}/members", id(&balancer.shown["pools"][0]));
    let added =
        Vec::from_iter((10..110).map(|nth| {
            cloud.call(Request::post(&path, &json!({"member": member(&servers, nth)})))
        }));
    round("with 100 more");
    cloud.kill("gateway-0");
    round("after the death of their gateway");
    added
        .iter()
        .for_each(|it| _ = cloud.call(Request::delete(format!("{path}/{}", id(&it["member"])))));
    round("without those 100");
    println!(
        "the other gateway asked {} questions",
        cloud.counters("gateway-1").unwrap()["counters"]["members_asked"]
    );
}

#[test]
#[ignore = "a measurement: run benchmarks/balancers/linux"]
fn time_to_take_a_member_out() {
    let Some(mut cloud) = Cloud::start() else { return };
    let (tenant, servers, client) = serve(&cloud);
    let monitor =
        json!({"type": "TCP", "delay": 1, "timeout": 1, "max_retries": 1, "max_retries_down": 2});
    let Balancer { vip, public, .. } = balance(&cloud, (&tenant, &servers), 2, monitor);
    for (round, kills_host) in (0..10).zip([false, true].into_iter().cycle()) {
        thread::sleep(Duration::from_millis(2_500 + 130 * round));
        let died = Instant::now() + Duration::from_millis(500);
        // A connection every 10 ms, to each address in turn. The start of the last that fails.
        let last_failure = || {
            let call = |nth: u32| {
                thread::sleep(Duration::from_millis(10));
                let address = ([vip, public][nth as usize % 2], LISTENER_PORT);
                thread::spawn(move || {
                    Some(Instant::now())
                        .filter(|_| connect(address, Duration::from_millis(800)).is_err())
                })
            };
            Vec::from_iter((0..450).map(call)).into_iter().filter_map(|it| it.join().unwrap()).max()
        };
        let last = thread::scope(|scope| {
            let calls = scope.spawn(|| client.inside(last_failure));
            thread::sleep(died - Instant::now());
            match kills_host {
                true => cloud.kill("host-1"),
                false => _ = servers[1].guest.run("nft 'add table ip dead; add chain ip dead input { type filter hook input priority 0; policy drop; }'"),
            }
            calls.join().unwrap().unwrap()
        });
        println!(
            "a dead {}, of 3 s: {:.2?}",
            if kills_host { "host" } else { "member" },
            last - died
        );
        match kills_host {
            true => cloud.restart("host-1"),
            false => _ = servers[1].guest.run("nft delete table ip dead"),
        }
    }
}

#[test]
#[ignore = "a measurement: run benchmarks/balancers/linux"]
fn cost_of_a_connection() {
    let Some(cloud) = Cloud::start() else { return };
    let (tenant, servers, client) = serve(&cloud);
    let monitor = json!({"type": "TCP", "delay": 5, "timeout": 3, "max_retries": 1});
    let balancers =
        [2, 1_000].map(|size| balance(&cloud, (&tenant, &servers), size, monitor.clone()));
    let floating = servers.each_ref().map(|it| tenant.floating_ip(&cloud, &it.guest));
    let cpu_ns = || -> u64 {
        let tasks = crate::cloud::AGENTS
            .iter()
            .flat_map(|it| std::fs::read_dir(format!("/proc/{}/task", cloud.pid(it))).unwrap());
        let lines =
            tasks.map(|it| std::fs::read_to_string(it.unwrap().path().join("schedstat")).unwrap());
        lines.map(|it| it.split(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    };
    let to = |addresses: [Ipv4Addr; 2]| addresses.map(|it| SocketAddr::from((it, OPEN_PORT)));
    let by = |address: IpAddr| [(address, LISTENER_PORT).into(); 2];
    let inside = [
        to(servers.each_ref().map(|it| it.guest.address())),
        by(balancers[0].vip),
        by(balancers[1].vip),
    ];
    let outside = [to(floating), by(balancers[0].public), by(balancers[1].public)];
    for (name, caller, targets) in
        [("inside", &*client, inside), ("outside", &cloud.internet, outside)].repeat(3)
    {
        let mut totals = [(0, Duration::ZERO); 3];
        for (at, addresses) in targets.into_iter().enumerate().cycle().take(30) {
            let (cpu, start) = (cpu_ns(), Instant::now());
            caller.inside(|| {
                for nth in 0..500 {
                    connect(addresses[nth % 2], PATIENCE).unwrap();
                }
            });
            totals[at] = (totals[at].0 + cpu_ns() - cpu, totals[at].1 + start.elapsed());
        }
        let (cpu, time) =
            (totals.map(|it| it.0 / 5_000_000), totals.map(|it| it.1.as_micros() / 5_000));
        println!(
            "from the {name}; straight, by 2 members and by 1,000: {cpu:?} µs of agents' CPU, {time:?} µs in all"
        );
    }
}
