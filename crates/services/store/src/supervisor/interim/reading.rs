//! Reads what a member's log comes to, by running an etcd without peers on a copy of its files.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use meshgate_model::{HostRole, encode_stored};
use tempfile::TempDir;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::backup::fleet::in_service;
use crate::client::interim::{COPY_TIMEOUT, Offer};
use crate::etcd::membership::{GetHash, ListMembers};
use crate::supervisor::data::{Files, ignore_missing};
use crate::supervisor::decision::Pin;
use crate::supervisor::maintenance::LOW_DISK_BYTES;
use crate::supervisor::process;
use crate::supervisor::state::Supervisor;
use crate::supervisor::wal::Wal;
use crate::{Store, StoreArgs};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct Reading {
    pub offer: Offer,
    /// The snapshot.
    pub encoded: Vec<u8>,
}

fn scratch(files: &Files) -> PathBuf {
    files.root().join("interim")
}

/// Those of a supervisor that was killed while it read.
pub(in crate::supervisor) fn remove_leftovers(files: &Files) -> io::Result<()> {
    ignore_missing(fs::remove_dir_all(scratch(files)))
}

/// The cloud under `prefix`, with every entry up to `end` applied. The member's own files are only read.
pub(super) async fn read(
    supervisor: &Supervisor,
    end: Pin,
    prefix: &str,
) -> anyhow::Result<Reading> {
    let files = supervisor.files.clone();
    ensure!(!files.is_disputed(), "its database differs from another member's");
    let needed = files.used_bytes() + LOW_DISK_BYTES;
    let has_room = supervisor.data.lock().free_bytes()? >= needed;
    ensure!(has_room, "--dir needs {} MiB of free space for that", needed >> 20);
    let folder = spawn_blocking(move || duplicate(&files, end)).await??;
    let address = process::private_address(&supervisor.config)?;
    let mut etcd = process::start_without_peers(supervisor, &Files::new(folder.path()), address)?;
    let read = async {
        let own = loop {
            if let Ok(own) = supervisor.connect(address).await
                && own.call(ListMembers { linearizable: true }).await.is_ok()
            {
                break own;
            }
            sleep(POLL_INTERVAL).await;
        };
        let args = StoreArgs {
            store: vec![address.to_string()],
            store_credentials: Some(supervisor.config.args.credentials.clone()),
            store_prefix: prefix.into(),
        };
        let store = Store::open(&args)?;
        let snapshot = async {
            // This fails if the store is closed.
            let tip = store.client.epoch_key().await?;
            ensure!(!tip.epoch_key.is_blank(), "it holds no cloud under {prefix}");
            Ok(store.client.snapshot(tip).await?.0)
        };
        let hash = async { Ok(own.call(GetHash { revision: 0 }).await?) };
        let (snapshot, hash) = tokio::try_join!(snapshot, hash)?;
        ensure!(!hash.is_malformed, "its database is damaged");
        Ok(snapshot)
    };
    let snapshot = tokio::select! {
        read = timeout(COPY_TIMEOUT, read) => read.context("etcd takes too long")??,
        exit = etcd.wait() => bail!("etcd ended on a copy of its files ({})", exit?),
    };
    etcd.kill().await?;
    let encode = move || {
        drop(folder);
        let agents = in_service(&snapshot.tenants).into_iter().map(|it| it.host);
        let gateways = agents.filter(|it| it.role == HostRole::Gateway).map(|it| it.name).collect();
        let encoded = encode_stored(&snapshot);
        let (revision, raft_term) = (snapshot.revision, end.last.term);
        let offer = Offer { revision, raft_term, gateways, bytes: encoded.len() };
        Reading { offer, encoded }
    };
    Ok(spawn_blocking(encode).await?)
}

/// A folder like `--dir`, whose whole log counts as committed.
fn duplicate(files: &Files, end: Pin) -> anyhow::Result<TempDir> {
    fs::create_dir_all(scratch(files))?;
    let folder = TempDir::new_in(scratch(files))?;
    let copy = Files::new(folder.path());
    copy_files(&files.wal(), &copy.wal())?;
    copy_files(&files.snapshots(), &copy.snapshots())?;
    let mut wal = Wal::new(copy.wal());
    ensure!(wal.catch_up()?.map(Pin::from) == Some(end), "its log has changed meanwhile");
    wal.commit_all(&folder.path().join("torn"))?;
    Ok(folder)
}

/// Leaves out the empty segments that etcd keeps ready.
fn copy_files(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.path().extension().is_none_or(|it| it != "tmp") {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
