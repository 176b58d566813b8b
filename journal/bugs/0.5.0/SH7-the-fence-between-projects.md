# The fence between projects leaks, and is an exception to promise 5

- **Found by** an outside test of relays (SH7), and by a review of the known issues (KN1, KN112).
- **Seen:** a host that has heard no relay for 3 s is to deliver nothing between projects. It does if one stale gateway or relay is cut off with it. In a cloud without gateways, the death of the relays stops every shared network.
- **Cause:** no host can tell an outage from a partition that has left it some company.
- **Tried, and undone:** once [an address stayed its project's](KN1-announced-address-in-a-partition.md), the fence was deleted, and the case `no-gateways` held. A tester then found leaks between projects that the fence had stopped, and that [the gate](../../the-gate.md) does not: an idle host's first datagram, and all traffic of a new host beside gateways of 0.5.0. A new leak is worse than the exception, so the fence is back.
- **Open.** It can go once the gate holds an idle host's first frame, and no gateway of 0.5.0 need be served.
- **Test:** the expected failure `no-gateways`.
