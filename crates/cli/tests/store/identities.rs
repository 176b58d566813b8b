//! Disks of another store or another member, and replacements that go wrong.

use std::fs;

use rustix::process::Signal;

use crate::members::{Members, copy, eventually};
use crate::writer::Writer;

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

/// Rebuilds a stopped store from A, and saves one write there.
async fn start_alone(members: &mut Members) -> Writer {
    members.power_off(A);
    members.start(A);
    members.says(A, "force-start").await;
    assert!(members.vouch(A, &["--alone"]).await.status.success());
    let is_over = |name| !members.path("data-0").join(name).exists();
    members.says(A, "serving").await;
    eventually("A settles", async || is_over("forced-alone") && is_over("etcd/member/alone")).await;
    let mut writer = Writer::new(members).await;
    writer.basis = writer.store.snapshot().await.unwrap().revision;
    writer.save(1).await;
    writer
}

/// On that disk A is the only voter, so it would elect itself beside the others' leader.
#[tokio::test]
async fn a_snapshot_from_when_a_member_ran_alone_founds_no_second_store() {
    let mut members = Members::started(3).await;
    [B, C].into_iter().for_each(|member| members.power_off(member));
    let mut writer = start_alone(&mut members).await;
    members.copy_disk(A);
    members.start_all().await;
    members.power_off(A);
    writer.save(3).await;
    members.roll_etcd_back_unseen(A);
    members.start(A);
    members.says(A, "starting etcd").await;
    assert!(members.log(A).contains("starting etcd as a learner"));
    members.serving(&[A, B, C]).await;
    members.kill(B);
    writer.check().await;
}

#[tokio::test]
async fn members_that_were_given_up_do_not_replace_the_one_that_went_on_alone() {
    let mut members = Members::started(3).await;
    members.kill_all();
    let writer = start_alone(&mut members).await;
    members.power_off(A);
    members.start(B);
    members.start(C);
    members.serving(&[B, C]).await;
    members.start(A);
    members.says(A, "starting etcd").await;
    assert!(members.log(A).contains("starting etcd on its disk"));
    members.says(B, "starting etcd as a learner").await;
    members.says(C, "starting etcd as a learner").await;
    members.serving(&[A, B, C]).await;
    writer.check().await;
}

/// A's files were changed by `chmod` while it was off, so they look like a copy.
#[tokio::test]
async fn dropped_members_delete_no_lone_disk_that_looks_like_a_copy() {
    let mut members = Members::started(3).await;
    members.kill_all();
    let writer = start_alone(&mut members).await;
    members.power_off(A);
    let seal = members.path("data-0/seal");
    fs::set_permissions(&seal, fs::metadata(&seal).unwrap().permissions()).unwrap();
    members.start(B);
    members.start(C);
    members.serving(&[B, C]).await;
    members.start(A);
    members.says(A, "this disk has the writes since").await;
    for member in [B, C] {
        members.power_off(member);
        members.wipe(member);
    }
    assert!(members.vouch(A, &["--alone"]).await.status.success());
    members.says(A, "serving").await;
    members.start(B);
    members.start(C);
    members.serving(&[A, B, C]).await;
    writer.check().await;
}

/// It stands for a founder that lost its token, and founded a store that no other member joined.
#[tokio::test]
async fn a_member_that_runs_in_another_cluster_than_the_majority_is_replaced() {
    let mut members = Members::started(3).await;
    members.kill_all();
    members.put_away(A);
    [B, C].into_iter().for_each(|member| members.wipe(member));
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    members.kill(A);
    members.clear_log(A);
    members.bring_back(A);
    members.start(A);
    members.says(A, "starting etcd as a learner").await;
    assert!(members.log(A).contains("starting etcd on its disk"), "it never ran there");
    members.serving(&[A, B, C]).await;
    members.kill(B);
    writer.check().await;
}

