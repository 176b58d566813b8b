//! Hosts' requests for terms wait here, and go into the write queues a few at a time.
//!
//! A zone that returns without its tables asks for tens of thousands at once, and repeats each every second. In the
//! write queues those would fill every tenant's share of the backlog, and its own writes would be refused.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meshgate_model::{HostId, ObjectRef, RangeRequest};
use meshgate_neutron::state::Port;
use meshgate_writer::{View, Work, Write};
use parking_lot::Mutex;
use tokio::{sync::Notify, task::JoinSet};

use super::{Effort, Engine};

/// A server grants so many in the time of one transaction. They take half of the least share that a tenant has of
/// a backlog which holds nothing else, so its own writes still find room.
const AT_ONCE: usize = 256;
/// Further ones are dropped, and their hosts repeat them.
const MAX_WAITING: usize = 1 << 17;
/// A host that has not repeated its request for this long has its term, or has asked another server since.
const LIFE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Terms {
    line: Mutex<Line>,
    has_news: Notify,
}

impl Terms {
    pub fn start(engine: &Arc<Engine>, tasks: &mut JoinSet<anyhow::Result<()>>) -> Arc<Self> {
        let terms = Arc::<Self>::default();
        tasks.spawn(terms.clone().serve(engine.clone()));
        terms
    }

    pub fn ask(&self, host: HostId, request: RangeRequest, now: Duration) {
        self.line.lock().push(host, request, now);
        self.has_news.notify_one();
    }

    async fn serve(self: Arc<Self>, engine: Arc<Engine>) -> anyhow::Result<()> {
        let (terms, engine) = (&*self, &engine);
        let work = || async move {
            loop {
                let next = terms.line.lock().pop(engine.now());
                let Some((host, request)) = next else {
                    terms.has_news.notified().await;
                    continue;
                };
                if engine.latest().is_some_and(|view| is_settled(&view, &request)) {
                    continue;
                }
                let write = Write { work: Work::Ranges(host, request), key: None, limited: true };
                engine.submit(write, Effort::Light, engine.now(), || {}).await;
            }
        };
        let workers = FuturesUnordered::from_iter(std::iter::repeat_with(work).take(AT_ONCE));
        workers.collect::<()>().await;
        Ok(())
    }
}

/// Whether the port has a later term already. Most repeats were sent while the first request was being saved.
fn is_settled(view: &View, request: &RangeRequest) -> bool {
    let port = view.tenant(request.port.tenant).and_then(|it| it.get::<Port>(request.port.id));
    port.zip(request.term).is_some_and(|(port, term)| port.object.term().number > term.replaces)
}

/// Served round and round in the order of the ports, so that a tenant's requests share their transactions.
#[derive(Default)]
struct Line {
    waiting: BTreeMap<(ObjectRef, HostId), (RangeRequest, Duration)>,
    next: (ObjectRef, HostId),
}

impl Line {
    /// A repeat takes the place of the request before.
    fn push(&mut self, host: HostId, request: RangeRequest, now: Duration) {
        let key = (request.port, host);
        // So that the servers begin at different tenants.
        if self.waiting.is_empty() {
            self.next = key;
        }
        if self.waiting.len() < MAX_WAITING || self.waiting.contains_key(&key) {
            self.waiting.insert(key, (request, now));
        }
    }

    fn pop(&mut self, now: Duration) -> Option<(HostId, RangeRequest)> {
        loop {
            let (&key, _) = self.waiting.range(self.next..).chain(&self.waiting).next()?;
            self.next = (key.0, HostId(key.1.0.wrapping_add(1)));
            let (request, asked_at) = self.waiting.remove(&key)?;
            if now < asked_at + LIFE {
                return Some((key.1, request));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Generation, Id, TenantId, Version};

    use super::*;

    #[test]
    fn each_port_gets_one_turn_in_a_round_and_a_request_that_is_not_repeated_lapses() {
        let (mut line, second) = (Line::default(), Duration::from_secs(1));
        let ask = |line: &mut Line, (tenant, port), now| {
            let port = ObjectRef { tenant: TenantId(tenant), id: Id(port) };
            line.push(HostId(1), RangeRequest::about(port, Generation(1), Version::ZERO), now);
        };
        let pop =
            |line: &mut Line| line.pop(2 * second).map(|(_, it)| (it.port.tenant.0, it.port.id.0));
        [(2, 1), (1, 1), (3, 1), (2, 2), (2, 1)]
            .into_iter()
            .for_each(|it| ask(&mut line, it, second));
        ask(&mut line, (4, 1), Duration::ZERO);
        assert_eq!(pop(&mut line), Some((2, 1)));
        ask(&mut line, (2, 1), second);
        let rest = Vec::from_iter(std::iter::from_fn(|| pop(&mut line)));
        assert_eq!(rest, [(2, 2), (3, 1), (1, 1), (2, 1)]);
    }
}
