//! Members that reboot, or are rolled back, while another has failed.

use meshgate_testkit::{children, expect_failure};
use rustix::process::{Signal, kill_process};

use crate::members::{Members, PATIENCE, eventually};
use crate::writer::Writer;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// Kills the members in `dead`, and returns once the others have noticed.
async fn degraded(count: usize, dead: &[usize]) -> (Members, Writer) {
    let mut members = Members::started(count).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    dead.iter().for_each(|&member| members.kill(member));
    writer.save(3).await;
    for survivor in (0..count).filter(|member| !dead.contains(member)) {
        for member in dead {
            members.says(survivor, &format!("m{member} is unreachable")).await;
        }
    }
    (members, writer)
}

/// Checks that a member which was just started waits, and names the command that would end that.
async fn is_held_back(members: &Members, member: usize, writer: &Writer) {
    let advice = format!("meshgate force-start --member {}", members.address(member));
    eventually("the member decides", async || {
        let log = members.log(member);
        assert!(!log.contains("starting etcd"), "it started on a disk that may be old");
        log.contains(&advice)
    })
    .await;
    assert!(writer.store.revision().await.is_err());
    assert!(!members.log(member).contains("starting etcd"));
}

/// To the others this looks just like the rollback in the next test.
#[tokio::test]
async fn a_reboot_beside_a_dead_member_waits_for_it_or_for_an_operator_and_loses_nothing() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    for rebooted in [&[A][..], &[A, B]] {
        rebooted.iter().for_each(|&member| members.power_off(member));
        rebooted.iter().for_each(|&member| members.start(member));
        for &member in rebooted {
            is_held_back(&members, member, &writer).await;
        }
        for &member in rebooted {
            assert!(members.vouch(member, &[]).await.status.success());
        }
        writer.save(2).await;
        writer.check().await;
    }
    members.power_off(B);
    members.start(B);
    is_held_back(&members, B, &writer).await;
    members.start_all().await;
    members.kill(A);
    writer.save(1).await;
    writer.check().await;
}

