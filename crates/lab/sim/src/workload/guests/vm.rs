//! One VM: where it runs, and what has happened to its hosts.

use std::collections::BTreeSet;

use meshgate_datapath::Device;
use meshgate_model::{Binding, Generation, Mac, ObjectRef, Version};
use meshgate_sync::timing::Now;

use super::taps::{Taps, Use};
use crate::{
    nodes::{Io, Message},
    scenario::{Node, RandomExt, ms},
    workload::{MigrationStep, migration},
};

#[derive(Debug, Default)]
pub struct Vm {
    pub host: usize,
    pub generation: Generation,
    /// The prepared binding that it runs under, which the store has yet to activate.
    pub migrated_to: Option<Binding>,
    /// The host that it left in that migration, while that still has its paused copy.
    pub paused_on: Option<usize>,
    pub resumed_at: Now,
    /// When it last came to a device while it ran.
    pub came_at: Now,
    /// The new host of that migration has lost power since.
    pub may_have_died: bool,
    /// It keeps running for a moment after the store has moved it, so its old host gets late
    /// packets.
    pub lingers: Option<(usize, Now)>,
    pub hosts_ever: BTreeSet<usize>,
    /// When it last stopped. A restore may bring its port back, but not its connections.
    pub stopped_at: Now,
    pub is_running: bool,
    /// It runs on without a binding on its host.
    pub is_adrift: bool,
    /// The binding that a restore has brought back, and that it has not followed.
    pub ignores: Option<Binding>,
    /// The version that last moved it.
    pub moved_at: Version,
    /// Its tenant's version when one of its hosts last lost a disk.
    pub harmed_at: Version,
    /// When it last booted afresh with its host, and under which generation.
    pub booted: Option<(Now, Generation)>,
    /// When it was last saved over a reboot of its host, unless it has booted since.
    pub outlasted_reboot_at: Option<Now>,
    /// It has booted or restarted its DHCP client, and sends nothing but DHCP until it has an
    /// answer.
    pub needs_lease: bool,
    pub leased_at: Now,
    pub taps: Taps,
    /// The prepared binding whose host has made a device for it already.
    pub awaited_under: Option<Generation>,
    /// It has been resumed, and its hypervisor has yet to announce it.
    pub owed_rarp: Option<Rarp>,
}

/// A hypervisor's announcement of a guest.
#[derive(Clone, Copy, Debug)]
pub struct Rarp {
    pub port: ObjectRef,
    pub mac: Mac,
    pub host: usize,
}

impl Vm {
    pub fn leave(&mut self, version: Version, io: &mut Io) {
        self.send_owed_rarp(io);
        let longest = io.random.among([1, 30]);
        self.moved_at = version;
        self.lingers = Some((self.place(io.now), io.now + io.random.millis(0..longest)));
    }

    /// A guest that has only just come may still have frames on their way from its old host.
    pub fn has_settled(&self, now: Now) -> bool {
        self.lingers.is_none_or(|(_, until)| until + ms(1_000) < now)
    }

    /// The hypervisor that is to receive it makes its device, once.
    pub fn prepare_device(&mut self, host: usize, to: Generation, now: Now) -> Option<Device> {
        if [self.host, self.place(now)].contains(&host) {
            return None;
        }
        if self.awaited_under.replace(to) != Some(to) {
            self.taps.make(host, Use::Unannounced);
        }
        self.taps.find(host, false)
    }

    pub fn send_owed_rarp(&mut self, io: &mut Io) -> Option<()> {
        self.owed_rarp.take().map(|rarp| self.announce(rarp, io))
    }

    pub fn announce(&mut self, Rarp { port, mac, host }: Rarp, io: &mut Io) {
        let frame = migration::frame(MigrationStep::Announce, mac);
        io.send(Node::Agent(host), Message::FromVm(port, frame, self.taps.send(host, true)));
    }

    pub fn last_move(&self) -> Option<Now> {
        Some(self.lingers?.1.max(self.came_at))
    }

    pub fn place(&self, now: Now) -> usize {
        self.lingers.filter(|&(_, until)| now < until).map_or(self.host, |(host, _)| host)
    }
}
