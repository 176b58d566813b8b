//! Backup and restore, as a follower and a writer see them.

use meshgate_model::{Epoch, Outcome, Snapshot, Version};
use meshgate_store::Feed;
use tokio::sync::mpsc::Receiver;
use tokio::time::timeout;

use crate::members::{Members, PATIENCE};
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
    assert_eq!(writer.store.commit(&writer.next()).await, Outcome::Conflict);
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
    assert_eq!(writer.store.commit(&writer.next()).await, Outcome::Conflict);
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert!(members.tool(&["restore", "--epoch=1"]).await.status.success());
    let after = next_reset(&mut feed).await;
    assert_eq!(after.revision.epoch(), Epoch(1));
    assert_eq!(after.tenants[0].records, before.tenants[0].records);
}
