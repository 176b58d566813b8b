//! What members are told, who is chosen, and monitors.

use std::collections::BTreeSet;

use meshgate_model::{HttpCheck, Id, proxy::*};

use crate::rig::*;

#[test]
fn members_learn_the_clients_address_from_headers_or_the_proxy_protocol() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.frontend().headers =
        vec![Header::ForwardedFor, Header::ForwardedPort, Header::ForwardedProto];
    let plain =
        Frontend { listener: Id(6), port: 81, default_pool: Some(Id(2)), ..Frontend::default() };
    rig.port.proxy.frontends.push(plain);
    rig.port.proxy.backends[1].preamble = Some(Preamble::V1);
    rig.port.proxy.backends[1].servers[0].via.set_ip(VIP6);
    rig.serve();
    let answer = rig.curl(&format!("--interface 10.9.0.17 -H 'X-Forwarded-Proto: https' {PROXY}"));
    for wanted in
        ["x-forwarded-for: 10.9.0.17\r", "x-forwarded-port: 80\r", "x-forwarded-proto: http\r"]
    {
        assert!(answer.contains(wanted) && !answer.contains("https"), "{answer}");
    }
    let call = |from: &str, to: &str| {
        rig.curl(&format!("--interface {from} --local-port 4000-4999 {to}:81"))
    };
    assert!(call("10.9.0.17", PROXY).contains("proxy tcp4 10.9.0.17 10.9.0.1 4000 81\r"));
    assert!(call("fd09::1", "[fd09::2]").contains("proxy tcp6 fd09::1 fd09::1 4000 81\r"));
    rig.port.proxy.backends[1].preamble = Some(Preamble::V2);
    rig.serve();
    assert!(rig.curl(&format!("--output - {PROXY}:81")).contains("\r\n\0\r\nquit\n!"));
}

#[test]
fn persistence_holds_in_a_process_that_has_never_seen_the_client_and_as_members_come() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.port.proxy.backends[0] = pool(1, &[11, 12, 13]);
    let cookies =
        [(Persistence::HttpCookie, "SRV="), (Persistence::AppCookie("s$id#".into()), "s$id#=")];
    for (persistence, name) in cookies {
        rig.pool().persistence = Some(persistence);
        rig.serve();
        let logins = [(); 3].map(|()| Client::new().get("/login", ""));
        assert_eq!(BTreeSet::from(logins.each_ref().map(|it| source_of(it))).len(), 3);
        rig.serve();
        for login in logins.iter().flat_map(|it| [it, it]) {
            let cookie = login[login.find(name).unwrap()..].split([';', '\r']).next().unwrap();
            let answer = Client::new().get("/", &format!("Cookie: {cookie}\r\n"));
            assert_eq!(source_of(&answer), source_of(login));
            assert_eq!(answer.contains("cookie: s$id#=42\r"), name != "SRV=", "{answer}");
        }
    }
    rig.pool().persistence = Some(Persistence::SourceIp);
    let choices = |rig: &mut Rig| {
        rig.serve();
        Vec::from_iter(
            (10..30).map(|it| source_of(&rig.curl(&format!("--interface 10.9.0.{it} {PROXY}")))),
        )
    };
    let before = choices(&mut rig);
    assert!(BTreeSet::from_iter(&before).len() > 1);
    rig.pool().servers.insert(0, member(10));
    assert!(choices(&mut rig).iter().zip(&before).all(|(now, before)| now == before || *now == 10));
}

#[test]
fn a_failing_member_is_reported_and_stays_out_through_an_edit() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.port.proxy.backends[0] = pool(1, &[11, 12, 13]);
    rig.pool().servers[2].is_backup = true;
    // An even member fails a check that has its own address as the host.
    let http = HttpCheck {
        method: "GET".into(),
        path: "/".into(),
        host: Some(String::new()),
        statuses: vec![(200, 204), (301, 301)],
    };
    rig.pool().check = Some(Check {
        is_tls: false,
        http: Some(http),
        delay_s: 600,
        timeout_s: 60,
        rise: 1,
        fall: 1,
    });
    rig.serve();
    assert_eq!(rig.report("the checks", |it| it.unchecked.is_empty()).failing, [Id(12)]);
    rig.serve();
    assert_eq!([(); 6].map(|()| who("/", "")), [11; 6]);

    let http = rig.pool().check.as_mut().unwrap().http.as_mut().unwrap();
    (http.path, http.host) = ("/sick-11".into(), None);
    rig.pool().servers[1].weight = 0;
    rig.serve();
    rig.report("the new checks", |it| it.failing == [Id(11)]);
    assert_eq!(who("/", ""), 13);
}
