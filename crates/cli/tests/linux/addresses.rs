//! A server that goes on answering after its caller has given up its public address or ports.

use std::{
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    thread::sleep,
    time::{Duration, Instant},
};

use meshgate_client::Request;
use meshgate_testkit::Receive;
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    losses::{Losses, SILENCE, timed},
    recovery::store_tool,
    tenant::{Tenant, id},
};

/// Well past the moment at which every gateway has confirmed a release.
const PAUSE: Duration = Duration::from_secs(3);
const FLOWS: u16 = 200;

struct Server<'a> {
    cloud: &'a Cloud,
    socket: UdpSocket,
}

impl<'a> Server<'a> {
    fn start(cloud: &'a Cloud) -> Self {
        Self { cloud, socket: cloud.internet.inside(|| UdpSocket::bind((SERVER, 53)).unwrap()) }
    }

    /// Has `guest` open many flows. Gives its sockets, and where they seem to be.
    fn called_by(&self, guest: &Guest) -> (Vec<UdpSocket>, Vec<SocketAddr>) {
        let bind = |port| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 20_000 + port)).unwrap();
        let sockets = guest.inside(|| Vec::from_iter((0..FLOWS).map(bind)));
        guest.ping(SERVER, "");
        let mut losses = Losses::from_now(self.cloud);
        let call = |(number, socket): (usize, &UdpSocket)| {
            let question = format!("{} {number}", guest.name).into_bytes();
            let ask = || _ = socket.send_to(&question, (SERVER, 53)).unwrap();
            let (heard, from) = losses.pass(&self.socket, ask);
            assert_eq!(heard, question);
            from
        };
        let seen = sockets.iter().enumerate().map(call).collect();
        (sockets, seen)
    }

    /// Answers `earlier` callers, and then `guest`. Returns how many of the first answers it got.
    fn late_answers_read_by(&self, guest: &Guest, earlier: &[SocketAddr]) -> usize {
        let (sockets, seen) = self.called_by(guest);
        let answer = |text: &[u8], to| {
            self.socket.send_to(text, to).unwrap();
            sleep(Duration::from_micros(200));
        };
        let mut losses = Losses::from_now(self.cloud);
        earlier.iter().for_each(|to| answer(b"late", *to));
        let (mut unread, mut late) = (Vec::from_iter(sockets.iter().zip(seen)), 0);
        while !unread.is_empty() {
            let sent = unread.iter().map(|&(_, to)| timed(|| answer(b"for you", to)));
            let mut missing = Vec::from_iter(sent.zip(unread.iter().copied()));
            let mut heard_at = Instant::now();
            eventually("each answer arrives, unless it has met a stall", || {
                missing.retain(|(_, (socket, _))| {
                    socket.set_nonblocking(true).unwrap();
                    let Ok(length) = socket.receive(&mut [0; 16]) else { return true };
                    (heard_at, late) =
                        (Instant::now(), late + usize::from(length == b"late".len()));
                    false
                });
                let lost = Vec::from_iter(missing.iter().map(|(sent, _)| sent.clone()));
                lost.is_empty() || heard_at.elapsed() > SILENCE && losses.are_excused(&lost)
            });
            unread = missing.into_iter().map(|(_, flow)| flow).collect();
        }
        late
    }
}

/// Asks for a floating IP by name, in the project of `guest`.
fn claim(cloud: &Cloud, guest: &Guest, address: &Value) -> Result<Value, String> {
    let fields = json!({
        "floating_network_id": cloud.manifest["public_network"], "floating_ip_address": address,
        "port_id": guest.port["id"], "project_id": guest.port["project_id"],
    });
    let made = cloud.try_call(Request::post("/v2.0/floatingips", &json!({"floatingip": fields})));
    cloud.settle();
    made.map(|mut reply| reply["floatingip"].take())
}

#[test]
fn late_replies_to_a_released_address_do_not_reach_another_tenant() {
    let Some(cloud) = Cloud::start() else { return };
    let server = Server::start(&cloud);
    let [old, new] = ["a", "b"].map(|t| Tenant::new(&cloud, t).boot(&cloud, "10.1.0.10", "host-0"));
    let floating = claim(&cloud, &old, &Value::Null).unwrap();
    let (_, seen) = server.called_by(&old);
    cloud.call(Request::delete(format!("/v2.0/floatingips/{}", id(&floating))));
    sleep(PAUSE);

    let address = &floating["floating_ip_address"];
    let claimed = claim(&cloud, &new, address);
    assert_eq!(server.late_answers_read_by(&new, &seen), 0);
    assert!(claimed.unwrap_err().contains("Try again in"));

    claim(&cloud, &old, address).expect("its old owner may have it at once");
    assert_eq!(old.exchange(SERVER, &cloud.internet), *address);
}

#[test]
fn late_replies_to_a_deleted_vm_do_not_reach_the_next_one_of_its_tenant() {
    let Some(cloud) = Cloud::start() else { return };
    let (server, tenant) = (Server::start(&cloud), Tenant::new(&cloud, "a"));
    let old = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let (_, seen) = server.called_by(&old);
    cloud.call(Request::delete(format!("/v2.0/ports/{}", id(&old.port))));
    sleep(PAUSE);
    assert_eq!(server.late_answers_read_by(&tenant.boot(&cloud, "10.1.0.11", "host-1"), &seen), 0);
}

/// A range that was granted after the backup is free in the restored store, while servers still answer it.
#[test]
fn late_replies_to_a_range_that_a_restore_erased_do_not_reach_another_vm() {
    for is_erased in [false, true] {
        let Some(cloud) = Cloud::start() else { return };
        let (server, tenant) = (Server::start(&cloud), Tenant::new(&cloud, "a"));
        store_tool(&cloud, &["backup"]);
        let old = tenant.boot(&cloud, "10.1.0.10", "host-0");
        let (_, seen) = server.called_by(&old);
        if !is_erased {
            store_tool(&cloud, &["backup"]);
        }
        store_tool(&cloud, &["restore", "--replace", "--epoch=1"]);
        sleep(PAUSE);
        let new = tenant.boot(&cloud, "10.1.0.11", "host-1");
        // It gets no ports during the quarantine, so it calls in vain.
        let bind = |port| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 20_000 + port)).unwrap();
        let sockets = new.inside(|| Vec::from_iter((0..FLOWS).map(bind)));
        let call = || sockets.iter().for_each(|it| _ = it.send_to(b"call", (SERVER, 53)).unwrap());
        eventually("its host refuses its calls", || {
            call();
            cloud.drops("host-1", &["nat_exhausted", "no_public_address", "unconfirmed"]) > Some(0)
        });
        // Long enough for a range that was wrongly granted to come into use.
        for _ in 0..20 {
            call();
            seen.iter().for_each(|to| _ = server.socket.send_to(b"late", to).unwrap());
            sleep(Duration::from_millis(100));
        }
        sleep(SILENCE);
        server.socket.set_nonblocking(true).unwrap();
        assert!(server.socket.receive(&mut [0; 16]).is_err(), "it has NAT; erased: {is_erased}");
        for socket in sockets {
            socket.set_nonblocking(true).unwrap();
            assert!(socket.receive(&mut [0; 16]).is_err(), "erased: {is_erased}");
        }
    }
}
