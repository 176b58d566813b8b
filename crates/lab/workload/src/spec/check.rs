//! Which values are possible.

use super::{Churn, Disk, Event, Spec, SpecError, Target, Tenants, Traffic};

type Checked = Result<(), SpecError>;

const MAX_SECONDS: f64 = 7.0 * 24.0 * 3600.0;
const MAX_HOSTS: u32 = 1_000_000;
const MAX_ZONES: u32 = 16;
const MAX_VMS: u32 = 4_000_000;
const MAX_DELAY_MS: u32 = 10_000;
const MAX_PACKETS_PER_S: f64 = 1e8;
const MAX_WRITES_PER_S: f64 = 1e6;
const MAX_MESSAGE_BYTES: u32 = 1 << 24;
const MAX_ZIPF: f64 = 20.0;
/// Each rule has a port to itself, and edits need some too.
const MAX_RULES_PER_TENANT: u32 = 40_000;
const MAX_ROUTES: u32 = 30_000;
/// Of the pool's 131,072 addresses. Routers take more of the rest as their VMs need them.
/// The coordinator waits a minute for the API.
const MAX_DEAD_MEMBER_S: f64 = 50.0;
const MAX_PUBLIC_ADDRESSES: f64 = 120_000.0;

fn within<T: Into<f64>>(key: &str, value: T, least: T, most: T) -> Checked {
    let (least, most) = (least.into(), most.into());
    require((least..=most).contains(&value.into()), key, &format!("from {least} to {most}"))
}

fn share(key: &str, value: f64) -> Checked {
    within(key, value, 0.0, 1.0)
}

fn require(holds: bool, key: &str, wanted: &str) -> Checked {
    if holds { Ok(()) } else { Err(SpecError::value(key, wanted)) }
}

impl Spec {
    pub(crate) fn check(&self) -> Checked {
        require(!self.name.is_empty(), "name", "given")?;
        within("warmup_s", self.warmup_s, 0.0, MAX_SECONDS)?;
        within("duration_s", self.duration_s, 0.001, MAX_SECONDS)?;
        within("fleet.hosts", self.fleet.hosts, 1, MAX_HOSTS)?;
        within("fleet.hosts_per_rack", self.fleet.hosts_per_rack, 1, MAX_HOSTS)?;
        within("fleet.gateways", self.fleet.gateways, 1, MAX_HOSTS)?;
        let replicas = [1, 3, 5, 7].contains(&self.fleet.store_replicas);
        require(replicas, "fleet.store_replicas", "1, 3, 5 or 7")?;
        within("fleet.zones", self.fleet.zones, 1, MAX_ZONES)?;
        self.tenants.check()?;
        self.traffic.check()?;
        self.churn.check()?;
        share("limits.first_try", self.limits.first_try)?;
        share("limits.tenant_first_try", self.limits.least_tenant_first_try())?;
        share("limits.standing_first_try", self.limits.least_standing_first_try())?;
        within("limits.effect_ms", self.limits.effect_ms.unwrap_or(0.0), 0.0, MAX_SECONDS * 1e3)?;
        within("limits.generator_lag_ms", self.limits.generator_lag_ms, 0.0, MAX_SECONDS)?;
        for (index, event) in self.events.iter().enumerate() {
            self.check_event(event).map_err(|error| match error {
                SpecError::Value { key, wanted } => {
                    SpecError::value(format!("event.{index}.{key}"), wanted)
                }
                other => other,
            })?;
        }
        Ok(())
    }

