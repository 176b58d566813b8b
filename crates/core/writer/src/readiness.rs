//! Which gateways a port that has just been placed waits for.
//!
//! A port waits for its own host, whose list of devices shows that it has the binding, and for the gateways that
//! will carry its packets. It waits for no other port, host or relay. Any other host asks for what it lacks, or is
//! corrected by the host that it wrongly calls.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use imbl::OrdMap;
use meshgate_model::{Change, HostId, Port, Revision, TenantId, Version};
use meshgate_neutron::{Tenant, state};

/// A gateway that leaves a placement unconfirmed for this long is not waited for, until it has confirmed that.
/// By then it has left a relay that is stale or frozen. A relay that works reports a silent gateway as gone sooner.
const PATIENCE: Duration = Duration::from_secs(2);

/// The gateways that a port's first packets pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Carriers {
    None,
    /// The one that its host sends to. Any other holds an answer until it has the NAT range.
    HostsOwn,
    /// The outside may call it, by whichever the border router picks.
    All,
}

impl Carriers {
    fn of(port: &Port) -> Self {
        match port {
            _ if port.is_called_from_outside() || port.has_ipv6() => Self::All,
            _ if port.is_public() => Self::HostsOwn,
            _ => Self::None,
        }
    }
}

/// The placements that some gateway has yet to confirm. A clone is cheap.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unconfirmed {
    placements: OrdMap<(TenantId, Version), Revision>,
    /// What each gateway that is waited for has confirmed.
    gateways: OrdMap<HostId, Revision>,
}

impl Unconfirmed {
    /// Whether the gateways that will carry `port` have the version that `placed` it. Its host sends to `hosts_own`.
    pub fn is_carried(
        &self,
        port: &Port,
        placed: (TenantId, Version),
        hosts_own: Option<HostId>,
    ) -> bool {
        let Some(needed) = self.placements.get(&placed) else { return true };
        let mut each = self.gateways.values().map(|confirmed| confirmed >= needed);
        match Carriers::of(port) {
            Carriers::None => true,
            Carriers::All => each.all(|has_it| has_it),
            Carriers::HostsOwn => match hosts_own.and_then(|it| self.gateways.get(&it)) {
                Some(confirmed) => confirmed >= needed,
                // The host will turn to one that answers.
                None => each.any(|has_it| has_it),
            },
        }
    }
}

/// Keeps [`Unconfirmed`] up to date.
#[derive(Debug, Default)]
pub(crate) struct UnconfirmedTracker {
    /// Oldest first, each with when it was seen.
    placements: VecDeque<(Duration, Revision, (TenantId, Version))>,
    /// What each gateway that has run out of [`PATIENCE`] failed to confirm.
    overdue: BTreeMap<HostId, Revision>,
}

impl UnconfirmedTracker {
    /// Takes in a change that has just been made in `revision`, and that `tenant` has.
    pub fn on_change(
        &mut self,
        unconfirmed: &mut Unconfirmed,
        (change, tenant): (&Change, &Tenant),
        revision: Revision,
        now: Duration,
    ) {
        let version = change.head.version;
        let mut ports = change.records.iter().filter_map(|&(id, _)| tenant.get::<state::Port>(id));
        if ports.any(|it| {
            it.object.placement() == version && Carriers::of(&it.object) != Carriers::None
        }) {
            unconfirmed.placements.insert((change.tenant, version), revision);
            self.placements.push_back((now, revision, (change.tenant, version)));
        }
    }

    /// Takes what each of the `connected` gateways has confirmed.
    pub fn advance(
        &mut self,
        unconfirmed: &mut Unconfirmed,
        connected: impl Iterator<Item = (HostId, Revision)>,
        now: Duration,
    ) {
        let mut awaited = Vec::from_iter(connected);
        awaited.retain(|(id, confirmed)| self.overdue.get(id).is_none_or(|it| confirmed >= it));
        while let Some(&(seen, revision, placed)) = self.placements.front() {
            let lacks_it = |(_, confirmed): &(HostId, Revision)| *confirmed < revision;
            if now < seen + PATIENCE && awaited.iter().any(lacks_it) {
                break;
            }
            let late = awaited.extract_if(.., |it| lacks_it(it));
            self.overdue.extend(late.map(|(id, _)| (id, revision)));
            unconfirmed.placements.remove(&placed);
            self.placements.pop_front();
        }
        unconfirmed.gateways = awaited.into_iter().collect();
    }
}
