//! `meshgate run`. `make test-image` runs every role with it, and `make test-packages` does under systemd.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::cloud::{Running, eventually};
use crate::machines::{Machine, has_own_network};

fn with_settings(text: &str) -> Machine {
    let machine = Machine::new();
    let example = include_str!("../../../../deploy/meshgate.env");
    fs::write(machine.path("meshgate.env"), format!("{example}{text}\n")).unwrap();
    machine
}

fn edit(machine: &Machine, line: &str) {
    let text = format!("{}\n{line}\n", machine.read("meshgate.env"));
    fs::write(machine.path("draft"), text).unwrap();
    fs::rename(machine.path("draft"), machine.path("meshgate.env")).unwrap();
}

/// A copy of `meshgate` that any user can run, whose agent is a shell script.
fn with_agent(machine: &Machine, script: &str, role: &str) -> Command {
    fs::set_permissions(machine.path(""), Permissions::from_mode(0o755)).unwrap();
    fs::create_dir_all(machine.path("host/credentials")).unwrap();
    fs::create_dir_all(machine.path("gateway/credentials")).unwrap();
    fs::write(machine.path("script"), format!("#!/bin/sh\n{script}\n")).unwrap();
    // Another thread's fork could hold a file open that this process had written, and it would not run.
    for (from, to) in [(env!("CARGO_BIN_EXE_meshgate"), "meshgate"), ("script", "meshgate-agent")] {
        let mut install = Command::new("install");
        assert!(install.current_dir(machine.path("")).args([from, to]).status().unwrap().success());
    }
    let mut command = Command::new(machine.path("meshgate"));
    command.current_dir(machine.path("")).args(machine.role(role, "").get_args());
    command
}

fn end_of(mut role: Running) -> Option<i32> {
    eventually("the role ends", || role.0.try_wait().unwrap().is_some());
    role.0.wait().unwrap().code()
}

#[test]
fn the_operators_flags_replace_single_ones_and_add_to_lists() {
    let flags = "--protect 192.0.2.0/24 --metrics-listen=[::1]:1 --apply-log 'a b'";
    let machine = with_settings(&format!("TUNNEL_PORT=6181\nGATEWAY_FLAGS=\"{flags}\""));
    let line =
        machine.run("run gateway --config-dir . --dry-run -- --workers 2").expect(0, &[]).out;
    let line = shlex::split(&line).unwrap().join("|");
    for part in ["|--tunnel=10.0.0.1:6181|", "|--protect=10.0.0.0/16|", "|--protect|192.0.2.0/24|"]
    {
        assert!(line.contains(part), "{line}");
    }
    assert!(line.ends_with("=[::1]:1|--apply-log|a b|--workers|2"), "{line}");
    assert_eq!(line.matches("--metrics-listen").count(), 1);
    assert_eq!(machine.names(), ["meshgate.env"]);
}

#[test]
fn a_role_that_lacks_something_says_what() {
    let run = |machine: &Machine| machine.run("run relay --config-dir . --root .");
    run(&Machine::new()).expect(4, &["meshgate.env is missing", "meshgate join"]);
    run(&with_settings("STORE=")).expect(4, &["needs a line STORE="]);
    run(&with_settings("RELAY_FLAGS=--a 'b")).expect(4, &["a quote in RELAY_FLAGS has no end"]);
    run(&with_settings("")).expect(4, &["relay/credentials", "does this machine have that role?"]);
}

#[test]
fn it_ends_with_the_roles_code_once_the_roles_last_descendant_has() {
    let machine = with_settings("MESSAGE=\"the guard\"");
    let script = "(while [ -d /proc/$$ ]; do sleep 0.1; done; echo $MESSAGE >written) & exit 7";
    let role = Running(with_agent(&machine, script, "announce").spawn().unwrap());
    assert_eq!(end_of(role), Some(7));
    assert_eq!(machine.read("written"), "the guard\n");
}

#[test]
fn an_announcer_that_freezes_is_killed() {
    let machine = with_settings("");
    let role = Running(with_agent(&machine, "kill -STOP $$", "announce").spawn().unwrap());
    assert_eq!(end_of(role), Some(128 + Signal::KILL.as_raw()));
}

