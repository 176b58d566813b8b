//! What members are told, who is chosen, and monitors.

use std::collections::{BTreeMap, BTreeSet};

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

/// The header that a browser sends after these answers.
fn cookies_of(answers: &[&String]) -> String {
    let set =
        answers.iter().flat_map(|it| it.lines()).filter_map(|it| it.strip_prefix("set-cookie: "));
    let jar = BTreeMap::from_iter(set.filter_map(|it| it.split(';').next()?.split_once('=')));
    format!(
        "Cookie: {}\r\n",
        Vec::from_iter(jar.iter().map(|(name, value)| format!("{name}={value}"))).join("; ")
    )
}

#[test]
fn each_pool_keeps_its_own_member_and_all_get_the_applications_cookie_as_it_was_set() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    let sticky = |persistence, pool| Backend { persistence: Some(persistence), ..pool };
    rig.port.proxy.backends = vec![
        sticky(Persistence::HttpCookie, pool(1, &[11, 12])),
        sticky(Persistence::HttpCookie, pool(2, &[21, 22])),
        sticky(Persistence::AppCookie("s$id#".into()), pool(3, &[31, 32])),
    ];
    let path = |prefix| rule(Subject::Path, "", Comparison::StartsWith, prefix);
    let session = rule(Subject::Cookie, "s$id#", Comparison::EqualTo, "42");
    rig.frontend().policies = vec![
        Policy { conditions: vec![path("/guests"), session], action: Action::Reject },
        policy(path("/two"), Action::Pool(Id(2))),
        policy(path("/login"), Action::Pool(Id(3))),
    ];
    rig.serve();
    let paths = ["/", "/two", "/login"];
    let first = paths.map(|it| Client::new().get(it, ""));
    assert!(first[2].contains("set-cookie: SRV3=m31; Max-Age=9\r"), "{}", first[2]);
    let of_last_release = "Cookie: SRV=m11; s$id#=m31~42\r\n".to_owned();
    for (cookies, step) in [(cookies_of(&first.each_ref()), 1), (of_last_release, 2)] {
        for (path, first) in paths.iter().zip(&first).step_by(step).flat_map(|it| [it, it]) {
            let answer = Client::new().get(path, &cookies);
            let request = answer.split_once("\r\n\r\n").unwrap().1;
            assert!(
                source_of(&answer) == source_of(first) && request.contains("s$id#=42"),
                "{answer}"
            );
        }
        assert_eq!(who("/guests", &cookies), 403);
    }
    let without_session = [(); 2].map(|()| who("/login", "Cookie: SRV3=m31\r\n"));
    assert_eq!(BTreeSet::from(without_session), [31, 32].into());
}

#[test]
fn persistence_holds_in_a_process_that_has_never_seen_the_client_and_as_members_come() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.port.proxy.backends[0] = pool(1, &[11, 12, 13]);
    for persistence in [Persistence::HttpCookie, Persistence::AppCookie("s$id#".into())] {
        rig.pool().persistence = Some(persistence);
        rig.serve();
        let logins = [(); 3].map(|()| Client::new().get("/login", ""));
        assert_eq!(BTreeSet::from(logins.each_ref().map(|it| source_of(it))).len(), 3);
        rig.serve();
        for login in logins.iter().flat_map(|it| [it, it]) {
            let answer = Client::new().get("/", &cookies_of(&[login]));
            assert_eq!(source_of(&answer), source_of(login));
            assert!(answer.contains("s$id#=42"), "{answer}");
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
