//! Members whose database is damaged.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use meshgate_model::{DecodeError, Id, Outcome, Snapshot, TenantId, Transaction, Version};
use meshgate_store::testing::{
    count_unsealed, members_in_reach, put_without_checksum, read_kept, read_unchecked,
    write_as_first_release,
};
use meshgate_store::{Feed, Store, StoreArgs};
use meshgate_testkit::expect_failure;
use rustix::process::Signal;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::members::{Members, PATIENCE, eventually};
use crate::writer::{TENANT, Writer};

const REJOINED: &str = "comes back as a learner";
pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;

/// A store with one large record, which each member has written to its database.
pub async fn with_a_record() -> (Members, Writer) {
    let members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.record_bytes = 500;
    writer.save(1).await;
    await_on_disk(&members, &[1; 500], "/first/").await;
    (members, writer)
}

/// etcd may answer from memory for its latest write, and for all if they take under a quarter of a page.
/// So a long key under `other_prefix` follows.
pub async fn await_on_disk(members: &Members, bytes: &[u8], other_prefix: &str) {
    let each_has =
        |bytes| members.all().all(|it| !places(&database(members, it), bytes).is_empty());
    eventually("each has it", async || each_has(bytes)).await;
    let other = StoreArgs { store_prefix: other_prefix.repeat(200), ..members.args() };
    let other = Store::connect(&other).await.unwrap();
    eventually("the first read writes", async || other.revision().await.is_ok()).await;
    eventually("each has that", async || each_has(other_prefix.as_bytes())).await;
}

pub fn database(members: &Members, member: usize) -> PathBuf {
    members.path(&format!("data-{member}/etcd/member/snap/db"))
}

pub fn places(database: &Path, bytes: &[u8]) -> Vec<usize> {
    let all = fs::read(database).unwrap();
    all.windows(bytes.len()).enumerate().filter(|(_, it)| *it == bytes).map(|(at, _)| at).collect()
}

/// Changes the last byte of `bytes`, wherever the member's database has them.
pub fn damage(members: &Members, member: usize, bytes: &[u8]) {
    damage_file(&database(members, member), bytes);
}

fn damage_file(path: &Path, bytes: &[u8]) {
    let (file, last) = (fs::File::options().write(true).open(path).unwrap(), bytes.len() - 1);
    for at in places(path, bytes) {
        file.write_all_at(&[bytes[last] ^ 1], (at + last) as u64).unwrap();
    }
}

fn flip_a_byte(members: &Members, member: usize) {
    damage(members, member, &[1; 500]);
}

/// The record, as the first answer of B itself has it.
async fn record_from_b(members: &Members) -> Vec<u8> {
    let (store, mut tenants) = (members.client_of(B).await, Vec::new());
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
    let mut failures = 0;
    for _ in 0..20 {
        let mut has_failed = false;
        eventually("it is read", async || {
            flip_a_byte(&members, leader);
            let (began, mut fewest) = (Instant::now(), members_in_reach(&store));
            let count = async {
                loop {
                    fewest = fewest.min(members_in_reach(&store));
                    sleep(Duration::from_millis(2)).await;
                }
            };
            let read = tokio::select! {
                never = count => never,
                read = store.snapshot() => read,
            };
            // Only the sound members can help. A client leaves one out that has taken 400 ms or more.
            let is_slow =
                fewest.min(members_in_reach(&store)) < 3 || began.elapsed().as_millis() >= 400;
            match &read {
                Ok(all) => assert_eq!(all.tenants[0].records[0].1.as_ref().unwrap().meta, [1; 500]),
                Err(error) => assert!(is_slow, "the damage itself makes a read fail: {error:#}"),
            }
            has_failed |= read.is_err();
            read.is_ok()
        })
        .await;
        failures += u32::from(has_failed);
    }
    assert!(failures < 10, "the damage itself makes reads fail");
}

/// Keeps every supervisor from finding the damage, or writing anything.
async fn freeze_supervisors(members: &Members) {
    for member in 0..3 {
        members.says(member, "serving").await;
    }
    (0..3).for_each(|member| members.signal_supervisor(member, Signal::STOP));
}