    /// An event may lie beyond the end, so that `--set duration_s` can shorten any file.
    fn check_event(&self, event: &Event) -> Checked {
        within("at_s", event.at_s(), 0.0, MAX_SECONDS)?;
        if let Some((key, &mut items)) = event.clone().items() {
            within(key, items, 1, MAX_VMS)?;
        }
        match *event {
            Event::Evacuate { .. } | Event::Bounce { .. } if self.fleet.hosts < 2 => {
                return Err(SpecError::value("kind", "left out, unless fleet.hosts is 2 or more"));
            }
            Event::Relaunch { .. } if !self.events.iter().any(Event::loses_zone) => {
                return Err(SpecError::value("kind", "left out, unless a fault hits a zone"));
            }
            Event::Evacuate { over_s, .. }
            | Event::Relaunch { over_s, .. }
            | Event::Boot { over_s, .. }
            | Event::EditRouter { over_s, .. }
            | Event::EditFirewall { over_s, .. }
            | Event::Balancers { over_s, .. }
            | Event::RecycleTenants { over_s, .. } => {
                return within("over_s", over_s, 0.0, MAX_SECONDS);
            }
            Event::Bounce { every_ms, .. } => within("every_ms", every_ms, 1.0, MAX_SECONDS)?,
            Event::Surge { factor, .. } => within("factor", factor, 0.0, 1000.0)?,
            Event::Flood { packets_per_s, .. } => {
                within("packets_per_s", packets_per_s, 0.0, MAX_PACKETS_PER_S)?;
            }
            Event::WriteFlood { projects, writes_per_s, .. } => {
                within("projects", projects, 1, 10_000)?;
                within("writes_per_s", writes_per_s, 0.0, 1e6)?;
            }

            Event::PowerCut { for_s, dead_member_s, .. } => {
                // Every process must have died, and every machine have said so, before the first starts again.
                within("for_s", for_s, 2.0, MAX_SECONDS)?;
                let most = if self.fleet.store_replicas > 1 { MAX_DEAD_MEMBER_S } else { 0.0 };
                within("dead_member_s", dead_member_s, 0.0, most)?;
                let moves =
                    |it: &Event| matches!(it, Event::Evacuate { .. } | Event::Bounce { .. });
                let has_moves = self.churn.vm_moves_per_s > 0.0 || self.events.iter().any(moves);
                require(!has_moves, "kind", "left out, unless no VM moves")?;
            }
            Event::Lose { share: lost, .. } => share("share", lost)?,
            Event::Kill(ref outage)
            | Event::Pause(ref outage)
            | Event::Cut(ref outage)
            | Event::Slow(ref outage)
            | Event::Delay(ref outage) => {
                if let Event::Delay(_) = event {
                    let is_range = |[least, most]: [u32; 2]| least <= most && most <= MAX_DELAY_MS;
                    let wanted = "[least, most], of 10,000 at most";
                    require(outage.delay_ms.is_some_and(is_range), "delay_ms", wanted)?;
                    let possible = matches!(outage.target, Target::Hosts | Target::Gateways);
                    require(possible, "target", "hosts or gateways")?;
                } else {
                    require(outage.delay_ms.is_none(), "delay_ms", "left out, except in a delay")?;
                }
                if let Event::Slow(_) = event {
                    within("factor", outage.factor.unwrap_or(0.0), 1.0, 1000.0)?;
                    let possible = matches!(
                        outage.target,
                        Target::Hosts | Target::Gateways | Target::OneRelay
                    );
                    require(possible, "target", "hosts, gateways or one_relay")?;
                } else {
                    require(outage.factor.is_none(), "factor", "left out, except in a slow")?;
                }
                let killed = matches!(event, Event::Kill(_));
                require(killed || outage.disk == Disk::Kept, "disk", "left out, except in a kill")?;
                let possible =
                    outage.target != Target::StoreMinority || self.fleet.store_replicas > 1;
                require(possible, "target", "another: a store of one member has no minority")?;
                let possible = outage.target != Target::Zone
                    || self.fleet.zones.min(self.fleet.store_replicas) >= 3;
                require(possible, "target", "another, unless there are 3 zones and store members")?;
            }
        }
        within("for_s", event.length_s(), 0.0, MAX_SECONDS)
    }
}

