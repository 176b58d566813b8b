//! On a shared network, a private address means the project that has had it last.
//!
//! A project gets an address by a port, unless that is withheld. The network's owner also gets a free one once a guest of its own has
//! announced that, and has been given a packet for it. No packet that is sent later may reach the address's former project.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr},
};

use meshgate_model::{Epoch, ObjectRef, TenantId, Version};
use meshgate_sync::timing::Now;

use super::{Verdict, require};
use crate::{
    Coverage,
    workload::{History, State, sharing::guest_of},
};

/// A project's last time with an address.
#[derive(Clone, Copy, Debug)]
struct Tenure {
    /// The last in which the store has shown it.
    epoch: Epoch,
    end: Now,
}

/// By tenant and address, and then by project.
#[derive(Default)]
pub struct Tenures(BTreeMap<(TenantId, IpAddr), BTreeMap<TenantId, Tenure>>);

impl Tenures {
    /// Notes a tenant's latest version.
    pub fn take_in(
        &mut self,
        tenant: TenantId,
        history: &History,
        now: Now,
        coverage: &mut Coverage,
    ) {
        let Some(state) = history.latest(tenant) else { return };
        for (_, port) in state.ports() {
            let holder = (guest_of(port).unwrap_or(tenant), state.version.epoch());
            for ip in &port.fixed_ips {
                // A port that is down is withheld, or reserves a released address. It takes that from nobody.
                if self.give((tenant, ip.address), holder, |_| port.up, now) {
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
            let latest = history.latest(vm.tenant);
            let epoch = latest.map(|it| it.version.epoch()).unwrap_or_default();
            // An address that a restore has erased is free until its reservation is saved.
            if !is_taken(latest) && self.give(key, (project, epoch), |it| it.epoch == epoch, now) {
                coverage.count("borders: the owner announces another project's former address");
            }
            return Ok(());
        }
        let tenures = self.0.get(&key);
        let is_its = tenures.and_then(|it| it.get(&project)).is_some_and(|it| sent <= it.end);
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

    /// Other projects' tenures end if it `ends` them. Returns whether any has.
    fn give(
        &mut self,
        address: (TenantId, IpAddr),
        (project, epoch): (TenantId, Epoch),
        ends: impl Fn(&Tenure) -> bool,
        now: Now,
    ) -> bool {
        let tenures = self.0.entry(address).or_default();
        tenures.remove(&project);
        let ended = tenures.values_mut().filter(|it| it.end == Now::MAX && ends(it));
        let has_passed = ended.map(|it| it.end = now).count() > 0;
        tenures.insert(project, Tenure { epoch, end: Now::MAX });
        has_passed
    }
}
