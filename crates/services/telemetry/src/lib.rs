//! Logs, metrics and health checks for the control plane's roles.

mod endpoint;
mod lobby;
mod logging;
pub mod ports;

pub use endpoint::{Health, MetricsArgs, Seconds, register_certificate, registry};
pub use lobby::{MAX_STRANGERS, accept_strangers};
pub use logging::{LogFormat, end_logging, init_logging};
pub use prometheus_client;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

/// For one step of a change, in seconds: from 125 µs to 8 s.
pub fn phase_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_125, 2.0, 17))
}

/// Like `println!`, for a command's word on what it has done. A failure to write that does not undo it,
/// so it must not end the command or change its exit code.
#[macro_export]
macro_rules! tell {
    ($($text:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stdout(), $($text)*);
    }};
}
