//! Which run is behind a real device, with the steps of the agent in a fixed order.

mod rings;

use std::{
    fs::File,
    io::Write,
    os::fd::AsFd,
    process::{self, Child, Command},
};

use clap::Parser;
use meshgate_datapath::Guest;
use meshgate_model::{Id, Run, Start, TenantId};
use meshgate_sys::{
    Frames,
    tun::{self, Kind},
    udp::Inbox,
};
use meshgate_testkit::skip;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::*;
use crate::{
    net::Buffers,
    runs::{Name, Origin, Process, Report, ReportedDevice},
};

pub fn ip(words: &str) -> bool {
    Command::new("ip").args(words.split(' ')).output().is_ok_and(|it| it.status.success())
}

/// Moves this thread into a namespace that ends with it.
pub fn enter_namespace(case: &str) -> bool {
    let name = format!("meshgate-{}-{case}", process::id());
    let has_entered = ip(&format!("netns add {name}"));
    if has_entered {
        let file = File::open(format!("/run/netns/{name}")).unwrap();
        assert!(ip(&format!("netns delete {name}")));
        move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
    }
    // A container may allow namespaces and still refuse devices.
    let can_run = has_entered && ip("tuntap add probe mode tap");
    if !can_run {
        skip("root, network namespaces and /dev/net/tun");
    }
    can_run
}

struct Site {
    taps: Taps,
    /// The name of the one port's device.
    name: String,
    now: Duration,
    poll: mio::Poll,
    runs: tempfile::TempDir,
    disk: tempfile::TempDir,
}

/// A process that holds the TAP, as QEMU does.
struct Hypervisor(Child, File);

