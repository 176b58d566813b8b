//! The client against one real etcd. The faults of several members are in the cli's tests.

#![allow(clippy::unwrap_used, clippy::panic, reason = "test helpers")]

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use meshgate_model::{
    Change, Commit, Head, Id, MAX_TRANSACTION_KEYS, Outcome, Record, Refusal, Revision, TenantId,
    Transaction, Version,
};
use meshgate_store::testing::Etcd;
use meshgate_store::{Feed, Store, StoreArgs};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::sync::mpsc::Receiver;

fn change(tenant: u64, version: u64, ids: std::ops::Range<u64>) -> Change {
    let record = |id: u64| Some(Record { meta: id.to_le_bytes().into(), ..Record::default() });
    Change {
        tenant: TenantId(tenant),
        head: Head { version: Version(version), ..Head::default() },
        records: ids.map(|id| (Id(id), record(id))).collect(),
    }
}

fn only(change: Change) -> Transaction {
    Transaction { changes: vec![change], ..Transaction::default() }
}

async fn save(store: &Store, transaction: &Transaction) -> Revision {
    match store.commit(transaction).await {
        Outcome::Saved(revision) => revision,
        outcome => panic!("{outcome:?}"),
    }
}

/// On a busy machine one attempt may run out of time. It is then sent until it has a verdict.
async fn save_large(store: &Store, transaction: &Transaction) {
    for is_repeat in (0..20).map(|attempt| attempt > 0) {
        match store.commit(transaction).await {
            Outcome::Saved(_) => return,
            // Nobody else writes, so that is an earlier attempt.
            Outcome::Conflict if is_repeat => return,
            Outcome::Unknown | Outcome::Refused(Refusal::NoMajority) => {}
            outcome => panic!("{outcome:?}"),
        }
    }
    panic!("the store gives no verdict");
}

async fn next_commits(feed: &mut Receiver<Feed>) -> Vec<Commit> {
    loop {
        if let Feed::Commits(commits) = feed.recv().await.unwrap() {
            return commits;
        }
    }
}

#[tokio::test]
async fn a_linked_change_is_saved_only_after_the_very_change_that_it_follows() {
    let etcd = Etcd::start().await.unwrap();
    let store = Store::connect(&etcd.args()).await.unwrap();
    let linked = |version, mark, follows: Option<u64>| {
        let follows = follows.map(|mark| (change(1, 1, 0..1).head, mark));
        let links = vec![meshgate_model::Link { tenant: TenantId(1), mark, follows }];
        Transaction { links, ..only(change(1, version, 0..1)) }
    };
    assert_eq!(store.commit(&linked(2, 9, Some(7))).await, Outcome::Conflict);
    save(&store, &linked(1, 7, None)).await;
    assert_eq!(store.commit(&linked(2, 9, Some(8))).await, Outcome::Conflict);
    save(&store, &linked(2, 9, Some(7))).await;
}

#[tokio::test]
async fn every_guard_can_fail_and_then_nothing_is_written() {
    let etcd = Etcd::start().await.unwrap();
    let store = Store::connect(&etcd.args()).await.unwrap();
    let claimed = vec![("claim".to_owned(), Some(vec![1]))];
    let basis =
        save(&store, &Transaction { globals: claimed.clone(), ..only(change(1, 1, 0..1)) }).await;
    let good = Transaction {
        basis,
        unchanged: vec![(TenantId(1), Version(1)), (TenantId(3), Version::ZERO)],
        global_guards: claimed,
        ..only(change(2, 1, 0..1))
    };
    for bad in [
        Transaction { changes: vec![change(2, 1, 0..1), change(1, 1, 0..1)], ..good.clone() },
        Transaction { changes: vec![change(2, 2, 0..1)], ..good.clone() },
        Transaction { unchanged: vec![(TenantId(1), Version::ZERO)], ..good.clone() },
        Transaction { global_guards: vec![("claim".into(), None)], ..good.clone() },
        Transaction { global_guards: vec![("claim".into(), Some(vec![2]))], ..good.clone() },
        Transaction { basis: Revision(basis.0 + 1), ..good.clone() },
    ] {
        assert_eq!(store.commit(&bad).await, Outcome::Conflict);
    }
    let huge = only(change(2, 1, 0..MAX_TRANSACTION_KEYS as u64));
    assert_eq!(store.commit(&huge).await, Outcome::Refused(Refusal::TooLarge));
    assert_eq!(store.revision().await, Ok(basis));
    save(&store, &good).await;
}

#[tokio::test]
async fn a_feed_gives_a_snapshot_of_many_pages_and_then_what_was_written() {
    let etcd = Etcd::start().await.unwrap();
    let store = Store::connect(&etcd.args()).await.unwrap();
    for part in 0..11 {
        save(&store, &only(change(1, part + 1, part * 1000..(part + 1) * 1000))).await;
    }
    save(&store, &only(change(1 << 57, 1, 0..2))).await;
    let mut feed = store.follow();
    let Some(Feed::Reset(snapshot)) = feed.recv().await else { panic!() };
    assert!(snapshot.tenants == [change(1, 11, 0..11_000), change(1 << 57, 1, 0..2)]);

    let mut changes = vec![change(5, 1, 0..2), change(1, 12, 0..1)];
    changes[1].records.push((Id(9), None));
    let globals = vec![("a/b".to_owned(), Some(vec![1]))];
    let both =
        Transaction { changes: changes.clone(), globals: globals.clone(), ..Default::default() };
    let revision = save(&store, &both).await;
    assert_eq!(next_commits(&mut feed).await, [Commit { revision, changes, globals }]);
}

