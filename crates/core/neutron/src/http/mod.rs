//! The parts of requests and responses, apart from any HTTP library.

mod caller;
mod error;
mod fields;
mod method;
mod query;
mod response;

pub use caller::{Caller, Role};
pub use error::Error;
pub(crate) use fields::{Field, Fields, MAX_TEXT_CHARS, excerpt};
pub use method::Method;
pub(crate) use query::{MARKER_TIME, Query};
pub use response::Response;
pub(crate) use response::to_json;

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;
