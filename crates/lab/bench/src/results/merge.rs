//! From the machines' results to the report.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Context, Result, bail, ensure};
use meshgate_guests::{Findings, FirstTries, Histogram};
use meshgate_workload::{Action, Micros, Plan, SECOND, spec::Event};
use serde::Serialize;
use serde_json::Value;

use super::{
    CoordinatorResult, MachineResult, add, breakdown,
    disturbances::Disturbances,
    effects::EffectTimes,
    limits,
    machines::Machines,
    samples::Sources,
    times::Times,
    verdict::{self, RunQuality},
    violations,
};
use crate::{
    clock::{millis, seconds},
    machine::{Footprint, GENERATOR},
    report::{self, Connections, Cost, Details, Fleet, Report, Second, Spread},
};

const MIB: f64 = 1024.0 * 1024.0;
/// A generator that lags more than this adds noticeably to the times that it reports.
const NOTABLE_LAG_MS: f64 = 20.0;

/// Needs each machine's result once, in any order. `on_verdict` is given the report before its
/// breakdown is worked out.
pub(crate) fn merge(
    mut results: Vec<MachineResult>,
    on_verdict: impl FnOnce(&Report) -> Result<()>,
) -> Result<Report> {
    results.sort_by_key(|result| result.index);
    check_complete(&results)?;
    let coordinator =
        results[0].coordinator.take().context("machine 0's result lacks its own part")?;
    let plan = coordinator.workload.plan()?;
    let machines = Machines::new(&plan, &results);
    let disturbances = Disturbances::new(&plan, &coordinator, &results);
    let fleet = breakdown::Fleet::take_from(&mut results);
    let sum = results.into_iter().reduce(MachineResult::plus).context("there are no results")?;
    let times = Times::new(&plan, &coordinator.journal, &sum.applies);
    let sources = Sources {
        plan: &plan,
        journal: &coordinator.journal,
        outages: &coordinator.outages,
        stats: &sum.stats,
        applies: &sum.applies,
        disturbances: &disturbances,
        clock_error: 2 * sum.clock_error,
    };
    let (effects, measured) = (EffectTimes::new(&sources), plan.warm_at..Micros::MAX);
    let run = Run { plan: &plan, coordinator: &coordinator, sum: &sum, times, effects, measured };
    let report = run.report(machines);
    on_verdict(&report)?;
    let breakdown = breakdown::breakdown(sources, &fleet, run.effects.samples(&run.measured));
    Ok(Report { breakdown: Some(breakdown), ..report })
}

fn check_complete(results: &[MachineResult]) -> Result<()> {
    let first = results.first().context("found no machine-N.result; name the --out folders")?;
    ensure!(
        results.iter().all(|result| result.run == first.run),
        "these results are of different runs"
    );
    for index in 0..first.machines.max(results.len()) {
        match results.get(index).map(|result| result.index) {
            Some(found) if found == index => {}
            Some(found) if found < index => bail!("machine {found}'s result is there twice"),
            _ => bail!("machine {index}'s result is missing, of {}", first.machines),
        }
    }
    Ok(())
}

impl MachineResult {
    fn plus(mut self, other: Self) -> Self {
        self.processes += other.processes;
        self.clock_error = self.clock_error.max(other.clock_error);
        self.stats.merge(other.stats);
        self.tunnel_hops.merge(other.tunnel_hops);
        self.applies.merge(other.applies);
        add(&mut self.cpu.measured, other.cpu.measured);
        self.cpu
            .seconds
            .iter_mut()
            .zip(other.cpu.seconds)
            .for_each(|(mine, theirs)| add(mine, theirs));
        for (mine, theirs) in self.footprints.iter_mut().zip(other.footprints) {
            add(&mut mine.pss_bytes, theirs.pss_bytes);
        }
        self.agent_pss_bytes.extend(other.agent_pss_bytes);
        self.agent_rss_bytes.extend(other.agent_rss_bytes);
        self.counters.merge(other.counters);
        self.crashes.extend(other.crashes);
        self.false_alarms.moves += other.false_alarms.moves;
        self.attacks += other.attacks;
        self.uncovered_sockets.merge(other.uncovered_sockets);
        self.tables.merge(other.tables);
        self
    }
}