/// B runs all along, and would have a leader before A could end the epoch.
#[tokio::test]
async fn after_a_forced_start_no_member_serves_the_old_epoch() {
    let (mut members, writer) = degraded(3, &[C]).await;
    members.power_off(A);
    members.start(A);
    is_held_back(&members, A, &writer).await;
    let (fleet, reader) = (members.path("hosts.json"), members.client_of(B).await);
    let host = r#"{"name": "h", "role": "host", "tunnel": "127.0.0.1:6081"}"#;
    std::fs::write(&fleet, format!(r#"{{"hosts": [{host}]}}"#)).unwrap();
    members.clear_log(B);
    assert!(members.force_start(A, &fleet, &[]).await.status.success());
    // So B has shut its public port, and A does not have to be quick.
    assert!(members.log(B).contains("starting etcd"));
    eventually("B has a leader, and its store is closed", async || {
        if let Ok(revision) = reader.revision().await {
            assert!(revision.epoch().0 > 0, "the old epoch was served");
            return true;
        }
        reader.why_closed().is_some()
    })
    .await;
}

/// The last writes are on A, which is gone, on C, and on B before its disk goes back. So most disks are current.
#[tokio::test]
async fn an_old_disk_that_is_forced_does_not_outvote_a_waiting_member_that_has_the_writes() {
    let (mut members, mut writer) = degraded(5, &[3, 4]).await;
    members.copy_disk(B);
    writer.save(3).await;
    [A, B, C].into_iter().for_each(|member| members.power_off(member));
    members.put_copy_back(B);
    [B, C, 3, 4].into_iter().for_each(|member| {
        members.clear_log(member);
        members.start(member);
    });
    is_held_back(&members, B, &writer).await;
    is_held_back(&members, C, &writer).await;
    members.says(3, "starting etcd").await;
    members.says(4, "starting etcd").await;

    let refused = members.vouch(B, &[]).await;
    assert!(String::from_utf8_lossy(&refused.stderr).contains("m2 ("), "{refused:?}");
    assert!(!refused.status.success() && !members.log(B).contains("starting etcd"));
    assert!(members.vouch(C, &[]).await.status.success());
    members.serving(&[B, C, 3, 4]).await;
    writer.save(1).await;
    writer.check().await;
}

#[tokio::test]
async fn one_of_five_that_reboots_while_two_are_dead_waits_for_one_of_them() {
    let (mut members, mut writer) = degraded(5, &[3, 4]).await;
    members.power_off(B);
    members.start(B);
    is_held_back(&members, B, &writer).await;
    members.start(3);
    members.serving(&[A, B, C, 3]).await;
    writer.save(1).await;
    writer.check().await;
}

/// While A is frozen, C comes back and saves writes with B. Then C dies again, and B returns with
/// a disk that agrees with all that A remembers. Only C has those writes.
async fn rollback_to_before_the_dead_member_came_back(roll_back: impl Fn(&Members)) {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.signal(A, Signal::STOP);
    members.copy_disk(B);
    // So that it changes none of its own files, which a snapshot would bring back too.
    members.signal_supervisor(B, Signal::STOP);
    members.start(C);
    writer.save(3).await;
    members.kill(C);
    members.power_off(B);
    roll_back(&members);
    members.signal(A, Signal::CONT);
    members.start(B);
    is_held_back(&members, B, &writer).await;
    members.says(B, "waiting for m2 to start").await;
    members.start_all().await;
    writer.save(1).await;
    writer.check().await;
}

#[tokio::test]
async fn a_copy_from_before_the_dead_member_came_back_does_not_start() {
    rollback_to_before_the_dead_member_came_back(|members| members.put_copy_back(B)).await;
}

#[tokio::test]
async fn a_snapshot_from_before_the_dead_member_came_back_does_not_start() {
    rollback_to_before_the_dead_member_came_back(|members| members.roll_etcd_back(B)).await;
}

#[tokio::test]
async fn a_rollback_to_when_the_supervisor_froze_does_not_start() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.copy_disk(B);
    members.signal_supervisor(B, Signal::STOP);
    writer.save(3).await;
    members.kill_all();
    members.roll_etcd_back(B);
    members.clear_log(B);
    members.start(B);
    members.start(C);
    is_held_back(&members, B, &writer).await;
    members.start_all().await;
    writer.check().await;
}

async fn rollback_under_a_frozen_guard(end_and_roll_back: impl Fn(&Members)) {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    let guard_writer = members.guard_writer(B);
    crate::members::send(guard_writer, Signal::STOP);
    members.copy_disk(B);
    writer.save(3).await;
    members.kill(A);
    end_and_roll_back(&members);
    kill_process(guard_writer, Signal::CONT).unwrap();
    members.kill(B);
    members.clear_log(B);
    members.start(B);
    members.start(C);
    is_held_back(&members, B, &writer).await;
    members.start_all().await;
    writer.check().await;
}

#[tokio::test]
async fn a_rollback_while_the_writer_of_the_guard_is_frozen_does_not_start() {
    rollback_under_a_frozen_guard(|members| {
        members.signal(B, Signal::KILL);
        members.roll_etcd_back_unseen(B);
    })
    .await;
}

#[tokio::test]
async fn a_member_whose_log_alone_was_rolled_back_does_not_start() {
    rollback_under_a_frozen_guard(|members| {
        members.signal(B, Signal::KILL);
        members.roll_log_back_unseen(B);
    })
    .await;
}

#[tokio::test]
async fn a_member_rolled_back_under_a_frozen_etcd_does_not_start() {
    rollback_under_a_frozen_guard(|members| {
        members.signal(B, Signal::STOP);
        members.roll_log_back_unseen(B);
        members.signal(B, Signal::KILL);
    })
    .await;
}

#[tokio::test]
async fn a_member_rolled_back_by_replacing_its_files_does_not_start() {
    rollback_under_a_frozen_guard(|members| {
        members.signal(B, Signal::STOP);
        members.replace_log_and_database(B);
        // The guard's writer finds the new files before it learns that etcd has ended.
        kill_process(members.guard_writer(B), Signal::CONT).unwrap();
        std::thread::sleep(std::time::Duration::from_secs(1));
    })
    .await;
}

#[tokio::test]
async fn a_member_rolled_back_by_a_tool_that_keeps_the_log_open_does_not_start() {
    let open_log = std::cell::Cell::new(None);
    rollback_under_a_frozen_guard(|members| {
        members.signal(B, Signal::KILL);
        let first = "etcd/member/wal/0000000000000000-0000000000000000.wal";
        let [old, new] = ["copy-1", "data-1"].map(|it| members.path(it).join(first));
        let mut log = std::fs::File::options().write(true).open(new).unwrap();
        std::io::copy(&mut std::fs::File::open(old).unwrap(), &mut log).unwrap();
        open_log.set(Some(log));
    })
    .await;
}

/// The guard's writer is not even frozen: all this could happen between two of its looks.
#[tokio::test]
async fn a_member_whose_log_another_process_holds_open_does_not_start_unasked() {
    let (mut members, writer) = degraded(3, &[C]).await;
    let first = "data-1/etcd/member/wal/0000000000000000-0000000000000000.wal";
    let _log = std::fs::File::options().write(true).open(members.path(first)).unwrap();
    members.kill(B);
    members.clear_log(B);
    members.start(B);
    is_held_back(&members, B, &writer).await;
    members.start_all().await;
    writer.check().await;
}

/// etcd opens and closes its log more often when it mends it, or begins a segment.
#[tokio::test]
async fn what_etcd_does_to_its_own_log_is_not_taken_for_a_rollback() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    let restart = async |members: &mut Members| {
        members.kill(B);
        members.clear_log(B);
        members.start(B);
        eventually("B starts", async || {
            assert!(!members.log(B).contains("may be old"));
            members.log(B).contains("serving")
        })
        .await;
    };
    members.tear_log(B).await;
    restart(&mut members).await;
    restart(&mut members).await;
    restart(&mut members).await;
    let folder = members.path("data-1/etcd/member/wal");
    let names = || std::fs::read_dir(&folder).unwrap().flatten().map(|it| it.file_name());
    assert!(names().any(|name| name.to_string_lossy().ends_with(".broken")));
    writer.record_bytes = 4 << 20;
    while !names().any(|name| name.to_string_lossy().starts_with("0000000000000001-")) {
        writer.save(1).await;
    }
    restart(&mut members).await;
}

