//! Keeps a VM's frames from its host's kernel, and a switched guest from its old network.
//!
//! A packet socket only copies a device's frames, so the kernel would take them too. A filter at the
//! device's ingress runs after the copy, and drops them. It stays while the agent is down, and no reload
//! of the firewall removes it. Until the agent first attaches, only `deploy/taps.nft` protects the host.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, Sender},
    },
    thread,
};

use crate::net::{
    routes::{Kernel, Link},
    tc::{self, Hook, Instruction, TC_ACT_SHOT, TC_ACT_UNSPEC},
};

const DROP: Instruction = (0x06, 0, 0, TC_ACT_SHOT);
const PASS: Instruction = (0x06, 0, 0, TC_ACT_UNSPEC);

/// From `linux/filter.h` and `linux/if_packet.h`.
const SKF_AD_PKTTYPE: u32 = 0xffff_f004;
const PACKET_HOST: u32 = 0;

/// A frame that a switch passes on is still classed as a broadcast, a multicast or another machine's. One from a packet
/// socket is not. So this needs no mark, and an agent that sets none still works after a rollback.
const NOT_SWITCHED_ON: [Instruction; 4] =
    [(0x20, 0, 0, SKF_AD_PKTTYPE), (0x15, 0, 1, PACKET_HOST), PASS, DROP];

/// What the filters of an imported port's device drop. No change between the last two takes the ingress filter away.
#[derive(Clone, Copy)]
pub(super) enum Guard {
    /// The kernel has its frames again.
    Lifted,
    FromGuest,
    /// That, and what a bridge sends it.
    BothWays,
}

impl Guard {
    pub fn set(self, kernel: &Kernel, ifindex: u32) -> io::Result<()> {
        if let Self::Lifted = self {
            // Neutron's switch may want the other kind of qdisc, or have made one already.
            _ = tc::remove_all(kernel, ifindex, Hook::Egress);
            _ = tc::remove(kernel, ifindex, Hook::Ingress);
            return Ok(());
        }
        // An earlier release may have left the kind of qdisc that has no place for an egress filter.
        _ = tc::remove_all(kernel, ifindex, Hook::Ingress);
        tc::install(kernel, ifindex, Hook::IngressBesideEgress, &[DROP])?;
        match self {
            Self::BothWays => tc::install(kernel, ifindex, Hook::Egress, &NOT_SWITCHED_ON),
            _ => tc::remove(kernel, ifindex, Hook::Egress).or(Ok(())),
        }
    }
}

/// Whether a device has a filter. If so, that drops from now on.
pub(super) fn is_on(kernel: &Kernel, ifindex: u32) -> bool {
    tc::replace(kernel, ifindex, Hook::Ingress, &[DROP]).is_ok()
}

/// Installs the filters of devices in the agent's own namespace, and counts the failures.
#[derive(Clone)]
pub(super) struct Filters {
    devices: Sender<(String, u32)>,
    failures: Arc<AtomicU64>,
}

impl Filters {
    pub fn start() -> io::Result<Self> {
        let (kernel, failures) = (Kernel::open()?, Arc::<AtomicU64>::default());
        let ((devices, queued), count) = (mpsc::channel::<(String, u32)>(), failures.clone());
        thread::Builder::new().name("device-filter".into()).spawn(move || {
            for (device, ifindex) in queued {
                let result = tc::install(&kernel, ifindex, Hook::Ingress, &[DROP]);
                report(result, &kernel, (&device, ifindex), &count);
            }
        })?;
        Ok(Self { devices, failures })
    }

    /// Has a thread of its own do it, because a start with thousands of devices must not wait for netlink.
    pub fn guard_soon(&self, device: String, ifindex: u32) {
        let _ = self.devices.send((device, ifindex));
    }

    /// For an imported port's device, which the caller goes on to judge by its filters.
    pub fn set(&self, kernel: &Kernel, link: &Link, guard: Guard) {
        report(guard.set(kernel, link.index), kernel, (&link.name, link.index), &self.failures);
    }

    /// How often one could not be installed.
    pub fn failures(&self) -> u64 {
        self.failures.load(Relaxed)
    }
}

fn report(
    result: io::Result<()>,
    kernel: &Kernel,
    (device, ifindex): (&str, u32),
    failures: &AtomicU64,
) {
    // A device that has gone meanwhile needs none.
    if let Err(error) = result
        && kernel.link(ifindex).is_some()
    {
        failures.fetch_add(1, Relaxed);
        tracing::error!(device, %error, "cannot keep this VM from the host's kernel; load the modules sch_ingress and cls_bpf, and restart the agent");
    }
}
