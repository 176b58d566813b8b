use std::process::{self, Command};

use super::*;
use crate::runs::{Name, Origin, Process};

const NIC: Nic<'static> = Nic { name: "tap1", ifindex: 7, id: NonZeroU32::MIN, server: None };

struct Site {
    dir: tempfile::TempDir,
    poll: mio::Poll,
}

impl Site {
    fn new() -> Self {
        Self { dir: tempfile::tempdir().unwrap(), poll: mio::Poll::new().unwrap() }
    }

    fn folder(&self) -> PathBuf {
        self.dir.path().join("runs")
    }

    fn start_agent(&self) -> Reports {
        Reports::open(&self.folder(), "a", self.poll.registry()).unwrap()
    }

    /// A guest with the devices `tap1` and `tap2`.
    fn report(&self, start: Origin, pid: u32) -> Run {
        let device = |name: &str, ifindex| ReportedDevice {
            name: name.into(),
            ifindex,
            taken: false,
            opened_as: None,
        };
        let (run, process) = (Name::first("a"), Process::with_pid(pid).unwrap());
        let devices = vec![device("tap1", Some(7)), device("tap2", None)];
        let report = Report {
            run,
            start,
            process,
            devices,
            server: Some(Uuid::max()),
            has_flavor_limits: false,
        };
        report.submit(&self.folder()).unwrap();
        Run { name: report.run.for_datapath(), start: report.start.for_datapath() }
    }
}

fn take(reports: &mut Reports, nic: Nic<'_>) -> Option<Run> {
    reports.read_new();
    let run = reports.take(nic, None).map(|(run, _)| run);
    reports.mark_taken();
    run
}

fn unknown(run: Run) -> Option<Run> {
    Some(Run { start: Start::Unknown, ..run })
}

#[test]
fn each_device_learns_of_a_boot_once_and_keeps_the_name_through_a_restart() {
    let site = Site::new();
    let mut reports = site.start_agent();
    assert_eq!(take(&mut reports, NIC), None);
    let run = site.report(Origin::Booted, process::id());
    assert_eq!(take(&mut reports, NIC), Some(run));
    assert!(reports.take(NIC, Some(run.name)).is_none());

    let mut reports = site.start_agent();
    assert_eq!(take(&mut reports, NIC), unknown(run));
    assert_eq!(take(&mut reports, Nic { name: "tap2", ..NIC }), Some(run));
}

#[test]
fn a_device_that_is_attached_later_finds_the_run_by_its_server_and_is_no_boot() {
    let site = Site::new();
    let run = site.report(Origin::Booted, process::id());
    let mut reports = site.start_agent();
    for later in [Nic { name: "tap3", ..NIC }, Nic { ifindex: 8, ..NIC }] {
        assert_eq!(take(&mut reports, later), None);
        assert_eq!(take(&mut reports, Nic { server: Some(Uuid::nil()), ..later }), None);
        assert_eq!(take(&mut reports, Nic { server: Some(Uuid::max()), ..later }), unknown(run));
    }
}

#[test]
fn a_later_device_keeps_its_run_through_a_restart_without_config_until_it_is_opened_anew() {
    let site = Site::new();
    let (run, later) = (site.report(Origin::Booted, process::id()), Nic { name: "tap3", ..NIC });
    take(&mut site.start_agent(), Nic { server: Some(Uuid::max()), ..later }).unwrap();
    assert_eq!(take(&mut site.start_agent(), later), unknown(run));
    assert_eq!(take(&mut site.start_agent(), Nic { id: NonZeroU32::MAX, ..later }), None);
}

#[test]
fn the_report_of_a_run_that_has_ended_names_no_device_and_is_kept_until_taken() {
    let site = Site::new();
    let mut qemu = Command::new("sleep").arg("600").spawn().unwrap();
    let run = site.report(Origin::From(Name::first("b")), qemu.id());
    qemu.kill().and_then(|()| qemu.wait()).unwrap();

    for device in ["tap1", "tap2"] {
        let mut reports = site.start_agent();
        reports.tidy();
        assert_eq!(take(&mut reports, Nic { server: Some(Uuid::max()), ..NIC }), None);
        assert_eq!(reports.take_past(device), [run]);
        assert_eq!(reports.take_past("tap1"), []);
        reports.mark_taken();
        reports.tidy();
    }
    assert_eq!(fs::read_dir(site.folder()).unwrap().count(), 0);
}

#[test]
fn a_later_process_with_the_same_pid_is_not_the_run() {
    let process = Process::with_pid(process::id()).unwrap();
    assert!(process.open().unwrap().is_some());
    assert!(Process { start: process.start - 1, ..process }.open().unwrap().is_none());
}

#[test]
fn a_boot_that_cannot_be_marked_as_taken_counts_as_unknown() {
    let site = Site::new();
    let run = site.report(Origin::Booted, process::id());
    let mut reports = site.start_agent();
    fs::remove_dir_all(site.folder()).and_then(|()| fs::write(site.folder(), "")).unwrap();
    assert_eq!(take(&mut reports, NIC), unknown(run));
}

#[test]
fn an_agent_that_is_killed_before_it_has_saved_a_start_leaves_that_to_the_next() {
    let site = Site::new();
    let run = site.report(Origin::From(Name::first("b")), process::id());
    let mut killed = site.start_agent();
    for name in ["tap1", "tap2"] {
        assert_eq!(killed.take(Nic { name, ..NIC }, None).unwrap().0, run);
    }
    std::mem::forget(killed);
    assert_eq!(take(&mut site.start_agent(), NIC), Some(run));
    assert_eq!(take(&mut site.start_agent(), NIC), unknown(run));
}

#[test]
fn reports_are_found_beside_bad_files_and_after_the_folder_was_deleted() {
    let site = Site::new();
    let mut reports = site.start_agent();
    fs::remove_dir(site.folder()).unwrap();
    // The kernel says so only once no child that another test is starting has the folder open.
    let deadline = Instant::now() + Duration::from_secs(60);
    while !reports.read_new() {
        assert!(Instant::now() < deadline);
    }
    fs::write(site.folder().join("bad.json"), "{").unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, site.folder().join("pipe.json"), 0o600.into()).unwrap();
    let run = site.report(Origin::Booted, process::id());
    assert_eq!(take(&mut reports, NIC), Some(run));
}

#[test]
fn another_hosts_report_is_left_alone() {
    let site = Site::new();
    let run = site.report(Origin::Booted, process::id());
    let mut other = Reports::open(&site.folder(), "b", site.poll.registry()).unwrap();
    assert_eq!(take(&mut other, NIC), None);
    assert_eq!(take(&mut site.start_agent(), NIC), Some(run));
}

#[test]
fn a_report_that_a_later_host_asks_for_is_taken_once() {
    let site = Site::new();
    let run = site.report(Origin::From(Name::first("b")), process::id());
    let mut reports = site.start_agent();
    assert_eq!(reports.take_by_id("tap1", run.name.id ^ 1), None);
    assert_eq!(reports.take_by_id("tap3", run.name.id), None);
    assert_eq!(reports.take_by_id("tap1", run.name.id), Some(run));
    assert_eq!(reports.take_by_id("tap1", run.name.id), None);
    reports.mark_taken();
    assert_eq!(take(&mut site.start_agent(), NIC), unknown(run));
}
