//! What a client sees while members die, freeze or fill up.

use std::fs::File;
use std::io::Read;
use std::time::Duration;

use meshgate_model::{Id, Outcome, Refusal, Transaction};
use meshgate_store::{Feed, Store};
use rustix::process::Signal;
use tokio::sync::mpsc::Receiver;
use tokio::time::timeout;

use crate::members::{Members, PATIENCE, eventually};
use crate::writer::Writer;

/// Reads the tenant's versions from `first` to `last`, each once and in order, and then `Fresh`.
async fn expect_versions(feed: &mut Receiver<Feed>, first: u64, last: u64) {
    let mut next = first;
    loop {
        match timeout(PATIENCE, feed.recv()).await.unwrap().unwrap() {
            Feed::Reset(_) => panic!("the feed started over"),
            Feed::Fresh { .. } if next > last => return,
            Feed::Fresh { .. } => {}
            Feed::Commits(commits) => {
                for change in commits.iter().flat_map(|commit| &commit.changes) {
                    assert_eq!(change.head.version.number(), next);
                    next += 1;
                }
            }
        }
    }
}

#[tokio::test]
async fn writes_and_feeds_outlive_frozen_and_killed_leaders() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    let mut feed = members.client().await.follow();
    assert!(matches!(feed.recv().await, Some(Feed::Reset(_))));

    let frozen = members.leader().await;
    members.signal(frozen, Signal::STOP);
    writer.save(20).await;
    expect_versions(&mut feed, 1, 20).await;
    members.signal(frozen, Signal::CONT);
    writer.save(20).await;

    members.kill(members.leader().await);
    writer.save(20).await;
    expect_versions(&mut feed, 21, 60).await;
    writer.check().await;
}

#[tokio::test]
async fn without_a_majority_nothing_is_fresh_and_a_refused_write_never_appears() {
    let mut members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.save(1).await;
    let mut feed = writer.store.follow();
    assert!(matches!(feed.recv().await, Some(Feed::Reset(_))));
    let leader = members.leader().await;
    members.kill((leader + 1) % 3);
    members.kill((leader + 2) % 3);
    let lost_at = std::time::Instant::now();

    assert!(writer.store.revision().await.is_err());
    eventually("the leader steps down", async || !writer.store.members().await[leader].healthy)
        .await;
    assert_eq!(writer.store.commit(&writer.next()).await, Outcome::Refused(Refusal::NoMajority));
    while let Ok(item) = feed.try_recv() {
        assert!(matches!(item, Feed::Fresh { asked_at, .. } if asked_at < lost_at));
    }
    members.start_all().await;
    writer.check().await;
    writer.save(1).await;
    expect_versions(&mut feed, 2, 2).await;
}

/// As it does on a full file system.
#[tokio::test]
async fn a_member_whose_etcd_keeps_exiting_beside_a_dead_one_comes_back_by_itself() {
    let mut members = Members::new(3);
    let fault = members.path("fault");
    members.before_etcd(&format!("[ \"$1\" = --version -o ! -e {} ] || exit 1", fault.display()));
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    writer.save(1).await;
    members.kill(2);
    std::fs::write(&fault, "").unwrap();
    crate::members::send(members.etcd_pid(0), Signal::KILL);
    eventually("it has exited twice", async || members.log(0).matches("status: 1").count() >= 2)
        .await;
    std::fs::remove_file(&fault).unwrap();
    writer.save(1).await;
    writer.check().await;
}

#[tokio::test]
async fn a_store_full_of_history_makes_room_by_itself() {
    let mut members = Members::new(1);
    members.flags = vec!["--quota-mib=4".into()];
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    writer.record_bytes = 100_000;
    // It would keep up with a slow writer by ordinary compaction, and the store would never be full.
    members.signal_supervisor(0, Signal::STOP);
    for _ in 0..70 {
        let mut overwrite = writer.next();
        overwrite.changes[0].records[0].0 = Id(1);
        // Were a write that filled the store called refused, its retry would meet a conflict.
        eventually("a write is saved", async || match writer.store.commit(&overwrite).await {
            Outcome::Saved(_) => true,
            Outcome::Refused(refusal) => {
                if refusal == Refusal::Full {
                    members.signal_supervisor(0, Signal::CONT);
                }
                false
            }
            outcome => panic!("{outcome:?}"),
        })
        .await;
        writer.saved += 1;
    }
    members.signal_supervisor(0, Signal::CONT);
    members.says(0, "short of space").await;
}

