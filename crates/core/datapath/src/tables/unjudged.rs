//! The changes to a tenant whose effect on a packet its sender cannot tell.

use std::collections::BTreeMap;

use meshgate_model::{Id, Object, Version};

/// Beyond so many ports, the older half of their changes count for every port.
const MAX_CHANGED_PORTS: usize = 256;

/// A tenant's changes whose effect on a packet its sender cannot tell. That is each one, unless it is known to be otherwise.
#[derive(Debug, Default)]
pub struct Unjudged {
    /// The last that may concern any port.
    all: Version,
    /// The last that has removed or edited a rule or an address group, for a sender that cannot apply a port's.
    rules: Version,
    /// The last that has given a router another interface. That leads no open flow to a middlebox.
    attached: Version,
    /// The last of each VM's port, if that is later.
    ports: BTreeMap<Id, Version>,
}

/// What the tables have under an entry's id.
pub enum Held {
    /// Or an address group.
    Rule,
    VmPort,
    Interface,
    /// Or nothing.
    Other,
}

impl Held {
    pub fn of(is_vm_port: bool, is_rule: bool, is_interface: bool) -> Self {
        match (is_vm_port, is_rule, is_interface) {
            (true, ..) => Self::VmPort,
            (_, true, _) => Self::Rule,
            (.., true) => Self::Interface,
            _ => Self::Other,
        }
    }
}

impl Unjudged {
    /// A snapshot does not say what has changed.
    pub fn since(version: Version) -> Self {
        Self { all: version, rules: version, attached: version, ports: BTreeMap::new() }
    }

    /// Takes an entry of a delta, before the tables do.
    pub fn note(
        &mut self,
        (id, object): (Id, Option<&Object>),
        version: Version,
        held: impl FnOnce() -> Held,
    ) {
        match object {
            Some(Object::Port(port)) if port.router.is_none() => {
                self.ports.insert(id, version);
            }
            Some(Object::Port(_)) => match held() {
                Held::Other => self.attached = version,
                _ => *self = Self { rules: self.rules, ..Self::since(version) },
            },
            Some(Object::Rule(_) | Object::AddressGroup(_)) => {
                if let Held::Rule = held() {
                    self.rules = version;
                }
            }
            Some(it) if !it.may_have_taken_away() => {}
            None => match held() {
                Held::Rule => self.rules = version,
                // Nothing is sent to a port that is gone.
                Held::VmPort => drop(self.ports.remove(&id)),
                Held::Interface | Held::Other => {
                    *self = Self { rules: self.rules, ..Self::since(version) }
                }
            },
            Some(_) => *self = Self { rules: self.rules, ..Self::since(version) },
        }
        if self.ports.len() > MAX_CHANGED_PORTS {
            let mut versions = Vec::from_iter(self.ports.values().copied());
            self.all = *versions.select_nth_unstable(MAX_CHANGED_PORTS / 2).1;
            self.ports.retain(|_, it| *it > self.all);
        }
    }

    /// The version that a host needs for the packets whose rules their sender cannot apply.
    pub fn last_of_rules(&self, revoked: Version) -> Version {
        self.rules.min(revoked)
    }

    /// The version that the host of `port` needs for a new flow. No permission has gone after `revoked`.
    pub fn last_for(&self, port: Id, revoked: Version) -> Version {
        self.last_for_open(port, revoked).max(self.attached.min(revoked))
    }

    /// The same for an open flow that its sender cannot judge.
    pub fn last_for_open(&self, port: Id, revoked: Version) -> Version {
        self.ports.get(&port).copied().unwrap_or(self.all).min(revoked)
    }
}