#[tokio::test]
async fn a_reader_that_reaches_one_member_does_not_believe_a_damaged_record() {
    let (members, _) = with_a_record().await;
    freeze_supervisors(&members).await;
    let store = members.client_of(B).await;
    eventually("the damage is noticed", async || {
        flip_a_byte(&members, B);
        match store.snapshot().await {
            Ok(all) => assert_eq!(all.tenants[0].records[0].1.as_ref().unwrap().meta, [1; 500]),
            Err(error) => return error.to_string().contains("damaged"),
        }
        false
    })
    .await;
}

/// The next epoch is empty on every member, so two of them would agree on that.
#[tokio::test]
async fn a_damaged_epoch_key_does_not_make_the_store_look_empty() {
    let (members, _) = with_a_record().await;
    freeze_supervisors(&members).await;
    let leader = members.leader().await;
    let (store, own) = (members.client().await, members.client_of(leader).await);
    eventually("the leader reads the damage", async || {
        // etcd's KeyValue: two puts, and the value "0".
        damage(&members, leader, b"\x20\x02\x2a\x010");
        let read = own.revision().await;
        assert!(!read.as_ref().is_ok_and(|it| it.epoch().0 == 1), "the damage was believed");
        read.is_err_and(|error| error.to_string().contains("damaged"))
    })
    .await;
    for _ in 0..3 {
        if let Ok(all) = store.snapshot().await {
            assert_eq!(all.tenants.len(), 1);
        }
    }
}

pub const CLAIM: &str = "a claim";
pub const VALUE: &[u8] = b"a value of its own";

pub fn claim(value: &[u8]) -> Vec<(String, Option<Vec<u8>>)> {
    vec![(CLAIM.into(), Some(value.to_vec()))]
}

/// With a global key too, and no supervisor at work.
pub async fn with_a_claim() -> Members {
    let (members, writer) = with_a_record().await;
    let write = Transaction { globals: claim(VALUE), ..Transaction::default() };
    let is_saved = async || matches!(writer.store.commit(&write).await, Outcome::Saved(_));
    eventually("it is saved", is_saved).await;
    await_on_disk(&members, VALUE, "/second/").await;
    freeze_supervisors(&members).await;
    members
}

async fn with_a_claim_of_the_first_release() -> Members {
    let (members, writer) = with_a_record().await;
    put_without_checksum(&writer.store, CLAIM, VALUE).await.unwrap();
    await_on_disk(&members, VALUE, "/second/").await;
    freeze_supervisors(&members).await;
    members
}

/// Whether a reader that reaches only B takes its word once `harm` has taken effect.
async fn is_believed(members: &Members, harm: impl Fn()) -> bool {
    let (store, mut sound, mut is_believed) = (members.client_of(B).await, None, false);
    eventually("B answers", async || store.snapshot().await.map(|it| sound = Some(it)).is_ok())
        .await;
    eventually("B reads the damage", async || {
        harm();
        match store.snapshot().await {
            Ok(all) => is_believed = Some(all) != sound,
            Err(error) => return error.to_string().contains("damaged"),
        }
        is_believed
    })
    .await;
    is_believed
}

#[tokio::test]
async fn a_reader_that_reaches_one_member_does_not_believe_a_damaged_global_key() {
    let members = with_a_claim().await;
    assert!(!is_believed(&members, || damage(&members, B, VALUE)).await);
}

#[tokio::test]
async fn a_reader_of_one_member_misses_no_record_whose_key_is_damaged() {
    let members = with_a_claim().await;
    let tenant = members.client().await.snapshot().await.unwrap().tenants[0].tenant;
    let folder = format!("/t/{:016x}/", tenant.0);
    assert!(!is_believed(&members, || damage(&members, B, folder.as_bytes())).await);
}

#[tokio::test]
async fn a_reader_that_reaches_one_member_does_not_believe_a_damaged_key_of_the_first_release() {
    let members = with_a_claim_of_the_first_release().await;
    let store = members.client_of(B).await;
    eventually("B reads the damage", async || {
        damage(&members, B, VALUE);
        read_unchecked(&store, CLAIM).await.is_ok_and(|it| it != VALUE)
    })
    .await;
    // It finds the others by itself.
    assert_eq!(snapshot(&store).await.globals[0].1, VALUE);
    members.signal((B + 1) % 3, Signal::KILL);
    for _ in 0..3 {
        assert!(!store.snapshot().await.is_ok_and(|all| all.globals[0].1 != VALUE));
    }
}

