//! What the agent lends to the load balancers' members, tells them, and asks of them.

use std::time::Duration;

use meshgate_model::ObjectRef;
use meshgate_wire::admin::{ListenerMeter, Traffic};

use crate::{
    Host, PersistentMemory, Sink,
    host::{balancer, view::HostView},
};

impl Host {
    /// Lends it [`BOUNDS_BYTES`](crate::BOUNDS_BYTES) of memory that outlives the process, and is all zeroes after a reboot.
    #[must_use]
    pub fn with_bounds(mut self, words: PersistentMemory) -> Self {
        self.executor.balancer.limits.save_in(words);
        self
    }

    /// What the members here have carried for these listeners together. It reads no flow.
    pub fn traffic(&self, listeners: &[ObjectRef], now: Duration) -> Traffic {
        let host = HostView { now: self.clock_at(now), ..self.executor.view() };
        let of = |listener: &ObjectRef| Traffic {
            active_connections: balancer::active_connections(&host, *listener).unwrap_or_default(),
            ..self.executor.meters.read_listener(*listener)
        };
        listeners.iter().map(of).fold(Traffic::default(), Traffic::plus)
    }

    /// The meters that the totals of that are made of.
    pub fn listener_meters(&self, listeners: &[ObjectRef]) -> Vec<ListenerMeter> {
        listeners.iter().filter_map(|&it| self.executor.meters.listener_meter(it)).collect()
    }

    /// Takes the proxy's result of a member's HTTP check with that number.
    pub fn end_check(
        &mut self,
        (member, number): (ObjectRef, u32),
        has_passed: bool,
        now: Duration,
        sink: &mut impl Sink,
    ) {
        self.wake(now, sink);
        self.executor
            .with_balancer(sink, |it, cx| it.monitors.end_check(member, number, has_passed, cx));
        self.executor.drain(sink);
    }
}
