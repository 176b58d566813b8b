//! What the datapath's tests and benches, the fuzzer and the simulator have in common.
//!
//! | to | use |
//! |---|---|
//! | build or read a guest's packet | [`Packet`] |
//! | write config as a relay would | [`entries`], [`snapshot`], [`agent_record`] |
//! | give agents keys, and write or read their packets | [`host_keys`], [`gateway_keys`], [`seal`], [`open`] |
//! | have an agent take packets that a test has written | [`introduced`], [`answer`] |
//! | start a real host or gateway, and restart it on the same files | [`HostFiles`], [`GatewayFiles`], [`SessionFile`] |
//! | drive either role | [`Agent`] |
//! | collect what they send | [`Outputs`] |
//! | check the addresses of every frame that they send | [`Doors`] |
//! | show that work does not grow with a tenant | [`assert_work_is_flat`], [`measure`], [`counted`] |
//! | read from a socket that has a timeout | [`Receive`], [`ReadSome`], [`uninterrupted`] |
//! | wait until a process is frozen | [`await_stop`] |
//! | skip a test that needs root or a program | [`has_programs`], [`skip`] |
//! | show a bug that is still open | [`expect_failure`] |
//!
//! The benchmark's oracle and the checks in `tests/` must not use this crate. They are kept
//! independent, so that one mistake cannot blind every check.

#![allow(clippy::unwrap_used, reason = "only tests use it, and a panic is how they fail")]

mod agent;
mod config;
mod doors;
mod files;
mod keys;
mod known_bugs;
mod outputs;
mod packet;
mod processes;
mod reads;
mod sessions;
mod skips;
mod work;

pub use agent::Agent;
pub use config::{agent_record, entries, snapshot};
pub use doors::Doors;
pub use files::{GatewayFiles, HostFiles};
pub use keys::{
    answer, gateway_keys, host_keys, introduced, keyring, open, reseal, seal, sealer, sequence_at,
};
pub use known_bugs::expect_failure;
pub use outputs::{Output, Outputs, Party};
pub use packet::{Kind, Packet, as_ipv6, ethernet_frame, ipv6_for};
pub use processes::{await_stop, children};
pub use reads::{ReadSome, Receive, uninterrupted};
pub use sessions::SessionFile;
pub use skips::{has_programs, skip};
pub use work::{assert_work_grows_by_at_most, assert_work_is_flat, counted, measure};
