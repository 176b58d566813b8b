//! The metadata service, with curl as the guests' client.

use std::{
    fs,
    io::{ErrorKind, Read, Write},
    net::{TcpStream, UdpSocket},
    path::Path,
    sync::{Arc, Barrier},
    thread,
};

use meshgate_client::Request;
use meshgate_pki::{CONTROL_NAME, Credentials};
use meshgate_testkit::{ReadSome, Receive};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use serde_json::{Value, json};

use crate::{
    PATIENCE,
    cloud::Cloud,
    eventually,
    guest::Guest,
    sealed::{LATE, Sealed, USER_DATA_BYTES, assert_sealed},
    tenant::{Tenant, id},
};

const SERVERS: [&str; 2] =
    ["11111111-1111-4111-8111-111111111111", "22222222-2222-4222-8222-222222222222"];

pub fn curl(guest: &Guest, path: &str, options: &str) -> String {
    let command = format!("curl -qs --noproxy '*' -m 60 {options} http://169.254.169.254{path}");
    guest.try_run(&command).unwrap_or_default()
}

fn status(guest: &Guest, path: &str, options: &str) -> String {
    curl(guest, path, &format!("-o /dev/null -w '%{{http_code}}' {options}"))
}

/// What Nova was sent.
fn seen(guest: &Guest, options: &str) -> Value {
    serde_json::from_str(&curl(guest, "/openstack", options)).unwrap_or_default()
}

fn server_of(guest: &Guest) -> Value {
    seen(guest, "")["headers"]["x-instance-id"].clone()
}

#[test]
fn a_guest_gets_only_its_own_metadata_whatever_its_address_groups_and_headers() {
    let Some(site) = Sealed::start() else { return };
    let guests = SERVERS.map(|server| {
        let more = json!({"device_id": server, "security_groups": []});
        site.boot(&Tenant::new(&site.cloud, &server[..4]), ("10.1.0.5", "host-0"), more)
    });
    let forged = format!(
        "-H 'X-Instance-ID: {}' -H 'X-Tenant-ID: other' -H 'X-Forwarded-For: 10.9.9.9' \
         -H 'X-Metadata-Provider: other' -H 'meshgate-port: {}'",
        SERVERS[0],
        id(&guests[0].port)
    );
    for (guest, server) in guests.iter().zip(SERVERS) {
        let headers = json!({
            "accept": "*/*", "host": "127.0.0.1:8775", "x-forwarded-for": "10.1.0.5",
            "x-instance-id": server, "x-tenant-id": guest.port["project_id"],
        });
        assert_eq!(seen(guest, &forged)["headers"], headers);
    }

    // One tenant has as many requests wait at Nova as an API server sends there for all tenants.
    let call = |path: &str| {
        let mut stream = guests[0].inside(|| TcpStream::connect("169.254.169.254:80").unwrap());
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        _ = stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes());
        stream
    };
    let _waiting = [(); 64].map(|()| call("/never"));
    assert_eq!(call("/").read_some(&mut [0]).unwrap_or(0), 0);

    let guest = &guests[1];
    assert_eq!(curl(guest, "/openstack/latest/user_data", "-m 45").len(), USER_DATA_BYTES);
    assert_eq!(seen(guest, "-d password")["body"], "password");
    let long = "x".repeat(5_000);
    for (path, options, expected) in [
        ("/", "-X DELETE", "405"),
        ("/", "-X 'NOT HTTP'", "400"),
        ("/", &format!("-d {long}"), "413"),
        ("/", &format!("-H X:{}", long.repeat(4)), "431"),
        ("/..%2fv2.1/servers", "", "404"),
    ] {
        assert_eq!(status(guest, path, options), expected, "{path} {options:.20}");
    }

    // Some guests have a route of their own that puts all of 169.254.0.0/16 on the link.
    let device = guest.device();
    guest.run(&format!(
        "ip route add 169.254.0.0/16 dev {device}; ip address add 10.1.0.99 dev {device}"
    ));
    site.edit(&guest.port, json!({"allowed_address_pairs": [{"ip_address": "0.0.0.0/0"}]}));
    assert_eq!(status(guest, "/", "--interface 10.1.0.5"), "200");
    assert_eq!(status(guest, "/", "--interface 10.1.0.99"), "404");
    site.edit(&guest.port, json!({"device_id": ""}));
    assert_eq!(status(guest, "/", ""), "404");
}