async fn snapshot(store: &Store) -> Snapshot {
    let mut read = None;
    eventually("it is read", async || store.snapshot().await.map(|it| read = Some(it)).is_ok())
        .await;
    read.unwrap()
}

#[tokio::test]
async fn a_write_is_not_called_refused_for_a_damaged_key_without_checksum() {
    let members = with_a_claim_of_the_first_release().await;
    let leader = members.leader().await;
    let own = members.client_of(leader).await;
    let save = async || matches!(own.commit(&Transaction::default()).await, Outcome::Saved(_));
    eventually("a later write is saved", save).await;
    let basis = snapshot(&own).await.revision;
    let guarded = |it| Transaction { basis, global_guards: claim(it), ..Transaction::default() };
    let conflicts = async || own.commit(&guarded(b"another")).await == Outcome::Conflict;
    eventually("a true conflict is called one", conflicts).await;
    eventually("the leader reads the damage", async || {
        damage(&members, leader, VALUE);
        read_unchecked(&own, CLAIM).await.is_ok_and(|it| it != VALUE)
    })
    .await;
    assert_ne!(own.commit(&guarded(VALUE)).await, Outcome::Conflict);
}

/// It comes to a member again after its links were cut, and is served from that one's database.
#[tokio::test]
async fn a_feed_that_catches_up_does_not_believe_a_damaged_key_of_the_first_release() {
    let members = Members::started(3).await;
    let writer = Writer::new(&members).await;
    freeze_supervisors(&members).await;
    let (link, is_open) =
        (TcpListener::bind((members.address(B).ip(), 0)).await.unwrap(), watch::Sender::new(true));
    let args = StoreArgs { store: vec![link.local_addr().unwrap().to_string()], ..members.args() };
    tokio::spawn(pass_on(link, members.address(B), is_open.subscribe()));
    let mut feed = Store::connect(&args).await.unwrap().follow();
    assert!(matches!(feed.recv().await, Some(Feed::Reset(_))));

    is_open.send_replace(false);
    write_as_first_release(&writer.store, 8).await.unwrap();
    await_on_disk(&members, b"was 7.", "/second/").await;
    let own = members.client_of(B).await;
    eventually("B reads the damage", async || {
        damage(&members, B, b"was 7.");
        read_unchecked(&own, "old-7").await.is_ok_and(|it| it != b"was 7.")
    })
    .await;
    is_open.send_replace(true);
    let value = loop {
        let globals = match timeout(PATIENCE, feed.recv()).await.unwrap().unwrap() {
            Feed::Reset(all) => {
                all.globals.into_iter().map(|(name, it)| (name, Some(it))).collect()
            }
            Feed::Commits(commits) => commits.into_iter().flat_map(|it| it.globals).collect(),
            Feed::Fresh { .. } => Vec::new(),
        };
        if let Some((_, value)) = globals.into_iter().find(|(name, _)| name == "old-7") {
            break value;
        }
    };
    assert_eq!(value.unwrap(), b"was 7.");
}

async fn pass_on(link: TcpListener, to: SocketAddr, is_open: watch::Receiver<bool>) {
    while let Ok((mut near, _)) = link.accept().await {
        let mut is_open = is_open.clone();
        tokio::spawn(async move {
            let Ok(mut far) = TcpStream::connect(to).await else { return };
            tokio::select! {
                biased;
                _ = is_open.wait_for(|it| !it) => {}
                _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
            }
        });
    }
}

