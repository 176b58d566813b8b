//! `report.html`: one page, with no scripts and nothing to fetch.

mod axis;
mod plot;
mod words;

use std::collections::BTreeSet;
use std::fmt::Display;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use self::plot::{Plot, Scale};
use crate::markdown;
use crate::report::{MIN_SAMPLES_FOR_P99, Report, Second};
use crate::summary::{self, millis, number, percent};

/// The whole page.
pub fn render(report: &Report) -> String {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Meshgate: " (summary::title(report)) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body { (headline(report)) (figures(report)) (breakdown(report)) (over_time(report)) (machines(report)) (details(report)) }
        }
    }
    .into_string()
}

fn headline(report: &Report) -> Markup {
    let effect = report.effect_ms.all;
    let tiles = [
        match (effect.p99, effect.count) {
            (Some(p99), _) => ("time to effect, p99", millis(p99)),
            (None, 0) => ("time to effect", "none timed".to_owned()),
            (None, _) => ("time to effect, slowest (too few for a p99)", millis(effect.max)),
        },
        ("connections completed per second", number(report.connections.completed_per_s)),
        ("first try", percent(report.connections.first_try_share)),
        ("CPU per connection", format!("{} µs", number(report.cost.cpu_us_per_connection))),
    ];
    html! {
        h1 { "Meshgate: " (summary::title(report)) }
        p { (summary::fleet(report)) }
        p.(report.verdict.name()) { (summary::verdict(report)) }
        @for warning in &report.warnings { p.warning { (warning) } }
        .tiles { @for (label, value) in tiles { .tile { b { (value) } span { (label) } } } }
    }
}

fn figures(report: &Report) -> Markup {
    html! {
        .sections {
            @for part in summary::sections(report) {
                section { h2 { (part.title) } (table(part.rows)) (words::explain(part.title)) }
            }
        }
        h2 { "Violations" }
        p { "Each is a broken promise, and one is enough to fail the run." }
        table {
            @for (kind, count) in &report.violations {
                tr { th { (kind) } td { (count) } td.meaning { (words::violation(kind)) } }
            }
        }
    }
}

fn breakdown(report: &Report) -> Markup {
    html! {
        @if let Some(breakdown) = &report.breakdown {
            h2 { "Where the time goes" }
            pre { (markdown::beside_the_limit(breakdown)) }
            p { a href="time.md" { "time.md" } " has each kind's phases, what the machines did, and why the last were last." }
        }
    }
}

fn over_time(report: &Report) -> Markup {
    let plots = [
        times(report, "Time to effect, ms", |Second { effect_ms: it, .. }| {
            (it.count > 0).then_some((it.p50, it.max))
        }),
        times(report, "Apply time on the last host, ms", |Second { apply_ms: it, .. }| {
            (it.count > 0).then_some((it.p50, it.max))
        }),
        Plot::new(report, "Writes per second", Scale::Linear)
            .line("saved", |second| Some(second.writes.saved as f64))
            .line("refused", |second| Some(second.writes.refused as f64))
            .line("unknown", |second| Some(second.writes.unknown as f64)),
        Plot::new(report, "Write time, ms", Scale::Logarithmic)
            .line("p50", |second| measured(second.writes.p50_ms))
            .line("p99", |Second { writes, .. }| p99(writes.p99_ms, writes.saved)),
        Plot::new(report, "Connections per second", Scale::Linear)
            .line("offered", |second| Some(second.offered as f64))
            .line("completed", |second| Some(second.completed as f64))
            .line("excused", |second| Some(second.excused as f64)),
        Plot::new(report, "Connections that needed a second try, %", Scale::Linear)
            .line("not excused", |s| (s.offered > 0).then_some(100.0 * (1.0 - s.first_try_share))),
        Plot::new(report, "Set-up time, ms", Scale::Logarithmic)
            .line("p50", |second| measured(second.setup_p50_ms))
            .line("p99", |second| p99(second.setup_p99_ms, second.completed)),
        cores(report),
    ];
    html! {
        h2 { "Over time" }
        p { "Seconds after the warm-up (grey). Events are blue, faults red. Point at a second for its values." }
        (plot::timeline(report))
        @for plot in plots { (plot.render()) }
    }
}

/// A second in which nothing was timed reports 0.
fn measured(time_ms: f64) -> Option<f64> {
    (time_ms > 0.0).then_some(time_ms)
}

