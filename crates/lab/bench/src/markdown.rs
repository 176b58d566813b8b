//! `time.md`: where the time goes, as tables that read well both as text and as Markdown.

use std::fmt::Write;

use comfy_table::{CellAlignment, Table, presets::ASCII_MARKDOWN};

use crate::{
    report::{Breakdown, ChangeGroup, NEVER_MS, Phase, Report, WeightedSpread},
    summary::{self, number},
};

/// How many of the machines behind something are named.
const NAMED: usize = 4;

/// The whole page.
pub fn render(report: &Report, breakdown: &Breakdown) -> String {
    let (title, fleet) = (summary::title(report), summary::fleet(report));
    let mut page =
        format!("# Where the time goes: {title}\n\n{fleet}\n\n{}\n", summary::verdict(report));
    for (heading, text) in [
        ("Beside the limit", beside_the_limit(breakdown)),
        ("Phases", breakdown.groups.iter().filter_map(phases).collect::<Vec<_>>().join("\n\n")),
        ("Single requests", times("in ms", &breakdown.requests)),
        ("What measuring adds", times("at most, in ms", &breakdown.measuring)),
        ("What the machines did", cores(breakdown)),
        ("Why the last were last", slowest(breakdown)),
        ("Violations and bare packets", violations(report, breakdown)),
        ("Each machine, the worst first", machines(report, breakdown)),
    ] {
        if !text.is_empty() {
            let _ = write!(page, "\n## {heading}\n\n{text}\n");
        }
    }
    page
}

/// The first table, with its notes.
pub(crate) fn beside_the_limit(Breakdown { groups, hardware, .. }: &Breakdown) -> String {
    let row = |group: &ChangeGroup| {
        let over = |time: f64, limit: f64| match time < NEVER_MS && limit > 0.0 {
            true => format!("{:.1}", time / limit),
            false => "-".to_owned(),
        };
        let (time, limit) = (&group.time, &group.limit);
        vec![
            group.name.clone(),
            number(time.count as f64),
            pair(time),
            pair(&group.unpaused),
            pair(limit),
            format!("{}; {}", over(time.p50, limit.p50), over(high(time), high(limit))),
            format!("{} from {} s", ms(group.worst_p99_ms), group.worst_at_s),
            pair(&group.largest_tenant),
            pair(&group.small_tenants),
            pair(&group.live_hosts_only),
        ]
    };
    let head = "p50; p99 in ms|timed|time to effect|without pauses|the limit|ratio|worst 10 s: p99|largest tenant|small tenants|live hosts only";
    let [control, trip, sync, link, wake_up] = [
        hardware.control_round_trip_ms,
        hardware.round_trip_ms,
        hardware.sync_ms,
        hardware.link_us,
        hardware.wake_up_us,
    ]
    .map(number);
    let notes = format!(
        "\n\nA * marks the slowest of fewer than 100, in place of a p99.\n\
         The limit is counted for each change from this run's bare round trips (typically {trip} ms, and {control} within the control plane),\n\
         a sync of the store's disk ({sync} ms), a packet on a relay's link ({link} µs) and a host's wake-up ({wake_up} µs)."
    );
    if groups.is_empty() { String::new() } else { table(head, groups.iter().map(row)) + &notes }
}

fn phases(group: &ChangeGroup) -> Option<String> {
    let ends = [("**in effect**", group.time), ("the limit", group.limit)];
    let ends = ends.map(|(name, time)| Phase { name: name.to_owned(), time });
    let steps = times(
        &format!("{}: ms since it was due", group.name),
        &[&group.phases, &ends[..]].concat(),
    );
    let total: f64 = group.spent_ms.iter().map(|it| it.1).sum();
    let row = |(name, time): &(String, f64)| vec![name.clone(), ms(*time), percent(time / total)];
    let spent = table("the fastest 90% spent|mean, ms|%", group.spent_ms.iter().map(row));
    let last: Vec<_> =
        group.ended_by.iter().map(|(what, count)| format!("{what} in {count}")).collect();
    let has_phases = !group.phases.is_empty();
    has_phases.then(|| format!("{steps}\n\n{spent}\n\nWhat came last: {}.", last.join(", ")))
}

fn times(title: &str, phases: &[Phase]) -> String {
    let row = |Phase { name, time }: &Phase| {
        vec![name.clone(), ms(time.p50), p99(time), number(time.count as f64)]
    };
    table(&format!("{title}|p50|p99|of"), phases.iter().map(row))
}

fn cores(Breakdown { cores, programs, .. }: &Breakdown) -> String {
    let cores = cores.iter().map(|it| {
        let shares =
            [it.computing, it.sending, it.benchmark, it.other, it.stolen, it.disk, it.idle];
        [format!("{} with {}", it.machines, it.role)]
            .into_iter()
            .chain(shares.map(percent))
            .collect()
    });
    let programs = programs.iter().map(|it| {
        let [cores, runs, waits] = [it.cores, it.runs_us, it.waits_us].map(number);
        vec![it.role.clone(), cores, percent(it.kernel_share), runs, waits]
    });
    format!(
        "{}\n\n{}",
        table(
            "% of the cores' time|Meshgate computes|it sends (in the kernel)|the benchmark|other programs|stolen|disk|idle",
            cores
        ),
        table("program|cores|% in the kernel|a wake-up runs, µs|and waits for a core", programs),
    )
}

