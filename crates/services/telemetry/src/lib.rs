//! Logs, metrics and health checks for the control plane's roles.

mod endpoint;
mod lobby;
mod logging;

pub use endpoint::{Health, MetricsArgs, Seconds, register_certificate, registry};
pub use lobby::{MAX_STRANGERS, accept_strangers};
pub use logging::{LogFormat, init_logging};
pub use prometheus_client;
