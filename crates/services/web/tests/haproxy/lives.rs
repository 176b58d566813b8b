//! Edits, restarts and crashes, and what a proxy may do.

use std::{
    fs,
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    thread,
};

use meshgate_model::proxy::*;
use rustix::process::Signal;

use crate::rig::*;

#[test]
fn edits_and_restarts_fail_no_request_and_each_version_holds_once_it_is_reported() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.serve();
    let (mut socket, mut idle) = (Client::websocket(), Client::new());
    assert_eq!(source_of(&idle.get("/", "")), 11);
    let (is_done, answers) = (AtomicBool::new(false), AtomicU32::new(0));
    thread::scope(|scope| {
        for keeps_alive in [false, true, true] {
            let (is_done, answers) = (&is_done, &answers);
            scope.spawn(move || {
                let mut client = Client::new();
                while !is_done.load(Relaxed) {
                    let answer = client.get("/", "");
                    assert!([11, 21].contains(&source_of(&answer)), "{answer}");
                    answers.fetch_add(1, Relaxed);
                    if !keeps_alive || answer.contains("connection: close") {
                        client = Client::new();
                    }
                    thread::sleep(std::time::Duration::from_micros(200));
                }
            });
        }
        let edits = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            for round in 0..12 {
                let pool = 2 - round % 2;
                rig.frontend().default_pool = Some(meshgate_model::Id(pool));
                if round % 4 == 1 {
                    // In the middle of an edit.
                    rig.edit();
                    thread::sleep(std::time::Duration::from_millis(3 * round));
                    rig.stop();
                } else if round % 4 == 3 {
                    rig.accept();
                }
                rig.serve();
                (0..10).for_each(|_| assert_eq!(u64::from(who("/", "")), 10 * pool + 1));
            }
        }));
        is_done.store(true, Relaxed);
        edits.unwrap();
    });
    assert!(answers.into_inner() > 0 && socket.echoes());
    assert!(idle.get("/", "").contains("connection: close"));
    drop((socket, idle));
    wait("the old processes' end", || (rig.pids().len() == 1).then_some(()));
}

#[test]
fn a_crashed_proxy_comes_back_without_its_agent_and_a_deleted_one_leaves_nothing() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.serve();
    let answers = |rig: &Rig| (source_of(&rig.curl(PROXY)) == 11).then_some(());
    let crash = |rig: &Rig| {
        let before = rig.pids();
        rig.signal(Signal::KILL);
        wait("its end", || rig.pids().iter().all(|it| !before.contains(it)).then_some(()));
    };
    crash(&rig);
    wait("a new process", || answers(&rig));

    // Its namespace and its device go too, when nothing holds them.
    rig.stop();
    crash(&rig);
    rig.start();
    rig.report("a new process", |it| it.serves == rig.port.proxy.version);
    rig.wire();
    wait("a new device", || answers(&rig));

    let pids = rig.pids();
    rig.end_all();
    wait("the device's end", || (!rig.sh("ip link").contains("tap")).then_some(()));
    assert!(!rig.jail().exists());
    assert!(pids.iter().all(|it| !fs::exists(format!("/proc/{it}/root")).unwrap_or(false)));
}

#[test]
fn a_version_that_cannot_be_served_is_reported_and_the_last_goes_on() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.serve();
    let good = rig.port.proxy.version;
    rig.frontend().policies =
        vec![policy(rule(Subject::Path, "", Comparison::Regex, "a{99999}"), Action::Reject)];
    assert!(rig.try_serve().unwrap_err().contains("regex"));
    assert_eq!(rig.report("a report", |_| true).serves, good);
    rig.signal(Signal::KILL);
    wait("the last version", || (source_of(&rig.curl(PROXY)) == 11).then_some(()));
    rig.frontend().policies.clear();
    rig.serve();
    assert_eq!(rig.report("a report", |_| true).failure, None);
}

#[test]
fn a_proxy_has_no_privilege_and_sees_only_its_jail_and_its_device() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.flags = vec!["--proxy-memory-mib=256".into(), "--proxy-threads=2".into()];
    rig.serve();
    assert_eq!(who("/", ""), 11);
    let process = format!("/proc/{}", rig.pids()[0]);
    let facts = rig.sh(&format!("cd {process}; cat status limits | tr -s '\t ' ' '; ls root | xargs; cut -d: -s -f1 net/dev | xargs"));
    for wanted in [
        "CapPrm: 0000000000000000",
        "CapAmb: 0000000000000000",
        "NoNewPrivs: 1",
        "Groups: \n",
        "Max address space 268435456 268435456",
        "Max processes 0 0",
        "Max core file size 0 0",
    ] {
        assert!(facts.contains(wanted), "{wanted} in {facts}");
    }
    let field = |name: &str| facts.lines().find_map(|it| it.strip_prefix(name)).unwrap();
    assert!(field("Uid: ").split(' ').all(|it| it.parse::<u32>().unwrap() >= 1_900_000_000));
    let cores = field("Cpus_allowed: ").chars().filter_map(|it| it.to_digit(16));
    assert!(cores.map(u32::count_ones).sum::<u32>() <= 3);
    assert!(
        facts.contains("\n1.sock config dev lib") && facts.contains(" secrets usr\n"),
        "{facts}"
    );
    assert!(facts.ends_with(" eth0\n") && !facts.contains("tap"), "{facts}");
}

