//! Damage that Raft really copies, and that no checksum or log shows.

use std::fs;
use std::os::unix::fs::FileExt;

use crate::damage::{A, B, C, await_on_disk, database, places};
use crate::members::{Members, eventually};
use crate::writer::{TENANT, Writer};

const GIVES_WAY: &str = "so it is damaged";
const LOST_NAME: &[u8] = b"/neshgate/";

/// Makes the first record a well-formed key of somebody else's, without a checksum.
pub fn lose_record(members: &Members, member: usize) {
    let (path, name) =
        (database(members, member), format!("/meshgate/e/000000/t/{:016x}/{:016x}", TENANT.0, 1));
    let (all, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path));
    for at in places(&path, name.as_bytes()) {
        // A count of one put, the value's tag, and two bytes of length.
        let value = at + all[at..].windows(3).position(|it| it == b"\x20\x01\x2a").unwrap() + 5;
        file.as_ref().unwrap().write_all_at(LOST_NAME, at as u64).unwrap();
        file.as_ref().unwrap().write_all_at(&[0], value as u64).unwrap();
    }
}

/// C is down, and lags by more than any log has kept in memory.
async fn with_a_member_that_needs_a_copy() -> (Members, Writer) {
    let mut members = Members::new(3);
    members.env = vec![("ETCD_SNAPSHOT_COUNT", "500"), ("ETCD_SNAPSHOT_CATCHUP_ENTRIES", "10")];
    members.start_all().await;
    let mut writer = Writer { record_bytes: 500, ..Writer::new(&members).await };
    writer.save(1).await;
    await_on_disk(&members, &[1; 500], "/first/").await;
    members.kill(C);
    writer.record_bytes = 8;
    writer.save(600).await;
    (members, writer)
}

#[tokio::test]
async fn a_member_that_was_sent_a_database_without_a_record_does_not_outvote_one_that_has_it() {
    let (mut members, writer) = with_a_member_that_needs_a_copy().await;
    let leader = members.leader().await;
    let sound = A + B - leader;
    lose_record(&members, leader);
    members.start(C);
    let is_copied = async || !places(&database(&members, C), LOST_NAME).is_empty();
    eventually("the damage is copied", is_copied).await;
    members.serving(&[C]).await;
    let comparisons = || members.log(sound).matches("no third decides").count();
    // The next may have begun without C.
    let enough = comparisons() + 2;
    let has_compared = async || members.log(sound).contains(GIVES_WAY) || comparisons() >= enough;
    eventually("it has compared with both", has_compared).await;
    assert!(!members.log(sound).contains(GIVES_WAY), "the sound database was given up");

    members.says(sound, "stop every other member and run").await;
    [leader, C].into_iter().for_each(|member| members.kill(member));
    eventually("it obeys", async || members.vouch(sound, &["--alone"]).await.status.success())
        .await;
    members.start_all().await;
    Writer { store: members.client_of(C).await, ..writer }.check().await;
}

#[tokio::test]
async fn a_disputed_database_is_kept_when_the_leaders_takes_its_place() {
    let (mut members, _writer) = with_a_member_that_needs_a_copy().await;
    fs::write(members.path("data-2/etcd/member/disputed"), "").unwrap();
    members.start_all().await;
    let names = fs::read_dir(members.path("data-2")).unwrap().flatten().map(|it| it.path());
    let kept = Vec::from_iter(names.filter(|it| it.to_string_lossy().contains("db.disputed-")));
    assert!(matches!(&kept[..], [kept] if !places(kept, &[1; 500]).is_empty()), "{kept:?}");
}

#[tokio::test]
async fn a_copy_that_every_member_has_agreed_with_is_a_witness() {
    let (mut members, writer) = with_a_member_that_needs_a_copy().await;
    members.start(C);
    let mark = members.path("data-2/etcd/member/copied");
    eventually("it is sent a database", async || mark.exists()).await;
    eventually("all have agreed with that", async || !mark.exists()).await;
    lose_record(&members, B);
    members.says(B, "comes back as a learner").await;
    members.serving(&[A, B, C]).await;
    Writer { store: members.client_of(B).await, ..writer }.check().await;
}
