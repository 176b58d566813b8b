//! Whose each device is, where two ports have one name.
//!
//! The API gives no new port another's name, but release 0.1.0 and Neutron could. Nothing on a device tells
//! which of the two its VM has, so it goes to neither, and never passes from one to the other.

use std::collections::BTreeMap;

use meshgate_model::{ObjectRef, tap_name};
use uuid::Uuid;

use super::Names;

/// Beyond this many, the device with the lowest index, and so the oldest, is forgotten.
const MAX_DEVICES: usize = 16_384;

#[derive(Default)]
pub(super) struct Owners {
    /// The interface index that a name last had, and its port, unless there were two.
    /// A port that is imported again is the same one, so this goes by the id that clients know.
    devices: BTreeMap<String, (u32, Option<Uuid>)>,
}

impl Owners {
    pub fn on_attach(&mut self, port: Uuid, ifindex: u32) {
        self.devices.insert(tap_name(port), (ifindex, Some(port)));
        if self.devices.len() > MAX_DEVICES {
            let oldest = self.devices.iter().min_by_key(|(_, (ifindex, _))| ifindex);
            oldest.map(|(name, _)| name.clone()).and_then(|name| self.devices.remove(&name));
        }
    }

    /// Those of the `missing` ports that may take the device of their name. `index_of` can block, and
    /// is asked only about a name that two ports have had.
    pub fn wanted(
        &mut self,
        names: &Names,
        attached: impl Iterator<Item = ObjectRef>,
        missing: impl Iterator<Item = ObjectRef>,
        index_of: impl Fn(&str) -> Option<u32>,
    ) -> BTreeMap<String, ObjectRef> {
        let mut ports: BTreeMap<_, _> = attached.map(|port| (names.of(port), None)).collect();
        for port in missing {
            ports.entry(names.of(port)).and_modify(|only| *only = None).or_insert(Some(port));
            let name = names.of(port);
            if ports[&name].is_none()
                && let Some(ifindex) = index_of(&name)
                && self.devices.get(&name).is_none_or(|&(known, _)| known != ifindex)
            {
                self.devices.insert(name, (ifindex, None));
            }
        }
        let is_anothers = |name: &str, port| {
            let other = self.devices.get(name).filter(|&&(_, owner)| owner != Some(port));
            other.is_some_and(|&(ifindex, _)| index_of(name) == Some(ifindex))
        };
        let only = ports.into_iter().filter_map(|(name, port)| Some((name, port?)));
        only.filter(|(name, port)| !is_anothers(name, names.id(*port))).collect()
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Id, TenantId};

    use super::*;

    #[test]
    fn a_device_never_goes_to_a_port_that_only_shares_its_name() {
        let [a, b] = ["victim-2842", "attacker-8442"].map(|project| {
            let tenant = TenantId::of_project(project);
            let mut ports = (0..50).map(|id| ObjectRef { tenant, id: Id(id) });
            ports.find(|port| port.tap_name() == "tap1cad57f2-7d").unwrap()
        });
        let wanted = |owners: &mut Owners, attached: &[_], missing: &[_], ifindex| -> Vec<_> {
            let (attached, missing) = (attached.iter().copied(), missing.iter().copied());
            owners
                .wanted(&Names::default(), attached, missing, |_| Some(ifindex))
                .into_values()
                .collect()
        };
        let owners = &mut Owners::default();
        assert_eq!(wanted(owners, &[], &[a, b], 7), []);
        assert_eq!(wanted(owners, &[], &[b], 7), [], "it may be the VM of the port that left");
        assert_eq!(wanted(owners, &[], &[a], 8), [a]);
        owners.on_attach(a.uuid(), 8);
        assert_eq!(wanted(owners, &[a], &[b], 8), []);
        assert_eq!(wanted(owners, &[], &[b], 8), [], "its VM has outlived its port");
        assert_eq!(wanted(owners, &[], &[a], 8), [a]);
        assert_eq!(wanted(owners, &[], &[b], 9), [b]);
    }
}
