//! What a workload and its seed decide: every object, every change and every fault.
//!
//! The plan is what *should* happen. A refused write makes the run differ from it: a VM is not
//! born, or stays where it was. So whoever judges packets goes by what the API answered.

mod ipv6;
mod objects;
mod timeline;

pub use ipv6::*;
pub use objects::*;
pub use timeline::*;

use crate::{Spec, SpecError};

/// Microseconds since the warm-up began.
pub type Micros = u64;
/// One second.
pub const SECOND: Micros = 1_000_000;

/// An index into [`Plan::tenants`].
pub type TenantIx = u32;
/// An index into [`Plan::vms`].
pub type VmIx = u32;
/// An index into [`Plan::changes`].
pub type ChangeIx = u32;
/// An index into [`Plan::floating_ips`].
pub type FloatingIx = u32;
/// An agent: hosts are `0..fleet.hosts`, and the gateways follow them.
pub type HostIx = u32;

/// A whole run.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// The file, scaled.
    pub spec: Spec,
    /// The first `spec.tenants.count` exist at the start, largest first. The rest replace some.
    pub tenants: Vec<Tenant>,
    /// The first `spec.tenants.vms` exist at the start, tenant by tenant. The rest boot later.
    pub vms: Vec<Vm>,
    /// All exist at the start.
    pub floating_ips: Vec<FloatingIp>,
    /// In order of time.
    pub changes: Vec<Change>,
    /// In order of time.
    pub faults: Vec<Fault>,
    /// Times when the connection rate is multiplied. Where they overlap, so do the factors.
    pub surges: Vec<Surge>,
    /// SYN floods.
    pub floods: Vec<Flood>,
    /// When the warm-up ends and speed starts to count.
    pub warm_at: Micros,
    /// When the last connection is offered.
    pub end_at: Micros,
}

/// A time in seconds, as the plan counts it.
pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64).round() as Micros
}

impl Plan {
    /// Works out the plan. The same spec gives the same plan on every machine.
    pub fn new(spec: Spec) -> Result<Self, SpecError> {
        spec.check()?;
        crate::planner::plan(spec)
    }

    /// Whether the workload asks for no traffic and no changes, and so only measures idling.
    pub fn is_idle(&self) -> bool {
        let traffic = &self.spec.traffic;
        let has_traffic = traffic.connections_per_s > 0.0 || traffic.standing_connections > 0;
        !has_traffic && self.floods.is_empty() && self.changes.is_empty()
    }

    /// The tenant with this index.
    pub fn tenant(&self, tenant: TenantIx) -> &Tenant {
        &self.tenants[tenant as usize]
    }

    /// The VM with this index.
    pub fn vm(&self, vm: VmIx) -> &Vm {
        &self.vms[vm as usize]
    }

    /// The change with this index.
    pub fn change(&self, change: ChangeIx) -> &Change {
        &self.changes[change as usize]
    }

    /// Where a VM is to be just before `at`, if no write is refused. `None` if it is not to exist.
    pub fn host_at(&self, vm: VmIx, at: Micros) -> Option<HostIx> {
        let changes = &self.vm(vm).changes;
        let past = changes.partition_point(|&change| self.change(change).at < at);
        match changes[..past].last().map(|&change| self.change(change).action) {
            Some(Action::Move { to, .. }) => Some(to),
            Some(Action::Delete { .. }) => None,
            None if vm >= self.spec.tenants.vms => None,
            _ => Some(self.vm(vm).host),
        }
    }

    /// The MAC of the tenant's VM with this address. So MACs are reused when addresses are.
    pub fn mac(&self, tenant: TenantIx, address: std::net::Ipv4Addr) -> [u8; 6] {
        let [_, b, c, d] = address.octets();
        let own = if self.spec.tenants.same_macs { 0 } else { tenant.wrapping_add(1) as u16 };
        // QEMU's prefix. The API draws routers' MACs from OpenStack's, and one could clash.
        let [high, low] = (0x5400 ^ own).to_be_bytes();
        [0x52, high, low, b, c, d]
    }

    /// QEMU stops a guest for some tens of milliseconds, and Nova calls `activate` 200 to 500 ms
    /// after it has resumed. Both are shortened for a VM that moves again too soon for that.
    pub fn move_timing(&self, change: ChangeIx) -> MoveTiming {
        const DOWNTIME: Micros = 50_000;
        let Change { at, action, .. } = *self.change(change);
        let history = action.vm().map_or(&[][..], |vm| &self.vm(vm).changes);
        let (earlier, later) = history.split_at(history.partition_point(|&other| other < change));
        let gap = |other: Option<&ChangeIx>| {
            other.map_or(Micros::MAX, |&other| self.change(other).at.abs_diff(at))
        };
        let usual = 200_000 + u64::from(change.wrapping_mul(0x9e37_79b9)) % 300_000;
        MoveTiming {
            downtime: DOWNTIME.min(gap(earlier.last()) / 5),
            activate_after: usual.min(gap(later.get(1)) / 3),
        }
    }

    /// Every host that a VM is ever to run on, its first one first.
    pub fn hosts_of(&self, vm: VmIx) -> impl Iterator<Item = HostIx> {
        let moves =
            self.vm(vm).changes.iter().filter_map(|&change| match self.change(change).action {
                Action::Move { to, .. } => Some(to),
                _ => None,
            });
        std::iter::once(self.vm(vm).host).chain(moves)
    }

    /// How many hosts and gateways there are.
    pub fn agents(&self) -> u32 {
        self.spec.fleet.hosts + self.spec.fleet.gateways
    }

    /// Whether an agent is in the zone that faults hit.
    pub fn is_in_lost_zone(&self, agent: HostIx) -> bool {
        let fleet = &self.spec.fleet;
        fleet.is_in_lost_zone(agent.checked_sub(fleet.hosts).unwrap_or(agent))
    }

    /// Each power cut, with its index among the faults.
    pub fn power_cuts(&self) -> impl Iterator<Item = (u32, &Fault)> {
        (0..).zip(&self.faults).filter(|(_, fault)| fault.is_power_cut())
    }

    /// Whether a host is dead or frozen together with its zone. Its VMs then are too.
    pub fn is_down_with_zone(&self, host: HostIx, at: Micros) -> bool {
        let stops_zone = |fault: &&Fault| {
            fault.victims == Victims::Control(crate::spec::Target::Zone)
                && fault.kind != FaultKind::Cut
        };
        self.is_in_lost_zone(host)
            && self.faults.iter().filter(stops_zone).any(|it| (it.at..it.until).contains(&at))
    }

    /// Whether an agent's zone is lost while a change that is due `at` is made or checked, or was just before.
    /// Such a change is planned without it, as Nova schedules around a dead zone.
    pub fn is_lost_around(&self, agent: HostIx, at: Micros) -> bool {
        const MARGIN: Micros = 5 * SECOND;
        self.is_in_lost_zone(agent)
            && self.spec.events.iter().filter(|event| event.loses_zone()).any(|event| {
                let from = self.warm_at + micros(event.at_s());
                from <= at + MARGIN && at <= from + micros(event.length_s()) + MARGIN
            })
    }

    /// An agent's name in the API.
    pub fn host_name(&self, host: HostIx) -> String {
        match host.checked_sub(self.spec.fleet.hosts) {
            None => format!("host-{host}"),
            Some(gateway) => format!("gateway-{gateway}"),
        }
    }
}
