//! Has the kernel thin out a flood from the outside, before it reaches the TUN device's queue.

use std::{
    io,
    net::Ipv4Addr,
    sync::mpsc::{self, Sender},
    thread,
    time::Duration,
};

use meshgate_datapath::overload::Policer;

use super::{
    routes::Kernel,
    tc::{self, Hook, Instruction, TC_ACT_SHOT, TC_ACT_UNSPEC},
};

/// From `linux/filter.h`: where a program loads the IP header from, and a random number.
const SKF_NET_OFF: u32 = 0xfff0_0000;
const SKF_AD_RANDOM: u32 = 0xffff_f038;

const DESTINATION_AT: u32 = 16;

/// Changes the filter from a thread of its own, because netlink can block.
pub struct FloodFilter {
    pub policer: Policer,
    shares: Sender<Vec<(Ipv4Addr, f32)>>,
}

impl FloodFilter {
    pub fn start(device: String) -> io::Result<Self> {
        let (kernel, (shares, queued)) = (Kernel::open()?, mpsc::channel::<Vec<_>>());
        let Some(ifindex) = meshgate_sys::tun::index(&device) else {
            return Err(io::ErrorKind::NotFound.into());
        };
        thread::Builder::new().name("flood-filter".into()).spawn(move || {
            // An earlier process may have ended during a flood.
            let _ = tc::replace(&kernel, ifindex, Hook::Egress, &program(&[]));
            let mut has_failed = false;
            while let Ok(shares) = queued.recv() {
                let program = program(&queued.try_iter().last().unwrap_or(shares));
                if let Err(error) = tc::install(&kernel, ifindex, Hook::Egress, &program)
                    && !std::mem::replace(&mut has_failed, true)
                {
                    tracing::error!(device, %error, "cannot filter a flood; load the modules sch_ingress and cls_bpf");
                }
            }
        })?;
        Ok(Self { policer: Policer::default(), shares })
    }

    pub fn on_timer(&mut self, now: Duration) {
        if let Some(shares) = self.policer.update(now) {
            let _ = self.shares.send(shares);
        }
    }
}

/// Packets that it does not drop go on to any further filters.
fn program(shares: &[(Ipv4Addr, f32)]) -> Vec<Instruction> {
    let mut program = vec![(0x20, 0, 0, SKF_NET_OFF + DESTINATION_AT)]; // ld
    for &(address, share) in shares {
        program.extend([
            (0x15, 0, 4, address.to_bits()),                // jeq
            (0x20, 0, 0, SKF_AD_RANDOM),                    // ld
            (0x25, 0, 1, (share * u32::MAX as f32) as u32), // jgt
            (0x06, 0, 0, TC_ACT_SHOT),                      // ret
            (0x06, 0, 0, TC_ACT_UNSPEC),                    // ret
        ]);
    }
    program.push((0x06, 0, 0, TC_ACT_UNSPEC)); // ret
    program
}