#[tokio::test]
async fn a_restore_keeps_no_damaged_key_of_the_first_release() {
    let (members, writer) = with_a_record().await;
    freeze_supervisors(&members).await;
    let mut write = writer.next();
    write.changes[0].tenant = TenantId::FLEET;
    write.changes[0].head.version = Version(1);
    write.changes[0].records[0].1.as_mut().unwrap().meta = VALUE.into();
    eventually("it is saved", async || {
        matches!(writer.store.commit(&write).await, Outcome::Saved(_) | Outcome::Conflict)
    })
    .await;
    write_as_first_release(&writer.store, 0).await.unwrap();
    await_on_disk(&members, VALUE, "/second/").await;
    let own = members.client_of(B).await;
    eventually("a sound one is kept", async || read_kept(&own, TENANT).await.is_ok()).await;
    eventually("the damage is noticed", async || {
        damage(&members, B, VALUE);
        match read_kept(&own, TENANT).await {
            Ok(kept) => assert_eq!(kept[0].records[0].1.as_ref().unwrap().meta, VALUE),
            Err(error) => return error.is::<DecodeError>(),
        }
        false
    })
    .await;
}

#[tokio::test]
async fn checksums_for_the_first_release_leave_room_for_writes_and_a_restore() {
    let mut members = Members::new(1);
    members.flags = vec!["--quota-mib=16".into()];
    members.start_all().await;
    let writer = Writer::new(&members).await;
    // They take about a quarter of the quota, and their companions would take as much again.
    write_as_first_release(&writer.store, 40_000).await.unwrap();
    eventually("it is done, or gives up", async || {
        ["too full", "now have checksums"].iter().any(|it| members.log(0).contains(it))
    })
    .await;
    assert!(members.log(0).contains("too full"));
}

/// With a record and several pages of global keys that release 0.1.0 wrote, once they have checksums.
async fn upgraded() -> Members {
    let (members, writer) = with_a_record().await;
    write_as_first_release(&writer.store, 4500).await.unwrap();
    let before = snapshot(&writer.store).await;
    let are_sealed = async || count_unsealed(&writer.store).await.is_ok_and(|count| count == 0);
    eventually("all have checksums", are_sealed).await;
    assert_eq!(snapshot(&writer.store).await, before);
    await_on_disk(&members, b"was 7.", "/second/").await;
    members
}

#[tokio::test]
async fn copied_damage_in_a_record_of_the_first_release_does_not_win_once_it_is_sealed() {
    let members = upgraded().await;
    freeze_supervisors(&members).await;
    is_outvoted_by_the_sound_member(&members, &[1; 500]).await;
}

#[tokio::test]
async fn what_the_first_release_writes_later_is_sealed_too_and_can_be_written_over() {
    let members = upgraded().await;
    let store = members.client().await;
    write_as_first_release(&store, 10).await.unwrap();
    eventually("all have checksums", async || count_unsealed(&store).await.is_ok_and(|it| it == 0))
        .await;
    let guards = vec![("old-7".into(), Some(b"was 7.".to_vec()))];
    let write =
        Transaction { global_guards: guards.clone(), globals: guards, ..Transaction::default() };
    eventually("it is saved", async || matches!(store.commit(&write).await, Outcome::Saved(_)))
        .await;
}

/// Its guard fails on the leader, and holds on the others.
#[tokio::test]
async fn a_write_that_a_damaged_leader_has_judged_is_not_called_refused() {
    let members = with_a_claim().await;
    let leader = members.leader().await;
    let own = members.client_of(leader).await;
    eventually("the leader reads the damage", async || {
        damage(&members, leader, VALUE);
        match own.snapshot().await {
            Ok(all) => all.globals[0].1 != VALUE,
            Err(error) => error.to_string().contains("damaged"),
        }
    })
    .await;
    let (global_guards, globals) = (claim(VALUE), claim(b"the next"));
    let write = Transaction { global_guards, globals, ..Transaction::default() };
    assert_ne!(own.commit(&write).await, Outcome::Conflict);
}

/// A member that lags is sent its leader's database, damage and all. The same byte is changed on two here.
#[tokio::test]
async fn damage_that_was_copied_does_not_outvote_the_sound_member() {
    let (members, _) = with_a_record().await;
    freeze_supervisors(&members).await;
    is_outvoted_by_the_sound_member(&members, &[1; 500]).await;
    assert_eq!(record_from_b(&members).await, [1; 500]);
}

