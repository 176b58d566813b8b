//! The kernel's traffic control. Filters are classic BPF, which needs no further privilege.

use std::io;

use netlink_packet_core::{DefaultNla, NLM_F_CREATE, NLM_F_EXCL, NLM_F_REPLACE, Nla, NlasIterator};
use netlink_packet_route::{
    RouteNetlinkMessage as Message,
    tc::{TcAttribute, TcHandle, TcMessage, TcOption},
};

use super::routes::{Kernel, Link, dump};

/// From `linux/pkt_cls.h`.
const TCA_BPF_OPS_LEN: u16 = 4;
const TCA_BPF_OPS: u16 = 5;
const TCA_BPF_FLAGS: u16 = 8;
const TCA_BPF_FLAG_ACT_DIRECT: u32 = 1;
pub const TC_ACT_UNSPEC: u32 = u32::MAX;
pub const TC_ACT_SHOT: u32 = 2;

/// From `linux/pkt_sched.h`. The first holds a `tc_tbf_qopt`, with its rate at this offset.
const TCA_TBF_PARMS: u16 = 1;
const TBF_RATE_AT: usize = 8;
const TCA_TBF_RATE64: u16 = 4;

const OWN_HANDLE: u32 = 77;

const ETH_P_ALL: u16 = 3;

/// Its code, its jump if true, its jump if false, and its operand.
pub type Instruction = (u16, u8, u8, u32);

/// Which of a device's packets a filter sees.
#[derive(Clone, Copy)]
pub enum Hook {
    Ingress,
    /// The same, beside any filter that the device's operator has there.
    SharedIngress,
    /// The same, in the kind of qdisc that has room for an egress filter. Changing the kind takes all filters away for a moment.
    IngressBesideEgress,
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
    let qdisc = Message::NewQueueDiscipline(qdisc_for(ifindex, hook));
    match kernel.change(qdisc, NLM_F_CREATE | NLM_F_EXCL) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    kernel.change(
        Message::NewTrafficFilter(filter(ifindex, hook, program)),
        NLM_F_CREATE | NLM_F_REPLACE,
    )
}

/// The same, but it fails unless there is such a filter already.
pub fn replace(
    kernel: &Kernel,
    ifindex: u32,
    hook: Hook,
    program: &[Instruction],
) -> io::Result<()> {
    kernel.change(Message::NewTrafficFilter(filter(ifindex, hook, program)), NLM_F_REPLACE)
}

/// Deletes the filter that [`install`] makes. It fails if there is none.
pub fn remove(kernel: &Kernel, ifindex: u32, hook: Hook) -> io::Result<()> {
    kernel.change(Message::DelTrafficFilter(filter(ifindex, hook, &[])), 0)
}

/// Deletes the qdisc that [`install`] makes for this hook, with its filters. It fails if the device has none, or the other kind.
pub fn remove_all(kernel: &Kernel, ifindex: u32, hook: Hook) -> io::Result<()> {
    kernel.change(Message::DelQueueDiscipline(qdisc_for(ifindex, hook)), 0)
}

fn qdisc_for(ifindex: u32, hook: Hook) -> TcMessage {
    let kind = match hook {
        Hook::Ingress | Hook::SharedIngress => "ingress",
        Hook::IngressBesideEgress | Hook::Egress => "clsact",
    };
    message(ifindex, kind, QDISC, TcHandle::INGRESS)
}

/// In bytes a second, if its root qdisc is a token bucket filter.
pub fn shaped_rate(link: &Link) -> Option<u64> {
    if link.qdisc != "tbf" {
        return None;
    }
    let mut options = Vec::new();
    dump(Message::GetQueueDiscipline(TcMessage::default()), |reply| {
        if let Message::NewQueueDiscipline(TcMessage { header, attributes, .. }) = reply
            && (header.index, header.parent) == (link.index.cast_signed(), TcHandle::ROOT)
            && let Some(it) = attributes.iter().find(|it| matches!(it, TcAttribute::Options(_)))
            && let TcAttribute::Options(unparsed) = it
            && let [all] = &unparsed[..]
        {
            options.resize(all.value_len(), 0);
            all.emit_value(&mut options);
        }
    })?;
    let rates = NlasIterator::new(&options).flatten().filter_map(|option| match option.kind() {
        TCA_TBF_PARMS => {
            Some(u32::from_ne_bytes(*option.value().get(TBF_RATE_AT..)?.first_chunk()?).into())
        }
        TCA_TBF_RATE64 => Some(u64::from_ne_bytes(*option.value().first_chunk()?)),
        _ => None,
    });
    rates.max()
}

fn filter(ifindex: u32, hook: Hook, program: &[Instruction]) -> TcMessage {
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
        Hook::Ingress | Hook::SharedIngress | Hook::IngressBesideEgress => TcHandle::MIN_INGRESS,
        Hook::Egress => TcHandle::MIN_EGRESS,
    };
    let handle = if matches!(hook, Hook::SharedIngress) { OWN_HANDLE } else { 1 };
    let mut filter = message(ifindex, "bpf", TcHandle::from(handle), TcHandle { minor, ..QDISC });
    // The first priority, for every protocol.
    filter.header.info = 1 << 16 | u32::from(ETH_P_ALL.to_be());
    filter.attributes.push(TcAttribute::Options(options.into()));
    filter
}

fn message(ifindex: u32, kind: &str, handle: TcHandle, parent: TcHandle) -> TcMessage {
    let mut message = TcMessage::with_index(ifindex.cast_signed());
    (message.header.handle, message.header.parent) = (handle, parent);
    message.attributes.push(TcAttribute::Kind(kind.into()));
    message
}
