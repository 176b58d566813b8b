//! The hypervisors' reports of their processes, and how an agent passes them on to its datapath.

use std::{collections::BTreeMap, num::NonZeroU32};

use meshgate_datapath::{Guest, Host};
use meshgate_model::{ObjectRef, Start};

use super::{Observation, role::Outputs};

/// One hypervisor process, as its host's agent can find it.
#[derive(Clone, Copy, Debug)]
pub struct Report {
    pub guest: Guest,
    pub is_over: bool,
}

/// By host and port, oldest first. They outlast an agent, but not its runtime folder.
pub type Reports = BTreeMap<(usize, ObjectRef), Vec<Report>>;

/// Takes up the reports of a port's processes as far as that on `device`, and returns its guest if the
/// datapath has attached to that. Frames of any other are lost.
pub fn take_up(
    host: &mut Host,
    (port, device): (ObjectRef, NonZeroU32),
    out: &mut Outputs,
) -> Option<Guest> {
    let key = (out.devices.borrow().agent, port);
    let mut reports = out.io.reports.remove(&key).unwrap_or_default();
    reports.retain(|it| it.guest.device >= device || !note_past(host, port, it.guest, out));
    let found = reports.iter().map(|it| it.guest).find(|it| it.device == device);
    out.io.reports.insert(key, reports);
    let open = out.devices.borrow().open_device(port);
    let mut guest = found.filter(|_| open <= Some(device))?;
    if !out.devices.borrow().is_attached(port, guest) {
        if !host.attach(port, guest, out.io.now, out) {
            return None;
        }
        out.io.show(Observation::Attached(port, guest));
        guest.run.iter_mut().for_each(|run| run.start = Start::Unknown);
        let reports = out.io.reports.get_mut(&key)?.iter_mut();
        reports.filter(|it| it.guest.device == device).for_each(|it| it.guest = guest);
        out.devices.borrow_mut().attach(port, guest);
    }
    Some(guest)
}

/// Takes up all of a port's reports.
pub fn look(host: &mut Host, port: ObjectRef, out: &mut Outputs) {
    let key = (out.devices.borrow().agent, port);
    let Some(&last) = out.io.reports.get(&key).and_then(|all| all.last()) else { return };
    if !last.is_over {
        take_up(host, (port, last.guest.device), out);
        return;
    }
    take_up(host, (port, NonZeroU32::MAX), out);
    if out.devices.borrow_mut().detach(port) {
        host.detach(port, out.io.now, out);
    }
}

/// Returns whether the report has been used up.
fn note_past(host: &mut Host, port: ObjectRef, guest: Guest, out: &mut Outputs) -> bool {
    let unused = guest.run.filter(|run| run.start != Start::Unknown);
    unused.is_none_or(|run| host.note_past_run(port, run, out.io.now, out))
}