#[tokio::test]
async fn copied_damage_in_a_global_key_does_not_win() {
    is_outvoted_by_the_sound_member(&with_a_claim().await, VALUE).await;
}

/// It comes before the key is sealed, but the logs still hold its write.
#[tokio::test]
async fn copied_damage_in_a_key_of_the_first_release_does_not_win() {
    is_outvoted_by_the_sound_member(&with_a_claim_of_the_first_release().await, VALUE).await;
}

#[tokio::test]
async fn a_member_that_is_alone_with_such_damage_gives_way() {
    let members = with_a_claim_of_the_first_release().await;
    damage(&members, B, VALUE);
    members.signal_supervisor(B, Signal::CONT);
    members.says(B, "so it is damaged").await;
}

/// etcd deletes old segments. B then sees the same if its own is the only damaged database, and must give way.
#[tokio::test]
async fn copied_damage_does_not_win_although_the_log_has_lost_that_key() {
    let members = with_a_claim_of_the_first_release().await;
    (0..3).for_each(|member| fs::remove_file(first_segment(&members, member)).unwrap());
    let is_given_up = b_gives_way_to_damage(&members, VALUE).await;
    expect_failure("damage-copied-before-it-had-a-checksum", || assert!(!is_given_up));
}

#[tokio::test]
async fn the_database_that_gives_way_to_it_is_kept() {
    let members = with_a_claim_of_the_first_release().await;
    age_log_of_b(&members).await;
    assert!(b_gives_way_to_damage(&members, VALUE).await);
    // They must answer B's supervisor.
    [A, C].into_iter().for_each(|member| members.signal_supervisor(member, Signal::CONT));
    members.says(B, REJOINED).await;
    let kept = members.path("data-1/db.replaced");
    assert!(kept.exists() && !places(&kept, VALUE).is_empty(), "the last sound copy is gone");
}

#[tokio::test]
async fn copied_damage_does_not_win_if_only_the_sound_log_has_lost_the_key() {
    let members = with_a_claim_of_the_first_release().await;
    fs::remove_file(first_segment(&members, B)).unwrap();
    [A, C].into_iter().for_each(|member| damage(&members, member, VALUE));
    [A, C, B].into_iter().for_each(|member| members.signal_supervisor(member, Signal::CONT));
    let gives_way = |member| members.log(member).contains("so it is damaged");
    eventually("one gives way", async || (0..3).any(gives_way)).await;
    assert!(!gives_way(B), "the sound database was given up");
}

pub fn first_segment(members: &Members, member: usize) -> PathBuf {
    members.path(&format!("data-{member}/etcd/member/wal/0000000000000000-0000000000000000.wal"))
}

/// etcd reads its log under this name too, and a supervisor takes it for one whose beginning is gone.
pub fn make_log_look_old(members: &Members, member: usize) {
    let first = first_segment(members, member);
    let renamed = first.with_file_name("0000000000000001-0000000000000000.wal");
    fs::rename(first, &renamed).unwrap();
    // Unless a write came last it looks like a copy, and the member that starts last is then never compared.
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(renamed).unwrap(), [0]);
    file.read_exact_at(&mut byte, 0).and_then(|()| file.write_all_at(&byte, 0)).unwrap();
}

/// A member that was sent a database was not sent the writes in it.
#[tokio::test]
async fn a_member_whose_log_lacks_the_damaged_key_gives_way_to_one_whose_log_has_it() {
    let members = with_a_claim_of_the_first_release().await;
    fs::remove_file(first_segment(&members, A)).unwrap();
    is_outvoted_by_the_sound_member(&members, VALUE).await;
}

/// As if the write had been damaged in B's memory, before it was saved.
#[tokio::test]
async fn a_member_whose_log_has_the_damage_too_is_outvoted() {
    let members = with_a_claim_of_the_first_release().await;
    damage(&members, B, VALUE);
    damage_file(&first_segment(&members, B), VALUE);
    [A, C, B].into_iter().for_each(|member| members.signal_supervisor(member, Signal::CONT));
    members.says(B, "so it is damaged").await;
    assert!([A, C].iter().all(|&it| !members.log(it).contains("so it is damaged")));
}

