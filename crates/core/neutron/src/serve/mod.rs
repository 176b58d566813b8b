//! The endpoints: what is the same for every kind of resource.

mod crossing;
mod extensions;
mod filter;
mod imported;
mod list;
mod listing;
mod order;
mod page;
mod quotas;
mod read;
mod request;
mod route;
mod select;
mod tags;
mod write;

pub(crate) use filter::parse_time;
pub(crate) use quotas::{require_room_for_port, require_size};
pub use read::{is_costly, is_long, read};
pub use request::{Request, Target};
pub use route::is_octavias_path;