/// A runs and lags, so it has the only place that a laggard may have. But it may have no vote.
#[tokio::test]
async fn a_running_learner_that_has_asked_for_its_vote_makes_way_for_voters_that_reboot() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    // Its supervisor is paused before it can ask, and its etcd catches up.
    let gate = members.hold_new_etcds();
    begin_replacing(&mut members, A).await;
    members.says(A, "etcd is starting").await;
    members.signal_supervisor(A, Signal::STOP);
    drop(gate);
    let has_caught_up = async || writer.store.members().await[A].applied_index > 0;
    eventually("A has caught up", has_caught_up).await;
    members.signal(A, Signal::STOP);
    // These are the traces of a request that was lost.
    fs::write(members.path("data-0/promoting"), "").unwrap();
    fs::remove_file(members.path("data-0/learner")).unwrap();

    // On new connections, no more entries wait for A.
    [B, C].into_iter().for_each(|member| members.kill(member));
    [B, C].into_iter().for_each(|member| members.start(member));
    writer.save(3).await;
    let leader = members.leader().await;
    let alone = members.client_of(leader).await;
    eventually("a read", async || alone.revision().await.is_ok()).await;
    members.power_off(B + C - leader);
    // Only the leader's log gets this, so the other voter lags too.
    alone.commit(&writer.next()).await;
    members.power_off(leader);

    members.signal(A, Signal::CONT);
    [B, C].into_iter().for_each(|member| members.start(member));
    members.serving(&[A, B, C]).await;
    assert!(writer.held().await.starts_with(&[1, 2, 3, 4, 5, 6]));
}

/// The operator takes A for lost in its turn. Its term is then no higher than B's.
#[tokio::test]
async fn a_disk_that_went_on_alone_is_kept_when_another_has_done_so_since() {
    let mut members = Members::started(3).await;
    members.kill_all();
    start_alone(&mut members).await;
    [A, B].into_iter().for_each(|member| members.power_off(member));
    members.start(B);
    members.says(B, "force-start").await;
    assert!(members.vouch(B, &["--alone"]).await.status.success());
    members.says(B, "serving").await;
    members.start(A);
    members.says(A, "starting etcd as a learner").await;
    assert!(members.log(A).contains("etcd.set-aside"), "the only copy of its writes is gone");
}

async fn is_outvoted(members: &Members) {
    let output = members.vouch(A, &["--alone"]).await;
    assert!(!output.status.success(), "an order that was dropped passes for obeyed");
    assert!(String::from_utf8_lossy(&output.stderr).contains("have a majority"), "{output:?}");
}

/// The operator's word comes while the others serve, and must not be kept for their next outage.
#[tokio::test]
async fn a_forced_start_that_meets_a_majority_is_not_obeyed_later() {
    let mut members = Members::started(3).await;
    members.kill_all();
    start_alone(&mut members).await;
    members.power_off(A);
    let seal = members.path("data-0/seal");
    fs::set_permissions(&seal, fs::metadata(&seal).unwrap().permissions()).unwrap();
    members.start(B);
    members.start(C);
    members.serving(&[B, C]).await;
    members.start(A);
    members.says(A, "cannot rejoin").await;
    is_outvoted(&members).await;
    members.says(A, "is not obeyed").await;
    members.kill(B);
    eventually("A has decided", async || {
        assert!(!members.log(A).contains("as the only member"));
        members.log(A).rsplit("an operator forced").next().unwrap().contains("waiting for m1")
    })
    .await;
}

/// A's etcd is slow to start, and the others have come back since the operator looked.
#[tokio::test]
async fn a_member_does_not_go_on_alone_beside_a_majority_that_serves() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    members.kill(A);
    writer.save(3).await;
    let gate = members.hold_new_etcds();
    members.clear_log(A);
    members.start(A);
    members.says(A, "etcd is starting").await;
    is_outvoted(&members).await;
    eventually("A has decided", async || members.log(A).matches("starting etcd").count() > 1).await;
    assert!(!members.log(A).contains("as the only member"));
    drop(gate);
    members.serving(&[A, B, C]).await;
    writer.check().await;
}