/// Has B's log go on in a new segment, and deletes the old one, as etcd does in time.
async fn age_log_of_b(members: &Members) {
    // Its guard fails, so it takes room in the log and none in the database.
    let global_guards = vec![("absent".into(), Some(vec![1; 4 << 20]))];
    let refused = Transaction { global_guards, ..Transaction::default() };
    let (store, first) = (members.client().await, first_segment(members, B));
    eventually("there is a second segment", async || {
        store.commit(&refused).await;
        let mut files = fs::read_dir(first.parent().unwrap()).unwrap().flatten();
        files.any(|it| it.file_name().to_string_lossy().starts_with("0000000000000001-"))
    })
    .await;
    fs::remove_file(first).unwrap();
}

async fn b_outvotes_a(members: &Members) {
    members.signal_supervisor(B, Signal::CONT);
    eventually("B has compared", async || members.log(B).contains("differs")).await;
    assert!(!members.log(B).contains("so it is damaged"), "a sound database was given up");
    members.signal_supervisor(A, Signal::CONT);
    members.says(A, "so it is damaged").await;
}

/// One bit makes the value a field that etcd does not know, and the key then reads as empty.
#[tokio::test]
async fn a_log_that_only_names_a_key_does_not_vouch_for_its_empty_value() {
    let members = with_a_claim_of_the_first_release().await;
    age_log_of_b(&members).await;
    let refused = Transaction { global_guards: claim(b"another"), ..Transaction::default() };
    let store = members.client_of(B).await;
    eventually("it is refused", async || store.commit(&refused).await == Outcome::Conflict).await;
    let (path, field) = (database(&members, A), [&[0x2a, VALUE.len() as u8], VALUE].concat());
    let file = fs::File::options().write(true).open(&path).unwrap();
    places(&path, &field).into_iter().for_each(|at| file.write_all_at(&[0x3a], at as u64).unwrap());
    b_outvotes_a(&members).await;
}

/// One bit gives a key the name of a later one, which has the same value.
#[tokio::test]
async fn a_neighbours_put_does_not_vouch_for_a_damaged_name() {
    let members = with_a_claim_of_the_first_release().await;
    age_log_of_b(&members).await;
    put_without_checksum(&members.client().await, "a clail", VALUE).await.unwrap();
    await_on_disk(&members, b"a clail", "/third/").await;
    damage(&members, A, CLAIM.as_bytes());
    b_outvotes_a(&members).await;
}

/// One bit gives a key the value that another writer wanted for it, long after the true put.
#[tokio::test]
async fn a_refused_put_does_not_vouch_for_a_damaged_value() {
    let members = with_a_claim_of_the_first_release().await;
    age_log_of_b(&members).await;
    let globals = claim(b"a value of its owo");
    let refused = Transaction { global_guards: claim(b"another"), globals, ..Default::default() };
    let store = members.client_of(B).await;
    eventually("it is refused", async || store.commit(&refused).await == Outcome::Conflict).await;
    damage(&members, A, VALUE);
    b_outvotes_a(&members).await;
}

