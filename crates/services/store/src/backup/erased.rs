//! Tells a new epoch which ports it has erased. Only after the switch does the old one hold still.

use std::time::Duration;

use anyhow::ensure;
use meshgate_model::{Epoch, Outcome, Revision, Snapshot};
use meshgate_writer::account_for_epoch;
use tokio::{task::spawn_blocking, time::sleep};

use super::claim::{Claim, TAKEN_OVER};

const MAX_TRIES: usize = 10;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The epoch has begun whatever becomes of this. Without it, the API servers wait for every host.
pub(super) async fn account(claim: &Claim<'_>, epochs: (Epoch, Epoch), begun: Snapshot) {
    if let Err(error) = write(claim, epochs, begun).await {
        tracing::warn!("new ports wait until every host has the new epoch: {error:#}");
    }
}

async fn write(
    claim: &Claim<'_>,
    (old, new): (Epoch, Epoch),
    begun: Snapshot,
) -> anyhow::Result<()> {
    let ended = Snapshot { revision: Revision::new(old, 0), ..claim.client.read_epoch(old).await? };
    // Whoever takes the claim deletes that epoch.
    ensure!(claim.step(Vec::new(), Vec::new()).await?, TAKEN_OVER);
    let begun = Snapshot { revision: Revision::new(new, 0), ..begun };
    for transaction in spawn_blocking(move || account_for_epoch(&ended, &begun)).await?? {
        for tries in 1.. {
            let outcome = claim.client.commit(&transaction, async {}).await;
            if matches!(outcome, Outcome::Saved(_)) {
                break;
            }
            ensure!(
                tries < MAX_TRIES && outcome != Outcome::Conflict,
                "a write ended as {outcome:?}"
            );
            sleep(RETRY_PAUSE).await;
        }
    }
    Ok(())
}
