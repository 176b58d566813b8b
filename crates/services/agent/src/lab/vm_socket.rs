//! The socket that a host's emulated VMs share.

use std::{
    collections::{BTreeMap, VecDeque},
    net::{SocketAddr, UdpSocket},
    sync::Arc,
};

use meshgate_datapath::Guest;
use meshgate_model::{ObjectRef, Run};
use meshgate_wire::vm::VmDatagram;
use mio::Registry;
use uuid::Uuid;

use super::{Rings, address_book::AddressBook, edge_socket::EdgeSocket};
use crate::{Args, folders::Folders, net::Losses};

/// How many of the ports that have left this host are still known to be attached.
const MAX_DEPARTED: usize = 64;

/// How many reports are kept for ports that have yet to come.
const MAX_EARLY: usize = 4096;

pub struct VmSocket {
    socket: EdgeSocket,
    attached: AddressBook<Uuid>,
    /// Ports that have left, oldest first. Their VMs may be back before the config says so.
    departed: VecDeque<ObjectRef>,
    early: BTreeMap<ObjectRef, Guest>,
    changed: bool,
}

impl VmSocket {
    /// Gives `None` without `--vm-listen`.
    pub fn open(
        args: &Args,
        folders: &Folders,
        registry: &Registry,
    ) -> anyhow::Result<Option<Self>> {
        let Some(address) = args.vm_listen else { return Ok(None) };
        Ok(Some(Self {
            socket: EdgeSocket::open(address, "--vm-listen", args, registry)?,
            attached: AddressBook::open(folders.runtime_file("vms.addresses"))?,
            departed: VecDeque::new(),
            early: BTreeMap::new(),
            changed: false,
        }))
    }

    /// For reading.
    pub fn handle(&self) -> Arc<UdpSocket> {
        self.socket.handle()
    }

    pub fn rings(&mut self) -> Option<&mut Rings> {
        self.socket.rings.as_mut()
    }

    /// Notes where a VM is.
    pub fn accept<'a>(&mut self, from: SocketAddr, bytes: &'a [u8]) -> Option<VmDatagram<'a>> {
        let Some(datagram) = VmDatagram::parse(bytes) else {
            self.socket.losses_mut().malformed += 1;
            return None;
        };
        self.changed |= self.attached.set(datagram.port.uuid(), from);
        Some(datagram)
    }

    /// Keeps a VM's report until its port is here. The VM repeats it too, but only now and then.
    pub fn keep_early(&mut self, port: ObjectRef, guest: Guest) {
        if self.early.len() >= MAX_EARLY {
            self.early.pop_first();
        }
        self.early.insert(port, guest);
    }

    pub fn take_early(&mut self, port: ObjectRef) -> Option<Guest> {
        self.early.remove(&port)
    }

    /// The VM has had no answer to that report, so it has sent no frame, and the report stays true.
    pub fn early_run(&self, port: ObjectRef) -> Option<Run> {
        self.early.get(&port)?.run
    }

    /// Notes that a port has come to this host or left it, and forgets those that left long ago.
    pub fn set_present(&mut self, port: ObjectRef, present: bool) {
        self.departed.retain(|&other| other != port);
        if !present {
            self.departed.push_back(port);
        }
        if self.departed.len() > MAX_DEPARTED
            && let Some(oldest) = self.departed.pop_front()
        {
            self.attached.forget(oldest.uuid());
        }
    }

    /// Whether a VM has attached since the last call.
    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    pub fn is_attached(&self, port: ObjectRef) -> bool {
        self.attached.get(port.uuid()).is_some()
    }

    /// Returns `false` if no VM has attached to the port.
    pub fn send(&mut self, port: ObjectRef, frame: &[u8]) -> bool {
        let tag = port.uuid();
        self.attached.get(tag).map(|to| self.socket.send(to, &[tag.as_bytes(), frame])).is_some()
    }

    pub fn prefetch(&self) {
        self.socket.rings.iter().for_each(Rings::prefetch);
        self.attached.prefetch();
    }

    pub fn flush(&mut self) {
        self.socket.flush();
    }

    pub fn losses(&self) -> Losses {
        self.socket.losses()
    }
}
