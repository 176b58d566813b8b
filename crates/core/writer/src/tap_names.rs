//! Every port of the cloud, by the name of its device, and the hosts that may still have another port
//! under such a name. Only release 0.1.0 and Neutron give two ports one name.

use imbl::{OrdMap, OrdSet};
use meshgate_model::{Change, GlobalWrite, HostId, ObjectRef, Revision, tap_number};
use meshgate_neutron::{
    Tenant,
    state::{Key, Kind, Port},
};

use crate::global::GlobalKey;

#[derive(Clone, Debug, Default)]
pub(crate) struct TapNames {
    ports: OrdSet<(u64, ObjectRef)>,
    /// The imported resources that the change in hand deletes.
    deleted: Vec<(u64, ObjectRef)>,
    /// The numbers that several ports have.
    shared: OrdSet<u64>,
    /// Those, and the numbers that have been shared since this server loaded the store.
    once_shared: OrdSet<u64>,
    /// The numbers that the store has a [mark](GlobalKey::SharedName) for.
    pub marked: OrdSet<u64>,
    /// What a host must apply to know what became of its port with a shared number.
    awaited: OrdMap<(HostId, u64), Revision>,
    /// The revision at which this server loaded the store.
    pub loaded: Revision,
    /// The hosts that may have missed a deletion from before that.
    pub unheard: OrdSet<HostId>,
    /// If names are known to have been shared, those of them that have yet to apply that revision.
    behind: OrdSet<HostId>,
}

impl TapNames {
    /// Takes in every port of a store that is being loaded. In order, that takes a fraction of the time.
    pub fn fill<'a>(&mut self, tenants: impl Iterator<Item = &'a Tenant>) {
        let mut ports = Vec::new();
        for tenant in tenants {
            let ids = tenant.ids(Key::Kind(Kind::Port));
            ports.extend(ids.map(|id| (tap_number(tenant.uuid(id)), tenant.object_ref(id))));
        }
        ports.sort_unstable();
        self.shared = ports.windows(2).filter(|it| it[0].0 == it[1].0).map(|it| it[0].0).collect();
        (self.once_shared, self.ports) = (self.shared.clone(), ports.into_iter().collect());
    }

    /// The store has been loaded, with these hosts.
    pub fn on_load(&mut self, revision: Revision, hosts: OrdSet<HostId>) {
        if !(self.once_shared.is_empty() && self.marked.is_empty()) {
            self.behind = hosts.clone();
        }
        (self.loaded, self.unheard) = (revision, hosts);
    }

    /// Takes in a change, with its tenant as that found it.
    pub fn before_change(&mut self, change: &Change, tenant: &Tenant, revision: Revision) {
        // Once an imported port is deleted, nothing has its name any more.
        for &(id, _) in change.records.iter().filter(|(_, record)| record.is_none()) {
            if let Some(number) = tenant.imported_as(id).map(tap_number) {
                self.deleted.push((number, tenant.object_ref(id)));
            }
        }
        if self.shared.is_empty() {
            return;
        }
        for &(id, _) in &change.records {
            let number = tap_number(tenant.uuid(id));
            if let Some(port) = tenant.get::<Port>(id).filter(|_| self.shared.contains(&number)) {
                self.awaited.extend(port.object.placed_on().map(|host| ((host, number), revision)));
            }
        }
    }

    /// Takes in a change, with its tenant as that left it.
    pub fn on_change(&mut self, change: &Change, tenant: &Tenant) {
        let entry = |&(id, _): &(_, _)| (tap_number(tenant.uuid(id)), tenant.object_ref(id));
        let entries = change.records.iter().map(entry).chain(std::mem::take(&mut self.deleted));
        for entry @ (number, ObjectRef { id, .. }) in entries {
            match (tenant.get::<Port>(id).is_some(), self.ports.contains(&entry)) {
                (true, false) => drop(self.ports.insert(entry)),
                (false, true) => drop(self.ports.remove(&entry)),
                _ => continue,
            }
            if self.ports_with(number).nth(1).is_some() {
                self.shared.insert(number);
                self.once_shared.insert(number);
            } else {
                self.shared.remove(&number);
            }
        }
    }

    /// A relay says that the hosts which it `has` have all applied this.
    pub fn on_applied(&mut self, applied: Revision, has: impl Fn(HostId) -> bool) {
        let known = self.awaited.iter().filter(|((host, _), at)| **at <= applied && has(*host));
        for key in known.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.awaited.remove(&key);
        }
        if applied >= self.loaded {
            for host in Vec::from_iter(self.behind.iter().copied().filter(|&host| has(host))) {
                self.behind.remove(&host);
            }
        }
    }

    pub fn ports_with(&self, number: u64) -> impl Iterator<Item = ObjectRef> {
        let from = |number| (number, ObjectRef::default());
        self.ports.range(from(number)..from(number + 1)).map(|&(_, port)| port)
    }

    /// See [`Cloud::may_mistake`](meshgate_neutron::Cloud::may_mistake).
    pub fn may_mistake(&self, host: HostId, number: u64, was_unique: bool) -> bool {
        let was_shared = self.once_shared.contains(&number) || self.marked.contains(&number);
        self.awaited.contains_key(&(host, number))
            || was_shared && self.behind.contains(&host)
            || (was_shared || !was_unique) && self.unheard.contains(&host)
    }

    /// Changes when a host is heard for which a binding may be waiting.
    pub fn doubts(&self) -> (Revision, [usize; 3]) {
        (self.loaded, [self.awaited.len(), self.behind.len(), self.unheard.len()])
    }

    /// The mark that a number needs, if it has been shared and has none.
    pub fn mark_for(&self, number: u64) -> Option<GlobalWrite> {
        (self.once_shared.contains(&number) && !self.marked.contains(&number))
            .then(|| GlobalKey::SharedName(number).holding(Some(&true)))
    }

    /// All the marks that are needed.
    pub fn missing_marks(&self) -> impl Iterator<Item = GlobalWrite> {
        self.once_shared.iter().filter_map(|&number| self.mark_for(number))
    }

    /// Each set of ports that have one name.
    pub fn shared(&self) -> impl Iterator<Item = Vec<ObjectRef>> {
        self.shared.iter().map(|&number| self.ports_with(number).collect())
    }
}
