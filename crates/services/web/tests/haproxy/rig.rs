//! One supervisor with one proxy, whose device the test's own kernel answers on.

use std::{
    fs,
    io::{BufRead, BufReader, ErrorKind, Read, Write},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpListener, TcpStream},
    os::unix::{
        fs::MetadataExt,
        net::{UnixListener, UnixStream},
    },
    path::PathBuf,
    process::Command,
    sync::{Arc, Mutex},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use clap::{Args, FromArgMatches};
use meshgate_model::{Id, Mac, ObjectRef, TenantId, Version, proxy::*};
use meshgate_pki::{Authority, Secret};
use meshgate_wire::{
    stream::{ProxyReport, put_message, take_message},
    web::{MAX_MESSAGE_BYTES, Ports, ProxyPort, Reports, ToSupervisor},
};
use nix::sched::{CloneFlags, unshare};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::sync::oneshot;

pub const VIP: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 9, 0, 1));
pub const VIP6: IpAddr = IpAddr::V6(Ipv6Addr::new(0xfd09, 0, 0, 0, 0, 0, 0, 1));
pub const PROXY: &str = "10.9.0.2";
pub const PORT: ObjectRef = ObjectRef { tenant: TenantId(7), id: Id(8) };
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Rig {
    pub dir: TempDir,
    pub port: ProxyPort,
    pub flags: Vec<String>,
    listener: UnixListener,
    stream: Option<UnixStream>,
    reports: Arc<Mutex<Option<Reports>>>,
    supervisor: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Rig {
    /// `None` if the test must be skipped.
    pub fn new() -> Option<Self> {
        if !meshgate_testkit::has_programs(&["ip", "curl", "openssl"]) {
            return None;
        }
        if !fs::exists("/usr/sbin/haproxy").unwrap() || unshare(CloneFlags::CLONE_NEWNET).is_err() {
            meshgate_testkit::skip("root and haproxy");
            return None;
        }
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let issued = Authority::fleet(&Secret::new("test")).unwrap().issue_agent("host", 0);
        issued.unwrap().save(dir.path().join("credentials")).unwrap();
        let listener = UnixListener::bind(dir.path().join("agent.web")).unwrap();
        let proxy =
            Proxy { vips: vec![VIP, VIP6], next_hop: Mac([2, 0, 0, 0, 0, 1]), ..Proxy::default() };
        let addresses = vec![PROXY.parse().unwrap(), "fd09::2".parse().unwrap()];
        let port =
            ProxyPort { port: PORT, mac: Mac([2, 0, 0, 0, 0, 2]), addresses, mtu: 1_400, proxy };
        let (flags, stream, reports, supervisor) = Default::default();
        let rig = Self { dir, port, flags, listener, stream, reports, supervisor };
        rig.sh("ip link set lo up");
        Some(rig)
    }

    pub fn start(&mut self) {
        let dir = self.dir.path().display();
        let line = format!(
            "web --agent-socket {dir}/agent --credentials {dir}/credentials --runtime-dir {dir}/web"
        );
        let command = meshgate_web::Args::augment_args(clap::Command::new("web"));
        let matches =
            command.get_matches_from(line.split(' ').chain(self.flags.iter().map(|it| &**it)));
        let (args, (stop, stopped)) =
            (meshgate_web::Args::from_arg_matches(&matches).unwrap(), oneshot::channel());
        let main = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                tokio::select! {
                    ended = meshgate_web::run(args) => ended.unwrap(),
                    _ = stopped => {}
                }
            });
        };
        self.supervisor =
            Some((stop, thread::Builder::new().name(self.thread_name()).spawn(main).unwrap()));
        self.accept();
    }

    /// As an agent that has just started.
    pub fn accept(&mut self) {
        self.stream.take().inspect(|it| _ = it.shutdown(std::net::Shutdown::Both));
        self.listener.set_nonblocking(true).unwrap();
        let mut stream = wait("the supervisor", || self.listener.accept().ok()).0;
        self.reports = Arc::default();
        self.stream = Some(stream.try_clone().unwrap());
        let (reports, mut inbox, mut chunk) = (self.reports.clone(), Vec::new(), [0; 4_096]);
        thread::spawn(move || {
            while let Ok(count @ 1..) = stream.read(&mut chunk) {
                inbox.extend(&chunk[..count]);
                while let Some((latest, length)) = take_message(&inbox, MAX_MESSAGE_BYTES).unwrap()
                {
                    *reports.lock().unwrap() = Some(latest);
                    inbox.drain(..length);
                }
            }
        });
    }

    /// Drops all its tasks wherever they are, as a kill would.
    pub fn stop(&mut self) {
        if let Some((stop, thread)) = self.supervisor.take() {
            drop(stop);
            _ = thread.join();
            // Those that it has started have its name, and would not outlive a process.
            let name = self.thread_name() + "\n";
            let is_own = |it: fs::DirEntry| {
                fs::read_to_string(it.path().join("comm")).is_ok_and(|it| it == name)
            };
            wait("its threads' end", || {
                (!fs::read_dir("/proc/self/task").ok()?.flatten().any(is_own)).then_some(())
            });
        }
    }

    fn thread_name(&self) -> String {
        self.dir.path().file_name().unwrap().to_string_lossy().into()
    }

    pub fn send(&mut self, message: &ToSupervisor) {
        let mut bytes = Vec::new();
        put_message(&mut bytes, message);
        self.stream.as_ref().unwrap().write_all(&bytes).unwrap();
    }

    pub fn end_all(&mut self) {
        self.send(&ToSupervisor::Keep(Ports::default()));
    }

    /// Sends the config as a new version, and returns that.
    pub fn edit(&mut self) -> Version {
        if self.supervisor.is_none() {
            self.start();
        }
        self.port.proxy.version.0 += 1;
        self.send(&ToSupervisor::Run(self.port.clone().into()));
        self.port.proxy.version
    }

    /// The same, but it returns once that is served, or with the reason why it is not.
    pub fn try_serve(&mut self) -> Result<(), String> {
        let version = self.edit();
        let failure = |it: &ProxyReport| it.failure.clone().filter(|it| it.0 == version);
        // A proxy with monitors checks its members before it serves.
        let has_ended = |it: &ProxyReport| it.serves == version || failure(it).is_some();
        let report = wait("a version", || {
            self.wire();
            self.find_report(has_ended)
        });
        failure(&report).map_or(Ok(()), |it| Err(it.1))?;
        self.wire();
        Ok(())
    }

    pub fn serve(&mut self) {
        self.try_serve().unwrap();
    }

    /// Stands in for the datapath. Each new supervisor sets the device up again, which undoes this.
    pub fn wire(&self) {
        let tap = PORT.tap_name();
        self.sh(&format!(
            "ip link show {tap} up | grep -q . || exit
            ip address show {tap} | tr -d '\\n' | grep -v NOARP | grep -q fd09 && exit
            echo 0 > /proc/sys/net/ipv6/conf/{tap}/disable_ipv6
            ip link set {tap} address 02:00:00:00:00:01 arp on
            for last in 1 $(seq 10 29); do ip address add 10.9.0.$last/24 dev {tap}; done
            ip address add fd09::1/64 dev {tap} nodad
            ip neighbour replace fd09::2 lladdr 02:00:00:00:00:02 dev {tap}"
        ));
    }

    pub fn report(&self, what: &str, is_it: impl Fn(&ProxyReport) -> bool) -> ProxyReport {
        wait(what, || self.find_report(&is_it))
    }

    pub fn find_report(&self, is_it: impl Fn(&ProxyReport) -> bool) -> Option<ProxyReport> {
        self.reports.lock().unwrap().as_ref()?.all.iter().find(|it| is_it(it)).cloned()
    }

    pub fn jail(&self) -> PathBuf {
        self.dir.path().join(format!("web/{}/jail", PORT.uuid()))
    }

    /// The proxy's processes.
    pub fn pids(&self) -> Vec<i32> {
        let identity = |path: PathBuf| fs::metadata(path).map(|it| (it.dev(), it.ino())).ok();
        let jail = identity(self.jail());
        let all = fs::read_dir("/proc").unwrap().flatten();
        let own = all.filter(|it| jail.is_some() && identity(it.path().join("root")) == jail);
        own.filter_map(|it| it.file_name().to_str()?.parse().ok()).collect()
    }

    pub fn signal(&self, signal: Signal) {
        self.pids().into_iter().for_each(|it| _ = kill_process(Pid::from_raw(it).unwrap(), signal));
    }

    /// What a script prints.
    pub fn sh(&self, script: &str) -> String {
        let output = Command::new("sh").args(["-c", script]).current_dir(&self.dir).output();
        String::from_utf8_lossy(&output.unwrap().stdout).into()
    }

    /// The head and the body of the answer, in lower case.
    pub fn curl(&self, arguments: &str) -> String {
        self.sh(&format!("curl -q --noproxy '*' -sSi -m 60 {arguments} 2>&1")).to_lowercase()
    }

    pub fn frontend(&mut self) -> &mut Frontend {
        &mut self.port.proxy.frontends[0]
    }

    pub fn pool(&mut self) -> &mut Backend {
        &mut self.port.proxy.backends[0]
    }

    /// An HTTP listener on port 80. Its default pool is 1 with member 11, and pool 2 has member 21.
    pub fn with_site(mut self) -> Self {
        let timeouts = Timeouts {
            client_data: 600_000,
            member_connect: 30_000,
            member_data: 600_000,
            tcp_inspect: 0,
        };
        let frontend = Frontend {
            listener: Id(5),
            port: 80,
            is_http: true,
            default_pool: Some(Id(1)),
            timeouts,
            ..Frontend::default()
        };
        self.port.proxy.frontends = vec![frontend];
        self.port.proxy.backends = vec![pool(1, &[11]), pool(2, &[21])];
        self
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.stop();
        self.signal(Signal::KILL);
    }
}