#[test]
fn a_host_runs_behind_its_filter_as_its_own_user_and_its_meters_are_saved_when_it_stops() {
    if !has_own_network(&["nft"]) {
        return;
    }
    let machine = with_settings("");
    let script =
        "cd run/meshgate-host; mkdir runtime; echo counts >runtime/meters.table; touch runs/own
        { nft list tables; cat /proc/self/status; } >draft; mv draft seen; exec sleep 600";
    let mut command = with_agent(&machine, script, "host");
    chown(machine.path("host/credentials"), Some(4_242), Some(4_343)).unwrap();
    // As libvirt's hook does, if it comes first after a reboot.
    fs::create_dir_all(machine.path("run/meshgate-host/runs")).unwrap();
    let role = Running(command.spawn().unwrap());
    eventually("it has started", || machine.path("run/meshgate-host/seen").exists());
    assert!(machine.path("run/meshgate-host/runs/own").exists());
    let seen = machine.read("run/meshgate-host/seen");
    let user = ["Uid:\t4242\t4242\t4242", "Gid:\t4343\t4343\t4343", "NoNewPrivs:\t1"];
    for line in ["table inet meshgate", "CapPrm:\t0000000000003000"].iter().chain(&user) {
        assert!(seen.contains(line), "no {line:?} in:\n{seen}");
    }
    kill_process(Pid::from_child(&role.0), Signal::TERM).unwrap();
    assert_eq!(end_of(role), Some(0));
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    let copy = format!("var/lib/meshgate-host/meters-{}.table", boot.trim().replace('-', ""));
    assert_eq!(machine.read(&copy), "counts\n");
}

#[test]
fn a_host_saves_no_meters_in_which_another_agent_counts() {
    if !has_own_network(&["nft"]) {
        return;
    }
    let machine = with_settings("");
    fs::create_dir_all(machine.path("run/meshgate-host/runtime")).unwrap();
    fs::write(machine.path("run/meshgate-host/runtime/meters.table"), "counts").unwrap();
    let other_agent = fs::File::open(machine.path("run/meshgate-host/runtime")).unwrap();
    other_agent.lock().unwrap();
    assert_eq!(end_of(Running(with_agent(&machine, "exit 1", "host").spawn().unwrap())), Some(1));
    assert_eq!(fs::read_dir(machine.path("var/lib/meshgate-host")).unwrap().count(), 0);
}

#[test]
fn a_role_refuses_flags_that_it_would_not_get() {
    for (text, why) in [
        (
            "GATEWAY_FLAGS=\"--workers 2 \\\n# --a \\\n--protect 192.0.2.0/24\"",
            "GATEWAY_FLAGS has a #",
        ),
        ("GATEWAY_FLAGS+=--protect 192.0.2.0/24", "NAME=value"),
        ("gateway_flags=--protect 192.0.2.0/24", "no role reads gateway_flags"),
    ] {
        with_settings(text).run("run gateway --config-dir . --dry-run").expect(4, &[why]);
    }
}

#[test]
fn a_supervisor_of_web_proxies_is_given_control_machines_of_either_ip_version() {
    with_settings("CONTROL=a=fd00::1, b=10.0.0.2")
        .run("run web --config-dir . --dry-run")
        .expect(0, &["--metadata-servers=[fd00::1]:9698,10.0.0.2:9698"]);
}

#[test]
fn the_list_that_an_agent_follows_keeps_the_relays_of_its_flags() {
    if !has_own_network(&["nft"]) {
        return;
    }
    let flags = "--relays 10.0.0.8:1 --workers=2 --relays=10.0.0.9:1";
    let machine = with_settings(&format!("RELAYS=10.0.0.1:1\nHOST_FLAGS={flags}"));
    let role = Running(with_agent(&machine, "true", "host").spawn().unwrap());
    assert_eq!(end_of(role), Some(0));
    assert_eq!(machine.read("run/meshgate-host/relays"), "10.0.0.1:1,10.0.0.8:1,10.0.0.9:1");
}

