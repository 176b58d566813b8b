//! Feeds arbitrary bytes to every parser, and to the datapath behind them.
//!
//! [`run`] panics only if it has found a bug. `cargo test` gives it the kept crashes and a fixed
//! set of mutated [`seeds`]; `explore.sh` gives it whatever raises coverage.

mod config;
mod ipv6;
mod parsers;
mod proxy;
mod seeds;
mod world;

pub use seeds::seeds;

/// The first byte of an input. Add to the end, so that kept crashes keep their meaning.
#[derive(Clone, Copy)]
enum Target {
    Packet,
    Offload,
    Datagram,
    Stream,
    Stored,
    Admin,
    World,
    Query,
    ProxyFrame,
}

const TARGETS: [fn(&[u8]); 9] = [
    parsers::packet,
    parsers::offload,
    parsers::datagram,
    parsers::stream,
    parsers::stored,
    parsers::admin,
    world::play,
    proxy::query,
    proxy::frame,
];

/// Gives an input to the target that its first byte names.
pub fn run(input: &[u8]) {
    if let Some((&first, rest)) = input.split_first()
        && let Some(target) = TARGETS.get(usize::from(first))
    {
        target(rest);
    }
}
