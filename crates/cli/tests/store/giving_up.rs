//! The store goes on without a member: on the operator's word, or beside an empty replacement.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use meshgate_store::Feed;
use rustix::process::Signal;

use crate::damage::{database, first_segment, places};
use crate::members::{Members, eventually};
use crate::writer::Writer;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const LACKS_WRITES: &str = "holds writes that the remaining members lack";

async fn with_the_word_in_advance(count: usize) -> (Members, Writer) {
    let mut members = Members::new(count);
    members.env.push(("MESHGATE_AUTO_GIVE_UP", "yes"));
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    (members, writer)
}

/// What the command prints if it fails.
fn give_up(members: &Members, gone: usize, at: usize) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate"));
    command.args(["give-up", &format!("m{gone}"), "--member", &members.address(at).to_string()]);
    let output = command.arg("--credentials").arg(members.path("credentials")).output().unwrap();
    String::from_utf8_lossy(&output.stderr).into_owned()
}

/// Keeps a feed going, as a relay does. Returns once that has had every write so far.
async fn follow(writer: &Writer) {
    let mut feed = writer.store.follow();
    while !matches!(feed.recv().await.unwrap(), Feed::Fresh { .. }) {}
    tokio::spawn(async move { while feed.recv().await.is_some() {} });
}

/// Leaves all three off. B lacks the last writes, and so does the copy of A's disk.
async fn only_a_and_c_save(members: &mut Members, writer: &mut Writer, has_witness: bool) {
    members.copy_disk(A);
    members.power_off(B);
    writer.save(10).await;
    if has_witness {
        follow(writer).await;
    }
    [A, C].into_iter().for_each(|it| members.power_off(it));
}

fn kept_copies(members: &Members, member: usize) -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(members.path(&format!("data-{member}"))).unwrap().flatten();
    let copies = entries.filter(|it| it.file_name().to_string_lossy().starts_with("given-up-"));
    copies.map(|it| it.path()).collect()
}

#[tokio::test]
async fn with_the_word_in_advance_writes_return_after_each_power_cut() {
    let (mut members, mut writer) = with_the_word_in_advance(3).await;
    members.power_off(B);
    writer.save(3).await;
    follow(&writer).await;
    for (cut, back) in [(&[A, C][..], &[A, B][..]), (&[A, B], &[B, C]), (&[C], &[A])] {
        cut.iter().for_each(|&it| members.power_off(it));
        back.iter().for_each(|&it| members.start(it));
        writer.save(2).await;
        writer.check().await;
    }
}

#[tokio::test]
async fn with_the_word_in_advance_three_of_five_go_on() {
    let (mut members, mut writer) = with_the_word_in_advance(5).await;
    follow(&writer).await;
    members.all().for_each(|it| members.power_off(it));
    (0..3).for_each(|it| members.start(it));
    writer.save(2).await;
    writer.check().await;
}

#[tokio::test]
async fn a_running_reader_forbids_the_word_and_an_empty_replacement_until_the_disk_is_back() {
    let (mut members, mut writer) = with_the_word_in_advance(3).await;
    // On a busy machine the word in advance could be obeyed before the reader has spoken.
    members.env.clear();
    only_a_and_c_save(&mut members, &mut writer, true).await;
    members.put_copy_back(A);
    [A, B].into_iter().for_each(|it| members.start(it));
    for member in [A, B] {
        members.says(member, LACKS_WRITES).await;
    }
    eventually("the word is refused", async || give_up(&members, C, A).contains(LACKS_WRITES))
        .await;
    let is_told = async || {
        let status = writer.store.members().await;
        status[A].problem.as_ref().is_some_and(|it| it.contains(LACKS_WRITES))
    };
    eventually("the status says so", is_told).await;

    let (volume, unmounted) = (members.path("data-2"), members.path("unmounted"));
    fs::rename(&volume, &unmounted).unwrap();
    members.start(C);
    members.says(C, LACKS_WRITES).await;
    assert!([A, B].iter().all(|&it| !members.log(it).contains("starting etcd")));

    // Nothing of the objection remains once a longer log is there, although A is now the silent one.
    [A, C].into_iter().for_each(|it| members.power_off(it));
    members.wipe(C);
    fs::rename(&unmounted, &volume).unwrap();
    members.start(C);
    members.says(C, "meshgate give-up m0").await;
    eventually("the store goes on", async || {
        give_up(&members, A, B);
        writer.store.revision().await.is_ok()
    })
    .await;
    writer.check().await;
}

