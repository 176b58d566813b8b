//! How long a flow may stay idle. Each may run up to a sixteenth longer.

use crate::time::Millis;

/// UDP that has been answered, and any other protocol but TCP and ICMP. RFC 4787 asks for at least
/// two minutes.
pub const UDP_STREAM: Millis = Millis(180_000);

/// UDP that has never been answered, or a single exchange with one of [`SHORT_UDP_PORTS`].
pub const UDP_SHORT: Millis = Millis(30_000);

/// DNS and NTP, whose clients use a socket for one question. RFC 4787 (REQ-5a) allows a shorter
/// timer for such ports. A flow that still carries packets 2 s after its answer is a stream.
pub const SHORT_UDP_PORTS: [u16; 2] = [53, 123];

/// For so long a VM's answer to such a question keeps its room and its port in any shortage. Any other single exchange
/// does so for [`UDP_SHORT`] at a load balancer's member, which is all that Linux gives it.
pub const UDP_QUERY: Millis = Millis(2_000);

/// RFC 5508.
pub const ICMP: Millis = Millis(60_000);

/// RFC 5382: two hours and four minutes, so that a default keepalive is in time. No shortage ends a connection sooner.
pub const TCP_ESTABLISHED: Millis = Millis(7_440_000);

/// While nothing needs its room it lives for five days, as in Linux. A load balancer's does not, since it holds a place under
/// its listener's limit.
pub const TCP_WITH_ROOM: Millis = Millis(432_000_000);

/// One side has sent its FIN, and the other may go on.
pub const TCP_HALF_CLOSED: Millis = Millis(1_200_000);

/// A handshake or a close that is not finished, or a connection that config has cut.
pub const TCP_TRANSITORY: Millis = Millis(30_000);

/// Long enough to see a last FIN repeated, and short enough to free a NAT port within 2 s.
pub const TCP_CLOSED: Millis = Millis(1_500);

/// For this long a closed connection comes back if either side repeats its FIN, unless its slot or its
/// NAT port has been needed. Linux repeats a FIN six times in 12.6 s.
pub const TCP_LAST_ACK: Millis = Millis(15_000);

/// [`TCP_CLOSED`] is this after a close without loss, if the VM has no free NAT port and gets no more from the store.
pub const TCP_CLOSED_SHORTEST: Millis = Millis(250);

/// Every flow of datagrams that has had no packet for this long has expired, with its timer's slack.
pub const WHOLE_AFTER: Millis =
    Millis::from_secs(Millis(UDP_STREAM.0 + UDP_STREAM.0 / 16).ceil_secs());

/// A member that has not won a flow this long after it was picked may be dead, and another may have it.
pub const CLAIM_WAIT: Millis = Millis(200);