impl Drop for Hypervisor {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

impl Hypervisor {
    /// A virtio header and a broadcast.
    fn send_frame(&self) {
        (&self.1)
            .write_all(&[&[0; 10][..], &[0xff; 6], &[2; 6], &[8, 6], &[0; 46]].concat())
            .unwrap();
    }
}

fn start_agent(
    runs: &tempfile::TempDir,
    disk: &tempfile::TempDir,
    poll: &mio::Poll,
) -> (Taps, String) {
    let flags = "agent --name a --dir d --runtime-dir r --credentials c \
        --tunnel 10.0.0.1:1 --relays 10.0.0.2:1 --role host --taps=link";
    let (runs, disk) = (runs.path().to_str().unwrap(), disk.path().to_str().unwrap());
    let args =
        Args::parse_from(flags.split_whitespace().chain(["--runs", runs, "--config-dir", disk]));
    let mut taps = Taps::open(&args, TapSide::Link, std::slice::from_ref(poll.registry())).unwrap();
    let port = ObjectRef { tenant: TenantId::of_project("a"), id: Id(1) };
    taps.set_present(port, true, Duration::ZERO);
    (taps, port.tap_name())
}

impl Site {
    /// The device is of this kind, and outlives its hypervisors.
    fn new(case: &str, kind: &str) -> Option<Self> {
        enter_namespace(case).then(|| {
            let (runs, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
            let disk = tempfile::tempdir().unwrap();
            let (taps, name) = start_agent(&runs, &disk, &poll);
            assert!(ip(&kind.replace("NAME", &name)) && ip(&format!("link set {name} up")));
            Self { taps, name, now: Duration::ZERO, poll, runs, disk }
        })
    }

    fn with_tap(case: &str) -> Option<Self> {
        Self::new(case, "tuntap add NAME mode tap")
    }

    fn restart(&mut self) {
        self.taps = start_agent(&self.runs, &self.disk, &self.poll).0;
    }

    fn start_hypervisor(&self) -> Hypervisor {
        let process = Command::new("sleep").arg("600").spawn().unwrap();
        // A program that another test is starting has a copy of the last file until its `exec`.
        let mut files = std::iter::repeat_with(|| tun::attach(&self.name, Kind::Tap));
        Hypervisor(process, files.find_map(Result::ok).unwrap())
    }

    fn report(&self, hypervisor: &Hypervisor, start: Origin) -> Run {
        let devices = vec![ReportedDevice {
            name: self.name.clone(),
            ifindex: None,
            taken: false,
            opened_as: None,
        }];
        let process = Process::with_pid(hypervisor.0.id()).unwrap();
        let report = Report {
            run: Name::first("a"),
            start,
            process,
            devices,
            server: None,
            has_flavor_limits: false,
        };
        report.submit(self.runs.path()).unwrap();
        Run { name: report.run.for_datapath(), start: report.start.for_datapath() }
    }

    fn changes(&mut self) -> Vec<GuestChange> {
        let changes = self.taps.guest_changes(|_| None);
        self.taps.confirm_guest_changes();
        changes.into_iter().map(|(_, change)| change).collect()
    }

    /// Lets the agent work until it attaches a guest. Also gives the changes before that.
    fn next_guest(&mut self) -> (Vec<GuestChange>, Guest) {
        let mut changes = Vec::new();
        for _ in 0..60_000 {
            self.now += Duration::from_millis(1);
            self.taps.on_link_event(self.now);
            self.taps.on_timer(self.now);
            changes.extend(self.changes());
            if let Some(&GuestChange::Attached(guest)) = changes.last() {
                return (changes[..changes.len() - 1].to_vec(), guest);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        panic!("no guest has come after {changes:?}")
    }

    /// How many frames the first device gives.
    fn read(&mut self) -> io::Result<usize> {
        let mut buffers = Buffers { inbox: &mut Inbox::default(), frames: &mut Frames::default() };
        let read = self.taps.readable(0).unwrap().read(&mut buffers, &mut 0);
        let frames = buffers.drain().count();
        assert!(read.is_ok() || frames == 0);
        read.map(|_| frames)
    }
}

#[test]
fn a_hypervisors_guest_has_no_run_until_its_report_which_is_read_before_its_frame() {
    let Some(mut site) = Site::with_tap("first") else { return };
    let qemu = site.start_hypervisor();
    let (_, unnamed) = site.next_guest();
    assert_eq!(unnamed.run, None);

    let run = Some(site.report(&qemu, Origin::From(Name::first("b"))));
    qemu.send_frame();
    assert_eq!(site.read().unwrap(), 1);
    assert_eq!(site.changes(), [GuestChange::Attached(Guest { run, ..unnamed })]);
}

#[test]
fn an_agent_that_was_paused_reads_no_frame_of_the_next_process_as_the_last_runs() {
    let Some(mut site) = Site::with_tap("paused") else { return };
    let first = site.start_hypervisor();
    let run = site.report(&first, Origin::Booted);
    let (_, before) = site.next_guest();
    assert_eq!(before.run, Some(run));

    drop(first);
    let second = site.start_hypervisor();
    second.send_frame();
    assert!(site.read().is_err());
    let (changes, after) = site.next_guest();
    assert_eq!((changes, after.run), (vec![GuestChange::Detached], None), "the hook is lost");
    assert_ne!(after.device, before.device);
}

#[test]
fn a_tap_that_is_closed_without_a_report_leads_to_another_guest() {
    let Some(mut site) = Site::with_tap("closed") else { return };
    let qemu = site.start_hypervisor();
    let (_, before) = site.next_guest();
    drop(qemu);
    let (changes, after) = site.next_guest();
    assert_eq!(changes, [GuestChange::Detached]);
    assert_ne!(after.device, before.device);
}

#[test]
fn old_news_of_a_lost_carrier_ends_no_run() {
    let Some(mut site) = Site::with_tap("news") else { return };
    let _qemu = site.start_hypervisor();
    site.next_guest();
    let ifindex = tun::index(&site.name).unwrap();
    for carrier in [true, false, true] {
        site.taps.take_event(LinkEvent::Changed(Link { ifindex, carrier }), |_| true);
    }
    let answer = site.taps.finder.wait_for_answer().unwrap();
    assert!(matches!(answer, Answer::Identified(..)));
    site.taps.take_answer(answer, site.now);
    assert_eq!(site.changes(), []);
}

#[test]
fn runs_that_came_and_went_while_the_agent_was_down_are_told_in_order() {
    let Some(mut site) = Site::with_tap("past") else { return };
    let past = [0, 1].map(|_| {
        // A process's start is known to 10 ms.
        std::thread::sleep(Duration::from_millis(20));
        GuestChange::Past(site.report(&site.start_hypervisor(), Origin::From(Name::first("b"))))
    });
    let qemu = site.start_hypervisor();
    let run = site.report(&qemu, Origin::Booted);
    site.restart();
    let (changes, guest) = site.next_guest();
    assert_eq!((changes, guest.run), (past.to_vec(), Some(run)));
}

#[test]
fn a_namespace_starts_once_without_a_report() {
    let Some(mut site) = Site::new("veth", "link add NAME type veth peer eth0") else { return };
    let run = site.next_guest().1.run.unwrap();
    assert_eq!(run.start, Start::Unreported);
    site.restart();
    assert_eq!(site.next_guest().1.run, Some(Run { start: Start::Unknown, ..run }));
}

impl Site {
    /// Its port is imported, and Neutron has the bridge `old`.
    fn imported(case: &str, is_bridged: bool) -> Option<(Self, ObjectRef)> {
        let (mut site, id) = (Self::with_tap(case)?, uuid::Uuid::from_u128(7));
        let port = ObjectRef { tenant: TenantId::of_project("a"), id: Id(1) };
        site.taps.set_imported(port, id, false, site.now);
        site.name = site.taps.names.of(port);
        let master = if is_bridged { "master old" } else { "nomaster" };
        assert!(
            ip("link add old up type bridge") && ip(&format!("tuntap add {} mode tap", site.name))
        );
        assert!(ip(&format!("link set {} up {master}", site.name)));
        site.taps.on_timer(site.now);
        Some((site, port))
    }

    fn work_until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        for _ in 0..20_000 {
            self.now += Duration::from_millis(1);
            self.taps.on_link_event(self.now);
            self.taps.on_timer(self.now);
            if holds(self) {
                return;
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        panic!("it never came to pass that {what}");
    }

    /// Whether the runs and the disk have a note of its switch-over.
    fn notes(&self) -> [bool; 2] {
        [&self.runs, &self.disk]
            .map(|it| it.path().join(format!("{}.switched", self.name)).exists())
    }

    fn is_bridged(&self) -> bool {
        crate::net::routes::Kernel::open().unwrap().link_named(&self.name).unwrap().is_bridged
    }
}

#[test]
fn a_switched_device_is_taken_out_of_its_old_bridge_again() {
    let Some((mut site, port)) = Site::imported("switched", true) else { return };
    assert!(site.taps.state(port).is_none() && ip(&format!("link set {} nomaster", site.name)));
    site.work_until("it is attached", |it| it.taps.state(port).is_some());
    let (kernel, ifindex) =
        (crate::net::routes::Kernel::open().unwrap(), tun::index(&site.name).unwrap());
    site.work_until("it has its filter", |_| filter::is_on(&kernel, ifindex));
    for restarts in [false, true] {
        assert!(ip(&format!("link set {} master old", site.name)));
        if restarts {
            let id = site.taps.names.id(port);
            site.restart();
            site.taps.set_imported(port, id, false, site.now);
        }
        site.work_until("it is ours", |it| !it.is_bridged() && it.taps.state(port).is_some());
    }
}

#[test]
fn a_new_device_that_neutrons_switch_takes_late_is_left_to_it() {
    let Some((mut site, port)) = Site::imported("late", false) else { return };
    assert!(ip(&format!("link set {} master old", site.name)));
    site.work_until("it is let go", |it| it.taps.state(port).is_none());
    assert!(site.is_bridged());
}

#[test]
fn a_switched_ports_next_device_is_taken_out_of_the_old_bridge_by_the_agent_or_the_hook() {
    let Some((mut site, port)) = Site::imported("again", true) else { return };
    let (id, name) = (site.taps.names.id(port), site.name.clone());
    let qemu = site.start_hypervisor();
    assert!(ip(&format!("link set {name} nomaster")));
    site.work_until("it is reported", |it| {
        it.taps.state(port).is_some_and(|it| it.is_newly_switched)
    });
    drop(qemu);
    let make_again = || {
        let steps = ["link delete NAME", "tuntap add NAME mode tap", "link set NAME up master old"];
        assert!(steps.iter().all(|it| ip(&it.replace("NAME", &name))));
    };
    make_again();
    keep_switched(&[site.runs.path()], &name).unwrap();
    assert!(!site.is_bridged());

    make_again();
    site.restart();
    site.taps.set_imported(port, id, true, site.now);
    site.work_until("it is ours", |it| !it.is_bridged() && it.taps.state(port).is_some());
    assert!(!site.taps.state(port).unwrap().is_newly_switched);

    site.taps.set_present(port, false, site.now);
    site.work_until("its notes are gone", |it| it.notes() == [false; 2]);
    make_again();
    keep_switched(&[site.runs.path()], &name).unwrap();
    assert!(site.is_bridged(), "its port has gone back to Neutron");
}

#[test]
fn a_device_that_is_in_no_bridge_from_the_start_settles_as_switched_once_its_guest_runs() {
    let Some((mut site, port)) = Site::imported("settled", false) else { return };
    let group = |it: &Site| crate::net::Kernel::open().unwrap().link_named(&it.name).unwrap().group;
    site.work_until("it is attached", |it| it.taps.state(port).is_some());
    site.now += Duration::from_secs(60);
    site.work_until("it is marked", |it| group(it) == 77);
    assert!(!site.taps.state(port).unwrap().is_newly_switched);
    let _qemu = site.start_hypervisor();
    site.work_until("it is reported", |it| {
        it.taps.state(port).is_some_and(|it| it.is_newly_switched)
    });
}

#[test]
fn a_switched_device_is_kept_from_its_old_bridge_after_a_reboot_until_a_config_lacks_its_port() {
    let Some((mut site, port)) = Site::imported("reboot", true) else { return };
    site.taps.set_imported(port, site.taps.names.id(port), true, site.now);
    site.work_until("it is noted", |it| it.notes() == [true; 2] && !it.is_bridged());
    let reboot = |site: &mut Site| {
        site.taps.detach(port);
        site.runs = tempfile::tempdir().unwrap();
        let steps = ["link delete NAME", "tuntap add NAME mode tap", "link set NAME up master old"];
        assert!(steps.iter().all(|it| ip(&it.replace("NAME", &site.name))));
    };
    reboot(&mut site);
    keep_switched(&[site.runs.path(), site.disk.path()], &site.name).unwrap();
    assert!(!site.is_bridged(), "the hook came before the agent");

    reboot(&mut site);
    site.restart();
    site.work_until("an agent without a config has taken it", |it| !it.is_bridged());
    assert_eq!(site.notes(), [true; 2]);
    site.taps.on_confirmed_config();
    site.work_until("its notes are gone", |it| it.notes() == [false; 2]);
}

#[test]
fn no_change_of_an_imported_devices_guard_takes_its_ingress_filter_away() {
    let Some(site) = Site::with_tap("gapless") else { return };
    let (kernel, ifindex) = (crate::net::Kernel::open().unwrap(), tun::index(&site.name).unwrap());
    let watcher = crate::net::Kernel::open().unwrap();
    filter::Guard::FromGuest.set(&kernel, ifindex).unwrap();
    std::thread::scope(|scope| {
        let changes = scope.spawn(|| {
            for guard in [filter::Guard::BothWays, filter::Guard::FromGuest].repeat(20) {
                guard.set(&kernel, ifindex).unwrap();
            }
        });
        while !changes.is_finished() {
            assert!(filter::is_on(&watcher, ifindex));
        }
    });
}
