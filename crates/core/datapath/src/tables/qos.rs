//! A tenant's QoS policies, and the networks, routers and floating IPs that have one.

use std::{collections::BTreeMap, net::IpAddr};

use meshgate_model::{FloatingQos, Id, Port, QosPolicy};

#[derive(Debug, Default)]
pub struct QosTables {
    policies: BTreeMap<Id, QosPolicy>,
    /// The policy of each, with a floating IP's address.
    users: BTreeMap<Id, (Id, Option<IpAddr>)>,
    floating: BTreeMap<IpAddr, Id>,
}

impl QosTables {
    pub fn is_empty(&self) -> bool {
        self.policies.is_empty()
    }

    pub fn policy_of(&self, port: &Port) -> Option<(Id, &QosPolicy)> {
        match port.detail.as_ref().and_then(|it| it.qos_policy) {
            Some(id) => Some((id, self.policies.get(&id)?)),
            None => self.policy_of_user(port.network),
        }
    }

    /// That of a network, a router or a floating IP.
    pub fn policy_of_user(&self, user: Id) -> Option<(Id, &QosPolicy)> {
        let &(id, _) = self.users.get(&user)?;
        Some((id, self.policies.get(&id)?))
    }

    /// The floating IP with this address, if it has a policy.
    pub fn floating_ip(&self, address: IpAddr) -> Option<Id> {
        self.floating.get(&address).copied()
    }

    pub(super) fn put_policy(&mut self, id: Id, policy: QosPolicy) {
        self.policies.insert(id, policy);
    }

    pub(super) fn put_user(&mut self, id: Id, policy: Option<Id>) {
        self.remove(id);
        self.users.extend(policy.map(|policy| (id, (policy, None))));
    }

    pub(super) fn put_floating(&mut self, id: Id, floating: &FloatingQos) {
        self.users.insert(id, (floating.policy, Some(floating.address)));
        self.floating.insert(floating.address, id);
    }

    pub(super) fn remove(&mut self, id: Id) {
        self.policies.remove(&id);
        // An update may list an address's new floating IP before the deletion of its old one.
        if let Some((_, Some(address))) = self.users.remove(&id)
            && self.floating_ip(address) == Some(id)
        {
            self.floating.remove(&address);
        }
    }
}
