//! A cluster from `meshgate up`, and ways to look at it.

use std::num::NonZeroU32;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use meshgate_client::{Client, Outcome, Request, Transport};
use meshgate_model::Life;
use meshgate_testkit::Receive;
use meshgate_wire::vm::{VmRun, VmStart};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

/// Far longer than anything takes, so that a busy machine fails no test.
const PATIENCE: Duration = Duration::from_secs(60);

/// A child that ends with the test, even one that panics.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub out: String,
    pub err: String,
}

impl Ran {
    /// Checks the exit code, and that the output has each of `words`.
    #[track_caller]
    pub fn expect(self, code: i32, words: &[&str]) -> Self {
        let all = format!("{}{}", self.out, self.err);
        assert_eq!(self.code, Some(code), "{all}");
        words.iter().for_each(|word| assert!(all.contains(word), "no {word:?} in:\n{all}"));
        self
    }

    pub fn json(self) -> Value {
        serde_json::from_str(&self.out).unwrap_or_else(|_| panic!("{}{}", self.out, self.err))
    }
}

pub struct Cloud {
    dir: TempDir,
}

impl Drop for Cloud {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for log in std::fs::read_dir(self.dir().join("logs")).into_iter().flatten().flatten() {
                let text = std::fs::read_to_string(log.path()).unwrap_or_default();
                eprintln!("{:?} last said {:?}", log.file_name(), text.lines().last());
            }
        }
        self.run("down");
    }
}

impl Cloud {
    pub fn empty() -> Self {
        Self { dir: tempfile::tempdir().unwrap() }
    }

    pub fn up(flags: &str) -> Self {
        let cloud = Self::empty();
        cloud.run(&format!("up --detach {flags}")).expect(0, &["processes are up"]);
        cloud
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate"));
        command
            .args(line.split_whitespace())
            .env("MESHGATE_DIR", self.dir())
            .current_dir(self.dir());
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        let output = self.command(line).output().unwrap();
        let [out, err] = [output.stdout, output.stderr].map(|b| String::from_utf8_lossy(&b).into());
        Ran { code: output.status.code(), out, err }
    }

    /// Starts a command, and returns once it has printed something.
    pub fn start(&self, line: &str) -> Running {
        let log = tempfile::NamedTempFile::new_in(self.dir()).unwrap();
        let mut command = self.command(line);
        let child = command.stdin(Stdio::null()).stdout(log.reopen().unwrap()).spawn().unwrap();
        let running = Running(child);
        eventually(line, || log.as_file().metadata().unwrap().len() > 0);
        running
    }

    pub fn manifest(&self) -> Value {
        serde_json::from_slice(&std::fs::read(self.dir().join("cluster.json")).unwrap()).unwrap()
    }

    pub fn process(&self, name: &str) -> Value {
        let manifest = self.manifest();
        manifest["processes"]
            .as_array()
            .unwrap()
            .iter()
            .find(|p| p["name"] == name)
            .unwrap()
            .clone()
    }

    /// The value of a flag that a process was started with.
    pub fn flag(&self, process: &str, flag: &str) -> String {
        let command: Vec<String> =
            serde_json::from_value(self.process(process)["command"].take()).unwrap();
        command.into_iter().skip_while(|word| word != flag).nth(1).unwrap()
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        let pid = self.process(name)["pid"].as_i64().unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
        if signal == Signal::STOP {
            meshgate_testkit::await_stop(pid as i32);
        }
    }

    /// Makes an API call as the admin.
    pub fn call(&self, request: Request) -> Value {
        self.call_as("admin", request).unwrap()
    }

    pub fn call_as(&self, user: &str, request: Request) -> Result<Value, meshgate_client::Error> {
        self.send(request, user).into_result()?.json()
    }

    pub fn call_for_status(&self, request: Request, user: &str) -> u16 {
        match self.send(request, user) {
            Outcome::Saved(reply) | Outcome::Refused(reply) => reply.status.as_u16(),
            Outcome::Unknown(why) => panic!("{why}"),
        }
    }

    fn send(&self, request: Request, user: &str) -> Outcome {
        let manifest = self.manifest();
        let tls = meshgate_pki::client_config_trusting(&self.dir().join("ca.pem")).unwrap();
        let urls = serde_json::from_value(manifest["api"].clone()).unwrap();
        let client =
            Client::new(Transport::new(tls), urls, manifest["tokens"][user].as_str().unwrap());
        tokio::runtime::Runtime::new().unwrap().block_on(client.settle(0, &request, PATIENCE))
    }

    /// Attaches an emulated VM that has booted, and never speaks, to the port of this name.
    pub fn attach(&self, port: &str, host: &str) {
        let found = self.call(Request::get(format!("/v2.0/ports?name={port}")));
        let id: uuid::Uuid = found["ports"][0]["id"].as_str().unwrap().parse().unwrap();
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(self.process(host)["addresses"]["vm"].as_str().unwrap()).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        let mut attach = id.as_bytes().to_vec();
        VmRun { number: NonZeroU32::MIN, life: Life(1), start: VmStart::Booted }.write(&mut attach);
        eventually("the agent confirms", || {
            socket.send(&attach).is_ok() && socket.receive(&mut [0; 16]).is_ok()
        });
    }

    /// Creates an object, and returns its id.
    pub fn create(&self, kind: &str, fields: Value) -> String {
        let path = format!("/v2.0/{}s", kind.replace('_', "-"));
        self.call(Request::post(path, &json!({kind: fields})))[kind]["id"]
            .as_str()
            .unwrap()
            .to_owned()
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting for: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// How many live processes have `text` in their command line.
pub fn processes_naming(text: &str) -> usize {
    let all = std::fs::read_dir("/proc").unwrap().flatten();
    let lines = all.filter_map(|process| std::fs::read(process.path().join("cmdline")).ok());
    lines.filter(|line| String::from_utf8_lossy(line).contains(text)).count()
}
