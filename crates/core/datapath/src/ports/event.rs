//! Everything that can happen to a local port.

use meshgate_model::{Generation, HostId, Version};
use meshgate_wire::packet::FlowKey;

use crate::{
    conntrack::{Flow, Ownership},
    migration::{Chunk, Pull},
    recovery::{Device, Report, Sign},
};

#[derive(Debug)]
pub enum Event {
    /// Its config has changed, a timer is due, or the agent has started.
    Reconcile,
    /// After a reboot, config has shown what the port may have done here. See [`super::assume_lost`].
    MayHaveLost(Ownership),
    /// The agent has attached to its device.
    Plugged(Device),

    /// The guest has sent its first frame on this host, under the prepared binding of this generation.
    GuestArrived(Generation),
    /// A frame from the guest shows whether it has just booted, or has been resumed.
    GuestSign(Sign),
    /// The guest has sent a datagram that may belong to a lost flow.
    UnconfirmedDatagram,
    /// A new flow has been stored with a SNAT port.
    SnatPortTaken(Flow),
    /// A new connection with this tuple has found no free SNAT port.
    SnatExhausted(FlowKey),
    /// A new connection needs the SNAT range that was being emptied.
    StopDraining,

    /// The VM's next host asks for its flows. That host holds this version of the tenant.
    Pull(Pull, Version),
    /// An earlier host of the VM sends some of its flows.
    Chunk(HostId, Chunk),
    /// A later host has all the flows of this generation.
    Done(Generation),
    /// An earlier host sends a flow that changed after it was frozen.
    PostFreezeUpdate(Flow),
    /// Another host says that the guest has completed the prepared move of this generation.
    Moved(Generation),
    /// A gateway sends a page of the translations that it has seen.
    Report(HostId, Report),
}
