//! Three gateways on machines of their own, each with BIRD, and FRR as their border router.
//! Both daemons run the configuration in `deploy/`.

use std::{
    fs::{self, File, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Child, Command},
};

use meshgate_client::Request;
use meshgate_sys::die_with_parent;
use meshgate_testkit::has_programs;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    cloud::{BORDER, Cloud},
    eventually,
    losses::Losses,
    namespace::Namespace,
};

/// Behind the border router, by each family.
pub const SERVERS: [&str; 2] = ["192.0.2.9", "2001:db8:eeee::9"];

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

/// As the guide has them.
pub const ZEBRA_FLAGS: &str = "--v6-rr-semantics";

pub struct Daemon(pub Child);

impl Daemon {
    fn start(machine: &Namespace, line: &str, log: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log).unwrap();
        let mut command = Command::new("ip");
        command.args(["netns", "exec", &machine.name]).args(line.split_whitespace());
        Self(die_with_parent(command.stdout(log.try_clone().unwrap()).stderr(log)).spawn().unwrap())
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    pub fn kill(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.kill();
    }
}

pub struct Gateway {
    pub agent: Daemon,
    announcer: Option<Daemon>,
    _bird: Daemon,
    pub machine: Namespace,
    /// Of the agent and the announcer.
    commands: [String; 2],
    log: PathBuf,
}

impl Gateway {
    fn start(cloud: &Cloud, n: usize, bfd_ms: u32) -> Self {
        let (machine, home) = (Namespace::new(), cloud.dir.path().join(format!("gw{n}")));
        let (fleet, border, dir) = (&cloud.fleet.name, &cloud.internet.name, home.display());
        // The cluster is on loopback addresses, so its underlay carries those.
        let control = tunnel_of(cloud, "host-0").ip();
        machine.run(&format!(
            "ip link add under up type veth peer gw{n} netns {fleet}
             ip -n {fleet} link set gw{n} up master underlay
             ip -n {fleet} route add 127.0.0.1{n} dev underlay table local
             cd /proc/sys/net
             for on in ipv4/ip_forward ipv6/conf/all/forwarding ipv4/conf/all/route_localnet; do echo 1 > $on; done
             for other in {control} $(seq -f 127.0.0.1%g 0 2 | grep -v 1{n}$); do
               ip route add $other dev under src 127.0.0.1{n} table local
             done
             ip tuntap add meshgate0 mode tun multi_queue
             ip link set meshgate0 up
             ip link add uplink up type veth peer gw{n} netns {border}
             ip -n {border} link set gw{n} up master lan
             ip address add 203.0.113.1{n}/24 dev uplink
             ip address add 2001:db8:ffff::1{n}/64 dev uplink nodad
             ip route add default via {BORDER}
             ip route add default via 2001:db8:ffff::1"
        ));
        let tunnel = format!("--role gateway --tunnel 127.0.0.1{n}:6081");
        cloud.operate(&format!("enrol gateway-{n} {tunnel} --out {dir}"));
        machine.run(&format!(
            "sed 's/log syslog/log stderr/; s/100 ms/{bfd_ms} ms/' {DEPLOY}/bird/bird.conf > {dir}/bird.conf
             sed 's/113.10/113.1{n}/' {DEPLOY}/bird/neighbours.conf > {dir}/neighbours.conf"
        ));
        let agent = cloud.process("host-0")["command"][0].as_str().unwrap();
        let relays = ["relay-0", "relay-1"]
            .map(|it| cloud.process(it)["addresses"]["listen"].as_str().unwrap());
        let commands = [
            format!(
                "{agent} --name gateway-{n} {tunnel} --relays {} --credentials {dir}/credentials --workers 2
                 --outside-tun meshgate0 --dir {dir}/data --runtime-dir {dir}/run --admin-socket {dir}/admin",
                relays.join(",")
            ),
            format!("{agent} announce --admin-socket {dir}/admin"),
        ];
        let log = home.join("log");
        let bird = format!("bird -f -c {dir}/bird.conf -s {dir}/bird");
        let [agent, _bird] = [&commands[0], &bird].map(|it| Daemon::start(&machine, it, &log));
        let announcer = Some(Daemon::start(&machine, &commands[1], &log));
        Self { agent, announcer, _bird, machine, commands, log }
    }

    pub fn start_agent(&mut self) {
        self.agent = Daemon::start(&self.machine, &self.commands[0], &self.log);
    }

    pub fn start_announcer(&mut self) {
        self.announcer = Some(Daemon::start(&self.machine, &self.commands[1], &self.log));
    }

    pub fn kill_announcer(&mut self) {
        self.announcer = None;
    }

    /// What runs goes on until it is restarted.
    pub fn install(&mut self, agent: &str) {
        for command in &mut self.commands {
            *command = format!("{agent} {}", command.split_once(' ').unwrap().1);
        }
    }

    /// As `systemctl restart` does it.
    pub fn restart(&mut self) {
        self.stop(|| ());
        self.start_agent();
    }

    /// Calls `meanwhile` again and again, until the agent has ended.
    pub fn stop(&mut self, mut meanwhile: impl FnMut()) {
        self.agent.signal(Signal::TERM);
        eventually("the gateway has stopped", || {
            meanwhile();
            self.agent.0.try_wait().unwrap().is_some()
        });
        assert!(self.agent.0.wait().unwrap().success());
    }

