//! A report's main figures, in words: printed after a run, and at the top of `report.html`.

use std::{collections::BTreeMap, fmt::Write};

use meshgate_launcher::Scheduling;

use crate::report::{
    FalseAlarms, MIN_SAMPLES_FOR_P99, Machine, NEVER_MS, Report, Spread, SwitchUse, Tail, Verdict,
    WeightedSpread, WriteFlood,
};

/// The most cases of one violation that are printed.
const CASES_PRINTED: usize = 3;

/// Figures that belong together, each with its label.
pub(crate) struct Section {
    pub title: &'static str,
    pub rows: Vec<(String, String)>,
}

/// The text that a run ends with.
pub fn render(report: &Report) -> String {
    let mut text = format!("{}\n{}\n", title(report), fleet(report));
    for section in sections(report) {
        let _ = writeln!(text, "\n{}", section.title);
        for (label, value) in section.rows {
            let _ = writeln!(text, "  {label:<22}{value}");
        }
    }
    if let Some(table) = report.breakdown.as_ref().map(crate::markdown::beside_the_limit) {
        text.extend((!table.is_empty()).then(|| format!("\nWhere the time goes\n{table}\n")));
    }
    text.push('\n');
    for warning in &report.warnings {
        let _ = writeln!(text, "warning: {warning}");
    }
    for (kind, cases) in &report.details.violations {
        for case in cases.iter().take(CASES_PRINTED) {
            let _ = writeln!(text, "{kind}: {case}");
        }
    }
    text + &verdict(report) + "\n"
}

pub(crate) fn title(report: &Report) -> String {
    let sets: String = report.sets.iter().flat_map(|set| [", ", set]).collect();
    format!("{} (scale {}, seed {}{sets})", report.name, report.scale, report.seed)
}

pub(crate) fn fleet(report: &Report) -> String {
    let fleet = &report.fleet;
    let counts = [
        (fleet.hosts, "host"),
        (fleet.gateways, "gateway"),
        (fleet.vms, "VM"),
        (fleet.networks, "network"),
        (fleet.machines, "machine"),
    ];
    let counts = counts.map(|(count, noun)| {
        format!("{} {noun}{}", number(count.into()), if count == 1 { "" } else { "s" })
    });
    let (start, measured) = (number(report.start_and_load_s), report.duration_s);
    let counts = counts.join(", ");
    let mut text = format!("{counts}; started and loaded in {start} s, measured for {measured} s.");
    if report.hold_down_ms < report.default_hold_down_ms {
        let [used, usual] =
            [report.hold_down_ms, report.default_hold_down_ms].map(|ms| number(ms as f64 / 1e3));
        let _ = write!(
            text,
            "\nThe hold-down of a public address between tenants was shortened from {usual} s to {used} s."
        );
    }
    text + &switch(&report.machines).unwrap_or_default()
}

/// A line that says so, if the run had `--switch`.
fn switch(machines: &[Machine]) -> Option<String> {
    let all = machines.iter().map(|it| it.switch).collect::<Option<Vec<_>>>()?;
    let sum = |of: fn(&SwitchUse) -> f64| all.iter().map(of).sum::<f64>();
    let packets = sum(|it| it.packets_per_s);
    let [gap, packets, bundles, wait, lost] = [
        all.first()?.least_gap_ms,
        packets,
        sum(|it| it.bundles_per_s),
        sum(|it| it.mean_wait_ms * it.packets_per_s) / packets.max(1.0),
        sum(|it| it.lost_bundles as f64),
    ]
    .map(number);
    Some(format!(
        "\nThe switch was on, with a gap of at least {gap} ms: {packets} packets a second crossed between machines \
         in {bundles} bundles. A packet waited {wait} ms on average, and {lost} bundles were lost."
    ))
}

