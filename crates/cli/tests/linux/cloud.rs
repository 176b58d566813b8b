//! A cluster of three hosts and two gateways, joined to a small internet.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    net::Ipv4Addr,
    os::unix::net::UnixStream,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
};

use meshgate_client::{Client, Request, Transport};
use meshgate_pki::client_config_trusting;
use meshgate_sys::die_with_parent;
use meshgate_testkit::{has_programs, skip};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::{PATIENCE, eventually, namespace::Namespace};

/// The internet's one server, and the router before it.
pub const SERVER: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 2);
pub const BORDER: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 1);

pub const AGENTS: [&str; 5] = ["host-0", "host-1", "host-2", "gateway-0", "gateway-1"];

/// What any test may run. `ss` and `tc` come with `ip`.
const PROGRAMS: [&str; 4] = ["ip", "nft", "ping", "udhcpc"];

pub struct Cloud {
    launcher: Child,
    restarted: BTreeMap<String, Child>,
    pub manifest: Value,
    client: Client,
    runtime: Runtime,
    pub internet: Namespace,
    pub fleet: Namespace,
    pub dir: TempDir,
}

impl Cloud {
    /// Moves the test's thread into the fleet's namespace. `None` if the test must be skipped.
    pub fn start() -> Option<Self> {
        Self::start_with(&[])
    }

    /// For a test that runs programs beyond the usual ones.
    pub fn start_if_installed(programs: &[&str]) -> Option<Self> {
        has_programs(programs).then(Self::start)?
    }

    /// With further flags for `meshgate up`.
    pub fn start_with(flags: &[&str]) -> Option<Self> {
        Self::start_apart(flags).inspect(Self::join_the_internet)
    }

    /// The same with no link to the internet.
    pub fn start_apart(flags: &[&str]) -> Option<Self> {
        Self::start_by(env!("CARGO_BIN_EXE_meshgate").as_ref(), flags)
    }

    /// The same with that `meshgate`, and the programs beside it.
    pub fn start_by(meshgate: &Path, flags: &[&str]) -> Option<Self> {
        if !has_programs(&PROGRAMS) {
            return None;
        }
        let Some(fleet) = File::open("/dev/net/tun").ok().and_then(|_| Namespace::try_new()) else {
            skip("root, network namespaces and /dev/net/tun");
            return None;
        };
        fleet.enter();
        let dir = tempfile::tempdir().unwrap();
        let mut up = Command::new(meshgate);
        up.args(["up", "--allow-faults"]);
        if !flags.contains(&"--store-replicas") {
            up.args(["--store-replicas", "1"]);
        }
        up.args("--hosts 3 --taps --outside-tun outside --dir".split(' '));
        let mut launcher =
            die_with_parent(up.arg(dir.path()).args(flags).stdout(Stdio::null())).spawn().unwrap();
        let manifest = dir.path().join("cluster.json");
        eventually("the cluster is up", || {
            manifest.exists() || launcher.try_wait().unwrap().is_some()
        });
        let manifest: Value = serde_json::from_slice(&fs::read(manifest).unwrap()).unwrap();
        let cloud = Self {
            launcher,
            restarted: BTreeMap::new(),
            client: admin(&manifest),
            manifest,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap(),
            internet: Namespace::new(),
            fleet,
            dir,
        };
        cloud.await_dates();
        Some(cloud)
    }

    /// An agent that has just booted drops the first packets of sessions that it cannot tell from replayed ones.
    fn await_dates(&self) {
        for agent in self.agents() {
            let is_ready = |counters: Value| counters["gauges"]["sessions_dated"] != 0;
            eventually("it can date sessions", || self.counters(agent).is_some_and(is_ready));
        }
    }

