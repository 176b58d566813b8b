//! Who gives way when the members' databases differ, and what an operator does if nobody can tell.

use std::fs;
use std::os::unix::fs::FileExt;

use meshgate_model::{Id, Outcome, Transaction};
use meshgate_store::Store;
use meshgate_store::testing::{
    count_unsealed, put_head_as_first_release, read_unchecked, write_as_first_release,
};
use meshgate_testkit::expect_failure;
use rustix::process::Signal;

use crate::copies::lose_record;
use crate::damage::{
    A, B, C, CLAIM, VALUE, await_on_disk, claim, damage, database, first_segment, has_compared,
    is_damage_sealed, make_log_look_old, places, with_a_claim, with_a_record,
    with_damage_to_seal_while_b_is_down,
};
use crate::members::{Members, eventually};
use crate::writer::{TENANT, Writer};

const GIVES_WAY: &str = "so it is damaged";

/// From now on a follower fails every guard on the claim. Returns that one, and a client of a sound member.
async fn damage_a_followers_claim(members: &Members) -> (usize, Store) {
    let leader = members.leader().await;
    let damaged = (leader + 1) % 3;
    let own = members.client_of(damaged).await;
    eventually("it reads the damage", async || {
        damage(members, damaged, VALUE);
        read_unchecked(&own, CLAIM).await.is_ok_and(|it| it != VALUE)
    })
    .await;
    (damaged, members.client_of(leader).await)
}

/// A conflict is with an earlier attempt, unless the write is meant to lose.
async fn send(store: &Store, write: &Transaction) {
    let is_judged =
        async || matches!(store.commit(write).await, Outcome::Saved(_) | Outcome::Conflict);
    eventually("it is judged", is_judged).await;
}

async fn only_it_gives_way(members: &Members, damaged: usize) {
    let sound = [1, 2].map(|it| (damaged + it) % 3);
    sound.into_iter().for_each(|member| members.signal_supervisor(member, Signal::CONT));
    for member in sound {
        has_compared(members, member).await;
        assert!(!members.log(member).contains(GIVES_WAY), "a sound database was given up");
    }
    members.signal_supervisor(damaged, Signal::CONT);
    members.says(damaged, GIVES_WAY).await;
}

/// Two writes want one version. The damaged member refuses the first, and so carries out the second.
/// The next write mends its head and its claim, and only the refused record is left.
#[tokio::test]
async fn a_log_does_not_vouch_for_a_record_of_a_write_that_lost_to_another() {
    let members = with_a_claim().await;
    let (damaged, store) = damage_a_followers_claim(&members).await;
    let mut writer = Writer { store, saved: 1, ..Writer::new(&members).await };
    let mut winner = Transaction { global_guards: claim(VALUE), ..writer.next() };
    winner.changes[0].records.clear();
    send(&writer.store, &winner).await;
    writer.meets_a_conflict().await;
    writer.saved += 1;
    send(&writer.store, &Transaction { globals: claim(VALUE), ..writer.next() }).await;
    only_it_gives_way(&members, damaged).await;
}

/// The same race in an upgrade. The head that was saved has no checksum, and the one that was refused has.
#[tokio::test]
async fn a_refused_write_does_not_beat_one_of_the_first_release_by_its_checksum() {
    let members = with_a_claim().await;
    let (damaged, store) = damage_a_followers_claim(&members).await;
    let writer = Writer { store, saved: 1, ..Writer::new(&members).await };
    let mut loser = writer.next();
    loser.changes[0].records.clear();
    put_head_as_first_release(&writer.store, &loser.changes[0], (CLAIM, VALUE)).await.unwrap();
    send(&writer.store, &loser).await;
    send(&writer.store, &Transaction { globals: claim(VALUE), ..Transaction::default() }).await;
    only_it_gives_way(&members, damaged).await;
}

fn record_names() -> String {
    format!("/meshgate/e/000000/t/{:016x}/", TENANT.0)
}

/// One bit makes the record's name a field that etcd does not know.
fn hide_record(members: &Members, member: usize) {
    let path = database(members, member);
    let file = fs::File::options().write(true).open(&path).unwrap();
    for at in places(&path, record_names().as_bytes()) {
        file.write_all_at(&[0x4a], at as u64 - 2).unwrap();
    }
}

async fn first_to_give_way(members: &Members) -> usize {
    let first = || members.all().find(|&member| members.log(member).contains(GIVES_WAY));
    eventually("one gives way", async || first().is_some()).await;
    first().unwrap()
}

/// B's log looks just like that of the next two tests, among two that are old.
#[tokio::test]
async fn the_sound_members_log_is_enough_against_the_copied_loss_of_a_record() {
    let (mut members, _) = with_a_record().await;
    members.kill_all();
    for member in [A, C] {
        hide_record(&members, member);
        members.start(member);
    }
    members.serving(&[A, C]).await;
    [A, C].into_iter().for_each(|member| make_log_look_old(&members, member));
    members.start(B);
    assert_ne!(first_to_give_way(&members).await, B, "the sound database was given up");
}