pub(crate) fn verdict(report: &Report) -> String {
    let (failures, flaws) = (report.failures.join(", "), report.invalid_because.join("; "));
    match report.verdict {
        Verdict::Passed => {
            format!("PASSED: none of {} kinds of violation occurred", report.violations.len())
        }
        Verdict::Failed if report.valid => format!("FAILED: {failures}"),
        Verdict::Failed => format!("FAILED: {failures}. The run is also invalid: {flaws}"),
        Verdict::Invalid if failures.is_empty() => format!("INVALID: {flaws}"),
        Verdict::Invalid => format!("INVALID: {flaws}. That may explain {failures}"),
    }
}

pub(crate) fn sections(report: &Report) -> Vec<Section> {
    let floods = report.write_floods.iter().map(write_flood);
    let rest = [failover(report), connections(report), cost(report), machines(report)];
    let balancers = report.balancers.iter().map(|it| Section {
        title: "Load balancers",
        rows: vec![
            row("time to save", spread(&it.saved_ms)),
            row("time to work", spread(&it.working_ms)),
        ],
    });
    [changes(report)].into_iter().chain(floods).chain(balancers).chain(rest).collect()
}

fn changes(Report { effect_ms, probed_effect_ms, apply_ms, writes, .. }: &Report) -> Section {
    let mut rows = vec![row("time to effect", weighted(&effect_ms.all))];
    rows.extend(effect_ms.by_kind.iter().map(|(kind, of)| (format!("  {kind}"), weighted(of))));
    if effect_ms.undisturbed.all.count < effect_ms.all.count {
        rows.push(row("  undisturbed", weighted(&effect_ms.undisturbed.all)));
        let met = effect_ms.disturbed.iter().filter(|(_, times)| times.count > 0);
        rows.extend(met.map(|(why, of)| (format!("  {}", why.replace('_', " ")), weighted(of))));
    }
    let left_out = effect_ms.left_out.iter().filter(|(_, count)| **count > 0);
    let left_out: Vec<_> =
        left_out.map(|(why, count)| format!("{count} {}", why.replace('_', " "))).collect();
    let left_out = if left_out.is_empty() { "none".to_owned() } else { left_out.join(", ") };
    let (saved, refused, unknown) = (writes.saved, writes.refused, writes.unknown);
    rows.extend([
        row("  refused", format!("{}, each counted as never", effect_ms.refused)),
        row("  left out", left_out),
        row("by probes alone", spread(&probed_effect_ms.all)),
        row("apply time", spread(apply_ms)),
        row("write time", quantiles(writes.p50_ms, writes.p99_ms, saved)),
        row("writes", format!("{saved} saved, {refused} refused, {unknown} unknown")),
    ]);
    Section { title: "Changes", rows }
}

fn write_flood(flood: &WriteFlood) -> Section {
    let (sent, saved) = (number(flood.sent_per_s), number(flood.saved_per_s));
    let rows = vec![
        row("projects", format!("{}, from {} s", flood.projects, number(flood.at_s))),
        row("per second", format!("{sent} sent, {saved} saved; {} unknown in all", flood.unknown)),
        row("time to save", spread(&flood.saved_ms)),
        row("time to refuse", spread(&flood.refused_ms)),
        row("least-served project", format!("{} of the mean", percent(flood.least_share))),
        row("others' effect", weighted(&flood.effect_ms)),
        row("  before any flood", weighted(&flood.quiet_effect_ms)),
    ];
    Section { title: "Write flood", rows }
}

