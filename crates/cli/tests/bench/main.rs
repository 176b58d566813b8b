//! `meshgate bench` and `meshgate merge`, on a tiny fleet that is laid over three "machines".
//!
//! A busy machine can make anything late. So a test asserts what does not depend on time, and ensures the rest.

#![allow(clippy::unwrap_used, clippy::panic, reason = "test helpers")]

mod starvation;

use std::{
    path::Path,
    process::{Child, Command, Output, Stdio},
};

use anyhow::{Context, Result, ensure};
use meshgate_launcher::Loopback;
use serde_json::Value;

use self::starvation::unless_starved;

const WORKLOAD: &str = r#"
name = "tiny"
warmup_s = 1
duration_s = 5
fleet = { hosts = 9, hosts_per_rack = 3, gateways = 2 }
tenants = { count = 4, networks = 6, vms = 60, floating_ip_share = 0.2 }
traffic = { connections_per_s = 100, standing_connections = 20 }
churn = { vm_boots_per_s = 1, route_edits_per_s = 1, floating_ip_moves_per_s = 1 }
event = [
    { at_s = 0, kind = "evacuate", vms = 5, over_s = 2 },
    { at_s = 1, kind = "recycle_tenants" },
    { at_s = 2, kind = "kill", target = "hosts", pick = "busiest", for_s = 0.5 },
    { at_s = 3, kind = "pause", target = "store_leader", for_s = 0.2 },
]
"#;

fn start(dir: &Path, line: &str) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate"));
    command.current_dir(dir).args(line.split_whitespace());
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn finish(child: Child) -> (Option<i32>, String) {
    let Output { status, stdout, stderr } = child.wait_with_output().unwrap();
    (status.code(), String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned())
}

fn folder_with_workload() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("tiny.toml"), WORKLOAD).unwrap();
    dir
}

/// A write that ran out of time can make the next one wrong.
fn rejects_nothing(report: &Value) -> Result<()> {
    let rejected = &report["details"]["rejected_writes"];
    ensure!(*rejected == Value::Array(Vec::new()), "{rejected}");
    Ok(())
}

#[test]
fn three_machines_make_one_report() {
    unless_starved(|| {
        let folder = folder_with_workload();
        let dir = folder.path();
        let addresses = [(); 3].map(|()| Loopback::any().unwrap());
        let machines =
            addresses.each_ref().map(|loopback| loopback.address().to_string()).join(",");
        let bench = |machine: usize, more: &str| {
            let line = format!(
                "bench tiny.toml --machines {machines} --machine {machine} --skip-trial {more}"
            );
            start(dir, &line)
        };
        let [last, first] = [bench(2, "--out run/2"), bench(0, "--out run/0")];
        let (code, said) = finish(bench(1, "--out other --set seed=2"));
        assert!(code == Some(4) && said.contains("differ from machine 0's"), "{said}");
        let ended = [first, bench(1, "--out run/1"), last].map(finish);

        let text = std::fs::read(dir.join("run/0/report.json")).context(ended[0].1.clone())?;
        let report: Value = serde_json::from_slice(&text).unwrap();
        let clean = report["violations"].as_object().unwrap().values().all(|count| count == 0);
        let first_try = report["connections"]["first_try_share"].as_f64().unwrap();
        let is_within_limits = report["failures"] == Value::Array(Vec::new());
        let expected =
            match (report["valid"] == true, clean && first_try >= 0.99 && is_within_limits) {
                (false, _) if report["verdict"] == "invalid" => 5,
                (true, true) => 0,
                _ => 1,
            };
        assert!(ended.iter().all(|(code, _)| *code == Some(expected)), "{ended:?}");
        for kind in
            ["leaked", "looped", "duplicated", "lost_writes", "refused_but_applied", "crashed"]
        {
            assert_eq!(report["violations"][kind], 0, "{}", report["details"]["violations"]);
        }
        assert_eq!(report["fleet"]["machines"], 3);
        rejects_nothing(&report)?;
        for figure in [
            "/effect_ms/count",
            "/apply_ms/count",
            "/writes/saved",
            "/connections/completed_per_s",
            "/cost/cpu_us_per_connection",
            "/cost/agent_pss_mib_p50",
            "/breakdown/hardware/sync_ms",
            "/breakdown/groups/0/limit/p50",
        ] {
            ensure!(report.pointer(figure).unwrap().as_f64().unwrap() > 0.0, "{figure}");
        }
        assert_eq!(report["breakdown"]["groups"][0]["time"]["p50"], report["effect_ms"]["p50"]);
        let page = std::fs::read_to_string(dir.join("run/0/time.md")).unwrap();
        for row in ["a write: store", "relays have it: half", "machines finish: 90%", "| relay "] {
            ensure!(page.contains(row), "{row} is not in {page}");
        }

        assert_eq!(finish(start(dir, "merge run --out merged")).0, ended[0].0);
        assert!(std::fs::read(dir.join("merged/report.json")).unwrap() == text);
        let (code, said) = finish(start(dir, "merge run/0 run/2 --out merged"));
        assert!(code == Some(4) && said.contains("machine 1's result is missing"), "{said}");
        Ok(())
    });
}