#[test]
fn the_processes_that_edits_leave_behind_share_one_limit_of_memory() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.flags = vec!["--proxy-memory-mib=128".into()];
    // Each process then takes tens of MiB.
    let one = rig.port.proxy.backends[1].servers[0].clone();
    let many = (100..4_100).map(|it| Server { member: meshgate_model::Id(it), ..one.clone() });
    rig.port.proxy.backends[1].servers = many.collect();
    rig.frontend().policies = vec![policy(
        rule(Subject::Path, "", Comparison::EqualTo, "/x"),
        Action::Pool(meshgate_model::Id(2)),
    )];
    let mut sockets = Vec::new();
    while sockets.first_mut().is_none_or(Client::echoes) {
        assert!(sockets.len() < 40, "the first process is still there");
        rig.serve();
        sockets.push(Client::websocket());
    }
    assert!(sockets.len() > 2 && sockets.last_mut().unwrap().echoes());
}

#[test]
fn a_key_that_does_not_come_holds_up_no_restart_and_no_later_edit() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    rig.flags = vec![format!("--metadata-servers={}", silent.local_addr().unwrap())];
    rig.serve();
    let identities = vec![SecretRef { id: PORT.uuid(), content: Content::Identity }];
    rig.pool().tls = Some(Tls { identities, ..Tls::default() });
    rig.edit();
    let _request = silent.accept().unwrap();
    let crashed = rig.pids();
    rig.signal(Signal::KILL);
    wait("a restart", || {
        (rig.pids() != crashed && source_of(&rig.curl(PROXY)) == 11).then_some(())
    });
    rig.pool().tls = None;
    rig.serve();
    // It would take ten rounds of requests to give up.
    silent.set_nonblocking(true).unwrap();
    assert!(silent.incoming().map_while(Result::ok).count() < 9);
}

#[test]
fn a_connection_that_is_idle_through_edits_gets_the_newest_config() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.frontend().headers = vec![Header::ForwardedFor];
    rig.serve();
    let mut idle = [(); 2].map(|()| Client::new());
    idle.iter_mut().for_each(|it| assert_eq!(source_of(&it.get("/", "")), 11));
    rig.serve();
    rig.frontend().default_pool = Some(meshgate_model::Id(2));
    rig.port.proxy.backends[1].preamble = Some(Preamble::V1);
    let admin = rule(Subject::Path, "", Comparison::EqualTo, "/admin");
    rig.frontend().policies = vec![policy(admin, Action::Reject)];
    rig.serve();
    assert_eq!(source_of(&idle[0].get("/admin", "")), 403);
    let own = idle[1].0.get_ref().local_addr().unwrap();
    let answer = idle[1].get("/", "");
    assert!(
        answer.contains(&format!("member 21\nPROXY TCP4 {} {VIP} {} 80\r", own.ip(), own.port())),
        "{answer}"
    );
    assert_eq!(
        Vec::from_iter(answer.split("x-forwarded-for: ").skip(1)),
        [format!("{}\r\n\r\n", own.ip())]
    );
}

#[test]
fn an_idle_connection_is_served_after_its_listener_has_stopped_reading_http() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.serve();
    let mut idle = Client::new();
    assert_eq!(source_of(&idle.get("/", "")), 11);
    (rig.frontend().is_http, rig.frontend().default_pool) = (false, Some(meshgate_model::Id(2)));
    rig.serve();
    assert_eq!(source_of(&idle.get("/", "")), 21);
}

#[test]
fn a_proxy_whose_config_another_release_has_written_gets_a_new_process_without_an_edit() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.serve();
    let (before, mut socket) = (rig.pids(), Client::websocket());
    rig.stop();
    fs::write(rig.jail().join("config/haproxy.cfg"), "global").unwrap();
    rig.start();
    rig.send(&meshgate_wire::web::ToSupervisor::Run(rig.port.clone().into()));
    wait("a new process", || (rig.pids() != before).then_some(()));
    rig.serve();
    assert!(socket.echoes());
}

#[test]
fn a_listener_can_have_the_port_from_which_a_member_is_called() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.serve();
    let mut socket = Client::websocket();
    let member = rig.pool().servers[0].via.port();
    let line = rig.sh(&format!("ss -Htn state established sport = {member}"));
    let port = line.trim().rsplit(':').next().unwrap().parse().unwrap();
    let second = Frontend { listener: meshgate_model::Id(6), port, ..rig.frontend().clone() };
    rig.port.proxy.frontends.push(second);
    rig.serve();
    assert!(source_of(&rig.curl(&format!("{PROXY}:{port}"))) == 11 && socket.echoes());
}

#[test]
fn a_frozen_process_is_replaced_while_a_key_does_not_come() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    rig.flags = vec![format!("--metadata-servers={}", silent.local_addr().unwrap())];
    rig.serve();
    let identities = vec![SecretRef { id: PORT.uuid(), content: Content::Identity }];
    rig.pool().tls = Some(Tls { identities, ..Tls::default() });
    rig.edit();
    let (_request, frozen) = (silent.accept().unwrap(), rig.pids());
    rig.signal(Signal::STOP);
    wait("a new process", || rig.pids().iter().any(|it| !frozen.contains(it)).then_some(()));
}

#[test]
fn the_most_threads_serve_in_the_least_memory() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.flags = vec!["--proxy-memory-mib=128".into(), "--proxy-threads=64".into()];
    rig.serve();
    let mut sockets = [(); 100].map(|()| Client::websocket());
    assert!(sockets.iter_mut().all(Client::echoes));
}
