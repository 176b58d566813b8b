//! The issuer signs certificates for machines that join a cloud, and renews them.
//!
//! It is the only process that holds the cloud's secret. Nothing that runs depends on it: a certificate
//! lasts a year, and is renewed every day. See journal/joining.md.
//!
//! ```text
//! token     what a join token says        settings  meshgate.env, and the roles that it gives
//! protocol  one request and its answer    server    the listener
//! issuer    who gets which certificate
//! ```

mod issuer;
mod protocol;
mod server;
mod settings;
mod token;

pub use issuer::{API_SERVER_FILES, Issuer, certify_machine};
pub use protocol::{Failure, JoinRequest, Joined, PORT, join, renew};
pub use server::serve;
pub use settings::{ControlMachine, OwnAddress, Role, SETTINGS_FILE, Settings, words};
pub use token::{Grant, Kind, Token};
