//! How many packets each machine is to carry.

use std::collections::BTreeSet;

use meshgate_launcher::Role;

use crate::site::Site;

/// What each end of a connection sends, and receives. An exchange on a standing one is a packet each way.
const PACKETS_PER_END: f64 = 3.5;
/// For probes, config, and traffic that is not quite even.
const HEADROOM: f64 = 1.2;
/// A machine of the control plane is tried at this rate at least, unless the fleet's mean is lower.
const CONTROL_RATE: f64 = 5000.0;
/// Fewer packets cost too little for the kernel's ticks to show it.
const LEAST_EVEN_RATE: f64 = 10_000.0;

/// Packets per second, each way. Surges and floods are left out, since they are meant to overload.
pub(super) fn planned_rates(site: &Site) -> Vec<f64> {
    let (traffic, layout) = (&site.plan.spec.traffic, &site.layout);
    let standing = f64::from(traffic.standing_connections) * 1e3 / traffic.standing_interval_ms;
    let per_end = HEADROOM * (traffic.connections_per_s * PACKETS_PER_END + standing);
    let (inside, outside) = (
        traffic.mix.same_network + traffic.mix.routed,
        traffic.mix.outbound_nat + traffic.mix.inbound,
    );
    // Outside servers are emulated beside the hosts, so every connection has two ends there. A
    // gateway has both the tunnel and the way to those servers.
    let (on_hosts, on_gateways) = (2.0 * (inside + outside) * per_end, 2.0 * outside * per_end);
    let all_loads: f64 = site.loads.iter().copied().map(f64::from).sum();

    let mut rates = vec![0.0; site.machines()];
    for place in site.agents() {
        rates[place.machine] += match place.id.role {
            Role::Host => on_hosts * f64::from(site.loads[place.id.index]) / all_loads,
            _ => on_gateways / layout.shape().gateways as f64,
        };
    }
    // What stays on one machine does not cross the network.
    let all = on_hosts + on_gateways;
    rates.iter_mut().filter(|rate| **rate > 0.0).for_each(|rate| *rate *= 1.0 - *rate / all);
    for place in layout.places().iter().filter(|place| !place.id.role.is_agent()) {
        rates[place.machine] =
            rates[place.machine].max(CONTROL_RATE.min(all / site.machines() as f64));
    }
    rates
}

/// The same for every machine that may get hosts, so that their costs can be compared.
pub(super) fn even_rates(site: &Site) -> Vec<f64> {
    let (planned, shared) = (planned_rates(site), shared_machines(site));
    let mean = shared.iter().map(|&it| planned[it]).sum::<f64>() / shared.len() as f64;
    let rate = |(nth, &own)| if shared.contains(&nth) { mean.max(LEAST_EVEN_RATE) } else { own };
    planned.iter().enumerate().map(rate).collect()
}

/// Those that run agents.
pub(super) fn shared_machines(site: &Site) -> BTreeSet<usize> {
    site.agents().map(|place| place.machine).collect()
}
