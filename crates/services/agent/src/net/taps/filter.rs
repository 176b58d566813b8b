//! Keeps a VM's frames from its host's kernel.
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
    tc::{Hook, TC_ACT_SHOT, TC_ACT_UNSPEC, install, replace},
};

const RETURN: u16 = 0x06;

/// Whether a device has a filter. If so, that drops from now on.
pub(super) fn is_on(kernel: &Kernel, ifindex: u32) -> bool {
    replace(kernel, ifindex, Hook::Ingress, &[(RETURN, 0, 0, TC_ACT_SHOT)]).is_ok()
}

/// Installs filters from a thread of its own, because netlink can block.
pub(super) struct Filters {
    devices: Sender<(String, u32, u32)>,
    failures: Arc<AtomicU64>,
}

impl Filters {
    pub fn start() -> io::Result<Self> {
        let (kernel, failures) = (Kernel::open()?, Arc::<AtomicU64>::default());
        let ((devices, queued), count) = (mpsc::channel::<(String, u32, u32)>(), failures.clone());
        thread::Builder::new().name("device-filter".into()).spawn(move || {
            for (device, ifindex, action) in queued {
                // A device that has gone meanwhile needs none.
                if let Err(error) = install(&kernel, ifindex, Hook::Ingress, &[(RETURN, 0, 0, action)]) && kernel.link(ifindex).is_some() {
                    count.fetch_add(1, Relaxed);
                    tracing::error!(device, %error, "cannot keep this VM from the host's kernel; load the modules sch_ingress and cls_bpf, and restart the agent");
                }
            }
        })?;
        Ok(Self { devices, failures })
    }

    /// For a device in the agent's own namespace.
    pub fn add(&self, device: String, ifindex: u32) {
        let _ = self.devices.send((device, ifindex, TC_ACT_SHOT));
    }

    /// Lets the kernel have its frames again.
    pub fn lift(&self, device: String, ifindex: u32) {
        let _ = self.devices.send((device, ifindex, TC_ACT_UNSPEC));
    }

    /// How often one could not be installed.
    pub fn failures(&self) -> Arc<AtomicU64> {
        self.failures.clone()
    }
}
