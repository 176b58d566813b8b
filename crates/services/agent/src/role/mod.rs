//! The two roles: each joins a pure datapath to its own kind of edge.

mod gateway;
mod host;
mod vms;

use std::{net::SocketAddr, time::Duration};

pub use gateway::GatewayShell;
pub use host::HostShell;
use meshgate_model::{HostId, ObjectRef, RangeRequest, TenantId, Trust, Version};
use meshgate_sys::udp::Inbox;
use meshgate_wire::{
    admin::{Capture, Counters, Flows, Trace, TraceQuery},
    stream::{Devices, Update, Want},
};

use crate::{
    control::Control,
    lab::Rings,
    net::{Source, Tunnel},
};

/// What the event loop drives.
pub trait Role: Inspect {
    /// Puts one frame of config into use.
    fn apply(&mut self, frame: &Update<'_>, now: Duration, uplink: &mut Uplink);

    /// Says whether the config is no older than any that this agent has held before.
    fn set_trust(&mut self, trust: Trust);

    /// A relay has just spoken, and said that its own copy of the store is `stale`.
    fn heard_relay(&mut self, _stale: Duration, _now: Duration) {}

    /// Takes one batch from the VMs or the outside, and returns whether more may be waiting.
    fn read_edge(
        &mut self,
        source: Source,
        inbox: &mut Inbox,
        now: Duration,
        uplink: &mut Uplink,
    ) -> bool;

    /// The short cuts to emulated guests.
    fn rings(&mut self) -> Option<&mut Rings>;

    /// Takes a datagram from emulated guests.
    fn read_guest(
        &mut self,
        from: SocketAddr,
        datagram: &mut [u8],
        now: Duration,
        uplink: &mut Uplink,
    );

    /// Takes a datagram from another agent.
    fn read_tunnel(
        &mut self,
        from: SocketAddr,
        datagram: &mut [u8],
        now: Duration,
        uplink: &mut Uplink,
    );

    fn next_deadline(&self) -> Option<Duration>;

    fn on_timer(&mut self, now: Duration, uplink: &mut Uplink);

    /// All of a host's devices, if they may have changed since the last call.
    fn take_changed_devices(&mut self) -> Option<Devices> {
        None
    }

    /// Sends what is queued for the edge.
    fn flush(&mut self);
}

/// What operators ask of a role.
pub trait Inspect {
    fn id(&self) -> Option<HostId>;

    /// Why it does not forward, if it does not.
    fn trouble(&self) -> Option<&'static str>;

    /// Why it is unhealthy: its trouble, or why it should get no traffic although it forwards.
    fn complaint(&self, _now: Duration) -> Option<String> {
        self.trouble().map(str::to_owned)
    }

    fn versions(&self) -> Vec<(TenantId, Version)>;

    fn counters(&mut self, now: Duration) -> Counters;

    fn trace(&mut self, query: &TraceQuery, now: Duration) -> Trace;

    /// `None` on a gateway, which has no VMs.
    fn flows(&mut self, _port: ObjectRef, _limit: usize, _now: Duration) -> Option<Flows> {
        None
    }

    /// `None` on a gateway, which has no VMs.
    fn capture(&mut self, _port: ObjectRef, _from: u64, _now: Duration) -> Option<Capture> {
        None
    }
}

/// The way to the rest of the fleet.
pub struct Uplink {
    pub tunnel: Tunnel,
    /// These wait for the end of the turn, because the control link may be what is running.
    wants: Vec<Want>,
    asks: Vec<RangeRequest>,
}

impl Uplink {
    pub fn new(tunnel: Tunnel) -> Self {
        Self { tunnel, wants: Vec::new(), asks: Vec::new() }
    }

    pub fn send_requests(&mut self, control: &mut Control) {
        self.wants.drain(..).for_each(|want| control.want(want));
        self.asks.drain(..).for_each(|ask| control.ask(ask));
    }
}
