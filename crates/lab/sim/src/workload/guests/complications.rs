//! What guests and their hypervisors do only in runs that have a [`Complication`].

use std::net::SocketAddrV4;

use meshgate_model::{ObjectRef, Version};
use rand::Rng;

use super::{Connection, Guests, Side, connection::OUTSIDE_SERVER};
use crate::{
    nodes::{Io, Message},
    scenario::{Complication, Node},
    workload::{History, MigrationStep, OPEN_PORT, Protocol, Step},
};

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
    /// That host's agent looks at the hook's reports.
    Notify(usize),
    /// It goes where the store has moved it.
    Arrive,
    /// After a fall back, its hypervisor tries the same migration again.
    MigrateAgain,
    /// It boots with a fixed address, so that its first frame can be any packet.
    BootAtOnce,
    /// See [`Guests::repeat_syns`].
    RepeatSyns,
    /// It calls the outside in its last moment on a host.
    CallLast,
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
            Self::Notify(_) => "guest: report seen",
            Self::Arrive => "guest: follows its binding",
            Self::MigrateAgain => "guest: migrates again after a fall back",
            Self::BootAtOnce => "guest: boots just before an audit",
            Self::CallLast => "guest: calls as it is paused",
            Self::RepeatSyns => "guest: repeats a SYN that its server has had",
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
            GuestAction::RepeatSyns => self.repeat_syns(id, history, io)?,
            GuestAction::CallLast => {
                vm.filter(|_| io.random.random())?;
                let server = SocketAddrV4::new(OUTSIDE_SERVER, OPEN_PORT);
                self.open((Some(id), server, Protocol::Tcp), history, held, io)?;
            }
            GuestAction::LateRarp => self.send_owed_rarp(id, history, io)?,
            GuestAction::AnnounceSelf => self.announce(id, history, io)?,
            GuestAction::Notify(host) => io.send(Node::Agent(host), Message::Reported(id)),
            GuestAction::Arrive => self.arrive(id, history, io)?,
            GuestAction::MigrateAgain => self.migrate(id, MigrationStep::Resume, history, io)?,
            GuestAction::SoftReboot => {
                let vm = vm.filter(|vm| vm.has_settled(io.now) && vm.migrated_to.is_none())?;
                (vm.stopped_at, vm.needs_lease) = (io.now, true);
                self.close_all(id);
            }
            GuestAction::HardReboot | GuestAction::BootAtOnce => {
                let host = vm.filter(|vm| vm.has_settled(io.now) && vm.migrated_to.is_none())?.host;
                self.boot(id, host, io);
                self.vms.get_mut(&id)?.needs_lease = action == GuestAction::HardReboot;
            }
        }
        Some(())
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

    /// Each must leave by the same public port as before. Returns `None` if no server has had any.
    fn repeat_syns(&mut self, id: ObjectRef, history: &History, io: &mut Io) -> Option<()> {
        let mut has_repeated = false;
        for index in 0..self.connections.len() {
            let c = &self.connections[index];
            if c.client == Some(id) && c.awaits_answer() && c.is_live(io.now) {
                has_repeated |= c.callee.is_some();
                self.send(index, Side::Client, Step::Open, history, io);
            }
        }
        has_repeated.then_some(())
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
