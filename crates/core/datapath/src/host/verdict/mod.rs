//! What a stage decides about a packet. All of it is plain data, which the executor carries out.

mod addressee;
mod addresses;
mod balancer;

pub use addresses::{AddressEvent, Review, Statement};
pub use balancer::{BalancerEvent, ClaimKey, Holder};
use meshgate_model::{Generation, HostRef, ObjectRef, TenantId, Version};
use meshgate_wire::{
    packet::FlowKey,
    peer::{Message, Pull, Translation, TranslationKey},
    stream::Wanted,
    tunnel::Header,
};
use smallvec::SmallVec;

use self::addressee::Addressee;
use super::{
    broadcast::Replication,
    commit::FlowUpdate,
    gateways::Expectation,
    hints::Hint,
    queue::{Entry, Wait},
};
use crate::{
    Counter, DropReason,
    conntrack::{PortIndex, Side},
    pipeline::Rewrite,
    ports::Event,
    slab::Slot,
    time::Time,
};

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "it is carried out at once, and never stored")]
#[repr(u64)]
pub enum Verdict {
    Forward(Action),
    /// Other ports of its network get it as it is.
    Replicate(Replication),
    /// This host was its destination, and may have a reply.
    Local(Option<Reply>),
    /// It waits in the pending queue, on the account of this port. If that takes too long, it is
    /// dropped for this reason.
    Defer(Wait, ObjectRef, DropReason),
    Drop(DropReason),
    /// Once the side effects are applied, it is decided again at `entry`, without its first `skip` bytes.
    Recirculate {
        entry: Entry,
        skip: usize,
    },
}

impl From<DropReason> for Verdict {
    fn from(reason: DropReason) -> Self {
        Self::Drop(reason)
    }
}

#[derive(Debug, PartialEq)]
pub struct Action {
    /// What to store in conntrack before the packet leaves, and how to rewrite it. `None` for a frame
    /// that is passed to another host as it is.
    pub flow: Option<(FlowUpdate, Rewrite)>,
    pub target: Target,
}

#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(u64)]
pub enum Target {
    /// The device of a local VM.
    Vm(Addressee),
    /// The host of the destination port, which may be this one.
    Host(HostRef, Header),
    /// Whichever gateway is best when the packet leaves.
    Gateway(Header, Expectation),
    /// The new host of the frozen port that sent it, which will treat it as its own VM's.
    Successor(HostRef, ObjectRef),
    /// The physical network of the port that sent it.
    Wire(crate::Wire, ObjectRef),
}

/// A frame that this host has made for one of its VMs. An ARP reply needs no allocation.
#[derive(Debug)]
pub struct Reply {
    pub port: ObjectRef,
    pub frame: SmallVec<[u8; 48]>,
}

/// What else follows from a packet. It is applied before the verdict, in order.
#[derive(Debug)]
pub enum SideEffect {
    /// For a local port's state machine.
    Port(PortIndex, Event),
    /// Another host that holds this version asks for a port's flows. The port may not be local yet.
    Pull(ObjectRef, Box<Pull>, Version),
    /// A gateway gives this host that share of a QoS limit.
    LimitShare(TenantId, meshgate_wire::peer::LimitId, (meshgate_model::HostId, u32)),
    /// The prepared move of this generation has happened.
    FollowMove(ObjectRef, Generation),
    /// Ask the host of this port's prepared binding whether the guest is there.
    Locate(ObjectRef),
    /// Puts a frame that a port's old host has relayed from that run on the work queue.
    Relayed(ObjectRef, u64, Vec<u8>),
    /// Asks the relay to send this part of a tenant's config first.
    Want(TenantId, Wanted),
    /// Sends another agent a message about a port, unless the same hint was sent a moment ago.
    Hint(Hint, HostRef, ObjectRef, Message),
    /// Sends another agent a message about a port.
    Send(HostRef, ObjectRef, Message),
    /// The guest speaks on the host that was frozen for the prepared move of this generation.
    GuestIsBack(ObjectRef, Generation),
    /// Gateways are being asked to renew their record of this flow.
    Renewing(ObjectRef, TranslationKey),
    /// A gateway has renewed its record of this flow, as it was asked to at that time.
    Renewed(ObjectRef, (Translation, Time)),
    /// A neighbour's host has no translation for this tuple, which the port forwards.
    Untranslated(ObjectRef, FlowKey),
    /// A gateway wants no more of this tenant's new flows for a moment.
    Crowded(TenantId),
    /// The config refuses a packet that this side sent in a known flow.
    CutFlow(Slot, Side),
    RemoveFlow(Slot),
    /// Restarts the timer of a flow that passes nothing yet.
    RenewFlow(Slot),
    /// An ICMP error or an ARP announcement for a local VM.
    ReportToVm(Reply),
    /// A local VM's frame for the host's proxy.
    ToProxy(Reply),
    /// The host's answer in a local port's name, for that port's wire.
    ToWire(ObjectRef, Vec<u8>),
    /// An ICMP error for the outside, with its tunnel header.
    ReportOutside(Header, Vec<u8>),
    /// A frame that this host has made in a local port's name, for another port or the outside.
    Emit(Target, Vec<u8>),
    /// Asks for a proof that the config was the store's after that time. This tenant's packets wait for it.
    ConfirmConfig(TenantId, Time),
    /// News of an address that this port may have. The port need not be local.
    Address(ObjectRef, AddressEvent),
    /// Copies this frame, unless it has been decided before and has waited since.
    ReplicateOnce(Replication, Vec<u8>),
    /// That agent has said that this host is not below its floor of the tenant.
    Cleared(TenantId, meshgate_model::HostId),
    /// A peer has said that this host lacks that floor of the tenant.
    BelowFloor(TenantId, Version),
    Probe(HostRef),
    /// Probes the gateway in use, unless that is under way.
    CheckGateway,
    /// Probes every gateway, unless that has just been done.
    SeekContact,
    Balancer(BalancerEvent),
    /// This listener's limit has refused a connection.
    RefusedByLimit(ObjectRef),
    /// A member's count has found room under its listener's limit.
    FoundRoom,
    /// Has the proxy check a member. Its monitor hears of it if the proxy takes that.
    CheckHttp(Box<meshgate_wire::proxy::Check>),
    /// A frame that a local guest answers, if it runs here.
    ProbeGuest(Reply),
    /// Probes this port's guest if its table waits for a frame, unless that was done a moment ago.
    CallGuest(PortIndex),
    /// Asks the store, by way of the relay.
    AskStore(Box<meshgate_model::RangeRequest>),
    /// Puts the packets that wait for this on the work queue.
    Retry(Wait),
    /// The same for those of one port.
    RetryFor(Wait, ObjectRef),
    /// The same for a tenant's packets to addresses that nobody had.
    RetryUnaddressed(TenantId),
    /// Sends a message about each of these ports to its host, a few at a time. The first port is charged.
    SendToEach(ObjectRef, Vec<crate::tables::Receiver>, Message),
    /// A frame of the host's own for the machines on a wire. No local port is offered it.
    AnnounceOnWire(crate::Wire, Vec<u8>),
    Count(Counter),
    CountDrop(DropReason),
}
