//! The commands that set up the machine that they run on.

mod folder;
pub mod found;
pub mod issuer;
pub mod join;
pub mod renew;
mod services;
pub mod token;

/// Where the units look for a machine's settings and credentials.
pub const CONFIG_DIR: &str = "/etc/meshgate";
