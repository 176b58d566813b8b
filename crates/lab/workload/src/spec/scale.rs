//! What `--scale` multiplies.

use super::{Event, Spec};

const MIN_GATEWAYS: u32 = 2;

impl Spec {
    pub(super) fn scale(&mut self, factor: f64) {
        if factor == 1.0 {
            return;
        }
        // A zero is kept: it either means "none", or is an error that scaling must not hide.
        let count = |n: &mut u32| *n = ((f64::from(*n) * factor).round() as u32).max((*n).min(1));
        let Self { fleet, tenants, traffic, churn, events, .. } = self;
        [&mut fleet.hosts, &mut fleet.gateways, &mut traffic.standing_connections]
            .into_iter()
            .for_each(count);
        [&mut tenants.count, &mut tenants.networks, &mut tenants.vms, &mut tenants.port_forwards]
            .into_iter()
            .for_each(count);
        if fleet.gateways > 0 {
            fleet.gateways = fleet.gateways.max(MIN_GATEWAYS);
        }
        for rate in [
            &mut traffic.connections_per_s,
            &mut traffic.max_vm_connections_per_s,
            &mut churn.vm_boots_per_s,
            &mut churn.vm_moves_per_s,
            &mut churn.rule_edits_per_s,
            &mut churn.egress_edits_per_s,
            &mut churn.route_edits_per_s,
            &mut churn.floating_ip_moves_per_s,
        ] {
            *rate *= factor;
        }
        for event in events {
            if let Some((_, items)) = event.items() {
                count(items);
            }
            if let Event::Flood { packets_per_s: rate, .. }
            | Event::WriteFlood { writes_per_s: rate, .. } = event
            {
                *rate *= factor;
            }
        }
    }
}

impl Event {
    /// Its `vms` or `count`, with that key's name.
    pub(super) fn items(&mut self) -> Option<(&'static str, &mut u32)> {
        match self {
            Self::Evacuate { vms, .. }
            | Self::Relaunch { vms, .. }
            | Self::Boot { vms, .. }
            | Self::Bounce { vms, .. }
            | Self::Flood { vms, .. } => Some(("vms", vms)),
            Self::EditRouter { count, .. }
            | Self::EditFirewall { count, .. }
            | Self::Balancers { count, .. }
            | Self::RecycleTenants { count, .. } => Some(("count", count)),
            Self::Kill(outage)
            | Self::Pause(outage)
            | Self::Cut(outage)
            | Self::Slow(outage)
            | Self::Delay(outage) => Some(("count", &mut outage.count)),
            Self::Surge { .. }
            | Self::WriteFlood { .. }
            | Self::PowerCut { .. }
            | Self::Lose { .. } => None,
        }
    }
}