#[test]
fn machines_behind_switches_carry_every_kind_of_packet_and_the_report_says_so() {
    let may_isolate =
        Command::new("unshare").args(["--net", "test", "-w", "/dev/net/tun"]).status();
    if !may_isolate.is_ok_and(|it| it.success()) {
        return meshgate_testkit::skip("root and /dev/net/tun");
    }
    unless_starved(|| {
        let (dir, addresses) =
            (tempfile::tempdir().unwrap(), [(); 3].map(|()| Loopback::any().unwrap()));
        let (calm, _) = WORKLOAD.split_once("event = [").unwrap();
        std::fs::write(dir.path().join("tiny.toml"), calm).unwrap();
        let machines = addresses.each_ref().map(|loopback| loopback.address().to_string());
        let bench = |machine: usize| {
            let place = format!("--machines {} --machine {machine}", machines.join(","));
            start(
                dir.path(),
                &format!("bench tiny.toml --skip-trial --switch 5000 {place} --out {machine}"),
            )
        };
        let ended = [0, 1, 2].map(bench).map(finish);
        let text = std::fs::read(dir.path().join("0/report.json")).context(ended[0].1.clone())?;
        let report: Value = serde_json::from_slice(&text).unwrap();
        assert!(
            ended[0].1.contains("The switch was on, with a gap of at least 5"),
            "{}",
            ended[0].1
        );
        for kind in ["leaked", "looped", "duplicated", "damaged", "crashed"] {
            assert_eq!(report["violations"][kind], 0, "{}", report["details"]["violations"]);
        }
        let figure = |path: &str| report.pointer(path).unwrap().as_f64().unwrap();
        ensure!(
            figure("/connections/completed_per_s") * figure("/underlay/round_trip_ms/count") > 0.0
        );
        for (nth, address) in machines.iter().enumerate() {
            assert_eq!(report["machines"][nth]["address"], *address);
            let [packets, bundles] = ["packets", "bundles"]
                .map(|it| figure(&format!("/machines/{nth}/switch/{it}_per_s")));
            ensure!(packets > bundles && bundles > 0.0, "{packets} packets in {bundles} bundles");
        }
        Ok(())
    });
}

