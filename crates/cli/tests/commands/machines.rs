//! Machines that are each a folder and a loopback address, and start their roles with `meshgate run`.

use std::collections::BTreeMap;
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::Command;

use meshgate_issuer::Settings;
use rustix::process::{Pid, Signal, kill_process};

use crate::cloud::{Cloud, Ran, Running, eventually};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Moves this thread into a network namespace with only a loopback device, or counts the test as skipped.
pub fn has_own_network(programs: &[&str]) -> bool {
    #[allow(deprecated, reason = "only unsharing the table of files is unsound")]
    if rustix::thread::unshare(rustix::thread::UnshareFlags::NEWNET).is_err() {
        meshgate_testkit::skip("root and network namespaces");
        return false;
    }
    if !meshgate_testkit::has_programs(&[&["ip"], programs].concat()) {
        return false;
    }
    assert!(Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
    true
}

pub struct Machine {
    pub address: String,
    running: BTreeMap<&'static str, Running>,
    /// It stands for /etc/meshgate.
    pub folder: Cloud,
}

impl Machine {
    /// The units' ports are fixed, so the address is random.
    pub fn new() -> Self {
        let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
        let address = format!("127.{a}.{b}.{c}");
        Self { address, running: BTreeMap::new(), folder: Cloud::empty() }
    }

    /// The only control machine of a new cloud.
    pub fn founder() -> Self {
        Self::founder_at(&Self::new().address)
    }

    pub fn founder_at(address: &str) -> Self {
        let mut machine = Self { address: address.into(), ..Self::new() };
        machine.found(&[], "--no-wait").expect(0, &[]);
        machine.start(&["issuer", "store", "relay", "api"]);
        machine.found(&[], "").expect(0, &["The cloud is founded."]);
        machine
    }

    /// It is control-0, and the others follow.
    pub fn found(&self, others: &[&Self], flags: &str) -> Ran {
        let all = [&self].into_iter().chain(others).enumerate();
        let all =
            Vec::from_iter(all.map(|(n, it)| format!("control-{n}={}", it.address))).join(",");
        let networks = "--protect 127.0.0.0/8,::1/128 --public-pool 198.18.0.0/15";
        self.run(&format!("found --control {all} {networks} --name control-0 {flags}"))
    }

    pub fn run(&self, line: &str) -> Ran {
        let flags = match line.split(' ').next() {
            Some("found" | "join") => "--config-dir . --files-only",
            Some("renew") => "--config-dir .",
            _ => "",
        };
        self.folder.run(&format!("{line} {flags}"))
    }

    pub fn token(&self, words: &str) -> String {
        self.run(&format!("token {words}")).expect(0, &[]).out.trim().to_owned()
    }

    pub fn join(&self, words: &str) -> Ran {
        self.run(&format!("join {words} --address {}", self.address))
    }

    /// `meshgate run ROLE` with this machine's folder, and then `words`.
    pub fn role(&self, role: &str, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate"));
        command.current_dir(self.folder.dir()).args(["run", role, "--config-dir=.", "--root=."]);
        command.args(words.split_whitespace());
        command
    }

    /// A "host" has emulated VMs, so that it needs no privileges and changes no packet filter.
    pub fn start(&mut self, roles: &[&'static str]) {
        for &role in roles {
            let command = match role {
                "store" => self.role(role, &format!("-- --etcd {ROOT}/bin/etcd")),
                "host" => {
                    let line = self.role(role, "--dry-run").output().unwrap().stdout;
                    let vms = format!("--vm-listen={}", SocketAddr::new(self.own_ip(), 6100));
                    let words = shlex::split(&String::from_utf8(line).unwrap()).unwrap();
                    let mut agent = Command::new(&words[0]);
                    agent.args(words[1..].iter().filter(|it| *it != "--taps=link")).arg(vms);
                    agent
                }
                _ => self.role(role, ""),
            };
            self.spawn(role, command);
        }
        if roles.contains(&"issuer") {
            eventually("the issuer listens", || self.read("logs/issuer").contains("issuing"));
        }
    }

    pub fn spawn(&mut self, role: &'static str, mut command: Command) {
        fs::create_dir_all(self.path("logs")).unwrap();
        let log = fs::File::create(self.path(&format!("logs/{role}"))).unwrap();
        self.running.insert(role, Running(command.stderr(log).spawn().unwrap()));
    }

    fn own_ip(&self) -> IpAddr {
        Settings::load(self.folder.dir()).unwrap().address().unwrap().unwrap()
    }

    /// Returns when the role has ended, and its ports are free.
    pub fn stop(&mut self, role: &str) {
        let mut running = self.running.remove(role).unwrap();
        kill_process(Pid::from_child(&running.0), Signal::TERM).unwrap();
        eventually("the role ends", || running.0.try_wait().unwrap().is_some());
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.dir().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// What is in its folder.
    pub fn names(&self) -> Vec<String> {
        let all = fs::read_dir(self.path("")).unwrap().flatten();
        let mut names = Vec::from_iter(all.map(|it| it.file_name().into_string().unwrap()));
        names.sort();
        names
    }
}
