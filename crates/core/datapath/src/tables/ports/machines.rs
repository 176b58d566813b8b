//! What a host has overheard of the machines on a physical network.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use meshgate_model::{Id, Mac, Port};

use super::{Ports, neighbours::insert};
use crate::time::{Millis, Time};

/// A router that has not been overheard is asked after each of these gaps. The last goes on until it answers.
const ROUTER_QUESTION_GAPS: [Millis; 4] =
    [Millis(1_000), Millis(1_000), Millis(1_000), Millis(4_000)];

/// A machine that leaves so many questions unanswered no longer has the address.
const MAX_UNANSWERED: u8 = 2;

/// So many of one MAC's are looked at for a packet.
const MAX_LOST_ADDRESSES: usize = 8;

/// Each is by network first.
#[derive(Debug, Default)]
pub(super) struct Machines {
    /// The virtual IPs that they have taken, each with the questions since it was last stated.
    virtual_ips: BTreeMap<(Id, IpAddr), Cell<u8>>,
    /// Their routers' addresses. The link-local address that follows from a MAC stands for that.
    routers: BTreeMap<(Id, IpAddr), ()>,
    /// Of each that is still unknown, which gap comes next, and when it is next asked.
    questions: BTreeMap<(Id, IpAddr), (usize, Time)>,
    /// Those that ports have lost, with their MACs, since guests may have cached them.
    lost_addresses: BTreeMap<(Id, Mac, IpAddr), ()>,
}

impl Ports {
    /// Whether a machine has taken a virtual IP from the ports.
    pub fn is_on_machine(&self, network: Id, address: IpAddr) -> bool {
        self.unanswered(network, address).is_some_and(|it| it.get() < MAX_UNANSWERED)
    }

    /// A guest asks the wire for an address.
    pub fn note_question(&self, network: Id, address: IpAddr) {
        self.unanswered(network, address).inspect(|it| it.set(it.get().saturating_add(1)));
    }

    pub fn set_on_machine(&mut self, network: Id, address: IpAddr, is_on_machine: bool) {
        let all = &mut self.neighbours.get_or_insert_default().machines.virtual_ips;
        all.remove(&(network, address));
        if is_on_machine {
            insert(all, (network, address), Cell::new(0));
        }
    }

    /// Call it before a port on a physical network is replaced by `new`, or deleted.
    pub fn note_lost_addresses(&mut self, id: Id, new: Option<&Port>) {
        let Some((network, mac)) = self.get(id).map(|it| (it.network(), it.mac())) else { return };
        let kept =
            BTreeSet::from_iter(new.iter().flat_map(|it| &it.fixed_ips).map(|it| it.address));
        for address in Vec::from_iter(self.fixed_ips(id).filter(|it| !kept.contains(it))) {
            let all = &mut self.neighbours.get_or_insert_default().machines.lost_addresses;
            insert(all, (network, mac, address), ());
        }
    }

    /// Whether a port with this MAC has lost that address, and a bound one has it now.
    pub fn has_heir(&self, network: Id, address: IpAddr, mac: Mac) -> bool {
        let all = self.neighbours.as_ref().map(|it| &it.machines.lost_addresses);
        all.is_some_and(|it| it.contains_key(&(network, mac, address)))
            && self.with_address(network, address).is_some()
    }

    /// The same for any address.
    pub fn has_any_heir(&self, network: Id, mac: Mac) -> bool {
        let all = self.neighbours.iter().map(|it| &it.machines.lost_addresses);
        let lost =
            all.flat_map(|it| it.range((network, mac, IpAddr::from([0; 4]))..)).map(|it| *it.0);
        let lost = lost.take_while(|it| (it.0, it.1) == (network, mac));
        lost.take(MAX_LOST_ADDRESSES).any(|it| self.with_address(network, it.2).is_some())
    }

    pub fn is_physical_router(&self, network: Id, address: IpAddr) -> bool {
        self.neighbours
            .as_ref()
            .is_some_and(|it| it.machines.routers.contains_key(&(network, address)))
    }

    pub fn learn_router(&mut self, network: Id, address: IpAddr) {
        insert(
            &mut self.neighbours.get_or_insert_default().machines.routers,
            (network, address),
            (),
        );
    }

    /// Which of a network's `unknown` routers to ask now, and when to poll again.
    pub fn poll_routers(
        &mut self,
        network: Id,
        mut unknown: Vec<IpAddr>,
        now: Time,
    ) -> (Vec<IpAddr>, Time) {
        let questions = &mut self.neighbours.get_or_insert_default().machines.questions;
        unknown.sort_unstable();
        questions.retain(|it, _| it.0 != network || unknown.binary_search(&it.1).is_ok());
        let mut next = Time::NEVER;
        unknown.retain(|&address| {
            let (gap, due) = questions.entry((network, address)).or_default();
            let is_due = *due <= now;
            if is_due {
                *due = now + ROUTER_QUESTION_GAPS[*gap];
                *gap = (*gap + 1).min(ROUTER_QUESTION_GAPS.len() - 1);
            }
            next = next.min(*due);
            is_due
        });
        (unknown, next)
    }

    fn unanswered(&self, network: Id, address: IpAddr) -> Option<&Cell<u8>> {
        self.neighbours.as_ref()?.machines.virtual_ips.get(&(network, address))
    }
}
