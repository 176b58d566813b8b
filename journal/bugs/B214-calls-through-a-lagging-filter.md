# B214: a VM that had moved could open nothing through a filter whose host lagged

**How it showed.** In a test against [B174](B174-late-packets-by-other-roads.md). The filter's host hears no relay, and hands packets back to the VM's old host, which passes them on.
Every new connection was dropped for as long as that lasted, TCP and UDP alike.

**Cause.** A packet that was passed on may not replace an open flow. But one that a filter hands back always meets the flow that it has itself opened on its way there.

**Fix.** That flow does not count: a handshake with the same first number, or datagrams that are not translated.

**Test.** `a_vm_that_has_moved_calls_through_a_filter_whose_host_lags` failed before. B174's tests guard the other side.

**Cost.** None. No format changes.

**Attacked** with two whole connections in a row from one socket: TCP and UDP, both kinds of NAT, a filter whose host lags or not, and a restart before each packet.
None changed its translation. The only drops were those of [B212](B212-fin-after-a-restart.md).
