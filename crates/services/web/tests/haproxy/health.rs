//! Members' health, through edits, crashes and a proxy's start.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    time::{Duration, Instant},
};

use meshgate_model::{HttpCheck, Id, proxy::*};
use rustix::process::Signal;

use crate::rig::*;

/// Each process checks each member once. Two checks in a row change a verdict.
fn monitor() -> Option<Check> {
    let http = HttpCheck {
        method: "GET".into(),
        path: "/".into(),
        host: None,
        statuses: vec![(200, 200)],
    };
    Some(Check { is_tls: false, http: Some(http), delay_s: 600, timeout_s: 600, rise: 2, fall: 2 })
}

/// Takes a member's checks, so that the test answers each when it likes.
fn doctor(member: &mut Server) -> TcpListener {
    let listener = TcpListener::bind(("::", 0)).unwrap();
    member.check_port = Some(listener.local_addr().unwrap().port());
    listener.set_nonblocking(true).unwrap();
    listener
}

fn next_check(rig: &Rig, doctor: &TcpListener) -> TcpStream {
    wait("a check", || {
        rig.wire();
        Some(doctor.accept().ok()?.0)
    })
}

fn answer(mut check: TcpStream, status: u16) {
    write!(check, "HTTP/1.0 {status} X\r\n\r\n").unwrap();
    // HAProxy closes it once it has the result.
    _ = std::io::copy(&mut check, &mut std::io::sink());
}

#[test]
fn a_failed_member_gets_no_request_from_a_new_proxy_nor_after_any_edit_or_a_crash() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.port.proxy.backends[0] = Backend { check: monitor(), ..pool(1, &[11, 12]) };
    let (doctor, began) = (doctor(&mut rig.pool().servers[1]), Instant::now());
    let version = rig.edit();
    let first = next_check(&rig, &doctor);
    let has_opened = TcpStream::connect((PROXY, CHECK_PORT)).is_ok();
    assert!(!has_opened || began.elapsed() > Duration::from_secs(10), "it has not waited");
    answer(first, 500);
    rig.report("the verdict", |it| it.serves == version && it.failing == [Id(12)]);

    // No later check of that member ends.
    let only_the_other_serves = || assert_eq!([(); 6].map(|()| who("/", "")), [11; 6]);
    only_the_other_serves();
    rig.pool().servers[1].weight = 9;
    rig.pool().check.as_mut().unwrap().delay_s = 500;
    rig.frontend().listener = Id(6);
    rig.serve();
    only_the_other_serves();
    let crashed = rig.pids();
    rig.signal(Signal::KILL);
    wait("a restart", || {
        let is_new = rig.pids().iter().all(|it| !crashed.contains(it));
        (is_new && source_of(&rig.curl(PROXY)) != 0).then_some(())
    });
    only_the_other_serves();
}

#[test]
fn one_failed_check_after_an_edit_puts_no_member_out() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.serve();
    rig.pool().check = monitor();
    let doctor = doctor(&mut rig.pool().servers[0]);
    rig.serve();
    answer(next_check(&rig, &doctor), 200);
    rig.report("the verdict", |it| it.unchecked.is_empty());
    rig.serve();
    answer(next_check(&rig, &doctor), 500);
    assert_eq!(who("/", ""), 11);
}

#[test]
fn a_check_at_a_monitor_port_has_neither_the_pools_proxy_header_nor_its_tls() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.serve();
    let tls = Tls { versions: vec![TlsVersion::Tls13], ..Tls::default() };
    (rig.pool().preamble, rig.pool().tls, rig.pool().check) =
        (Some(Preamble::V1), Some(tls), monitor());
    let doctor = doctor(&mut rig.pool().servers[0]);
    rig.serve();
    let mut first = [0; 6];
    next_check(&rig, &doctor).read_exact(&mut first).unwrap();
    assert_eq!(&first, b"GET / ");
}

#[test]
fn an_https_check_names_its_domain_and_offers_no_http2() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.serve();
    let (versions, alpn) = (vec![TlsVersion::Tls13], vec![Alpn::Http2, Alpn::Http11]);
    let mut check = Check { is_tls: true, ..monitor().unwrap() };
    check.http.as_mut().unwrap().host = Some("shop.example".into());
    (rig.pool().tls, rig.pool().check) =
        (Some(Tls { versions, alpn, ..Tls::default() }), Some(check));
    let doctor = doctor(&mut rig.pool().servers[0]);
    rig.serve();
    let (mut stream, mut head) = (next_check(&rig, &doctor), [0; 5]);
    stream.read_exact(&mut head).unwrap();
    let mut hello = vec![0; u16::from_be_bytes([head[3], head[4]]).into()];
    stream.read_exact(&mut hello).unwrap();
    // The list of protocols has its length before it.
    for wanted in [&b"shop.example"[..], b"\x00\x09\x08http/1.1"] {
        assert!(hello.windows(wanted.len()).any(|it| it == wanted), "{}", wanted.escape_ascii());
    }
}