fn p99(time_ms: f64, samples: u64) -> Option<f64> {
    measured(time_ms).filter(|_| samples >= MIN_SAMPLES_FOR_P99)
}

/// `of` gives a second's median and maximum, if anything was timed in it.
fn times<'a>(
    report: &'a Report,
    title: &'a str,
    of: fn(&Second) -> Option<(f64, f64)>,
) -> Plot<'a> {
    Plot::new(report, title, Scale::Logarithmic)
        .line("p50", |second| Some(of(second)?.0))
        .line("max", |second| Some(of(second)?.1))
}

fn cores(report: &Report) -> Plot<'_> {
    let roles: BTreeSet<_> = report.series.iter().flat_map(|second| second.cores.keys()).collect();
    roles.into_iter().fold(Plot::new(report, "Cores in use", Scale::Linear), |plot, role| {
        plot.line(role, |second| second.cores.get(role).copied())
    })
}

fn machines(Report { machines, clock_error_ms, .. }: &Report) -> Markup {
    let columns = [
        "machine",
        "runs",
        "cores busy",
        "stolen: mean, worst second",
        "bare round trip p99",
        "generator lag p99",
        "set-up p99",
        "first try",
    ];
    html! {
        h2 { "Each machine" }
        p { "Their clocks agree within " (millis(*clock_error_ms)) ". The last three columns are of the connections that a machine's guests opened." }
        table.wide {
            tr { @for column in columns { th { (column) } } }
            @for (index, it) in machines.iter().enumerate() {
                tr {
                    td { (index) ": " (it.address) }
                    td { (it.hosts) " hosts, " (it.gateways) " gateways" @for name in &it.control { ", " (name) } }
                    td { (format!("{:.1} of {} (system {:.1})", it.busy_cores, it.cores, it.system_busy_cores)) }
                    td { (format!("{:.2}, {:.2}", it.stolen_cores, it.stolen_cores_max)) }
                    td { (millis(it.underlay.round_trip_ms.p99)) }
                    @if it.guest_threads == 0 { td colspan="3" { "no guests" } } @else {
                        td { (millis(it.generator_lag_p99_ms)) }
                        td { (millis(it.setup_p99_ms)) }
                        td { (percent(it.first_try_share)) }
                    }
                }
            }
        }
    }
}

fn details(Report { details, connections, .. }: &Report) -> Markup {
    let steps = details.start_steps_s.iter().map(|(step, took)| (step, format!("{took:.2} s")));
    html! {
        h2 { "Details" }
        @for (kind, cases) in &details.violations { (list(kind, cases)) }
        (list("Slowest effects", &details.slowest_effects))
        (list("Slowest applies", &details.slowest_applies))
        (list("Connections that were tried again", &details.retried_connections))
        (list("Writes that were not saved", &details.unsaved_writes))
        (folded("Excused connections", table(&connections.excused)))
        (folded("Drops by reason", table(&details.agent_drops)))
        (folded("The agents' counters", table(&details.agent_counters)))
        (folded("The generator's counters", table(&details.generator)))
        (folded("Starting and loading", table(steps)))
    }
}

fn list(title: &str, items: &[String]) -> Markup {
    html! { @if !items.is_empty() { (folded(title, html! { ul { @for item in items { li { (item) } } } })) } }
}

fn folded(title: &str, content: Markup) -> Markup {
    html! { details { summary { (title) } (content) } }
}

fn table(rows: impl IntoIterator<Item = (impl Display, impl Display)>) -> Markup {
    html! { table { @for (label, value) in rows { tr { th { (label) } td { (value) } } } } }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::{Event, NEVER_MS, WeightedSpread};

    #[test]
    fn odd_reports_make_a_sound_page() {
        let never = WeightedSpread { p50: 3.0, p99: None, max: NEVER_MS, count: 2 };
        let odd = Report {
            duration_s: 2.0,
            series: vec![Second { effect_ms: never, ..Second::default() }, Second::default()],
            events: vec![Event { label: "<script>".to_owned(), ..Event::default() }],
            ..Report::default()
        };
        for page in [render(&Report::default()), render(&odd)] {
            assert!(["NaN", "inf", "<script", "http"].iter().all(|bad| !page.contains(bad)));
        }
        assert!(render(&odd).contains("max: never"));
    }
}
