//! The addresses that a port has lost while its MAC still takes frames for them. Nothing that a sender meets
//! would correct its cache, so guests are told when such an address has its next port.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use meshgate_model::{Id, Port};

use super::{Ports, neighbours::insert};

/// Both are by network.
#[derive(Debug, Default)]
pub(super) struct Handovers {
    given_up: BTreeMap<(Id, IpAddr), ()>,
    /// Those of them that may have a port again.
    touched: BTreeSet<(Id, IpAddr)>,
}

impl Ports {
    /// Call it before a port is written.
    #[inline]
    pub(super) fn note_handovers(&mut self, id: Id, new: &Port) {
        if self.extras.is_empty() {
            return;
        }
        let (network, addresses) = (new.network, || new.fixed_ips.iter().map(|ip| ip.address));
        let old = self.fixed_ips(id).take_while(|_| new.may_have_virtual_ips());
        let lost = old.filter(|&old| addresses().all(|it| it != old));
        let was_anothers = |&it: &IpAddr| {
            self.handovers.as_ref().is_some_and(|all| all.given_up.contains_key(&(network, it)))
                || self.with_address(network, it).is_none()
                    && (self.exact_owner(network, it).is_some()
                        || self.learnt_mac(network, it).is_some())
        };
        let taken = addresses().take_while(|_| new.binding.is_some()).filter(was_anothers);
        for address in Vec::from_iter(lost.chain(taken)) {
            let all = self.handovers.get_or_insert_default();
            insert(&mut all.given_up, (network, address), ());
            all.touched.insert((network, address));
        }
    }

    /// Those that have become a bound port's since the last call.
    pub(super) fn take_handovers(&mut self) -> Vec<(Id, IpAddr)> {
        let Some(mut all) = self.handovers.take() else { return Vec::new() };
        let touched = std::mem::take(&mut all.touched).into_iter();
        let done = Vec::from_iter(touched.filter(|it| self.with_address(it.0, it.1).is_some()));
        done.iter().for_each(|it| _ = all.given_up.remove(it));
        self.handovers = Some(all).filter(|it| !it.given_up.is_empty());
        done
    }
}
