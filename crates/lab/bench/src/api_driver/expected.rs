//! What the API's answers say must exist, and whether what does exist agrees.

use std::collections::{BTreeMap, HashMap};

use meshgate_guests::Findings;
use meshgate_workload::{FloatingIx, Protocol, TenantIx, VmIx};
use uuid::Uuid;

/// Which version of IP an object is for, where the plan has it in both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Family {
    V4,
    V6,
}

impl Family {
    pub fn ethertype(self) -> &'static str {
        match self {
            Self::V4 => "IPv4",
            Self::V6 => "IPv6",
        }
    }
}

/// An object of the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Resource {
    Network(TenantIx, u32),
    Subnet(TenantIx, u32, Family),
    Group(TenantIx, u16),
    Rule(TenantIx, u16),
    /// One of the two rules that open a group to anyone.
    OpenRule(TenantIx, u16, u16, Family),
    /// The tenant's one rule for ICMP.
    PingRule(TenantIx, Family),
    /// The rule that a new group comes with, which lets its VMs send anything.
    DefaultEgress(TenantIx, u16, Family),
    /// One of those that replace it in a tenant that limits egress.
    EgressRule(TenantIx, u16, Protocol, Family),
    /// An egress rule for one port, which changes add and remove.
    EgressPort(TenantIx, u16),
    Router(TenantIx),
    Route(TenantIx, u16),
    Port(VmIx),
    /// That a VM's port is in the group that it joins.
    Member(VmIx),
    Floating(FloatingIx),
}

impl Resource {
    /// Its description in the API, by which it is known even if its creation was never answered.
    pub fn label(self) -> String {
        format!("{self:?}")
    }
}

/// `None` is absent. A port's state is its host, a floating IP's is its port, others' is empty.
pub(super) type State = Option<String>;

/// The state of a resource that merely exists.
pub(super) const PRESENT: State = Some(String::new());

#[derive(Default)]
struct Entry {
    id: Option<Uuid>,
    /// By the last write that was acknowledged.
    saved: State,
    /// What writes since then asked for, whose outcomes are unknown.
    possible: Vec<State>,
    /// The same for writes that were refused.
    refused: Vec<State>,
}

#[derive(Default)]
pub(super) struct ExpectedState {
    entries: HashMap<Resource, Entry>,
    /// The floating IP that leads to each port.
    floating: HashMap<String, Resource>,
}

/// Where the API contradicts itself.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Contradictions {
    pub lost_writes: Findings,
    pub refused_but_applied: Findings,
}

impl ExpectedState {
    pub fn id(&self, resource: Resource) -> Option<Uuid> {
        self.entries.get(&resource).filter(|entry| entry.saved.is_some())?.id
    }

    pub fn state(&self, resource: Resource) -> State {
        self.entries.get(&resource)?.saved.clone()
    }

    /// How many resources have been written.
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// The latest id of each resource that ever had one.
    pub fn ids(&self) -> impl Iterator<Item = (Uuid, Resource)> {
        self.entries.iter().filter_map(|(&resource, entry)| Some((entry.id?, resource)))
    }

    pub fn floating_of(&self, port: Uuid) -> Option<Resource> {
        self.floating.get(&port.to_string()).copied()
    }

    /// Whether a write that asked for `state` was refused since the last one that was saved.
    pub fn was_refused(&self, resource: Resource, state: &State) -> bool {
        self.entries.get(&resource).is_some_and(|entry| entry.refused.contains(state))
    }

    /// `id` is given for a creation.
    pub fn saved(&mut self, resource: Resource, state: State, id: Option<Uuid>) {
        let entry = self.entries.entry(resource).or_default();
        if let Resource::Floating(_) = resource {
            entry.saved.iter().for_each(|port| _ = self.floating.remove(port));
            self.floating.extend(state.clone().map(|port| (port, resource)));
        }
        *entry = Entry { id: id.or(entry.id), saved: state, ..Entry::default() };
    }

    pub fn refused(&mut self, resource: Resource, state: State) {
        if !self.was_refused(resource, &state) {
            self.entries.entry(resource).or_default().refused.push(state);
        }
    }

    pub fn unknown(&mut self, resource: Resource, state: State) {
        self.entries.entry(resource).or_default().possible.push(state);
    }

    /// Compares every resource with `listed`: the state of each object that exists, by its label.
    pub fn compare(&self, listed: &BTreeMap<String, Vec<String>>, found: &mut Contradictions) {
        let mut entries: Vec<_> = self.entries.iter().collect();
        entries.sort_by_key(|(resource, _)| **resource);
        for (resource, entry) in entries {
            // A membership goes with its port.
            if matches!(*resource, Resource::Member(vm) if !listed.contains_key(&Resource::Port(vm).label()))
            {
                continue;
            }
            let copies = listed.get(&resource.label()).map_or(&[][..], Vec::as_slice);
            let actual = copies.first().cloned();
            let describe =
                || format!("{resource:?} was saved as {:?}, but is {copies:?}", entry.saved);
            if copies.len() > 1 {
                found.refused_but_applied.add(describe);
            } else if actual != entry.saved && !entry.possible.contains(&actual) {
                match entry.refused.contains(&actual) {
                    true => found.refused_but_applied.add(describe),
                    false => found.lost_writes.add(describe),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counts(expected: &ExpectedState, hosts: &[&str]) -> (u64, u64) {
        let hosts = hosts.iter().map(|host| host.to_string()).collect();
        let mut found = Contradictions::default();
        expected.compare(&BTreeMap::from([(Resource::Port(7).label(), hosts)]), &mut found);
        (found.lost_writes.count, found.refused_but_applied.count)
    }

    #[test]
    fn only_a_saved_or_unknown_write_may_show() {
        let mut expected = ExpectedState::default();
        expected.saved(Resource::Port(7), Some("earlier".into()), None);
        expected.saved(Resource::Port(7), Some("saved".into()), None);
        expected.refused(Resource::Port(7), Some("refused".into()));
        expected.unknown(Resource::Port(7), Some("unknown".into()));
        assert_eq!(counts(&expected, &["saved"]), (0, 0));
        assert_eq!(counts(&expected, &["unknown"]), (0, 0));
        assert_eq!(counts(&expected, &["earlier"]), (1, 0));
        assert_eq!(counts(&expected, &[]), (1, 0));
        assert_eq!(counts(&expected, &["refused"]), (0, 1));
        assert_eq!(counts(&expected, &["saved", "saved"]), (0, 1));
    }
}