pub fn wait<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match found() {
            Some(found) => return found,
            None if Instant::now() > deadline => panic!("waited in vain for {what}"),
            None => thread::sleep(Duration::from_millis(5)),
        }
    }
}

pub fn pool(id: u64, members: &[u16]) -> Backend {
    let (pool, algorithm, servers) =
        (Id(id), Algorithm::RoundRobin, members.iter().map(|&it| member(it)).collect());
    Backend { pool, algorithm, persistence: None, preamble: None, tls: None, check: None, servers }
}

/// Starts it. It answers with its number and the head of the request.
pub fn member(number: u16) -> Server {
    let listener = TcpListener::bind(("::", 0)).unwrap();
    let via = (VIP, listener.local_addr().unwrap().port()).into();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            thread::spawn(move || attend(number, stream));
        }
    });
    let address = Ipv4Addr::new(192, 0, 2, number as u8).into();
    Server {
        member: Id(number.into()),
        via,
        check_port: None,
        address,
        weight: 1,
        is_backup: false,
    }
}

fn attend(number: u16, mut stream: TcpStream) -> std::io::Result<()> {
    let mut reader = BufReader::new(stream.try_clone()?);
    loop {
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") || !head.windows(6).any(|it| it == b" HTTP/") {
            if reader.read_until(b'\n', &mut head)? == 0 {
                return Ok(());
            }
        }
        let head = String::from_utf8_lossy(&head);
        if head.contains("websocket") {
            stream.write_all(b"HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\nsec-websocket-accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n")?;
            return std::io::copy(&mut reader, &mut stream).map(drop);
        }
        // So a monitor's path or host chooses who fails it.
        let is_sick = head.contains(&format!("/sick-{number} "))
            || head.contains(&format!("host: 192.0.2.{number}\r")) && number.is_multiple_of(2);
        let cookie =
            if head.contains("/login") { "set-cookie: s$id#=42; Max-Age=9\r\n" } else { "" };
        let (status, body) = (if is_sick { 500 } else { 200 }, format!("member {number}\n{head}"));
        stream.write_all(
            format!("HTTP/1.1 {status} X\r\n{cookie}content-length: {}\r\n\r\n{body}", body.len())
                .as_bytes(),
        )?;
    }
}

