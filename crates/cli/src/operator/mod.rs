//! The operator's tools. Those that need a cluster go through the API, so they work from anywhere.

pub mod capture;
mod connection;
pub mod drain;
pub mod enrol;
pub mod evacuate;
pub mod fleet;
pub mod flows;
pub mod hash_password;
pub mod init;
pub mod lookup;
pub(crate) mod output;
pub mod proxies;
pub mod retire;
pub mod rollback;
pub(crate) mod servers;
pub mod status;
pub mod trace;
pub mod usage;
pub mod wait;
pub mod whois;
pub mod zone;

use std::time::Duration;

use anyhow::Result;
pub use connection::Connection;
pub(crate) use connection::SYSTEM_AUTHORITIES;

/// The value of a flag such as `--timeout 0.5`.
pub fn parse_seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f32(text.parse()?)?)
}
