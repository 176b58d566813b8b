//! Has each feature follow the config.

use meshgate_model::TenantId;
use meshgate_wire::stream::Update;

use super::Executor;
use crate::{
    Counter, Sink,
    conntrack::PortIndex,
    host::{apply::apply_tenant, config::Config, review::review_freeze},
    ports::{Event, LocalPort},
};

impl Executor {
    pub fn build_ahead(&mut self, update: &Update<'_>) -> bool {
        self.ahead.step(update, &mut self.config, &self.ports)
    }

    /// Takes an update into the tables. Returns the local ports that it concerns.
    pub fn apply(&mut self, update: &Update<'_>, sink: &mut dyn Sink) -> Vec<PortIndex> {
        let Self { config, ports, waiting, flows, nonces, .. } = self;
        let touched = if update.tenant == TenantId::FLEET {
            let Config { fleet, settings, .. } = config;
            fleet.apply(update, &settings.name, &mut self.output.endpoint.keys);
            self.gateways.replace(&fleet.gateways, |id| fleet.rank(id));
            ports.iter().map(LocalPort::index).collect()
        } else {
            let draft = self.ahead.take(update, ports);
            apply_tenant(config, (ports, waiting), (flows, nonces.draw()), (update, draft))
        };
        self.qos.follow(&view!(self), update.tenant);
        self.follow_balancers(update, sink);
        touched
    }

    /// The next step, unless the update is history from the log.
    pub fn reconcile_touched(
        &mut self,
        tenant: TenantId,
        touched: Vec<PortIndex>,
        sink: &mut dyn Sink,
    ) {
        for index in touched {
            self.port_event(index, Event::Reconcile, sink);
        }
        self.follow_addresses(tenant, sink);
        self.queues.retry_tenant(tenant);
        self.drain(sink);
    }

    /// The last step.
    pub fn review_advertisements(&mut self, tenant: TenantId) {
        self.advertiser.review(&view!(self), tenant);
    }

    /// Undoes what peers have said and the config does not bear out, for the ports that are due.
    pub(super) fn review_provisional(&mut self, sink: &mut dyn Sink) {
        for port in self.config.provisional.take_due() {
            let tenant = self.config.tenants.for_unlearning(port);
            let is_unlearned = tenant.is_some_and(|tenant| tenant.ports.unlearn(port.id));
            let event =
                self.ports.find(port).and_then(|it| review_freeze(&mut self.config, it, self.now));
            if is_unlearned || matches!(event, Some(Event::Refuted(_))) {
                self.output.stats.count(Counter::PeersRefuted);
            }
            event.into_iter().for_each(|it| self.tell_port(port, it, sink));
        }
        for port in self.config.provisional.take_due_claims() {
            let tables = self.config.tenants.get_mut(&port.tenant).map(|it| &mut it.ports);
            // A port's own host keeps its claims, to save them again after a restore.
            if self.ports.find(port).is_none() {
                self.config.claims.forget(port, tables);
                self.follow_addresses(port.tenant, sink);
            }
        }
    }
}
