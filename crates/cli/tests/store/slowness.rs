//! Members that are alive but slow, while a client writes.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::process::{Child, Command};
use std::sync::mpsc::{self, TryRecvError};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use rustix::process::{Signal, kill_process};

use crate::members::{Members, eventually};
use crate::writer::Writer;

/// Raft's timer and the supervisors' pings must not be what replaces a leader here.
async fn patient_members() -> (Members, Writer) {
    let mut members = Members::new(3);
    members.flags = vec!["--election-timeout-ms=8000".into()];
    members.start_all().await;
    let writer = Writer::new(&members).await;
    (members, writer)
}

/// Each sync of a member's etcd takes 400 ms longer, until it is dropped.
struct SlowDisk(Child);

impl SlowDisk {
    fn is_possible() -> bool {
        let is_root = rustix::process::geteuid().is_root();
        if !is_root {
            meshgate_testkit::skip("root");
        }
        is_root && meshgate_testkit::has_programs(&["strace"])
    }

    fn under(members: &Members, member: usize) -> Self {
        let flags = "-f -qq -o /dev/null -e trace=fsync,fdatasync \
                     -e inject=fsync,fdatasync:delay_enter=400000 -p";
        let mut strace = Command::new("strace");
        strace.args(flags.split_whitespace()).arg(members.etcd_pid(member).to_string());
        Self(meshgate_sys::die_with_parent(&mut strace).spawn().unwrap())
    }
}

impl Drop for SlowDisk {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

/// Writes until another member leads, and then for 5 s, in which the slow one must not lead again.
async fn is_relieved(members: &Members, writer: &mut Writer, slow: usize) {
    eventually("another member leads", async || {
        writer.save(1).await;
        members.leader().await != slow
    })
    .await;
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(5) {
        writer.save(5).await;
        assert_ne!(members.leader().await, slow);
    }
    writer.check().await;
}

#[tokio::test]
async fn a_leader_with_a_slow_disk_hands_over_and_is_the_one_that_is_named() {
    if !SlowDisk::is_possible() {
        return;
    }
    let (members, mut writer) = patient_members().await;
    let slow = members.leader().await;
    let _disk = SlowDisk::under(&members, slow);
    is_relieved(&members, &mut writer, slow).await;
    eventually("only its disk is blamed", async || {
        writer.save(5).await;
        let problems = writer.store.members().await.into_iter().map(|it| it.problem);
        let is_blamed = problems.map(|it| it.is_some_and(|it| it.contains("disk is slow")));
        is_blamed.eq(members.all().map(|it| it == slow))
    })
    .await;
}

#[tokio::test]
async fn a_leader_stays_if_every_disk_is_as_slow() {
    if !SlowDisk::is_possible() {
        return;
    }
    let (members, mut writer) = patient_members().await;
    let _disks = Vec::from_iter(members.all().map(|it| SlowDisk::under(&members, it)));
    writer.save(3).await;
    members.all().for_each(|it| members.clear_log(it));
    writer.save(10).await;
    assert!(members.all().all(|it| !members.log(it).contains("taking over")));
}

#[tokio::test]
async fn a_leader_that_gets_a_tenth_of_the_time_hands_over() {
    let (members, mut writer) = patient_members().await;
    let slow = members.leader().await;
    let (etcd, (_running, ended)) = (members.etcd_pid(slow), mpsc::channel::<()>());
    thread::spawn(move || {
        while ended.try_recv() == Err(TryRecvError::Empty) {
            for (signal, ms) in [(Signal::STOP, 180), (Signal::CONT, 20)] {
                _ = kill_process(etcd, signal);
                sleep(Duration::from_millis(ms));
            }
        }
    });
    is_relieved(&members, &mut writer, slow).await;
}

#[tokio::test]
async fn a_member_serves_although_nobody_reads_its_log_or_its_etcds() {
    let mut members = Members::new(1);
    let path = members.path("log-0");
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let nonblocking = OFlags::NONBLOCK.bits().cast_signed();
    let mut pipe =
        File::options().read(true).write(true).custom_flags(nonblocking).open(&path).unwrap();
    while pipe.write(b"\n").is_ok() {}
    members.env.push(("ETCD_LOG_LEVEL", "debug"));
    members.start(0);
    std::fs::remove_file(path).unwrap();
    members.serving(&[0]).await;
    Writer::new(&members).await.save(500).await;
}
