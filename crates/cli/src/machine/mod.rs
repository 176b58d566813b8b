//! The commands that set up the machine that they run on.

mod folder;
pub mod found;
pub mod issuer;
pub mod join;
pub mod renew;
pub mod run;
mod services;
pub mod token;

/// Where `meshgate run` looks for a machine's settings and credentials.
pub const CONFIG_DIR: &str = "/etc/meshgate";
