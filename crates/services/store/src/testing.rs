//! A real, one-member etcd for the tests of this crate and of those that use it.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::FutureExt;
use meshgate_model::{
    Change, Epoch, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS, TenantId, encode_stored,
};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tempfile::TempDir;
use tokio::time::Instant;

use crate::client::checksum::{read_both, unsealed};
use crate::client::keys::{Key, decode_record};
use crate::client::quorum;
use crate::etcd::kv::{Compact, Compare, Op, Range, Txn};
use crate::etcd::membership::GetStatus;
use crate::etcd::{CallError, Connection};
use crate::{Store, StoreArgs};

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Writes a global key of epoch 0 as release 0.1.0 did, without a checksum. Feeds will read everything again.
pub async fn put_without_checksum(store: &Store, name: &str, value: &[u8]) -> anyhow::Result<()> {
    let put = Op::put(store.client.keys.epoch(Epoch(0)).global(name), value.to_vec());
    let txn = Txn { guards: Vec::new(), writes: vec![put] };
    Ok(store.client.router.retry(txn, Instant::now() + START_TIMEOUT).await.map(drop)?)
}

/// Writes the records of epoch 0 again as release 0.1.0 would have, and with them `count` global keys.
pub async fn write_as_first_release(store: &Store, count: usize) -> anyhow::Result<()> {
    let (client, keys) = (&store.client, store.client.keys.epoch(Epoch(0)));
    let ((key, end), deadline) = (keys.everything(), Instant::now() + START_TIMEOUT);
    let read = client.router.retry(Range { key, end, ..Range::default() }, deadline).await?;
    // A slow store is sent it again, and must not apply it twice.
    let guards = vec![Compare::written_before(keys.global("old-0"), read.header.revision + 1)];
    let records =
        read.found.iter().filter(|it| matches!(keys.parse(&it.key), Some(Key::Record(..))));
    let mut writes = vec![Op::put(client.keys.epoch_key(), "0")];
    for entry in records {
        writes.push(Op::put(entry.key.clone(), encode_stored(&decode_record(entry)?)));
    }
    writes
        .extend((0..count).map(|n| Op::put(keys.global(&format!("old-{n}")), format!("was {n}."))));
    Ok(client.router.retry(Txn { guards, writes }, deadline).await.map(drop)?)
}

/// Writes a head of epoch 0 as release 0.1.0 did, if a global key has this value.
pub async fn put_head_as_first_release(
    store: &Store,
    Change { tenant, head, .. }: &Change,
    (name, value): (&str, &[u8]),
) -> anyhow::Result<()> {
    let (client, keys) = (&store.client, store.client.keys.epoch(Epoch(0)));
    let guards = vec![
        Compare::put_times(keys.head(*tenant), head.version.number() - 1),
        Compare::holds(keys.global(name), value.to_vec()),
    ];
    let head = Op::put(keys.head(*tenant), [encode_stored(head), vec![1; 8]].concat());
    let txn = Txn { guards, writes: vec![Op::put(client.keys.epoch_key(), "0"), head] };
    Ok(client.router.retry(txn, Instant::now() + START_TIMEOUT).await.map(drop)?)
}

/// Everything, read only in the quick way that needs two members to agree. It has no revision.
pub async fn list(store: &Store) -> anyhow::Result<meshgate_model::Snapshot> {
    store.client.list().await
}

/// What a restore would keep of the live store, beside a backup that has this tenant.
pub async fn read_kept(store: &Store, tenant: TenantId) -> anyhow::Result<Vec<Change>> {
    store.client.read_kept(Epoch(0), &[Change { tenant, ..Change::default() }]).await
}

/// A global key of epoch 0, as one member has it.
pub async fn read_unchecked(store: &Store, name: &str) -> anyhow::Result<Vec<u8>> {
    let read = Range::key(store.client.keys.epoch(Epoch(0)).global(name));
    let found = store.client.router.retry(read, Instant::now() + START_TIMEOUT).await?.found;
    Ok(found.first().context("there is no such key")?.value.to_vec())
}