#[tokio::test]
async fn a_store_full_of_records_lets_them_be_deleted() {
    let mut members = Members::new(3);
    members.flags = vec!["--quota-mib=4".into()];
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    writer.record_bytes = 100_000;
    eventually("the store is full", async || match writer.store.commit(&writer.next()).await {
        Outcome::Saved(_) => {
            writer.saved += 1;
            false
        }
        outcome => outcome == Outcome::Refused(Refusal::Full),
    })
    .await;
    let mut deletion = writer.next();
    deletion.changes[0].records = (1..=writer.saved).map(|id| (Id(id), None)).collect();
    eventually("the records are deleted", async || {
        writer.store.commit(&deletion).await;
        writer.store.snapshot().await.is_ok_and(|all| all.tenants[0].records.is_empty())
    })
    .await;
    eventually("there is room again", async || {
        writer.store.size().is_some_and(|size| size.used_bytes < size.quota_bytes / 2)
    })
    .await;
}

#[tokio::test]
async fn the_supervisors_replace_a_failed_leader_but_not_one_whose_supervisor_alone_is_frozen() {
    let mut members = Members::new(3);
    // So long that Raft's own timer does not get there first, even on a busy machine.
    members.flags = vec!["--election-timeout-ms=4000".into()];
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    let elections = |members: &Members| {
        let started = |member| members.log(member).matches("starting an election").count();
        (0..3).map(started).sum::<usize>()
    };
    // Longer than it takes to start watching a leader, and to give up on one.
    let settle = async || tokio::time::sleep(Duration::from_secs(3)).await;

    let leader = members.leader().await;
    members.signal_supervisor(leader, Signal::STOP);
    members.signal((leader + 1) % 3, Signal::STOP);
    settle().await;
    members.signal(leader, Signal::CONT);
    members.signal((leader + 1) % 3, Signal::CONT);
    settle().await;
    assert_eq!((elections(&members), members.leader().await), (0, leader));

    members.signal(leader, Signal::STOP);
    writer.save(1).await;
    assert_eq!(elections(&members), 1);
    members.signal(leader, Signal::CONT);
    members.serving(&[0, 1, 2]).await;
    settle().await;

    members.kill(members.leader().await);
    writer.save(1).await;
    assert_eq!(elections(&members), 2);
    writer.check().await;
}

#[tokio::test]
async fn an_emptied_store_that_is_idle_does_not_go_on_reading_as_full() {
    let mut members = Members::new(1);
    members.flags = vec!["--quota-mib=16".into()];
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    writer.record_bytes = 1_000_000;
    writer.save(10).await;
    let is_half_full = |store: &Store| store.size().map(|it| it.used_bytes > it.quota_bytes / 2);
    eventually("it is half full", async || is_half_full(&writer.store) == Some(true)).await;
    // etcd's figure may be stale until its next write, which no tenant can make in a full store.
    let idle_at = writer.store.revision().await.unwrap().0;
    let is_written = async || writer.store.size().is_some_and(|it| it.revision_number > idle_at);
    eventually("the idle store is written", is_written).await;
    let mut deletion = writer.next();
    deletion.changes[0].records = (1..=writer.saved).map(|id| (Id(id), None)).collect();
    // etcd copies the pages that it changes, so these records have taken it to its quota. It refuses
    // deletions too until the supervisor has made room.
    eventually("the records are deleted", async || match writer.store.commit(&deletion).await {
        Outcome::Refused(Refusal::Full | Refusal::NoMajority) => false,
        Outcome::Refused(other) => panic!("{other:?}"),
        _ => writer.held().await.is_empty(),
    })
    .await;
    eventually("there is room again", async || is_half_full(&writer.store) == Some(false)).await;
}

