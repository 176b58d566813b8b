//! Backup and restore, as a follower and a writer see them.

use std::process::Stdio;
use std::time::UNIX_EPOCH;

use meshgate_model::{
    Change, Epoch, Head, Host, HostRole, Id, Object, Outcome, Record, Snapshot, TenantId,
    Transaction, Version,
};
use meshgate_store::{
    Feed, NewEpochArgs, Store, StoreArgs, new_epoch,
    testing::{drop_history, stored_epochs},
};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncReadExt;
use tokio::sync::mpsc::Receiver;
use tokio::time::timeout;

use crate::members::{Members, PATIENCE, eventually};
use crate::writer::Writer;

async fn next_reset(feed: &mut Receiver<Feed>) -> Snapshot {
    loop {
        if let Feed::Reset(snapshot) = timeout(PATIENCE, feed.recv()).await.unwrap().unwrap() {
            return snapshot;
        }
    }
}

#[tokio::test]
async fn a_restore_over_a_live_store_fences_writers_and_moves_feeds() {
    let members = Members::started(1).await;
    let mut writer = Writer::new(&members).await;
    writer.save(300).await;
    assert!(members.tool(&["backup"]).await.status.success());
    writer.save(5).await;
    let mut feed = writer.store.follow();
    let before = next_reset(&mut feed).await;

    assert!(!members.tool(&["restore", "--epoch=9"]).await.status.success());
    writer.check().await;
    assert!(members.tool(&["restore", "--epoch=9", "--replace"]).await.status.success());
    let after = next_reset(&mut feed).await;
    assert!(after.revision > before.revision);
    assert_eq!(after.tenants[0].head.version, Version::new(Epoch(9), 1));
    assert_eq!(after.tenants[0].records, before.tenants[0].records[..300]);

    writer.saved = 0;
    writer.meets_a_conflict().await;
    (writer.saved, writer.basis) = (1, after.revision);
    writer.save(1).await;
    assert!(!members.tool(&["restore", "--epoch=9", "--replace"]).await.status.success());
}

#[tokio::test]
async fn a_wiped_store_is_not_followed_until_it_is_restored() {
    let mut members = Members::started(1).await;
    let mut writer = Writer::new(&members).await;
    writer.save(5).await;
    assert!(members.tool(&["backup"]).await.status.success());
    let mut feed = writer.store.follow();
    let before = next_reset(&mut feed).await;
    members.kill_all();
    members.wipe(0);
    members.start_all().await;

    (writer.saved, writer.basis) = (0, before.revision);
    writer.meets_a_conflict().await;
    assert!(Writer::new(&members).await.held().await.is_empty());
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let refusal = members.tool(&["restore", "--epoch=1"]).await;
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("--fleet FILE"));
    let restore = ["restore", "--epoch=1", "--fleet", &members.empty_fleet()];
    assert!(members.tool(&restore).await.status.success());
    let after = next_reset(&mut feed).await;
    assert_eq!(after.revision.epoch(), Epoch(1));
    assert_eq!(after.tenants[0].records, before.tenants[0].records);
}

#[tokio::test]
async fn an_interrupted_or_killed_restore_leaves_nothing_behind() {
    let members = Members::started(1).await;
    let mut writer = Writer::new(&members).await;
    writer.save(5).await;
    assert!(members.tool(&["backup"]).await.status.success());
    let store = writer.store.clone();
    for signal in [Signal::INT, Signal::KILL] {
        // It must still be waiting for its minute when the signal comes.
        let second = || UNIX_EPOCH.elapsed().unwrap().as_secs() % 60;
        eventually("early in a minute", async || second() < 45).await;
        let mut restore = members.command(&["restore", "--replace"]);
        let mut restore = restore.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut stdout = restore.stdout.take().unwrap();
        assert_eq!(stdout.read_u8().await.unwrap(), b'W');
        kill_process(Pid::from_raw(restore.id().unwrap().cast_signed()).unwrap(), signal).unwrap();
        assert!(!restore.wait().await.unwrap().success());
        let is_clean = async || stored_epochs(&store).await.unwrap() == [Epoch(0)];
        assert!(signal == Signal::KILL || is_clean().await);
        eventually("the supervisor cleans up", is_clean).await;
        writer.save(1).await;
        writer.check().await;
    }
}

