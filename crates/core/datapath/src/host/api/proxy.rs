//! What the host's proxy may do to the datapath, and each guest's share of the proxy.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Id, ObjectRef, TenantId, TokenBucket};
use meshgate_wire::proxy::Occupant;

use crate::{DropReason, Host, Sink};

/// The frames a second that all guests together may send to the proxy, and that one tenant may.
const HOST_RATE: usize = 20_000;
const TENANT_RATE: usize = 10_000;

/// A sender that has been quiet may send the frames of this part of a second at once.
const BURSTS_PER_S: usize = 5;

/// However many share the proxy, a whole HTTP exchange fits in a burst.
const MIN_BURST: usize = 32;

/// How often those who have gone quiet stop counting as senders.
const REVIEW_PERIOD: Duration = Duration::from_millis(100);

impl Host {
    /// An Ethernet frame from the proxy, for a guest that may have left its port since it asked.
    pub fn from_proxy(&mut self, to: Occupant, frame: &[u8], now: Duration, sink: &mut impl Sink) {
        self.wake(now, sink);
        let local = self.executor.ports.find(to.port).filter(|it| it.occupant() == to);
        match local.ok_or(DropReason::NotHere).and(self.executor.view().active_view(to.port)) {
            Ok(_) => self.executor.output.deliver(to.port, frame, sink),
            Err(reason) => self.executor.output.stats.drops.count(reason),
        }
    }
}

/// Divides the proxy's frames equally among the tenants that are sending, and a tenant's among its ports.
#[derive(Debug, Default)]
pub struct ProxyShares {
    tenants: BTreeMap<TenantId, (TokenBucket, BTreeMap<Id, TokenBucket>)>,
    review_at: Duration,
}

impl ProxyShares {
    /// Whether this port may send a frame now, which is then counted.
    pub fn take(&mut self, port: ObjectRef, now: Duration) -> bool {
        if now >= self.review_at {
            self.review_at = now + REVIEW_PERIOD;
            self.tenants.retain(|_, (tenant, ports)| {
                ports.retain(|_, port| !port.time_to_fill(now).is_zero());
                !(ports.is_empty() && tenant.time_to_fill(now).is_zero())
            });
        }
        let tenant_rate = TENANT_RATE.min(HOST_RATE / self.tenants.len().max(1));
        let (tenant, ports) = self.tenants.entry(port.tenant).or_default();
        let port_rate = tenant_rate / (ports.len() + 1);
        let burst = |rate: usize| MIN_BURST.max(rate / BURSTS_PER_S);
        let is_in_share =
            ports.entry(port.id).or_default().take(1, port_rate, burst(port_rate), now);
        // A port may use what its tenant's others leave, but the last half of the burst is kept for those.
        let depth = burst(tenant_rate) / if is_in_share { 1 } else { 2 };
        tenant.take(1, tenant_rate, depth, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floods_get_equal_parts_of_the_hosts_rate_and_quiet_ports_lose_nothing() {
        let (mut shares, mut taken) = (ProxyShares::default(), [0; 8]);
        let port = |tenant, id| ObjectRef { tenant: TenantId(tenant), id: Id(id) };
        // For 10 s, tenant n floods from 2^n ports.
        for tick in 0..200_000 {
            let now = Duration::from_micros(50 * tick);
            for (tenant, count) in (0..).zip(&mut taken) {
                *count += usize::from(shares.take(port(tenant, tick % (1 << tenant)), now));
            }
            if tick > 20_000 && tick % 1_000 == 0 {
                assert!(shares.take(port(9, 0), now), "another tenant, at {now:?}");
                assert!(shares.take(port(1, 999), now), "a flooder's own tenant, at {now:?}");
            }
        }
        let share = 10 * HOST_RATE / taken.len();
        assert!(taken.iter().all(|it| (share * 3 / 4..share * 6 / 5).contains(it)), "{taken:?}");
    }
}
