//! The TCP port on which `meshgate run` has each role serve `/metrics` and `/healthz`.
#![allow(missing_docs, reason = "each is named after its role")]

pub const STORE: u16 = 9701;
pub const RELAY: u16 = 9702;
pub const API: u16 = 9703;
pub const HOST: u16 = 9704;
pub const GATEWAY: u16 = 9705;
pub const PROXY: u16 = 9706;
pub const WEB: u16 = 9707;
