//! Makes the relay's copy of the store on all cores, while the fan-out goes on with the one that it has.

use meshgate_model::Snapshot;
use meshgate_store::{Feed, side_by_side};
use meshgate_sync::fanout::{Catalog, LoadedTenant};
use tokio::task::{JoinError, spawn_blocking};

/// A snapshot in the form that the fan-out takes.
pub(crate) struct Loaded {
    pub catalog: Box<Catalog>,
    pub globals: Vec<(String, Vec<u8>)>,
}

pub(crate) async fn prepare(item: Feed) -> Result<Feed<Loaded>, JoinError> {
    Ok(match item {
        Feed::Reset(snapshot) => Feed::Reset(spawn_blocking(|| load(snapshot)).await?),
        Feed::Commits(commits) => Feed::Commits(commits),
        Feed::Fresh { revision, asked_at } => Feed::Fresh { revision, asked_at },
    })
}

pub(crate) fn load(Snapshot { revision, tenants, globals }: Snapshot) -> Loaded {
    let count = tenants.len();
    let load =
        |all| side_by_side(all, |it: &meshgate_model::Change| it.records.len(), LoadedTenant::from);
    let catalog = Catalog::from_snapshot(revision, tenants, load).into();
    tracing::info!(%revision, tenants = count, "loaded the store");
    Loaded { catalog, globals }
}