#[tokio::test]
async fn a_member_that_was_given_up_keeps_the_writes_that_a_false_word_has_lost() {
    let (mut members, mut writer) = with_the_word_in_advance(3).await;
    only_a_and_c_save(&mut members, &mut writer, false).await;
    members.put_copy_back(A);
    [A, B].into_iter().for_each(|it| members.start(it));
    members.serving(&[A, B]).await;
    members.start_all().await;
    let [copy] = &kept_copies(&members, C)[..] else { panic!("{}", members.log(C)) };

    // The copy is good for a forced start.
    members.all().for_each(|it| members.power_off(it));
    fs::rename(copy, members.path("rescued")).unwrap();
    members.wipe(C);
    fs::rename(members.path("rescued"), members.path("data-2")).unwrap();
    members.start(C);
    eventually("it is forced", async || members.vouch(C, &["--alone"]).await.status.success())
        .await;
    writer.store = members.client().await;
    writer.check().await;
}

#[tokio::test]
async fn what_a_reader_has_seen_before_its_restart_forbids_the_word_even_after_it_has_gone() {
    let (mut members, mut writer) = with_the_word_in_advance(3).await;
    members.env.clear();
    members.copy_disk(A);
    members.power_off(B);
    writer.save(3).await;
    let mut seen = None;
    eventually("a read", async || seen.insert(writer.store.revision().await).is_ok()).await;
    [A, C].into_iter().for_each(|it| members.power_off(it));
    members.put_copy_back(A);
    [A, B].into_iter().for_each(|it| members.start(it));
    let feed = members.client().await.follow_as_witness(seen.unwrap().unwrap());
    members.says(A, LACKS_WRITES).await;
    drop(feed);
    [A, B].into_iter().for_each(|it| members.power_off(it));
    [A, B].into_iter().for_each(|it| members.start(it));
    members.says(A, LACKS_WRITES).await;
}

#[tokio::test]
async fn nobody_is_given_up_beside_a_log_with_a_bad_block() {
    let (mut members, mut writer) = with_the_word_in_advance(3).await;
    members.power_off(B);
    writer.record_bytes = 5_000;
    writer.save(5).await;
    let is_applied = async || !places(&database(&members, A), &[1; 5_000]).is_empty();
    eventually("A's database has one of those", is_applied).await;
    // etcd saves its database in batches, one after the other.
    let next = meshgate_model::Transaction {
        globals: vec![("a later batch".into(), Some(vec![2]))],
        ..Default::default()
    };
    eventually("and a later batch", async || {
        writer.store.commit(&next).await;
        !places(&database(&members, A), b"a later batch").is_empty()
    })
    .await;
    [A, C].into_iter().for_each(|it| members.power_off(it));
    let log = first_segment(&members, A);
    let at = places(&log, &[1; 5_000])[0] as u64;
    fs::File::options().write(true).open(log).unwrap().write_all_at(&[0; 4096], at).unwrap();
    [A, B].into_iter().for_each(|it| members.start(it));
    members.says(B, "the log of m0 has lost its end").await;
    eventually("the word is refused", async || give_up(&members, C, B).contains("too few")).await;
    members.start(C);
    writer.save(1).await;
    writer.check().await;
}

#[tokio::test]
async fn a_member_whose_database_is_ruined_is_given_up_although_its_log_is_the_longest() {
    let (mut members, mut writer) = with_the_word_in_advance(3).await;
    let end_of_the_log = vec![0xa5; 64];
    // Only a leader logs a write by itself, and it steps down soon after its followers have stopped.
    let leader = loop {
        let leader = members.leader().await;
        let store = members.client_of(leader).await;
        let others = || members.all().filter(|&it| it != leader);
        let global_guards = vec![("absent".into(), Some(end_of_the_log.clone()))];
        let write = meshgate_model::Transaction { global_guards, ..Default::default() };
        _ = store.revision().await;
        others().for_each(|it| members.signal(it, Signal::STOP));
        store.commit(&write).await;
        let log = fs::read_dir(members.path(&format!("data-{leader}/etcd/member/wal"))).unwrap();
        if log.flatten().any(|it| !places(&it.path(), &end_of_the_log).is_empty()) {
            break leader;
        }
        others().for_each(|it| members.signal(it, Signal::CONT));
    };
    members.all().for_each(|it| members.power_off(it));
    fs::write(database(&members, leader), [0xff; 1 << 16]).unwrap();
    members.all().for_each(|it| members.start(it));
    writer.save(2).await;
    writer.check().await;
    members.start_all().await;
}
