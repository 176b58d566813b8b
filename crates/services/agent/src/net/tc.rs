//! Filters in the kernel's traffic control. They are classic BPF, which needs no further privilege.

use std::io;

use netlink_packet_core::{DefaultNla, NLM_F_CREATE, NLM_F_EXCL, NLM_F_REPLACE};
use netlink_packet_route::{
    RouteNetlinkMessage as Message,
    tc::{TcAttribute, TcHandle, TcMessage, TcOption},
};

use super::routes::Kernel;

/// From `linux/pkt_cls.h`.
const TCA_BPF_OPS_LEN: u16 = 4;
const TCA_BPF_OPS: u16 = 5;
const TCA_BPF_FLAGS: u16 = 8;
const TCA_BPF_FLAG_ACT_DIRECT: u32 = 1;
pub const TC_ACT_UNSPEC: u32 = u32::MAX;
pub const TC_ACT_SHOT: u32 = 2;

const ETH_P_ALL: u16 = 3;

/// Its code, its jump if true, its jump if false, and its operand.
pub type Instruction = (u16, u8, u8, u32);

/// Which of a device's packets a filter sees.
#[derive(Clone, Copy)]
pub enum Hook {
    Ingress,
    Egress,
}

const QDISC: TcHandle = TcHandle { major: u16::MAX, minor: 0 };

/// Makes this the device's first filter.
pub fn install(
    kernel: &Kernel,
    ifindex: u32,
    hook: Hook,
    program: &[Instruction],
) -> io::Result<()> {
    let kind = match hook {
        Hook::Ingress => "ingress",
        Hook::Egress => "clsact",
    };
    let qdisc = Message::NewQueueDiscipline(message(ifindex, kind, QDISC, TcHandle::INGRESS));
    match kernel.change(qdisc, NLM_F_CREATE | NLM_F_EXCL) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    kernel.change(filter(ifindex, hook, program), NLM_F_CREATE | NLM_F_REPLACE)
}

/// The same, but it fails unless there is such a filter already.
pub fn replace(
    kernel: &Kernel,
    ifindex: u32,
    hook: Hook,
    program: &[Instruction],
) -> io::Result<()> {
    kernel.change(filter(ifindex, hook, program), NLM_F_REPLACE)
}

fn filter(ifindex: u32, hook: Hook, program: &[Instruction]) -> Message {
    let instruction = |&(code, if_true, if_false, operand): &Instruction| {
        [&code.to_ne_bytes()[..], &[if_true, if_false], &operand.to_ne_bytes()].concat()
    };
    let options = [
        (TCA_BPF_OPS_LEN, (program.len() as u16).to_ne_bytes().to_vec()),
        (TCA_BPF_OPS, program.iter().flat_map(instruction).collect()),
        (TCA_BPF_FLAGS, TCA_BPF_FLAG_ACT_DIRECT.to_ne_bytes().to_vec()),
    ];
    let options = options.map(|(kind, value)| TcOption::Other(DefaultNla::new(kind, value)));
    // The first of these suits an `ingress` qdisc and a `clsact` one alike.
    let minor = match hook {
        Hook::Ingress => TcHandle::MIN_INGRESS,
        Hook::Egress => TcHandle::MIN_EGRESS,
    };
    let mut filter = message(ifindex, "bpf", TcHandle::from(1), TcHandle { minor, ..QDISC });
    // The first priority, for every protocol.
    filter.header.info = 1 << 16 | u32::from(ETH_P_ALL.to_be());
    filter.attributes.push(TcAttribute::Options(options.into()));
    Message::NewTrafficFilter(filter)
}

fn message(ifindex: u32, kind: &str, handle: TcHandle, parent: TcHandle) -> TcMessage {
    let mut message = TcMessage::with_index(ifindex.cast_signed());
    (message.header.handle, message.header.parent) = (handle, parent);
    message.attributes.push(TcAttribute::Kind(kind.into()));
    message
}