    pub fn have_watched(&self, losses: &mut Losses) {
        losses.watch(self.agent.0.id(), &self.log.with_file_name("admin"));
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(&self.log).unwrap_or_default());
        }
    }
}

pub fn tunnel_of(cloud: &Cloud, host: &str) -> std::net::SocketAddr {
    cloud.process(host)["addresses"]["tunnel"].as_str().unwrap().parse().unwrap()
}

pub struct Site {
    pub gateways: [Gateway; 3],
    _frr: ([Daemon; 3], TempDir),
    pub cloud: Cloud,
}

impl Site {
    /// BFD's packets are `bfd_ms` apart.
    pub fn start(bfd_ms: u32) -> Option<Self> {
        Self::start_with(bfd_ms, ZEBRA_FLAGS)
    }

    pub fn start_with(bfd_ms: u32, zebra_flags: &str) -> Option<Self> {
        let cloud = has_programs(&["bird", "vtysh"])
            .then(|| Cloud::start_apart(&["--gateways", "0"]))??;
        let site = Self::around_with(cloud, (bfd_ms, zebra_flags));
        site.await_next_hops(&[0, 1, 2]);
        Some(site)
    }

    /// For a cloud that has no gateway yet.
    pub fn around(cloud: Cloud, bfd_ms: u32) -> Self {
        Self::around_with(cloud, (bfd_ms, ZEBRA_FLAGS))
    }

    fn around_with(cloud: Cloud, (bfd_ms, zebra_flags): (u32, &str)) -> Self {
        let pool = json!({"name": "public", "prefixes": ["2001:db8:100::/48"], "shared": true, "is_default": true});
        cloud.call(Request::post("/v2.0/subnetpools", &json!({"subnetpool": pool})));
        cloud.fleet.run("ip link add underlay up type bridge; echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet");
        cloud.internet.run(&format!(
            "ip link add lan address 02:00:00:00:00:01 up type bridge
             ip address add {BORDER}/24 dev lan
             ip address add 2001:db8:ffff::1/64 dev lan nodad
             for server in {}; do ip address add $server dev lo; done
             for by_ports in /proc/sys/net/ipv?/fib_multipath_hash_policy; do echo 1 > $by_ports; done
             ip -n {} link set underlay address 02:00:00:00:00:02",
            SERVERS.join(" "), cloud.fleet.name
        ));
        let _frr = start_frr(&cloud.internet, zebra_flags);
        let gateways = [0, 1, 2].map(|n| Gateway::start(&cloud, n, bfd_ms));
        Self { gateways, _frr, cloud }
    }

    /// Waits until the border's kernel sends each family to just these gateways.
    #[track_caller]
    pub fn await_next_hops(&self, gateways: &[usize]) {
        eventually(&format!("the border router uses the gateways {gateways:?}"), || {
            let routes =
                self.cloud.internet.run("ip route show proto bgp; ip -6 route show proto bgp");
            (0..3).all(|n| {
                let hops = [format!("via 203.0.113.1{n} "), format!("via 2001:db8:ffff::1{n} ")];
                hops.iter().all(|hop| routes.contains(hop) == gateways.contains(&n))
            })
        });
    }

    /// Whether the border's kernel deletes an IPv6 route while the first gateway is drained.
    pub fn drain_deletes_ipv6_route(&self) -> bool {
        let (border, log) = (&self.cloud.internet, self.cloud.dir.path().join("routes"));
        let _monitor = Daemon::start(border, "ip -6 monitor route", &log);
        let await_mark = |mark: &str| {
            eventually("the monitor has caught up", || {
                border.run(&format!("ip route add {mark} dev lo; ip route del {mark} dev lo"));
                fs::read_to_string(&log).unwrap().contains(mark)
            })
        };
        await_mark("2001:db8:dead::1");
        self.cloud.operate("drain gateway-0");
        self.await_next_hops(&[1, 2]);
        await_mark("2001:db8:dead::2");
        let routes = fs::read_to_string(&log).unwrap();
        routes.lines().any(|it| it.starts_with("Deleted 2001:db8:100:"))
    }

    pub fn vtysh(&self, command: &str) -> String {
        self.cloud
            .internet
            .run(&format!("vtysh --vty_socket {} -c '{command}'", self._frr.1.path().display()))
    }

    pub fn counters(&self, n: usize) -> Value {
        let path = format!("/meshgate/v1/hosts/gateway-{n}/query");
        self.cloud.call(Request::post(path, &json!({"query": "counters"})))
    }
}

fn start_frr(border: &Namespace, zebra_flags: &str) -> ([Daemon; 3], TempDir) {
    // FRR's daemons run as a user of their own.
    let folder = tempfile::tempdir().unwrap();
    fs::set_permissions(&folder, Permissions::from_mode(0o777)).unwrap();
    let dir = folder.path().display();
    let daemons = [("zebra", zebra_flags.into()), ("bfdd", format!("--bfdctl {dir}/bfd")), ("bgpd", String::new())].map(|(name, more)| {
        let line = format!("/usr/lib/frr/{name} -f /dev/null -P 0 -i {dir}/{name}.pid -z {dir}/zserv --vty_socket {dir} {more}");
        let daemon = Daemon::start(border, &line, &folder.path().join("log"));
        eventually("FRR has started", || folder.path().join(format!("{name}.vty")).exists());
        daemon
    });
    border.run(&format!("vtysh --vty_socket {dir} -f {DEPLOY}/frr/border.conf"));
    (daemons, folder)
}