impl Tenants {
    fn check(&self) -> Checked {
        within("tenants.count", self.count, 1, MAX_VMS)?;
        within("tenants.networks", self.networks, self.count, MAX_VMS)?;
        within("tenants.vms", self.vms, self.count, MAX_VMS)?;
        within("tenants.size_zipf", self.size_zipf, 0.0, MAX_ZIPF)?;
        share("tenants.largest_vms_share", self.largest_vms_share)?;
        within("tenants.groups_per_tenant", self.groups_per_tenant, 1, 1000)?;
        let most_rules = MAX_RULES_PER_TENANT / self.groups_per_tenant;
        within("tenants.rules_per_group", self.rules_per_group, 0, most_rules)?;
        share("tenants.remote_group_share", self.remote_group_share)?;
        within("tenants.routes_per_router", self.routes_per_router, 0, MAX_ROUTES)?;
        share("tenants.floating_ip_share", self.floating_ip_share)?;
        within("tenants.port_forwards", self.port_forwards, 0, self.vms)?;
        let public = f64::from(self.vms) * self.floating_ip_share
            + f64::from(self.count + self.port_forwards);
        let wanted = "lower: floating IPs and routers must fit in 198.18.0.0/15";
        require(public <= MAX_PUBLIC_ADDRESSES, "tenants.floating_ip_share", wanted)
    }
}

impl Traffic {
    fn check(&self) -> Checked {
        within("traffic.connections_per_s", self.connections_per_s, 0.0, MAX_PACKETS_PER_S)?;
        within("traffic.burst_ms", self.burst_ms, 0.001, 1000.0)?;
        within("traffic.source_zipf", self.source_zipf, 0.0, MAX_ZIPF)?;
        within("traffic.target_zipf", self.target_zipf, 0.0, MAX_ZIPF)?;
        let cap = self.max_vm_connections_per_s;
        within("traffic.max_vm_connections_per_s", cap, 0.0, MAX_PACKETS_PER_S)?;
        within("traffic.outside_servers", self.outside_servers, 1, 1_000_000)?;
        share("traffic.udp_share", self.udp_share)?;
        share("traffic.ipv6_share", self.ipv6_share)?;
        within("traffic.request_bytes", self.request_bytes, 1, MAX_MESSAGE_BYTES)?;
        within("traffic.reply_bytes", self.reply_bytes, 1, MAX_MESSAGE_BYTES)?;
        within("traffic.standing_connections", self.standing_connections, 0, 50_000_000)?;
        within("traffic.standing_interval_ms", self.standing_interval_ms, 1.0, MAX_SECONDS)?;
        share("traffic.standing_quiet_share", self.standing_quiet_share)?;
        share("traffic.hold_share", self.hold_share)?;
        share("traffic.spot_check_share", self.spot_check_share)?;
        let mut sum = 0.0;
        for (name, part) in [
            ("same_network", self.mix.same_network),
            ("routed", self.mix.routed),
            ("outbound_nat", self.mix.outbound_nat),
            ("inbound", self.mix.inbound),
            ("denied", self.mix.denied),
            ("hostile", self.mix.hostile),
        ] {
            share(&format!("traffic.mix.{name}"), part)?;
            sum += part;
        }
        require((sum - 1.0).abs() < 1e-6, "traffic.mix", &format!("1 in all, not {sum:.3}"))
    }
}

impl Churn {
    fn check(&self) -> Checked {
        for (name, rate) in [
            ("vm_boots_per_s", self.vm_boots_per_s),
            ("vm_moves_per_s", self.vm_moves_per_s),
            ("rule_edits_per_s", self.rule_edits_per_s),
            ("egress_edits_per_s", self.egress_edits_per_s),
            ("route_edits_per_s", self.route_edits_per_s),
            ("floating_ip_moves_per_s", self.floating_ip_moves_per_s),
        ] {
            within(&format!("churn.{name}"), rate, 0.0, MAX_WRITES_PER_S)?;
        }
        within("churn.group_changes_per_rule_edit", self.group_changes_per_rule_edit, 0.0, 1000.0)?;
        within(
            "churn.reassigns_per_floating_ip_move",
            self.reassigns_per_floating_ip_move,
            0.0,
            1000.0,
        )?;
        within("churn.tenant_zipf", self.tenant_zipf, 0.0, MAX_ZIPF)
    }
}
