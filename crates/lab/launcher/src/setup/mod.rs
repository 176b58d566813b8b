//! What a process needs before it starts: files, a command line, and records in the store.

mod credentials;
mod launch;
mod options;
pub(crate) mod records;
mod users;

pub(crate) use credentials::{renew_credentials, write_credentials};
pub(crate) use launch::Folders;
pub use launch::Launch;
pub use options::{Binaries, Options};
pub use records::{PUBLIC_NETWORK, PUBLIC_POOL};
pub use users::User;
pub(crate) use users::members_token;
