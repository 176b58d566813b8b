//! Which view to answer from, for questions about agents that can be asked without a store majority.

use std::{sync::Arc, time::Duration};

use meshgate_neutron::Error;
use meshgate_writer::View;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::{Server, operator::MAX_LAG_MS};
use crate::engine::Event;

/// By then an outage that has just begun has made every copy stale. A read may fail sooner.
const OUTAGE_SHOWS_IN: Duration = Duration::from_millis(MAX_LAG_MS + 500);

pub(super) enum Basis {
    /// It has every write that was acknowledged.
    Current(Arc<View>),
    /// The store is out, and no relay that this server hears has more.
    Last(Arc<View>),
}

impl Basis {
    pub fn view(&self) -> &View {
        let (Self::Current(view) | Self::Last(view)) = self;
        view
    }
}

impl Server {
    /// 503 if this server alone may lack the store, so that the caller asks another.
    pub(super) async fn basis(&self) -> Result<Basis, Error> {
        if let Some(last) = self.last_in_outage().await {
            return Ok(last);
        }
        let shown_at = Instant::now() + OUTAGE_SHOWS_IN;
        match self.engine.current().await {
            Ok(view) => Ok(Basis::Current(view)),
            Err(error) => {
                sleep_until(shown_at).await;
                self.last_in_outage().await.ok_or(error)
            }
        }
    }

    async fn last_in_outage(&self) -> Option<Basis> {
        let (asker, fleet) = oneshot::channel();
        self.engine.events.send(Event::Report(asker)).await.ok()?;
        let (fleet, view) = (fleet.await.ok()?, self.engine.latest()?);
        let is_stale = |age| age > Duration::from_millis(MAX_LAG_MS);
        let is_out = fleet.store_stale.is_none_or(is_stale)
            && !fleet.relays.is_empty()
            && fleet.relays.values().all(|it| is_stale(it.stale) && it.revision <= view.revision());
        is_out.then_some(Basis::Last(view))
    }
}
