//! A cloud with a stand-in for Nova and a name server, in namespaces that have no link to the machine's.
//! So only Meshgate can answer the metadata address, and no query reaches the machine's resolver.

use std::{
    collections::BTreeMap,
    env, fs,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    process::{self, Child, Command, Stdio},
    sync::Mutex,
    thread,
};

use meshgate_client::Request;
use meshgate_sys::die_with_parent;
use meshgate_testkit::has_programs;
use ring::hmac;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::{
    cloud::Cloud,
    eventually,
    guest::Guest,
    namespace::Namespace,
    tenant::{Tenant, id},
};

const SECRET: &str = "only for Nova and the API servers";

/// The most that Nova takes.
pub const USER_DATA_BYTES: usize = 65_535;

/// While a test holds this, Nova answers no request for `/late`.
pub static LATE: Mutex<()> = Mutex::new(());

pub struct Sealed {
    pub cloud: Cloud,
    pub name_server: Child,
    _secret: NamedTempFile,
}

impl Sealed {
    /// Nothing listens at the first forwarder's address.
    pub fn start() -> Option<Self> {
        has_programs(&["curl", "dhclient", "dig", "dnsmasq", "getent"]).then_some(())?;
        let secret = NamedTempFile::new().unwrap();
        fs::write(&secret, format!("\u{feff}{SECRET}\r\n")).unwrap();
        let cloud = Cloud::start_with(&[
            "--dns-forwarders=127.0.0.1:5352,127.0.0.1:5353",
            "--nova-metadata-url=http://127.0.0.1:8775",
            &format!("--nova-metadata-secret={}", secret.path().display()),
        ])?;
        assert_sealed(&cloud.fleet);
        assert_sealed(&cloud.internet);
        let nova = TcpListener::bind("127.0.0.1:8775").unwrap();
        thread::spawn(move || {
            nova.incoming().flatten().for_each(|it| _ = thread::spawn(|| play_nova(it)))
        });
        Some(Self { name_server: name_server(&cloud), cloud, _secret: secret })
    }

    /// For a test with very many guests, since the agents of every test look into each namespace in /run/netns.
    /// It runs the calling test in a process with a /run/netns of its own, and gives a cloud only there.
    pub fn start_unseen() -> Option<Self> {
        const INSIDE: &str = "MESHGATE_TEST_HAS_OWN_MOUNTS";
        let site = Self::start()?;
        if env::var_os(INSIDE).is_some() {
            return Some(site);
        }
        drop(site);
        let mut again = Command::new("unshare");
        again.args([
            "--mount",
            "sh",
            "-ec",
            r#"mount -t tmpfs none /run/netns; exec "$0" --exact "$1""#,
        ]);
        again.arg(env::current_exe().unwrap()).arg(thread::current().name().unwrap());
        let output = die_with_parent(again.env(INSIDE, "1")).output().unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert!(text.contains("ok. 1 passed") && !text.contains("SKIPPED"), "{text}");
        None
    }

    /// A guest whose port has these further attributes.
    pub fn boot(&self, tenant: &Tenant, (address, host): (&str, &str), more: Value) -> Guest {
        let guest = Guest::new(tenant.port_with(&self.cloud, address, host, more));
        guest.plug_tap();
        assert_sealed(&guest);
        guest
    }

    pub fn edit(&self, port: &Value, changes: Value) {
        let path = format!("/v2.0/ports/{}", id(port));
        self.cloud.call(Request::put(path, &json!({"port": changes})));
        self.cloud.settle();
    }

    /// Every query that the name server has had.
    pub fn forwarded(&self) -> String {
        fs::read_to_string(self.cloud.dir.path().join("queries")).unwrap()
    }

    pub fn problems(&self) -> String {
        self.cloud.call(Request::get("/meshgate/v1/status"))["problems"].to_string()
    }
}

impl Drop for Sealed {
    fn drop(&mut self) {
        _ = self.name_server.kill().and_then(|()| self.name_server.wait());
    }
}

/// It is not the machine's, and each link that leaves it ends in another that this process has made.
pub fn assert_sealed(namespace: &Namespace) {
    let own = namespace.inside(|| fs::read_link("/proc/thread-self/ns/net").unwrap());
    let parent = std::os::unix::process::parent_id();
    assert_ne!(own, fs::read_link(format!("/proc/{parent}/ns/net")).unwrap());
    let ours = format!("link-netns meshgate-{}-", process::id());
    for link in namespace.run("ip -oneline link").lines() {
        assert!(!link.contains("link-netns") || link.contains(&ours), "{link}");
    }
}

fn name_server(cloud: &Cloud) -> Child {
    let mut dnsmasq = Command::new("dnsmasq");
    let flags = "--no-daemon --conf-file=/dev/null --no-resolv --no-hosts --port=5353 --bind-interfaces \
                 --listen-address=127.0.0.1 --log-queries --local=/example/ --host-record=www.example,192.0.2.7";
    dnsmasq.args(flags.split_whitespace());
    for (name, strings) in [("long", 4), ("huge", 12)] {
        let text = vec!["x".repeat(200); strings].join(",");
        dnsmasq.arg(format!("--txt-record={name}.example,{text}"));
    }
    let log = fs::File::create(cloud.dir.path().join("queries")).unwrap();
    let child = die_with_parent(dnsmasq.stdout(Stdio::null()).stderr(log)).spawn().unwrap();
    eventually("the name server listens", || TcpStream::connect("127.0.0.1:5353").is_ok());
    child
}

/// Checks the signature as Nova does, and answers with the request that it has got.
fn play_nova(mut stream: TcpStream) -> Option<()> {
    let mut reader = BufReader::new(&stream);
    let mut lines = reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty());
    let request = lines.next()?;
    let header =
        |line: String| line.split_once(": ").map(|it| (it.0.to_lowercase(), it.1.to_owned()));
    let mut headers = BTreeMap::from_iter(lines.filter_map(header));
    let mut body = vec![0; headers.get("content-length").map_or(Ok(0), |it| it.parse()).ok()?];
    reader.read_exact(&mut body).ok()?;
    let signature = hex::decode(headers.remove("x-instance-id-signature")?).ok()?;
    let key = hmac::Key::new(hmac::HMAC_SHA256, SECRET.as_bytes());
    hmac::verify(&key, headers.get("x-instance-id")?.as_bytes(), &signature).ok()?;
    if request.contains("/never") {
        return reader.read_to_end(&mut body).ok().map(drop);
    }
    if request.contains("/late") {
        _ = LATE.lock().is_ok();
    }
    let text = match request.contains("user_data") {
        true => "u".repeat(USER_DATA_BYTES),
        false => {
            json!({"request": request, "headers": headers, "body": String::from_utf8_lossy(&body)})
                .to_string()
        }
    };
    let head = format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}", text.len());
    stream.write_all(format!("{head}\r\n\r\n{text}").as_bytes()).ok()
}
