//! On a shared network, a private address means the project that has had it last.
//!
//! A project gets an address by a port, unless that is withheld. The network's owner also gets a free one once a guest of its own has
//! announced that, and has been given a packet for it. No packet that is sent later may reach the address's former project.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr},
};

use meshgate_model::{ObjectRef, TenantId, Version};
use meshgate_sync::timing::Now;

use super::{Verdict, require};
use crate::{
    Coverage,
    workload::{History, State, sharing::guest_of},
};

/// For each of a tenant's addresses, the projects that have had it, each with the end of its last time.
#[derive(Default)]
pub struct Tenures(BTreeMap<(TenantId, IpAddr), BTreeMap<TenantId, Now>>);

impl Tenures {
    /// Notes a tenant's latest version.
    pub fn take_in(
        &mut self,
        tenant: TenantId,
        history: &History,
        now: Now,
        coverage: &mut Coverage,
    ) {
        let ports = history.latest(tenant).into_iter().flat_map(State::ports);
        // A port that is down and bound is withheld. One that is down and unbound reserves a released address.
        for (_, port) in ports.filter(|it| it.1.up || it.1.binding.is_none()) {
            for ip in &port.fixed_ips {
                if self.give((tenant, ip.address), guest_of(port).unwrap_or(tenant), now) {
                    coverage.count("borders: an address passes to another project");
                }
            }
        }
    }

    /// A host that holds `version` has given a VM a packet for that address, which was `sent` then.
    pub fn arrived(
        &mut self,
        (vm, version): (ObjectRef, Version),
        (address, sent): (Ipv4Addr, Now),
        (history, now): (&History, Now),
        coverage: &mut Coverage,
    ) -> Verdict {
        let (project, key) = (history.project_of(vm), (vm.tenant, IpAddr::V4(address)));
        // The owner's own reservation keeps nothing from the owner.
        let is_taken = |state: Option<&State>| {
            let ports = state.into_iter().flat_map(State::ports);
            let mut ports = ports.map(|it| it.1).filter(|it| it.up || guest_of(it).is_some());
            ports.any(|it| it.fixed_ips.iter().any(|ip| ip.address == key.1))
        };
        // A stale host cannot know that a free address has been given out. And the sender's may know that it is free again.
        let is_free_in = |state| !is_taken(Some(state));
        if project == vm.tenant && history.since(vm.tenant, version).iter().any(is_free_in) {
            coverage.count("borders: packet for an announced address");
            let is_free = !is_taken(history.latest(vm.tenant));
            if is_free && self.give(key, project, now) {
                coverage.count("borders: the owner announces another project's former address");
            }
            return Ok(());
        }
        let tenures = self.0.get(&key);
        let is_its = tenures.and_then(|it| it.get(&project)).is_some_and(|&end| sent <= end);
        require!(
            is_its,
            "leak",
            "{vm:?} of {project} got a packet for {address} from {sent:?}: {tenures:?}"
        );
        if history.port(vm).is_none() {
            coverage.count("borders: packet for a deleted port");
        }
        Ok(())
    }

    /// Returns whether another project has had it until now.
    fn give(&mut self, address: (TenantId, IpAddr), project: TenantId, now: Now) -> bool {
        let tenures = self.0.entry(address).or_default();
        let last = tenures.iter_mut().find(|it| *it.0 != project && *it.1 == Now::MAX);
        let has_passed = last.map(|it| *it.1 = now).is_some();
        tenures.insert(project, Now::MAX);
        has_passed
    }
}
