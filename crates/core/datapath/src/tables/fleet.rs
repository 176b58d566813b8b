//! Other agents: the gateways, and the hosts that bindings have named.

use std::{collections::BTreeMap, net::SocketAddr};

use meshgate_model::{HostId, HostRef, HostRole, Id, Object, Version};
use meshgate_wire::{
    stream::{Update, UpdateKind},
    tunnel::PairKeys,
};

use crate::slab::{Slot, Table};

/// This host's view of the fleet's own tenant.
#[derive(Debug, Default)]
pub struct Fleet {
    pub version: Option<Version>,
    pub me: Option<HostRef>,
    pub gateways: BTreeMap<HostId, SocketAddr>,
    /// How many of those are [founders](HostId::is_founders).
    pub founders: usize,
    /// This host's.
    zone: String,
    /// The zone of each gateway, and whether it is drained.
    traits: BTreeMap<HostId, (String, bool)>,
}

impl Fleet {
    /// `name` and `keys` are this host's own.
    pub fn apply(&mut self, frame: &Update<'_>, name: &str, keys: &mut PairKeys) {
        if !matches!(frame.kind, UpdateKind::Delta(_)) {
            *self = Self::default();
        }
        self.version = (frame.kind != UpdateKind::Leave).then_some(frame.version);
        for entry in frame.entries() {
            let id = HostId::from(entry.id);
            self.gateways.remove(&id);
            self.traits.remove(&id);
            self.me.take_if(|me| me.id == id);
            // A machine whose record cannot be read is left out, which only stops traffic.
            match entry.object().ok().flatten() {
                Some(Object::Keyring(keyring)) if entry.id == Id::SECRET => keys.set(&keyring),
                Some(Object::Host(host)) if host.role == HostRole::Gateway => {
                    self.gateways.insert(id, host.tunnel);
                    self.traits.insert(id, (host.zone, host.is_drained));
                }
                Some(Object::Host(host)) if host.name == name => {
                    self.me = Some(HostRef { id, tunnel: host.tunnel });
                    self.zone = host.zone;
                }
                _ => {}
            }
        }
        self.founders = self.gateways.keys().filter(|id| id.is_founders()).count();
    }

    /// The gateway that records a copy of the streams which `usual` carries: the next one of another zone, if there is one.
    pub fn second_gateway(&self, usual: HostId) -> Option<HostRef> {
        let zone = |gateway| self.traits.get(gateway).map(|(zone, _)| zone);
        let in_turn = self.gateways.range(usual..).chain(&self.gateways);
        let mut others = in_turn.filter(|(id, _)| **id != usual);
        let apart = others.clone().find(|(id, _)| zone(*id) != zone(&usual));
        apart.or_else(|| others.next()).map(|(&id, &tunnel)| HostRef { id, tunnel })
    }

    /// The lower, the more this host prefers that gateway.
    pub fn rank(&self, gateway: HostId) -> u8 {
        self.traits.get(&gateway).map_or(0, |(zone, is_drained)| {
            2 * u8::from(*is_drained) + u8::from(!self.zone.is_empty() && *zone != self.zone)
        })
    }
}

/// Every host that a binding has named, once for all tenants. A fleet's hosts are few and change
/// slowly, so none is ever removed.
#[derive(Debug, Default)]
pub struct Hosts(Table<HostId, SocketAddr>);

impl Hosts {
    pub fn intern(&mut self, host: HostRef) -> Slot {
        self.0.insert(host.id, host.tunnel)
    }

    pub fn slot_of(&self, host: HostId) -> Option<Slot> {
        self.0.slot_of(&host)
    }

    /// This and [`peek`](Self::peek) only bring a host into the cache.
    pub fn guess(&self, host: HostId) -> Slot {
        self.0.guess(&host)
    }

    pub fn peek(&self, guess: Slot) -> u32 {
        self.0.peek(guess).map_or(0, |(id, tunnel)| id.0 as u32 ^ u32::from(tunnel.port()))
    }

    pub fn all(&self) -> impl Iterator<Item = HostRef> {
        self.0.iter().map(|&(id, tunnel)| HostRef { id, tunnel })
    }

    pub fn get(&self, slot: Slot) -> HostRef {
        let &(id, tunnel) = self.0.at(slot);
        HostRef { id, tunnel }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_is_copied_to_another_zone_if_there_is_one() {
        for (zones, seconds) in [
            (["east", "east", "west"], [2, 2, 0]),
            (["east", "west", "north"], [1, 2, 0]),
            (["", "", ""], [1, 2, 0]),
        ] {
            let mut fleet = Fleet::default();
            for (id, zone) in (0..).map(HostId).zip(zones) {
                fleet.gateways.insert(id, ([192, 0, 2, 1], 1).into());
                fleet.traits.insert(id, (zone.into(), false));
            }
            let second = |usual| fleet.second_gateway(HostId(usual)).unwrap().id.0;
            assert_eq!([0, 1, 2].map(second), seconds, "{zones:?}");
        }
    }
}
