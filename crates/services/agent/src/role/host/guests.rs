//! Passes on to the datapath what devices and emulated VMs say of their runs.

use std::{mem, net::SocketAddr, time::Duration};

use meshgate_datapath::{Arrival, Guest};
use meshgate_model::{ObjectRef, Start};
use meshgate_wire::vm::VmDatagram;

use super::{HostShell, Outputs};
use crate::{net::GuestChange, role::Uplink};

impl HostShell {
    /// Tells the datapath which guests have come and gone.
    pub(super) fn follow_guests(&mut self, now: Duration, uplink: &mut Uplink) {
        let taps = self.vms.taps.as_mut().filter(|taps| taps.has_guest_changes());
        let changes = taps.map(|taps| taps.guest_changes(|port| self.host.server_of(port)));
        let has_changes = changes.is_some();
        let mut out = Outputs { vms: &mut self.vms, uplink, now };
        for (port, change) in changes.into_iter().flatten() {
            tracing::debug!(port = %port.uuid(), ?change, "guest changed");
            match change {
                GuestChange::Attached(guest) => _ = self.host.attach(port, guest, now, &mut out),
                GuestChange::Detached => self.host.detach(port, now, &mut out),
                GuestChange::Past(run) => _ = self.host.note_past_run(port, run, now, &mut out),
            }
        }
        if let Some(taps) = self.vms.taps.as_mut().filter(|_| has_changes) {
            taps.confirm_guest_changes();
        }
        for (port, guest) in mem::take(&mut self.vms.arrived) {
            self.attach_emulated(port, Some(guest), now, uplink);
        }
    }

    /// Answers the VM, but not before the datapath has saved how it started: it cannot say so again later.
    fn attach_emulated(
        &mut self,
        port: ObjectRef,
        guest: Option<Guest>,
        now: Duration,
        uplink: &mut Uplink,
    ) {
        let mut out = Outputs { vms: &mut self.vms, uplink, now };
        let unsaved = guest.filter(|&guest| !self.host.attach(port, guest, now, &mut out));
        let Some(socket) = &mut self.vms.socket else { return };
        match unsaved {
            Some(guest) => socket.keep_early(port, guest),
            None => _ = socket.take_early(port),
        }
        if unsaved.and_then(|guest| guest.run).is_none_or(|run| run.start == Start::Unknown) {
            socket.send(port, &[]);
        }
    }

    pub(super) fn receive_emulated(
        &mut self,
        from: SocketAddr,
        bytes: &mut [u8],
        arrival: Arrival,
        uplink: &mut Uplink,
    ) {
        let datagram = self.vms.socket.as_mut().and_then(|socket| socket.accept(from, bytes));
        let Some(VmDatagram { port, run, frame }) = datagram else { return };
        let guest =
            run.map(|run| Guest { device: run.number, run: Some(run.on(self.tag)), server: None });
        if frame.is_empty() {
            return self.attach_emulated(port, guest, arrival.now, uplink);
        }
        let skip = bytes.len() - frame.len();
        let (port, frame) = self.host.demultiplex(port, &mut bytes[skip..]);
        self.vms.captures.offer(port, frame, arrival.now);
        let mut out = Outputs { vms: &mut self.vms, uplink, now: arrival.now };
        match guest {
            Some(guest) => self.host.from_guest((port, guest), frame, arrival, &mut out),
            None => {
                self.host.detach(port, arrival.now, &mut out);
                self.host.from_vm(port, frame, arrival, &mut out);
            }
        }
    }
}
