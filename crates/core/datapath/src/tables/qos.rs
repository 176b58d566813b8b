//! A tenant's QoS policies, and the networks that have one.

use std::collections::BTreeMap;

use meshgate_model::{Id, Port, QosPolicy};

#[derive(Debug, Default)]
pub struct QosTables {
    policies: BTreeMap<Id, QosPolicy>,
    networks: BTreeMap<Id, Id>,
}

impl QosTables {
    pub fn is_empty(&self) -> bool {
        self.policies.is_empty()
    }

    pub fn policy_of(&self, port: &Port) -> Option<(Id, &QosPolicy)> {
        let own = port.detail.as_ref().and_then(|it| it.qos_policy);
        let id = own.or_else(|| self.networks.get(&port.network).copied())?;
        Some((id, self.policies.get(&id)?))
    }

    pub(super) fn put_policy(&mut self, id: Id, policy: QosPolicy) {
        self.policies.insert(id, policy);
    }

    pub(super) fn put_network(&mut self, id: Id, policy: Option<Id>) {
        match policy {
            Some(policy) => self.networks.insert(id, policy),
            None => self.networks.remove(&id),
        };
    }

    pub(super) fn remove(&mut self, id: Id) {
        self.policies.remove(&id);
        self.networks.remove(&id);
    }
}
