//! Logs, metrics and health checks for the control plane's roles.

mod endpoint;
mod logging;

pub use endpoint::{Health, MetricsArgs, Seconds, register_certificate, registry};
pub use logging::{LogFormat, init_logging};
pub use prometheus_client;