/// As if the deletion's key had been damaged in B's memory, so that its log lacks it too. C's supervisor is silent.
async fn with_a_deletion_that_stopped_b_lacks() -> Members {
    let (mut members, writer) = with_a_record().await;
    let mut write = writer.next();
    write.changes[0].records = vec![(Id(1), None)];
    send(&writer.store, &write).await;
    await_on_disk(&members, &[1; 500], "/second/").await;
    members.signal_supervisor(C, Signal::STOP);
    members.kill(B);
    let (name, length) = (record_names(), record_names().len() as u8 + 16);
    let tombstone = [b"t\x0a", &[length][..], name.as_bytes()].concat();
    let deletion = [&[0x1a, length + 2, 0x0a, length], name.as_bytes()].concat();
    // The second is the polynomial of CRC-32C.
    for (path, bytes, skip, flips) in [
        (database(&members, B), tombstone, 1, &[0x40][..]),
        (first_segment(&members, B), deletion, 5, &[0xf1, 0x76, 0xec, 0x05, 0x01]),
    ] {
        let (all, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path));
        let starts = places(&path, &bytes);
        assert!(!starts.is_empty());
        for (at, flip) in starts.into_iter().flat_map(|start| (start + skip..).zip(flips)) {
            file.as_ref().unwrap().write_all_at(&[all[at] ^ flip], at as u64).unwrap();
        }
    }
    members
}

#[tokio::test]
async fn a_log_that_lacks_a_deletion_does_not_beat_one_that_has_it() {
    let mut members = with_a_deletion_that_stopped_b_lacks().await;
    members.start(B);
    assert_eq!(first_to_give_way(&members).await, B, "a sound database was given up");
}

#[tokio::test]
async fn a_log_that_lacks_a_deletion_does_not_beat_a_member_whose_log_is_old() {
    let mut members = with_a_deletion_that_stopped_b_lacks().await;
    [A, C].into_iter().for_each(|member| make_log_look_old(&members, member));
    members.start(B);
    assert_eq!(first_to_give_way(&members).await, B, "a sound database was given up");
}

/// The third may be old. It would then be sent the leader's database, and outvote the other with that.
#[tokio::test]
async fn two_that_differ_beside_a_copied_disk_wait_and_their_advice_ends_that() {
    let (mut members, writer) = with_a_record().await;
    members.power_off(C);
    members.copy_stopped_disk(C);
    members.put_copy_back(C);
    // So that C lags, and the other two start first.
    let is_saved =
        async || matches!(writer.store.commit(&Transaction::default()).await, Outcome::Saved(_));
    eventually("it is saved", is_saved).await;
    for member in [A, B] {
        members.power_off(member);
        make_log_look_old(&members, member);
    }
    lose_record(&members, A);
    (0..3).for_each(|member| members.start(member));
    members.says(C, "the leader's database is not checked yet; see its /healthz").await;
    let advice = "stop every other member and run `meshgate force-start --member";
    for member in [A, B] {
        members.says(member, &format!("{advice} {}", members.address(member))).await;
    }
    [A, C].into_iter().for_each(|member| members.kill(member));
    eventually("it obeys", async || members.vouch(B, &["--alone"]).await.status.success()).await;
    members.start_all().await;
    Writer { store: members.client_of(A).await, ..writer }.check().await;
}

/// When B is back, the follower's log decides.
#[tokio::test]
async fn copied_damage_gets_no_checksum_while_a_followers_log_is_whole() {
    let mut members = with_damage_to_seal_while_b_is_down().await;
    make_log_look_old(&members, members.leader().await);
    assert!(!is_damage_sealed(&members).await, "the damage was given a checksum");
    members.start(B);
    assert_ne!(first_to_give_way(&members).await, B, "the sound database was given up");
}

/// No log could decide later, so waiting would only leave them open to damage.
#[tokio::test]
async fn sound_keys_get_theirs_while_a_member_is_down_and_no_log_is_whole() {
    let (mut members, writer) = with_a_record().await;
    members.kill(B);
    [A, C].into_iter().for_each(|member| make_log_look_old(&members, member));
    write_as_first_release(&writer.store, 8).await.unwrap();
    let are_sealed = async || count_unsealed(&writer.store).await.is_ok_and(|count| count == 0);
    eventually("all have checksums", are_sealed).await;
}

/// Only the missing member's log is whole.
#[tokio::test]
async fn copied_damage_gets_no_checksum_from_a_leader_whose_log_is_old() {
    let members = with_damage_to_seal_while_b_is_down().await;
    // Whichever leads once the supervisors go on.
    [A, C].into_iter().for_each(|member| make_log_look_old(&members, member));
    let is_sealed = is_damage_sealed(&members).await;
    expect_failure("damage-copied-before-it-had-a-checksum", || assert!(!is_sealed));
}
