//! Finds the revisions that a member's log comes to, by running an etcd without peers on a copy of its files.
//!
//! A log only has requests. Which of them succeed shows once they are applied, and the member itself may apply none without a leader.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use meshgate_model::Revision;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::data::{Files, ignore_missing};
use super::decision::Position;
use super::process;
use super::rejoin::SEGMENT_BYTES;
use super::state::Supervisor;
use super::wal::Wal;
use crate::backup::prefixes::Prefixes;
use crate::etcd::membership::ListMembers;
use crate::{Store, StoreArgs};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Enough for the largest store.
const READ_TIMEOUT: Duration = Duration::from_secs(600);
/// A disk that could not be read is left alone for this long.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// How far a log reaches, with every entry applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Reach {
    pub last: Position,
    /// By `--store-prefix`, without its last slash.
    pub revisions: BTreeMap<String, Revision>,
}

/// `None` while the log is being read.
pub(super) type Answer = Result<Option<Reach>, String>;

/// The reading of this member's log.
#[derive(Default)]
pub(super) struct Reading {
    is_under_way: bool,
    /// With where the log ended then, and when that was over.
    latest: Option<(Position, Instant, Result<Reach, String>)>,
}

/// Begins a reading if there is none of the log as it is now.
pub(super) fn answer(supervisor: &Arc<Supervisor>) -> Answer {
    let last = supervisor.report().disk.log_end().ok_or("it has none")?;
    let mut reading = supervisor.reading.lock();
    let latest = reading.latest.clone().filter(|it| it.0 == last);
    let is_due = latest.as_ref().is_none_or(|it| it.2.is_err() && it.1.elapsed() > RETRY_PAUSE);
    if is_due && !std::mem::replace(&mut reading.is_under_way, true) {
        let supervisor = supervisor.clone();
        tokio::spawn(async move {
            let reach = read(&supervisor, last).await.map_err(|error| format!("{error:#}"));
            let latest = Some((last, Instant::now(), reach));
            *supervisor.reading.lock() = Reading { is_under_way: false, latest };
        });
    }
    latest.map(|it| it.2).transpose()
}

fn scratch(files: &Files) -> PathBuf {
    files.root().join("scratch")
}

/// Those of a supervisor that was killed while it read.
pub(super) fn remove_leftovers(files: &Files) -> io::Result<()> {
    ignore_missing(fs::remove_dir_all(scratch(files)))
}

async fn read(supervisor: &Supervisor, last: Position) -> anyhow::Result<Reach> {
    let folder = duplicate(supervisor).await?;
    let copy = Files::new(folder.path());
    let (mut wal, torn) = (Wal::new(copy.wal()), folder.path().join("torn"));
    spawn_blocking(move || {
        ensure!(wal.catch_up()?.map(|it| it.last) == Some(last), "it has changed meanwhile");
        Ok(wal.commit_all(&torn)?)
    })
    .await??;
    let address = process::private_address(&supervisor.config)?;
    let mut etcd = process::start_without_peers(supervisor, &copy, address)?;
    let open = |prefix: &str| {
        Store::open(&StoreArgs {
            store: vec![address.to_string()],
            store_credentials: Some(supervisor.config.args.credentials.clone()),
            store_prefix: prefix.into(),
        })
    };
    let read = async {
        loop {
            if let Ok(own) = supervisor.connect(address).await
                && own.call(ListMembers { linearizable: true }).await.is_ok()
            {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        let (all, mut revisions) = (open("")?, BTreeMap::new());
        let read = |range| all.client.router.retry(range, Instant::now() + READ_TIMEOUT);
        for prefix in Prefixes::default().list(read).await? {
            let tip = open(&prefix)?.client.tip().await?;
            revisions.insert(prefix, tip.epoch_key.revision);
        }
        anyhow::Ok(revisions)
    };
    let revisions = tokio::select! {
        read = timeout(READ_TIMEOUT, read) => read.context("etcd takes too long")??,
        exit = etcd.wait() => bail!("etcd ended on a copy of its files ({})", exit?),
    };
    etcd.kill().await?;
    spawn_blocking(|| drop(folder));
    Ok(Reach { last, revisions })
}

/// A folder like `--dir`, with a copy of the member's database and log.
pub(super) async fn duplicate(supervisor: &Supervisor) -> anyhow::Result<TempDir> {
    let files = supervisor.files.clone();
    let needed = files.used_bytes() + SEGMENT_BYTES;
    let has_room = supervisor.data.lock().free_bytes()? >= needed;
    ensure!(has_room, "--dir needs {} MiB of free space for a copy", needed >> 20);
    spawn_blocking(move || {
        fs::create_dir_all(scratch(&files))?;
        let folder = TempDir::new_in(scratch(&files))?;
        files.copy_to(&Files::new(folder.path()))?;
        Ok(folder)
    })
    .await?
}
