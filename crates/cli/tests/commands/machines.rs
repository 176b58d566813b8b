//! Machines that are each a folder and a loopback address, and run the command lines of the systemd units.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::cloud::{Cloud, Ran, Running, eventually};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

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

    pub fn start(&mut self, units: &[&'static str]) {
        let programs = Path::new(env!("CARGO_BIN_EXE_meshgate")).parent().unwrap();
        let here = self.folder.dir().to_str().unwrap().to_owned();
        for unit in units {
            let text = fs::read_to_string(format!("{ROOT}/deploy/systemd/meshgate-{unit}.service"));
            let text = text.unwrap().replace("\\\n", "");
            let text = text.replace("=/run/meshgate", &format!("={here}/run"));
            let line = text.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
            let line = (line.replace("/etc/meshgate", &here))
                .replace(" /var/lib/meshgate", &format!(" {here}/state"))
                .replace(" /var/log/meshgate", &format!(" {here}/state"))
                .replace(" /run/meshgate", &format!(" {here}/run"))
                .replace("/usr/local/bin/etcd", &format!("{ROOT}/bin/etcd"))
                .replace("/usr/local/bin", programs.to_str().unwrap())
                .replace("--taps=link", "--vm-listen ${ADDRESS}:6100");
            for folder in ["logs", &format!("state-{unit}"), &format!("run-{unit}")] {
                fs::create_dir_all(self.path(folder)).unwrap();
            }
            let log = fs::File::create(self.path(&format!("logs/{unit}"))).unwrap();
            let mut shell = Command::new("sh");
            shell.args(["-c", &format!(". {here}/meshgate.env; exec {line}")]).stderr(log);
            shell.envs(
                text.lines().filter_map(|it| it.strip_prefix("Environment=")?.split_once('=')),
            );
            let child = shell.env("CREDENTIALS_DIRECTORY", &here).spawn().unwrap();
            self.running.insert(unit, Running(child));
        }
        if units.contains(&"issuer") {
            eventually("the issuer listens", || self.read("logs/issuer").contains("issuing"));
        }
    }

    pub fn stop(&mut self, unit: &str) {
        self.running.remove(unit);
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