#[tokio::test]
async fn a_member_that_was_only_paused_restarts_beside_a_dead_one() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    let guard_writer = members.guard_writer(B);
    crate::members::send(guard_writer, Signal::STOP);
    writer.save(3).await;
    kill_process(guard_writer, Signal::CONT).unwrap();
    members.kill(B);
    members.clear_log(B);
    members.start(B);
    eventually("B starts", async || {
        assert!(!members.log(B).contains("may be old"));
        members.log(B).contains("starting etcd")
    })
    .await;
    writer.save(1).await;
    writer.check().await;
}

/// That is how systemd stops a unit, or cleans up after a crash.
#[tokio::test]
async fn a_member_whose_processes_are_all_told_to_end_restarts_beside_a_dead_one() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    kill_process(members.guard_writer(B), Signal::TERM).unwrap();
    members.signal(B, Signal::TERM);
    members.kill(B);
    members.clear_log(B);
    members.start(B);
    eventually("B starts", async || {
        assert!(!members.log(B).contains("may be old"));
        members.log(B).contains("starting etcd")
    })
    .await;
    writer.save(1).await;
    writer.check().await;
}

/// It ends where a kill would hurt most: after it has decided to start etcd, and before that runs.
#[tokio::test]
async fn a_supervisor_that_ends_while_it_starts_etcd_restarts_beside_a_dead_member() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.kill(B);
    let etcd = members.etcd.clone();
    members.before_etcd("rm $0");
    members.start(B);
    members.says(B, "cannot start etcd").await;
    members.kill(B);
    members.clear_log(B);
    members.etcd = etcd;
    members.start(B);
    eventually("B starts", async || {
        assert!(!members.log(B).contains("may be old"));
        members.log(B).contains("starting etcd")
    })
    .await;
    writer.save(1).await;
    writer.check().await;
}

/// Its guard proves only its log, like that of release 0.1.0.
#[tokio::test]
async fn a_supervisor_that_ends_as_probation_begins_restarts_beside_a_dead_member() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.kill(B);
    let guard = members.path("runtime-1/store-m1.guard");
    let text = std::fs::read_to_string(&guard).unwrap();
    std::fs::write(guard, text.replace("database", "unknown")).unwrap();
    let obstacle = members.path("data-1/draft");
    std::fs::create_dir(&obstacle).unwrap();
    members.start(B);
    members.says(B, "cannot write to --dir").await;
    members.kill(B);
    members.clear_log(B);
    std::fs::remove_dir(obstacle).unwrap();
    members.start(B);
    eventually("B starts", async || {
        assert!(!members.log(B).contains("may be old"));
        members.log(B).contains("starting etcd")
    })
    .await;
    writer.save(1).await;
    writer.check().await;
}

