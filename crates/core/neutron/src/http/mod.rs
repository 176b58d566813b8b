//! Requests and responses, apart from any HTTP library.

mod error;
mod request;
mod response;

pub use error::Error;
pub use request::{Caller, Request, Role, Target};
pub use response::Response;