/// A starting etcd announces itself through Raft. Here that entry is lost with its leader.
#[tokio::test]
async fn a_member_that_misses_its_own_announcement_serves_as_soon_as_it_has_caught_up() {
    let mut members = Members::new(5);
    // So that the leader goes on without a majority for long enough to take that entry.
    members.flags = vec!["--election-timeout-ms=5000".into()];
    members.env = vec![("ETCD_LOG_LEVEL", "warn")];
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    // On a busy machine they would move the leadership to one of those that are killed.
    members.all().for_each(|member| members.signal_supervisor(member, Signal::STOP));
    writer.save(1).await;
    let leader = members.leader().await;
    let [late, rest @ ..] = [1, 2, 3, 4].map(|it| (leader + it) % 5);
    let url = format!("https://{}", members.address(late));
    let log = format!("data-{leader}/etcd/member/wal/0000000000000000-0000000000000000.wal");
    let log = members.path(&log);
    let announcements = || {
        let mut bytes = vec![0; 1 << 18];
        File::open(&log).unwrap().read_exact(&mut bytes).unwrap();
        bytes.windows(url.len()).filter(|&it| it == url.as_bytes()).count()
    };
    let before = announcements();
    members.kill(late);
    members.clear_log(late);
    let gate = members.hold_new_etcds();
    members.start(late);
    members.says(late, "etcd is starting").await;
    rest.into_iter().for_each(|member| members.signal(member, Signal::KILL));
    drop(gate);
    eventually("it has announced itself", async || announcements() > before).await;
    members.signal(late, Signal::STOP);
    members.kill(leader);

    members.flags.clear();
    for member in rest {
        members.kill(member);
        members.start(member);
    }
    writer.save(1).await;
    members.signal(late, Signal::CONT);
    members.says(late, "state: serving").await;
    let has_timed_out = members.log(late).contains("failed to publish local member");
    assert!(!has_timed_out);
    writer.check().await;
}

/// The first member has a quota of 4 MiB, and its supervisor is frozen. The others have plenty.
async fn with_one_small_quota() -> (Members, Writer) {
    let mut members = Members::new(3);
    members.flags = vec!["--quota-mib=4".into()];
    members.start(0);
    members.flags.clear();
    members.start_all().await;
    members.says(0, "serving").await;
    members.signal_supervisor(0, Signal::STOP);
    let writer = Writer { record_bytes: 100_000, ..Writer::new(&members).await };
    (members, writer)
}

#[tokio::test]
async fn a_member_that_only_applies_writes_beyond_its_quota_stops_none() {
    let (members, writer) = with_one_small_quota().await;
    let mut writer = Writer { store: members.client_of(1).await, ..writer };
    writer.save(60).await;
    assert!(!members.log(1).contains("short of space"));
}

#[tokio::test]
async fn a_file_that_outgrows_its_quota_without_an_alarm_is_rewritten() {
    let (members, writer) = with_one_small_quota().await;
    let mut writer = Writer { store: members.client_of(1).await, record_bytes: 8, ..writer };
    let globals = vec![("overwritten".into(), Some(vec![1; 100_000]))];
    let overwrite = Transaction { globals, ..Transaction::default() };
    let watcher = Writer::new(&members).await;
    let size = async || watcher.store.members().await[0].size_bytes;
    eventually("it is too large", async || {
        writer.store.commit(&overwrite).await;
        size().await > 4 << 20
    })
    .await;
    members.signal_supervisor(0, Signal::CONT);
    eventually("it fits again", async || {
        writer.save(1).await;
        (1..4 << 20).contains(&size().await)
    })
    .await;
}

#[tokio::test]
async fn a_full_member_whose_supervisor_is_frozen_has_its_file_rewritten_by_the_others() {
    let (members, writer) = with_one_small_quota().await;
    let mut writer = Writer { store: members.client_of(0).await, record_bytes: 8, ..writer };
    let globals = vec![("overwritten".into(), Some(vec![1; 100_000]))];
    let overwrite = Transaction { globals, ..Transaction::default() };
    eventually("it is full", async || {
        matches!(writer.store.commit(&overwrite).await, Outcome::Refused(_) | Outcome::Unknown)
            && writer.store.size().is_some()
            && members.log(1).contains("short of space")
    })
    .await;
    writer.save(2).await;
}
