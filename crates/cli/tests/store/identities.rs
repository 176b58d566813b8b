//! Disks of another store or another member, damaged databases, and replacements that go wrong.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use meshgate_store::{Store, StoreArgs};
use rustix::process::Signal;

use crate::members::{Members, copy, eventually};
use crate::writer::Writer;

const REJOINED: &str = "comes back as a learner";
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

#[tokio::test]
async fn the_disk_of_an_earlier_store_never_wins_and_is_not_deleted() {
    let mut members = Members::started(3).await;
    Writer::new(&members).await.save(20).await;
    // Each start raises the term, so that the earlier store's log is the more advanced.
    for _ in 0..2 {
        members.kill_all();
        members.start_all().await;
    }
    members.kill_all();
    members.copy_stopped_disk(C);
    // The rest of each folder stays, and must not make the new store pass for the old.
    (0..3).for_each(|it| fs::remove_dir_all(members.path(&format!("data-{it}/etcd"))).unwrap());
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    (0..3).for_each(|member| members.power_off(member));
    members.wipe(C);
    members.put_copy_back(C);
    (0..3).for_each(|member| members.start(member));
    writer.check().await;
    members.serving(&[A, B, C]).await;
    let mut names = fs::read_dir(members.path("data-2")).unwrap().flatten();
    assert!(names.any(|it| it.file_name().to_string_lossy().starts_with("etcd.set-aside")));
}

#[tokio::test]
async fn founders_that_were_killed_before_their_first_entry_found_the_store() {
    let mut members = Members::new(3);
    let wal = members.path("data-0/etcd/member/wal");
    fs::create_dir_all(&wal).unwrap();
    fs::write(wal.join("0000000000000000-0000000000000000.wal"), [0; 4096]).unwrap();
    members.start_all().await;
}

#[tokio::test]
async fn a_member_with_a_copy_of_anothers_disk_does_not_start_on_it() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    let owner = members.leader().await;
    let other = (owner + 1) % 3;
    (0..3).for_each(|member| members.power_off(member));
    members.wipe(other);
    copy(members.path(&format!("data-{owner}")), members.path(&format!("data-{other}")));
    (0..3).for_each(|member| members.start(member));
    members.says(other, "starting etcd").await;
    assert!(!members.log(other).contains("starting etcd on its disk"));
    members.serving(&[A, B, C]).await;
    members.kill(owner);
    writer.save(1).await;
    writer.check().await;
}

/// A store with one large record, which each member has written to its database.
async fn with_a_record() -> (Members, Writer) {
    let members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.record_bytes = 500;
    writer.save(1).await;
    let has_it = |member| !places_of_the_record(&database(&members, member)).is_empty();
    eventually("each has the record", async || (0..3).all(has_it)).await;
    (members, writer)
}

fn database(members: &Members, member: usize) -> PathBuf {
    members.path(&format!("data-{member}/etcd/member/snap/db"))
}

fn places_of_the_record(database: &Path) -> Vec<usize> {
    let bytes = fs::read(database).unwrap();
    bytes.windows(500).enumerate().filter(|(_, it)| *it == [1; 500]).map(|(at, _)| at).collect()
}

fn flip_a_byte(members: &Members, member: usize) {
    let path = database(members, member);
    let file = fs::File::options().write(true).open(&path).unwrap();
    for at in places_of_the_record(&path) {
        file.write_all_at(&[2], at as u64 + 250).unwrap();
    }
}

/// The record, as the first answer of B itself has it.
async fn record_from_b(members: &Members) -> Vec<u8> {
    let only_b = StoreArgs { store: vec![members.address(B).to_string()], ..members.args() };
    let (store, mut tenants) = (Store::connect(&only_b).await.unwrap(), Vec::new());
    eventually("B answers", async || store.snapshot().await.map(|it| tenants = it.tenants).is_ok())
        .await;
    tenants[0].records[0].1.clone().unwrap().meta
}

#[tokio::test]
async fn a_database_that_is_damaged_at_a_restart_is_never_read() {
    let (mut members, _) = with_a_record().await;
    members.kill(B);
    flip_a_byte(&members, B);
    members.start(B);
    assert_eq!(record_from_b(&members).await, [1; 500]);
    assert!(members.log(B).contains(REJOINED));
}

#[tokio::test]
async fn a_database_that_is_damaged_in_a_power_failure_is_never_read() {
    let (mut members, mut writer) = with_a_record().await;
    // C lags, so A and B start first, and disagree until it has come.
    members.power_off(C);
    writer.record_bytes = 8;
    writer.save(1).await;
    [A, B].into_iter().for_each(|member| members.power_off(member));
    flip_a_byte(&members, B);
    (0..3).for_each(|member| members.start(member));
    assert_eq!(record_from_b(&members).await, [1; 500]);
    members.serving(&[A, B, C]).await;
    writer.check().await;
}

#[tokio::test]
async fn a_database_that_is_damaged_while_it_serves_is_replaced() {
    let (members, _) = with_a_record().await;
    flip_a_byte(&members, B);
    members.says(B, REJOINED).await;
    assert_eq!(record_from_b(&members).await, [1; 500]);
}

#[tokio::test]
async fn a_leader_whose_database_is_damaged_is_not_believed_before_it_is_found() {
    let (members, mut writer) = with_a_record().await;
    // etcd answers for its latest write from memory.
    writer.record_bytes = 8;
    writer.save(1).await;
    let leader = members.leader().await;
    members.signal_supervisor(leader, Signal::STOP);
    // A new client asks whoever answers first, and the leader from then on.
    let store = members.client().await;
    for _ in 0..20 {
        flip_a_byte(&members, leader);
        let snapshot = store.snapshot().await.unwrap();
        assert_eq!(snapshot.tenants[0].records[0].1.as_ref().unwrap().meta, [1; 500]);
    }
}

/// Leaves `member` with a new identity, and its etcd about to start.
async fn begin_replacing(members: &mut Members, member: usize) {
    members.power_off(member);
    members.wipe(member);
    members.start(member);
    members.says(member, "starting etcd as a learner").await;
}

#[tokio::test]
async fn one_of_five_that_dies_while_it_is_replaced_keeps_no_other_out() {
    let mut members = Members::started(5).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    let gate = members.hold_new_etcds();
    begin_replacing(&mut members, A).await;
    members.kill(A);
    drop(gate);
    begin_replacing(&mut members, B).await;
    members.says(B, "serving").await;
    members.kill(C);
    writer.save(1).await;
    members.start_all().await;
    // All five vote, and nobody else.
    members.kill(3);
    members.kill(4);
    writer.save(1).await;
    writer.check().await;
}

#[tokio::test]
async fn a_learner_that_got_its_old_identity_from_a_stale_member_is_replaced_again() {
    let mut members = Members::started(5).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    members.kill(A);
    let gate = members.hold_new_etcds();
    begin_replacing(&mut members, B).await;
    (C..5).for_each(|member| members.kill(member));
    // Only A, which missed the replacement, is there to be asked.
    members.etcd = meshgate_store::testing::etcd_binary().unwrap();
    members.start(A);
    let mut raft = members.address(A);
    raft.set_port(raft.port() + 1);
    eventually("A listens", async || std::net::TcpStream::connect(raft).is_ok()).await;
    drop(gate);
    eventually("B has a log", async || members.path("data-1/etcd/member/wal").exists()).await;
    members.start_all().await;
    writer.check().await;
}
