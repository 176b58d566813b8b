//! Router advertisements: what each guest is told, and when it is told unasked.
//!
//! A guest asks only when its link comes up. So it is told of each change at once, and again after ever longer
//! gaps, in case its device missed that. A restart or a move begins those gaps anew.
//!
//! Whatever has ended is withdrawn as often, for as long as a guest could believe it. The network's config lists what
//! its subnets and routers have ended, and the port's what its options have, so any host can do that.

use std::{collections::BTreeMap, time::Duration};

use ipnet::IpNet;
use meshgate_model::{ADVERTISED_SECONDS, Ipv6Mode, Mac, ObjectRef, Port, TenantId};

use super::dhcpv6::{dns_settings, dns_settings_with};
use crate::{
    host::{
        config::Settings,
        verdict::{Reply, SideEffect},
        view::HostView,
    },
    pipeline::View,
    ports::Phase,
    services::ndp::{DnsSettings, PrefixState, RouterAdvertisement},
    tables::Tenant,
    time::{Millis, Time},
};

/// RFC 4861's shortest gap, and its default for the longest.
const FIRST_GAP: Millis = Millis(3_000);
const LONGEST_GAP: Millis = Millis(600_000);

/// A host remembers so many of a port's earlier advertisements.
const MAX_FORMER: usize = 16;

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
            prefix_state: PrefixState::Offered,
            mode,
            mtu,
            dns: dns_settings(tenant, port, &subnet.dns, settings),
            former_dns: DnsSettings::default(),
        });
    }
    all
}

/// What the former subnets of a port's network may have advertised to it. `unix_time` is in seconds.
fn of_former_subnets(
    id: ObjectRef,
    view: &View,
    settings: &Settings,
    unix_time: u64,
) -> Vec<RouterAdvertisement> {
    let View { tenant, port, .. } = *view;
    let all = tenant.former_subnets.get(&port.network).into_iter().flatten();
    let all = all.filter(|it| unix_time <= it.until).filter_map(|former| {
        let IpNet::V6(prefix) = former.cidr else { return None };
        let gateway = former.gateway.unwrap_or(former.cidr.network());
        Some(RouterAdvertisement {
            sender: former
                .router
                .unwrap_or(Mac::of_gateway(ObjectRef { id: port.network, ..id }, gateway)),
            is_default: false,
            prefix,
            prefix_state: PrefixState::Offered,
            mode: former.mode.unwrap_or(Ipv6Mode::Dhcpv6Stateful),
            mtu: tenant.mtu(port.network)?,
            dns: dns_settings(tenant, port, &former.dns, settings),
            former_dns: DnsSettings::default(),
        })
    });
    all.collect()
}

/// What each of the `current` ones was under the port's former options.
fn of_former_options(
    view: &View,
    current: &[RouterAdvertisement],
    settings: &Settings,
    unix_time: u64,
) -> Vec<RouterAdvertisement> {
    let View { tenant, port, .. } = *view;
    let formers = port.detail.iter().flat_map(|it| &it.former_dhcpv6_options);
    let mut all = Vec::new();
    for former in formers.filter(|it| unix_time <= it.until) {
        for (_, subnet) in tenant.ipv6_subnets(port) {
            let dns = dns_settings_with(&former.options, (tenant, port), &subnet.dns, settings);
            let same = current.iter().find(|it| subnet.cidr == IpNet::V6(it.prefix));
            all.extend(same.map(|it| RouterAdvertisement { dns, ..it.clone() }));
        }
    }
    all
}

