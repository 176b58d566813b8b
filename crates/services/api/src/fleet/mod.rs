//! The server's ties to the rest of the cloud, the store apart.

mod link;
mod nova;

pub use link::Links;
pub use nova::Nova;