/// As if the write had been damaged in A's memory, so that its log's checksums hold. No other log has that put.
async fn with_damage_that_only_its_own_log_knows() -> Members {
    let members = with_a_claim_of_the_first_release().await;
    [B, C].into_iter().for_each(|it| fs::remove_file(first_segment(&members, it)).unwrap());
    damage(&members, A, VALUE);
    let path = first_segment(&members, A);
    let (log, file) =
        (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    for start in places(&path, VALUE) {
        // The polynomial of CRC-32C. It runs on into the rest of the entry, which etcd does not read again.
        for (at, flip) in (start + VALUE.len() - 1..).zip([0x01, 0x03, 0x83, 0x6b, 0xf2]) {
            file.write_all_at(&[log[at] ^ flip], at as u64).unwrap();
        }
    }
    members
}

pub async fn has_compared(members: &Members, member: usize) {
    let has =
        async || ["differs", "so it is damaged"].iter().any(|it| members.log(member).contains(it));
    eventually("it has compared", has).await;
}

#[tokio::test]
async fn one_members_own_log_does_not_overrule_two_others() {
    let members = with_damage_that_only_its_own_log_knows().await;
    [B, C, A].into_iter().for_each(|member| members.signal_supervisor(member, Signal::CONT));
    members.says(A, "so it is damaged").await;
    assert!([B, C].iter().all(|&it| !members.log(it).contains("so it is damaged")));
}

/// B sees just what a member sees that was sent a damaged database by one that is now silent.
#[tokio::test]
async fn one_members_log_does_not_overrule_another_while_the_third_is_silent() {
    let members = with_damage_that_only_its_own_log_knows().await;
    // A does not give way while two are silent, nor to B alone.
    [A, B].into_iter().for_each(|member| members.signal_supervisor(member, Signal::CONT));
    has_compared(&members, B).await;
    expect_failure("damage-copied-before-it-had-a-checksum", || {
        assert!(!members.log(B).contains("so it is damaged"))
    });
}

/// No log is whole. A and C have one bit changed in the byte that `find` picks, given their database and where
/// it has a key of the tenant that is followed by `after`.
async fn copied_damage_beside_a_checksum_loses(after: u8, find: fn(&[u8]) -> usize, bit: u8) {
    let (members, _) = with_a_record().await;
    freeze_supervisors(&members).await;
    (0..3).for_each(|member| fs::remove_file(first_segment(&members, member)).unwrap());
    let key = [format!("/t/{:016x}", TENANT.0).as_bytes(), &[after]].concat();
    for path in [A, C].map(|member| database(&members, member)) {
        let (all, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path));
        for at in places(&path, &key).into_iter().map(|at| at + find(&all[at..])) {
            file.as_ref().unwrap().write_all_at(&[all[at] ^ bit], at as u64).unwrap();
        }
    }
    members.signal_supervisor(B, Signal::CONT);
    has_compared(&members, B).await;
    assert!(!members.log(B).contains("so it is damaged"), "the sound database was given up");
    members.signal_supervisor(A, Signal::CONT);
    members.says(A, "so it is damaged").await;
}

/// In etcd's KeyValue that is a count of one put, and the value's tag.
fn count_of_puts(entry: &[u8]) -> usize {
    entry.windows(3).position(|it| it == b"\x20\x01\x2a").unwrap() + 1
}

/// The record then looks like one of release 0.1.0.
#[tokio::test]
async fn copied_damage_that_hides_a_records_checksum_does_not_win() {
    copied_damage_beside_a_checksum_loses(b'/', |it| count_of_puts(it) + 4, 0x10).await;
}

#[tokio::test]
async fn copied_damage_that_empties_a_record_does_not_win() {
    copied_damage_beside_a_checksum_loses(b'/', |it| count_of_puts(it) + 1, 0x10).await;
}

/// Every write of the tenant is guarded by that count.
#[tokio::test]
async fn copied_damage_in_a_heads_count_of_puts_does_not_win() {
    copied_damage_beside_a_checksum_loses(0x10, count_of_puts, 0x02).await;
}

/// One bit makes the record's name a field that etcd does not know. After a start it has no such key.
async fn b_gives_way_to_a_lost_record(is_log_whole: bool) -> bool {
    let (mut members, _) = with_a_record().await;
    let name = format!("/meshgate/e/000000/t/{:016x}/", TENANT.0);
    members.kill_all();
    (0..3).filter(|_| !is_log_whole).for_each(|member| make_log_look_old(&members, member));
    for path in [A, C].map(|member| database(&members, member)) {
        let file = fs::File::options().write(true).open(&path).unwrap();
        for at in places(&path, name.as_bytes()) {
            file.write_all_at(&[0x4a], at as u64 - 2).unwrap();
        }
    }
    (0..3).for_each(|member| members.start(member));
    let gives_way = |member| members.log(member).contains("so it is damaged");
    eventually("one gives way", async || (0..3).any(gives_way)).await;
    gives_way(B)
}

#[tokio::test]
async fn copied_damage_that_takes_a_record_away_does_not_win() {
    assert!(!b_gives_way_to_a_lost_record(true).await, "the sound database was given up");
}

