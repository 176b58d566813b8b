//! What operators and the shell may ask of a gateway.

use meshgate_model::{TenantId, Version};
use meshgate_wire::{admin::Counters, digest::Digests, peer::UplinkState};

use super::{Gateway, PublicBlock};
use crate::{Counter, Stats};

const COUNTERS: &[Counter] = &[
    Counter::Inbound,
    Counter::Outbound,
    Counter::Hairpinned,
    Counter::Balanced,
    Counter::MembersAsked,
    Counter::PingsAnswered,
    Counter::ProbesAnswered,
    Counter::Handshakes,
    Counter::Held,
    Counter::PeersRefuted,
];

impl Gateway {
    /// What it has counted since the start.
    pub fn stats(&self) -> &Stats {
        &self.stats
    }

    /// The tenants held, in order of id.
    pub fn versions(&self) -> impl Iterator<Item = (TenantId, Version)> + '_ {
        self.config.versions()
    }

    /// Whether it drops a tenant's packets because it cannot read some of that tenant's config.
    pub fn has_unreadable_config(&self) -> bool {
        self.config.has_unreadable()
    }

    /// What is in the tables of each tenant.
    pub fn digests(&self) -> Vec<(TenantId, Digests)> {
        self.config.digests()
    }

    /// Every public address of this cloud, in order.
    pub fn public_blocks(&self) -> Vec<PublicBlock> {
        self.config.public_blocks()
    }

    /// What the border router is told of. A private range that only some projects may use is not.
    pub fn announced_prefixes(&self) -> Vec<ipnet::IpNet> {
        let config = &self.config;
        let blocks = config.public_blocks().into_iter().filter(|it| !it.is_protected);
        let mut prefixes = Vec::from_iter(blocks.flat_map(PublicBlock::prefixes));
        prefixes.retain(|&it| {
            !(config.protected.is_private(it.addr()) && config.external.is_restricted(it))
        });
        prefixes
    }

    /// Counters and sizes.
    pub fn counters(&self) -> Counters {
        let mut report = self.stats.report(COUNTERS);
        report.counter(
            "nat_record_overflows",
            "Flows that the record had no room for",
            self.record.overflows,
        );
        let help = "Times that it withdrew because it was slower than the other gateways";
        report.counter("slow_withdrawals", help, self.slowness.withdrawals);
        crate::tunnel::report(&self.endpoint, &mut report);
        let mut gauge = |name, help, level: usize| report.gauge(name, help, level as u64);
        gauge("known_ports", "Ports in this agent's config", self.config.port_count());
        gauge(
            "nat_record_flows",
            "Translated flows in the record that hosts may ask for",
            self.record.len(),
        );
        gauge(
            "public_claims",
            "Floating IPs, port forwardings and NAT ranges known",
            self.config.claims.len(),
        );
        let is_up = !matches!(
            self.health.uplink,
            UplinkState::Down | UplinkState::RouteLost | UplinkState::NextHopSilent
        );
        gauge(
            "uplink_up",
            "0 while this gateway's way to the outside is broken, even if it stays because all are",
            is_up.into(),
        );
        let help = "Hosts that it cannot reach, and sends to by way of another gateway";
        gauge("detoured_hosts", help, self.detours.len(self.admission.now()));
        gauge("tenants", "Tenants held", self.versions().count());
        self.admission.report(&mut report, self.admission.now());
        report
    }
}