#[tokio::test]
async fn other_users_of_the_etcd_do_not_move_the_revision() {
    let etcd = Etcd::start().await.unwrap();
    let store = Store::connect(&etcd.args()).await.unwrap();
    let ours = save(&store, &only(change(1, 1, 0..1))).await;
    let mut feed = store.follow();
    feed.recv().await;
    let neighbour = StoreArgs { store_prefix: "/meshgate2".into(), ..etcd.args() };
    let neighbour = Store::connect(&neighbour).await.unwrap();
    neighbour.revision().await.unwrap();
    save(&neighbour, &only(change(1, 1, 0..1))).await;

    let written_at = std::time::Instant::now();
    assert_eq!(store.revision().await, Ok(ours));
    loop {
        let Some(Feed::Fresh { revision, asked_at }) = feed.recv().await else { panic!() };
        assert_eq!(revision, ours);
        if asked_at > written_at {
            return;
        }
    }
}

/// Passes requests on. Once `lose` is set, it drops the connection in place of the answer to the
/// next large one.
async fn lossy_proxy(listener: TcpListener, target: String, lose: Arc<AtomicBool>) {
    loop {
        let (mut client, mut server) =
            (listener.accept().await.unwrap().0, TcpStream::connect(&target).await.unwrap());
        let lose = lose.clone();
        tokio::spawn(async move {
            let (mut up, mut down, mut doomed) = (vec![0; 1 << 16], vec![0; 1 << 16], false);
            loop {
                tokio::select! {
                    Ok(length @ 1..) = client.read(&mut up) => {
                        doomed |= length > 1000 && lose.swap(false, Ordering::SeqCst);
                        server.write_all(&up[..length]).await.unwrap();
                    }
                    Ok(length @ 1..) = server.read(&mut down) => {
                        // Shorter messages are HTTP/2's own.
                        if doomed && length > 100 {
                            return;
                        }
                        client.write_all(&down[..length]).await.unwrap();
                    }
                    else => return,
                }
            }
        });
    }
}

#[tokio::test]
async fn a_write_whose_answer_is_lost_is_found_to_be_saved_once() {
    let etcd = Etcd::start().await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxied =
        StoreArgs { store: vec![listener.local_addr().unwrap().to_string()], ..etcd.args() };
    let lose = Arc::new(AtomicBool::new(true));
    tokio::spawn(lossy_proxy(listener, etcd.args().store.remove(0), lose.clone()));
    let store = Store::connect(&proxied).await.unwrap();

    let revision = save(&store, &only(change(1, 1, 0..50))).await;
    assert!(!lose.load(Ordering::SeqCst));
    assert_eq!(store.revision().await, Ok(revision));
}

/// Passes everything on, but holds up the first long answer until `release` is notified.
/// It breaks off any later one, so that a reader cannot simply begin again.
async fn stalling_proxy(
    listener: TcpListener,
    target: String,
    stalled: Arc<Notify>,
    release: Arc<Notify>,
) {
    let is_spent = Arc::new(AtomicBool::new(false));
    loop {
        let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
        let (mut from_server, mut to_server) =
            TcpStream::connect(&target).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
        let (stalled, release, is_spent) = (stalled.clone(), release.clone(), is_spent.clone());
        tokio::spawn(async move {
            let passed =
                tokio::io::copy(&mut (&mut from_server).take(50_000), &mut to_client).await?;
            if passed == 50_000 {
                if is_spent.swap(true, Ordering::SeqCst) {
                    return Ok(0);
                }
                stalled.notify_one();
                release.notified().await;
            }
            tokio::io::copy(&mut from_server, &mut to_client).await
        });
    }
}

#[tokio::test]
async fn a_snapshot_needs_no_history_and_is_of_one_moment() {
    let etcd = Etcd::start().await.unwrap();
    let store = Store::connect(&etcd.args()).await.unwrap();
    let (last, globals) = (1 << 57, |name: &str, value| vec![(name.to_owned(), value)]);
    let first =
        Transaction { globals: globals("gone", Some(vec![1])), ..only(change(1, 1, 0..12_000)) };
    save_large(&store, &first).await;
    save(&store, &only(change(last, 1, 0..3))).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let slow = StoreArgs { store: vec![listener.local_addr().unwrap().to_string()], ..etcd.args() };
    let (stalled, release) = (Arc::new(Notify::new()), Arc::new(Notify::new()));
    tokio::spawn(stalling_proxy(
        listener,
        etcd.args().store.remove(0),
        stalled.clone(),
        release.clone(),
    ));
    let slow = Store::connect(&slow).await.unwrap();

    // In the middle of the first page: keys before it, in it and after it change, and history goes.
    let meanwhile = async {
        stalled.notified().await;
        let mut changes =
            vec![change(0, 1, 0..2), change(1, 2, 11_999..12_005), change(last, 2, 5..6)];
        changes[1].records.extend([(Id(7), None), (Id(11_000), None)]);
        changes[2].records.push((Id(1), None));
        let globals = [globals("gone", None), globals("new", Some(vec![2]))].concat();
        save(&store, &Transaction { changes, globals, ..Transaction::default() }).await;
        let mut feed = store.follow();
        feed.recv().await;
        save(&store, &only(change(last, 3, 6..7))).await;
        // By now every watch has been given the first change.
        next_commits(&mut feed).await;
        etcd.compact().await.unwrap();
        release.notify_one();
    };
    let (read, ()) = tokio::join!(slow.snapshot(), meanwhile);
    assert!(read.unwrap() == store.snapshot().await.unwrap());
}