    fn agents(&self) -> impl Iterator<Item = &'static str> {
        let processes = self.manifest["processes"].as_array().unwrap();
        AGENTS.into_iter().filter(|it| processes.iter().any(|process| process["name"] == *it))
    }

    /// A TUN has no carrier while its gateway is dead, and the kernel then takes the other.
    fn join_the_internet(&self) {
        self.fleet.run(&format!(
            "echo 1 > /proc/sys/net/ipv4/ip_forward
             echo 1 > /proc/sys/net/ipv4/conf/all/ignore_routes_with_linkdown
             for filter in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $filter; done
             ip link set outside0 up
             ip link set outside1 up
             ip route add 198.18.0.0/15 dev outside0 metric 1
             ip route add 198.18.0.0/15 dev outside1 metric 2
             ip link add border up type veth peer eth0 netns {}
             ip address add {BORDER}/24 dev border",
            self.internet.name
        ));
        self.internet.run(&format!(
            "ip link set eth0 up
             ip address add {SERVER}/24 dev eth0
             ip route add default via {BORDER}"
        ));
    }

    /// Calls the API as the admin.
    pub fn call(&self, request: Request) -> Value {
        self.try_call(request.clone()).unwrap_or_else(|error| panic!("{request:?}: {error}"))
    }

    /// The same for a request that may be refused.
    pub fn try_call(&self, request: Request) -> Result<Value, String> {
        let outcome = self.runtime.block_on(self.client.settle(0, &request, PATIENCE));
        Ok(outcome.into_result().map_err(|error| error.to_string())?.json().unwrap_or_default())
    }

    /// Runs `meshgate` as the admin, and gives its exit code with all that it printed.
    pub fn meshgate(&self, words: &str) -> (i32, String) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate"));
        let output =
            command.args(words.split(' ')).arg("--dir").arg(self.dir.path()).output().unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        (output.status.code().unwrap(), text)
    }

    /// The same for a command that must succeed.
    #[track_caller]
    pub fn operate(&self, words: &str) -> String {
        let (code, text) = self.meshgate(words);
        assert_eq!(code, 0, "{words}: {text}");
        text
    }

    /// Returns once every agent has every change so far.
    pub fn settle(&self) {
        let wait = || self.call(Request::get("/meshgate/v1/wait?timeout_ms=1000"));
        eventually("every agent is current", || wait()["done"] == true);
    }

    /// An agent's counters, gauges and drops.
    pub fn counters(&self, agent: &str) -> Option<Value> {
        self.ask(agent, json!({"query": "counters"}))
    }

    /// How many packets an agent has dropped for these reasons.
    pub fn drops(&self, agent: &str, reasons: &[&str]) -> Option<u64> {
        let drops = self.counters(agent)?["drops"].take();
        Some(reasons.iter().filter_map(|reason| drops[reason].as_u64()).sum())
    }

    /// A port's flows on a host.
    pub fn flows(&self, host: &str, port: &Value) -> Vec<Value> {
        let query = json!({"query": "flows", "port": port["id"], "limit": 10_000});
        serde_json::from_value(self.ask(host, query).unwrap()["flows"].take()).unwrap()
    }

    /// An agent's answer on its admin socket.
    pub fn ask(&self, agent: &str, query: Value) -> Option<Value> {
        ask(self.admin_socket(agent), query)
    }

    pub fn admin_socket(&self, agent: &str) -> &Path {
        Path::new(self.process(agent)["admin_socket"].as_str().unwrap())
    }

    /// SIGKILL.
    pub fn kill(&mut self, agent: &str) {
        if let Some(mut child) = self.restarted.remove(agent) {
            child.kill().unwrap();
            child.wait().unwrap();
            return;
        }
        let pid = self.process(agent)["pid"].as_i64().unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
        let status = || fs::read_to_string(format!("/proc/{pid}/stat"));
        eventually("the agent is dead", || status().ok().is_none_or(|line| line.contains(") Z ")));
        // Its files stay open, and its folders locked, until its other threads have ended too.
        let threads = || fs::read_dir(format!("/proc/{pid}/task")).map_or(0, Iterator::count);
        eventually("its threads have ended", || threads() <= 1);
    }

    pub fn restart(&mut self, agent: &str) {
        self.restart_with(agent, |word| word);
    }

    /// Restarts it with each word of its command line passed through `edit`.
    pub fn restart_with(&mut self, agent: &str, edit: impl Fn(&str) -> &str) {
        self.restart_adding(agent, edit, &[]);
    }

    /// The same, with more flags.
    pub fn restart_adding(&mut self, agent: &str, edit: impl Fn(&str) -> &str, flags: &[&str]) {
        let words: Vec<String> =
            serde_json::from_value(self.process(agent)["command"].clone()).unwrap();
        let log = File::create(self.dir.path().join(format!("logs/{agent}-again.log"))).unwrap();
        let mut command = Command::new(edit(&words[0]));
        let child = die_with_parent(
            command.args(words[1..].iter().map(|word| edit(word))).args(flags).stderr(log),
        )
        .spawn()
        .unwrap();
        self.restarted.insert(agent.to_owned(), child);
    }

    pub fn pid(&self, name: &str) -> u32 {
        let first = || self.process(name)["pid"].as_u64().unwrap() as u32;
        self.restarted.get(name).map_or_else(first, Child::id)
    }

    /// A process's entry in `cluster.json`.
    pub fn process(&self, name: &str) -> &Value {
        let lists = ["processes", "proxies"].map(|key| self.manifest[key].as_array());
        lists.into_iter().flatten().flatten().find(|process| process["name"] == name).unwrap()
    }

    fn explain_failure(&self) {
        for agent in self.restarted.keys() {
            let log = fs::read_to_string(self.dir.path().join(format!("logs/{agent}-again.log")));
            eprintln!("{agent} last said {:?}", log.unwrap_or_default().lines().last());
        }
        for agent in self.agents() {
            let mut drops = self.counters(agent).unwrap_or_default()["drops"].take();
            drops.as_object_mut().into_iter().for_each(|drops| drops.retain(|_, count| count != 0));
            eprintln!("{agent} dropped {drops}");
            let log = fs::read_to_string(self.dir.path().join(format!("logs/{agent}.log")));
            let log = log.unwrap_or_default();
            let lines = Vec::from_iter(log.lines().filter(|line| line.contains("device")));
            lines[lines.len().saturating_sub(6)..].iter().for_each(|line| eprintln!("  {line}"));
        }
    }
}

fn admin(manifest: &Value) -> Client {
    let ca_file = Path::new(manifest["ca_file"].as_str().unwrap());
    let transport = Transport::new(client_config_trusting(ca_file).unwrap());
    let urls = serde_json::from_value(manifest["api"].clone()).unwrap();
    Client::new(transport, urls, manifest["tokens"]["admin"].as_str().unwrap())
}

impl Drop for Cloud {
    fn drop(&mut self) {
        if thread::panicking() {
            self.explain_failure();
        }
        for child in self.restarted.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
        let _ = kill_process(Pid::from_child(&self.launcher), Signal::TERM);
        let _ = self.launcher.wait();
    }
}

/// The answer of the agent at that socket.
pub fn ask(admin_socket: &Path, query: Value) -> Option<Value> {
    let mut socket = UnixStream::connect(admin_socket).ok()?;
    writeln!(socket, "{query}").ok()?;
    serde_json::from_str(&BufReader::new(socket).lines().next()?.ok()?).ok()
}
