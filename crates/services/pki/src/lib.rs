//! Certificates and mutual TLS between Meshgate's processes.
//!
//! A cluster has two certificate authorities. The store's signs for store members, API servers
//! and relays; the fleet's signs for relays, API servers and agents. A host therefore cannot
//! talk to the store, whatever it does with its key. A relay, which every host can reach, may only read it.
//!
//! A process finds its identity in a *credentials folder*, see [`Credentials`]. Making
//! certificates needs the `authority` feature.

#[cfg(feature = "authority")]
mod authority;
mod credentials;
mod error;
mod identity;
#[cfg(feature = "authority")]
mod keys;
mod renewal;
#[cfg(feature = "authority")]
mod subject;
mod trust;

#[cfg(feature = "authority")]
pub use authority::{Authority, DEFAULT_DAYS, Issued, Secret, check_name};
pub use credentials::{
    CA_FILE, CERT_FILE, Credentials, KEY_FILE, client_config_trusting, provider,
};
pub use error::Error;
pub use identity::{
    CONTROL_NAME, Peer, STORE_READER, STORE_WRITER, control_name, peer, retirements,
};
#[cfg(feature = "authority")]
pub use keys::{PrivateKey, PublicKey};
pub use renewal::EARLIEST_S;
#[cfg(feature = "authority")]
pub use subject::{Certified, Subject};
