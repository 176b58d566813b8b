//! Everything that a host does at a certain time.
//!
//! A feature sets no timer. Its deadline is read from its state, so none can be forgotten or left over.

use meshgate_model::TenantId;
use meshgate_wire::stream::{Want, Wanted};

use super::Executor;
use crate::{
    Sink,
    host::{addresses::Addresses, balancer::Balancer, queue::Wait},
    time::Time,
};

#[derive(Clone, Copy)]
enum Timer {
    /// The local ports' state machines, and what peers have said of any port.
    Ports,
    /// The ports that wait to ask a gateway.
    Turns,
    /// The relay's silence, and the end of a hold after the host's own pause.
    Absence,
    /// The next request for a proof that the config is current.
    Confirmation,
    VirtualIps,
    /// The next turn of a broadcast's copies.
    Copies,
    /// Flows that must be judged again before their next packet.
    Cuts,
    /// Questions about balanced flows of datagrams that have had no answer.
    Claims,
    /// The connections that wait for a balancer's member, and the counts for its limits.
    Members,
    HealthChecks,
    Advertisements,
    /// The probes of gateways, and the packets that wait for one.
    Gateways,
}

impl Timer {
    /// Those that are due together fire in this order.
    const ALL: [Self; 12] = [
        Self::Ports,
        Self::Turns,
        Self::Absence,
        Self::Confirmation,
        Self::VirtualIps,
        Self::Copies,
        Self::Cuts,
        Self::Claims,
        Self::Members,
        Self::HealthChecks,
        Self::Advertisements,
        Self::Gateways,
    ];
}

impl Executor {
    /// When [`on_timer`](Self::on_timer) has something to do.
    pub fn due(&self) -> Time {
        let earliest =
            Timer::ALL.into_iter().fold(Time::NEVER, |time, it| time.min(self.deadline(it)));
        earliest.max(self.now)
    }

    pub fn on_timer(&mut self, sink: &mut dyn Sink) {
        for timer in Timer::ALL {
            if self.deadline(timer) <= self.now {
                self.fire(timer, sink);
                self.drain(sink);
            }
        }
    }

    #[inline(always)]
    fn deadline(&self, timer: Timer) -> Time {
        match timer {
            Timer::Ports => self.ports_due,
            Timer::Turns => self.turns.due(),
            Timer::Absence => self.gate.absence.due(),
            Timer::Confirmation => self.config.freshness.due(),
            Timer::VirtualIps => self.addresses.due(),
            Timer::Copies => self.replicator.due(),
            Timer::Cuts => self.cuts.due(&self.flows),
            Timer::Claims => self.balancer.claims.due,
            Timer::Members => self.balancer.retry_due(),
            Timer::HealthChecks => self.balancer.monitors.due(),
            Timer::Advertisements => self.advertiser.due(),
            Timer::Gateways => self.gateways.due(),
        }
    }

    fn fire(&mut self, timer: Timer, sink: &mut dyn Sink) {
        match timer {
            Timer::Ports => {
                self.review_provisional(sink);
                self.reconcile_all(sink);
            }
            Timer::Turns => self.offer_turns(sink),
            Timer::Absence => {
                if self.gate.absence.on_timer(self.now) {
                    self.queues.retry_waiting_for(Wait::Config);
                }
                self.follow_gate(self.now);
            }
            Timer::Confirmation => self.ask_for_confirmation(sink),
            Timer::VirtualIps => self.with_addresses(sink, Addresses::on_timer),
            Timer::Copies => {
                self.replicator.next_tenant().into_iter().for_each(|it| self.send_copies(it, sink));
            }
            Timer::Cuts => self.run_cuts(sink),
            Timer::Claims => self.with_balancer(sink, |it, cx| it.claims.run(&mut it.monitors, cx)),
            Timer::Members => self.with_balancer(sink, Balancer::retry),
            Timer::HealthChecks => self.with_balancer(sink, |it, cx| it.monitors.run(cx)),
            Timer::Advertisements => {
                let mut effects =
                    self.advertiser.on_timer(&view!(self), self.output.admission.now());
                self.apply_side_effects(&mut effects, sink);
            }
            Timer::Gateways => {
                self.end_gateway_check(sink);
                for gateway in self.gateways.take_due_probes(self.now) {
                    self.output.probe(&self.config, gateway, sink);
                }
            }
        }
    }

    /// Saves what a restart needs of the gate, and asks for the confirmation that ends a hold. Call it after each
    /// batch too, since a request is lost with its stream. Only one that names a tenant is answered at once.
    pub fn follow_gate(&mut self, now: Time) {
        self.flows.guard.set_late_from(self.gate.late_from(now).map(|it| self.waking.uptime(it)));
        if self.gate.absence.awaits_confirmation(now)
            && let Some(&tenant) = self.config.tenants.keys().next()
        {
            self.config.freshness.hurry(tenant, now);
        }
    }

    fn ask_for_confirmation(&mut self, sink: &mut dyn Sink) {
        if self.config.freshness.poll(self.now) {
            self.output.endpoint.peers.ask_store(self.now.0, self.output.admission.now());
            let tenant = self.config.freshness.waiting.take().unwrap_or(TenantId::FLEET);
            sink.want(Want { tenant, what: Wanted::Confirmation(self.now.0) });
        }
    }

    /// Retries the packets that have waited for a check of the gateway, if that is over.
    pub fn end_gateway_check(&mut self, sink: &mut dyn Sink) {
        if self.gateways.is_check_over(self.now) {
            self.gateways.end_check(self.now);
            self.queues.retry_waiting_for(Wait::Gateway);
            self.drain(sink);
        }
    }
}