#[test]
fn hosts_behind_slow_links_shed_nothing() {
    unless_starved(|| {
        let (dir, addresses) =
            (tempfile::tempdir().unwrap(), [(); 3].map(|()| Loopback::any().unwrap()));
        let (calm, _) = WORKLOAD.split_once("event = [").unwrap();
        let event = r#"at_s = 0, kind = "delay", target = "hosts", count = 9, delay_ms = [150, 300], for_s = 5"#;
        std::fs::write(dir.path().join("tiny.toml"), format!("{calm}event = [{{ {event} }}]"))
            .unwrap();
        let machines =
            addresses.each_ref().map(|loopback| loopback.address().to_string()).join(",");
        let bench = |machine: usize| {
            let place = format!("--machines {machines} --machine {machine} --out run/{machine}");
            start(dir.path(), &format!("bench tiny.toml --skip-trial {place}"))
        };
        let ended = [0, 1, 2].map(bench).map(finish);
        let text =
            std::fs::read(dir.path().join("run/0/report.json")).context(ended[0].1.clone())?;
        let report: Value = serde_json::from_slice(&text).unwrap();
        assert!(
            report["connections"]["first_try_share"].as_f64().unwrap() < 0.9,
            "nothing was late"
        );
        ensure!(report["details"]["agent_drops"]["congested"].as_u64().unwrap_or(0) == 0);
        let violations = &report["violations"];
        let failed = ["wrongly_dropped", "broken_connections"].map(|it| violations[it].as_u64());
        ensure!(
            report["valid"] == false || failed == [Some(0); 2],
            "{}",
            report["details"]["violations"]
        );
        Ok(())
    });
}

#[test]
fn a_load_that_the_machines_cannot_carry_is_refused_before_it_starts() {
    let folder = folder_with_workload();
    let addresses = [(); 2].map(|()| Loopback::any().unwrap());
    let machines = addresses.each_ref().map(|loopback| loopback.address().to_string()).join(",");
    let bench = |machine| {
        start(
            folder.path(),
            &format!(
                "bench tiny.toml --set traffic.connections_per_s=1e8 --machines {machines} --machine {machine} --out run"
            ),
        )
    };
    for (code, said) in [bench(0), bench(1)].map(finish) {
        assert!(code == Some(4) && said.contains("packets per second"), "{said}");
    }
}

#[test]
fn members_make_the_changes_and_meet_their_limits() {
    unless_starved(|| {
        let folder = folder_with_workload();
        let run = |more: &str| {
            let line = format!("bench tiny.toml --set churn.caller=member --out run {more}");
            let (_, said) = finish(start(folder.path(), &line));
            let text =
                std::fs::read(folder.path().join("run/report.json")).context(said.clone())?;
            let report: Value = serde_json::from_slice(&text).unwrap();
            for violation in ["leaked", "wrongly_allowed", "lost_writes", "refused_but_applied"] {
                assert_eq!(report["violations"][violation], 0, "{said}");
            }
            rejects_nothing(&report).map(|()| report)
        };
        let booted = run("")?["probed_effect_ms"]["by_kind"]["boot"].take();
        ensure!(booted["count"] != 0 && booted["p50"].as_f64().unwrap() < 1e12, "{booted}");
        let limited = run("--set churn.vm_boots_per_s=10 --api-flag=--writes-per-second=1")?;
        let unsaved = limited["details"]["unsaved_writes"].to_string();
        ensure!(unsaved.contains("(429 "), "{unsaved}");
        Ok(())
    });
}

#[test]
fn a_bad_workload_gets_one_line_that_names_the_key() {
    let folder = folder_with_workload();
    let (code, said) =
        finish(start(folder.path(), "bench tiny.toml --set fleet.hosts=0 --out run"));
    assert!(code == Some(4) && said.lines().count() == 1 && said.contains("fleet.hosts"), "{said}");
}

#[test]
fn a_dual_stack_run_carries_its_calls_and_gives_no_wrong_answer() {
    unless_starved(|| {
        let folder = folder_with_workload();
        let (_, said) =
            finish(start(folder.path(), "bench tiny.toml --set traffic.ipv6_share=0.9 --out run"));
        let text = std::fs::read(folder.path().join("run/report.json")).context(said.clone())?;
        let report: Value = serde_json::from_slice(&text).unwrap();
        for violation in
            ["leaked", "wrongly_allowed", "mistranslated", "damaged", "duplicated", "lost_writes"]
        {
            assert_eq!(report["violations"][violation], 0, "{said}");
        }
        // A stalled generator can cause these two.
        for violation in ["wrongly_dropped", "wrong_tables"] {
            ensure!(report["violations"][violation] == 0 || report["valid"] == false, "{said}");
        }
        ensure!(report["connections"]["completed_per_s"].as_f64().unwrap() > 50.0, "{said}");
        Ok(())
    });
}
