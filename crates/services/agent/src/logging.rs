//! Log lines on standard error, which no packet and no change waits for.

use meshgate_sys::log::Lines;

use crate::{Args, args::LogFormat};

pub fn start(args: &Args) {
    let logs = tracing_subscriber::fmt().with_max_level(args.log_level).with_ansi(false);
    let logs = logs.with_target(false).with_writer(|| Lines);
    // It fails only if a program that embeds the agent has set up its own logging.
    let _ = match args.log_format {
        LogFormat::Text => logs.try_init(),
        LogFormat::Json => logs.json().flatten_event(true).try_init(),
    };
}
