//! What a stage can tell the host's load balancers.

use meshgate_model::{HostId, HostRef, Id, ObjectRef, TenantId, Version};
use meshgate_wire::{
    packet::FlowKey,
    peer::{AskShare, Health, HeldShare, Message},
};

use crate::{conntrack::Flow, time::Time};

/// A listener, and a member of its pool on this host.
pub type Holder = (ObjectRef, Id);

/// A client's tuple, and the member that claims it.
pub type ClaimKey = (TenantId, FlowKey, Id);

#[derive(Debug)]
pub enum BalancerEvent {
    /// A connection to this pool has that member, or waits for one.
    Poll(ObjectRef, Box<FlowKey>, Option<Id>),
    /// That member of this pool gets a new connection.
    Picked(ObjectRef, Id),
    /// A chooser asks about a member on this host.
    Asked(HostRef, ObjectRef),
    /// The answer, about the member on that port.
    Heard(ObjectRef, Health),
    /// Or that its first check is under way.
    Checking(ObjectRef, Id),
    /// A member needs to count its listener's connections.
    Count(Holder),
    /// Another does, and asks about the one on this port, by config of that version.
    AskedShare(ObjectRef, Box<AskShare>, Version),
    /// The answer.
    HeldShare(TenantId, Box<HeldShare>),
    /// The member on this port needs a lease on that client's flow of datagrams.
    Claim(ObjectRef, Box<(ClaimKey, Id)>),
    /// This port's VM would open that flow of datagrams, which another member may have.
    Search(ObjectRef, Box<Flow>),
    /// Or it has that flow, whose member may not.
    Verify(ObjectRef, Box<Flow>),
    /// Any of those, once the packet in hand waits or is stored.
    Afterwards(Box<Self>),
    /// This port's host picks again for that flow of datagrams.
    Replaces(ObjectRef, Box<Flow>),
    /// An agent's message about such a flow, for this port.
    Datagrams(HostId, ObjectRef, Box<Message>),
    /// This tenant's counts go on at that time, and its connections that wait for a member are tried again.
    RetryAt(TenantId, Time),
}
