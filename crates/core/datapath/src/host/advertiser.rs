//! Router advertisements: what each guest is told, and when it is told unasked.
//!
//! A guest asks only when its link comes up. So it is told of each change at once, and again after ever longer
//! gaps, in case its device missed that. A restart or a move begins those gaps anew.

use std::collections::BTreeMap;

use ipnet::IpNet;
use meshgate_model::{Mac, ObjectRef, Port, TenantId};

use super::{Settings, executor::Executor};
use crate::{
    Sink,
    host::local::dhcpv6::name_servers,
    ports::Phase,
    services::ndp::RouterAdvertisement,
    tables::Tenant,
    time::{Millis, Time},
};

/// RFC 4861's shortest gap, and its default for the longest.
const FIRST_GAP: Millis = Millis(3_000);
const LONGEST_GAP: Millis = Millis(600_000);

/// One for each of a port's IPv6 subnets that has DHCP on. A physical network has its own routers.
pub fn advertisements(
    tenant: &Tenant,
    (id, port): (ObjectRef, &Port),
    settings: &Settings,
) -> Vec<RouterAdvertisement> {
    let mut all = Vec::new();
    for (_, subnet) in tenant.ipv6_subnets(port).filter(|_| tenant.wire(port.network).is_none()) {
        let (IpNet::V6(prefix), Some(mode), Some(mtu)) =
            (subnet.cidr, subnet.ipv6_mode(), tenant.mtu(port.network))
        else {
            continue;
        };
        let router = subnet.gateway.and_then(|it| tenant.interfaces.with_address(port.network, it));
        let is_left_to_guests = subnet.ra_mode.is_none() && subnet.address_mode.is_some();
        if router.is_none() && is_left_to_guests
            || all.iter().any(|it: &RouterAdvertisement| it.prefix == prefix)
        {
            continue;
        }
        let network = ObjectRef { id: port.network, ..id };
        let spare = || Mac::of_gateway(network, subnet.gateway.unwrap_or(subnet.cidr.network()));
        all.push(RouterAdvertisement {
            sender: router.map_or_else(spare, |it| it.mac),
            is_default: router.is_some(),
            prefix,
            is_preferred: true,
            mode,
            mtu,
            name_servers: name_servers(port, subnet, settings),
        });
    }
    all
}

/// The local ports that have any.
#[derive(Debug, Default)]
pub struct Advertiser {
    ports: BTreeMap<ObjectRef, Schedule>,
    due: Option<Time>,
}

#[derive(Debug)]
struct Schedule {
    current: Vec<RouterAdvertisement>,
    due: Time,
    gap: Millis,
}

impl Advertiser {
    pub fn due(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    fn has_port_of(&self, tenant: TenantId) -> bool {
        let mut from_first = self.ports.range(ObjectRef { tenant, ..ObjectRef::default() }..);
        from_first.next().is_some_and(|(id, _)| id.tenant == tenant)
    }
}

impl Executor {
    /// Call it after each update to a tenant.
    pub(super) fn review_advertisements(&mut self, tenant_id: TenantId, sink: &mut dyn Sink) {
        let tenant = self.config.tenant(tenant_id).filter(|it| it.has_ipv6());
        if tenant.is_none() && !self.advertiser.has_port_of(tenant_id) {
            return;
        }
        for local in self.ports.iter().filter(|it| it.id().tenant == tenant_id) {
            let (id, port) = (local.id(), local.config.as_ref());
            let current =
                tenant.zip(port).map(|it| advertisements(it.0, (id, it.1), &self.config.settings));
            let current = current.unwrap_or_default();
            let told = self.advertiser.ports.get(&id).map_or(&[][..], |it| &it.current);
            if told == current {
                continue;
            }
            // A port that is down or has left is told nothing, so its guest keeps its addresses.
            if local.phase() == Phase::Active && self.view().of_port(local).is_ok() {
                for old in told {
                    let is_default =
                        current.iter().any(|it| it.sender == old.sender && it.is_default);
                    let is_preferred = current.iter().any(|it| it.prefix == old.prefix);
                    if old.is_default && !is_default || !is_preferred {
                        let withdrawal =
                            RouterAdvertisement { is_default, is_preferred, ..old.clone() };
                        self.output.deliver(id, &withdrawal.to_frame(), sink);
                    }
                }
            }
            self.advertiser.ports.insert(id, Schedule { current, due: self.now, gap: FIRST_GAP });
            self.advertiser.due = Some(self.now);
        }
    }

    pub(super) fn send_due_advertisements(&mut self, sink: &mut dyn Sink) {
        if self.now < self.advertiser.due() {
            return;
        }
        let mut ports = std::mem::take(&mut self.advertiser.ports);
        ports.retain(|&id, it| !it.current.is_empty() && self.ports.find(id).is_some());
        for (&id, schedule) in ports.iter_mut().filter(|it| it.1.due <= self.now) {
            let active = self.ports.find(id).filter(|it| it.phase() == Phase::Active);
            if active.is_some_and(|it| self.view().of_port(it).is_ok()) {
                schedule
                    .current
                    .iter()
                    .for_each(|it| self.output.deliver(id, &it.to_frame(), sink));
            }
            schedule.due = self.now + schedule.gap;
            schedule.gap = Millis(schedule.gap.0 * 3).min(LONGEST_GAP);
        }
        self.advertiser = Advertiser { due: ports.values().map(|it| it.due).min(), ports };
    }
}
