//! A SQLite file with a thread of its own, so that a full or stalled disk holds up nothing else.

use std::{
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result};
use rusqlite::{Connection, Transaction};
use tokio::sync::{mpsc, oneshot};

/// Nothing is synced but at a checkpoint, so a power loss may undo the last transactions.
const SETTINGS: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
    PRAGMA cache_size = -32768; PRAGMA temp_store = MEMORY;";

/// One row, which lasts only as long as the file is open.
const OPENING: &str =
    "CREATE TEMP TABLE opening AS SELECT NULL AS uptime_ms, NULL AS covered_until";

const PAGE_BYTES: u64 = 4_096;
/// More than a ledger has, so that none is parsed twice.
const CACHED_STATEMENTS: usize = 64;
const MAX_QUEUED_JOBS: usize = 16;

type Job = Box<dyn FnOnce(Result<Transaction<'_>>) -> bool + Send>;

pub struct Database {
    path: PathBuf,
    jobs: mpsc::Sender<Job>,
}

impl Database {
    /// The file is opened for the first job, and again after each that fails.
    pub fn start(path: PathBuf, schema: &str, max_gib: u16) -> Result<Self> {
        // The limit comes last, so that a full file of an earlier release gets its new tables.
        let schema = format!("{schema}; {}", limit(u64::from(max_gib) << 30));
        let ((jobs, mut queue), file) = (mpsc::channel::<Job>(MAX_QUEUED_JOBS), path.clone());
        thread::Builder::new().name("ledger".into()).spawn(move || {
            let mut kept = None;
            while let Some(job) = queue.blocking_recv() {
                match kept.take().filter(|_| file.exists()).map_or_else(|| open(&file, &schema), Ok)
                {
                    Ok(mut connection) => {
                        let has_worked = job(connection.transaction().map_err(Into::into));
                        kept = has_worked.then_some(connection);
                    }
                    Err(error) => _ = job(Err(error)),
                }
            }
        })?;
        Ok(Self { path, jobs })
    }

    /// Does all of `work` or nothing.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (done, result) = oneshot::channel();
        let job: Job = Box::new(move |transaction| {
            let result = transaction.and_then(|it| Ok((work(&it)?, it.commit()?).0));
            let has_worked = result.is_ok();
            _ = done.send(result);
            has_worked
        });
        _ = self.jobs.send(job).await;
        result.await?.with_context(|| format!("cannot use {}", self.path.display()))
    }
}

/// The statement that keeps a file from growing beyond this.
pub fn limit(bytes: u64) -> String {
    format!("PRAGMA max_page_count = {};", bytes / PAGE_BYTES)
}

fn open(path: &Path, schema: &str) -> Result<Connection> {
    DirBuilder::new().recursive(true).mode(0o700).create(path.parent().unwrap_or(path))?;
    let connection = Connection::open(path)?;
    connection.set_prepared_statement_cache_capacity(CACHED_STATEMENTS);
    prepare(&connection, schema).map(|()| connection)
}

pub fn prepare(connection: &Connection, schema: &str) -> Result<()> {
    Ok([SETTINGS, OPENING, schema].iter().try_for_each(|it| connection.execute_batch(it))?)
}
