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

use netlink_packet_core::{DefaultNla, NLM_F_CREATE, NLM_F_EXCL, NLM_F_REPLACE};
use netlink_packet_route::{
    RouteNetlinkMessage as Message,
    tc::{TcAttribute, TcHandle, TcMessage, TcOption},
};

use crate::net::routes::Kernel;

/// From `linux/pkt_cls.h`.
const TCA_BPF_OPS_LEN: u16 = 4;
const TCA_BPF_OPS: u16 = 5;
const TCA_BPF_FLAGS: u16 = 8;
const TCA_BPF_FLAG_ACT_DIRECT: u32 = 1;
const TC_ACT_OK: u32 = 0;
const TC_ACT_SHOT: u32 = 2;

const ETH_P_ALL: u16 = 3;
const ETH_P_RARP: u32 = 0x8035;

/// Classic BPF, which needs no further privilege: code, jump if true, jump if false, operand. RARP
/// passes, because the kernel does nothing with it and [`History`](super::history) listens for it.
const PROGRAM: [(u16, u8, u8, u32); 4] = [
    (0x20, 0, 0, 0xffff_f000), // ld proto
    (0x15, 0, 1, ETH_P_RARP),  // jeq
    (0x06, 0, 0, TC_ACT_OK),   // ret
    (0x06, 0, 0, TC_ACT_SHOT), // ret
];

/// Installs filters from a thread of its own, because netlink can block.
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
                // A device that has gone meanwhile needs none.
                if let Err(error) = install(&kernel, ifindex) && kernel.link(ifindex).is_some() {
                    count.fetch_add(1, Relaxed);
                    tracing::error!(device, %error, "cannot keep this VM from the host's kernel; load the modules sch_ingress and cls_bpf, and restart the agent");
                }
            }
        })?;
        Ok(Self { devices, failures })
    }

    /// For a device in the agent's own namespace.
    pub fn add(&self, device: String, ifindex: u32) {
        let _ = self.devices.send((device, ifindex));
    }

    pub fn failures(&self) -> u64 {
        self.failures.load(Relaxed)
    }
}

fn install(kernel: &Kernel, ifindex: u32) -> io::Result<()> {
    let message = |kind: &str, handle, parent| {
        let mut message = TcMessage::with_index(ifindex.cast_signed());
        (message.header.handle, message.header.parent) = (handle, parent);
        message.attributes.push(TcAttribute::Kind(kind.into()));
        message
    };
    let ingress = TcHandle { major: u16::MAX, minor: 0 };
    let qdisc = Message::NewQueueDiscipline(message("ingress", ingress, TcHandle::INGRESS));
    match kernel.change(qdisc, NLM_F_CREATE | NLM_F_EXCL) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }

    let instruction = |(code, if_true, if_false, operand): (u16, u8, u8, u32)| {
        [&code.to_ne_bytes()[..], &[if_true, if_false], &operand.to_ne_bytes()].concat()
    };
    let options = [
        (TCA_BPF_OPS_LEN, (PROGRAM.len() as u16).to_ne_bytes().to_vec()),
        (TCA_BPF_OPS, PROGRAM.map(instruction).concat()),
        (TCA_BPF_FLAGS, TCA_BPF_FLAG_ACT_DIRECT.to_ne_bytes().to_vec()),
    ];
    let options = options.map(|(kind, value)| TcOption::Other(DefaultNla::new(kind, value)));
    // This parent suits an `ingress` qdisc and a `clsact` one alike.
    let parent = TcHandle { minor: TcHandle::MIN_INGRESS, ..ingress };
    let mut filter = message("bpf", TcHandle::from(1), parent);
    // The first priority, for every protocol.
    filter.header.info = 1 << 16 | u32::from(ETH_P_ALL.to_be());
    filter.attributes.push(TcAttribute::Options(options.into()));
    kernel.change(Message::NewTrafficFilter(filter), NLM_F_CREATE | NLM_F_REPLACE)
}
