//! One interface to both roles of the datapath.

use std::{net::SocketAddr, time::Duration};

use meshgate_datapath::{
    Arrival, Host, Sink,
    gateway::{Gateway, GatewaySink},
    overload::Load,
};
use meshgate_model::{TenantId, Version};
use meshgate_wire::stream::Update;

/// The real datapath of one agent. Match on it for what only one role does.
pub enum Agent {
    /// It runs VMs.
    Host(Box<Host>),
    /// It joins the fleet to the outside.
    Gateway(Box<Gateway>),
}

impl Agent {
    /// Puts config into use. The error says why a host refused it.
    pub fn apply(
        &mut self,
        update: &Update,
        now: Duration,
        out: &mut (impl Sink + GatewaySink),
    ) -> Result<(), String> {
        match self {
            Self::Host(host) => host.apply(update, now, out).map_err(|error| error.to_string())?,
            Self::Gateway(gateway) => gateway.apply(update, now, out),
        }
        Ok(())
    }

    /// Says whether its config is confirmed, and in use.
    pub fn set_current(&mut self, is_current: bool) {
        match self {
            Self::Host(host) => host.set_current(is_current),
            Self::Gateway(gateway) => gateway.set_current(is_current),
        }
    }

    /// Says what its config has taken away.
    pub fn learn_revocations(&mut self, news: &[(TenantId, Version)]) {
        match self {
            Self::Host(host) => host.learn_revocations(news),
            Self::Gateway(gateway) => gateway.learn_revocations(news),
        }
    }

    /// Says below which versions other hosts are cut off.
    pub fn raise_floors(&mut self, floors: &[(TenantId, Version)]) {
        match self {
            Self::Host(host) => host.raise_floors(floors),
            Self::Gateway(gateway) => gateway.raise_floors(floors),
        }
    }

    /// Where to say how much of its CPU and its link it uses.
    pub fn load(&mut self) -> &mut Load {
        match self {
            Self::Host(host) => host.load(),
            Self::Gateway(gateway) => gateway.load(),
        }
    }

    /// Says how long its oldest unread packet has waited.
    pub fn note_lag(&mut self, oldest: Arrival) {
        match self {
            Self::Host(host) => host.note_lag(oldest),
            Self::Gateway(gateway) => gateway.note_lag(oldest),
        }
    }

    /// Takes a datagram from another agent.
    pub fn receive(
        &mut self,
        from: SocketAddr,
        datagram: &mut [u8],
        arrival: impl Into<Arrival>,
        out: &mut (impl Sink + GatewaySink),
    ) {
        match self {
            Self::Host(host) => host.from_tunnel(from, datagram, arrival, out),
            Self::Gateway(gateway) => gateway.from_tunnel(from, datagram, arrival, out),
        }
    }

    /// When [`on_timer`](Self::on_timer) has something to do, or else [`Duration::MAX`].
    pub fn deadline(&self) -> Duration {
        let deadline = match self {
            Self::Host(host) => host.next_deadline(),
            Self::Gateway(gateway) => gateway.next_deadline(),
        };
        deadline.unwrap_or(Duration::MAX)
    }

    /// Does what is due.
    pub fn on_timer(&mut self, now: Duration, out: &mut (impl Sink + GatewaySink)) {
        match self {
            Self::Host(host) => host.on_timer(now, out),
            Self::Gateway(gateway) => gateway.on_timer(now, out),
        }
    }
}
