//! The agent as a process, with no relay to talk to.

#![cfg(test)]
#![cfg(feature = "lab")]

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream, UdpSocket},
    os::unix::net::UnixStream,
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicU8, Ordering},
    thread::sleep,
    time::{Duration, Instant},
};

use meshgate_model::ObjectRef;
use meshgate_pki::{Authority, Secret};
use meshgate_ring::{Board, GuestEnd};
use meshgate_testkit::Receive;
use meshgate_wire::{admin::Answer, vm};
use tempfile::TempDir;

const HOST: &str = "--role host --vm-listen @:7002 --metrics-listen @:7003";

/// A folder and a loopback address of one test's own.
struct Site {
    dir: TempDir,
    address: String,
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn wait_until(what: &str, mut has_come: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !has_come() {
        assert!(Instant::now() < deadline, "still waiting for {what}");
        sleep(Duration::from_millis(2));
    }
}

impl Site {
    fn new() -> Self {
        static COUNT: AtomicU8 = AtomicU8::new(1);
        let [.., high, low] = std::process::id().to_be_bytes();
        let address = format!("127.{high}.{low}.{}", COUNT.fetch_add(1, Ordering::Relaxed));
        let dir = tempfile::tempdir().unwrap();
        let issued = Authority::fleet(&Secret::new("test")).unwrap().issue_agent("one", 0).unwrap();
        issued.save(dir.path().join("keys")).unwrap();
        Self { dir, address }
    }

    /// `@` stands for the site's address, and a later flag replaces an earlier one.
    fn command(&self, flags: &str) -> Command {
        let usual = "--name one --dir data --runtime-dir run --credentials keys --tunnel @:7000 \
                     --relays @:7001 --admin-socket admin";
        let words = format!("{usual} {flags}").replace('@', &self.address);
        let words: Vec<_> = words.split_whitespace().collect();
        let flags: std::collections::BTreeMap<_, _> = words.chunks(2).map(|f| (f[0], f)).collect();
        let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate-agent"));
        command.current_dir(self.dir.path()).args(flags.into_values().flatten());
        command
    }