/// The advertisement that ends whatever of `old` is not in the `current` ones, if anything.
fn withdrawal(
    view: &View,
    old: &RouterAdvertisement,
    current: &[RouterAdvertisement],
) -> Option<RouterAdvertisement> {
    let same = current.iter().find(|it| it.prefix == old.prefix);
    // A guest may advertise a subnet that the host no longer does.
    let mut subnets = view.tenant.ipv6_subnets(view.port).map(|it| it.1);
    let prefix_state = match subnets.find(|it| it.cidr == IpNet::V6(old.prefix)) {
        None => PrefixState::Ended,
        Some(it)
            if old.mode != Ipv6Mode::Dhcpv6Stateful
                && it.automatic_address(view.port.mac).is_none() =>
        {
            PrefixState::NoLongerAutomatic
        }
        Some(_) => PrefixState::Unmentioned,
    };
    let of_sender = || current.iter().filter(|it| it.sender == old.sender);
    let is_default = of_sender().any(|it| it.is_default);
    let mut former_dns = old.dns.clone();
    former_dns.servers.retain(|server| current.iter().all(|it| !it.dns.servers.contains(server)));
    if current.iter().any(|it| it.dns.search_list == former_dns.search_list) {
        former_dns.search_list.clear();
    }
    let has_ended = prefix_state != PrefixState::Unmentioned
        || of_sender().next().is_none()
        || old.is_default && !is_default
        || former_dns != DnsSettings::default();
    // SLAAC is the mode that sends a guest to no DHCP server.
    let (mode, mtu) =
        (same.map_or(Ipv6Mode::Slaac, |it| it.mode), view.tenant.mtu(view.port.network)?);
    let dns = DnsSettings::default();
    has_ended.then_some(RouterAdvertisement {
        is_default,
        prefix_state,
        mode,
        mtu,
        dns,
        former_dns,
        ..*old
    })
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
    /// Earlier ones, each with when it has run out.
    former: Vec<(RouterAdvertisement, Time)>,
    /// Whether the port was active and up at the last review.
    was_listening: bool,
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

    /// Call it after each update to a tenant.
    pub fn review(&mut self, host: &HostView, tenant_id: TenantId) {
        let tenant = host
            .config
            .tenant(tenant_id)
            .filter(|it| it.has_ipv6() || !it.former_subnets.is_empty());
        if tenant.is_none() && !self.has_port_of(tenant_id) {
            return;
        }
        for local in host.ports.iter().filter(|it| it.id().tenant == tenant_id) {
            let (id, port) = (local.id(), local.config.as_ref());
            let current =
                tenant.zip(port).map(|it| advertisements(it.0, (id, it.1), &host.config.settings));
            let current = current.unwrap_or_default();
            let is_listening = local.phase() == Phase::Active && host.of_port(local).is_ok();
            let old = self.ports.get(&id);
            let has_former =
                tenant.zip(port).is_some_and(|it| it.0.former_subnets.contains_key(&it.1.network));
            let is_same = |it: &Schedule| it.current == current && it.was_listening == is_listening;
            if old.map_or(current.is_empty() && !has_former, is_same) {
                continue;
            }
            let old = self.ports.remove(&id);
            let (told, mut former) = old.map(|it| (it.current, it.former)).unwrap_or_default();
            let until = host.now + Millis(u64::from(ADVERTISED_SECONDS) * 1_000);
            former.extend(told.into_iter().map(|it| (it, until)));
            former.retain(|it| !current.contains(&it.0));
            former.drain(..former.len().saturating_sub(MAX_FORMER));
            let schedule = Schedule {
                current,
                former,
                was_listening: is_listening,
                due: host.now,
                gap: FIRST_GAP,
            };
            self.ports.insert(id, schedule);
            self.due = Some(host.now);
        }
    }

    /// Call it when it is [due](Self::due). `uptime` is the machine's clock.
    pub fn on_timer(&mut self, host: &HostView, uptime: Duration) -> Vec<SideEffect> {
        self.ports.retain(|&id, _| host.ports.find(id).is_some());
        let mut effects = Vec::new();
        for (&port, schedule) in self.ports.iter_mut().filter(|it| it.1.due <= host.now) {
            schedule.former.retain(|it| host.now < it.1);
            for advertisement in due_now(host, port, schedule, uptime) {
                effects.push(SideEffect::ReportToVm(Reply {
                    port,
                    frame: advertisement.to_frame().into(),
                }));
            }
            schedule.due = host.now + schedule.gap;
            schedule.gap = Millis(schedule.gap.0 * 3).min(LONGEST_GAP);
        }
        self.due = self.ports.values().map(|it| it.due).min();
        effects
    }
}

/// Withdrawals come first, so that a guest ends up with the flags of a current one.
fn due_now(
    host: &HostView,
    id: ObjectRef,
    schedule: &Schedule,
    uptime: Duration,
) -> Vec<RouterAdvertisement> {
    let settings = &host.config.settings;
    let Ok(view) = host.active_view(id) else { return Vec::new() };
    let unix_time = settings.clock_origin.map_or(0, |it| (it + uptime).as_secs());
    let mut listed = of_former_subnets(id, &view, settings, unix_time);
    listed.extend(of_former_options(&view, &schedule.current, settings, unix_time));
    let former = listed.iter().chain(schedule.former.iter().map(|it| &it.0));
    let mut all = Vec::from_iter(former.filter_map(|it| withdrawal(&view, it, &schedule.current)));
    all.dedup();
    all.extend_from_slice(&schedule.current);
    all
}