/// Drops all history, unless a supervisor has just done so. One member has finished by then, and the others soon.
pub async fn drop_history(store: &Store) -> anyhow::Result<()> {
    let (client, route) = (&store.client, store.client.router.route().await);
    let compact = Compact { revision: client.tip().await?.etcd_revision, physical: true };
    match client.router.attempt(&route, compact).await {
        Ok(_) | Err(CallError::Compacted) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// How many members the client would read from just now.
pub fn members_in_reach(store: &Store) -> usize {
    let router = &store.client.router;
    let count = async { 1 + router.others(&router.route().await).await.len() };
    count.now_or_never().unwrap_or(0)
}

/// Whether the client's calls and watches go to the leader just now.
pub fn uses_leader(store: &Store) -> Option<bool> {
    store.client.router.route().now_or_never().map(|route| route.is_leader())
}

/// etcd's revision by a read of one round trip, if a majority upholds that.
pub async fn read_by_quorum(store: &Store) -> Option<u64> {
    let read = quorum::read(&store.client.router, read_both(store.client.keys.epoch_key()));
    read.await.map(|it| it.header.revision)
}

/// How many keys of epoch 0 have no checksum, the epoch key included.
pub async fn count_unsealed(store: &Store) -> anyhow::Result<usize> {
    let (client, mut count) = (&store.client, 0);
    let (key, end) = client.keys.epoch(Epoch(0)).everything();
    for range in [Range { key, end, ..Range::default() }, read_both(client.keys.epoch_key())] {
        let read = client.router.retry(range, Instant::now() + START_TIMEOUT).await?;
        count += unsealed(&read.found).count();
    }
    Ok(count)
}

/// The etcd that `make build` leaves in `bin/`, or the one that `MESHGATE_ETCD` names.
pub fn etcd_binary() -> anyhow::Result<PathBuf> {
    let built = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../bin/etcd");
    let path = std::env::var_os("MESHGATE_ETCD").map_or(built, PathBuf::from);
    ensure!(path.exists(), "{} is missing; run `make bin/etcd`", path.display());
    Ok(path)
}

/// The epochs that have keys in the store: its own, and any that a restore has left.
pub async fn stored_epochs(store: &Store) -> anyhow::Result<Vec<Epoch>> {
    let (client, mut epochs) = (&store.client, Vec::new());
    let (key, end) = client.keys.epochs();
    let mut next = Range { key, end, limit: 1, revision: 0 };
    let deadline = Instant::now() + START_TIMEOUT;
    while let Some(entry) = client.router.retry(next.clone(), deadline).await?.found.pop() {
        let epoch = client.keys.epoch_of(&entry.key).context("a key of no epoch")?;
        next.key = client.keys.epoch(epoch).everything().1;
        epochs.push(epoch);
    }
    Ok(epochs)
}

/// One member on loopback, without TLS. Dropping it ends it and removes its data.
pub struct Etcd {
    child: tokio::process::Child,
    address: String,
    _data: TempDir,
}

impl Etcd {
    /// Starts it, and waits until it serves.
    pub async fn start() -> anyhow::Result<Self> {
        // A free port of 127.0.0.1 may be another test's by the time etcd binds it. So it has its own
        // address, and a port that the kernel gives to nobody.
        let [x, y, z] = [(); 3].map(|()| rand::random_range(1..=254));
        Self::start_at(&format!("127.{x}.{y}.{z}:{}", rand::random_range(2400..2500))).await
    }

    /// The same, with an empty disk, at a given address.
    pub async fn start_at(address: &str) -> anyhow::Result<Self> {
        let data = tempfile::tempdir()?;
        let mut command = Command::new(etcd_binary()?);
        command.arg("--data-dir").arg(data.path()).stderr(Stdio::null()).args([
            format!("--listen-client-urls=http://{address}"),
            format!("--advertise-client-urls=http://{address}"),
            format!("--max-txn-ops={MAX_TRANSACTION_KEYS}"),
            format!("--max-request-bytes={}", 2 * MAX_TRANSACTION_BYTES),
            "--listen-peer-urls=http://127.0.0.1:0".into(),
        ]);
        meshgate_sys::die_with_parent(&mut command);
        let child = tokio::process::Command::from(command).kill_on_drop(true).spawn();
        let child = child.context("cannot start etcd")?;
        let mut etcd = Self { child, address: address.into(), _data: data };
        let store = Store::connect(&etcd.args()).await?;
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) = store.revision().await {
            ensure!(etcd.child.try_wait()?.is_none() && Instant::now() < deadline, error);
        }
        Ok(etcd)
    }

    /// How to reach it.
    pub fn args(&self) -> StoreArgs {
        let store = vec![self.address.clone()];
        StoreArgs { store, store_credentials: None, store_prefix: "/meshgate/".into() }
    }

    /// Ends it, and starts it again at the same address with an empty disk.
    pub async fn wipe(&mut self) -> anyhow::Result<()> {
        self.child.kill().await?;
        *self = Self::start_at(&self.address).await?;
        Ok(())
    }

    /// Drops all history, as the supervisors do when the store is nearly full.
    pub async fn compact(&self) -> anyhow::Result<()> {
        let connection = Connection::open(&self.address, &None).await?;
        let revision = connection.call(GetStatus {}).await?.header.revision;
        Ok(connection.call(Compact { revision, physical: true }).await.map(drop)?)
    }

    /// Freezes it. A signal only begins that, so this waits until its last thread has stopped.
    pub fn pause(&self) -> anyhow::Result<()> {
        let pid = self.pid()?;
        kill_process(pid, Signal::STOP)?;
        // An exit ends the wait too, and is left for `child` to collect.
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let status = retry_on_intr(|| waitid(WaitId::Pid(pid), options))?;
        ensure!(status.is_some_and(|status| status.stopped()), "etcd has ended");
        Ok(())
    }

    /// Lets it run again.
    pub fn resume(&self) -> anyhow::Result<()> {
        Ok(kill_process(self.pid()?, Signal::CONT)?)
    }

    pub(crate) fn pid(&self) -> anyhow::Result<Pid> {
        self.child.id().and_then(|id| Pid::from_raw(id.cast_signed())).context("etcd has ended")
    }
}