struct Run<'a> {
    plan: &'a Plan,
    coordinator: &'a CoordinatorResult,
    /// All machines together.
    sum: &'a MachineResult,
    times: Times<'a>,
    effects: EffectTimes<'a>,
    measured: Range<Micros>,
}

impl Run<'_> {
    fn report(&self, machines: Machines) -> Report {
        let (spec, violations) = (
            &self.plan.spec,
            violations::collect(self.plan, self.coordinator, self.sum, &self.effects),
        );
        let mut report = Report {
            name: spec.name.clone(),
            seed: spec.seed,
            scale: self.coordinator.workload.scale,
            sets: self.coordinator.workload.sets.clone(),
            limits: spec.limits.clone(),
            warmup_s: spec.warmup_s,
            duration_s: spec.duration_s,
            start_and_load_s: self.coordinator.start_and_load_s,
            clock_error_ms: millis(self.clock_error()),
            hold_down_ms: spec.fleet.hold_down_ms.into(),
            default_hold_down_ms: meshgate_writer::Settings::default().hold_down.as_millis() as u64,
            fleet: Fleet {
                hosts: spec.fleet.hosts,
                gateways: spec.fleet.gateways,
                vms: spec.tenants.vms,
                networks: spec.tenants.networks,
                tenants: spec.tenants.count,
                processes: self.sum.processes,
                machines: machines.each.len() as u32,
            },
            effect_ms: self.effects.effects(&self.measured),
            probed_effect_ms: self.effects.probed(&self.measured),
            after_faults: self.effects.after_faults(),
            power_cuts: super::power_cuts::describe(
                self.plan,
                &self.coordinator.outages,
                &self.sum.stats,
            ),
            false_alarms: self.sum.false_alarms,
            store_elections: self.coordinator.store_elections,
            agent_reconnections: self
                .sum
                .counters
                .counters
                .get("control_reconnections")
                .copied()
                .unwrap_or_default(),
            apply_ms: self.times.applies(&self.measured),
            writes: self.times.writes(&self.measured),
            write_floods: super::write_floods::describe(
                self.plan,
                &self.coordinator.journal.floods,
                &self.effects,
            ),
            balancers: self.coordinator.journal.balancers.clone(),
            connections: self.connections(),
            cost: self.cost(),
            violations: violations
                .iter()
                .map(|(name, found)| (name.clone(), found.count))
                .collect(),
            warnings: self.warnings().into_iter().chain(machines.warning()).collect(),
            tails: machines.tails(&self.effects.suspects(&self.measured), &self.sum.stats),
            underlay: machines.underlay,
            machines: machines.each,
            events: self.events(),
            series: (0..self.sum.cpu.seconds.len()).map(|second| self.second(second)).collect(),
            memory: self.sum.footprints.iter().map(|footprint| self.memory(footprint)).collect(),
            details: self.details(violations),
            ..Report::default()
        };
        let run_quality = self.run_quality(report.effect_ms.all.count);
        let missed = limits::missed(self.plan, &report, &self.sum.stats);
        verdict::decide(&mut report, &run_quality, missed);
        report
    }

    fn run_quality(&self, changes_timed: u64) -> RunQuality {
        let (stats, all) = (&self.sum.stats, &self.sum.stats.connections);
        let saved = self.coordinator.journal.acked.iter().map(|&change| self.plan.change(change));
        let probed = saved.filter(|it| it.at >= self.plan.warm_at && !it.probes.is_empty());
        RunQuality {
            lag_p99_ms: stats.lag.quantile_ms(0.99),
            lag_max_ms: stats.lag.max_ms(),
            frames_lost: stats.work.socket_drops,
            connections_offered: all.allowed,
            // Denied and hostile calls are judged too, wherever they arrive.
            connections_judged: all.offered - all.excused + stats.standing_gap.count(),
            changes_probed: probed.count() as u64,
            changes_timed,
            is_idle: self.plan.is_idle(),
            escape: self.sum.uncovered_sockets.examples.first().cloned(),
        }
    }

    /// Between any two machines, each of which may be off from the coordinator.
    fn clock_error(&self) -> Micros {
        2 * self.sum.clock_error
    }

    fn connections(&self) -> Connections {
        let (stats, all) = (&self.sum.stats, &self.sum.stats.connections);
        let mut small = FirstTries::default();
        for (&tenant, tries) in &stats.tenants {
            if self.plan.tenant(tenant).rank >= self.plan.spec.tenants.count / 2 {
                small.merge(*tries);
            }
        }
        Connections {
            offered_per_s: self.per_s(all.offered),
            completed_per_s: self.per_s(all.completed),
            judged: all.allowed - all.excused,
            first_try_share: all.first_try_share(),
            excused_share: ratio(all.excused, all.allowed),
            setup_p50_ms: all.setup.quantile_ms(0.5),
            setup_p99_ms: all.setup.quantile_ms(0.99),
            small_tenants_first_try_share: small.share(),
            worst_tenant_first_try_share: stats
                .tenants
                .values()
                .map(|tries| tries.share())
                .fold(1.0, f64::min),
            standing_first_try_share: stats.standing.share(),
            active_first_try_share: stats.when_active.share(),
            spot_checks: stats
                .spot_checks
                .iter()
                .map(|(kind, tries)| {
                    (name_of(kind), report::Tries { judged: tries.judged, passed: tries.first_try })
                })
                .collect(),
            standing_gap_max_ms: stats.standing_gap.max_ms(),
            standing_gap_p99_ms: stats.standing_gap.quantile_ms(0.99),
            excused: stats
                .excuses
                .iter()
                .map(|(excuse, &count)| (name_of(excuse), count))
                .collect(),
            excused_gap_ms: stats
                .excused_gap
                .iter()
                .map(|(excuse, gaps)| (name_of(excuse), spread(gaps)))
                .collect(),
        }
    }

    fn cost(&self) -> Cost {
        let (sum, stats) = (self.sum, &self.sum.stats);
        let mut cpu = sum.cpu.measured.clone();
        let generator = cpu.remove(GENERATOR).unwrap_or_default();
        let pss = Spread::of(sum.agent_pss_bytes.iter().map(|&bytes| bytes as f64 / MIB));
        let rss = Spread::of(sum.agent_rss_bytes.iter().map(|&bytes| bytes as f64 / MIB));
        let control_bytes = self.coordinator.control_bytes;
        let state_messages = sum.counters.counters.get("state_messages_sent").copied();
        // The agents' counters take in the warm-up.
        let connections = stats.seconds.iter().map(|second| second.offered).sum();
        Cost {
            cpu_us_per_connection: ratio(cpu.values().sum(), stats.connections.completed),
            generator_cores: self.per_s(generator) / 1e6,
            generator_lag_p99_ms: stats.lag.quantile_ms(0.99),
            generator_lag_max_ms: stats.lag.max_ms(),
            probes_per_s: self.per_s(stats.work.probes_sent),
            agent_pss_mib_p50: pss.p50,
            agent_pss_mib_max: pss.max,
            agent_rss_mib_p50: rss.p50,
            agent_rss_mib_max: rss.max,
            store_watches: self.coordinator.store_watches,
            control_bytes_per_change: ratio(control_bytes, self.times.writes(&self.measured).saved),
            control_bytes_per_change_per_host: ratio(
                control_bytes,
                self.times.deliveries(&self.measured),
            ),
            state_messages_per_connection: ratio(state_messages.unwrap_or_default(), connections),
            cores_by_role: cpu
                .into_iter()
                .map(|(role, time)| (role, self.per_s(time) / 1e6))
                .collect(),
        }
    }

    fn warnings(&self) -> Vec<String> {
        let (stats, journal) = (&self.sum.stats, &self.coordinator.journal);
        let damaged = stats.work.frames_damaged;
        let (lag, rejected) = (stats.lag.quantile_ms(0.99), journal.rejected.count);
        let warnings = [
            (
                lag > NOTABLE_LAG_MS,
                format!("the generator ran {lag:.0} ms late (p99), which every time includes"),
            ),
            (damaged > 0, format!("{damaged} frames arrived damaged")),
            (
                rejected > 0,
                format!("the API rejected {rejected} writes for good; see details.rejected_writes"),
            ),
        ];
        warnings.into_iter().filter_map(|(holds, warning)| holds.then_some(warning)).collect()
    }

    fn events(&self) -> Vec<report::Event> {
        let spec = &self.plan.spec;
        let played = spec.events.iter().filter(|event| event.at_s() < spec.duration_s);
        let event = |event: &Event| report::Event {
            at_s: event.at_s(),
            for_s: event.length_s().min(spec.duration_s - event.at_s()),
            label: event.label(),
            is_fault: matches!(
                event,
                Event::Kill(_)
                    | Event::Pause(_)
                    | Event::Cut(_)
                    | Event::Slow(_)
                    | Event::Delay(_)
                    | Event::PowerCut { .. }
                    | Event::Lose { .. }
            ),
        };
        played.map(event).collect()
    }

    fn second(&self, second: usize) -> Second {
        let during = second as Micros * SECOND..(second as Micros + 1) * SECOND;
        let connections = self.sum.stats.seconds.get(second).cloned().unwrap_or_default();
        let cpu = self.sum.cpu.seconds[second].iter();
        Second {
            at_s: second as f64 - self.plan.spec.warmup_s,
            offered: connections.offered,
            completed: connections.completed,
            excused: connections.excused,
            first_try_share: connections.first_try_share(),
            setup_p50_ms: connections.setup.quantile_ms(0.5),
            setup_p99_ms: connections.setup.quantile_ms(0.99),
            effect_ms: self.effects.spread(&during),
            apply_ms: self.times.applies(&during),
            writes: self.times.writes(&during),
            cores: cpu.map(|(role, &time)| (role.clone(), seconds(time))).collect(),
        }
    }

    fn memory(&self, footprint: &Footprint) -> report::Memory {
        let roles = footprint.pss_bytes.iter();
        report::Memory {
            at_s: seconds(footprint.at - self.plan.warm_at),
            pss_mib_by_role: roles
                .map(|(role, &bytes)| (role.clone(), bytes as f64 / MIB))
                .collect(),
            store_mib: footprint.store_bytes as f64 / MIB,
            store_used_mib: footprint.store_used_bytes as f64 / MIB,
        }
    }

    fn details(&self, violations: BTreeMap<String, Findings>) -> Details {
        let (sum, journal) = (self.sum, &self.coordinator.journal);
        let violations = violations.into_iter().filter(|(_, found)| found.count > 0);
        let work = serde_json::to_value(sum.stats.work).and_then(serde_json::from_value);
        let mut generator: BTreeMap<String, u64> = work.unwrap_or_default();
        generator.insert("changes_planned".into(), self.plan.changes.len() as u64);
        let deletions =
            self.plan.changes.iter().filter(|it| matches!(it.action, Action::RemoveRule { .. }));
        let unswept = deletions.filter(|change| change.cold.sweep.is_empty());
        generator.insert("deleted_rules_not_swept".into(), unswept.count() as u64);
        generator.insert("resume_lag_max_ms".into(), sum.stats.resume_lag.max_ms() as u64);
        generator.insert("tunnel_packets_replayed_or_forged".into(), sum.attacks);
        generator.insert("agents_tables_compared".into(), sum.tables.agents);
        generator.insert("changes_skipped".into(), journal.skipped);
        generator.insert("tunnel_packets_captured".into(), sum.tunnel_hops.len() as u64);
        Details {
            violations: violations.map(|(name, found)| (name, found.examples)).collect(),
            slowest_effects: self.effects.slowest(&self.measured),
            slowest_applies: self.times.slowest_applies(&self.measured),
            retried_connections: sum.stats.retried.examples.clone(),
            unsaved_writes: journal.unsaved.examples.clone(),
            rejected_writes: journal.rejected.examples.clone(),
            start_steps_s: self.coordinator.start_steps_s.clone(),
            agent_counters: sum.counters.counters.clone(),
            agent_drops: sum.counters.drops.clone(),
            generator,
        }
    }

    fn per_s(&self, count: u64) -> f64 {
        count as f64 / self.plan.spec.duration_s
    }
}

/// 0 if there is nothing to divide by.
fn ratio(part: u64, whole: u64) -> f64 {
    if whole == 0 { 0.0 } else { part as f64 / whole as f64 }
}

pub(super) fn spread(times: &Histogram) -> Spread {
    Spread {
        p50: times.quantile_ms(0.5),
        p99: times.quantile_ms(0.99),
        max: times.max_ms(),
        count: times.count(),
    }
}

/// A unit variant's name in JSON.
pub(super) fn name_of(variant: impl Serialize) -> String {
    match serde_json::to_value(variant) {
        Ok(Value::String(name)) => name,
        _ => String::new(),
    }
}