fn failover(report: &Report) -> Section {
    let FalseAlarms { calm_s, elections, moves } = report.false_alarms;
    let calm = number(calm_s);
    let mut rows = vec![
        row("store elections", report.store_elections.to_string()),
        row("agent reconnections", report.agent_reconnections.to_string()),
        row("false alarms", format!("{elections} elections and {moves} moves in {calm} calm s")),
    ];
    for fault in report.after_faults.iter().filter(|fault| fault.changes > 0) {
        let (slowest, changes) = (millis(fault.slowest_ms), fault.changes);
        let mut text = format!("{}: slowest change {slowest} (of {changes})", fault.label);
        if fault.frozen > 0 {
            let (rest, frozen) = (millis(fault.slowest_unfrozen_ms), fault.frozen);
            let _ = write!(text, "; {rest} without {frozen} that met a frozen API server");
        }
        rows.push(row(&format!("fault at {} s", number(fault.at_s)), text));
    }
    for cut in &report.power_cuts {
        let text = format!("{}: the API answered after {}", cut.label, millis(cut.api_ms));
        rows.push(row(&format!("fault at {} s", number(cut.at_s)), text));
        for (whom, it) in [("  VM to VM", cut.to_vm_ms), ("  VM to the outside", cut.to_outside_ms)]
        {
            let [first, median, last] = [it.first, it.p50, it.last].map(millis);
            let text = format!("first {first}, median {median}, last {last} (of {} VMs)", it.vms);
            rows.push(row(whom, text));
        }
    }
    Section { title: "Failover", rows }
}

fn connections(Report { connections: all, .. }: &Report) -> Section {
    let (passed, judged) =
        all.spot_checks.values().fold((0, 0), |sums, it| (sums.0 + it.passed, sums.1 + it.judged));
    let (offered, completed) = (number(all.offered_per_s), number(all.completed_per_s));
    let rows = vec![
        row("per second", format!("{offered} offered, {completed} completed")),
        row("first try", percent(all.first_try_share)),
        row("  small tenants", percent(all.small_tenants_first_try_share)),
        row("  worst tenant", percent(all.worst_tenant_first_try_share)),
        row("  standing", percent(all.standing_first_try_share)),
        row("  once ACTIVE", percent(all.active_first_try_share)),
        row("spot checks", format!("{passed} of {judged} worked")),
        row("excused", percent(all.excused_share)),
        row("set-up", quantiles(all.setup_p50_ms, all.setup_p99_ms, all.judged)),
        row("longest standing gap", millis(all.standing_gap_max_ms)),
    ];
    Section { title: "Connections", rows }
}

fn cost(Report { cost, .. }: &Report) -> Section {
    let cores = cost.cores_by_role.iter().map(|(role, cores)| format!("{role} {cores:.2}"));
    let (median, most) = (number(cost.agent_pss_mib_p50), number(cost.agent_pss_mib_max));
    let (generator, lag) = (cost.generator_cores, millis(cost.generator_lag_p99_ms));
    let rows = vec![
        row("CPU per connection", format!("{} µs", number(cost.cpu_us_per_connection))),
        row("cores", cores.collect::<Vec<_>>().join(", ")),
        row("agent memory (PSS)", format!("p50 {median} MiB, max {most} MiB")),
        row(
            "agent memory (RSS)",
            format!(
                "p50 {} MiB, max {} MiB",
                number(cost.agent_rss_mib_p50),
                number(cost.agent_rss_mib_max)
            ),
        ),
        row("store watches", cost.store_watches.to_string()),
        row("control bytes", format!("{} per change", number(cost.control_bytes_per_change))),
        row(
            "state messages",
            format!("{} per connection", number(cost.state_messages_per_connection)),
        ),
        row("generator", format!("{generator:.2} cores, lag p99 {lag}")),
        row("probes", format!("{} per second", number(cost.probes_per_s))),
    ];
    Section { title: "Cost", rows }
}