#[test]
fn a_thousand_guests_that_ask_at_once_each_get_their_own_metadata_at_the_first_attempt() {
    const GUESTS: usize = 1_000;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let Some(site) = Sealed::start_unseen() else { return };
    let (cloud, tenant) = (&site.cloud, Tenant::new(&site.cloud, "a"));
    let network = tenant.create(cloud, "network", json!({}))["id"].take();
    let subnet = json!({"network_id": network, "cidr": "10.3.0.0/16", "ip_version": 4});
    tenant.create(cloud, "subnet", subnet);
    let ports = Vec::from_iter((0..GUESTS).map(|number| {
        let server = format!("{:.24}{number:012}", SERVERS[0]);
        json!({"network_id": network, "binding:host_id": "host-0", "device_id": server})
    }));
    let ports = cloud.call(Request::post("/v2.0/ports", &json!({"ports": ports})))["ports"].take();
    let guests = Vec::from_iter(ports.as_array().unwrap().iter().cloned().map(Guest::new));
    for guest in &guests {
        let device = guest.device();
        guest.run(&format!(
            "ip tuntap add {device} mode tap
             ip link set {device} address {} mtu 1370 up
             ip address add {}/16 dev {device}
             ip route add 169.254.169.254 dev {device}",
            guest.port["mac_address"],
            guest.address()
        ));
        assert_sealed(guest);
    }
    let active = Request::get(format!(
        "/v2.0/ports?status=ACTIVE&fields=id&network_id={}",
        network.as_str().unwrap()
    ));
    eventually("all are plugged", || {
        cloud.call(active.clone())["ports"].as_array().unwrap().len() == GUESTS
    });

    let get = |path: &str| {
        let (mut stream, mut reply) =
            (TcpStream::connect("169.254.169.254:80").unwrap(), String::new());
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        stream.read_to_string(&mut reply).unwrap();
        assert_eq!(reply.split(' ').nth(1), Some("200"), "{reply}");
        reply.split_once("\r\n\r\n").unwrap().1.to_owned()
    };
    let start = Barrier::new(GUESTS);
    let boot = |guest: &Guest| {
        start.wait();
        guest.enter();
        let seen: Value = serde_json::from_str(&get("/openstack")).unwrap();
        assert_eq!(seen["headers"]["x-instance-id"], guest.port["device_id"]);
        assert_eq!(get("/openstack/latest/user_data").len(), USER_DATA_BYTES);
    };
    thread::scope(|scope| guests.iter().for_each(|guest| _ = scope.spawn(|| boot(guest))));
}

