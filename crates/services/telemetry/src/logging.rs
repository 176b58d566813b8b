//! Structured logs on standard error, which nothing waits for.

use std::io::{IsTerminal, Write};

use meshgate_sys::log;
use tracing_subscriber::EnvFilter;

/// How log lines look.
#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
pub enum LogFormat {
    /// A line with `key=value` fields.
    #[default]
    Text,
    /// A JSON object on each line.
    Json,
}

/// Starts logging at the level in `RUST_LOG`, or `info`. A second call does nothing.
pub fn init_logging(format: LogFormat) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("info"));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| log::Lines);
    let _ = match format {
        LogFormat::Text => logs.with_ansi(std::io::stderr().is_terminal()).try_init(),
        LogFormat::Json => logs.json().flatten_event(true).try_init(),
    };
}

/// Ends the log with these lines, and gives it a moment to be written. Call it before the process exits.
pub fn end_logging(last_lines: &str) {
    _ = log::Lines.write_all(last_lines.as_bytes());
    log::flush();
}