fn machines(Report { machines, underlay, tails, .. }: &Report) -> Section {
    let worst = |of: fn(&Machine) -> f64, show: fn(f64) -> String| {
        let worst = machines.iter().enumerate().max_by(|a, b| of(a.1).total_cmp(&of(b.1)));
        worst
            .map_or("none".to_owned(), |(index, it)| format!("{} on machine {index}", show(of(it))))
    };
    let cores = |cores| format!("{cores:.2} cores");
    let mut rows = vec![
        row("scheduling", scheduling(machines)),
        row(
            "bare round trip",
            format!("{}, {} lost", spread(&underlay.round_trip_ms), underlay.lost),
        ),
        row("  worst p99", worst(|it| it.underlay.round_trip_ms.p99, millis)),
        row("most stolen time", worst(|it| it.stolen_cores, cores)),
        row("  in one second", worst(|it| it.stolen_cores_max, cores)),
        row("worst generator lag", worst(|it| it.generator_lag_p99_ms, millis)),
    ];
    for Tail { of, cases, machine, involved_in } in tails {
        let address = machines.get(*machine).map_or("", |it| &it.address);
        rows.push(row(
            of,
            format!("machine {machine} ({address}) had a part in {involved_in} of {cases}"),
        ));
    }
    Section { title: "Machines", rows }
}

/// Each way in which machines shared their cores.
fn scheduling(machines: &[Machine]) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    for Machine { scheduling, host_cores, cores, .. } in machines {
        let own = format!("hosts on {host_cores} of {cores} cores");
        let way = match scheduling {
            Scheduling::Shared => "shared".to_owned(),
            Scheduling::Split => format!("split, {own}"),
            Scheduling::RealTime => format!("real-time, {own}"),
        };
        *counts.entry(way).or_default() += 1;
    }
    let ways = counts.into_iter().map(|(way, count)| match machines.len() {
        1 => way,
        all => format!("{way} ({count} of {all} machines)"),
    });
    ways.collect::<Vec<_>>().join("; ")
}

fn row(label: &str, value: String) -> (String, String) {
    (label.to_owned(), value)
}

fn spread(&Spread { p50, p99, max, count }: &Spread) -> String {
    match count {
        0 => "none".to_owned(),
        _ => format!("{}, max {} (of {count})", quantiles(p50, p99, count), millis(max)),
    }
}

fn weighted(&WeightedSpread { p50, p99, max, count }: &WeightedSpread) -> String {
    spread(&Spread { p50, p99: p99.unwrap_or(max), max, count })
}

fn quantiles(p50: f64, p99: f64, samples: u64) -> String {
    match samples {
        0 => "none".to_owned(),
        1..MIN_SAMPLES_FOR_P99 => format!("p50 {}", millis(p50)),
        _ => format!("p50 {}, p99 {}", millis(p50), millis(p99)),
    }
}

pub(crate) fn millis(time: f64) -> String {
    if time >= NEVER_MS { "never".to_owned() } else { format!("{} ms", number(time)) }
}

/// Rounded down, so that only a perfect run shows 100%.
pub(crate) fn percent(share: f64) -> String {
    format!("{}%", (share * 1e6).floor() / 1e4)
}

/// Three significant digits, or the whole number with its thousands marked.
pub(crate) fn number(value: f64) -> String {
    if value > 0.0 && value < 100.0 {
        let decimals = (2.0 - value.log10().floor()) as usize;
        return format!("{value:.decimals$}")
            .trim_end_matches('0')
            .trim_end_matches('.')
            .to_owned();
    }
    let mut digits = format!("{value:.0}");
    for at in (1..digits.len().saturating_sub(2)).rev().step_by(3) {
        digits.insert(at, ',');
    }
    digits
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_short_and_never_flatter() {
        let shown = [0.0, 0.001234, 1.5, 10.0, 99.99, 100.0, 4000.0, 1_250_000.0].map(number);
        assert_eq!(shown, ["0", "0.00123", "1.5", "10", "100", "100", "4,000", "1,250,000"]);
        assert_eq!([1.0, 0.999_999_9].map(percent), ["100%", "99.9999%"]);
        assert_eq!(millis(NEVER_MS), "never");
    }

    #[test]
    fn the_last_line_names_what_was_broken() {
        let (verdict, failures) = (Verdict::Failed, vec!["2 leaked".to_owned()]);
        let report = Report { verdict, failures, valid: true, ..Report::default() };
        assert_eq!(render(&report).lines().last(), Some("FAILED: 2 leaked"));
    }
}
