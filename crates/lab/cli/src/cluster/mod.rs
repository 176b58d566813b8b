//! `up` and `down`: a whole cluster on this machine, kept in one folder.

mod down;
mod lock;
mod manifest;
mod proxies;
mod settings;
mod up;

pub use down::{DownArgs, down};
pub use manifest::Manifest;
pub use up::{UpArgs, up};
