//! Plots over the time of a run, as inline SVG.

use std::fmt::Write;

use maud::{Markup, html};

use super::axis::Axis;
use crate::report::{Event, NEVER_MS, Report, Second};
use crate::summary::number;

const WIDTH: f64 = 1080.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 12.0;
const TOP: f64 = 8.0;
const BOTTOM: f64 = 170.0;
const TICK_LABELS: f64 = 22.0;
const EVENT_ROW: f64 = 18.0;
/// A small circle round the pen, which then returns to its centre.
const DOT: &str = "m-1 0a1 1 0 1 0 2 0a1 1 0 1 0-2 0m1 0";
/// Okabe and Ito's palette, which colour-blind readers can tell apart.
const COLOURS: [&str; 6] = ["#0072b2", "#e69f00", "#cc79a7", "#009e73", "#d55e00", "#56b4e9"];

/// How the vertical axis runs.
#[derive(Clone, Copy)]
pub(super) enum Scale {
    Linear,
    Logarithmic,
}

/// One plot, with a value of each line for each second that has one.
pub(super) struct Plot<'a> {
    report: &'a Report,
    title: &'a str,
    scale: Scale,
    lines: Vec<(&'a str, Vec<Option<f64>>)>,
}

impl<'a> Plot<'a> {
    pub fn new(report: &'a Report, title: &'a str, scale: Scale) -> Self {
        Self { report, title, scale, lines: Vec::new() }
    }

    pub fn line(mut self, name: &'a str, value: impl Fn(&Second) -> Option<f64>) -> Self {
        self.lines.push((name, self.report.series.iter().map(value).collect()));
        self
    }

    pub fn render(&self) -> Markup {
        let (time, values) = (TimeAxis::of(self.report), self.value_axis());
        let y = |value| round(BOTTOM - values.share(value) * (BOTTOM - TOP));
        html! {
            figure {
                figcaption {
                    b { (self.title) }
                    @for ((name, _), colour) in self.coloured_lines() {
                        span.key { i style={ "background:" (colour) } {} (name) }
                    }
                }
                svg viewBox={ "0 0 " (WIDTH) " " (BOTTOM + TICK_LABELS) } role="img" aria-label=(self.title) {
                    (time.backdrop(self.report))
                    @for &tick in &values.ticks {
                        line.grid x1=(LEFT) x2=(RIGHT) y1=(y(tick)) y2=(y(tick)) {}
                        text x=(LEFT - 8.0) y=(y(tick) + 4.0) text-anchor="end" { (number(tick)) }
                    }
                    @for ((_, line), colour) in self.coloured_lines() {
                        path d=(self.path(line, &time, y)) stroke=(colour) {}
                    }
                    @for (nth, second) in self.report.series.iter().enumerate() {
                        (time.band("hover", second.at_s, 1.0, &self.tooltip(nth, second)))
                    }
                }
            }
        }
    }

    fn coloured_lines(&self) -> impl Iterator<Item = (&(&'a str, Vec<Option<f64>>), &'static str)> {
        self.lines.iter().zip(COLOURS.into_iter().cycle())
    }

    fn value_axis(&self) -> Axis {
        let values = self.lines.iter().flat_map(|(_, line)| line).flatten().copied();
        let values = values.filter(|&value| value > 0.0 && value < NEVER_MS);
        let most = values.clone().fold(0.0, f64::max);
        match self.scale {
            Scale::Linear => Axis::from_zero(most),
            Scale::Logarithmic => Axis::logarithmic(values.fold(f64::INFINITY, f64::min), most),
        }
    }

    /// A second without a value breaks the line; a value between two such seconds is a dot.
    fn path(&self, line: &[Option<f64>], time: &TimeAxis, y: impl Fn(f64) -> f64) -> String {
        let (mut path, mut joined) = (String::new(), false);
        for (second, value) in self.report.series.iter().zip(line) {
            if let Some(value) = value {
                let (x, y) = (time.x(second.at_s + 0.5), y(*value));
                let _ =
                    if joined { write!(path, "L{x} {y}") } else { write!(path, "M{x} {y}{DOT}") };
            }
            joined = value.is_some();
        }
        path
    }

    fn tooltip(&self, nth: usize, second: &Second) -> String {
        let show = |value| if value < NEVER_MS { number(value) } else { "never".to_owned() };
        let values = self.lines.iter().filter_map(|(name, line)| Some((name, line[nth]?)));
        values.fold(format!("{} s", second.at_s), |text, (name, value)| {
            format!("{text}\n{name}: {}", show(value))
        })
    }
}

/// The events as labelled bars, on the same time axis as the plots.
pub(super) fn timeline(report: &Report) -> Markup {
    let time = TimeAxis::of(report);
    html! {
        svg viewBox={ "0 0 " (WIDTH) " " (report.events.len() as f64 * EVENT_ROW) } {
            @for (nth, event) in report.events.iter().enumerate() {
                @let (x, y) = (time.x(event.at_s), nth as f64 * EVENT_ROW);
                @let (label_x, anchor) = if x < WIDTH * 0.7 { (x + 6.0, "start") } else { (x - 6.0, "end") };
                rect.bar.(class_of(event)) x=(x) y=(y + 1.0) width=(time.width(event.at_s, event.for_s))
                    height=(EVENT_ROW - 2.0) {}
                text.label x=(label_x) y=(y + 13.0) text-anchor=(anchor) { (event.label) }
            }
        }
    }
}

struct TimeAxis(Axis);

impl TimeAxis {
    fn of(report: &Report) -> Self {
        Self(Axis::between(-report.warmup_s, report.duration_s))
    }

    fn x(&self, at_s: f64) -> f64 {
        round(LEFT + self.0.share(at_s) * (RIGHT - LEFT))
    }

    fn width(&self, at_s: f64, for_s: f64) -> f64 {
        round(self.x(at_s + for_s) - self.x(at_s)).max(2.0)
    }

    fn backdrop(&self, report: &Report) -> Markup {
        html! {
            (self.band("warmup", -report.warmup_s, report.warmup_s, "warm-up"))
            @for event in &report.events {
                (self.band(class_of(event), event.at_s, event.for_s, &event.label))
            }
            @for &tick in &self.0.ticks {
                text x=(self.x(tick)) y=(BOTTOM + 17.0) text-anchor="middle" { (tick) }
            }
        }
    }

    fn band(&self, class: &str, at_s: f64, for_s: f64, tooltip: &str) -> Markup {
        html! {
            rect.(class) x=(self.x(at_s)) y=(TOP) width=(self.width(at_s, for_s)) height=(BOTTOM - TOP) {
                title { (tooltip) }
            }
        }
    }
}

fn class_of(event: &Event) -> &'static str {
    if event.is_fault { "fault" } else { "event" }
}

fn round(coordinate: f64) -> f64 {
    (coordinate * 10.0).round() / 10.0
}
