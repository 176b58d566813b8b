//! What guests and their hypervisors do only in runs that have a [`Complication`].

use meshgate_model::{ObjectRef, Version};
use rand::Rng;

use super::{Connection, Guests, Side, taps::Use, vm::Rarp};
use crate::{
    nodes::{Io, Message},
    scenario::{BOOT_TIME, Complication, Node, RandomExt, ms},
    workload::{History, Protocol, Step},
};

/// The most by which a guest's first frame is ahead of its RARP. QEMU announces a guest as it
/// resumes it, and four more times within 800 ms. So this allows for the loss of all but the last.
const LONGEST_OVERTAKING_MS: u64 = 800;
/// A guest that has said nothing for this long after its device was made is announced all the same.
const LONGEST_SILENCE_MS: u64 = 1_000;
/// How many of the latest closed connections' sockets a guest takes at once, at most.
const REUSED_SOCKETS: usize = 6;

/// Something that one guest does, and that needs no request to the API.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GuestAction {
    /// See [`Guests::speak`].
    Speak,
    ReuseSockets,
    /// It reboots from within, so its device stays.
    SoftReboot,
    /// Its hypervisor starts it afresh, on a new device.
    HardReboot,
    /// The RARP that it has overtaken comes at last.
    LateRarp,
    /// QEMU's `announce-self`.
    AnnounceSelf,
    /// Its host's agent finds its device, though it may have said nothing yet.
    ShowDevice,
}

impl GuestAction {
    pub fn name(self) -> &'static str {
        match self {
            Self::Speak => "guest: speaks around a move",
            Self::ReuseSockets => "guest: reuses sockets",
            Self::SoftReboot => "guest: reboots on its device",
            Self::HardReboot => "guest: reboots on a new device",
            Self::LateRarp => "guest: late RARP",
            Self::AnnounceSelf => "guest: RARP without a move",
            Self::ShowDevice => "guest: device found early",
        }
    }
}

impl Guests {
    /// Returns `None` if the guest cannot do that now.
    pub fn perform(
        &mut self,
        id: ObjectRef,
        action: GuestAction,
        history: &History,
        held: impl Fn(ObjectRef) -> Version,
        io: &mut Io,
    ) -> Option<()> {
        let vm = self.vms.get_mut(&id).filter(|vm| vm.is_running);
        match action {
            GuestAction::Speak => self.speak(id, history, held, io),
            GuestAction::ReuseSockets => self.reuse_sockets(id, history, held, io)?,
            // Also for a VM that has been deleted since, or the bound would not hold for its last frames.
            GuestAction::LateRarp => self.vms.get_mut(&id)?.send_owed_rarp(io)?,
            GuestAction::AnnounceSelf => {
                let vm = vm.filter(|vm| !vm.needs_lease && vm.owed_rarp.is_none())?;
                // Any sooner, it would send just what a resumed guest does whose DISCOVER overtakes its RARP.
                let vm = Some(vm).filter(|vm| io.now >= vm.leased_at + BOOT_TIME)?;
                let rarp = Rarp { port: id, mac: history.port(id)?.mac, host: vm.place(io.now) };
                vm.announce(rarp, io);
            }
            GuestAction::ShowDevice => {
                let (host, taps) = vm.map(|vm| (vm.host, &vm.taps))?;
                io.send(Node::Agent(host), Message::FromVm(id, Vec::new(), taps.find(host, false)));
            }
            GuestAction::SoftReboot => {
                let vm = vm.filter(|vm| vm.has_settled(io.now) && vm.migrated_to.is_none())?;
                vm.send_owed_rarp(io);
                (vm.stopped_at, vm.needs_lease) = (io.now, true);
                self.close_all(id);
            }
            GuestAction::HardReboot => {
                vm.filter(|vm| vm.has_settled(io.now) && vm.migrated_to.is_none())?;
                self.boot(id, io.now);
            }
        }
        Some(())
    }

    /// A running guest comes to its host, on a new device.
    pub(super) fn resume(&mut self, id: ObjectRef, history: &History, io: &mut Io) {
        let (Some(vm), Some(port)) = (self.vms.get_mut(&id), history.port(id)) else { return };
        let rarp = Rarp { port: id, mac: port.mac, host: vm.host };
        vm.came_at = io.now;
        let is_late = self.fleet.has(Complication::LateRarps) && !io.random.random::<bool>();
        if self.fleet.has(Complication::EarlyDevices) {
            self.follow_ups.push((io.random.millis(0..100), id, GuestAction::ShowDevice));
        }
        match (vm.awaited_under.take() == Some(vm.generation), is_late) {
            (false, false) => return vm.taps.make(vm.host, Use::Resumed),
            (true, false) => return vm.announce(rarp, io),
            (false, true) => vm.taps.make(vm.host, Use::Unannounced),
            (true, true) => {}
        }
        vm.owed_rarp = Some(rarp);
        let soon = io.random.among([60, 500]);
        self.follow_ups.push((io.random.millis(0..soon), id, GuestAction::Speak));
        self.follow_ups.push((ms(LONGEST_SILENCE_MS), id, GuestAction::LateRarp));
    }

    /// Call it when a guest sends the first frame on an unannounced device.
    pub(super) fn overtake_rarp(&mut self, id: ObjectRef, io: &mut Io) {
        let longest = io.random.among([2, 50, LONGEST_OVERTAKING_MS]);
        self.follow_ups.push((io.random.millis(0..longest), id, GuestAction::LateRarp));
    }

    /// The VM is stopped where it was, and boots on the host that it has just been bound to.
    pub(super) fn evacuate(&mut self, id: ObjectRef, io: &Io) {
        self.vms.entry(id).and_modify(|vm| vm.lingers = Some((vm.host, io.now)));
        self.boot(id, io.now);
    }

    /// A guest calls the same servers again, from the sockets of connections that are over. For UDP
    /// that is after a boot or the idle time: any sooner, nobody could tell that it is a new call.
    fn reuse_sockets(
        &mut self,
        id: ObjectRef,
        history: &History,
        held: impl Fn(ObjectRef) -> Version,
        io: &mut Io,
    ) -> Option<()> {
        self.vms.get(&id).filter(|vm| vm.is_running && !vm.needs_lease)?;
        let is_free = |c: &Connection| {
            c.client == Some(id)
                && c.protocol != Protocol::Icmp
                && !c.is_replaced
                && !c.is_live(io.now)
        };
        let all = (0..self.connections.len()).rev();
        let free = Vec::from_iter(all.filter(|&at| is_free(&self.connections[at])));
        for &index in free.iter().take(io.random.random_range(1..=REUSED_SOCKETS)) {
            let old = &mut self.connections[index];
            (old.is_closed, old.is_replaced) = (true, true);
            let (from, call) = (old.from, (old.client, old.to, old.protocol));
            self.open_from(from, call, history, &held, io);
        }
        (!free.is_empty()).then_some(())
    }

    /// A TCP client that has just connected may send up to 4 MiB. One segment stands for them all.
    pub(super) fn upload(&mut self, index: usize, history: &History, io: &mut Io) {
        let connection = &mut self.connections[index];
        let is_open = connection.protocol == Protocol::Tcp && !connection.is_closed;
        if self.fleet.has(Complication::Uploads) && is_open && io.random.random_ratio(3, 4) {
            connection.uploaded[0] = io.random.random_range(128 << 10..4 << 20);
            self.send(index, Side::Client, Step::Data, history, io);
        }
    }
}
