//! What a VM's hypervisor reports to its host: the name of each run, and how it started.

use meshgate_workload::{ChangeIx, HostIx, Plan, VmIx};
use serde::{Deserialize, Serialize};

const BOOTED: u8 = 1;
const HAS_LIFE: u8 = 4;
const HAS_PARENT: u8 = 8;

/// One unbroken run of a VM on one host.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Run {
    pub host: HostIx,
    pub number: u32,
    /// A port has only one VM, so this need only change when that boots again.
    life: u32,
    /// Its host and number. `None` for a boot.
    parent: Option<(HostIx, u32)>,
    /// The host has confirmed the report. A real one would wait in a file while the agent is down, so
    /// the VM sends no frame until then. Afterwards it may not say again how it started.
    pub is_reported: bool,
}

impl Run {
    pub fn boot(vm: VmIx, host: HostIx) -> Self {
        Self { host, number: 1, life: vm % 0xff_ffff + 1, parent: None, is_reported: false }
    }

    /// The run after a power cut.
    pub fn boot_again(self) -> Self {
        let (number, life) = (self.number.wrapping_add(1).max(1), self.life % 0xff_ffff + 1);
        Self { number, life, parent: None, is_reported: false, ..self }
    }

    /// Its number depends on all the moves before it. So a run that was expected is the one that comes
    /// only if its parent is.
    pub fn next(self, change: ChangeIx, host: HostIx) -> Self {
        let number = self.number.wrapping_mul(0x9e37_79b9).wrapping_add(change).max(1);
        Self { host, number, parent: Some((self.host, self.number)), is_reported: false, ..self }
    }

    /// What follows the port's UUID before each frame.
    pub fn write_name(&self, out: &mut Vec<u8>) {
        self.write(0, out);
    }

    /// What follows it to attach.
    pub fn write_report(&self, plan: &Plan, out: &mut Vec<u8>) {
        match self.parent {
            _ if self.is_reported => self.write_name(out),
            None => self.write(BOOTED, out),
            Some((host, number)) => {
                self.write(HAS_PARENT, out);
                out.extend(number.to_be_bytes().into_iter().chain(plan.host_name(host).bytes()));
            }
        }
    }

    fn write(&self, flag: u8, out: &mut Vec<u8>) {
        out.extend_from_slice(&[0, 0, 0, 0, 0, 0, 0, HAS_LIFE | flag]);
        out.extend_from_slice(&self.number.to_be_bytes());
        out.extend_from_slice(&self.life.to_be_bytes());
    }
}
