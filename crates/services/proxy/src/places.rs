//! Each guest's share of the proxy's sockets.

use std::{collections::HashMap, sync::Arc, time::Duration};

use meshgate_model::{ObjectRef, Shares, TenantId};
use meshgate_telemetry::prometheus_client::metrics::counter::Counter;
use meshgate_wire::proxy::ServiceAddress;
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

use crate::{Ended, Peer, Stack};

/// How many places one use has, for all guests together. One tenant gets at most half.
const CAPACITY: usize = 4_096;

/// How many connections one port may have to one service.
const CONNECTIONS_PER_PORT: usize = 64;

/// How long a guest's connection may last, however busy it is.
const CONNECTION_TIME: Duration = Duration::from_secs(120);

const ERROR_PAUSE: Duration = Duration::from_millis(100);

/// A tenant may take a place while it holds fewer than are free.
pub struct Places {
    per_port: usize,
    held: Mutex<(Shares<TenantId>, HashMap<ObjectRef, usize>)>,
    refusals: Counter,
}

/// Held until it is dropped.
pub struct Place(Arc<Places>, ObjectRef);

impl Places {
    pub fn new(per_port: usize, refusals: Counter) -> Arc<Self> {
        let held = Mutex::new((Shares::new(CAPACITY), HashMap::new()));
        Arc::new(Self { per_port, held, refusals })
    }

    pub fn take(self: &Arc<Self>, port: ObjectRef) -> Option<Place> {
        let (tenants, ports) = &mut *self.held.lock();
        if !tenants.has_room(&port.tenant, 1) || ports.get(&port) >= Some(&self.per_port) {
            self.refusals.inc();
            return None;
        }
        tenants.take(port.tenant, 1);
        *ports.entry(port).or_default() += 1;
        Some(Place(self.clone(), port))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (tenants, ports) = &mut *self.0.held.lock();
        tenants.give_back(&self.1.tenant, 1);
        if let Some(count @ 2..) = ports.remove(&self.1) {
            ports.insert(self.1, count - 1);
        }
    }
}

/// Runs `attend` for each connection to `service` whose guest has a place. Others are closed.
pub async fn accept<F: Future<Output: Send> + Send + 'static>(
    (listener, service): (TcpListener, ServiceAddress),
    stack: &Stack,
    refusals: Counter,
    attend: impl Fn(TcpStream, Peer) -> F,
) -> Ended {
    let places = Places::new(CONNECTIONS_PER_PORT, refusals);
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            sleep(ERROR_PAUSE).await;
            continue;
        };
        if let Some(peer) = stack.peer_of(from).filter(|peer| service.is(peer.own))
            && let Some(place) = places.take(peer.occupant.port)
        {
            let attended = timeout(CONNECTION_TIME, attend(stream, peer));
            tokio::spawn(async move { drop((attended.await, place)) });
        }
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::Id;

    use super::*;

    #[test]
    fn a_greedy_port_leaves_places_for_its_tenant_and_a_greedy_tenant_for_others() {
        let places = Places::new(64, Counter::default());
        let take = |tenant, id| places.take(ObjectRef { tenant: TenantId(tenant), id: Id(id) });
        let of_port = Vec::from_iter((0..10_000).filter_map(|_| take(1, 0)));
        let of_tenant = Vec::from_iter((1..10_000).filter_map(|id| take(1, id)));
        assert_eq!((of_port.len(), of_tenant.len()), (64, CAPACITY / 2 - 64));
        assert!(take(2, 0).is_some());
        drop((of_port, of_tenant));
        assert!(take(1, 0).is_some());
        assert!(places.held.lock().1.is_empty());
    }
}
