//! Restores against one real etcd, each held just before its switch while something else happens.

#![allow(clippy::unwrap_used, clippy::panic, reason = "test helpers")]

use std::sync::Arc;
use std::time::Duration;

use meshgate_model::{
    Change, Epoch, Head, Host, HostRole, Id, Object, Outcome, Record, RetiredName, TenantId,
    Transaction,
};
use meshgate_store::testing::{Etcd, stored_epochs};
use meshgate_store::{BackupArgs, RestoreArgs, Store, StoreArgs, backup, restore};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

const TENANT: TenantId = TenantId(7);

struct Site {
    etcd: Etcd,
    store: Store,
    dir: TempDir,
}

#[derive(Clone, Copy, PartialEq)]
enum Switch {
    Unsent,
    Held,
    Released,
}

/// All that a client has sent on each of its connections.
type Recording = Arc<Mutex<Vec<Vec<u8>>>>;

impl Site {
    async fn new() -> Self {
        let etcd = Etcd::start().await.unwrap();
        let store = Store::connect(&etcd.args()).await.unwrap();
        Self { etcd, store, dir: tempfile::tempdir().unwrap() }
    }

    async fn save(&self, tenant: TenantId, id: u64, object: Option<Object>) {
        let all = self.store.snapshot().await.unwrap();
        let held = all.tenants.iter().find(|it| it.tenant == tenant).map(|it| it.head.version);
        let head = Head {
            version: held.unwrap_or_default().next(all.revision.epoch()),
            ..Head::default()
        };
        let records = vec![(Id(id), Some(Record { object, ..Record::default() }))];
        let changes = vec![Change { tenant, head, records }];
        let write = Transaction { basis: all.revision, changes, ..Transaction::default() };
        assert!(matches!(self.store.commit(&write).await, Outcome::Saved(_)));
    }

    async fn ids(&self) -> Vec<u64> {
        let all = self.store.snapshot().await.unwrap().tenants;
        all.iter().flat_map(|it| &it.records).map(|(id, _)| id.0).collect()
    }

    async fn back_up(&self, name: &str) {
        backup(BackupArgs { file: self.dir.path().join(name), store: self.etcd.args() })
            .await
            .unwrap();
    }

