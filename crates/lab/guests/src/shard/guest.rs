//! A shard's VMs.

use std::{
    net::Ipv4Addr,
    ops::{Index, IndexMut},
};

use foldhash::HashMap;
use meshgate_workload::{HostIx, Network, VmIx};
use uuid::Uuid;

use super::{migration::MoveState, run::Run};
use crate::{
    call::Party,
    packet::{Segment, ethernet::Mac},
    shard_map::ShardIx,
    world::World,
};

/// A paused VM's queue, which is finite as a real one is.
const MAX_QUEUED: usize = 16_384;

/// A port's UUID, which starts each of its datagrams.
pub(super) type Tag = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// Not booted yet, or deleted.
    Off,
    Running,
    /// It has come from another host, and has yet to resume.
    Paused,
    /// Another shard emulates it, or it is on its way to one.
    Away,
}

pub(super) struct Guest {
    pub tag: Tag,
    pub address: Ipv4Addr,
    pub mac: Mac,
    pub network: Network,
    /// For IPv4, and for IPv6.
    pub router_macs: [Option<Mac>; 2],
    pub host: HostIx,
    /// See [`World::placement`].
    pub placement: u8,
    pub run: Run,
    /// On a host of this shard's, once a move there is prepared.
    pub next_run: Option<Run>,
    pub state: State,
    /// Frames that its new host delivered before it resumed.
    pub queue: Vec<Segment>,
    /// Its own stream of connections, once it has moved.
    pub stream: Option<u32>,
    /// From when one of its moves is near.
    pub move_state: Option<Box<MoveState>>,
}

impl Guest {
    /// Writes what precedes each of its frames.
    pub fn write_prefix(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.tag);
        self.run.write_name(out);
    }

    /// The run that it has or is to have on that host.
    pub fn run_on(&mut self, host: HostIx) -> Option<&mut Run> {
        match self.state {
            State::Off => None,
            State::Running | State::Paused if self.run.host == host => Some(&mut self.run),
            _ => self.next_run.as_mut().filter(|run| run.host == host),
        }
    }

    pub fn may_send(&self) -> bool {
        self.state == State::Running && self.run.is_reported
    }

    pub fn stop(&mut self) {
        if self.state != State::Away {
            (self.state, self.queue) = (State::Off, Vec::new());
        }
    }

    pub fn enqueue(&mut self, segment: Segment) {
        if self.queue.len() < MAX_QUEUED {
            self.queue.push(segment);
        }
    }

    pub fn next_hop(&self, destination: Ipv4Addr) -> Ipv4Addr {
        if self.network.cidr.contains(&destination) { destination } else { self.network.gateway }
    }
}

/// Every VM that is ever to run on one of the shard's hosts. Indexed by VM, which must be such a
/// one.
pub(super) struct Guests {
    all: Vec<Guest>,
    places: HashMap<VmIx, u32>,
    by_tag: HashMap<Tag, VmIx>,
}

impl Guests {
    pub fn new(world: &World, shard: ShardIx) -> Self {
        let is_own = |host| world.shard_map.shard_of_host(host) == shard;
        let own = (0..).zip(&world.plan.vms).filter(|&(vm, _)| world.plan.hosts_of(vm).any(is_own));
        let guests = own.map(|(index, vm)| {
            let guest = Guest {
                tag: Tag::default(),
                address: vm.address,
                mac: world.plan.mac(vm.tenant, vm.address),
                network: world.plan.tenant(vm.tenant).networks[vm.network as usize],
                router_macs: [None; 2],
                host: vm.host,
                placement: 0,
                run: Run::boot(index, vm.host),
                next_run: None,
                state: if is_own(vm.host) { State::Off } else { State::Away },
                stream: None,
                move_state: None,
                queue: Vec::new(),
            };
            (index, guest)
        });
        let (vms, all): (Vec<_>, _) = guests.unzip();
        Self { all, places: vms.into_iter().zip(0..).collect(), by_tag: HashMap::default() }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (VmIx, &Guest)> {
        self.places.keys().map(|&vm| (vm, &self[vm]))
    }

    pub fn get(&self, vm: VmIx) -> Option<&Guest> {
        self.places.get(&vm).map(|&place| &self.all[place as usize])
    }

    pub fn name(&mut self, vm: VmIx, port: Uuid) {
        if self.places.contains_key(&vm) {
            self[vm].tag = port.into_bytes();
            self.by_tag.insert(port.into_bytes(), vm);
        }
    }

    pub fn tagged(&self, tag: &Tag) -> Option<VmIx> {
        self.by_tag.get(tag).copied()
    }

    /// An outside server always runs.
    pub fn state(&self, party: Party) -> State {
        party
            .vm()
            .map_or(State::Running, |vm| self.get(vm).map_or(State::Away, |guest| guest.state))
    }

    /// Whether it runs on another shard, or is between two hosts.
    pub fn is_moving(&self, party: Party) -> bool {
        matches!(self.state(party), State::Paused | State::Away)
    }
}

impl Index<VmIx> for Guests {
    type Output = Guest;

    fn index(&self, vm: VmIx) -> &Guest {
        &self.all[self.places[&vm] as usize]
    }
}

impl IndexMut<VmIx> for Guests {
    fn index_mut(&mut self, vm: VmIx) -> &mut Guest {
        &mut self.all[self.places[&vm] as usize]
    }
}
