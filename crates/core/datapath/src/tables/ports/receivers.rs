//! The ports of each network that can receive a frame, grouped so that the rules are read once for
//! all that have the same security groups.
//!
//! The index is built when a frame first needs it, so a tenant that sends no broadcast pays nothing.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
};

use meshgate_model::Id;

use super::{PortEntry, Ports};
use crate::slab::Slot;

/// A port that is bound and up. Sorting keeps a host's ports together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Receiver {
    /// In [`Hosts`](crate::tables::Hosts).
    pub host: Slot,
    pub port: Id,
}

#[derive(Debug, Default)]
pub(super) struct Receivers {
    index: OnceCell<Box<Index>>,
    /// How many have no port security. ARP for an unknown address needs the index only if some do.
    unsecured: u32,
}

#[derive(Debug, Default)]
struct Index {
    /// By network, port security and class.
    classes: BTreeMap<(Id, bool, Slot), BTreeSet<Receiver>>,
    /// How many receivers each host has, on all networks.
    hosts: BTreeMap<Slot, u32>,
}

impl Index {
    fn set(&mut self, port: PortEntry, is_present: bool) {
        let (key, host) =
            ((port.network(), port.has_port_security(), port.row.class), port.row.host);
        let (class, receiver) =
            (self.classes.entry(key).or_default(), Receiver { host, port: port.id() });
        let count = self.hosts.entry(host).or_default();
        if is_present {
            *count += u32::from(class.insert(receiver));
        } else {
            *count -= u32::from(class.remove(&receiver));
        }
        if class.is_empty() {
            self.classes.remove(&key);
        }
        if *count == 0 {
            self.hosts.remove(&host);
        }
    }
}

impl PortEntry<'_> {
    /// Whether a private VLAN keeps it from a port of its network that is in `community`.
    pub fn is_apart(self, community: &str) -> bool {
        self.community().is_some_and(|own| own != community || own.is_empty())
    }

    /// `None` unless it is bound and up.
    pub fn receiver(self) -> Option<Receiver> {
        (self.is_bound() && self.is_up()).then(|| Receiver { host: self.row.host, port: self.id() })
    }
}

impl Ports {
    /// Whether any port that is bound and up has no port security.
    #[inline]
    pub fn has_unsecured(&self) -> bool {
        self.receivers.unsecured > 0
    }

    /// The receivers on a network, in sets with the same security groups. Those are `None` without port security,
    /// and such sets come first.
    pub fn receivers(
        &self,
        network: Id,
    ) -> impl Iterator<Item = (Option<&[Id]>, &BTreeSet<Receiver>)> {
        let classes = self.index().classes.range((network, false, 0)..=(network, true, Slot::MAX));
        classes.map(|(&(.., class), receivers)| {
            let class = &self.classes.at(class).0;
            (class.port_security.then_some(&class.groups[..]), receivers)
        })
    }

    /// The hosts that run one of the tenant's VMs or are about to, in order.
    pub fn hosts(&self) -> Vec<Slot> {
        let mut all = Vec::from_iter(self.index().hosts.keys().copied());
        all.extend(self.pending.values().map(|to| to.host));
        all.sort();
        all.dedup();
        all
    }

    fn index(&self) -> &Index {
        self.receivers.index.get_or_init(|| {
            let mut index = Box::<Index>::default();
            self.iter().filter(|it| it.receiver().is_some()).for_each(|it| index.set(it, true));
            index
        })
    }

    #[inline]
    pub(super) fn index_receiver(&mut self, slot: Slot, is_present: bool) {
        let (row, Receivers { index, unsecured }) = (&self.rows[slot], &mut self.receivers);
        let port = PortEntry { row, class: &self.classes.at(row.class).0 };
        if port.receiver().is_none() {
            return;
        }
        if !port.has_port_security() {
            *unsecured = if is_present { *unsecured + 1 } else { *unsecured - 1 };
        }
        if let Some(index) = index.get_mut() {
            index.set(port, is_present);
        }
    }
}