/// The one close of the log that the guard's writer expects from etcd is then the copying tool's.
#[tokio::test]
async fn a_rollback_before_etcd_has_opened_its_log_does_not_start() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.copy_disk(B);
    writer.save(3).await;
    members.kill_all();
    let (etcd, held) = (members.etcd.clone(), members.path("is-held"));
    members.before_etcd(&format!("[ $1 = --version ] || exec sleep 600 2>{}", held.display()));
    members.start(B);
    eventually("etcd is about to start, and its log is watched", async || {
        let threads = || format!("/proc/{}/task", members.guard_writer(B).as_raw_pid());
        held.exists() && std::fs::read_dir(threads()).unwrap().count() > 1
    })
    .await;
    members.roll_log_back_unseen(B);
    let databases = ["copy-1", "data-1"].map(|it| members.path(it).join("etcd/member/snap/db"));
    std::fs::copy(&databases[0], &databases[1]).unwrap();
    members.kill(B);
    members.clear_log(B);
    members.etcd = etcd;
    members.start(B);
    members.start(C);
    is_held_back(&members, B, &writer).await;
    members.start_all().await;
    writer.check().await;
}

/// The same, but etcd was only paused, and then opens the old log.
#[tokio::test]
async fn a_rollback_under_an_etcd_that_is_paused_as_it_starts_loses_nothing() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.kill(B);
    members.copy_stopped_disk(B);
    members.start(B);
    writer.save(3).await;
    members.kill_all();
    members.clear_log(B);
    let gate = members.hold_new_etcds();
    members.start(B);
    let guard = members.path("runtime-1/store-m1.guard");
    eventually("etcd is about to start", async || std::fs::read(&guard).unwrap().is_empty()).await;
    members.roll_etcd_back(B);
    drop(gate);
    members.start(C);
    old_log_is_refused(members, writer, "its log went back").await;
}

/// B must wait, from when it has said `since`.
async fn old_log_is_refused(mut members: Members, mut writer: Writer, since: &str) {
    let advice = format!("meshgate force-start --member {}", members.address(B));
    eventually("B finds that its disk may be old", async || {
        assert!(writer.store.revision().await.is_err(), "B and C serve without the saved writes");
        let log = members.log(B);
        log.split_once(since).is_some_and(|(_, later)| later.contains(&advice))
    })
    .await;
    assert!(writer.store.revision().await.is_err());
    members.start_all().await;
    writer.save(1).await;
    writer.check().await;
}

/// By then etcd has been let past the gate once, on the good log, but has not yet opened that.
#[tokio::test]
async fn a_rollback_just_before_etcd_opens_its_log_loses_nothing() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.copy_disk(B);
    writer.save(3).await;
    members.kill_all();
    members.clear_log(B);
    // etcd opens its database just before its log, and waits for this lock.
    let path = members.path("data-1/etcd/member/snap/db").canonicalize().unwrap();
    let database = std::fs::File::open(&path).unwrap();
    database.lock().unwrap();
    members.start(B);
    eventually("etcd waits for its database", async || {
        let mut etcds = members.supervisor_pids().flat_map(|it| children(it.cast_signed()));
        etcds.any(|pid| {
            let mut files = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten();
            files.any(|it| it.and_then(|it| it.path().read_link()).is_ok_and(|it| it == path))
        })
    })
    .await;
    members.roll_etcd_back(B);
    drop(database);
    members.start(C);
    old_log_is_refused(members, writer, "its log went back").await;
}

/// A reader's checksums catch most damage by themselves, so this looks at the member's port.
#[tokio::test]
async fn a_member_takes_no_client_until_its_database_has_been_compared() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.power_off(B);
    // Without A nothing can be compared.
    members.signal(A, Signal::STOP);
    members.env = vec![("ETCD_LOG_LEVEL", "info")];
    members.start(B);
    members.says(B, "meshgate force-start").await;
    assert!(members.vouch(B, &[]).await.status.success());
    // etcd opens its ports before this.
    members.says(B, "started remote peer").await;
    let connected = tokio::net::TcpStream::connect(members.address(B)).await;
    assert!(connected.is_err(), "it takes clients on a database that nothing has checked");
    members.signal(A, Signal::CONT);
    members.serving(&[A, B]).await;
    assert!(members.log(B).contains("another member has the same database"));
    writer.save(1).await;
    writer.check().await;
}

