//! Hosts' requests for terms wait here, and go into the write queues in bulk: one write for each tenant at a time.
//!
//! A zone that returns without its tables asks for tens of thousands at once, and repeats each every second. In the
//! write queues those would fill every tenant's share of the backlog, and its own writes would be refused.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meshgate_model::{HostId, Id, RangeRequest, TenantId};
use meshgate_neutron::state::Port;
use meshgate_writer::{MAX_TERMS, View, Work, Write};
use parking_lot::Mutex;
use tokio::{sync::Notify, task::JoinSet};

use super::{Effort, Engine};

/// So many tenants have a write under way at most. That leaves most of the backlog to clients' writes.
const MAX_WRITES: usize = 256;
/// Beyond so many terms under way, only those that a VM waits for are added. They would otherwise wait in the store.
const MAX_UNDER_WAY: usize = 4 * MAX_TERMS;
/// A write of more terms may take milliseconds to decide.
const LIGHT_TERMS: usize = 16;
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
        let (engine, mut writes) = (&engine, FuturesUnordered::new());
        let save = |(tenant, mut asks): Bulk| async move {
            let view = engine.latest().unwrap_or_default();
            asks.retain(|(_, request)| !is_settled(&view, request));
            drop(view);
            if !asks.is_empty() {
                let effort = Effort::heavy_if(asks.len() > LIGHT_TERMS);
                let write = Write { work: Work::Terms(tenant, asks), key: None, limited: true };
                engine.submit(write, effort, engine.now(), || {}).await;
            }
            tenant
        };
        loop {
            writes.extend(std::iter::from_fn(|| self.line.lock().pop(engine.now())).map(save));
            tokio::select! {
                Some(tenant) = writes.next() => self.line.lock().end_write(tenant),
                () = self.has_news.notified() => {}
            }
        }
    }
}

/// Whether the port has a later term already. Most repeats were sent while the first request was being saved.
fn is_settled(view: &View, request: &RangeRequest) -> bool {
    let port = view.tenant(request.port.tenant).and_then(|it| it.get::<Port>(request.port.id));
    port.zip(request.term).is_some_and(|(port, term)| port.object.term().number > term.replaces)
}

/// The requests of one write.
type Bulk = (TenantId, Vec<(HostId, RangeRequest)>);

/// One tenant's, each with the time of its last repeat.
type Requests = BTreeMap<(Id, HostId), (RangeRequest, Duration)>;

/// Tenants take turns. Those with a VM that is sending go first, and within a tenant such VMs do.
#[derive(Default)]
struct Line {
    waiting: BTreeMap<TenantId, Requests>,
    count: usize,
    /// The tenants that have an [awaited](RangeRequest::is_awaited) request.
    awaited: BTreeSet<TenantId>,
    /// How many terms each tenant's write has.
    under_way: BTreeMap<TenantId, usize>,
    last: TenantId,
}

impl Line {
    /// A repeat takes the place of the request before.
    fn push(&mut self, host: HostId, request: RangeRequest, now: Duration) {
        let (tenant, key) = (request.port.tenant, (request.port.id, host));
        let is_repeat = self.waiting.get(&tenant).is_some_and(|it| it.contains_key(&key));
        if is_repeat || self.count < MAX_WAITING {
            self.count += usize::from(!is_repeat);
            self.waiting.entry(tenant).or_default().insert(key, (request, now));
            self.awaited.extend(request.is_awaited.then_some(tenant));
        }
    }

    /// The next write, if there is room for one. It may be empty.
    fn pop(&mut self, now: Duration) -> Option<Bulk> {
        if self.under_way.len() >= MAX_WRITES {
            return None;
        }
        let room = MAX_UNDER_WAY.saturating_sub(self.under_way.values().sum());
        let later = (Bound::Excluded(self.last), Bound::Unbounded);
        let awaited = self.awaited.range(later).chain(&self.awaited);
        let idle = self.waiting.range(later).chain(&self.waiting).map(|it| it.0);
        let mut in_turn = awaited.chain(idle.take_while(|_| room > 0));
        let tenant = *in_turn.find(|it| !self.under_way.contains_key(it))?;

        let mut own = self.waiting.remove(&tenant).unwrap_or_default();
        self.count -= own.len();
        own.retain(|_, (_, asked_at)| now < *asked_at + LIFE);
        let mut asks = Vec::from_iter(own.extract_if(.., |_, it| it.0.is_awaited).take(MAX_TERMS));
        if asks.len() < MAX_TERMS {
            self.awaited.remove(&tenant);
            asks.extend(
                std::iter::from_fn(|| own.pop_first()).take(room.min(MAX_TERMS - asks.len())),
            );
        }
        self.count += own.len();
        self.waiting.extend((!own.is_empty()).then_some((tenant, own)));
        self.under_way.insert(tenant, asks.len());
        self.last = tenant;
        Some((tenant, asks.into_iter().map(|((_, host), (request, _))| (host, request)).collect()))
    }

    fn end_write(&mut self, tenant: TenantId) {
        self.under_way.remove(&tenant);
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Generation, ObjectRef, Version};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn ask(line: &mut Line, (tenant, port): (u64, u64), is_awaited: bool, now: Duration) {
        let port = ObjectRef { tenant: TenantId(tenant), id: Id(port) };
        let request = RangeRequest::about(port, Generation(1), Version::ZERO);
        line.push(HostId(1), RangeRequest { is_awaited, ..request }, now);
    }

    fn pop(line: &mut Line) -> Option<(u64, Vec<u64>)> {
        let (tenant, asks) = line.pop(2 * SECOND)?;
        Some((tenant.0, asks.iter().map(|it| it.1.port.id.0).collect()))
    }

    #[test]
    fn each_port_gets_one_turn_in_a_round_and_a_request_that_is_not_repeated_lapses() {
        let line = &mut Line::default();
        for port in [(2, 1), (1, 1), (3, 1), (2, 2), (2, 1)] {
            ask(line, port, false, SECOND);
        }
        ask(line, (3, 2), false, Duration::ZERO);
        assert_eq!(pop(line), Some((1, vec![1])));
        ask(line, (1, 1), false, SECOND);
        line.end_write(TenantId(1));
        let rest = Vec::from_iter(std::iter::from_fn(|| pop(line)));
        assert_eq!(rest, [(2, vec![1, 2]), (3, vec![1]), (1, vec![1])]);
        assert_eq!(line.count, 0);
    }

    #[test]
    fn terms_go_by_the_thousand_and_first_to_vms_that_are_sending() {
        let line = &mut Line::default();
        for port in (1..=9).flat_map(|tenant| (0..3_000).map(move |port| (tenant, port))) {
            ask(line, port, port == (7, 2_999), SECOND);
        }
        let first = Vec::from_iter(std::iter::from_fn(|| pop(line)));
        let sizes = Vec::from_iter(first.iter().map(|it| (it.0, it.1.len())));
        assert_eq!(sizes, [7, 8, 9, 1].map(|it| (it, MAX_TERMS)));
        assert_eq!(first[0].1[0], 2_999);

        ask(line, (5, 2_000), true, SECOND);
        assert_eq!([pop(line), pop(line)], [Some((5, vec![2_000])), None]);
    }
}