    fn start(&self, flags: &str) -> Running {
        let running = Running(self.command(flags).stderr(Stdio::null()).spawn().unwrap());
        wait_until("the agent", || UnixStream::connect(self.dir.path().join("admin")).is_ok());
        self.ask(r#"{"query":"versions"}"#);
        running
    }

    fn ask(&self, query: &str) -> Answer {
        let mut socket = UnixStream::connect(self.dir.path().join("admin")).unwrap();
        writeln!(socket, "{query}").unwrap();
        serde_json::from_str(&BufReader::new(socket).lines().next().unwrap().unwrap()).unwrap()
    }

    fn get(&self, path: &str) -> String {
        let (mut stream, mut reply) =
            (TcpStream::connect((&*self.address, 7003)).unwrap(), String::new());
        write!(stream, "GET {path} HTTP/1.1\r\n\r\n").unwrap();
        stream.read_to_string(&mut reply).unwrap();
        reply
    }

    fn refusal(&self, flags: &str) -> String {
        let output = self.command(flags).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    }
}

#[test]
fn a_bad_flag_file_or_port_gets_one_line_that_names_it() {
    let site = Site::new();
    let _taken = TcpListener::bind((&*site.address, 7009)).unwrap();
    let cases = [
        ("--role host".to_owned(), "--vm-listen"),
        ("--role gateway".to_owned(), "--outside-tun"),
        (format!("{HOST} --credentials nowhere"), "nowhere"),
        (format!("{HOST} --runtime-dir data/run"), "--runtime-dir"),
        (format!("{HOST} --tunnel @:7002"), "--tunnel"),
        (format!("{HOST} --metrics-listen @:7009"), "--metrics-listen"),
        (format!("{HOST} --ring-socket keys/key.pem"), "--ring-socket"),
        (format!("{HOST} --admin-socket keys/key.pem"), "--admin-socket"),
    ];
    for (flags, named) in cases {
        let said = site.refusal(&flags);
        assert!(said.lines().count() == 1 && said.contains(named), "{flags}: {said}");
    }
    let _first = site.start(HOST);
    assert!(site.refusal(HOST).contains("another agent uses"));
}

#[test]
fn it_answers_operators_and_vms_and_counts_rubbish() {
    let site = Site::new();
    drop(site.start(HOST));
    let _again = site.start(HOST);

    let socket = UdpSocket::bind((&*site.address, 0)).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let (attach, mut echo) = (vm::tag(ObjectRef::default()), [0; vm::TAG_BYTES]);
    socket.send_to(b"rubbish", (&*site.address, 7002)).unwrap();
    socket.send_to(&attach, (&*site.address, 7002)).unwrap();
    socket.receive(&mut echo).unwrap();
    assert_eq!(echo, attach);

    assert!(site.get("/metrics").contains("meshgate_agent_drops_total{reason=\"malformed\"} 1\n"));
    assert!(site.get("/healthz").starts_with("HTTP/1.1 503"));
    for query in ["{", r#"{"query":"cut","on":true}"#, r#"{"query":"lose","share":1}"#] {
        assert!(matches!(site.ask(query), Answer::Error { .. }), "{query}");
    }
}

#[test]
fn rings_stand_in_for_an_address_until_either_side_ends() {
    let (site, flags) = (Site::new(), format!("{HOST} --ring-socket ring"));
    let socket = UdpSocket::bind((&*site.address, 0)).unwrap();
    let (attach, board) = (vm::tag(ObjectRef::default()), Board::new(1).unwrap());
    let connect = || UnixStream::connect(site.dir.path().join("ring")).unwrap();
    let use_rings = || {
        let (connection, mut echo) = (connect(), Vec::new());
        let end = GuestEnd::offer(&connection, socket.local_addr().unwrap(), &board, 0).unwrap();
        for _ in 0..100 {
            assert!(end.send(b"rubbish") && end.send(&attach));
            end.flush();
            wait_until("an echo", || end.receive(&mut echo));
            assert_eq!(echo, attach);
        }
        connection
    };

    let first = site.start(&flags);
    let mut connection = use_rings();
    drop(first);
    assert_eq!(connection.read(&mut [0]).unwrap(), 0, "the guests must learn of the end");

    let _second = site.start(&flags);
    connect().write_all(b"rubbish").unwrap();
    drop(use_rings());
    assert!(site.get("/metrics").contains("drops_total{reason=\"malformed\"} 100\n"));
    socket.set_nonblocking(true).unwrap();
    wait_until("an echo by UDP", || {
        socket.send_to(&attach, (&*site.address, 7002)).unwrap();
        socket.receive(&mut [0; vm::TAG_BYTES]).is_ok()
    });
}

/// The names of an agent's threads.
fn threads(agent: &Running) -> Vec<String> {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", agent.0.id())).unwrap();
    let name = |task: std::fs::DirEntry| std::fs::read_to_string(task.path().join("comm")).ok();
    // A thread may end between the listing and the reading.
    tasks.filter_map(|task| Some(name(task.ok()?)?.trim().to_owned())).collect()
}

#[test]
fn only_a_host_with_real_devices_has_a_control_thread() {
    let site = Site::new();
    let emulated = site.start(HOST);
    wait_until("its passing threads to end", || {
        threads(&emulated) == ["meshgate-agent", "config-disk"]
    });
    drop(emulated);
    assert!(threads(&site.start(&format!("{HOST} --taps"))).contains(&"control".into()));
}

#[test]
fn a_log_output_that_blocks_holds_nothing_up() {
    let site = Site::new();
    let (_reader, writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while (&writer).write(&[0; 512]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let stderr = std::os::fd::OwnedFd::from(writer);
    let _agent = Running(site.command(HOST).stderr(stderr).spawn().unwrap());
    wait_until("an answer", || {
        let Ok(mut stream) = TcpStream::connect((&*site.address, 7003)) else { return false };
        stream.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        stream.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").is_ok() && stream.read(&mut [0]).is_ok()
    });
}

#[test]
fn a_client_that_floods_or_never_reads_does_not_shut_out_the_others() {
    const QUERY: &str = "{\"query\":\"counters\"}\n";
    for flags in [HOST.to_owned(), format!("{HOST} --taps")] {
        let site = Site::new();
        let _agent = site.start(&flags);
        let connect = || UnixStream::connect(site.dir.path().join("admin")).unwrap();
        let _idle: Vec<_> = (0..100).map(|_| connect()).collect();
        let mut flood = connect();
        flood.write_all(QUERY.repeat(500).as_bytes()).unwrap();

        assert!(matches!(site.ask(QUERY.trim()), Answer::Counters(_)));
        assert!(site.get("/metrics").starts_with("HTTP/1.1 200"));
        flood.shutdown(std::net::Shutdown::Write).unwrap();
        assert_eq!(BufReader::new(flood).lines().count(), 500);
    }
}
