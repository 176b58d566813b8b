//! Which events share a request to Nova, and how many requests run at once.
//!
//! Nova fails a whole request, or hangs in it, over one server whose cell is down. So the servers of a request
//! that has failed in that way are *suspects*, which get ever smaller requests until one passes.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use meshgate_writer::{EventName, NovaEvent};
use tokio::{
    task::{JoinError, JoinSet},
    time::sleep,
};
use uuid::Uuid;

use super::Nova;

const MAX_EVENTS_PER_REQUEST: usize = 200;
const MAX_SHARED_REQUESTS: usize = 4;
const MAX_SUSPECTS_REQUESTS: usize = 16;
/// Into how many a failed request is split.
const PARTS: usize = 8;
/// A request that fails keeps its place for this long, which spares a Nova that fails them all.
const FAILURE_PAUSE: Duration = Duration::from_millis(500);
/// A suspect that has had no request for this long is forgotten.
const SUSPECT_TIME: Duration = Duration::from_secs(600);

/// With the status of each event, or with none if Nova did not answer.
type Ended = (Vec<NovaEvent>, Vec<u16>);

struct Suspect {
    failures: u32,
    failed_at: Instant,
    /// How many events its next request may have.
    most: usize,
}

pub struct Requests {
    nova: Arc<Nova>,
    /// Each ends with whether a dead cell may have failed it.
    shared: JoinSet<(Ended, bool)>,
    of_suspects: JoinSet<(Ended, bool)>,
    /// A server is in one request at a time, which keeps its events in order.
    busy: HashSet<Uuid>,
    suspects: HashMap<Uuid, Suspect>,
}

impl Requests {
    pub fn new(nova: Arc<Nova>) -> Self {
        let (shared, of_suspects, busy, suspects) = Default::default();
        Self { nova, shared, of_suspects, busy, suspects }
    }

    /// Sends as many of these as there are places for.
    pub fn send(&mut self, due: Vec<NovaEvent>) {
        self.suspects.retain(|_, it| it.failed_at.elapsed() < SUSPECT_TIME);
        let (mut together, mut apart) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for event in due.into_iter().filter(|it| !self.busy.contains(&it.server)) {
            match self.suspects.get(&event.server) {
                Some(it) => {
                    let can_wait = event.name != EventName::Plugged;
                    apart.entry((can_wait, it.failures, it.most)).or_default().push(event);
                }
                None => together.push(event),
            }
        }
        if !together.is_empty() && self.shared.len() < MAX_SHARED_REQUESTS {
            let request = self.begin(together);
            self.shared.spawn(request);
        }
        let parts = apart.iter().flat_map(|(&(.., most), events)| events.chunks(most));
        for part in parts.take(MAX_SUSPECTS_REQUESTS - self.of_suspects.len()) {
            let events =
                Vec::from_iter(part.iter().copied().filter(|it| !self.busy.contains(&it.server)));
            if !events.is_empty() {
                let request = self.begin(events);
                self.of_suspects.spawn(request);
            }
        }
    }

    pub fn next_ended(&mut self) -> Result<Option<Ended>, JoinError> {
        let ended = self.shared.try_join_next().or_else(|| self.of_suspects.try_join_next());
        let Some(((events, statuses), is_suspect)) = ended.transpose()? else { return Ok(None) };
        let (most, failed_at) = (events.len().div_ceil(PARTS), Instant::now());
        for server in events.iter().map(|it| it.server).filter(|it| self.busy.remove(it)) {
            let failures = self.suspects.remove(&server).map_or(1, |it| it.failures + 1);
            self.suspects
                .extend(is_suspect.then_some((server, Suspect { failures, failed_at, most })));
        }
        Ok(Some((events, statuses)))
    }

    fn begin(&mut self, mut events: Vec<NovaEvent>) -> impl Future<Output = (Ended, bool)> + use<> {
        events.truncate(MAX_EVENTS_PER_REQUEST);
        self.busy.extend(events.iter().map(|it| it.server));
        let nova = self.nova.clone();
        async move {
            let answer = nova.send(&events).await;
            let is_suspect = match &answer {
                Ok(statuses) => statuses.iter().all(|it| matches!(it, 500 | 504)),
                Err(error) => error
                    .downcast_ref()
                    .is_some_and(|it: &reqwest::Error| it.is_timeout() && !it.is_connect()),
            };
            let statuses = answer.unwrap_or_else(|error| {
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
            ((events, statuses), is_suspect)
        }
    }
}