#[test]
fn metadata_is_served_after_each_process_has_failed_and_status_names_a_dead_proxy() {
    let Some(mut site) = Sealed::start() else { return };
    let tenant = Tenant::new(&site.cloud, "a");
    let guest = site.boot(&tenant, ("10.1.0.5", "host-0"), json!({"device_id": SERVERS[0]}));
    let tasks = fs::read_dir(format!("/proc/{}/task", site.cloud.pid("proxy-0"))).unwrap();
    for status in tasks.map(|it| fs::read_to_string(it.unwrap().path().join("status")).unwrap()) {
        assert!(status.contains("CapPrm:\t0000000000000000"), "{status}");
    }
    let trace = |cloud: &Cloud, port| {
        let (program, dir) = (env!("CARGO_BIN_EXE_meshgate"), cloud.dir.path().display());
        let command =
            format!("{program} trace --dir {dir} {} 169.254.169.254 --tcp {port}", id(&guest.port));
        cloud.fleet.try_run(&command).unwrap_or_else(|text| text)
    };
    let text = trace(&site.cloud, 80);
    assert!(text.contains("the host's proxy takes it") && !text.contains("no_proxy"), "{text}");
    assert!(trace(&site.cloud, 22).contains("unsupported"));

    site.cloud.kill("proxy-0");
    eventually("the trace ends there", || trace(&site.cloud, 80).contains("no_proxy"));
    eventually("the status says so", || site.problems().contains("start meshgate-proxy: host-0"));
    site.cloud.restart("proxy-0");
    assert_eq!(server_of(&guest), SERVERS[0]);
    site.cloud.kill("host-0");
    site.cloud.restart("host-0");
    assert_eq!(server_of(&guest), SERVERS[0]);
    for name in ["store-0", "api-0"] {
        site.cloud.kill(name);
        assert_eq!(server_of(&guest), SERVERS[0], "without {name}");
    }
    site.cloud.kill("api-1");
    assert_eq!(status(&guest, "/", ""), "503");
}

#[test]
fn pipelined_requests_end_with_the_proxys_first_refusal() {
    let Some(site) = Sealed::start() else { return };
    let guest = site.boot(&Tenant::new(&site.cloud, "a"), ("10.1.0.5", "host-0"), json!({}));
    let mut stream = guest.inside(|| TcpStream::connect("169.254.169.254:80").unwrap());
    stream.write_all(b"X / HTTP/1.1\r\n\r\nX / HTTP/1.0\r\n\r\n").unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let text = std::io::read_to_string(stream).unwrap();
    assert_eq!(text.matches(" 405 ").count(), 1, "{text}");
}

#[test]
fn a_late_answer_from_nova_or_a_name_server_does_not_reach_the_ports_next_guest() {
    let Some(site) = Sealed::start() else { return };
    let tenant = Tenant::new(&site.cloud, "a");
    let guest = site.boot(&tenant, ("10.1.0.5", "host-0"), json!({"device_id": SERVERS[0]}));
    let signal = |it| kill_process(Pid::from_child(&site.name_server), it).unwrap();
    let held = LATE.lock().unwrap();
    let mut stream = guest.inside(|| TcpStream::connect("169.254.169.254:80").unwrap());
    stream.write_all(b"GET /late HTTP/1.0\r\n\r\n").unwrap();
    signal(Signal::STOP);
    let socket = guest.inside(|| UdpSocket::bind("0.0.0.0:0").unwrap());
    let query = b"id\x01\0\0\x01\0\0\0\0\0\0\x03www\x07example\0\0\x01\0\x01";
    socket.send_to(query, "169.254.169.253:53").unwrap();
    assert_eq!(server_of(&guest), SERVERS[0]);

    // The namespace plays the next server too, so the two sockets show what reaches that.
    site.edit(&guest.port, json!({"device_id": SERVERS[1]}));
    drop(held);
    signal(Signal::CONT);
    assert_eq!(server_of(&guest), SERVERS[1]);
    assert_eq!(guest.run("dig @169.254.169.253 +short www.example").trim(), "192.0.2.7");
    stream.set_nonblocking(true).and(socket.set_nonblocking(true)).unwrap();
    let got = [stream.read_some(&mut [0; 512]), socket.receive(&mut [0; 512])];
    assert_eq!(got.map(Result::ok), [None, None]);
}