#[test]
fn a_running_host_takes_up_a_new_relay_and_gives_up_the_old_one() {
    if !has_own_network(&["nft"]) {
        return;
    }
    let (mut first, [mut second, mut host]) =
        (Machine::founder(), [(); 2].map(|()| Machine::new()));
    host.join(&first.token("host-0")).expect(0, &[]);
    host.spawn("host", host.role("host", ""));
    let [old, new] = [&first.address, &second.address].map(|it| format!("{it}:9697"));
    let follows = |founder: &Machine, relay: &str| {
        let status = serde_json::from_str(&founder.run("status --json").out);
        status.is_ok_and(|it: Value| it["hosts"][0]["relay"] == relay)
    };
    eventually("it follows the old relay", || follows(&first, &old));

    edit(&first, &format!("CONTROL=control-0={},control-1={}", first.address, second.address));
    edit(&first, &format!("RELAYS={old},{new}"));
    second.join(&first.token("control-1 --role control --replace")).expect(0, &[]);
    second.start(&["relay"]);
    first.stop("api");
    first.start(&["api"]);
    edit(&host, "RELAYS=nonsense");
    eventually("it refuses nonsense", || host.read("logs/host").contains("keeping the last list"));
    edit(&host, &format!("RELAYS={new}"));
    eventually("it follows the new relay", || follows(&first, &new));
    assert_eq!(host.read("logs/host").matches("started").count(), 1);
}

#[test]
fn prometheus_discovers_each_process_until_its_machine_is_retired() {
    let (founder, [host, gateway]) = (Machine::founder(), [(); 2].map(|()| Machine::new()));
    host.join(&founder.token("host-0")).expect(0, &[]);
    gateway.join(&founder.token("gateway-0 --role gateway")).expect(0, &[]);
    let url = format!("http://{}:9703/targets", founder.address);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let targets = || {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let text = runtime.block_on(async { client.get(&url).send().await?.text().await }).unwrap();
        let groups: Vec<Value> = serde_json::from_str(&text).unwrap_or_default();
        let brief = |it: &Value| json!([it["labels"]["job"], it["targets"]]).to_string();
        let mut all = Vec::from_iter(groups.iter().map(brief));
        all.sort();
        all
    };
    let all = [
        ("gateway", &gateway, 9705),
        ("host", &host, 9704),
        ("proxy", &host, 9706),
        ("relay", &founder, 9702),
        ("store", &founder, 9701),
    ];
    let all = all.map(|(job, it, port)| format!(r#"["meshgate-{job}",["{}:{port}"]]"#, it.address));
    eventually("all are listed", || targets() == all);
    eventually("it is retired", || founder.run("retire gateway-0").code == Some(0));
    eventually("the gateway is gone", || targets() == all[1..]);
}

#[test]
fn prometheus_discovers_the_store_and_the_relays_at_a_server_that_has_never_read_the_store() {
    let (mut founder, runtime) = (Machine::founder(), tokio::runtime::Runtime::new().unwrap());
    ["api", "relay", "store"].into_iter().for_each(|it| founder.stop(it));
    founder.start(&["api"]);
    let get = |path: &str| {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = client.get(format!("http://{}:9703{path}", founder.address));
        runtime.block_on(async { request.send().await?.text().await }).unwrap_or_default()
    };
    eventually("it is without the store", || get("/targets").contains("has not read the fleet"));
    let control = get("/targets/control");
    assert!([":9701", ":9702"].iter().all(|it| control.contains(it)), "{control}");
}

#[test]
fn a_server_with_tls_makes_plain_links_only_for_a_trusted_proxy_whose_front_is_plain() {
    let (mut founder, runtime) = (Machine::founder(), tokio::runtime::Runtime::new().unwrap());
    let url = format!("https://{}:9696/", founder.address);
    let tls = meshgate_pki::client_config_trusting(&founder.path("ca.pem")).unwrap();
    let client = reqwest::Client::builder().no_proxy().use_preconfigured_tls((*tls).clone());
    let client = client.build().unwrap();
    let links_with = |said: &str, scheme: &str| {
        let request = client.get(&url).header("X-Forwarded-Proto", said);
        let text = runtime.block_on(async { request.send().await?.text().await });
        text.is_ok_and(|it| it.contains(&format!("\"{scheme}://")))
    };
    eventually("a stranger is not believed", || links_with("http", "https"));
    edit(&founder, "API_FLAGS=--trusted-proxies 127.0.0.0/8");
    founder.stop("api");
    founder.start(&["api"]);
    eventually("a trusted proxy is", || links_with("http", "http"));
    eventually("a front with TLS keeps it", || links_with("https", "https"));
}
