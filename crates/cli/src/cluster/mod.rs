//! `up` and `down`: a whole cluster on this machine, kept in one folder.

mod down;
mod lock;
mod manifest;
mod settings;
mod up;

pub use down::{DownArgs, down};
pub use manifest::Manifest;
pub use up::{UpArgs, up};

/// The file in a cluster's folder that its certificates and passwords derive from.
pub const SECRET_FILE: &str = "secret";