#[tokio::test]
async fn a_forced_start_on_a_disk_that_lagged_begins_an_epoch_that_feeds_follow() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.save(5).await;
    let other_args = StoreArgs { store_prefix: "/other/e/".into(), ..members.args() };
    let other = Store::connect(&other_args).await.unwrap();
    eventually("a write under another prefix", async || {
        other.revision().await.is_ok()
            && matches!(other.commit(&Transaction::default()).await, Outcome::Saved(_))
    })
    .await;
    // Until the first member has certainly heard of all that.
    let alone = StoreArgs { store: vec![members.address(0).to_string()], ..members.args() };
    let alone = Store::connect(&alone).await.unwrap();
    eventually("it has caught up", async || alone.revision().await.is_ok()).await;
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    members.kill(0);
    writer.save(5).await;
    let mut feed = writer.store.follow();
    let before = next_reset(&mut feed).await;
    members.kill_all();
    (1..3).for_each(|member| members.wipe(member));
    members.start(0);
    eventually("it is forced", async || members.vouch(0, &["--alone"]).await.status.success())
        .await;

    let after = next_reset(&mut feed).await;
    assert!(after.revision.epoch() > before.revision.epoch());
    assert_eq!(after.tenants[0].records, before.tenants[0].records[..5]);
    // The fleet file was not for this prefix, so its operator must bring one.
    let is_closed = async || {
        other.revision().await.is_err()
            && other.why_closed().is_some_and(|it| it.contains("--fleet"))
    };
    eventually("the other prefix is closed", is_closed).await;
    let fleet = Some(members.empty_fleet().into());
    new_epoch(NewEpochArgs { retire: false, fleet, epoch: Some(1), store: other_args })
        .await
        .unwrap();
    let is_new = async || other.revision().await.is_ok_and(|it| it.epoch() > Epoch(0));
    eventually("the other prefix has a new epoch too", is_new).await;
}

/// Enrols the fleet's `nth` host, and waits until the leader's supervisor has noted that.
async fn enrol(members: &Members, store: &Store, nth: u16) -> (Id, Option<Record>) {
    let host = Host::new(format!("host-{nth}"), ([127, 0, 0, 1], nth).into(), HostRole::Host);
    let record = Record { object: Some(Object::Host(host)), ..Record::default() };
    let entry = (Id(900 + u64::from(nth)), Some(record));
    let head = Head { version: Version::new(Epoch(0), nth.into()), ..Head::default() };
    let join = Change { tenant: TenantId::FLEET, head, records: vec![entry.clone()] };
    let write = Transaction { changes: vec![join], ..Transaction::default() };
    eventually("a host joins", async || {
        matches!(store.commit(&write).await, Outcome::Saved(_) | Outcome::Conflict)
    })
    .await;
    let has_noted = |member| members.log(member).contains(&format!("agents={nth}"));
    eventually("the leader notes that", async || members.all().any(has_noted)).await;
    entry
}

/// The first member is forced to start, and dies before it has a majority. The others then go on without it.
#[tokio::test]
async fn a_forced_start_that_the_store_has_outlived_retires_nobody() {
    let mut members = Members::started(3).await;
    let writer = Writer::new(&members).await;
    let early = enrol(&members, &writer.store, 1).await;
    members.kill_all();
    members.power_off(0);
    members.start(0);
    eventually("it is forced", async || members.vouch(0, &[]).await.status.success()).await;
    members.power_off(0);
    [1, 2].into_iter().for_each(|member| members.start(member));
    let hosts = vec![early, enrol(&members, &writer.store, 2).await];

    members.start(0);
    eventually("the order is over", async || !members.path("data-0/forced").exists()).await;
    members.serving(&[0]).await;
    let mut held = Snapshot::default();
    eventually("a read", async || writer.store.snapshot().await.map(|it| held = it).is_ok()).await;
    assert_eq!((held.revision.epoch(), &held.tenants[0].records), (Epoch(0), &hosts));
    eventually("it is open", async || {
        writer.store.revision().await.inspect(|it| assert_eq!(it.epoch(), Epoch(0))).is_ok()
    })
    .await;
}