/// Each start of etcd reads its whole database, while the cloud waits.
#[tokio::test]
async fn after_a_power_cut_each_member_starts_etcd_once() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    members.all().for_each(|member| members.power_off(member));
    members.start_all().await;
    writer.check().await;
    for log in members.all().map(|member| members.log(member)) {
        let (_, after) = log.split_once("another member has the same database").unwrap();
        assert!(!after.contains("starting etcd"), "{log}");
    }
}

/// For the only member that runs, whose guard's writer is frozen. Its supervisor then waits for that.
async fn kill_etcd(members: &Members, member: usize) {
    kill_process(members.etcd_pid(member), Signal::KILL).unwrap();
    let has_no_child = |it: u32| children(it.cast_signed()).is_empty();
    eventually("etcd has ended", async || members.supervisor_pids().all(has_no_child)).await;
}

/// etcd ends as soon as its probation has, and the disk goes back before it starts again.
async fn rollback_at_the_end_of_probation(to_guard_writer: Signal) {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.copy_disk(B);
    writer.save(3).await;
    members.power_off(B);
    let held = members.hold_new_etcds();
    members.start(B);
    members.says(B, "meshgate force-start").await;
    assert!(members.vouch(B, &[]).await.status.success());
    members.says(B, "etcd is starting").await;
    let guard_writer = members.guard_writer(B);
    let threads = format!("/proc/{}/task", guard_writer.as_raw_pid());
    eventually("the log is watched", async || std::fs::read_dir(&threads).unwrap().count() > 1)
        .await;
    crate::members::send(guard_writer, Signal::STOP);
    drop(held);
    members.says(B, "another member has the same database").await;
    members.kill(A);
    kill_etcd(&members, B).await;
    members.roll_etcd_back(B);
    kill_process(guard_writer, to_guard_writer).unwrap();
    members.start(C);
    old_log_is_refused(members, writer, "etcd ended").await;
}

#[tokio::test]
async fn a_rollback_at_the_end_of_probation_loses_nothing() {
    rollback_at_the_end_of_probation(Signal::CONT).await;
}

#[tokio::test]
async fn a_rollback_at_the_end_of_probation_without_a_guard_loses_nothing() {
    rollback_at_the_end_of_probation(Signal::KILL).await;
}

/// B's etcd saves writes on probation, and its log goes back, all while its supervisor is frozen. Probation then
/// ends, and the rest of the disk goes back. The guard's writer, frozen until then, is sent `signal`.
async fn rollback_on_probation_under_a_frozen_supervisor(signal: Signal, roll_back: fn(&Members)) {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.power_off(B);
    // Without A probation cannot end.
    members.signal(A, Signal::STOP);
    members.env = vec![("ETCD_LOG_LEVEL", "info")];
    members.start(B);
    members.says(B, "meshgate force-start").await;
    assert!(members.vouch(B, &[]).await.status.success());
    // etcd is past the gate.
    members.says(B, "started remote peer").await;
    let guard_writer = members.guard_writer(B);
    let threads = format!("/proc/{}/task", guard_writer.as_raw_pid());
    eventually("the log is watched", async || std::fs::read_dir(&threads).unwrap().count() > 1)
        .await;
    crate::members::send(guard_writer, Signal::STOP);
    members.copy_disk(B);
    members.signal_supervisor(B, Signal::STOP);
    members.signal(A, Signal::CONT);
    writer.save(3).await;
    members.signal(B, Signal::STOP);
    roll_back(&members);
    members.signal(B, Signal::CONT);
    members.says(B, "another member has the same database").await;
    members.kill(A);
    kill_etcd(&members, B).await;
    let databases = ["copy-1", "data-1"].map(|it| members.path(it).join("etcd/member/snap/db"));
    std::fs::copy(&databases[0], &databases[1]).unwrap();
    kill_process(guard_writer, signal).unwrap();
    members.start(C);
    old_log_is_refused(members, writer, "etcd ended").await;
}

#[tokio::test]
async fn a_rollback_that_only_the_guards_writer_notices_loses_nothing() {
    rollback_on_probation_under_a_frozen_supervisor(Signal::CONT, |it| it.roll_log_back_unseen(B))
        .await;
}

/// That process says nothing, as when it has no inotify instance or never saw a segment.
#[tokio::test]
async fn a_rollback_on_probation_that_no_process_sees_loses_nothing() {
    rollback_on_probation_under_a_frozen_supervisor(Signal::KILL, |it| it.roll_log_back_unseen(B))
        .await;
}

/// The segment that etcd writes has then lost its name.
#[tokio::test]
async fn an_unseen_rollback_that_replaces_the_files_loses_nothing() {
    rollback_on_probation_under_a_frozen_supervisor(Signal::KILL, |members| {
        members.replace_log_and_database(B)
    })
    .await;
}

