//! A real VM: QEMU without KVM, running the small Linux that `tests/qemu/image` builds.
//!
//! ```text
//! guest --virtio-- QEMU --TAP, in a namespace for each hypervisor-- agent with --taps=link
//! ```

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::Ipv4Addr,
    os::unix::{fs::symlink, net::UnixStream},
    path::Path,
    process::{Child, Command},
    thread,
    time::Duration,
};

use meshgate_sys::die_with_parent;
use meshgate_testkit::{has_programs, skip};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{PATIENCE, cloud::Cloud, eventually, namespace::Namespace, runs::Runs, tenant::id};

const PROGRAM: &str = "qemu-system-x86_64";
const IMAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../bin/guest");

/// 128 MiB and two pages. With a round size, QEMU 7.2 without KVM fails to copy some changed pages
/// in about one migration of a hundred, and the guest crashes. See `journal/live-migration.md`.
const MEMORY: &str = "131080k";

/// Whether QEMU and the guest's image are there. If not, it says that the test is skipped.
pub fn is_installed() -> bool {
    let has_image = Path::new(IMAGE).join("initrd").exists();
    let has_program = has_programs(&[PROGRAM]);
    if has_program && !has_image {
        skip("the guest that `make guest` builds");
    }
    has_program && has_image
}

/// A host that runs real VMs. Its TAPs are in a namespace that only its own agent looks in, so two
/// hosts can each have a port's device during a migration.
pub struct Hypervisor {
    pub name: &'static str,
    pub namespace: Namespace,
    /// Further arguments for each QEMU.
    pub options: Vec<String>,
    namespaces: &'static str,
    runs: Runs,
}

impl Hypervisor {
    pub fn new(cloud: &mut Cloud, name: &'static str) -> Self {
        let (namespace, folder) =
            (Namespace::new(), cloud.dir.path().join(format!("{name}-netns")));
        fs::create_dir(&folder).unwrap();
        symlink(Path::new("/run/netns").join(&namespace.name), folder.join("vms")).unwrap();
        let namespaces = folder.display().to_string().leak();
        let runs = Runs::of(cloud, name);
        let hypervisor = Self { name, namespace, options: Vec::new(), namespaces, runs };
        cloud.kill(name);
        hypervisor.start_agent(cloud);
        hypervisor
    }

    /// For an agent that has been killed.
    pub fn start_agent(&self, cloud: &mut Cloud) {
        cloud.restart_with(self.name, |word| match word {
            "--taps" => "--taps=link",
            "/run/netns" => self.namespaces,
            word => word,
        });
    }

    /// Returns once the guest has its address by DHCP.
    pub fn boot(&self, port: &Value) -> Qemu {
        let mut qemu = self.launch(port, None);
        qemu.execute("cont", json!({}));
        qemu.output().unwrap();
        qemu
    }

    /// A QEMU that waits for the guest of `source`, from [`Qemu::migrate_to`].
    pub fn receive(&self, source: &Qemu) -> Qemu {
        self.launch(&source.port, Some(&source.run))
    }

    fn launch(&self, port: &Value, parent: Option<&str>) -> Qemu {
        let (device, mac) = (format!("tap{:.11}", id(port)), port["mac_address"].as_str().unwrap());
        let folder = tempfile::tempdir().unwrap();
        let socket = |name: &str| format!("unix:{}", folder.path().join(name).display());
        let mut command = Command::new("ip");
        command
            .args(["netns", "exec", &self.namespace.name, PROGRAM])
            .args(["-m", MEMORY])
            .args("-accel tcg -nodefaults -display none -no-reboot".split(' '))
            .args(["-kernel", &format!("{IMAGE}/vmlinuz"), "-initrd", &format!("{IMAGE}/initrd")])
            // A starved guest must not conclude that its timer is broken.
            .args(["-append", "console=ttyS0 quiet panic=-1 no_timer_check"])
            .args(["-qmp", &(socket("monitor") + ",server=on,wait=off")])
            .args(["-serial", &(socket("console") + ",server=on,wait=off")])
            .args(["-netdev", &format!("tap,id=nic,ifname={device},script=no,downscript=no")])
            .args(["-device", &format!("virtio-net-pci,netdev=nic,mac={mac},romfile=")])
            .args(&self.options);
        if parent.is_some() {
            command.args(["-incoming", &socket("incoming")]);
        } else {
            // It waits to be started, so that nothing on its console is missed.
            command.arg("-S");
        }
        // Nova gives a TAP its guest's own MAC, so the host's kernel speaks from that too.
        self.namespace.run(&format!(
            "ip link delete {device} 2>/dev/null || true
             ip tuntap add {device} mode tap
             ip link set {device} address {mac} up"
        ));
        let process = die_with_parent(&mut command).spawn().unwrap();
        let [console, monitor] = ["console", "monitor"].map(|it| connect(&folder.path().join(it)));
        let run = self.runs.report(process.id(), &device, parent);
        let (events, port) = (Vec::new(), port.clone());
        let mut qemu = Qemu { port, device, run, process, console, monitor, events, folder };
        qemu.execute("qmp_capabilities", json!({}));
        qemu
    }
}

