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
    routes::Kernel,
    tc::{Hook, Instruction, TC_ACT_SHOT, TC_ACT_UNSPEC, install, remove_all, replace},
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

/// What a device's filters drop.
#[derive(Clone, Copy)]
pub(super) enum Guard {
    /// The kernel has its frames again.
    Lifted,
    FromGuest,
    /// That, and what a bridge sends it.
    BothWays,
    /// As `FromGuest`, if it was guarded both ways.
    Left,
}

impl Guard {
    pub fn set(self, kernel: &Kernel, ifindex: u32) -> io::Result<()> {
        match self {
            Self::Lifted => return install(kernel, ifindex, Hook::Ingress, &[PASS]),
            Self::FromGuest => {}
            Self::BothWays => {
                // That qdisc has no place for an egress filter. It fails if the device has the other or none.
                _ = remove_all(kernel, ifindex, Hook::Ingress);
                install(kernel, ifindex, Hook::Egress, &NOT_SWITCHED_ON)?;
            }
            Self::Left if remove_all(kernel, ifindex, Hook::Egress).is_err() => return Ok(()),
            Self::Left => {}
        }
        install(kernel, ifindex, Hook::Ingress, &[DROP])
    }
}

/// Whether a device has a filter. If so, that drops from now on.
pub(super) fn is_on(kernel: &Kernel, ifindex: u32) -> bool {
    replace(kernel, ifindex, Hook::Ingress, &[DROP]).is_ok()
}

/// Installs filters from a thread of its own, because netlink can block.
#[derive(Clone)]
pub(super) struct Filters {
    devices: Sender<(String, u32, Guard)>,
    failures: Arc<AtomicU64>,
}

impl Filters {
    pub fn start() -> io::Result<Self> {
        let (kernel, failures) = (Kernel::open()?, Arc::<AtomicU64>::default());
        let ((devices, queued), count) =
            (mpsc::channel::<(String, u32, Guard)>(), failures.clone());
        thread::Builder::new().name("device-filter".into()).spawn(move || {
            for (device, ifindex, guard) in queued {
                // A device that has gone meanwhile needs none.
                if let Err(error) = guard.set(&kernel, ifindex) && kernel.link(ifindex).is_some() {
                    count.fetch_add(1, Relaxed);
                    tracing::error!(device, %error, "cannot keep this VM from the host's kernel; load the modules sch_ingress and cls_bpf, and restart the agent");
                }
            }
        })?;
        Ok(Self { devices, failures })
    }

    /// For a device in the agent's own namespace.
    pub fn set(&self, device: String, ifindex: u32, guard: Guard) {
        let _ = self.devices.send((device, ifindex, guard));
    }

    /// How often one could not be installed.
    pub fn failures(&self) -> u64 {
        self.failures.load(Relaxed)
    }
}