/// B has lost the deletion instead, and the logs have the record's put all the same.
#[tokio::test]
async fn a_log_does_not_vouch_for_a_record_whose_deletion_one_member_has_lost() {
    let (mut members, writer) = with_a_record().await;
    let mut write = writer.next();
    write.changes[0].records = vec![(Id(1), None)];
    let is_saved =
        async || matches!(writer.store.commit(&write).await, Outcome::Saved(_) | Outcome::Conflict);
    eventually("it is deleted", is_saved).await;
    await_on_disk(&members, &[1; 500], "/second/").await;
    members.kill(B);
    // A tombstone is a revision, this letter and the key's name.
    let (path, name) = (database(&members, B), format!("/meshgate/e/000000/t/{:016x}/", TENANT.0));
    let tombstone = [b"t\x0a", &[name.len() as u8 + 16][..], name.as_bytes()].concat();
    let file = fs::File::options().write(true).open(&path).unwrap();
    for at in places(&path, &tombstone) {
        file.write_all_at(&[0x4a], at as u64 + 1).unwrap();
    }
    members.start(B);
    members.says(B, "so it is damaged").await;
    assert!([A, C].iter().all(|&it| !members.log(it).contains("so it is damaged")));
}

/// B looks like a member that has lost the record's deletion, but the others have an entry without a key.
#[tokio::test]
async fn a_lost_deletion_does_not_win_if_no_log_is_whole() {
    assert!(!b_gives_way_to_a_lost_record(false).await, "the sound database was given up");
}

pub async fn with_damage_to_seal_while_b_is_down() -> Members {
    let mut members = Members::started(3).await;
    let writer = Writer::new(&members).await;
    freeze_supervisors(&members).await;
    write_as_first_release(&writer.store, 8).await.unwrap();
    await_on_disk(&members, b"was 7.", "/second/").await;
    members.kill(B);
    for member in [A, C] {
        let own = members.client_of(member).await;
        eventually("it reads the damage", async || {
            damage(&members, member, b"was 7.");
            read_unchecked(&own, "old-7").await.is_ok_and(|it| it != b"was 7.")
        })
        .await;
    }
    members
}

pub async fn is_damage_sealed(members: &Members) -> bool {
    [A, C].into_iter().for_each(|member| members.signal_supervisor(member, Signal::CONT));
    let has_tried = ["now have checksums", "is not in this member's log"];
    eventually("it is tried", async || has_tried.iter().any(|it| any_says(members, it))).await;
    any_says(members, has_tried[0])
}

fn any_says(members: &Members, words: &str) -> bool {
    (0..3).any(|member| members.log(member).contains(words))
}

/// A checksum would make the damage the truth, and the logs could no longer decide when B is back.
#[tokio::test]
async fn copied_damage_gets_no_checksum_while_the_sound_member_is_down() {
    let mut members = with_damage_to_seal_while_b_is_down().await;
    assert!(!is_damage_sealed(&members).await, "the damage was given a checksum");
    members.start(B);
    eventually("one gives way", async || any_says(&members, "so it is damaged")).await;
    assert!(!members.log(B).contains("so it is damaged"), "the sound database was given up");
}

#[tokio::test]
async fn sound_keys_get_theirs_while_a_member_is_down() {
    let (mut members, writer) = with_a_record().await;
    members.kill(B);
    write_as_first_release(&writer.store, 4500).await.unwrap();
    let are_sealed = async || count_unsealed(&writer.store).await.is_ok_and(|count| count == 0);
    eventually("all have checksums", are_sealed).await;
}

async fn b_gives_way_to_damage(members: &Members, bytes: &[u8]) -> bool {
    [A, C].into_iter().for_each(|member| damage(members, member, bytes));
    members.signal_supervisor(B, Signal::CONT);
    eventually("B has compared", async || members.log(B).contains("is damaged")).await;
    members.log(B).contains("so it is damaged")
}

async fn is_outvoted_by_the_sound_member(members: &Members, bytes: &[u8]) {
    assert!(!b_gives_way_to_damage(members, bytes).await, "the sound database was given up");
    members.signal_supervisor(A, Signal::CONT);
    members.says(A, "so it is damaged").await;
}