/// The tool has yet to copy one file, so the guard's writer fails before it looks at who has written the log.
#[tokio::test]
async fn a_rollback_that_is_unfinished_when_probation_ends_loses_nothing() {
    rollback_on_probation_under_a_frozen_supervisor(Signal::CONT, |members| {
        members.roll_log_back_unseen(B);
        std::fs::remove_file(members.path("data-1/etcd/member/owner")).unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_member_whose_guard_has_no_writer_gets_out_of_probation_beside_a_dead_one() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.power_off(B);
    let held = members.hold_new_etcds();
    members.start(B);
    members.says(B, "meshgate force-start").await;
    assert!(members.vouch(B, &[]).await.status.success());
    kill_process(members.guard_writer(B), Signal::KILL).unwrap();
    drop(held);
    members.serving(&[A, B]).await;
    writer.save(1).await;
    writer.check().await;
}

/// While its log is held open it gets no lease, as on a file system that has none.
#[tokio::test]
async fn a_member_that_can_never_write_a_guard_gets_out_of_probation() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    let first = "data-1/etcd/member/wal/0000000000000000-0000000000000000.wal";
    members.power_off(B);
    let _log = std::fs::File::options().write(true).open(members.path(first)).unwrap();
    members.start(B);
    members.says(B, "meshgate force-start").await;
    assert!(members.vouch(B, &[]).await.status.success());
    members.serving(&[A, B]).await;
    writer.save(1).await;
    writer.check().await;
    kill_process(members.etcd_pid(B), Signal::KILL).unwrap();
    members.says(B, "no rollback guard").await;
}

/// etcd deletes old segments, so in time the record that the gate looks for is gone from a good disk.
#[tokio::test]
async fn reading_the_gate_of_a_member_that_serves_does_not_end_it() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.kill(B);
    members.clear_log(B);
    members.start(B);
    members.says(B, "m2 is unreachable").await;
    let segment = members.path("data-1/etcd/member/wal/0000000000000000-0000000000000000.wal");
    std::fs::remove_file(segment).unwrap();
    let mut cat = tokio::process::Command::new("cat");
    let read = cat.arg(members.path("runtime-1/store-m1.gate")).kill_on_drop(true).output();
    let read = tokio::time::timeout(PATIENCE, read).await.expect("the gate gives no answer");
    assert_eq!(read.unwrap().stdout, std::fs::read(members.path("credentials/ca.pem")).unwrap());
    writer.save(1).await;
    assert!(!members.log(B).contains("ending etcd"));
}

/// B's disk and all that its machine remembered go back together, as with a snapshot of a running
/// virtual machine. To B and C that is the same as if B had been paused.
#[tokio::test]
async fn a_machine_that_is_rolled_back_with_its_memory_loses_nothing() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.kill_all();
    members.put_away(B);
    // The life that will be undone: B goes on from a copy, with the same identity.
    let (original, copy) = (members.path("away-data-1"), members.path("data-1"));
    crate::members::copy(original, copy);
    members.start(A);
    members.start(B);
    members.says(B, "force-start").await;
    assert!(members.vouch(B, &[]).await.status.success());
    writer.save(3).await;
    members.kill_all();
    members.bring_back(B);
    members.start(B);
    members.start(C);
    members.serving(&[B, C]).await;
    let held = writer.held().await;
    expect_failure("store-member-rolled-back-with-its-memory", || {
        assert_eq!(held.len() as u64, writer.saved)
    });
}

#[tokio::test]
async fn a_rebooted_member_keeps_its_vote_so_that_another_may_die_while_it_catches_up() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    members.power_off(A);
    writer.save(3).await;
    let gate = members.hold_new_etcds();
    members.start(A);
    members.says(A, "starting etcd").await;
    members.kill(B);
    drop(gate);
    writer.save(1).await;
    members.serving(&[A, C]).await;
    writer.check().await;
}

#[tokio::test]
async fn a_leader_that_hangs_does_not_hold_up_a_reboot() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    let hung = members.leader().await;
    members.signal(hung, Signal::STOP);
    members.signal_supervisor(hung, Signal::CONT);
    writer.save(3).await;
    members.power_off((hung + 1) % 3);
    members.start((hung + 1) % 3);
    writer.save(1).await;
    members.serving(&[A, B, C]).await;
    writer.check().await;
}
