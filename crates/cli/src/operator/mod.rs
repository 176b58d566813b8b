//! The operator's tools. All of them go through the API, so they work from anywhere.

mod connection;
pub mod enrol;

use connection::Connection;
