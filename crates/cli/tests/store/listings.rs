//! The quick way to read the whole store. A reader falls back on the slow one, so no other test would miss it.

use std::{fs::File, os::unix::fs::FileExt};

use meshgate_model::{Id, Outcome, Snapshot, Transaction};
use meshgate_pki::{Authority, Secret};
use meshgate_store::{Store, StoreArgs, testing};

use crate::damage::{CLAIM, VALUE, claim, database, places, with_a_claim};
use crate::members::{Members, eventually};
use crate::writer::{TENANT, Writer};

async fn listed(store: &Store) -> Snapshot {
    let mut listed = None;
    eventually("a listing", async || {
        listed = testing::list(store).await.ok();
        listed.is_some()
    })
    .await;
    listed.unwrap()
}

#[tokio::test]
async fn a_relay_is_listed_each_record_as_it_was_last_written_and_none_that_was_deleted() {
    let members = Members::started(3).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    let mut write = Transaction { globals: claim(VALUE), ..writer.next() };
    let records = &mut write.changes[0].records;
    records[0].1.as_mut().unwrap().meta = b"written again".to_vec();
    *records = vec![(Id(1), None), (Id(2), records[0].1.clone())];
    let is_saved =
        async || matches!(writer.store.commit(&write).await, Outcome::Saved(_) | Outcome::Conflict);
    eventually("it is saved", is_saved).await;

    let (authority, reader) = (Authority::store(&Secret::new("test")), members.path("reader"));
    authority.unwrap().issue_store_reader("relay").unwrap().save(&reader).unwrap();
    let args = StoreArgs { store_credentials: Some(reader), ..members.args() };
    let relay = Store::open(&args).unwrap();
    let has_access_control = || members.all().any(|it| members.log(it).contains("access control"));
    eventually("access control", async || has_access_control()).await;
    for is_compacted in [false, true] {
        if is_compacted {
            eventually("compaction", async || testing::drop_history(&writer.store).await.is_ok())
                .await;
        }
        let Snapshot { tenants, globals, .. } = listed(&relay).await;
        let records = tenants.iter().flat_map(|it| &it.records);
        let metas = Vec::from_iter(records.map(|(id, it)| (id.0, &it.as_ref().unwrap().meta[..])));
        assert_eq!(metas, [(2, &b"written again"[..]), (3, &[1; 8])]);
        assert_eq!(globals, [(CLAIM.to_owned(), VALUE.to_vec())]);
    }
}

/// The damage takes the record out of the range that is listed, so no checksum shows it.
#[tokio::test]
async fn a_listing_is_not_believed_if_two_members_differ() {
    let members = with_a_claim().await;
    let (store, leader) = (members.client().await, members.leader().await);
    assert_eq!(listed(&store).await.tenants[0].records.len(), 1);
    // The listing comes from the leader, and the hash from either of the others.
    let (path, key) =
        (database(&members, leader), format!("/meshgate/e/000000/t/{:016x}/", TENANT.0));
    let file = File::options().write(true).open(&path).unwrap();
    for at in places(&path, key.as_bytes()) {
        file.write_all_at(b"!", at as u64).unwrap();
    }
    eventually("the members differ", async || match testing::list(&store).await {
        Ok(all) => {
            assert_eq!(all.tenants[0].records.len(), 1, "the damaged member was believed");
            false
        }
        Err(error) => error.to_string().contains("list different keys"),
    })
    .await;
}