/// The supervisor cannot read its order for a while, which draws out the time until it closes the store.
#[tokio::test]
async fn a_member_that_is_forced_to_start_alone_serves_nobody_in_the_old_epoch() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    let before = writer.store.revision().await.unwrap();
    members.kill_all();
    (1..3).for_each(|member| members.wipe(member));
    let held = members.hold_new_etcds();
    members.clear_log(0);
    members.start(0);
    eventually("it is forced", async || members.vouch(0, &["--alone"]).await.status.success())
        .await;
    let (order, aside) = (members.path("data-0/forced-alone"), members.path("order"));
    std::fs::rename(&order, &aside).unwrap();
    std::os::unix::fs::symlink(".", &order).unwrap();
    drop(held);

    members.says(0, "cannot look after the store's epochs").await;
    for _ in 0..40 {
        let connected = tokio::net::TcpStream::connect(members.address(0)).await;
        assert!(connected.is_err(), "it takes clients before the store is closed");
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert!(!members.log(0).contains("has the same database"), "its probation ends meanwhile");
    std::fs::rename(&aside, &order).unwrap();
    eventually("it serves", async || {
        let revision = writer.store.revision().await;
        revision.inspect(|it| assert!(it.epoch() > before.epoch())).is_ok()
    })
    .await;
}

#[tokio::test]
async fn a_command_whose_reader_has_left_ends_with_its_own_verdict() {
    let members = Members::started(1).await;
    Writer::new(&members).await.save(1).await;
    let restore = ["restore", "--epoch=9", "--replace"];
    for (words, code) in [(&["backup"][..], 0), (&restore[..2], 4), (&restore, 0)] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = members.command(words);
        command.stdout(writer.try_clone().unwrap()).stderr(writer);
        assert_eq!(command.status().await.unwrap().code(), Some(code), "{words:?}");
    }
}

/// It may come to lead, and would then stop the writes of all.
#[tokio::test]
async fn a_restore_waits_for_room_at_a_follower_too() {
    let mut members = Members::new(3);
    members.flags = vec!["--quota-mib=32".into()];
    members.start_all().await;
    let mut writer = Writer { record_bytes: 100_000, ..Writer::new(&members).await };
    writer.save(190).await;
    // A compaction copies most pages, and can take a file over its quota. Only its own supervisor mends that.
    eventually("the history is gone", async || drop_history(&writer.store).await.is_ok()).await;
    writer.record_bytes = 100;
    eventually("no member is full", async || {
        writer.save(3).await;
        let all = writer.store.members().await;
        all.iter().all(|it| it.problem.is_none() && it.size_bytes < 32 << 20)
    })
    .await;
    assert!(members.tool(&["backup"]).await.status.success());
    let late = (members.leader().await + 1) % 3;
    members.says(late, "serving").await;
    members.signal_supervisor(late, Signal::STOP);
    let restore = members.tool(&["restore", "--replace", "--epoch=1"]);
    let go_on = async {
        for member in members.all().filter(|&it| it != late) {
            members.says(member, "raising the quota").await;
        }
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        members.signal_supervisor(late, Signal::CONT);
    };
    let (restored, ()) = tokio::join!(restore, go_on);
    assert!(restored.status.success(), "{}", String::from_utf8_lossy(&restored.stderr));
    writer.check().await;
}

#[tokio::test]
async fn a_store_that_is_over_half_full_begins_a_new_epoch() {
    let mut members = Members::new(3);
    members.flags = vec!["--quota-mib=8".into()];
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    writer.record_bytes = 100_000;
    writer.save(50).await;
    // If the members' restart interrupts it, their supervisors finish it.
    let args = NewEpochArgs { retire: false, fleet: None, epoch: Some(1), store: members.args() };
    eprintln!("{:?}", new_epoch(args).await);
    eventually("a new epoch is open", async || {
        writer.store.revision().await.is_ok_and(|it| it.epoch() > Epoch(0))
    })
    .await;
    writer.check().await;

    // That room is not the API servers' to give away, and a restart does not find the store full.
    eventually("its size is known", async || writer.store.size().is_some()).await;
    assert_eq!(writer.store.size().map(|it| it.quota_bytes).unwrap_or(8 << 20), 8 << 20);
    members.kill_all();
    members.start_all().await;
    writer.record_bytes = 100;
    eventually("a write is saved", async || match writer.store.commit(&writer.next()).await {
        Outcome::Refused(refusal) => {
            assert_ne!(refusal, meshgate_model::Refusal::Full);
            false
        }
        _ => true,
    })
    .await;
}
