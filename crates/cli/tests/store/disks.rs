//! Members that come back with their own disk, an old one or an empty one.

use std::time::Duration;

use meshgate_model::Transaction;
use rustix::process::Signal;
use tokio::task::JoinSet;

use crate::members::{Members, eventually};
use crate::writer::Writer;

const REJOINED: &str = "comes back as a learner";
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// Only A and B hold the last writes. Then A is down, C is back, and B has forgotten them.
/// Bare etcd elects B or C here, and the writes are gone.
async fn forgetful_member_meets_a_laggard(forget: impl Fn(&Members)) {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    members.copy_disk(B);
    members.kill(C);
    writer.save(3).await;
    members.kill_all();
    forget(&members);
    members.clear_log(B);
    members.start(B);
    members.start(C);
    members.says(B, "waiting for m0 to start").await;
    assert!(writer.store.revision().await.is_err());
    assert!(!members.log(B).contains("starting etcd"));

    members.start_all().await;
    writer.save(1).await;
    writer.check().await;
    assert!(members.log(B).contains(REJOINED));
    // The new B must be a whole member: it alone with C is a majority that has everything.
    members.kill(A);
    writer.save(1).await;
    writer.check().await;
}

#[tokio::test]
async fn a_copy_from_the_same_run_erases_nothing() {
    forgetful_member_meets_a_laggard(|members| members.put_copy_back(B)).await;
}

#[tokio::test]
async fn an_empty_disk_erases_nothing() {
    forgetful_member_meets_a_laggard(|members| members.wipe(B)).await;
}

#[tokio::test]
async fn a_plain_restart_waits_for_nobody() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    members.kill_all();
    members.start(B);
    members.start(C);
    writer.save(1).await;
    writer.check().await;
}

#[tokio::test]
async fn after_a_power_loss_the_best_log_wins_over_an_old_disk_and_a_laggard() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    members.copy_disk(B);
    writer.save(3).await;
    members.kill(C);
    writer.save(3).await;
    members.kill_all();
    members.put_copy_back(B);
    for member in [A, B, C] {
        members.lose_guard(member);
        members.clear_log(member);
    }
    members.start(B);
    members.start(C);
    members.says(C, "waiting for m0 to start").await;
    assert!(writer.store.revision().await.is_err());
    members.start_all().await;
    writer.check().await;
}

#[tokio::test]
async fn two_of_five_are_replaced_at_once_while_writes_go_on() {
    let mut members = Members::started(5).await;
    let mut writer = Writer::new(&members).await;
    members.copy_disk(B);
    writer.save(3).await;
    members.kill(A);
    members.kill(B);
    members.wipe(A);
    members.put_copy_back(B);
    members.start(A);
    members.start(B);
    writer.save(50).await;
    members.serving(&[0, 1, 2, 3, 4]).await;
    members.kill(3);
    members.kill(4);
    writer.save(1).await;
    writer.check().await;
}

#[tokio::test]
async fn an_operator_can_vouch_when_a_member_is_gone_for_good() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    members.kill_all();
    members.lose_guard(B);
    members.clear_log(B);
    members.start(B);
    members.start(C);
    members.says(B, &format!("meshgate force-start --member {}", members.address(B))).await;
    assert!(members.vouch(B, &[]).await.status.success());
    writer.save(1).await;
    writer.check().await;
}

#[tokio::test]
async fn force_start_waits_for_a_supervisor_that_is_slow() {
    let mut members = Members::started(3).await;
    members.kill_all();
    members.lose_guard(B);
    members.clear_log(B);
    members.start(B);
    members.says(B, "meshgate force-start").await;
    members.signal_supervisor(B, Signal::STOP);
    let resume = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        members.signal_supervisor(B, Signal::CONT);
    };
    let (vouched, ()) = tokio::join!(members.vouch(B, &[]), resume);
    assert!(vouched.status.success(), "{vouched:?}");
}

#[tokio::test]
async fn two_wiped_members_found_no_new_cluster_and_the_last_disk_can_rebuild_it() {
    let mut members = Members::new(3);
    // The last write is then only in the log, where etcd notes its commit with the next one.
    members.env = vec![("ETCD_BACKEND_BATCH_INTERVAL", "1h")];
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    let last = members.leader().await;
    members.kill_all();
    let wiped = [(last + 1) % 3, (last + 2) % 3];
    wiped.iter().for_each(|&member| members.wipe(member));
    [A, B, C].into_iter().for_each(|member| members.start(member));
    members.says(wiped[0], "--alone").await;
    assert!(writer.store.revision().await.is_err());
    assert!(!members.vouch(wiped[0], &["--alone"]).await.status.success());
    assert!(members.vouch(last, &["--alone"]).await.status.success());
    members.serving(&[A, B, C]).await;
    writer.check().await;
}

#[tokio::test]
async fn a_member_whose_database_is_ruined_is_replaced() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    members.kill(B);
    members.clear_log(B);
    std::fs::write(members.path("data-1/etcd/member/snap/db"), [0xff; 1 << 16]).unwrap();
    members.start_all().await;
    eventually("B is replaced", async || members.log(B).contains(REJOINED)).await;
    writer.check().await;
}

#[tokio::test]
async fn a_replacement_that_needs_a_snapshot_joins_an_idle_store() {
    let mut members = Members::new(3);
    members.env = vec![("ETCD_SNAPSHOT_COUNT", "500"), ("ETCD_SNAPSHOT_CATCHUP_ENTRIES", "10")];
    members.start_all().await;
    let store = Writer::new(&members).await.store;
    // etcd gives up when it thinks itself over 5,000 entries behind.
    let writers = (0..64).map(|_| {
        let store = store.clone();
        async move {
            for _ in 0..100 {
                store.commit(&Transaction::default()).await;
            }
        }
    });
    writers.collect::<JoinSet<_>>().join_all().await;
    members.kill(B);
    members.wipe(B);
    members.start_all().await;
}
