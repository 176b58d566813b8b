//! The operator's tools. All of them go through the API, so they work from anywhere.

pub mod capture;
mod connection;
pub mod enrol;
pub mod evacuate;
pub mod flows;
pub mod lookup;
mod output;
pub mod retire;
pub mod status;
pub mod trace;
pub mod wait;

pub use connection::Connection;