fn connect(path: &Path) -> BufReader<UnixStream> {
    let mut stream = None;
    eventually("QEMU listens", || {
        stream = UnixStream::connect(path).ok();
        stream.is_some()
    });
    let stream = stream.unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    BufReader::new(stream)
}

/// One QEMU process, which is killed when this is dropped.
pub struct Qemu {
    pub port: Value,
    pub device: String,
    /// Its name, which the next QEMU's report gives as its parent.
    run: String,
    process: Child,
    console: BufReader<UnixStream>,
    monitor: BufReader<UnixStream>,
    events: Vec<Value>,
    folder: TempDir,
}

impl Qemu {
    pub fn address(&self) -> Ipv4Addr {
        self.port["fixed_ips"][0]["ip_address"].as_str().unwrap().parse().unwrap()
    }

    /// Runs one line of busybox's shell in the guest, and gives what it printed.
    #[track_caller]
    pub fn run(&mut self, script: &str) -> String {
        writeln!(self.console.get_mut(), "{script}").unwrap();
        self.output().unwrap_or_else(|text| panic!("`{script}` failed: {text}"))
    }

    /// One command of QEMU's machine protocol.
    pub fn execute(&mut self, command: &str, arguments: Value) -> Value {
        let request = json!({"execute": command, "arguments": arguments});
        writeln!(self.monitor.get_mut(), "{request}").unwrap();
        loop {
            let mut line = String::new();
            self.monitor.read_line(&mut line).unwrap();
            let mut message: Value = serde_json::from_str(&line).unwrap();
            assert!(message["error"].is_null(), "{request}: {message}");
            match message.get_mut("return") {
                Some(result) => return result.take(),
                None => self.events.push(message),
            }
        }
    }

    /// Begins to copy the guest to `target`, at most this fast.
    pub fn start_migration(&mut self, target: &Self, bytes_per_s: u64) {
        let incoming = target.folder.path().join("incoming");
        self.execute("migrate-set-parameters", json!({"max-bandwidth": bytes_per_s}));
        self.execute("migrate", json!({"uri": format!("unix:{}", incoming.display())}));
    }

    /// Waits for the migration to have this status, and gives QEMU's report on it.
    pub fn await_migration(&mut self, status: &str) -> Value {
        let mut report = Value::Null;
        eventually(&format!("the migration is {status}"), || {
            report = self.execute("query-migrate", json!({}));
            assert_ne!(report["status"], "failed", "{report}");
            report["status"] == status
        });
        report
    }

    /// Returns once the guest runs in `target`, with how long it ran in neither.
    pub fn migrate_to(&mut self, target: &mut Self) -> Duration {
        self.start_migration(target, 1 << 30);
        self.await_migration("completed");
        eventually("the guest runs", || {
            target.execute("query-status", json!({}))["running"] == true
        });
        target.time_of("RESUME").saturating_sub(self.time_of("STOP"))
    }

    fn time_of(&self, event: &str) -> Duration {
        let time = &self.events.iter().rfind(|it| it["event"] == event).unwrap()["timestamp"];
        let [seconds, micros] =
            ["seconds", "microseconds"].map(|unit| time[unit].as_u64().unwrap());
        Duration::from_secs(seconds) + Duration::from_micros(micros)
    }

    /// The console's text up to the next exit status.
    fn output(&mut self) -> Result<String, String> {
        let mut text = String::new();
        for line in (&mut self.console).lines().map_while(Result::ok) {
            match line.trim_end().strip_prefix("exit ") {
                Some("0") => return Ok(text),
                Some(_) => break,
                None => text += &(line + "\n"),
            }
        }
        Err(text)
    }
}

impl Drop for Qemu {
    fn drop(&mut self) {
        let has_exited = self.process.try_wait();
        let _ = self.process.kill().and_then(|()| self.process.wait());
        if thread::panicking() {
            eprintln!("QEMU's exit: {has_exited:?}. Its console: {:?}", self.output());
        }
    }
}