#[test]
fn a_waiting_request_is_reset_after_a_restart_of_the_proxy_and_after_a_move() {
    let Some(mut site) = Sealed::start() else { return };
    let tenant = Tenant::new(&site.cloud, "a");
    let guest = site.boot(&tenant, ("10.1.0.5", "host-0"), json!({"device_id": SERVERS[0]}));
    for is_move in [false, true] {
        let mut waiting = None;
        // A proxy that stalls just as a request comes is too late to withhold the acknowledgement.
        eventually("the guest has repeated a request", || {
            let mut stream = guest.inside(|| TcpStream::connect("169.254.169.254:80").unwrap());
            stream.write_all(b"GET /never HTTP/1.0\r\n\r\n").unwrap();
            let port = waiting.insert(stream).local_addr().unwrap().port();
            let state = || guest.run(&format!("ss -tni sport = {port}"));
            eventually("it is repeated or acknowledged", || {
                state().contains("backoff") || !state().contains("unacked")
            });
            state().contains("unacked")
        });
        if is_move {
            site.edit(&guest.port, json!({"binding:host_id": "host-1"}));
        } else {
            site.cloud.kill("proxy-0");
            site.cloud.restart("proxy-0");
        }
        let mut stream = waiting.unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        assert_eq!(stream.read_some(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

/// The status that whoever has these credentials gets for a port.
fn ask_as(cloud: &Cloud, credentials: &Credentials, port: &Value) -> u16 {
    let address = cloud.process("api-0")["addresses"]["metadata"].as_str().unwrap();
    let client = reqwest::Client::builder()
        .use_preconfigured_tls(Arc::unwrap_or_clone(credentials.client_config()))
        .resolve(CONTROL_NAME, address.parse().unwrap());
    let client = client.no_proxy().http2_prior_knowledge().build().unwrap();
    let request = client.get(format!("https://{CONTROL_NAME}/")).header("meshgate-port", id(port));
    let request =
        request.header("meshgate-source", port["fixed_ips"][0]["ip_address"].as_str().unwrap());
    let request = request.header("meshgate-server", port["device_id"].as_str().unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { request.send().await }).unwrap().status().as_u16()
}

#[test]
fn metadata_follows_a_live_migration_and_a_host_gets_none_for_a_port_that_is_not_on_it() {
    let Some(site) = Sealed::start() else { return };
    let cloud = &site.cloud;
    let tenant = Tenant::new(cloud, "a");
    let guest = site.boot(
        &tenant,
        ("10.1.0.5", "host-0"),
        json!({"device_id": SERVERS[0], "device_owner": "compute:nova"}),
    );
    let hosts = ["host-0", "host-1", "gateway-0"].map(|name| {
        let socket = Path::new(cloud.process(name)["admin_socket"].as_str().unwrap());
        Credentials::load(socket.with_file_name("credentials")).unwrap()
    });
    let statuses = |port| hosts.each_ref().map(|it| ask_as(cloud, it, port));
    assert_eq!(statuses(&guest.port), [200, 421, 421]);
    // An API server that is behind has the port on that host, and with its last server.
    let mut reused = guest.port.clone();
    reused["device_id"] = SERVERS[1].into();
    assert_eq!(statuses(&reused), [421; 3]);

    let bindings = format!("/v2.0/ports/{}/bindings", id(&guest.port));
    cloud.call(Request::post(&bindings, &json!({"binding": {"host": "host-1"}})));
    cloud.settle();
    assert_eq!(statuses(&guest.port), [200, 200, 421]);
    cloud.call(Request::put(format!("{bindings}/host-1/activate"), &json!({})));
    cloud.settle();
    assert_eq!(statuses(&guest.port), [421, 200, 421]);
    assert_eq!(server_of(&guest), SERVERS[0]);

    // A stolen host is retired, and its name goes to another machine.
    cloud.call(Request::delete("/meshgate/v1/hosts/host-0?force=true"));
    let host = json!({"name": "host-0", "tunnel": "127.0.0.9:6081", "role": "host"});
    cloud.call(Request::post("/meshgate/v1/hosts", &json!({"hosts": [host]})));
    let port = tenant.port_with(cloud, "10.1.0.6", "host-0", json!({"device_id": SERVERS[1]}));
    assert_eq!(statuses(&port), [421; 3]);
}
