//! Which events share a request to Nova, and how many requests run at once.
//!
//! Nova fails a whole request, or hangs in it, over one server whose cell is down. So the servers of a request
//! that has failed are *suspects*, each of which gets requests of its own until one passes.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use meshgate_writer::NovaEvent;
use tokio::{
    task::{JoinError, JoinSet},
    time::sleep,
};
use uuid::Uuid;

use super::Nova;

const MAX_EVENTS_PER_REQUEST: usize = 200;
const MAX_SHARED_REQUESTS: usize = 4;
const MAX_SUSPECTS_REQUESTS: usize = 16;
/// A request that fails keeps its place for this long, which spares a Nova that fails them all.
const FAILURE_PAUSE: Duration = Duration::from_millis(500);
/// A suspect that has had no request for this long is forgotten.
const SUSPECT_TIME: Duration = Duration::from_secs(600);

/// With the status of each event, or with none if Nova did not answer.
type Ended = (Vec<NovaEvent>, Vec<u16>);

pub struct Requests {
    nova: Arc<Nova>,
    shared: JoinSet<Ended>,
    of_suspects: JoinSet<Ended>,
    /// A server is in one request at a time, which keeps its events in order.
    busy: HashSet<Uuid>,
    /// With the time of the last failure.
    suspects: HashMap<Uuid, Instant>,
}

impl Requests {
    pub fn new(nova: Arc<Nova>) -> Self {
        let (shared, of_suspects, busy, suspects) = Default::default();
        Self { nova, shared, of_suspects, busy, suspects }
    }

    /// Sends as many of these as there are places for.
    pub fn send(&mut self, due: Vec<NovaEvent>) {
        self.suspects.retain(|_, failed| failed.elapsed() < SUSPECT_TIME);
        let (mut together, mut apart) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for event in due.into_iter().filter(|it| !self.busy.contains(&it.server)) {
            match self.suspects.get(&event.server) {
                Some(&failed) => apart.entry((failed, event.server)).or_default().push(event),
                None => together.push(event),
            }
        }
        if !together.is_empty() && self.shared.len() < MAX_SHARED_REQUESTS {
            let request = self.begin(together);
            self.shared.spawn(request);
        }
        for events in apart.into_values().take(MAX_SUSPECTS_REQUESTS - self.of_suspects.len()) {
            let request = self.begin(events);
            self.of_suspects.spawn(request);
        }
    }

    pub fn next_ended(&mut self) -> Result<Option<Ended>, JoinError> {
        let ended = self.shared.try_join_next().or_else(|| self.of_suspects.try_join_next());
        let Some((events, statuses)) = ended.transpose()? else { return Ok(None) };
        let has_failed = statuses.iter().all(|&it| it >= 500);
        for NovaEvent { server, .. } in &events {
            self.busy.remove(server);
            self.suspects.remove(server);
            self.suspects.extend(has_failed.then(|| (*server, Instant::now())));
        }
        Ok(Some((events, statuses)))
    }

    fn begin(&mut self, mut events: Vec<NovaEvent>) -> impl Future<Output = Ended> + use<> {
        events.truncate(MAX_EVENTS_PER_REQUEST);
        self.busy.extend(events.iter().map(|it| it.server));
        let nova = self.nova.clone();
        async move {
            let statuses = nova.send(&events).await.unwrap_or_else(|error| {
                tracing::warn!(
                    "cannot send Nova {} events, and will retry: {error:#}",
                    events.len()
                );
                Vec::new()
            });
            // Of one event, these two say only that its server is not running.
            if statuses.iter().all(|it| !matches!(it, 200..300 | 404 | 422)) {
                sleep(FAILURE_PAUSE).await;
            }
            (events, statuses)
        }
    }
}