fn slowest(breakdown: &Breakdown) -> String {
    let rows = breakdown.slowest.iter().map(|it| {
        let what = format!("{}, ended by {}: {}", it.kind, it.ended_by, it.cause);
        vec![what, it.count.to_string(), named(&it.machines)]
    });
    table("the slowest 1%|changes|on machine (changes)", rows)
}

fn violations(report: &Report, breakdown: &Breakdown) -> String {
    let rows = breakdown.violations.iter().map(|it| {
        let all = report.violations.get(&it.kind).copied().unwrap_or_default();
        let counts = [
            all,
            it.located,
            it.failed_at_an_end,
            it.failed_on_the_way,
            it.bare_packets_passed,
            it.cores_were_full,
        ];
        let bare = format!("{}; {}", ms(it.bare_ms.p50), ms(it.bare_ms.max));
        let counts = counts.map(|count| number(count as f64));
        [it.kind.clone()].into_iter().chain(counts).chain([bare, named(&it.machines)]).collect()
    });
    let head = "violation|all|located|bare packets failed at an end|only on the way|**they passed**|of those, cores were full|at an end they took, ms: p50; max|on machine (violations)";
    let mut text = table(head, rows);
    for (it, case) in
        breakdown.violations.iter().flat_map(|it| it.unexplained.iter().map(move |case| (it, case)))
    {
        let gap = if text.ends_with('|') { "\n" } else { "" };
        let _ = write!(text, "{gap}\n- `{}` while bare packets passed, {case}", it.kind);
    }
    text
}

fn machines(report: &Report, breakdown: &Breakdown) -> String {
    let mut machines: Vec<_> =
        (0..).zip(&report.machines).zip(&breakdown.own_round_trips).collect();
    machines.sort_by(|a, b| b.1.p99.total_cmp(&a.1.p99));
    let rows = machines.into_iter().map(|((index, it), trips)| {
        let failed = breakdown.failed_pings[index];
        let agents = [(it.hosts, "hosts"), (it.gateways, "gateways")].into_iter();
        let agents = agents.filter(|it| it.0 > 0).map(|(count, role)| format!("{count} {role}"));
        let runs: Vec<_> = it.control.iter().cloned().chain(agents).collect();
        let switch = it
            .switch
            .map(|it| [it.packets_per_s, it.bundles_per_s, it.mean_wait_ms].map(number).join("; "));
        let mut row = vec![
            format!("{index} ({}): {}", it.address, runs.join(", ")),
            [trips.p50, trips.p99, trips.max].map(ms).join("; "),
            it.underlay.lost.to_string(),
            format!("{}; {}", failed.going_out, failed.coming_in),
            format!("{} of {}", failed.peers, failed.all_peers),
            ms(breakdown.clock_errors_ms[index]),
            format!("{:.2}; {:.2}", it.stolen_cores, it.stolen_cores_max),
            format!("{:.1}", it.system_busy_cores),
            format!("{:.2}", it.dealt_share),
            ms(it.generator_lag_p99_ms),
            summary::percent(it.first_try_share),
        ];
        row.extend(switch);
        row
    });
    let head = "machine|its own bare round trip, ms: p50; p99; max|lost|over 200 ms: going out; coming in|with peers|clock error, ms|stolen cores: mean; worst second|busy cores|dealt share|guests' lag: p99|first try";
    let has_switch = report.machines.iter().any(|it| it.switch.is_some());
    let more = if has_switch { "|its switch: packets a second; bundles; wait, ms" } else { "" };
    table(&format!("{head}{more}"), rows)
}

/// Empty if there are no rows. The head's cells are parted by `|`.
fn table(head: &str, rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_preset(ASCII_MARKDOWN).set_header(head.split('|')).add_rows(rows);
    table.column_iter_mut().skip(1).for_each(|it| it.set_cell_alignment(CellAlignment::Right));
    if table.is_empty() { String::new() } else { table.to_string() }
}

fn named(machines: &[(usize, u64)]) -> String {
    let named = machines.iter().take(NAMED).map(|(machine, count)| format!("{machine} ({count})"));
    let more = (machines.len() > NAMED).then(|| format!("{} more", machines.len() - NAMED));
    named.chain(more).collect::<Vec<_>>().join(", ")
}

fn high(times: &WeightedSpread) -> f64 {
    times.p99.unwrap_or(times.max)
}

fn p99(times: &WeightedSpread) -> String {
    ms(high(times)) + if times.p99.is_none() { "*" } else { "" }
}

fn pair(times: &WeightedSpread) -> String {
    if times.count == 0 { "-".to_owned() } else { format!("{}; {}", ms(times.p50), p99(times)) }
}

fn ms(time: f64) -> String {
    match time {
        NEVER_MS.. => "never".to_owned(),
        ..10.0 => format!("{time:.1}"),
        _ => number(time.round()),
    }
}

fn percent(share: f64) -> String {
    format!("{:.1}", share * 100.0)
}
