//! The idle timeouts that `docs/internals/datapath.md` promises, in microseconds.
//!
//! They are written out here and not imported, so that a wrong value in the datapath cannot excuse
//! itself. A test in `meshgate-bench` fails when the two differ.

use crate::call::SECOND;

/// UDP that has been answered and is more than a single exchange.
pub const UDP_STREAM: i64 = 180 * SECOND;
/// UDP that has not been answered, or a single exchange with a DNS server.
pub const UDP_SHORT: i64 = 30 * SECOND;
/// A TCP handshake or close that is not finished.
pub const TCP_TRANSITORY: i64 = 30 * SECOND;
/// A TCP connection whose last ACK has passed.
pub const TCP_CLOSED: i64 = 3 * SECOND / 2;
/// The same for a repeated FIN, unless its NAT port is needed.
pub const TCP_LAST_ACK: i64 = 15 * SECOND;
