//! Whether a run passed, failed, or cannot be believed.

use crate::report::{Report, Verdict};

/// A guest that is not scheduled stops answering, which looks like these. No other violation can
/// be the generator's doing, so any other fails even an invalid run.
const CAUSED_BY_SILENCE: [&str; 6] = [
    "broken_connections",
    "wrongly_dropped",
    "applied_late",
    "never_active",
    "logs_contradicted",
    "wrong_tables",
];
/// The longest single stall may be this many times the limit on the generator's p99 lag.
const STALL_FACTOR: f64 = 10.0;

/// The figures that say whether the benchmark itself worked well enough to be believed.
#[derive(Clone, Debug, Default)]
pub(super) struct RunQuality {
    pub lag_p99_ms: f64,
    pub lag_max_ms: f64,
    pub frames_lost: u64,
    pub connections_offered: u64,
    /// Unexcused connections, and exchanges on standing ones.
    pub connections_judged: u64,
    /// Saved changes that had probers.
    pub changes_probed: u64,
    pub changes_timed: u64,
    /// The workload has no traffic and no changes, so there is nothing to check.
    pub is_idle: bool,
    /// A way in which an agent got round a fault.
    pub escape: Option<String>,
}

/// Fills in the report's verdict, and the reasons for it. `missed` are the limits that it missed.
pub(super) fn decide(report: &mut Report, run_quality: &RunQuality, missed: Vec<String>) {
    report.invalid_because = flaws(report, run_quality);
    report.valid = report.invalid_because.is_empty();
    let broken = || report.violations.iter().filter(|(_, count)| **count > 0);
    let is_certain = broken().any(|(kind, _)| !CAUSED_BY_SILENCE.contains(&kind.as_str()));
    let mut failures: Vec<_> = broken().map(|(kind, count)| format!("{count} {kind}")).collect();
    failures.extend(missed);
    report.verdict = match (report.valid, failures.is_empty()) {
        (true, true) => Verdict::Passed,
        (false, _) if !is_certain => Verdict::Invalid,
        _ => Verdict::Failed,
    };
    report.failures = failures;
}

fn flaws(report: &Report, run_quality: &RunQuality) -> Vec<String> {
    let &RunQuality { lag_p99_ms, lag_max_ms, frames_lost, .. } = run_quality;
    let (most_lag, mut flaws) = (report.limits.generator_lag_ms, Vec::new());
    if lag_p99_ms > most_lag || lag_max_ms > most_lag * STALL_FACTOR {
        flaws.push(format!(
            "the generator ran late, by {lag_p99_ms:.0} ms at p99 and {lag_max_ms:.0} ms at most; \
             lower the load, or give it more cores"
        ));
    }
    if frames_lost > 0 {
        flaws.push(format!(
            "the generator's own sockets lost {frames_lost} frames; give it more --threads"
        ));
    }
    if let Some(escape) = &run_quality.escape {
        flaws.push(format!(
            "a fault did not hold: {escape}; make the agent's lab/faults.rs cover that way too"
        ));
    }
    let unchecked = match (run_quality.connections_judged, run_quality.changes_timed) {
        (0, 0) if run_quality.is_idle => None,
        (0, 0) => Some("no connection was judged and no change was timed"),
        (0, _) if run_quality.connections_offered > 0 => Some("no connection was judged"),
        (_, 0) if run_quality.changes_probed > 0 => Some("no change was timed"),
        _ => None,
    };
    flaws.extend(unchecked.map(str::to_owned));
    flaws
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};

    #[test]
    fn a_flaw_of_the_benchmark_hides_no_leak_and_makes_no_accusation() {
        let sound = RunQuality { connections_judged: 1, changes_timed: 1, ..RunQuality::default() };
        let lagging = RunQuality { lag_p99_ms: 101.0, ..sound.clone() };
        for (run_quality, violation, first_try, verdict, valid) in [
            (sound.clone(), None, 0.99, Passed, true),
            (sound.clone(), None, 0.989, Failed, true),
            (sound.clone(), Some("wrongly_dropped"), 1.0, Failed, true),
            (lagging.clone(), None, 1.0, Invalid, false),
            (lagging.clone(), Some("wrongly_dropped"), 0.5, Invalid, false),
            (lagging.clone(), Some("leaked"), 1.0, Failed, false),
            (RunQuality { lag_max_ms: 1001.0, ..sound.clone() }, None, 1.0, Invalid, false),
            (RunQuality { frames_lost: 1, ..sound.clone() }, None, 1.0, Invalid, false),
            (RunQuality::default(), None, 1.0, Invalid, false),
            (RunQuality { is_idle: true, ..RunQuality::default() }, None, 1.0, Passed, true),
            (RunQuality { changes_timed: 0, ..sound.clone() }, None, 1.0, Passed, true),
            (
                RunQuality { changes_timed: 0, changes_probed: 9, ..sound.clone() },
                None,
                1.0,
                Invalid,
                false,
            ),
        ] {
            let mut report = Report::default();
            report.violations.extend(violation.map(|kind| (kind.to_owned(), 1)));
            let missed = (first_try < 0.99).then(|| "first try".to_owned());
            decide(&mut report, &run_quality, Vec::from_iter(missed));
            assert_eq!((report.verdict, report.valid), (verdict, valid), "{run_quality:?}");
            assert_eq!(report.failures.is_empty(), violation.is_none() && first_try >= 0.99);
        }
    }
}