/// A client's connection to port 80.
pub struct Client(pub BufReader<TcpStream>);

impl Client {
    pub fn new() -> Self {
        let stream = TcpStream::connect((PROXY, 80)).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        Self(BufReader::new(stream))
    }

    /// The head and the body of the answer.
    pub fn get(&mut self, path: &str, headers: &str) -> String {
        self.try_get(path, headers).unwrap()
    }

    /// `None` if the proxy closes the connection instead.
    pub fn try_get(&mut self, path: &str, headers: &str) -> Option<String> {
        let request = format!("GET {path} HTTP/1.1\r\n{headers}\r\n");
        self.0.get_mut().write_all(request.as_bytes()).ok()?;
        read_answer(&mut self.0)
    }

    pub fn websocket() -> Self {
        let mut client = Self::new();
        let headers = "Host: a\r\nConnection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n";
        assert!(client.get("/", headers).starts_with("HTTP/1.1 101"));
        client
    }

    pub fn echoes(&mut self) -> bool {
        let mut line = String::new();
        self.0.get_mut().write_all(b"ping\n").is_ok()
            && self.0.read_line(&mut line).is_ok()
            && line == "ping\n"
    }
}

/// `None` if the connection ends before an answer begins.
pub fn read_answer(stream: &mut impl BufRead) -> Option<String> {
    let mut answer = String::new();
    while !answer.ends_with("\r\n\r\n") {
        let read = stream.read_line(&mut answer);
        if read.as_ref().map_or_else(|it| it.kind() == ErrorKind::ConnectionReset, |it| *it == 0) {
            assert_eq!(answer, "");
            return None;
        }
        read.unwrap();
    }
    let length = answer.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    stream.take(length.unwrap_or(0)).read_to_string(&mut answer).unwrap();
    Some(answer)
}

/// Who answers on a new connection: a member's number, or the status of the proxy's own answer.
pub fn who(path: &str, headers: &str) -> u16 {
    source_of(&Client::new().get(path, headers))
}

pub fn source_of(answer: &str) -> u16 {
    let member = answer.lines().find_map(|it| it.strip_prefix("member "));
    member.or(answer.split(' ').nth(1)).and_then(|it| it.parse().ok()).unwrap_or(0)
}

pub fn rule(subject: Subject, key: &str, comparison: Comparison, value: &str) -> Condition {
    Condition { subject, key: key.into(), comparison, value: value.into(), is_inverted: false }
}

pub fn policy(condition: Condition, action: Action) -> Policy {
    Policy { conditions: vec![condition], action }
}