    fn args(&self, name: &str, replace: bool) -> RestoreArgs {
        let file = self.dir.path().join(name);
        let fleet = (!replace).then(|| self.dir.path().join("fleet.json"));
        fleet.iter().for_each(|path| std::fs::write(path, r#"{"hosts": []}"#).unwrap());
        RestoreArgs { retire: false, file, replace, fleet, epoch: Some(9), store: self.etcd.args() }
    }

    async fn restore_around(
        &self,
        args: RestoreArgs,
        meanwhile: impl AsyncFnOnce(Vec<Vec<u8>>),
    ) -> anyhow::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store =
            StoreArgs { store: vec![listener.local_addr().unwrap().to_string()], ..args.store };
        let (switch, sent) = (watch::Sender::new(Switch::Unsent), Recording::default());
        tokio::spawn(proxy(
            listener,
            self.etcd.args().store.remove(0),
            switch.clone(),
            sent.clone(),
        ));
        let interfere = async {
            switch.subscribe().wait_for(|it| *it == Switch::Held).await.unwrap();
            let sent = sent.lock().clone();
            Box::pin(meanwhile(sent)).await;
            switch.send_replace(Switch::Released);
        };
        // Unoptimised, two restores within each other do not fit a test's stack.
        let restoring = Box::pin(restore(RestoreArgs { store, ..args }));
        let both = async { tokio::join!(restoring, interfere).0 };
        timeout(Duration::from_secs(90), both).await.unwrap()
    }
}

async fn proxy(listener: TcpListener, to: String, switch: watch::Sender<Switch>, sent: Recording) {
    for index in 0.. {
        let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
        let (mut from_etcd, mut to_etcd) = TcpStream::connect(&to).await.unwrap().into_split();
        let _ = (to_client.as_ref().set_nodelay(true), to_etcd.as_ref().set_nodelay(true));
        tokio::spawn(async move { tokio::io::copy(&mut from_etcd, &mut to_client).await });
        let (switch, sent, mut bytes) = (switch.clone(), sent.clone(), vec![0; 1 << 16]);
        sent.lock().push(Vec::new());
        tokio::spawn(async move {
            while let Ok(length @ 1..) = from_client.read(&mut bytes).await {
                // The put of `9` to the epoch key.
                if bytes[..length].windows(7).any(|it| it == b"/tip\x12\x019") {
                    switch.send_modify(|it| {
                        *it = if *it == Switch::Unsent { Switch::Held } else { *it }
                    });
                    switch.subscribe().wait_for(|it| *it == Switch::Released).await.unwrap();
                }
                sent.lock()[index].extend(&bytes[..length]);
                let _ = to_etcd.write_all(&bytes[..length]).await;
            }
        });
    }
}

#[tokio::test]
async fn late_copies_of_a_restores_requests_change_nothing() {
    let site = Site::new().await;
    site.save(TENANT, 1, None).await;
    site.back_up("backup").await;
    site.save(TENANT, 2, None).await;
    let replay = async |sent: Vec<Vec<u8>>| {
        // Each beginning, so that every request is the last to arrive in one of them.
        for bytes in &sent {
            let ends = bytes.windows(4).enumerate().filter(|(_, it)| it == b"ring").map(|it| it.0);
            let ends: Vec<_> = ends.map(|at| bytes.len().min(at + 200)).collect();
            for end in ends.into_iter().rev() {
                let mut late = TcpStream::connect(&site.etcd.args().store[0]).await.unwrap();
                late.write_all(&bytes[..end]).await.unwrap();
                let quiet = Duration::from_millis(30);
                while let Ok(Ok(1..)) = timeout(quiet, late.read(&mut [0; 4096])).await {}
                if stored_epochs(&site.store).await.unwrap() == [Epoch(0)] {
                    return;
                }
            }
        }
    };
    site.restore_around(site.args("backup", true), replay).await.unwrap();
    assert_eq!(site.ids().await, [1]);
    assert_eq!(stored_epochs(&site.store).await.unwrap(), [Epoch(9)]);
}

#[tokio::test]
async fn a_restore_without_replace_gives_way_to_a_write_and_leaves_nothing() {
    let mut site = Site::new().await;
    site.save(TENANT, 1, None).await;
    site.back_up("backup").await;
    site.etcd.wipe().await.unwrap();
    let write = async |_| site.save(TENANT, 2, None).await;
    let error = site.restore_around(site.args("backup", false), write).await.unwrap_err();
    assert!(error.to_string().contains("--replace"), "{error}");
    assert_eq!(site.ids().await, [2]);
    assert_eq!(stored_epochs(&site.store).await.unwrap(), [Epoch(0)]);
}

#[tokio::test]
async fn of_two_restores_at_once_only_the_one_that_took_effect_says_so() {
    let site = Site::new().await;
    site.save(TENANT, 1, None).await;
    site.back_up("first").await;
    site.save(TENANT, 2, None).await;
    site.back_up("second").await;
    let second = async |_| restore(site.args("second", true)).await.unwrap();
    site.restore_around(site.args("first", true), second).await.unwrap_err();
    assert_eq!(site.ids().await, [1, 2]);
}

#[tokio::test]
async fn a_retirement_just_before_the_switch_is_kept() {
    let site = Site::new().await;
    let retired = |name: &str| {
        Some(Object::RetiredName(RetiredName {
            name: name.into(),
            times: 1,
            ..RetiredName::default()
        }))
    };
    site.save(TenantId::FLEET, 1, retired("early")).await;
    site.save(TENANT, 5, None).await;
    site.back_up("backup").await;
    site.save(TENANT, 6, None).await;
    let retire = async |_| site.save(TenantId::FLEET, 2, retired("late")).await;
    site.restore_around(site.args("backup", true), retire).await.unwrap();
    assert_eq!(site.ids().await, [1, 2, 5]);
    site.save(TenantId::FLEET, 3, retired("later")).await;
}

#[tokio::test]
async fn a_wiped_store_is_not_backed_up_over_the_last_backup() {
    let mut site = Site::new().await;
    site.save(TENANT, 1, None).await;
    site.back_up("backup").await;
    site.etcd.wipe().await.unwrap();
    let file = site.dir.path().join("backup");
    backup(BackupArgs { file, store: site.etcd.args() }).await.unwrap_err();
    restore(site.args("backup", false)).await.unwrap();
    assert_eq!(site.ids().await, [1]);
}

fn host(name: &str, port: u16) -> Host {
    Host::new(name, ([127, 0, 0, 1], port).into(), HostRole::Host)
}

fn retired_once(name: &str) -> Object {
    Object::RetiredName(RetiredName { name: name.into(), times: 1, ..RetiredName::default() })
}

/// A store with the host `first`, and a restore of it whose fleet file lists that.
async fn with_one_host() -> (Site, RestoreArgs) {
    let site = Site::new().await;
    site.save(TenantId::FLEET, 900, Some(Object::Host(host("first", 1)))).await;
    site.back_up("backup").await;
    let path = site.dir.path().join("listed.json");
    std::fs::write(&path, serde_json::json!({"hosts": [host("first", 1)]}).to_string()).unwrap();
    let args = RestoreArgs { fleet: Some(path), ..site.args("backup", true) };
    (site, args)
}

#[tokio::test]
async fn a_fleet_file_undoes_no_join_and_no_retirement_that_comes_while_the_restore_waits() {
    for (id, object) in [(901, Object::Host(host("late", 2))), (900, retired_once("first"))] {
        let (site, args) = with_one_host().await;
        let change = async |_| site.save(TenantId::FLEET, id, Some(object)).await;
        let error = site.restore_around(args, change).await.unwrap_err();
        assert!(error.to_string().contains("since this command began"), "{error}");
        assert_eq!(stored_epochs(&site.store).await.unwrap(), [Epoch(0)]);
    }
}

#[tokio::test]
async fn an_open_store_refuses_a_fleet_file_from_before_a_retirement() {
    let (site, args) = with_one_host().await;
    site.save(TenantId::FLEET, 900, Some(retired_once("first"))).await;
    let error = restore(args.clone()).await.unwrap_err();
    assert!(error.to_string().contains("lists first"), "{error}");
    restore(RestoreArgs { retire: true, ..args }).await.unwrap();
}

#[tokio::test]
async fn a_second_restore_brings_back_no_agent_that_the_first_has_left_out() {
    let (mut site, older) = with_one_host().await;
    site.save(TenantId::FLEET, 901, Some(Object::Host(host("late", 2)))).await;
    site.back_up("newer").await;
    site.etcd.wipe().await.unwrap();
    restore(older).await.unwrap();
    restore(RestoreArgs { epoch: Some(10), ..site.args("newer", true) }).await.unwrap();
    let all = Store::connect(&site.etcd.args()).await.unwrap().snapshot().await.unwrap();
    let view = meshgate_writer::View::of(&all).unwrap();
    assert!(
        view.host("first").is_some() && view.host("late").is_none() && view.retirements("late") > 0
    );
}
